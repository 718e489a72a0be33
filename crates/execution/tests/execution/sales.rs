//! Sale rules, rows and seat holds.

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Settled};
use mojave_types::*;

use crate::harness::*;

const HOLD_MS: u32 = 1000;

type Seats = Result<Vec<u32>, RejectCode>;

/// The sale of the genesis event, whose issuer starts on shard 1.
pub struct TestSale {
    pub test: TestNetwork,
    pub event: EventId,
}

fn choose_adjacent(count: u8) -> SeatChoice {
    SeatChoice::Adjacent { count, within: None }
}

impl TestSale {
    pub fn new(rules: SaleRules) -> Self {
        Self::with_protocol(rules, ProtocolVersion::LATEST)
    }

    pub fn with_protocol(rules: SaleRules, protocol_version: ProtocolVersion) -> Self {
        let parameters = Parameters { fee_bps: 250, ..Parameters::default() };
        let test =
            TestNetwork::from_genesis(Genesis { parameters, protocol_version, ..build_test_genesis(2, 24) });
        let mut sale = Self { event: test.get_genesis_event(), test };
        assert_eq!(sale.set_rules(rules), Settled);
        sale
    }

    fn with_holds() -> Self {
        Self::new(SaleRules { hold_ms: Some(HOLD_MS), ..SaleRules::default() })
    }

    pub fn run_as_issuer(&mut self, operation: Operation) -> Status {
        self.test.run(self.event.issuer, operation)
    }

    pub fn set_rules(&mut self, rules: SaleRules) -> Status {
        self.run_as_issuer(Operation::SetSaleRules { event_number: 0, rules })
    }

    fn set_rows(&mut self, first_seat: u32, row_lengths: &[u16]) -> Status {
        self.run_as_issuer(Operation::SetRows {
            event_number: 0,
            first_seat,
            row_lengths: row_lengths.to_vec(),
        })
    }

    fn update_seats(
        &mut self,
        seats: std::ops::Range<u32>,
        face_price: Option<Amount>,
        opens_at_ms: Option<u64>,
        is_withdrawn: Option<bool>,
    ) -> Status {
        let seats = SeatSpan { first_seat: seats.start, seat_count: seats.len() as u32 };
        self.run_as_issuer(Operation::UpdateSeats {
            event_number: 0,
            seats,
            face_price,
            opens_at_ms,
            is_withdrawn,
        })
    }

    fn request_seats(&mut self, account: AccountId, operation: Operation) -> Seats {
        let signed = self.test.sign(account, operation);
        let entry = self.test.settle(&signed);
        if let Rejected(code) = entry.status { Err(code) } else { Ok(entry.seats) }
    }

    fn build_purchase(&self, seats: SeatChoice) -> Operation {
        Operation::Purchase { seller: self.event.issuer, event: self.event, seats, max_total: 40_000 }
    }

    fn buy(&mut self, buyer: AccountId, seats: SeatChoice) -> Seats {
        self.request_seats(buyer, self.build_purchase(seats))
    }

    fn hold(&mut self, buyer: AccountId, seats: SeatChoice) -> Seats {
        self.request_seats(buyer, Operation::HoldSeats { event: self.event, seats, max_total: 40_000 })
    }

    fn release(&mut self, buyer: AccountId, seats: &[u32]) -> Status {
        self.test.run(buyer, Operation::ReleaseSeats { event: self.event, seats: seats.to_vec() })
    }

    pub fn list_states(&mut self, limit: u16) -> Vec<SeatState> {
        let answer = self.test.read(Query::SeatMap { event: self.event, first_seat: 0, limit });
        let Answer::SeatMap(seats) = answer else { panic!("expected a seat map, got {answer:?}") };
        seats.iter().map(|status| status.state).collect()
    }
}

