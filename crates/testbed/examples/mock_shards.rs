//! Answers a load generator as many shards would, without running them, to measure what a client costs.
//!
//! Connections, certificates and Merkle proofs are real. There is no consensus and no state: every transfer settles after
//! a fixed delay, in a block that is padded with the entries of other clients. See `journal/decisions/client-cost.md`.
//!
//! Usage: `mock_shards HOSTS_FILE GENESIS_FILE ENTRIES_PER_BLOCK`, with the files of `mojave cluster-bench prepare`. Run
//! `mojave cluster-bench load` against it with a `--part` above 0.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::TcpListener;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use mojave_crypto::{Digest, MerkleTree, SecretKey, hash_leaf};
use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits, Peer};
use mojave_node::deployment::{HostsFile, Placement, derive_test_network};
use mojave_types::*;
use rand::RngExt;

const THREAD_COUNT: usize = 4;
const TURN_INTERVAL: Duration = Duration::from_millis(10);
const BLOCK_INTERVAL: Duration = Duration::from_millis(70);
const SAVE_DELAY: Duration = Duration::from_millis(100);
const SETTLE_DELAY: Duration = Duration::from_millis(400);

/// The credits for one shard, and when each is due.
type Inbox = Mutex<VecDeque<(Instant, Entry)>>;

struct Shard {
    network: Arc<Network>,
    /// Indexed by shard.
    inboxes: Arc<Vec<Inbox>>,
    validators: Vec<(Endpoint, SecretKey)>,
    header: BlockHeader,
    next_block_at: Instant,
    requests: VecDeque<(Instant, Entry)>,
    /// The validator index and the client that wait for each entry.
    watches: HashMap<(RequestKey, AccountId), (usize, Peer)>,
}

impl Shard {
    fn receive_messages(&mut self, ownership: &Ownership) -> Result<()> {
        for (index, (endpoint, _)) in self.validators.iter_mut().enumerate() {
            let mut messages = Vec::new();
            endpoint.poll(Some(Duration::ZERO), &mut |event| {
                if let Event::Frame { from, bytes } = event {
                    messages.extend(decode::<ClientMessage>(bytes).map(|message| (from, message)));
                }
            })?;
            for (client, message) in messages {
                let mut reply =
                    |message| endpoint.send(client, Lane::Data, &encode::<ServerMessage>(&message));
                match message {
                    ClientMessage::GetStatus { id } => {
                        reply(ServerMessage::Status { id, status: Box::default() })
                    }
                    ClientMessage::ProbeHeight { id } => {
                        reply(ServerMessage::Height { id, executed: Height(0) })
                    }
                    ClientMessage::Watch { key, account } => {
                        _ = self.watches.insert((key, account), (index, client))
                    }
                    ClientMessage::Submit(SignedRequest { request, .. }) => {
                        let Operation::Transfer { to, amount } = request.operation else {
                            bail!("the workload must have only transfers, got {:?}", request.operation)
                        };
                        let destination = ownership.get_owner(to.bucket());
                        let is_local = destination == self.header.shard;
                        let entry = Entry {
                            key: request.key,
                            digest: request.compute_digest(),
                            account: request.key.account,
                            reference: None,
                            step: Step::Request { expires_at_ms: None, operation: request.operation },
                            status: if is_local { Status::Settled } else { Status::Saved },
                            balance_change: 0,
                            balance: 0,
                            seats: Vec::new(),
                        };
                        if !is_local {
                            let step = Step::Receipt(ReceiptBody::Credit { amount });
                            let credit =
                                Entry { account: to, step, status: Status::Settled, ..entry.clone() };
                            let mut inbox =
                                self.inboxes[destination.index()].lock().expect("no thread panics");
                            inbox.push_back((Instant::now() + SETTLE_DELAY, credit));
                        }
                        self.watches.insert((entry.key, entry.account), (index, client));
                        self.requests.push_back((Instant::now() + SAVE_DELAY, entry));
                    }
                    _ => {}
                }
            }
            endpoint.flush();
        }
        Ok(())
    }

