"""UDP loses packets until the validators select TCP. Then TCP alone fails, and transfers must continue over UDP.

They do until the connections time out. The control leaves out the outage.
"""

import re
import subprocess
import threading
import time
import urllib.request

import mojave_ledger as mojave

from support.script import IS_CONTROL, run_script, wait_or_raise, wait_until
from support.validator_network import FIRST_PORT, HOST_COUNT, Network

EXPECTED_FAILURE = r"no transfer has settled for"

MAX_PAUSE_S, OUTAGE_DURATION_S = 10, 120
VALIDATOR_PORTS = f"{FIRST_PORT}-{FIRST_PORT + HOST_COUNT - 1}"


def set_rules(*rules: str) -> None:
    chain = "type filter hook input priority 0;" + "".join(f"{rule};" for rule in rules)
    subprocess.run(["nft", f"flush ruleset; table inet faults {{ chain input {{ {chain} }}; }}"], check=True)


def measure_udp_share(network: Network) -> float:
    def read_totals() -> list[int]:
        text = "".join(
            urllib.request.urlopen(f"http://127.0.0.1:{network.get_metrics_port(0, index)}/metrics").read().decode()
            for index in range(HOST_COUNT)
        )
        return [
            sum(map(int, re.findall(rf"^mojave_{name}_frames_total{{.*}} (\d+)$", text, re.MULTILINE)))
            for name in ("datagram", "sent")
        ]

    before = read_totals()
    time.sleep(2)
    after = read_totals()
    return (after[0] - before[0]) / max(1, after[1] - before[1])


def main() -> tuple[bool, str]:
    with Network(1) as network:
        network.connect_ledger("gateway")
        senders = network.open_accounts(4, balance=1_000_000)
        settled_times: list[float] = []

        def submit_transfers(sender: mojave.Signer) -> None:
            while True:
                network.send_request(sender, mojave.Transfer(network.treasury.account, 1))
                settled_times.append(time.monotonic())

        for sender in senders:
            threading.Thread(target=submit_transfers, args=(sender,), daemon=True).start()
        wait_or_raise(lambda: measure_udp_share(network) > 0.5, "frames over UDP")
        set_rules("meta l4proto udp numgen random mod 100 < 30 drop")
        wait_or_raise(lambda: settled_times and measure_udp_share(network) < 0.1, "frames over TCP")
        set_rules(*[] if IS_CONTROL else [f"tcp {end} {VALIDATOR_PORTS} drop" for end in ("sport", "dport")])
        started_at = time.monotonic()
        has_stopped = wait_until(lambda: settled_times[-1] + MAX_PAUSE_S < time.monotonic(), OUTAGE_DURATION_S)
        summary = f"transfers settled during {max(0, settled_times[-1] - started_at):.1f} s of the outage"
        return not has_stopped, summary + f", and no transfer has settled for {MAX_PAUSE_S} s" * has_stopped


run_script(main)
