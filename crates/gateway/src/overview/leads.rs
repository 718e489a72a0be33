//! Certificates of the shards whose ledger time is ahead of the wall clock, by which the SDKs date their request ids.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use mojave_client::{Client, LedgerLead};
use mojave_types::{Answer, Certificate, Query, ShardId};
use tokio::runtime::Handle;

use super::probe::SAMPLE_INTERVAL;
use super::sample::Sampler;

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
        for shard in client.network().shards() {
            runtime.spawn(leads.clone().follow_shard(client.clone(), sampler.clone(), shard));
        }
        leads
    }

    pub fn list_certified(&self) -> Vec<CertifiedLead> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// It calls only `shard`, so a slow or stopped shard delays no other shard's leads.
    async fn follow_shard(self, client: Client, sampler: Arc<Sampler>, shard: ShardId) {
        loop {
            // Buckets may have carried a time to `shard`, which has a certificate for it. The id clock observes the answer.
            let timeout = MIN_INHERITED_TIMES_TIMEOUT.max(sampler.get_read_timeout(shard));
            let result =
                tokio::time::timeout(timeout, client.read_shard(shard, Query::INHERITED_TIMES)).await;
            let certificate = match result.ok().and_then(Result::ok).map(|read| read.answer) {
                Some(Answer::InheritedTimes { certificate, .. }) => certificate,
                _ => None,
            };
            let uncertified = self.update_certificates(&client, certificate.as_deref());
            // All leads of one shard name the same block.
            if let Some(lead) = uncertified.iter().find(|lead| lead.shard == shard) {
                let blocks = client.get_blocks(shard, lead.height).await.unwrap_or_default();
                self.update_certificates(&client, blocks.first().map(|block| &block.certificate));
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Publishes the id clock's leads that have a certificate, and returns the others.
    ///
    /// A ledger time that is ahead stands still, so one certificate serves until the wall clock has caught up.
    fn update_certificates(&self, client: &Client, received: Option<&Certificate>) -> Vec<LedgerLead> {
        let wall_time_ms =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let tolerance_ms = client.network().genesis.parameters.max_id_lead_ms;
        let mut published = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut current, mut uncertified) = (Vec::new(), Vec::new());
        for lead in client.id_clock().list_leads(wall_time_ms + tolerance_ms) {
            let certificates = published.iter().map(|known| &known.certificate);
            let known = certificates.chain(received).find(|Certificate { header, .. }| {
                header.ledger_time_ms + tolerance_ms >= lead.ledger_time_ms
            });
            if let Some(certificate) = known.cloned() {
                current.push(CertifiedLead { lead, certificate });
            } else {
                // The buckets keep their previous lead until the certificate arrives.
                let previous = published.iter().find(|known| known.lead.buckets == lead.buckets);
                current.extend(previous.cloned());
                uncertified.push(lead);
            }
        }
        *published = current;
        uncertified
    }
}
