//! A second opinion on linearizability, from `porcupine-rs`. It uses the clients' times and ignores block heights.
//!
//! Each account's balance is a register. A hop that changes it is a compare-and-swap, called when its request was
//! first sent. It has returned once a client has an outcome that implies it, and otherwise stays pending.

use std::collections::BTreeMap;

use mojave_types::{AccountId, Amount, Answer, CertifiedBlock, Entry, Micros, Query, Step, decode};
use porcupine_rs::{Model, Operation, check_operations};

use crate::facts::hash_key;
use crate::history::{Event, ReadEvent, visit_events};
use crate::model::{Bucket, GenesisState};
use crate::report::ViolationKind;
use crate::sorter::SortKey;
use crate::{BlockLog, Context, History};

/// A read has equal `before` and `after`. Both are relative to the genesis balance.
#[derive(Clone, Debug)]
struct Swap {
    before: Amount,
    after: Amount,
}

#[derive(Clone)]
struct BalanceRegister;

impl Model for BalanceRegister {
    type State = Amount;
    type Op = Swap;
    type Metadata = ();

    fn init() -> Amount {
        0
    }

    fn step(state: &Amount, swap: &Swap) -> (bool, Amount) {
        (*state == swap.before, swap.after)
    }
}

#[derive(Clone, Copy)]
struct RequestTimes {
    sent_at: Micros,
    /// When a client first had any outcome.
    saved_at: Micros,
    /// When a client first had the final outcome.
    final_at: Micros,
}

impl Default for RequestTimes {
    fn default() -> Self {
        Self { sent_at: Micros::MAX, saved_at: Micros::MAX, final_at: Micros::MAX }
    }
}

/// The start, the end and the balances before and after.
type TimedSwap = (Micros, Micros, Amount, Amount);

/// Returns the times of each key, and the reads of each account.
fn collect_events(
    history: &History,
) -> (BTreeMap<SortKey, RequestTimes>, BTreeMap<AccountId, Vec<TimedSwap>>) {
    let mut requests = BTreeMap::<_, RequestTimes>::new();
    let mut reads = BTreeMap::<_, Vec<_>>::new();
    let mut visit = |event: Event| match event {
        Event::Request { sent_at, request } => {
            let times = requests.entry(hash_key(&request.request.key)).or_default();
            times.sent_at = times.sent_at.min(sent_at);
        }
        Event::Outcome(outcome) => {
            let times = requests.entry(outcome.key_hash).or_default();
            times.saved_at = times.saved_at.min(outcome.received_at);
            if outcome.claim.is_final {
                times.final_at = times.final_at.min(outcome.received_at);
            }
        }
        Event::Read(ReadEvent {
            interval: Some((start, end)),
            query: Query::Account(id),
            answer: Answer::Account(account),
            ..
        }) => {
            let balance = account.map_or(0, |account| account.balance);
            reads.entry(id).or_default().push((start, end, balance, balance));
        }
        Event::Read(_) | Event::Header { .. } => {}
    };
    for chunk in &history.chunks {
        // A chunk that does not decode was reported when the history was scanned.
        visit_events(chunk, &mut visit).ok();
    }
    (requests, reads)
}

fn convert_entry(entry: &Entry, times: RequestTimes) -> TimedSwap {
    let returned_at = match entry.step {
        Step::Request { .. } => times.saved_at,
        Step::Receipt(ref body) if body.is_outside_route() => Micros::MAX,
        Step::Receipt(_) | Step::Replay => times.final_at,
    };
    let before = entry.balance.wrapping_sub(entry.balance_change as Amount);
    (times.sent_at.min(returned_at), returned_at, before, entry.balance)
}

pub fn check_accounts(context: &Context, history: &History, log: &BlockLog) {
    let (requests, mut swaps) = collect_events(history);
    let blocks = log.blocks.iter().filter_map(|bytes| decode::<CertifiedBlock>(bytes).ok());
    let entries_by_block: BTreeMap<_, _> = blocks
        .map(|block| {
            (
                context.logs.find_block(block.certificate.header.shard, block.certificate.header.height),
                block.entries,
            )
        })
        .collect();
    for entry in entries_by_block.into_values().flatten() {
        if let Some(swaps) = swaps.get_mut(&entry.account).filter(|_| entry.balance_change != 0) {
            swaps.push(convert_entry(
                &entry,
                requests.get(&hash_key(&entry.key)).copied().unwrap_or_default(),
            ));
        }
    }
    let genesis = GenesisState::new(context.network);
    for (account, swaps) in swaps {
        let initial = Bucket::new(&genesis, account.bucket()).get_balance(account);
        let convert_time = |time: Micros| i64::try_from(time).unwrap_or(i64::MAX);
        let operations: Vec<Operation<BalanceRegister>> = swaps
            .iter()
            .map(|&(start, end, before, after)| Operation {
                client_id: None,
                call_time: convert_time(start),
                return_time: convert_time(end),
                op: Swap { before: before.wrapping_sub(initial), after: after.wrapping_sub(initial) },
                metadata: None,
            })
            .collect();
        if !check_operations(&operations) {
            let message = format!("account {account}: no order fits (start, end, before, after) {swaps:?}");
            context.findings.add(ViolationKind::NotLinearizable, message);
        }
    }
}
