//! Replicated state that belongs to no bucket. It lives in memory, and each snapshot stores it as one value.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_control::ControlState;
use mojave_state::keys::{RowKey, decode_row};
use mojave_state::{Bucket, BucketTable};
use mojave_types::storage::StateReader;
use mojave_types::{
    BlockHeader, BucketId, CONTROL_SHARD, Network, Ownership, ShardId, Totals, Value, encode,
};

use crate::channels::Channel;
use crate::genesis;
use crate::load::LoadMeter;
use crate::moves::{MigrationDestination, MigrationSource};
use crate::system_row::load_split_row;

/// The format of the stored row.
const ROW_VERSION: u16 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ShardRow {
    pub header: BlockHeader,
    pub position: Option<Vec<u8>>,
    pub ownership: Arc<Ownership>,
    /// Present on the control shard.
    pub control: Option<Arc<ControlState>>,
    /// Indexed by peer.
    pub channels: Vec<Channel>,
    pub source: MigrationSource,
    pub destination: MigrationDestination,
    pub load: LoadMeter,
}

/// Returns the buckets of a genesis without accounts. A snapshot stores only those that differ from these.
fn list_empty_buckets(network: &Network, shard: ShardId) -> impl Iterator<Item = Bucket> {
    let owners = network.build_genesis_ownership().owners;
    owners.into_iter().zip(0..).map(move |(owner, id)| Bucket::new(BucketId(id), owner == shard))
}

impl ShardRow {
    /// Returns the state of the snapshot in `store`, or that of genesis, with all buckets.
    pub fn load(network: &Network, shard: ShardId, store: &dyn StateReader) -> (Self, Vec<Bucket>) {
        let mut buckets: Vec<Bucket> = list_empty_buckets(network, shard).collect();
        let Some(row) = load_split_row(store, RowKey::for_shard_state()) else {
            let mut held = Value::default();
            for (bucket, summary) in genesis::summarize_buckets(network, shard) {
                buckets[bucket.index()].summary = summary;
                held = held.wrapping_add(summary.held);
            }
            return (Self::for_genesis(network, shard, held), buckets);
        };
        let (version, contents) = row.split_at(size_of::<u16>());
        let version: u16 = decode_row(version);
        assert_eq!(version, ROW_VERSION, "the state store has an unsupported format version");
        let (mut state, changed_buckets): (Self, Vec<(BucketId, Bucket)>) = decode_row(contents);
        assert_eq!(state.header.shard, shard, "the state store belongs to another shard");
        // The validators of a restore must agree before their first block, and not all of them have that local row.
        if state.ownership.epoch == state.header.epoch {
            state.source.load_credits(store, &state.header);
        }
        for (id, bucket) in changed_buckets {
            buckets[id.index()] = bucket;
        }
        (state, buckets)
    }

    fn for_genesis(network: &Network, shard: ShardId, held: Value) -> Self {
        let generation =
            network.governance.find_addition(shard).map_or(0, |addition| addition.start.generation);
        let epoch = mojave_types::Epoch(0).move_to_generation(generation as usize);
        Self {
            header: BlockHeader {
                shard,
                epoch,
                ledger_time_ms: network.genesis.created_at_ms,
                eligible: network.committee_size.members(),
                totals: Totals { held, issued_tickets: held.tickets, ..Totals::default() },
                ..BlockHeader::default()
            },
            position: None,
            ownership: Arc::new(Ownership { epoch, ..network.build_genesis_ownership() }),
            control: (shard == CONTROL_SHARD).then(|| Arc::new(ControlState::new(network))),
            channels: network.shards().map(|_| Channel::default()).collect(),
            source: MigrationSource::default(),
            destination: MigrationDestination::default(),
            load: LoadMeter::default(),
        }
    }

    /// Returns the row that `load` reads.
    pub fn encode_row(&self, network: &Network, buckets: &BucketTable) -> Vec<u8> {
        let changed_buckets: Vec<(BucketId, Bucket)> = list_empty_buckets(network, self.header.shard)
            .zip((0..).map(BucketId))
            .filter_map(|(empty, id)| (buckets[id] != empty).then_some((id, buckets[id])))
            .collect();
        encode(&(ROW_VERSION, self, changed_buckets))
    }
}
