"""A dishonest gateway swaps `duplicate_reference` and `reference_released`, which have the same proof.

The manual's webhook handler then acknowledges a top-up that was never paid, and an SDK raises `RejectedError` saying
that a paid one had no effect. Control: the proxy edits nothing."""

from typing import Any

import mojave_ledger as mojave

from support.accounts import describe_result
from support.gateway_proxy import start_proxy
from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require

EXPECTED_FAILURE = r"has returned gives \['duplicate_reference'"


def swap_codes(_path: str, document: Any) -> None:
    for result in [] if IS_CONTROL else document.get("results", []):
        error = result.get("error", {})
        if error.get("code") == "duplicate_reference":
            error["code"], result["duplicate_outcome"] = "reference_released", result.pop("outcome")
        elif error.get("code") == "reference_released":
            error["code"], result["outcome"] = "duplicate_reference", result.pop("duplicate_outcome")


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", "--emulate-link", "100,0,0")
    shop, fan = deployment.open_wallets(2, 1000)
    ledger = mojave.Ledger(start_proxy(deployment.url, swap_codes), deployment.network, SETUP_TIMEOUT_S)

    def deliver_twice(charge_id: str, account: str) -> list[str]:
        reference = mojave.create_reference(charge_id, is_unique=True)
        requests = [ledger.sign(shop, mojave.Transfer(account, 1), reference=reference) for _ in range(2)]
        return sorted(map(describe_result, ledger.submit_batch(requests)))

    paid = deliver_twice("paid", fan.account)
    attempts = (deliver_twice(f"returned-{index}", mojave.Signer().account) for index in range(20))
    returned = require(next((codes for codes in attempts if len(set(codes)) == 2), None), "no duplicate was in transit")
    has_bug = "reference_released" in paid or "duplicate_reference" in returned
    return has_bug, f"a paid top-up gives {paid}, and one that has returned gives {returned}"


run_scenario(run_case)
