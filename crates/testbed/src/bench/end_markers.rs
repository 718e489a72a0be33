//! Tells the observers of a run on several machines that every part has ended. The parts share only the ledger, so each
//! one ends with a request whose key all can compute.

use std::fs::File;
use std::time::Duration;

use anyhow::Result;
use mojave_checker::History;
use mojave_client::Client;
use mojave_network::Clock;
use mojave_types::{Micros, Operation, Request, RequestId, RequestKey};

use super::run_options::RunOptions;
use super::supervisor::DRAIN_TIMEOUT;
use crate::load::{Actor, CLIENT_TIMEOUT, TrafficModel};

/// A generator may hold a request back for `CLIENT_TIMEOUT`, and then wait as long for its outcome.
const MARKER_TIMEOUT: Micros = 2 * CLIENT_TIMEOUT + DRAIN_TIMEOUT;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct EndMarkers<'a> {
    pub run: &'a RunOptions<'a>,
    pub model: &'a TrafficModel,
    pub client: &'a Client,
    pub clock: Clock,
    /// The scheduled end of the load, which is the same in all parts.
    pub ends_at: Micros,
}

impl EndMarkers<'_> {
    fn get_key(&self, part_index: usize) -> RequestKey {
        let id = RequestId::new(self.ends_at / 1000, part_index as u128);
        RequestKey { account: self.model.get_account(Actor::Wallet(0)), id }
    }

    /// Sends this part's marker, unless it is the only part. Call it once every request of the part has ended.
    pub fn submit_marker(&self) -> Result<()> {
        let RunOptions { network, load, console, .. } = self.run;
        if load.part_count == 1 {
            return Ok(());
        }
        let key = self.get_key(load.part_index);
        let operation = Operation::Transfer { to: network.genesis.fee_account, amount: 1 };
        let request = Request { key, expires_at_ms: None, reference: None, operation }
            .sign(network, &self.model.population.derive_secret_key(key.account));
        let mut history = History::default();
        history.record_request(self.clock.now().saturating_sub(load.clock_error), &request);
        let path = load.output_directory.join(format!("{}-end.history", load.part_index));
        history.drain_to(&mut File::create(path)?)?;
        let call = self.client.submit(request);
        if let Err(error) = console.run_interruptibly(move || call.wait(), || ())? {
            console
                .progress
                .show_warning(&format!("cannot report this part's end to the observers: {error}"));
        }
        Ok(())
    }

    /// Waits for the markers of the other parts, and calls `tick` meanwhile. On a timeout it warns, and leaves the verdict
    /// to the checker.
    pub fn wait_for_markers(&self, mut tick: impl FnMut() -> Result<()>) -> Result<()> {
        let RunOptions { load, console, .. } = self.run;
        for part_index in (0..load.part_count).filter(|index| *index != load.part_index) {
            console.progress.show_stage(&format!("Waiting for the end of part {part_index}"));
            while !matches!(self.client.look_up(self.get_key(part_index)).wait(), Ok(Some(_))) {
                if self.clock.now() > self.ends_at + MARKER_TIMEOUT {
                    console.progress.show_warning(&format!("part {part_index} has not reported its end"));
                    return Ok(());
                }
                console.interrupt.require_unset()?;
                tick()?;
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }
}
