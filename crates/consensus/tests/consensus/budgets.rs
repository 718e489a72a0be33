//! The payload, log bytes, replies and memory that faulty validators can cause.

use std::cell::Cell;
use std::rc::Rc;

use mojave_consensus::{Batch, MAX_BATCH_BYTES, MAX_BATCHES_PER_VERTEX, Message, Vertex};
use mojave_crypto::Digest;
use mojave_types::storage::Log;
use mojave_types::{Round, ValidatorIndex, encode};
use rand::RngExt;

use crate::cluster::{Cluster, MILLISECOND, SECOND};
use crate::faulty_authors::{HONEST, create_vertex, get_id, send_proposal, start_honest};

/// The faulty validators omit 50 rounds, and propose in all of them while one honest proposal is 2 s late.
#[test]
fn commit_size_is_bounded() {
    let (mut cluster, view, is_delayed) = start_honest(1, 4096);
    cluster.run_load(&HONEST, 20 * MILLISECOND, 5 * SECOND);
    is_delayed.set(true);
    cluster.run_load(&HONEST, 20 * MILLISECOND, 300 * MILLISECOND);

    let batch = Batch::new(vec![0; MAX_BATCH_BYTES]);
    for to in HONEST {
        cluster.inject_message(0, to, Message::Batch(batch.clone()), cluster.now);
    }
    let newest_round = cluster.get_status(3).round;
    let mut faulty_links = Vec::new();
    for round in (newest_round - 45).iter_through(newest_round) {
        let parents = [std::mem::take(&mut faulty_links), view.borrow().list_links(round - 1)].concat();
        for author in 0..3 {
            let batches = vec![batch.digest(); MAX_BATCHES_PER_VERTEX];
            let vertex =
                Vertex { batches, ..create_vertex(&cluster, get_id(round, author), parents.clone()) };
            faulty_links.push((vertex.id.author, vertex.compute_reference().digest));
            send_proposal(&mut cluster, &vertex, &HONEST, 25 * MILLISECOND);
        }
    }
    cluster.run_for(1700 * MILLISECOND);
    is_delayed.set(false);
    cluster.assert_progress(&HONEST, 20 * SECOND);
    assert!(cluster.get_status(3).misbehaving.is_empty());
    let batch_count = cluster.max_commit_batch_count;
    assert!(batch_count < 900, "one commit has {batch_count} batches");
}

/// Returns the log bytes per second of an honest validator while each faulty one proposes 8 new full batches whenever
/// a round starts, or else after 300 ms.
fn measure_log_rate(has_honest_load: bool) -> u64 {
    let (mut cluster, view, _) = start_honest(2, 8);
    cluster.run_load(&HONEST, 20 * MILLISECOND, SECOND);
    let (first_end, mut round) = (cluster.get_process(3).log.get_end(), Round(0));
    for step in 0..400_u64 {
        let next_round = view.borrow().get_newest_round() + u64::from(!has_honest_load && step % 30 == 29);
        if next_round > round {
            round = next_round;
            for author in 0..3 {
                let mut vertex =
                    create_vertex(&cluster, get_id(round, author), view.borrow().list_links(round - 1));
                for index in 0..MAX_BATCHES_PER_VERTEX {
                    let mut bytes = vec![0; MAX_BATCH_BYTES];
                    bytes[8 * (32 * step as usize + 8 * author + index)] = 1;
                    let message = Message::Batch(Batch::new(bytes));
                    HONEST
                        .iter()
                        .for_each(|to| cluster.inject_message(author, *to, message.clone(), cluster.now));
                    if let Message::Batch(batch) = message {
                        vertex.batches.push(batch.digest());
                    }
                }
                send_proposal(&mut cluster, &vertex, &HONEST, 20 * MILLISECOND);
            }
        }
        cluster.run_load(if has_honest_load { &HONEST } else { &[] }, 10 * MILLISECOND, 10 * MILLISECOND);
    }
    cluster.assert_progress(&HONEST, SECOND);
    (cluster.get_process(3).log.get_end().0 - first_end.0) / 4
}

