//! Audits of scripted chains, in which the test decides what each read of the headers sees.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use mojave_crypto::Digest;
use mojave_types::testing::{build_genesis, certify_header};
use mojave_types::{
    AccountId, BucketId, BucketMove, CertifiedBlock, Entry, EventId, Network, Operation, ReceiptBody,
    RejectCode, RequestId, RequestKey, Seat, SeatChoice, SegmentCounts, ShardEvent, Status, Step, TicketId,
    TicketTerms, Totals, ValidatorId, Value,
};

use super::channels::{SegmentCountTable, SegmentRange};
use super::*;

const ACCOUNT: AccountId = AccountId([2; 16]);
const EVENT: EventId = EventId { issuer: ACCOUNT, number: 1 };
const FREE_SEAT: Seat =
    Seat { number: 1, terms: TicketTerms { face_price: 0, royalty_bps: 0, resale_cap: 0 } };
const HOUR_MS: u64 = 3_600_000;

struct ScriptedLedger {
    network: Network,
    /// Per shard, from height 0.
    chains: Vec<Vec<CertifiedBlock>>,
    /// Per shard, the time of its next block.
    times_ms: [u64; 3],
    /// Per shard, the oldest block that validators have.
    first_heights: [u64; 3],
    /// The heights of the first two reads of the headers. Later reads see every block.
    first_reads: Mutex<Vec<[usize; 3]>>,
    has_channel_backlog: bool,
    /// The sender and the recipient of each channel that executes no segment. Each other channel has a backlog of one
    /// segment, which it has executed by the next read. With `None`, the shards report no counts.
    stalled_channels: Option<Vec<(usize, usize)>>,
    segment_count: AtomicU64,
    /// The value in each segment of a stalled channel, from sequence 0. Only the first is inside the first cut.
    segment_values: Vec<Value>,
    /// If senders have deleted their segments, the executed count of stalled channels after a read of one.
    count_after_deletion: Option<u64>,
    stalled_count: AtomicU64,
}

fn make_key(number: u128) -> RequestKey {
    RequestKey { account: ACCOUNT, id: RequestId::new(1, number) }
}

fn make_value(money: u64, tickets: u64) -> Value {
    Value { money, tickets }
}

impl ScriptedLedger {
    fn new() -> Self {
        let network = Network::new(build_genesis(3, 4)).unwrap();
        let create_chain = |shard: ShardId| {
            let held = make_value([600_000, 400_000, 0][shard.index()], 5);
            let totals = Totals { held, issued_tickets: 5, ..Totals::default() };
            let certificate =
                certify_header(&network, BlockHeader { shard, totals, ..BlockHeader::default() });
            vec![CertifiedBlock { certificate, events: Vec::new(), entries: Vec::new() }]
        };
        let chains = network.shards().map(create_chain).collect();
        let first_reads = Mutex::default();
        Self {
            network,
            chains,
            times_ms: [HOUR_MS; 3],
            first_heights: [1; 3],
            first_reads,
            has_channel_backlog: false,
            stalled_channels: None,
            segment_count: AtomicU64::new(0),
            segment_values: Vec::new(),
            count_after_deletion: None,
            stalled_count: AtomicU64::new(0),
        }
    }

    fn push_block(&mut self, shard: usize, entries: Vec<Entry>, change_totals: impl FnOnce(&mut Totals)) {
        let mut block = self.chains[shard].last().unwrap().clone();
        let header = &mut block.certificate.header;
        header.parent = if header.height == Height(0) { self.network.id } else { header.compute_hash() };
        (header.height, header.ledger_time_ms) = (header.height + 1, self.times_ms[shard]);
        change_totals(&mut header.totals);
        self.times_ms[shard] += 10;
        self.chains[shard].push(CertifiedBlock { entries, events: Vec::new(), ..block });
    }

    /// Adds a block with one hop of the request `number`, which puts `sent` on channels.
    fn push_hop(&mut self, shard: usize, number: u128, step: Step, sent: Value) {
        let received = if let Step::Receipt(body) = &step { body.get_value() } else { Value::default() };
        let change = received.wrapping_sub(sent);
        let entry = Entry {
            key: make_key(number),
            digest: Digest::default(),
            account: ACCOUNT,
            step,
            status: if sent == Value::default() { Status::Settled } else { Status::Saved },
            balance_change: change.money.cast_signed(),
            balance: 0,
            seats: vec![1; sent.tickets as usize],
        };
        self.push_block(shard, vec![entry], |totals| {
            totals.held = totals.held.wrapping_add(change);
            totals.sent = totals.sent.wrapping_add(sent);
            totals.received = totals.received.wrapping_add(received);
        });
    }

    fn push_request(&mut self, shard: usize, number: u128, operation: Operation, sent: Value) {
        self.push_hop(shard, number, Step::Request { expires_at_ms: None, operation }, sent);
    }

    fn push_transfer(&mut self, shard: usize, number: u128) {
        self.push_request(
            shard,
            number,
            Operation::Transfer { to: ACCOUNT, amount: 100 },
            make_value(100, 0),
        );
    }

    fn push_last_hop(&mut self, shard: usize, number: u128, body: ReceiptBody) {
        self.push_hop(shard, number, Step::Receipt(body), Value::default());
    }

