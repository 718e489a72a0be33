//! Counts what happened in a run. A passing seed proves nothing about a path that it never took.

use std::collections::BTreeMap;
use std::fmt;

use mojave_crypto::{Digest, hash_parts};

macro_rules! define_counters {
    ($($(#[$comment:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Counter {
            $($(#[$comment])* $name,)*
        }

        impl Counter {
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

define_counters! {
    Events,
    Requests,
    Reads,
    Blocks,
    /// Buckets that were activated on a new owner.
    Moves,
    /// Moves to a shard that had owned the bucket before.
    ReturnMoves,
    AbortedMoves,
    RejectedPlans,
    /// Counted once on each shard.
    AppliedProposals,
    AddedShards,
    RetiredShards,
    MigratingRefusals,
    /// `overloaded` refusals by a ready validator, and orders that were returned as `route_congested`.
    CongestionRefusals,
    BadSignatures,
    UnknownKeys,
    PrunedIds,
    FutureIds,
    SettledCarts,
    /// Legs whose seats went back to their seller.
    ReturnedLegs,
    MutatedClientFrames,
    FaultyClientMessages,
    /// Messages that members of a coalition have composed or dropped.
    CoalitionMessages,
    /// Signed blocks that were reproduced from the durable bytes of their signer.
    DurableReplays,
    Restores,
    Handovers,
    /// Frames that a validator has refused because it has another key for the sender's index.
    RefusedPeerFrames,
    /// The blocks that a restore has kept although no validator had archived their certificates.
    RestoredUncertifiedBlocks,
    Crashes,
    CrashesAtPrepare,
    CrashesAtManifest,
    CrashesAtChunk,
    CrashesAtReady,
    CrashesAtDelta,
    CrashesAtCaughtUp,
    CrashesAtEpoch,
    CrashesAtHandoff,
    CrashesAtActivated,
    CrashesAtAbort,
    CrashesDuringSync,
    CrashesAfterSync,
    Partitions,
    Pauses,
    /// Steps of a wall clock to behind the right time, and to ahead of it.
    ClockLags,
    ClockLeads,
    Wipes,
    Rollbacks,
    /// Committees in which every disk was replaced.
    ReplacedCommittees,
    /// Validators that were left behind by more than the garbage collection depth.
    DeepLags,
    StateSyncs,
    /// Commits that were executed before their decision, and then rolled back.
    RefutedCommits,
    /// Running validators that were restarted on a newer release.
    Upgrades,
    /// Shards that switched to the latest protocol during the fault phase.
    Activations,
    /// Validators that halted at an activation which had ignored them.
    VersionHalts,
    /// State syncs that skipped the block of an activation.
    SyncsAcrossActivation,
    /// Validators that had deleted a part of their log at the end.
    ReleasedLogs,
    /// Returns of a correct validator to a shard in which only the coalition had the newest certificates.
    WithheldProofs,
    /// Rounds whose leaders the scheduler learned early and kept from being supported.
    StarvedRounds,
    /// Times that the scheduler showed the support of a leader to at most f validators.
    SplitViews,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunSummary {
    counts: BTreeMap<Counter, u64>,
    /// Covers every certified block and the time at which it appeared. Two runs of one seed have the same.
    pub fingerprint: Digest,
}

impl RunSummary {
    pub fn get_count(&self, counter: Counter) -> u64 {
        self.counts.get(&counter).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, counter: Counter, count: u64) {
        *self.counts.entry(counter).or_default() += count;
    }

    pub(crate) fn extend_fingerprint(&mut self, time: u64, block: &[u8]) {
        self.fingerprint = hash_parts(&[&self.fingerprint.0, &time.to_le_bytes(), block]);
    }

    /// Adds the counts of `other`.
    pub fn merge(mut self, other: Self) -> Self {
        other.counts.into_iter().for_each(|(counter, count)| self.add(counter, count));
        self
    }
}

/// One line per counter.
impl fmt::Display for RunSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Counter::ALL
            .iter()
            .try_for_each(|counter| writeln!(formatter, "{:>14}  {counter:?}", self.get_count(*counter)))
    }
}
