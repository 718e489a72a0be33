//! The payload, log bytes, replies and memory that faulty validators can cause.

use mojave_consensus::{Batch, MAX_BATCH_BYTES, MAX_BATCHES_PER_VERTEX, Message, Vertex};

use crate::cluster::{MILLISECOND, SECOND};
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
