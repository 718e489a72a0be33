//! The sequential model of one bucket, written from `docs/requests.md` and `docs/sales.md`.
//!
//! Sums wrap instead of overflowing, because a faulty log may create any amount of money.

mod carts;
mod controls;
mod draws;
mod events;
mod funds;
mod genesis;
mod grants;
mod operations;
mod payouts;
mod queries;
mod quotas;
mod receipts;
mod records;
mod references;
mod sales;

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use mojave_crypto::PublicKey;
use mojave_types::{
    Account, AccountId, Amount, BucketId, Draw, DrawSchedule, EventId, FundsHold, ProtocolConfig,
    ReceiptBody, RejectCode, Status, Ticket, TicketId, Value,
};

use events::EventState;
pub use genesis::GenesisState;
use payouts::Payouts;
pub use queries::answer_query;
pub use records::{Neighbors, Records};
use sales::SaleState;

/// The result of one hop, apart from the change of the balance.
pub struct Effect {
    pub status: Status,
    pub seats: Vec<u32>,
    /// The addressee and body of each emitted receipt.
    pub receipts: Vec<(AccountId, ReceiptBody)>,
    pub issued_count: u32,
}

impl Effect {
    fn new(status: Status) -> Self {
        Self { status, seats: Vec::new(), receipts: Vec::new(), issued_count: 0 }
    }

    fn settle() -> Self {
        Self::new(Status::Settled)
    }

    pub fn reject(code: RejectCode) -> Self {
        Self::new(Status::Rejected(code))
    }

    pub fn emit(account: AccountId, body: ReceiptBody) -> Self {
        Self { receipts: vec![(account, body)], ..Self::new(Status::Saved) }
    }
}

/// What a hop depends on besides its bucket.
pub struct Conditions<'a> {
    pub time_ms: u64,
    /// The highest ledger time of any owner of the bucket.
    pub account_time_ms: u64,
    pub protocol: &'a ProtocolConfig,
    pub settings: &'a mojave_types::Settings,
    /// Returns whether the shard has learned of the cancellation of an event.
    pub is_cancellation_known: &'a dyn Fn(EventId) -> bool,
    /// Returns what the shard has learned of the draw of an event.
    pub find_draw: &'a dyn Fn(EventId) -> Option<&'a Draw>,
}

impl Conditions<'_> {
    fn require_not_cancelled(&self, event: EventId) -> Result<(), RejectCode> {
        require(!(self.is_cancellation_known)(event), RejectCode::EventCancelled)
    }
}

fn require(condition: bool, code: RejectCode) -> Result<(), RejectCode> {
    if condition { Ok(()) } else { Err(code) }
}

#[derive(Clone, Copy)]
struct AccountState {
    balance: Amount,
    /// `None` until the key of a derived account is needed, since deriving it costs more than a hop.
    key: Option<PublicKey>,
    recovery_key: Option<PublicKey>,
    is_frozen: bool,
}

pub struct Bucket<'a> {
    genesis: &'a GenesisState<'a>,
    id: BucketId,
    /// Derived accounts are added on first use.
    accounts: HashMap<AccountId, AccountState>,
    /// The accounts that genesis lists or that were opened.
    explicit_accounts: BTreeSet<AccountId>,
    tickets: BTreeMap<(AccountId, TicketId), Ticket>,
    events: BTreeMap<EventId, EventState>,
    /// Per issuer, the last day on which it cancelled events, and their number.
    daily_cancellations: BTreeMap<AccountId, (u64, u32)>,
    usage: BTreeMap<AccountId, quotas::Usage>,
    /// By recipient and day, the tickets of each sender beyond the quota.
    extra_gifts: BTreeMap<(AccountId, u64), BTreeMap<AccountId, u32>>,
    sales: BTreeMap<EventId, SaleState>,
    funds_holds: BTreeMap<AccountId, Vec<FundsHold>>,
    /// Per buyer and event, in the order in which they are dropped.
    grants: BTreeMap<(AccountId, EventId), Vec<grants::Grant>>,
    carts: carts::Carts,
    /// Per holder and listed ticket, the only account that may buy it.
    reserved_buyers: BTreeMap<(AccountId, TicketId), AccountId>,
    /// Per holder and ticket, the account time and the buyer of each `LegReturn`.
    leg_returns: BTreeMap<(AccountId, TicketId), Vec<(u64, AccountId)>>,
    /// The same per event, while its escrow may be released.
    escrow_returns: BTreeMap<EventId, Vec<(u64, AccountId)>>,
    draw_schedules: BTreeMap<EventId, Vec<DrawSchedule>>,
    /// Those of the accounts that were opened under a protocol with draws.
    opening_times_ms: HashMap<AccountId, u64>,
    payouts: Payouts,
    controls: BTreeMap<AccountId, mojave_types::AccountControls>,
    pub claims: references::Claims,
    total: Value,
}

