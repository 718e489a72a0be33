//! The workload file format. `docs/benchmarks.md` describes each key.

mod faults;
mod placement;
mod reconfigurations;
mod validation;
mod wan;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use mojave_types::{Amount, Parameters};
use serde::Deserialize;

pub use self::faults::{Fault, FaultKind, GatewayFault, ShardSelector, ValidatorSelector};
pub use self::reconfigurations::{Reconfiguration, ReconfigurationKind};
pub use self::wan::Wan;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    pub network: NetworkShape,
    pub population: Wallets,
    #[serde(default)]
    pub promoters: Vec<Promoter>,
    pub phases: Vec<Phase>,
    pub wan: Option<Wan>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub gateways: GatewaySettings,
    #[serde(default)]
    pub gateway_faults: Vec<GatewayFault>,
    #[serde(default)]
    pub moves: Vec<OperatorMove>,
    #[serde(default)]
    pub reconfigurations: Vec<Reconfiguration>,
    #[serde(default)]
    pub planner: PlannerSettings,
    #[serde(default)]
    pub resources: Resources,
    /// Overrides of the genesis parameters.
    #[serde(default)]
    pub parameters: toml::Table,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkShape {
    pub shards: usize,
    pub validators_per_shard: usize,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wallets {
    pub wallets: u32,
    pub initial_balance: Amount,
    #[serde(default)]
    pub zipf_exponent: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Promoter {
    pub name: String,
    pub accounts: u32,
    #[serde(default)]
    pub tickets: u32,
    #[serde(default)]
    pub placement: Placement,
    #[serde(default)]
    pub extra_state_bytes: u64,
    pub hold_ms: Option<u32>,
    pub max_tickets_per_account: Option<u32>,
    pub draw_at_s: Option<f64>,
    pub admission_duration_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    #[default]
    Hashed,
    OneShard,
    OneBucket,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub duration_s: f64,
    pub rate_start: f64,
    pub rate_end: f64,
    #[serde(default)]
    pub promoter_share_start: BTreeMap<String, f64>,
    #[serde(default)]
    pub promoter_share_end: BTreeMap<String, f64>,
    pub background_mix: BackgroundMix,
    #[serde(default)]
    pub promoter_mix: PromoterMix,
    #[serde(default)]
    pub ticket_zipf_exponent: f64,
    #[serde(default)]
    pub duplicate_fraction: f64,
    #[serde(default)]
    pub double_spend_fraction: f64,
    #[serde(default)]
    pub invalid_fraction: f64,
    #[serde(default)]
    pub old_request_fraction: f64,
    #[serde(default)]
    pub bot_rate: f64,
    #[serde(default)]
    pub bot_accounts: u32,
    #[serde(default)]
    pub bot_bad_signature_fraction: f64,
    #[serde(default)]
    pub bot_duplicate_fraction: f64,
    #[serde(default)]
    pub availability_read_rate: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BackgroundMix {
    pub transfer: f64,
    pub resale: f64,
    pub ticket_transfer: f64,
    pub read: f64,
    pub split_payment: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PromoterMix {
    pub purchase: f64,
    pub payment: f64,
    pub refund: f64,
    pub redeem: f64,
    pub checkout: f64,
    pub cart: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewaySettings {
    /// With 0, requests go directly to the validators.
    pub count: usize,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorMove {
    pub at_s: f64,
    pub promoter: String,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlannerSettings {
    pub enabled: bool,
    pub start_at_s: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Resources {
    pub cpus_per_shard: Option<usize>,
}

impl Default for PlannerSettings {
    fn default() -> Self {
        Self { enabled: true, start_at_s: 0.0 }
    }
}

impl BackgroundMix {
    pub fn get_weights(&self) -> [f64; 5] {
        [self.transfer, self.resale, self.ticket_transfer, self.read, self.split_payment]
    }
}

impl PromoterMix {
    pub fn get_weights(&self) -> [f64; 6] {
        [self.purchase, self.payment, self.refund, self.redeem, self.checkout, self.cart]
    }
}

/// The callers that a generator thread stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallerKind {
    Fans,
    Bots,
    /// Those of `availability_read_rate`.
    Readers,
}

impl Phase {
    /// Returns the arrivals per second at the start and at the end of the phase.
    pub fn get_rates(&self, callers: CallerKind) -> (f64, f64) {
        match callers {
            CallerKind::Fans => (self.rate_start, self.rate_end),
            CallerKind::Bots => (self.bot_rate, self.bot_rate),
            CallerKind::Readers => (self.availability_read_rate, self.availability_read_rate),
        }
    }

    /// Returns the share of `promoter` at the start and at the end of the phase.
    pub fn get_shares(&self, promoter: &str) -> (f64, f64) {
        let get_share = |shares: &BTreeMap<String, f64>| shares.get(promoter).copied().unwrap_or(0.0);
        (get_share(&self.promoter_share_start), get_share(&self.promoter_share_end))
    }
}

impl Workload {
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the workload {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("invalid workload {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }

    /// Multiplies every rate by `factor`.
    pub fn scale_rates(&mut self, factor: f64) -> Result<()> {
        anyhow::ensure!(factor.is_finite() && factor > 0.0, "the rate scale must be above 0, got {factor}");
        for phase in &mut self.phases {
            phase.rate_start *= factor;
            phase.rate_end *= factor;
            phase.bot_rate *= factor;
            phase.availability_read_rate *= factor;
        }
        self.validate()
    }

    pub fn set_gateway_count(&mut self, count: usize) -> Result<()> {
        self.gateways.count = count;
        self.validate()
    }

    pub fn get_duration_s(&self) -> f64 {
        self.phases.iter().map(|phase| phase.duration_s).sum()
    }

    pub fn get_peak_rate(&self, callers: CallerKind) -> f64 {
        let rates = self.phases.iter().map(|phase| phase.get_rates(callers));
        rates.fold(0.0, |peak, (start, end)| start.max(end).max(peak))
    }

    /// Returns the expected number of scheduled arrivals, without those of bots.
    pub fn estimate_request_count(&self) -> f64 {
        self.phases.iter().map(|phase| phase.duration_s * (phase.rate_start + phase.rate_end) / 2.0).sum()
    }

    /// Returns the number of wallets that genesis has for bots, beyond `population.wallets`.
    pub fn count_bot_accounts(&self) -> u32 {
        self.phases.iter().map(|phase| phase.bot_accounts).max().unwrap_or(0)
    }

    pub fn find_promoter(&self, name: &str) -> Option<usize> {
        self.promoters.iter().position(|promoter| promoter.name == name)
    }

    pub fn build_parameters(&self) -> Result<Parameters> {
        self.parameters.clone().try_into().context("invalid [parameters]")
    }
}
