"""Pays files with `mojave transfer --file` while validators fail."""

import random
import time

from cluster import Cluster, poll_until
from history import PayoutRow

ROWS_PER_FILE = 20


class PayoutFileClient:
    """Appends the rows of each file to `rows`."""

    def __init__(self, cluster: Cluster, recipients: list[str], rows: list[PayoutRow], seed: int) -> None:
        # Set once the run has failed, since its network may then be down for good.
        self.is_aborted = False
        self._cluster = cluster
        self._recipients = recipients
        self._rows = rows
        self._random = random.Random(seed)
        # The arguments of each file's command, and when it succeeded.
        self._finished_commands: list[tuple[list[str], float]] = []

    def pay_next_file(self) -> None:
        """Two runs start at once and are killed. Then runs without their manifests repeat until one succeeds."""
        first_amount = len(self._rows) + 1
        rows = [PayoutRow(self._random.choice(self._recipients), first_amount + i) for i in range(ROWS_PER_FILE)]
        self._rows += rows
        directory = self._cluster.directory / f"payout-{first_amount}"
        directory.mkdir()
        path = directory / "rows.csv"
        path.write_text("to,amount\n" + "".join(f"{row.recipient},{row.amount}\n" for row in rows))

        def list_arguments(machine: str) -> list[str]:
            arguments = ["transfer", "--from", "treasury", "--file", str(path), "--batch", directory.name]
            # The network began with protocol 2.
            return [*arguments, "--new-batch", "--journal-directory", str(directory / machine), "--timeout", "5"]

        processes = [self._cluster.spawn_command("payouts", *list_arguments(machine)) for machine in ("a", "b")]
        for process in processes:
            time.sleep(self._random.uniform(0.02, 0.3))
            process.kill()
            process.communicate()
        self._run_until_success(list_arguments("c"))
        self._finished_commands.append((list_arguments("c"), time.monotonic()))

    def _run_until_success(self, arguments: list[str]) -> None:
        def run_once() -> bool:
            return self.is_aborted or self._cluster.run_command(*arguments).returncode == 0

        poll_until(run_once, f"the success of {arguments}")

    def repeat_commands(self, since: float) -> None:
        """Repeats those that succeeded after `since`, as docs/restore.md asks of an operator."""
        for index, (arguments, finished_at) in enumerate(list(self._finished_commands)):
            if finished_at > since:
                self._run_until_success(arguments)
                self._finished_commands[index] = arguments, time.monotonic()
