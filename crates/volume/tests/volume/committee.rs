use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_storage::memory::MemoryDisk;
use mojave_types::storage::{ChangeSet, ChangeVisitor, FIRST_EXPIRING_TABLE, Partition};
use mojave_types::volume::{RecordWitness, SealSource, SealTask, SealedRange, Volume, VolumeKey};
use mojave_types::*;
use mojave_volume::{Message, Output, VolumeService};

pub const BUCKETS: [BucketId; 2] = [BucketId(2), BucketId(4)];
/// Each bucket has one record per millisecond up to 40,000, and these are sealed.
const SEALED_TIMES_MS: std::ops::Range<u64> = 1000..31_000;
pub const SECOND: Micros = 1_000_000;

pub fn create_key(time_ms: u64) -> RequestKey {
    RequestKey { account: AccountId([9; 16]), id: RequestId::new(time_ms, 0) }
}

struct Records;

impl ChangeSet for Records {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        for (bucket, key) in
            BUCKETS.iter().flat_map(|bucket| (0..40_000).map(|time| (*bucket, create_key(time))))
        {
            let prefix = Partition::for_genesis(bucket).prefix();
            visit(
                &[&prefix[..], &[FIRST_EXPIRING_TABLE], &key.id.0, &key.account.0].concat(),
                Some(&key.id.0),
            );
        }
    }
}

/// Two shards of four. Validator `index` is member `index % 4` of shard `index / 4`, and shard 0 has sealed a volume.
pub struct Cluster {
    pub network: Network,
    pub disks: Vec<MemoryDisk>,
    pub services: Vec<VolumeService>,
    pub flushed_height: Height,
    pub now: Micros,
    pub delay: Micros,
    /// This validator alters every page that it sends.
    liar_index: Option<usize>,
    /// This validator sends nothing.
    pub silent_index: Option<usize>,
    pub message_count: usize,
    messages: BTreeMap<Micros, Vec<(usize, usize, Message)>>,
    pub sealed_roots: Vec<Digest>,
    pub lookup_results: Vec<Option<RecordWitness>>,
}

pub fn get_id(index: usize) -> ValidatorId {
    ValidatorId { shard: ShardId(index as u16 / 4), index: ValidatorIndex(index as u8 % 4) }
}

fn open_service(network: &Network, index: usize, disk: &MemoryDisk) -> VolumeService {
    VolumeService::open(network, get_id(index), disk.open().store, disk.open().volumes)
}

pub fn create_task(start_ms: u64) -> SealTask {
    let sources =
        BUCKETS.map(|bucket| SealSource { bucket, partition: Partition::for_genesis(bucket), start_ms });
    SealTask { height: Height(5), end_ms: SEALED_TIMES_MS.end, sources: sources.into() }
}

impl Cluster {
    pub fn start() -> Self {
        let network = Network::new(testing::build_genesis(2, 4)).unwrap();
        let disks = vec![MemoryDisk::new(vec![Box::new(Records)]); 8];
        let services =
            disks.iter().enumerate().map(|(index, disk)| open_service(&network, index, disk)).collect();
        let (messages, sealed_roots, lookup_results) = Default::default();
        let (now, delay, liar_index) = (0, 25_000, None);
        let mut cluster = Self {
            network,
            disks,
            services,
            flushed_height: Height(5),
            now,
            delay,
            liar_index,
            silent_index: None,
            message_count: 0,
            messages,
            sealed_roots,
            lookup_results,
        };
        let task = Arc::new(create_task(SEALED_TIMES_MS.start));
        cluster.services[..4].iter_mut().for_each(|service| service.set_tasks(Some(&task), &Arc::default()));
        cluster.run_for(15 * SECOND);
        assert_eq!(cluster.sealed_roots, [cluster.sealed_roots[0]; 4]);
        (0..4).for_each(|index| cluster.list_volume(index));
        cluster
    }

    pub fn list_volume(&mut self, index: usize) {
        let volume = Volume { height: Height(5), end_ms: SEALED_TIMES_MS.end, root: self.sealed_roots[0] };
        self.services[index].set_tasks(None, &Arc::new(vec![volume]));
    }

    pub fn wipe_disk(&mut self, index: usize) {
        self.disks[index].wipe();
        self.restart_service(index);
    }

    /// Replaces the volume's file behind the service, or deletes it.
    pub fn write_file(&self, index: usize, bytes: Option<&[u8]>) {
        let (store, root) = (self.disks[index].open().volumes, self.sealed_roots[0]);
        let Some(bytes) = bytes else { return store.delete_volume(&root) };
        let mut file = store.create_file();
        file.append(bytes);
        file.commit(&root);
    }

    pub fn restart_service(&mut self, index: usize) {
        self.services[index] = open_service(&self.network, index, &self.disks[index]);
        self.list_volume(index);
    }

    pub fn read_file(&self, index: usize) -> Option<Vec<u8>> {
        let (store, root) = (self.disks[index].open().volumes, self.sealed_roots[0]);
        store.read_range(&root, 0, store.get_size_bytes(&root)? as usize)
    }

