//! The commit rule on random DAGs: agreement across views and restarts, and liveness against a scheduler.

use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_crypto::Signature;
use mojave_types::{ProtocolVersion, Round, decode, encode};
use proptest::prelude::*;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::planted::select_bug;
use crate::vertex::Node;

use crate::{GC_DEPTH, Proposal, Vertex, VertexRef};

fn compute_coin(seed: u64, round: Round) -> Digest {
    hash_parts(&[&seed.to_le_bytes(), &round.0.to_le_bytes()])
}

fn create_node(
    id: VertexId,
    parents: &[VertexRef],
    weak_links: Vec<VertexRef>,
    abstentions: ValidatorSet,
    timestamp_ms: u64,
) -> Arc<Node> {
    let mut parents: Vec<_> = parents.iter().map(|parent| (parent.id.author, parent.digest)).collect();
    parents.sort();
    let vertex = Vertex {
        id,
        parents,
        weak_links,
        abstentions,
        // Seven batches of its own, and one that every vertex names.
        batches: (0..8).map(|index| compute_coin(index, Round(id.round.0 * index))).collect(),
        timestamp_ms,
        has_pending_payload: false,
        // The authors signal protocol 2 one after another.
        protocol_version: ProtocolVersion(1 + u16::from(id.round.0 > 8 + u64::from(id.author.0))),
        coin_share: Default::default(),
    };
    Node::new(Arc::new(Proposal { vertex, sequence: 0, signature: Signature([0; 64]) }))
}

#[test]
fn vertex_has_a_stored_proof_only_with_the_links_of_f_plus_1_stored_proposals() {
    let create_vertex = |round, author, parents: &[VertexRef]| {
        let id = VertexId { round: Round(round), author: ValidatorIndex(author) };
        create_node(id, parents, Vec::new(), ValidatorSet::default(), 0)
    };
    let (size, leader) = (CommitteeSize(4), create_vertex(1, 0, &[]));
    let mut dag = Dag::new(size, Round(1));
    dag.insert_vertex(&leader);
    dag.insert_vertex(&create_vertex(2, 3, &[]));
    // A fetched reply has these two proposals, of which the first is an equivocation.
    dag.mark_certified(vec![leader.reference]);
    assert!(!dag.insert_vertex(&create_vertex(2, 3, &[leader.reference])));
    dag.insert_vertex(&create_vertex(2, 1, &[leader.reference]));
    assert!(!dag.get_entry(leader.id()).unwrap().has_stored_proof(size));
    dag.insert_vertex(&create_vertex(2, 2, &[leader.reference]));
    assert!(dag.get_entry(leader.id()).unwrap().has_stored_proof(size));
}

/// One validator's DAG and committer, and what it has decided.
struct View {
    size: CommitteeSize,
    gc_depth: u64,
    seed: u64,
    dag: Dag,
    committer: Committer,
    blocks: Vec<(Block, Position)>,
}

impl View {
    fn new(size: CommitteeSize, gc_depth: u64, seed: u64) -> Self {
        let committer = Committer::new(size, gc_depth, Position::create_genesis(size, ProtocolVersion::V1));
        Self { size, gc_depth, seed, dag: Dag::new(size, Round(1)), committer, blocks: Vec::new() }
    }

    fn deliver_vertex(&mut self, node: &Arc<Node>, is_certified: bool) {
        if is_certified {
            self.dag.mark_certified(vec![node.reference]);
        }
        self.dag.insert_vertex(node);
        loop {
            self.dag.complete_vertices();
            let has_coin = |round| self.dag.get_proposed_authors(round).len() >= self.size.quorum();
            let mut get_coin = |round| has_coin(round).then(|| compute_coin(self.seed, round));
            let Some(block) = self.committer.decide_block(&self.dag, &mut get_coin) else { return };
            self.blocks.push((block, self.committer.position().clone()));
            self.dag.raise_floor(self.committer.position().floor);
        }
    }

    /// Forgets everything except the encoded position of the last block.
    fn restart(&mut self) {
        let position = self
            .blocks
            .last()
            .map_or(Position::create_genesis(self.size, ProtocolVersion::V1), |block| block.1.clone());
        self.dag = Dag::new(self.size, position.floor);
        self.committer = Committer::new(self.size, self.gc_depth, decode(&encode(&position)).unwrap());
    }
}

