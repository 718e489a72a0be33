//! Validators release the shares of a draw's seed only after its close is certified, and nothing gives a second seed.

use mojave_crypto::Digest;
use mojave_simulator::{Counter, Fault, get_account_id};
use mojave_types::*;
use mojave_validator::PeerMessage;

use crate::support::{SECOND, Script, TestResult, share};

/// It starts on shard 1.
const ISSUER: usize = 1;
const CLOSE_DELAY: Micros = 20 * SECOND;

fn get_event() -> EventId {
    EventId { issuer: get_account_id(ISSUER), number: 7 }
}

fn has_draw_share(message: &PeerMessage) -> bool {
    let item = encode(&Item::DrawShare { event: get_event(), share: ShareBytes([0; 128]) });
    let prefix = &item[..item.len() - 128];
    encode(message).windows(prefix.len()).any(|window| window == prefix)
}

fn start_draw() -> Result<Script, String> {
    let mut script = Script::start_quiet(2)?;
    let event_number = get_event().number;
    let range = SeatRange { first_seat: 0, seat_count: 10, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
    script.settle(&script.sign(ISSUER, Operation::IssueTickets { event_number, range }))?;
    let closes_at_ms = (script.get_time() + CLOSE_DELAY) / 1000;
    let schedule = DrawSchedule { closes_at_ms, starts_at_ms: closes_at_ms, ends_at_ms: closes_at_ms + 1000 };
    script.settle(&script.sign(ISSUER, Operation::ScheduleDraw { event_number, schedule }))?;
    script.run_for(SECOND)?;
    Ok(script)
}

/// Returns the verified seed on the issuer's shard, if it has one.
fn read_seed(script: &mut Script) -> Result<Option<Digest>, String> {
    let event = get_event();
    let answer = script.read(Query::Draw { event, account: event.issuer })?.answer;
    let Answer::Draw { draw: Some(draw), .. } = answer else {
        return Err(format!("expected a draw, got {answer:?}"));
    };
    assert!(draw.seed.iter().all(|seed| seed.verify(script.get_network(), event)));
    Ok(draw.seed.map(|seed| seed.value))
}

#[test]
fn no_share_leaves_before_the_close_is_certified_and_f_validators_cannot_withhold_the_seed() -> TestResult {
    let mut script = start_draw()?;
    script.inject_fault(Fault::Crash(3))?;
    let (share_count, filter_count) = share(0);
    script.set_filter(move |from, _, message| {
        *filter_count.borrow_mut() += usize::from(has_draw_share(message));
        from.shard != CONTROL_SHARD || matches!(message, PeerMessage::Consensus(_))
    });
    script.run_for(CLOSE_DELAY - 3 * SECOND)?;
    let (round, height) = (script.get_round(CONTROL_SHARD), script.get_height(CONTROL_SHARD));
    script.run_for(10 * SECOND)?;
    assert!(script.get_round(CONTROL_SHARD) > round, "no tick has closed the draw");
    assert_eq!((script.get_height(CONTROL_SHARD), *share_count.borrow()), (height, 0));

    let filter_count = share_count.clone();
    script.set_filter(move |_, _, message| {
        *filter_count.borrow_mut() += usize::from(has_draw_share(message));
        true
    });
    script.run_for(20 * SECOND)?;
    assert!(read_seed(&mut script)?.is_some() && *share_count.borrow() > 0);
    script.finish()
}

#[test]
fn restore_and_move_at_any_step_give_the_same_seed() -> TestResult {
    let mut script = start_draw()?;
    script.run_for(CLOSE_DELAY)?;
    let expected = read_seed(&mut script)?;
    assert!(expected.is_some(), "an idle network has no seed 1 s after the close");

    // The restore comes before the close, between the close and the seed, and after the seed.
    for (delay, drops_shares) in [(0, false), (CLOSE_DELAY, true), (CLOSE_DELAY, false)] {
        let mut script = start_draw()?;
        script.set_filter(move |_, _, message| !(drops_shares && has_draw_share(message)));
        script.run_for(delay)?;
        assert_eq!(read_seed(&mut script)?.is_some(), delay > 0 && !drops_shares);
        script.restore_network()?;
        assert_eq!(script.get_count(Counter::Restores), 1);
        script.set_filter(|_, _, _| true);
        script.run_for(SECOND)?;
        script.move_bucket(get_event().issuer.bucket().0, 1, 0)?;
        script.run_for(CLOSE_DELAY)?;
        assert_eq!(read_seed(&mut script)?, expected);
        script.finish()?;
    }
    Ok(())
}
