//! Deliberate bugs that the simulator must catch. Without the feature `planted-bugs` none can be selected.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// The source executes a bucket for one more block after it has sent the handoff.
    CutOffByOneBlock,
    /// The destination ignores the request records of a bucket that it receives.
    RecordsLeftBehind,
    /// A paced queue prunes idle classes after it has created an outermost class, instead of before.
    NewClassPruned,
    /// The log is pruned behind the last two snapshots, whether or not one is a certified checkpoint.
    LogPrunedBehindSnapshot,
    /// A rejected cart does not return the seats of an offer that arrives later.
    LateOfferDropped,
    /// A validator goes on executing the commits of a committee that has ended, until it starts the next one.
    CommitsAfterHandover,
    /// Execution takes a bundle or a handover under whatever committee record it carries.
    AnyRecordAccepted,
    /// A proposal needs one approval less of a committee than its quorum.
    LowApprovalThreshold,
    /// A state sync keeps a target that no correct peer serves until a higher one is offered.
    UnavailableTargetKept,
    /// Only committed inputs cause a checkpoint, whatever the size of the log.
    LogSizeIgnored,
    /// Leases retain the log and snapshots under disk pressure.
    LeasesIgnoreDiskPressure,
}

#[cfg(feature = "planted-bugs")]
thread_local! {
    static SELECTED: std::cell::Cell<Option<PlantedBug>> = const { std::cell::Cell::new(None) };
}

/// Selects the bug of every executor and queue that runs on this thread.
#[cfg(feature = "planted-bugs")]
pub fn select_bug(bug: Option<PlantedBug>) {
    SELECTED.set(bug);
}

#[cfg(feature = "planted-bugs")]
#[inline]
pub fn is_selected(bug: PlantedBug) -> bool {
    SELECTED.get() == Some(bug)
}

#[cfg(not(feature = "planted-bugs"))]
#[inline]
pub fn is_selected(_: PlantedBug) -> bool {
    false
}
