//! Checks that each committee has ended as an applied proposal demands, and has handed over to the next signers.

use std::collections::VecDeque;

use mojave_types::{Change, Network, ShardEvent};

use crate::logs::{BlockIndex, Logs};

/// `chain` has the blocks of one shard, after the header of genesis. Their certificates are verified under `network`.
pub fn verify_handovers(
    network: &Network,
    logs: &Logs,
    chain: &[BlockIndex],
) -> Result<(), (BlockIndex, String)> {
    let mut approved = VecDeque::new();
    let known = network.build_current_genesis().handovers;
    for &index in chain {
        let (block, header) = (logs.get_block(index), logs.get_header(index));
        let handover = known.iter().find(|handover| {
            (handover.get_shard(), handover.certificate.header.height) == (header.shard, header.height)
        });
        let mut ended = None;
        for event in &block.events {
            if let ShardEvent::ProposalApplied(signed) = event {
                approved.extend(signed.proposal.changes.iter().filter_map(|change| match change {
                    Change::ReplaceCommittee { shard, members } if *shard == header.shard => Some(members),
                    _ => None,
                }));
            } else if let ShardEvent::CommitteeEnded(members) = event {
                ended = Some(members);
            }
        }
        let problem = if ended.is_some() && ended != approved.pop_front() {
            "it hands over to other members than the next approved ones"
        } else if ended.is_some() && (block.events.len(), block.entry_count) != (1, 0) {
            "it ends a committee, but has other contents too"
        } else if ended.is_some() && handover.is_none() {
            "it ends a committee, but genesis.json lacks that handover; `mojave member status` adds it"
        } else if handover.is_some_and(|handover| handover.certificate.header.compute_hash() != block.hash) {
            "genesis.json has a handover in another block at this height"
        } else {
            continue;
        };
        return Err((index, problem.to_owned()));
    }
    Ok(())
}
