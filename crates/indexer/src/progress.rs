//! The single row that says how far the index has come. It is committed together with what it describes.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{BlockHeader, Epoch, Height, MoveId, Network, ShardId, decode, encode, hash_value};

use crate::IndexError;
use crate::chain::{Cursor, FeedChain};
use crate::database::{Connection, Parameter, build_incomplete_table_count};
use crate::gaps::{Gap, GapSpans};
use crate::partitions::Partitions;
use crate::postings::PostingIndex;
use crate::retention::RetainedRange;

/// Version 1, of release 0.1.0, ends after `Progress::postings`, and version 2 before `Progress::books`.
const INDEX_VERSION: u16 = 3;

/// The newest indexed block of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardProgress {
    pub height: Height,
    pub epoch: Epoch,
    pub ledger_time_ms: u64,
}

impl ShardProgress {
    /// Returns whether `shard` has retired, and all its entries are indexed.
    pub(crate) fn is_complete(&self, shard: ShardId, network: &Network) -> bool {
        network.find_retirement(shard).is_some_and(|retirement| retirement.height <= self.height)
    }
}

/// The sequencer's durable state.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogCut {
    /// The number of indexed entries, and so the sequence number of the next one.
    pub entry_count: u64,
    /// No earlier entry emitted a reply that is still in transit.
    pub oldest_open_sequence: u64,
    pub shards: Vec<ShardProgress>,
    /// The source and the epoch of each move that is switched and not yet activated.
    pub switched_moves: BTreeMap<MoveId, (ShardId, Epoch)>,
    /// The blocks that an older release has skipped.
    pub gaps: Vec<Gap>,
    /// A request whose id has an earlier time may have had hops in a gap.
    pub ordered_from_ms: u64,
}

impl LogCut {
    /// Returns whether the height of `shard` is that of a skipped block. Its time and hash are then those of an older one.
    pub fn ends_in_gap(&self, shard: ShardId) -> bool {
        self.gaps.iter().any(|gap| gap.shard == shard && gap.last_height == self.shards[shard.index()].height)
    }
}

/// The state of what is derived from table `entries`. A migration resets it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BooksProgress {
    /// The number of entries that the books reflect.
    pub applied_count: u64,
    /// The number of entries that table `open_requests` reflects.
    pub snapshot_entry_count: u64,
    pub gap_spans: GapSpans,
    pub retained: RetainedRange,
    /// The entries below it are deleted. It follows the start of `retained`.
    pub deleted_count: u64,
    /// The start of `retained` when the last merge of all postings began.
    pub purged_sequence: u64,
    pub partitions: Partitions,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    format_version: u16,
    network_id: Digest,
    /// Random. Two databases of one network order shards differently, so their cursors must not be mixed.
    index_id: u32,
    pub cut: LogCut,
    pub postings: PostingIndex,
    pub chain: FeedChain,
    /// The entries below this sequence number enter table `returns` only with the migration.
    pub backfill_end_sequence: u64,
    pub books: BooksProgress,
}

/// The fields of [`Progress`] that every version has.
type CommonFields = (u16, Digest, u32, LogCut, PostingIndex);

impl Progress {
    /// Continues after the entries of the cut, which have no chain, no returns and no books.
    fn new((format_version, network_id, index_id, cut, postings): CommonFields) -> Self {
        let hashes = cut.shards.iter().map(|shard| (shard.height == Height(0)).then_some(network_id));
        let chain = FeedChain::new(hashes.collect(), cut.entry_count, hash_value("mojave/feed-start:", &cut));
        let books = BooksProgress {
            applied_count: 0,
            snapshot_entry_count: 0,
            gap_spans: GapSpans::new(&cut),
            retained: RetainedRange::default(),
            deleted_count: 0,
            purged_sequence: 0,
            partitions: Partitions::default(),
        };
        let backfill_end_sequence = cut.entry_count;
        Self { format_version, network_id, index_id, cut, postings, chain, backfill_end_sequence, books }
    }

    pub fn require_current_books(&self) -> Result<(), IndexError> {
        let (applied_count, entry_count) = (self.books.applied_count, self.cut.entry_count);
        if applied_count < entry_count {
            Err(IndexError::BooksBehind { applied_count, entry_count })
        } else {
            Ok(())
        }
    }