#[test]
fn adjacent_seats_are_neighbors_in_one_row() {
    let mut sale = TestSale::with_holds();
    let [first, second, third] = sale.test.get_wallets();
    assert_eq!(sale.set_rows(0, &[6, 3, 53, 4]), Settled);
    assert_eq!(sale.buy(first, SeatChoice::Named(vec![1, 3])), Ok(vec![1, 3]));
    assert_eq!(sale.buy(first, choose_adjacent(4)), Ok(vec![9, 10, 11, 12]));
    assert_eq!(sale.buy(second, choose_adjacent(3)), Ok(vec![6, 7, 8]));
    assert_eq!(sale.buy(second, SeatChoice::Any(3)), Ok(vec![0, 2, 4]));
    let choose_within = |count, first_seat, seat_count| SeatChoice::Adjacent {
        count,
        within: Some(SeatSpan { first_seat, seat_count }),
    };
    assert_eq!(sale.buy(third, choose_within(4, 60, 5)), Err(SeatUnavailable));
    assert_eq!(sale.buy(third, choose_within(4, 60, 6)), Ok(vec![62, 63, 64, 65]));
    assert_eq!(sale.buy(third, choose_within(1, 2000, u32::MAX)), Err(SaleNotOpen));
    for (first_seat, row_lengths) in [(0, [5, 0]), (0, [2048, 1]), (u32::MAX - 1, [1, 1])] {
        assert_eq!(sale.set_rows(first_seat, &row_lengths), Rejected(InvalidArgument));
    }
    sale.test.verify_history();
}

#[test]
fn limit_counts_purchases_and_holds_and_a_presale_needs_admission() {
    let rules = SaleRules {
        max_tickets_per_account: Some(4),
        hold_ms: Some(HOLD_MS),
        presale_ends_at_ms: Some(START_TIME_MS + 60_000),
        ..SaleRules::default()
    };
    let mut sale = TestSale::new(rules);
    let [fan, stranger] = sale.test.get_wallets();
    assert_eq!(sale.buy(fan, SeatChoice::Any(1)), Err(NotAdmitted));
    let admission = Operation::AdmitAccounts { event_number: 0, accounts: vec![fan], is_admitted: true };
    assert_eq!(sale.run_as_issuer(admission), Settled);
    assert_eq!(sale.hold(stranger, SeatChoice::Any(1)), Err(NotAdmitted));
    assert_eq!(sale.buy(fan, SeatChoice::Any(2)), Ok(vec![0, 1]));
    assert_eq!(sale.hold(fan, SeatChoice::Any(2)), Ok(vec![2, 3]));
    assert_eq!(sale.buy(fan, SeatChoice::Any(1)), Err(TicketLimitExceeded));
    assert_eq!(sale.buy(fan, SeatChoice::Held(vec![3])), Ok(vec![3]));

    sale.test.now_ms += 60_000;
    let gift = Operation::TransferTicket { ticket: TicketId { event: sale.event, seat: 0 }, to: stranger };
    assert_eq!(sale.test.run(fan, gift), Settled);
    assert_eq!(sale.hold(fan, SeatChoice::Any(2)), Err(TicketLimitExceeded));
    assert_eq!(sale.buy(stranger, SeatChoice::Any(1)), Ok(vec![2]));
    assert_eq!(sale.buy(fan, SeatChoice::Any(1)), Ok(vec![4]));
    sale.test.verify_history();
}

