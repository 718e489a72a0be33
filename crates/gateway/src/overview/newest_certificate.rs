//! A recent certificate, which proves to an SDK that its device's clock is slow.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use mojave_client::Client;
use mojave_types::Certificate;
use tokio::runtime::Handle;

use super::sample::Sampler;

const UPDATE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct NewestCertificate(Arc<Mutex<Option<Certificate>>>);

impl NewestCertificate {
    /// Follows the headers of `sampler`, until `runtime` stops.
    pub fn start(runtime: &Handle, client: Client, sampler: Arc<Sampler>) -> Self {
        let newest = Self::default();
        runtime.spawn(newest.clone().follow_headers(client, sampler));
        newest
    }

    pub fn get(&self) -> Option<Certificate> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    async fn follow_headers(self, client: Client, sampler: Arc<Sampler>) {
        loop {
            let known_time_ms = self.get().map_or(0, |certificate| certificate.header.ledger_time_ms);
            let headers = sampler.take_sample().await.shards.into_iter().filter_map(|shard| shard.header);
            let newer_headers =
                headers.filter(|header| header.height.0 > 0 && header.ledger_time_ms > known_time_ms);
            if let Some(header) = newer_headers.max_by_key(|header| header.ledger_time_ms)
                && let Ok(mut blocks) = client.get_blocks(header.shard, header.height).await
                && let Some(block) = blocks.pop()
            {
                *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(block.certificate);
            }
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    }
}
