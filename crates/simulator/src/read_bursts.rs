//! `Disturbance::ReadBursts`: many clients and all peers ask a validator for stored blocks at once.

use std::rc::Rc;

use mojave_types::{ClientMessage, Height, Micros, encode};
use mojave_validator::PeerMessage;
use rand::RngExt;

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
const BURST_DURATION: Micros = 20_000;
const MAX_CONNECTION_COUNT: usize = 256;

fn send_read_burst(world: &mut World, node: NodeIndex, height: Height) {
    let cluster = &mut world.cluster;
    let frame = Rc::new(encode(&ClientMessage::GetBlocks { id: 0, first_height: Height(1) }));
    let connections = 1..=cluster.rng.random_range(1..=MAX_CONNECTION_COUNT);
    let mut inputs: Vec<_> =
        connections.map(|index| Input::Client(FIRST_DISCARDING_CONNECTION + index, frame.clone())).collect();
    for peer in cluster.list_nodes(cluster.nodes[node].id().shard).into_iter().filter(|peer| *peer != node) {
        let certified = Height(cluster.rng.random_range(0..height.0 - MIN_BURST_HEIGHT));
        let request = PeerMessage::GetCertificate { certified, executed: certified + 1 };
        inputs.push(Input::Peer(cluster.nodes[peer].id(), Rc::new(encode(&request))));
    }
    for input in inputs {
        let delay = cluster.rng.random_range(0..BURST_DURATION);
        cluster.agenda.schedule_after(delay, Event::DeliverToNode(node, input));
    }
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
        let height = world.get_height(id.shard);
        // No block has height 0, which a validator finds out on its disk.
        let probe = ClientMessage::GetBlocks { id: 0, first_height: Height(0) };
        world.cluster.send_client_frame(PROBE_CONNECTION as usize, id, &Rc::new(encode(&probe)));
        if height.0 > MIN_BURST_HEIGHT && world.cluster.rng.random_bool(BURST_PROBABILITY) {
            send_read_burst(world, node, height);
        }
    }
    Ok(())
}
