//! Builds a two-shard history from entries that a test writes out. It only does the bookkeeping: balances, totals,
//! hashes and signatures. It decides no outcome.

use std::collections::BTreeMap;

use mojave_checker::{
    BlockLog, CheckOptions, CheckReport, History, RequestTag, ViolationKind, check_history,
};
use mojave_crypto::{MerkleTree, SecretKey, hash_leaf};
use mojave_types::testing::{build_genesis, certify_header};
use mojave_types::*;

pub const INITIAL_BALANCE: Amount = 100_000;
pub const START_MS: u64 = 1_000_000_000;
pub const RETENTION_MS: u64 = 3_600_000;
const PROMOTER_TICKET_COUNT: u32 = 10;
const PROMOTER_BUCKET: BucketId = BucketId(101);
const WALLET_COUNT: u32 = 8;

fn create_population() -> Population {
    let promoter = PromoterAccount {
        bucket: PROMOTER_BUCKET,
        ticket_count: PROMOTER_TICKET_COUNT,
        extra_wallet_count: 0,
    };
    Population {
        seed: 1,
        wallet_count: WALLET_COUNT,
        initial_balance: INITIAL_BALANCE,
        promoter_accounts: vec![promoter],
    }
}

/// Wallet `index` is alone in bucket `index`, which starts on shard `index % 2`.
pub fn get_wallet(index: u32) -> AccountId {
    create_population().get_wallet_id(index)
}

/// Its issuer is on shard 1.
pub fn get_event() -> EventId {
    EventId { issuer: create_population().get_promoter_id(0), number: 0 }
}

/// It is on shard 0, and it is also the fee account.
pub fn get_registrar() -> AccountId {
    AccountId([1; 16]).with_bucket(BucketId(100))
}

fn create_network() -> Network {
    let mut genesis = build_genesis(2, 4);
    genesis.created_at_ms = START_MS;
    genesis.parameters =
        Parameters { fee_bps: 200, record_retention_ms: RETENTION_MS, ..Parameters::default() };
    (genesis.registrar, genesis.fee_account) = (get_registrar(), get_registrar());
    (genesis.accounts[0].id, genesis.accounts[0].balance) = (get_registrar(), 0);
    genesis.population = Some(create_population());
    Network::new(genesis).expect("the genesis is valid")
}

pub fn get_tag(request: &Request) -> RequestTag {
    RequestTag { key: request.key, digest: request.compute_digest() }
}

/// [`Script::commit`] fills in the balance.
fn create_entry(
    request: &Request,
    account: AccountId,
    step: Step,
    status: Status,
    balance_change: i64,
) -> Entry {
    let (key, digest) = (request.key, request.compute_digest());
    Entry {
        key,
        digest,
        account,
        reference: None,
        step,
        status,
        balance_change,
        balance: 0,
        seats: Vec::new(),
    }
}

pub fn create_request_entry(request: &Request, status: Status, balance_change: i64) -> Entry {
    let step = Step::Request { expires_at_ms: request.expires_at_ms, operation: request.operation.clone() };
    create_entry(request, request.key.account, step, status, balance_change)
}

pub fn create_receipt_entry(
    request: &Request,
    account: AccountId,
    body: ReceiptBody,
    status: Status,
    change: i64,
) -> Entry {
    create_entry(request, account, Step::Receipt(body), status, change)
}

pub fn create_replay_entry(request: &Request, account: AccountId, status: Status) -> Entry {
    create_entry(request, account, Step::Replay, status, 0)
}

/// Returns the change of the number of tickets that the entry's bucket holds.
fn count_ticket_change(entry: &Entry) -> i64 {
    match (&entry.step, entry.status) {
        (Step::Request { operation: Operation::IssueTickets { range, .. }, .. }, Status::Settled) => {
            range.seat_count.into()
        }
        (
            Step::Request {
                operation: Operation::TransferTicket { .. } | Operation::RefundTicket { .. },
                ..
            },
            Status::Saved,
        ) => -1,
        (Step::Receipt(ReceiptBody::Order { .. }), _) => -(entry.seats.len() as i64),
        (Step::Receipt(ReceiptBody::RefundClaim { .. }), _) => (entry.balance_change < 0).into(),
        (Step::Receipt(body), status) if status.is_final() => body.list_tickets().len() as i64,
        _ => 0,
    }
}

/// Identifies a block by its index in [`Script::blocks`].
pub type BlockHandle = usize;

