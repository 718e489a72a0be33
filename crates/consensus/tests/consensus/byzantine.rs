//! Validators that withhold, equivocate or send invalid messages.

use std::sync::Arc;

use mojave_consensus::{Batch, Message, Progress, Vertex, VertexId, VertexRef};
use mojave_crypto::Digest;
use mojave_types::storage::Log;
use mojave_types::{Round, ValidatorIndex, ValidatorSet, decode, encode, hash_value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Interceptor, MILLISECOND, SECOND};

/// The first `withholder_count` validators send no votes or replies. One proposal in ten of theirs lacks its
/// coin share, one in five is late, and their batches reach only some peers.
pub fn create_withholding_interceptor(cluster: &Cluster, withholder_count: usize) -> Interceptor {
    let signers: Vec<_> = (0..withholder_count).map(|index| cluster.keys.create_signer(index)).collect();
    Box::new(move |from, to, message| {
        let Some(signer) = signers.get(from) else { return Some(0) };
        match message {
            Message::Proposal(proposal) => match hash_value("fault", &proposal.vertex.id).0 {
                [0..25, ..] => {
                    let vertex = Vertex { coin_share: Default::default(), ..proposal.vertex.clone() };
                    *proposal = Arc::new(signer.sign_vertex(vertex, proposal.sequence));
                    Some(0)
                }
                [25..75, delay, ..] => Some(u64::from(delay) % 100 * MILLISECOND),
                _ => Some(0),
            },
            Message::Batch(batch) => (usize::from(batch.digest().0[0]) % 10 != to).then_some(0),
            Message::FenceQuery { .. }
            | Message::FetchVertices(_)
            | Message::FetchRounds { .. }
            | Message::FetchBatches { .. } => Some(0),
            _ => None,
        }
    })
}

fn list_honest(validator_count: usize) -> Vec<usize> {
    ((validator_count - 1) / 3..validator_count).collect()
}

/// Sends each proposal of the first f validators through `alter`, which also gets the receiver.
fn alter_proposals(cluster: &mut Cluster, alter: impl Fn(&mut Vertex, usize) + 'static) {
    let signers: Vec<_> =
        (0..list_honest(cluster.replicas.len())[0]).map(|index| cluster.keys.create_signer(index)).collect();
    cluster.interceptor = Box::new(move |from, to, message| {
        match (signers.get(from), message) {
            (Some(signer), Message::Proposal(proposal)) => {
                let mut vertex = proposal.vertex.clone();
                alter(&mut vertex, to);
                *proposal = Arc::new(signer.sign_vertex(vertex, proposal.sequence));
            }
            (Some(_), Message::Vertices(_) | Message::Rounds { .. }) => {
                return None;
            }
            _ => {}
        }
        Some(0)
    });
}

#[test]
fn withholders_become_ineligible() {
    let mut cluster = Cluster::create(10, 1);
    cluster.interceptor = create_withholding_interceptor(&cluster, 3);
    cluster.run_load(&Vec::from_iter(0..10), 20 * MILLISECOND, 4 * SECOND);
    cluster.assert_progress(&list_honest(10), 10 * SECOND);
    assert_eq!(cluster.get_status(9).eligible, ValidatorSet(0b11_1111_1000));
}

#[test]
fn equivocation_does_not_split_the_committee_or_stop_a_catch_up() {
    for validator_count in [4, 7, 10] {
        let (mut cluster, honest) = (Cluster::create(validator_count, 2), list_honest(validator_count));
        let last = validator_count - 1;
        alter_proposals(&mut cluster, move |vertex, to| {
            vertex.timestamp_ms += u64::from(to == last || to as u64 == vertex.id.round.0 % 7)
        });
        cluster.run_load(&honest, 20 * MILLISECOND, 2 * SECOND);
        cluster.crash_validator(last);
        cluster.run_load(&honest, 20 * MILLISECOND, 4 * SECOND);
        cluster.start_validator(last);
        cluster.assert_progress(&honest, 20 * SECOND);
    }
}

#[test]
fn invalid_vertices_get_no_vote() {
    let alterations: [fn(&mut Vertex); 6] = [
        |vertex| vertex.coin_share.response[0] ^= 1,
        |vertex| vertex.coin_share = Default::default(),
        |vertex| vertex.batches.push(Digest([7; 32])),
        |vertex| vertex.parents.truncate(2),
        |vertex| vertex.parents.iter_mut().take(1).for_each(|parent| parent.1 = Digest([7; 32])),
        |vertex| vertex.weak_links.push(VertexRef { id: vertex.id, digest: Digest([7; 32]) }),
    ];
    for alter in alterations {
        let mut cluster = Cluster::create(4, 3);
        alter_proposals(&mut cluster, move |vertex, _| alter(vertex));
        cluster.run_load(&[0, 1, 2, 3], 20 * MILLISECOND, SECOND);
        cluster.assert_progress(&[1, 2, 3], 10 * SECOND);
        let is_voted = |round| cluster.has_signed(1, VertexId { round, author: ValidatorIndex(0) });
        assert!(!Round(2).iter_until(cluster.get_status(1).round).any(is_voted));
    }
}

#[test]
fn forged_votes_certify_nothing() {
    let mut cluster = Cluster::create(4, 4);
    cluster.run_load(&[1], 20 * MILLISECOND, SECOND);
    cluster.crash_validator(3);
    cluster.interceptor = Box::new(|from, _, message| {
        match message {
            Message::Votes(votes) if from == 0 => Arc::make_mut(votes).signature.0[40] ^= 1,
            Message::Vertices(_) | Message::Rounds { .. } if from == 0 => return None,
            _ => {}
        }
        Some(0)
    });
    let round = cluster.get_status(1).round;
    cluster.run_load(&[1], 20 * MILLISECOND, 2 * SECOND);
    assert!(cluster.get_status(1).round <= round + 2);
    assert_eq!(cluster.get_status(1).misbehaving, ValidatorSet(1));
    cluster.start_validator(3);
    cluster.assert_progress(&[1, 2, 3], 10 * SECOND);
}

