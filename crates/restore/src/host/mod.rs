//! A host's part of a restore: it serves what is left of its disks, waits for the plan, and replays its own shards.

mod approvals;
mod disk;
mod own_blocks;
mod plan_checks;
mod replay;
mod server;
mod uncertified_commits;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use mojave_archive::{Archive, ArchiveLocation};
use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_network::{Endpoint, EndpointConfig, Identity, Limits};
use mojave_node::ValidatorKeys;
use mojave_node::deployment::HostDirectory;
use mojave_recovery::Generations;
use mojave_types::{Network, ValidatorId};
use serde::Serialize;

use self::approvals::{approve_plan, wait_for_approvals};
use self::disk::SurvivingDisk;
use self::own_blocks::{DiscardCause, KeptBlocks, OwnBlocks, add_certified_handovers};
use self::plan_checks::{
    has_uncertified_handover, require_consistent_cut, require_current_signer, require_replayed_governance,
};
use self::replay::HostReplay;
use self::server::{AcceptedPlan, HostState, Server};
use crate::installation::{Workspace, adopt_copied_network, install_stores};
use crate::progress::{RestoreProgress, lock};
use crate::protocol::{HostOutcome, Plan};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long it waits for a plan that has lost its connection before it acknowledged the outcome.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize)]
pub struct HostReport {
    /// The number of this restore, from 1.
    pub generation: usize,
    pub generation_id: String,
    pub validators: Vec<ValidatorId>,
}

fn start_server(
    directory: &HostDirectory,
    generations: &Generations,
    id: ValidatorId,
) -> Result<(Server, Endpoint)> {
    let network = generations.get_newest();
    let (_, keys) = ValidatorKeys::load_for_network(&directory.get_key_path(id), network)?;
    let candidate_address =
        ValidatorKeys::load_candidacy(&directory.get_key_path(id))?.map(|candidacy| candidacy.address);
    let network = mojave_node::pin_own_committee(
        network,
        id,
        keys.secret_key.public_key(),
        &candidate_address.unwrap_or_default(),
    );
    let address = &network.find_address(id).unwrap_or_default();
    let listener = mojave_node::bind_listener(address, None).context("stop this host's validators first")?;
    let key = keys.secret_key.clone();
    let disk = SurvivingDisk::open(directory, generations, id)
        .with_context(|| format!("cannot read {}", directory.get_data_directory(id).display()))?;
    let endpoint = Endpoint::new(EndpointConfig {
        network: network.clone(),
        identity: Identity::Validator(id, keys.secret_key),
        listener: Some(listener),
        emulation: None,
        limits: Limits { uses_datagrams: false, ..Limits::default() },
    })?;
    Ok((
        Server {
            key,
            approval: Default::default(),
            nonce: Digest(rand::random()),
            disk: Mutex::new(disk),
            is_acknowledged: false.into(),
            is_connected: false.into(),
        },
        endpoint,
    ))
}

/// Fails unless a plan continues the host's network from its own blocks, or copies another one under a third id. Blocks are
/// verified under the source's committees, so the signer of the plan could otherwise give the host's network any state.
fn check_network_ids(own_id: Digest, planned_id: Digest, source_id: Option<Digest>) -> Result<()> {
    match source_id {
        None => ensure!(
            planned_id == own_id,
            "the plan is for network {planned_id}, but this host is of {own_id}"
        ),
        Some(source_id) => ensure!(
            BTreeSet::from([own_id, planned_id, source_id]).len() == 3,
            "a copy needs other hosts and a new network id, but the plan copies {source_id} as {planned_id} to a host of {own_id}"
        ),
    }
    Ok(())
}

