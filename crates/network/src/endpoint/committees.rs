//! Follows handovers: the key of a member that has left no longer connects, and its connections close.

use std::sync::Arc;

use mojave_types::{Lane, Network};

use super::Endpoint;
use crate::tls::TlsContext;

impl Endpoint {
    /// Takes the validators' keys and addresses from `network` from now on.
    pub fn set_network(&mut self, network: Arc<Network>) {
        self.links.network = network.clone();
        self.network = network;
        self.load_committees();
    }

    /// Acts on the handovers that the network has gained. Each poll does so first.
    pub fn follow_committees(&mut self) {
        let counts = self.network.shards().map(|shard| self.network.get_newest_term(shard).index);
        if !counts.eq(self.handover_counts.iter().copied()) {
            self.load_committees();
        }
    }

    fn load_committees(&mut self) {
        // Another thread may add a handover meanwhile, which the next poll must notice.
        self.handover_counts = self.network.count_handovers();
        let tls = TlsContext::new(&self.network, &self.identity, mojave_types::WIRE_VERSIONS)
            .expect("the same identity has made the first context");
        for validator in std::mem::replace(&mut self.tls, tls).list_replaced_validators(&self.tls) {
            for lane in [Lane::Control, Lane::Data, Lane::Bulk] {
                self.links.reset_link((validator, lane), &mut self.sessions);
            }
        }
        self.close_known_peers();
        self.release_closed_sessions();
    }
}
