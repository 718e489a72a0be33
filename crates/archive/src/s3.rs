//! The S3 client, configured by the `AWS_*` variables.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, Checksum};
use object_store::{ClientConfigKey, CredentialProvider, RetryConfig};

/// Callers retry too.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RETRIES: usize = 2;

/// A profile in a credentials file of the AWS tools. Each request reads it, so renewed keys need no restart.
#[derive(Debug)]
struct CredentialsFile {
    path: PathBuf,
    profile: String,
}

impl CredentialsFile {
    fn read_keys(&self) -> Result<AwsCredential> {
        let (text, header) = (std::fs::read_to_string(&self.path)?, format!("[{}]", self.profile));
        let lines = text.lines().map(str::trim).skip_while(|line| *line != header).skip(1);
        let settings: BTreeMap<_, _> = (lines.take_while(|line| !line.starts_with('[')))
            .filter_map(|line| line.split_once('='))
            .map(|(name, value)| (name.trim(), value.trim()))
            .collect();
        let get_setting = |name: &str| {
            let value = settings.get(name).map(|value| value.to_string());
            value.with_context(|| format!("the profile {header} has no {name}"))
        };
        Ok(AwsCredential {
            key_id: get_setting("aws_access_key_id")?,
            secret_key: get_setting("aws_secret_access_key")?,
            token: get_setting("aws_session_token").ok(),
        })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.read_keys().map(Arc::new).map_err(|error| object_store::Error::Generic {
            store: "S3",
            source: format!("cannot read the keys in {}: {error:#}", self.path.display()).into(),
        })
    }
}

pub(crate) fn build_client(bucket: &str, variables: &BTreeMap<String, String>) -> Result<AmazonS3> {
    #[allow(deprecated, reason = "ring is the one TLS backend of this workspace")]
    let provider = rustls::crypto::ring::default_provider();
    // It fails only if a provider is installed already.
    _ = provider.install_default();
    let retry =
        RetryConfig { max_retries: MAX_RETRIES, retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
    // The library's timeout of 30 s ignores a request's size, so `Store` applies its own.
    let mut builder = AmazonS3Builder::new()
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day")
        // A bucket with Object Lock refuses a write without a checksum.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_retry(retry);
    for (name, value) in variables.iter().filter(|(name, _)| name.starts_with("AWS_")) {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    if let Some(path) = variables.get("AWS_SHARED_CREDENTIALS_FILE")
        && !variables.contains_key("AWS_ACCESS_KEY_ID")
    {
        let profile = variables.get("AWS_PROFILE").map_or("default", String::as_str).to_owned();
        builder = builder.with_credentials(Arc::new(CredentialsFile { path: path.into(), profile }));
    }
    Ok(builder.with_bucket_name(bucket).build()?)
}
