//! The recent commits by height, so that the archiver can read them from the log.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_consensus::{Batch, Commit};
use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_types::inputs::MAX_REPLY_COMMIT_COUNT;
use mojave_types::storage::Job;
use mojave_types::{Certificate, Height, MoveTask, ValidatorIndex, encode, hash_value};

/// About 2 kB each. After a longer outage, the archiver continues from a checkpoint.
const MAX_COMMIT_COUNT: usize = 16_384;
/// A reply takes no further commit from this size on.
const TARGET_REPLY_BYTES: usize = 4 << 20;
/// A larger commit fits in no reply, so the archiver continues from a checkpoint after it.
const MAX_COMMIT_BYTES: usize = 48 << 20;

/// Only execution shows that `commit` yields the block of `certificate`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ArchivedCommit {
    /// Of the block before its first one.
    pub previous_height: Height,
    pub commit: Commit,
    /// The manifests of the staged buckets that the state needs before or after it.
    pub bucket_roots: Vec<Digest>,
    /// Of its last block.
    pub certificate: Certificate,
}

fn hash_commit(heights: (Height, Height), commit_digest: Digest, bucket_roots: &[Digest]) -> Digest {
    hash_value("mojave/archived-commit:", &(heights, commit_digest, bucket_roots))
}

impl ArchivedCommit {
    pub fn get_height(&self) -> Height {
        self.certificate.header.height
    }

    /// Covers everything but the certificate, so it is equal on all correct validators.
    pub fn compute_digest(&self) -> Digest {
        hash_commit(
            (self.previous_height, self.get_height()),
            self.commit.compute_digest(),
            &self.bucket_roots,
        )
    }
}

/// Returns the manifest roots of the staged buckets that the next commit of `executor` needs.
pub fn list_required_roots(executor: &Executor) -> Vec<Digest> {
    let roots = executor.get_checkpoint_status(ValidatorIndex(0)).staged_roots;
    if roots.is_empty() {
        return Vec::new();
    }
    let find_root = |task| match task {
        MoveTask::Stage { id, is_required: true, .. } => *roots.get(&id)?,
        MoveTask::Stage { .. } | MoveTask::Export { .. } => None,
    };
    executor.list_move_tasks(ValidatorIndex(0)).into_iter().filter_map(find_root).collect()
}

struct IndexedCommit {
    previous_height: Height,
    digest: Digest,
    /// It has no batches.
    commit: Commit,
    batch_digests: Vec<(ValidatorIndex, Digest)>,
    bucket_roots: Vec<Digest>,
    certificate: Option<Certificate>,
}

#[derive(Default)]
pub(crate) struct CommitIndex {
    /// By the height of the last block.
    commits: BTreeMap<Height, IndexedCommit>,
    /// The last result of [`list_required_roots`].
    required_roots: Vec<Digest>,
}

impl CommitIndex {
    /// `executor` must have just executed the decided `commit`, after the block at `previous_height`.
    pub fn insert_commit(&mut self, previous_height: Height, commit: &Commit, executor: &Executor) {
        let mut bucket_roots = std::mem::replace(&mut self.required_roots, list_required_roots(executor));
        bucket_roots.extend(&self.required_roots);
        bucket_roots.sort_unstable();
        bucket_roots.dedup();
        let height = executor.get_height();
        if commit.batches.iter().map(|(_, batch)| batch.bytes().len()).sum::<usize>() > MAX_COMMIT_BYTES {
            return;
        }
        let indexed = IndexedCommit {
            previous_height,
            digest: hash_commit((previous_height, height), commit.compute_digest(), &bucket_roots),
            commit: Commit { batches: Vec::new(), position: commit.position.clone(), ..*commit },
            batch_digests: commit.batches.iter().map(|(author, batch)| (*author, batch.digest())).collect(),
            bucket_roots,
            certificate: None,
        };
        self.commits.insert(height, indexed);
        if self.commits.len() > MAX_COMMIT_COUNT {
            self.commits.pop_first();
        }
    }

    /// Continues from the snapshot on which `executor` was just opened.
    pub fn adopt_snapshot(&mut self, executor: &Executor) {
        self.required_roots = list_required_roots(executor);
    }

    pub fn observe_certificate(&mut self, certificate: &Certificate) {
        if let Some(indexed) = self.commits.get_mut(&certificate.header.height) {
            indexed.certificate = Some(certificate.clone());
        }
    }

    /// Iterates over the consecutive certified commits after the block at `height`.
    fn iter_commits(&self, mut height: Height) -> impl Iterator<Item = (&IndexedCommit, &Certificate)> {
        let commits = self.commits.range(height.saturating_add(1)..).take(MAX_REPLY_COMMIT_COUNT);
        commits.map_while(move |(last_height, indexed)| {
            let is_next = std::mem::replace(&mut height, *last_height) == indexed.previous_height;
            Some((indexed, indexed.certificate.as_ref().filter(|_| is_next)?))
        })
    }

    pub fn list_digests(&self, height: Height) -> Vec<Digest> {
        self.iter_commits(height).map(|(indexed, _)| indexed.digest).collect()
    }

    /// Returns the job that encodes the first commits after `height`. `prepare_batch_read` returns the size of a batch and
    /// its read, unless the log has released it.
    pub fn prepare_read(
        &self,
        height: Height,
        prepare_batch_read: impl Fn(&Digest) -> Option<(usize, Job<Option<Batch>>)>,
    ) -> Job<Vec<Vec<u8>>> {
        let (mut commits, mut reply_bytes) = (Vec::new(), 0);
        for (indexed, certificate) in self.iter_commits(height) {
            let prepare_read = |(author, digest): &(_, Digest)| Some((*author, prepare_batch_read(digest)?));
            let reads: Option<Vec<_>> = indexed.batch_digests.iter().map(prepare_read).collect();
            let Some(reads) = reads.filter(|_| reply_bytes < TARGET_REPLY_BYTES) else { break };
            reply_bytes += reads.iter().map(|(_, (size_bytes, _))| size_bytes).sum::<usize>();
            let archived = ArchivedCommit {
                previous_height: indexed.previous_height,
                commit: indexed.commit.clone(),
                bucket_roots: indexed.bucket_roots.clone(),
                certificate: certificate.clone(),
            };
            commits.push((archived, reads));
        }
        Box::new(move || {
            let encoded = commits.into_iter().map_while(|(mut archived, reads)| {
                let batches = reads.into_iter().map(|(author, (_, read))| Some((author, read()?)));
                archived.commit.batches = batches.collect::<Option<_>>()?;
                Some(encode(&archived))
            });
            encoded.collect()
        })
    }
}
