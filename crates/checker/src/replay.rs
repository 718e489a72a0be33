//! Replays each bucket's entries through the model, across its owners, and checks its reads on the way.

use std::collections::BTreeSet;
use std::io;

use mojave_types::{
    AccountId, Answer, BucketId, CartReceipt, Entry, Epoch, EventId, Operation, PrimaryOrder, Query,
    ReceiptBody, RejectCode, Status, Step, Value,
};

use crate::Context;
use crate::facts::{BucketFact, Signer, get_last_key, split_bucket_key};
use crate::logs::{BlockIndex, Position};
use crate::model::{Bucket, Conditions, Effect, GenesisState, Neighbors, Records, answer_query};
use crate::order_rates::{SlotOrder, SlotRequest, create_slot_key};
use crate::ownership::{Activity, Switch};
use crate::receipts::{HopEnd, HopRole, hash_receipt};
use crate::report::ViolationKind;
use crate::sorter::{PartitionReader, SortWriter, Sorter};
use crate::totals::Books;

struct Replay<'a, 'w> {
    context: &'a Context<'a>,
    books: &'a Books,
    id: BucketId,
    bucket: Bucket<'a>,
    records: Records,
    /// What the join by request key found about the next entry.
    signers: Option<Vec<Signer>>,
    is_congested: bool,
    last_hop: Option<(Position, BucketId)>,
    /// The switches that the replay has not reached.
    switches: &'a [Switch],
    /// The bounds of the ledger time that previous owners reached. A cut lies between two blocks, and the handoff
    /// may carry the watermark of either.
    carried_time_ms: (u64, u64),
    hop_ends: &'a mut SortWriter<'w, HopEnd>,
    slot_requests: &'a mut SortWriter<'w, SlotRequest>,
}

/// Replays the buckets of `partition`, and writes both ends of every hop.
pub fn replay_partition<'w>(
    context: &Context,
    genesis: &GenesisState,
    books: &Books,
    facts: &Sorter<BucketFact>,
    partition: usize,
    hop_ends: &mut SortWriter<'w, HopEnd>,
    slot_requests: &mut SortWriter<'w, SlotRequest>,
) -> io::Result<()> {
    let mut reader = facts.take_partition(partition)?;
    // These need a replay even if they have no facts.
    let mut pending: BTreeSet<BucketId> =
        (context.ownership.list_switches().map(|switch| switch.route.bucket))
            .chain(context.system.list_cancellations().map(|(event, _)| event.issuer.bucket()))
            .chain(context.system.draws.list_updates().map(|(_, draw)| draw.event.issuer.bucket()))
            .filter(|bucket| facts.get_partition(get_last_key(*bucket)) == partition)
            .collect();
    while let Some(id) = reader.peek_key().map(|key| split_bucket_key(key).0).or(pending.first().copied()) {
        pending.remove(&id);
        let replay = Replay {
            context,
            books,
            id,
            bucket: Bucket::new(genesis, id),
            records: Records::default(),
            signers: None,
            is_congested: false,
            last_hop: None,
            switches: context.ownership.get_switches(id),
            carried_time_ms: (0, 0),
            hop_ends,
            slot_requests,
        };
        replay.run(&mut reader)?;
    }
    Ok(())
}

impl Replay<'_, '_> {
    fn run(mut self, reader: &mut PartitionReader<BucketFact>) -> io::Result<()> {
        while let Some((key, fact)) = reader.read_up_to(get_last_key(self.id))? {
            let (_, position) = split_bucket_key(key);
            match fact {
                BucketFact::RecordUse(key) => self.records.track_key(key),
                BucketFact::Signers(signers) => self.signers = Some(signers),
                BucketFact::Congestion => self.is_congested = true,
                BucketFact::LastHop(position, bucket) => self.last_hop = Some((position, bucket)),
                BucketFact::Entry(entry, neighbors) => {
                    self.check_entry(position, &entry, &neighbors);
                    (self.signers, self.is_congested, self.last_hop) = (None, false, None);
                }
                BucketFact::Read(query, answer) => self.check_read(position.block, &query, &answer),
            }
        }
        self.apply_switches(Epoch::MAX);
        for (position, draw) in self.context.system.draws.list_updates() {
            let mut schedules = (1..).zip(self.bucket.list_draw_schedules(draw.event));
            if draw.event.issuer.bucket() == self.id
                && !schedules.any(|set| set == (draw.revision, &draw.schedule))
            {
                self.report(
                    ViolationKind::ForgedReceipt,
                    *position,
                    format!("no request schedules {draw:?}"),
                );
            }
        }
        for (event, position) in self.context.system.list_cancellations() {
            if event.issuer.bucket() == self.id && !self.bucket.is_cancellation_announced(event) {
                self.report(ViolationKind::ForgedReceipt, position, format!("no request cancels {event:?}"));
            }
        }
        Ok(())
    }

