//! The options that select a network and the output format, and the connection that they make.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_client::{Client, ClientConfig};
use mojave_types::{AccountId, Micros, Network};

use super::names::Names;
use super::reports::{self, CommitteeReports};
use crate::credential::CredentialArguments;
use crate::logging::print_notice;
use crate::standard_output::{FormatArguments, ignore_closed_pipe};

/// The timeout of a call without `--timeout`, at a round trip of up to 1 s.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// The round trip is unknown until the first answer, which takes three of them.
const DEFAULT_CONNECT_TIMEOUT: Duration = Duration::from_secs(600);
/// The same for a command that may run on a machine without a route to validators.
const OFFLINE_TIMEOUT_S: u64 = 10;
const READ_RETRY_DELAY: Duration = Duration::from_millis(200);
/// The first wait for the ledger time.
pub const ID_CLOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// A second wait lasts this many round trips, if that is longer. A handshake and a read take 5, and a moved account needs both twice.
const ID_CLOCK_ROUND_TRIP_COUNT: u32 = 15;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Network")]
pub struct NetworkArguments {
    /// The directory with genesis.json and the key files in keys/
    #[arg(long, global = true, value_name = "DIR", env = "MOJAVE_NETWORK", default_value = "mojave-network")]
    pub network: PathBuf,
    #[command(flatten)]
    pub credential: CredentialArguments,
    /// Stop waiting for an answer after this time [default: 30, or 30 round trips if that is longer]
    #[arg(long, global = true, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    timeout: Option<u64>,
    #[command(flatten)]
    format: FormatArguments,
}

/// Returns the network directory and the genesis file. `--network` may name either.
pub fn locate_network(network: &Path) -> (&Path, PathBuf) {
    match network.parent().filter(|_| network.is_file()) {
        Some(directory) => (directory, network.to_owned()),
        None => (network, network.join("genesis.json")),
    }
}

pub fn load_network(network: &Path) -> Result<Arc<Network>> {
    let (_, path) = locate_network(network);
    ensure!(
        path.exists(),
        "{} does not exist; start `mojave localnet`, or pass --network or MOJAVE_NETWORK",
        path.display()
    );
    mojave_node::load_network(path)
}

impl NetworkArguments {
    pub fn load_network(&self) -> Result<Arc<Network>> {
        load_network(&self.network)
    }

    /// For a command that also works offline. Returns the network of genesis.json if `is_sufficient` accepts it or no validator
    /// answers, and otherwise the current one.
    pub fn load_sufficient_network(&self, is_sufficient: impl Fn(&Network) -> bool) -> Result<Arc<Network>> {
        let network = self.load_network()?;
        if is_sufficient(&network) {
            return Ok(network);
        }
        let options = Self { timeout: self.timeout.or(Some(OFFLINE_TIMEOUT_S)), ..self.clone() };
        let Ok(session) = options.connect_with_governance() else { return Ok(network) };
        let known = session.client.network();
        Ok(Arc::new(Network::new(known.build_current_genesis().with_governance(&known.governance))?))
    }

    pub fn get_directory(&self) -> &Path {
        locate_network(&self.network).0
    }

    pub fn get_names(&self) -> Names {
        Names::new(self.get_directory().join("keys"))
    }

    /// Connects with the key `signer` unless an option names a credential. A command that only reads prefers the directory's
    /// credential, since a proposal may have replaced that key.
    pub fn select_credential(&mut self, signer: &str, is_signing: bool) {
        if let Some(path) = self.credential.find_path(self.get_directory()).filter(|_| !is_signing) {
            self.credential.set_default_path(path);
        }
        self.credential.set_default_path(self.get_names().get_key_path(signer));
    }

    /// Prints `json` with `--json`, and `text` without.
    pub fn print(&self, text: impl std::fmt::Display, json: impl serde::Serialize) -> Result<()> {
        self.format.print(text, json)
    }

    pub fn print_progress(&self, text: impl std::fmt::Display) {
        self.format.print_progress(text);
    }

    pub fn prints_json(&self) -> bool {
        self.format.json
    }

    /// Like [`Self::print`], for output that is too large to hold in memory. `text` has no control characters.
    pub fn print_stream(&self, text: impl std::fmt::Display, json: impl serde::Serialize) -> Result<()> {
        let mut output = std::io::BufWriter::new(std::io::stdout().lock());
        let result = if self.format.json {
            serde_json::to_writer_pretty(&mut output, &json).map_err(Into::into)
        } else {
            write!(output, "{text}")
        };
        ignore_closed_pipe(result.and_then(|()| writeln!(output)).and_then(|()| output.flush()))
            .context("cannot write the result to standard output")
    }

