//! Waits for the requests in transit behind `AlreadyPaid` and `DuplicateReference`.
//!
//! A sender's first hop claims a payout's index or a unique reference, and a return frees it. So a claim proves a payment
//! only once its request has settled, or if it has outlasted the delivery of all receipts that were in transit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use mojave_types::{
    AccountId, Answer, CommitteeSize, Epoch, ProtocolVersion, Query, Reference, Refusal, Request, RequestId,
    RequestKey, SegmentCounts, ShardId, Status, ValidatorId,
};

use crate::{Client, ClientError};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A receipt and its return.
const ROUND_TRIP_HOP_COUNT: usize = 2;
/// The hops after which every shard has seen an epoch, and has forwarded the receipts of earlier ones.
const FORWARDING_HOP_COUNT: usize = 2;

pub const RELEASED_REFERENCE_MESSAGE: &str = "this request was a duplicate, but the first request with its reference \
    was then rejected, so neither has had any effect; sign a new request";

/// The timer of a wait. An error ends the wait.
pub trait PollTimer {
    fn sleep(&self, duration: Duration) -> impl Future<Output = Result<(), ClientError>> + Send;
}

/// Blocks the thread, until a deadline.
struct BlockingTimer(Instant);

impl PollTimer for BlockingTimer {
    async fn sleep(&self, duration: Duration) -> Result<(), ClientError> {
        std::thread::sleep(duration);
        if Instant::now() < self.0 { Ok(()) } else { Err(ClientError::Timeout { last_refusal: None }) }
    }
}

/// Returns the protocol in which to query a shard, of the `reports` of what its validators support. A read needs f+1 equal
/// answers, and an older query tells less. So the result is below a report only if f+1 validators have reported less.
pub fn select_query_protocol(
    reports: impl IntoIterator<Item = ProtocolVersion>,
    size: CommitteeSize,
) -> Option<ProtocolVersion> {
    let mut versions = Vec::from_iter(reports);
    versions.sort_unstable();
    versions.get(size.weak_quorum() - 1).copied()
}

type CountsByShard = BTreeMap<ShardId, Vec<SegmentCounts>>;

/// Returns whether each shard of `later` has executed the segments that `earlier` has as queued for it, and all receipts
/// of a restore.
fn has_executed_segments(earlier: &CountsByShard, later: &CountsByShard) -> bool {
    let get_counts =
        |counts: &[SegmentCounts], peer: &ShardId| counts.get(peer.index()).copied().unwrap_or_default();
    later.iter().all(|(shard, counts)| {
        let has_executed = |(source, source_counts): (&ShardId, &Vec<SegmentCounts>)| {
            source == shard
                || get_counts(counts, source).executed_count >= get_counts(source_counts, shard).queued_count
        };
        get_counts(counts, shard).queued_count == 0 && earlier.iter().all(has_executed)
    })
}

impl Client {
    fn create_blocking_timer(&self) -> BlockingTimer {
        BlockingTimer(Instant::now() + Duration::from_micros(self.get_timeout()))
    }

    async fn read_shards(
        &self,
        shards: &BTreeSet<ShardId>,
        query: Query,
    ) -> Result<Vec<(ShardId, Answer)>, ClientError> {
        let mut answers = Vec::new();
        for read in Vec::from_iter(shards.iter().map(|shard| self.read_shard(*shard, query.clone()))) {
            answers.push(read.await.map(|read| (read.shard, read.answer))?);
        }
        Ok(answers)
    }

    async fn read_segment_counts(&self, shards: &BTreeSet<ShardId>) -> Result<CountsByShard, ClientError> {
        let answers = self.read_shards(shards, Query::SEGMENT_COUNTS).await?.into_iter();
        let select_counts = |(shard, answer)| match answer {
            Answer::SegmentCounts(counts) => Ok((shard, counts)),
            _ => Err(ClientError::Refused(Refusal::Malformed)),
        };
        answers.map(select_counts).collect()
    }

    /// Returns the newest epoch of `shards`, or `None` while one of them has money that waits for a handoff.
    async fn read_unparked_epoch(&self, shards: &BTreeSet<ShardId>) -> Result<Option<Epoch>, ClientError> {
        let answers = self.read_shards(shards, Query::Header).await?;
        Ok(answers.iter().try_fold(Epoch::default(), |epoch, (_, answer)| match answer {
            Answer::Header(header) if header.totals.parked.money == 0 => Some(epoch.max(header.epoch)),
            _ => None,
        }))
    }

    /// Returns the shards of `sender` and of `recipients`.
    async fn read_owners(
        &self,
        sender: AccountId,
        recipients: &[AccountId],
    ) -> Result<BTreeSet<ShardId>, ClientError> {
        let mut shards = BTreeSet::from([self.read(Query::Account(sender)).await?.shard]);
        for (_, answer) in self.read_shards(&shards, Query::Ownership).await? {
            let Answer::Ownership(ownership) = answer else { continue };
            shards.extend(recipients.iter().map(|account| ownership.get_owner(account.bucket())));
        }
        Ok(shards)
    }

    /// Waits until each receipt that is in transit among `shards` has been applied, and its return too. Returns their
    /// epoch. If that is above 0, a former owner outside `shards` may still have to forward a receipt.
    async fn drain_channels(
        &self,
        shards: &BTreeSet<ShardId>,
        timer: &impl PollTimer,
    ) -> Result<Epoch, ClientError> {
        let (mut epoch, mut remaining_hop_count) = (Epoch::default(), ROUND_TRIP_HOP_COUNT);
        while remaining_hop_count > 0 {
            let queued = match self.read_segment_counts(shards).await {
                // A protocol without the query frees no claim.
                Err(ClientError::Refused(Refusal::Malformed)) => break,
                result => result?,
            };
            let next_epoch = loop {
                if has_executed_segments(&queued, &self.read_segment_counts(shards).await?)
                    && let Some(epoch) = self.read_unparked_epoch(shards).await?
                {
                    break epoch;
                }
                timer.sleep(POLL_INTERVAL).await?;
            };
            remaining_hop_count -= 1;
            if next_epoch != epoch {
                (epoch, remaining_hop_count) = (next_epoch, remaining_hop_count + FORWARDING_HOP_COUNT);
            }
        }
        Ok(epoch)
    }

