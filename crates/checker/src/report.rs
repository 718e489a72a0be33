//! Violations and the report of a check.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Mutex, PoisonError};

use serde::Serialize;

/// One fault tends to cause many violations of a kind, so the report keeps only this many messages of each.
const MAX_MESSAGES_PER_KIND: usize = 5;

/// In the order of the passes, so the first violation of a report is the closest to its cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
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

#[derive(Default)]
struct KindFindings {
    count: u64,
    /// The smallest messages, so that the report does not depend on the order of threads. Messages that start
    /// with a padded location sort by height, which keeps the earliest violations of a shard.
    messages: BTreeSet<String>,
}

/// Collects violations from all threads.
#[derive(Default)]
pub(crate) struct Findings(Mutex<BTreeMap<ViolationKind, KindFindings>>);

impl Findings {
    pub fn add(&self, kind: ViolationKind, message: String) {
        let mut kinds = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let findings = kinds.entry(kind).or_default();
        findings.count += 1;
        findings.messages.insert(message);
        if findings.messages.len() > MAX_MESSAGES_PER_KIND {
            findings.messages.pop_last();
        }
    }

    pub fn complete_report(self, mut report: CheckReport) -> CheckReport {
        for (kind, findings) in self.0.into_inner().unwrap_or_else(PoisonError::into_inner) {
            report.violation_count += findings.count;
            report
                .violations
                .extend(findings.messages.into_iter().map(|message| Violation { kind, message }));
        }
        report.passed = report.violation_count == 0;
        report
    }
}
