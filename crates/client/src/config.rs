//! The limits and timeouts of a client.

use mojave_types::{ClientCredential, Micros};

use crate::CertificateCache;

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The most unfinished calls of all kinds.
    pub max_in_flight: usize,
    /// How long after an overload the waiting submissions may take the whole shard. A backlog that is left
    /// then yields to new ones. With `Micros::MAX` it never yields, and no call is refused because it is full. See
    /// `docs/flow-control.md`.
    pub backlog_drain_time: Micros,
    /// The time after which a call fails with an unknown outcome.
    pub timeout: Micros,
    /// Whether `timeout` is multiplied by the measured round trip in seconds, where that is above 1 s.
    pub scales_timeout: bool,
    /// The time after which a silent validator is replaced, until latency has been measured.
    pub initial_retry_timeout: Micros,
    /// The least time by which an answer may be later than usual before it is considered lost.
    pub min_retry_timeout: Micros,
    /// Whether a second validator watches the last hop of each request. It keeps lost replies and silent validators out
    /// of the tail latency, for one more watch and proof per request. See `journal/decisions/client-retries.md`.
    pub sends_backup_watches: bool,
    /// Whether each connection reports the wall clock, which confirms a validator's after a long stop. Turn it off in an
    /// unattended service on the hosts of validators, which would confirm their wrong clocks too.
    pub reports_clock: bool,
    /// Clones of one configuration share this cache.
    pub certificates: CertificateCache,
    /// A real network requires one. There, `None` stands for the file that `MOJAVE_CREDENTIAL` names.
    pub credential: Option<ClientCredential>,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            max_in_flight: 1_000_000,
            backlog_drain_time: 2_000_000,
            timeout: 60_000_000,
            scales_timeout: true,
            initial_retry_timeout: 1_000_000,
            min_retry_timeout: 50_000,
            sends_backup_watches: true,
            reports_clock: true,
            certificates: CertificateCache::default(),
            credential: None,
        }
    }
}