    /// Selects protocol 4, and stalls the channel from shard 0 to shard 1 with `value` on it.
    fn stall_channel(&mut self, value: Value) {
        self.has_channel_backlog = true;
        (self.stalled_channels, self.segment_values) = (Some(vec![(0, 1)]), vec![value]);
    }

    fn push_empty_blocks(&mut self, shard: usize, block_count: usize) {
        (0..block_count).for_each(|_| self.push_block(shard, Vec::new(), |_| {}));
    }

    /// Adds a block of `epoch` that hands off and activates the moves with these ids and amounts.
    fn push_handoffs(&mut self, shard: usize, epoch: u64, sent: &[(u32, u64)], activated: &[(u32, u64)]) {
        let [sent_money, received_money] =
            [sent, activated].map(|moves| moves.iter().map(|(_, amount)| amount).sum::<u64>());
        self.push_block(shard, Vec::new(), |totals| {
            totals.held.money = totals.held.money + received_money - sent_money;
            totals.sent.money += sent_money;
            totals.received.money += received_money;
        });
        let (block, bucket) = (self.chains[shard].last_mut().unwrap(), BucketId(0));
        block.certificate.header.epoch = Epoch(epoch);
        let route = BucketMove { bucket, source: ShardId(shard as u16), destination: ShardId(9) };
        let moves = sent.iter().map(|(id, _)| (MoveId(*id), route)).collect();
        block.events.push(ShardEvent::EpochStarted { moves });
        let activate =
            |(id, _): &(u32, u64)| ShardEvent::BucketActivated { id: MoveId(*id), bucket, size_bytes: 0 };
        block.events.extend(activated.iter().map(activate));
    }

    /// Audits the first block of each shard, which is of epoch 1. The control state has switched move 1.
    fn audit_switched_move(&self) -> Result<AuditReport, AuditError> {
        *self.first_reads.lock().unwrap() = vec![[1; 3], [0; 3]];
        self.audit_moves(1, &[1])
    }

    fn audit_moves(&self, epoch: u64, switched_ids: &[u32]) -> Result<AuditReport, AuditError> {
        let switched_ids: Vec<_> = switched_ids.iter().copied().map(MoveId).collect();
        audit_current_cut(self, &self.read_headers()?, Epoch(epoch), &switched_ids, |_| Ok(None))
    }

    fn audit_at(&self, heights: [usize; 3]) -> AuditReport {
        *self.first_reads.lock().unwrap() = vec![heights, [0; 3]];
        self.audit_last_blocks()
    }

    fn audit_last_blocks(&self) -> AuditReport {
        audit_current_cut(self, &self.read_headers().unwrap(), Epoch(0), &[], |_| Ok(None)).unwrap()
    }
}

impl AuditSource for ScriptedLedger {
    const ARRIVAL_TIMEOUT: Duration = Duration::ZERO;

    fn get_network(&self) -> &Network {
        &self.network
    }

    fn read_headers(&self) -> Result<Vec<BlockHeader>, AuditError> {
        let heights = self.first_reads.lock().unwrap().pop();
        let get_header = |(shard, chain): (usize, &Vec<CertifiedBlock>)| {
            chain[heights.map_or(chain.len() - 1, |heights| heights[shard])].certificate.header.clone()
        };
        Ok(self.chains.iter().enumerate().map(get_header).collect())
    }

    fn read_blocks(&self, shard: ShardId, height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        let first_height = Height(self.first_heights[shard.index()]);
        if height < first_height {
            return Err(ClientError::BlocksUnavailable { shard, height, next_height: Some(first_height) });
        }
        Ok(self.chains[shard.index()][height.0 as usize..].iter().take(10).cloned().collect())
    }

    fn list_backlogged_validators(&self) -> Vec<ValidatorId> {
        self.get_network()
            .validators()
            .filter(|id| self.has_channel_backlog && id.shard == ShardId(0))
            .collect()
    }

    fn read_segment_value(&self, range: &SegmentRange) -> Result<Option<Value>, AuditError> {
        if let Some(count) = self.count_after_deletion {
            self.stalled_count.store(count, Ordering::Relaxed);
            return Ok(None);
        }
        let values =
            range.sequences.clone().filter_map(|sequence| self.segment_values.get(sequence as usize));
        Ok(Some(values.copied().fold(Value::default(), Value::wrapping_add)))
    }

    fn read_segment_counts(&self, _: Option<&[Height]>) -> Result<Option<SegmentCountTable>, AuditError> {
        let Some(stalled) = &self.stalled_channels else { return Ok(None) };
        let count = self.segment_count.fetch_add(1, Ordering::Relaxed);
        let get_counts = |shard, peer| SegmentCounts {
            queued_count: count + 1,
            executed_count: if stalled.contains(&(peer, shard)) {
                self.stalled_count.load(Ordering::Relaxed)
            } else {
                count
            },
        };
        Ok(Some((0..3).map(|shard| (0..3).map(|peer| get_counts(shard, peer)).collect()).collect()))
    }
}

fn has_discrepancy(report: &AuditReport) -> bool {
    !report.list_discrepancies().is_empty()
}

