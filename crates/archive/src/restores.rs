//! The restores of the network, which the archive records in two steps.
//!
//! A *start record* precedes the first vote of a generation, and keeps later restores from using its number. The signed
//! list of restores precedes its first segment. A copy of genesis from before that list is outdated.

use anyhow::{Context, Result, ensure};
use mojave_crypto::Digest;
use mojave_types::{ClientCredential, Restore};

use crate::archive::Archive;
use crate::confirmation::{Confirmed, decode_confirmed, encode_confirmed};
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

impl Archive {
    pub fn has_start_record(&self, generation: usize) -> Result<bool> {
        match self.objects.read(&get_start_record_name(generation), 0) {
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
