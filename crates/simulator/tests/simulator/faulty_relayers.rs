//! Faulty validators of the source shard that send well-formed pulls and bundles.

use std::collections::BTreeMap;

use mojave_consensus::{Batch, MAX_BATCH_BYTES, Message};
use mojave_crypto::Digest;
use mojave_simulator::{Fault, Scenario};
use mojave_types::{Bundle, ClientMessage, Item, encode};
use mojave_validator::{BundlePurpose, ChannelPull, PeerMessage};

use crate::faulty_author::DELAY;
use crate::support::{MILLISECOND, Script, TestResult, get_validator_id, share};

/// Returns the latency of a transfer to a busy shard whose two pushes are lost, or `None` after 120 s.
fn measure_repair_ms(size: u8, seed: u64, sends_pulls: bool) -> Result<Option<u64>, String> {
    let mut script = Script::start(Scenario { seed, ..Scenario::create_quiet(2, size) })?;
    script.transfer(0, 1, 1)?;
    let faulty_count = (size - 1) / 3;
    script.set_filter(move |from, _, message| match message {
        PeerMessage::Bundle { purpose, .. } if from.shard.0 == 0 => {
            *purpose == BundlePurpose::Repair && from.index.0 >= faulty_count
        }
        _ => true,
    });
    let pull = PeerMessage::ChannelPull(ChannelPull {
        first_sequence: u64::MAX,
        sent_count: u64::MAX,
        acknowledged_count: u64::MAX,
        is_reply: false,
    });
    let request = script.sign_transfer(0, 1, 1);
    for step in 0..24_200_u64 {
        // 200 pulls per second is the rate limit of one peer.
        for index in (0..size).filter(|_| sends_pulls) {
            for sender in 0..faulty_count {
                let delay = DELAY + 5 * MILLISECOND * u64::from(sender) / u64::from(faulty_count);
                script.inject_peer_message(
                    get_validator_id(0, sender),
                    get_validator_id(1, index),
                    &pull,
                    delay,
                );
            }
        }
        if step % 8 == 0 {
            let local = ClientMessage::Submit(script.sign_transfer(1, 6, 0));
            script.send_raw(0, get_validator_id(1, (step / 8 % u64::from(size)) as u8), &local);
        }
        if step == 200 {
            script.submit(request.clone());
        }
        script.run_for(5 * MILLISECOND)?;
        if script.get_result(request.request.key).is_some() {
            return Ok(Some((step - 200) * 5));
        }
    }
    Ok(None)
}

#[test]
fn lost_segment_is_repaired_while_one_source_validator_of_four_sends_pulls() -> TestResult {
    compare_repair_times(4, 8)
}

#[test]
fn lost_segment_is_repaired_while_three_source_validators_of_ten_send_pulls() -> TestResult {
    compare_repair_times(10, 4)
}

fn compare_repair_times(size: u8, seed_count: u64) -> TestResult {
    let measure = |sends_pulls| {
        (0..seed_count).map(|seed| measure_repair_ms(size, seed, sends_pulls)).collect::<Result<Vec<_>, _>>()
    };
    let (control, with_pulls) = (measure(false)?, measure(true)?);
    println!("milliseconds without the pulls {control:?}, with them {with_pulls:?}");
    let sum = |times: &[Option<u64>]| times.iter().map(|time| time.unwrap_or(120_000)).sum::<u64>();
    assert!(sum(&with_pulls) < 10 * sum(&control));
    Ok(())
}

