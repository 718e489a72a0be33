//! Where recent blocks prove sealed records again. A repeated resend is answered from there, and orders no witness.

use std::collections::BTreeMap;

use mojave_execution::SealedLookup;
use mojave_types::{Height, RequestKey, ServerMessage};

use crate::chain::Chain;

/// Per request, the height and the index of a final entry.
#[derive(Default)]
pub(crate) struct RecentReplays(BTreeMap<RequestKey, (Height, u32)>);

impl RecentReplays {
    /// Must be called after each block that `chain` has appended.
    pub fn index_newest_block(&mut self, chain: &Chain, sealed: &SealedLookup<'_>) {
        self.0.retain(|_, (height, _)| chain.get_recent(*height).is_some());
        let height = chain.get_height();
        let Some(block) = chain.get_recent(height) else { return };
        for index in 0..block.entries.len() {
            let flags = block.entries.get_flags(index);
            if flags.is_replay
                && flags.is_outcome
                && let key = block.entries.get_key(index)
                && sealed.is_sealed(key.account.bucket(), key)
            {
                self.0.insert(key, (height, index as u32));
            }
        }
    }

    pub fn prove_outcome(&self, key: RequestKey, chain: &Chain) -> Option<ServerMessage> {
        let &(height, index) = self.0.get(&key)?;
        Some(chain.get_recent(height)?.prove_entries(vec![index]))
    }
}
