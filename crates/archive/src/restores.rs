//! The restores of the network, which the archive records in two steps.
//!
//! A *start record* precedes the first vote of a generation, and keeps later restores from using its number. The signed
//! list of restores precedes its first segment. A copy of genesis from before that list is outdated.

use anyhow::{Context, Result, ensure};
use mojave_crypto::Digest;
use mojave_types::{ClientCredential, Restore};

use crate::archive::Archive;
use crate::confirmation::{Confirmed, decode_confirmed, encode_confirmed};
use crate::inputs::ArchivedInputs;
use crate::objects::{DamagedObject, ignore_damage};

const DIRECTORY: &str = "restores";
const MAX_OBJECT_BYTES: u64 = 16 << 20;

/// The archive has a restore that the genesis of this process lacks, so it cannot tell which blocks are discarded.
#[derive(Debug, thiserror::Error)]
#[error("the network was restored, and genesis.json lacks restore {0}; copy that file from a restored host")]
pub(crate) struct OutdatedGenesis(pub usize);

fn get_name(generation: usize, digest: Digest) -> String {
    format!("{DIRECTORY}/{generation:06}-{digest}")
}

fn get_start_record_name(generation: usize) -> String {
    format!("started-{generation:06}")
}

fn get_cut_record_name(generation: usize) -> String {
    format!("restorable-{generation:06}")
}

impl Archive {
    pub fn has_start_record(&self, generation: usize) -> Result<bool> {
        self.has_record(&get_start_record_name(generation))
    }

