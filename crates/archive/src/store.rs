//! Blocking access to one network's objects in one directory or one S3 bucket.
//!
//! It needs only three operations of a store: write a whole object, read a whole object, and list. Deletion is optional.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::StreamExt;
use mojave_crypto::Digest;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetResultPayload, ObjectStore, ObjectStoreExt, PutPayload};
use tokio::runtime::Runtime;

use crate::directory_listing::{DirectoryEntry, list_entries};
use crate::location::ArchiveLocation;
use crate::s3::build_client;

/// A read or a listing fails after this time without progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// The library shows no progress of an upload, so its timeout assumes a rate between these, which follows the link.
const MAX_ASSUMED_BYTES_PER_S: u64 = 200_000;
const MIN_ASSUMED_BYTES_PER_S: u64 = 3_000;
const RATE_MARGIN: u64 = 4;
const MAX_LISTED_OBJECTS: usize = 100_000;
/// The library returns no subdirectory before the last page, and format 1 has 600 pages per year.
const DIRECTORY_LISTING_TIMEOUT: Duration = Duration::from_secs(300);

/// The store has answered, but with other bytes than an archiver of this network has written.
#[derive(Debug, thiserror::Error)]
#[error("{0} is damaged, or was not written by an archiver of this network")]
pub(crate) struct DamagedObject(pub String);

#[derive(Debug, thiserror::Error)]
#[error("it is in an offline storage class, such as Glacier; restore it in the store first")]
pub(crate) struct OfflineObject;

/// Object paths allow no `..`, so this resolves the part of `path` that contains one.
fn convert_directory(path: &std::path::Path) -> Result<Path> {
    let resolved = match path.ancestors().find(|ancestor| ancestor.ends_with("..")) {
        Some(ancestor) => ancestor.canonicalize()?.join(path.strip_prefix(ancestor)?),
        None => path.to_owned(),
    };
    Ok(Path::from_absolute_path(resolved)?)
}

fn explain_error(error: Error) -> anyhow::Error {
    if error.to_string().contains("InvalidObjectState") {
        return OfflineObject.into();
    }
    // A listing reports every status as a generic error.
    let is_refusal = matches!(error, Error::PermissionDenied { .. } | Error::Unauthenticated { .. })
        || error.to_string().contains("403 Forbidden");
    // The message already includes its sources.
    let hint = "; check the keys, their permissions, and that this machine's clock is within 15 minutes";
    anyhow!("{error}{}", if is_refusal { hint } else { "" })
}

/// The operations that wait for a store.
struct PendingOperations {
    count: usize,
    /// When the store last answered, or when the first of them began if that is later.
    progress_at: Instant,
}

pub(crate) struct Store {
    store: Box<dyn ObjectStore>,
    /// The directory of the network's objects, unless they are in a bucket.
    local_directory: Option<PathBuf>,
    /// A directory needs it too. The library would otherwise queue its file operations on the blocking pool of the
    /// caller's runtime, all of whose threads may be waiting in `wait_for`. It is `None` only during the drop.
    runtime: Option<Runtime>,
    assumed_bytes_per_s: AtomicU64,
    pending: Mutex<PendingOperations>,
}

impl Store {
    /// It sends no request, so it succeeds while the store is down.
    pub fn open(
        location: &ArchiveLocation,
        network_id: Digest,
        variables: &BTreeMap<String, String>,
    ) -> Result<Self> {
        let (store, prefix, local_directory): (Box<dyn ObjectStore>, _, _) = match location {
            // By default the library syncs neither files nor directories.
            ArchiveLocation::Directory(path) => {
                let store = Box::new(LocalFileSystem::new().with_fsync(true));
                (store, convert_directory(path)?, Some(path.join(network_id.to_string())))
            }
            ArchiveLocation::S3 { bucket, prefix } => {
                (Box::new(build_client(bucket, variables)?), Path::parse(prefix)?, None)
            }
            ArchiveLocation::Pair(_) => bail!("a store must be one directory or one bucket, got {location}"),
        };
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = Some(builder.worker_threads(1).thread_name("archive-io").enable_all().build()?);
        let prefix: Path = prefix.parts().chain([network_id.to_string().into()]).collect();
        let store = Box::new(PrefixStore::new(store, prefix));
        let assumed_bytes_per_s = MAX_ASSUMED_BYTES_PER_S.into();
        let pending = Mutex::new(PendingOperations { count: 0, progress_at: Instant::now() });
        Ok(Self { store, local_directory, runtime, assumed_bytes_per_s, pending })
    }

    fn lock_pending(&self) -> MutexGuard<'_, PendingOperations> {
        self.pending.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns how long operations have waited without an answer to any of them.
    pub fn get_stall_duration(&self) -> Duration {
        let pending = self.lock_pending();
        if pending.count > 0 { pending.progress_at.elapsed() } else { Duration::ZERO }
    }

    fn wait_for<T>(&self, timeout: Duration, future: impl Future<Output = T>) -> Result<T> {
        let _context = self.runtime.as_ref().map(Runtime::enter);
        let mut pending = self.lock_pending();
        pending.progress_at = if pending.count == 0 { Instant::now() } else { pending.progress_at };
        pending.count += 1;
        drop(pending);
        let result = pollster::block_on(tokio::time::timeout(timeout, future));
        let mut pending = self.lock_pending();
        pending.progress_at = if result.is_ok() { Instant::now() } else { pending.progress_at };
        pending.count -= 1;
        result.map_err(|_| anyhow!("the store has not answered within {} s", timeout.as_secs()))
    }

