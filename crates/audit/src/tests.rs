//! Audits of two shards whose books are scripted, one element per height.

use mojave_types::testing::build_genesis;
use mojave_types::{BlockHeader, ChannelBooks, Epoch, Network, SegmentValue, Totals, Value};

use super::*;

const fn build_money(money: u64) -> Value {
    Value { money, tickets: 0 }
}

struct Ledger {
    network: Network,
    histories: [Vec<ShardBooks>; 2],
}

impl Ledger {
    fn new() -> Self {
        let mut genesis = build_genesis(2, 4);
        genesis.accounts[0].balance += 10_000;
        let supply = genesis.compute_supply() as u64;
        let build_history = |(shard, money)| {
            let totals = Totals { held: build_money(money), ..Totals::default() };
            let header = BlockHeader { shard: ShardId(shard), totals, ..BlockHeader::default() };
            vec![ShardBooks { header, channels: vec![ChannelBooks::default(); 2] }]
        };
        Self {
            network: Network::new(genesis).unwrap(),
            histories: [(0, supply - 5000), (1, 5000)].map(build_history),
        }
    }

    fn add_block(&mut self, shard: usize, update: impl FnOnce(&mut Totals, &mut ChannelBooks)) {
        let mut books = self.histories[shard].last().unwrap().clone();
        books.header.height += 1;
        update(&mut books.header.totals, &mut books.channels[1 - shard]);
        self.histories[shard].push(books);
    }

    fn send(&mut self, shard: usize, money: u64) {
        self.add_block(shard, |totals, channel| {
            (totals.held.money, totals.sent.money) = (totals.held.money - money, totals.sent.money + money);
            channel.queued_count += 1;
            channel.segment_values.push(SegmentValue { total: build_money(money), ..Default::default() });
        });
    }

    fn receive(&mut self, shard: usize, money: u64) {
        self.add_block(shard, |totals, channel| {
            (totals.held.money, totals.received.money) =
                (totals.held.money + money, totals.received.money + money);
            channel.executed_count += 1;
        });
    }

    fn acknowledge(&mut self, shard: usize) {
        self.add_block(shard, |_, channel| {
            channel.acknowledged_count += 1;
            channel.segment_values.remove(0);
        });
    }

    /// The first read gets `first_heights`, or else the newest.
    fn audit(&self, mut first_heights: Option<[usize; 2]>) -> Result<AuditReport, AuditError> {
        let read_books = |requests: &[cut::BooksRequest]| {
            let current =
                first_heights.take().unwrap_or(self.histories.each_ref().map(|history| history.len() - 1));
            let get_books = |&(shard, height): &cut::BooksRequest| {
                self.histories[shard.index()]
                    [height.map_or(current[shard.index()], |height| height.0 as usize)]
                .clone()
            };
            Ok(requests.iter().map(get_books).collect())
        };
        cut::find_cut(read_books, 2).map(|(cut, broken)| AuditReport::new(&self.network, &cut, broken))
    }
}

#[test]
fn correct_ledger_is_balanced_from_any_first_heights() {
    let mut ledger = Ledger::new();
    for money in 1..6 {
        let sender = money as usize % 2;
        ledger.send(sender, money);
        ledger.send(sender, 10 * money);
        ledger.receive(1 - sender, money);
        ledger.acknowledge(sender);
        ledger.receive(1 - sender, 10 * money);
        ledger.acknowledge(sender);
    }
    let [left_count, right_count] = ledger.histories.each_ref().map(Vec::len);
    let mut has_value_in_flight = false;
    for heights in (0..left_count).flat_map(|left| (0..right_count).map(move |right| [left, right])) {
        let report = ledger.audit(Some(heights)).unwrap();
        assert!(report.is_balanced() && report.in_flight.money <= 55, "from {heights:?}: {report}");
        assert!(report.shards.iter().zip(heights).all(|(shard, height)| shard.height.0 >= height as u64));
        has_value_in_flight |= !report.channels.is_empty();
    }
    assert!(has_value_in_flight);
}

#[test]
fn stalled_channel_is_listed_with_its_value() {
    let mut ledger = Ledger::new();
    [7, 70, 700].into_iter().for_each(|money| ledger.send(1, money));
    ledger.receive(0, 7);
    let report = ledger.audit(None).unwrap();
    let expected = ChannelBalance {
        sender: ShardId(1),
        recipient: ShardId(0),
        segment_count: 2,
        value: build_money(770),
    };
    assert!(report.is_balanced() && report.channels == [expected], "{report}");
}