    /// Blocks until every payment from `sender` to `recipients` that was saved before the call has settled or returned.
    /// It fails unless their shards answer. It returns false if buckets have moved and another shard does not answer,
    /// since that shard may still have to forward a payment.
    pub fn wait_for_saved_payments(
        &self,
        sender: AccountId,
        recipients: &[AccountId],
    ) -> Result<bool, ClientError> {
        pollster::block_on(async {
            let mut shards = self.read_owners(sender, recipients).await?;
            if self.drain_channels(&shards, &self.create_blocking_timer()).await? == Epoch::default() {
                return Ok(true);
            }
            shards.extend(self.with_known_governance().network().live_shards());
            Ok(self.drain_channels(&shards, &self.create_blocking_timer()).await.is_ok())
        })
    }

    /// Returns the request that claims the reference of `duplicate` for the same operation. A release before protocol 6
    /// does not tell the operation, so it is then the request that claims it for any.
    async fn read_claim(
        &self,
        duplicate: &Request,
        version: ProtocolVersion,
    ) -> Result<Option<RequestId>, ClientError> {
        let Some(Reference { id, code, .. }) = duplicate.reference else { return Ok(None) };
        let sender = duplicate.key.account;
        let query = match version >= ProtocolVersion::V6 {
            true => Query::ClaimedOperation { sender, id, code },
            false => Query::ReferenceClaim { sender, id, code },
        };
        match self.read(query).await?.answer {
            Answer::ReferenceClaim(request_id) => Ok(request_id),
            Answer::ClaimedOperation(claim) => Ok(claim
                .filter(|claim| claim.has_operation(&duplicate.operation))
                .map(|claim| claim.request_id)),
            _ => Err(ClientError::Refused(Refusal::Malformed)),
        }
    }

    /// Resolves to true once a request with the reference and the operation of `duplicate` has settled, and to false once
    /// no such request claims the reference. `version` is from [`select_query_protocol`], and need not be active.
    pub async fn confirm_claim(
        &self,
        duplicate: &Request,
        version: ProtocolVersion,
        timer: &impl PollTimer,
    ) -> Result<bool, ClientError> {
        let (sender, operation) = (duplicate.key.account, &duplicate.operation);
        let legs = operation.get_legs().iter().map(|leg| leg.get_account());
        let recipients = Vec::from_iter(operation.get_counterparty().into_iter().chain(legs));
        while let Some(id) = self.read_claim(duplicate, version).await? {
            match self.look_up(RequestKey { account: sender, id }).await {
                Ok(Some(found)) if found.record.status == Status::Settled => return Ok(true),
                Ok(Some(_)) => timer.sleep(POLL_INTERVAL).await?,
                // The claim outlives the record, and so may a receipt for a stopped shard.
                Ok(None) | Err(ClientError::Refused(Refusal::OutcomeUnknown)) => {
                    let mut shards = self.read_owners(sender, &recipients).await?;
                    if self.drain_channels(&shards, timer).await? != Epoch::default() {
                        shards.extend(self.with_known_governance().network().live_shards());
                        self.drain_channels(&shards, timer).await?;
                    }
                    if self.read_claim(duplicate, version).await? == Some(id) {
                        return Ok(true);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    /// Applies [`select_query_protocol`] to the first 2f+1 reports of the shard of `account`.
    fn fetch_supported_protocol(&self, account: AccountId) -> Result<ProtocolVersion, ClientError> {
        let active = self.fetch_protocol_version(account)?;
        if active == ProtocolVersion::LATEST {
            return Ok(active);
        }
        let (shard, size) = (self.read(Query::Account(account)).wait()?.shard, self.network().committee_size);
        let request_status = |index| self.get_validator_status(ValidatorId { shard, index });
        let (mut calls, mut versions) =
            (Vec::from_iter(size.members().iter().map(request_status)), Vec::new());
        while !calls.is_empty() && versions.len() < size.quorum() {
            std::thread::sleep(POLL_INTERVAL);
            calls.retain_mut(|call| {
                let Some(result) = call.try_take() else { return true };
                versions.extend(result.map(|status| status.supported_protocol));
                false
            });
        }
        Ok(select_query_protocol(versions, size).unwrap_or(ProtocolVersion::LATEST).max(active))
    }

    /// Blocks for [`Self::confirm_claim`], up to the client's timeout.
    pub fn wait_for_claim(&self, duplicate: &Request) -> Result<bool, ClientError> {
        let version = self.fetch_supported_protocol(duplicate.key.account)?;
        pollster::block_on(self.confirm_claim(duplicate, version, &self.create_blocking_timer()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn query_protocol_is_an_older_one_only_after_f_plus_one_reports_of_it() {
        let (old, new) = (ProtocolVersion::V5, ProtocolVersion::V6);
        let cases: [(&[ProtocolVersion], _); 5] = [
            (&[old, new, new], Some(new)),
            (&[new, new, old, new], Some(new)),
            (&[old, new, old], Some(old)),
            (&[new, old, new, old], Some(old)),
            (&[old], None),
        ];
        for (reports, expected) in cases {
            assert_eq!(
                select_query_protocol(reports.iter().copied(), CommitteeSize(4)),
                expected,
                "{reports:?}"
            );
        }
    }
}
