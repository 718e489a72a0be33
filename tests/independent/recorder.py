"""Clients that write, resend, read, follow the feed, move buckets and audit, and record all of it."""

import contextlib
import itertools
import json
import math
import random
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace

import mojave_ledger as mojave

from cluster import HANG_TIMEOUT_S, IDLE_BALANCE, LARGE_BUCKET_ACCOUNT, SECOND_INDEXER, SERVERS, Cluster, poll_until
from history import (
    HEADER_BYTES,
    Answer,
    History,
    Lookup,
    PeriodRead,
    Read,
    Restore,
    SeatStates,
    Submission,
    is_failed_hop,
    require_equal,
)
from payout_files import PayoutFileClient
from sale_model import list_seats
from workload import INITIAL_BALANCE, Workload, get_time_ms

WRITER_COUNT = 6
READER_COUNT = 4
REQUESTS_PER_BATCH = 15
MIN_BATCH_INTERVAL_S = 0.15
# Short, so that many calls end unresolved and are resent through the other server.
CALL_TIMEOUT_S = 1.5
# A gateway asks for tentative replies once a reply has 8 entries (docs/clients.md).
REQUESTS_PER_BURST = 48
BURST_INTERVAL_S = 1.0
PAYOUT_INTERVAL_S = 1.0
# The SDK sends 8,000 requests at a time.
FLOOD_THREAD_COUNT = 6
REQUESTS_PER_FLOOD_THREAD = 6000
# A look-up takes two calls, each with a margin of 3 s.
MAX_LOOKUP_DURATION_S = 10.0
PAGE_SIZE = 1000
PROOF_SAMPLE_COUNT = 20
INDEX_LOOKUP_COUNT = 50
READ_ERROR_CODES = ("timeout", "overloaded", "unavailable", "unreachable", "outcome_unknown")


@contextlib.contextmanager
def ignore_read_errors() -> Iterator[None]:
    """Ignores the errors that a fault or a pruned id may cause."""
    try:
        yield
    except mojave.LedgerError as error:
        if error.code not in READ_ERROR_CODES:
            raise


