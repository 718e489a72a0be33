"""Forks, misdirected responses, proxies, secrets and timeouts, against a scripted gateway."""

import base64
import logging
import math
import multiprocessing
import random
import time
import traceback
from typing import Any

import pytest
from mock_gateway import build_account, build_error, build_subject
from vectors import NETWORK, OTHER, SIGNER

import mojave_ledger as mojave
from mojave_ledger._retry import RetryTimer

PASSWORD = "hunter2"
OTHER_TARGET = f"/v1/accounts/{OTHER}?timeout_ms=10000"


def answer_read(target: str) -> tuple[int, Any]:
    return 200, build_account(target)


def test_forked_workers_read_their_own_accounts(gateway: Any, ledger: mojave.Ledger) -> None:
    def read_repeatedly(account: str) -> None:
        assert {ledger.get_account(account).id for _ in range(200)} == {account}
        ledger.close()

    gateway.script = [answer_read]
    context = multiprocessing.get_context("fork")
    workers = [context.Process(target=read_repeatedly, args=[f"{index:032x}"]) for index in range(4)]
    for worker in workers:
        worker.start()
    read_repeatedly(OTHER)
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0] * 4


@pytest.mark.parametrize(
    ("step", "code"),
    [
        (lambda _: answer_read(OTHER_TARGET), "invalid_response"),
        (lambda _: (404, {**build_subject(OTHER_TARGET), **build_error("not_found")}), "invalid_response"),
        (lambda _: (404, build_error("not_found")), "invalid_response"),
        (lambda target: (200, {**build_account(target), "subject": None}), "invalid_response"),
        (lambda target: (200, {**build_account(target), **build_subject(target, "00" * 32)}), "wrong_network"),
        (lambda target: (404, {**build_error("not_found"), **build_subject(target, "00" * 32)}), "wrong_network"),
    ],
)
def test_response_about_another_call_or_network_is_refused(
    gateway: Any, ledger: mojave.Ledger, step: Any, code: str
) -> None:
    gateway.script = [step]
    for read in (ledger.get_account, lambda account: list(ledger.list_statement(account))):
        with pytest.raises(mojave.LedgerError, match=code):
            read(SIGNER.account)


@pytest.mark.parametrize("status", [408, 429, 502, 503])
@pytest.mark.parametrize("body", [build_error("rate_limited"), {"error": "slow down"}, None])
def test_transient_status_of_a_proxy_is_retried(gateway: Any, status: int, body: Any) -> None:
    gateway.connect_statuses = [status]
    gateway.script = [lambda _: (status, body), answer_read, lambda _: (status, body), [build_error("unknown_key")]]
    with mojave.Ledger(gateway.url, NETWORK) as ledger:
        assert ledger.get_account(OTHER).id == OTHER
        assert ledger.submit_batch([ledger.sign(SIGNER, mojave.FreezeAccount())])[0].code == "unknown_key"


def test_connect_retries_an_unreachable_gateway(gateway: Any) -> None:
    # Each None closes the connection without a response. aiohttp itself repeats a GET once.
    gateway.connect_statuses = [None] * 4
    mojave.Ledger(gateway.url, NETWORK).close()
    assert gateway.connect_statuses == []


def test_retry_after_and_login_of_a_proxy_are_reported(gateway: Any, ledger: mojave.Ledger) -> None:
    gateway.script = [lambda _: (429, {}, {"retry-after": "120"}), 401]
    for expected in [("unavailable", 120_000), ("unauthorized", 0)]:
        with pytest.raises(mojave.LedgerError) as raised:
            ledger.get_account(OTHER)
        assert (raised.value.code, raised.value.retry_after_ms) == expected


def test_token_and_headers_are_sent(gateway: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("MOJAVE_GATEWAY_TOKEN", "default")
    mojave.Ledger(gateway.url, NETWORK).close()
    assert gateway.last_headers["authorization"] == "Bearer default"
    gateway.script = [[build_error("unknown_key")]]
    url = gateway.url.replace("//", "//user:p%2Fw@")
    with mojave.Ledger(url, NETWORK, token="explicit\n", headers={"X-Api-Key": "key"}) as ledger:
        ledger.submit_batch([ledger.sign(SIGNER, mojave.FreezeAccount())])
    values = [gateway.last_headers[name] for name in ("authorization", "mojave-token", "x-api-key")]
    assert values == [f"Basic {base64.b64encode(b'user:p/w').decode()}", "explicit", "key"]


def test_errors_and_logs_omit_secrets(gateway: Any, caplog: pytest.LogCaptureFixture) -> None:
    caplog.set_level(logging.DEBUG)
    gateway.script = [None]
    for user_info, options in [
        (f"user:{PASSWORD}@", {}),
        (f"user:{PASSWORD}/x@", {}),
        (f"user:1#{PASSWORD}@", {}),
        ("", {"token": f"{PASSWORD}\nx"}),
        ("", {"headers": {f"x-key: {PASSWORD}": ""}}),
    ]:
        url = gateway.url.replace("//", f"//{user_info}")
        with (
            pytest.raises((mojave.LedgerError, ValueError)) as raised,
            mojave.Ledger(url, NETWORK, 0.5, **options) as ledger,
        ):
            ledger.get_account(OTHER)
        assert PASSWORD not in "".join(traceback.format_exception(raised.value)) + caplog.text


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_forward_proxy_gets_its_password_and_errors_omit_it(
    gateway: Any, monkeypatch: pytest.MonkeyPatch, scheme: str
) -> None:
    """The mock is the proxy, and refuses every call."""
    for name in ("no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    gateway.script, gateway.connect_statuses = [407], [407]
    for user_info, expected in [(f"user:{PASSWORD}/x@", "must be a URL"), (f"user:{PASSWORD}%2F@", "unauthorized")]:
        monkeypatch.setenv(f"{scheme}_proxy", gateway.url.replace("//", f"//{user_info}"))
        with pytest.raises((mojave.LedgerError, ValueError)) as raised:
            mojave.Ledger(gateway.url.replace("http", scheme), NETWORK)
        assert PASSWORD not in "".join(traceback.format_exception(raised.value))
        assert expected in str(raised.value)
    credentials = base64.b64encode(f"user:{PASSWORD}/".encode()).decode()
    assert gateway.last_headers["proxy-authorization"] == f"Basic {credentials}"


@pytest.mark.parametrize("timeout_s", [60.0005, math.inf])
def test_timeouts_need_not_be_integers(gateway: Any, timeout_s: float) -> None:
    gateway.script = [lambda target: (200, {**build_subject(target), "items": [], "next_cursor": target})]
    with mojave.Ledger(gateway.url, NETWORK, timeout_s) as ledger:
        assert ledger.read_changes(wait_ms=0.5).next_cursor == "/v1/changes?limit=1000&wait_ms=1&timeout_ms=10000"


def test_attempt_timeout_doubles_after_each_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    timeouts_s: list[float] = []
    monkeypatch.setattr(time, "monotonic", lambda: sum(timeouts_s))
    monkeypatch.setattr(random, "random", lambda: 0)
    timer = RetryTimer(100)
    while timer.plan_retry(0) is not None:
        timeouts_s.append(timer.get_gateway_timeout_ms() / 1000)
    assert timeouts_s == [10, 20, 40, 30]
