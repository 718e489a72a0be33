//! The single row that says how far the index has come. It is committed together with what it describes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{Epoch, Height, MoveId, Network, ShardId, decode, encode};

use crate::IndexError;
use crate::database::{Connection, Parameter};
use crate::postings::PostingIndex;

/// The newest indexed block of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardProgress {
    pub height: Height,
    pub epoch: Epoch,
    pub ledger_time_ms: u64,
}

/// Blocks that the operator chose to skip because no validator had them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    pub shard: ShardId,
    pub first_height: Height,
    pub last_height: Height,
}

/// The sequencer's durable state.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogCut {
    /// The number of indexed entries, and so the sequence number of the next one.
    pub entry_count: u64,
    /// No earlier entry emitted a receipt that is still in flight.
    pub oldest_open_sequence: u64,
    pub shards: Vec<ShardProgress>,
    /// The source and the epoch of each move that is switched and not yet activated.
    pub switched_moves: BTreeMap<MoveId, (ShardId, Epoch)>,
    pub gaps: Vec<Gap>,
    /// A request whose id has an earlier time may have had hops in a gap, so its other hops do not wait for them.
    pub ordered_from_ms: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    format_version: u16,
    network_id: Digest,
    /// Random. Two databases of one network order shards differently, so their cursors must not be mixed.
    pub index_id: u32,
    pub cut: LogCut,
    pub postings: PostingIndex,
}

impl Progress {
    /// Creates the tables and the row unless they exist.
    pub fn initialize_database(connection: &mut Connection, network: &Network) -> Result<(), IndexError> {
        connection.create_tables()?;
        let initial = Self {
            format_version: crate::error::DATABASE_VERSION,
            network_id: network.id,
            index_id: rand::random(),
            cut: LogCut {
                shards: vec![ShardProgress::default(); network.shard_count()],
                ..LogCut::default()
            },
            postings: PostingIndex::default(),
        };
        let sql = "INSERT INTO progress VALUES (0, 0, $1) ON CONFLICT DO NOTHING";
        connection.execute_statement(sql, &[Parameter::Bytes(&encode(&initial))]).map(drop)
    }

    /// Returns the row's revision and contents.
    pub fn load(connection: &mut Connection, network_id: Digest) -> Result<(u64, Self), IndexError> {
        let rows =
            connection.query_rows("SELECT revision, state FROM progress WHERE id = 0", &[], |row| {
                let bytes = row.get_bytes(1)?;
                match decode(bytes.get(..2).unwrap_or_default())? {
                    crate::error::DATABASE_VERSION => Ok((row.get_unsigned(0)?, decode::<Self>(bytes)?)),
                    version => Err(IndexError::WrongFormat(version)),
                }
            })?;
        let (revision, progress) =
            rows.into_iter().next().ok_or_else(|| IndexError::Damaged("table progress is empty".into()))?;
        if progress.network_id != network_id {
            return Err(IndexError::WrongNetwork { expected: network_id, actual: progress.network_id });
        }
        Ok((revision, progress))
    }

    /// Increments the revision and locks the row. Fails unless the revision was `expected_revision`.
    pub fn lock_revision(connection: &mut Connection, expected_revision: u64) -> Result<(), IndexError> {
        let sql = "UPDATE progress SET revision = revision + 1 WHERE id = 0 AND revision = $1 RETURNING id";
        match connection.execute_statement(sql, &[Parameter::from_unsigned(expected_revision)])? {
            0 => Err(IndexError::ConcurrentWriter),
            _ => Ok(()),
        }
    }

    pub fn save(&self, connection: &mut Connection) -> Result<(), IndexError> {
        let sql = "UPDATE progress SET state = $1 WHERE id = 0";
        connection.execute_statement(sql, &[Parameter::Bytes(&encode(self))]).map(drop)
    }
}