    /// Requests that arrived together are adjacent in the block, as they are in a vertex. Credits are scattered.
    fn certify_block(&mut self, min_entry_count: usize) {
        let (now, mut rng) = (Instant::now(), rand::rng());
        let pop_due = |queue: &mut VecDeque<(Instant, Entry)>| {
            Some(queue.pop_front_if(|(due_at, _)| *due_at <= now)?.1)
        };
        let requests: Vec<_> = std::iter::from_fn(|| pop_due(&mut self.requests)).collect();
        let mut inbox = self.inboxes[self.header.shard.index()].lock().expect("no thread panics");
        let credits: Vec<_> = std::iter::from_fn(|| pop_due(&mut inbox)).collect();
        drop(inbox);
        let half_count = (min_entry_count / 2).max(requests.len()).max(credits.len());
        let first_request = rng.random_range(0..=half_count - requests.len());
        let credit_indexes = rand::seq::index::sample(&mut rng, half_count, credits.len()).into_iter();
        let entries: BTreeMap<usize, Entry> = (first_request..)
            .zip(requests)
            .chain(credit_indexes.map(|index| half_count + index).zip(credits))
            .collect();

        let mut leaves = vec![Digest::default(); 2 * half_count];
        let mut replies: HashMap<(usize, Peer), (Vec<u32>, Vec<Entry>)> = HashMap::new();
        for (index, entry) in entries {
            leaves[index] = hash_leaf(&encode(&entry));
            if let Some(watcher) = self.watches.remove(&(entry.key, entry.account)) {
                let (indexes, entries) = replies.entry(watcher).or_default();
                indexes.push(index as u32);
                entries.push(entry);
            }
        }
        if replies.is_empty() {
            return;
        }
        let tree = MerkleTree::new(leaves);
        (self.header.height, self.header.entries_root) = (self.header.height + 1, tree.root());
        let (hash, signers) =
            (self.header.compute_hash(), ValidatorSet::full(self.network.committee_size.quorum()));
        let sign = |signer: ValidatorIndex| {
            self.validators[signer.index()].1.sign(self.network.get_block_domain(self.header.shard), &hash)
        };
        let signatures = signers.iter().map(sign).collect();
        let certificate =
            Certificate { header: self.header.clone(), descendants: Vec::new(), signers, signatures };
        for ((index, client), (indexes, entries)) in replies {
            let proof = tree.build_multi_proof(indexes);
            let reply = ServerMessage::Entries { certificate: certificate.clone(), entries, proof };
            self.validators[index].0.send(client, Lane::Data, &encode(&reply));
        }
        self.validators.iter_mut().for_each(|(endpoint, _)| endpoint.flush());
    }
}

fn serve_shards(mut shards: Vec<Shard>, ownership: &Ownership, min_entry_count: usize) -> Result<()> {
    loop {
        let turn_started_at = Instant::now();
        for shard in &mut shards {
            shard.receive_messages(ownership)?;
            if shard.next_block_at <= Instant::now() {
                shard.next_block_at = (shard.next_block_at + BLOCK_INTERVAL).max(turn_started_at);
                shard.certify_block(min_entry_count);
            }
        }
        std::thread::sleep(TURN_INTERVAL.saturating_sub(turn_started_at.elapsed()));
    }
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [hosts_path, genesis_path, min_entry_count] = arguments.as_slice() else {
        bail!("usage: mock_shards HOSTS_FILE GENESIS_FILE ENTRIES_PER_BLOCK")
    };
    let min_entry_count = min_entry_count.parse().context("ENTRIES_PER_BLOCK must be a number")?;
    mojave_testbed::raise_file_limit();
    let hosts = HostsFile::load(Path::new(hosts_path))?;
    let keys = derive_test_network(&hosts, &Placement::compute(&hosts)?)?.validator_keys;
    let network = mojave_node::load_network(Path::new(genesis_path))?;
    let inboxes: Arc<Vec<Inbox>> = Arc::new(network.shards().map(|_| Inbox::default()).collect());
    let mut groups: Vec<Vec<Shard>> = (0..THREAD_COUNT).map(|_| Vec::new()).collect();
    for (shard, keys) in network.shards().zip(keys) {
        let mut validators = Vec::new();
        for (index, keys) in network.committee_size.members().iter().zip(keys) {
            let id = ValidatorId { shard, index };
            let address =
                &network.get_validator(id).context("the hosts file must be that of genesis")?.address;
            let port = address.rsplit(':').next().unwrap_or_default().parse()?;
            let endpoint = Endpoint::new(EndpointConfig {
                network: network.clone(),
                identity: Identity::Validator(id, keys.secret_key.clone()),
                listener: Some(TcpListener::bind(("0.0.0.0", port))?),
                emulation: None,
                limits: Limits { uses_datagrams: false, ..Limits::default() },
            })?;
            validators.push((endpoint, keys.secret_key));
        }
        groups[shard.index() % THREAD_COUNT].push(Shard {
            network: network.clone(),
            inboxes: inboxes.clone(),
            validators,
            header: BlockHeader {
                shard,
                eligible: network.committee_size.members(),
                ..BlockHeader::default()
            },
            next_block_at: Instant::now() + BLOCK_INTERVAL.mul_f64(rand::random()),
            requests: VecDeque::new(),
            watches: HashMap::new(),
        });
    }
    let ownership = &Ownership::for_genesis(network.shard_count());
    std::thread::scope(|scope| {
        for shards in groups {
            scope.spawn(move || {
                if let Err(error) = serve_shards(shards, ownership, min_entry_count) {
                    eprintln!("error: {error:#}");
                    std::process::exit(1);
                }
            });
        }
    });
    Ok(())
}