    pub fn get_explicit_timeout(&self) -> Option<Duration> {
        self.timeout.map(Duration::from_secs)
    }

    /// Like [`Self::connect`], for a command that lists the shards or signs with a role key. It warns, and goes on with
    /// genesis.json alone, if no shard answers.
    pub fn connect_with_governance(self) -> Result<Session> {
        let session = self.connect()?;
        wait_for_governance(&session.client);
        Ok(Session { client: session.client.with_known_governance(), ..session })
    }

    /// Fails at once, instead of after the timeout, if no validator accepts a connection.
    pub fn connect(self) -> Result<Session> {
        let network = self.load_network()?;
        let credential = self.credential.load_command_credential(&network, self.get_directory())?;
        let config = ClientConfig {
            timeout: self.timeout.unwrap_or(DEFAULT_TIMEOUT.as_secs()).saturating_mul(1_000_000),
            scales_timeout: self.timeout.is_none(),
            credential,
            // A command waits for all its requests, so none should yield to newer ones.
            backlog_drain_time: Micros::MAX,
            ..ClientConfig::default()
        };
        let client = Client::connect(network.clone(), config, None)?;
        let timeout = self.get_explicit_timeout().unwrap_or(DEFAULT_CONNECT_TIMEOUT);
        if let Err(error) = reports::wait_for_first_answer(&client, timeout) {
            // A credential that genesis.json does not accept is the likelier cause.
            let directory = self.get_directory();
            self.credential.for_command(&network, directory).load_credential(&network, directory)?;
            return Err(error.context(format!("cannot connect to {}", self.network.display())));
        }
        Ok(Session { client, names: self.get_names(), options: self })
    }
}

/// Returns the time that a read may take at the longest measured round trip.
fn compute_read_timeout(client: &Client) -> Duration {
    ID_CLOCK_TIMEOUT.max(Duration::from_micros(client.get_max_round_trip()) * ID_CLOCK_ROUND_TRIP_COUNT)
}

/// Calls `read` with a doubling wait until it returns true, and returns whether it has. Up to the client's timeout, it gives
/// up only if the round trip does not explain the delay and `has_quorum` returns false.
fn repeat_read(
    client: &Client,
    mut max_wait: Duration,
    read: impl Fn(Duration) -> bool,
    has_quorum: impl Fn() -> bool,
) -> bool {
    let started_at = Instant::now();
    let get_remaining_time =
        || Duration::from_micros(client.get_timeout()).saturating_sub(started_at.elapsed());
    while !read(max_wait) {
        if get_remaining_time().is_zero() || compute_read_timeout(client) <= max_wait && !has_quorum() {
            return false;
        }
        std::thread::sleep(READ_RETRY_DELAY);
        max_wait = compute_read_timeout(client).max(max_wait.saturating_mul(2)).min(get_remaining_time());
    }
    true
}

/// Makes `client` dial the addresses that validators have announced, and know the shards.
fn wait_for_governance(client: &Client) {
    let read = |max_wait| client.wait_for_governance(max_wait);
    let has_quorum =
        || CommitteeReports::fetch_all(client).iter().any(CommitteeReports::has_answering_quorum);
    if !repeat_read(client, compute_read_timeout(client), read, has_quorum) {
        print_notice("warning: no shard has reported the current shards; genesis.json may lack some");
    }
}

/// Reads the governance at any round trip. It fails at once if all validators refuse the connection.
pub fn wait_for_current_view(client: &Client) -> Result<()> {
    reports::wait_for_first_answer(client, DEFAULT_CONNECT_TIMEOUT).map(|()| wait_for_governance(client))
}

pub struct Session {
    pub client: Client,
    pub names: Names,
    pub options: NetworkArguments,
}

impl Session {
    /// Makes the new request ids of `sender` follow the ledger time of its shard, in case that is ahead.
    /// It waits for a shard that is slow, but not for one that has stopped.
    pub fn synchronize_id_clock(&self, sender: AccountId) {
        let read = |max_wait| self.client.synchronize_id_clock(Some(sender), max_wait);
        let has_quorum = || {
            let committees = CommitteeReports::fetch_all_within(&self.client, ID_CLOCK_TIMEOUT);
            let owner = self.client.id_clock().get_owner(sender);
            committees.get(owner.index()).is_some_and(CommitteeReports::has_answering_quorum)
        };
        repeat_read(&self.client, ID_CLOCK_TIMEOUT, read, has_quorum);
    }
}
