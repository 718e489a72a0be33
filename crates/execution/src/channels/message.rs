//! The contents of a segment: the sender's epoch, then messages, each after its length as four bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_control::{InflowReport, LoadReport, UpcomingSale};
use mojave_state::{BucketSummary, SealBounds};
use mojave_types::volume::SealedRange;
use mojave_types::{
    AccountId, BucketId, BucketMove, DemandReport, Draw, Epoch, EventId, ManifestId, MoveId, OrderRate,
    ProtocolVersion, Receipt, ReceiptBody, Record, RequestKey, SystemConfig, ValidatorSet, Value, decode,
    encode_into,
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
        /// The f+1 validators to ask first.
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
    /// Replaces `Epoch` for an epoch that changes the configuration.
    ConfiguredEpoch {
        moves: Vec<(MoveId, BucketMove)>,
        config: SystemConfig,
    },
    /// To the control shard: the highest version that each validator of the sender supports.
    SupportedVersions(Vec<ProtocolVersion>),
    /// From the shard that executed `CancelEvent` to every other.
    EventCancelled(EventId),
    /// The answer to each `EventCancelled`.
    CancellationConfirmed,
    /// From the source to the destination, right before `Handoff`, unless nothing of the bucket is frozen.
    SealBounds {
        id: MoveId,
        bounds: SealBounds,
    },
    /// From a former owner of `bucket` to the current one: the records that a move left behind are sealed.
    SealedRange {
        bucket: BucketId,
        range: SealedRange,
    },
    /// To the control shard.
    UpcomingSale(UpcomingSale),
    /// Replaces `Receipt` if `Request::infer_from_receipt` gives its request, and thus its digest.
    FirstReceipt {
        key: RequestKey,
        expires_at_ms: Option<u64>,
        account: AccountId,
        body: ReceiptBody,
    },
    /// From the destination to the control shard, beside `Ready`.
    Staged {
        id: MoveId,
    },
    /// To the owner of the sender's bucket: the final record that the counterparty's bucket could not keep.
    Outcome {
        key: RequestKey,
        record: Record,
    },
    /// From the destination to every other shard: the messages parked for `bucket` are over the backlog limit.
    MoveCongested {
        id: MoveId,
        bucket: BucketId,
    },
    /// It follows each `MoveCongested`, at the handoff.
    MoveDecongested {
        id: MoveId,
    },
    /// From the source to every other shard: whether the channel with the deltas of `bucket` is over the backlog limit.
    DeltaCongestion {
        id: MoveId,
        bucket: BucketId,
        is_congested: bool,
    },
    /// From the source to the control shard, which aborts the move: the destination's ledger time is ahead of the source's.
    DestinationAhead {
        id: MoveId,
    },
    /// From the source to the destination: requests a `TimeSample`.
    TimeProbe {
        id: MoveId,
        /// The highest ledger time that the source has seen of the destination.
        destination_time_ms: u64,
    },
    /// From the destination to the source, right before `Ready` and in answer to each `TimeProbe`.
    TimeSample {
        id: MoveId,
        /// It is false if a bundle of the source proves that the destination is not ahead.
        may_lead: bool,
        /// The `destination_time_ms` of the probe that it answers.
        probed_time_ms: Option<u64>,
    },
    /// To the control shard, right after `Load`, if validators have reported any.
    Demand(DemandReport),
    /// From the shard of the event's issuer to every other.
    OrderRate(OrderRate),
    /// Replaces `Epoch` for the epoch of a proposal, which has no moves.
    ProposalEpoch(Box<mojave_types::SignedProposal>),
    /// To every other shard: from the issuer's with each schedule, and from the control shard with the seed.
    Draw(Box<Draw>),
    /// To an added shard, in place of the marker of the epoch that adds it.
    Introduction(Box<crate::executor::Introduction>),
    /// They follow `Introduction`, and need no confirmation.
    KnownCancellations(Vec<EventId>),
    IntroductionEnd,
    /// From a drained shard to every other.
    DrainProbe,
    DrainReply,
    /// To the control shard, once nothing depends on the sender.
    Drained(Box<mojave_types::Retirement>),
    /// Replaces `Epoch` for the epoch in which a shard retires.
    RetirementEpoch(Box<mojave_types::Retirement>),
    /// To the control shard, from each commit that has sent far more receipts to some shards than to the others.
    Inflow(InflowReport),
    /// From the source to the destination, before the `Handoff` of the buyer's bucket.
    CartTimeout {
        remaining_ms: u64,
        receipt: Box<Receipt>,
    },
    /// To the owner of the buyer's bucket: `seller` has applied a `LegReturn`.
    ReturnApplied {
        buyer: AccountId,
        seller: AccountId,
    },
    /// They replace an `Introduction` that may not fit in a segment, and have its encoding.
    IntroductionPart {
        bytes: Vec<u8>,
        is_last: bool,
    },
}

impl Message {
    /// Returns what the message adds to its sender's `Totals::sent`.
    pub fn get_value(&self) -> Value {
        if let Self::Receipt(Receipt { body, .. }) | Self::FirstReceipt { body, .. } = self {
            body.get_value()
        } else if let Self::Handoff { summary, .. } = self {
            summary.held
        } else {
            Value::default()
        }
    }

    /// Returns the request and the addressee of a receipt.
    #[inline]
    pub fn get_hop(&self) -> Option<(RequestKey, AccountId)> {
        if let Self::Receipt(Receipt { key, account, .. }) | Self::FirstReceipt { key, account, .. } = self {
            Some((*key, *account))
        } else {
            None
        }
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

/// The messages of a segment that decode.
pub struct Messages<'a> {
    remainder: &'a [u8],
    has_skipped: bool,
}

impl Messages<'_> {
    /// Returns whether the whole segment has been decoded.
    pub fn is_fully_decoded(&self) -> bool {
        self.remainder.is_empty() && !self.has_skipped
    }
}

impl Iterator for Messages<'_> {
    type Item = Message;

    #[inline]
    fn next(&mut self) -> Option<Message> {
        loop {
            let (length, tail) = self.remainder.split_first_chunk()?;
            let frame;
            (frame, self.remainder) = tail.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            match decode(frame) {
                Ok(message) => return Some(message),
                Err(_) => self.has_skipped = true,
            }
        }
    }
}

/// Returns the epoch of `segment` and its messages.
pub fn parse_segment(segment: &[u8]) -> (Epoch, Messages<'_>) {
    let (epoch, remainder) = segment.split_first_chunk().unwrap_or((&[0; size_of::<Epoch>()], &[]));
    (Epoch(u64::from_le_bytes(*epoch)), Messages { remainder, has_skipped: false })
}