class Recorder:
    """`heights` has each shard's highest block that a client has a certificate of."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        genesis_path = cluster.directory / "genesis.json"
        self._cluster = cluster
        self._connect_clients()
        network, retention_ms = self._network, self._network.parameters.record_retention_ms
        accounts = {a["id"]: (a["key"], a["balance"]) for a in json.loads(genesis_path.read_text())["accounts"]}
        self.history = History(accounts, network.registrar, network.fee_account, network.fee_bps, retention_ms)
        self.heights: Counter[int] = Counter()
        self.abort_count = 0
        self._random = random.Random(seed)
        self._workload = Workload(network.id, retention_ms, seed)
        recipients = [wallet.account for wallet in self._workload.wallets]
        self._payout_file_client = PayoutFileClient(cluster, recipients, self.history.payout_rows, seed)
        self._lock = threading.Lock()
        self._send_queue: deque[Submission] = deque()
        self._burst_resends: list[Submission] = []
        self._created: list[Submission] = []
        self._resolved_digests: set[str] = set()
        self._feed_cursor: str | None = None
        self._futures: list[Future[None]] = []
        # Each thread that uses the SDK holds one during its calls.
        self._client_locks: list[threading.Lock] = []
        self._may_call = threading.Event()
        self._may_call.set()

    def _connect_clients(self) -> None:
        cluster = self._cluster
        self._network = mojave.Network.load(cluster.directory / "genesis.json")
        self._ledgers = [mojave.Ledger(cluster.get_url(name), self._network, CALL_TIMEOUT_S) for name in SERVERS]
        self._indexer = mojave.Ledger(cluster.get_url("indexer"), self._network, HANG_TIMEOUT_S)

    def close(self) -> None:
        for ledger in (*self._ledgers, self._indexer):
            ledger.close()

    def _register_submissions(self, submissions: list[Submission]) -> list[Submission]:
        """A body that reuses an id may equal the original by chance. It then keeps the original's time."""
        submissions = [self.history.submissions.setdefault(item.signed.digest, item) for item in submissions]
        self._created += submissions
        return submissions

    def _submit_batch(
        self, ledger: mojave.Ledger, batch: list[Submission], wait_for: mojave.WaitFor = "settled"
    ) -> list[Submission]:
        """Records the answers, and returns the submissions that need a resend."""
        results = ledger.submit_batch([submission.signed for submission in batch], wait_for=wait_for)
        finished_at = time.monotonic()
        unresolved = []
        with self._lock:
            for submission, result in zip(batch, results, strict=True):
                code = result.code if isinstance(result, mojave.LedgerError) else None
                if isinstance(result, mojave.Outcome):
                    outcome: mojave.Outcome | None = result
                else:
                    outcome = result.outcome if isinstance(result, mojave.RejectedError) else result.saved
                digest = submission.signed.digest
                self.history.answers.append(Answer(digest, outcome, code, finished_at))
                if outcome:
                    self.heights[outcome.shard] = max(self.heights[outcome.shard], outcome.height)
                if outcome and outcome.status == "settled" and code is None and digest not in self._resolved_digests:
                    self._workload.observe_settlement(submission.body, outcome.seats)
                is_final = (
                    outcome and (outcome.status != "saved" or code == "id_conflict")
                ) or code == "outcome_unknown"
                if is_final or submission.kind == "forged":
                    self._resolved_digests.add(digest)
                else:
                    unresolved.append(submission)
        return unresolved

    def _resolve_submissions(self, submissions: list[Submission]) -> None:
        def resend_unresolved() -> bool:
            submissions[:] = self._submit_batch(self._indexer, submissions)
            return not submissions

        self._cluster.wait_until(resend_unresolved, "the final outcome of every request")

    def open_wallets(self) -> None:
        registrar, treasury = (
            mojave.Signer.load(self._cluster.directory / "keys" / f"{name}.key") for name in ("registrar", "treasury")
        )
        self._resolve_submissions(self._register_submissions(self._workload.create_openings(registrar)))
        top_ups = [mojave.Transfer(wallet.account, INITIAL_BALANCE) for wallet in self._workload.wallets]
        self._resolve_submissions(
            self._register_submissions([self._workload.sign_request(treasury, t) for t in top_ups])
        )

    def _write_batch(self) -> None:
        started_at = time.monotonic()
        with self._lock:
            batch = [self._send_queue.popleft() for _ in range(min(len(self._send_queue), 3 * REQUESTS_PER_BATCH))]
            batch += self._random.sample(self._created, 2) + self._random.sample(self._created[-200:], 2)
            groups = [self._workload.create_requests() for _ in range(REQUESTS_PER_BATCH)]
            for group in (*groups, self._workload.create_late_requests(self._random.choice(self._created))):
                first, *conflicting = self._register_submissions(group)
                batch.append(first)
                self._send_queue.extendleft(conflicting)
        wait_for: mojave.WaitFor = "saved" if self._random.random() < 0.3 else "settled"
        unresolved = self._submit_batch(self._random.choice(self._ledgers), batch, wait_for)
        with self._lock:
            self._send_queue.extend(unresolved)
        time.sleep(max(0.0, started_at + MIN_BATCH_INTERVAL_S - time.monotonic()))

    def _write_burst(self) -> None:
        """Its resends bypass `_send_queue`, so the time until their outcomes is the ledger's and not that queue's."""
        with self._lock:
            burst = self._register_submissions(self._workload.create_burst(REQUESTS_PER_BURST))
        self.history.timed_digests.update(submission.signed.digest for submission in burst)
        self._burst_resends = self._submit_batch(self._random.choice(self._ledgers), self._burst_resends + burst)
        time.sleep(BURST_INTERVAL_S)

    @contextlib.contextmanager
    def run_flood(self) -> Iterator[None]:
        """Sends far more payments at once than the ledger drains. On exit, it waits until all are final."""

        def send_until_final(ledger: mojave.Ledger, submissions: list[Submission]) -> None:
            def resend_unresolved() -> bool:
                submissions[:] = self._submit_batch(ledger, submissions)
                return not submissions

            poll_until(resend_unresolved, "the final outcome of every request of the flood")

        groups = []
        for _ in range(FLOOD_THREAD_COUNT):
            with self._lock:
                groups.append(self._register_submissions(self._workload.create_flood(REQUESTS_PER_FLOOD_THREAD)))
        with ThreadPoolExecutor(len(groups)) as executor:
            results = executor.map(send_until_final, itertools.cycle(self._ledgers), groups)
            yield
            list(results)

    def enable_payouts(self, protocol_version: int) -> None:
        self.history.payout_protocol_version = protocol_version
        self._workload.is_payout_enabled = True

    def _pay_file(self) -> None:
        if self._workload.is_payout_enabled:
            self._payout_file_client.pay_next_file()
        time.sleep(PAYOUT_INTERVAL_S)

    def record_archived_objects(self) -> None:
        for name, content_hash in self._cluster.hash_archived_objects().items():
            self.history.object_hashes.setdefault(name, set()).add(content_hash)

    def _read_once(self) -> None:
        """Reads what the newest answer touched, which is where a stale read would show, and some old records."""
        ledger, draw = self._random.choice(self._ledgers), self._random.random()
        submission = self.history.submissions[self._random.choice(self.history.answers[-20:]).digest]
        account = submission.body.sender
        time.sleep(0.01)
        started_at = time.monotonic()
        with ignore_read_errors():
            if draw < 0.25:
                old_keys = [self._random.choice(self._created).key] if draw < 0.1 else []
                for key in (submission.key, *old_keys):
                    self.history.lookups.append(Lookup(key, ledger.get_request(*key), started_at))
                return
            value = (
                ledger.get_account(account) if draw < 0.9 else list(ledger.list_tickets(account, page_size=PAGE_SIZE))
            )
            if not isinstance(value, list) or len(value) < PAGE_SIZE:
                self.history.reads.append(Read(account, value, started_at, time.monotonic()))

    def _read_availability(self) -> None:
        ledger, max_age_ms = self._random.choice(self._ledgers), self._random.choice([0, 300])
        time.sleep(0.1)
        event, started_at = self._workload.get_sale_event(), time.monotonic() - max_age_ms / 1000
        with ignore_read_errors():
            if self._workload.is_payout_enabled and (view := ledger.get_availability(event, max_age_ms=max_age_ms)):
                by_seat = {seat: view.get_state(seat) for part in view.ranges for seat in list_seats(part)}
                value = SeatStates(event.number, view.is_cancelled, dict(by_seat))
                self.history.reads.append(Read(event.issuer, value, started_at, time.monotonic()))

    def _read_period(self) -> None:
        """The period has just ended, so the index may still lack some of its entries."""
        ledger = self._ledgers[SERVERS.index("indexer")]
        time.sleep(0.2)
        account, until_ms = self._random.choice(self._workload.wallets[:10]).account, get_time_ms()
        since_ms = until_ms - self._random.randrange(2000)
        with ignore_read_errors():
            entries = list(ledger.list_statement(account, page_size=PAGE_SIZE, since_ms=since_ms, until_ms=until_ms))
            balance = ledger.get_past_balance(account, until_ms)
            self.history.period_reads.append(
                PeriodRead(account, since_ms, until_ms, entries[::-1], balance, time.monotonic())
            )

    def _read_feed(self, ledger: mojave.Ledger) -> int:
        """Appends the next page to the history, and returns its length."""
        page = ledger.read_changes(self._feed_cursor)
        self.history.feed += page.items
        self._feed_cursor = page.next_cursor
        return len(page.items)

    def _follow_feed(self) -> None:
        with ignore_read_errors():
            self._read_feed(self._ledgers[SERVERS.index("indexer")])
        time.sleep(0.1)

    def _move_buckets(self) -> None:
        """A plan may be rejected or time out during a fault. The feed shows which moves took place."""
        accounts = [wallet.account for wallet in self._workload.wallets] + [self.history.fee_account]
        accounts.remove(LARGE_BUCKET_ACCOUNT)
        moved = {*self._random.sample(accounts[:6], 1), *self._random.sample(accounts, 3)}
        destination = str(self._random.choice(self._cluster.serving_shards))
        result = self._cluster.run_command("plan", "submit", *moved, "--to", destination, "--no-wait", "--timeout", "5")
        if result.returncode == 0 and self._random.random() < 0.2:
            result = self._cluster.run_command("plan", "show", "--timeout", "5", "--json")
            for move in json.loads(result.stdout)["moves"][-2:] if result.returncode == 0 else []:
                result = self._cluster.run_command("plan", "abort", str(move["id"]), "--timeout", "5")
                self.abort_count += result.returncode == 0
        time.sleep(0.1)

    @contextlib.contextmanager
    def run_load(self) -> Iterator[None]:
        is_stopping = threading.Event()

        def repeat_step(step: Callable[[], None]) -> None:
            while not is_stopping.is_set():
                step()

        def make_suspendable(step: Callable[[], None]) -> Callable[[], None]:
            lock = threading.Lock()
            self._client_locks.append(lock)

            def run_step() -> None:
                self._may_call.wait()
                with lock:
                    step()

            return run_step

        steps = [self._write_batch] * WRITER_COUNT + [self._read_once] * READER_COUNT
        steps += [self._write_burst, self._follow_feed, self._read_availability, self._read_period]
        steps = [*map(make_suspendable, steps), self._pay_file, self._move_buckets]
        with ThreadPoolExecutor(len(steps)) as executor:
            self._futures = [executor.submit(repeat_step, step) for step in steps]
            try:
                yield
            except BaseException:
                self._payout_file_client.is_aborted = True
                raise
            finally:
                is_stopping.set()
        self.raise_client_errors()

    @contextlib.contextmanager
    def suspend_clients(self) -> Iterator[None]:
        """The commands go on, since each reads genesis.json again."""
        with contextlib.ExitStack() as stack:
            stack.callback(self._may_call.set)
            self._may_call.clear()
            for lock in self._client_locks:
                stack.enter_context(lock)
            yield

    def count_new_outcomes(self, shard: int, since: float) -> int:
        """Returns how many requests that were signed after `since` have an outcome from `shard`."""
        with self._lock:
            outcomes = [outcome for outcome in self.history.list_outcomes() if outcome.shard == shard]
        return len({item.digest for item in outcomes if self.history.submissions[item.digest].created_at > since})

    def _get_verification_code(self, outcome: mojave.Outcome) -> str | None:
        try:
            self._indexer.verify_proof(outcome.proof)
        except mojave.LedgerError as error:
            return error.code
        return None

    def record_restore(self, restore: Restore) -> None:
        """Pins the new genesis.json, and resends what `restore` has lost. Clients must be suspended."""
        history, durable_until, lost_answers = self.history, restore.durable_until, restore.lost_answers
        kept_answers: list[Answer] = []
        codes_by_header: dict[bytes, str | None] = {}
        self.close()
        self._connect_clients()

        def is_kept(outcome: mojave.Outcome, finished_at: float) -> bool:
            """A height does not tell two chains apart. The checks find a wrong verdict, in either direction."""
            has_kept_height, header = restore.keeps_height(outcome.shard, outcome.height), outcome.proof[:HEADER_BYTES]
            if has_kept_height and finished_at > restore.forked_at and header not in codes_by_header:
                codes_by_header[header] = self._get_verification_code(outcome)
            return has_kept_height and codes_by_header.get(header) is None

        for answer in history.answers:
            is_lost = answer.outcome and not is_kept(answer.outcome, answer.finished_at)
            (lost_answers if is_lost else kept_answers).append(answer)
        history.answers = kept_answers
        history.restores.append(restore)
        self.verify_lost_proofs()
        self.heights = Counter({shard: cut.height for shard, cut in restore.cuts.items()})
        if durable_until == math.inf:
            return
        # Reads have no height, so any of that time may have shown a lost block.
        history.reads = [read for read in history.reads if read.finished_at < durable_until]
        history.lookups = [item for item in history.lookups if item.started_at < durable_until - MAX_LOOKUP_DURATION_S]
        history.period_reads = [read for read in history.period_reads if read.finished_at < durable_until]
        history.feed, self._feed_cursor = [], None
        self._send_queue.extendleft({a.digest: history.submissions[a.digest] for a in lost_answers}.values())
        self._payout_file_client.repeat_commands(since=durable_until)

    def wait_for_index(self) -> None:
        """A past balance is served only once the index has every block up to its time."""
        self._indexer.get_past_balance(self.history.fee_account, get_time_ms())

    def verify_sampled_proofs(self) -> None:
        """Proofs of kept blocks must verify, with a path if they precede a restore."""
        outcomes = self.history.list_outcomes()
        for outcome in outcomes[:: len(outcomes) // PROOF_SAMPLE_COUNT]:
            verified = self._indexer.verify_proof(outcome.proof)
            require_equal(replace(verified, proof=outcome.proof), outcome, "the outcome of a proof")
            self.history.verified_outcomes.append(verified)

    def verify_lost_proofs(self) -> None:
        """Records the verdict on one proof of each block that any restore has lost."""
        outcomes = (a.outcome for restore in self.history.restores for a in restore.lost_answers if a.outcome)
        by_header = {outcome.proof[:HEADER_BYTES]: outcome for outcome in outcomes}
        self.history.lost_proof_codes += map(self._get_verification_code, by_header.values())

    def verify_retired_proof(self) -> None:
        """The command must find the path in the archive, and a gateway through the shards that still run."""
        cluster = self._cluster
        if outcome := next((item for item in self.history.list_outcomes() if item.shard not in cluster.shards), None):
            (cluster.directory / "retired.hex").write_text(outcome.proof.hex())
            cluster.require_command("verify", "retired.hex", "--archive", str(cluster.archive_directory))
            with mojave.Ledger(cluster.get_url("gateway"), self._network, HANG_TIMEOUT_S) as ledger:
                ledger.verify_proof(outcome.proof)

    def raise_client_errors(self) -> None:
        for future in self._futures:
            if future.done():
                future.result()

    def _is_feed_complete(self, markers: list[Submission]) -> bool:
        """Each marker is the last request of its account, so only receipts can follow the markers."""
        while self._read_feed(self._indexer):
            pass
        hops = self.history.group_feed_by_request()
        return (
            all(marker.key in hops for marker in markers)
            and all(entries[-1].status != "saved" and not is_failed_hop(entries[-1]) for entries in hops.values())
            and sum(entry.balance_change for entry in self.history.feed) == 0
        )

    def drain_load(self) -> None:
        """Resends every request once more, and until it is final. Then reads the final state."""
        recovery_keys = {signer.key.public_key for signer in self._workload.recovery_signers}
        self._resolve_submissions([item for item in self._created if item.public_key in recovery_keys])
        self._resolve_submissions(self._register_submissions(self._workload.create_key_restorations()))
        self._resolve_submissions(list(self._created))
        markers = [self._workload.sign_request(w, mojave.Transfer(w.account, 0)) for w in self._workload.wallets]
        self._resolve_submissions(list(self._register_submissions(markers)))
        self._cluster.wait_until(lambda: self._is_feed_complete(markers), "a feed with no value in flight")
        history, ledger = self.history, self._indexer
        cursor = None
        while (page := ledger.read_changes(cursor)).items:
            history.final_feed += page.items
            cursor = page.next_cursor
        for name in {entry.account for entry in history.feed}:
            if account := ledger.get_account(name):
                history.accounts[name] = account
                if controls := ledger.get_controls(name):
                    history.controls[name] = controls
                history.reserves[name] = ledger.get_reserves(name)
                history.tickets[name] = list(ledger.list_tickets(name))
                history.statements[name] = list(ledger.list_statement(name, page_size=PAGE_SIZE))
        bodies = [submission.body for submission in self._created]
        for item in self._random.sample(self._created, INDEX_LOOKUP_COUNT):
            history.request_entries[item.key] = ledger.list_request_entries(*item.key)
        references = [(body.sender, body.reference) for body in bodies if body.reference]
        for sender, reference in self._random.choices(references, k=INDEX_LOOKUP_COUNT):
            history.reference_entries[sender, reference.id] = list(ledger.list_reference_entries(sender, reference.id))
            claim = ledger.get_reference_claim(sender, reference.id, code=reference.code)
            history.reference_claims[sender, reference.id, reference.code] = claim
        issues = [(b.sender, b.operation.event_number) for b in bodies if isinstance(b.operation, mojave.IssueTickets)]
        for event in {mojave.EventId(*issue) for issue in issues}:
            if view := ledger.get_event(event):
                history.seat_ranges[event] = view.ranges
                history.unsold_seats[event] = list(ledger.list_unsold_seats(event))
                history.holdings[event] = list(ledger.list_holdings(event))
                history.listings[event] = list(ledger.list_listings(event))
            if draw := ledger.get_draw(event):
                history.draws[event] = draw
        self._read_all_balances()

    def _read_all_balances(self) -> None:
        """Prefers a time to which a move has set an account's time back."""
        history = self.history
        pairs = (pair for statement in history.statements.values() for pair in itertools.pairwise(statement))
        set_back = [newer for newer, older in pairs if newer.ledger_time_ms < older.ledger_time_ms]
        time_ms = self._random.choice(set_back or history.feed[: len(history.feed) // 2]).ledger_time_ms
        rows = list(self._indexer.list_balances(time_ms))
        history.balance_lists[time_ms] = [r for r in rows if r.account in history.accounts or r.amount != IDLE_BALANCE]
        history.idle_account_counts[time_ms] = len(rows) - len(history.balance_lists[time_ms])

    def rebuild_index(self) -> None:
        """Reads all statements from a new index, after the validators have deleted the archived blocks."""
        self._cluster.start_processes([SECOND_INDEXER])
        self._cluster.wait_until_ready([SECOND_INDEXER])
        with mojave.Ledger(self._cluster.get_url(SECOND_INDEXER), self._network, HANG_TIMEOUT_S) as ledger:
            cursor, entry_count = None, 0

            def has_all_entries() -> bool:
                nonlocal cursor, entry_count
                with ignore_read_errors():
                    while (page := ledger.read_changes(cursor)).items:
                        cursor, entry_count = page.next_cursor, entry_count + len(page.items)
                return entry_count >= len(self.history.feed)

            self._cluster.wait_until(has_all_entries, f"{len(self.history.feed)} entries in the second index")
            for name in self.history.statements:
                self.history.rebuilt_statements[name] = list(ledger.list_statement(name, page_size=PAGE_SIZE))
