//! Collects the signatures by which a current committee tells the SDKs that the ledger has applied each addition.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use mojave_client::Client;
use mojave_crypto::Signature;
use mojave_types::{Approval, Network, ShardId, SignedProposal, ValidatorId};
use tokio::sync::Mutex;
use tokio::time::Instant;

/// Calls to `/v1/network` wait for an attempt until this long after its start.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
/// That route needs no token, so its callers must not decide how often validators sign.
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);

/// The additions, each with the signatures of 2f+1 members of one committee in place of its approvals.
struct SignedAdditions {
    shard: ShardId,
    term_index: u32,
    additions: Vec<SignedProposal>,
}

impl SignedAdditions {
    fn is_current(&self, network: &Network) -> bool {
        let governance = network.get_known_governance();
        self.additions.len() == governance.additions.len()
            && !governance.retired_shards.contains_key(&self.shard)
            && network.get_newest_term(self.shard).index == self.term_index
    }
}

#[derive(Clone)]
struct Attempt {
    starts_at: Instant,
    end: Shared<BoxFuture<'static, ()>>,
}

#[derive(Default)]
pub struct AppliedAdditions {
    signed: Arc<Mutex<Option<SignedAdditions>>>,
    attempt: Mutex<Option<Attempt>>,
}

impl AppliedAdditions {
    /// Asks the validators if a shard was added or the signers have handed over. If that fails, it returns the last result.
    pub async fn list_additions(&self, client: &Client) -> Vec<SignedProposal> {
        let network = client.network();
        if !network.get_known_governance().additions.is_empty()
            && !self.signed.lock().await.as_ref().is_some_and(|signed| signed.is_current(network))
        {
            let Attempt { starts_at, end } = self.join_attempt(client).await;
            _ = tokio::time::timeout_at(starts_at + WAIT_TIMEOUT, end).await;
        }
        self.signed.lock().await.as_ref().map_or(Vec::new(), |signed| signed.additions.clone())
    }

    /// Returns the running attempt, or starts the next. It outlives its callers, so it also ends on a slow link.
    async fn join_attempt(&self, client: &Client) -> Attempt {
        let mut attempt = self.attempt.lock().await;
        let starts_at = match &*attempt {
            Some(running) if running.end.peek().is_none() => return running.clone(),
            Some(ended) => Instant::now().max(ended.starts_at + MIN_ATTEMPT_INTERVAL),
            None => Instant::now(),
        };
        let (client, signed) = (client.clone(), self.signed.clone());
        let collect_signatures = async move {
            tokio::time::sleep_until(starts_at).await;
            if let Some(result) = collect_from_any_shard(&client).await {
                *signed.lock().await = Some(result);
            }
        };
        let end = collect_signatures.boxed().shared();
        tokio::spawn(end.clone());
        attempt.insert(Attempt { starts_at, end }).clone()
    }
}

/// Every shard applies each addition, and every SDK knows the shards of genesis. So any of those suffices.
async fn collect_from_any_shard(client: &Client) -> Option<SignedAdditions> {
    let (network, governance) = (client.network(), client.network().get_known_governance());
    let is_usable = |shard: &ShardId| !network.is_added_shard(*shard) && governance.accepts_buckets(*shard);
    let collect_additions = |shard| collect_from_shard(client, shard, &governance.additions);
    let mut results = FuturesUnordered::from_iter(network.shards().filter(is_usable).map(collect_additions));
    while let Some(result) = results.next().await {
        if result.is_some() {
            return result;
        }
    }
    None
}

async fn collect_from_shard(
    client: &Client,
    shard: ShardId,
    additions: &[SignedProposal],
) -> Option<SignedAdditions> {
    let network = client.network();
    let (term, domain) = (network.get_newest_term(shard), network.create_addition_domain());
    let digests = Vec::from_iter(additions.iter().map(|signed| signed.proposal.compute_digest()));
    let mut additions =
        Vec::from_iter(additions.iter().map(|signed| SignedProposal::new(signed.proposal.clone())));
    let request_signatures =
        |index| async move { (index, client.get_addition_signatures(ValidatorId { shard, index }).await) };
    let mut replies =
        FuturesUnordered::from_iter(network.committee_size.members().iter().map(request_signatures));
    while let Some((index, result)) = replies.next().await {
        let (key, signatures) =
            (term.committee.validators[index.index()].public_key, result.unwrap_or_default());
        let is_valid = |(digest, signature): (_, &Signature)| key.verify(&domain, digest, signature);
        if signatures.len() < digests.len() || !digests.iter().zip(&signatures).all(is_valid) {
            continue;
        }
        for (signed, signature) in additions.iter_mut().zip(signatures) {
            signed.approvals.push(Approval { key, signature });
        }
        if additions.first()?.approvals.len() == network.committee_size.quorum() {
            return Some(SignedAdditions { shard, term_index: term.index, additions });
        }
    }
    None
}
