//! `mojave restore plan`: finds the cut by executing the commits of the archive and of the survivors, and has the hosts
//! install it.

mod archive_gaps;
mod cut_search;
mod hosts;
mod publication;
mod recorder;
mod report;
mod request_lists;
mod undone_restores;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mojave_archive::{Archive, ArchiveLocation, ArchivedInputs};
use mojave_node::deployment::HostDirectory;
use mojave_recovery::{Generations, ShardCut};
use mojave_types::{
    Change, ClientCredential, Genesis, Governance, HeaderTree, Network, Proposal, Restore, RestoreNonce,
    ShardAddition, ShardManifest, ShardStart, SignedProposal, ValidatorId,
};

use self::cut_search::{find_cut, list_sources};
use self::hosts::{Hosts, Survivor};
use self::publication::ShardPublication;
use self::recorder::{Recorder, Recording};
pub use self::report::{PlanReport, PlannedShard};
use self::undone_restores::{list_restores, require_known_generations, undo_unstarted_restores};
use crate::disk_reserve::DiskReserve;
use crate::generations::{
    ArchivedRestores, adopt_restores, find_unused_generation, load_host_network, open_archive,
};
use crate::installation::Workspace;
use crate::progress::{RestoreProgress, lock};
use crate::protocol::{Plan, ShardEnd};
use crate::scratch_stores::ScratchStores;

/// The subdirectory for the plan's temporary files. A host's restore may run in the same directory.
const WORKSPACE_NAME: &str = "restore-plan";

/// The network whose ledger a new one copies.
pub struct SourceNetwork {
    pub network: Arc<Network>,
    pub archive: ArchiveLocation,
}

pub struct PlanOptions {
    /// Its genesis is that of the validators that are to run.
    pub directory: HostDirectory,
    pub archive: ArchiveLocation,
    pub archived_restores: Option<ArchivedRestores>,
    /// With more known blocks after the cut, nothing is changed.
    pub max_discarded_block_count: u64,
    /// Whether the cut may have value in flight that is on no channel.
    pub allows_imbalance: bool,
    /// Per committee.
    pub max_missing_validator_count: usize,
    /// They take no part, whatever they answer. At most f per committee.
    pub excluded_validators: Vec<ValidatorId>,
    pub source: Option<SourceNetwork>,
}

fn create_recorder<'a>(
    options: &PlanOptions,
    (network, archive): (&Network, &'a Archive),
    recording: Recording,
    workspace: &'a Workspace,
    progress: &'a RestoreProgress,
) -> Recorder<'a> {
    Recorder {
        archive,
        recording,
        allows_imbalance: options.allows_imbalance,
        generation: network.get_generation(),
        known_heights: Vec::new(),
        stores: ScratchStores::new(workspace),
        progress,
        records: network.shards().map(|_| Default::default()).collect(),
    }
}

fn create_publications<'a>(
    generations: &'a Generations,
    (cuts, recorder): (&'a [ShardCut], &'a Recorder<'a>),
    survivors: &'a [Vec<Survivor<'a>>],
) -> Vec<ShardPublication<'a>> {
    let create_publication = |shard: mojave_types::ShardId| ShardPublication {
        generations,
        shard,
        cut: &cuts[shard.index()],
        record: std::mem::take(&mut *lock(&recorder.records[shard.index()])),
        source: recorder.archive,
        survivors: &survivors[shard.index()],
        volumes: recorder.stores.find_volumes(shard),
    };
    generations.get_newest().shards().map(create_publication).collect()
}

fn run_in_workspace<T>(directory: &Path, run: impl FnOnce(&mut Workspace) -> Result<T>) -> Result<T> {
    let path = directory.join(WORKSPACE_NAME);
    std::fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
    let result = run(&mut Workspace::create(&path)?);
    _ = std::fs::remove_dir(&path);
    result
}

