//! Times the check of a synthetic history of transfers with uneven traffic.
//!
//! `cargo run --release -p mojave-checker --example measure_check -- SHARD_COUNT WALLET_COUNT REQUEST_COUNT DIRECTORY`
//!
//! The first run writes the history to `DIRECTORY`, and each later one checks it with 1 GiB for sorting.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use hashbrown::HashMap;
use mojave_checker::{
    CheckInput, CheckResources, Frames, History, Mesh, RequestTag, check_input, read_frames, write_frame,
};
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
    let request = Request {
        key,
        expires_at_ms: None,
        reference: None,
        operation: Operation::Transfer { to, amount: 1 },
    };
    (request.sign(network, &population.derive_secret_key(account)), to)
}

struct Shard {
    header: BlockHeader,
    balances: HashMap<AccountId, Amount>,
    entries: Vec<Entry>,
    history: History,
    /// The encoded blocks that have not been written.
    blocks: Vec<Vec<u8>>,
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
            blocks: Vec::new(),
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
        self.blocks.push(encode(&CertifiedBlock { certificate, events: Vec::new(), entries }));
        (self.header.parent, self.header.height) = (hash, self.header.height + 1);
    }
}

struct Files(PathBuf);

impl Files {
    fn open(&self, name: &str) -> Frames<'_> {
        match File::open(self.0.join(name)) {
            Ok(file) => read_frames(BufReader::new(file)),
            Err(error) => Box::new(std::iter::once(Err(error))),
        }
    }
}

impl CheckInput for Files {
    fn open_blocks(&self) -> Frames<'_> {
        self.open("blocks")
    }

    fn open_history(&self) -> Frames<'_> {
        self.open("history")
    }
}

fn write_input(
    network: &Network,
    population: &Population,
    request_count: u64,
    directory: &Path,
) -> io::Result<()> {
    std::fs::create_dir_all(directory)?;
    let mut history_file = BufWriter::new(File::create(directory.join("history"))?);
    let mut block_file = BufWriter::new(File::create(directory.join("blocks"))?);
    let mut shards: Vec<_> = network.shards().map(|shard| Shard::new(network, population, shard)).collect();
    let get_owner = |account: AccountId| account.bucket().index() % network.shard_count();
    let mut history = History::default();
    for round in 0..=request_count.div_ceil(REQUESTS_PER_ROUND) {
        let numbers = round * REQUESTS_PER_ROUND..request_count.min((round + 1) * REQUESTS_PER_ROUND);
        let transfers: Vec<_> =
            numbers.into_par_iter().map(|number| create_transfer(network, population, number)).collect();
        let mut remote_credits = Vec::new();
        for (signed, to) in transfers {
            let RequestTag { key, digest } = history.record_request(round, &signed);
            let step = Step::Request { expires_at_ms: None, operation: signed.request.operation };
            let (account, status, seats) = (key.account, Status::Saved, Vec::new());
            let debit = Entry {
                key,
                digest,
                account,
                reference: None,
                step,
                status,
                balance_change: -1,
                balance: 0,
                seats,
            };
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
        history.drain_to(&mut history_file)?;
        for shard in &mut shards {
            shard.history.drain_to(&mut history_file)?;
            shard.blocks.drain(..).try_for_each(|block| write_frame(&block, &mut block_file))?;
        }
    }
    history_file.flush().and(block_file.flush())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [shard_count, wallet_count, request_count, directory] = &arguments[..] else {
        return Err("expected SHARD_COUNT WALLET_COUNT REQUEST_COUNT DIRECTORY".into());
    };
    let (wallet_count, files) = (wallet_count.parse()?, Files(directory.into()));
    let population =
        Population { seed: 1, wallet_count, initial_balance: INITIAL_BALANCE, promoter_accounts: Vec::new() };
    let network = create_network(shard_count.parse()?, population.clone())?;
    if !files.0.join("blocks").exists() {
        return Ok(write_input(&network, &population, request_count.parse()?, &files.0)?);
    }
    let resources = CheckResources {
        memory_bytes: 1 << 30,
        spill_directory: Some(files.0.clone()),
        ..CheckResources::default()
    };
    let start = Instant::now();
    let report = check_input(&network, &files, &Mesh::default(), &resources)?;
    println!("{report}\nchecked in {:.3?}", start.elapsed());
    if report.passed { Ok(()) } else { Err("the synthetic history is invalid".into()) }
}
