"""A relay on loopback in front of one validator. It passes TCP on unchanged, and disturbs UDP."""

import contextlib
import random
import socket
import threading
from collections import Counter, deque
from collections.abc import Callable
from typing import Literal

Mode = Literal["pass", "drop_large", "drop_all", "garble"]

LOOPBACK = "127.0.0.1"
BUFFER_BYTES = 1 << 16
# In the mode `drop_large`, the path's MTU is below the size of a batch of a few requests.
MAX_SMALL_PACKET_BYTES = 1200
REPLAY_BUFFER_LENGTH = 200
POLL_INTERVAL_S = 0.1


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(BUFFER_BYTES):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


class Relay:
    """Its connections end when the validator on `target_port` exits."""

    def __init__(self, port: int, target_port: int, seed: int) -> None:
        self.mode: Mode = "pass"
        self.packet_counts: Counter[Mode] = Counter()
        self._target = (LOOPBACK, target_port)
        self._random = random.Random(seed)
        self._recent_packets: deque[bytes] = deque(maxlen=REPLAY_BUFFER_LENGTH)
        self._is_closing = threading.Event()
        self._listener = socket.create_server((LOOPBACK, port))
        self._datagrams = socket.socket(type=socket.SOCK_DGRAM)
        self._datagrams.bind((LOOPBACK, port))
        steps = [(self._listener, self._accept_connection), (self._datagrams, self._relay_packet)]
        self._threads = [threading.Thread(target=self._repeat_step, args=step) for step in steps]
        for thread in self._threads:
            thread.start()

    def close(self) -> None:
        self._is_closing.set()
        for thread in self._threads:
            thread.join()

    def _repeat_step(self, source: socket.socket, step: Callable[[], None]) -> None:
        with source:
            source.settimeout(POLL_INTERVAL_S)
            while not self._is_closing.is_set():
                with contextlib.suppress(OSError):
                    step()

    def _accept_connection(self) -> None:
        threading.Thread(target=self._relay_connection, args=[self._listener.accept()[0]], daemon=True).start()

    def _relay_connection(self, inbound: socket.socket) -> None:
        with contextlib.suppress(OSError), inbound, socket.create_connection(self._target) as outbound:
            for connection in (inbound, outbound):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            replies = threading.Thread(target=copy_stream, args=(outbound, inbound), daemon=True)
            replies.start()
            copy_stream(inbound, outbound)
            replies.join()

    def _relay_packet(self) -> None:
        packet, mode = self._datagrams.recv(BUFFER_BYTES), self.mode
        self.packet_counts[mode] += 1
        if mode == "drop_all" or (mode == "drop_large" and len(packet) > MAX_SMALL_PACKET_BYTES):
            return
        self._recent_packets.append(packet)
        for output in self._garble_packet(packet) if mode == "garble" else [packet]:
            self._datagrams.sendto(output, self._target)

    def _garble_packet(self, packet: bytes) -> list[bytes]:
        """Returns an altered copy, a truncated one, an old packet and usually the packet itself."""
        offset = self._random.randrange(len(packet))
        altered = packet[:offset] + bytes([packet[offset] ^ 1]) + packet[offset + 1 :]
        packets = [altered, packet[:offset], self._random.choice(self._recent_packets)]
        return [*packets, packet] if self._random.random() < 0.95 else packets