pub struct Script {
    pub network: Network,
    pub history: History,
    pub blocks: Vec<CertifiedBlock>,
    /// The newest header of each shard.
    pub heads: Vec<BlockHeader>,
    /// Every action of a client advances it.
    pub now: Micros,
    balances: BTreeMap<AccountId, Amount>,
    bucket_totals: BTreeMap<BucketId, Value>,
}

impl Script {
    pub fn new() -> Self {
        let funded = (0..WALLET_COUNT).map(get_wallet).chain([get_event().issuer]);
        let balances: BTreeMap<_, _> = funded.map(|account| (account, INITIAL_BALANCE)).collect();
        let mut heads = Vec::from_iter(
            [0, 1].map(|shard| BlockHeader { shard: ShardId(shard), ..BlockHeader::default() }),
        );
        let mut bucket_totals = BTreeMap::new();
        for bucket in balances.keys().map(|account| account.bucket()) {
            let tickets = if bucket == PROMOTER_BUCKET { PROMOTER_TICKET_COUNT.into() } else { 0 };
            let total = Value { money: INITIAL_BALANCE, tickets };
            bucket_totals.insert(bucket, total);
            let totals = &mut heads[bucket.index() % 2].totals;
            totals.held = totals.held.wrapping_add(total);
            totals.issued_tickets += tickets;
        }
        let (network, history) = (create_network(), History::default());
        Self { network, history, blocks: Vec::new(), heads, now: START_MS * 1000, balances, bucket_totals }
    }

    pub fn advance_clock(&mut self) -> Micros {
        self.now += 1000;
        self.now
    }

    pub fn create_request(&mut self, account: AccountId, operation: Operation) -> Request {
        let now = self.advance_clock();
        Request {
            key: RequestKey { account, id: RequestId::new(now / 1000, 0) },
            expires_at_ms: None,
            reference: None,
            operation,
        }
    }

    pub fn sign_request(&self, request: &Request) -> SignedRequest {
        request.clone().sign(&self.network, &create_population().derive_secret_key(request.key.account))
    }

    pub fn record_request(&mut self, request: &Request) {
        let signed = self.sign_request(request);
        self.history.record_request(self.now, &signed);
    }

    pub fn send(&mut self, account: AccountId, operation: Operation) -> Request {
        let request = self.create_request(account, operation);
        self.record_request(&request);
        request
    }

    pub fn send_with_key(&mut self, account: AccountId, key: &SecretKey, operation: Operation) -> Request {
        let request = self.create_request(account, operation);
        self.history.record_request(self.now, &request.clone().sign(&self.network, key));
        request
    }

    /// Sends a transfer, and returns it with its debit and its credit.
    pub fn send_transfer(
        &mut self,
        from: AccountId,
        to: AccountId,
        amount: Amount,
    ) -> (Request, Entry, Entry) {
        let request = self.send(from, Operation::Transfer { to, amount });
        let debit = create_request_entry(&request, Status::Saved, -(amount as i64));
        let credit = create_receipt_entry(
            &request,
            to,
            ReceiptBody::Credit { amount },
            Status::Settled,
            amount as i64,
        );
        (request, debit, credit)
    }

    pub fn commit(&mut self, shard: u16, entries: impl IntoIterator<Item = Entry>) -> BlockHandle {
        self.commit_events(shard, [], entries)
    }

    pub fn commit_events(
        &mut self,
        shard: u16,
        events: impl IntoIterator<Item = ShardEvent>,
        entries: impl IntoIterator<Item = Entry>,
    ) -> BlockHandle {
        let (events, mut entries) = (Vec::from_iter(events), Vec::from_iter(entries));
        let parent = self.heads[usize::from(shard)].clone();
        let mut header = BlockHeader {
            height: parent.height + 1,
            parent: if parent.height == Height(0) { self.network.id } else { parent.compute_hash() },
            ledger_time_ms: self.now / 1000,
            events_hash: hash_events(&events),
            ..parent
        };
        events.iter().for_each(|event| self.apply_event(&mut header, event));
        for entry in entries.iter_mut().filter(|entry| entry.step != Step::Replay) {
            let balance = self.balances.entry(entry.account).or_default();
            *balance = balance.wrapping_add_signed(entry.balance_change);
            entry.balance = *balance;
            let change =
                Value { money: entry.balance_change as u64, tickets: count_ticket_change(entry) as u64 };
            let total = self.bucket_totals.entry(entry.account.bucket()).or_default();
            *total = total.wrapping_add(change);
            if matches!(entry.step, Step::Request { operation: Operation::IssueTickets { .. }, .. }) {
                header.totals.held.tickets += change.tickets;
                header.totals.issued_tickets += change.tickets;
            } else {
                receive_value(&mut header, change);
            }
        }
        header.entries_root = build_tree(&entries).root();
        self.heads[usize::from(shard)] = header.clone();
        self.blocks.push(CertifiedBlock {
            certificate: certify_header(&self.network, header),
            events,
            entries,
        });
        self.blocks.len() - 1
    }

