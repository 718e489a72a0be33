"""While shard 0 is down, only moves and the seeds of draws may stop (docs/moves.md, docs/draw.md).

All accounts are on shard 1, and the draw already has its seed. Shard 0 is then killed, and the script runs commands
that concern only those accounts. The control kills shard 2 instead.
"""

import mojave_ledger as mojave

from support.script import IS_CONTROL, SETUP_TIMEOUT_S, get_time_ms, require, run_script, wait_until
from support.validator_network import Network


def main() -> tuple[bool, str]:
    with Network(3) as network:
        ledger = network.connect_ledger("gateway")
        promoter, fan = network.open_accounts(2, shard=1, balance=10_000)
        network.save_key("promoter", promoter)
        network.send_request(
            promoter, mojave.IssueTickets(1, mojave.SeatRange(1, 10, mojave.TicketTerms(1000, 0, 2000)))
        )
        now_ms = get_time_ms()
        network.send_request(
            promoter, mojave.ScheduleDraw(1, mojave.DrawSchedule(now_ms, now_ms + 600_000, now_ms + 1_200_000))
        )
        assert wait_until(lambda: ledger.get_draw(mojave.EventId(promoter.account, 1)).seed), "the draw has no seed"
        with open(payout_path := f"{network.root}/payouts.csv", "w") as file:
            file.write(f"to,amount\n{fan.account},5\n")
        [frozen] = network.open_accounts(1, shard=1)
        network.send_request(frozen, mojave.FreezeAccount())
        network.kill_shard(2 if IS_CONTROL else 0)
        result = network.run_command(
            "transfer", "--from", "promoter", "--to", fan.account, "--amount", 1, "--timeout", SETUP_TIMEOUT_S
        )
        require(result.returncode == 0, f"shard 1 does not work: {result.stdout}")
        commands = [
            ("ticket", "show-draw", "promoter/1", "--account", fan.account),
            ("ticket", "show-limits", "promoter/1"),
            ("account", "show", frozen.account),
            ("transfer", "--from", "promoter", "--file", payout_path, "--batch", "royalties"),
        ]
        failed_names = []
        for command in commands:
            result = network.run_command(*command, "--timeout", 10)
            name = "transfer --file" if "--file" in command else " ".join(command[:2])
            print(
                f"mojave {name}: exit code {result.returncode}",
                result.stdout.strip()[-200:] if result.returncode else "",
            )
            failed_names += [name] * (result.returncode != 0)
        return (
            not failed_names,
            f"{len(failed_names)} of {len(commands)} commands about "
            f"a running shard failed (expected 0): {failed_names}",
        )


run_script(main)
