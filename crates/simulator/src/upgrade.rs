//! A rolling upgrade from protocol 1, under the other faults of a run.
//!
//! Most validators start on a release that supports only protocol 1, and are upgraded at random times. The operator
//! activates the latest protocol as soon as it may, and ignores the validators that have not reported it.

use mojave_types::{ProtocolVersion, Query};
use rand::RngExt;

use crate::cluster::Cluster;
use crate::fault::Fault;
use crate::world::World;

pub fn schedule_upgrades(cluster: &mut Cluster) {
    for node in 0..cluster.nodes.len() {
        // The others are upgraded when they halt, or after the fault phase.
        if cluster.rng.random_bool(0.8) {
            let delay = cluster.draw_duration(15);
            cluster.schedule_fault(delay, Fault::Upgrade(node));
        }
    }
}

/// On a healed network, activates the latest protocol unless that has happened, and waits until it is in effect.
pub fn complete_upgrade(world: &mut World) -> Result<(), String> {
    (0..world.cluster.nodes.len()).try_for_each(|node| world.inject_fault(Fault::Upgrade(node)))?;
    let deadline = world.get_time() + world.get_recovery_timeout();
    loop {
        world.read(Query::Control)?;
        let view = world.workload.control_view.as_ref().ok_or("the control shard refused a read")?;
        if view.system_config.protocol_version == ProtocolVersion::LATEST {
            break;
        }
        if world.get_time() > deadline {
            return Err(world.describe_stall(&format!(
                "an activation, with reports {:?} and verdict {:?},",
                view.supported_versions,
                view.verdicts.last()
            )));
        }
        let plan = world.workload.planning.sign_activation(&world.cluster.network, view);
        world.submit_plan(plan);
        world.run_for(16 * world.cluster.scenario.estimate_round_time())?;
    }
    world.run_until("every correct validator to run the latest protocol", |world| {
        world.cluster.nodes.iter().filter(|node| node.is_honest() && !node.is_stopped).all(|node| {
            world
                .get_status(node.index)
                .is_some_and(|status| status.active_protocol == ProtocolVersion::LATEST)
        })
    })
}
