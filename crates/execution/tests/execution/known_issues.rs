//! The open bugs of README.md, Known issues. Each test is expected to fail with the message of its bug.

use mojave_state::keys::get_backlog_partition;
use mojave_types::*;

use crate::harness::*;

const DAY_MS: u64 = 86_400_000;

#[test]
#[should_panic(expected = "the backlog keeps 100 expired records")]
fn backlog_of_a_stalled_move_drops_expired_records() {
    let mut test = TestNetwork::new(3);
    let [_, sender] = test.get_wallets();
    let id = test.start_move(sender.bucket(), 2);
    assert!(test.relay(0, 1) && test.attest(1));
    for _ in 0..100 {
        let signed = test.sign(sender, Operation::Transfer { to: sender, amount: 1 });
        test.submit(&signed).unwrap();
    }
    for _ in 0..4 {
        test.now_ms += DAY_MS;
        test.commit(1, vec![Item::Tick]);
    }
    // One row is that of the account.
    let record_count = test.shards[1].primary.read_partitions(&[get_backlog_partition(id)]).0.len() - 1;
    assert!(record_count == 0, "the backlog keeps {record_count} expired records");
}
