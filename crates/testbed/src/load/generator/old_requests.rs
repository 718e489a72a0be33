//! A uniform sample of the requests that a thread has sent, from which it draws old resends.

use mojave_checker::RequestTag;
use mojave_types::SignedRequest;
use rand::{Rng, RngExt};

const MAX_SAMPLED_REQUESTS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct RequestReservoir {
    requests: Vec<(SignedRequest, RequestTag)>,
    offered_count: usize,
}

impl RequestReservoir {
    pub fn offer_request(&mut self, request: &SignedRequest, tag: RequestTag, rng: &mut impl Rng) {
        self.offered_count += 1;
        if self.requests.len() < MAX_SAMPLED_REQUESTS {
            self.requests.push((request.clone(), tag));
        } else if let Some(sampled) = self.requests.get_mut(rng.random_range(0..self.offered_count)) {
            *sampled = (request.clone(), tag);
        }
    }

    pub fn draw_request(&self, rng: &mut impl Rng) -> Option<(SignedRequest, RequestTag)> {
        rand::seq::IndexedRandom::choose(self.requests.as_slice(), rng).cloned()
    }
}
