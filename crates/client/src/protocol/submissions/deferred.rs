//! The calls that wait because too many others with their request key are being sent.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{Micros, RequestKey, SignedRequest};

use crate::event::CallId;

type IndexEntry = (RequestKey, [u8; 64], CallId);

pub struct DeferredCall {
    pub call: CallId,
    pub request: SignedRequest,
    pub started_at: Micros,
}

#[derive(Default)]
pub struct DeferredCalls {
    /// Start times ascend with the id.
    calls: BTreeMap<CallId, DeferredCall>,
    by_key_and_signature: BTreeSet<IndexEntry>,
}

fn build_index_entry(request: &SignedRequest, call: CallId) -> IndexEntry {
    (request.request.key, request.signature.0, call)
}

impl DeferredCalls {
    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn get_oldest(&self) -> Option<&DeferredCall> {
        self.calls.values().next()
    }

    pub fn insert(&mut self, deferred: DeferredCall) {
        self.by_key_and_signature.insert(build_index_entry(&deferred.request, deferred.call));
        self.calls.insert(deferred.call, deferred);
    }

    pub fn remove(&mut self, call: CallId) -> Option<DeferredCall> {
        let deferred = self.calls.remove(&call)?;
        self.by_key_and_signature.remove(&build_index_entry(&deferred.request, call));
        Some(deferred)
    }

    pub fn pop_with_key(&mut self, key: RequestKey) -> Option<DeferredCall> {
        let first = self.by_key_and_signature.range((key, [0; 64], CallId(0))..).next();
        self.remove(first.filter(|entry| entry.0 == key)?.2)
    }

    /// Removes the calls that submit exactly `request`.
    pub fn remove_copies(&mut self, request: &SignedRequest) -> Vec<CallId> {
        let range = build_index_entry(request, CallId(0))..=build_index_entry(request, CallId(u64::MAX));
        let is_copy = |entry: &IndexEntry| self.calls[&entry.2].request == *request;
        let calls: Vec<_> =
            self.by_key_and_signature.extract_if(range, is_copy).map(|entry| entry.2).collect();
        calls.iter().for_each(|call| _ = self.calls.remove(call));
        calls
    }
}
