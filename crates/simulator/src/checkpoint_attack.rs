//! The fault phase of `Focus::Checkpoints`, which bounds the log of each correct validator and the commit gap of the shard.
//! Unlike those of `Focus::Coalition`, its bounds also hold while the shard is idle or a validator catches up.

use mojave_byzantine::Behavior;
use mojave_consensus::{GC_DEPTH, Message};
use mojave_crypto::SecretKey;
use mojave_types::testing::derive_key;
use mojave_types::{ClientMessage, Height, Micros, Operation, Request, RequestId, RequestKey, ShardId};
use mojave_validator::PeerMessage;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::FIRST_DISCARDING_CONNECTION;
use crate::fault::{Fault, NodeIndex};
use crate::invariants::commit_gap::CommitGapMonitor;
use crate::invariants::log_size::LogSizeMonitor;
use crate::scenario::Role;
use crate::setup::{get_account_id, get_key_name};
use crate::summary::Counter;
use crate::world::World;

const SHARD: ShardId = ShardId(0);
/// More than one interval between checkpoints, and enough to fill the disks.
const FILLING_STEP_COUNT: u64 = 12 * GC_DEPTH;
/// An absence ends when no block is certified for this many steps, or after `MAX_ABSENCE_STEP_COUNT`.
const STALL_STEP_COUNT: u64 = 24;
const MAX_ABSENCE_STEP_COUNT: u64 = 8 * GC_DEPTH;
/// How long the returning validator may miss the replies to its fetches. It then seeks a snapshot although it needs none.
const FETCH_LOSS_DURATION: Micros = 5_500_000;

struct CheckpointAttack<'a> {
    world: &'a mut World,
    correct_nodes: Vec<NodeIndex>,
    secret_key: SecretKey,
    has_load: bool,
    commit_gap: CommitGapMonitor,
    /// Per node.
    log_sizes: Vec<LogSizeMonitor>,
}

pub fn run_checkpoint_attack(world: &mut World) -> Result<(), String> {
    let nodes = &world.cluster.nodes;
    let withholds_proofs =
        nodes.iter().any(|node| node.role == Some(Role::Byzantine(Behavior::WithholdProofs)));
    let mut attack = CheckpointAttack {
        correct_nodes: nodes.iter().filter(|node| node.is_honest()).map(|node| node.index).collect(),
        secret_key: derive_key(&get_key_name(0, 0)),
        has_load: true,
        commit_gap: CommitGapMonitor::default(),
        log_sizes: vec![LogSizeMonitor::default(); nodes.len()],
        world,
    };
    attack.run_steps(GC_DEPTH / 4)?;
    if withholds_proofs {
        attack.stop_and_restart_validator()?;
    } else {
        attack.has_load = attack.world.cluster.rng.random_bool(0.6);
        attack.run_steps(FILLING_STEP_COUNT)?;
    }
    attack.has_load = true;
    let height = attack.get_height();
    while attack.get_height() <= height {
        attack.run_steps(1)?;
    }
    world.cluster.end_coalition();
    Ok(())
}

impl CheckpointAttack<'_> {
    /// Returns the highest height that a correct validator has certified.
    fn get_height(&self) -> Height {
        let statuses = self.correct_nodes.iter().filter_map(|node| self.world.get_status(*node));
        statuses.map(|status| status.certified_height).max().unwrap_or_default()
    }

    /// Keeps a correct validator stopped until the coalition has stalled the shard.
    fn stop_and_restart_validator(&mut self) -> Result<(), String> {
        let node =
            *self.correct_nodes.choose(&mut self.world.cluster.rng).expect("most validators are correct");
        self.world.inject_fault(Fault::SetStopped(node, true))?;
        for _ in 0..MAX_ABSENCE_STEP_COUNT / STALL_STEP_COUNT {
            let height = self.get_height();
            self.run_steps(STALL_STEP_COUNT)?;
            if self.get_height() == height {
                break;
            }
        }
        if self.world.get_height(SHARD) > self.get_height() {
            self.world.cluster.count(Counter::WithheldProofs);
        }
        self.world.inject_fault(Fault::SetStopped(node, false))?;
        if self.world.cluster.rng.random() {
            let id = self.world.cluster.nodes[node].id();
            self.world.set_filter(move |_, to, message| {
                to != id || !matches!(message, PeerMessage::Consensus(Message::Rounds { .. }))
            });
            self.world.run_for(FETCH_LOSS_DURATION)?;
            self.world.filter = None;
        }
        Ok(())
    }

    /// A step lasts about one round, and sends one transfer if the shard has load.
    fn run_steps(&mut self, step_count: u64) -> Result<(), String> {
        for _ in 0..step_count {
            if self.has_load {
                self.send_transfer();
            }
            self.world.run_for(2 * self.world.cluster.scenario.base_delay)?;
            self.check_invariants()?;
        }
        Ok(())
    }

    fn send_transfer(&mut self) {
        let cluster = &mut self.world.cluster;
        let id = RequestId::new(cluster.agenda.now / 1000, cluster.rng.random());
        let key = RequestKey { account: get_account_id(0), id };
        let operation = Operation::Transfer { to: get_account_id(1), amount: 0 };
        let signed = Request { key, expires_at_ms: None, reference: None, operation }
            .sign(&cluster.network, &self.secret_key);
        let node = *self.correct_nodes.choose(&mut cluster.rng).expect("most validators are correct");
        let recipient = cluster.nodes[node].id();
        self.world.send_raw(FIRST_DISCARDING_CONNECTION, recipient, &ClientMessage::Submit(signed));
    }

    fn check_invariants(&mut self) -> Result<(), String> {
        let mut owes_block = self.has_load;
        for &node in &self.correct_nodes {
            match self.world.get_status(node) {
                Some(status) => {
                    self.log_sizes[node].observe_node(&self.world.cluster.nodes[node], &status)?
                }
                None => owes_block = false,
            }
        }
        let height = owes_block.then(|| self.get_height());
        self.commit_gap.observe_height(SHARD, height, self.world.get_time())
    }
}
