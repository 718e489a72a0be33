"""Times each SDK call, gateway route and user's command on a small and a large event, on a network of its own.

Usage: python measure_calls.py PATH_OF_MOJAVE [TICKET_COUNT]
"""

import contextlib
import resource
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

import mojave_ledger as mojave

executable = sys.argv[1]
large_ticket_count = int(sys.argv[2]) if len(sys.argv) > 2 else 48_000
# By name: the wall time, the caller's CPU time and the network's CPU time of each input, in seconds.
timings: dict[str, list[tuple[float, float, float]]] = {}


def measure_tree_cpu_s(process_id: int) -> float:
    total_s = 0.0
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(OSError):
            total_s += int((task / "schedstat").read_text().split()[0]) / 1e9
            total_s += sum(measure_tree_cpu_s(int(child)) for child in (task / "children").read_text().split())
    return total_s


def time_call(name: str, call: Callable[[], object]) -> None:
    def read_clocks() -> tuple[float, float]:
        return time.perf_counter(), time.process_time() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    network_cpu_s, (wall_s, cpu_s) = measure_tree_cpu_s(localnet.pid), read_clocks()
    call()
    end_wall_s, end_cpu_s = read_clocks()
    timing = end_wall_s - wall_s, end_cpu_s - cpu_s, measure_tree_cpu_s(localnet.pid) - network_cpu_s
    timings.setdefault(name, []).append(timing)


def run_command(arguments: str) -> str:
    command = [executable, *arguments.split(), "--network", directory]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, (arguments, result.stderr)
    return result.stdout


def time_command(name: str, arguments: str = "") -> None:
    time_call(f"mojave {name}", lambda: run_command(f"{name} {arguments}"))


def settle_operations(signer: mojave.Signer, operations: list[mojave.Operation]) -> None:
    results = ledger.submit_batch([ledger.sign(signer, operation) for operation in operations])
    errors = [result for result in results if not isinstance(result, mojave.Outcome)]
    assert not errors, errors[0]


def open_account(name: str) -> mojave.Signer:
    time_command("account open", name) if name.startswith("seller") else run_command(f"account open {name}")
    run_command(f"transfer --from treasury --to {name} --amount 10000000")
    return mojave.Signer.load(f"{directory}/keys/{name}.key")


def wait_for_index(account: mojave.AccountId) -> None:
    request = ledger.sign(treasury, mojave.Transfer(account, 1))
    ledger.submit(request)
    while all(entry.request_id != request.request_id for entry in [next(ledger.list_statement(account, page_size=1))]):
        time.sleep(0.1)


def time_reads(seller: mojave.Signer, holder: mojave.Signer, request: mojave.SignedRequest) -> None:
    event = mojave.EventId(seller.account, 1)
    calls: dict[str, Callable[[], object]] = {
        "get_account": lambda: ledger.get_account(holder.account),
        "get_request": lambda: ledger.get_request(request.sender, request.request_id),
        "get_ticket": lambda: ledger.get_ticket(holder.account, mojave.TicketId(event, 3)),
        "get_event": lambda: ledger.get_event(event),
        "get_sale": lambda: ledger.get_sale(event),
        "get_buyer": lambda: ledger.get_buyer(event, holder.account),
        "get_reserves": lambda: ledger.get_reserves(holder.account),
        "get_end_cursor": ledger.get_end_cursor,
        "read_changes": ledger.read_changes,
        "list_seats": lambda: list(ledger.list_seats(event)),
        "list_tickets": lambda: list(ledger.list_tickets(holder.account)),
        "list_unsold_seats": lambda: list(ledger.list_unsold_seats(event)),
        "list_listings": lambda: list(ledger.list_listings(event)),
        "list_holdings": lambda: list(ledger.list_holdings(event)),
        "list_statement": lambda: list(ledger.list_statement(holder.account)),
        "list_ticket_history": lambda: list(ledger.list_ticket_history(mojave.TicketId(event, 0))),
        "connect": lambda: mojave.Ledger(url, ledger.network.id).close(),
    }
    for name, call in calls.items():
        time_call(name, call)
    for path in ("/v1/overview", "/metrics", "/ready", "/openapi.json"):
        time_call(f"GET {path}", lambda path=path: urllib.request.urlopen(url + path).read())


