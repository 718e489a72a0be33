//! Ledger time: a request is not executed at a time from before its first proposal.

use std::collections::BTreeMap;

use mojave_consensus::Batch;
use mojave_types::{CertifiedBlock, Item, Micros, RequestKey, Step, decode};

/// A block's time comes from vertices of the rounds around its payload, on skewed clocks.
const MAX_TIME_LAG: Micros = 1_000_000;
/// Larger batches of a faulty author are floods, whose keys would take more memory than the rest of the run.
const MAX_OBSERVED_BATCH_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct LedgerTimeMonitor {
    proposal_times: BTreeMap<RequestKey, Micros>,
    outage_start: Option<Micros>,
}

impl LedgerTimeMonitor {
    /// A request that joins a stalled round gets the time of that round. So one that is first proposed while
    /// `has_outage` holds counts as proposed at the start of the outage.
    pub fn observe_outage(&mut self, has_outage: bool, now: Micros) {
        self.outage_start = has_outage.then_some(self.outage_start.unwrap_or(now));
    }

    pub fn observe_batch(&mut self, batch: &Batch, is_honest: bool, now: Micros) {
        if !is_honest && batch.bytes().len() > MAX_OBSERVED_BATCH_BYTES {
            return;
        }
        for item in decode::<Vec<Item>>(batch.bytes()).unwrap_or_default() {
            if let Item::Request(signed) = item {
                self.proposal_times.entry(signed.request.key).or_insert(self.outage_start.unwrap_or(now));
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