    /// Calls `apply` with the conditions of the hop at `position`.
    fn apply_hop<T>(&mut self, position: Position, apply: impl FnOnce(&mut Bucket, &Conditions) -> T) -> T {
        let (system, header) = (self.context.system, self.context.logs.get_header(position.block));
        let conditions = Conditions {
            time_ms: header.ledger_time_ms,
            account_time_ms: self.get_account_time_ms(position.block),
            protocol: system.get_protocol(header.epoch),
            settings: system.get_settings(header.epoch),
            find_draw: &|event| system.draws.find_draw(header.shard, event, position),
            is_cancellation_known: &|event| {
                system.find_cancellation(header.shard, event).is_some_and(|first| first <= position)
            },
        };
        apply(&mut self.bucket, &conditions)
    }

    /// Checks that every shard knew of the cancellation of `event` before it settled at `position`.
    fn check_settled_cancellation(&self, position: Position, event: EventId) {
        let Context { network, logs, system, causality, .. } = self.context;
        let retired_shards = &system.get_governance(logs.get_header(position.block).epoch).retired_shards;
        // A shard that is added later must know of it before its first bucket, which `SystemLog` checks.
        let added_count = system
            .find_announcement_epoch(logs, event)
            .map_or(0, |epoch| system.get_governance(epoch).additions.len());
        for shard in network
            .shards()
            .take(network.genesis.committees.len() + added_count)
            .filter(|shard| !retired_shards.contains_key(shard))
        {
            match system.find_cancellation(shard, event) {
                Some(first) if shard != logs.get_header(position.block).shard => {
                    causality.add_dependency(position.block, logs.get_header(first.block));
                }
                Some(first) if first <= position => {}
                _ => {
                    let message =
                        format!("the cancellation of {event:?} settles before shard {shard} knows of it");
                    self.report(ViolationKind::CausalOrder, position, message);
                }
            }
        }
    }

    fn report(&self, kind: ViolationKind, position: Position, message: String) {
        self.context.findings.add(kind, format!("{}: {message}", self.context.logs.describe_entry(position)));
    }

    /// Moves the bucket's total and watermark to its owner in `epoch`.
    fn apply_switches(&mut self, epoch: Epoch) {
        while let Some((switch, later)) =
            self.switches.split_first().filter(|(switch, _)| switch.epoch <= epoch)
        {
            self.switches = later;
            let Some(cut) = switch.cut else { continue };
            let (logs, total) = (self.context.logs, self.bucket.get_total());
            self.books.get_changes(cut).held.add(Value::default().wrapping_sub(total));
            match switch.activation {
                Some(activation) => self.books.get_changes(activation).held.add(total),
                None => self.books.in_transit.add(total),
            }
            let after = logs.get_header(cut);
            let before = logs.get_header(logs.chains[after.shard.index()][after.height.0 as usize - 1]);
            let (lowest, highest) = self.carried_time_ms;
            self.carried_time_ms = (lowest.max(before.ledger_time_ms), highest.max(after.ledger_time_ms));
        }
    }

    /// Returns the lowest and the highest watermark that the bucket may have in `block`.
    fn get_watermarks(&self, block: BlockIndex) -> (u64, u64) {
        let time_ms = self.context.logs.get_header(block).ledger_time_ms;
        let retention_ms = self.context.network.genesis.parameters.record_retention_ms;
        let to_watermark = |carried_ms: u64| carried_ms.max(time_ms).saturating_sub(retention_ms);
        (to_watermark(self.carried_time_ms.0), to_watermark(self.carried_time_ms.1))
    }

