//! Measures the time that each thread of a validator spends per request, without sockets and disks.
//!
//! `MIMALLOC_PURGE_DELAY=-1 cargo run --release -p mojave-validator --example committee_benchmark -- [VALIDATORS] [RATE] [REQUESTS] [WALLETS] [SEATS]`
//!
//! One committee runs in virtual time, one turn or job at a time, so other load on the machine changes no decision. Every
//! message is encoded and decoded. The requests are transfers between Zipf-distributed wallets. With SEATS above 0, each
//! instead buys a random one of that many seats, so most are rejected.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mojave_crypto::coin::deal;
use mojave_storage::memory::MemoryDisk;
use mojave_types::testing::{build_genesis, derive_validator_key};
use mojave_types::*;
use mojave_validator::{Completion, Config, Effect, JobQueue, Storage, Tuning, Validator};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP: Micros = 1000;
const MESSAGE_DELAY: Micros = 10_000;
const IDLE_DURATION: Micros = 1_000_000;
const ZIPF_EXPONENT: f64 = 0.8;
const CLIENT_COUNT: u64 = 8;
/// A validator process also touches its heap before it needs it.
const PREFAULTED_BYTES_PER_VALIDATOR: usize = 512 << 20;

struct Member {
    validator: Validator,
    disk: MemoryDisk,
    /// Each with its arrival time and its sender.
    peer_frames: VecDeque<(Micros, ValidatorId, Arc<Vec<u8>>)>,
    completions: Vec<Completion>,
}

#[derive(Default)]
struct Totals {
    /// `None` is the protocol thread.
    times: BTreeMap<Option<JobQueue>, Duration>,
    refusal_count: u64,
    reply_bytes: usize,
}

fn start_members(mut genesis: Genesis, now: Micros) -> Result<Vec<Member>, Box<dyn std::error::Error>> {
    let (validators, mut rng) = (&mut genesis.committees[0].validators, ChaCha20Rng::seed_from_u64(1));
    let size = CommitteeSize(validators.len());
    let coin_secrets = deal(size.0, size.quorum(), &mut rng);
    validators.iter_mut().zip(&coin_secrets).for_each(|(info, secret)| info.coin_key = secret.public_key());
    let network = Arc::new(Network::new(genesis)?);
    let genesis_disk = MemoryDisk::new(mojave_execution::genesis::plan_rows(&network, ShardId(0)));
    let start_member = |(id, coin_secret)| {
        let (disk, secret_key, seed) = (genesis_disk.clone(), derive_validator_key(id), rng.random());
        let directory = disk.open();
        let storage = Storage {
            condition: directory.condition,
            log: Box::new(directory.log),
            store: directory.store,
            archive: Box::new(directory.archive),
            volumes: directory.volumes,
        };
        let tuning = Tuning { min_committee_window_size: 1 << 16, ..Tuning::default() };
        let (network, later_coin_secrets) = (network.clone(), Vec::new());
        let config = Config { network, id, secret_key, coin_secret, later_coin_secrets, tuning, seed };
        let validator = Validator::open(config, storage, now);
        Member { validator, disk, peer_frames: VecDeque::new(), completions: Vec::new() }
    };
    Ok(network.validators().zip(coin_secrets).map(start_member).collect())
}

/// Returns the frame of the request with `index`.
fn sign_request(network: &Network, population: &Population, index: u64, time: Micros) -> Vec<u8> {
    let mut rng = ChaCha20Rng::seed_from_u64(index);
    let mut choose_wallet = || {
        let count = population.wallet_count;
        let rank = (f64::from(count) * rng.random::<f64>().powf(1.0 / (1.0 - ZIPF_EXPONENT))) as u64;
        population.get_wallet_id((rank * 1_000_003 % u64::from(count)) as u32)
    };
    let (account, to) = (choose_wallet(), choose_wallet());
    let operation = match population.get_promoter_event(0) {
        None => Operation::Transfer { to, amount: rng.random_range(1..500) },
        Some((event, range)) => {
            let seats = SeatChoice::Named(vec![rng.random_range(0..range.seat_count)]);
            Operation::Purchase { seller: event.issuer, event, seats, max_total: range.terms.face_price }
        }
    };
    let key = RequestKey { account, id: RequestId::new(time / 1000, rng.random()) };
    let request = Request { key, expires_at_ms: None, reference: None, operation };
    encode(&ClientMessage::Submit(request.sign(network, &population.derive_secret_key(account))))
}

