//! The reads that one peer can cause, and what they leave for this validator's own look-ups and for other peers.

use mojave_types::ShardId;
use mojave_types::volume::{SealedRange, VolumeKey};
use mojave_volume::{Extent, Message, PageRequest};

use crate::committee::*;

#[test]
fn pending_reads_of_one_peer_leave_capacity_for_own_lookups_and_other_peers() {
    // A job takes one step of 5 ms, and a message 25 ms. A look-up waits for at most one job of the flood.
    for (extent, request_count) in [(Extent::Page, 300), (Extent::Page, 10_000), (Extent::Node, 10_000)] {
        let mut cluster = Cluster::start();
        let request = PageRequest { root: cluster.sealed_roots[0], key: VolumeKey::MIN, extent };
        for _ in 0..request_count {
            cluster.services[0].handle_message(get_id(1), Message::GetPages(request), cluster.now);
        }
        assert_eq!(cluster.look_up(0, 2000, 15_000), [Some(true)]);
        assert_eq!(cluster.look_up(4, 2000, 65_000), [Some(true)]);
    }
}

#[test]
fn lookup_takes_one_request_and_avoids_a_silent_peer() {
    let mut cluster = Cluster::start();
    cluster.silent_index = Some(0);
    assert_eq!(cluster.look_up(4, 2000, 500_000), [Some(true)]);
    cluster.message_count = 0;
    for time_ms in 3000..3020 {
        assert_eq!(cluster.look_up(4, time_ms, 60_000), [Some(true)]);
    }
    assert_eq!(cluster.message_count, 2 * 20);
}

#[test]
fn unreachable_shard_holds_few_lookups_and_serves_all_once_it_answers() {
    let mut cluster = Cluster::start();
    let delay = std::mem::replace(&mut cluster.delay, 3_600_000_000);
    assert_eq!(cluster.look_up(4, 2000, 2_000_000), [None]);
    let range = SealedRange { start_ms: 0, end_ms: 31_000, shard: ShardId(0), root: cluster.sealed_roots[0] };
    let start_lookups = |cluster: &mut Cluster, times_ms: std::ops::Range<u64>| {
        for time_ms in times_ms {
            cluster.services[4].look_up(BUCKETS[1], create_key(time_ms), range, cluster.now);
        }
    };
    start_lookups(&mut cluster, 3000..3256);
    cluster.run_for(100_000);
    let open_count = 256 - cluster.lookup_results.len();
    assert!((1..=64).contains(&open_count), "{open_count} look-ups wait for a shard that does not answer");

    cluster.delay = delay;
    cluster.run_for(2_000_000);
    cluster.lookup_results.clear();
    start_lookups(&mut cluster, 4000..4256);
    cluster.run_for(2_000_000);
    assert_eq!(cluster.lookup_results.iter().flatten().count(), 256);
}