    /// Returns the highest ledger time of any owner of the bucket up to `block`.
    fn get_account_time_ms(&self, block: BlockIndex) -> u64 {
        let header = self.context.logs.get_header(block);
        let is_time_carried = self.context.system.get_protocol(header.epoch).has_final_expiry
            && self.get_watermarks(block).1 > 0;
        header.ledger_time_ms.max(if is_time_carried { self.carried_time_ms.1 } else { 0 })
    }

    fn get_activity(&self, account: AccountId, block: BlockIndex) -> Activity {
        self.context.ownership.get_activity(self.context.logs, account.bucket(), block)
    }

    fn check_entry(&mut self, position: Position, entry: &Entry, neighbors: &Neighbors) {
        let header = self.context.logs.get_header(position.block);
        self.apply_switches(header.epoch);
        if self.get_activity(entry.account, position.block) == Activity::Inactive {
            let message = format!("bucket {} is not active in epoch {}: {entry:?}", self.id, header.epoch);
            self.report(ViolationKind::InactiveBucket, position, message);
        }
        let previous_total = self.bucket.get_total();
        let mut effect = match &entry.step {
            Step::Replay => return self.check_replay(position, entry),
            Step::Request { .. } => self.execute_request(position, entry),
            Step::Receipt(body) => self.apply_receipt(position, entry, body),
        };
        if effect.status == Status::Rejected(RejectCode::DuplicateReference)
            && self.context.system.get_protocol(header.epoch).names_claimants
        {
            effect.seats = self.describe_claimant(position.block, entry).unwrap_or_default();
        }
        if let (Step::Receipt(_), Status::Rejected(_)) = (&entry.step, effect.status) {
            self.bucket.claims.remove_claim(entry.key, entry.reference);
        }
        let change = self.bucket.get_total().wrapping_sub(previous_total);
        let changes = self.books.get_changes(position.block);
        changes.held.add(change);
        if effect.issued_count > 0 {
            changes.issued.add(Value { money: 0, tickets: effect.issued_count.into() });
        }
        let expected =
            (effect.status, change.money as i64, self.bucket.get_balance(entry.account), &effect.seats);
        if (entry.status, entry.balance_change, entry.balance, &entry.seats) != expected {
            let message =
                format!("{entry:?}, expected (status, balance_change, balance, seats) {expected:?}");
            self.report(ViolationKind::WrongEntry, position, message);
        }
        // The hops of one local leg precede the next leg's.
        let is_cart = matches!(
            entry.step,
            Step::Request { operation: Operation::Cart { .. }, .. } | Step::Receipt(ReceiptBody::Cart(_))
        );
        for (ordinal, (account, body)) in (0..).zip(&effect.receipts) {
            let is_local = self.get_activity(*account, position.block) == Activity::Active
                && !matches!(body, ReceiptBody::Cancellation { .. });
            let role = HopRole::Emitted { ordinal: if is_cart { u8::MAX } else { ordinal }, is_local };
            self.hop_ends.push(hash_receipt(entry, account, body), &HopEnd { role, position });
        }
        self.records.write(self.context, position.block, entry, neighbors);
    }

    /// Returns the `seats` of the duplicate `entry`. Between the bounds of the watermark, either flag is valid.
    fn describe_claimant(&self, block: BlockIndex, entry: &Entry) -> Option<Vec<u32>> {
        let reference = entry.reference?;
        let id = self.bucket.claims.find_claim(entry.account, reference.id, reference.code)?.request_id;
        let (low_ms, high_ms) = self.get_watermarks(block);
        let is_expired = id.timestamp_ms() < if entry.seats.get(1) == Some(&1) { high_ms } else { low_ms };
        let words = id.0.as_chunks().0.iter().copied().map(u32::from_be_bytes);
        Some([0, is_expired.into()].into_iter().chain(words).collect())
    }

