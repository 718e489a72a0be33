//! Deliberate bugs, which show that the simulator's checks can fail.
//!
//! Without the `planted-bugs` feature there is no selector and every test of a bug is the constant `false`.
//! With it, only a call to `select_bug` on the same thread enables one: no flag, file or message does.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// f certified links support a vertex, instead of f+1.
    LowSupportThreshold,
    /// The fallback leader of round x comes from `coin(x+1)`, instead of `coin(x+2)`.
    EarlyFallbackCoin,
    /// Votes and proposals are sent before they are durable.
    VoteBeforeSync,
    /// A validator signs at once after a start, whatever happened to its disk.
    NoRecoveryFence,
    /// A block is signed tentatively once its leaders are certified, whatever the proposals of the next round link.
    TentativeBlockWithoutLinks,
    /// Only the first vertex that names a missing batch gets a request for it.
    OneRequestPerBatch,
}

#[cfg(any(test, feature = "planted-bugs"))]
thread_local! {
    static SELECTED_BUG: std::cell::Cell<Option<PlantedBug>> = const { std::cell::Cell::new(None) };
}

/// Selects the bug of every `Consensus` that runs on this thread.
#[cfg(any(test, feature = "planted-bugs"))]
pub fn select_bug(bug: Option<PlantedBug>) {
    SELECTED_BUG.set(bug);
}

impl PlantedBug {
    pub(crate) fn is_selected(self) -> bool {
        #[cfg(any(test, feature = "planted-bugs"))]
        return SELECTED_BUG.get() == Some(self);
        #[cfg(not(any(test, feature = "planted-bugs")))]
        false
    }
}
