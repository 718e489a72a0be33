"""A TUN device that returns every IP packet after a fixed delay, with its source and destination swapped.

A process that sends to `REMOTE_ADDRESS` therefore reaches the same port on `LOCAL_ADDRESS`, through the kernel's real
TCP and UDP. The swap changes no checksum. The caller must be in a network namespace of its own.
"""

import fcntl
import os
import select
import struct
import subprocess
import threading
import time
from collections import deque
from collections.abc import Callable

LOCAL_ADDRESS = "192.0.2.1"
REMOTE_ADDRESS = "192.0.2.2"
DEVICE_NAME = "delay0"
MTU_BYTES = 1500
# From linux/if_tun.h.
TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000

# The descriptor of a tunnel, and the packet to write to it.
Delivery = tuple[int, bytes]


def open_tunnel(name: str) -> int:
    if subprocess.check_output(["ip", "link", "show", "up"]):
        raise RuntimeError("a tunnel requires a new network namespace; use scripts/test-long-delay or test-partition")
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def configure_tunnel(name: str, address: str, command_prefix: list[str]) -> None:
    commands = f"link set lo up\naddress add {address} dev {name}\nlink set {name} mtu {MTU_BYTES} txqueuelen 10000 up"
    subprocess.run([*command_prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)


def forward_packets(descriptors: list[int], delay_s: float, route_packet: Callable[[bytes], Delivery | None]) -> None:
    """Runs forever. `route_packet` returns `None` to drop an IPv4 packet."""
    queue: deque[tuple[float, Delivery]] = deque()
    while True:
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        for descriptor in select.select(descriptors, [], [], timeout_s)[0]:
            packet = os.read(descriptor, MTU_BYTES)
            if packet[0] >> 4 == 4 and (delivery := route_packet(packet)):
                queue.append((time.monotonic() + delay_s, delivery))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*queue.popleft()[1])


def start_delay_line(delay_s: float) -> None:
    """It runs until the process exits."""
    descriptor = open_tunnel(DEVICE_NAME)
    configure_tunnel(DEVICE_NAME, f"{LOCAL_ADDRESS} peer {REMOTE_ADDRESS}", [])

    def reflect_packet(packet: bytes) -> Delivery:
        return descriptor, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]

    threading.Thread(target=forward_packets, args=([descriptor], delay_s, reflect_packet), daemon=True).start()
