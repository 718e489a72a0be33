//! The drain of a run in which no machine follows all shards.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use mojave_client::Client;
use mojave_types::{Answer, Query, Totals};

use super::chain::has_value_in_flight;
use super::follower::Follower;
use super::supervisor::{DRAIN_TIMEOUT, SHARED_QUIET_TIME};
use crate::Console;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the totals of every shard, unless value or a bucket is on its way.
fn read_settled_totals(client: &Client) -> Result<Option<Vec<Totals>>> {
    let reads: Vec<_> =
        client.network().shards().map(|shard| client.read_shard(shard, Query::Header)).collect();
    let mut totals = Vec::new();
    for read in reads {
        let Answer::Header(header) = read.wait()?.answer else {
            bail!("a shard did not answer with its header")
        };
        totals.push(header.totals);
    }
    let is_settled =
        !has_value_in_flight(totals.iter()) && client.get_control_view().wait()?.moves.is_empty();
    Ok(is_settled.then_some(totals))
}

/// Waits until no shard's totals change and no followed shard has an entry. On a timeout it warns, and leaves the
/// verdict to the checker.
pub fn wait_until_quiet(client: &Client, follower: &mut Follower, console: Console) -> Result<()> {
    console.progress.show_stage("Draining");
    let (started_at, mut changed_at, mut last_state) = (Instant::now(), Instant::now(), (None, 0));
    while changed_at.elapsed() < Duration::from_micros(SHARED_QUIET_TIME) {
        if started_at.elapsed() > Duration::from_micros(DRAIN_TIMEOUT) {
            console.progress.show_warning("the drain ended before the network was quiet");
            break;
        }
        console.interrupt.require_unset()?;
        follower.require_running()?;
        let state = (read_settled_totals(client).unwrap_or(None), follower.lock_chain().last_entry_at);
        if state.0.is_none() || state != last_state {
            (changed_at, last_state) = (Instant::now(), state);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
