//! Times the check of a synthetic history of transfers with uneven traffic.
//!
//! `cargo run --release -p mojave-checker --example measure_check -- SHARD_COUNT WALLET_COUNT REQUEST_COUNT`

use std::time::Instant;

use hashbrown::HashMap;
use mojave_checker::{BlockLog, CheckOptions, History, RequestTag, check_history};
use mojave_crypto::{MerkleTree, hash_leaf};
use mojave_types::testing::{build_genesis, certify_header};
use mojave_types::*;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const REQUESTS_PER_ROUND: u64 = 4000;
const INITIAL_BALANCE: Amount = 100_000_000;

fn create_network(shard_count: u16, population: Population) -> Result<Network, GenesisError> {
    let mut genesis = build_genesis(shard_count, 10);
    genesis.accounts[0].balance = 0;
    Network::new(Genesis { population: Some(population), ..genesis })
}

/// Returns a signed transfer and its recipient. Wallet ranks follow a Zipf distribution of exponent 0.6.
fn create_transfer(network: &Network, population: &Population, number: u64) -> (SignedRequest, AccountId) {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(number);
    let [account, to] = [(); 2].map(|()| {
        population.get_wallet_id((rng.random::<f64>().powf(2.5) * f64::from(population.wallet_count)) as u32)
    });
    let key = RequestKey { account, id: RequestId::new(0, number.into()) };
    let request = Request { key, expires_at_ms: None, operation: Operation::Transfer { to, amount: 1 } };
    (request.sign(network, &population.derive_secret_key(account)), to)
}

struct Shard {
    header: BlockHeader,
    balances: HashMap<AccountId, Amount>,
    entries: Vec<Entry>,
    history: History,
    log: BlockLog,
}

impl Shard {
    fn new(network: &Network, population: &Population, shard: ShardId) -> Self {
        let mut header =
            BlockHeader { shard, parent: network.id, height: Height(1), ..BlockHeader::default() };
        let wallets = (0..population.wallet_count as usize)
            .filter(|index| index % BUCKET_COUNT % network.shard_count() == shard.index());
        header.totals.held.money = wallets.count() as u64 * INITIAL_BALANCE;
        Self {
            header,
            balances: HashMap::new(),
            entries: Vec::new(),
            history: History::default(),
            log: BlockLog::default(),
        }
    }

    /// Certifies the pending entries, and records that a client saw each of them.
    fn commit_block(&mut self, network: &Network, now: Micros) {
        let mut entries = std::mem::take(&mut self.entries);
        let totals = &mut self.header.totals;
        for entry in &mut entries {
            let balance = self.balances.entry(entry.account).or_insert(INITIAL_BALANCE);
            *balance = balance.wrapping_add_signed(entry.balance_change);
            entry.balance = *balance;
            totals.held.money = totals.held.money.wrapping_add_signed(entry.balance_change);
            totals.received.money = totals.received.money.wrapping_add_signed(entry.balance_change);
        }
        self.header.entries_root =
            MerkleTree::new(entries.iter().map(|entry| hash_leaf(&encode(entry))).collect()).root();
        self.header.events_hash = hash_events(&[]);
        for (index, entry) in (0..).zip(&entries) {
            let tag = RequestTag { key: entry.key, digest: entry.digest };
            self.history.record_outcome(now, tag, &self.header, index, entry);
        }
        let (certificate, hash) = (certify_header(network, self.header.clone()), self.header.compute_hash());
        self.log.push(&CertifiedBlock { certificate, events: Vec::new(), entries });
        (self.header.parent, self.header.height) = (hash, self.header.height + 1);
    }
}

fn build_input(network: &Network, population: &Population, request_count: u64) -> (History, BlockLog) {
    let mut shards: Vec<_> = network.shards().map(|shard| Shard::new(network, population, shard)).collect();
    let get_owner = |account: AccountId| account.bucket().index() % network.shard_count();
    let (mut history, mut log) = (History::default(), BlockLog::default());
    for round in 0..=request_count.div_ceil(REQUESTS_PER_ROUND) {
        let numbers = round * REQUESTS_PER_ROUND..request_count.min((round + 1) * REQUESTS_PER_ROUND);
        let transfers: Vec<_> =
            numbers.into_par_iter().map(|number| create_transfer(network, population, number)).collect();
        let mut remote_credits = Vec::new();
        for (signed, to) in transfers {
            let RequestTag { key, digest } = history.record_request(round, &signed);
            let step = Step::Request { expires_at_ms: None, operation: signed.request.operation };
            let (account, status, seats) = (key.account, Status::Saved, Vec::new());
            let debit = Entry { key, digest, account, step, status, balance_change: -1, balance: 0, seats };
            let step = Step::Receipt(ReceiptBody::Credit { amount: 1 });
            let credit =
                Entry { account: to, step, status: Status::Settled, balance_change: 1, ..debit.clone() };
            let entries = &mut shards[get_owner(account)].entries;
            entries.push(debit);
            if get_owner(to) == get_owner(account) {
                entries.push(credit)
            } else {
                remote_credits.push(credit)
            }
        }
        shards.par_iter_mut().for_each(|shard| shard.commit_block(network, round));
        remote_credits.into_iter().for_each(|credit| shards[get_owner(credit.account)].entries.push(credit));
    }
    for shard in shards {
        history.merge(shard.history);
        log.merge(shard.log);
    }
    (history, log)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<u32> = std::env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let [shard_count, wallet_count, request_count] = arguments[..] else {
        return Err("expected SHARD_COUNT WALLET_COUNT REQUEST_COUNT".into());
    };
    let population =
        Population { seed: 1, wallet_count, initial_balance: INITIAL_BALANCE, promoter_accounts: Vec::new() };
    let network = create_network(shard_count.try_into()?, population.clone())?;
    let (history, log) = build_input(&network, &population, request_count.into());
    let options =
        CheckOptions { use_threads: u64::from(request_count) > REQUESTS_PER_ROUND, use_porcupine: false };
    let start = Instant::now();
    let report = check_history(&network, &history, &log, options);
    println!("{report}\nchecked in {:.3?}", start.elapsed());
    if report.passed { Ok(()) } else { Err("the synthetic history is invalid".into()) }
}
