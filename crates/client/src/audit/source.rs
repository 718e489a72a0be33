//! What an audit reads from the network.

use std::time::Duration;

use mojave_types::{
    Answer, BlockHeader, CertifiedBlock, Height, Network, Query, SegmentCounts, ShardId, ValidatorId,
};

use super::AuditError;
use crate::{Client, ClientError};

pub trait AuditSource: Sync {
    /// How long the audit waits for the next receipt in flight, before it looks for the rest in earlier blocks.
    const ARRIVAL_TIMEOUT: Duration;

    fn get_network(&self) -> &Network;

    /// Returns one header per shard, at or above every block that was certified before the call.
    fn read_headers(&self) -> Result<Vec<BlockHeader>, AuditError>;

    /// Returns one or more verified blocks from `first_height`.
    fn read_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError>;

    /// Returns whether f+1 validators of some shard report segments that their destination has not acknowledged.
    fn has_channel_backlog(&self) -> bool;

    /// Returns the current counts by shard and peer, or `None` if a shard gives none, as before protocol 4.
    fn read_segment_counts(&self) -> Option<Vec<Vec<SegmentCounts>>>;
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

    fn has_channel_backlog(&self) -> bool {
        let size = self.network().committee_size;
        self.network().shards().any(|shard| {
            let calls: Vec<_> = size
                .members()
                .iter()
                .map(|index| self.get_validator_status(ValidatorId { shard, index }))
                .collect();
            let statuses = calls.into_iter().filter_map(|call| call.wait().ok());
            statuses.filter(|status| status.unacknowledged_segment_count > 0).count() >= size.weak_quorum()
        })
    }

    fn read_segment_counts(&self) -> Option<Vec<Vec<SegmentCounts>>> {
        let reads: Vec<_> =
            self.network().shards().map(|shard| self.read_shard(shard, Query::SEGMENT_COUNTS)).collect();
        let counts = reads.into_iter().map(|read| match read.wait().ok()?.answer {
            Answer::SegmentCounts(counts) if counts.len() == self.network().shard_count() => Some(counts),
            _ => None,
        });
        counts.collect()
    }
}
