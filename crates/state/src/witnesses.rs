//! What verified witnesses have proved of sealed records.

use std::collections::{BTreeMap, VecDeque};

use mojave_types::volume::RecordWitness;
use mojave_types::{BucketId, Record, RequestKey};

/// About 12 MB.
const MAX_FETCHED_WITNESSES: usize = 4096;

#[derive(Default)]
pub struct Witnesses {
    /// Those ordered in the commit being executed. Only these may affect a block.
    pub ordered: BTreeMap<(BucketId, RequestKey), Option<Record>>,
    /// Those that this validator has fetched, to answer reads and to propose them.
    fetched: BTreeMap<(BucketId, RequestKey), (RecordWitness, Option<Record>)>,
    fetch_order: VecDeque<(BucketId, RequestKey)>,
}

impl Witnesses {
    pub fn insert_fetched(&mut self, witness: RecordWitness, record: Option<Record>) {
        let key = (witness.bucket, witness.key);
        if self.fetched.insert(key, (witness, record)).is_none() {
            self.fetch_order.push_back(key);
        }
        if self.fetch_order.len() > MAX_FETCHED_WITNESSES
            && let Some(oldest) = self.fetch_order.pop_front()
        {
            self.fetched.remove(&oldest);
        }
    }

    pub fn find_fetched(&self, bucket: BucketId, key: RequestKey) -> Option<&RecordWitness> {
        self.fetched.get(&(bucket, key)).map(|(witness, _)| witness)
    }

    pub fn find_fetched_record(&self, bucket: BucketId, key: RequestKey) -> Option<&Option<Record>> {
        self.fetched.get(&(bucket, key)).map(|(_, record)| record)
    }
}
