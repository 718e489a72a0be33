//! Rows that are only on the disk. The committee fails a test in which the protocol thread reads one for a client.

use mojave_execution::CacheConfig;
use mojave_types::{
    AccountId, Answer, ClientId, ClientMessage, Operation, ProtocolVersion, Query, RequestKey, ServerMessage,
    Status,
};
use mojave_validator::Tuning;

use crate::committee::{ACCOUNT, Committee};

/// Returns a committee whose validator 0 has 300 accounts and a settled transfer only on its disk, and that transfer.
fn start_cold_committee() -> (Committee, RequestKey) {
    let cache = CacheConfig { account_bytes: 0, record_bytes: 0, row_bytes: 0, ..CacheConfig::default() };
    let (version, tuning) = (ProtocolVersion::LATEST, Tuning { cache, ..Tuning::default() });
    let mut committee = Committee::start_with_tuning(version, [version; 4], tuning);
    committee.open_accounts(0..300);
    committee.submit_operation(Operation::Transfer { to: ACCOUNT, amount: 0 });
    committee.run_for_ms(1000);
    let Some((_, ServerMessage::Entries { entries, .. })) = committee.replies.pop() else {
        panic!("the transfer has no entry")
    };
    committee.now += 1000 * committee.network.genesis.parameters.snapshot_interval_ms;
    committee.open_accounts(300..301);
    committee.restart_member(0, version);
    committee.run_for_ms(1000);
    (committee, entries[0].key)
}

#[test]
fn reads_and_late_watches_of_stored_rows_are_answered_after_jobs() {
    let (mut committee, key) = start_cold_committee();
    let height = committee.get_status(0).certified_height;
    let queries = vec![
        Query::Record { key, account: ACCOUNT },
        Query::Account(AccountId([7; 16]).with_bucket(ACCOUNT.bucket())),
        Query::Accounts { bucket: ACCOUNT.bucket(), after: None, limit: 1000 },
    ];
    committee.send_message(1, ClientMessage::Read { id: 0, height, queries });
    committee.send_message(2, ClientMessage::Watch { key, account: ACCOUNT });
    committee.run_for_ms(1);
    assert_eq!(committee.replies, []);
    committee.run_for_ms(1000);
    let [
        (ClientId(1), ServerMessage::Answers { answers, .. }),
        (ClientId(2), ServerMessage::Entries { entries, .. }),
    ] = &committee.replies[..]
    else {
        panic!("expected answers and entries, got {:?}", committee.replies)
    };
    let [Answer::Record(Some(record)), Answer::Account(None), Answer::Accounts { accounts, .. }] =
        &answers[..]
    else {
        panic!("expected a record, no account and a page, got {answers:?}")
    };
    assert_eq!((record.status, accounts.len()), (Status::Settled, 302));
    assert_eq!((entries[0].key, entries[0].status), (key, Status::Settled));
}

#[test]
fn flood_of_stored_rows_delays_a_read_of_another_client_by_a_few_turns() {
    let (mut committee, key) = start_cold_committee();
    let height = committee.get_status(0).certified_height;
    let queries = vec![Query::Record { key, account: ACCOUNT }];
    for id in 0..20 {
        for offset in 0..100 {
            let queries = vec![Query::Record { key, account: ACCOUNT }; 256];
            committee.send_message(1, ClientMessage::Read { id: 100 * id + offset, height, queries });
        }
        committee.send_message(2, ClientMessage::Read { id, height, queries: queries.clone() });
        committee.run_for_ms(20);
        let replies = committee.replies.drain(..).filter(|(client, _)| *client == ClientId(2));
        let replies: Vec<_> = replies.map(|(_, reply)| reply).collect();
        assert!(matches!(replies[..], [ServerMessage::Answers { .. }]), "read {id} got {replies:?}");
    }
}

#[test]
fn replay_reads_the_uncached_accounts_of_a_commit_in_concurrent_jobs() {
    let (mut committee, _) = start_cold_committee();
    for number in 1000..2000_u128 {
        let to = AccountId((number << 32).to_le_bytes()).with_bucket(ACCOUNT.bucket());
        committee.submit_operation(Operation::Transfer { to, amount: 0 });
    }
    committee.run_for_ms(1000);
    committee.members[0].max_read_job_count = 0;
    committee.restart_member(0, ProtocolVersion::LATEST);
    committee.run_for_ms(1000);
    assert!(committee.members[0].max_read_job_count > 2);
    assert_eq!(committee.get_status(0).certified_height, committee.get_status(1).certified_height);
}