#[track_caller]
fn assert_balanced(report: &AuditReport, expected: &[(u128, Value)]) {
    assert!(report.is_balanced(), "{report}");
    assert_itemized(report, expected);
}

/// Accepts `unverified` value, which every stall has before protocol 4.
#[track_caller]
fn assert_itemized(report: &AuditReport, expected: &[(u128, Value)]) {
    assert!(!has_discrepancy(report), "{report}");
    let actual: Vec<_> = report.requests.iter().map(|request| (request.key, request.value)).collect();
    assert_eq!(
        actual,
        expected.iter().map(|(number, value)| (make_key(*number), *value)).collect::<Vec<_>>()
    );
}

#[test]
fn every_cut_of_a_resale_with_a_fee_and_a_royalty_balances() {
    let mut ledger = ScriptedLedger::new();
    let seats = SeatChoice::Any(1);
    let purchase =
        Operation::Purchase { seller: ACCOUNT, event: EVENT, seats: seats.clone(), max_total: 100 };
    ledger.push_request(0, 1, purchase, make_value(100, 0));
    let order = ReceiptBody::Order { event: EVENT, seats, payment: 100 };
    ledger.push_hop(1, 1, Step::Receipt(order), make_value(20 + 3 + 7, 1));
    ledger.push_last_hop(0, 1, ReceiptBody::Delivery { event: EVENT, seats: vec![FREE_SEAT], change: 20 });
    ledger.push_last_hop(2, 1, ReceiptBody::Fee { amount: 3 });
    ledger.push_last_hop(2, 1, ReceiptBody::Royalty { amount: 7 });
    for (heights, expected_heights, expected_value) in [
        ([1, 0, 0], [1, 0, 0], make_value(100, 0)),
        ([1, 1, 0], [1, 1, 0], make_value(30, 1)),
        ([2, 1, 0], [2, 1, 0], make_value(10, 0)),
        ([2, 1, 1], [2, 1, 1], make_value(7, 0)),
        // These lack the cause of a hop.
        ([0, 1, 0], [1, 1, 0], make_value(30, 1)),
        ([0, 0, 1], [1, 1, 1], make_value(27, 1)),
        ([2, 0, 0], [2, 1, 0], make_value(10, 0)),
    ] {
        let report = ledger.audit_at(heights);
        assert_balanced(&report, &[(1, expected_value)]);
        assert_eq!(report.shards.iter().map(|shard| shard.height.0).collect::<Vec<_>>(), expected_heights);
    }
}

#[test]
fn transfer_that_arrived_in_a_deleted_block_is_not_in_flight_whatever_the_clocks() {
    for destination_time_ms in [HOUR_MS - 3000, HOUR_MS / 2, 2 * HOUR_MS] {
        let mut ledger = ScriptedLedger::new();
        ledger.times_ms[1] = destination_time_ms;
        ledger.push_transfer(0, 1);
        ledger.push_last_hop(1, 1, ReceiptBody::Credit { amount: 100 });
        ledger.push_empty_blocks(1, 5);
        ledger.first_heights[1] = 2;
        assert_balanced(&ledger.audit_last_blocks(), &[]);
        ledger.push_transfer(0, 2);
        ledger.stall_channel(make_value(100, 0));
        let report = ledger.audit_last_blocks();
        let is_listed = destination_time_ms < HOUR_MS - 60_000;
        assert_balanced(&report, &[(2, make_value(100, 0))][..usize::from(is_listed)]);
        assert_eq!(report.sent_before_window.money, if is_listed { 0 } else { 100 });
    }
}

#[test]
fn settled_transfer_is_not_listed_for_a_stalled_one_of_the_same_amount() {
    let mut ledger = ScriptedLedger::new();
    ledger.push_transfer(0, 1);
    ledger.push_transfer(0, 2);
    ledger.push_last_hop(2, 2, ReceiptBody::Credit { amount: 100 });
    ledger.push_empty_blocks(2, 1);
    ledger.first_heights = [2, 1, 2];
    assert!(has_discrepancy(&ledger.audit_last_blocks()), "no channel holds the value");
    ledger.stall_channel(make_value(100, 0));
    let report = ledger.audit_last_blocks();
    assert_balanced(&report, &[]);
    assert_eq!(report.sent_before_window, make_value(100, 0));
}

#[test]
fn value_that_is_stalled_behind_a_million_requests_balances() {
    let mut ledger = ScriptedLedger::new();
    ledger.stall_channel(make_value(100, 0));
    ledger.push_transfer(0, 1);
    ledger.push_request(0, 2, Operation::FreezeAccount, Value::default());
    let entry = ledger.chains[0][2].entries[0].clone();
    for block_number in 1..=64 {
        let numbers = (0..16_000).map(|index| block_number * 16_000 + index);
        let entries = numbers.map(|number| Entry { key: make_key(number), ..entry.clone() });
        ledger.push_block(0, entries.collect(), |_| {});
    }
    let report = ledger.audit_last_blocks();
    assert_balanced(&report, &[]);
    assert_eq!(report.sent_before_window, make_value(100, 0));
}

