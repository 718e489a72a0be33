//! Kills, pauses and restarts gateways on schedule.

use anyhow::Result;
use serde::Serialize;

use crate::LocalNetwork;
use crate::workload::{FaultKind, GatewayFault};

/// What happened to one gateway in one fault. Times are from the start of the load.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct GatewayFaultRecord {
    pub gateway: usize,
    pub kind: FaultKind,
    pub started_s: Option<f64>,
    pub ended_s: Option<f64>,
}

pub fn create_records(faults: &[GatewayFault]) -> Vec<GatewayFaultRecord> {
    faults
        .iter()
        .map(|fault| GatewayFaultRecord {
            gateway: fault.gateway,
            kind: if fault.is_pause { FaultKind::Pause } else { FaultKind::Kill },
            started_s: None,
            ended_s: None,
        })
        .collect()
}

/// Starts and ends the `faults` that are due at `time_s`. Each has the record with its index.
pub fn apply_faults(
    faults: &[GatewayFault],
    records: &mut [GatewayFaultRecord],
    local: &mut LocalNetwork,
    time_s: f64,
) -> Result<()> {
    let mut changed_gateways = Vec::new();
    for (fault, record) in faults.iter().zip(records.iter_mut()) {
        let (event_s, due_s) = match record.started_s {
            None => (&mut record.started_s, fault.at_s),
            Some(_) => (&mut record.ended_s, fault.at_s + fault.duration_s),
        };
        if event_s.is_none() && time_s >= due_s {
            *event_s = Some(time_s);
            changed_gateways.push(fault.gateway);
        }
    }
    for gateway in changed_gateways {
        let is_active = |kind| {
            records.iter().any(|record| {
                (record.gateway, record.kind) == (gateway, kind)
                    && record.started_s.is_some()
                    && record.ended_s.is_none()
            })
        };
        local.set_gateway_running(gateway, !is_active(FaultKind::Kill))?;
        local.set_gateway_paused(gateway, is_active(FaultKind::Pause))?;
    }
    Ok(())
}
