//! Switching the version of the commit rule.

use mojave_consensus::Message;
use mojave_types::ProtocolVersion;

use crate::cluster::{Cluster, MILLISECOND, SECOND};
use crate::keys::Keys;

const ALL: [usize; 4] = [0, 1, 2, 3];
const UNSUPPORTED: ProtocolVersion = ProtocolVersion(u16::MAX);

fn start_cluster(version: ProtocolVersion) -> Cluster {
    let mut cluster = Cluster::create_stopped(4, 1);
    cluster.keys = Keys::generate(4, version, &mut cluster.rng);
    cluster.snapshot_interval = 1;
    cluster.start_all();
    cluster
}

fn list_versions(cluster: &Cluster) -> [ProtocolVersion; 4] {
    ALL.map(|index| cluster.get_status(index).protocol_version)
}

#[test]
fn commit_rule_starts_at_the_version_of_genesis() {
    for version in [ProtocolVersion::V1, ProtocolVersion::V2] {
        assert_eq!(list_versions(&start_cluster(version)), [version; 4]);
    }
}

#[test]
fn idle_committee_switches_at_the_third_signal_although_the_first_two_preceded_a_restart() {
    let mut cluster = start_cluster(ProtocolVersion::V1);
    for index in 0..3 {
        cluster.assert_progress(&ALL, 5 * SECOND);
        assert_eq!(list_versions(&cluster), [ProtocolVersion::V1; 4]);
        cluster.get_consensus_mut(index).set_protocol_version(ProtocolVersion::V2);
        cluster.wait_until(5 * SECOND, Cluster::is_idle);
        cluster.crash_validator(index);
        cluster.start_validator(index);
    }
    cluster.run_for(SECOND);
    assert_eq!(list_versions(&cluster), [ProtocolVersion::V2; 4]);
}

#[test]
fn validator_catches_up_or_syncs_across_a_switch_under_load() {
    for (outage, state_sync_count) in [(SECOND, 0), (8 * SECOND, 1)] {
        let mut cluster = start_cluster(ProtocolVersion::V1);
        cluster.snapshot_interval = 10;
        cluster.run_load(&ALL, 20 * MILLISECOND, SECOND);
        cluster.crash_validator(3);
        (0..3).for_each(|index| cluster.get_consensus_mut(index).set_protocol_version(ProtocolVersion::V2));
        cluster.run_load(&ALL, 20 * MILLISECOND, outage);
        cluster.start_validator(3);
        cluster.assert_progress(&ALL, 10 * SECOND);
        assert_eq!(list_versions(&cluster), [ProtocolVersion::V2; 4]);
        assert_eq!(cluster.replicas[3].state_sync_count, state_sync_count);
    }
}

#[test]
fn signals_of_an_unsupported_version_are_valid_and_its_activation_stops_consensus() {
    let mut cluster = start_cluster(ProtocolVersion::LATEST);
    (0..2).for_each(|index| cluster.get_consensus_mut(index).set_protocol_version(UNSUPPORTED));
    cluster.assert_progress(&ALL, 5 * SECOND);
    let status = cluster.get_status(3);
    assert!(status.misbehaving.is_empty() && status.unsupported_version.is_none(), "{status:?}");

    cluster.run_load(&ALL, 10 * MILLISECOND, SECOND);
    cluster.get_consensus_mut(2).set_protocol_version(UNSUPPORTED);
    cluster.run_load(&ALL, 10 * MILLISECOND, SECOND);
    cluster.interceptor =
        Box::new(|from, _, message: &mut Message| panic!("validator {from} sent {message:?}"));
    cluster.crash_validator(3);
    cluster.start_validator(3);
    cluster.run_load(&ALL, 10 * MILLISECOND, SECOND);
    assert_eq!(ALL.map(|index| cluster.get_status(index).unsupported_version), [Some(UNSUPPORTED); 4]);
}

#[test]
fn withdrawn_signals_activate_a_version_only_before_protocol_4() {
    for (version, expected) in [(ProtocolVersion::V3, Some(UNSUPPORTED)), (ProtocolVersion::V4, None)] {
        let mut cluster = start_cluster(version);
        for index in 0..3 {
            for signal in [UNSUPPORTED, version] {
                cluster.get_consensus_mut(index).set_protocol_version(signal);
                cluster.run_load(&ALL, 10 * MILLISECOND, SECOND);
            }
        }
        assert_eq!(ALL.map(|index| cluster.get_status(index).unsupported_version), [expected; 4]);
    }
}
