//! Everything that a run measured, apart from its histories, blocks and samples.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::Micros;

use super::chain::Chain;
use super::faults::FaultRecord;
use super::gateway_faults::GatewayFaultRecord;
use super::monitor::Measurements;
use super::seats::SeatCounts;
use super::site_outages::SiteOutage;
use crate::load::LoadResult;
use crate::local::host::CpuTime;

/// Figures from the operating system about a local network.
#[derive(Clone, Debug, Default)]
pub(crate) struct ResourceUsage {
    /// From the start to the end of the schedule.
    pub shard_cpu: Vec<CpuTime>,
    /// Until the last request ended.
    pub cpu_with_drain_s: f64,
    pub max_rss_bytes: u64,
    pub max_disk_bytes: u64,
    pub genesis_s: f64,
    pub cpu_count: usize,
    pub cpus_per_shard: usize,
}

/// Its encoding omits what only a local network has.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Recording {
    pub(crate) started_at: Micros,
    pub(crate) load: LoadResult,
    pub(crate) chain: Chain,
    pub(crate) measurements: Measurements,
    /// Why the final state or the last blocks are missing.
    pub(crate) error: Option<String>,
    /// Without the sold ones.
    pub(crate) seats: SeatCounts,
    /// Empty on a local network.
    pub(crate) site_outages: Vec<SiteOutage>,
    #[borsh(skip)]
    pub(crate) faults: Vec<FaultRecord>,
    #[borsh(skip)]
    pub(crate) gateway_faults: Vec<GatewayFaultRecord>,
    #[borsh(skip)]
    pub(crate) usage: Option<ResourceUsage>,
    #[borsh(skip)]
    pub(crate) reconfigurations: Vec<super::reconfigurations::ReconfigurationReport>,
}

impl Recording {
    pub(crate) fn new(started_at: Micros, load: LoadResult, chain: Chain) -> Self {
        let measurements = Measurements::default();
        Self {
            started_at,
            load,
            chain,
            measurements,
            error: None,
            seats: SeatCounts::default(),
            site_outages: Vec::new(),
            faults: Vec::new(),
            gateway_faults: Vec::new(),
            usage: None,
            reconfigurations: Vec::new(),
        }
    }
}
