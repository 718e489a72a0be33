"""A dishonest gateway swaps `duplicate_reference` and `reference_released`.

The manual's webhook handler would then acknowledge a top-up that was never paid, and an SDK would raise `RejectedError`
saying that a paid one had no effect. Control: the proxy edits nothing."""

import mojave_ledger as mojave

from support.accounts import describe_result
from support.gateway_proxy import start_proxy, swap_duplicate_codes
from support.script import IS_CONTROL, PROTOCOL_VERSION, SETUP_TIMEOUT_S, require, run_script
from support.validator_network import Network

PROTOCOL_5_FAILURE = r"has returned gives \['duplicate_reference'"


def main() -> tuple[bool, str]:
    with Network(2, protocol_version=PROTOCOL_VERSION) as network:
        network.connect_ledger("gateway")
        [shop], [fan] = (network.open_accounts(1, shard=shard, balance=1000) for shard in (0, 1))
        url = network.url if IS_CONTROL else start_proxy(network.url, swap_duplicate_codes)
        ledger = mojave.Ledger(url, network.genesis, SETUP_TIMEOUT_S)

        def deliver_twice(charge_id: str, account: str) -> list[str]:
            reference = mojave.create_reference(charge_id, is_unique=True)
            requests = [ledger.sign(shop, mojave.Transfer(account, 1), reference=reference) for _ in range(2)]
            return sorted(map(describe_result, ledger.submit_batch(requests)))

        paid, missing_account = deliver_twice("paid", fan.account), network.create_signer(shard=1).account
        attempts = (deliver_twice(f"returned-{index}", missing_account) for index in range(200))
        returned = require(next((codes for codes in attempts if len(set(codes)) == 2), None), "none was in transit")
        is_correct = (paid, returned) == (
            ["duplicate_reference", "settled"],
            ["reference_released", "unknown_recipient"],
        )
        return is_correct, f"a paid top-up gives {paid}, and one that has returned gives {returned}"


run_script(main)