/// Returns each proposal and whether it is certified. Links are sparse and shun one author per round.
fn generate_dag(size: CommitteeSize, round_count: Round, rng: &mut ChaCha8Rng) -> Vec<(Arc<Node>, bool)> {
    let mut vertices = Vec::new();
    let (mut previous, mut older): (Vec<VertexRef>, Vec<VertexRef>) = Default::default();
    for round in Round(1).iter_through(round_count) {
        let shunned = rng.random_range(0..size.0);
        let preferred: Vec<_> =
            previous.iter().copied().filter(|parent| parent.id.author.index() != shunned).collect();
        let certified: ValidatorSet = previous.iter().map(|parent| parent.id.author).collect();
        let mut nodes = Vec::new();
        for author in size.members().iter() {
            // Faulty authors abstain from anything, and honest ones from most uncertified vertices.
            let is_faulty = author.index() < size.max_faulty();
            let mut abstains = |parent| (is_faulty || !certified.contains(parent)) && rng.random_bool(0.8);
            let abstentions = size.members().iter().filter(|parent| abstains(*parent)).collect();
            let pool = if preferred.len() >= size.quorum() && rng.random_bool(0.65) {
                &preferred
            } else {
                &previous
            };
            let parents: Vec<_> = pool.sample(rng, size.quorum()).copied().collect();
            let link_count = rng.random_range(0..2);
            let weak_links =
                older[older.len().saturating_sub(8 * size.0)..].sample(rng, link_count).copied().collect();
            let id = VertexId { round, author };
            nodes.push(create_node(id, &parents, weak_links, abstentions, rng.random()));
            if is_faulty {
                vertices.push((create_node(id, &previous, Vec::new(), size.members(), 0), false));
            }
        }
        nodes.shuffle(rng);
        let certified_count = if rng.random_bool(0.25) { size.quorum() } else { size.0 };
        older.append(&mut previous);
        previous = nodes[..certified_count].iter().map(|node| node.reference).collect();
        vertices.extend(nodes.into_iter().enumerate().map(|(index, node)| (node, index < certified_count)));
    }
    vertices
}

fn run_view(mut view: View, vertices: &[(Arc<Node>, bool)], rng: &mut ChaCha8Rng) -> Vec<(Block, Position)> {
    let proposals = vertices.iter().map(|(node, _)| (node, false));
    let certificates = vertices.iter().filter(|vertex| vertex.1).map(|(node, _)| (node, true));
    let mut events: Vec<_> = proposals.chain(certificates).collect();
    let mean_delay = [50.0, 200.0, 800.0][rng.random_range(0..3)];
    events.sort_by_cached_key(|(node, _)| {
        node.id().round.0 * 100 + (-rng.random::<f64>().ln() * mean_delay).min(1e6) as u64
    });
    let restart_index = rng.random_range(0..2 * events.len());
    for (index, (node, is_certified)) in events.iter().enumerate() {
        if index == restart_index {
            view.restart();
            events[..index]
                .iter()
                .rev()
                .for_each(|(node, is_certified)| view.deliver_vertex(node, *is_certified));
        }
        view.deliver_vertex(node, *is_certified);
    }
    view.blocks
}

/// Returns the longest sequence of blocks, or `None` if two views of one random DAG disagree.
fn find_agreed_blocks(size: CommitteeSize, gc_depth: u64, seed: u64) -> Option<Vec<(Block, Position)>> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let vertices = generate_dag(size, Round(30), &mut rng);
    let mut sequences: Vec<_> =
        (0..4).map(|_| run_view(View::new(size, gc_depth, seed), &vertices, &mut rng)).collect();
    sequences.sort_by_key(Vec::len);
    let longest = sequences.pop()?;
    sequences.iter().all(|blocks| longest.starts_with(blocks)).then_some(longest)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn views_agree_on_blocks_and_positions(max_faulty in 1..=3_usize, gc_depth in 2..10_u64, seed: u64) {
        let blocks = find_agreed_blocks(CommitteeSize(3 * max_faulty + 1), gc_depth, seed);
        prop_assert!(blocks.is_some());
        let (mut committed, mut floor, mut version) = (BTreeSet::new(), 1, ProtocolVersion::V1);
        for (block, position) in blocks.unwrap() {
            prop_assert!(block.vertices.iter().all(|id| id.round >= Round(floor) && committed.insert(*id)));
            for author in block.vertices.iter().map(|id| id.author) {
let vertex_count = block.vertices.iter().filter(|id| id.author == author).count();
let expected_count = if version == ProtocolVersion::V1 { 8 * vertex_count } else { (7 * vertex_count + 1).min(32) };
prop_assert_eq!(block.batches.iter().filter(|(id, _)| id.author == author).count(), expected_count);
}
(floor, version) = (position.floor.0, position.version());
        }
    }
}

#[test]
fn support_by_f_links_breaks_agreement() {
    select_bug(Some(PlantedBug::LowSupportThreshold));
    assert!((0..200).any(|seed| find_agreed_blocks(CommitteeSize(4), GC_DEPTH, seed).is_none()));
}

/// Certifies every vertex of 200 rounds. `is_omitted` gets the view, a child and a parent.
fn run_scheduler(size: CommitteeSize, is_omitted: impl Fn(&View, VertexId, VertexId) -> bool) -> View {
    let mut view = View::new(size, GC_DEPTH, 1);
    let mut previous: Vec<Arc<Node>> = Vec::new();
    for round in 1..=200 {
        let create_child = |author| {
            let id = VertexId { round: Round(round), author };
            let parents =
                previous.iter().map(|node| node.reference).filter(|parent| !is_omitted(&view, id, parent.id));
            let timestamp_ms = 1000 * round + u64::from(author.0);
            create_node(id, &parents.collect::<Vec<_>>(), Vec::new(), ValidatorSet::default(), timestamp_ms)
        };
        previous = size.members().iter().map(create_child).collect();
        previous.iter().for_each(|node| view.deliver_vertex(node, true));
    }
    view
}

