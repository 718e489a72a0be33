//! An S3 server on loopback for tests. It keeps objects in memory, counts requests, and misbehaves on demand.
//!
//! It always ignores conditions and ranges.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use mojave_types::testing::derive_key;
use mojave_types::{CertifiedBlock, ClientCredential, Network, encode};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::{Archive, ArchiveLocation};

pub const TEST_LOCATION: &str = "s3://bucket/ledger";
/// That of Amazon S3.
const PAGE_SIZE: usize = 1000;
const HEADERS: [(&str, &str); 2] = [("etag", "\"0\""), ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestCounts {
    pub put_count: u64,
    pub list_count: u64,
    pub get_count: u64,
    pub written_bytes: u64,
    pub read_bytes: u64,
}

#[derive(Clone, Default)]
pub struct Faults {
    /// Every request waits this long.
    pub latency: Duration,
    /// The share of writes that get status 504, and are applied up to `max_write_delay` later.
    pub late_write_share: f64,
    /// The share of writes that are applied at once, and again up to `max_write_delay` later.
    pub repeated_write_share: f64,
    pub max_write_delay: Duration,
    /// The share of writes that are acknowledged and never applied.
    pub lost_write_share: f64,
    /// Limits each upload.
    pub upload_bytes_per_s: Option<u64>,
    pub refuses_writes: bool,
    pub refuses_listings: bool,
    /// Writes without a checksum get status 400, as in a bucket with Object Lock.
    pub requires_checksums: bool,
    /// Objects whose names contain this text are listed but cannot be read, as in Glacier.
    pub offline_name_part: Option<String>,
    /// This many further requests for parts of snapshots get status 503.
    pub failing_part_request_count: u64,
}

pub struct StoreState {
    pub objects: BTreeMap<String, Bytes>,
    pub faults: Faults,
    /// The only access key that it accepts.
    pub access_key: String,
    pub counts: RequestCounts,
    /// The names that were written with different contents.
    pub conflicting_names: BTreeSet<String>,
    digests: BTreeMap<String, mojave_crypto::Digest>,
    rng: StdRng,
}

#[derive(Clone)]
struct SharedState(Arc<Mutex<StoreState>>);

impl SharedState {
    fn lock(&self) -> MutexGuard<'_, StoreState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct TestStore {
    state: SharedState,
    endpoint: String,
    _runtime: tokio::runtime::Runtime,
}

impl TestStore {
    pub fn start() -> std::io::Result<Self> {
        let (objects, faults, counts, conflicting_names, digests) = Default::default();
        let (access_key, rng) = ("test".to_owned(), StdRng::seed_from_u64(0));
        let state = StoreState { objects, faults, access_key, counts, conflicting_names, digests, rng };
        let state = SharedState(Arc::new(Mutex::new(state)));
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
        let endpoint = format!("http://{}", listener.local_addr()?);
        let router = axum::Router::new().fallback(handle_request).layer(DefaultBodyLimit::disable());
        runtime.spawn(axum::serve(listener, router.with_state(state.clone())).into_future());
        Ok(Self { state, endpoint, _runtime: runtime })
    }

    pub fn lock(&self) -> MutexGuard<'_, StoreState> {
        self.state.lock()
    }

    /// Returns the environment for a client. Its keys are explicit, so that it never asks for a machine's role.
    pub fn list_variables(&self) -> Vec<(&'static str, String)> {
        vec![
            ("MOJAVE_ARCHIVE", TEST_LOCATION.into()),
            ("AWS_ENDPOINT", self.endpoint.clone()),
            ("AWS_ENDPOINT_URL_S3", self.endpoint.clone()),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_ACCESS_KEY_ID", "test".into()),
            ("AWS_SECRET_ACCESS_KEY", "test-secret".into()),
            ("NO_PROXY", "127.0.0.0/8".into()),
        ]
    }

    pub fn open_archive(&self, network: Arc<Network>) -> anyhow::Result<Archive> {
        let variables = self.list_variables().into_iter().map(|(name, value)| (name.to_owned(), value));
        Archive::open_with_variables(
            &TEST_LOCATION.parse::<ArchiveLocation>()?,
            network,
            &variables.collect(),
        )
    }
}

/// Stores consecutive `blocks` of one shard as an archiver with the test operator's key does.
pub fn store_blocks(archive: &Archive, blocks: &[CertifiedBlock]) -> anyhow::Result<()> {
    let Some(header) = blocks.first().map(|block| &block.certificate.header) else { return Ok(()) };
    let credential = ClientCredential { secret_key: derive_key("operator"), signed: None };
    let encoded_blocks: Vec<_> = blocks.iter().map(encode).collect();
    let count = archive.get_segments(header.shard).count_fitting_blocks(header.height, &encoded_blocks);
    archive.get_segments(header.shard).store_segment(&credential, header.height, &encoded_blocks[..count])?;
    store_blocks(archive, &blocks[count..])
}

