//! Requests, plans and reads as a client would make them.

use mojave_crypto::SecretKey;
use mojave_types::testing::derive_key;
use mojave_types::*;

use super::TestNetwork;

/// An id that genesis does not contain, in the bucket of wallet `index`.
pub fn get_unknown_account(index: u16) -> AccountId {
    AccountId([0x55; 16]).with_bucket(BucketId(index))
}

impl TestNetwork {
    fn get_population(&self) -> &Population {
        self.network.genesis.population.as_ref().unwrap()
    }

    pub fn get_wallet(&self, index: u32) -> AccountId {
        self.get_population().get_wallet_id(index)
    }

    pub fn get_wallets<const N: usize>(&self) -> [AccountId; N] {
        std::array::from_fn(|index| self.get_wallet(index as u32))
    }

    /// Returns the promoter's event, whose issuer is in bucket 1.
    pub fn get_genesis_event(&self) -> EventId {
        self.get_population().get_promoter_event(0).unwrap().0
    }

    pub fn get_genesis_key(&self, account: AccountId) -> SecretKey {
        if account == self.network.genesis.registrar {
            return derive_key("registrar");
        }
        self.get_population().derive_secret_key(account)
    }

    /// Returns a request with a new id at the current time.
    pub fn build_request(&mut self, account: AccountId, operation: Operation) -> Request {
        self.request_count += 1;
        let id = RequestId::new(self.now_ms, self.request_count.into());
        Request { key: RequestKey { account, id }, expires_at_ms: None, reference: None, operation }
    }

    pub fn sign_with(&mut self, request: Request, key: &SecretKey) -> SignedRequest {
        let signed = request.sign(&self.network, key);
        self.history.record_request(0, &signed);
        signed
    }

    pub fn sign(&mut self, account: AccountId, operation: Operation) -> SignedRequest {
        let request = self.build_request(account, operation);
        self.sign_with(request, &self.get_genesis_key(account))
    }

    /// Commits `signed` on `shard` and returns its first entry or its refusal.
    pub fn submit_to(&mut self, shard: u16, signed: &SignedRequest) -> Result<Entry, Refusal> {
        let block = &self.commit(shard, vec![Item::Request(signed.clone())])[0];
        block.refusals.first().map_or_else(|| Ok(block.entries.get(0)), |refused| Err(refused.refusal))
    }

    pub fn submit(&mut self, signed: &SignedRequest) -> Result<Entry, Refusal> {
        let shard = self.find_active_shard(signed.request.key.account.bucket()).unwrap();
        self.submit_to(shard, signed)
    }

    /// Returns the entries of `key` on all shards, replays excluded.
    pub fn list_entries(&self, key: RequestKey) -> Vec<Entry> {
        let lists = self.shards.iter().flat_map(|shard| &shard.blocks).map(|block| &block.entries);
        let entries =
            lists.flat_map(|list| (0..list.len()).filter(|i| list.get_key(*i) == key).map(|i| list.get(i)));
        entries.filter(|entry| entry.step != Step::Replay).collect()
    }

    /// Returns the one final entry of `key`.
    pub fn get_final_entry(&self, key: RequestKey) -> Entry {
        let mut entries = self.list_entries(key);
        entries.retain(|entry| entry.status.is_final());
        assert_eq!(entries.len(), 1, "the final entries are {entries:?}");
        entries.remove(0)
    }

    /// Submits `signed`, drains the network and returns the final entry.
    pub fn settle(&mut self, signed: &SignedRequest) -> Entry {
        self.submit(signed).unwrap();
        self.drain();
        self.get_final_entry(signed.request.key)
    }

    pub fn run_with(&mut self, account: AccountId, key: &SecretKey, operation: Operation) -> Status {
        let request = self.build_request(account, operation);
        let signed = self.sign_with(request, key);
        self.settle(&signed).status
    }

    /// Returns the final status of `operation`, signed with the account's genesis key.
    pub fn run(&mut self, account: AccountId, operation: Operation) -> Status {
        self.run_with(account, &self.get_genesis_key(account), operation)
    }

