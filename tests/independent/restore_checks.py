"""The promises of docs/restore.md. The other checks see only kept answers, so they cover conservation and resends."""

import mojave_ledger as mojave
from mojave_ledger import _wire
from mojave_ledger._codec import Reader, read_value

from history import Answer, History, Restore, ViolationError, get_key, require_equal


def is_replay(outcome: mojave.Outcome) -> bool:
    """Returns whether the entry only proves an earlier one again."""
    reader = Reader(outcome.proof)
    read_value(_wire.Certificate, reader)
    return isinstance(read_value(_wire.Entry, reader).step, _wire.ReplayStep)


def check_recovery_point(history: History) -> None:
    """A restore loses nothing that f+1 disks had, that `archive verify` has passed, or that an archiver has reported.

    It ends before a shard's reported height only if a block or a checkpoint depends on another shard's lost block.
    """
    for restore in history.restores:
        lost = [answer.outcome for answer in restore.lost_answers if answer.finished_at < restore.durable_until]
        require_equal(lost[:1], [], "durable outcomes that a restore has lost")
        for shard, height in restore.recovery_heights.items():
            if (cut := restore.cuts[shard]).height < height and not cut.has_lost_dependency:
                raise ViolationError(f"shard {shard} was restored to {cut}, below its recovery point {height}")


def is_declared(restore: Restore, answer: Answer) -> bool:
    if not (outcome := answer.outcome):
        return True
    cut, height = restore.cuts[outcome.shard], outcome.height
    max_known_height = cut.known_height
    if answer.finished_at > restore.forked_at and (cut.fork_heights or not restore.has_disks):
        # The archiver stores no block of a second chain, so only disks show those.
        max_known_height = max(cut.fork_heights, default=0)
    if height > max_known_height and cut.may_have_later_blocks:
        return True
    is_counted = cut.height < height <= cut.known_height or height in cut.fork_heights
    is_listed = (outcome.shard, height, get_key(outcome)) in restore.discarded_hops
    return is_counted and (is_listed or any(height in part for part in cut.unlisted_heights) or is_replay(outcome))


def check_declared_losses(history: History) -> None:
    """A plan lists each lost request, names its block as one that no source has, or cannot rule out later blocks."""
    for restore in history.restores:
        for answer in restore.lost_answers:
            if answer.outcome and not is_declared(restore, answer):
                cut = restore.cuts[answer.outcome.shard]
                raise ViolationError(f"the plan {cut} does not declare the loss of {answer.outcome}")


def check_requests_in_transit(history: History) -> None:
    """A plan lists each request that has hops on both sides of its cut. A cancellation has no value in transit."""
    hops = history.group_feed_by_request()
    for restore in history.restores:
        for key in hops.keys() - restore.keys_in_transit:
            if (
                len({restore.keeps_height(hop.shard, hop.height) for hop in hops[key] if hop.kind != "cancellation"})
                > 1
            ):
                raise ViolationError(f"the cut {restore.cuts} divides {hops[key]}, which is not listed as in transit")


def check_lost_proofs(history: History) -> None:
    """After its restore, and after all later ones, a lost block's proof is invalid. A timeout is no refusal."""
    require_equal(set(history.lost_proof_codes) - {"invalid_proof"}, set(), "other results for lost proofs")
