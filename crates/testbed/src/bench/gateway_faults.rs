//! Kills and restarts gateways on schedule.

use anyhow::Result;
use serde::Serialize;

use crate::LocalNetwork;
use crate::workload::GatewayFault;

/// What happened to one `[[gateway_faults]]` table. Times are from the start of the load.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct GatewayFaultRecord {
    pub gateway: usize,
    pub started_s: Option<f64>,
    pub ended_s: Option<f64>,
}

pub fn create_records(faults: &[GatewayFault]) -> Vec<GatewayFaultRecord> {
    faults
        .iter()
        .map(|fault| GatewayFaultRecord { gateway: fault.gateway, started_s: None, ended_s: None })
        .collect()
}

/// Starts and ends the `faults` that are due at `time_s`. Each has the record with its index.
pub fn apply_faults(
    faults: &[GatewayFault],
    records: &mut [GatewayFaultRecord],
    local: &mut LocalNetwork,
    time_s: f64,
) -> Result<()> {
    for (fault, record) in faults.iter().zip(records.iter_mut()) {
        if record.started_s.is_some() && time_s >= fault.at_s + fault.duration_s {
            record.ended_s.get_or_insert(time_s);
        } else if time_s >= fault.at_s {
            record.started_s.get_or_insert(time_s);
        }
    }
    for gateway in records.iter().map(|record| record.gateway) {
        let is_down = records.iter().any(|record| {
            record.gateway == gateway && record.started_s.is_some() && record.ended_s.is_none()
        });
        local.set_gateway_running(gateway, !is_down)?;
    }
    Ok(())
}
