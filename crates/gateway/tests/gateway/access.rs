//! Tokens.

use std::io::{Read, Write};

use mojave_gateway::{Authentication, GatewayConfig, TokenFile, TokenSet};
use serde_json::json;

use crate::fixture::{Fixture, wait_until};
use crate::mock_committee::start_committee;

#[test]
fn gateway_off_loopback_does_not_start_without_a_token() {
    let config = GatewayConfig { listen_address: "0.0.0.0:0".into(), ..GatewayConfig::default() };
    let error = Fixture::try_start(Default::default(), config).err().unwrap();
    assert!(error.to_string().contains("needs a token; set MOJAVE_GATEWAY_TOKEN"), "{error}");
}

#[test]
fn every_route_but_the_dashboard_files_needs_a_current_token() {
    let tokens = TokenSet::default();
    tokens.replace_tokens("# checkout\nfirst-0123456789\n\n second-0123456789 \n").unwrap();
    let authentication = Authentication::Tokens(tokens.clone());
    let fixture =
        Fixture::try_start(Default::default(), GatewayConfig { authentication, ..Default::default() })
            .unwrap();
    let send_call =
        |path: &str, header| fixture.send_call(&format!("GET {path}"), &["host: localhost", header], "");
    let headers = [
        "authorization: bearer first-0123456789",
        "mojave-token: second-0123456789",
        "authorization: Bearer # checkout",
        "authorization: Basic first-0123456789",
        "mojave-token: ",
    ];
    let list_statuses = || headers.map(|header| send_call("/v1/network", header).status);
    assert_eq!(list_statuses(), [200, 200, 401, 401, 401]);
    let scrape_by_name =
        |header| fixture.send_call("GET /metrics", &["host: pod-1.gateway", header], "").status;
    assert_eq!(headers.map(scrape_by_name), [200, 200, 403, 403, 403]);
    for path in send_call("/openapi.json", headers[0]).body["paths"].as_object().unwrap().keys() {
        assert_eq!(fixture.get_path(path).get_error(), (401, "unauthorized", true), "{path}");
    }
    let response = fixture.post_json("/v1/batches", &json!({"requests": ["0".repeat(900_000)]}));
    assert!(response.status == 401 && response.head.contains("www-authenticate: Bearer"));
    assert_eq!(["/", "/dashboard.js"].map(|path| fixture.get_path(path).status), [200; 2]);

    tokens.replace_tokens("second-0123456789").unwrap();
    assert_eq!(list_statuses(), [401, 200, 401, 401, 401]);
    let error = tokens.replace_tokens("first-0123456789\nhunter2").unwrap_err().to_string();
    assert!(error.contains("line 2 must have at least 16") && !error.contains("hunter2"), "{error}");
    assert_eq!(list_statuses(), [401; 5]);
}

const TOKEN: &str = "first-0123456789";

fn start_gateway(tokens: TokenSet) -> Fixture {
    let config = GatewayConfig { authentication: Authentication::Tokens(tokens), ..Default::default() };
    Fixture::try_start(Default::default(), config).unwrap()
}

fn get_status(fixture: &Fixture, path: &str) -> u16 {
    fixture
        .send_call(&format!("GET {path}"), &["host: localhost", &format!("mojave-token: {TOKEN}")], "")
        .status
}

#[test]
fn no_token_is_accepted_while_the_token_file_is_unusable() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("tokens");
    std::fs::write(&path, TOKEN).unwrap();
    let mut file = TokenFile::open(path.clone()).unwrap();
    let fixture = start_gateway(file.get_tokens());
    let cases: [(&str, &dyn Fn() -> std::io::Result<()>); 7] = [
        ("deleted", &|| Ok(())),
        ("empty", &|| std::fs::write(&path, "")),
        ("invalid line", &|| std::fs::write(&path, "second-0123456789\nshort")),
        ("not UTF-8", &|| std::fs::write(&path, [0xff, 0xfe])),
        ("too large", &|| std::fs::write(&path, format!("{TOKEN}\n").repeat(100_000))),
        ("directory", &|| std::fs::create_dir(&path)),
        ("FIFO", &|| Ok(rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RUSR)?)),
    ];
    for (description, create_file) in cases {
        std::fs::remove_file(&path).unwrap();
        create_file().unwrap();
        file.reload_tokens();
        assert_eq!(get_status(&fixture, "/v1/network"), 401, "{description}");
        drop(std::fs::remove_file(&path).or_else(|_| std::fs::remove_dir(&path)));
        std::fs::write(&path, TOKEN).unwrap();
        file.reload_tokens();
        assert_eq!(get_status(&fixture, "/v1/network"), 200, "{description}");
    }
}

