//! `mojave restore plan`: finds the cut by executing the commits of the archive and of the survivors, and has the hosts
//! install it.

mod archive_gaps;
mod cut_search;
mod fork_proofs;
mod hosts;
mod publication;
mod recorder;
mod report;
mod request_lists;
mod retired_shards;
mod undone_restores;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mojave_archive::{Archive, ArchiveLocation, ArchivedInputs};
use mojave_node::deployment::HostDirectory;
use mojave_recovery::{Generations, PlanError, ShardCut};
use mojave_types::{
    Change, ClientCredential, Genesis, Governance, HeaderTree, Network, Proposal, Restore, RestoreNonce,
    ShardAddition, ShardId, ShardManifest, ShardStart, SignedProposal, ValidatorId,
};

use self::archive_gaps::GapRepair;
use self::cut_search::{PlannedCut, find_cut, list_sources};
use self::fork_proofs::find_fork_proof;
use self::hosts::{Hosts, Survivor};
use self::publication::ShardPublication;
use self::recorder::{Recorder, Recording};
pub use self::report::{PlanReport, PlannedShard};
use self::retired_shards::{RetiredCut, list_history_shards};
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
    let create_publication = |cut: &'a ShardCut| {
        let shard = cut.get_header().shard;
        ShardPublication {
            generations,
            shard,
            cut,
            record: std::mem::take(&mut *lock(&recorder.records[shard.index()])),
            source: recorder.archive,
            survivors: &survivors[shard.index()],
            volumes: recorder.stores.find_volumes(shard),
        }
    };
    let shard_count = cuts[0].replay.get_executor().get_network().shard_count();
    cuts.iter().filter(|cut| cut.get_header().shard.index() < shard_count).map(create_publication).collect()
}

/// Calls `run` with `network`, and again with each shard that it turns out to lack.
fn run_with_added_shards<T>(
    mut network: Arc<Network>,
    mut run: impl FnMut(&Arc<Network>) -> Result<T>,
) -> Result<T> {
    loop {
        let result = run(&network);
        let Some(PlanError::UnknownShard(governance)) =
            result.as_ref().err().and_then(|error| error.downcast_ref())
        else {
            return result;
        };
        network = Arc::new(Network::new(network.build_current_genesis().with_governance(governance))?);
    }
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
    run_with_added_shards(load_host_network(&options.directory)?, |own| run_rehearsal(options, own, progress))
}