/// The scheduler learns the coin of a round before it fixes that round's links.
fn count_blocks_against_informed_scheduler() -> usize {
    let size = CommitteeSize(10);
    let is_omitted = |view: &View, child: VertexId, parent: VertexId| {
        let (coin, eligible) = (compute_coin(view.seed, child.round), view.committer.eligible());
        let draws = [("slots", eligible), ("fallback", eligible), ("fallback", size.members())];
        draws.iter().any(|(purpose, authors)| shuffle_authors(coin, purpose, *authors)[0] == parent.author)
    };
    run_scheduler(size, is_omitted).blocks.len()
}

#[test]
fn fallback_leaders_commit_against_a_scheduler_that_learns_coins_early() {
    assert!(count_blocks_against_informed_scheduler() >= 40);
    select_bug(Some(PlantedBug::EarlyFallbackCoin));
    assert_eq!(count_blocks_against_informed_scheduler(), 0);
}

#[test]
fn fallback_leaders_commit_while_every_slot_is_skipped() {
    // A single author is eligible at first, and it never proposes.
    let size = CommitteeSize(4);
    let mut view = View::new(size, GC_DEPTH, 1);
    view.committer.eligible = ValidatorSet::full(1);
    let mut previous: Vec<VertexRef> = Vec::new();
    for round in 1..=30 {
        let create_child = |author| {
            create_node(
                VertexId { round: Round(round), author },
                &previous,
                Vec::new(),
                ValidatorSet::full(1),
                0,
            )
        };
        let nodes: Vec<_> = size.members().iter().skip(1).map(create_child).collect();
        nodes.iter().for_each(|node| view.deliver_vertex(node, true));
        previous = nodes.iter().map(|node| node.reference).collect();
    }
    let leader_round = view.blocks[0].0.last_leader.round;
    assert!(leader_round >= Round(5) && leader_round.0 % 2 == 1, "{leader_round}");
}

#[test]
fn omitted_links_affect_eligibility_only_from_more_than_f_children() {
    let size = CommitteeSize(10);
    for (omitter_count, eligible_count) in [(3, 10), (10, 7)] {
        let view =
            run_scheduler(size, |_, child, parent| child.author.0 < omitter_count && parent.author.0 >= 7);
        assert_eq!(view.committer.eligible(), ValidatorSet::full(eligible_count));
    }
}

#[test]
fn ledger_time_excludes_f_timestamps_and_its_rule_switches_after_2f_plus_1_signals() {
    let view = run_scheduler(CommitteeSize(10), |_, _, _| false);
    assert_eq!(view.blocks.len(), 199);
    // The seventh signal is in round 15. Protocol 2 takes the fourth highest timestamp of the leaders.
    for (block, position) in &view.blocks[1..] {
        let round = block.last_leader.round.0;
        assert_eq!(position.version(), ProtocolVersion(1 + u16::from(round >= 15)));
        assert_eq!(block.timestamp_ms, if round <= 15 { 1000 * (round - 1) + 3 } else { 1000 * round + 6 });
    }
    let first_authors: ValidatorSet = view.blocks.iter().map(|(block, _)| block.vertices[0].author).collect();
    assert_eq!(first_authors.len(), 10, "every author is sometimes first in a block");
}

/// After a state sync the DAG is fetched again, and a vertex that an earlier block committed may arrive last.
#[test]
fn block_does_not_depend_on_committed_vertices_outside_its_history() {
    let size = CommitteeSize(4);
    let mut closed_count = 0;
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let vertices = generate_dag(size, Round(30), &mut rng);
        let blocks = run_view(View::new(size, 4, seed), &vertices, &mut rng);
        for (previous, expected) in blocks.iter().zip(&blocks[1..]) {
            let round = previous.1.round - 1;
            for author in previous.1.get_committed_authors(round).iter() {
                let mut view = View::new(size, 4, seed);
                view.blocks.push(previous.clone());
                view.restart();
                let is_delivered = |id: VertexId| id != VertexId { round, author } && id.round <= round + 3;
                for (node, is_certified) in vertices.iter().filter(|(node, _)| is_delivered(node.id())) {
                    view.deliver_vertex(node, *is_certified);
                }
                assert!(
                    view.blocks.get(1).is_none_or(|block| block == expected),
                    "seed {seed}, round {round}"
                );
                closed_count += usize::from(view.blocks.len() > 1);
            }
        }
    }
    assert!(closed_count > 0, "no block closed without the withheld vertex");
}

#[test]
fn position_and_vertex_format_is_pinned() {
    let view = run_scheduler(CommitteeSize(4), |_, _, _| false);
    // Without signals, with some, and after the switch.
    let positions = [5, 9, 12].map(|index| encode(&view.blocks[index].1));
    let vertex = encode(view.dag.get_complete_node(VertexId::first_of(Round(200))).vertex());
    mojave_fixtures::assert_fixture("consensus-versions", positions.iter().chain([&vertex]).map(hex::encode));
}
