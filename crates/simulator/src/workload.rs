//! Drives the production clients: random requests and reads, and the plans of the operator and the planner.

use mojave_types::{ControlView, Micros};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::agenda::Event;
use crate::client_host::ClientHost;
use crate::cluster::{CLIENT_COUNT, Cluster};
use crate::planning::Planning;
use crate::traffic::Traffic;

/// Random traffic pauses while this many calls are unfinished.
const MAX_OPEN_CALLS: usize = 40;

pub struct Workload {
    pub traffic: Traffic,
    pub planning: Planning,
    pub control_view: Option<Box<ControlView>>,
    pub is_planning: bool,
    pub traffic_paused_until: Micros,
}

impl Workload {
    pub fn new(cluster: &mut Cluster) -> Self {
        Self {
            traffic: Traffic::new(
                cluster.scenario.has_short_retention,
                ChaCha20Rng::from_rng(&mut cluster.rng),
            ),
            planning: Planning::new(ChaCha20Rng::from_rng(&mut cluster.rng)),
            control_view: None,
            is_planning: false,
            traffic_paused_until: 0,
        }
    }

    pub fn send_random_request(&mut self, cluster: &mut Cluster) {
        if cluster.clients.iter().map(ClientHost::count_calls).sum::<usize>() < MAX_OPEN_CALLS {
            let request = self.traffic.draw_request(&cluster.network, cluster.agenda.now);
            let client = &mut cluster.clients[cluster.rng.random_range(0..CLIENT_COUNT)];
            client.submit(request, &mut cluster.records, &mut cluster.agenda);
            if cluster.rng.random_bool(0.4) {
                let client = &mut cluster.clients[cluster.rng.random_range(0..CLIENT_COUNT)];
                client
                    .read(self.traffic.draw_query(&cluster.network, cluster.agenda.now), &mut cluster.agenda);
            }
        }
        // A rare long gap lets the committees go idle.
        let max_gap_rounds = if cluster.rng.random_bool(0.01) { 30 } else { 1 };
        let gap = cluster.draw_duration(max_gap_rounds);
        cluster
            .agenda
            .schedule_at(self.traffic_paused_until.max(cluster.agenda.now + gap), Event::SendRequest);
    }

    pub fn poll_client(&mut self, cluster: &mut Cluster, client: usize) -> Result<(), String> {
        if let Some(view) =
            cluster.clients[client].poll(&mut self.traffic, &mut cluster.records, &mut cluster.agenda)?
        {
            if self.is_planning && !cluster.is_healed {
                if let Some(plan) = self.planning.draw_plan(&cluster.network, &view) {
                    cluster.clients[client].submit_plan(plan, &mut cluster.agenda);
                }
                if cluster.scenario.has_proposals()
                    && view.system_config.protocol_version.get_config().has_proposals
                    && cluster.rng.random_bool(0.5)
                {
                    let signed = self.planning.draw_proposal(&cluster.network);
                    let frame =
                        mojave_types::encode(&mojave_types::ClientMessage::SubmitProposal(Box::new(signed)));
                    for id in cluster.network.validators().take(cluster.network.committee_size.weak_quorum())
                    {
                        cluster.clients[client].core.send_raw(id, &frame);
                    }
                }
                let delay = 3 * cluster.scenario.estimate_round_time() + cluster.draw_duration(8);
                cluster.agenda.schedule_after(delay, Event::ReadControlState);
            }
            self.control_view = Some(view);
        }
        cluster.send_client_frames(client);
        Ok(())
    }
}
