//! Observes the outages of sites on other machines. The operator of those machines causes them on the workload's schedule.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{Height, Micros, Network, ValidatorId};

use super::faults::FaultRecord;
use super::monitor::Monitor;
use super::to_micros;
use crate::workload::{Fault, FaultKind, ValidatorSelector, Workload};

/// How long a returning validator has to report the height that its committee had before. It exceeds a round trip.
const PROBE_INTERVAL: Micros = 500_000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SiteOutage {
    /// An index of `Workload::faults`.
    fault_index: usize,
    validators: Vec<ValidatorId>,
    started_at: Micros,
    ended_at: Micros,
    /// The longest time within the outage in which none of `validators` answered.
    max_silence: Micros,
    recovered_at: Option<Micros>,
    /// Those of `validators` that have not caught up since the end, each with the height that it must reach.
    recovering: Vec<(ValidatorId, Option<Height>)>,
    probed_at: Micros,
}

/// Returns the site that `fault` silences, if it does.
pub fn get_silenced_site(fault: &Fault) -> Option<usize> {
    match fault.validators {
        ValidatorSelector::Site(site) if fault.kind.ends_process() || fault.kind == FaultKind::Pause => {
            Some(site)
        }
        ValidatorSelector::Site(_) | ValidatorSelector::Count(_) => None,
    }
}

pub fn list_outages(workload: &Workload, network: &Network, load_started_at: Micros) -> Vec<SiteOutage> {
    let create_outage = |(fault_index, fault): (usize, &Fault)| {
        let validators = workload.list_site_validators(network, get_silenced_site(fault)?);
        (fault.at_s < workload.get_duration_s()).then(|| SiteOutage {
            fault_index,
            recovering: validators.iter().map(|id| (*id, None)).collect(),
            validators,
            started_at: load_started_at + to_micros(fault.at_s),
            ended_at: load_started_at + to_micros(fault.at_s + fault.duration_s),
            max_silence: 0,
            recovered_at: None,
            probed_at: 0,
        })
    };
    workload.faults.iter().enumerate().filter_map(create_outage).collect()
}

impl SiteOutage {
    fn is_exercised(&self) -> bool {
        self.max_silence > (self.ended_at - self.started_at) / 2
    }

    pub fn is_recovering(&self) -> bool {
        self.is_exercised() && self.recovered_at.is_none()
    }

    /// Returns the median height of the other sites' validators in the committee of `id`.
    fn get_committee_height(&self, monitor: &Monitor, id: ValidatorId) -> Height {
        let peers = monitor
            .views
            .iter()
            .filter(|(peer, _)| peer.shard == id.shard && !self.validators.contains(peer));
        let mut heights: Vec<_> = peers.map(|(_, view)| view.status.certified_height).collect();
        heights.sort();
        heights.get(heights.len() / 2).copied().unwrap_or(Height(0))
    }

    pub fn observe_statuses(&mut self, monitor: &mut Monitor, now: Micros) {
        if now < self.started_at || self.recovered_at.is_some() {
            return;
        }
        let is_probe_due = now >= self.probed_at + PROBE_INTERVAL;
        if is_probe_due {
            self.probed_at = now;
            monitor.request_all_statuses();
        }
        if now < self.ended_at {
            let answered_at =
                self.validators.iter().map(|id| monitor.views[id].valid_at).max().unwrap_or(now);
            self.max_silence = self.max_silence.max(now.saturating_sub(answered_at.max(self.started_at)));
            return;
        }
        self.recovering.retain(|(id, min_height)| {
            let view = &monitor.views[id];
            let is_level = min_height.is_some_and(|height| view.status.certified_height >= height);
            !(view.valid_at > self.ended_at && view.status.is_ready && is_level)
        });
        if self.recovering.is_empty() {
            self.recovered_at = Some(now);
        } else if is_probe_due {
            let set_height =
                |(id, _): &(ValidatorId, _)| (*id, Some(self.get_committee_height(monitor, *id)));
            self.recovering = self.recovering.iter().map(set_height).collect();
        }
    }
}

/// Returns a record for each of `outages` whose fault is in `workload`.
pub fn list_records(outages: &[SiteOutage], workload: &Workload) -> Vec<FaultRecord> {
    let create_record = |outage: &SiteOutage| {
        let mut record = FaultRecord::new(*workload.faults.get(outage.fault_index)?);
        if outage.is_exercised() {
            record.validators.clone_from(&outage.validators);
            (record.started_at, record.ended_at) = (Some(outage.started_at), Some(outage.ended_at));
            (record.is_exercised, record.recovered_at) = (true, outage.recovered_at);
        }
        Some(record)
    };
    outages.iter().filter_map(create_record).collect()
}
