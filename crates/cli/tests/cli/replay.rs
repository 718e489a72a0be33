//! `mojave replay`.

use crate::support::*;

const COMMAND: [&str; 6] = ["replay", "in.csv", "--columns", "from,to,amount", "--balances", "out.csv"];

#[test]
fn each_account_ends_with_its_inflow_under_its_own_name() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let rows = "\u{feff}Day;Amount;From;To\r\n1;10,50;Zoë;\"Li, Wei\"\r\n1;3;Li, Wei;007\r\n2;0,25;007;007\r\n2;2e-2;a;=1+1\r\n";
    std::fs::write(directory.path().join("in.csv"), rows.to_owned() + &"3;1;Zoë;007\r\n".repeat(1500))
        .unwrap();
    expect_success(directory.path(), &[&COMMAND[..], &["--shards", "3", "--decimals", "2"]].concat());
    let balances = std::fs::read_to_string(directory.path().join("out.csv")).unwrap();
    assert_eq!(balances, "account,balance\nZoë,0.00\n\"Li, Wei\",10.50\n007,1503.25\na,0.00\n'=1+1,0.02\n");
    assert_eq!(directory.path().read_dir().unwrap().count(), 2);
}

#[test]
fn result_is_printed_as_json() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    shell.write("in.csv", "from,to,amount\na,b,1\nb,c,2\n");
    let expected = serde_json::json!({ "transfer_count": 2, "shard_count": 1, "account_count": 3, "balances": "out.csv" });
    assert_eq!(shell.run(&format!("{} --shards 1", COMMAND.join(" "))), expected);
}

#[test]
fn a_bad_file_is_refused_with_its_cause() {
    let directory = tempfile::tempdir().unwrap();
    let cases = [
        ("from,to,amount\na,b,1\na,b,2.5\n", "in.csv, line 3: the amount \"2.5\" has 1 decimal places"),
        ("from,to,value\na,b,1\n", "no header row has a column \"amount\""),
        ("from,to,quantity,amount\na,b,2,500\n", "pass --total 500."),
        ("from,to,amount\n", "has no rows"),
        ("from,to,amount\na,b,9223372036854775807\nb,a,1\n", "above the maximum supply"),
    ];
    for (text, expected_message) in cases {
        std::fs::write(directory.path().join("in.csv"), text).unwrap();
        expect_failure(directory.path(), &COMMAND, expected_message);
    }
    expect_failure(directory.path(), &[&COMMAND[..5], &["in.csv"]].concat(), "would overwrite the input");
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}
