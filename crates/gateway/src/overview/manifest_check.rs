//! Whether the validators run the restore in genesis.json. Another one of the same number, such as a drill, has another
//! manifest. Quorum reads succeed all the same, so only a certificate shows the difference.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use mojave_client::{Client, ClientError};
use mojave_types::{BlockHeader, Network};
use tokio::time::sleep;

use super::probe::SAMPLE_INTERVAL;
use super::sample::Sampler;

/// How often a pending check looks for invalid replies.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Pending,
    Match,
    Mismatch,
}

pub struct ManifestCheck(Mutex<Verdict>);

/// Fetches the block of `header`. Returns `None` if neither it nor the invalid replies of f+1 validators arrive.
async fn verify_block(client: &Client, header: &BlockHeader) -> Option<Verdict> {
    let previous_counts = client.get_invalid_reply_counts();
    let count_senders = || {
        let counts = client.get_invalid_reply_counts().into_iter();
        counts
            .filter(|(id, count)| id.shard == header.shard && previous_counts.get(id) != Some(count))
            .count()
    };
    let wait_for_invalid_replies = async {
        while count_senders() < client.network().committee_size.weak_quorum() {
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        result = client.get_blocks(header.shard, header.height) => {
            // Validators that keep no entries prove nothing, and must not keep a gateway out of service.
            matches!(result, Ok(_) | Err(ClientError::BlocksUnavailable { .. })).then_some(Verdict::Match)
        }
        () = wait_for_invalid_replies => Some(Verdict::Mismatch),
    }
}

impl ManifestCheck {
    pub fn new(network: &Network) -> Self {
        Self(Mutex::new(if Self::is_needed(network) { Verdict::Pending } else { Verdict::Match }))
    }

    pub fn is_needed(network: &Network) -> bool {
        network.genesis.restores.last().is_some_and(|restore| !restore.manifest.is_empty())
    }

    /// Checks one block of any shard, since each record covers the whole manifest. It does so at the start, and whenever no
    /// shard has answered, as during another restore.
    pub async fn follow_validators(&self, client: &Client, sampler: &Sampler) {
        let (generation, mut is_current) = (client.network().get_generation(), false);
        for attempt_index in 0.. {
            let headers = sampler.take_sample().await.shards.into_iter().filter_map(|shard| shard.header);
            let headers =
                Vec::from_iter(headers.filter(|header| header.epoch.get_generation() == generation));
            if headers.is_empty() {
                is_current = false;
            } else if !is_current
                && let Some(verdict) = verify_block(client, &headers[attempt_index % headers.len()]).await
            {
                *self.0.lock().unwrap_or_else(PoisonError::into_inner) = verdict;
                is_current = verdict == Verdict::Match;
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    pub fn find_problem(&self, network: &Network) -> Option<String> {
        let generation = network.get_generation();
        match *self.0.lock().unwrap_or_else(PoisonError::into_inner) {
            Verdict::Match => None,
            Verdict::Pending => Some(format!("no block of restore {generation} has been verified yet")),
            Verdict::Mismatch => Some(format!(
                "the validators run another restore {generation} than that in genesis.json; one of the two may be a drill"
            )),
        }
    }
}
