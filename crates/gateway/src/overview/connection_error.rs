//! The connection error that explains why a whole shard is silent.

use mojave_types::Network;
use tokio::time::Instant;

use super::sample::Sample;

/// The client's newest error, which it keeps after the failure has ended, and when that was first seen.
#[derive(Default)]
pub struct ConnectionError(Option<(String, Instant)>);

impl ConnectionError {
    /// Returns `newest` if it is about a validator of a silent shard that has not answered since.
    pub fn select_current(
        &mut self,
        newest: Option<String>,
        network: &Network,
        sample: &Sample,
    ) -> Option<String> {
        let text = newest?;
        self.0.take_if(|(previous, _)| *previous != text);
        let (_, seen_at) = self.0.get_or_insert_with(|| (text.clone(), Instant::now()));
        let Some(id) = network.validators().find(|id| text.starts_with(&format!("validator {id} "))) else {
            return Some(text);
        };
        let shard = &sample.shards[id.shard.index()];
        // A retired shard has no answer times, and its silence is expected.
        let has_answered = *shard.answer_times.get(id.index.index())? > Some(*seen_at);
        (!has_answered && shard.list_statuses().next().is_none()).then_some(text)
    }
}
