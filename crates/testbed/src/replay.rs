//! Replays a list of transfers on a local network and reads the resulting balances.

use std::collections::VecDeque;

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use mojave_client::{Client, Outcome, Pending};
use mojave_types::{Amount, Operation, Population, Status};

use crate::{Console, LaunchOptions, LocalNetwork, NetworkDirectory, NetworkSpec};

/// Calls are started and awaited in groups of this size.
const GROUP_SIZE: usize = 1024;
const MAX_GROUPS_IN_FLIGHT: usize = 8;

/// `sender` and `receiver` are indexes below [`Replay::account_count`].
#[derive(Clone, Copy, Debug)]
pub struct ReplayedTransfer {
    pub sender: u32,
    pub receiver: u32,
    pub amount: Amount,
}

pub struct Replay<'a> {
    pub transfers: &'a [ReplayedTransfer],
    pub account_count: u32,
    pub shard_count: usize,
    pub validators_per_shard: usize,
}

impl Replay<'_> {
    fn sum_by_account(&self, get_account: fn(&ReplayedTransfer) -> u32) -> Vec<Amount> {
        let mut sums = vec![0; self.account_count as usize];
        self.transfers.iter().for_each(|transfer| sums[get_account(transfer) as usize] += transfer.amount);
        sums
    }

    /// Funds each sender with its whole outflow, so that the transfers may settle in any order. Returns each
    /// account's balance from a quorum read, and fails unless it equals the account's inflow.
    pub fn run(&self, options: LaunchOptions, console: Console) -> Result<Vec<Amount>> {
        let total: u128 = self.transfers.iter().map(|transfer| u128::from(transfer.amount)).sum();
        ensure!(
            total <= i64::MAX as u128,
            "the amounts add up to {total} minor units, above the maximum supply of {}; use a larger unit",
            i64::MAX
        );
        let population = Population {
            seed: 0,
            wallet_count: self.account_count,
            initial_balance: 0,
            promoter_accounts: Vec::new(),
        };
        let spec = NetworkSpec {
            population: Some(population.clone()),
            treasury_balance: Some(total as Amount),
            ..NetworkSpec::for_loopback("replay", self.shard_count, self.validators_per_shard)?
        };
        let mut local =
            LocalNetwork::create(&spec, NetworkDirectory::create_temporary(None)?, options, console)?;
        local.start_validators(console)?;
        if self.shard_count > 1 {
            local.start_planner()?;
        }
        let client = local.connect_client()?;
        self.submit_transfers(&mut local, &client, &population, console)?;

        let reads = (0..self.account_count).map(|index| client.get_account(population.get_wallet_id(index)));
        let mut balances = Vec::new();
        run_calls("Reading the balances", reads, &mut local, console, |account| {
            balances.push(account.context("an account of genesis does not exist")?.balance);
            Ok(())
        })?;
        let inflows = self.sum_by_account(|transfer| transfer.receiver);
        if let Some((balance, inflow)) =
            balances.iter().zip(&inflows).find(|(balance, inflow)| balance != inflow)
        {
            bail!("an account has a balance of {balance} in the ledger, but an inflow of {inflow}");
        }
        Ok(balances)
    }

    fn submit_transfers(
        &self,
        local: &mut LocalNetwork,
        client: &Client,
        population: &Population,
        console: Console,
    ) -> Result<()> {
        let create_transfer =
            |receiver, amount| Operation::Transfer { to: population.get_wallet_id(receiver), amount };
        let treasury = local.directory.load_role_key("treasury")?;
        let treasury_id = treasury.account.context("the treasury's key file has no account")?;
        let outflows = (0..).zip(self.sum_by_account(|transfer| transfer.sender));
        let fundings: Vec<(u32, Amount)> = outflows.filter(|(_, outflow)| *outflow > 0).collect();
        let calls = fundings.into_iter().map(|(sender, outflow)| {
            client.submit(client.sign(treasury_id, &treasury.secret_key, create_transfer(sender, outflow)))
        });
        run_calls("Funding the senders", calls, local, console, require_settled)?;
        let calls = self.transfers.iter().map(|transfer| {
            let sender = population.get_wallet_id(transfer.sender);
            let operation = create_transfer(transfer.receiver, transfer.amount);
            client.submit(client.sign(sender, &population.derive_secret_key(sender), operation))
        });
        run_calls("Replaying the transfers", calls, local, console, require_settled)
    }
}

fn require_settled(outcome: Outcome) -> Result<()> {
    match outcome.status() {
        Status::Rejected(code) => bail!("a transfer was rejected: {code}"),
        Status::Settled | Status::Saved => Ok(()),
    }
}

/// Drives `calls` with a bounded number in flight, and passes their results to `handle` in order.
fn run_calls<T: Send + 'static>(
    stage: &str,
    mut calls: impl ExactSizeIterator<Item = Pending<T>>,
    local: &mut LocalNetwork,
    console: Console,
    mut handle: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    console.progress.show_stage(stage);
    let (total_count, mut finished_count) = (HumanCount(calls.len() as u64), 0);
    let mut groups: VecDeque<Vec<Pending<T>>> = VecDeque::new();
    loop {
        while groups.len() < MAX_GROUPS_IN_FLIGHT && calls.len() > 0 {
            groups.push_back(calls.by_ref().take(GROUP_SIZE).collect());
        }
        let Some(group) = groups.pop_front() else { return Ok(()) };
        let wait = move || group.into_iter().map(Pending::wait).collect::<Result<Vec<T>, _>>();
        let results = console.run_interruptibly(wait, || ())?;
        local.require_running()?;
        console.interrupt.require_unset()?;
        for result in results.with_context(|| stage.to_lowercase())? {
            handle(result)?;
            finished_count += 1;
        }
        console.progress.show_detail(&format!("{} of {total_count}", HumanCount(finished_count)));
    }
}
