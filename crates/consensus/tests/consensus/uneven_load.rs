//! Honest loads that the payload budget must not delay: the bundles of a busy shard, unevenly spread and bursty.

use mojave_consensus::Batch;
use mojave_types::Micros;
use rand::RngExt;

use crate::cluster::{Cluster, MILLISECOND, SECOND};

const STEP: Micros = 4 * MILLISECOND;
/// One per step is 8 MB/s.
const BUNDLE_BYTES: usize = 32_000;
const DURATION: Micros = 4 * SECOND;

#[derive(Clone, Copy, Debug)]
struct Load {
    author_count: usize,
    /// The k-th author gets a share in proportion to k to the power of minus this.
    skew: f64,
    /// The bundles that reach one author at once.
    burst_count: usize,
    /// The first half has a fifth of the rate.
    has_step: bool,
    /// Each bundle is a batch of its own, and is sent ahead of its vertex if possible.
    is_streamed: bool,
}

/// Returns the longest commit latency in milliseconds, from a cold start. `bundle_bytes` scales the load.
fn measure_latency_ms(load: Load, bundle_bytes: usize, seed: u64) -> u64 {
    let mut cluster = Cluster::create_stopped(10, seed);
    cluster.request_bytes = bundle_bytes;
    (0..load.author_count).for_each(|index| cluster.start_validator(index));
    cluster.run_for(SECOND);
    let shares: Vec<_> = (1..=load.author_count).map(|rank| (rank as f64).powf(-load.skew)).collect();
    for time in (0..DURATION).step_by(STEP as usize) {
        let rate = if load.has_step && time < DURATION / 2 { 0.2 } else { 1.0 };
        if cluster.rng.random_bool(rate / load.burst_count as f64) {
            let mut remainder = cluster.rng.random_range(0.0..shares.iter().sum());
            let author = shares.iter().position(|share| {
                remainder -= share;
                remainder < 0.0
            });
            (0..load.burst_count)
                .for_each(|_| submit_bundle(&mut cluster, author.unwrap(), load.is_streamed));
        }
        cluster.run_for(STEP);
    }
    cluster.wait_until(20 * SECOND, |cluster| {
        cluster.requests.iter().all(|request| request.commit_time.is_some())
    });
    let latencies = cluster.requests.iter().map(|request| request.commit_time.unwrap() - request.submit_time);
    latencies.max().unwrap() / MILLISECOND
}

fn submit_bundle(cluster: &mut Cluster, author: usize, is_streamed: bool) {
    let mut bytes = vec![0; cluster.request_bytes];
    bytes[..8].copy_from_slice(&(cluster.submit_request(author) as u64).to_le_bytes());
    let process = cluster.replicas[author].process.as_mut().unwrap();
    if is_streamed && process.consensus.can_stream_batch() {
        process.mempool.ids.pop_back();
        process.consensus.stream_batch(Batch::new(bytes), &mut process.log);
    }
}

#[test]
fn budget_does_not_delay_8_megabytes_per_second_of_uneven_bundles() {
    let base = Load { author_count: 8, skew: 0.0, burst_count: 4, has_step: false, is_streamed: false };
    let loads = [
        base,
        Load { skew: 1.0, ..base },
        Load { skew: 1.0, has_step: true, ..base },
        Load { skew: 1.0, burst_count: 8, author_count: 10, ..base },
        Load { skew: 1.0, is_streamed: true, ..base },
        Load { skew: 1.0, burst_count: 1, is_streamed: true, has_step: true, ..base },
    ];
    let mut delayed = Vec::new();
    for (load, seed) in loads.into_iter().zip(0..) {
        // The runs differ in their jitter, so half a round is tolerated.
        let [control_ms, latency_ms] = [8, BUNDLE_BYTES].map(|size| measure_latency_ms(load, size, seed));
        println!("{load:?}, seed {seed}: {latency_ms} ms, against {control_ms} ms with bundles of 8 bytes");
        delayed.extend((latency_ms > control_ms + 25).then_some((load, seed, latency_ms, control_ms)));
    }
    assert!(delayed.is_empty(), "{delayed:?}");
}