#[test]
fn held_seats_keep_their_price_and_return_on_release_and_expiry() {
    let mut sale = TestSale::with_holds();
    let [fan, rival] = sale.test.get_wallets();
    assert_eq!(sale.update_seats(3..2000, None, None, Some(true)), Settled);
    assert_eq!(sale.hold(fan, choose_adjacent(3)), Ok(vec![0, 1, 2]));
    assert_eq!(sale.buy(rival, SeatChoice::Any(1)), Err(SeatUnavailable));
    assert_eq!(sale.hold(rival, SeatChoice::Named(vec![1])), Err(SeatUnavailable));
    assert_eq!(sale.buy(rival, SeatChoice::Held(vec![1])), Err(HoldNotFound));
    assert_eq!(sale.release(rival, &[1]), Rejected(HoldNotFound));

    assert_eq!(sale.update_seats(0..3, Some(7000), None, None), Settled);
    assert_eq!(sale.buy(fan, SeatChoice::Held(vec![0])), Ok(vec![0]));
    assert_eq!(sale.release(fan, &[1]), Settled);
    assert_eq!(
        sale.list_states(4),
        [SeatState::Sold, SeatState::Available, SeatState::Held, SeatState::Withdrawn]
    );
    assert_eq!(sale.buy(rival, choose_adjacent(2)), Err(SeatUnavailable));

    // Without any request, the shard makes a block at the end of the hold.
    sale.test.now_ms += u64::from(HOLD_MS) + 100;
    sale.test.drain();
    assert_eq!(sale.list_states(3)[2], SeatState::Available);
    assert_eq!(sale.buy(fan, SeatChoice::Held(vec![2])), Err(HoldNotFound));
    assert_eq!(sale.buy(rival, choose_adjacent(2)), Ok(vec![1, 2]));
    let balances = [fan, rival].map(|account| INITIAL_BALANCE - sale.test.get_balance(account));
    assert_eq!(balances, [5000, 14_000]);
    sale.test.verify_history();
}

#[test]
fn hold_needs_the_rule_the_funds_and_a_quota() {
    let mut sale = TestSale::new(SaleRules::default());
    let ([fan], event) = (sale.test.get_wallets(), sale.event);
    assert_eq!(sale.hold(fan, SeatChoice::Any(1)), Err(NotAuthorized));
    assert_eq!(
        sale.set_rules(SaleRules { hold_ms: Some(0), ..SaleRules::default() }),
        Rejected(InvalidArgument)
    );
    assert_eq!(sale.set_rules(SaleRules { hold_ms: Some(HOLD_MS), ..SaleRules::default() }), Settled);
    for (max_total, code) in [(INITIAL_BALANCE + 1, InsufficientFunds), (4999, PriceTooHigh)] {
        assert_eq!(
            sale.test.run(fan, Operation::HoldSeats { event, seats: SeatChoice::Any(1), max_total }),
            Rejected(code)
        );
    }
    let results = [8, 8, 1].map(|count| sale.hold(fan, choose_adjacent(count)).map(|seats| seats[0]));
    assert_eq!(results, [Ok(0), Ok(8), Err(QuotaExceeded)]);
    assert_eq!(sale.run_as_issuer(Operation::CancelEvent { event_number: 0 }), Settled);
    assert_eq!(sale.buy(fan, SeatChoice::Held(vec![0])), Err(EventCancelled));
    assert_eq!(sale.test.get_balance(fan), INITIAL_BALANCE);
    sale.test.verify_history();
}

#[test]
fn expired_hold_stays_expired_on_a_shard_whose_time_is_behind() {
    let mut sale = TestSale::with_holds();
    sale.test.clock_lags_ms[0] = 10 * u64::from(HOLD_MS);
    let [rival, fan] = sale.test.get_wallets();
    assert_eq!(sale.hold(fan, SeatChoice::Any(2)), Ok(vec![0, 1]));
    sale.test.now_ms += u64::from(HOLD_MS);
    assert_eq!(sale.hold(rival, SeatChoice::Any(1)), Ok(vec![0]));

    sale.test.move_bucket(sale.event.issuer.bucket(), 0);
    assert_eq!(sale.buy(fan, SeatChoice::Held(vec![0])), Err(HoldNotFound));
    assert_eq!(sale.buy(fan, SeatChoice::Held(vec![1])), Err(HoldNotFound));
    assert_eq!(sale.buy(rival, SeatChoice::Held(vec![0])), Ok(vec![0]));
    sale.test.verify_history();
}

