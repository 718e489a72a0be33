//! Decides which client submissions this validator orders, and verifies their signatures first.
//!
//! A request counts as pending from its arrival to its commit. It passes the throttle for busy senders, and then the windows.

use std::collections::VecDeque;
use std::sync::Arc;

use mojave_crypto::Digest;

use mojave_flow::RateLimiters;
use mojave_types::{
    AccountId, Attestation, ClientId, Item, Micros, OverloadCause, Refusal, SignedRequest, VerifiedItem,
    VerifiedItems, accept_unsigned,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::count_table::CountTable;
use super::slot::{Counterparty, Slot};
use super::throttle::Throttle;
use super::windows::Windows;
use crate::config::Config;
use crate::effect::{JobQueue, JobResult};
use crate::outbox::Outbox;
use crate::submission::{CheckedSubmissions, Origin, check_submissions};

/// Per client.
const MAX_BAD_SIGNATURES_PER_S: u64 = 500;
const BAD_SIGNATURE_BURST: u64 = 250;
/// One per seat of the largest hold.
const MAX_EXEMPT_PER_ACCOUNT: usize = mojave_types::MAX_SEATS_PER_PURCHASE;
/// A connection with at most this many pending requests is light.
const MAX_LIGHT_CLIENT_REQUESTS: usize = 16;
/// The signatures in one job. A larger batch is hardly cheaper per signature and delays the first request.
const MAX_JOB_SIGNATURES: usize = 1024;
/// Beside a running job, only full ones start.
const MAX_JOB_COUNT: usize = 4;
/// Fewer signatures are cheaper to verify together with later ones.
const MIN_EARLY_SIGNATURES: usize = 62;

struct ProposedBatch {
    digest: Digest,
    proposed_at: Micros,
    origins: Vec<Origin>,
    attestations: Vec<Attestation>,
}

pub(crate) struct Admission {
    config: Arc<Config>,
    rng: ChaCha20Rng,
    pub throttle: Throttle,
    pub windows: Windows,
    unverified: VecDeque<(Origin, Item)>,
    /// The jobs from `first_job_number` on, with the results of those that have overtaken an earlier one.
    jobs: VecDeque<Option<CheckedSubmissions>>,
    first_job_number: u64,
    /// Those of light senders and connections, which are proposed first, and the others.
    verified: [VecDeque<(Origin, VerifiedItem)>; 2],
    proposed: VecDeque<ProposedBatch>,
    client_counts: CountTable<ClientId>,
    account_counts: CountTable<AccountId>,
    bad_signatures: RateLimiters<ClientId>,
}

impl Admission {
    pub fn new(config: Arc<Config>, mut rng: ChaCha20Rng) -> Self {
        Self {
            throttle: Throttle::new(&config, rng.random()),
            windows: Windows::new(&config),
            config,
            rng,
            unverified: VecDeque::new(),
            jobs: VecDeque::new(),
            first_job_number: 0,
            verified: Default::default(),
            proposed: VecDeque::new(),
            client_counts: CountTable::default(),
            account_counts: CountTable::default(),
            bad_signatures: RateLimiters::new(MAX_BAD_SIGNATURES_PER_S, BAD_SIGNATURE_BURST),
        }
    }

    pub fn count_pending(&self) -> usize {
        self.windows.count_pending()
    }

    /// The wasteful connections of a credential share one limit, so further ones get a forger no more verifications.
    fn find_signature_payer(&self, client: ClientId) -> ClientId {
        if self.throttle.ranks.is_wasteful(client) { client.get_credential() } else { client }
    }

    /// Returns whether `client` could pay for its pending requests if all had bad signatures. While it has half of its
    /// burst left, it is trusted to.
    fn has_signature_credit(&self, client: ClientId, now: Micros) -> bool {
        let debt = self.bad_signatures.get_limiter(&self.find_signature_payer(client)).get_debt(now);
        let spent_count = (debt * MAX_BAD_SIGNATURES_PER_S).div_ceil(1_000_000);
        let count_pending = || self.client_counts.get_count(&client) as u64;
        spent_count <= BAD_SIGNATURE_BURST / 2 || spent_count + count_pending() <= BAD_SIGNATURE_BURST
    }

    /// Returns whether a confirmation may pass the windows. Its grants are used up only by its commit, and not by a replay.
    pub fn may_exempt(&self, client: ClientId, account: AccountId) -> bool {
        self.account_counts.get_count(&account) < MAX_EXEMPT_PER_ACCOUNT
            && !self.throttle.ranks.is_wasteful(client)
    }

    /// Returns `request` if [`Self::admit`] may take it now, or `None` if the throttle has it.
    pub fn throttle_request(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        counterparty: Option<Counterparty>,
        now: Micros,
    ) -> Result<Option<(SignedRequest, Slot)>, OverloadCause> {
        if !self.has_signature_credit(client, now) {
            return Err(OverloadCause::ConnectionLimit);
        }
        Ok(self.throttle.push_request(client, request, counterparty, now))
    }

    /// `legs` are the further counterparties of a cart.
    pub fn admit(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        slot: Slot,
        legs: &[Counterparty],
        now: Micros,
    ) -> Result<(), Refusal> {
        let account = request.request.key.account;
        // Its retry must not make an occasional sender a busy one.
        let slot = (self.windows.occupy_slot(slot, legs, now))
            .inspect_err(|_| self.throttle.ranks.forget_request(client.get_credential(), client, &request))?;
        self.client_counts.increment(client);
        self.account_counts.increment(account);
        self.throttle.occupy_slot(slot);
        self.unverified
            .push_back((Origin { client, account, arrived_at: now, slot }, Item::Request(request)));
        Ok(())
    }

    fn end_pending(&mut self, origin: &Origin) {
        self.client_counts.decrement(origin.client);
        self.account_counts.decrement(origin.account);
    }

    /// Forgets a request whose commit this validator will not see.
    fn release(&mut self, origin: &Origin) {
        self.end_pending(origin);
        self.throttle.free_slot(origin.slot);
        self.windows.free_slot(origin.slot);
    }

    fn has_enough_for_job(&self) -> bool {
        self.unverified.len() >= self.config.tuning.min_offloaded_item_count.max(1)
    }

    fn can_start_job(&self) -> bool {
        match self.jobs.len() {
            0 => self.has_enough_for_job(),
            job_count => job_count < MAX_JOB_COUNT && self.unverified.len() >= MAX_JOB_SIGNATURES,
        }
    }

    /// Starts verification jobs if enough requests are waiting. One is in flight until it cannot keep up, so that jobs
    /// grow, and signatures get cheaper, with the load.
    pub fn poll(&mut self, outbox: &mut Outbox, now: Micros) {
        while self.can_start_job() {
            let submissions: (Vec<Origin>, _) =
                self.unverified.drain(..self.unverified.len().min(MAX_JOB_SIGNATURES)).collect();
            let number = self.first_job_number + self.jobs.len() as u64;
            self.jobs.push_back(None);
            let (config, mut rng) = (self.config.clone(), ChaCha20Rng::from_rng(&mut self.rng));
            outbox.run(JobQueue::Compute, move || {
                JobResult::Submissions(number, check_submissions(submissions, &config, &mut rng))
            });
        }
        // Left until the proposal, requests that are too few for a job would miss it whenever a burst completes a job
        // just before.
        if self.unverified.len() >= MIN_EARLY_SIGNATURES
            && !self.has_enough_for_job()
            && let Some((oldest, _)) = self.unverified.front()
            && outbox.poll_timer(oldest.arrived_at.saturating_add(self.config.tuning.verification_delay), now)
        {
            self.verify_remainder(outbox, now);
        }
    }

    /// Accepts the results in the order of their jobs, which is that of the requests' arrival.
    pub fn handle_job_result(
        &mut self,
        number: u64,
        checked: CheckedSubmissions,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        self.jobs[(number - self.first_job_number) as usize] = Some(checked);
        while let Some(Some(checked)) = self.jobs.pop_front_if(|result| result.is_some()) {
            self.first_job_number += 1;
            self.accept_checked(checked, outbox, now);
        }
    }

    fn accept_checked(&mut self, checked: CheckedSubmissions, outbox: &mut Outbox, now: Micros) {
        for (origin, result) in checked {
            match result {
                Ok(item) => {
                    let is_light = origin.slot.is_light()
                        || self.client_counts.get_count(&origin.client) <= MAX_LIGHT_CLIENT_REQUESTS;
                    self.verified[usize::from(!is_light)].push_back((origin, item));
                }
                Err(item) => {
                    self.release(&origin);
                    self.bad_signatures.spend(self.find_signature_payer(origin.client), 1, now);
                    if let Item::Request(signed) = *item {
                        self.throttle.ranks.forget_request(
                            origin.client.get_credential(),
                            origin.client,
                            &signed,
                        );
                        self.throttle.ranks.record_result(origin.client, true);
                        outbox.refuse(
                            origin.client,
                            signed.request.key,
                            origin.account,
                            Refusal::BadSignature,
                        );
                    }
                }
            }
        }
    }

    /// Returns whether the next proposal would carry requests.
    pub fn has_requests(&self) -> bool {
        self.count_verified() > 0 || !self.unverified.is_empty() && !self.has_enough_for_job()
    }

    pub fn count_verified(&self) -> usize {
        self.verified.iter().map(VecDeque::len).sum()
    }

    /// Verifies the requests that are too few for a job, so that they make the proposal at hand.
    pub fn verify_remainder(&mut self, outbox: &mut Outbox, now: Micros) {
        if !self.unverified.is_empty() && !self.has_enough_for_job() {
            let checked = check_submissions(self.unverified.drain(..).collect(), &self.config, &mut self.rng);
            self.accept_checked(checked, outbox, now);
        }
    }

    pub fn pop_verified(&mut self) -> Option<(Origin, VerifiedItem)> {
        self.verified.iter_mut().find_map(VecDeque::pop_front)
    }

    pub fn record_proposal(
        &mut self,
        digest: Digest,
        origins: Vec<Origin>,
        attestations: Vec<Attestation>,
        now: Micros,
    ) {
        self.proposed.push_back(ProposedBatch { digest, proposed_at: now, origins, attestations });
    }

    fn take_batch(&mut self, digest: &Digest) -> Option<ProposedBatch> {
        self.proposed.remove(self.proposed.iter().position(|batch| batch.digest == *digest)?)
    }

    /// Ends the pending state of the requests in an own batch that was committed. Returns when it was proposed, and
    /// their origins.
    pub fn commit_batch(&mut self, digest: &Digest, now: Micros) -> Option<(Micros, Vec<Origin>)> {
        let batch = self.take_batch(digest)?;
        for origin in &batch.origins {
            self.end_pending(origin);
            let is_account_pending = self.account_counts.get_count(&origin.account) > 0;
            self.throttle.record_commit(origin.slot, origin.arrived_at, is_account_pending, now);
            self.windows.record_commit(origin.slot, origin.arrived_at, now);
        }
        Some((batch.proposed_at, batch.origins))
    }

    /// Forgets an own batch that will not be committed. Returns its attestations: unlike its other items, nobody repeats
    /// those.
    pub fn discard_batch(&mut self, digest: &Digest) -> Vec<Attestation> {
        let Some(batch) = self.take_batch(digest) else { return Vec::new() };
        batch.origins.iter().for_each(|origin| self.release(origin));
        batch.attestations
    }

    /// Queues the requests of all proposed batches again, since none will be committed. Returns their other items.
    pub fn restore_proposals(
        &mut self,
        find_items: impl Fn(&Digest) -> Option<VerifiedItems>,
    ) -> Vec<VerifiedItem> {
        let (mut requests, mut others) = (VecDeque::new(), Vec::new());
        for batch in std::mem::take(&mut self.proposed) {
            let Some(items) = find_items(&batch.digest) else {
                batch.origins.iter().for_each(|origin| self.release(origin));
                others.extend(
                    batch.attestations.into_iter().map(Item::Attestation).filter_map(accept_unsigned),
                );
                continue;
            };
            let mut origins = batch.origins.into_iter();
            for item in items.iter().cloned() {
                match item.item() {
                    Item::Request(_) => requests.extend(origins.next().map(|origin| (origin, item))),
                    // A proposal adds the witnesses that it needs.
                    Item::Witness(_) => {}
                    _ => others.push(item),
                }
            }
        }
        requests.append(&mut self.verified[0]);
        self.verified[0] = requests;
        others
    }

    /// Forgets all proposed batches, whose commits a state sync may have skipped.
    pub fn forget_proposals(&mut self) {
        for batch in std::mem::take(&mut self.proposed) {
            batch.origins.iter().for_each(|origin| self.release(origin));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::effect::Effect;
    use crate::test_support::{START, create_config, create_key, create_rng, sign_transfer};

    #[test]
    fn requests_keep_their_order_if_concurrent_jobs_finish_in_reverse() {
        let mut config = Config::clone(&create_config());
        config.tuning.min_committee_window_size = 1 << 16;
        let (mut admission, mut outbox) =
            (Admission::new(config.clone().into(), create_rng()), Outbox::new(&config));
        let request_count = 2 * MAX_JOB_SIGNATURES as u64;
        for number in 0..request_count {
            let throttled =
                admission.throttle_request(ClientId(0), sign_transfer(&config, number), None, START);
            let (request, slot) = throttled.unwrap().unwrap();
            admission.admit(ClientId(0), request, slot, &[], START).unwrap();
        }
        admission.poll(&mut outbox, START);
        let effects = outbox.take_effects();
        assert_eq!(effects.len(), 2);
        for effect in effects.into_iter().rev() {
            assert_eq!(admission.count_verified(), 0);
            let Effect::Run { job, .. } = effect else { panic!("expected a job") };
            let JobResult::Submissions(number, checked) = job().0 else { panic!("expected submissions") };
            admission.handle_job_result(number, checked, &mut outbox, START);
        }
        for number in 0..request_count {
            let (_, item) = admission.pop_verified().unwrap();
            assert!(matches!(item.item(), Item::Request(signed) if signed.request.key == create_key(number)));
        }
    }
}
