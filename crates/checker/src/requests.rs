//! Joins the history and the entries by request key: who sent what was executed, and what clients were told.

use mojave_types::{Micros, RejectCode, Status};

use crate::Context;
use crate::facts::{BucketFact, EntryFact, KeyFact, Signer, StepKind};
use crate::history::OutcomeClaim;
use crate::logs::Position;
use crate::report::ViolationKind;
use crate::sorter::SortWriter;

/// Checks the facts of one key at a time.
pub struct RequestJoin<'a> {
    context: &'a Context<'a>,
    /// Of the current key, in the order of positions.
    entries: Vec<EntryFact>,
    signers: Vec<Signer>,
    pub unresolved_applied_count: u64,
}

impl<'a> RequestJoin<'a> {
    pub fn new(context: &'a Context<'a>) -> Self {
        Self { context, entries: Vec::new(), signers: Vec::new(), unresolved_applied_count: 0 }
    }

    pub fn check_key(&mut self, facts: &[KeyFact], bucket_facts: &mut SortWriter<BucketFact>) {
        self.entries.clear();
        self.entries.extend(facts.iter().filter_map(|fact| match fact {
            KeyFact::Entry(entry) => Some(entry),
            KeyFact::Request { .. } | KeyFact::Outcome { .. } => None,
        }));
        self.entries.sort_unstable_by_key(|entry| entry.position);
        let mut is_resolved = false;
        for fact in facts {
            if let KeyFact::Outcome { position, claim } = *fact {
                is_resolved |= self.check_outcome(position, claim) && claim.is_final && !claim.is_conflict;
            }
        }
        let is_congested =
            self.entries.iter().any(|entry| entry.status == Status::Rejected(RejectCode::RouteCongested));
        let last_hop = (self.entries.iter())
            .find(|entry| matches!(entry.step, StepKind::Receipt) && entry.status.is_final())
            .map(|entry| BucketFact::LastHop(entry.position, entry.bucket));
        let (mut execution, mut final_status) = (None, None);
        for index in 0..self.entries.len() {
            let entry @ EntryFact { position, status, bucket, .. } = self.entries[index];
            match entry.step {
                StepKind::Request { short_digest } => {
                    if let Some(other) = execution.replace(position) {
                        let message = format!(
                            "its key was also executed at {}",
                            self.context.logs.describe_entry(other)
                        );
                        self.context.report_entry(ViolationKind::DuplicateExecution, position, &message);
                    }
                    self.check_execution(facts, position, short_digest);
                    if self.signers != [Signer::Derived] {
                        bucket_facts.push_at(bucket, position, &BucketFact::Signers(self.signers.clone()));
                    }
                    self.unresolved_applied_count += u64::from(!is_resolved);
                }
                StepKind::Receipt if is_congested => {
                    bucket_facts.push_at(bucket, position, &BucketFact::Congestion)
                }
                StepKind::Replay => {
                    last_hop.iter().for_each(|fact| bucket_facts.push_at(bucket, position, fact))
                }
                StepKind::Receipt => {}
            }
            if status.is_final()
                && let Some(other) = final_status.replace(status).filter(|other| *other != status)
            {
                let message = format!("its request is both {other:?} and {status:?}");
                self.context.report_entry(ViolationKind::WrongOutcome, position, &message);
            }
        }
    }

    /// Finds the sent copies of an executed body, and leaves their valid signers in `signers`.
    fn check_execution(&mut self, facts: &[KeyFact], position: Position, executed_digest: Option<u64>) {
        let mut first_sent_at = None;
        self.signers.clear();
        for fact in facts {
            if let KeyFact::Request { sent_at, short_digest, signer } = *fact
                && Some(short_digest) == executed_digest
            {
                first_sent_at = Some(first_sent_at.unwrap_or(Micros::MAX).min(sent_at));
                let new_signer = signer.filter(|signer| !self.signers.contains(signer));
                self.signers.extend(new_signer);
            }
        }
        match first_sent_at {
            Some(sent_at) => self.context.causality.add_request(position.block, sent_at),
            None => self.context.report_entry(ViolationKind::UnsentRequest, position, "no client sent it"),
        }
    }

    /// Returns whether the log has the entry that the client accepted.
    fn check_outcome(&self, position: Position, claim: OutcomeClaim) -> bool {
        let index = self.entries.binary_search_by_key(&position, |entry| entry.position).ok();
        let problem = if index.is_none_or(|index| self.entries[index].entry_hash != claim.entry_hash) {
            "a client accepted another entry at this position, or this one for another key"
        } else if claim.is_same_body != claim.is_conflict {
            return true;
        } else if claim.is_conflict {
            "a client accepted it as a conflict with the same body"
        } else {
            "a client accepted it as the outcome of another body"
        };
        self.context.report_entry(ViolationKind::WrongOutcome, position, problem);
        false
    }
}
