//! Applies entries to one state that has every bucket, by the rules of `mojave-ledger`, and checks each result.

use std::collections::BTreeMap;
use std::ops::Range;

use mojave_crypto::Signature;
use mojave_ledger::{AddressedReceipt, Environment, ReceiptEffects, RequestEffects};
use mojave_state::keys::RowKey;
use mojave_state::{AccountSlot, Bucket, BucketSummary, BucketTable, CacheConfig, RecordValue, Seals, State};
use mojave_types::storage::{ChangeSet, Partition, SharedReader};
use mojave_types::{
    AccountId, BUCKET_COUNT, BlockHeader, BucketId, CONTROL_SHARD, CertifiedBlock, Entry, Epoch, EventId,
    Height, Network, Operation, Ownership, Receipt, ReceiptBody, Record, RejectCode, Request, RequestKey,
    ShardId, SignedRequest, Status, Step, encode,
};

use super::list_buckets;
use crate::block_builder::BlockBuilder;
use crate::channels::{Channel, Channels, Message};
use crate::expiry_ticks::ExpiryTicks;
use crate::hops::{RecordKeeper, RecordRole, ShardLedger};

/// The ledger time, shard, height and index of an entry. It orders the receipts of one channel as that does.
type EntryPosition = (u64, ShardId, Height, usize);

/// Backlogs are not in blocks, so the entry of an order tells which of these peers the rules see behind every route.
const FREE_PEER: ShardId = ShardId(1);
const CONGESTED_PEER: ShardId = ShardId(2);

pub(super) struct ReplayedLedger {
    pub state: State,
    block: BlockBuilder,
    channels: Channels,
    free_routes: Ownership,
    congested_routes: Ownership,
    /// The receipts in transit, with the entries that have emitted them.
    pub receipts: BTreeMap<RequestKey, Vec<(EntryPosition, Receipt)>>,
    /// The changes up to this height are in the store at the next block.
    taken_height: Option<Height>,
}

impl ReplayedLedger {
    pub fn open(
        network: &Network,
        store: SharedReader,
        summaries: impl Iterator<Item = (BucketId, BucketSummary)>,
    ) -> Self {
        let mut buckets: Vec<_> = list_buckets().map(|bucket| Bucket::new(bucket, true)).collect();
        for (bucket, summary) in summaries {
            buckets[bucket.index()].summary = summary;
        }
        let (buckets, seals) = (BucketTable::new(buckets), Seals::load(network, CONTROL_SHARD, &*store));
        let mut state = State::open(store, CacheConfig::default(), buckets, seals, Height(0));
        let mut channels = Channels::new(CONTROL_SHARD, Epoch(0), 0, vec![Channel::default(); 3]);
        channels.send_message(&mut state, CONGESTED_PEER, Message::CancellationConfirmed);
        let route_all = |peer| Ownership { epoch: Epoch(0), owners: vec![peer; BUCKET_COUNT] };
        Self {
            state,
            block: BlockBuilder::new(network.id, BlockHeader::default(), ExpiryTicks::default()),
            channels,
            free_routes: route_all(FREE_PEER),
            congested_routes: route_all(CONGESTED_PEER),
            receipts: BTreeMap::new(),
            taken_height: None,
        }
    }

