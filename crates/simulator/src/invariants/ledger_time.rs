//! Ledger time: a request is not executed at a time from before its first proposal.

use std::collections::BTreeMap;
use std::ops::Range;

use mojave_consensus::Batch;
use mojave_types::{CertifiedBlock, Item, Micros, RequestKey, ShardId, Step, decode};

/// A block's time comes from vertices of the rounds around its payload, on skewed clocks.
const MAX_TIME_LAG: Micros = 1_000_000;
/// For this long after the recovery, the rounds of an outage may be uncommitted, and the limit is `STALL_DURATION`.
const RECOVERY_DURATION: Micros = 1_000_000;
const STALL_DURATION: Micros = 3_000_000;
/// Larger batches of a faulty author are floods, whose keys would take more memory than the rest of the run.
const MAX_OBSERVED_BATCH_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct LedgerTimeMonitor {
    proposal_times: BTreeMap<RequestKey, Micros>,
    /// From the start of a shard's newest outage to the recovery from it.
    outages: BTreeMap<ShardId, Range<Micros>>,
}

impl LedgerTimeMonitor {
    pub fn observe_outage(&mut self, shard: ShardId, has_outage: bool, now: Micros) {
        let outage = self.outages.entry(shard).or_default();
        match (has_outage, outage.contains(&now)) {
            (true, false) => *outage = now..Micros::MAX,
            (false, true) => outage.end = now,
            _ => {}
        }
    }

    /// Returns the time at which a proposal counts. A request that joins a stalled round gets the time of that round.
    fn compute_proposal_time(&self, shard: ShardId, now: Micros) -> Micros {
        let Some(outage) = self.outages.get(&shard) else { return now };
        match now.checked_sub(outage.end) {
            None => outage.start,
            Some(..RECOVERY_DURATION) => {
                outage.start.max((now + MAX_TIME_LAG).saturating_sub(STALL_DURATION))
            }
            Some(_) => now,
        }
    }

    pub fn observe_batch(&mut self, shard: ShardId, batch: &Batch, is_honest: bool, now: Micros) {
        if !is_honest && batch.bytes().len() > MAX_OBSERVED_BATCH_BYTES {
            return;
        }
        let time = self.compute_proposal_time(shard, now);
        for item in decode::<Vec<Item>>(batch.bytes()).unwrap_or_default() {
            if let Item::Request(signed) = item {
                self.proposal_times.entry(signed.request.key).or_insert(time);
            }
        }
    }

    pub fn observe_block(&self, block: &CertifiedBlock) -> Result<(), String> {
        let header = &block.certificate.header;
        let requests = block.entries.iter().filter(|entry| matches!(entry.step, Step::Request { .. }));
        let newest_time = requests.filter_map(|entry| self.proposal_times.get(&entry.key)).max();
        let lag =
            newest_time.map_or(0, |time| time.saturating_sub(header.ledger_time_ms.saturating_mul(1000)));
        if lag > MAX_TIME_LAG {
            return Err(format!(
                "ledger time: block {} of shard {} is dated {} ms before the first proposal of one of its requests",
                header.height,
                header.shard,
                lag / 1000
            ));
        }
        Ok(())
    }
}

/// Fails if `block` is dated after `latest_time`, the reading of the fastest correct clock.
pub fn check_time_lead(block: &CertifiedBlock, latest_time: Micros) -> Result<(), String> {
    let header = &block.certificate.header;
    match header.ledger_time_ms.saturating_sub(latest_time / 1000) {
        0 => Ok(()),
        lead_ms => Err(format!(
            "ledger time: block {} of shard {} is {lead_ms} ms ahead of every clock",
            header.height, header.shard
        )),
    }
}
