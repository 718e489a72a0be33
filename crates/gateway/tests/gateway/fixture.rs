//! A gateway in this process, and a minimal HTTP client.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mojave_client::{Client, ClientConfig};
use mojave_gateway::{Gateway, GatewayConfig};
use mojave_types::testing::{build_genesis, derive_key};
use mojave_types::{AccountId, Network, Operation, Request, RequestId, RequestKey, encode};
use serde_json::Value;

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TEST_TIMEOUT, "the condition did not become true");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub struct Fixture {
    pub network: Arc<Network>,
    gateway: Gateway,
    _silent_validator: Option<TcpListener>,
}

pub struct Response {
    pub status: u16,
    pub head: String,
    pub body: Value,
}

impl Response {
    pub fn get_error(&self) -> (u16, &str, bool) {
        let error = &self.body["error"];
        (self.status, error["code"].as_str().unwrap(), error["is_final"].as_bool().unwrap())
    }
}

impl Fixture {
    pub fn start(client_config: ClientConfig) -> Self {
        let config = GatewayConfig { allowed_hosts: vec!["ledger.example".to_owned()], ..Default::default() };
        Self::try_start(client_config, config).unwrap()
    }

    /// Its validators never answer.
    pub fn try_start(client_config: ClientConfig, config: GatewayConfig) -> anyhow::Result<Self> {
        let silent_validator = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut genesis = build_genesis(1, 4);
        for validator in &mut genesis.committees[0].validators {
            validator.address = silent_validator.local_addr().unwrap().to_string();
        }
        let fixture = Self::connect(Arc::new(Network::new(genesis)?), client_config, config)?;
        Ok(Self { _silent_validator: Some(silent_validator), ..fixture })
    }

    pub fn connect(
        network: Arc<Network>,
        client_config: ClientConfig,
        config: GatewayConfig,
    ) -> anyhow::Result<Self> {
        let gateway =
            Gateway::start(|| Ok(Client::connect(network.clone(), client_config.clone(), None)?), config)?;
        Ok(Self { network, gateway, _silent_validator: None })
    }

    pub fn connect_stream(&self) -> TcpStream {
        let stream = TcpStream::connect(self.gateway.get_url().trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        stream
    }

    pub fn send_call(&self, method_and_path: &str, headers: &[&str], body: &str) -> Response {
        let mut stream = self.connect_stream();
        let (headers, length) = (headers.join("\r\n"), body.len());
        let call = format!(
            "{method_and_path} HTTP/1.1\r\n{headers}\r\ncontent-length: {length}\r\nconnection: close\r\n\r\n{body}"
        );
        stream.write_all(call.as_bytes()).unwrap();
        let mut text = String::new();
        stream.read_to_string(&mut text).unwrap();
        let (head, body) = text.split_once("\r\n\r\n").unwrap();
        let body = serde_json::from_str(body).unwrap_or_default();
        Response { status: head[9..12].parse().unwrap(), head: head.to_owned(), body }
    }

    pub fn get_path(&self, path: &str) -> Response {
        self.send_call(&format!("GET {path}"), &["host: localhost"], "")
    }

    pub fn post_json(&self, path: &str, body: &Value) -> Response {
        self.send_call(
            &format!("POST {path}"),
            &["host: localhost", "content-type: application/json"],
            &body.to_string(),
        )
    }

    pub fn sign_request(&self) -> String {
        self.sign_operation(self.network.genesis.registrar, Operation::FreezeAccount)
    }

    pub fn sign_operation(&self, account: AccountId, operation: Operation) -> String {
        let key = RequestKey { account, id: RequestId::new(0, rand::random()) };
        let request = Request { key, expires_at_ms: None, reference: None, operation };
        const_hex::encode(encode(&request.sign(&self.network, &derive_key("registrar"))))
    }
}
