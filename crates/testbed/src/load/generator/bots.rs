//! The requests of bots, which never back off and have no latency samples.

use anyhow::Result;
use mojave_types::SignedRequest;
use rand::RngExt;

use super::requests::Purpose;
use super::{Call, Generator};
use crate::load::sampling::Arrival;

/// A client holds its calls back during an overload, so a thread tracks only this many. They keep its routes current,
/// and their outcomes are checked. It sends every other request once, and ignores the answer.
const MAX_TRACKED_CALLS: usize = 32;

impl Generator<'_> {
    pub(super) fn handle_bot_arrival(&mut self, arrival: Arrival) {
        let phase = &self.shared.model.workload.phases[arrival.phase_index];
        self.result.counters.bot_requests += 1;
        let point: f64 = self.traffic.rng.random();
        if let Some(request) = self.last_bot_request.as_ref().filter(|_| point < phase.bot_duplicate_fraction)
        {
            return self.send_once(&request.clone());
        }
        let is_signature_valid = point < 1.0 - phase.bot_bad_signature_fraction;
        let (write, id) = (self.traffic.draw_bot_purchase(arrival), self.create_request_id());
        self.queue_write(
            self.get_scheduled_time(arrival),
            write,
            id,
            Some(Purpose::Bot { is_signature_valid }),
        );
    }

    pub(super) fn send_bot_request(
        &mut self,
        mut request: SignedRequest,
        is_signature_valid: bool,
    ) -> Result<()> {
        if !is_signature_valid {
            request.request.expires_at_ms = Some(u64::MAX);
        }
        let tag = self.output.history.record_request(self.get_call_start(), &request);
        if is_signature_valid && self.count_calls() < MAX_TRACKED_CALLS {
            self.submit_request(request.clone(), tag, Call::Bot { tag })?;
        } else {
            self.send_once(&request);
        }
        if is_signature_valid {
            self.last_bot_request = Some(request);
        }
        Ok(())
    }
}