def time_commands(suffix: str, ticket_count: int, request: mojave.SignedRequest) -> None:
    seller, holder, event = f"--from seller{suffix}", f"--from holder{suffix}", f"seller{suffix}/1"
    own_event, proof, unsold = f"{seller} --event 1", f"{directory}/proof{suffix}", ticket_count + ticket_count // 8
    payouts = Path(directory, f"payouts{suffix}.csv")
    payouts.write_text("to,amount\n" + "".join(f"{treasury.account},{1 + row % 7}\n" for row in range(ticket_count)))
    for name, arguments in [
        ("account show", f"holder{suffix}"),
        ("ticket show", f"holder{suffix}"),
        ("ticket show-event", event),
        ("ticket show-sale", event),
        ("request", f"{request.sender} {request.request_id} --proof {proof}"),
        ("verify", proof),
        ("status", ""),
        ("plan show", ""),
        ("protocol show", ""),
        ("transfer", f"{holder} --to treasury --amount 1"),
        ("transfer --file", f"{payouts} {holder} --batch b"),
        ("ticket issue", f"{own_event} --first-seat 5000000 --count {min(ticket_count, 100_000)} --price 1"),
        ("ticket buy", f"{event} {holder} --count 2 --max-total 9"),
        ("ticket set-rules", f"{own_event} --hold-ms 600000"),
        ("ticket admit", f"{own_event} holder{suffix}"),
        ("ticket set-rows", f"{own_event} --lengths {','.join(['8'] * min(ticket_count // 8, 256))}"),
        ("ticket update-seats", f"{own_event} --seats 5000000-{5_000_000 + ticket_count - 1} --price 2"),
        ("ticket hold", f"{event} {holder} --seats {unsold} --max-total 9"),
        ("ticket release", f"{event} {holder} --seats {unsold}"),
        ("ticket list", f"{event}/1 {holder} --price 3"),
        ("ticket reprice", f"{event}/1 {holder} --price 4"),
        ("ticket cancel-listing", f"{event}/1 {holder}"),
        ("ticket transfer", f"{event}/1 {holder} --to treasury"),
        ("ticket redeem", f"{event}/2 {holder}"),
        ("ticket token", f"{event}/3 {holder} --scanner seller{suffix}"),
        ("ticket recall", f"{event}/3 {seller} --holder holder{suffix} --refund 1"),
        ("ticket cancel-event", own_event),
        ("ticket refund", f"{event}/4 {holder}"),
        ("ticket refund-event", own_event),
        ("account freeze", holder),
        ("account unfreeze", holder),
        ("account rotate-key", f"new{suffix} {holder}"),
        ("audit", ""),
    ]:
        time_command(name, arguments)


def time_input(suffix: str, ticket_count: int, range_count: int) -> None:
    """One holder has `ticket_count` of twice as many seats. A quarter are listed."""
    seller, holder = open_account(f"seller{suffix}"), open_account(f"holder{suffix}")
    event, length = mojave.EventId(seller.account, 1), 2 * ticket_count // range_count
    ranges = [mojave.SeatRange(index * length, length, mojave.TicketTerms(1, 0, 999)) for index in range(range_count)]
    settle_operations(seller, [mojave.IssueTickets(1, seats) for seats in ranges])
    order = mojave.Purchase(seller.account, event, mojave.AnySeats(8), 8)
    request = ledger.sign(holder, order)
    time_call("submit", lambda: ledger.submit(request))
    time_call("submit_batch of purchases", lambda: settle_operations(holder, [order] * (ticket_count // 8 - 1)))
    listed_seats = range(ticket_count - ticket_count // 4, ticket_count)
    listings = [mojave.ListTicket(mojave.TicketId(event, seat), seat % 997) for seat in listed_seats]
    time_call("submit_batch of listings", lambda: settle_operations(holder, listings))
    settle_operations(holder, [mojave.TransferTicket(mojave.TicketId(event, 0), holder.account)])
    time_call("submit again", lambda: ledger.submit(request))
    token = ledger.create_scan_token(holder, mojave.TicketId(event, 5), seller.account)
    time_call("scan_ticket", lambda: ledger.scan_ticket(seller, event, token, 1))
    time_call("index catches up", lambda: wait_for_index(holder.account))
    time_reads(seller, holder, request)
    time_commands(suffix, ticket_count, request)


with tempfile.TemporaryDirectory() as parent:
    directory = f"{parent}/network"
    arguments = ["localnet", "--network", directory, "--shards", "2", "--no-planner", "--emulate-link", "50,0,0"]
    with subprocess.Popen([executable, *arguments], stdout=subprocess.PIPE, text=True) as localnet:
        try:
            url = next(line.split()[1] for line in localnet.stdout or [] if line.startswith("gateway"))
            treasury = mojave.Signer.load(f"{directory}/keys/treasury.key")
            with mojave.Ledger(url, mojave.Network.load(f"{directory}/genesis.json")) as ledger:
                time_input("-small", 16, 1)
                time_input("-large", large_ticket_count, 250)
        finally:
            localnet.terminate()
            print(f"{'ms: wall, caller CPU, network CPU':34}{'small':>21}{'large':>24}")
            for name, rows in timings.items():
                print(f"{name:31}" + "".join(f"{1000 * seconds:8.0f}" for row in rows for seconds in row))