/// Fails if the cut lacks more than `max_discarded_block_count` own blocks that a restore might keep. Returns that count with
/// the blocks that depend on a lost one, which only the other shards can confirm.
fn check_own_blocks(
    own_blocks: &OwnBlocks<'_>,
    (shards, replay): (&[KeptBlocks], &HostReplay<'_>),
    (validators, servers): (&[ValidatorId], &[Server]),
    max_discarded_block_count: u64,
) -> Result<u64> {
    let list_disks = |kept: &KeptBlocks| {
        let members = validators.iter().zip(servers).filter(|(id, _)| id.shard == kept.last_header.shard);
        Vec::from_iter(members.map(|(_, server)| &server.disk))
    };
    let count_blocks = |kept: &KeptBlocks| {
        list_disks(kept)
            .into_iter()
            .map(|disk| own_blocks.count_discarded_blocks(kept, disk))
            .max()
            .unwrap_or(0)
    };
    let counts = Vec::from_iter(shards.iter().map(count_blocks));
    let mut unconfirmed_count = counts.iter().sum();
    if unconfirmed_count <= max_discarded_block_count {
        return Ok(unconfirmed_count);
    }
    let (total_count, mut avoidable_count) = (unconfirmed_count, 0);
    for (kept, count) in shards.iter().zip(counts).filter(|(_, count)| *count > 0) {
        match own_blocks.find_discard_cause(kept, &list_disks(kept), replay)? {
            Some(DiscardCause::Fork) => unconfirmed_count -= count,
            Some(DiscardCause::LostDependency) => {}
            None => avoidable_count += count,
        }
        ensure!(
            avoidable_count <= max_discarded_block_count,
            "the plan discards {count} certified blocks of shard {} that this host has, and the host finds no cause; to \
             accept that loss, run `mojave restore --max-discarded-blocks {total_count}` on this host",
            kept.last_header.shard
        );
    }
    Ok(unconfirmed_count)
}

fn install_plan(
    (directory, workspace, host): (&HostDirectory, &Workspace, &HostState),
    (location, max_discarded_block_count): (&ArchiveLocation, u64),
    (all_validators, servers): (&[ValidatorId], &[Server]),
    AcceptedPlan { plan, signer, digest, .. }: &AcceptedPlan,
    progress: &RestoreProgress,
) -> Result<HostReport> {
    progress.set_stage("Replaying this host's shards")?;
    let (own, Plan { genesis, source_genesis, shard_ends, fork_proofs }) = (&*host.network, plan);
    let network = Arc::new(Network::new(genesis.clone())?);
    let source = source_genesis.clone().map(Network::new).transpose()?;
    check_network_ids(own.id, network.id, source.as_ref().map(|source| source.id))?;
    let restore = genesis.restores.last().context("the plan has no restore")?;
    let is_live = |id: &ValidatorId| network.live_shards().any(|shard| shard == id.shard);
    // A host may also have the key of a former member, or of one that waits for its handover. Neither has a nonce.
    let is_member = |(id, server): &(&ValidatorId, &Server)| {
        is_live(id)
            && network.get_validator(**id).is_some_and(|member| member.public_key == server.key.public_key())
    };
    for (id, server) in all_validators.iter().zip(servers).filter(is_member) {
        let nonces = restore.manifest.get(id.shard.index()).into_iter().flat_map(|manifest| &manifest.nonces);
        ensure!(
            nonces.map(|nonce| (nonce.index, nonce.value)).any(|nonce| nonce == (id.index, server.nonce)),
            "the plan has not reached validator {id}; run it again"
        );
    }
    // An open database would act on the directory that takes its path.
    let close_disks = || servers.iter().for_each(|server| *lock(&server.disk) = SurvivingDisk::default());
    if source.is_some() {
        close_disks();
        adopt_copied_network(directory, &network, all_validators)?;
    }
    let validators = Vec::from_iter(all_validators.iter().copied().filter(is_live));
    let generations = Generations::new(&source.map_or(network.clone(), Arc::new));
    let archive = Archive::open(location, network.clone())?.with_retries().without_later_restores();
    archive.probe_reading()?;
    // The cut says nothing of the blocks in an archive that the plan has not read.
    ensure!(
        archive.has_start_record(network.get_generation())?,
        "{location} lacks the start record of restore {}, so the plan has written to another archive; check --archive and its \
         mount on this host and for the plan",
        network.get_generation()
    );
    let shards: BTreeSet<_> = validators.iter().map(|id| id.shard).collect();
    let networks = (&*network, source_genesis.is_none().then_some(own), &generations);
    let replay = HostReplay::new(networks, &archive, workspace, progress, shards.len());
    let check_state = |executor: &Executor| {
        // The operator of a copy has other keys than that of its source.
        if source_genesis.is_none() {
            require_current_signer(executor, own, *signer)?;
            require_replayed_governance(executor, &network)?;
        }
        require_consistent_cut(executor, restore, shard_ends)
    };
    let kept_shards = std::thread::scope(|scope| {
        let replay = &replay;
        let start_replay = |shard| {
            scope.spawn(move || replay.write_store(shard, &workspace.get_store_path(shard), check_state))
        };
        let threads: Vec<_> = shards.into_iter().map(start_replay).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().map_err(|_| anyhow!("a replay has panicked"))?)
            .collect::<Result<Vec<_>>>()
    })?;
    if source_genesis.is_none() {
        let own = &add_certified_handovers(own, &network)?;
        let has_handover = has_uncertified_handover(own, &network)?;
        let own_blocks = OwnBlocks {
            own,
            network: &network,
            generations: &generations,
            location,
            archive: &archive,
            fork_proofs,
        };
        let unconfirmed_count = check_own_blocks(
            &own_blocks,
            (&kept_shards, &replay),
            (all_validators, servers),
            max_discarded_block_count,
        )?;
        let members = all_validators.iter().zip(servers).filter(|(id, _)| is_live(id));
        members.for_each(|(_, server)| approve_plan(own, digest, server));
        let states = kept_shards.iter().map(|kept| &*kept.network);
        if unconfirmed_count > max_discarded_block_count {
            wait_for_approvals((host, servers), (own, states), digest, progress).map_err(|error| {
                anyhow!(
                    "the plan discards {unconfirmed_count} certified blocks that this host has, and {error:#}; to accept that \
                     loss, run `mojave restore --max-discarded-blocks {unconfirmed_count}` on this host"
                )
            })?;
        } else if has_handover {
            wait_for_approvals((host, servers), (own, states), digest, progress)
                .context("the plan has a handover without a certificate")?;
        }
    }
    progress.set_stage("Writing the data directories")?;
    close_disks();
    install_stores(directory, workspace, &network, &validators)?;
    let generation_id = network.compute_generation_id().to_string();
    Ok(HostReport { generation: network.get_generation(), generation_id, validators })
}