#[test]
fn stalled_transfer_is_found_before_newer_ones_of_the_same_amount() {
    let mut ledger = ScriptedLedger::new();
    ledger.push_transfer(0, 1);
    ledger.push_transfer(0, 2);
    ledger.push_last_hop(1, 2, ReceiptBody::Credit { amount: 100 });
    ledger.push_empty_blocks(1, 500);
    ledger.stall_channel(make_value(100, 0));
    assert_balanced(&ledger.audit_last_blocks(), &[(1, make_value(100, 0))]);
}

#[test]
fn value_that_was_sent_in_a_deleted_block_balances_if_it_arrives_or_a_channel_is_stalled() {
    let mut ledger = ScriptedLedger::new();
    ledger.push_transfer(0, 1);
    ledger.push_empty_blocks(0, 2);
    ledger.first_heights[0] = 2;
    assert!(has_discrepancy(&ledger.audit_last_blocks()), "no channel holds the value");

    ledger.stall_channel(make_value(100, 0));
    let report = ledger.audit_last_blocks();
    assert_balanced(&report, &[]);
    assert_eq!(report.sent_before_window, make_value(100, 0));

    (ledger.stalled_channels, ledger.has_channel_backlog) = (None, false);
    ledger.push_last_hop(1, 1, ReceiptBody::Credit { amount: 100 });
    *ledger.first_reads.lock().unwrap() = vec![[3, 0, 0]; 2];
    assert_balanced(&ledger.audit_last_blocks(), &[(1, make_value(100, 0))]);
}

/// Returns a ledger under protocol 4 in which a transfer from shard 0, in block 1, has not arrived.
fn create_ledger_without_credit(first_height: u64, stalled_channels: &[(usize, usize)]) -> ScriptedLedger {
    let stalled_channels = Some(stalled_channels.to_vec());
    let mut ledger = ScriptedLedger { has_channel_backlog: true, stalled_channels, ..ScriptedLedger::new() };
    ledger.push_transfer(0, 1);
    ledger.push_empty_blocks(0, 2);
    ledger.first_heights[0] = first_height;
    ledger
}

#[test]
fn lost_receipt_fails_the_audit_although_busy_channels_have_a_backlog() {
    for first_height in [2, 1] {
        let report = create_ledger_without_credit(first_height, &[]).audit_last_blocks();
        assert!(report.to_string().contains("NOT BALANCED"), "{report}");
    }
}

#[test]
fn receipt_on_a_stalled_channel_is_verified_with_or_without_its_block() {
    for (first_height, expected) in [(1, &[(1, make_value(100, 0))][..]), (2, &[])] {
        let mut ledger = create_ledger_without_credit(first_height, &[(0, 1)]);
        ledger.segment_values = vec![make_value(100, 0), make_value(7, 0)];
        let report = ledger.audit_last_blocks();
        assert_balanced(&report, expected);
        assert_eq!(report.unverified, Value::default());
    }
}

#[test]
fn parked_receipt_is_not_lost_although_no_channel_is_stalled() {
    let mut ledger = create_ledger_without_credit(1, &[]);
    ledger.push_block(1, Vec::new(), |totals| (totals.received.money, totals.parked.money) = (100, 100));
    assert_balanced(&ledger.audit_last_blocks(), &[(1, make_value(100, 0))]);
}

#[test]
fn lost_receipt_fails_the_audit_while_a_channel_is_stalled() {
    for first_height in [1, 2] {
        let mut ledger = create_ledger_without_credit(first_height, &[(0, 1)]);
        // Only this transfer, and one after the cut, are on the stalled channel.
        ledger.push_transfer(0, 2);
        ledger.segment_values = vec![make_value(100, 0); 2];
        let report = ledger.audit_last_blocks();
        assert!(report.to_string().contains("NOT BALANCED"), "{report}");
        assert_eq!(report.missing, make_value(100, 0));
    }
}

#[test]
fn lost_receipt_fails_the_audit_while_a_handoff_is_stalled() {
    for lost_amount in [0, 100] {
        let mut ledger = create_ledger_without_credit(1, &[(0, 1)]);
        ledger.push_handoffs(0, 1, &[(1, 5000)], &[]);
        (1..3).for_each(|shard| ledger.push_handoffs(shard, 1, &[], &[]));
        ledger.first_heights[0] = 4;
        ledger.segment_values = vec![make_value(5100 - lost_amount, 0)];
        let report = ledger.audit_moves(1, &[1]).unwrap();
        assert_eq!((report.missing.money, report.unverified.money), (lost_amount, 0));
        assert_eq!(report.is_balanced(), lost_amount == 0, "{report}");
    }
}

/// Returns a ledger whose transfer of 100 has not arrived, while the channel with `stored_amount` keeps shard 1 in epoch 0.
fn create_ledger_across_epochs(stored_amount: u64) -> ScriptedLedger {
    let mut ledger = create_ledger_without_credit(2, &[(0, 1)]);
    ledger.push_handoffs(0, 1, &[], &[]);
    ledger.segment_values = vec![make_value(stored_amount, 0)];
    ledger
}

#[track_caller]
fn assert_inconclusive(audit_cut: impl FnMut() -> Result<AuditReport, AuditError>, expected_reason: &str) {
    let error = retry_with_new_cuts(Duration::ZERO, audit_cut).map(|report| report.to_string()).unwrap_err();
    let AuditError::Inconclusive(report) = &error else { panic!("{error}") };
    assert!(!report.is_balanced() && report.to_string().contains("\nINCONCLUSIVE: money "), "{report}");
    assert!(error.to_string().contains(expected_reason), "{error}");
}

