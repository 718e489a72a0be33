//! What an audit reads from the network.

use std::collections::VecDeque;
use std::time::Duration;

use mojave_types::{
    Answer, BlockHeader, CertifiedBlock, Height, MAX_SEGMENTS_PER_QUERY, Network, Query, Refusal, ShardId,
    ValidatorId, Value,
};

use super::AuditError;
use super::channels::{SegmentCountTable, SegmentRange};
use crate::{Client, ClientError};

const MAX_SEGMENT_QUERIES_IN_FLIGHT: usize = 32;

pub trait AuditSource: Sync {
    /// How long the audit waits for the next receipt in flight, before it looks for the rest in earlier blocks.
    const ARRIVAL_TIMEOUT: Duration;

    fn get_network(&self) -> &Network;

    /// Returns one header per shard, at or above every block that was certified before the call.
    fn read_headers(&self) -> Result<Vec<BlockHeader>, AuditError>;

    /// Returns one or more verified blocks from `first_height`.
    fn read_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError>;

    /// Returns the validators that report unacknowledged segments.
    fn list_backlogged_validators(&self) -> Vec<ValidatorId>;

    /// Returns the counts at `heights`, or else the current ones. They are `None` before protocol 4.
    fn read_segment_counts(
        &self,
        heights: Option<&[Height]>,
    ) -> Result<Option<SegmentCountTable>, AuditError>;

    /// Returns the value in `range`, or `None` if its sender no longer stores all of it.
    fn read_segment_value(&self, range: &SegmentRange) -> Result<Option<Value>, AuditError>;
}

impl AuditSource for Client {
    const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(3);

    fn get_network(&self) -> &Network {
        self.network()
    }

    fn read_headers(&self) -> Result<Vec<BlockHeader>, AuditError> {
        let reads: Vec<_> =
            self.network().shards().map(|shard| self.read_shard(shard, Query::Header)).collect();
        let headers = reads.into_iter().map(|read| {
            let read = read.wait()?;
            match read.answer {
                Answer::Header(header) if (header.shard, header.height) == (read.shard, read.height) => {
                    Ok(*header)
                }
                _ => Err(AuditError::Conflict { shard: read.shard, height: read.height }),
            }
        });
        headers.collect()
    }

    fn read_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        self.get_blocks(shard, first_height).wait()
    }

    fn list_backlogged_validators(&self) -> Vec<ValidatorId> {
        let calls: Vec<_> =
            self.network().validators().map(|id| (id, self.get_validator_status(id))).collect();
        let backlogs = calls
            .into_iter()
            .filter_map(|(id, call)| Some((id, call.wait().ok()?.unacknowledged_segment_count)));
        backlogs.filter(|(_, segment_count)| *segment_count > 0).map(|(id, _)| id).collect()
    }

    fn read_segment_counts(
        &self,
        heights: Option<&[Height]>,
    ) -> Result<Option<SegmentCountTable>, AuditError> {
        let start_read = |shard: ShardId| match heights {
            Some(heights) => self.read_at(shard, heights[shard.index()], Query::SEGMENT_COUNTS),
            None => self.read_shard(shard, Query::SEGMENT_COUNTS),
        };
        let reads: Vec<_> = self.network().shards().map(start_read).collect();
        let counts = reads.into_iter().map(|read| match read.wait().map(|read| read.answer) {
            Ok(Answer::SegmentCounts(counts)) => Ok(Some(counts)),
            Ok(_) | Err(ClientError::Refused(Refusal::Malformed)) => Ok(None),
            Err(error) => Err(error.into()),
        });
        counts.collect()
    }

    fn read_segment_value(&self, range: &SegmentRange) -> Result<Option<Value>, AuditError> {
        let mut pages =
            range.sequences.clone().step_by(MAX_SEGMENTS_PER_QUERY.into()).map(|first_sequence| {
                let segment_count =
                    (range.sequences.end - first_sequence).min(MAX_SEGMENTS_PER_QUERY.into()) as u16;
                self.read_shard(
                    range.sender,
                    Query::SegmentValue { peer: range.recipient, first_sequence, segment_count },
                )
            });
        let mut reads: VecDeque<_> = pages.by_ref().take(MAX_SEGMENT_QUERIES_IN_FLIGHT).collect();
        let mut sum = Value::default();
        while let Some(read) = reads.pop_front() {
            let Answer::SegmentValue { value: Some(value), .. } = read.wait()?.answer else {
                return Ok(None);
            };
            sum = sum.wrapping_add(value);
            reads.extend(pages.next());
        }
        Ok(Some(sum))
    }
}
