//! Checks the model of adding and retiring shards, and that each of its rules is needed.

use mojave_move_model::shard_set::*;
use stateright::{Checker, Model};

/// Returns the properties that fail with any issuer.
fn list_violations(weakening: Option<ShardSetWeakening>) -> Vec<&'static str> {
    let check_model = |(issuer_shard, first_owner)| {
        let checker = ShardSetModel { issuer_shard, first_owner, weakening }.checker().spawn_bfs().join();
        println!("{weakening:?}, issuer on shard {issuer_shard}: {} states", checker.unique_state_count());
        checker.discoveries().into_keys()
    };
    (0..3).flat_map(|issuer_shard| [(issuer_shard, 0), (issuer_shard, 1)]).flat_map(check_model).collect()
}

#[test]
fn shards_are_added_and_retired_without_a_lost_credit_or_cancellation() {
    assert_eq!(list_violations(None), [""; 0]);
}

#[test]
fn each_rule_of_the_shard_set_is_needed() {
    use ShardSetWeakening::*;
    for (weakening, property) in [
        (NoKnownCancellations, CANCELLATION_KNOWN),
        (NoWaitForIntroductions, CANCELLATION_KNOWN),
        (NoWaitForMarkers, SHARD_SET_COMPLETION),
        (NoWaitForAcknowledgements, SHARD_SET_COMPLETION),
        (RetiredShardConfirms, SHARD_SET_COMPLETION),
    ] {
        assert!(list_violations(Some(weakening)).contains(&property), "{weakening:?}");
    }
}
