//! Which snapshots become checkpoints, and how their roots and those of staged buckets are certified.

use mojave_crypto::Digest;
use mojave_execution::ExecutedBlock;
use mojave_types::checkpoint::{CheckpointRoot, CheckpointStatus};
use mojave_types::{Attestation, BucketId, Height, Item, ProtocolVersion, ShardEvent, ValidatorIndex};

use crate::harness::TestNetwork;

const SHARD: u16 = 2;

fn get_status(test: &mut TestNetwork) -> CheckpointStatus {
    test.get_executor(SHARD).get_checkpoint_status(ValidatorIndex(0))
}

/// Commits one round per snapshot interval until another checkpoint is pending, and returns how many.
fn count_rounds_until_checkpoint(test: &mut TestNetwork) -> Option<u64> {
    let previous_height = get_status(test).pending_height;
    (1..400).find(|_| {
        test.now_ms += test.network.genesis.parameters.snapshot_interval_ms;
        test.commit(SHARD, vec![Item::Tick]);
        get_status(test).pending_height != previous_height
    })
}

fn commit_attestations(test: &mut TestNetwork, attestations: &[(u8, Attestation)]) -> Vec<ShardEvent> {
    let items = attestations
        .iter()
        .map(|(author, attestation)| (ValidatorIndex(*author), Item::Attestation(*attestation)));
    test.commit_from(SHARD, items.collect())
        .iter()
        .flat_map(|block: &ExecutedBlock| block.events.clone())
        .collect()
}

fn create_root(height: Height, byte: u8) -> CheckpointRoot {
    CheckpointRoot { height, scope_digest: Digest([0; 32]), manifest_root: Digest([byte; 32]) }
}

#[test]
fn checkpoint_is_certified_once_by_the_first_attestations_of_two_validators() {
    let mut test = TestNetwork::new(3);
    count_rounds_until_checkpoint(&mut test).unwrap();
    let height = get_status(&mut test).pending_height.unwrap();
    let [correct, forged] = [1, 2].map(|byte| Attestation::Checkpoint(create_root(height, byte)));
    let stale = Attestation::Checkpoint(create_root(height - 1, 1));
    let attestations = [(3, forged), (3, forged), (3, correct), (1, stale), (2, stale), (0, correct)];
    assert_eq!(commit_attestations(&mut test, &attestations), []);
    let status = get_status(&mut test);
    assert_eq!((status.certified_height, status.needs_attestation), (Some(Height(0)), false));

    test.restart_secondary(SHARD);
    let events = commit_attestations(&mut test, &[(1, correct), (2, correct)]);
    assert_eq!(events, [ShardEvent::CheckpointCertified(create_root(height, 1))]);
    let status = get_status(&mut test);
    assert_eq!((status.certified_height, status.pending_height), (Some(height), None));
}

#[test]
fn interval_doubles_while_no_checkpoint_is_certified() {
    let mut test = TestNetwork::new(3);
    assert_eq!([(); 3].map(|()| count_rounds_until_checkpoint(&mut test).unwrap() / 48), [1, 2, 4]);
    let attestation = Attestation::Checkpoint(create_root(get_status(&mut test).pending_height.unwrap(), 1));
    commit_attestations(&mut test, &[(0, attestation), (1, attestation)]);
    assert_eq!(count_rounds_until_checkpoint(&mut test).unwrap() / 48, 1);
}

#[test]
fn protocol_4_has_no_checkpoints() {
    let mut test = TestNetwork::with_protocol(3, ProtocolVersion::V4);
    assert_eq!(count_rounds_until_checkpoint(&mut test), None);
    assert_eq!(get_status(&mut test), CheckpointStatus::default());
}

#[test]
fn ready_announces_the_root_to_which_two_validators_have_attested() {
    let mut test = TestNetwork::new(3);
    let id = test.start_move(BucketId(1), SHARD);
    assert!(test.relay(0, 1) && test.finish_exports(1) && test.relay(1, SHARD));
    let rootless = [0, 1, 2, 3].map(|author| (author, Attestation::Staged { id }));
    assert_eq!(commit_attestations(&mut test, &rootless), []);
    let [correct, forged] =
        [1, 2].map(|byte| Attestation::StagedWithRoot { id, manifest_root: Digest([byte; 32]) });
    assert_eq!(commit_attestations(&mut test, &[(3, forged), (3, forged), (0, correct), (1, correct)]), []);
    let expected = ShardEvent::BucketStaged { id, manifest_root: Digest([1; 32]) };
    assert_eq!(commit_attestations(&mut test, &[(2, correct)]), [expected]);
    assert_eq!(commit_attestations(&mut test, &[(2, correct)]), []);
}

#[test]
fn request_causes_a_checkpoint_only_if_none_is_above_its_height() {
    let mut test = TestNetwork::new(3);
    let request = [(1, Attestation::CheckpointNeeded { above: Height(0) })];
    for expected in [1..3, 40..50] {
        commit_attestations(&mut test, &request);
        assert!(expected.contains(&count_rounds_until_checkpoint(&mut test).unwrap()));
        let attestation =
            Attestation::Checkpoint(create_root(get_status(&mut test).pending_height.unwrap(), 1));
        commit_attestations(&mut test, &[(0, attestation), (1, attestation)]);
    }
}