#[test]
fn batches_sent_to_a_bare_quorum_are_fetched_without_the_author() {
    let (mut cluster, honest) = (Cluster::create(10, 5), list_honest(10));
    cluster.interceptor = Box::new(|from, to, message| match message {
        Message::Batch(_) if from < 3 && to >= 7 => None,
        Message::FetchedBatch { .. } if from < 3 => None,
        _ => Some(0),
    });
    cluster.run_load(&Vec::from_iter(0..10), 20 * MILLISECOND, 3 * SECOND);
    assert!(cluster.get_process(9).height + 8 >= cluster.commits.len());
    cluster.assert_progress(&honest, 5 * SECOND);
}

#[test]
fn unreferenced_batches_and_distant_votes_take_bounded_memory_and_no_disk() {
    let mut cluster = Cluster::create(4, 6);
    cluster.assert_progress(&[1], 5 * SECOND);
    cluster.wait_until(5 * SECOND, Cluster::is_idle);
    let (log_end, signer) = (cluster.get_process(1).log.get_end(), cluster.keys.create_signer(0));
    for round in 1..2000_u64 {
        let id = VertexId { round: Round(round * 50), author: ValidatorIndex(2) };
        let votes = signer.sign_votes(vec![VertexRef { id, digest: Digest([7; 32]) }], round);
        cluster.inject_message(0, 1, Message::Votes(Arc::new(votes)), cluster.now);
        cluster.inject_message(
            0,
            1,
            Message::Batch(Batch::new(round.to_le_bytes().repeat(1000))),
            cluster.now,
        );
    }
    cluster.run_for(SECOND);
    assert!(cluster.get_status(1).dag_bytes < 200_000, "{:?}", cluster.get_status(1));
    assert_eq!(cluster.get_process(1).log.get_end(), log_end);
}

#[test]
fn rounds_without_payload_still_lead_to_commits_that_release_the_log() {
    let mut cluster = Cluster::create(4, 8);
    cluster.snapshot_interval = 1;
    let progress = Progress { required_round: Round(1 << 40), ..Progress::default() };
    while cluster.commits.len() < 3 {
        assert!(cluster.get_status(1).round < Round(3200));
        cluster.inject_message(0, 1, Message::Progress { progress, needs_reply: false }, cluster.now);
        cluster.run_for(100 * MILLISECOND);
    }
    cluster.wait_until(5 * SECOND, Cluster::is_idle);
    let log = &cluster.get_process(1).log;
    assert!(log.get_size_bytes() < log.get_end().0 / 2);
}

#[test]
fn repeated_proposals_with_invented_batches_do_not_starve_a_catch_up() {
    let mut cluster = Cluster::create(4, 9);
    cluster.interceptor = Box::new(|_, to, message| {
        let has_batch = matches!(message, Message::Batch(_) | Message::FetchedBatch { .. });
        (to != 3 || !has_batch).then_some(0)
    });
    cluster.run_load(&[1], 20 * MILLISECOND, 15 * SECOND);
    cluster.run_for(SECOND);
    let (round, signer) = (cluster.get_status(3).round, cluster.keys.create_signer(0));
    let create_proposal = |round: u64| {
        let vertex = Vertex {
            id: VertexId { round: Round(round), author: ValidatorIndex(0) },
            parents: (0..3).map(|author| (ValidatorIndex(author), Digest::default())).collect(),
            weak_links: Vec::new(),
            abstentions: Default::default(),
            batches: (0..8_u8).map(|index| hash_value("invented", &(round, index))).collect(),
            timestamp_ms: 0,
            has_pending_payload: false,
            protocol_version: Default::default(),
            coin_share: cluster.keys.create_coin_share(0, Round(round)),
        };
        Message::Proposal(Arc::new(signer.sign_vertex(vertex, round)))
    };
    let proposals: Vec<_> = (round.0 + 10..round.0 + 50).map(create_proposal).collect();
    for step in 0..50 {
        proposals.iter().for_each(|proposal| cluster.inject_message(0, 3, proposal.clone(), cluster.now));
        cluster.run_for(100 * MILLISECOND);
        if step == 2 {
            cluster.heal_network();
        }
    }
    assert!(cluster.get_status(3).misbehaving.is_empty(), "the proposals are well-formed");
    assert_eq!(cluster.get_process(3).height, cluster.commits.len());
}

#[test]
fn corrupted_messages_cause_no_panic() {
    let mut cluster = Cluster::create(4, 7);
    let mut rng = ChaCha8Rng::seed_from_u64(7);
    cluster.links.drop_probability = 0.05;
    cluster.interceptor = Box::new(move |from, _, message| {
        if from == 0 && rng.random_bool(0.5) {
            let mut bytes = encode(message);
            let index = rng.random_range(0..bytes.len());
            bytes[index] = [0, 1, 31, 255][rng.random_range(0..4)];
            *message = decode(&bytes).ok()?;
        }
        Some(0)
    });
    for _ in 0..10 {
        cluster.run_load(&[1, 2, 3], 20 * MILLISECOND, 2 * SECOND);
        cluster.crash_validator(3);
        cluster.start_validator(3);
    }
    cluster.assert_progress(&[1, 2, 3], 20 * SECOND);
}