    pub fn run_for(&mut self, duration: Micros) {
        for now in (self.now..self.now + duration).step_by(5000) {
            for (from, to, message) in self.messages.remove(&now).unwrap_or_default() {
                self.services[to].handle_message(get_id(from), message, now);
            }
            for (index, service) in self.services.iter_mut().enumerate() {
                service.poll(self.flushed_height, true, now);
                for output in service.take_outputs() {
                    match output {
                        Output::Run(job) | Output::ReadArchive(job) => service.handle_completion(job(), now),
                        Output::Sealed { root, .. } => self.sealed_roots.push(root),
                        Output::LookedUp { witness, .. } => self.lookup_results.push(witness),
                        Output::Send { .. } if self.silent_index == Some(index) => {}
                        Output::Send { to, mut message } => {
                            self.message_count += 1;
                            if let Message::Pages { proof: Some(proof), .. } = &mut message {
                                proof.pages[0][80] ^= u8::from(self.liar_index == Some(index));
                            }
                            let to = 4 * to.shard.index() + to.index.index();
                            self.messages.entry(now + self.delay).or_default().push((index, to, message));
                        }
                    }
                }
            }
        }
        self.now += duration;
    }

    /// Returns, per result of the look-up, whether it had the record.
    pub fn look_up(&mut self, index: usize, time_ms: u64, duration: Micros) -> Vec<Option<bool>> {
        let (key, root) = (create_key(time_ms), self.sealed_roots[0]);
        let range = SealedRange { start_ms: 0, end_ms: SEALED_TIMES_MS.end, shard: ShardId(0), root };
        self.services[index].look_up(BUCKETS[1], key, range, self.now);
        self.run_for(duration);
        let volume_key = VolumeKey::new(BUCKETS[1], key);
        let has_record = |witness: RecordWitness| {
            assert!(witness.proof.verify(&root, volume_key));
            witness
                .proof
                .iter_from(volume_key)
                .flat_map(|page| page.iter_rows())
                .any(|row| row == (volume_key, &key.id.0[..]))
        };
        self.lookup_results.drain(..).map(|witness| witness.map(has_record)).collect()
    }
}

#[test]
fn volume_has_exactly_the_records_of_its_range_and_another_shard_reads_them_despite_a_liar() {
    let mut cluster = Cluster::start();
    cluster.liar_index = Some(2);
    for index in [0, 4] {
        let results =
            [999, 1000, 13_000, 30_999, 31_000].map(|time_ms| cluster.look_up(index, time_ms, 150_000));
        assert_eq!(results, [false, true, true, true, false].map(|has_record| [Some(has_record)]));
    }
}

#[test]
fn volume_survives_the_replacement_of_every_disk_in_turn() {
    let mut cluster = Cluster::start();
    let expected = cluster.read_file(0);
    assert!(expected.as_ref().unwrap().len() > 3_000_000);
    for index in 0..4 {
        cluster.liar_index = Some((index + 1) % 4);
        cluster.wipe_disk(index);
        cluster.run_for(100_000);
        assert_eq!(cluster.services[index].count_missing_volumes(), 1);
        cluster.run_for(3 * SECOND);
        assert!(cluster.services[index].count_missing_volumes() == 0 && cluster.read_file(index) == expected);
    }
    assert!(cluster.services.iter().all(|service| service.next_deadline().is_none()));
}

#[test]
fn look_up_and_repair_succeed_when_every_reply_outlasts_its_timeout() {
    let mut cluster = Cluster::start();
    cluster.delay = 60 * SECOND;
    cluster.wipe_disk(1);
    assert_eq!(cluster.look_up(5, 2000, 900 * SECOND), [None, Some(true)]);
    assert!(cluster.read_file(1) == cluster.read_file(0));
}

#[test]
fn damaged_volume_is_read_from_peers_and_repaired() {
    let mut cluster = Cluster::start();
    cluster.write_file(0, Some(&cluster.read_file(0).unwrap()[1..]));
    assert_eq!(cluster.look_up(0, 2000, 2 * SECOND), [Some(true)]);
    assert!(cluster.read_file(0) == cluster.read_file(1));
}

#[test]
fn archived_volume_is_kept_and_repaired() {
    let mut cluster = Cluster::start();
    let expected = cluster.read_file(0);
    cluster.wipe_disk(1);
    let root = cluster.sealed_roots[0];
    cluster.services[..4].iter_mut().for_each(|service| service.set_archived(root));
    cluster.run_for(3 * SECOND);
    assert!((0..4).all(|index| cluster.read_file(index) == expected));
}

#[test]
fn volume_is_deleted_only_when_a_current_state_no_longer_lists_it() {
    let mut cluster = Cluster::start();
    cluster.services[0] = open_service(&cluster.network, 0, &cluster.disks[0]);
    cluster.services[0].poll(Height(0), false, cluster.now);
    for output in cluster.services[0].take_outputs() {
        let Output::Run(job) = output else { panic!("expected only jobs") };
        cluster.services[0].handle_completion(job(), cluster.now);
    }
    assert!(cluster.read_file(0).is_some());
    cluster.run_for(SECOND);
    assert_eq!([0, 1].map(|index| cluster.read_file(index).is_some()), [false, true]);
}

#[test]
fn attestation_is_repeated_once_per_snapshot_until_the_seal_ends() {
    let mut cluster = Cluster::start();
    let task = Arc::new(SealTask { height: Height(6), end_ms: 35_000, sources: Vec::new() });
    cluster.services[0].set_tasks(Some(&task), &Arc::default());
    let count_attestations = |cluster: &mut Cluster, flushed_height| {
        cluster.sealed_roots.clear();
        cluster.flushed_height = Height(flushed_height);
        cluster.run_for(SECOND);
        cluster.sealed_roots.len()
    };
    // The jump to 900 is a state sync, which may drop the proposal with the first attestation.
    assert_eq!([5, 6, 6, 900, 900].map(|height| count_attestations(&mut cluster, height)), [0, 1, 0, 1, 0]);
    cluster.services[0].set_tasks(None, &Arc::default());
    assert_eq!(count_attestations(&mut cluster, 901), 0);
}
