//! Proposals on a real network, whose approvals come from the hosts' own key files.

use mojave_types::CredentialError;
use serde_json::Value;

use super::Deployment;
use super::credentials::{connect_client, is_refused_by_all_shards};
use crate::support::*;

/// Runs on the network of the test of credentials. `h2/credential.key` is from its first operator key.
pub(super) fn check_replacement_of_operator_key(deployment: &Deployment) {
    let run = |line: &str| deployment.run_command(&format!("proposal {line} --network h2"));
    let refuse = |line: &str, reason| {
        deployment.assert_command_fails(&format!("proposal {line} --network h2"), reason)
    };
    let control_keys =
        Vec::from_iter((1..=4).map(|host| format!("h{host}/validators/0-{}/validator.key", host - 1)));
    let approve_by_control =
        |file: &str| control_keys[1..].iter().for_each(|key| _ = run(&format!("approve {file} --key {key}")));
    for name in ["a", "b", "c"] {
        deployment.run_command(&format!("keygen role {name}.key"));
    }
    deployment.run_command("credential issue leaked --network h1 --from operator.key");
    refuse("create bad.json --set fee=1", "unknown field `fee`");
    refuse("create bad.json --operator-keys a.key --threshold 2", "threshold must be 1 to 1");
    run("create keys.json --operator-keys a.key,b.key,c.key --set fee_bps=300");
    std::fs::copy(deployment.root.path().join("keys.json"), deployment.root.path().join("copy.json"))
        .unwrap();
    run("approve keys.json --key operator.key --key a.key --key b.key --key c.key");
    refuse("submit keys.json", "3 approvals by validators of shard 0, and has 0");
    approve_by_control("copy.json");
    assert!(run("show keys.json copy.json").contains("status    ready"));
    for _ in 0..2 {
        run("submit keys.json copy.json");
    }
    let state: Value = serde_json::from_str(&run("show --json")).unwrap();
    assert_eq!(state["settings"]["parameters"]["fee_bps"], 300);
    assert_eq!(state["applied_digests"].as_array().unwrap().len(), 1);

    let old_operator = connect_client(deployment, Some("operator.key"));
    wait_until("the old key is refused", || {
        is_refused_by_all_shards(&old_operator, CredentialError::Invalid)
    });
    deployment.assert_command_fails(
        "credential issue late --network h2 --from operator.key",
        "operator_key in genesis",
    );
    deployment.run_command("credential issue fresh --network h2 --from b.key");
    for name in ["fresh", "leaked"] {
        deployment.run_command(&format!("status --network h2 --credential {name}.credential.key"));
    }
    run("create limit.json --limit-credentials operator.key --keep-credential h2/credential.key");
    run("approve limit.json --key a.key");
    refuse("submit limit.json", "2 approvals by operator keys, and has 1");
    run("approve limit.json --key c.key");
    run("submit limit.json");
    let leaked = connect_client(deployment, Some("leaked.credential.key"));
    wait_until("the limit applies", || is_refused_by_all_shards(&leaked, CredentialError::Invalid));
    deployment.run_command("plan pause --network h2 --from a.key");
    deployment.run_command("audit --network h2");
}
