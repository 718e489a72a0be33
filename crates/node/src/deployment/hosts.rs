//! The hosts file, which all operators share.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use mojave_crypto::PublicKey;
use mojave_types::{
    AccountId, BUCKET_COUNT, Committee, CommitteeSize, DOCUMENT_VERSION, Genesis, GenesisAccount,
    MAX_COMMITTEE_SIZE, Parameters, Population, ProtocolVersion,
};
use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostsFile {
    pub name: String,
    pub shards: u16,
    /// Above 0 in the file of shards that are added to a running network.
    #[serde(default)]
    pub first_shard: u16,
    #[serde(default = "get_default_committee_size")]
    pub validators_per_shard: usize,
    pub hosts: Vec<Host>,
    #[serde(default)]
    pub created_at_ms: u64,
    #[serde(default)]
    pub parameters: Parameters,
    /// The initial version. The default is the latest.
    pub protocol_version: Option<ProtocolVersion>,
    /// A real network needs these four and `accounts`. A test network derives them.
    pub planner_key: Option<PublicKey>,
    pub operator_key: Option<PublicKey>,
    pub registrar: Option<AccountId>,
    pub fee_account: Option<AccountId>,
    #[serde(default)]
    pub accounts: Vec<GenesisAccount>,
    /// Test networks only.
    pub population: Option<Population>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// A host name or an IP address, without a port.
    pub address: String,
    /// What `--host` matches. The default is `address`.
    name: Option<String>,
    /// Hosts that can fail together share a site.
    pub site: String,
    /// The host's validators listen on consecutive ports from this one.
    #[serde(default = "get_default_first_port")]
    pub first_port: u16,
    /// The host's capacity relative to the others.
    #[serde(default = "get_default_weight")]
    pub weight: u32,
}

fn get_default_committee_size() -> usize {
    10
}

fn get_default_first_port() -> u16 {
    7400
}

fn get_default_weight() -> u32 {
    1
}

fn normalize_site(site: &str) -> Vec<String> {
    let words = site.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}

impl Host {
    pub fn get_name(&self) -> &str {
        self.name.as_deref().unwrap_or(&self.address)
    }

    /// Returns `host:port` for the host's validator number `ordinal`.
    pub(super) fn format_address(&self, ordinal: usize) -> Result<String> {
        let port = usize::from(self.first_port) + ordinal;
        ensure!(
            port <= u16::MAX.into(),
            "host {} would need port {port}; lower its first_port",
            self.get_name()
        );
        Ok(if self.address.contains(':') {
            format!("[{}]:{port}", self.address)
        } else {
            format!("{}:{port}", self.address)
        })
    }

    fn validate(&self) -> Result<()> {
        let is_host_name =
            |text: &str| text.starts_with(char::is_alphanumeric) && !text.contains([':', '/', ' ', '[']);
        let Self { address, first_port, weight, .. } = self;
        ensure!(
            is_host_name(address) || address.parse::<std::net::Ipv6Addr>().is_ok(),
            "address must be a host name or an IP address without a port, got {address:?}"
        );
        ensure!(*first_port > 0 && *weight > 0, "first_port and weight of host {address} must be at least 1");
        Ok(())
    }
}

impl HostsFile {
    pub fn load(path: &Path) -> Result<Self> {
        let read = || Self::parse(&std::fs::read_to_string(path)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let file: Self = toml::from_str(text)?;
        let (shards, size, host_count) = (file.shards, file.validators_per_shard, file.hosts.len());
        ensure!(
            (1..=BUCKET_COUNT).contains(&shards.into()),
            "shards must be 1 to {BUCKET_COUNT}, got {shards}"
        );
        ensure!(
            usize::from(file.first_shard) < BUCKET_COUNT,
            "first_shard must be below {BUCKET_COUNT}, got {}",
            file.first_shard
        );
        ensure!(
            size % 3 == 1 && (4..=MAX_COMMITTEE_SIZE).contains(&size),
            "validators_per_shard must be 3f+1 (4, 7, 10, ... {MAX_COMMITTEE_SIZE}), got {size}"
        );
        ensure!(
            host_count >= size,
            "validators_per_shard is {size}, but there are {host_count} hosts; no host may run two of one committee"
        );
        let (mut names, mut sites) = (BTreeSet::new(), BTreeMap::new());
        for host in &file.hosts {
            let first_spelling = *sites.entry(normalize_site(&host.site)).or_insert(&host.site);
            ensure!(
                *first_spelling == host.site,
                "the sites {first_spelling:?} and {:?} differ only in case, spaces or punctuation; use one spelling, or distinct names",
                host.site
            );
            host.validate()?;
            ensure!(names.insert(host.get_name()), "host {} is listed twice", host.get_name());
        }
        file.validate_settings()?;
        Ok(file)
    }

    fn validate_settings(&self) -> Result<()> {
        let now_ms = mojave_network::Clock::new().now() / 1000;
        Ok(mojave_types::validate_new_settings(&self.parameters, self.created_at_ms, now_ms)?)
    }

    pub fn get_committee_size(&self) -> CommitteeSize {
        CommitteeSize(self.validators_per_shard)
    }

    /// Returns the index of the host named `name`.
    pub fn find_host(&self, name: &str) -> Result<usize> {
        let index = self.hosts.iter().position(|host| host.get_name() == name);
        index.with_context(|| format!("the hosts file has no host with the name or address {name:?}"))
    }

    pub(super) fn build_genesis(&self, committees: Vec<Committee>, is_test_network: bool) -> Result<Genesis> {
        self.validate_settings()?;
        let describe = |key: &str| format!("the hosts file of a real network must set {key}");
        Ok(Genesis {
            format_version: DOCUMENT_VERSION,
            protocol_version: self.protocol_version.unwrap_or(ProtocolVersion::LATEST),
            name: self.name.clone(),
            is_test_network,
            created_at_ms: self.created_at_ms,
            parameters: self.parameters.clone(),
            committees,
            planner_key: self.planner_key.with_context(|| describe("planner_key"))?,
            operator_key: self.operator_key.with_context(|| describe("operator_key"))?,
            registrar: self.registrar.with_context(|| describe("registrar"))?,
            fee_account: self.fee_account.with_context(|| describe("fee_account"))?,
            accounts: self.accounts.clone(),
            population: self.population.clone(),
            restores: Vec::new(),
            governance: None,
            handovers: Vec::new(),
            source_coins: Vec::new(),
        })
    }
}
