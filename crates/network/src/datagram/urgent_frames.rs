//! The urgent frames that validators have sent on their paths, until a turn delivers them within its read limit.

use std::collections::VecDeque;

use foldhash::HashMap;
use mojave_types::ValidatorId;

use crate::event::{Event, Handler, Peer};
use crate::framing::decode_frames;

/// Per validator. Further frames are lost, as in a full socket.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// What the frames of one block count besides their bytes.
const BLOCK_OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
struct Backlog {
    /// The encoded frames of each block.
    blocks: VecDeque<Vec<u8>>,
    size_bytes: usize,
}

#[derive(Default)]
pub(crate) struct UrgentFrames {
    backlogs: HashMap<ValidatorId, Backlog>,
    /// Those whose backlog is not empty.
    senders: Vec<ValidatorId>,
}

impl UrgentFrames {
    pub fn is_empty(&self) -> bool {
        self.senders.is_empty()
    }

    pub(super) fn push_frames(&mut self, from: ValidatorId, frames: &[u8]) {
        if frames.is_empty() {
            return;
        }
        let backlog = self.backlogs.entry(from).or_default();
        self.senders.extend(backlog.blocks.is_empty().then_some(from));
        if backlog.size_bytes < MAX_QUEUED_BYTES {
            backlog.size_bytes += frames.len() + BLOCK_OVERHEAD_BYTES;
            backlog.blocks.push_back(frames.to_vec());
        }
    }

    /// Delivers the frames of whole blocks, until each validator has had `max_bytes`.
    pub fn deliver_frames(&mut self, max_bytes: usize, handle: &mut Handler<'_>) {
        self.senders.retain(|sender| {
            let Some(backlog) = self.backlogs.get_mut(sender) else { return false };
            let (from, remaining_bytes) =
                (Peer::Validator(*sender), backlog.size_bytes.saturating_sub(max_bytes.max(1)));
            while backlog.size_bytes > remaining_bytes
                && let Some(frames) = backlog.blocks.pop_front()
            {
                backlog.size_bytes -= frames.len() + BLOCK_OVERHEAD_BYTES;
                // The rest of a malformed block is dropped.
                decode_frames(&frames, u16::MAX.into(), &mut |bytes: &[u8]| {
                    handle(Event::Frame { from, bytes })
                })
                .ok();
            }
            !backlog.blocks.is_empty()
        });
    }
}
