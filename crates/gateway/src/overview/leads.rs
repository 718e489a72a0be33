//! Certificates of the shards whose ledger time is ahead of the wall clock, by which the SDKs date their request ids.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use mojave_client::{Client, LedgerLead};
use mojave_types::{Answer, BucketId, Certificate, Query, ShardId};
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
        for shard in client.network().live_shards() {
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
        let tolerance_ms = client.network().get_known_governance().settings.parameters.max_id_lead_ms;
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
                current.extend(select_buckets(&published, &lead.buckets));
                uncertified.push(lead);
            }
        }
        *published = current;
        uncertified
    }
}

/// Returns the parts of `leads` that cover `buckets`.
fn select_buckets(leads: &[CertifiedLead], buckets: &[BucketId]) -> Vec<CertifiedLead> {
    let (buckets, mut leads) = (BTreeSet::from_iter(buckets), leads.to_vec());
    leads.retain_mut(|CertifiedLead { lead, .. }| {
        lead.buckets.retain(|bucket| buckets.contains(bucket));
        !lead.buckets.is_empty()
    });
    leads
}

#[cfg(test)]
mod tests {
    use mojave_types::testing::{build_genesis, certify_header};
    use mojave_types::{Height, Network};

    use super::*;

    #[test]
    fn bucket_keeps_its_lead_until_a_later_time_has_a_certificate() {
        let certificate = certify_header(&Network::new(build_genesis(1, 4)).unwrap(), Default::default());
        let buckets = vec![BucketId(0), BucketId(1)];
        let lead = LedgerLead { shard: ShardId(0), height: Height(1), ledger_time_ms: 7, buckets };
        let leads = [CertifiedLead { lead, certificate }];
        let list_selected = |index| {
            Vec::from_iter(
                select_buckets(&leads, &[BucketId(index)]).into_iter().map(|known| known.lead.buckets),
            )
        };
        assert_eq!([1, 2].map(list_selected), [vec![vec![BucketId(1)]], vec![]]);
    }
}
