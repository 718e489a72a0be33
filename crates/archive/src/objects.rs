//! One network's objects, in one store or in two.
//!
//! Two stores appear as their intersection: a write succeeds once both have the object, and a read or a listing finds only
//! what both have. So the rules by which validators delete blocks and the archiver repairs losses hold for each store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use mojave_types::Network;
use object_store::PutPayload;

use crate::location::ArchiveLocation;
use crate::store::Store;
pub(crate) use crate::store::{DamagedObject, OfflineObject};

/// It doubles with each further attempt.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_WRITE_COUNT: usize = 8;
/// With this prefix, the `AWS_*` variables apply to the second store.
const SECOND_VARIABLE_PREFIX: &str = "MOJAVE_SECOND_";

/// Treats a damaged object like a missing one.
pub(crate) fn ignore_damage<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is::<DamagedObject>() => {
            tracing::warn!("{error:#}");
            Ok(None)
        }
        result => result,
    }
}

/// Returns the settings of the second store. They replace all of the first, whose keys must not reach another provider.
fn select_second_variables(variables: &BTreeMap<String, String>) -> BTreeMap<String, String> {
    let strip_prefix = |(name, value): (&String, &String)| {
        Some((
            name.strip_prefix(SECOND_VARIABLE_PREFIX).filter(|name| name.starts_with("AWS_"))?.to_owned(),
            value.clone(),
        ))
    };
    let own_variables: BTreeMap<_, _> = variables.iter().filter_map(strip_prefix).collect();
    if own_variables.is_empty() { variables.clone() } else { own_variables }
}

#[derive(Default)]
struct Activity {
    failure_count: AtomicU64,
    active_write_count: AtomicU64,
}

#[derive(Clone)]
pub(crate) struct Objects {
    pub network: Arc<Network>,
    /// How often an operation that has failed is repeated.
    pub max_retry_count: u32,
    /// See `Archive::without_later_restores`.
    pub ignores_later_restores: bool,
    /// All clones share it.
    activity: Arc<Activity>,
    /// It is never empty.
    stores: Vec<(ArchiveLocation, Arc<Store>)>,
}

impl Objects {
    /// It sends no request, so it succeeds while the stores are down.
    pub fn open(
        location: &ArchiveLocation,
        network: Arc<Network>,
        variables: &BTreeMap<String, String>,
    ) -> Result<Self> {
        let settings = [variables, &select_second_variables(variables)];
        let stores = location.list_stores().iter().zip(settings).map(|(location, variables)| {
            Ok((location.clone(), Arc::new(Store::open(location, network.id, variables)?)))
        });
        let stores = stores.collect::<Result<_>>()?;
        Ok(Self {
            network,
            max_retry_count: 0,
            ignores_later_restores: false,
            activity: Arc::default(),
            stores,
        })
    }

    /// Returns the objects of each store by itself, or nothing if there is only one.
    pub fn split_pair(&self) -> Vec<(ArchiveLocation, Self)> {
        let stores = self.stores.iter().filter(|_| self.stores.len() > 1);
        stores.map(|store| (store.0.clone(), Self { stores: vec![store.clone()], ..self.clone() })).collect()
    }

    /// Returns how many operations a store has failed.
    pub fn count_failures(&self) -> u64 {
        self.activity.failure_count.load(Ordering::Relaxed)
    }

    /// Returns the longest result of [`Store::get_stall_duration`].
    pub fn get_stall_duration(&self) -> Duration {
        self.stores.iter().map(|(_, store)| store.get_stall_duration()).max().unwrap_or_default()
    }

    pub fn is_writing(&self) -> bool {
        self.activity.active_write_count.load(Ordering::Relaxed) > 0
    }

    fn run_with_retries<T>(&self, run_attempt: impl Fn() -> Result<T>) -> Result<T> {
        for retry_index in 0..self.max_retry_count {
            match run_attempt() {
                Err(error) if !error.is::<DamagedObject>() && !error.is::<OfflineObject>() => {
                    std::thread::sleep(FIRST_RETRY_DELAY * (1 << retry_index));
                }
                result => return result,
            }
        }
        run_attempt()
    }