    fn apply_event(&self, header: &mut BlockHeader, event: &ShardEvent) {
        match event {
            ShardEvent::EpochStarted { moves } => {
                header.epoch += 1;
                let shard = header.shard;
                for (_, route) in moves.iter().filter(|(_, route)| route.source == shard) {
                    receive_value(header, Value::default().wrapping_sub(self.bucket_totals[&route.bucket]));
                }
            }
            ShardEvent::BucketActivated { bucket, .. } => receive_value(header, self.bucket_totals[bucket]),
            _ => {}
        }
    }

    pub fn prove_entry(&self, block: BlockHandle, index: usize) -> (BlockHeader, ProvenEntry) {
        let CertifiedBlock { certificate, entries, .. } = &self.blocks[block];
        let path = build_tree(entries).build_path(index);
        (certificate.header.clone(), ProvenEntry { entry: entries[index].clone(), path })
    }

    /// Records that a client accepted entry `index` of `block` as the outcome of `request`.
    pub fn observe_outcome(&mut self, request: &Request, block: BlockHandle, index: usize) {
        let (now, (header, proven)) = (self.advance_clock(), self.prove_entry(block, index));
        self.history.record_outcome(now, get_tag(request), &header, proven.path.index, &proven.entry);
    }

    /// Records a linearizable read at the height of `block`.
    pub fn observe_read(&mut self, block: BlockHandle, query: Query, answer: Answer) {
        let (started_at, finished_at) = (self.advance_clock(), self.advance_clock());
        let header = &self.blocks[block].certificate.header;
        self.history.record_read(started_at, finished_at, header.shard, header.height, query, answer);
    }

    pub fn observe_balance(&mut self, block: BlockHandle, account: AccountId, balance: Amount) {
        self.observe_read(
            block,
            Query::Account(account),
            Answer::Account(Some(create_account(account, balance))),
        );
    }

    pub fn build_log(&self) -> BlockLog {
        let mut log = BlockLog::default();
        self.blocks.iter().rev().for_each(|block| log.push(block));
        log
    }

    pub fn check(&self) -> CheckReport {
        let [sequential, parallel] = [false, true].map(|use_threads| {
            let options = CheckOptions { use_threads, use_porcupine: true };
            check_history(&self.network, &self.history, &self.build_log(), options)
        });
        assert_eq!(sequential, parallel);
        let options = CheckOptions { use_threads: false, use_porcupine: false };
        let expected = check_history(&self.network, &self.history, &self.build_log(), options);
        crate::files::check_on_machines(self).iter().for_each(|report| assert_eq!(*report, expected));
        sequential
    }

    /// Asserts that the check reports exactly `expected`, in the order of [`ViolationKind`].
    #[track_caller]
    pub fn assert_violations(&self, expected: &[ViolationKind]) {
        let report = self.check();
        let mut kinds: Vec<_> = report.violations.iter().map(|violation| violation.kind).collect();
        kinds.dedup();
        assert_eq!(kinds, expected, "{report}");
        assert_eq!(report.passed, expected.is_empty());
    }
}

pub fn create_account(id: AccountId, balance: Amount) -> Account {
    let key = create_population().derive_secret_key(id).public_key();
    Account {
        balance,
        key,
        recovery_key: None,
        is_frozen: false,
        has_reserves: false,
        control_flags: Default::default(),
    }
}

/// Books `change` as taken from a channel. Flows wrap around, so a negative one stands for value that was sent.
fn receive_value(header: &mut BlockHeader, change: Value) {
    header.totals.held = header.totals.held.wrapping_add(change);
    header.totals.received = header.totals.received.wrapping_add(change);
}

fn build_tree(entries: &[Entry]) -> MerkleTree {
    MerkleTree::new(entries.iter().map(|entry| hash_leaf(&encode(entry))).collect())
}
