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
    let mistyped = format!("{}-00000000", old_operator.network().genesis.planner_key);
    refuse(
        &format!("create limit.json --limit-credentials operator.key --keep-credential {mistyped}"),
        "mistyped",
    );
    run("create limit.json --limit-credentials operator.key --keep-credential h2/credential.key");
    refuse("approve limit.json --key a.key --key operator.key", "counts for none of the approvals");
    run("approve limit.json --key a.key");
    refuse("submit limit.json", "2 approvals by operator keys, and has 1");
    run("approve limit.json --key c.key");
    run("submit limit.json");
    let leaked = connect_client(deployment, Some("leaked.credential.key"));
    wait_until("the limit applies", || is_refused_by_all_shards(&leaked, CredentialError::Invalid));
    deployment.run_command("plan pause --network h2 --from a.key");
    deployment.run_command("audit --network h2");
}

/// Runs after [`check_replacement_of_operator_key`]. The genesis.json of `h1` learns of no proposal.
pub(super) fn check_added_shard(deployment: &Deployment) {
    let root = deployment.root.path();
    let run = |line: &str| deployment.run_command(&format!("proposal {line} --network h2"));
    let hosts = std::fs::read_to_string(root.join("hosts.toml")).unwrap();
    let hosts = hosts
        .replace("shards = 2", "shards = 1\nfirst_shard = 2")
        .replace("site =", "first_port = 7900\nsite =");
    std::fs::write(root.join("added.toml"), hosts).unwrap();
    deployment.run_ceremony("added.toml", "added-HOST", "added-exchange");
    run("create add.json --add-shard added.toml --exchange added-exchange");
    run("approve add.json --key a.key --key b.key");
    for (directory, shard) in [("h", 0), ("added-h", 2)] {
        deployment.assert_command_fails("proposal submit add.json --network h2", "approvals by");
        for index in 0..4 {
            run(&format!(
                "approve add.json --key {directory}{}/validators/{shard}-{index}/validator.key",
                index + 1
            ));
        }
    }
    run("submit add.json");
    let start_host = |host| {
        let directory = format!("added-h{host}");
        std::fs::copy(root.join("h2/genesis.json"), root.join(&directory).join("genesis.json")).unwrap();
        deployment.run_command(&format!("host --directory {directory} --initialize"));
        Background::start(root, &["host", "--directory", &directory, "--allow-no-archive"])
    };
    let _hosts = Vec::from_iter((1..=4).map(start_host));
    let outdated = "--network h1 --credential h2/credential.key";
    wait_until("the shard is ready", || {
        create_command(root, &split_words("status --network h2")).output().unwrap().status.success()
    });
    deployment.run_command("plan submit alice.key --to 2 --network h2 --from a.key");
    deployment.run_command(&format!("transfer --from alice.key --to bob.key --amount 1 {outdated}"));
    let audit: Value =
        serde_json::from_str(&deployment.run_command(&format!("audit --json {outdated}"))).unwrap();
    assert_eq!(audit["shards"].as_array().unwrap().len(), 3, "{audit}");
}
