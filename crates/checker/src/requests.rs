//! Joins the history and the entries by request key: who sent what was executed, and what clients were told.

use mojave_crypto::{BatchVerifier, PublicKey};
use mojave_types::{Entry, Micros, RequestKey, SignedRequest, Status, Step};

use crate::history::{Event, EventAddress, OutcomeEvent, hash_entry, shorten_digest};
use crate::logs::{Position, create_verification_rng};
use crate::report::ViolationKind;
use crate::workers::split_between_groups;
use crate::{CheckReport, Context};

/// Each task verifies its signatures in one batch.
const ITEMS_PER_TASK: usize = 8192;

/// A history event or an entry, in 16 bytes. The lowest bit of the key's hash tells which.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyedItem {
    tagged_hash: u64,
    location: (u32, u32),
}

impl KeyedItem {
    pub fn for_event(key_hash: u64, address: EventAddress) -> Self {
        Self { tagged_hash: key_hash & !1, location: (address.chunk, address.offset) }
    }

    fn for_entry(key_hash: u64, position: Position) -> Self {
        Self { tagged_hash: key_hash | 1, location: (position.block, position.index) }
    }

    fn has_same_hash(&self, other: &Self) -> bool {
        self.tagged_hash | 1 == other.tagged_hash | 1
    }
}

/// A key that validly signed the body executed at `position`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Signer {
    pub position: Position,
    pub key: PublicKey,
}

/// Everything that shares one key hash.
#[derive(Default)]
struct Group {
    requests: Vec<(Micros, SignedRequest)>,
    outcomes: Vec<OutcomeEvent>,
    entries: Vec<(Position, Entry)>,
}

impl Group {
    fn load(&mut self, context: &Context, items: &[KeyedItem]) {
        self.requests.clear();
        self.outcomes.clear();
        self.entries.clear();
        for item in items {
            if item.tagged_hash & 1 == 1 {
                let position = Position { block: item.location.0, index: item.location.1 };
                self.entries.push((position, context.logs.get_entry(position)));
                continue;
            }
            match context.history.get_event(EventAddress { chunk: item.location.0, offset: item.location.1 })
            {
                Event::Request { sent_at, request } => self.requests.push((sent_at, request)),
                Event::Outcome(outcome) => self.outcomes.push(outcome),
                Event::Header { .. } | Event::Read(_) => {}
            }
        }
    }
}

struct Task<'a> {
    context: &'a Context<'a>,
    verifier: BatchVerifier<'a>,
    /// One per signature in `verifier`.
    signers: Vec<Signer>,
    /// The keys of the current group for which a client saw a final outcome.
    resolved_keys: Vec<RequestKey>,
    counts: CheckReport,
}

