//! Sends a signed request to the validators, or through a gateway if the run has any.

use anyhow::Result;
use mojave_checker::RequestTag;
use mojave_types::{AccountId, ClientMessage, Operation, SignedRequest, encode};

use super::{Call, Generator};

impl Generator<'_> {
    pub(super) fn count_calls(&self) -> usize {
        self.calls.len() + self.gateway.as_ref().map_or(0, |gateway| gateway.submission_count)
    }

    /// Sends `request` until it has an outcome.
    pub(super) fn submit_request(
        &mut self,
        request: SignedRequest,
        tag: RequestTag,
        mut call: Call,
    ) -> Result<()> {
        let mut watches_seller = false;
        if let (None, Call::Write { sample, .. }, Operation::Purchase { .. }) =
            (&self.gateway, &mut call, &request.request.operation)
        {
            sample.decided_weight = self.decision_sampler.draw_weight(self.now);
            watches_seller = sample.decided_weight > 0;
        }
        match &mut self.gateway {
            Some(gateway) => gateway.submit(&request, tag, call, self.now),
            None if watches_seller => {
                self.calls.insert(self.driver.core.submit_with_allocation(request, self.core_now)?, call)
            }
            None => self.calls.insert(self.driver.core.submit(request, self.core_now)?, call),
        }
        Ok(())
    }

    /// Sends `request` once, and ignores the answer.
    pub(super) fn send_once(&mut self, request: &SignedRequest) {
        match &mut self.gateway {
            Some(gateway) => gateway.send_once(&encode(request)),
            None => drop(self.driver.core.send_duplicate(request, self.core_now)),
        }
    }

    /// Sends the first half of the encoding of `request`.
    pub(super) fn send_truncated(&mut self, sender: AccountId, request: SignedRequest) {
        let frame = encode(&ClientMessage::Submit(request));
        let half = &frame[..frame.len() / 2];
        match &mut self.gateway {
            Some(gateway) => gateway.send_once(half),
            None => {
                let validator = self.driver.core.choose_validator(sender, self.core_now);
                self.driver.core.send_raw(validator, half);
            }
        }
    }

    pub(super) fn poll_gateways(&mut self) -> Result<()> {
        let Some(gateway) = &mut self.gateway else { return Ok(()) };
        let completions = gateway.poll(self.now);
        // An outcome's time must not be before its response was read.
        self.read_clocks();
        completions.into_iter().for_each(|completion| self.handle_completion(completion));
        Ok(())
    }
}