#[test]
fn authors_with_full_vertices_add_at_most_their_budget_to_the_log() {
    let rates = [true, false].map(measure_log_rate);
    println!("log bytes per second {rates:?}");
    assert!(rates.iter().all(|bytes_per_s| *bytes_per_s < 6_000_000), "{rates:?}");
}

/// Returns the longest commit latency in milliseconds of 64 KiB per `interval_ms` and submitter, after an idle period.
fn measure_burst_latency_ms(submitters: &[usize], interval_ms: u64) -> u64 {
    let mut cluster = Cluster::create_stopped(4, 3);
    cluster.request_bytes = 64 << 10;
    (0..3).for_each(|index| cluster.start_validator(index));
    cluster.run_for(SECOND);
    cluster.run_load(submitters, interval_ms * MILLISECOND, SECOND);
    cluster.wait_until(20 * SECOND, |cluster| {
        cluster.requests.iter().all(|request| request.commit_time.is_some())
    });
    let latencies = cluster.requests.iter().map(|request| request.commit_time.unwrap() - request.submit_time);
    latencies.max().unwrap() / MILLISECOND
}

#[test]
fn budget_follows_a_load_of_f_plus_1_authors_and_paces_that_of_one_without_a_stall() {
    let latencies_ms = [(&[0, 1][..], 8), (&[0], 64), (&[0], 16)]
        .map(|(submitters, interval_ms)| measure_burst_latency_ms(submitters, interval_ms));
    println!("longest latencies in ms {latencies_ms:?}"); // One author needs 3.4 s for the 4 MB that arrive within 1 s.
    assert!(latencies_ms[0] <= 250 && latencies_ms[1] <= 250 && latencies_ms[2] <= 3000, "{latencies_ms:?}");
}

#[test]
fn flood_of_requests_gets_a_bounded_number_of_replies_and_reply_bytes() {
    let requests = [
        Message::Ping { sent_at: 0 },
        Message::Progress { progress: Default::default(), needs_reply: true },
        Message::FenceQuery { nonce: [0; 16] },
        Message::FetchRounds { first_round: Round(1) },
        Message::FetchVertices(vec![get_id(Round(2), 1); 64]),
        Message::FetchBatches {
            digests: vec![Batch::new(vec![0; MAX_BATCH_BYTES]).digest(); 16],
            is_bulk: false,
        },
    ];
    for request in requests {
        let mut cluster = Cluster::create_stopped(4, 4);
        cluster.request_bytes = MAX_BATCH_BYTES;
        (1..4).for_each(|index| cluster.start_validator(index));
        cluster.assert_progress(&[1], SECOND);
        let totals = Rc::new(Cell::new((0, 0)));
        let counted = totals.clone();
        cluster.interceptor = Box::new(move |_, to, message| {
            counted.update(|(count, size_bytes)| (count + 1, size_bytes + encode(message).len()));
            (to != 0).then_some(0)
        });
        (0..20_000).for_each(|index| cluster.inject_message(0, 1, request.clone(), cluster.now + index * 50));
        cluster.run_for(SECOND);
        let (count, size_bytes) = totals.get();
        assert!(
            (5..3500).contains(&count) && size_bytes < 4_000_000,
            "{count} replies with {size_bytes} bytes to {request:?}"
        );
    }
}

#[test]
fn small_batches_are_charged_their_weight() {
    let mut cluster = Cluster::create_stopped(4, 5);
    cluster.compute_batch_weight = |_| usize::MAX;
    cluster.start_all();
    cluster.run_load(&[0], 20 * MILLISECOND, 3 * SECOND);
    // Two full batches at once, and then 1.2 MB/s.
    assert!((6..=8).contains(&cluster.commits.len()), "{} commits", cluster.commits.len());
}