    fn execute_request(&mut self, position: Position, entry: &Entry) -> Effect {
        let Step::Request { expires_at_ms, operation } = &entry.step else {
            unreachable!("the caller matched it")
        };
        let header = self.context.logs.get_header(position.block);
        let time_ms = match self.context.system.get_protocol(header.epoch).accepts_inherited_id_times {
            true => self.get_account_time_ms(position.block),
            false => header.ledger_time_ms,
        };
        let signers = self.signers.as_deref().unwrap_or(&[Signer::Derived]);
        let verdicts = signers.iter().filter_map(|signer| match signer {
            Signer::Derived if entry.account != entry.key.account => None,
            Signer::Derived => self.bucket.authorize_derived_key(entry.account, operation),
            Signer::Other(key) => self.bucket.authorize(entry.account, operation, key),
        });
        // Both keys of an account may have signed the body, and the entry does not say which copy was ordered.
        let was_denied = entry.status == Status::Rejected(RejectCode::NotAuthorized);
        let is_permitted = verdicts.max_by_key(|is_permitted| *is_permitted != was_denied);

        let id_time_ms = entry.key.id.timestamp_ms();
        let max_id_lead_ms = self.context.system.get_settings(header.epoch).parameters.max_id_lead_ms;
        let repeats_recall = matches!(operation, Operation::RecallTicket { ticket, .. }
            if self.bucket.has_open_recall(*ticket));
        let problems = [
            (entry.account != entry.key.account, "it ran on another account than its sender"),
            (!operation.is_well_formed(), "it is malformed"),
            (
                operation.get_scan_token().is_some_and(|token| !token.verify(self.context.network)),
                "its token has an invalid signature",
            ),
            (repeats_recall && entry.status == Status::Saved, "another recall of its seat is in transit"),
            (is_permitted.is_none(), "it has no valid signature by a key of the account"),
            (id_time_ms < self.get_watermarks(position.block).0, "its id is below the watermark"),
            (id_time_ms > time_ms.saturating_add(max_id_lead_ms), "its id is too far ahead of ledger time"),
        ];
        if let Some((_, problem)) = problems.into_iter().find(|(is_present, _)| *is_present) {
            self.report(ViolationKind::InvalidRequestExecuted, position, format!("{problem}: {entry:?}"));
        }
        if expires_at_ms.is_some_and(|expires_at_ms| self.get_account_time_ms(position.block) > expires_at_ms)
        {
            return Effect::reject(RejectCode::Expired);
        }
        if operation.has_primary_order(|order| self.context.system.limited_events.contains(&order.event))
            && is_permitted != Some(false)
            && self.bucket.check_restrictions(entry.account, operation).is_ok()
            && self.bucket.claims.check_reference(entry.account, entry.reference, operation).is_ok()
            && let is_unique = entry.reference.is_some_and(|reference| reference.is_unique)
            && let Ok(orders) = self.apply_hop(position, |bucket, conditions| {
                let usage = bucket.check_quota(entry.account, operation, is_unique, conditions);
                usage.map(|_| bucket.list_rated_orders(entry.account, operation, conditions))
            })
            && !orders.is_empty()
        {
            let describe_order = |order: &PrimaryOrder| SlotOrder {
                event: order.event,
                seat_count: order.seats.count_seats() as u8,
                max_total: order.max_total,
                names_held_seats: order.get_held_seats().is_some(),
            };
            if let Err(code) = self.apply_hop(position, |bucket, conditions| {
                orders.iter().try_for_each(|order| bucket.require_admission(entry.account, order, conditions))
            }) {
                return Effect::reject(code);
            }
            let request = SlotRequest {
                account: entry.account,
                orders: orders.iter().map(describe_order).collect(),
                is_oversubscribed: entry.status == Status::Rejected(RejectCode::Oversubscribed),
            };
            self.slot_requests.push(create_slot_key(header.shard, position), &request);
            if request.is_oversubscribed {
                return Effect::reject(RejectCode::Oversubscribed);
            }
        }
        self.apply_hop(position, |bucket, conditions| {
            bucket.execute_operation(
                entry.key,
                entry.reference,
                operation,
                is_permitted.unwrap_or(true),
                conditions,
            )
        })
    }

