//! `Disturbance::ReadBursts`: many clients and all peers ask a validator for stored blocks at once.

use std::rc::Rc;

use mojave_types::{ClientMessage, Height, encode};
use mojave_validator::PeerMessage;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::agenda::{Event, Input};
use crate::cluster::FIRST_DISCARDING_CONNECTION;
use crate::fault::NodeIndex;
use crate::world::World;

/// The only connection of its credential, so it has a share of the disk reads of its own.
pub const PROBE_CONNECTION: u64 = 1 << 40;
const MAX_UNANSWERED_PROBES: u32 = 32;
/// A validator has the last 64 blocks in memory.
const MIN_BURST_HEIGHT: u64 = 70;
const BURST_PROBABILITY: f64 = 0.05;
const MAX_CONNECTION_COUNT: usize = 256;

fn send_read_burst(world: &mut World, node: NodeIndex, height: Height) {
    let cluster = &mut world.cluster;
    let frame = Rc::new(encode(&ClientMessage::GetBlocks { id: 0, first_height: height }));
    let connections = 1..=cluster.rng.random_range(1..=MAX_CONNECTION_COUNT);
    let mut inputs: Vec<_> =
        connections.map(|index| Input::Client(FIRST_DISCARDING_CONNECTION + index, frame.clone())).collect();
    for peer in cluster.list_nodes(cluster.nodes[node].id().shard).into_iter().filter(|peer| *peer != node) {
        let request = PeerMessage::GetCertificate {
            executed: height,
            certified: Height(cluster.rng.random_range(1..=height.0 - MIN_BURST_HEIGHT)),
        };
        inputs.push(Input::Peer(cluster.nodes[peer].id(), Rc::new(encode(&request))));
    }
    inputs.shuffle(&mut cluster.rng);
    inputs.into_iter().for_each(|input| cluster.agenda.schedule_after(0, Event::DeliverToNode(node, input)));
}

/// Sends each correct validator a request for a block, and sometimes a burst. Fails if one has stopped answering.
pub fn send_disk_reads(world: &mut World) -> Result<(), String> {
    for node in 0..world.cluster.nodes.len() {
        if !world.cluster.nodes[node].is_honest() {
            continue;
        }
        let id = world.cluster.nodes[node].id();
        if world.unanswered_probe_counts[node] == MAX_UNANSWERED_PROBES {
            return Err(format!(
                "disk reads: validator {id} has answered no request for a block in {MAX_UNANSWERED_PROBES} round trips"
            ));
        }
        world.unanswered_probe_counts[node] += 1;
        let first_height = world.get_height(id.shard);
        world.send_raw(PROBE_CONNECTION as usize, id, &ClientMessage::GetBlocks { id: 0, first_height });
        if first_height.0 > MIN_BURST_HEIGHT && world.cluster.rng.random_bool(BURST_PROBABILITY) {
            send_read_burst(world, node, first_height);
        }
    }
    Ok(())
}