fn run_rehearsal(
    options: &PlanOptions,
    own: &Arc<Network>,
    progress: &RestoreProgress,
) -> Result<PlanReport> {
    let lost = adopt_restores(&options.archive, own, options.archived_restores)?;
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
        let PlannedCut { cuts, retired_cuts, mut report } =
            find_cut(&generations, &survivors, &mut recorder)?;
        progress.set_stage("Reading the headers and the volumes")?;
        // A plan reads the same objects.
        for publication in create_publications(&generations, (&cuts, &recorder), &survivors) {
            report.shards[publication.shard.index()].first_provable_height =
                publication.build_header_tree()?.first_height;
            report.shards[publication.shard.index()].missing_volumes = publication.store_volumes(None)?;
        }
        for cut in retired_cuts {
            report.shards[cut.retirement.shard.index()].first_provable_height =
                cut.build_header_tree(generations.get_newest(), &archive)?.first_height;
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
    let live_shards = BTreeSet::from_iter(cuts[0].replay.get_executor().get_network().live_shards());
    for executor in executors.filter(|executor| live_shards.contains(&executor.get_header().shard)) {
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

/// Stores the kept blocks from before the replay that only survivors have.
fn repair_gaps(
    (generations, archive): (&Generations, &Archive),
    survivors: &[Vec<Survivor<'_>>],
    (publications, retired_cuts): (&[ShardPublication<'_>], &mut [RetiredCut]),
    credential: &ClientCredential,
    report: &mut PlanReport,
) -> Result<()> {
    let mut repair_shard = |shard: ShardId, last_height, last_header| {
        let (survivors, report) = (&survivors[shard.index()], &mut report.shards[shard.index()]);
        let repair = GapRepair { generations, shard, source: archive, survivors, has_fork: report.has_fork };
        report.missing_heights = repair.store_blocks(credential, last_height, last_header)?;
        anyhow::Ok(())
    };
    for ShardPublication { shard, cut, .. } in publications {
        if let Some((root, checkpoint)) = &cut.checkpoint {
            repair_shard(*shard, root.height, Some(&checkpoint.certificate.header))?;
        }
    }
    for cut in retired_cuts {
        repair_shard(cut.retirement.shard, cut.retirement.height, None)?;
        *cut = RetiredCut::read(generations.get_newest(), archive, cut.retirement)?;
    }
    Ok(())
}

/// Returns the restore that ends at the cuts of `publications` and at `retired_cuts`.
fn build_restore(
    (lost, archive): (&Network, &Archive),
    (publications, retired_cuts): (&mut [ShardPublication<'_>], &[RetiredCut]),
    hosts: &Hosts,
    recording: Recording,
) -> Result<Restore> {
    let (mut restore, mut ends) =
        (Restore { ledger_time_ms: u64::MAX, ..Restore::default() }, BTreeMap::new());
    for publication in publications {
        let header = publication.cut.get_header();
        let kept_headers = if recording == Recording::Copy {
            restore.uncertified_blocks.extend(publication.remove_signatures());
            HeaderTree::new(header)
        } else {
            restore.uncertified_blocks.extend(publication.collect_certificates()?);
            publication.build_header_tree()?
        };
        ends.insert(publication.shard, (header.height, header.ledger_time_ms, kept_headers));
        restore.ledger_time_ms = restore.ledger_time_ms.min(header.ledger_time_ms);
    }
    for cut in retired_cuts {
        let kept_headers = (recording != Recording::Copy).then(|| cut.build_header_tree(lost, archive));
        ends.insert(
            cut.retirement.shard,
            (cut.height, cut.ledger_time_ms, kept_headers.transpose()?.unwrap_or_default()),
        );
    }
    for (shard, (height, time_ms, kept_headers)) in ends {
        let members = hosts.summaries.iter().filter(|(id, _)| id.shard == shard);
        let nonces =
            members.map(|(id, summary)| RestoreNonce { index: id.index, value: summary.nonce }).collect();
        restore.manifest.push(ShardManifest { kept_headers, nonces, is_executed: true });
        restore.heights.push(height);
        restore.shard_times_ms.push(time_ms);
    }
    Ok(restore)
}

/// The cut needs these shards, which were taken for retired ones, and too few of their hosts take part.
#[derive(Debug, thiserror::Error)]
#[error("the restore needs the hosts of further shards")]
struct MissingHosts(Vec<ShardId>);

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
    let source = options.source.as_ref().map_or(&own, |source| &source.network).clone();
    let mut required_shards = BTreeSet::new();
    run_with_added_shards(source, |source| {
        loop {
            let result = run_plan(options, (&own, source), &required_shards, credential, progress);
            match result.as_ref().err().and_then(|error| error.downcast_ref()) {
                Some(MissingHosts(shards)) => required_shards.extend(shards),
                None => return result,
            }
        }
    })
}

/// A draining shard may have retired, and its hosts may be gone. So it waits for those only if the shard is in `required_shards`.
fn run_plan(
    options: &PlanOptions,
    (own, source): (&Arc<Network>, &Arc<Network>),
    required_shards: &BTreeSet<ShardId>,
    credential: &ClientCredential,
    progress: &RestoreProgress,
) -> Result<PlanReport> {
    let location = options.source.as_ref().map_or(&options.archive, |source| &source.archive);
    let lost = adopt_restores(location, source, options.archived_restores)?;
    let new_genesis = options.source.as_ref().map(|_| derive_genesis(&lost, own)).transpose()?;
    let archive = open_archive(location, &lost)?;
    archive.probe_reading()?;
    // Its clones share their handovers, and the hosts may know later ones than the archive.
    let own = if new_genesis.is_none() { &lost } else { own };
    let mut optional_shards = &lost.governance.draining_shards - required_shards;
    let mut history_shards = BTreeSet::new();
    if new_genesis.is_none() {
        history_shards = &list_history_shards(&lost, &archive)? - required_shards;
        optional_shards.extend(&history_shards);
    }
    let mut retired_shards = lost.governance.retired_shards.clone();
    retired_shards.retain(|shard, _| !required_shards.contains(shard) && !history_shards.contains(shard));
    let own =
        Arc::new(own.with_governance(Governance { retired_shards, ..Governance::clone(&own.governance) }));
    let mut hosts = Hosts::connect(
        &own,
        credential,
        (options.max_missing_validator_count, &options.excluded_validators),
        (&optional_shards, &history_shards),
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
        let PlannedCut { cuts, mut retired_cuts, mut report } =
            find_cut(&generations, &survivors, &mut recorder)?;
        let kept_network = cuts[0].replay.get_executor().get_network();
        let incomplete_shards =
            Vec::from_iter(kept_network.live_shards().filter(|shard| !hosts.complete_shards.contains(shard)));
        ensure!(incomplete_shards.is_empty(), MissingHosts(incomplete_shards));
        let derive_copy = |genesis: Genesis| anyhow::Ok((derive_governance(&genesis, &own, &cuts)?, genesis));
        let copy = new_genesis.map(derive_copy).transpose()?;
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
        if recording == Recording::Missing {
            repair_gaps(
                (&generations, &archive),
                &survivors,
                (&publications, &mut retired_cuts),
                credential,
                &mut report,
            )?;
        }
        let restore = build_restore((lost, &archive), (&mut publications, &retired_cuts), &hosts, recording)?;
        for (shard, manifest) in
            report.shards.iter_mut().zip(&restore.manifest).filter(|_| recording != Recording::Copy)
        {
            shard.first_provable_height = manifest.kept_headers.first_height;
        }
        let restores = list_restores(&generations, restore, generation);
        let mut genesis = Genesis { restores: restores.clone(), ..lost.build_current_genesis() }
            .with_governance(&kept_network.governance);
        genesis
            .handovers
            .extend(publications.iter().filter_map(|publication| publication.find_last_handover(lost)));
        let restored = Network::new(genesis)?;
        let describe_end = |cut: &ShardCut| ShardEnd {
            header: cut.get_header().clone(),
            channels: cut.replay.get_executor().get_channel_states(),
        };
        let shard_ends = cuts.iter().map(describe_end).collect();
        let mut fork_proofs = Vec::new();
        for cut in &cuts {
            let survivors = &survivors[cut.get_header().shard.index()];
            fork_proofs.extend(find_fork_proof(&generations, (&archive, survivors), cut)?);
        }
        let mut plan = match copy {
            Some((governance, genesis)) => Plan {
                genesis: Genesis {
                    restores,
                    handovers: Vec::new(),
                    governance: (governance.get_version() > 0).then_some(governance),
                    source_coins: restored.list_source_coins(cuts[0].get_header().height),
                    ..genesis
                },
                source_genesis: Some(restored.genesis.clone()),
                shard_ends,
                fork_proofs,
            },
            None => Plan { genesis: restored.genesis.clone(), source_genesis: None, shard_ends, fork_proofs },
        };
        // The ledger may have the addresses of lost machines.
        plan.genesis = Network::new(plan.genesis)?
            .build_genesis_with_addresses(&own, &hosts.summaries.keys().copied().collect());
        let network = Arc::new(Network::new(plan.genesis.clone())?);
        let destination = open_archive(&options.archive, &network)?;
        match recording {
            Recording::Copy => destination.prepare_writing()?,
            _ => destination.require_writable()?,
        }
        // Only this genesis authenticates the unsigned blocks that follow.
        mojave_node::save_genesis(options.directory.get_genesis_path(), &plan.genesis)?;
        for publication in &mut publications {
            let shard = &mut report.shards[publication.shard.index()];
            let inputs = ArchivedInputs::new(&archive, shard.shard);
            publication.store_inputs(
                &destination,
                credential,
                &list_sources(&inputs, &survivors[shard.shard.index()]).list_all(),
            )?;
            shard.missing_volumes = publication.store_volumes(Some(&destination))?;
        }
        if let Some(genesis) = &plan.source_genesis {
            destination.store_source(credential, location, genesis)?;
        }
        destination.record_start()?;
        report.generation_id = Some(network.compute_generation_id().to_string());
        Ok((Some((plan, network)), report))
    })?;
    let Some((plan, restored)) = plan else { return Ok(report) };
    drop(survivors);
    // The manifest has no nonce of theirs.
    hosts.summaries.retain(|id, _| id.shard.index() < restored.shard_count());
    let mut failures = hosts.install_plan(&plan, credential, progress)?;
    failures.retain(|id, _| !restored.is_retired(id.shard));
    let mut absences = BTreeMap::new();
    for id in own.live_validators().filter(|id| !restored.is_retired(id.shard)) {
        let [key, restored_key] =
            [&own, &restored].map(|network| network.get_validator(id).map(|info| info.public_key));
        if restored_key.is_none() {
            absences.insert(id, "the restore undoes the addition of its shard".to_owned());
        } else if key != restored_key {
            failures.remove(&id);
            let cause = match report.shards[id.shard.index()].undone_handovers.is_empty() {
                true => {
                    "the restore keeps its handover, so give its successor the new genesis.json, like a missing host"
                }
                false => "the restore undoes its handover, so the former member takes its place",
            };
            absences.insert(id, cause.to_owned());
        } else if !hosts.summaries.contains_key(&id) {
            absences.insert(id, "its host is missing".to_owned());
        }
    }
    // The operator has consented to at most f absent members per committee, but to no failure.
    let max_faulty = own.committee_size.max_faulty();
    let has_quorum = |shard| absences.keys().filter(|id| id.shard == shard).count() <= max_faulty;
    report.is_restored = failures.is_empty() && restored.shards().all(has_quorum);
    failures.extend(absences);
    report.unrestored_validators = failures.into_iter().map(|(id, cause)| (id.to_string(), cause)).collect();
    Ok(report)
}
