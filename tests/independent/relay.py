"""A relay on loopback in front of one validator. It passes TCP on unchanged, and disturbs UDP in both directions."""

import contextlib
import random
import selectors
import socket
import threading
from collections import Counter, deque
from collections.abc import Callable
from typing import Literal

Mode = Literal["pass", "drop_large", "drop_all", "garble", "rebind"]
Address = tuple[str, int]

LOOPBACK = "127.0.0.1"
BUFFER_BYTES = 1 << 16
# In the mode `drop_large`, the path's MTU is below the size of a batch of a few requests.
MAX_SMALL_PACKET_BYTES = 1200
REPLAY_BUFFER_LENGTH = 200
POLL_INTERVAL_S = 0.1
# In the mode `rebind`, the probability per packet that its sender gets a new port, as behind a NAT.
REBIND_PROBABILITY = 0.01


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(BUFFER_BYTES):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


class Relay:
    """Its connections end when the validator on `target_port` exits.

    It forwards each sender's packets from a port of their own. Only packets for clients return to that port, and
    `reply_counts` counts those.
    """

    def __init__(self, port: int, target_port: int, seed: int) -> None:
        self.mode: Mode = "pass"
        self.packet_counts: Counter[Mode] = Counter()
        self.reply_counts: Counter[Mode] = Counter()
        self._target = (LOOPBACK, target_port)
        self._random = random.Random(seed)
        self._recent_packets: deque[bytes] = deque(maxlen=REPLAY_BUFFER_LENGTH)
        self._is_closing = threading.Event()
        self._listener = socket.create_server((LOOPBACK, port))
        self._datagrams = socket.socket(type=socket.SOCK_DGRAM)
        self._datagrams.bind((LOOPBACK, port))
        self._upstream_sockets: dict[Address, socket.socket] = {}
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._datagrams, selectors.EVENT_READ)
        steps = [(self._listener, self._accept_connection), (self._datagrams, self._relay_packets)]
        self._threads = [threading.Thread(target=self._repeat_step, args=step) for step in steps]
        for thread in self._threads:
            thread.start()

    def close(self) -> None:
        self._is_closing.set()
        for thread in self._threads:
            thread.join()
        for upstream in self._upstream_sockets.values():
            upstream.close()
        self._selector.close()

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

    def _relay_packets(self) -> None:
        for key, _ in self._selector.select(POLL_INTERVAL_S):
            if key.fileobj is self._datagrams:
                packet, sender = self._datagrams.recvfrom(BUFFER_BYTES)
                self.packet_counts[self.mode] += 1
                self._forward_packet(packet, self._select_upstream_socket(sender), self._target)
            else:
                packet = self._upstream_sockets[key.data].recv(BUFFER_BYTES)
                self.reply_counts[self.mode] += 1
                self._forward_packet(packet, self._datagrams, key.data)

    def _select_upstream_socket(self, sender: Address) -> socket.socket:
        upstream = self._upstream_sockets.get(sender)
        if upstream and self.mode == "rebind" and self._random.random() < REBIND_PROBABILITY:
            self._selector.unregister(upstream)
            upstream.close()
        elif upstream:
            return upstream
        upstream = self._upstream_sockets[sender] = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        upstream.bind((LOOPBACK, 0))
        self._selector.register(upstream, selectors.EVENT_READ, sender)
        return upstream

    def _forward_packet(self, packet: bytes, source: socket.socket, destination: Address) -> None:
        mode = self.mode
        if mode == "drop_all" or (mode == "drop_large" and len(packet) > MAX_SMALL_PACKET_BYTES):
            return
        self._recent_packets.append(packet)
        for output in self._garble_packet(packet) if mode == "garble" else [packet]:
            source.sendto(output, destination)

    def _garble_packet(self, packet: bytes) -> list[bytes]:
        """Returns an altered copy, a truncated one, an old packet and usually the packet itself."""
        offset = self._random.randrange(len(packet))
        altered = packet[:offset] + bytes([packet[offset] ^ 1]) + packet[offset + 1 :]
        packets = [altered, packet[:offset], self._random.choice(self._recent_packets)]
        return [*packets, packet] if self._random.random() < 0.95 else packets
