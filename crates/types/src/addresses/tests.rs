use std::sync::Arc;

use super::*;
use crate::testing::{build_genesis, build_handover, derive_key, replace_member};
use crate::{
    Approval, BlockHeader, Change, Height, Proposal, ProtocolVersion, ShardAddition, ShardId, ShardStart,
    SignedProposal, ValidatorIndex,
};

const FIRST_ID: ValidatorId = ValidatorId { shard: ShardId(0), index: ValidatorIndex(0) };
const REPLACED_ID: ValidatorId = ValidatorId { shard: ShardId(0), index: ValidatorIndex(1) };
const ANNOUNCED_ID: ValidatorId = ValidatorId { shard: ShardId(0), index: ValidatorIndex(2) };
const ADDED_ID: ValidatorId = ValidatorId { shard: ShardId(1), index: ValidatorIndex(0) };
const IDS: [ValidatorId; 4] = [FIRST_ID, REPLACED_ID, ANNOUNCED_ID, ADDED_ID];

fn apply_change(network: &Network, governance: &mut Governance, change: Change) {
    let mut proposal =
        Proposal { network_id: network.id, number: 0, expires_at_ms: 0, changes: vec![change] };
    proposal.number = governance.get_next_number(proposal.find_announcer());
    let key = derive_key("operator");
    let signature = key.sign(&network.proposal_domain, &proposal.compute_digest());
    let approvals = vec![Approval { key: key.public_key(), signature }];
    governance.apply_proposal(&SignedProposal { proposal, approvals });
}

fn announce_address(network: &Network, governance: &mut Governance, id: ValidatorId, address: &str) {
    let validator_key = network.get_validator(id).unwrap().public_key;
    apply_change(network, governance, Change::SetAddress { validator_key, address: address.to_owned() });
}

/// Returns a network in which each of `IDS` has an address `old:N`, and the result of replacing `old` in its genesis.json.
fn create_networks() -> (Network, Network) {
    let mut genesis = build_genesis(1, 4);
    genesis.committees[0].validators[0].address = "old:0".to_owned();
    let network = Network::new(genesis.clone()).unwrap();
    let mut governance = Governance::for_genesis(&genesis);
    let mut successors = replace_member(&network, REPLACED_ID);
    successors[1].address = "old:1".to_owned();
    apply_change(
        &network,
        &mut governance,
        Change::ReplaceCommittee { shard: ShardId(0), members: successors.clone() },
    );
    announce_address(&network, &mut governance, ANNOUNCED_ID, "old:2");
    let mut members = build_genesis(2, 4).committees[1].to_members();
    members[0].address = "old:3".to_owned();
    let start = ShardStart {
        shard: ShardId(1),
        generation: 0,
        protocol_version: ProtocolVersion::LATEST,
        records: Vec::new(),
    };
    apply_change(&network, &mut governance, Change::AddShard(ShardAddition { members, start }));
    let handover =
        build_handover(&network, BlockHeader { height: Height(1), ..Default::default() }, successors);
    let json = serde_json::to_string(&Genesis { governance: Some(governance), ..genesis }).unwrap();
    let networks = [json.clone(), json.replace("\"old:", "\"new:")].map(|json| {
        let network = Network::new(serde_json::from_str(&json).unwrap()).unwrap();
        network.add_handover(&handover).unwrap();
        network
    });
    networks.into()
}

fn list_addresses(network: &Network) -> [String; 4] {
    IDS.map(|id| network.find_address(id).unwrap())
}

#[test]
fn edited_addresses_change_no_committee_record() {
    let (original, edited) = create_networks();
    assert_eq!(list_addresses(&edited), ["new:0", "new:1", "new:2", "new:3"]);
    let pinned = edited.pin_term(REPLACED_ID.shard, edited.get_newest_term(REPLACED_ID.shard));
    assert_eq!(list_addresses(&pinned), list_addresses(&edited));
    let first_governance = Governance {
        additions: edited.governance.additions.clone(),
        ..Governance::for_genesis(&edited.genesis)
    };
    for network in [&edited, &edited.with_governance(first_governance)] {
        assert_eq!(network.find_record_hash(ADDED_ID.shard), original.find_record_hash(ADDED_ID.shard));
    }
    edited.observe_governance(&original.governance);
    assert_eq!(edited.get_known_governance(), original.governance);
}

#[test]
fn edited_address_holds_until_its_validator_announces_another() {
    let (original, edited) = create_networks();
    let mut governance = Governance::clone(&original.governance);
    for (id, expected) in [
        (FIRST_ID, ["later:1", "new:1", "new:2", "new:3"]),
        (ANNOUNCED_ID, ["later:1", "new:1", "later:1", "new:3"]),
        (ADDED_ID, ["later:1", "new:1", "later:1", "later:1"]),
    ] {
        announce_address(&original, &mut governance, id, "later:1");
        edited.observe_governance(&Arc::new(governance.clone()));
        assert_eq!(list_addresses(&edited), expected);
        let installed = Genesis {
            handovers: original.build_current_genesis().handovers,
            ..edited.genesis.with_governance(&governance)
        };
        let installed = Network::new(installed).unwrap();
        assert_eq!(list_addresses(&installed), expected);
        assert_eq!(installed.governance.additions, governance.additions);
        assert_eq!(installed.governance.get_version(), governance.get_version());
    }
}

#[test]
fn addresses_of_another_network_override_later_announcements() {
    let (original, edited) = create_networks();
    let mut governance = Governance::clone(&original.governance);
    IDS.iter().for_each(|id| announce_address(&original, &mut governance, *id, "lost:1"));
    let restored = Network::new(original.build_current_genesis().with_governance(&governance)).unwrap();
    let genesis = restored.build_genesis_with_addresses(&edited, &IDS[1..].iter().copied().collect());
    let network = Network::new(genesis).unwrap();
    network.observe_governance(&Arc::new(governance));
    assert_eq!(list_addresses(&network), ["lost:1", "new:1", "new:2", "new:3"]);
}