#[test]
fn waiting_read_is_refused_if_its_token_was_revoked() {
    let tokens = TokenSet::default();
    tokens.replace_tokens(TOKEN).unwrap();
    let fixture = start_gateway(tokens.clone());
    let path = format!("/v1/accounts/{}?timeout_ms=1500", fixture.network.genesis.registrar);
    std::thread::scope(|scope| {
        let read = scope.spawn(|| get_status(&fixture, &path));
        std::thread::sleep(std::time::Duration::from_millis(200));
        tokens.clear();
        assert_eq!(read.join().unwrap(), 401);
    });
}

#[test]
fn probes_need_no_token_or_host_and_fail_without_validators_or_tokens() {
    let tokens = TokenSet::default();
    tokens.replace_tokens(TOKEN).unwrap();
    let (network, state) = start_committee();
    let config =
        GatewayConfig { authentication: Authentication::Tokens(tokens.clone()), ..Default::default() };
    let fixture = Fixture::connect(network, Default::default(), config).unwrap();
    let probe = |path: &str, header| fixture.send_call(&format!("GET {path}"), &[header], "").status;
    wait_until(|| probe("/ready", "host: balancer.example") == 200);
    assert_eq!(
        ["/", "/health", "/ready", "/metrics"].map(|path| probe(path, "accept: */*")),
        [200, 200, 200, 401]
    );
    assert_eq!(get_status(&fixture, "/metrics"), 200);

    tokens.clear();
    assert_eq!(probe("/ready", "host: localhost"), 503);
    tokens.replace_tokens(TOKEN).unwrap();
    drop(state);
    wait_until(|| probe("/ready", "host: localhost") == 503);
    assert_eq!(probe("/health", "host: localhost"), 200);
}

#[test]
fn gateway_is_not_ready_with_a_genesis_from_before_a_restore() {
    let (network, state) = start_committee();
    let epoch = state.lock().unwrap().header.epoch;
    state.lock().unwrap().header.epoch = epoch.move_to_generation(1);
    let fixture = Fixture::connect(network, Default::default(), Default::default()).unwrap();
    wait_until(|| {
        let (mut stream, mut response) = (fixture.connect_stream(), String::new());
        stream.write_all(b"GET /ready HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 503"), "{response}");
        response.contains("restore 1, which genesis.json lacks")
    });
    state.lock().unwrap().header.epoch = epoch;
    wait_until(|| fixture.get_path("/ready").status == 200);
}

#[test]
fn gateway_is_not_ready_with_another_manifest_of_the_same_generation() {
    let (network, state) = start_committee();
    let [restored, drill] = [1, 2].map(|seed| {
        let restores = vec![mojave_types::testing::build_restore(&[0], seed)];
        let genesis = mojave_types::Genesis { restores, ..network.genesis.clone() };
        std::sync::Arc::new(mojave_types::Network::new(genesis).unwrap())
    });
    state.lock().unwrap().header.epoch = restored.get_first_epoch();
    state.lock().unwrap().certifier = Some(drill);
    let fixture = Fixture::connect(restored.clone(), Default::default(), Default::default()).unwrap();
    wait_until(|| {
        let (mut stream, mut response) = (fixture.connect_stream(), String::new());
        stream.write_all(b"GET /ready HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 503"), "{response}");
        response.contains("another restore 1 than that in genesis.json")
    });
    state.lock().unwrap().certifier = Some(restored);
    wait_until(|| fixture.get_path("/ready").status == 200);
}