fn write_object(shared: &SharedState, name: String, bytes: Bytes) -> Response {
    let state = &mut *shared.lock();
    let digest = mojave_crypto::hash_bulk(&bytes);
    if *state.digests.entry(name.clone()).or_insert(digest) != digest {
        state.conflicting_names.insert(name.clone());
    }
    let StoreState { faults, rng, objects, .. } = state;
    // The archiver's probe would reject such a store, but one may also start to fail later.
    let [is_late, is_repeated, is_lost] =
        [faults.late_write_share, faults.repeated_write_share, faults.lost_write_share]
            .map(|share| !bytes.is_empty() && rng.random_bool(share));
    if is_late || is_repeated {
        let (shared, delay) = (shared.clone(), faults.max_write_delay.mul_f64(rng.random()));
        let (name, bytes) = (name.clone(), bytes.clone());
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            shared.lock().objects.insert(name, bytes);
        });
    }
    if is_late {
        return StatusCode::GATEWAY_TIMEOUT.into_response();
    }
    if !is_lost {
        objects.insert(name, bytes);
    }
    HEADERS.into_response()
}

fn list_objects(state: &StoreState, parameters: &BTreeMap<String, String>) -> Response {
    let get_parameter = |name: &str| parameters.get(name).map_or("", String::as_str);
    let (prefix, token) = (get_parameter("prefix"), get_parameter("continuation-token"));
    let mut items = BTreeMap::new();
    for (name, bytes) in
        state.objects.range(prefix.to_owned()..).take_while(|(name, _)| name.starts_with(prefix))
    {
        match name[prefix.len()..].find('/').filter(|_| parameters.contains_key("delimiter")) {
            Some(offset) => items.insert(&name[..=prefix.len() + offset], None),
            None => items.insert(name, Some(bytes.len())),
        };
    }
    let mut items = items.range(token..);
    let format_item = |(name, size): (&&str, &Option<usize>)| match size {
        None => format!("<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"),
        Some(size) => format!(
            "<Contents><Key>{name}</Key><Size>{size}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        ),
    };
    let mut lines: Vec<_> = items.by_ref().take(PAGE_SIZE).map(format_item).collect();
    lines.sort();
    lines.extend(
        items.next().map(|(name, _)| format!("<NextContinuationToken>{name}</NextContinuationToken>")),
    );
    format!("<ListBucketResult>{}</ListBucketResult>", lines.concat()).into_response()
}

async fn handle_request(
    State(shared): State<SharedState>,
    Query(parameters): Query<BTreeMap<String, String>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let (is_write, is_listing) = (method == Method::PUT, parameters.contains_key("list-type"));
    let faults = shared.lock().faults.clone();
    let upload_s = faults.upload_bytes_per_s.map_or(0.0, |rate| body.len() as f64 / rate as f64);
    tokio::time::sleep(faults.latency + Duration::from_secs_f64(upload_s)).await;
    let name = uri.path().trim_start_matches("/bucket/").to_owned();
    let mut state = shared.lock();
    let counts = &mut state.counts;
    counts.put_count += u64::from(is_write);
    counts.list_count += u64::from(is_listing);
    counts.get_count += u64::from(!is_write && !is_listing);
    counts.written_bytes += body.len() as u64;
    let authorization =
        headers.get("authorization").and_then(|value| value.to_str().ok()).unwrap_or_default();
    if !authorization.contains(&format!("Credential={}/", state.access_key))
        || is_write && faults.refuses_writes
        || is_listing && faults.refuses_listings
    {
        return StatusCode::FORBIDDEN.into_response();
    }
    if name.contains("/parts/") && state.faults.failing_part_request_count > 0 {
        state.faults.failing_part_request_count -= 1;
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    }
    if is_write {
        if faults.requires_checksums && !headers.keys().any(|key| key.as_str().starts_with("x-amz-checksum-"))
        {
            return StatusCode::BAD_REQUEST.into_response();
        }
        drop(state);
        return write_object(&shared, name, body);
    }
    if is_listing {
        return list_objects(&state, &parameters);
    }
    let Some(bytes) = state.objects.get(&name).cloned() else { return StatusCode::NOT_FOUND.into_response() };
    if faults.offline_name_part.is_some_and(|part| name.contains(&part)) {
        return (StatusCode::FORBIDDEN, "<Error><Code>InvalidObjectState</Code></Error>").into_response();
    }
    state.counts.read_bytes += bytes.len() as u64;
    (HEADERS, bytes).into_response()
}
