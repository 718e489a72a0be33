//! Tells a replay that has stopped by its own defect from one that has stopped at a lost block.

use anyhow::Result;
use mojave_archive::Archive;
use mojave_execution::Replay;
use mojave_types::{Entry, Network, Receipt, ShardId, Step};

use super::blocks::read_blocks;

pub const REPLAY_DEFECT: &str = "this release cannot replay it, although the archive shows no loss that explains that; \
     keep the archive, and report the defect";

/// Returns whether `entry` applies a receipt that the replay has emitted with other contents.
fn contradicts_receipts(entry: &Entry, receipts: &[&Receipt]) -> bool {
    let Step::Receipt(body) = &entry.step else { return false };
    let mut receipts = receipts.iter().filter(|receipt| {
        (receipt.key, receipt.account) == (entry.key, entry.account) && !receipt.body.is_outside_route()
    });
    !body.is_outside_route() && receipts.clone().count() > 0 && receipts.all(|receipt| receipt.body != *body)
}

/// `next_entries` has, for each shard, those of its next block if that is readable.
fn is_stop_unexplained(next_entries: &[Option<Vec<Entry>>], receipts: &[&Receipt]) -> bool {
    // Of the next blocks of all shards, the one that was executed first depends on no other.
    next_entries.iter().all(Option::is_some)
        || next_entries.iter().flatten().flatten().any(|entry| contradicts_receipts(entry, receipts))
}

/// Returns whether `archive` has a further block that `replay` can apply.
pub fn can_continue_replay(archive: &Archive, network: &Network, replay: &Replay) -> Result<bool> {
    for shard in network.shards() {
        let blocks = read_blocks(archive, shard, replay.get_header(shard).height + 1)?;
        if blocks.first().is_some_and(|block| replay.can_apply(block)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether the next block of `shard` is archived, and has an operation or a proposal of protocol 5.
pub fn needs_execution(archive: &Archive, shard: ShardId, replay: &Replay) -> Result<bool> {
    let blocks = read_blocks(archive, shard, replay.get_header(shard).height + 1)?;
    Ok(blocks.first().is_some_and(|block| replay.needs_execution(block)))
}

/// Returns whether `replay`, which can apply no further block, is known to have stopped without a lost one.
pub fn has_replay_defect(archive: &Archive, network: &Network, replay: &Replay) -> Result<bool> {
    let mut next_entries = Vec::new();
    for shard in network.shards() {
        let block = read_blocks(archive, shard, replay.get_header(shard).height + 1)?.into_iter().next();
        next_entries.push(block.filter(|block| !replay.needs_execution(block)).map(|block| block.entries));
    }
    Ok(is_stop_unexplained(&next_entries, &replay.list_receipts_in_transit())
        && !can_continue_replay(archive, network, replay)?)
}

#[cfg(test)]
mod tests {
    use mojave_types::{AccountId, ReceiptBody, RejectCode, RequestId, RequestKey, Status};

    use super::*;

    #[test]
    fn stop_is_unexplained_if_no_shard_lacks_a_block_or_a_receipt_differs() {
        let (account, digest) = (AccountId([1; 16]), Default::default());
        let key = RequestKey { id: RequestId([2; 16]), account };
        let create_return = |code| ReceiptBody::Return { amount: 5, code };
        let create_receipt =
            |body| Receipt { key, digest, account, reference: None, body, payout_slot: None };
        let step = Step::Receipt(create_return(RejectCode::EventCancelled));
        let entry = Entry {
            key,
            digest,
            account,
            reference: None,
            step,
            status: Status::Saved,
            balance_change: 5,
            balance: 5,
            seats: vec![],
        };
        assert!(is_stop_unexplained(&[Some(vec![entry.clone()]), Some(Vec::new())], &[]));

        let next_entries = [Some(vec![entry]), None];
        assert!(!is_stop_unexplained(&next_entries, &[]));
        for (body, expected) in [
            (create_return(RejectCode::RouteCongested), true),
            (create_return(RejectCode::EventCancelled), false),
            (ReceiptBody::Fee { amount: 1 }, false),
        ] {
            assert_eq!(is_stop_unexplained(&next_entries, &[&create_receipt(body)]), expected);
        }
    }
}
