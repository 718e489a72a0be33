//! Certificates of the shards whose ledger time is ahead of the wall clock, by which the SDKs date their request ids.

use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mojave_client::{Client, LedgerLead};
use mojave_types::{Answer, Certificate, Query};
use tokio::runtime::Handle;

use super::probe::SAMPLE_INTERVAL;
use super::sample::Sampler;

/// A shard that is down delays the leads of the others by this time, or by the timeout of a read if that is longer.
const MIN_INHERITED_TIMES_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct CertifiedLead {
    pub lead: LedgerLead,
    pub certificate: Certificate,
}

#[derive(Clone, Default)]
pub struct Leads(Arc<Mutex<Vec<CertifiedLead>>>);

impl Leads {
    /// Follows the ledger times that `client` reads, until `runtime` stops.
    pub fn start(runtime: &Handle, client: Client, sampler: Arc<Sampler>) -> Self {
        let leads = Self::default();
        let updated = leads.clone();
        runtime.spawn(async move {
            loop {
                let timeout = MIN_INHERITED_TIMES_TIMEOUT.max(sampler.get_read_timeout());
                updated.read_inherited_times(&client, timeout).await;
                updated.update_certificates(&client, None).await;
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        });
        leads
    }

    pub fn list_certified(&self) -> Vec<CertifiedLead> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Buckets may have carried a time to other shards, which also have a certificate for it. The id clock observes the answers.
    async fn read_inherited_times(&self, client: &Client, timeout: Duration) {
        let reads = client.network().shards().map(|shard| client.read_shard(shard, Query::INHERITED_TIMES));
        let mut results = pin!(FuturesUnordered::from_iter(reads).take_until(tokio::time::sleep(timeout)));
        while let Some(result) = results.next().await {
            if let Ok(Answer::InheritedTimes { certificate: Some(certificate), .. }) =
                result.map(|read| read.answer)
            {
                self.update_certificates(client, Some(&certificate)).await;
            }
        }
    }

    /// A ledger time that is ahead stands still, so one certificate serves until the wall clock has caught up.
    async fn update_certificates(&self, client: &Client, received: Option<&Certificate>) {
        let wall_time_ms =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let tolerance_ms = client.network().genesis.parameters.max_id_lead_ms;
        let (previous, mut current) = (self.list_certified(), Vec::new());
        for lead in client.id_clock().list_leads(wall_time_ms + tolerance_ms) {
            let certificates =
                previous.iter().chain(&current).map(|known: &CertifiedLead| &known.certificate);
            let known = certificates.chain(received).find(|Certificate { header, .. }| {
                header.ledger_time_ms + tolerance_ms >= lead.ledger_time_ms
            });
            let certificate = match known {
                Some(certificate) => Some(certificate.clone()),
                None => {
                    let blocks = client.get_blocks(lead.shard, lead.height).await.unwrap_or_default();
                    blocks.into_iter().next().map(|block| block.certificate)
                }
            };
            current.extend(certificate.map(|certificate| CertifiedLead { lead, certificate }));
        }
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = current;
    }
}
