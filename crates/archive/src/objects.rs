//! Blocking access to one network's objects in a directory or an S3 bucket.

use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use mojave_types::Network;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig};
use tokio::runtime::Runtime;

/// Callers retry too, and a look-up is useless after a few seconds.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RETRIES: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArchiveLocation {
    /// An absolute path.
    Directory(PathBuf),
    /// The `AWS_*` environment variables give the endpoint, the region and the keys.
    S3 { bucket: String, prefix: String },
}

impl FromStr for ArchiveLocation {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once("://") {
            None => Ok(Self::Directory(std::path::absolute(text)?)),
            Some(("s3", path)) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                ensure!(!bucket.is_empty(), "the archive {text:?} names no bucket");
                Ok(Self::S3 { bucket: bucket.to_owned(), prefix: Path::parse(prefix)?.into() })
            }
            Some(_) => bail!("the archive must be a directory or s3://BUCKET/PREFIX, got {text:?}"),
        }
    }
}

impl fmt::Display for ArchiveLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::S3 { bucket, prefix } => write!(formatter, "s3://{bucket}/{prefix}"),
        }
    }
}

/// Object paths allow no `..`, so this resolves the part of `path` that contains one.
fn convert_directory(path: &std::path::Path) -> Result<Path> {
    let resolved = match path.ancestors().find(|ancestor| ancestor.ends_with("..")) {
        Some(ancestor) => ancestor.canonicalize()?.join(path.strip_prefix(ancestor)?),
        None => path.to_owned(),
    };
    Ok(Path::from_absolute_path(resolved)?)
}

pub(crate) struct Objects {
    pub network: Arc<Network>,
    store: Box<dyn ObjectStore>,
    /// A directory needs it too. The library would otherwise queue its file operations on the blocking pool of the
    /// caller's runtime, all of whose threads may be waiting in `block_on`.
    runtime: Runtime,
}

impl Objects {
    /// It sends no request, so it succeeds while the storage is down.
    pub fn open(location: &ArchiveLocation, network: Arc<Network>) -> Result<Self> {
        let (store, prefix): (Box<dyn ObjectStore>, _) = match location {
            // By default the library syncs neither files nor directories.
            ArchiveLocation::Directory(path) => {
                (Box::new(LocalFileSystem::new().with_fsync(true)), convert_directory(path)?)
            }
            ArchiveLocation::S3 { bucket, prefix } => {
                #[allow(deprecated, reason = "ring is the one TLS backend of this workspace")]
                let provider = rustls::crypto::ring::default_provider();
                // It fails only if a provider is installed already.
                _ = provider.install_default();
                let retry = RetryConfig {
                    max_retries: MAX_RETRIES,
                    retry_timeout: RETRY_TIMEOUT,
                    ..RetryConfig::default()
                };
                let store = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry).build()?;
                (Box::new(store), Path::parse(prefix)?)
            }
        };
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("archive-io").enable_all().build()?;
        let prefix: Path = prefix.parts().chain([network.id.to_string().into()]).collect();
        Ok(Self { network, store: Box::new(PrefixStore::new(store, prefix)), runtime })
    }

    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let _context = self.runtime.enter();
        pollster::block_on(future)
    }

    /// Returns the object or a `range` of it, or `None` if it does not exist.
    pub fn read(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        match self.block_on(async { self.store.get_opts(&name.into(), options).await?.bytes().await }) {
            Err(Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot read {name}")),
        }
    }

    /// Stores the object atomically and durably. Returns false if `mode` is `Create` and it exists.
    pub fn write(&self, name: &str, payload: PutPayload, mode: PutMode) -> Result<bool> {
        match self.block_on(self.store.put_opts(&name.into(), payload, mode.into())) {
            Err(Error::AlreadyExists { .. }) => Ok(false),
            result => result.map(|_| true).with_context(|| format!("cannot write {name}")),
        }
    }

    pub fn copy(&self, source: &str, destination: &str) -> Result<()> {
        let result = self.block_on(self.store.copy(&source.into(), &destination.into()));
        result.with_context(|| format!("cannot copy {source} to {destination}"))
    }

    /// Returns the names in `directory` that are numbers, in ascending order.
    pub fn list_numbers(&self, directory: &str) -> Result<Vec<u64>> {
        let result = self.block_on(self.store.list_with_delimiter(Some(&directory.into())));
        let list = result.with_context(|| format!("cannot list {directory}"))?;
        let paths = list.objects.iter().map(|object| &object.location).chain(&list.common_prefixes);
        let mut numbers: Vec<u64> = paths.filter_map(|path| path.filename()?.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }
}