#[test]
fn update_splits_ranges_and_moves_the_opening() {
    let mut sale = TestSale::with_holds();
    let ([fan], opens_at_ms) = (sale.test.get_wallets(), START_TIME_MS + 60_000);
    assert_eq!(sale.update_seats(0..u32::MAX, None, Some(opens_at_ms), None), Settled);
    assert_eq!(sale.buy(fan, choose_adjacent(2)), Err(SaleNotOpen));
    assert_eq!(sale.update_seats(100..102, Some(1), Some(0), None), Settled);
    assert_eq!(sale.buy(fan, choose_adjacent(3)), Err(SeatUnavailable));
    assert_eq!(sale.buy(fan, choose_adjacent(2)), Ok(vec![100, 101]));
    assert_eq!(sale.update_seats(2000..3000, Some(1), None, None), Rejected(InvalidArgument));
    assert_eq!(sale.update_seats(0..2049, None, None, Some(true)), Rejected(InvalidArgument));
    for seat in (200..452).step_by(2) {
        assert_eq!(sale.update_seats(seat..seat + 1, Some(2), None, None), Settled);
    }
    assert_eq!(sale.update_seats(600..601, Some(2), None, None), Rejected(RangeLimitExceeded));
    let Answer::Event(Some(event)) = sale.test.read(Query::Event(sale.event)) else {
        panic!("expected the event")
    };
    assert_eq!((event.ranges.len(), event.unsold_count), (255, 1998));
    sale.test.verify_history();
}

#[test]
fn stadium_sells_out_in_neighbors_at_a_constant_cost() {
    const SEAT_COUNT: u32 = 80_000;
    let mut test = TestNetwork::new(1);
    let [issuer, fan] = test.get_wallets();
    let terms = TicketTerms { face_price: 0, ..DERIVED_TICKET_TERMS };
    let range = SeatRange { first_seat: 0, seat_count: SEAT_COUNT, terms, opens_at_ms: 0 };
    assert_eq!(test.run(issuer, Operation::IssueTickets { event_number: 0, range }), Settled);
    for first_seat in (0..SEAT_COUNT).step_by(2000) {
        let row_lengths = [23, 26, 31].repeat(25);
        assert_eq!(
            test.run(issuer, Operation::SetRows { event_number: 0, first_seat, row_lengths }),
            Settled
        );
    }
    let (event, mut sold_count, mut row_counts) = (EventId { issuer, number: 0 }, 0, Vec::new());
    // The first orders leave a remainder in each row, which the later ones must pass or fill.
    for (count, order_count) in [(4, 19_000), (3, 3000), (2, 2000), (1, 2000)] {
        for _ in 0..order_count / 1000 {
            let order =
                Operation::Purchase { seller: issuer, event, seats: choose_adjacent(count), max_total: 0 };
            let items = (0..1000).map(|_| Item::Request(test.sign(fan, order.clone()))).collect();
            let previous_count = test.get_executor(0).count_row_reads();
            let entries = test.commit(0, items).iter().flat_map(|block| block.entries.iter());
            sold_count +=
                entries.filter(|entry| entry.status == Settled).map(|entry| entry.seats.len()).sum::<usize>();
            row_counts.push(test.get_executor(0).count_row_reads() - previous_count);
        }
    }
    assert_eq!(sold_count, SEAT_COUNT as usize);
    assert!(row_counts.iter().all(|count| *count <= row_counts[0] * 3 / 2), "{row_counts:?}");
    assert!(row_counts[row_counts.len() - 1] < row_counts[0] / 2, "{row_counts:?}");
}

#[test]
fn new_seat_choices_are_malformed_before_protocol_3() {
    let mut test = TestNetwork::with_protocol(1, ProtocolVersion::V2);
    let ([fan], event) = (test.get_wallets(), test.get_genesis_event());
    for seats in [choose_adjacent(1), SeatChoice::Held(vec![0])] {
        let signed =
            test.sign(fan, Operation::Purchase { seller: event.issuer, event, seats, max_total: 5000 });
        assert_eq!(test.get_executor(0).check_admission(&signed), Err(Refusal::Malformed));
        assert_eq!(test.submit(&signed), Err(Refusal::Malformed));
    }
}

