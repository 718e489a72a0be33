//! What can happen to a node or to the links between nodes.

use mojave_types::Micros;

/// An index of the simulated processes. Twins are two nodes with one validator id.
pub type NodeIndex = usize;

#[derive(Debug)]
pub enum Fault {
    Crash(NodeIndex),
    /// Restarts the node after this many disk jobs, which puts the crash between two steps of a flush or a move.
    CrashAfterJobs(NodeIndex, u32),
    Start(NodeIndex),
    /// Crashes the node and keeps it from starting, or starts it again.
    SetStopped(NodeIndex, bool),
    SetPaused(NodeIndex, bool),
    /// Cuts the node off from all other nodes, or reconnects it.
    SetIsolated(NodeIndex, bool),
    /// Installs a release that supports the latest protocol, and restarts the node if it ran an older one.
    Upgrade(NodeIndex),
    /// Steps the wall clock to this many microseconds behind the node's right time. Ledger time may already be ahead of it.
    SetClockLag(NodeIndex, Micros),
    /// Steps the wall clock to this many microseconds ahead of the node's right time. The node then counts among the f.
    SetClockLead(NodeIndex, Micros),
    SaveBackup(NodeIndex),
    /// Like `Wipe`, it crashes the node first and leaves it down.
    RestoreBackup(NodeIndex),
    Wipe(NodeIndex),
    /// Replaces the blocked pairs of (sender, recipient).
    Partition(Vec<(NodeIndex, NodeIndex)>),
}
