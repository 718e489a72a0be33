"""The times of new request ids while a shard's ledger time is ahead of the clock."""

import time
from typing import Any

import pytest
from mock_gateway import build_error
from test_submission import FREEZE, SETTLED, TRANSFER
from test_transport import answer_read
from vectors import NETWORK, OTHER, SIGNER, VECTORS

import mojave_ledger as mojave
from mojave_ledger import _id_clock

LEDGER_TIME_MS = 1_800_000_000_123
WALL_TIME_MS = LEDGER_TIME_MS - 48 * 3_600_000
SIGNER_BUCKET = 1925
LEAD = {"certificate": VECTORS["certificate"], "buckets": [SIGNER_BUCKET]}


@pytest.fixture(autouse=True)
def set_wall_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(time, "time_ns", lambda: WALL_TIME_MS * 1_000_000)
    # A wall clock that stands still would otherwise count as set back in a slow run.
    monkeypatch.setattr(_id_clock, "_get_device_origin_ms", _id_clock._get_device_time_ms)


def get_id_time_ms(ledger: mojave.Ledger, signer: mojave.Signer) -> int:
    return int(ledger.sign(signer, FREEZE).request_id[:12], 16)


def test_id_has_the_certified_time_of_the_senders_shard(gateway: Any) -> None:
    gateway.network_fields = {"ledger_leads": [LEAD]}
    with mojave.Ledger(gateway.url, NETWORK) as ledger:
        assert get_id_time_ms(ledger, SIGNER) == LEDGER_TIME_MS
        assert get_id_time_ms(ledger, mojave.Signer(OTHER)) == WALL_TIME_MS


def test_refusal_of_a_current_id_as_too_old_corrects_the_next_one(gateway: Any, ledger: mojave.Ledger) -> None:
    gateway.network_fields, gateway.script = {"ledger_leads": [LEAD]}, [[build_error("outcome_unknown")]]
    with pytest.raises(mojave.UnresolvedError):
        ledger.submit(ledger.sign(SIGNER, FREEZE))
    assert get_id_time_ms(ledger, SIGNER) == LEDGER_TIME_MS


@pytest.mark.parametrize("is_batch", [False, True])
def test_outcome_with_a_later_ledger_time_corrects_the_clock(
    gateway: Any, ledger: mojave.Ledger, is_batch: bool
) -> None:
    gateway.network_fields, gateway.script = {"ledger_leads": [LEAD]}, [[SETTLED]]
    assert ledger.submit_batch([TRANSFER]) if is_batch else ledger.submit(TRANSFER)
    assert get_id_time_ms(ledger, SIGNER) == LEDGER_TIME_MS


def test_id_follows_a_lead_that_has_gained_a_millisecond(gateway: Any) -> None:
    gateway.network_fields = {"ledger_leads": [{**LEAD, "time_ms": LEDGER_TIME_MS - 1}]}
    with mojave.Ledger(gateway.url, NETWORK) as ledger:
        gateway.network_fields, gateway.script = {"ledger_leads": [LEAD]}, [[SETTLED]]
        ledger.submit(TRANSFER)
        assert get_id_time_ms(ledger, SIGNER) == LEDGER_TIME_MS


def test_read_refreshes_old_leads(gateway: Any, ledger: mojave.Ledger, monkeypatch: pytest.MonkeyPatch) -> None:
    gateway.network_fields, gateway.script = {"ledger_leads": [LEAD]}, [answer_read]
    monotonic = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: monotonic() + 30)
    ledger.get_account(OTHER)
    assert get_id_time_ms(ledger, SIGNER) == LEDGER_TIME_MS


def test_id_in_future_drops_the_lead_of_a_shard_that_the_sender_has_left(gateway: Any) -> None:
    gateway.network_fields = {"ledger_leads": [LEAD]}
    with mojave.Ledger(gateway.url, NETWORK) as ledger:
        gateway.network_fields, gateway.script = {}, [[build_error("id_in_future")]]
        with pytest.raises(mojave.UnresolvedError):
            ledger.submit(ledger.sign(SIGNER, FREEZE))
        assert get_id_time_ms(ledger, SIGNER) == WALL_TIME_MS


def test_ids_follow_a_jump_of_ledger_time_only_after_the_next_call(gateway: Any, ledger: mojave.Ledger) -> None:
    gateway.network_fields, gateway.script = {"ledger_leads": [LEAD]}, [[build_error("outcome_unknown")]]
    assert get_id_time_ms(ledger, SIGNER) == WALL_TIME_MS
    with pytest.raises(mojave.UnresolvedError):
        ledger.submit(ledger.sign(SIGNER, FREEZE))
    assert get_id_time_ms(ledger, SIGNER) == LEDGER_TIME_MS


