//! A validator's access to sealed records between commits. Nothing here changes the replicated state.

use std::sync::Arc;

use mojave_state::{FrozenRecord, State};
use mojave_types::volume::{RecordWitness, SealTask, SealedRange, Volume};
use mojave_types::{BucketId, Item, RequestKey};

use crate::hops::RecordKeeper;

pub struct SealedLookup<'a> {
    pub(crate) state: &'a State,
    pub(crate) records: RecordKeeper,
}

impl<'a> SealedLookup<'a> {
    pub fn get_pending_seal(&self) -> Option<&'a Arc<SealTask>> {
        self.state.seals.get_task()
    }

    /// Returns whether the new owner of a bucket refuses ids until this shard has sealed them.
    pub fn has_unsealed_residue(&self) -> bool {
        self.state.seals.has_unsealed_residue()
    }

    /// Returns the volumes that the validators of this shard must keep.
    pub fn get_volumes(&self) -> &'a Arc<Vec<Volume>> {
        self.state.seals.get_volumes()
    }

    /// Returns whether `bucket` is active and has sealed the id of `key`. It reads no rows.
    #[inline]
    pub fn is_sealed(&self, bucket: BucketId, key: RequestKey) -> bool {
        self.find_sealed(bucket, key).is_some()
    }

    /// Returns whether the id is sealed, and no witness of it was fetched.
    #[inline]
    pub fn lacks_witness(&self, bucket: BucketId, key: RequestKey) -> bool {
        self.is_sealed(bucket, key) && self.state.witnesses.find_fetched(bucket, key).is_none()
    }

    /// Returns the range from which a witness must be fetched before the record of `key` is known. It scans the store.
    pub fn find_missing_range(&self, bucket: BucketId, key: RequestKey) -> Option<SealedRange> {
        self.find_sealed(bucket, key)?.find_missing_range(self.state)
    }

    /// Returns the id time from which no item needs a witness.
    pub fn get_frozen_before_ms(&self) -> u64 {
        self.state.seals.get_frozen_before_ms()
    }

    /// Returns the fetched witness that must precede `item` in its batch, if there is one.
    #[inline]
    pub fn find_witness(&self, item: &Item) -> Option<&'a RecordWitness> {
        let (key, account) = item.find_record_subject()?;
        let may_be_frozen = self.state.seals.may_be_frozen(key.id.timestamp_ms());
        may_be_frozen.then(|| self.state.witnesses.find_fetched(account.bucket(), key))?
    }

    #[inline]
    fn find_sealed(&self, bucket: BucketId, key: RequestKey) -> Option<FrozenRecord> {
        self.records.find_sealed(self.state, bucket, key)
    }
}
