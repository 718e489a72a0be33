//! Violations and the report of a check.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::Entry;
use serde::Serialize;

use crate::logs::Position;
use crate::mesh::Mesh;
use crate::workers::lock;

/// One fault tends to cause many violations of a kind, so the report keeps only this many messages of each.
const MAX_MESSAGES_PER_KIND: usize = 5;

/// In the order of the passes, so the first violation of a report is the closest to its cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A block or a history chunk does not decode.
    MalformedInput,
    /// A certificate lacks 2f+1 valid signatures, or a block's contents do not match its header.
    InvalidCertificate,
    /// Two different headers exist for one height, in the logs or as seen by a client.
    Fork,
    /// A header has the wrong parent, or an earlier ledger time than its parent.
    BrokenChain,
    /// A log has a gap, or ends before a block that a client saw.
    MissingBlock,
    /// Shards disagree on an epoch, or a move breaks the rules of ownership.
    InvalidMove,
    /// The shards do not agree on one system configuration per epoch.
    InvalidConfiguration,
    /// A shard executed or answered for a bucket that was not active on it.
    InactiveBucket,
    /// No client sent the body that was executed.
    UnsentRequest,
    /// An executed request is malformed, has a bad signature or signer, or has an id outside the allowed times.
    InvalidRequestExecuted,
    /// Two bodies, or one body twice, were executed under one key.
    DuplicateExecution,
    /// An entry differs from the model's.
    WrongEntry,
    /// A receipt was applied more often than it was emitted.
    DuplicateReceipt,
    /// A receipt was applied that nothing emitted.
    ForgedReceipt,
    /// An emitted receipt was never applied.
    LostReceipt,
    /// A receipt or handoff took effect before it was sent, or a local receipt was not applied at once.
    CausalOrder,
    /// A header's totals differ from the model's, or money or tickets were created or destroyed.
    Conservation,
    /// A client's outcome is not in the log, or a request has two final outcomes.
    WrongOutcome,
    /// A read differs from the model's state at its height.
    WrongRead,
    /// A read missed a block that was certified before it started.
    StaleRead,
    /// A client saw a block before one of the requests in its past was sent.
    RealTimeOrder,
    /// `porcupine-rs` found no linearization of an account's reads and balance changes.
    NotLinearizable,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.kind, self.message)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CheckReport {
    pub passed: bool,
    /// The recorded requests, executed or not.
    pub requests_checked: u64,
    /// A few of each kind.
    pub violations: Vec<Violation>,
    pub violation_count: u64,
    pub blocks_checked: u64,
    pub entries_checked: u64,
    pub outcomes_checked: u64,
    pub reads_checked: u64,
    pub moves_checked: u64,
    /// Requests that were executed, exactly once, although no client saw a final outcome.
    pub unresolved_applied_count: u64,
}

impl CheckReport {
    pub fn has_violation(&self, kind: ViolationKind) -> bool {
        self.violations.iter().any(|violation| violation.kind == kind)
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.passed {
            write!(formatter, "check passed")?;
        } else {
            write!(formatter, "check failed with {} violations", self.violation_count)?;
        }
        write!(
            formatter,
            ": {} requests, {} reads, {} blocks, {} entries, {} moves",
            self.requests_checked,
            self.reads_checked,
            self.blocks_checked,
            self.entries_checked,
            self.moves_checked
        )?;
        self.violations.iter().try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}

/// One machine's part of the counts in a [`CheckReport`].
#[derive(Default)]
pub(crate) struct Counts {
    pub requests: AtomicU64,
    pub outcomes: AtomicU64,
    pub reads: AtomicU64,
    pub unresolved_applied: AtomicU64,
}

impl Counts {
    /// Adds the counts of all machines to `report`.
    pub fn gather_into(&self, mesh: &Mesh, report: &mut CheckReport) -> io::Result<()> {
        let counts = [&self.requests, &self.outcomes, &self.reads, &self.unresolved_applied];
        for [requests, outcomes, reads, unresolved_applied] in
            mesh.gather(counts.map(|count| count.load(Relaxed)))?
        {
            report.requests_checked += requests;
            report.outcomes_checked += outcomes;
            report.reads_checked += reads;
            report.unresolved_applied_count += unresolved_applied;
        }
        Ok(())
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct KindFindings {
    count: u64,
    /// The smallest messages, so that the report does not depend on the order of threads. Messages that start
    /// with a padded location sort by height, which keeps the earliest violations of a shard.
    messages: BTreeSet<(String, Option<Position>)>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Violations(BTreeMap<ViolationKind, KindFindings>);

/// Collects violations from all threads.
#[derive(Default)]
pub(crate) struct Findings(Mutex<Violations>);

impl Findings {
    pub fn add(&self, kind: ViolationKind, message: String) {
        self.add_with_entry(kind, message, None);
    }

    pub fn add_with_entry(&self, kind: ViolationKind, message: String, position: Option<Position>) {
        lock(&self.0).merge(kind, KindFindings { count: 1, messages: [(message, position)].into() });
    }

    /// Takes the violations of all machines.
    pub fn gather(&self, mesh: &Mesh) -> io::Result<Violations> {
        let (own, mut all) = (std::mem::take(&mut *lock(&self.0)), Violations::default());
        for (kind, findings) in mesh.gather(own)?.into_iter().flat_map(|violations| violations.0) {
            all.merge(kind, findings);
        }
        Ok(all)
    }
}

impl Violations {
    fn merge(&mut self, kind: ViolationKind, other: KindFindings) {
        let findings = self.0.entry(kind).or_default();
        findings.count += other.count;
        findings.messages.extend(other.messages);
        while findings.messages.len() > MAX_MESSAGES_PER_KIND {
            findings.messages.pop_last();
        }
    }

    /// Returns the positions of the entries that the messages should show.
    pub fn list_positions(&self) -> Vec<Position> {
        self.0
            .values()
            .flat_map(|findings| &findings.messages)
            .filter_map(|(_, position)| *position)
            .collect()
    }

    pub fn build_report(self, entries: &[(Position, Entry)]) -> CheckReport {
        let mut report = CheckReport { passed: self.0.is_empty(), ..CheckReport::default() };
        for (kind, findings) in self.0 {
            report.violation_count += findings.count;
            for (mut message, position) in findings.messages {
                if let Some((_, entry)) = entries.iter().find(|(found, _)| Some(*found) == position) {
                    message = format!("{message}: {entry:?}");
                }
                report.violations.push(Violation { kind, message });
            }
        }
        report
    }
}