impl<'a> Bucket<'a> {
    /// Returns the bucket as it is at genesis.
    pub fn new(genesis: &'a GenesisState<'a>, id: BucketId) -> Self {
        let mut bucket = Self {
            genesis,
            id,
            accounts: HashMap::new(),
            explicit_accounts: BTreeSet::new(),
            tickets: BTreeMap::new(),
            events: BTreeMap::new(),
            daily_cancellations: BTreeMap::new(),
            usage: BTreeMap::new(),
            extra_gifts: BTreeMap::new(),
            sales: BTreeMap::new(),
            funds_holds: BTreeMap::new(),
            grants: BTreeMap::new(),
            carts: BTreeMap::new(),
            reserved_buyers: BTreeMap::new(),
            leg_returns: BTreeMap::new(),
            escrow_returns: BTreeMap::new(),
            draw_schedules: BTreeMap::new(),
            opening_times_ms: HashMap::new(),
            payouts: Payouts::default(),
            controls: BTreeMap::new(),
            claims: references::Claims::default(),
            total: genesis.compute_bucket_total(id),
        };
        for account in genesis.list_explicit_accounts(id) {
            bucket.create_account(account.id, account.key, account.recovery_key, account.balance);
        }
        for (event, range) in genesis.list_events(id) {
            bucket.events.entry(event).or_default().insert_range(range);
        }
        bucket
    }

    pub fn get_total(&self) -> Value {
        self.total
    }

    pub fn is_cancellation_announced(&self, event: EventId) -> bool {
        self.events.get(&event).is_some_and(|event| event.is_cancellation_announced)
    }

    /// Returns 0 for an unknown account.
    pub fn get_balance(&mut self, id: AccountId) -> Amount {
        self.find_account(id).map_or(0, |account| account.balance)
    }

    fn create_account(
        &mut self,
        id: AccountId,
        key: PublicKey,
        recovery_key: Option<PublicKey>,
        balance: Amount,
    ) {
        self.accounts.insert(id, AccountState { balance, key: Some(key), recovery_key, is_frozen: false });
        self.explicit_accounts.insert(id);
    }

    fn find_account(&mut self, id: AccountId) -> Option<&mut AccountState> {
        match self.accounts.entry(id) {
            hashbrown::hash_map::Entry::Occupied(entry) => Some(entry.into_mut()),
            hashbrown::hash_map::Entry::Vacant(entry) => {
                let balance = self.genesis.find_derived_balance(id)?;
                Some(entry.insert(AccountState { balance, key: None, recovery_key: None, is_frozen: false }))
            }
        }
    }

    /// Returns the account, deriving its key if needed.
    fn load_account(&mut self, id: AccountId) -> Option<Account> {
        let genesis = self.genesis;
        let state = self.find_account(id)?;
        let key = *state.key.get_or_insert_with(|| genesis.derive_key(id));
        Some(Account { is_frozen: state.is_frozen, ..Account::new(state.balance, key, state.recovery_key) })
    }

    fn is_frozen(&mut self, id: AccountId) -> bool {
        self.find_account(id).is_some_and(|account| account.is_frozen)
    }

    fn credit(&mut self, id: AccountId, amount: Amount) {
        if let Some(account) = self.find_account(id) {
            account.balance = account.balance.wrapping_add(amount);
            self.total.money = self.total.money.wrapping_add(amount);
        }
    }

    fn insert_ticket(&mut self, holder: AccountId, ticket: Ticket) {
        if self.tickets.insert((holder, ticket.id), ticket).is_none() {
            self.total.tickets += 1;
        }
    }

    fn remove_ticket(&mut self, holder: AccountId, id: TicketId) {
        self.reserved_buyers.remove(&(holder, id));
        if self.tickets.remove(&(holder, id)).is_some() {
            self.total.tickets -= 1;
        }
    }
}
