//! The archiver. Per shard, one thread follows the blocks, and another stores whatever validators report as unarchived.
//! It keeps no state outside the archive.

mod backlog;
mod committee;
mod follower;
mod shard;

use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use mojave_network::{LinkEmulation, read_wall_clock};
use mojave_types::{ClientCredential, CredentialError, ShardId};

use self::backlog::BacklogWorker;
use self::follower::BlockFollower;
use self::shard::ShardContext;
use crate::archive::Archive;
use crate::confirmation::authenticate_archiver;

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Repeats `run_step` on a new thread, until the validators refuse the credential.
fn spawn_worker(
    name: &str,
    shard: ShardId,
    fatal_errors: mpsc::Sender<anyhow::Error>,
    mut run_step: impl FnMut() -> Result<()> + Send + 'static,
) -> Result<()> {
    std::thread::Builder::new().name(format!("{name}-{shard}")).spawn(move || {
        let _span = tracing::error_span!("archiver", %shard).entered();
        loop {
            match run_step() {
                Ok(()) => {}
                Err(error) if error.is::<CredentialError>() => return fatal_errors.send(error),
                Err(error) => {
                    tracing::warn!("{error:#}; retrying");
                    std::thread::sleep(RETRY_DELAY);
                }
            }
        }
    })?;
    Ok(())
}

/// Archives every shard. It retries after any failure but that of `credential`, and the process must then exit.
pub fn run_archiver(
    archive: Archive,
    credential: ClientCredential,
    emulation: Option<LinkEmulation>,
) -> Result<Infallible> {
    let (network, archive) = (archive.objects.network.clone(), Arc::new(archive));
    authenticate_archiver(&network, &credential)?
        .check_validity(&Default::default(), read_wall_clock() / 1000)?;
    let (sender, fatal_errors) = mpsc::channel();
    for shard in network.shards() {
        let context = Arc::new(ShardContext::new(archive.clone(), credential.clone(), shard));
        let mut follower = BlockFollower::connect(context.clone(), emulation)?;
        spawn_worker("blocks", shard, sender.clone(), move || follower.follow_blocks())?;
        let mut worker = BacklogWorker::connect(context, emulation)?;
        spawn_worker("backlog", shard, sender.clone(), move || worker.run_round())?;
    }
    tracing::info!(network_id = %network.id, "started");
    Err(fatal_errors.recv()?)
}
