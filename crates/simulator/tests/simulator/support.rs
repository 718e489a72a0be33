//! Steps that the directed scenarios share. Account i is in bucket i modulo 5, and bucket b starts on shard b modulo
//! the shard count. In a committee of four, node 4s + i is validator i of shard s.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use mojave_client::Outcome;
use mojave_simulator::{Counter, Fault, NodeIndex, Scenario, World, get_account_id, get_key_name};
use mojave_types::testing::derive_key;
use mojave_types::{
    Amount, Answer, BucketId, BucketMove, Micros, Operation, Plan, PlanAction, Query, Request, RequestId,
    RequestKey, Round, ShardEvent, ShardId, SignedRequest, Status, ValidatorId, ValidatorIndex,
};

pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1_000_000;

pub type TestResult = Result<(), String>;

pub fn get_validator_id(shard: u16, index: u8) -> ValidatorId {
    ValidatorId { shard: ShardId(shard), index: ValidatorIndex(index) }
}

/// Returns two handles on `value`: one for a message filter, and one for the test.
pub fn share<T>(value: T) -> (Rc<RefCell<T>>, Rc<RefCell<T>>) {
    let shared = Rc::new(RefCell::new(value));
    (shared.clone(), shared)
}

/// Returns committees of four that take a snapshot every few entries, and keep no log beyond two snapshots.
pub fn create_forgetful_scenario(shard_count: u16) -> Scenario {
    let mut scenario = Scenario { has_small_limits: true, ..Scenario::create_quiet(shard_count, 4) };
    scenario.parameters.snapshot_interval_entries = 4;
    scenario
}

/// A world, and the source of its request ids.
pub struct Script {
    pub world: World,
    request_count: Cell<u64>,
}

impl std::ops::Deref for Script {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl std::ops::DerefMut for Script {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

impl Script {
    pub fn start(scenario: Scenario) -> Result<Self, String> {
        let mut world = World::new(scenario);
        world.run_for(200 * MILLISECOND)?;
        Ok(Self { world, request_count: Cell::new(0) })
    }

    pub fn start_quiet(shard_count: u16) -> Result<Self, String> {
        Self::start(Scenario::create_quiet(shard_count, 4))
    }

    /// Heals the network, demands that everything resolves, and checks the history.
    pub fn finish(self) -> TestResult {
        self.world.finish().map(drop)
    }

    pub fn create_key(&self, sender: usize) -> RequestKey {
        let number = self.request_count.replace(self.request_count.get() + 1);
        RequestKey {
            account: get_account_id(sender),
            id: RequestId::new(self.get_time() / 1000, number.into()),
        }
    }

    pub fn sign(&self, sender: usize, operation: Operation) -> SignedRequest {
        let request =
            Request { key: self.create_key(sender), expires_at_ms: None, reference: None, operation };
        request.sign(self.get_network(), &derive_key(&get_key_name(sender, 0)))
    }

    pub fn sign_transfer(&self, sender: usize, recipient: usize, amount: Amount) -> SignedRequest {
        self.sign(sender, Operation::Transfer { to: get_account_id(recipient), amount })
    }

    pub fn wait_for_outcome(&mut self, key: RequestKey) -> Result<Outcome, String> {
        self.run_until("an outcome", |world| world.get_result(key).is_some())?;
        let result = self.get_result(key).cloned().ok_or("the request has no result")?;
        result.map_err(|error| error.to_string())
    }

    /// Sends `request` until it is final, and asserts that it settled.
    pub fn settle(&mut self, request: &SignedRequest) -> Result<Outcome, String> {
        self.submit(request.clone());
        let outcome = self.wait_for_outcome(request.request.key)?;
        assert_eq!(outcome.status(), Status::Settled);
        Ok(outcome)
    }

    pub fn transfer(&mut self, sender: usize, recipient: usize, amount: Amount) -> Result<Outcome, String> {
        self.settle(&self.sign_transfer(sender, recipient, amount))
    }

    pub fn read_balance(&mut self, account: usize) -> Result<Amount, String> {
        match self.read(Query::Account(get_account_id(account)))?.answer {
            Answer::Account(Some(account)) => Ok(account.balance),
            answer => Err(format!("expected an account, got {answer:?}")),
        }
    }

    /// Settles transfers inside bucket 0 until shard 0 has run `round_count` further rounds.
    pub fn advance_rounds(&mut self, round_count: Round) -> TestResult {
        let last_round = self.get_round(ShardId(0)) + round_count.0;
        while self.get_round(ShardId(0)) < last_round {
            self.transfer(0, 5, 1)?;
        }
        Ok(())
    }

    pub fn restart(&mut self, nodes: impl IntoIterator<Item = NodeIndex> + Clone) -> TestResult {
        nodes.clone().into_iter().try_for_each(|node| self.inject_fault(Fault::Crash(node)))?;
        nodes.into_iter().try_for_each(|node| self.inject_fault(Fault::Start(node)))
    }

    /// Restarts `node` with an empty disk, and waits until it reports ready.
    pub fn replace_disk(&mut self, node: NodeIndex) -> TestResult {
        self.inject_fault(Fault::Wipe(node))?;
        self.inject_fault(Fault::Start(node))?;
        self.run_until("readiness", |world| world.is_ready(node))
    }

    pub fn wait_until_caught_up(&mut self, node: NodeIndex, shard: u16) -> TestResult {
        self.run_until("a validator to catch up", |world| {
            let height = world.get_height(ShardId(shard));
            world.get_status(node).is_some_and(|status| status.is_ready && status.certified_height == height)
        })
    }

    /// Submits the operator's plan to move `bucket`.
    pub fn start_move(&mut self, bucket: u16, source: u16, destination: u16) {
        let events = self.get_blocks(ShardId(0)).iter().flat_map(|block| &block.events);
        let number = events.filter(|event| matches!(event, ShardEvent::MoveStarted { .. })).count() as u64;
        let route = BucketMove {
            bucket: BucketId(bucket),
            source: ShardId(source),
            destination: ShardId(destination),
        };
        let plan = Plan { number, expires_at_ms: u64::MAX, action: PlanAction::Move(vec![route]) };
        let signed = plan.sign(self.get_network(), &derive_key("operator"));
        self.submit_plan(signed);
    }

    /// Moves `bucket`, and waits until the control state has heard of its activation.
    pub fn move_bucket(&mut self, bucket: u16, source: u16, destination: u16) -> TestResult {
        let move_count = self.get_count(Counter::Moves);
        self.start_move(bucket, source, destination);
        self.run_until("an activation", |world| world.get_count(Counter::Moves) > move_count)?;
        self.run_for(2 * SECOND)
    }
}
