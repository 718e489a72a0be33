//! The replicated state of one modelled shard. It knows transfers and purchases only, and no balances.

use std::collections::{BTreeMap, VecDeque};

use mojave_crypto::{MerkleTree, hash_leaf};
use mojave_types::testing::certify_header;
use mojave_types::*;

/// From the arrival of an item at a validator to the earliest block that can contain it.
const COMMIT_DELAY: Micros = 120_000;
/// Submissions are refused while the queue would fill this many blocks.
const MAX_QUEUED_BLOCKS: usize = 16;
/// No account with this first byte exists.
pub const UNKNOWN_ACCOUNT_PREFIX: u8 = 0xee;

pub struct Ledger {
    pub blocks: Vec<CertifiedBlock>,
    pub records: BTreeMap<(RequestKey, AccountId), Record>,
    pub execution_count: usize,
    queue: VecDeque<(Micros, Entry)>,
    pub commit_delay: Micros,
    /// The most items that one block executes.
    pub block_capacity: usize,
}

impl Default for Ledger {
    fn default() -> Self {
        Self {
            blocks: Vec::new(),
            records: BTreeMap::new(),
            execution_count: 0,
            queue: VecDeque::new(),
            commit_delay: COMMIT_DELAY,
            block_capacity: usize::MAX,
        }
    }
}

pub fn build_entry(key: RequestKey, account: AccountId, step: Step) -> Entry {
    let digest = Default::default();
    Entry {
        key,
        digest,
        account,
        reference: None,
        step,
        status: Status::Saved,
        balance_change: 0,
        balance: 0,
        seats: Vec::new(),
    }
}

fn build_tree(entries: &[Entry]) -> MerkleTree {
    MerkleTree::new(entries.iter().map(|entry| hash_leaf(&encode(entry))).collect())
}

impl Ledger {
    pub fn order(&mut self, entry: Entry, now: Micros) {
        self.queue.push_back((now + self.commit_delay, entry));
    }

    pub fn is_overloaded(&self) -> bool {
        self.queue.len() / MAX_QUEUED_BLOCKS >= self.block_capacity
    }

    /// Executes the due items. Returns the new block's tree and the receipts for other shards.
    pub fn close_block(
        &mut self,
        network: &Network,
        mut header: BlockHeader,
        ownership: &Ownership,
        now: Micros,
    ) -> Option<(MerkleTree, Vec<Entry>)> {
        let (mut entries, mut receipts) = (Vec::new(), Vec::new());
        header.height = Height(self.blocks.len() as u64 + 1);
        for _ in 0..self.block_capacity {
            let Some((_, entry)) = self.queue.pop_front_if(|(due_at, _)| *due_at <= now) else { break };
            let (entry, mut receipt) = self.execute(entry, header.height);
            entries.push(entry);
            while let Some(local) =
                receipt.take_if(|next| ownership.get_owner(next.account.bucket()) == header.shard)
            {
                let (entry, next) = self.execute(local, header.height);
                entries.push(entry);
                receipt = next;
            }
            receipts.extend(receipt);
        }
        entries.first()?;
        let tree = build_tree(&entries);
        (header.entries_root, header.events_hash) = (tree.root(), hash_events(&[]));
        self.blocks.push(CertifiedBlock {
            certificate: certify_header(network, header),
            events: Vec::new(),
            entries,
        });
        Some((tree, receipts))
    }

    /// Returns the reply to a watch of an existing record.
    pub fn prove_record(&self, key: RequestKey, account: AccountId) -> ServerMessage {
        let block = &self.blocks[self.records[&(key, account)].height.0 as usize - 1];
        let index = block.entries.iter().rposition(|entry| entry.key == key).unwrap();
        let proof = build_tree(&block.entries).build_multi_proof(vec![index as u32]);
        let entries = vec![block.entries[index].clone()];
        ServerMessage::Entries { certificate: block.certificate.clone(), entries, proof }
    }

    fn execute(&mut self, mut entry: Entry, height: Height) -> (Entry, Option<Entry>) {
        let (key, digest) = (entry.key, entry.digest);
        let emit = |account, body| Some(Entry { digest, ..build_entry(key, account, Step::Receipt(body)) });
        let receipt = match (&entry.step, self.records.get(&(key, entry.account))) {
            (Step::Request { .. } | Step::Replay, Some(record)) => {
                return (
                    Entry { step: Step::Replay, digest: record.digest, status: record.status, ..entry },
                    None,
                );
            }
            (Step::Request { operation: Operation::Transfer { to, amount }, .. }, None) => {
                self.execution_count += 1;
                emit(*to, ReceiptBody::Credit { amount: *amount })
            }
            (
                Step::Request { operation: Operation::Purchase { seller, event, seats, max_total }, .. },
                None,
            ) => {
                self.execution_count += 1;
                emit(*seller, ReceiptBody::Order { event: *event, seats: seats.clone(), payment: *max_total })
            }
            (Step::Receipt(ReceiptBody::Order { event, seats, .. }), _) => {
                if let SeatChoice::Named(numbers) = seats {
                    entry.seats = numbers.clone();
                }
                emit(key.account, ReceiptBody::Delivery { event: *event, seats: Vec::new(), change: 0 })
            }
            (Step::Receipt(ReceiptBody::Credit { amount }), _)
                if entry.account.0[0] == UNKNOWN_ACCOUNT_PREFIX =>
            {
                emit(key.account, ReceiptBody::Return { amount: *amount, code: RejectCode::UnknownRecipient })
            }
            (Step::Receipt(ReceiptBody::Return { code, .. }), _) => {
                entry.status = Status::Rejected(*code);
                None
            }
            _ => {
                entry.status = Status::Settled;
                None
            }
        };
        let next_hop = receipt.as_ref().map(|receipt| receipt.account);
        let record = Record { digest, status: entry.status, height, next_hop, seats: Vec::new() };
        self.records.insert((key, entry.account), record);
        (entry, receipt)
    }
}
