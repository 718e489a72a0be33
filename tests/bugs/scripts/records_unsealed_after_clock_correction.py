"""After fast clocks are corrected, records must still be sealed, or the state grows until real time has caught up.

The network runs an hour ahead, orders transfers, and restarts with correct clocks. Ledger time then stands still. The
control keeps the clocks ahead.
"""

import glob
import time

import mojave_ledger as mojave

from support.script import IS_CONTROL, get_time_ms, require, run_script
from support.validator_network import ENVIRONMENT, Network

LEAD_S, LOAD_TIMEOUT_S, EXPECTED_VOLUME_COUNT = 3600, 240, 8


def main() -> tuple[bool, str]:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    ENVIRONMENT.update(LD_PRELOAD=library, FAKETIME=f"+{LEAD_S}", FAKETIME_DONT_FAKE_MONOTONIC="1")
    with Network(1, {"snapshot_interval_ms": 500}) as network:
        ledger = network.connect_ledger("gateway")
        payment = mojave.Transfer(network.registrar.account, 1)

        def send_transfers(time_ms: int) -> int:
            """Returns the ledger time."""
            requests = [
                ledger.sign(network.treasury, payment, request_id=mojave.create_request_id(time_ms)) for _ in range(50)
            ]
            ledger.submit_batch(requests)
            return ledger.submit(requests[0]).ledger_time_ms

        def count_volumes() -> int:
            return len(glob.glob(f"{network.root}/h*/validators/0-0/data/volumes/*"))

        time_ms = send_transfers(get_time_ms() + LEAD_S * 1000)
        network.kill_shard(0)
        if not IS_CONTROL:
            del ENVIRONMENT["LD_PRELOAD"]
        network.start_shard(0)
        require(network.wait_until_ready(), "the validators did not restart")
        first_time_ms = time_ms = send_transfers(time_ms)
        first_count, deadline = count_volumes(), time.monotonic() + LOAD_TIMEOUT_S
        while time.monotonic() < deadline and count_volumes() - first_count < EXPECTED_VOLUME_COUNT:
            time_ms = send_transfers(time_ms)
            time.sleep(0.5)
        new_count = count_volumes() - first_count
        return (
            new_count >= EXPECTED_VOLUME_COUNT,
            f"{new_count} new volumes, expected {EXPECTED_VOLUME_COUNT} within {LOAD_TIMEOUT_S} s; "
            f"ledger time has advanced by {time_ms - first_time_ms} ms",
        )


run_script(main)
