//! Fetches the path of a block among the headers that the newest restore has kept, from each validator in turn.

use mojave_types::archive::ArchiveRequest;
use mojave_types::{ClientMessage, HeaderPath, Height, Micros, ShardId, ValidatorId, ValidatorSet};

use super::context::Context;
use super::timers::Timer;
use crate::{CallId, ClientError};

/// The wait for one validator, which reads the archive. A later reply still counts.
const REPLY_TIMEOUT: Micros = 2_000_000;

pub struct HeaderPathCall {
    call: CallId,
    pub shard: ShardId,
    height: Height,
    asked: ValidatorSet,
    /// The validators that have answered without a valid path.
    failed: ValidatorSet,
    due_at: Micros,
}

impl HeaderPathCall {
    pub fn start(call: CallId, shard: ShardId, height: Height, context: &mut Context) -> Self {
        let (asked, failed) = Default::default();
        let mut started = Self { call, shard, height, asked, failed, due_at: 0 };
        started.handle_timer(context);
        started
    }

    /// Asks the next validator, if that is due.
    pub fn handle_timer(&mut self, context: &mut Context) {
        if context.now < self.due_at {
            return;
        }
        if self.asked == context.network.committee_size.members() {
            self.asked = self.failed;
        }
        let state = &mut context.shards[self.shard.index()];
        let index = state.read_health.choose(state.eligible, self.asked).unwrap_or_default();
        self.asked.insert(index);
        let request = ArchiveRequest::GetHeaderPath { id: self.call.0, height: self.height };
        context.send(ValidatorId { shard: self.shard, index }, &ClientMessage::Archive(request));
        self.due_at = context.add_to_now(REPLY_TIMEOUT);
        context.timers.schedule(self.due_at, Timer::HeaderPath(self.call));
    }

    /// Returns the result of the call, once it has one.
    pub fn handle_reply(
        &mut self,
        from: ValidatorId,
        path: Option<HeaderPath>,
        context: &mut Context,
    ) -> Option<Result<HeaderPath, ClientError>> {
        let Self { shard, height, .. } = *self;
        let tree = context.network.find_kept_headers(shard, height)?;
        if let Some(path) = path.filter(|path| path.height == height && tree.contains(path)) {
            return Some(Ok(path));
        }
        if from.shard == shard && self.failed.insert(from.index) {
            if self.failed.len() >= context.network.committee_size.quorum() {
                return Some(Err(ClientError::HeaderPathUnavailable { shard, height }));
            }
            self.due_at = 0;
            self.handle_timer(context);
        }
        None
    }
}