/// Returns what a restore would keep after the loss of every disk. It only reads the archive, so the network may run.
pub fn rehearse_restore(options: &PlanOptions, progress: &RestoreProgress) -> Result<PlanReport> {
    let own = load_host_network(&options.directory)?;
    let lost = adopt_restores(&options.archive, &own, options.archived_restores)?;
    open_archive(&options.archive, &lost)?.probe_reading()?;
    let survivors: Vec<_> = lost.shards().map(|_| Vec::new()).collect();
    let generations = undo_unstarted_restores(&options.archive, &lost, &survivors)?;
    let archive = open_archive(&options.archive, generations.get_newest())?;
    run_in_workspace(&options.directory.0, |workspace| {
        workspace.reserve = DiskReserve::find(&options.directory.0)?.map(Arc::new);
        let mut recorder = create_recorder(
            options,
            (generations.get_newest(), &archive),
            Recording::Headers,
            workspace,
            progress,
        );
        let (cuts, mut report) = find_cut(&generations, &survivors, &mut recorder)?;
        progress.set_stage("Reading the headers and the volumes")?;
        for (publication, shard) in
            create_publications(&generations, (&cuts, &recorder), &survivors).iter().zip(&mut report.shards)
        {
            // A plan reads the same objects.
            publication.build_header_tree()?;
            shard.missing_volumes = publication.store_volumes(None)?;
        }
        Ok(PlanReport { generation: find_unused_generation(&archive, &lost)?, ..report })
    })
}

/// Returns the genesis of a new network: the ledger of `source` with the name, the validators and the keys of `own`.
fn derive_genesis(source: &Network, own: &Network) -> Result<Genesis> {
    ensure!(
        (own.shard_count(), own.committee_size) == (source.shard_count(), source.committee_size),
        "the new network needs {} shards of {} validators",
        source.shard_count(),
        source.committee_size.0
    );
    ensure!(
        own.genesis.committees[0] != source.genesis.committees[0],
        "--directory has the validators of the network to copy; create new ones with `mojave genesis`"
    );
    let Genesis { name, mut committees, operator_key, planner_key, is_test_network, .. } =
        own.genesis.clone();
    // Stored ownership is relative to the shards of genesis, so the others stay added ones.
    committees.truncate(source.genesis.committees.len());
    // The network id covers the name but no address, and each copy needs another one.
    let name = format!("{name}-copy-{:016x}", rand::random::<u64>());
    let is_test_network = is_test_network || source.genesis.is_test_network;
    Ok(Genesis {
        name,
        committees,
        operator_key,
        planner_key,
        is_test_network,
        governance: None,
        ..source.genesis.clone()
    })
}

/// Returns the governance with which the new network of `genesis` starts from `cuts`. Each added shard gets the members that
/// it has in `own`. Nobody has approved those, so only this genesis.json proves them.
fn derive_governance(genesis: &Genesis, own: &Network, cuts: &[ShardCut]) -> Result<Governance> {
    let source = cuts[0].replay.get_executor().get_governance();
    let executors = cuts.iter().map(|cut| cut.replay.get_executor());
    for executor in
        executors.filter(|executor| !source.retired_shards.contains_key(&executor.get_header().shard))
    {
        // The copy would apply it with the keys of the source.
        ensure!(
            executor.get_governance().get_version() == source.get_version()
                && !executor.has_pending_handover(),
            "shard {} has not completed a proposal at the cut; run the plan again once the archive has its next blocks",
            executor.get_header().shard
        );
    }
    let network_id =
        Network::new(Genesis { restores: Vec::new(), handovers: Vec::new(), ..genesis.clone() })?.id;
    let replace_members = |SignedProposal { proposal, .. }: &SignedProposal| {
        let start = ShardStart { records: Vec::new(), ..proposal.find_addition()?.start.clone() };
        let members = own.get_committee(start.shard)?.to_members();
        let changes = vec![Change::AddShard(ShardAddition { members, start })];
        Some(SignedProposal::new(Proposal { network_id, changes, ..proposal.clone() }))
    };
    let additions = Vec::from_iter(source.additions.iter().filter_map(replace_members));
    Ok(Governance::clone(source).into_copy(genesis, &additions))
}