    pub fn get_account(&mut self, id: AccountId) -> Option<Account> {
        let Answer::Account(account) = self.read(Query::Account(id)) else { panic!("expected an account") };
        account
    }

    pub fn get_balance(&mut self, id: AccountId) -> Amount {
        self.get_account(id).unwrap().balance
    }

    pub fn get_record(&mut self, key: RequestKey, account: AccountId) -> Option<Record> {
        let Answer::Record(record) = self.read(Query::Record { key, account }) else {
            panic!("expected a record")
        };
        record
    }

    pub fn get_ticket_state(&mut self, holder: AccountId, ticket: TicketId) -> Option<TicketState> {
        let Answer::Ticket(ticket) = self.read(Query::Ticket { holder, ticket }) else {
            panic!("expected a ticket")
        };
        ticket.map(|ticket| ticket.state)
    }

    /// Buys `seat` of the genesis event at its face price.
    pub fn buy_ticket(&mut self, buyer: AccountId, seat: u32) -> TicketId {
        let event = self.get_genesis_event();
        assert_eq!(self.run(buyer, build_purchase(event.issuer, event, &[seat], 5000)), Status::Settled);
        TicketId { event, seat }
    }

    pub fn get_control_view(&mut self) -> ControlView {
        let Answer::Control(view) = self.read(Query::Control) else { panic!("expected the control view") };
        *view
    }

    /// Returns the operator's next plan.
    pub fn build_plan(&mut self, action: PlanAction) -> Item {
        let view = self.get_control_view();
        // A plan that equals a rejected one would get no new verdict.
        let expires_at_ms =
            u64::MAX - view.verdicts.iter().filter(|verdict| verdict.rejection.is_some()).count() as u64;
        let plan = Plan { number: view.next_plan_number, expires_at_ms, action };
        Item::Plan(Box::new(plan.sign(&self.network, &derive_key("operator"))))
    }

    /// Commits the operator's next plan, and returns its rejection.
    pub fn decide_plan(&mut self, action: PlanAction) -> Option<PlanRejection> {
        let plan = self.build_plan(action);
        match &self.commit(0, vec![plan])[0].events[..] {
            [ShardEvent::PlanDecided(verdict), ..] => verdict.rejection,
            events => panic!("the plan caused the events {events:?}"),
        }
    }

    pub fn report_version(&mut self, shard: u16, validators: std::ops::Range<u8>, version: ProtocolVersion) {
        self.commit_from(
            shard,
            validators.map(|index| (ValidatorIndex(index), Item::SupportedVersion(version))).collect(),
        );
    }

    /// Activates protocol 2 on the control shard. The other shards follow with their next bundle.
    pub fn start_activation(&mut self) {
        let version = ProtocolVersion::V2;
        (0..self.shards.len() as u16).for_each(|shard| self.report_version(shard, 0..4, version));
        self.drain();
        assert_eq!(
            self.decide_plan(PlanAction::ActivateProtocol { version, ignored_validators: Vec::new() }),
            None
        );
    }

    /// Commits a plan that moves `bucket` to `destination`, and returns the id of the move.
    pub fn start_move(&mut self, bucket: BucketId, destination: u16) -> MoveId {
        let source = self.get_control_view().ownership.get_owner(bucket);
        let plan = self.build_plan(PlanAction::Move(vec![BucketMove {
            bucket,
            source,
            destination: ShardId(destination),
        }]));
        match &self.commit(0, vec![plan])[0].events[..] {
            [_, ShardEvent::MoveStarted { id, .. }, ..] => *id,
            events => panic!("the plan caused the events {events:?}"),
        }
    }

    pub fn move_bucket(&mut self, bucket: BucketId, destination: u16) {
        self.start_move(bucket, destination);
        self.drain();
        assert_eq!(self.find_active_shard(bucket), Some(destination));
    }
}

pub fn build_purchase(seller: AccountId, event: EventId, seats: &[u32], max_total: Amount) -> Operation {
    Operation::Purchase { seller, event, seats: SeatChoice::Named(seats.to_vec()), max_total }
}
