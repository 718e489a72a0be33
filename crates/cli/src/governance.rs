//! Lets a service start with the shards that the ledger has now, and start again when it gains or retires one.
//!
//! **Invariant:** within a generation, a service's view of the shards, keys and addresses never goes back. It passes the
//! view to its next run, and stores it beside genesis.json.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use mojave_client::{Client, ClientConfig, GovernanceFollower, LinkEmulation};
use mojave_node::KnownNetwork;
use mojave_types::{AuthenticatedClient, Network, decode, encode};

use crate::logging::print_notice;
use crate::session::wait_for_current_view;

/// After this time a service starts with its stored view, and starts again if the ledger turns out to have other shards.
const START_TIMEOUT: Duration = Duration::from_secs(2);
const SAVE_INTERVAL: Duration = Duration::from_millis(500);
/// The pause before a service repeats the start that follows its own restart.
pub const START_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns whether the service has started this run itself. Its options have then worked before, so it repeats a failed
/// access to its storage instead of reporting a wrong option.
pub fn is_restarted_run() -> Result<bool> {
    Ok(mojave_node::read_inherited_state()?.is_some())
}

fn apply_inherited_view(network: &Network) -> Result<()> {
    let Some(bytes) = mojave_node::read_inherited_state()? else { return Ok(()) };
    decode::<KnownNetwork>(&bytes)?.apply_to(network)
}

/// Stores each view that differs from `saved_view`, until the result is dropped.
fn start_saving(
    network: Arc<Network>,
    directory: PathBuf,
    mut saved_view: KnownNetwork,
) -> Result<mpsc::Sender<()>> {
    let (stop_sender, stop_receiver) = mpsc::channel();
    std::thread::Builder::new().name("known-network".to_owned()).spawn(move || {
        let mut has_failed = false;
        loop {
            let view = KnownNetwork::capture(&network);
            match (view != saved_view).then(|| KnownNetwork::save_file(&network, &directory)) {
                Some(Ok(())) => (saved_view, has_failed) = (view, false),
                Some(Err(error)) if !std::mem::replace(&mut has_failed, true) => print_notice(format_args!(
                    "warning: {error:#}; give the service a current genesis.json before its next start"
                )),
                _ => {}
            }
            if stop_receiver.recv_timeout(SAVE_INTERVAL) != Err(mpsc::RecvTimeoutError::Timeout) {
                return;
            }
        }
    })?;
    Ok(stop_sender)
}

pub struct ServiceNetwork {
    /// It has the shards that were known at the start.
    pub network: Arc<Network>,
    _follower: GovernanceFollower,
    _saver: Option<mpsc::Sender<()>>,
}

impl ServiceNetwork {
    /// `directory` holds genesis.json. Without it, the view is not stored.
    pub fn connect(
        network: Arc<Network>,
        directory: Option<&Path>,
        config: ClientConfig,
        emulation: Option<LinkEmulation>,
    ) -> Result<Self> {
        if let Some(Err(error)) = directory.map(|directory| KnownNetwork::load_file(&network, directory)) {
            print_notice(format_args!("warning: ignoring the stored view of the network: {error:#}"));
        }
        let saved_view = KnownNetwork::capture(&network);
        apply_inherited_view(&network).context("cannot read the shards of the previous run")?;
        let network = network.find_grown_network().unwrap_or(network);
        let has_unknown_key = config.credential.as_ref().is_some_and(|credential| {
            let key = Some(credential.secret_key.public_key());
            let client = AuthenticatedClient::authenticate(&network, key, credential.signed.as_ref());
            !client.is_ok_and(|client| client.key.is_some())
        });
        let client = Client::connect(network, ClientConfig { reports_clock: false, ..config }, emulation)?;
        if has_unknown_key {
            // A proposal may have given the key or its issuer a role. The caller reports a key that stays unknown.
            _ = wait_for_current_view(&client);
        }
        let follower = GovernanceFollower::start(client.clone(), START_TIMEOUT)?;
        let network = client.with_known_governance().network().clone();
        let saver =
            directory.map(|directory| start_saving(network.clone(), directory.to_owned(), saved_view));
        Ok(Self { _saver: saver.transpose()?, network, _follower: follower })
    }

    pub fn has_other_shards(&self) -> bool {
        self.network.get_known_governance().count_shard_changes()
            != self.network.governance.count_shard_changes()
    }

    /// Replaces the process with a new run of its command if the shards have changed. The caller has stopped its work.
    pub fn restart_if_outdated(&self) -> Result<()> {
        if !self.has_other_shards() {
            return Ok(());
        }
        self.restart_process("the ledger has added or retired a shard")
    }

    /// Replaces the process with a new run of its command, which has the same view.
    pub fn restart_process(&self, cause: &str) -> Result<()> {
        tracing::info!("starting again, since {cause}");
        let Err(error) = mojave_node::restart_with_state(&encode(&KnownNetwork::capture(&self.network)));
        Err(error).with_context(|| format!("cannot start again, although {cause}"))
    }
}
