//! The `[[faults]]` and `[[gateway_faults]]` tables.

use std::fmt;

use mojave_node::Behavior;
use mojave_types::{Network, ValidatorId};
use serde::{Deserialize, Serialize};

use super::Workload;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultTable {
    at_s: f64,
    duration_s: f64,
    shard: Option<ShardSelector>,
    validators: Option<usize>,
    site: Option<usize>,
    kind: FaultKind,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "FaultTable")]
pub struct Fault {
    pub at_s: f64,
    pub duration_s: f64,
    pub shard: ShardSelector,
    pub validators: ValidatorSelector,
    pub kind: FaultKind,
}

/// The validators of one committee that a fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValidatorSelector {
    Count(usize),
    Site(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum ShardSelector {
    Number(usize),
    All,
    Control,
    Hot,
    MigrationSource,
    MigrationDestination,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", try_from = "String")]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    WipeDisk,
    RestoreOldDisk,
    FaultyClient,
    #[serde(untagged)]
    Byzantine(Behavior),
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayFault {
    pub at_s: f64,
    pub duration_s: f64,
    pub gateway: usize,
    /// SIGSTOP instead of SIGKILL. Only the fault of a site sets it.
    #[serde(skip)]
    pub is_pause: bool,
}

impl TryFrom<FaultTable> for Fault {
    type Error = &'static str;

    fn try_from(table: FaultTable) -> Result<Self, Self::Error> {
        let (shard, validators) = match (table.shard, table.validators, table.site) {
            (Some(shard), Some(count), None) => (shard, ValidatorSelector::Count(count)),
            (None, None, Some(site)) => (ShardSelector::All, ValidatorSelector::Site(site)),
            _ => return Err("a fault needs either `site`, or both `shard` and `validators`"),
        };
        Ok(Self { at_s: table.at_s, duration_s: table.duration_s, shard, validators, kind: table.kind })
    }
}

impl TryFrom<toml::Value> for ShardSelector {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let selector = match value.as_str() {
            Some("all") => Some(Self::All),
            Some("control") => Some(Self::Control),
            Some("hot") => Some(Self::Hot),
            Some("migration_source") => Some(Self::MigrationSource),
            Some("migration_destination") => Some(Self::MigrationDestination),
            Some(text) => text.parse().ok().map(Self::Number),
            None => value.as_integer().and_then(|number| number.try_into().ok()).map(Self::Number),
        };
        selector.ok_or_else(|| {
            format!(
                "shard must be a shard number, \"all\", \"control\", \"hot\", \"migration_source\" or \
                 \"migration_destination\", got {value}"
            )
        })
    }
}

impl TryFrom<String> for FaultKind {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let other_kinds = [
            Self::Kill,
            Self::Pause,
            Self::Partition,
            Self::WipeDisk,
            Self::RestoreOldDisk,
            Self::FaultyClient,
        ];
        if let Some(kind) = other_kinds.into_iter().find(|kind| kind.to_string() == name) {
            return Ok(kind);
        }
        serde_json::from_value(name.into()).map(Self::Byzantine).map_err(|error| {
            other_kinds.iter().fold(error.to_string(), |message, kind| format!("{message}, `{kind}`"))
        })
    }
}

impl FaultKind {
    pub fn is_byzantine(self) -> bool {
        matches!(self, Self::Byzantine(_))
    }

    pub fn replaces_disk(self) -> bool {
        matches!(self, Self::WipeDisk | Self::RestoreOldDisk)
    }

    pub fn ends_process(self) -> bool {
        self == Self::Kill || self.replaces_disk()
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl Workload {
    /// Returns `gateway_faults`, and then a fault for each gateway of a site that fails. A gateway of a partitioned site
    /// is paused, since its callers cannot tell the difference.
    pub fn list_gateway_faults(&self) -> Vec<GatewayFault> {
        let mut faults = self.gateway_faults.clone();
        for &Fault { at_s, duration_s, validators, kind, .. } in &self.faults {
            let is_pause = matches!(kind, FaultKind::Pause | FaultKind::Partition);
            if let ValidatorSelector::Site(site) = validators
                && (is_pause || kind.ends_process())
            {
                let gateways = (0..self.gateways.count).filter(|gateway| self.get_site(*gateway) == site);
                faults.extend(gateways.map(|gateway| GatewayFault { at_s, duration_s, gateway, is_pause }));
            }
        }
        faults
    }

    pub fn list_site_validators(&self, network: &Network, site: usize) -> Vec<ValidatorId> {
        network.validators().filter(|id| self.get_site(id.index.index()) == site).collect()
    }
}