impl TestSale {
    fn count_ranges(&mut self) -> usize {
        let answer = self.test.read(Query::Event(self.event));
        let Answer::Event(Some(event)) = answer else { panic!("expected an event, got {answer:?}") };
        event.ranges.len()
    }

    fn issue_seats(&mut self, first_seat: u32, seat_count: u32) {
        let range = SeatRange { first_seat, seat_count, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
        assert_eq!(self.run_as_issuer(Operation::IssueTickets { event_number: 0, range }), Settled);
    }

    fn raise_and_restore_price(&mut self, seats: std::ops::Range<u32>) {
        for price in [9000, DERIVED_TICKET_TERMS.face_price] {
            assert_eq!(self.update_seats(seats.clone(), Some(price), None, None), Settled);
        }
    }

    /// Buys 4 adjacent seats from seat 5,000 on.
    fn buy_issued_seats(&mut self) -> Seats {
        let ([fan], within) = (self.test.get_wallets(), Some(SeatSpan { first_seat: 5000, seat_count: 100 }));
        self.buy(fan, SeatChoice::Adjacent { count: 4, within })
    }
}

#[test]
fn restored_price_merges_its_ranges() {
    let mut sale = TestSale::new(SaleRules::default());
    sale.issue_seats(5000, 6);
    assert_eq!(sale.update_seats(5002..5004, Some(9000), None, None), Settled);
    // The failed search stores a bound, which the merge must reset.
    assert_eq!(sale.buy_issued_seats(), Err(SeatUnavailable));
    sale.raise_and_restore_price(5002..5004);
    assert_eq!(sale.buy_issued_seats(), Ok(vec![5000, 5001, 5002, 5003]));
    (0..200).for_each(|index| sale.raise_and_restore_price(4 * index + 1..4 * index + 3));
    assert_eq!(sale.count_ranges(), 2);
    sale.test.verify_history();
}

#[test]
fn merged_ranges_leave_no_stale_page() {
    let mut sale = TestSale::new(SaleRules::default());
    for seat in (1..60).step_by(2) {
        assert_eq!(sale.update_seats(seat..seat + 1, Some(9000), None, None), Settled);
    }
    assert_eq!(sale.count_ranges(), 61);
    sale.raise_and_restore_price(0..100);
    (0..40).for_each(|index| sale.issue_seats(5000 + index, 1));
    assert_eq!(sale.count_ranges(), 41);
    sale.test.verify_history();
}

#[test]
fn separately_issued_rows_stay_separate() {
    let mut sale = TestSale::new(SaleRules::default());
    [5000, 5003].into_iter().for_each(|first_seat| sale.issue_seats(first_seat, 3));
    sale.raise_and_restore_price(5001..5005);
    assert_eq!((sale.count_ranges(), sale.buy_issued_seats()), (3, Err(SeatUnavailable)));
    assert_eq!(sale.set_rows(5000, &[3, 3]), Settled);
    assert_eq!((sale.count_ranges(), sale.buy_issued_seats()), (2, Err(SeatUnavailable)));
    sale.test.verify_history();
}

#[test]
fn ranges_that_protocol_4_has_split_merge_once_their_rows_are_set() {
    let mut sale = TestSale::with_protocol(SaleRules::default(), ProtocolVersion::V4);
    sale.issue_seats(5000, 6);
    sale.raise_and_restore_price(5002..5004);
    assert_eq!((sale.set_rows(5000, &[6]), sale.buy_issued_seats()), (Settled, Err(SeatUnavailable)));
    let version = ProtocolVersion::V5;
    (0..2).for_each(|shard| sale.test.report_version(shard, 0..4, version));
    sale.test.drain();
    assert_eq!(
        sale.test.decide_plan(PlanAction::ActivateProtocol { version, ignored_validators: vec![] }),
        None
    );
    sale.test.drain();
    assert_eq!(
        (sale.set_rows(5000, &[6]), sale.buy_issued_seats()),
        (Settled, Ok(vec![5000, 5001, 5002, 5003]))
    );
    sale.test.verify_history();
}

#[test]
fn second_recall_of_a_seat_is_refused_until_the_first_has_returned() {
    for (first_refund, expected) in [(5000, Rejected(TicketNotHeld)), (4999, Status::Saved)] {
        let mut sale = TestSale::new(SaleRules::default());
        let ([holder], issuer) = (sale.test.get_wallets(), sale.event.issuer);
        let [ticket, other] = [0, 1].map(|seat| sale.test.buy_ticket(holder, seat));
        assert_eq!(sale.run_as_issuer(Operation::CancelEvent { event_number: 0 }), Settled);
        let balance = sale.test.get_balance(issuer);
        let [first, second, unrelated] =
            [(ticket, first_refund), (ticket, 5000), (other, 5000)].map(|(ticket, refund)| {
                sale.test.sign(issuer, Operation::RecallTicket { ticket, holder, refund, premium: 0 })
            });
        assert_eq!(sale.test.submit(&first).unwrap().status, Status::Saved);
        assert!(matches!(sale.test.submit(&second), Err(Refusal::Overloaded { .. })));
        assert_eq!(sale.test.submit(&first).unwrap().step, Step::Replay);
        assert_eq!(sale.test.submit(&unrelated).unwrap().balance, balance - first_refund - 5000);
        sale.test.drain();
        assert_eq!(sale.test.submit(&second).unwrap().status, expected);
        sale.test.drain();
        assert_eq!([issuer, holder].map(|id| sale.test.get_balance(id)), [balance - 10_000, INITIAL_BALANCE]);
        sale.test.verify_history();
    }
}

fn read_availability(sale: &mut TestSale, event: EventId, page: u32) -> Option<Availability> {
    let answer = sale.test.read(Query::Availability { event, page });
    let Answer::Availability(availability) = answer else { panic!("expected availability, got {answer:?}") };
    availability
}

#[test]
fn availability_has_two_bits_per_seat_and_counts_per_range() {
    let mut sale = TestSale::with_holds();
    let ([first, second], event) = (sale.test.get_wallets(), sale.event);
    assert_eq!(sale.update_seats(61..67, Some(1), None, None), Settled);
    assert_eq!(sale.update_seats(66..67, None, None, Some(true)), Settled);
    assert_eq!(sale.buy(first, SeatChoice::Named(vec![62, 64])), Ok(vec![62, 64]));
    assert_eq!(sale.hold(second, SeatChoice::Named(vec![63])), Ok(vec![63]));
    let range = read_availability(&mut sale, event, 0).unwrap().ranges.remove(1);
    assert_eq!((range.range.first_seat, range.counts), (61, [2, 1, 2, 1]));
    assert_eq!(range.states, [0b10_01_10_00, 0b11_00]);
    assert_eq!(read_availability(&mut sale, EventId { number: 9, ..event }, 0), None);
    sale.test.verify_history();
}

#[test]
fn pages_of_availability_cover_a_large_event() {
    let mut sale = TestSale::with_holds();
    let event = EventId { number: 1, ..sale.event };
    let terms = TicketTerms { face_price: 1, royalty_bps: 0, resale_cap: 1 };
    for index in 0..6 {
        let range = SeatRange { first_seat: 7 + index * 100_003, seat_count: 100_000, terms, opens_at_ms: 0 };
        assert_eq!(sale.run_as_issuer(Operation::IssueTickets { event_number: 1, range }), Settled);
    }
    let pages = [0, 1, u32::MAX].map(|page| read_availability(&mut sale, event, page).unwrap());
    assert_eq!(pages.each_ref().map(|page| page.page_count), [2; 3]);
    assert_eq!(pages.each_ref().map(|page| page.sum_counts()[0]), [524_288, 75_712, 0]);
    assert_eq!(pages[1].ranges[0].range.first_seat, 7 + 15 + 524_288);
    sale.test.verify_history();
}