    fn borrow_ledger(&mut self, is_congested: bool) -> ShardLedger<'_> {
        let ownership = if is_congested { &self.congested_routes } else { &self.free_routes };
        ShardLedger {
            state: &mut self.state,
            block: &mut self.block,
            channels: &mut self.channels,
            ownership,
        }
    }

    /// Shards learn of a cancellation at different times, so the row follows the shard of the current block.
    pub fn set_cancellation_known(&mut self, event: EventId, is_known: bool) {
        self.state.write_unversioned_row(RowKey::for_cancelled_event(event), is_known.then(|| encode(&true)));
    }

    /// Returns whether the receipt that `entry` applies is in transit.
    pub fn has_receipt(&self, entry: &Entry) -> bool {
        let mut receipts = self.receipts.get(&entry.key).into_iter().flatten();
        receipts.any(|(_, receipt)| is_applied_by(receipt, entry))
    }

    fn take_receipt(&mut self, entry: &Entry) -> Option<Receipt> {
        let receipts = self.receipts.get_mut(&entry.key)?;
        let (_, receipt) =
            receipts.remove(receipts.iter().position(|(_, receipt)| is_applied_by(receipt, entry))?);
        if receipts.is_empty() {
            self.receipts.remove(&entry.key);
        }
        Some(receipt)
    }

    /// Returns the receipts in transit, oldest first.
    pub fn list_receipts(&self) -> Vec<&Receipt> {
        let mut receipts: Vec<_> = self.receipts.values().flatten().collect();
        receipts.sort_by_key(|(position, _)| *position);
        receipts.into_iter().map(|(_, receipt)| receipt).collect()
    }

    pub fn apply_entries(
        &mut self,
        environment: &Environment<'_>,
        block: &CertifiedBlock,
        indexes: Range<usize>,
    ) -> Result<(), String> {
        let BlockHeader { shard, height, ledger_time_ms, .. } = block.certificate.header;
        for index in indexes {
            let entry = &block.entries[index];
            let effects = self.apply_entry(environment, entry);
            let receipts = effects.map_err(|reason| format!("entry {index} {reason}: {entry:?}"))?;
            let next_hop =
                receipts.first().filter(|_| !entry.status.is_final()).map(|receipt| receipt.account);
            self.write_record(environment, height, &block.entries[..=index], next_hop);
            for receipt in receipts {
                let position = (ledger_time_ms, shard, height, index);
                self.receipts.entry(entry.key).or_default().push((position, receipt));
            }
        }
        Ok(())
    }

    /// Returns the receipts that `entry` has emitted.
    fn apply_entry(
        &mut self,
        environment: &Environment<'_>,
        entry: &Entry,
    ) -> Result<Vec<Receipt>, &'static str> {
        let (slot, effects, payout_slot) = match &entry.step {
            Step::Replay => return Ok(Vec::new()),
            // A rejection changes only the record, and may follow from the signer, which is not in the entry.
            Step::Request { .. } if matches!(entry.status, Status::Rejected(_)) => return Ok(Vec::new()),
            Step::Request { expires_at_ms, operation } => {
                let request = Request {
                    key: entry.key,
                    expires_at_ms: *expires_at_ms,
                    reference: None,
                    operation: operation.clone(),
                };
                let slot = self.load_account(entry.account).ok_or("has an unknown sender")?;
                let payout_slot = mojave_ledger::get_returnable_slot(environment, operation);
                (Some(slot), self.apply_request(environment, request, slot)?, payout_slot)
            }
            Step::Receipt(body) => {
                let receipt = self.take_receipt(entry).ok_or("applies a receipt that was not sent")?;
                let receipt = Receipt { body: body.clone(), ..receipt };
                let slot = self.load_account(entry.account);
                let is_returned = matches!(body, ReceiptBody::Order { .. }) && entry.seats.is_empty();
                (
                    slot,
                    mojave_ledger::apply_receipt(
                        &mut self.borrow_ledger(is_returned),
                        environment,
                        &receipt,
                        slot,
                    ),
                    receipt.payout_slot,
                )
            }
        };
        let ReceiptEffects { status, balance_change, seats, receipts } = effects;
        let State { accounts, buckets, journal, .. } = &mut self.state;
        let balance = slot.map_or(0, |slot| accounts.change_balance(buckets, journal, slot, balance_change));
        let is_equal = (status, balance_change, balance, &seats)
            == (entry.status, entry.balance_change, entry.balance, &entry.seats);
        let build_receipt = |AddressedReceipt { account, body }| Receipt {
            key: entry.key,
            digest: entry.digest,
            account,
            reference: None,
            body,
            payout_slot: payout_slot.clone(),
        };
        is_equal
            .then(|| receipts.into_iter().map(build_receipt).collect())
            .ok_or("has another result in the replay")
    }

    fn load_account(&mut self, id: AccountId) -> Option<AccountSlot> {
        self.state.accounts.load(&self.state.buckets, id.bucket(), id)
    }

    /// Executes an accepted `request` as if the key with the most rights for it had signed.
    fn apply_request(
        &mut self,
        environment: &Environment<'_>,
        request: Request,
        slot: AccountSlot,
    ) -> Result<ReceiptEffects, &'static str> {
        let account = self.state.accounts.get(slot);
        let prefers_recovery_key = matches!(
            request.operation,
            Operation::RotateKey { .. } | Operation::UnfreezeAccount | Operation::FreezeAccount
        );
        let public_key = account.recovery_key.filter(|_| prefers_recovery_key).unwrap_or(account.key);
        let signed = SignedRequest { request, public_key, signature: Signature([0; 64]) };
        let ledger = &mut self.borrow_ledger(false);
        let sender = mojave_ledger::authenticate_sender(ledger, environment, &signed, Some(slot))
            .map_err(|_| "is refused in the replay")?;
        let RequestEffects { status, balance_change, receipt } =
            mojave_ledger::apply_request(ledger, environment, &signed, &sender);
        Ok(ReceiptEffects {
            status,
            balance_change,
            seats: Vec::new(),
            receipts: receipt.into_iter().collect(),
        })
    }

    /// Writes the record that the last of `entries` leaves. Each replaces the previous one whole, so none is read.
    fn write_record(
        &mut self,
        environment: &Environment<'_>,
        height: Height,
        entries: &[Entry],
        next_hop: Option<AccountId>,
    ) {
        let [.., entry] = entries else { return };
        let account = match &entry.step {
            Step::Request { .. } => entry.account,
            Step::Replay => return,
            Step::Receipt(body) => {
                // The hops that a shard makes at once follow their request, and update only the sender's record.
                let mut hops =
                    entries.iter().rev().take_while(|hop| hop.key == entry.key && hop.step != Step::Replay);
                let is_immediate = hops.any(|hop| matches!(hop.step, Step::Request { .. }));
                match RecordRole::for_receipt(body) {
                    None => return,
                    Some(_) if is_immediate => entry.key.account,
                    // `Message::Outcome` is in no block, so the replay delivers it at once.
                    Some(_) if self.is_outcome_returned(environment, entry) => entry.key.account,
                    Some(_) => entry.account,
                }
            }
        };
        let record = Record {
            digest: entry.digest,
            status: entry.status,
            height,
            next_hop,
            seats: entry.seats.clone(),
        };
        let key = RowKey::for_record(Partition::for_genesis(account.bucket()), entry.key);
        self.state.journal.write_log.append_value(&key, &RecordValue(&record));
    }

    fn is_outcome_returned(&self, environment: &Environment<'_>, entry: &Entry) -> bool {
        let records = RecordKeeper::new(&environment.settings.parameters, environment.ledger_time_ms);
        environment.protocol.returns_pruned_outcomes
            && entry.status.is_final()
            && records.is_pruned(&self.state, entry.account.bucket(), entry.key)
    }

    pub fn finish_block(&mut self) {
        self.state.journal.finish_block();
        self.state.journal.undo.remove_oldest();
        if let Some(height) = self.taken_height.take() {
            self.state.confirm_flush(height);
        }
        self.state.evict(0);
    }

    pub fn take_changes(&mut self) -> (Height, Box<dyn ChangeSet>) {
        let height = *self.taken_height.insert(self.state.journal.get_open_height() - 1);
        (height, self.state.journal.take_changes().0)
    }
}

fn is_applied_by(receipt: &Receipt, entry: &Entry) -> bool {
    let Step::Receipt(body) = &entry.step else { return false };
    // After a repeated cancellation, the snapshot of an older release may have an order's return with the wrong code.
    let is_corrected = matches!(*body, ReceiptBody::Return { amount, code: RejectCode::EventCancelled }
        if receipt.body == ReceiptBody::Return { amount, code: RejectCode::RouteCongested });
    receipt.account == entry.account && (*body == receipt.body || is_corrected)
}
