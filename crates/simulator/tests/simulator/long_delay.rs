//! One-way delays that are far longer than every timer.

use mojave_simulator::{Counter, INITIAL_BALANCE, Scenario, get_account_id};
use mojave_types::{
    Answer, CartLeg, ClientMessage, Micros, Operation, Query, ServerMessage, ShardId, Status,
};

use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id};

const DELAY: Micros = 30 * SECOND;

#[test]
fn one_submission_and_one_watch_are_answered_by_committees_with_30_s_of_delay() -> TestResult {
    let mut script = Script::start(Scenario { base_delay: DELAY, ..Scenario::create_quiet(2, 4) })?;
    script.run_for(4 * DELAY)?;
    let request = script.sign_transfer(0, 1, 7);
    let watch = ClientMessage::Watch { key: request.request.key, account: get_account_id(1) };
    script.send_raw(0, get_validator_id(0, 1), &ClientMessage::Submit(request));
    script.send_raw(1, get_validator_id(1, 1), &watch);
    script.run_for(30 * DELAY)?;
    for connection in [0, 1] {
        let reply = script.list_raw_replies(connection).next();
        assert!(
            matches!(reply, Some(ServerMessage::Entries { .. })),
            "connection {connection} got {reply:?}"
        );
    }
    assert_eq!(script.read_balance(1)?, INITIAL_BALANCE + 7);
    assert_eq!(script.get_count(Counter::StateSyncs), 0);
    Ok(())
}

#[test]
fn distant_client_reads_a_hot_account_and_settles_a_transfer_on_busy_shards() -> TestResult {
    const INTERVAL: Micros = 150 * MILLISECOND;
    const BUSY_TIME: Micros = 32 * DELAY;
    let mut script = Script::start_quiet(2)?;
    let start = script.get_time();
    // The load is sent ahead, each request with the delay at which it shall arrive. Account 0 changes in most blocks.
    for step in 1..BUSY_TIME / INTERVAL {
        let (sender, recipient) = [(0, 5), (5, 0), (1, 6), (0, 5), (5, 0), (6, 1)][step as usize % 6];
        let request = ClientMessage::Submit(script.sign_transfer(sender, recipient, 1 + step / 6 % 3));
        script.set_client_delay(Some(step * INTERVAL));
        script.send_raw(0, get_validator_id(sender as u16 % 5, (step % 4) as u8), &request);
    }
    script.set_client_delay(Some(DELAY));
    script.run_for(10 * SECOND)?;

    let (min_height, read_start) = (script.get_height(ShardId(0)), script.get_time());
    let result = script.read(Query::Account(get_account_id(0)))?;
    let blocks = &script.get_blocks(ShardId(0))[..result.height.0 as usize];
    let last_entry =
        blocks.iter().flat_map(|block| &block.entries).rfind(|entry| entry.account == get_account_id(0));
    let Answer::Account(account) = result.answer else {
        return Err(format!("expected an account, got {result:?}"));
    };
    assert!(result.height >= min_height);
    assert_eq!(account.map(|account| account.balance), last_entry.map(|entry| entry.balance));

    let transfer_start = script.get_time();
    script.transfer(2, 3, 1)?;
    let [read_s, transfer_s] =
        [transfer_start - read_start, script.get_time() - transfer_start].map(|time| time / SECOND);
    println!("the read took {read_s} s, and the transfer {transfer_s} s");
    assert!(script.get_time() < start + BUSY_TIME, "the calls ended only after the load");
    Ok(())
}

#[test]
#[should_panic(expected = "LegTimedOut")]
fn cart_across_shards_settles_although_two_hops_outlast_its_timeout() {
    let mut script = Script::start(Scenario { base_delay: DELAY, ..Scenario::create_quiet(2, 4) }).unwrap();
    script.run_for(4 * DELAY).unwrap();
    let legs = vec![CartLeg::Payment { to: get_account_id(1), amount: 7 }];
    let cart = script.sign(0, Operation::Cart { legs });
    script.submit(cart.clone());
    script.run_for(60 * DELAY).unwrap();
    assert_eq!(script.wait_for_outcome(cart.request.key).unwrap().status(), Status::Settled);
}
