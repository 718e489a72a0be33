//! An external merge sort across machines. Each thread sorts a buffer of records, and sends each partition's range of
//! it, a run, to the machine that owns the partition. A reader merges the runs of one partition.

mod chunk;
mod reader;
mod store;

use std::io;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Mutex;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{encode, encode_into};

use self::chunk::ChunkEncoder;
pub use self::reader::PartitionReader;
use self::store::{Run, RunStore};
use crate::CheckResources;
use crate::frames::create_data_error;
use crate::mesh::{Mesh, Outbox};
use crate::workers::lock;

/// A sort key has this many bits. Two of 216 million hashes of this size are equal once in 50 million checks.
pub const KEY_BITS: u32 = 80;
/// The highest bits of a key are its prefix, which decides its partition.
pub const PREFIX_BITS: u32 = 12;
const PARTITIONS_PER_MACHINE: usize = 256;
const MAX_BUFFER_BYTES: u64 = 64 << 20;

pub type SortKey = u128;

/// Returns the highest bits of `hash`.
pub fn create_hash_key(hash: u128) -> SortKey {
    hash >> (128 - KEY_BITS)
}

pub struct Sorter<T> {
    /// The first byte of its messages.
    pub id: u8,
    partition_count: usize,
    machine_count: usize,
    buffer_bytes: usize,
    /// Indexed by partition.
    runs: Mutex<Vec<Vec<Run>>>,
    store: RunStore,
    record_type: PhantomData<fn(T) -> T>,
}

/// Collects one thread's records. They are lost unless it is finished.
pub struct SortWriter<'a, T> {
    sorter: &'a Sorter<T>,
    outbox: &'a Outbox<'a>,
    records: Vec<(SortKey, Range<u32>)>,
    bytes: Vec<u8>,
    /// The first failure to send a run.
    error: Option<io::Error>,
}

impl<T: BorshSerialize + BorshDeserialize> Sorter<T> {
    /// Its stored runs may take an eighth of `resources.memory_bytes`, and its writers a quarter.
    pub fn new(id: u8, mesh: &Mesh, resources: &CheckResources) -> Self {
        let (machine_count, thread_count) = (mesh.count_machines(), resources.thread_count.get());
        let partition_count = match (machine_count, thread_count) {
            (1, 1) => 1,
            _ => (machine_count * PARTITIONS_PER_MACHINE).min(1 << PREFIX_BITS),
        };
        Self {
            id,
            partition_count,
            machine_count,
            buffer_bytes: (resources.memory_bytes / 4 / thread_count as u64).min(MAX_BUFFER_BYTES) as usize,
            runs: Mutex::new((0..partition_count).map(|_| Vec::new()).collect()),
            store: RunStore::new(resources.memory_bytes / 8, resources.spill_directory.clone()),
            record_type: PhantomData,
        }
    }

    pub fn create_writer<'a>(&'a self, outbox: &'a Outbox<'a>) -> SortWriter<'a, T> {
        SortWriter { sorter: self, outbox, records: Vec::new(), bytes: Vec::new(), error: None }
    }

    pub fn get_partition(&self, key: SortKey) -> usize {
        ((key >> (KEY_BITS - PREFIX_BITS)) as usize * self.partition_count) >> PREFIX_BITS
    }

    fn get_machine(&self, partition: usize) -> usize {
        partition % self.machine_count
    }

    /// Stores a run that a writer has sent.
    pub fn receive_run(&self, message: &[u8]) -> io::Result<()> {
        let mut bytes = message;
        let (_, partition, chunk_sizes) = <(u8, usize, Vec<u32>)>::deserialize(&mut bytes)?;
        let size: usize = chunk_sizes.iter().map(|size| *size as usize).sum();
        if partition >= self.partition_count || size != bytes.len() {
            return Err(create_data_error(format!("a run of partition {partition} is malformed")));
        }
        let run = self.store.store_run(chunk_sizes, bytes)?;
        lock(&self.runs)[partition].push(run);
        Ok(())
    }

    /// Returns the partitions of this machine, largest first, so that no thread starts a long one last.
    pub fn list_partitions(&self, mesh: &Mesh) -> Vec<usize> {
        let mut partitions: Vec<_> = (0..self.partition_count)
            .filter(|partition| self.get_machine(*partition) == mesh.get_index())
            .collect();
        let runs = lock(&self.runs);
        partitions.sort_by_cached_key(|partition| {
            std::cmp::Reverse(runs[*partition].iter().map(Run::get_size).sum::<u64>())
        });
        partitions
    }

    /// Removes the records of `partition`. Those with equal keys come in any order.
    pub fn take_partition(&self, partition: usize) -> io::Result<PartitionReader<'_, T>> {
        let runs = std::mem::take(&mut lock(&self.runs)[partition]);
        PartitionReader::new(&self.store, runs)
    }
}

impl<T: BorshSerialize + BorshDeserialize> SortWriter<'_, T> {
    pub fn push(&mut self, key: SortKey, record: &T) {
        let start = self.bytes.len() as u32;
        encode_into(record, &mut self.bytes);
        self.records.push((key, start..self.bytes.len() as u32));
        if self.bytes.len() + size_of_val(self.records.as_slice()) >= self.sorter.buffer_bytes {
            self.flush();
        }
    }

    /// Fails if any earlier `push` could not send its run.
    pub fn require_healthy(&mut self) -> io::Result<()> {
        self.error.take().map_or(Ok(()), Err)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.flush();
        self.require_healthy()
    }

    fn flush(&mut self) {
        self.records.sort_unstable_by_key(|(key, _)| *key);
        let sorter = self.sorter;
        let mut runs = self.records.chunk_by(|a, b| sorter.get_partition(a.0) == sorter.get_partition(b.0));
        if self.error.is_none() {
            self.error = runs.try_for_each(|run| self.send_run(run)).err();
        }
        self.records.clear();
        self.bytes.clear();
    }

    fn send_run(&self, records: &[(SortKey, Range<u32>)]) -> io::Result<()> {
        let mut encoder = ChunkEncoder::default();
        for (key, range) in records {
            encoder.push(*key, &self.bytes[range.start as usize..range.end as usize]);
        }
        let (chunk_sizes, bytes) = encoder.finish();
        let partition = self.sorter.get_partition(records[0].0);
        let message = [encode(&(self.sorter.id, partition, chunk_sizes)), bytes].concat();
        self.outbox.send(self.sorter.get_machine(partition), message)
    }
}