#[test]
fn created_money_fails_the_audit_although_a_stalled_channel_holds_the_same_amount() {
    let mut ledger = Ledger::new();
    ledger.send(0, 1000);
    ledger.receive(1, 1000);
    // Shard 0 is rolled back, and reuses the sequence number for a segment without value.
    ledger.histories[0].pop();
    ledger.send(0, 0);
    ledger.send(0, 1000);
    let report = ledger.audit(None).unwrap();
    assert_eq!((report.in_flight.money, report.missing.money.cast_signed()), (0, -1000));
    assert!(report.to_string().contains("NOT BALANCED"), "{report}");
}

#[test]
fn receipt_that_is_acknowledged_without_a_credit_is_missing() {
    let mut ledger = Ledger::new();
    ledger.send(0, 9);
    ledger.receive(1, 0);
    let report = ledger.audit(None).unwrap();
    assert!(!report.is_balanced() && report.missing == build_money(9), "{report}");
}

/// Shard 0 issues 3 tickets, and sends them with money 40 in a bucket.
fn start_handoff() -> (Ledger, Value) {
    let (mut ledger, value) = (Ledger::new(), Value { money: 40, tickets: 3 });
    ledger.add_block(0, |totals, channel| {
        (totals.held.money, totals.sent, totals.issued_tickets) = (totals.held.money - 40, value, 3);
        channel.queued_count += 1;
        channel.segment_values.push(SegmentValue { total: value, moving: value });
    });
    (ledger, value)
}

#[test]
fn moving_bucket_balances_only_if_its_money_and_tickets_arrive_whole() {
    let (ledger, sent) = start_handoff();
    let report = ledger.audit(None).unwrap();
    assert!(report.is_balanced() && report.moving == sent, "{report}");
    for (money, tickets) in [(40, 3), (39, 3), (41, 3), (40, 2), (40, 4)] {
        let (mut ledger, arrived) = (start_handoff().0, Value { money, tickets });
        ledger.add_block(1, |totals, channel| {
            (totals.held, totals.received) = (totals.held.wrapping_add(arrived), arrived);
            channel.executed_count += 1;
        });
        let report = ledger.audit(None).unwrap();
        assert_eq!((report.is_balanced(), report.moving), (arrived == sent, Value::default()), "{report}");
    }
}

#[test]
fn parked_receipt_balances_until_it_is_dropped_or_applied_twice() {
    for (parked_money, credited_money, is_balanced) in
        [(9, 0, true), (0, 9, true), (0, 0, false), (9, 9, false)]
    {
        let mut ledger = Ledger::new();
        ledger.send(0, 9);
        ledger.add_block(1, |totals, channel| {
            (totals.parked.money, totals.received.money) = (parked_money, 9);
            totals.held.money += credited_money;
            channel.executed_count += 1;
        });
        let report = ledger.audit(None).unwrap();
        assert_eq!(report.is_balanced(), is_balanced, "{report}");
    }
}

#[test]
fn rollback_of_either_end_breaks_the_channel() {
    for rolled_back_shard in 0..2 {
        let mut ledger = Ledger::new();
        ledger.send(0, 0);
        ledger.receive(1, 0);
        ledger.acknowledge(0);
        ledger.histories[rolled_back_shard].truncate(1);
        let report = ledger.audit(None).unwrap();
        assert!(!report.is_balanced() && report.broken_channels == [(ShardId(0), ShardId(1))], "{report}");
    }
}

#[test]
fn totals_that_differ_from_the_supply_the_accounts_or_the_entries_fail_the_audit() {
    let mut ledger = Ledger::new();
    let mut report = ledger.audit(None).unwrap();
    report.shards[1].accounts = Some(AccountSum { account_count: 1, held: build_money(4999) });
    assert_eq!(report.list_discrepancies(), ["the accounts of shard 1 do not add up to what it holds"]);
    ledger.add_block(1, |totals, _| totals.held.money += 1);
    assert_eq!(ledger.audit(None).unwrap().list_discrepancies(), ["the total differs from the supply"]);
    let [parent, header] = [0, 1].map(|height| ledger.histories[1][height].header.clone());
    let certificate = mojave_types::testing::certify_header(&ledger.network, header.clone());
    let block = mojave_types::CertifiedBlock { certificate, events: Vec::new(), entries: Vec::new() };
    assert!(!blocks::matches_totals(&parent, &block) && blocks::matches_totals(&header, &block));
}

#[test]
fn cut_does_not_span_a_restore() {
    let mut ledger = Ledger::new();
    ledger.histories[1][0].header.epoch = Epoch(1_000_000_000);
    assert!(matches!(ledger.audit(None), Err(AuditError::NoConsistentCut)));
}
