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

LOCAL_ADDRESS = "192.0.2.1"
REMOTE_ADDRESS = "192.0.2.2"
DEVICE_NAME = "delay0"
MTU_BYTES = 1500
# From linux/if_tun.h.
TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000


def reflect_packets(descriptor: int, delay_s: float) -> None:
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packet = os.read(descriptor, MTU_BYTES)
            if packet[0] >> 4 == 4:
                queue.append((time.monotonic() + delay_s, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def start_delay_line(delay_s: float) -> None:
    """It runs until the process exits."""
    if subprocess.check_output(["ip", "link", "show", "up"]):
        raise RuntimeError("the delay line requires a new network namespace; use scripts/test-long-delay")
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI))
    commands = [
        "link set lo up",
        f"address add {LOCAL_ADDRESS} peer {REMOTE_ADDRESS} dev {DEVICE_NAME}",
        f"link set {DEVICE_NAME} mtu {MTU_BYTES} txqueuelen 10000 up",
    ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    threading.Thread(target=reflect_packets, args=(descriptor, delay_s), daemon=True).start()
