//! Fetches the path of a block among the headers that the newest restore has kept, from each validator in turn.
//!
//! The validators of a retired shard may have stopped, so the other shards are asked for its blocks too. They share the archive.

use std::collections::BTreeMap;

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
    /// By the shard of the validators.
    attempts: BTreeMap<ShardId, Attempts>,
    request_count: usize,
    due_at: Micros,
}

#[derive(Default)]
struct Attempts {
    asked: ValidatorSet,
    /// The validators that have answered without a valid path.
    failed: ValidatorSet,
}

impl HeaderPathCall {
    pub fn start(call: CallId, shard: ShardId, height: Height, context: &mut Context) -> Self {
        let mut started =
            Self { call, shard, height, attempts: BTreeMap::new(), request_count: 0, due_at: 0 };
        started.handle_timer(context);
        started
    }

    /// Returns the shard to ask next. A retired one comes last in each round.
    fn choose_source(&self, context: &Context) -> ShardId {
        let retired_shards = &context.network.get_known_governance().retired_shards;
        if !retired_shards.contains_key(&self.shard) {
            return self.shard;
        }
        let live_shards = context.network.shards().filter(|shard| !retired_shards.contains_key(shard));
        let sources = Vec::from_iter(live_shards.chain([self.shard]));
        sources[self.request_count % sources.len()]
    }

    /// Asks the next validator, if that is due.
    pub fn handle_timer(&mut self, context: &mut Context) {
        if context.now < self.due_at {
            return;
        }
        let (Self { call, shard, height, .. }, source) = (&*self, self.choose_source(context));
        let request = match source == *shard {
            true => ArchiveRequest::GetHeaderPath { id: call.0, height: *height },
            false => ArchiveRequest::GetRetiredHeaderPath { id: call.0, shard: *shard, height: *height },
        };
        let Attempts { asked, failed } = self.attempts.entry(source).or_default();
        if *asked == context.network.committee_size.members() {
            *asked = *failed;
        }
        let state = &mut context.shards[source.index()];
        let index = state.read_health.choose(state.eligible, *asked).unwrap_or_default();
        asked.insert(index);
        context.send(ValidatorId { shard: source, index }, &ClientMessage::Archive(request));
        self.request_count += 1;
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
        let failed = &mut self.attempts.get_mut(&from.shard)?.failed;
        if failed.insert(from.index) {
            if failed.len() >= context.network.committee_size.quorum() {
                return Some(Err(ClientError::HeaderPathUnavailable { shard, height }));
            }
            self.due_at = 0;
            self.handle_timer(context);
        }
        None
    }
}
