"""A payout's index and a unique reference are claimed while their money is in transit, and that money can return."""

import concurrent.futures
import hashlib
import json
import struct
import uuid
from pathlib import Path
from typing import Any

import httpx
import pytest
from support import TEST_TIMEOUT_S, Localnet, wait_until

import mojave_ledger as mojave

AMOUNT = 30
RECIPIENT_VALIDATORS = [f"1-{index}" for index in range(4)]


def get_shard(localnet: Localnet, account: str) -> int:
    return json.loads(localnet.run_command("account", "show", account, "--json").stdout)["shard"]


def open_wallet(localnet: Localnet, shard: int, *, is_closed: bool = False) -> mojave.Signer:
    controller, wallet = localnet.treasury, None
    while wallet is None or get_shard(localnet, wallet.account) != shard:
        wallet = mojave.Signer()
        opening = mojave.OpenControlledAccount(
            wallet.account, wallet.key.public_key, controller.account, mojave.Restrictions()
        )
        localnet.settle_operations(localnet.registrar, [opening])
    if is_closed:
        localnet.settle_operations(controller, [mojave.ControlAccount(wallet.account, mojave.CloseAction())])
    return wallet


@pytest.fixture
def payer(localnet: Localnet, tmp_path: Path) -> mojave.Signer:
    """It is on shard 0, and its key file is `payer.key` in `tmp_path`."""
    wallet, path = open_wallet(localnet, 0), tmp_path / "payer.key"
    localnet.settle_operations(localnet.treasury, [mojave.Transfer(wallet.account, 10 * AMOUNT)])
    keys = {"secret_key": wallet.key.seed.hex(), "public_key": wallet.key.public_key}
    path.touch(0o600)
    path.write_text(json.dumps({"format_version": 1, "account": wallet.account, **keys}))
    return wallet


def post_request(localnet: Localnet, request: mojave.SignedRequest, timeout_ms: int) -> Any:
    body = {"request": request.data.hex(), "timeout_ms": timeout_ms}
    return httpx.post(f"{localnet.url}/v1/requests", json=body, timeout=TEST_TIMEOUT_S).json()


@pytest.mark.parametrize(("is_closed", "expected_code"), [(True, "reference_released"), (False, "duplicate_reference")])
def test_duplicate_is_answered_once_the_first_request_has_ended(
    localnet: Localnet, payer: mojave.Signer, tmp_path: Path, is_closed: bool, expected_code: str
) -> None:
    ledger, charge = localnet.ledger, str(uuid.uuid4())
    wallet = open_wallet(localnet, 1, is_closed=is_closed).account
    reference = mojave.create_reference(charge, is_unique=True)
    first, duplicate = (ledger.sign(payer, mojave.Transfer(wallet, AMOUNT), reference=reference) for _ in range(2))
    command = ["transfer", "--from", tmp_path / "payer.key", "--to", wallet, "--amount", AMOUNT, "--json", "--id"]
    command += [duplicate.request_id, "--reference", charge, "--unique-reference"]

    def is_duplicate_recorded() -> bool:
        result = post_request(localnet, duplicate, 1000)
        assert "outcome" not in result
        assert not result["error"]["is_final"]
        return ledger.get_request(payer.account, duplicate.request_id) is not None

    with localnet.pause_validators(*RECIPIENT_VALIDATORS):
        ledger.submit(first, wait_for="saved")
        wait_until(is_duplicate_recorded)
        assert is_duplicate_recorded()
        assert localnet.run_command(*command, "--timeout", 3, check=False).stdout == ""

    with pytest.raises(mojave.RejectedError) as error:
        ledger.submit(duplicate)
    assert (error.value.code, error.value.outcome.rejection) == (expected_code, "duplicate_reference")
    assert ledger.get_account(wallet).balance == (0 if is_closed else AMOUNT)
    assert ("outcome" in post_request(localnet, duplicate, 1000 * TEST_TIMEOUT_S // 2)) != is_closed
    assert json.loads(localnet.run_command(*command, check=False).stdout)["code"] == expected_code


def sign_first_row(localnet: Localnet, payer: mojave.Signer, batch: str, recipient: str) -> mojave.SignedRequest:
    """The command would read the recipient first, which it cannot while that shard is paused."""
    batch_id = hashlib.sha256(b"mojave/payout-batch:" + struct.pack("<I", len(batch)) + batch.encode()).hexdigest()[:32]
    digest = hashlib.sha256(b"mojave/payout-payment:" + bytes.fromhex(recipient) + struct.pack("<Q", AMOUNT)).digest()
    slot = mojave.PayoutSlot(batch_id, 0, 1, 0, int.from_bytes(digest[:8], "little"))
    return localnet.ledger.sign(payer, mojave.Payout(recipient, AMOUNT, slot))


@pytest.mark.parametrize("is_closed", [True, False])
def test_payout_in_transit_is_reported_as_paid_only_once_it_has_settled(
    localnet: Localnet, payer: mojave.Signer, tmp_path: Path, is_closed: bool
) -> None:
    wallet = open_wallet(localnet, 1, is_closed=is_closed).account
    path, batch = tmp_path / "payouts.csv", str(uuid.uuid4())
    path.write_text(f"to,amount\n{wallet},{AMOUNT}\n")
    command = ["transfer", "--from", tmp_path / "payer.key", "--file", path, "--batch", batch]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with localnet.pause_validators(*RECIPIENT_VALIDATORS):
            localnet.ledger.submit(sign_first_row(localnet, payer, batch, wallet), wait_for="saved")
            waiting_run = pool.submit(localnet.run_command, *command, "--timeout", TEST_TIMEOUT_S, check=False)
            assert localnet.run_command(*command, "--timeout", 3, check=False).returncode == 1
        result = waiting_run.result()
    assert (result.returncode, "line 2" in result.stdout) == (int(is_closed), is_closed), result
    assert localnet.ledger.get_account(wallet).balance == (0 if is_closed else AMOUNT)