    /// Returns whether an archiver has had a consistent cut of checkpoints and commits since the last replay of entries. None
    /// records that for a network whose genesis is its first checkpoint.
    pub fn has_cut_record(&self) -> Result<bool> {
        let restores = &self.objects.network.genesis.restores;
        let first_generation =
            restores.iter().rposition(|restore| !restore.is_executed()).map_or(0, |index| index + 1);
        for generation in first_generation..=restores.len() {
            if self.has_record(&get_cut_record_name(generation))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn record_consistent_cut(&self) -> Result<()> {
        self.objects.write_and_read_back(
            &get_cut_record_name(self.objects.network.get_generation()),
            Default::default(),
        )
    }

    fn has_record(&self, name: &str) -> Result<bool> {
        match self.objects.read(name, 0) {
            // Only the name counts.
            Err(error) if error.is::<DamagedObject>() => Ok(true),
            result => Ok(self.confirm_absence(result, Option::is_none)?.is_some()),
        }
    }

    /// Writes the start record of this process's generation, unless it exists. It is empty and unsigned: a false one only
    /// makes the next restore skip a number.
    pub fn record_start(&self) -> Result<()> {
        self.probe_reading()?;
        let generation = self.objects.network.get_generation();
        if !self.has_start_record(generation)? {
            self.objects.write(&get_start_record_name(generation), Default::default())?;
        }
        Ok(())
    }

    /// Returns the generation and the digest in each name, in descending order.
    fn list_restore_names(&self) -> Result<Vec<(usize, Digest)>> {
        let parse_object = |name: &str, _| {
            let (generation, digest) = name.split_once('-')?;
            Some((generation.parse().ok()?, digest.parse().ok()?))
        };
        let mut names = self.objects.list_objects(DIRECTORY, parse_object)?;
        names.sort_unstable_by(|left, right| right.cmp(left));
        Ok(names)
    }

    fn read_restore_list(&self, (generation, digest): (usize, Digest)) -> Result<Option<Vec<Restore>>> {
        let name = get_name(generation, digest);
        let Some(bytes) = self.objects.read(&name, MAX_OBJECT_BYTES)? else { return Ok(None) };
        let confirmed: Option<Confirmed<Vec<Restore>>> =
            decode_confirmed(&self.objects.network, DIRECTORY, &bytes);
        let confirmed =
            confirmed.filter(|list| (list.value.len(), list.object_digest) == (generation, digest));
        Ok(Some(confirmed.ok_or(DamagedObject(name))?.value))
    }

    /// Returns the restores of the newest genesis with which an archiver has stored a block. They agree with this process's genesis as
    /// far as both go.
    pub fn read_restores(&self) -> Result<Vec<Restore>> {
        let (own, mut newest) = (&self.objects.network.genesis.restores, None::<Vec<Restore>>);
        for name in self.list_restore_names()? {
            if name.0 > own.len() && self.objects.ignores_later_restores {
                continue;
            }
            let list = match self.read_restore_list(name) {
                // Genesis has what the object had.
                result if name.0 <= own.len() => ignore_damage(result)?,
                result if newest.is_none() => result.context("copy genesis.json from a restored host")?,
                result => ignore_damage(result)?,
            };
            let Some(list) = list else { continue };
            let agrees = |other: &Vec<Restore>| other.iter().zip(&list).all(|(left, right)| left == right);
            // A later restore has skipped the number of this one.
            if [own].into_iter().chain(&newest).any(|other| other.len() > list.len() && !agrees(other)) {
                continue;
            }
            ensure!(
                agrees(own) && newest.iter().all(agrees),
                "{} records another restore than genesis.json or a later object does",
                get_name(name.0, name.1)
            );
            newest.get_or_insert(list);
        }
        Ok(newest.unwrap_or_default())
    }

    pub(crate) fn require_current_genesis(&self) -> Result<()> {
        let generation = self.read_restores()?.len();
        ensure!(generation <= self.objects.network.get_generation(), OutdatedGenesis(generation));
        Ok(())
    }

    /// Returns whether the archive has a block of this process's generation, but not the restores that precede it.
    pub(crate) fn has_lost_restores(&self) -> Result<bool> {
        let network = &self.objects.network;
        let Some(restore) = network.genesis.restores.last() else { return Ok(false) };
        let is_recorded = || anyhow::Ok(self.read_restores()?.len() >= network.get_generation());
        if is_recorded()? {
            return Ok(false);
        }
        for shard in network.shards() {
            if self.get_segments(shard).find_last_named_height()? > restore.get_height(shard) {
                return Ok(!is_recorded()?);
            }
        }
        Ok(false)
    }

    /// Stores again the restores and the handovers that the store has lost. Returns how many objects those were.
    pub(crate) fn repair_records(&self, credential: &ClientCredential) -> Result<usize> {
        let has_lost_restores = self.has_lost_restores()?;
        if has_lost_restores {
            self.record_start()?;
            self.record_restores(credential)?;
        }
        let handovers = self.list_lost_handovers()?;
        handovers.iter().try_for_each(|handover| self.store_handover(handover))?;
        Ok(usize::from(has_lost_restores) + handovers.len())
    }

    /// Returns a generation after that of genesis of which the archive has a commit or a block.
    pub fn find_later_generation(&self) -> Result<Option<usize>> {
        let mut archive = self.duplicate_handle();
        archive.objects.ignores_later_restores = false;
        for shard in self.objects.network.shards() {
            let generation = match archive.get_segments(shard).find_last_named_height() {
                Err(error) => Some(error.downcast::<OutdatedGenesis>()?.0),
                Ok(_) => ArchivedInputs::new(self, shard).find_later_generation()?,
            };
            if generation.is_some() {
                return Ok(generation);
            }
        }
        Ok(None)
    }

    /// Stores the restores of this process's genesis, if it has any.
    pub fn record_restores(&self, credential: &ClientCredential) -> Result<()> {
        self.require_current_genesis()?;
        let (network, restores) = (&self.objects.network, &self.objects.network.genesis.restores);
        if restores.is_empty() {
            return Ok(());
        }
        let (digest, pieces) = encode_confirmed(network, credential, DIRECTORY, restores);
        self.objects.write(&get_name(restores.len(), digest), pieces.into_iter().collect())
    }
}