/// Like the bundles of other shards at a sale's opening: 16 MB/s in pieces of 128 KiB, each to a random validator.
#[test]
fn budget_delays_a_sudden_uneven_load_by_at_most_a_round() {
    let mut cluster = Cluster::create_stopped(10, 6);
    cluster.request_bytes = 128 << 10;
    HONEST.iter().for_each(|index| cluster.start_validator(*index));
    cluster.run_for(SECOND);
    for _ in 0..250 {
        let validator = cluster.rng.random_range(3..10);
        cluster.run_load(&[validator], 8 * MILLISECOND, 8 * MILLISECOND);
    }
    cluster.run_for(5 * SECOND);
    let latencies = cluster.requests.iter().map(|request| request.commit_time.unwrap() - request.submit_time);
    let latency_ms = latencies.max().unwrap() / MILLISECOND;
    // It is 245 ms without a budget.
    assert!(latency_ms <= 300, "{latency_ms}");
}

/// Returns the mean commit latency in milliseconds while validator 3 streams 1.1 MB/s. If `names_batches`, a faulty
/// author names each batch first.
fn measure_streaming_latency_ms(names_batches: bool) -> u64 {
    let (mut cluster, view, _) = start_honest(7, 220_000);
    cluster.run_load(&[4], SECOND, SECOND);
    for _ in 0..30 {
        let mut bytes = vec![0; cluster.request_bytes];
        bytes[..8].copy_from_slice(&(cluster.submit_request(3) as u64).to_le_bytes());
        let (batch, round) = (Batch::new(bytes), view.borrow().get_newest_round());
        // Its links are invented, so it is never certified and does not raise the budget.
        let parents = (0..7).map(|index| (ValidatorIndex(index), Digest([7; 32]))).collect();
        let vertex = Vertex {
            batches: vec![batch.digest()],
            ..create_vertex(&cluster, get_id(round + 3, 0), parents)
        };
        send_proposal(&mut cluster, &vertex, if names_batches { &HONEST[1..] } else { &[] }, 0);
        let process = cluster.replicas[3].process.as_mut().unwrap();
        if process.consensus.can_stream_batch() {
            process.mempool.ids.pop_back();
            process.consensus.stream_batch(batch, &mut process.log);
        }
        cluster.run_for(200 * MILLISECOND);
    }
    cluster.run_for(5 * SECOND);
    let latencies = cluster.requests.iter().map(|request| request.commit_time.unwrap() - request.submit_time);
    latencies.sum::<u64>() / cluster.requests.len() as u64 / MILLISECOND
}

#[test]
fn author_pays_once_for_a_batch_that_another_names_first() {
    let [control_ms, latency_ms] = [false, true].map(measure_streaming_latency_ms);
    println!("{latency_ms} ms, against {control_ms} ms");
    assert!(latency_ms <= control_ms + 10, "{latency_ms} ms, against {control_ms} ms");
}

#[test]
fn author_cannot_save_up_for_a_vertex_above_its_largest_credit() {
    for (batch_count, expected_voter_count) in [(2, HONEST.len()), (MAX_BATCHES_PER_VERTEX, 0)] {
        let (mut cluster, view, _) = start_honest(8, 8);
        let mut batches = Vec::new();
        for index in 0..batch_count {
            let batch = Batch::new(vec![0; MAX_BATCH_BYTES - 8 * index]);
            HONEST
                .iter()
                .for_each(|to| cluster.inject_message(0, *to, Message::Batch(batch.clone()), cluster.now));
            batches.push(batch.digest());
            cluster.run_load(&HONEST, 50 * MILLISECOND, 400 * MILLISECOND);
        }
        let round = view.borrow().get_newest_round();
        let id = get_id(round, 0);
        let vertex = Vertex { batches, ..create_vertex(&cluster, id, view.borrow().list_links(round - 1)) };
        send_proposal(&mut cluster, &vertex, &HONEST, 0);
        cluster.run_load(&HONEST, 50 * MILLISECOND, 3 * SECOND);
        assert_eq!(view.borrow().voters.get(&id).map_or(0, |voters| voters.len()), expected_voter_count);
    }
}
