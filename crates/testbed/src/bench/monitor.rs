//! Polls the status of validators, and accumulates their commit latencies across restarts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_network::{Clock, Endpoint, Peer};
use mojave_types::{
    ClientMessage, Lane, Micros, Network, ServerMessage, ValidatorId, ValidatorStatus, encode,
};

use super::follower::{open_observer_endpoint, receive_messages};
use crate::local::machine_load::MachineLoad;

/// The length of the windows over which latency percentiles are reported.
pub const WINDOW_S: usize = 10;
/// The least time between two requests to one validator.
const MIN_REQUEST_INTERVAL: Micros = 50_000;

#[derive(Clone, Debug, Default)]
pub struct ValidatorView {
    /// The newest status of the current process, or the default before the first.
    pub status: ValidatorStatus,
    /// When `status` was requested. Replies to earlier requests are ignored.
    pub valid_at: Micros,
    requested_at: Micros,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Writes {
    /// To the disk of the run's directory, by any process.
    pub device_bytes: u64,
    /// To the page cache, by all validators.
    pub dirtied_bytes: u64,
}

/// CPU time, by the processes that used it.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ProcessCpu {
    pub validator_s: f64,
    /// This process: the generator and the observers.
    pub testbed_s: f64,
    /// The archiver, the planner and the gateways.
    pub service_s: f64,
    pub other_s: f64,
}

/// The figures of one second. The maxima are over all validators.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SecondSample {
    pub max_rss_bytes: u64,
    pub max_dag_bytes: u64,
    pub max_log_bytes: u64,
    pub max_disk_bytes: u64,
    pub max_snapshot_bytes: u64,
    pub cpu: ProcessCpu,
    pub writes: Writes,
    pub machine: MachineLoad,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Measurements {
    pub seconds: Vec<SecondSample>,
    /// Per window, the request count by milliseconds from arrival to commit.
    pub commit_latencies: Vec<BTreeMap<u32, u64>>,
    pub overloaded_refusal_count: u64,
}

pub struct Monitor {
    endpoint: Endpoint,
    clock: Clock,
    started_at: Micros,
    pub views: BTreeMap<ValidatorId, ValidatorView>,
    pub measurements: Measurements,
}

impl Monitor {
    pub fn new(network: &Arc<Network>, clock: Clock, started_at: Micros) -> Result<Self> {
        Ok(Self {
            endpoint: open_observer_endpoint(network)?,
            clock,
            started_at,
            views: network.validators().map(|id| (id, ValidatorView::default())).collect(),
            measurements: Measurements::default(),
        })
    }

    /// Starts to watch the added shards of `network`.
    pub fn follow_network(&mut self, network: &Arc<Network>) {
        self.endpoint.set_network(network.clone());
        network.validators().for_each(|id| _ = self.views.entry(id).or_default());
    }

    /// Forgets the status of a process that has ended.
    pub fn reset_validator(&mut self, id: ValidatorId) {
        self.views.insert(id, ValidatorView { valid_at: self.clock.now(), ..ValidatorView::default() });
    }

    pub fn request_status(&mut self, id: ValidatorId) {
        let (now, view) = (self.clock.now(), self.views.entry(id).or_default());
        if now - view.requested_at >= MIN_REQUEST_INTERVAL {
            view.requested_at = now;
            self.endpoint.send(
                Peer::Validator(id),
                Lane::Data,
                &encode(&ClientMessage::GetStatus { id: now }),
            );
        }
    }

    pub fn request_all_statuses(&mut self) {
        self.views.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.request_status(id));
    }

    /// Records the next second from the newest statuses and a `sample` of the operating system.
    pub fn add_second(&mut self, sample: SecondSample) {
        let get_max =
            |read: fn(&ValidatorStatus) -> u64| self.views.values().map(|view| read(&view.status)).max();
        self.measurements.seconds.push(SecondSample {
            max_dag_bytes: get_max(|status| status.dag_bytes).unwrap_or(0),
            max_log_bytes: get_max(|status| status.log_bytes).unwrap_or(0),
            max_snapshot_bytes: get_max(|status| status.snapshot_bytes).unwrap_or(0),
            ..sample
        });
    }

    pub fn poll(&mut self, timeout: Duration) -> Result<()> {
        for (from, message) in receive_messages(&mut self.endpoint, timeout)? {
            if let ServerMessage::Status { id: requested_at, status } = message {
                self.handle_status(from, requested_at, *status);
            }
        }
        Ok(())
    }

    fn handle_status(&mut self, from: ValidatorId, requested_at: Micros, status: ValidatorStatus) {
        let now = self.clock.now();
        let view = self.views.entry(from).or_default();
        // A validator that restarted unnoticed counts from 0 again; the saturating differences below ignore that.
        if !(view.valid_at..=now).contains(&requested_at) {
            return;
        }
        // The status requested at the end of a second describes that second.
        let second = (now.saturating_sub(self.started_at) / 1_000_000).saturating_sub(1) as usize;
        let windows = &mut self.measurements.commit_latencies;
        windows.resize(windows.len().max(second / WINDOW_S + 1), BTreeMap::new());
        let previous: BTreeMap<u32, u64> = view.status.commit_latency_counts.iter().copied().collect();
        for (latency_ms, count) in &status.commit_latency_counts {
            let new_count = count.saturating_sub(previous.get(latency_ms).copied().unwrap_or(0));
            *windows[second / WINDOW_S].entry(*latency_ms).or_default() += new_count;
        }
        self.measurements.overloaded_refusal_count +=
            status.overloaded_refusal_count.saturating_sub(view.status.overloaded_refusal_count);
        (view.status, view.valid_at) = (status, requested_at);
    }
}
