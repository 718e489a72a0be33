//! The certified blocks of every shard, as validators archive them.

use std::collections::BTreeSet;

use mojave_types::{
    BucketId, CertifiedBlock, Height, MAX_REPLY_FRAME_BYTES, RejectCode, ShardEvent, ShardId, Status, decode,
};

use crate::cluster::Cluster;
use crate::fault::NodeIndex;
use crate::invariants::ledger_time::check_time_lead;
use crate::summary::Counter;

pub struct Chains {
    /// Per shard, the blocks from height 1, each from the first node that archived it.
    pub blocks: Vec<Vec<CertifiedBlock>>,
    /// Per shard, the first block under the latest protocol, unless that is the protocol of genesis.
    pub activation_heights: Vec<Option<Height>>,
    pub retired_shards: BTreeSet<ShardId>,
    past_owners: BTreeSet<(BucketId, ShardId)>,
}

impl Chains {
    pub fn new(shard_count: usize) -> Self {
        Self {
            blocks: vec![Vec::new(); shard_count],
            activation_heights: vec![None; shard_count],
            retired_shards: BTreeSet::new(),
            past_owners: BTreeSet::new(),
        }
    }

    pub fn get_height(&self, shard: ShardId) -> Height {
        Height(self.blocks[shard.index()].len() as u64)
    }

    pub fn count_blocks(&self) -> u64 {
        self.blocks.iter().map(|blocks| blocks.len() as u64).sum()
    }

    /// Checks and records the new blocks in the archive of `node`.
    pub fn collect_blocks(&mut self, cluster: &mut Cluster, node: NodeIndex) -> Result<(), String> {
        let shard = cluster.nodes[node].id().shard;
        while let Some(bytes) = cluster.nodes[node].read_block(self.get_height(shard) + 1) {
            self.record_block(cluster, shard, bytes)?;
        }
        Ok(())
    }

    /// Checks and records the next block of `shard`.
    pub fn record_block(
        &mut self,
        cluster: &mut Cluster,
        shard: ShardId,
        bytes: Vec<u8>,
    ) -> Result<(), String> {
        if bytes.len() > MAX_REPLY_FRAME_BYTES {
            return Err(format!(
                "block size: {} bytes do not fit in a reply of {MAX_REPLY_FRAME_BYTES}",
                bytes.len()
            ));
        }
        for member in cluster.nodes.iter_mut().filter(|member| member.id().shard == shard) {
            member.usage.written_bytes += bytes.len() as u64;
        }
        let block: CertifiedBlock =
            decode(&bytes).map_err(|error| format!("an archived block is malformed: {error}"))?;
        check_time_lead(&block, cluster.agenda.now + cluster.scenario.max_clock_skew)?;
        if let Some(handover) = mojave_types::Handover::from_block(&block.certificate, &block.events) {
            cluster.count(Counter::Handovers);
            // A restore installs one that it has kept without a certificate.
            if !handover.certificate.signatures.is_empty() {
                cluster
                    .network
                    .add_handover(&handover)
                    .map_err(|error| format!("a handover is invalid: {error}"))?;
            }
        }
        self.count_block_contents(cluster, &block);
        self.blocks[shard.index()].push(block);
        cluster.records.summary.extend_fingerprint(cluster.agenda.now, &bytes);
        cluster.records.blocks.push_encoded(bytes);
        Ok(())
    }

    fn count_block_contents(&mut self, cluster: &mut Cluster, block: &CertifiedBlock) {
        for event in &block.events {
            match event {
                ShardEvent::PlanDecided(verdict) if verdict.rejection.is_some() => {
                    cluster.count(Counter::RejectedPlans)
                }
                ShardEvent::MoveStarted { route, .. } => {
                    self.past_owners.insert((route.bucket, route.source));
                }
                ShardEvent::SystemConfigChanged(config)
                    if config.protocol_version > cluster.network.genesis.protocol_version =>
                {
                    let header = &block.certificate.header;
                    self.activation_heights[header.shard.index()].get_or_insert(header.height);
                    cluster.records.summary.add(Counter::Activations, (!cluster.is_healed).into());
                }
                ShardEvent::ProposalApplied(_) => cluster.count(Counter::AppliedProposals),
                ShardEvent::ShardRetired(retirement) if self.retired_shards.insert(retirement.shard) => {
                    cluster.count(Counter::RetiredShards)
                }
                ShardEvent::MoveAborted { .. } => cluster.count(Counter::AbortedMoves),
                ShardEvent::BucketActivated { bucket, .. } => {
                    cluster.count(Counter::Moves);
                    if self.past_owners.contains(&(*bucket, block.certificate.header.shard)) {
                        cluster.count(Counter::ReturnMoves);
                    }
                }
                _ => {}
            }
        }
        let congested =
            block.entries.iter().filter(|entry| entry.status == Status::Rejected(RejectCode::RouteCongested));
        cluster.records.summary.add(Counter::CongestionRefusals, congested.count() as u64);
    }
}
