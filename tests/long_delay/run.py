"""Starts a network cold under a one-way delay on every packet, and checks that it stays live.

Concurrently, it must settle a cross-shard transfer, answer a read, finish a move and take back a wiped validator.
"""

import argparse
import contextlib
import json
import shutil
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from delay_line import start_delay_line
from deployment import ACCOUNT_BUCKETS, INITIAL_BALANCE, VALIDATORS, Deployment

# They only end a run that hangs.
HANG_TIMEOUT_S = 240
HANG_TIMEOUT_DELAYS = 300
AMOUNT = 10
WIPED_VALIDATOR = "1-3"
STOPPED_VALIDATOR = "1-2"


def require_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{description} is {actual!r}, expected {expected!r}")


class Scenario:
    def __init__(self, deployment: Deployment, delay_s: float, is_quick: bool) -> None:
        self._deployment = deployment
        self._delay_s = delay_s
        self._timeout_s = int(HANG_TIMEOUT_S + HANG_TIMEOUT_DELAYS * delay_s)
        self._started_at = time.monotonic()
        self._is_quick = is_quick
        self._checks = [self.check_read, self.check_transfer, self.check_move, self.check_wiped_validator]
        self._results: list[bool] = []

    def _print_progress(self, message: str) -> None:
        elapsed_s = time.monotonic() - self._started_at
        print(f"{elapsed_s:6.0f} s {elapsed_s / self._delay_s:4.0f} d  {message}", flush=True)

    def _run_client(self, line: str) -> Any:
        return json.loads(self._deployment.run_command(f"{line} --json"))

    def _wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            self._deployment.require_running()
            if time.monotonic() - self._started_at > self._timeout_s:
                raise TimeoutError(f"the run did not finish within {self._timeout_s} s")
            time.sleep(self._delay_s / 4)

    def _require_balance(self, account: str, expected: int) -> None:
        require_equal(
            f"the balance of {account}", int(self._run_client(f"account show {account}")["balance"]), expected
        )

    def _transfer_money(self, sender: str, recipient: str) -> Any:
        outcome = self._run_client(f"transfer --from {sender} --to {recipient} --amount {AMOUNT}")
        require_equal("the status", outcome["status"], "settled")
        return outcome

    def check_read(self) -> None:
        self._require_balance("idle", INITIAL_BALANCE)

    def check_transfer(self) -> None:
        require_equal("the settling shard", self._transfer_money("sender", "recipient")["shard"], 1)
        self._print_progress("the cross-shard transfer settled")
        self._require_balance("sender", INITIAL_BALANCE - AMOUNT)

    def check_move(self) -> None:
        bucket = ACCOUNT_BUCKETS["moved"]
        result = self._run_client(f"plan submit {bucket} --to 0")
        require_equal("the result", result["result"], "moved")
        require_equal("the route", result["moves"], [{"bucket": bucket, "source": 1, "destination": 0}])
        self._print_progress("the move finished")
        self._require_balance("moved", INITIAL_BALANCE)

    def check_wiped_validator(self) -> None:
        read_metric = self._deployment.read_metric
        self._wait_until(lambda: read_metric(WIPED_VALIDATOR, "executed_entries_total") > 0)
        height = read_metric(WIPED_VALIDATOR, "executed_height")
        self._deployment.wipe_validator(WIPED_VALIDATOR)
        self._print_progress(f"wiped validator {WIPED_VALIDATOR} at height {height}")
        self._wait_until(lambda: read_metric(WIPED_VALIDATOR, "certified_height") >= height)
        self._print_progress(f"validator {WIPED_VALIDATOR} has caught up")
        # It counts among the f until it is ready, so the other checks must finish before a second validator fails.
        self._wait_until(lambda: len(self._results) == len(self._checks) - 1)
        self._deployment.kill_validator(STOPPED_VALIDATOR)
        self._transfer_money("recipient", "idle")
        self._print_progress(f"a transfer settled with a quorum that needs validator {WIPED_VALIDATOR}")
        self._wait_until(lambda: self._is_quick or read_metric(WIPED_VALIDATOR, "ready") == 1)

    def run_checks(self) -> bool:
        def run_check(check: Callable[[], None]) -> None:
            try:
                check()
                self._print_progress(f"{check.__name__} passed")
                self._results.append(True)
            except Exception as error:
                self._print_progress(f"{check.__name__} FAILED: {error!r}")
                self._results.append(False)

        for name in VALIDATORS:
            self._deployment.start_validator(name)
        self._wait_until(
            lambda: all(self._deployment.read_metric(name, "event_loop_turns_total") for name in VALIDATORS)
        )
        for check in self._checks:
            threading.Thread(target=run_check, args=[check], daemon=True).start()
        self._wait_until(lambda: len(self._results) == len(self._checks))
        print(f"{self._results.count(True)} passed, {self._results.count(False)} failed")
        return all(self._results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("delay_s", type=float, help="the one-way delay in seconds")
    parser.add_argument("--quick", action="store_true", help="skip the 48 rounds until the wiped validator is ready")
    arguments = parser.parse_args()
    start_delay_line(arguments.delay_s)
    directory = Path(tempfile.mkdtemp(prefix="mojave-long-delay-"))
    print(f"the one-way delay d is {arguments.delay_s} s; the logs are in {directory} until the run passes", flush=True)
    # A copy, so that a rebuild during a long run does not change the restarted validator.
    executable = Path(shutil.copy(arguments.executable, directory / "mojave"))
    with contextlib.closing(Deployment(executable, directory)) as deployment:
        if not Scenario(deployment, arguments.delay_s, arguments.quick).run_checks():
            raise SystemExit(1)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
