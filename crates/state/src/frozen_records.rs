//! Records whose ids are frozen. A *late* record is written after that, and shadows the frozen or sealed one.

use mojave_types::volume::{RecordWitness, SealedRange, VolumeKey};
use mojave_types::{BucketId, Height, Record, Refusal, RequestKey, encode};

use crate::keys::{RowKey, decode_row};
use crate::state::State;
use crate::values::{RecordValue, decode_record};

/// The first submissions of frozen ids that one account may make per retention period. Their records are never sealed.
const MAX_LATE_REQUESTS_PER_ACCOUNT: u32 = 1 << 20;

/// The record of one frozen id in an active bucket. The id is not below the watermark.
pub struct FrozenRecord {
    bucket: BucketId,
    key: RequestKey,
    pub(crate) late_key: RowKey,
    pub is_sealed: bool,
}

impl FrozenRecord {
    /// Returns `None` unless `bucket` has frozen the id of `key`.
    #[inline]
    pub fn find(state: &State, bucket: BucketId, key: RequestKey) -> Option<Self> {
        let time_ms = key.id.timestamp_ms();
        if !state.seals.may_be_frozen(time_ms) {
            return None;
        }
        let partition = state.buckets[bucket].partition;
        let bounds = state.seals.get_bounds(partition);
        let (late_key, is_sealed) =
            (RowKey::for_late_record(partition, key), time_ms < bounds.sealed_before_ms);
        (time_ms < bounds.frozen_before_ms).then_some(Self { bucket, key, late_key, is_sealed })
    }

    /// Returns the newest record. `witnessed` is what a witness has proved of the sealed record, if there is one.
    pub fn get(&self, state: &State, witnessed: Option<&Option<Record>>) -> Result<Option<Record>, Refusal> {
        match state.rows.get_uncached(self.late_key) {
            Some(value) => Ok(Some(decode_record(self.key, &value))),
            None if self.is_sealed => witnessed.cloned().ok_or(Refusal::RecordUnavailable),
            None => Ok(state.records.get(&state.buckets, self.bucket, self.key)),
        }
    }

    /// Returns the record at `height`, or `None` if this validator cannot tell.
    pub fn get_at(&self, state: &mut State, height: Height) -> Option<Option<Record>> {
        let late_record = match state.journal.undo.find_row(height, &self.late_key) {
            Some(old_value) => old_value.as_deref().map(|value| decode_record(self.key, value)),
            None => {
                state.rows.get_uncached(self.late_key).as_deref().map(|value| decode_record(self.key, value))
            }
        };
        if late_record.is_some() {
            return Some(late_record);
        }
        if !self.is_sealed {
            return Some(state.records.get_at(
                &state.buckets,
                &mut state.journal,
                height,
                self.bucket,
                self.key,
            ));
        }
        // A volume has the records as of its own height.
        let record = state.witnesses.find_fetched_record(self.bucket, self.key)?;
        let may_be_newer = record.as_ref().is_some_and(|record| record.height > height)
            && height < state.seals.get_newest_volume_height();
        (!may_be_newer).then(|| record.clone())
    }

    pub fn write(&self, state: &mut State, record: &Record) {
        let old_value = state.rows.get_uncached(self.late_key).map(Vec::into_boxed_slice);
        let value = encode(&RecordValue(record));
        if old_value.is_none() {
            state.add_late_size(
                self.bucket,
                self.key.id.timestamp_ms(),
                self.late_key.as_bytes().len() + value.len(),
            );
        }
        state.journal.undo.current.rows.push(self.late_key, old_value);
        state.write_unversioned_row(self.late_key, Some(value));
    }

    /// Counts a first submission against its sender's limit.
    pub fn count_late_request(&self, state: &mut State, retention_ms: u64) -> Result<(), Refusal> {
        let period_end_ms =
            self.key.id.timestamp_ms().checked_next_multiple_of(retention_ms).unwrap_or(u64::MAX);
        let key = RowKey::for_late_count(self.late_key.get_partition(), period_end_ms, self.key.account);
        let count: u32 = state.rows.get_uncached(key).map_or(0, |value| decode_row(&value));
        if count >= MAX_LATE_REQUESTS_PER_ACCOUNT {
            return Err(Refusal::RecordUnavailable);
        }
        if count == 0 {
            state.add_late_size(self.bucket, period_end_ms, key.as_bytes().len() + size_of::<u32>());
        }
        state.write_unversioned_row(key, Some(encode(&(count + 1))));
        Ok(())
    }

    /// Returns the range whose volume must be read, or `None` if the record is known without that or is not sealed yet.
    pub fn find_missing_range(&self, state: &State) -> Option<SealedRange> {
        self.get(state, state.witnesses.find_fetched_record(self.bucket, self.key)).err()?;
        let partition = self.late_key.get_partition();
        let [start, end] = [self.key.id.timestamp_ms(), u64::MAX]
            .map(|time_ms| RowKey::for_sealed_range(partition, time_ms));
        let mut range = None;
        state.rows.scan(start, end, |_, value| {
            range = Some(decode_row(value));
            false
        });
        // The range of a residue may arrive after later ones.
        range.filter(|range: &SealedRange| range.start_ms <= self.key.id.timestamp_ms())
    }

    pub(crate) fn get_range_key(&self, witness: &RecordWitness) -> Option<RowKey> {
        Some(RowKey::for_sealed_range(self.late_key.get_partition(), witness.end_ms.checked_sub(1)?))
    }

    /// Returns the sealed record, or its absence, that `witness` proves. Returns `None` if it proves neither.
    pub fn verify_witness(&self, state: &State, witness: &RecordWitness) -> Option<Option<Record>> {
        let range: SealedRange = decode_row(&state.rows.get_uncached(self.get_range_key(witness)?)?);
        let key = VolumeKey::new(self.bucket, self.key);
        if !(range.start_ms..range.end_ms).contains(&self.key.id.timestamp_ms())
            || !witness.proof.verify(&range.root, key)
        {
            return None;
        }
        let row = witness.proof.iter_from(key).next()?.iter_rows().find(|(row_key, _)| *row_key == key);
        Some(row.map(|(_, value)| decode_record(self.key, value)))
    }
}