#[test]
fn deleted_segment_fails_the_audit_only_if_it_stays_unexecuted() {
    let ledgers = [create_ledger_without_credit(1, &[(0, 1)]), create_ledger_across_epochs(100)];
    for (epoch, mut ledger) in (0..).zip(ledgers) {
        ledger.count_after_deletion = Some(0);
        let text = ledger.audit_moves(epoch, &[]).unwrap().to_string();
        assert!(
            text.contains("NOT BALANCED") && text.contains("shard 1 has lost segments of shard 0"),
            "{text}"
        );
        ledger.count_after_deletion = Some(1);
        assert!(matches!(ledger.audit_moves(epoch, &[]), Err(AuditError::NoConsistentCut)));
    }
}

#[test]
fn value_behind_a_stalled_epoch_marker_is_verified() {
    let report = create_ledger_across_epochs(100).audit_moves(1, &[]).unwrap();
    assert_balanced(&report, &[]);
    assert_eq!(report.unverified, Value::default());
}

#[test]
fn lost_receipt_fails_the_audit_while_an_epoch_marker_is_stalled() {
    let ledger = create_ledger_across_epochs(0);
    assert_inconclusive(|| ledger.audit_moves(1, &[]), "a channel is stalled");
}

#[test]
fn receipt_that_is_parked_after_the_cut_neither_prevents_a_verdict_nor_hides_a_loss() {
    let audit_cut = |stored_amount| {
        let mut ledger = create_ledger_without_credit(1, &[(0, 1)]);
        ledger.segment_values = vec![make_value(stored_amount, 0)];
        ledger.push_transfer(0, 2);
        ledger.push_block(2, Vec::new(), |totals| (totals.received.money, totals.parked.money) = (100, 100));
        *ledger.first_reads.lock().unwrap() = vec![[3, 0, 0]; 2];
        ledger.audit_moves(0, &[])
    };
    assert_inconclusive(|| audit_cut(0), "a channel is stalled");
    assert!(audit_cut(100).unwrap().is_balanced());
}

#[test]
fn parked_receipt_that_is_applied_after_the_cut_hides_no_loss() {
    let mut ledger = create_ledger_without_credit(1, &[(0, 1)]);
    ledger.push_transfer(0, 2);
    ledger.push_block(2, Vec::new(), |totals| (totals.received.money, totals.parked.money) = (100, 100));
    ledger.push_last_hop(2, 2, ReceiptBody::Credit { amount: 100 });
    let totals = &mut ledger.chains[2][2].certificate.header.totals;
    (totals.received.money, totals.parked.money) = (100, 0);
    assert_inconclusive(|| Ok(ledger.audit_at([4, 0, 1])), "a channel is stalled");
}

#[test]
fn value_that_does_not_arrive_is_inconclusive_before_protocol_4() {
    for (first_height, has_channel_backlog) in [(1, false), (1, true), (2, true)] {
        let mut ledger = create_ledger_without_credit(first_height, &[]);
        (ledger.stalled_channels, ledger.has_channel_backlog) = (None, has_channel_backlog);
        assert_inconclusive(|| ledger.audit_moves(0, &[]), "protocol 4");
    }
}

#[test]
fn old_parked_receipt_is_no_discrepancy_before_protocol_4() {
    let mut ledger = create_ledger_without_credit(2, &[]);
    (ledger.stalled_channels, ledger.has_channel_backlog) = (None, false);
    ledger.push_block(1, Vec::new(), |totals| (totals.received.money, totals.parked.money) = (100, 100));
    assert_inconclusive(|| ledger.audit_moves(0, &[]), "protocol 4");
}

#[test]
fn audit_takes_new_cuts_until_unverified_value_arrives() {
    let mut ledger = ScriptedLedger { stalled_channels: None, ..create_ledger_without_credit(2, &[]) };
    let mut attempt_count = 0;
    let result = retry_with_new_cuts(Duration::MAX, || {
        attempt_count += 1;
        if attempt_count > MIN_ATTEMPTS {
            ledger.push_last_hop(1, 1, ReceiptBody::Credit { amount: 100 });
        }
        ledger.audit_moves(0, &[])
    });
    let report = result.unwrap();
    assert!(report.is_balanced() && report.held == report.supply, "{report}");
}

#[test]
fn settled_transfer_to_a_shard_that_is_far_behind_is_no_discrepancy_during_a_stall() {
    let mut ledger = create_ledger_without_credit(1, &[(0, 2)]);
    ledger.segment_values = vec![make_value(100, 0)];
    ledger.times_ms[1] = HOUR_MS / 2;
    ledger.push_request(0, 2, Operation::Transfer { to: ACCOUNT, amount: 7 }, make_value(7, 0));
    ledger.push_last_hop(1, 2, ReceiptBody::Credit { amount: 7 });
    ledger.push_empty_blocks(1, 5);
    ledger.first_heights[1] = 2;
    let report = ledger.audit_last_blocks();
    assert!(report.is_balanced() && report.requests.is_empty(), "{report}");
    assert_eq!(report.sent_before_window, make_value(100, 0));
}

