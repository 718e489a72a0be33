"""One of two stores stops answering under load, while buckets move, and then returns.

The archiver must leave it before a request's timeout, and must not use both again before that store has the blocks that
it has missed. Until then no later block would be stored. The control's store keeps answering.
"""

import os
import time

from support.host_network import Network, TransferLoad
from support.s3_server import S3Server
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, print_step, require, run_script, wait_or_raise

SECOND_STORE = "s3://bucket/ledger"


def main() -> tuple[bool, str]:
    server = S3Server()
    with Network(2) as network:
        first_store = network.archive
        network.archive, network.environment = f"{first_store},{SECOND_STORE}", server.list_variables()

        def list_segment_names() -> set[str]:
            directories = os.walk(f"{first_store}/{network.id.hex()}/segments")
            return {name for _, _, names in directories for name in names if "#" not in name}

        def verify_store(store: str) -> None:
            network.require_client_command("archive", "verify", "--archive", store, "--wait", SETUP_TIMEOUT_S)

        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        gateway = network.start_server()
        TransferLoad(gateway.port, network.open_accounts(gateway.client, range(8), 10**6), 1, 20, 0.05)
        verify_store(network.archive)
        if not IS_CONTROL:
            server.is_answering.clear()
            print_step("the second store hangs")
        network.require_client_command("plan", "submit", *range(1, 64, 2), "--to", 0, "--timeout", SETUP_TIMEOUT_S)
        print_step("32 buckets have moved")
        if IS_CONTROL:
            verify_store(SECOND_STORE)
            return True, "both stores are complete"

        wait_or_raise(lambda: "writing only the other store" in network.read_log("archiver"), "the switch")
        print_step("the archiver writes only the first store")
        has_detected_hang = "has answered no request" in network.read_log("archiver")
        earlier_names = list_segment_names()
        wait_or_raise(lambda: len(list_segment_names() - earlier_names) >= 4, "further segments")
        missed_names = list_segment_names() - earlier_names
        server.is_answering.set()
        wait_or_raise(lambda: "both stores work again" in network.read_log("archiver"), "the return")
        missed_names -= {os.path.basename(key) for key in server.objects.copy()}
        returned_at = time.monotonic()
        for store in (first_store, SECOND_STORE):
            verify_store(store)
            print_step(f"{store} is complete {time.monotonic() - returned_at:.1f} s after the return")
        return has_detected_hang and not missed_names, (
            f"the archiver has {'detected the hang' if has_detected_hang else 'waited for timeouts'}, and the second "
            f"store lacked {len(missed_names)} segments at its return"
        )


run_script(main)
