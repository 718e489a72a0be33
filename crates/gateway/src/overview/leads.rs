//! Certificates of the shards whose ledger time is ahead of the wall clock, by which the SDKs date their request ids.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use mojave_client::{Client, LedgerLead};
use mojave_types::{Certificate, Query};
use tokio::runtime::Handle;

use super::probe::SAMPLE_INTERVAL;

/// A shard that is down delays the leads of the others by this time.
const INHERITED_TIMES_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct CertifiedLead {
    pub lead: LedgerLead,
    pub certificate: Certificate,
}

#[derive(Clone, Default)]
pub struct Leads(Arc<Mutex<Vec<CertifiedLead>>>);

impl Leads {
    /// Follows the ledger times that `client` reads, until `runtime` stops.
    pub fn start(runtime: &Handle, client: Client) -> Self {
        let leads = Self::default();
        let updated = leads.clone();
        runtime.spawn(async move {
            loop {
                updated.update_certificates(&client).await;
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        });
        leads
    }

    pub fn list_certified(&self) -> Vec<CertifiedLead> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// A ledger time that is ahead stands still, so one certificate serves until the wall clock has caught up.
    async fn update_certificates(&self, client: &Client) {
        let wall_time_ms =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let tolerance_ms = client.network().genesis.parameters.max_id_lead_ms;
        if !client.id_clock().list_leads(wall_time_ms + tolerance_ms).is_empty() {
            // Buckets may have carried that time to other shards. The id clock observes the answers.
            let reads =
                client.network().shards().map(|shard| client.read_shard(shard, Query::INHERITED_TIMES));
            _ = tokio::time::timeout(INHERITED_TIMES_TIMEOUT, futures_util::future::join_all(reads)).await;
        }
        let (previous, mut current) = (self.list_certified(), Vec::new());
        for lead in client.id_clock().list_leads(wall_time_ms + tolerance_ms) {
            let known = previous.iter().chain(&current).map(|known: &CertifiedLead| &known.certificate).find(
                |Certificate { header, .. }| {
                    header.shard == lead.shard && header.ledger_time_ms + tolerance_ms >= lead.ledger_time_ms
                },
            );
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