    /// Creates or migrates the database in one transaction, and returns what [`Self::load`] does.
    pub fn prepare_database(
        connection: &mut Connection,
        network: &Network,
    ) -> Result<(u64, Self), IndexError> {
        let cut =
            LogCut { shards: vec![ShardProgress::default(); network.shard_count()], ..LogCut::default() };
        let initial = Self::new((INDEX_VERSION, network.id, rand::random(), cut, PostingIndex::default()));
        connection.write_atomically(|connection| {
            connection.create_tables()?;
            let sql = "INSERT INTO progress VALUES (0, 0, $1) ON CONFLICT DO NOTHING";
            connection.execute_statement(sql, &[Parameter::Bytes(&encode(&initial))])?;
            let (mut revision, mut progress) = Self::load(connection, network)?;
            if progress.format_version < INDEX_VERSION {
                Self::lock_revision(connection, revision, revision)?;
                revision += 1;
                progress.format_version = INDEX_VERSION;
                progress.save(connection)?;
            }
            Ok((revision, progress))
        })
    }

    fn decode_state(bytes: &[u8]) -> Result<Self, IndexError> {
        match decode(bytes.get(..2).unwrap_or_default())? {
            1 => Ok(Self::new(decode(bytes)?)),
            2 => {
                let (fields, chain, backfill_end_sequence) = decode(bytes)?;
                Ok(Self { chain, backfill_end_sequence, ..Self::new(fields) })
            }
            INDEX_VERSION => Ok(decode(bytes)?),
            version => Err(IndexError::WrongFormat(version)),
        }
    }

    pub fn build_cursor(&self, connection: &mut Connection, sequence: u64) -> Result<Cursor, IndexError> {
        self.chain.build_cursor(connection, self.index_id, sequence)
    }

    /// Returns the sequence number of `cursor`, if the entries before it are those that its holder has seen.
    pub fn resolve_cursor(&self, connection: &mut Connection, cursor: Cursor) -> Result<u64, IndexError> {
        self.books.retained.require_sequence(cursor.sequence)?;
        let is_own = cursor.sequence <= self.cut.entry_count
            && self.build_cursor(connection, cursor.sequence)? == cursor;
        is_own.then_some(cursor.sequence).ok_or(IndexError::ForeignCursor)
    }

    /// Returns where a page of a history ends: at `cursor`, or after the newest entry.
    pub fn resolve_end_cursor(
        &self,
        connection: &mut Connection,
        cursor: Option<Cursor>,
    ) -> Result<u64, IndexError> {
        cursor.map_or(Ok(self.cut.entry_count), |cursor| self.resolve_cursor(connection, cursor))
    }