/// Returns the restore that ends at the cuts of `publications`.
fn build_restore(
    publications: &mut [ShardPublication<'_>],
    hosts: &Hosts,
    recording: Recording,
) -> Result<Restore> {
    let mut restore = Restore { ledger_time_ms: u64::MAX, ..Restore::default() };
    for publication in publications {
        let (shard, header) = (publication.shard, publication.cut.get_header());
        let kept_headers = if recording == Recording::Copy {
            restore.uncertified_blocks.extend(publication.remove_signatures());
            HeaderTree::new(header)
        } else {
            restore.uncertified_blocks.extend(publication.collect_certificates()?);
            publication.build_header_tree()?
        };
        let members = hosts.summaries.iter().filter(|(id, _)| id.shard == shard);
        let nonces =
            members.map(|(id, summary)| RestoreNonce { index: id.index, value: summary.nonce }).collect();
        restore.manifest.push(ShardManifest { kept_headers, nonces, is_executed: true });
        restore.heights.push(header.height);
        restore.shard_times_ms.push(header.ledger_time_ms);
        restore.ledger_time_ms = restore.ledger_time_ms.min(header.ledger_time_ms);
    }
    Ok(restore)
}

/// Plans the restore and has the hosts install it, unless it discards too many blocks. `credential` is the operator's key.
pub fn restore_network(
    options: &PlanOptions,
    credential: &ClientCredential,
    progress: &RestoreProgress,
) -> Result<PlanReport> {
    let own = load_host_network(&options.directory)?;
    let max_faulty = own.committee_size.max_faulty();
    ensure!(
        own.settings.is_operator_key(&credential.secret_key.public_key()),
        "a restore needs the operator's key"
    );
    ensure!(
        options.max_missing_validator_count <= max_faulty,
        "--max-missing-validators is {}, but the limit is {max_faulty}",
        options.max_missing_validator_count
    );
    let (source, location) =
        options.source.as_ref().map_or((&own, &options.archive), |source| (&source.network, &source.archive));
    let lost = adopt_restores(location, source, options.archived_restores)?;
    let new_genesis = options.source.as_ref().map(|_| derive_genesis(&lost, &own)).transpose()?;
    let archive = open_archive(location, &lost)?;
    archive.probe_reading()?;
    let own = if new_genesis.is_none() {
        // The hosts may know later handovers than the archive.
        lost.clone()
    } else {
        let retired_shards = lost.governance.retired_shards.clone();
        Arc::new(own.with_governance(Governance { retired_shards, ..Governance::clone(&own.governance) }))
    };
    let hosts = Hosts::connect(
        &own,
        credential,
        (options.max_missing_validator_count, &options.excluded_validators),
        progress,
    )?;
    let mut survivors: Vec<_> = lost.shards().map(|_| Vec::new()).collect();
    if new_genesis.is_none() {
        require_known_generations(&hosts, &lost)?;
        archive.require_writable()?;
        hosts.list_survivors().for_each(|survivor| survivors[survivor.id.shard.index()].push(survivor));
    }
    let generation = find_unused_generation(&archive, &lost)?;
    let generations = undo_unstarted_restores(location, &lost, &survivors)?;
    let (lost, archive) = (generations.get_newest(), open_archive(location, generations.get_newest())?);
    let recording = if new_genesis.is_some() { Recording::Copy } else { Recording::Missing };
    let (plan, mut report) = run_in_workspace(&options.directory.0, |workspace| {
        let mut recorder = create_recorder(options, (lost, &archive), recording, workspace, progress);
        let (cuts, mut report) = find_cut(&generations, &survivors, &mut recorder)?;
        let governance = match &new_genesis {
            Some(genesis) => derive_governance(genesis, &own, &cuts)?,
            None => Governance::clone(cuts[0].replay.get_executor().get_governance()),
        };
        let governance = (governance.get_version() > 0).then_some(governance);
        report.generation = generation;
        if recording == Recording::Missing {
            report.list_affected_requests(
                &options.directory.0,
                &generations,
                (&archive, &survivors),
                &cuts,
            )?;
        }
        if report.discarded_block_count > options.max_discarded_block_count {
            return Ok((None, report));
        }
        progress.set_stage("Completing the archive")?;
        let mut publications = create_publications(&generations, (&cuts, &recorder), &survivors);
        for (publication, shard) in
            publications.iter().zip(&mut report.shards).filter(|_| recording == Recording::Missing)
        {
            shard.missing_heights = publication.store_earlier_blocks(credential)?;
        }
        let restores =
            list_restores(&generations, build_restore(&mut publications, &hosts, recording)?, generation);
        let mut genesis = Genesis { restores: restores.clone(), ..lost.build_current_genesis() };
        genesis
            .handovers
            .extend(publications.iter().filter_map(|publication| publication.find_last_handover(lost)));
        let restored = Network::new(genesis)?;
        let describe_end = |cut: &ShardCut| ShardEnd {
            header: cut.get_header().clone(),
            channels: cut.replay.get_executor().get_channel_states(),
        };
        let shard_ends = cuts.iter().map(describe_end).collect();
        let plan = match new_genesis {
            Some(genesis) => Plan {
                genesis: Genesis {
                    restores,
                    handovers: Vec::new(),
                    governance,
                    source_coins: restored.list_source_coins(cuts[0].get_header().height),
                    ..genesis
                },
                source_genesis: Some(restored.genesis.clone()),
                shard_ends,
            },
            None => Plan {
                genesis: Genesis { governance, ..restored.genesis.clone() },
                source_genesis: None,
                shard_ends,
            },
        };
        let network = Arc::new(Network::new(plan.genesis.clone())?);
        let destination = open_archive(&options.archive, &network)?;
        match recording {
            Recording::Copy => destination.prepare_writing()?,
            _ => destination.require_writable()?,
        }
        // Only this genesis authenticates the unsigned blocks that follow.
        mojave_node::save_genesis(options.directory.get_genesis_path(), &plan.genesis)?;
        for (publication, shard) in publications.iter_mut().zip(&mut report.shards) {
            let inputs = ArchivedInputs::new(&archive, shard.shard);
            publication.store_inputs(
                &destination,
                credential,
                &list_sources(&inputs, &survivors[shard.shard.index()]).list_all(),
            )?;
            shard.missing_volumes = publication.store_volumes(Some(&destination))?;
        }
        destination.record_start()?;
        report.generation_id = Some(network.compute_generation_id().to_string());
        Ok((Some((plan, network)), report))
    })?;
    let Some((plan, restored)) = plan else { return Ok(report) };
    let mut failures = hosts.install_plan(&plan, credential, progress)?;
    let mut absences = BTreeMap::new();
    for id in own.live_validators() {
        let [key, restored_key] =
            [&own, &restored].map(|network| network.get_validator(id).map(|info| info.public_key));
        if key != restored_key {
            failures.remove(&id);
            absences.insert(
                id,
                "the restore undoes its handover, so the former member takes its place".to_owned(),
            );
        } else if !hosts.summaries.contains_key(&id) {
            absences.insert(id, "its host is missing".to_owned());
        }
    }
    // The operator has consented to at most f absent members per committee, but to no failure.
    let has_quorum = |shard| absences.keys().filter(|id| id.shard == shard).count() <= max_faulty;
    report.is_restored = failures.is_empty() && own.shards().all(has_quorum);
    failures.extend(absences);
    report.unrestored_validators = failures.into_iter().map(|(id, cause)| (id.to_string(), cause)).collect();
    Ok(report)
}
