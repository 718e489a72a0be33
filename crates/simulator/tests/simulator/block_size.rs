//! No commit makes a block that cannot be stored or served.

use mojave_consensus::{Batch, MAX_BATCH_BYTES, MAX_BATCHES_PER_VERTEX, Message};
use mojave_execution::{BlockInput, CacheConfig, Executor};
use mojave_simulator::get_account_id;
use mojave_storage::memory::MemoryDisk;
use mojave_types::*;

use crate::faulty_author::FaultyAuthor;
use crate::support::{SECOND, Script, TestResult, get_validator_id};

/// This many transfers fill a batch.
const FULL_BATCH_ITEM_COUNT: usize = 3000;

fn create_full_batch(script: &Script) -> Batch {
    let create_item = |_| Item::Request(script.sign_transfer(0, 5, 0));
    Batch::new(encode(&(0..FULL_BATCH_ITEM_COUNT).map(create_item).collect::<Vec<_>>()))
}

#[test]
fn every_certified_block_fits_in_a_reply_frame() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let mut author = FaultyAuthor::replace(&mut script)?;
    script.advance_rounds(Round(60))?;
    let key = script.transfer(0, 5, 1)?.entry().key;
    script.run_for(SECOND)?;
    let first_height = script.get_height(ShardId(0)) + 1;

    let batch = Batch::new(encode(&vec![Item::Prove { key, account: key.account }; 4096]));
    author.broadcast(&mut script, Message::Batch(batch.clone()));
    let newest_round = author.get_newest_round();
    for round in (newest_round - 30).iter_until(newest_round) {
        author.propose(&mut script, round, vec![batch.digest(); MAX_BATCHES_PER_VERTEX]);
    }
    script.run_for(5 * SECOND)?;
    // The payload budget refuses that burst, so the author continues with full batches at a rate that it allows.
    for _ in 0..4 {
        let batch = create_full_batch(&script);
        author.broadcast(&mut script, Message::Batch(batch.clone()));
        let round = author.get_newest_round() + 1;
        author.propose(&mut script, round, vec![batch.digest()]);
        script.transfer(0, 5, 1)?;
        script.run_for(2 * SECOND)?;
    }

    let mut max_entry_count = 0;
    for (index, first_height) in first_height.iter_through(script.get_height(ShardId(0))).enumerate() {
        script.send_raw(0, get_validator_id(0, 1), &ClientMessage::GetBlocks { id: 1, first_height });
        script.run_for(SECOND)?;
        let reply = script.list_raw_replies(0).nth(index).unwrap();
        let ServerMessage::Blocks { blocks, .. } = reply else { panic!("expected blocks, got {reply:?}") };
        let entry_count = decode::<CertifiedBlock>(&blocks[0]).unwrap().entries.len();
        let frame_bytes = encode(reply).len();
        assert!(
            frame_bytes <= MAX_REPLY_FRAME_BYTES,
            "{} bytes per peer made one block of {entry_count} entries, whose reply has {frame_bytes} bytes",
            author.sent_bytes
        );
        max_entry_count = max_entry_count.max(entry_count);
    }
    assert!(max_entry_count >= FULL_BATCH_ITEM_COUNT, "the largest block has {max_entry_count} entries");
    Ok(())
}

/// Under protocol 1, a committee of 10 can make a commit of this many batches.
#[test]
fn block_of_the_largest_commit_fits_in_an_archive_record() -> TestResult {
    const BATCH_COUNT: usize = 1000;
    /// `MAX_RECORD_BYTES` in `storage/src/disk/records/format.rs`, which `Salt::encode_record` asserts.
    const MAX_RECORD_BYTES: usize = 1 << 30;
    let script = Script::start_quiet(1)?;
    let (network, shard, seller) = (script.get_network().clone(), ShardId(0), get_account_id(5));
    let event = EventId { issuer: seller, number: 0 };
    let signed =
        script.sign(0, Operation::Purchase { seller, event, seats: SeatChoice::Any(1), max_total: 0 });
    let per_batch = (MAX_BATCH_BYTES - 4) / encode(&Item::Request(signed.clone())).len();
    // The executor takes items as verified, so the test saves the time to sign each one.
    let create_item = |_| {
        let mut signed = signed.clone();
        signed.request.key = script.create_key(0);
        testing::assume_verified(Item::Request(signed))
    };
    let items: Vec<_> = (0..BATCH_COUNT * per_batch).map(create_item).collect();
    let items: Vec<_> = items.iter().map(|item| (ValidatorIndex(0), item)).collect();
    let disk = MemoryDisk::new(mojave_execution::genesis::plan_rows(&network, shard));
    let mut executor = Executor::open(network.clone(), shard, disk.open().store, CacheConfig::default());
    let execution = executor.execute(BlockInput {
        timestamp_ms: script.get_time() / 1000,
        eligible: network.committee_size.members(),
        position: &[],
        summary: Default::default(),
        items: &items,
    });
    let block_bytes = execution.blocks[0].entries.as_bytes().len();
    assert!(block_bytes <= MAX_RECORD_BYTES, "{BATCH_COUNT} batches of {per_batch} made {block_bytes} bytes");
    let sizes: Vec<_> = execution.blocks.iter().map(|block| block.entries.as_bytes().len()).collect();
    assert!(sizes.iter().sum::<usize>() > MAX_REPLY_FRAME_BYTES, "one reply holds the commit: {sizes:?}");
    assert!(sizes.iter().all(|size| *size < MAX_REPLY_FRAME_BYTES / 2), "blocks of {sizes:?} bytes");
    Ok(())
}