/// Returns once the plan knows the outcome of each validator that it has, or has been disconnected for [`RECONNECT_TIMEOUT`].
fn wait_for_acknowledgements(plan: &Plan, servers: &[Server], progress: &RestoreProgress) {
    let is_pending =
        |server: &&Server| server.is_in_plan(plan) && !server.is_acknowledged.load(Ordering::Relaxed);
    let mut connected_at = Instant::now();
    while servers.iter().any(|server| is_pending(&server))
        && connected_at.elapsed() < RECONNECT_TIMEOUT
        && !progress.is_cancelled()
    {
        std::thread::sleep(POLL_INTERVAL);
        if servers.iter().filter(is_pending).any(|server| server.is_connected.load(Ordering::Relaxed)) {
            connected_at = Instant::now();
        }
    }
}

/// Returns once this host has installed a plan. Until it starts to, it changes no ledger data.
///
/// It gives up at most `max_discarded_block_count` of its certified blocks without a cause that it has verified.
pub fn restore_host(
    directory: &HostDirectory,
    location: &ArchiveLocation,
    max_discarded_block_count: u64,
    progress: &RestoreProgress,
) -> Result<HostReport> {
    progress.set_stage("Reading the data directories")?;
    let (validators, workspace) = (directory.list_validators()?, Workspace::create(&directory.0)?);
    for id in directory.list_validator_directories()? {
        let path = directory.get_data_directory(id);
        ensure!(
            validators.contains(&id) || !path.try_exists()?,
            "{} is missing; put it back, because {} may have blocks that the archive lacks",
            directory.get_key_path(id).display(),
            path.display()
        );
    }
    let network = crate::generations::load_host_network(directory)?;
    let generations = Generations::new(&network);
    let started = validators.iter().map(|id| start_server(directory, &generations, *id));
    let (servers, endpoints): (Vec<_>, Vec<_>) = started.collect::<Result<_>>()?;
    let host = HostState {
        network,
        plan: Default::default(),
        outcome: Default::default(),
        is_awaiting_approvals: false.into(),
        approvals: Default::default(),
        has_all_approvals: false.into(),
        is_stopping: false.into(),
    };
    std::thread::scope(|scope| {
        let host = &host;
        let start_thread =
            |(server, endpoint)| scope.spawn(move || Server::serve_requests(server, host, endpoint));
        let threads: Vec<_> = servers.iter().zip(endpoints).map(start_thread).collect();
        let wait_for_plan = || {
            // The archive may not be readable yet.
            progress.set_stage(match crate::has_checkpoints(location, &host.network) {
                Ok(false) => "Waiting for `mojave restore plan`. The archive has no checkpoints; before protocol 5, pass --nonces instead",
                Ok(true) | Err(_) => "Waiting for `mojave restore plan`",
            })?;
            loop {
                if let Some(plan) = host.plan.get() {
                    return install_plan(
                        (directory, &workspace, host),
                        (location, max_discarded_block_count),
                        (&validators, &servers),
                        plan,
                        progress,
                    );
                }
                progress.require_active()?;
                ensure!(!threads.iter().any(|thread| thread.is_finished()), "cannot poll the sockets");
                std::thread::sleep(POLL_INTERVAL);
            }
        };
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(wait_for_plan));
        let result = result.unwrap_or_else(|_| Err(anyhow!("the replay has panicked")));
        host.outcome.get_or_init(|| match &result {
            Ok(_) => HostOutcome::Restored,
            Err(error) => HostOutcome::Failed(format!("{error:#}")),
        });
        if let Some(accepted) = host.plan.get() {
            wait_for_acknowledgements(&accepted.plan, &servers, progress);
        }
        host.is_stopping.store(true, Ordering::Relaxed);
        result
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_of_another_network_never_become_the_state_of_the_own_one() {
        let [own, new, other] = [1, 2, 3].map(|byte| Digest([byte; 32]));
        for (planned_id, source_id, expected) in [
            (own, None, true),
            (new, Some(other), true),
            (own, Some(other), false),
            (own, Some(own), false),
            (new, Some(own), false),
            (other, Some(other), false),
            (other, None, false),
        ] {
            let result = check_network_ids(own, planned_id, source_id);
            assert_eq!(result.is_ok(), expected, "{planned_id} from {source_id:?}");
        }
    }
}
