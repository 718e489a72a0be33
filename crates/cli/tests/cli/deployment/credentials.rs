//! A real network serves only clients with a valid credential.

use mojave_client::{Client, ClientConfig, ClientError, load_credential};
use mojave_node::load_network;
use mojave_types::{AccountId, CredentialError, Query, ShardId};

use super::{Deployment, HostProcess, SHARD_COUNT};
use crate::support::*;

pub(super) fn connect_client(deployment: &Deployment, credential_path: Option<&str>) -> Client {
    let root = deployment.root.path();
    let credential = credential_path.map(|path| load_credential(root.join(path)).unwrap());
    let config = ClientConfig { credential, ..ClientConfig::default() };
    Client::connect(load_network(root.join("h1/genesis.json")).unwrap(), config, None).unwrap()
}

pub(super) fn is_refused_by_all_shards(client: &Client, cause: CredentialError) -> bool {
    (0..SHARD_COUNT).all(|shard| {
        let query = Query::Account(AccountId(u128::from(shard).to_be_bytes()));
        client.read_shard(ShardId(shard), query).wait().err() == Some(ClientError::CredentialRefused(cause))
    })
}

fn check_revocation_by_key(deployment: &Deployment, issue: &str, revoke: &str) {
    let output = deployment.run_command(&format!("{issue} lost --output lost.key --json"));
    let output: serde_json::Value = serde_json::from_str(&output).unwrap();
    let [key, bare_key] = ["key", "client_key"].map(|field| output[field].as_str().unwrap());
    let replace_digit = |text: &str, index: usize| {
        format!("{}{}{}", &text[..index], if &text[index..=index] == "0" { 1 } else { 0 }, &text[index + 1..])
    };
    for index in (0..key.len()).step_by(7) {
        deployment
            .assert_command_fails(&format!("{revoke} {}", replace_digit(key, index)), "nothing was revoked");
        let mistyped = replace_digit(bare_key, index % bare_key.len());
        deployment.assert_command_fails(&format!("{revoke} {mistyped}"), "nothing was revoked");
    }
    deployment.assert_command_fails(&format!("{revoke} {bare_key}"), "--unchecked");
    deployment.assert_command_fails(&format!("{revoke} shpo"), "shpo.credential.key");
    deployment.run_command(&format!("{revoke} {key}"));
    let client = connect_client(deployment, Some("lost.key"));
    wait_until("every shard has the revocation", || {
        is_refused_by_all_shards(&client, CredentialError::Revoked)
    });

    // The working directory has this file, so its key needs no checksum.
    let old_key =
        load_credential(deployment.root.path().join("old.credential.key")).unwrap().secret_key.public_key();
    for target in ["old".to_owned(), old_key.to_string(), format!("{bare_key} --unchecked")] {
        assert!(deployment.run_command(&format!("{revoke} {target}")).contains("revoked"));
    }
}

