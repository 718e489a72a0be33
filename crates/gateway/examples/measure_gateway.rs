//! Measures the rate of one gateway and the latency that it adds, against a running `mojave localnet`.
//!
//! Usage: `cargo run --release -p mojave-gateway --example measure_gateway -- DIR HOST:PORT RATE BATCH_SIZE SECONDS`
//!
//! Batches of transfers go through the gateway on a fixed schedule. For comparison, a further batch after every
//! fourth goes directly through the Rust client. Latency runs from the scheduled time to the last result.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use mojave_client::{Client, ClientConfig, KeyFile};
use mojave_crypto::SecretKey;
use mojave_types::{AccountId, Network, Operation, SignedRequest, Status, encode};
use rayon::prelude::*;

const WALLET_COUNT: usize = 4096;
/// The most batches in flight.
const THREAD_COUNT: usize = 400;
/// One batch in this many is direct.
const DIRECT_PERIOD: usize = 5;

enum Batch {
    Direct(Vec<SignedRequest>),
    /// A whole HTTP call.
    Http(String),
}

fn settle_directly(client: &Client, requests: impl Iterator<Item = SignedRequest>) -> Result<()> {
    for pending in requests.map(|request| client.submit(request)).collect::<Vec<_>>() {
        let status = pending.wait()?.status();
        ensure!(status == Status::Settled, "a request ended as {status:?}");
    }
    Ok(())
}

fn open_wallets(client: &Client, directory: &Path) -> Result<Vec<(AccountId, SecretKey)>> {
    let wallets: Vec<_> = (0..WALLET_COUNT)
        .map(|_| (AccountId(rand::random()), SecretKey::from_seed(&rand::random())))
        .collect();
    let settle_for_each = |role: &str, build_operation: fn(AccountId, &SecretKey) -> Operation| {
        let file = KeyFile::load(directory.join(format!("keys/{role}.key")))?;
        let sender = file.account.context("the key file has no account")?;
        let operations = wallets.iter().map(|(account, key)| build_operation(*account, key));
        settle_directly(client, operations.map(|operation| client.sign(sender, &file.secret_key, operation)))
    };
    settle_for_each("registrar", |account, key| Operation::OpenAccount {
        account,
        key: key.public_key(),
        recovery_key: None,
    })?;
    settle_for_each("treasury", |to, _| Operation::Transfer { to, amount: 100_000 })?;
    Ok(wallets)
}

/// One transfer in eight goes to the same wallet.
fn build_batch(client: &Client, wallets: &[(AccountId, SecretKey)], size: usize, is_direct: bool) -> Batch {
    let requests = (0..size).map(|index| {
        let (sender, key) = &wallets[rand::random_range(0..wallets.len())];
        let to = wallets[if index % 8 == 0 { 0 } else { rand::random_range(0..wallets.len()) }].0;
        client.sign(*sender, key, Operation::Transfer { to, amount: 1 })
    });
    if is_direct {
        return Batch::Direct(requests.collect());
    }
    let encoded: Vec<_> = requests.map(|request| const_hex::encode(encode(&request))).collect();
    let body = serde_json::json!({ "requests": encoded }).to_string();
    let head = "POST /v1/batches HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json";
    Batch::Http(format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()))
}

fn send_http_call(connection: &mut BufReader<TcpStream>, call: &str) -> Result<String> {
    connection.get_mut().write_all(call.as_bytes())?;
    let mut body_length = 0;
    for line in connection.by_ref().lines() {
        match line?.as_str() {
            "" => break,
            line => {
                body_length = line.strip_prefix("content-length: ").map_or(Ok(body_length), str::parse)?
            }
        }
    }
    let mut body = vec![0; body_length];
    connection.read_exact(&mut body)?;
    Ok(String::from_utf8(body)?)
}

fn describe_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    format!("{} batches, p50 {p50:.1?}, p90 {p90:.1?}, p99 {p99:.1?}", latencies.len())
}

fn main() -> Result<()> {
    let [directory, address, rate, batch_size, seconds] = &std::env::args().skip(1).collect::<Vec<_>>()[..]
    else {
        bail!("usage: measure_gateway DIR HOST:PORT RATE BATCH_SIZE SECONDS");
    };
    let (rate, batch_size, seconds): (usize, usize, u64) =
        (rate.parse()?, batch_size.parse()?, seconds.parse()?);
    let directory = Path::new(directory);
    let network = Network::new(serde_json::from_slice(&std::fs::read(directory.join("genesis.json"))?)?)?;
    let client = Client::connect(Arc::new(network), ClientConfig::default(), None)?;
    let wallets = open_wallets(&client, directory)?;
    let batch_count = rate * seconds as usize / batch_size * DIRECT_PERIOD / (DIRECT_PERIOD - 1);
    let batches: Vec<_> = (0..batch_count)
        .into_par_iter()
        .map(|index| build_batch(&client, &wallets, batch_size, index % DIRECT_PERIOD == 0))
        .collect();

    let started_at = Instant::now() + Duration::from_secs(1);
    let next_index = AtomicUsize::new(0);
    let samples = Mutex::new([Vec::new(), Vec::new()]);
    let send_batches = || -> Result<()> {
        let mut connection = BufReader::new(TcpStream::connect(address)?);
        connection.get_ref().set_nodelay(true)?;
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some(batch) = batches.get(index) else { return Ok(()) };
            let due_at = started_at + Duration::from_secs(seconds).mul_f64(index as f64 / batch_count as f64);
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            let response = match batch {
                Batch::Direct(requests) => {
                    settle_directly(&client, requests.iter().cloned()).map(|()| None)?
                }
                Batch::Http(call) => Some(send_http_call(&mut connection, call)?),
            };
            samples.lock().expect("no thread panics")[usize::from(response.is_some())].push(due_at.elapsed());
            if let Some(body) = response {
                ensure!(
                    body.matches("\"settled\"").count() == batch_size,
                    "a batch did not settle: {body:.300}"
                );
            }
        }
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..THREAD_COUNT).map(|_| scope.spawn(send_batches)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })?;

    let [direct, through_gateway] = samples.into_inner()?;
    let settled_per_s = (through_gateway.len() * batch_size) as f64 / started_at.elapsed().as_secs_f64();
    println!("gateway: {settled_per_s:.0} settled/s, {}", describe_latencies(through_gateway));
    println!("direct: {}", describe_latencies(direct));
    Ok(())
}
