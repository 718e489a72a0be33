"""Cuts one host off in one direction, heals the partition, and measures how soon its validators recover.

Each host has a network namespace, so the kernel's real retransmission timers apply.
"""

import argparse
import contextlib
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from delay_line import Delivery, configure_tunnel, forward_packets, open_tunnel
from deployment import COMMITTEE_SIZE, SHARD_COUNT, VALIDATORS, Deployment, Host

ONE_WAY_DELAY_S = 0.025
CLIENT_ADDRESS = "192.0.2.1"
HOST_ADDRESSES = [f"192.0.2.{10 + index}" for index in range(COMMITTEE_SIZE)]
ISOLATED_INDEX = 3
# More than a validator receives from clients in the time that is measured.
RESUMED_FRAME_COUNT = 100
# It only ends a run that hangs.
HANG_TIMEOUT_S = 120


class Router:
    def __init__(self) -> None:
        self.blocked_pairs: set[tuple[str, str]] = set()
        self.hosts: list[Host] = []
        self._tunnels = {address: open_tunnel(f"tun{address}") for address in [*HOST_ADDRESSES, CLIENT_ADDRESS]}
        configure_tunnel(f"tun{CLIENT_ADDRESS}", f"{CLIENT_ADDRESS}/24", [])
        for address in HOST_ADDRESSES:
            holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
            while Path(f"/proc/{holder.pid}/ns/net").samefile("/proc/self/ns/net"):
                time.sleep(0.01)
            subprocess.run(["ip", "link", "set", f"tun{address}", "netns", str(holder.pid)], check=True)
            command_prefix = ["nsenter", "--net", f"--target={holder.pid}"]
            configure_tunnel(f"tun{address}", f"{address}/24", command_prefix)
            self.hosts.append(Host(address, address, tuple(command_prefix)))
        arguments = (list(self._tunnels.values()), ONE_WAY_DELAY_S, self._route_packet)
        threading.Thread(target=forward_packets, args=arguments, daemon=True).start()

    def _route_packet(self, packet: bytes) -> Delivery | None:
        source, destination = socket.inet_ntoa(packet[12:16]), socket.inet_ntoa(packet[16:20])
        is_routed = destination in self._tunnels and (source, destination) not in self.blocked_pairs
        return (self._tunnels[destination], packet) if is_routed else None


def submit_transfers(deployment: Deployment, sender: str, recipient: str) -> None:
    while True:
        for accounts in [(sender, recipient), (recipient, sender)]:
            with contextlib.suppress(RuntimeError, OSError):
                deployment.run_command("transfer --from {} --to {} --amount 1".format(*accounts))


def wait_for_metric(deployment: Deployment, metric: str, minimums: list[int]) -> None:
    """Waits until the isolated validator of each shard has reached that shard's minimum."""
    deadline = time.monotonic() + HANG_TIMEOUT_S
    for shard, minimum in enumerate(minimums):
        while deployment.read_metric(f"{shard}-{ISOLATED_INDEX}", metric) < minimum:
            deployment.require_running()
            if time.monotonic() > deadline:
                raise TimeoutError(f"{metric} of shard {shard} did not reach {minimum} within {HANG_TIMEOUT_S} s")


def measure_recovery(deployment: Deployment, router: Router) -> str:
    def read_metrics(index: int, metric: str) -> list[int]:
        return [deployment.read_metric(f"{shard}-{index}", metric) for shard in range(SHARD_COUNT)]

    frame_counts = read_metrics(ISOLATED_INDEX, "received_frames_total")
    heights = read_metrics(0, "executed_height")
    router.blocked_pairs, healed_at = set(), time.monotonic()
    wait_for_metric(deployment, "received_frames_total", [count + RESUMED_FRAME_COUNT for count in frame_counts])
    resumed_s = time.monotonic() - healed_at
    wait_for_metric(deployment, "executed_height", heights)
    return f"traffic resumed in {resumed_s:.1f} s, and execution caught up in {time.monotonic() - healed_at:.1f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("direction", choices=["inbound", "outbound"], help="the packets of the host that are dropped")
    parser.add_argument("durations_s", type=float, nargs="+", help="the seconds of each partition")
    arguments = parser.parse_args()
    router = Router()
    pairs = {(other, HOST_ADDRESSES[ISOLATED_INDEX]) for other in HOST_ADDRESSES}
    directory = Path(tempfile.mkdtemp(prefix="mojave-partition-"))
    with contextlib.closing(Deployment(arguments.executable.resolve(), directory, router.hosts)) as deployment:
        for name in VALIDATORS:
            deployment.start_validator(name)
        for accounts in [("sender", "recipient"), ("idle", "moved")]:
            threading.Thread(target=submit_transfers, args=(deployment, *accounts), daemon=True).start()
        wait_for_metric(deployment, "executed_height", [1] * SHARD_COUNT)
        for duration_s in arguments.durations_s:
            time.sleep(3)
            router.blocked_pairs = pairs if arguments.direction == "inbound" else {pair[::-1] for pair in pairs}
            time.sleep(duration_s)
            print(f"after {duration_s} s, {measure_recovery(deployment, router)}", flush=True)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
