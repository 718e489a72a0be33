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
    /// Two of the above, each of which has the whole archive. Its text is `FIRST,SECOND`.
    Pair(Box<[Self; 2]>),
}

/// A comma separates two stores only before one of these, since the path of a directory may contain one.
const SECOND_STORE_PREFIXES: [&str; 3] = ["s3://", "/", "./"];

impl ArchiveLocation {
    /// Returns one location for each directory or bucket.
    pub fn list_stores(&self) -> &[Self] {
        if let Self::Pair(stores) = self { &stores[..] } else { std::slice::from_ref(self) }
    }
}

fn split_stores(text: &str) -> Option<(&str, &str)> {
    let mut splits = text.match_indices(',').map(|(index, _)| (&text[..index], &text[index + 1..]));
    splits.find(|(_, rest)| SECOND_STORE_PREFIXES.iter().any(|prefix| rest.starts_with(prefix)))
}

impl FromStr for ArchiveLocation {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Some((first, second)) = split_stores(text) {
            ensure!(split_stores(second).is_none(), "the archive can have at most 2 stores, got {text:?}");
            let stores: [Self; 2] = [first.parse()?, second.parse()?];
            ensure!(
                stores[0] != stores[1],
                "the archive {text:?} names one store twice; buckets of two providers need different names or prefixes"
            );
            return Ok(Self::Pair(stores.into()));
        }
        // A mistyped pair must not become one store.
        let mut ancestors = std::path::Path::new(text).ancestors();
        let with_comma = ancestors
            .find(|path| path.file_name().is_some_and(|name| name.as_encoded_bytes().contains(&b',')));
        ensure!(
            with_comma.is_none_or(|path| path.is_dir()),
            "the second store of the archive must start with s3://, / or ./, got {text:?}"
        );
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
            Self::Pair(stores) => write!(formatter, "{},{}", stores[0], stores[1]),
        }
    }
}
