"""What a restore after the loss of every disk may discard."""

import json
import re
from typing import Any

from support.script import CommandResult

# An idle network certifies empty blocks until its hosts stop, and the archive may have only a part of the last ones.
IDLE_LOSS_OPTIONS = ("--json", "--max-discarded-blocks", 1000)


def parse_report(output: str) -> Any:
    """`output` may have lines of progress around the JSON."""
    return json.JSONDecoder().raw_decode(output, re.search(r"^[\[{]$", output, re.M).start())[0]


def list_losses(verification: str, plan: CommandResult) -> list[str]:
    """Describes each loss other than that of empty blocks after `verification`, the JSON of `archive verify`."""
    report = parse_report(plan.stdout)
    names = ("discarded_request_count", "discarded_receipt_count", "undone_proposals", "forked_validators")
    losses = [f"{name} is {report[name]}" for name in names if report[name]]
    for shard in report["shards"]:
        names = ("has_fork", "undone_handovers", "missing_volumes")
        losses += [f"{name} of shard {shard['shard']} is {shard[name]}" for name in names if shard[name]]
    for verified in parse_report(verification):
        height = report["shards"][verified["shard"]]["height"]
        if height < verified["certified_height"]:
            losses.append(f"shard {verified['shard']} ends at {height}, expected {verified['certified_height']}")
    return losses
