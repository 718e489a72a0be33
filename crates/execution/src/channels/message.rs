//! The contents of a segment: the sender's epoch, then messages, each after its length as four bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_control::LoadReport;
use mojave_state::BucketSummary;
use mojave_types::{
    AccountId, BucketMove, Epoch, ManifestId, MoveId, Receipt, ValidatorSet, decode, encode_into,
};

const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Receipt(Receipt),
    /// The first message of each epoch on every channel: the change to the ownership map.
    Epoch {
        moves: Vec<(MoveId, BucketMove)>,
    },
    /// From the control shard to the source.
    Prepare {
        id: MoveId,
        route: BucketMove,
    },
    /// From the control shard to the source and the destination.
    Abort {
        id: MoveId,
        route: BucketMove,
    },
    /// From the source to the destination.
    Manifest {
        id: MoveId,
        route: BucketMove,
        manifest: ManifestId,
        /// The validators that attested to it.
        exporters: ValidatorSet,
    },
    /// From the destination to the source.
    Ready {
        id: MoveId,
    },
    /// From the source to the destination: a changed row, without the partition in its key. `None` deletes it.
    Delta {
        id: MoveId,
        suffix: Vec<u8>,
        value: Option<Vec<u8>>,
    },
    /// From the source to the control shard.
    CaughtUp {
        id: MoveId,
    },
    /// From the source to the destination, after the last delta.
    Handoff {
        id: MoveId,
        summary: BucketSummary,
    },
    /// From the destination to the source and the control shard.
    Activated {
        id: MoveId,
    },
    /// To the control shard.
    Load(LoadReport),
    /// From the source to the control shard, which aborts the move.
    ExportLost {
        id: MoveId,
    },
}

impl Message {
    /// Returns the account that executing the message reads, if there is one.
    #[inline]
    pub fn get_addressee(&self) -> Option<AccountId> {
        if let Self::Receipt(receipt) = self { Some(receipt.account) } else { None }
    }
}

/// Appends `message` to `segment`, which it starts if that is empty. Returns the offset of the message.
#[inline]
pub fn append_message(segment: &mut Vec<u8>, epoch: Epoch, message: &Message) -> usize {
    if segment.is_empty() {
        segment.extend_from_slice(&epoch.0.to_le_bytes());
    }
    let offset = segment.len();
    segment.extend_from_slice(&[0; LENGTH_BYTES]);
    encode_into(message, segment);
    let length = (segment.len() - offset - LENGTH_BYTES) as u32;
    segment[offset..offset + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    offset
}

/// Returns the epoch of `segment` and its messages. It skips what does not decode, so nothing blocks a channel.
pub fn parse_segment(segment: &[u8]) -> (Epoch, impl Iterator<Item = Message>) {
    let (epoch, mut remainder) = segment.split_first_chunk().unwrap_or((&[0; size_of::<Epoch>()], &[]));
    let frames = std::iter::from_fn(move || {
        let (length, tail) = remainder.split_first_chunk()?;
        let frame;
        (frame, remainder) = tail.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(frame)
    });
    (Epoch(u64::from_le_bytes(*epoch)), frames.filter_map(|frame| decode(frame).ok()))
}
