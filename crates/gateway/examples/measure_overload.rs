//! Offers a gateway a fixed rate of transfers from busy accounts, and measures what that does to other users.
//!
//! Usage: `cargo run --release -p mojave-gateway --example measure_overload -- DIR HOST:PORT RATE SECONDS HOT_PERCENT`
//!
//! `HOT_PERCENT` of the transfers pay one account. Nothing is resent. Beside them, 20 transfers/s of other accounts go
//! through the gateway, and 20 directly to the validators. It prints one row per 5 s, by the time of each result.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use mojave_client::{Client, ClientConfig, KeyFile};
use mojave_crypto::SecretKey;
use mojave_types::{AccountId, Network, Operation, SignedRequest, Status, encode};
use rayon::prelude::*;

const BUSY_WALLET_COUNT: usize = 1024;
const OTHER_WALLET_COUNT: usize = 2048;
const BATCH_SIZE: usize = 500;
const OTHER_RATE: usize = 20;
const ROW_DURATION_S: u64 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Series {
    Busy,
    OtherThroughGateway,
    OtherDirect,
}

/// The latency of each settled request, by row and series.
type Samples = Mutex<BTreeMap<(u64, Series), Vec<Duration>>>;
type Wallet = (AccountId, SecretKey);

fn open_wallets(client: &Client, directory: &Path) -> Result<Vec<Wallet>> {
    let create_wallet = |_| (AccountId(rand::random()), SecretKey::from_seed(&rand::random()));
    let wallets: Vec<Wallet> = (0..BUSY_WALLET_COUNT + OTHER_WALLET_COUNT).map(create_wallet).collect();
    for role in ["registrar", "treasury"] {
        let file = KeyFile::load(directory.join(format!("keys/{role}.key")))?;
        let sender = file.account.context("the key file has no account")?;
        let submit = |&(account, ref key): &Wallet| {
            let operation = match role {
                "registrar" => Operation::OpenAccount { account, key: key.public_key(), recovery_key: None },
                _ => Operation::Transfer { to: account, amount: 100_000 },
            };
            client.submit(client.sign(sender, &file.secret_key, operation))
        };
        for pending in wallets.iter().map(submit).collect::<Vec<_>>() {
            ensure!(pending.wait()?.status() == Status::Settled, "a request of the {role} did not settle");
        }
    }
    Ok(wallets)
}

/// Calls `record` with the number of settled requests in each line of the response.
fn send_batch(address: &str, requests: &[SignedRequest], record: impl Fn(usize)) -> Result<()> {
    let texts: Vec<_> = requests.iter().map(|request| const_hex::encode(encode(request))).collect();
    let body = serde_json::json!({ "requests": texts }).to_string();
    let head = "POST /v1/batches HTTP/1.0\r\ncontent-type: application/json\r\naccept: application/x-ndjson";
    let mut stream = TcpStream::connect(address)?;
    stream.write_all(format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).as_bytes())?;
    BufReader::new(stream)
        .lines()
        .try_for_each(|line| line.map(|line| record(line.matches("\"settled\"").count())))?;
    Ok(())
}

fn describe_series(latencies: Option<&mut Vec<Duration>>) -> String {
    let Some(latencies) = latencies.filter(|latencies| !latencies.is_empty()) else {
        return format!("{:>8}{:>7}{:>7}", 0, "-", "-");
    };
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_millis());
    format!("{:>8}{p50:>7}{p99:>7}", latencies.len() as u64 / ROW_DURATION_S)
}

fn main() -> Result<()> {
    let [directory, address, rate, seconds, hot_percent] = &std::env::args().skip(1).collect::<Vec<_>>()[..]
    else {
        bail!("usage: measure_overload DIR HOST:PORT RATE SECONDS HOT_PERCENT");
    };
    let (rate, seconds, hot_percent): (usize, usize, u32) =
        (rate.parse()?, seconds.parse()?, hot_percent.parse()?);
    let directory = Path::new(directory);
    let network = Network::new(serde_json::from_slice(&std::fs::read(directory.join("genesis.json"))?)?)?;
    let client = Client::connect(Arc::new(network), ClientConfig::default(), None)?;
    let wallets = open_wallets(&client, directory)?;
    let (busy_wallets, other_wallets) = wallets.split_at(BUSY_WALLET_COUNT);
    let sign_transfer = |(sender, key): &Wallet, recipients: &[Wallet]| {
        let to = recipients[rand::random_range(0..recipients.len())].0;
        client.sign(*sender, key, Operation::Transfer { to, amount: 1 })
    };
    let sign_busy_transfer = |index| {
        let recipients = if rand::random_ratio(hot_percent, 100) { &busy_wallets[..1] } else { busy_wallets };
        sign_transfer(&busy_wallets[index % BUSY_WALLET_COUNT], recipients)
    };
    let busy_requests: Vec<_> = (0..rate * seconds).into_par_iter().map(sign_busy_transfer).collect();
    let other_senders = other_wallets.iter().cycle().take(2 * OTHER_RATE * seconds);
    let other_requests: Vec<_> = other_senders.map(|sender| sign_transfer(sender, other_wallets)).collect();
    let (gateway_requests, direct_requests) = other_requests.split_at(OTHER_RATE * seconds);
    let mut schedule = Vec::new();
    for (series, calls) in [
        (Series::Busy, busy_requests.chunks(BATCH_SIZE)),
        (Series::OtherThroughGateway, gateway_requests.chunks(1)),
        (Series::OtherDirect, direct_requests.chunks(1)),
    ] {
        let interval = Duration::from_secs(seconds as u64) / calls.len() as u32;
        schedule.extend((0..).zip(calls).map(|(index, requests)| (interval * index, series, requests)));
    }
    schedule.sort_by_key(|(offset, ..)| *offset);

    let (samples, started_at) = (Samples::default(), Instant::now());
    eprintln!("started");
    std::thread::scope(|scope| {
        for (offset, series, requests) in schedule {
            std::thread::sleep(offset.saturating_sub(started_at.elapsed()));
            let (samples, client) = (&samples, &client);
            let record = move |count| {
                let (elapsed, mut samples) =
                    (started_at.elapsed(), samples.lock().expect("no thread panics"));
                let latencies = samples.entry((elapsed.as_secs() / ROW_DURATION_S, series)).or_default();
                latencies.extend(std::iter::repeat_n(elapsed - offset, count));
            };
            // A request that fails shows as a lower rate.
            scope.spawn(move || match series {
                Series::OtherDirect => record(client.submit(requests[0].clone()).wait().is_ok().into()),
                _ => drop(send_batch(address, requests, record)),
            });
        }
    });
    let mut samples = samples.into_inner()?;
    println!("second {:>22}{:>22}{:>22}", "busy /s, p50, p99 ms", "others, by gateway", "others, direct");
    for row in 0..(seconds as u64).div_ceil(ROW_DURATION_S) {
        let columns = [Series::Busy, Series::OtherThroughGateway, Series::OtherDirect]
            .map(|series| describe_series(samples.get_mut(&(row, series))));
        println!("{:>6} {}", row * ROW_DURATION_S, columns.concat());
    }
    Ok(())
}