def test_gateway_cannot_date_ids_without_a_valid_certificate(gateway: Any) -> None:
    later_time = (LEDGER_TIME_MS + 1).to_bytes(8, "little").hex()
    certificate = VECTORS["certificate"].replace(LEDGER_TIME_MS.to_bytes(8, "little").hex(), later_time)
    gateway.network_fields = {"ledger_leads": [{**LEAD, "certificate": certificate}]}
    with pytest.raises(mojave.LedgerError, match="invalid_proof"):
        mojave.Ledger(gateway.url, NETWORK)


@pytest.mark.parametrize(("offset_ms", "expected_offset_ms"), [(-3_600_000, -3_600_000), (3_600_000, 0)])
def test_id_has_the_time_of_a_moved_bucket_up_to_the_certified_time(
    gateway: Any, offset_ms: int, expected_offset_ms: int
) -> None:
    gateway.network_fields = {"ledger_leads": [{**LEAD, "time_ms": LEDGER_TIME_MS + offset_ms}]}
    with mojave.Ledger(gateway.url, NETWORK) as ledger:
        assert get_id_time_ms(ledger, SIGNER) == LEDGER_TIME_MS + expected_offset_ms


@pytest.mark.parametrize(
    ("gateway_time_ms", "certificate", "expected_ms"),
    [
        (LEDGER_TIME_MS + 5, VECTORS["certificate"], LEDGER_TIME_MS),
        (WALL_TIME_MS + 600_000, VECTORS["certificate"], WALL_TIME_MS + 600_000),
        (LEDGER_TIME_MS, "00", WALL_TIME_MS),
        (WALL_TIME_MS - 600_000, VECTORS["certificate"], WALL_TIME_MS),
        (WALL_TIME_MS - 600_000, None, WALL_TIME_MS - 600_000),
    ],
    ids=["slow device", "ledger ahead", "no certificate", "slow gateway", "fast device"],
)
def test_time_is_the_median_of_the_device_the_gateway_and_the_ledger(
    gateway: Any, gateway_time_ms: int, certificate: str | None, expected_ms: int
) -> None:
    gateway.network_fields = {"time_ms": gateway_time_ms, "newest_certificate": certificate}
    with mojave.Ledger(gateway.url, NETWORK) as ledger:
        assert get_id_time_ms(ledger, SIGNER) == expected_ms


@pytest.mark.parametrize("gateway_time_ms", [WALL_TIME_MS - 24 * 3_600_000 + 1000, -1])
def test_gateway_cannot_date_an_id_near_the_end_of_its_retention(gateway: Any, gateway_time_ms: int) -> None:
    gateway.network_fields = {"time_ms": gateway_time_ms}
    with mojave.Ledger(gateway.url, NETWORK) as ledger:
        assert get_id_time_ms(ledger, SIGNER) == WALL_TIME_MS - 2 * 3_600_000


@pytest.mark.parametrize(
    ("offset_ms", "step_ms", "expected_offset_ms"),
    [(3_600_000, 3_600_000, 0), (3_600_000, 3_580_000, 20_000), (-3_600_000, -3_600_000, 0)],
    ids=["slow clock is corrected", "slow clock is corrected in part", "fast clock is corrected"],
)
def test_offset_ends_with_the_correction_of_the_device_clock(
    gateway: Any, monkeypatch: pytest.MonkeyPatch, offset_ms: int, step_ms: int, expected_offset_ms: int
) -> None:
    gateway.network_fields = {"time_ms": WALL_TIME_MS + offset_ms}
    gateway.network_fields["newest_certificate"] = VECTORS["certificate"] if offset_ms > 0 else None
    gateway.script = [answer_read]
    with mojave.Ledger(gateway.url, NETWORK) as ledger:
        monkeypatch.setattr(time, "time_ns", lambda: (WALL_TIME_MS + step_ms) * 1_000_000)
        assert get_id_time_ms(ledger, SIGNER) == WALL_TIME_MS + step_ms + expected_offset_ms
        gateway.network_fields = {"time_ms": WALL_TIME_MS - 4_000_000}
        ledger.get_account(OTHER)
        assert get_id_time_ms(ledger, SIGNER) == max(WALL_TIME_MS - 4_000_000, WALL_TIME_MS + step_ms - 7_200_000)
