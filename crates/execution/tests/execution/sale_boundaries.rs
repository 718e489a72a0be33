//! The operations of `docs/sales.md`, with every number at the limits of its type.

use std::collections::HashSet;

use mojave_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};

use crate::harness::*;

const AMOUNTS: [Amount; 7] = [0, 1, 100, i64::MAX as u64, 1 << 63, u64::MAX - 1, u64::MAX];
const SEATS: [u32; 8] = [0, 63, 64, 1 << 30, u32::MAX - 2048, u32::MAX - 16, u32::MAX - 1, u32::MAX];
const SEAT_COUNTS: [u32; 6] = [0, 1, 16, 2048, 100_000, u32::MAX];

fn draw<T: Copy>(values: &[T], rng: &mut impl Rng) -> T {
    *values.choose(rng).unwrap()
}

fn draw_option<T: Copy>(values: &[T], rng: &mut impl Rng) -> Option<T> {
    rng.random_bool(0.6).then(|| draw(values, rng))
}

/// Returns senders with their operations. The first twelve need protocol 3. Wallet 0 is the issuer.
fn draw_operations(test: &TestNetwork, hold: RequestId, rng: &mut impl Rng) -> Vec<(AccountId, Operation)> {
    let [issuer, fan] = test.get_wallets();
    let (event_number, event) = (0, EventId { issuer, number: 0 });
    let times_ms = [0, test.now_ms + 500, test.now_ms + 1000, u64::MAX];
    let (seat, amount, time_ms) = (draw(&SEATS, rng), draw(&AMOUNTS, rng), draw(&times_ms, rng));
    let (ticket, account) =
        (TicketId { event, seat }, draw(&[issuer, fan, fan, get_unknown_account(1)], rng));
    let span = SeatSpan { first_seat: seat, seat_count: draw(&SEAT_COUNTS, rng) };
    let (count, max_total) =
        (draw(&[1, MAX_SEATS_PER_PURCHASE as u8], rng), draw(&[1600, 1600, amount], rng));
    let seats = match rng.random_range(0..3) {
        0 => SeatChoice::Any(count),
        1 => SeatChoice::Named(vec![seat]),
        _ => SeatChoice::Adjacent { count, within: draw_option(&[span], rng) },
    };
    let rules = SaleRules {
        max_tickets_per_account: draw_option(&[0, u32::MAX, u32::MAX], rng),
        hold_ms: draw_option(&[0, 500, 500, u32::MAX], rng),
        presale_ends_at_ms: draw_option(&times_ms, rng),
        escrow_until_ms: draw_option(&times_ms, rng),
        refund_policy: None,
    };
    let update = Operation::UpdateSeats {
        event_number,
        seats: span,
        face_price: draw_option(&[0, 100, 100, amount], rng),
        opens_at_ms: draw_option(&times_ms, rng),
        is_withdrawn: draw_option(&[false, true], rng),
    };
    let permit = ScanPermit { holder: account, ticket, scanner: issuer, expires_at_ms: time_ms };
    let token = Box::new(permit.sign(&test.network, &test.get_genesis_key(fan)));
    let row_lengths = vec![draw(&[0, 1, 16, 2048, u16::MAX], rng); draw(&[1, MAX_ROWS_PER_UPDATE], rng)];
    let terms = TicketTerms { face_price: 100, royalty_bps: BASIS_POINTS, resale_cap: u64::MAX };
    let range = SeatRange { first_seat: seat, seat_count: span.seat_count, terms, opens_at_ms: time_ms };
    let premium = draw(&AMOUNTS, rng);
    vec![
        (issuer, Operation::SetSaleRules { event_number, rules }),
        (issuer, Operation::AdmitAccounts { event_number, accounts: vec![account; 2], is_admitted: true }),
        (issuer, update),
        (issuer, Operation::SetRows { event_number, first_seat: seat, row_lengths }),
        (issuer, Operation::ScanTicket { token, gate: u32::MAX }),
        (issuer, Operation::CaptureFunds { payer: account, hold, amount }),
        (issuer, Operation::RecallTicket { ticket, holder: account, refund: amount, premium }),
        (issuer, Operation::ReleaseEscrow { event_number }),
        (fan, Operation::RepriceListing { ticket, price: amount }),
        (fan, Operation::HoldSeats { event, seats: seats.clone(), max_total }),
        (fan, Operation::ReleaseSeats { event, seats: vec![seat] }),
        (fan, Operation::HoldFunds { to: issuer, amount, until_ms: time_ms }),
        (issuer, Operation::IssueTickets { event_number, range }),
        (fan, Operation::ListTicket { ticket, price: amount }),
        (fan, Operation::Purchase { seller: issuer, event, seats, max_total }),
        (fan, Operation::Purchase { seller: issuer, event, seats: SeatChoice::Held(vec![seat]), max_total }),
    ]
}

#[test]
fn protocol_2_refuses_every_sale_operation() {
    let mut test = TestNetwork::with_protocol(1, ProtocolVersion::V2);
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for (sender, operation) in draw_operations(&test, RequestId::new(0, 0), rng).into_iter().take(12) {
        assert!(operation.is_well_formed());
        let signed = test.sign(sender, operation);
        assert_eq!(test.get_executor(0).check_admission(&signed), Err(Refusal::Malformed));
        assert_eq!(test.submit(&signed), Err(Refusal::Malformed));
    }
}

#[test]
fn extreme_arguments_pass_the_history_check() {
    let mut settled_kinds = HashSet::new();
    for seed in 0..8 {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut test = TestNetwork::with_parameters(2, Parameters { fee_bps: 250, ..Parameters::default() });
        let ([issuer], mut hold) = (test.get_wallets(), RequestId::new(0, 0));
        for round in 0..300 {
            for (sender, operation) in draw_operations(&test, hold, rng) {
                if rng.random() {
                    let signed = test.sign(sender, operation);
                    // A recall waits for the previous one of its seat.
                    if let Err(refusal) = test.submit(&signed) {
                        assert!(
                            matches!(signed.request.operation, Operation::RecallTicket { .. }),
                            "{refusal:?}"
                        );
                        test.drain();
                        test.submit(&signed).unwrap();
                    }
                    if matches!(signed.request.operation, Operation::HoldFunds { .. }) {
                        hold = signed.request.key.id;
                    }
                    let source = rng.random_range(0..2);
                    test.relay(source, 1 - source);
                }
            }
            let (event, first_seat) = (EventId { issuer, number: 0 }, draw(&SEATS, rng));
            test.read(Query::SeatMap { event, first_seat, limit: u16::MAX });
            test.read(Query::Availability { event, page: 0 });
            if round == 270 {
                test.run(issuer, Operation::CancelEvent { event_number: 0 });
            }
        }
        test.drain();
        let entries =
            test.shards.iter().flat_map(|shard| &shard.blocks).flat_map(|block| block.entries.iter());
        let (settled, others): (Vec<_>, Vec<_>) = entries.partition(|entry| entry.status == Status::Settled);
        let settled_keys: HashSet<_> = settled.iter().map(|entry| entry.key).collect();
        for entry in settled.iter().chain(&others).filter(|entry| settled_keys.contains(&entry.key)) {
            if let Step::Request { operation, .. } = &entry.step {
                settled_kinds.insert(std::mem::discriminant(operation));
            }
        }
        test.verify_history();
    }
    assert_eq!(settled_kinds.len(), 16);
}