/// Returns the batch bytes that the honest destination sends for 100 transfers.
fn measure_relayed_bytes(is_padded: bool) -> Result<usize, String> {
    let mut script = Script::start_quiet(2)?;
    let (observed_bundles, bundles) = share(Vec::<Box<Bundle>>::new());
    let (counted_bytes, batch_bytes) = share(0);
    script.set_filter(move |from, _, message| {
        match (from.shard.0, message) {
            (0, PeerMessage::Bundle { bundle, .. }) => observed_bundles.borrow_mut().push(bundle.clone()),
            (1, PeerMessage::Consensus(Message::Batch(batch))) => {
                *counted_bytes.borrow_mut() += batch.bytes().len()
            }
            _ => {}
        }
        true
    });
    // Each segment with the head before it. Every source validator has executed them.
    let mut history: BTreeMap<u64, (Digest, Vec<u8>)> = BTreeMap::new();
    for step in 0..160 {
        let is_measured = step >= 60;
        if step == 60 {
            *batch_bytes.borrow_mut() = 0;
        }
        for _ in 0..if step < 40 { 150 } else { 1 } {
            let request = ClientMessage::Submit(script.sign_transfer(0, 1, 0));
            script.send_raw(0, get_validator_id(0, 1), &request);
        }
        for _ in 0..50 {
            script.run_for(MILLISECOND)?;
            for mut bundle in bundles.take() {
                let run = &mut bundle.run;
                let Some(segment) = run.segments.first() else { continue };
                let is_new =
                    history.insert(run.first_sequence, (run.previous_head, segment.clone())).is_none();
                let mut size_bytes = 8192;
                while let Some((head, segment)) =
                    run.first_sequence.checked_sub(1).and_then(|s| history.get(&s))
                    && size_bytes + segment.len() < MAX_BATCH_BYTES
                {
                    size_bytes += segment.len() + 4;
                    run.segments.insert(0, segment.clone());
                    (run.first_sequence, run.previous_head) = (run.first_sequence - 1, *head);
                }
                let message = PeerMessage::Bundle { bundle, purpose: BundlePurpose::Primary };
                for index in (0..4).filter(|_| is_padded && is_measured && is_new) {
                    script.inject_peer_message(
                        get_validator_id(0, 0),
                        get_validator_id(1, index),
                        &message,
                        DELAY,
                    );
                }
            }
        }
    }
    Ok(*batch_bytes.borrow())
}

#[test]
fn honest_relayers_do_not_propose_executed_segments_again() -> TestResult {
    let (control, padded) = (measure_relayed_bytes(false)?, measure_relayed_bytes(true)?);
    println!("batch bytes without padding {control}, with it {padded}");
    assert!(
        padded < 10 * control,
        "in 5 s the honest destination sent {padded} batch bytes instead of {control}"
    );
    Ok(())
}

/// Both relayers of every fourth segment are faulty. The one on the destination shows the segment in a batch that no vertex
/// names, so each repair looks like a copy.
#[test]
fn repairs_keep_up_with_recurring_gaps_whose_segments_a_faulty_validator_seems_to_propose() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    script.inject_fault(Fault::SetStopped(4, true))?;
    let (observed_bundles, withheld_bundles) = share(Vec::new());
    script.set_filter(move |from, _, message| match message {
        PeerMessage::Bundle { bundle, purpose }
            if from.shard.0 == 0
                && *purpose != BundlePurpose::Repair
                && bundle.run.first_sequence % 4 == 1 =>
        {
            observed_bundles.borrow_mut().extend((*purpose == BundlePurpose::Backup).then(|| bundle.clone()));
            false
        }
        _ => true,
    });
    let request = script.sign_transfer(0, 1, 1);
    for step in 0..400 {
        // The segments are larger than a certificate, so a repair is split between the gaps.
        for _ in 0..10 {
            let load = ClientMessage::Submit(script.sign_transfer(0, 1, 0));
            script.send_raw(0, get_validator_id(0, step as u8 % 4), &load);
        }
        if step == 300 {
            script.submit(request.clone());
        }
        script.run_for(30 * MILLISECOND)?;
        for bundle in withheld_bundles.take() {
            let batch = Message::Batch(Batch::new(encode(&vec![Item::Bundle(bundle)])));
            let message = PeerMessage::Consensus(batch);
            for index in 1..4 {
                script.inject_peer_message(
                    get_validator_id(1, 0),
                    get_validator_id(1, index),
                    &message,
                    DELAY,
                );
            }
        }
    }
    assert!(script.get_result(request.request.key).is_some(), "the transfer is not settled after 3 s");
    script.finish()
}