/// Runs one turn of the member at `index`, and then its jobs on another thread.
fn run_turn<'a>(
    (members, index): (&mut [Member], usize),
    client_frames: impl Iterator<Item = (ClientId, &'a Vec<u8>)>,
    totals: &mut Totals,
    now: Micros,
) -> Result<(), Box<dyn std::error::Error>> {
    let Member { validator, disk, peer_frames, completions } = &mut members[index];
    disk.complete_sync();
    let (own_id, started_at) = (validator.get_config().id, Instant::now());
    completions.drain(..).for_each(|completion| validator.handle_completion(completion, now));
    while let Some((_, from, frame)) = peer_frames.pop_front_if(|(arrives_at, ..)| *arrives_at <= now) {
        validator.handle_peer_message(from, decode(&frame)?, now);
    }
    for (client, frame) in client_frames {
        validator.handle_client_message(client, decode(frame)?, now);
    }
    validator.poll(now);
    let (mut jobs, mut buffer) = (Vec::new(), Vec::new());
    for effect in validator.take_effects() {
        match effect {
            Effect::SendPeer { to, message, .. } => {
                let arrival = (now + MESSAGE_DELAY, own_id, Arc::new(encode(&message)));
                to.iter().for_each(|to| members[to.index()].peer_frames.push_back(arrival.clone()));
            }
            Effect::SendClient { message, .. } => {
                totals.refusal_count += u64::from(matches!(message, ServerMessage::Refused { .. }));
                encode_into(&message, &mut buffer);
                totals.reply_bytes += buffer.len();
                buffer.clear();
            }
            Effect::Run { queue, job } => jobs.push((queue, job)),
            Effect::Halt { reason, .. } => return Err(reason.into()),
        }
    }
    *totals.times.entry(None).or_default() += started_at.elapsed();
    for (queue, job) in jobs {
        let run_job = move || {
            let started_at = Instant::now();
            (job(), started_at.elapsed())
        };
        let thread = std::thread::Builder::new().name(format!("{queue:?}")).spawn(run_job)?;
        let (completion, time) = thread.join().map_err(|_| "a job has panicked")?;
        *totals.times.entry(Some(queue)).or_default() += time;
        members[index].completions.push(completion);
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let parse = |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse::<u32>());
    let (validator_count, rate, request_count) = (parse(1, 4)?, parse(2, 300_000)?, parse(3, 600_000)?);
    let promoter = PromoterAccount { bucket: BucketId(0), ticket_count: parse(5, 0)?, extra_wallet_count: 0 };
    let population = Population {
        seed: 1,
        wallet_count: parse(4, 500_000)?,
        initial_balance: 100_000_000,
        promoter_accounts: vec![promoter],
    };
    let genesis = Genesis {
        population: Some(population.clone()),
        protocol_version: ProtocolVersion::LATEST,
        ..build_genesis(1, validator_count as u8)
    };
    let start_time = (genesis.created_at_ms + 1000) * 1000;
    let mut members = start_members(genesis, start_time)?;
    let network = members[0].validator.get_config().network.clone();
    let get_send_time = |index: u64| start_time + IDLE_DURATION + index * 1_000_000 / u64::from(rate);
    let sign = |index| sign_request(&network, &population, index, get_send_time(index));
    let frames: Vec<_> = std::thread::scope(|scope| {
        let indexes = Vec::from_iter(0..u64::from(request_count));
        let start_thread = |chunk: &[u64]| {
            let chunk = chunk.to_vec();
            scope.spawn(move || Vec::from_iter(chunk.into_iter().map(sign)))
        };
        let threads = Vec::from_iter(indexes.chunks(1 << 16).map(start_thread));
        threads.into_iter().flat_map(|thread| thread.join().unwrap_or_default()).collect()
    });
    for (member, client) in (0..members.len()).flat_map(|member| (0..CLIENT_COUNT).map(move |c| (member, c)))
    {
        let message = ClientMessage::EnableTentativeEntries;
        members[member].validator.handle_client_message(ClientId(client), message, start_time);
    }

    drop(std::hint::black_box(vec![
        vec![1_u8; 1 << 20];
        (members.len() * PREFAULTED_BYTES_PER_VALIDATOR) >> 20
    ]));
    // A profile can then tell the turns from the setup.
    std::fs::write("/proc/thread-self/comm", "Protocol").ok();

    let (mut totals, mut sent_count) = (Totals::default(), 0);
    let end_time = get_send_time(frames.len() as u64) + IDLE_DURATION / 4;
    for now in (start_time..end_time).step_by(STEP as usize) {
        let due_count =
            (sent_count..frames.len()).take_while(|index| get_send_time(*index as u64) <= now).count();
        for member in 0..members.len() {
            let indexes = (sent_count..sent_count + due_count)
                .filter(|index| index % validator_count as usize == member);
            let client_frames = indexes.map(|index| {
                (ClientId(index as u64 / u64::from(validator_count) / 4 % CLIENT_COUNT), &frames[index])
            });
            run_turn((&mut members, member), client_frames, &mut totals, now)?;
        }
        sent_count += due_count;
    }

    let status = members[0].validator.get_status(end_time);
    println!(
        "{} entries in {} blocks, {} refusals, {} reply bytes per request",
        status.executed_entry_count,
        status.certified_height,
        totals.refusal_count,
        totals.reply_bytes / frames.len().max(1)
    );
    for (queue, time) in totals.times {
        let name = queue.map_or("Protocol".to_owned(), |queue| format!("{queue:?}"));
        let time_us = time.as_secs_f64() * 1e6 / f64::from(request_count) / f64::from(validator_count);
        println!("{name}: {time_us:.3} us per request and validator");
    }
    Ok(())
}
