//! Faulty authors cannot keep the log from being released.

use mojave_consensus::{Batch, Message};
use mojave_types::{ShardId, encode};

use crate::faulty_author::FaultyAuthor;
use crate::support::{Script, TestResult};

/// Returns the size of an honest log at each quarter of about 8 minutes. One vertex per 40 rounds names a batch.
fn measure_log_sizes(repeats_digest: bool) -> Result<Vec<u64>, String> {
    let mut script = Script::start_quiet(1)?;
    let mut author = FaultyAuthor::replace(&mut script)?;
    let mut sizes = Vec::new();
    for step in 1..=200_u64 {
        let last_round = script.get_round(ShardId(0)) + 36;
        while script.get_round(ShardId(0)) < last_round {
            script.transfer(0, 5, 0)?;
        }
        let batch = Batch::new(encode(&if repeats_digest { 0 } else { step }));
        author.broadcast(&mut script, Message::Batch(batch.clone()));
        author.propose(&mut script, author.get_newest_round(), vec![batch.digest()]);
        sizes.extend(
            (step % 50 == 0).then(|| script.get_status(1).expect("validator 1 is running").log_bytes),
        );
    }
    assert!(script.get_status(1).expect("validator 1 is running").misbehaving.is_empty());
    Ok(sizes)
}

#[test]
fn log_is_released_although_an_author_repeats_one_batch_digest() -> TestResult {
    let (control, repeated) = (measure_log_sizes(false)?, measure_log_sizes(true)?);
    println!("log bytes with fresh digests {control:?}, with a repeated digest {repeated:?}");
    assert!(repeated[3] < 2 * control.iter().max().unwrap(), "the log is never released");
    Ok(())
}