/// Audits a transfer from a deleted block that has not arrived. Its shard reports a backlog of one segment.
fn audit_before_protocol_4(is_busy: bool) -> AuditReport {
    let mut ledger = ScriptedLedger { stalled_channels: None, ..create_ledger_without_credit(2, &[]) };
    if is_busy {
        // This transfer is sent while the backlog is sampled.
        ledger.push_transfer(0, 2);
        *ledger.first_reads.lock().unwrap() = vec![[3, 0, 0]; 4];
    }
    ledger.audit_last_blocks()
}

#[test]
fn value_that_a_backlog_can_hold_is_unverified_before_protocol_4() {
    for report in [false, true].map(audit_before_protocol_4) {
        assert!(report.to_string().contains("INCONCLUSIVE: money 100 "), "{report}");
        assert_itemized(&report, &[]);
        assert_eq!([report.sent_before_window, report.unverified], [make_value(100, 0); 2]);
    }
}

#[test]
fn old_value_without_a_backlog_fails_the_audit_before_protocol_4() {
    let mut ledger = create_ledger_without_credit(2, &[]);
    (ledger.stalled_channels, ledger.has_channel_backlog) = (None, false);
    let report = ledger.audit_last_blocks();
    assert!(report.to_string().contains("NOT BALANCED"), "{report}");
}

#[test]
fn receipt_that_is_forwarded_to_a_stalled_channel_after_the_cut_balances_at_the_next_cut() {
    let mut ledger = create_ledger_without_credit(1, &[(2, 1)]);
    ledger.segment_values = vec![Value::default(), make_value(100, 0)];
    let report = retry_with_new_cuts(Duration::ZERO, || Ok(ledger.audit_last_blocks())).unwrap();
    assert_balanced(&report, &[(1, make_value(100, 0))]);
}

#[test]
fn refund_of_zero_balances_before_and_after_its_last_hop() {
    let returned =
        ReceiptBody::ReturnTicket { event: EVENT, seat: FREE_SEAT, code: RejectCode::EventNotCancelled };
    for last_hop in [ReceiptBody::Refund { amount: 0 }, returned] {
        let mut ledger = ScriptedLedger::new();
        let refund = Operation::RefundTicket { ticket: TicketId { event: EVENT, seat: 1 } };
        ledger.push_request(0, 1, refund, make_value(0, 1));
        let (claim, value) =
            (ReceiptBody::RefundClaim { event: EVENT, seat: FREE_SEAT }, last_hop.get_value());
        ledger.push_hop(1, 1, Step::Receipt(claim), value);
        ledger.push_transfer(1, 2);
        let expected = [(1, value), (2, make_value(100, 0))];
        let expected = &expected[usize::from(value.tickets == 0)..];
        ledger.stall_channel(make_value(100, value.tickets));
        assert_balanced(&ledger.audit_last_blocks(), expected);
        ledger.stall_channel(make_value(100, 0));
        ledger.push_last_hop(0, 1, last_hop);
        assert_balanced(&ledger.audit_at([1, 2, 0]), expected);
    }
}

#[test]
fn cut_ends_before_a_handoff_that_starts_during_the_audit() {
    let mut ledger = ScriptedLedger::new();
    ledger.push_transfer(0, 1);
    ledger.push_block(0, Vec::new(), |totals| {
        (totals.held.money, totals.sent.money) = (totals.held.money - 5000, totals.sent.money + 5000)
    });
    ledger.chains[0][2].certificate.header.epoch = Epoch(1);
    ledger.push_last_hop(1, 1, ReceiptBody::Credit { amount: 100 });
    assert_balanced(&ledger.audit_at([2, 0, 0]), &[(1, make_value(100, 0))]);
}

#[test]
fn overlapping_handoffs_balance_only_if_each_value_arrives_whole() {
    for (first_excess, second_excess) in [(0, 0), (1, 0), (0, 1)] {
        let mut ledger = ScriptedLedger::new();
        ledger.push_handoffs(0, 1, &[(1, 5000)], &[]);
        ledger.push_handoffs(1, 1, &[], &[]);
        ledger.push_handoffs(2, 1, &[], &[]);
        // The block that activates move 1 also hands off move 2, whose value is known only from its activation.
        ledger.push_handoffs(1, 2, &[(2, 300)], &[(1, 5000 + first_excess)]);
        assert!(matches!(ledger.audit_switched_move(), Err(AuditError::NoConsistentCut)));
        ledger.push_handoffs(2, 2, &[], &[(2, 300 + second_excess)]);
        // Move 3 is still in flight, but wholly after the cut.
        ledger.push_handoffs(0, 3, &[(3, 70)], &[]);
        let report = ledger.audit_switched_move().unwrap();
        assert_eq!(report.moving.money, 5000 + first_excess + second_excess);
        assert_eq!(report.is_balanced(), first_excess + second_excess == 0, "{report}");
    }
}

/// Returns a ledger in epoch 0 whose channels have a backlog.
fn create_stalled_ledger() -> ScriptedLedger {
    let mut ledger = ScriptedLedger { has_channel_backlog: true, ..ScriptedLedger::new() };
    (0..3).for_each(|shard| ledger.push_empty_blocks(shard, 2));
    ledger
}