impl Task<'_> {
    fn report(&self, kind: ViolationKind, position: Position, message: String) {
        self.context.findings.add(kind, format!("{}: {message}", self.context.logs.describe_entry(position)));
    }

    fn check_group(&mut self, group: &Group) {
        self.counts.requests_checked += group.requests.len() as u64;
        self.counts.outcomes_checked += group.outcomes.len() as u64;
        self.resolved_keys.clear();
        for outcome in &group.outcomes {
            self.check_outcome(group, outcome);
        }
        for (index, (position, entry)) in group.entries.iter().enumerate() {
            let earlier = || group.entries[..index].iter().rev().filter(|(_, other)| other.key == entry.key);
            if matches!(entry.step, Step::Request { .. }) {
                if let Some((other, _)) =
                    earlier().find(|(_, other)| matches!(other.step, Step::Request { .. }))
                {
                    let other = self.context.logs.describe_entry(*other);
                    let message = format!("{:?} was also executed at {other}", entry.key);
                    self.report(ViolationKind::DuplicateExecution, *position, message);
                }
                self.check_execution(group, *position, entry);
            }
            if entry.status.is_final()
                && let Some((_, other)) = earlier().find(|(_, other)| other.status.is_final())
                && other.status != entry.status
            {
                let message = format!("{:?} is both {:?} and {:?}", entry.key, other.status, entry.status);
                self.report(ViolationKind::WrongOutcome, *position, message);
            }
        }
    }

    /// Finds the sent copies of an executed body, and queues their signatures.
    fn check_execution(&mut self, group: &Group, position: Position, entry: &Entry) {
        let Step::Request { expires_at_ms, operation } = &entry.step else { return };
        let copies = group.requests.iter().filter(|(_, SignedRequest { request, .. })| {
            request.key == entry.key
                && request.expires_at_ms == *expires_at_ms
                && request.operation == *operation
                && request.compute_digest() == entry.digest
        });
        let mut first_sent_at = None;
        for (sent_at, copy) in copies {
            first_sent_at = Some(first_sent_at.unwrap_or(Micros::MAX).min(*sent_at));
            self.verifier.push(
                &copy.public_key,
                &self.context.network.request_domain,
                entry.digest,
                &copy.signature,
            );
            self.signers.push(Signer { position, key: copy.public_key });
        }
        match first_sent_at {
            Some(sent_at) => self.context.causality.add_request(position.block, sent_at),
            None => self.report(ViolationKind::UnsentRequest, position, format!("no client sent {entry:?}")),
        }
        self.counts.unresolved_applied_count += u64::from(!self.resolved_keys.contains(&entry.key));
    }

    fn check_outcome(&mut self, group: &Group, outcome: &OutcomeEvent) {
        let Some(block) = self.context.find_observed_block(outcome.shard, outcome.height) else { return };
        self.context.causality.add_observation(block, outcome.received_at);
        let position = Position { block, index: outcome.entry_index };
        let entry = group.entries.binary_search_by_key(&position, |(position, _)| *position).ok();
        let entry = entry.map(|index| &group.entries[index].1).filter(|entry| {
            entry.key == outcome.key
                && self.context.logs.find_entry_bytes(position).map(hash_entry) == Some(outcome.entry_hash)
        });
        let Some(entry) = entry else {
            let actual = self.context.logs.find_entry(position);
            let message =
                format!("a client accepted another entry for {:?}; the log has {actual:?}", outcome.key);
            return self.report(ViolationKind::WrongOutcome, position, message);
        };
        if (shorten_digest(&entry.digest) != outcome.short_digest) != outcome.is_conflict {
            let claim =
                if outcome.is_conflict { "a conflict with the same" } else { "the outcome of another" };
            self.report(
                ViolationKind::WrongOutcome,
                position,
                format!("a client accepted {entry:?} as {claim} body"),
            );
        } else if !outcome.is_conflict && entry.status != Status::Saved {
            self.resolved_keys.push(entry.key);
        }
    }

    /// Returns the signers whose signatures are valid.
    fn finish(self) -> (Vec<Signer>, CheckReport) {
        let invalid = self.verifier.find_invalid(&mut create_verification_rng());
        let valid =
            self.signers.into_iter().enumerate().filter(|(index, _)| invalid.binary_search(index).is_err());
        (valid.map(|(_, signer)| signer).collect(), self.counts)
    }
}

/// Returns the valid signers of every executed request, sorted by position.
pub fn check_requests(
    context: &Context,
    mut parts: Vec<Vec<KeyedItem>>,
    report: &mut CheckReport,
) -> Vec<Signer> {
    let workers = context.workers;
    parts.extend(
        context.logs.map_entries(workers, |position, entry| KeyedItem::for_entry(entry.key_hash, position)),
    );
    let items = workers.merge_sorted(parts);
    let tasks = split_between_groups(&items, ITEMS_PER_TASK, KeyedItem::has_same_hash);
    let results = workers.map(&tasks, |items| {
        let mut task = Task {
            context,
            verifier: BatchVerifier::default(),
            signers: Vec::new(),
            resolved_keys: Vec::new(),
            counts: CheckReport::default(),
        };
        let mut group = Group::default();
        for items in items.chunk_by(KeyedItem::has_same_hash) {
            group.load(context, items);
            task.check_group(&group);
        }
        task.finish()
    });
    let mut signers = Vec::new();
    for (task_signers, counts) in results {
        signers.push(task_signers);
        report.requests_checked += counts.requests_checked;
        report.outcomes_checked += counts.outcomes_checked;
        report.unresolved_applied_count += counts.unresolved_applied_count;
    }
    workers.merge_sorted(signers)
}
