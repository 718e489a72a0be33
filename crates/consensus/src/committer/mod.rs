//! The commit rule: leader slots, fallback leaders and the order within a block.

mod block;

use mojave_crypto::{Digest, hash_parts};
use mojave_types::{CommitteeSize, ProtocolConfig, Round, ValidatorIndex, ValidatorSet};

pub(crate) use self::block::Block;
use crate::dag::Dag;
use crate::planted::PlantedBug;
use crate::position::Position;
use crate::vertex::VertexId;

/// Returns the coin of a round, or `None` while too few of its shares are known.
pub(crate) type CoinSource<'a> = dyn FnMut(Round) -> Option<Digest> + 'a;

#[derive(Clone)]
pub(crate) struct Committer {
    size: CommitteeSize,
    gc_depth: u64,
    /// It includes the vertices of `open_block`.
    position: Position,
    eligible: ValidatorSet,
    /// The undecided slots of `position.round`, last first.
    slots: Vec<ValidatorIndex>,
    /// All authors, in the order that their vertices of one round have in the open block. Empty until the coin
    /// is known.
    author_order: Vec<ValidatorIndex>,
    /// The newest committed slot of the open block.
    last_leader: Option<VertexId>,
    open_block: Vec<VertexId>,
}

/// Returns `authors` in an order that is unpredictable without `coin`.
pub fn shuffle_authors(coin: Digest, purpose: &str, authors: ValidatorSet) -> Vec<ValidatorIndex> {
    let mut order: Vec<_> = authors.iter().collect();
    order.sort_by_cached_key(|author| hash_parts(&[&coin.0, purpose.as_bytes(), &[author.0]]));
    order
}

fn has_strong_path(dag: &Dag, source: VertexId, target: VertexId) -> bool {
    let get_parents = |authors: ValidatorSet, round: Round| {
        let nodes = authors.iter().filter_map(|author| dag.get_node(VertexId { round, author }));
        ValidatorSet(nodes.fold(0, |bits, node| bits | node.parent_set.0))
    };
    let start = ValidatorSet::from_iter([source.author]);
    (target.round + 1).iter_through(source.round).rev().fold(start, get_parents).contains(target.author)
}

fn get_rank(order: &[ValidatorIndex], author: ValidatorIndex) -> Option<usize> {
    order.iter().position(|other| *other == author)
}

impl Committer {
    pub fn new(size: CommitteeSize, gc_depth: u64, position: Position) -> Self {
        let eligible = position.compute_eligible(size);
        Self {
            size,
            gc_depth,
            position,
            eligible,
            slots: Vec::new(),
            author_order: Vec::new(),
            last_leader: None,
            open_block: Vec::new(),
        }
    }

    /// The position is identical on all validators directly after `decide_block` returned a block.
    pub fn position(&self) -> &Position {
        &self.position
    }

    pub fn eligible(&self) -> ValidatorSet {
        self.eligible
    }

    /// Decides slots until one is undecided or the block closes. `dag` must have the floor of the position.
    pub fn decide_block(&mut self, dag: &Dag, get_coin: &mut CoinSource<'_>) -> Option<Block> {
        self.decide_slots(dag, get_coin, ValidatorSet::default())
    }

    /// Returns the next block and the position after it, provided that every leader is committed. It may be signed
    /// only if `linked` are the strong links of this validator's proposal of the next round: f+1 honest ones that agree
    /// support every leader.
    pub fn predict_block(
        &self,
        linked: ValidatorSet,
        dag: &Dag,
        get_coin: &mut CoinSource<'_>,
    ) -> Option<(Block, Position)> {
        let round = self.position.round;
        let is_complete =
            |author| dag.get_entry(VertexId { round, author }).is_some_and(|entry| entry.is_complete);
        if !(self.position.version().find_config()?.has_tentative_blocks
            && self.eligible.is_subset(linked)
            && self.eligible.iter().all(is_complete))
        {
            return None;
        }
        let mut committer = self.clone();
        let block = committer.decide_slots(dag, get_coin, linked)?;
        Some((block, committer.position))
    }