#[test]
fn handoff_on_a_stalled_channel_balances_only_with_the_value_that_left_its_source() {
    for (later_block_count, lost_amount) in [(0, 0), (300, 0), (0, 1), (300, 1)] {
        let mut ledger = create_stalled_ledger();
        // Move 2 arrives, in a block that hands off move 3. Moves 1 and 3 are stalled, and so is a transfer.
        ledger.push_handoffs(0, 1, &[(1, 5000), (2, 300)], &[]);
        ledger.push_handoffs(1, 2, &[(3, 70)], &[(2, 300)]);
        ledger.push_handoffs(0, 2, &[], &[]);
        ledger.push_handoffs(2, 2, &[], &[]);
        ledger.push_transfer(0, 1);
        ledger.push_block(0, Vec::new(), |totals| {
            totals.held.tickets -= lost_amount;
            totals.sent.tickets += lost_amount;
        });
        ledger.push_empty_blocks(0, later_block_count);
        let report = ledger.audit_moves(2, &[1, 3]).unwrap();
        assert_eq!((report.moving, report.sent_before_window), (make_value(5070, 0), Value::default()));
        assert_eq!(report.requests[0].value, make_value(100, 0));
        assert_eq!(has_discrepancy(&report), lost_amount > 0, "{report}");
        ledger.stall_channel(make_value(5170, 0));
        let report = ledger.audit_moves(2, &[1, 3]).unwrap();
        assert_eq!(report.is_balanced(), lost_amount == 0, "{report}");
    }
}

#[test]
fn stalled_handoff_balances_beside_one_that_arrives_after_the_cut() {
    let mut ledger = create_stalled_ledger();
    ledger.push_handoffs(0, 1, &[(1, 5000), (2, 300)], &[]);
    (1..3).for_each(|shard| ledger.push_handoffs(shard, 1, &[], &[]));
    ledger.push_handoffs(1, 1, &[], &[(2, 300)]);
    ledger.stall_channel(make_value(5000, 0));
    *ledger.first_reads.lock().unwrap() = vec![[3; 3]; 2];
    let report = ledger.audit_moves(1, &[1, 2]).unwrap();
    assert_itemized(&report, &[]);
    assert_eq!((report.moving.money, report.sent_before_window.money), (5300, 0));
    // The next cut includes the activation.
    assert_balanced(&ledger.audit_moves(1, &[1, 2]).unwrap(), &[]);
}

#[test]
fn arrived_handoff_of_unknown_value_needs_a_new_cut() {
    let mut ledger = create_stalled_ledger();
    // Each end of move 1 shares its block with a refund claim for a face price of 0.
    let claim = Entry {
        key: make_key(1),
        digest: Digest::default(),
        account: ACCOUNT,
        step: Step::Receipt(ReceiptBody::RefundClaim { event: EVENT, seat: FREE_SEAT }),
        status: Status::Saved,
        balance_change: 0,
        balance: 0,
        seats: Vec::new(),
    };
    let operation = Operation::RefundTicket { ticket: TicketId { event: EVENT, seat: 1 } };
    let returned =
        ReceiptBody::ReturnTicket { event: EVENT, seat: FREE_SEAT, code: RejectCode::EventNotCancelled };
    let steps =
        [Step::Request { expires_at_ms: None, operation }, claim.step.clone(), Step::Receipt(returned)];
    ledger.push_handoffs(0, 1, &[(1, 5000)], &[]);
    (1..3).for_each(|shard| ledger.push_handoffs(shard, 1, &[], &[]));
    ledger.push_handoffs(1, 1, &[], &[(1, 5000)]);
    for shard in 0..2 {
        let entries = steps.clone().map(|step| Entry { key: make_key(shard as u128), step, ..claim.clone() });
        ledger.chains[shard].last_mut().unwrap().entries = entries.into();
    }
    *ledger.first_reads.lock().unwrap() = vec![[3; 3]; 2];
    let result = ledger.audit_moves(1, &[1]).map(|report| report.sent_before_window);
    assert!(matches!(result, Err(AuditError::NoConsistentCut)), "sent_before_window is {result:?}");
    let report = ledger.audit_moves(1, &[1]).unwrap();
    assert_balanced(&report, &[]);
    assert_eq!(report.sent_before_window, Value::default());
}

#[test]
fn stalled_handoff_from_a_deleted_block_is_not_listed() {
    let mut ledger = create_stalled_ledger();
    ledger.push_handoffs(0, 1, &[(1, 5000)], &[]);
    (1..3).for_each(|shard| ledger.push_handoffs(shard, 1, &[], &[]));
    ledger.push_empty_blocks(0, 2);
    ledger.first_heights[0] = 4;
    ledger.stall_channel(make_value(5000, 0));
    let report = ledger.audit_moves(1, &[1]).unwrap();
    assert_balanced(&report, &[]);
    assert_eq!((report.moving.money, report.sent_before_window.money), (0, 5000));
}

