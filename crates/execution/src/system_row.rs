//! The replicated state outside buckets that release 0.1.0 did not have. Its row exists once it differs from genesis.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_control::SystemControl;
use mojave_state::keys::{RowKey, decode_row};
use mojave_state::{MAX_ROW_BYTES, State, read_split_row};
use mojave_types::storage::StateReader;
use mojave_types::{CONTROL_SHARD, Network, ProtocolVersion, ShardId, SystemConfig, encode};

use crate::cancellations::CancellationQueue;
use crate::version_reports::VersionReports;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SystemRow {
    /// Its first field, the protocol version, selects the format of everything after it.
    pub config: SystemConfig,
    pub version_reports: VersionReports,
    /// Present on the control shard.
    pub control: Option<SystemControl>,
    pub cancellations: CancellationQueue,
}

impl SystemRow {
    fn for_genesis(network: &Network, shard: ShardId) -> Self {
        Self {
            config: SystemConfig {
                protocol_version: (network.governance.find_addition(shard))
                    .map_or(network.genesis.protocol_version, |addition| addition.start.protocol_version),
                ..SystemConfig::default()
            },
            version_reports: VersionReports::new(network),
            control: (shard == CONTROL_SHARD).then(|| SystemControl::new(network)),
            cancellations: CancellationQueue::new(network, shard),
        }
    }

    /// If this release does not know the stored protocol version, only that is loaded.
    pub fn load(network: &Network, shard: ShardId, store: &dyn StateReader) -> Self {
        let mut row = Self::for_genesis(network, shard);
        let Some(bytes) = load_split_row(store, RowKey::for_system_state()) else { return row };
        row.config.protocol_version = decode_row(&bytes[..size_of::<ProtocolVersion>()]);
        if row.config.protocol_version.find_config().is_some() { decode_row(&bytes) } else { row }
    }

    /// Adds the row to the snapshot being taken.
    pub fn write_row(&self, network: &Network, shard: ShardId, state: &mut State) {
        write_changed_row(state, RowKey::for_system_state(), self, &Self::for_genesis(network, shard));
    }
}

pub fn load_split_row(store: &dyn StateReader, key: RowKey) -> Option<Vec<u8>> {
    read_split_row(key, |key| store.get(key.as_bytes()))
}

/// Returns the value that `write_optional_row` has stored.
pub fn load_optional_row<T: BorshDeserialize + Default>(store: &dyn StateReader, key: RowKey) -> T {
    load_split_row(store, key).map(|row| decode_row(&row)).unwrap_or_default()
}

/// Adds `value` to the snapshot being taken. The row exists once it has differed from the default.
pub fn write_optional_row<T: BorshSerialize + Default>(state: &mut State, key: RowKey, value: &T) {
    write_changed_row(state, key, value, &T::default());
}

/// A missing row stands for `initial_value`.
fn write_changed_row<T: BorshSerialize>(state: &mut State, key: RowKey, value: &T, initial_value: &T) {
    let bytes = encode(value);
    let stored_bytes = read_split_row(key, |key| state.rows.get_uncached(key));
    // An unchanged value may be one large row of an earlier protocol.
    let may_need_split = state.splits_rows && bytes.len() > MAX_ROW_BYTES;
    if may_need_split || bytes != stored_bytes.unwrap_or_else(|| encode(initial_value)) {
        state.write_split_row(key, bytes);
    }
}
