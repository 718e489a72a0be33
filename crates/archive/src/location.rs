//! Where an archive is.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use object_store::path::Path;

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
        if let Some(path) = text.strip_prefix("s3://") {
            let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
            ensure!(!bucket.is_empty(), "the archive {text:?} names no bucket");
            return Ok(Self::S3 { bucket: bucket.to_owned(), prefix: Path::parse(prefix)?.into() });
        }
        // A mistyped URL such as `s3:/bucket` or `s3//bucket` is a valid relative path.
        let first_component = text.split('/').next().unwrap_or_default();
        if first_component.contains(':') || text.to_ascii_lowercase().starts_with("s3//") {
            bail!(
                "the archive must be a directory or s3://BUCKET/PREFIX, got {text:?}; \
                 start it with ./ if it is a directory"
            );
        }
        Ok(Self::Directory(std::path::absolute(text)?))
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