    /// Returns `None` if the object does not exist. One of more than `max_bytes` is damaged, and is not downloaded.
    pub fn read(&self, name: &str, max_bytes: u64) -> Result<Option<Bytes>> {
        let read_object = || -> Result<_> {
            let object = match self.wait_for(PROGRESS_TIMEOUT, self.store.get(&name.into()))? {
                Err(Error::NotFound { .. }) => return Ok(None),
                result => result.map_err(explain_error)?,
            };
            let size_bytes = object.meta.size;
            let describe_damage = || DamagedObject(format!("an object of over {max_bytes} bytes"));
            ensure!(size_bytes <= max_bytes, describe_damage());
            if matches!(object.payload, GetResultPayload::File(..)) {
                return self.wait_for(PROGRESS_TIMEOUT, object.bytes())?.map(Some).map_err(explain_error);
            }
            let (mut chunks, mut bytes) = (object.into_stream(), Vec::with_capacity(size_bytes as usize));
            while let Some(chunk) = self.wait_for(PROGRESS_TIMEOUT, chunks.next())? {
                bytes.extend_from_slice(&chunk.map_err(explain_error)?);
                ensure!(bytes.len() as u64 <= max_bytes, describe_damage());
            }
            Ok(Some(bytes.into()))
        };
        read_object().with_context(|| format!("cannot read {name}"))
    }

    pub fn write(&self, name: &str, payload: PutPayload) -> Result<()> {
        let (size_bytes, started_at) = (payload.content_length() as u64, Instant::now());
        let assumed_rate = self.assumed_bytes_per_s.load(Ordering::Relaxed);
        let timeout = PROGRESS_TIMEOUT + Duration::from_secs(size_bytes / assumed_rate);
        let result = self.wait_for(timeout, self.store.put(&name.into(), payload));
        // A small object says little about the rate.
        if size_bytes >= assumed_rate && !matches!(result, Ok(Err(_))) {
            let rate = (size_bytes as f64 / started_at.elapsed().as_secs_f64()) as u64 / RATE_MARGIN;
            let rate = rate.clamp(MIN_ASSUMED_BYTES_PER_S, MAX_ASSUMED_BYTES_PER_S);
            self.assumed_bytes_per_s.store(rate, Ordering::Relaxed);
        }
        let result = result.and_then(|result| result.map_err(explain_error));
        result.map(drop).with_context(|| format!("cannot write {name}"))
    }

    /// It succeeds if the object does not exist.
    pub fn delete(&self, name: &str) -> Result<()> {
        let result =
            self.wait_for(PROGRESS_TIMEOUT, self.store.delete(&name.into())).and_then(
                |result| match result {
                    Err(Error::NotFound { .. }) => Ok(()),
                    result => result.map_err(explain_error),
                },
            );
        result.with_context(|| format!("cannot delete {name}"))
    }

    /// Deletes the objects in `directory`.
    pub fn delete_directory(&self, directory: &str) -> Result<()> {
        let names = self.list_objects(directory, |name, _| Some(format!("{directory}/{name}")))?;
        names.iter().try_for_each(|name| self.delete(name))?;
        // An empty directory does no harm.
        _ = self.local_directory.as_ref().map(|root| std::fs::remove_dir(root.join(directory)));
        Ok(())
    }

    fn list_local_entries(&self, path: PathBuf, timeout: Duration) -> Result<Vec<DirectoryEntry>> {
        self.wait_for(timeout, async { tokio::task::spawn_blocking(move || list_entries(&path)).await })??
    }

    /// Returns what `parse_object` makes of the file name and size of each object in `directory`.
    pub fn list_objects<T>(
        &self,
        directory: &str,
        parse_object: impl Fn(&str, u64) -> Option<T>,
    ) -> Result<Vec<T>> {
        let list_objects = || -> Result<_> {
            let mut items = Vec::new();
            let mut add_object = |name: &str, size_bytes| {
                items.extend(parse_object(name, size_bytes));
                ensure!(items.len() <= MAX_LISTED_OBJECTS, "it has over {MAX_LISTED_OBJECTS} objects");
                Ok(())
            };
            if let Some(root) = &self.local_directory {
                for entry in self.list_local_entries(root.join(directory), PROGRESS_TIMEOUT)? {
                    entry.size_bytes.map_or(Ok(()), |size_bytes| add_object(&entry.name, size_bytes))?;
                }
                return Ok(items);
            }
            let _context = self.runtime.as_ref().map(Runtime::enter);
            let mut objects = self.store.list(Some(&directory.into()));
            while let Some(object) = self.wait_for(PROGRESS_TIMEOUT, objects.next())? {
                let object = object.map_err(explain_error)?;
                let name = object.location.as_ref().strip_prefix(directory).unwrap_or_default();
                add_object(name.trim_start_matches('/'), object.size)?;
            }
            Ok(items)
        };
        list_objects().with_context(|| format!("cannot list {directory}"))
    }

    /// Returns the names of the subdirectories.
    pub fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let list_names = || -> Result<Vec<String>> {
            if let Some(root) = &self.local_directory {
                let entries = self.list_local_entries(root.join(directory), DIRECTORY_LISTING_TIMEOUT)?;
                let directories = entries.into_iter().filter(|entry| entry.size_bytes.is_none());
                return Ok(directories.map(|entry| entry.name).collect());
            }
            let path = directory.into();
            let result =
                self.wait_for(DIRECTORY_LISTING_TIMEOUT, self.store.list_with_delimiter(Some(&path)))?;
            let paths = result.map_err(explain_error)?.common_prefixes;
            Ok(paths.iter().filter_map(|path| path.filename().map(str::to_owned)).collect())
        };
        list_names().with_context(|| format!("cannot list {directory}"))
    }
}

impl Drop for Store {
    /// A file operation that has timed out may never return, and a runtime's own drop would wait for it.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
