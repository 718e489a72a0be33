//! Passes the verified chunks of an incoming bucket on to the committee, before the bucket is complete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use mojave_types::{Micros, MoveId, MoveTask, ValidatorId};

use super::cache::{CacheKey, ChunkCache};
use super::uploader::{ChunkOrigin, ChunkRequest, Uploader};
use crate::config::compute_deadline;
use crate::message::{MAX_OPEN_REQUEST_COUNT, Message, Subject};
use crate::output::Outbox;

#[derive(Default)]
pub struct Relay {
    /// The moves that this validator stages.
    listed_ids: BTreeSet<MoveId>,
    cache: ChunkCache,
    /// For each member, the chunks that it has asked for and this validator lacks, with the time of the request.
    waiting: BTreeMap<ValidatorId, BTreeMap<(MoveId, u32), Micros>>,
}

fn create_cache_key(id: MoveId, index: u32) -> CacheKey {
    (id, index.to_be_bytes().to_vec())
}

impl Relay {
    pub fn set_tasks(&mut self, tasks: &[MoveTask]) {
        let get_id = |task: &MoveTask| if let MoveTask::Stage { id, .. } = task { Some(*id) } else { None };
        self.listed_ids = tasks.iter().filter_map(get_id).collect();
        self.cache.retain_moves(|id| self.listed_ids.contains(&id));
    }

    pub fn is_listed(&self, id: MoveId) -> bool {
        self.listed_ids.contains(&id)
    }

    pub fn find_chunk(&self, id: MoveId, index: u32) -> Option<ChunkOrigin> {
        self.cache.get_slot(&create_cache_key(id, index)).map(ChunkOrigin::Relayed)
    }

    pub fn add_request(&mut self, from: ValidatorId, id: MoveId, index: u32, now: Micros) {
        let requests = self.waiting.entry(from).or_default();
        if requests.len() < MAX_OPEN_REQUEST_COUNT {
            requests.entry((id, index)).or_insert(now);
        }
    }

    /// Keeps a chunk, and gives `uploader` the requests that waited for it.
    pub fn insert_chunk(&mut self, id: MoveId, index: u32, bytes: Vec<u8>, uploader: &mut Uploader) {
        let size_bytes = bytes.len();
        let slot = Arc::new(OnceLock::from(Some(bytes)));
        for (peer, requests) in &mut self.waiting {
            if let Some(received_at) = requests.remove(&(id, index)) {
                let request = ChunkRequest { origin: ChunkOrigin::Relayed(slot.clone()), received_at };
                uploader.add_request(*peer, Subject::Move(id), index, request);
            }
        }
        self.cache.insert_slot(create_cache_key(id, index), slot, size_bytes);
    }

    /// Refuses each request after `max_wait`, so that its sender can tell a slow source from a silent relay.
    pub fn poll(&mut self, max_wait: Micros, now: Micros, outbox: &mut Outbox) {
        for (peer, requests) in &mut self.waiting {
            requests.retain(|&(id, index), received_at| {
                let is_overdue = outbox.poll_timer(compute_deadline(*received_at, max_wait, 0), now);
                if is_overdue {
                    outbox
                        .send(*peer, Message::Unavailable { subject: Subject::Move(id), index: Some(index) });
                }
                !is_overdue
            });
        }
    }
}
