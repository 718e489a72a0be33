//! The records of the write-ahead log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::storage::{Job, Log, LogPosition};
use mojave_types::{PreparedCertificate, Round, encode};

use crate::batch::Batch;
use crate::fence::SigningState;
use crate::position::Position;
use crate::vertex::{Proposal, VertexId, VertexRef, Votes};

/// The tag and the digest of `Record::Batch`.
pub(crate) const BATCH_HEADER_BYTES: usize = 1 + size_of::<Digest>();

/// Every signature in the log has been verified.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// The bytes of the batch follow the encoded record.
    Batch(Digest),
    /// A proposal from the network. After a lost disk that may be one of this validator.
    Proposal(Arc<Proposal>),
    OwnProposal(Arc<Proposal>),
    Votes(Arc<Votes>),
    OwnVotes(Arc<Votes>),
    /// A fetched certificate.
    Certificate(VertexRef, Vec<Arc<Votes>>),
    Certified(Vec<VertexRef>),
    Decision(Box<Decision>),
    Signing(SigningState),
    /// Consensus only stores it.
    Prepared(Box<PreparedCertificate>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DecisionKind {
    /// A block that becomes a `Commit`.
    Commit,
    /// A block without payload, which only moves the position.
    Empty,
    Jump,
}

/// A closed block, or a jump to a position that came from a snapshot.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Decision {
    pub position: Position,
    pub kind: DecisionKind,
    /// `position.round` of the previous commit or jump.
    pub previous_round: Round,
    pub leader_round: Round,
    pub timestamp_ms: u64,
    pub batches: Vec<(VertexId, Digest)>,
    /// The first log position that concerns a round at or above `position.floor`.
    pub replay_from: u64,
    /// Repeated in each decision, so that it survives the deletion of older records.
    pub signing: SigningState,
}

impl Record {
    pub fn append_to(&self, log: &mut dyn Log) -> LogPosition {
        log.append(&[&encode(self)])
    }

    /// Decodes the start of `bytes`, which have passed the log's checksum.
    pub fn decode(mut bytes: &[u8]) -> Self {
        match Self::deserialize(&mut bytes).expect("the log holds only records of this format version") {
            Self::Certified(references) if references.is_empty() && !bytes.is_empty() => Self::decode(bytes),
            record => record,
        }
    }

    pub fn read(log: &dyn Log, position: LogPosition) -> Option<Self> {
        log.read(position).map(|bytes| Self::decode(&bytes))
    }
}

/// Appends `certificate`. It follows the decision on its block, so the log retains it until a later snapshot.
///
/// Older releases cannot decode `Record::Prepared`. It is the suffix of an empty `Record::Certified`, which they ignore.
pub fn log_prepared_certificate(certificate: PreparedCertificate, log: &mut dyn Log) {
    log.append(&[&encode(&Record::Certified(Vec::new())), &encode(&Record::Prepared(Box::new(certificate)))]);
}

pub(crate) fn append_batch(log: &mut dyn Log, batch: &Batch) -> LogPosition {
    log.append(&[&encode(&Record::Batch(batch.digest())), batch.bytes()])
}

pub(crate) fn read_batch(log: &dyn Log, position: LogPosition, digest: Digest) -> Option<Batch> {
    decode_batch(log.read(position)?, digest)
}

/// Like `read_batch`, but for another thread.
pub(crate) fn prepare_batch_read(log: &dyn Log, position: LogPosition, digest: Digest) -> Job<Option<Batch>> {
    let read_record = log.prepare_read(position);
    Box::new(move || decode_batch(read_record()?, digest))
}

fn decode_batch(mut bytes: Vec<u8>, digest: Digest) -> Option<Batch> {
    let header = encode(&Record::Batch(digest));
    bytes.starts_with(&header).then(|| {
        bytes.drain(..header.len());
        Batch::from_parts(digest, bytes)
    })
}

#[cfg(test)]
mod tests {
    use mojave_fixtures::{assert_fixture, generate_samples, list_fixture_paths};

    #[test]
    fn log_record_format_is_pinned() {
        assert_fixture("log-record", generate_samples::<super::Record>());
    }

    #[test]
    fn records_of_every_release_encode_to_the_same_bytes() {
        for path in list_fixture_paths("log-record.txt") {
            for line in std::fs::read_to_string(path).unwrap().lines().skip(1).step_by(2) {
                let bytes = hex::decode(line).unwrap();
                assert_eq!(mojave_types::encode(&super::Record::decode(&bytes)), bytes);
            }
        }
    }
}
