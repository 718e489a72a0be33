//! Verifies the signatures of requests in batches, which costs a fraction of verifying each alone.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use mojave_crypto::BatchVerifier;
use mojave_types::{Network, SignedRequest};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// How long a request waits for those of other calls, if the previous one arrived within as long or shared
/// its batch.
const COLLECTION_DELAY: Duration = Duration::from_millis(2);
/// A larger batch is hardly cheaper per signature.
const MAX_COLLECTED_COUNT: usize = 128;

/// Returns [`SignedRequest::verify`] of each request.
pub fn verify_requests<'a>(
    network: &Network,
    requests: impl Iterator<Item = &'a SignedRequest>,
) -> Vec<bool> {
    let (mut batch, mut results) = (BatchVerifier::default(), Vec::new());
    for SignedRequest { request, public_key, signature } in requests {
        batch.push(public_key, &network.request_domain, request.compute_digest(), signature);
        results.push(request.operation.get_scan_token().is_none_or(|token| token.verify(network)));
    }
    batch.find_invalid(&mut rand::rng()).into_iter().for_each(|index| results[index] = false);
    results
}

type WaitingRequest = (SignedRequest, oneshot::Sender<bool>);

#[derive(Default)]
struct Collection {
    requests: Vec<WaitingRequest>,
    last_arrival_at: Option<Instant>,
    last_batch_size: usize,
}

/// Forms batches of the calls that have one request each.
pub struct SharedVerifier {
    network: Arc<Network>,
    collection: Mutex<Collection>,
}

impl SharedVerifier {
    pub fn new(network: Arc<Network>) -> Arc<Self> {
        Arc::new(Self { network, collection: Mutex::default() })
    }

    fn lock_collection(&self) -> MutexGuard<'_, Collection> {
        self.collection.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn verify_collected(&self) {
        let mut collection = self.lock_collection();
        let requests = std::mem::take(&mut collection.requests);
        collection.last_batch_size = requests.len();
        drop(collection);
        let results = verify_requests(&self.network, requests.iter().map(|(request, _)| request));
        requests.into_iter().zip(results).for_each(|((_, sender), is_valid)| _ = sender.send(is_valid));
    }

    pub async fn verify_request(self: &Arc<Self>, request: &SignedRequest) -> bool {
        let ((sender, receiver), now) = (oneshot::channel(), Instant::now());
        let (request_count, is_alone) = {
            let mut collection = self.lock_collection();
            collection.requests.push((request.clone(), sender));
            let is_late =
                collection.last_arrival_at.replace(now).is_none_or(|time| now > time + COLLECTION_DELAY);
            (collection.requests.len(), is_late && collection.last_batch_size <= 1)
        };
        if request_count >= MAX_COLLECTED_COUNT || is_alone {
            self.verify_collected();
        } else if request_count == 1 {
            // A task of its own, since this call may be cancelled.
            let verifier = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(COLLECTION_DELAY).await;
                verifier.verify_collected();
            });
        }
        receiver.await.expect("self holds the sender until it sends")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use mojave_types::testing::{build_genesis, derive_key};
    use mojave_types::{Operation, Request, RequestId, RequestKey};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_collected_request_gets_its_own_result() {
        let network = Arc::new(Network::new(build_genesis(1, 4)).unwrap());
        let expected: Vec<_> = (0..300).map(|index| index % 7 != 3).collect();
        let sign_request = |is_valid: &bool| {
            let key =
                RequestKey { account: network.genesis.registrar, id: RequestId::new(0, rand::random()) };
            let request =
                Request { key, expires_at_ms: None, reference: None, operation: Operation::FreezeAccount };
            let mut signed = request.sign(&network, &derive_key("registrar"));
            signed.request.expires_at_ms = (!is_valid).then_some(1);
            signed
        };
        let requests: Vec<_> = expected.iter().map(sign_request).collect();
        let verifier = SharedVerifier::new(network.clone());
        assert_eq!(join_all(requests.iter().map(|request| verifier.verify_request(request))).await, expected);
    }
}