#[test]
fn shard_that_a_stalled_channel_keeps_in_an_earlier_epoch_is_audited_there() {
    let mut ledger = create_stalled_ledger();
    // Shard 1 has not got the marker, so it has not handed off move 2.
    ledger.push_handoffs(0, 1, &[(1, 5000)], &[]);
    ledger.push_handoffs(2, 1, &[], &[]);
    ledger.stall_channel(make_value(5000, 0));
    let report = ledger.audit_moves(1, &[1, 2]).unwrap();
    assert_balanced(&report, &[]);
    assert_eq!(report.moving.money, 5000);

    // The header of shard 1 is read before its handoff, and that of shard 2 after the activation.
    ledger.push_handoffs(1, 1, &[(2, 300)], &[]);
    ledger.push_handoffs(2, 1, &[], &[(2, 300)]);
    *ledger.first_reads.lock().unwrap() = vec![[3, 2, 4], [3, 2, 3]];
    assert!(matches!(ledger.audit_moves(1, &[1, 2]), Err(AuditError::NoConsistentCut)));
}

#[test]
fn audit_takes_a_new_cut_after_validators_drop_the_state_of_one() {
    let ledger = ScriptedLedger::new();
    for (failure_count, timeout, is_ok) in [(5, Duration::MAX, true), (5, Duration::ZERO, false)] {
        let mut attempt_count = 0;
        let result = retry_with_new_cuts(timeout, || {
            attempt_count += 1;
            audit_current_cut(
                &ledger,
                &ledger.read_headers()?,
                Epoch(0),
                &[],
                |&BlockHeader { shard, height, .. }| {
                    if attempt_count > failure_count {
                        Ok(None)
                    } else {
                        Err(ClientError::HeightUnavailable { shard, height }.into())
                    }
                },
            )
        });
        assert_eq!(result.is_ok(), is_ok);
    }
}

#[test]
fn ledger_with_wrong_totals_fails() {
    let corruptions: [fn(&mut Totals); 6] = [
        |totals| totals.held.money += 1,
        |totals| totals.held.tickets += 1,
        |totals| totals.sent.money += 1,
        // These keep the total equal to the supply.
        |totals| (totals.held.money, totals.sent.money) = (totals.held.money - 1, totals.sent.money + 1),
        |totals| (totals.held.money, totals.sent.money) = (totals.held.money + 100, totals.sent.money - 100),
        |totals| (totals.held.tickets, totals.sent.tickets) = (totals.held.tickets - 1, 1),
    ];
    for (index, corrupt_totals) in corruptions.into_iter().enumerate() {
        let mut ledger = ScriptedLedger::new();
        ledger.has_channel_backlog = true;
        ledger.push_transfer(0, 1);
        ledger.push_block(0, Vec::new(), corrupt_totals);
        assert!(has_discrepancy(&ledger.audit_last_blocks()), "corruption {index}");
    }
}

/// Returns a ledger in which shard 2 has got a credit of 100 that no shard sent, and shard 0 sends transfers of 100.
fn create_ledger_with_excess(transfer_count: usize) -> ScriptedLedger {
    let mut ledger = ScriptedLedger::new();
    ledger.push_last_hop(2, 99, ReceiptBody::Credit { amount: 100 });
    (0..transfer_count).for_each(|number| ledger.push_transfer(0, number as u128));
    ledger
}

#[test]
fn created_money_fails_the_audit_although_the_first_arrivals_add_up() {
    for (transfer_count, stalled_channels) in [(1, None), (2, None), (1, Some(vec![])), (2, Some(vec![]))] {
        let mut ledger = ScriptedLedger { stalled_channels, ..create_ledger_with_excess(transfer_count) };
        for number in 0..transfer_count {
            ledger.push_last_hop(1, number as u128, ReceiptBody::Credit { amount: 100 });
        }
        let cut = [transfer_count, 0, 1];
        *ledger.first_reads.lock().unwrap() = vec![[transfer_count, transfer_count - 1, 1], cut, cut];
        let report = ledger.audit_last_blocks();
        assert!(has_discrepancy(&report), "{report}");
    }
}

#[test]
fn created_money_fails_the_audit_although_a_stalled_channel_holds_the_same_amount() {
    let mut ledger = create_ledger_with_excess(1);
    ledger.stall_channel(make_value(100, 0));
    assert_eq!(ledger.audit_last_blocks().missing.money.cast_signed(), -100);
    ledger.stalled_channels = None;
    assert_inconclusive(|| ledger.audit_moves(0, &[]), "do not count them");
}

#[test]
fn created_money_fails_the_audit_although_the_same_amount_is_parked() {
    for stalled_channels in [None, Some(vec![])] {
        let mut ledger = ScriptedLedger { stalled_channels, ..create_ledger_with_excess(1) };
        ledger.push_block(1, Vec::new(), |totals| (totals.received.money, totals.parked.money) = (100, 100));
        assert!(matches!(ledger.audit_moves(0, &[]), Err(AuditError::NoConsistentCut)));
    }
}

/// The bug is open: `journal/audit-passed-created-money.md`.
#[test]
#[should_panic(expected = "the audit passed created money")]
fn created_money_fails_the_audit_beside_an_old_stall_of_the_same_amount_before_protocol_4() {
    let mut ledger = ScriptedLedger { has_channel_backlog: true, ..create_ledger_with_excess(1) };
    ledger.push_empty_blocks(0, 2);
    ledger.first_heights[0] = 2;
    assert!(!ledger.audit_last_blocks().is_balanced(), "the audit passed created money");
}