    fn apply_receipt(&mut self, position: Position, entry: &Entry, body: &ReceiptBody) -> Effect {
        let receipt_hash = hash_receipt(entry, &entry.account, body);
        // Only the timeout of an undecided cart makes an entry, so it has no emission to match.
        if *body != ReceiptBody::Cart(CartReceipt::Timeout) {
            self.hop_ends.push(receipt_hash, &HopEnd { role: HopRole::Applied, position });
        } else if !self.bucket.is_cart_undecided(entry.key) {
            self.report(
                ViolationKind::ForgedReceipt,
                position,
                format!("its cart is not undecided: {entry:?}"),
            );
        }
        // Channels are not modelled, so the order's own return is the only evidence of congestion.
        if matches!(body, ReceiptBody::Order { .. }) && self.is_congested {
            return self.apply_hop(position, |bucket, conditions| {
                bucket.return_order(
                    (entry.key.account, entry.account),
                    body,
                    RejectCode::RouteCongested,
                    conditions,
                )
            });
        }
        if let ReceiptBody::Cancellation { event } = *body {
            self.check_settled_cancellation(position, event);
        }
        self.apply_hop(position, |bucket, conditions| {
            bucket.apply_receipt(entry.key, entry.account, body, conditions)
        })
    }

    /// Returns whether the last hop of `entry`, at `position` in `bucket`, may have sent its outcome to the sender.
    fn may_return_outcome(&self, entry: &Entry, position: Position, bucket: BucketId) -> bool {
        let Context { network, logs, system, ownership, .. } = self.context;
        let header = logs.get_header(position.block);
        let switches = ownership.get_switches(bucket).iter().filter(|switch| switch.epoch <= header.epoch);
        let cut_times_ms = switches.filter_map(|switch| Some(logs.get_header(switch.cut?).ledger_time_ms));
        let time_ms = cut_times_ms.fold(header.ledger_time_ms, u64::max);
        system.get_protocol(header.epoch).returns_pruned_outcomes
            && entry.key.id.timestamp_ms()
                < time_ms.saturating_sub(network.genesis.parameters.record_retention_ms)
    }

    fn check_replay(&mut self, position: Position, entry: &Entry) {
        if let Some((hop_position, bucket)) = self.last_hop
            && entry.account == entry.key.account
            && self.may_return_outcome(entry, hop_position, bucket)
        {
            self.records.complete_record(self.context.logs.get_header(hop_position.block).height, entry);
        }
        let candidates = self.records.list_candidates(entry.key, self.get_watermarks(position.block));
        let is_valid = (entry.balance_change, entry.balance, entry.reference) == (0, 0, None)
            && candidates.iter().flatten().flatten().any(|record| {
                (record.digest, record.status, &record.seats) == (entry.digest, entry.status, &entry.seats)
            });
        if !is_valid {
            self.report(
                ViolationKind::WrongEntry,
                position,
                format!("{entry:?}, but the record is {candidates:?}"),
            );
        }
    }

    fn check_read(&mut self, block: BlockIndex, query: &Query, answer: &Answer) {
        self.apply_switches(self.context.logs.get_header(block).epoch);
        let candidates = match *query {
            Query::Draw { event, account } => {
                let (shard, position) =
                    (self.context.logs.get_header(block).shard, Position { block, index: u32::MAX });
                vec![
                    self.bucket
                        .describe_draw(self.context.system.draws.find_draw(shard, event, position), account),
                ]
            }
            Query::Record { key, .. } => {
                let records = self.records.list_candidates(key, self.get_watermarks(block));
                records
                    .into_iter()
                    .map(|record| record.map_or_else(Answer::Refused, Answer::Record))
                    .collect()
            }
            _ => {
                let account_time_ms = self.get_account_time_ms(block);
                Vec::from_iter(answer_query(&mut self.bucket, query, account_time_ms))
            }
        };
        if !candidates.contains(answer) {
            let location = self.context.logs.get_block(block).describe();
            let difference = describe_difference(answer, &candidates);
            self.context
                .findings
                .add(ViolationKind::WrongRead, format!("{location}: {query:?} {difference}"));
        }
    }
}

/// Reduces a page of accounts to its first wrong row.
fn describe_difference(actual: &Answer, candidates: &[Answer]) -> String {
    if let Answer::Accounts { accounts, bucket_total } = actual
        && let [Answer::Accounts { accounts: expected, bucket_total: expected_total }] = candidates
    {
        let index = accounts.iter().zip(expected).take_while(|(actual, expected)| actual == expected).count();
        let (row, expected_row) = (accounts.get(index), expected.get(index));
        return format!(
            "has {bucket_total:?} and row {row:?}, expected {expected_total:?} and {expected_row:?}"
        );
    }
    format!("is {actual:?}, expected one of {candidates:?}")
}