    /// Returns the row's revision and contents.
    pub fn load(connection: &mut Connection, network: &Network) -> Result<(u64, Self), IndexError> {
        static POSTGRES_SQL: LazyLock<String> = LazyLock::new(|| {
            format!("SELECT revision, state, {} FROM progress WHERE id = 0", build_incomplete_table_count())
        });
        let sql =
            connection.select_dialect("SELECT revision, state, 0 FROM progress WHERE id = 0", &POSTGRES_SQL);
        let rows = connection.query_rows(sql, &[], |row| match row.get_unsigned(2)? {
            0 => Ok((row.get_unsigned(0)?, Self::decode_state(row.get_bytes(1)?)?)),
            table_count => Err(IndexError::Database(format!(
                "{table_count} of the index's tables lack a primary key, so a pg_restore is running or has failed"
            ))),
        })?;
        let Some((revision, mut progress)) = rows.into_iter().next() else {
            return Err(match connection.is_postgres() {
                true => IndexError::Database(
                    "table progress is empty, so a pg_restore is running or has failed".into(),
                ),
                false => IndexError::Damaged("table progress is empty".into()),
            });
        };
        if progress.network_id != network.id {
            return Err(IndexError::WrongNetwork { expected: network.id, actual: progress.network_id });
        }
        // No shard passes the block that adds an unknown one, which starts at or above the time of such a block.
        let tips = network.shards().zip(&progress.cut.shards);
        let live_tips = tips.filter(|(shard, tip)| !tip.is_complete(*shard, network));
        let ledger_time_ms = live_tips.map(|(_, tip)| tip.ledger_time_ms).min().unwrap_or(0);
        while progress.cut.shards.len() < network.shard_count() {
            progress.cut.shards.push(ShardProgress { ledger_time_ms, ..ShardProgress::default() });
            progress.chain.header_hashes.push(Some(network.id));
        }
        progress.postings.first_sequence = progress.books.retained.first_sequence;
        // An older release has stored a later time for a retired shard's tip, and then taken that for a fork. A real one
        // needs a restore, and no block follows that could refute it.
        progress.chain.lost_block.take_if(|(shard, _)| {
            progress.cut.shards.get(shard.index()).is_some_and(|tip| {
                tip.is_complete(*shard, network)
                    && tip.epoch.get_generation() == network.genesis.restores.len()
            })
        });
        for (shard, tip) in network
            .shards()
            .zip(&progress.cut.shards)
            .filter(|(shard, tip)| !tip.is_complete(*shard, network))
        {
            let ShardProgress { height, epoch, ledger_time_ms } = *tip;
            // Older releases compared the next block with that outdated hash, and recorded a loss that was none.
            if progress.cut.ends_in_gap(shard) && progress.chain.header_hashes[shard.index()].take().is_some()
            {
                progress.chain.lost_block.take_if(|block| *block == (shard, height));
            }
            let (generation, tip_hash) =
                (epoch.get_generation(), progress.chain.header_hashes[shard.index()]);
            let is_discarded = match network.find_uncertified_hash(shard, height, generation) {
                // `is_discarded` would hash the header, of which the index has only some fields.
                Some(kept_hash) => {
                    tip_hash.is_some_and(|hash| hash != kept_hash)
                        || height > network.get_last_kept_height(shard, generation)
                }
                // At the end of a gap, `epoch` is that of the next block, which may be the first after a restore.
                None => {
                    [height, height + u64::from(progress.cut.ends_in_gap(shard))].into_iter().all(|height| {
                        network.is_discarded(&BlockHeader {
                            shard,
                            height,
                            epoch,
                            ledger_time_ms,
                            ..Default::default()
                        })
                    })
                }
            };
            if is_discarded {
                progress.chain.lost_block = Some((shard, tip.height));
            }
        }
        for shard in progress.cut.shards.iter_mut().filter(|shard| shard.height == Height(0)) {
            // A shard makes no block to pass a time before its start.
            shard.ledger_time_ms = shard.ledger_time_ms.max(network.genesis.created_at_ms);
        }
        Ok((revision, progress))
    }

    /// A retired shard adds no entry after its last one, so it holds the watermark back no longer. The result is only
    /// for queries: a stored tip has the time of its block.
    pub fn advance_retired_shards(&mut self, network: &Network) {
        let newest_time_ms = self.cut.shards.iter().map(|tip| tip.ledger_time_ms).max().unwrap_or(0);
        for (shard, tip) in network.shards().zip(&mut self.cut.shards) {
            if tip.is_complete(shard, network) {
                tip.ledger_time_ms = newest_time_ms;
            }
        }
    }

    /// Increments the revision and locks the row. Fails unless the revision was `expected_revision`, and no `pg_restore`
    /// is running. Only a revision above `max_revision`, the highest that the caller has had, is another indexer's.
    pub fn lock_revision(
        connection: &mut Connection,
        expected_revision: u64,
        max_revision: u64,
    ) -> Result<(), IndexError> {
        const SQL: &str = "UPDATE progress SET revision = revision + 1 WHERE id = 0 RETURNING revision - 1";
        static POSTGRES_SQL: LazyLock<String> =
            LazyLock::new(|| format!("{SQL}, {}", build_incomplete_table_count()));
        static SQLITE_SQL: LazyLock<String> = LazyLock::new(|| format!("{SQL}, 0"));
        let sql = connection.select_dialect(&SQLITE_SQL, &POSTGRES_SQL);
        match connection.query_rows(sql, &[], |row| Ok((row.get_unsigned(0)?, row.get_unsigned(1)?)))?[..] {
            [(revision, 0)] if revision == expected_revision => Ok(()),
            [(revision, 0)] if revision > max_revision => Err(IndexError::ConcurrentWriter),
            _ => Err(IndexError::Database("a restore has replaced the index, or is replacing it".into())),
        }
    }

    pub fn save(&self, connection: &mut Connection) -> Result<(), IndexError> {
        let sql = "UPDATE progress SET state = $1 WHERE id = 0";
        connection.execute_statement(sql, &[Parameter::Bytes(&encode(self))]).map(drop)
    }
}