    /// Returns the result of each store, or the first error.
    fn run_on_stores<T>(&self, run: impl Fn(&Store) -> Result<T>) -> Result<Vec<T>> {
        let run_on_store = |(location, store): &(ArchiveLocation, Arc<Store>)| {
            let result = self.run_with_retries(|| run(store));
            if result
                .as_ref()
                .is_err_and(|error| !error.is::<DamagedObject>() && !error.is::<OfflineObject>())
            {
                self.activity.failure_count.fetch_add(1, Ordering::Relaxed);
            }
            if self.stores.len() == 1 { result } else { result.with_context(|| format!("in {location}")) }
        };
        self.stores.iter().map(run_on_store).collect()
    }

    /// Returns `None` if a store lacks the object. One of more than `max_bytes` is damaged, and is not downloaded.
    pub fn read(&self, name: &str, max_bytes: u64) -> Result<Option<Bytes>> {
        let copies = self.run_on_stores(|store| store.read(name, max_bytes))?;
        let Some(mut copies) = copies.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
        copies.dedup();
        ensure!(copies.len() == 1, DamagedObject(format!("one of the two copies of {name}")));
        Ok(copies.pop())
    }

    /// Stores the object atomically and durably. `name` must determine `payload`, because a write that has failed may
    /// still be applied at any later time.
    pub fn write(&self, name: &str, payload: PutPayload) -> Result<()> {
        self.activity.active_write_count.fetch_add(1, Ordering::Relaxed);
        let result = self.run_on_stores(|store| store.write(name, payload.clone()));
        self.activity.active_write_count.fetch_sub(1, Ordering::Relaxed);
        result.map(drop)
    }

    /// Like [`Self::write`], for an object that nobody else reads back: it repeats a write that the store has accepted and lost.
    pub fn write_and_read_back(&self, name: &str, bytes: Bytes) -> Result<()> {
        for _ in 0..MAX_WRITE_COUNT {
            self.write(name, bytes.clone().into())?;
            if ignore_damage(self.read(name, bytes.len() as u64))?.is_some_and(|stored| stored == bytes) {
                return Ok(());
            }
        }
        bail!("the store has accepted {name} {MAX_WRITE_COUNT} times, but does not return it")
    }

    /// Succeeds if one store does. The other may have Object Lock, and then only grows.
    fn delete_from_stores(&self, delete: impl Fn(&Store) -> Result<()>) -> Result<()> {
        self.stores.iter().map(|(_, store)| delete(store)).reduce(Result::or).unwrap_or(Ok(()))
    }

    /// It succeeds if the object does not exist.
    pub fn delete(&self, name: &str) -> Result<()> {
        self.delete_from_stores(|store| store.delete(name))
    }

    /// Deletes the objects in `directory`.
    pub fn delete_directory(&self, directory: &str) -> Result<()> {
        self.delete_from_stores(|store| store.delete_directory(directory))
    }

    /// Returns what `parse_object` makes of the file name and size of each object in `directory`.
    pub fn list_objects<T>(
        &self,
        directory: &str,
        parse_object: impl Fn(&str, u64) -> Option<T>,
    ) -> Result<Vec<T>> {
        let parse_named = |name: &str, size_bytes| Some((name.to_owned(), parse_object(name, size_bytes)?));
        Ok(intersect_listings(self.run_on_stores(|store| store.list_objects(directory, parse_named))?))
    }

    pub fn list_directory_names(&self, directory: &str) -> Result<Vec<String>> {
        let list_names = |store: &Store| {
            Ok(store.list_directories(directory)?.into_iter().map(|name| (name.clone(), name)).collect())
        };
        Ok(intersect_listings(self.run_on_stores(list_names)?))
    }

    /// Returns the subdirectories whose names are numbers, in ascending order.
    pub fn list_directories(&self, directory: &str) -> Result<Vec<u64>> {
        let mut numbers =
            Vec::from_iter(self.list_directory_names(directory)?.iter().flat_map(|name| name.parse::<u64>()));
        numbers.sort_unstable();
        Ok(numbers)
    }
}

/// Returns the values of the first listing whose keys are in all, in their order.
fn intersect_listings<K: Ord, T>(listings: Vec<Vec<(K, T)>>) -> Vec<T> {
    let common = listings.into_iter().reduce(|mut common, listing| {
        let keys: BTreeSet<_> = listing.into_iter().map(|(key, _)| key).collect();
        common.retain(|(key, _)| keys.contains(key));
        common
    });
    common.into_iter().flatten().map(|(_, value)| value).collect()
}