    /// The slots of the `assumed` authors are committed whatever their support.
    fn decide_slots(
        &mut self,
        dag: &Dag,
        get_coin: &mut CoinSource<'_>,
        assumed: ValidatorSet,
    ) -> Option<Block> {
        let (round, config) = (self.position.round, self.position.version().find_config()?);
        if self.author_order.is_empty() {
            let coin = get_coin(round + u64::from(!config.has_tentative_blocks))?;
            self.slots = shuffle_authors(coin, "slots", self.eligible);
            self.slots.reverse();
            self.author_order = shuffle_authors(coin, "order", self.size.members());
        }
        while let Some(&author) = self.slots.last() {
            let slot = VertexId { round, author };
            if assumed.contains(author) || self.decide_slot(slot, dag, get_coin)? {
                self.commit_history(slot, dag);
                self.last_leader = Some(slot);
            } else {
                self.position.score_skipped_slot(author);
            }
            self.slots.pop();
        }
        // A scheduler can starve every eligible author, but not the fallback leaders.
        let last_leader = match self.last_leader.take() {
            Some(leader) => leader,
            None => {
                let leader = self.decide_fallback(round, dag, get_coin)?;
                self.commit_history(leader, dag);
                leader
            }
        };
        Some(self.close_block(last_leader, dag, config))
    }

    fn is_supported(&self, id: VertexId, dag: &Dag) -> bool {
        let threshold = self.size.weak_quorum() - usize::from(PlantedBug::LowSupportThreshold.is_selected());
        dag.get_entry(id).is_some_and(|entry| {
            entry.is_complete
                && (entry.complete_children.len() >= threshold
                    || entry.get_linkers().len() >= self.size.quorum())
        })
    }

    /// Returns whether `slot` is committed or skipped.
    fn decide_slot(&self, slot: VertexId, dag: &Dag, get_coin: &mut CoinSource<'_>) -> Option<bool> {
        if self.is_supported(slot, dag) {
            return Some(true);
        }
        if dag.get_entry(slot).is_some_and(|entry| entry.abstainers.len() >= self.size.quorum()) {
            return Some(false);
        }
        Some(has_strong_path(dag, self.decide_fallback(slot.round, dag, get_coin)?, slot))
    }

    /// Returns the fallback leader of `slot_round` at which the walk back from a supported one ends.
    fn decide_fallback(
        &self,
        slot_round: Round,
        dag: &Dag,
        get_coin: &mut CoinSource<'_>,
    ) -> Option<VertexId> {
        let coin_offset = 2 - u64::from(PlantedBug::EarlyFallbackCoin.is_selected());
        let mut unsupported = Vec::new();
        let mut round = slot_round;
        loop {
            round += 2;
            let candidates = if unsupported.is_empty() { self.eligible } else { self.size.members() };
            let author = *shuffle_authors(get_coin(round + coin_offset)?, "fallback", candidates).first()?;
            let leader = VertexId { round, author };
            if self.is_supported(leader, dag) {
                let walk_back =
                    |later, earlier| if has_strong_path(dag, later, earlier) { earlier } else { later };
                return Some(unsupported.into_iter().rfold(leader, walk_back));
            }
            unsupported.push(leader);
        }
    }

    fn commit_history(&mut self, leader: VertexId, dag: &Dag) {
        let first_index = self.open_block.len();
        let mut stack = vec![leader];
        while let Some(id) = stack.pop() {
            if id.round >= self.position.floor && !self.position.is_committed(id) {
                let node = dag.get_complete_node(id);
                self.position.mark_committed(node);
                self.open_block.push(id);
                stack.extend(node.vertex().iter_links().map(|link| link.id));
            }
        }
        self.open_block[first_index..].sort_by_key(|id| (id.round, get_rank(&self.author_order, id.author)));
    }

    fn close_block(&mut self, last_leader: VertexId, dag: &Dag, config: &ProtocolConfig) -> Block {
        let mut vertices = std::mem::take(&mut self.open_block);
        if config.orders_commit_by_author {
            vertices.sort_by_key(|id| (get_rank(&self.author_order, id.author), id.round));
        }

        self.position.advance_round(self.size, last_leader.round.max(self.position.round + 1), self.gc_depth);
        self.eligible = self.position.compute_eligible(self.size);
        self.author_order.clear();
        Block::new(last_leader, vertices, dag, self.size, config)
    }
}

#[cfg(test)]
mod tests;
