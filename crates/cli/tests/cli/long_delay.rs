//! Commands against a mock committee with a long round trip.

use std::time::Duration;

use mojave_client::KeyFile;
use mojave_types::testing::derive_key;
use mojave_types::{AccountId, RequestId};

use crate::support::{Background, Shell, split_words};

#[allow(dead_code)]
#[path = "../../../gateway/tests/gateway/mock_committee.rs"]
mod mock_committee;

#[test]
fn command_dates_its_id_by_the_ledger_time_at_a_round_trip_of_3_s() {
    const YEAR_2100_MS: u64 = 4_102_444_800_000;
    let ((network, state), directory) = (mock_committee::start_committee(), tempfile::tempdir().unwrap());
    state.lock().unwrap().header.ledger_time_ms = YEAR_2100_MS;
    state.lock().unwrap().read_delay = Duration::from_secs(3);
    state.lock().unwrap().default_delay = Duration::from_secs(3);
    let shell = Shell(directory.path());
    shell.write("genesis.json", &serde_json::to_string(&network.genesis).unwrap());
    let key_file = KeyFile { account: Some(AccountId([1; 16])), secret_key: derive_key("payer") };
    std::fs::create_dir(shell.0.join("keys")).unwrap();
    key_file.save(shell.0.join("keys/payer.key")).unwrap();
    let time_prefix = &RequestId::new(YEAR_2100_MS, 0).to_string()[..8];
    let arguments = split_words("transfer --network . --from payer --to payer --amount 1");
    let output = Background::start(shell.0, &arguments).read_until("sending with --id");
    assert!(output.contains(&format!("--id {time_prefix}")), "expected an id of 2100 in: {output}");
}