#[test]
fn real_network_requires_a_valid_credential() {
    let _lock = lock_machine();
    let deployment = Deployment::new();
    deployment.create_real_network();
    let issue = "credential issue --network h1 --from operator.key";
    deployment.run_command(&format!("{issue} shop"));
    deployment.run_command(&format!("{issue} auditor --output h2/credential.key"));
    deployment.run_command(&format!("{issue} old --valid-for 1ms"));
    deployment.assert_command_fails(&format!("{issue} shop"), "File exists");
    deployment.assert_command_fails(&format!("{issue} a/b"), "NAME must be");
    deployment.assert_command_fails(&format!("{issue} long --valid-for 11y"), "at most 10 years");
    deployment.assert_command_fails(
        "credential issue shop --network h1 --from alice.key",
        "operator_key in genesis",
    );
    assert!(deployment.run_command("credential show --network h2").contains("auditor"));

    let hosts = deployment.start_hosts();
    for (path, cause) in [
        (None, CredentialError::Missing),
        (Some("alice.key"), CredentialError::Invalid),
        (Some("old.credential.key"), CredentialError::Expired),
    ] {
        assert!(is_refused_by_all_shards(&connect_client(&deployment, path), cause), "{cause}");
        let option = path.map(|path| format!(" --credential {path}")).unwrap_or_default();
        for command in ["account show alice.key", "status", "audit"] {
            deployment.assert_command_fails(&format!("{command} --network h1{option}"), &cause.to_string());
        }
    }
    let keys_directory = deployment.root.path().join("h3/keys");
    std::fs::create_dir(&keys_directory).unwrap();
    std::fs::copy(deployment.root.path().join("operator.key"), keys_directory.join("operator.key")).unwrap();
    for (service, message) in [
        ("gateway --listen 127.0.0.1:0", "requires a credential"),
        ("indexer --listen 127.0.0.1:0", "requires a credential"),
        ("archive snapshot --archive store", "requires a credential"),
        ("archiver --archive store", "pass --credential"),
    ] {
        deployment.assert_command_fails(&format!("{service} --network h3"), message);
    }
    deployment.run_command("genesis --hosts hosts.toml --test-network --directory rehearsal");
    deployment.assert_command_fails(
        "account open rehearsal/keys/treasury.key --from alice.key --network h3",
        "is from a test network",
    );
    let show = "account show alice.key --network";
    deployment.run_command(&format!("{show} h3"));
    deployment.run_command(&format!("{show} h1 --credential shop.credential.key"));
    deployment.run_command(&format!("{show} h2"));
    let mut command = create_command(deployment.root.path(), &split_words(&format!("{show} h1")));
    assert!(command.env("MOJAVE_CREDENTIAL", "operator.key").output().unwrap().status.success());

    let client = connect_client(&deployment, Some("shop.credential.key"));
    wait_until("every validator answers", || {
        client.network().validators().all(|id| client.get_validator_status(id).wait().is_ok())
    });
    let revoke = "credential revoke --network h1 --from operator.key";
    let operator_key = client.network().genesis.operator_key;
    deployment.assert_command_fails(&format!("{revoke} {operator_key}"), "cannot be revoked");
    let genesis = &client.network().genesis;
    let validator_key = genesis.committees[1].validators[3].public_key;
    deployment.assert_command_fails(&format!("{revoke} {validator_key} --unchecked"), "key of validator 1-3");
    let revoke_planner = format!("{revoke} {}", genesis.planner_key);
    deployment.assert_command_fails(&revoke_planner, "add --end-rebalancing");
    deployment.run_command(&format!("{show} h1 --credential planner.key"));
    deployment.run_command(&format!("{revoke_planner} --end-rebalancing"));
    let planner = connect_client(&deployment, Some("planner.key"));
    wait_until("the planner is revoked", || is_refused_by_all_shards(&planner, CredentialError::Revoked));
    check_revocation_by_key(&deployment, issue, revoke);
    deployment.run_command(&format!("{revoke} shop.credential.key"));
    wait_until("every shard has the revocation", || {
        is_refused_by_all_shards(&client, CredentialError::Revoked)
    });

    hosts.into_iter().for_each(HostProcess::stop_gracefully);
    let hosts = deployment.start_hosts();
    deployment.assert_command_fails(&format!("{show} h1 --credential shop.credential.key"), "has revoked");
    deployment.run_command(&format!("{show} h2"));
    super::proposals::check_replacement_of_operator_key(&deployment);
    super::proposals::check_added_shard(&deployment);
    hosts.into_iter().for_each(HostProcess::stop_gracefully);
    check_outdated_gateway_without_control_shard(&deployment);
}

/// The genesis.json of `h1` lacks shard 2, and only shard 1 runs.
fn check_outdated_gateway_without_control_shard(deployment: &Deployment) {
    const PORT_OFFSET: u16 = 50;
    let root = deployment.root.path();
    for host in 1..=4 {
        std::fs::remove_dir_all(root.join(format!("h{host}/validators/0-{}", host - 1))).unwrap();
    }
    let _hosts = Vec::from_iter((1..=4).map(|host| deployment.start_host(host)));
    let address = format!("{}.1:{}", deployment.subnet, super::FIRST_METRICS_PORT + PORT_OFFSET);
    let line = format!("gateway --network h1 --credential h2/credential.key --listen {address}");
    let _gateway = Background::start(root, &split_words(&line));
    wait_until("the gateway serves with 3 shards", || {
        let page = deployment.fetch_page(1, PORT_OFFSET, "/metrics").unwrap_or_default();
        page.contains(r#"shard_has_quorum{shard="1"} 1"#) && page.contains(r#"shard_has_quorum{shard="2"}"#)
    });
}
