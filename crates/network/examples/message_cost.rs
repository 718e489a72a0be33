//! Measures the CPU time and the delay of small messages, with one thread per validator on loopback.
//!
//! Each validator broadcasts to its committee at evenly spaced times from a random phase, so no two messages share
//! a write. Run it with `cargo run --release -p mojave-network --example message_cost -- --help`.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits, LinkEmulation, Peer};
use mojave_types::testing::{build_genesis, derive_validator_key};
use mojave_types::{Lane, Network, ValidatorId};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WARM_UP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Parser)]
struct Arguments {
    #[arg(long, default_value_t = 16)]
    shards: u16,
    /// Broadcasts to nine peers per validator and second. 200 is 99 messages per round of 55 ms.
    #[arg(long, default_value_t = 200)]
    broadcast_rate: u32,
    #[arg(long, default_value_t = 200)]
    message_bytes: usize,
    #[arg(long)]
    emulate_link: Option<LinkEmulation>,
    #[arg(long, default_value_t = 0)]
    min_turn_interval_us: u64,
    #[arg(long)]
    no_datagrams: bool,
    #[arg(long, default_value_t = 4)]
    duration_s: u64,
}

#[derive(Default)]
struct Measurement {
    cpu_time: Duration,
    turn_count: u64,
    delays_us: Vec<u64>,
}

fn read_thread_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}

fn run_validator(
    config: EndpointConfig,
    id: ValidatorId,
    start: Instant,
    arguments: Arguments,
) -> Result<Measurement> {
    let peers: Vec<_> =
        config.network.validators().filter(|peer| peer.shard == id.shard && *peer != id).collect();
    let mut endpoint = Endpoint::new(config)?;
    let interval = Duration::from_secs(1) / arguments.broadcast_rate;
    let mut next_broadcast = Instant::now() + interval.mul_f64(rand::random());
    let mut message = vec![0; arguments.message_bytes.max(8)];
    let mut measurement = Measurement::default();
    for end in [start + WARM_UP, start + WARM_UP + Duration::from_secs(arguments.duration_s)] {
        let (start_cpu_time, start_turn_count) =
            (read_thread_cpu_time()?, endpoint.get_statistics().turn_count);
        measurement.delays_us.clear();
        while Instant::now() < end {
            if Instant::now() >= next_broadcast {
                next_broadcast += interval;
                message[..8].copy_from_slice(&(start.elapsed().as_micros() as u64).to_le_bytes());
                peers.iter().for_each(|peer| endpoint.send(Peer::Validator(*peer), Lane::Data, &message));
                endpoint.flush();
            }
            endpoint.poll(Some(next_broadcast.duration_since(Instant::now())), &mut |event| {
                if let Event::Frame { bytes, .. } = event
                    && let Some(sent_at) = bytes.first_chunk()
                {
                    measurement
                        .delays_us
                        .push(start.elapsed().as_micros() as u64 - u64::from_le_bytes(*sent_at));
                }
            })?;
        }
        measurement.cpu_time = read_thread_cpu_time()? - start_cpu_time;
        measurement.turn_count = endpoint.get_statistics().turn_count - start_turn_count;
    }
    Ok(measurement)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let mut genesis = build_genesis(arguments.shards, 10);
    let mut listeners = Vec::new();
    for validator in genesis.committees.iter_mut().flat_map(|committee| &mut committee.validators) {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        validator.address = listener.local_addr()?.to_string();
        listeners.push(listener);
    }
    let (network, start) = (Arc::new(Network::new(genesis)?), Instant::now());
    let spawn_validator = |(id, listener)| {
        let config = EndpointConfig {
            network: network.clone(),
            identity: Identity::Validator(id, derive_validator_key(id)),
            listener: Some(listener),
            emulation: arguments.emulate_link,
            limits: Limits {
                min_turn_interval: Duration::from_micros(arguments.min_turn_interval_us),
                uses_datagrams: !arguments.no_datagrams,
                ..Limits::default()
            },
        };
        std::thread::spawn(move || run_validator(config, id, start, arguments))
    };
    let threads: Vec<_> = network.validators().zip(listeners).map(spawn_validator).collect();
    let mut total = Measurement::default();
    for thread in threads {
        let measurement = thread.join().expect("no validator thread panics")?;
        total.cpu_time += measurement.cpu_time;
        total.turn_count += measurement.turn_count;
        total.delays_us.extend(measurement.delays_us);
    }
    total.delays_us.sort_unstable();
    let (count, seconds) = (total.delays_us.len(), arguments.duration_s as f64);
    let get_delay_ms = |percentile: usize| total.delays_us[count * percentile / 100] as f64 / 1000.0;
    println!(
        "{:.0} messages/s, {:.1} cores, {:.1} us CPU and {:.2} turns per message, delay p50 {:.2} ms, p99 {:.2} ms",
        count as f64 / seconds,
        total.cpu_time.as_secs_f64() / seconds,
        total.cpu_time.as_secs_f64() * 1e6 / count as f64,
        total.turn_count as f64 / count as f64,
        get_delay_ms(50),
        get_delay_ms(99),
    );
    Ok(())
}
