//! What a member does during one phase. The dimensions are drawn independently, so their combinations include attacks
//! that nobody has designed.

use mojave_consensus::{GC_DEPTH, MAX_BATCHES_PER_VERTEX};
use mojave_types::{CommitteeSize, Micros, ProtocolVersion, ValidatorId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::delivery::{Audience, DeliveryTactics};
use crate::behavior::Behavior;
use crate::coalition::Coalition;
use crate::sampling::{CounterRange, choose_one, draw_size};

/// The most items that a batch may have.
const MAX_ITEM_COUNT: usize = 4096;
const MAX_REPEAT_COUNT: usize = 32;
const MAX_BURST_MESSAGE_COUNT: usize = 32;

/// The rounds in which a member proposes.
#[derive(Clone, Copy, Debug)]
pub enum Schedule {
    /// In the first `active_count` of every `period` rounds.
    Periodic { active_count: u64, period: u64 },
    /// In all of the last `period` rounds at once.
    Retroactive { period: u64 },
    /// Without payload in the rounds of the others, and with payload after no correct validator has proposed for
    /// `step_count` steps.
    AfterIdle { step_count: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Links {
    AllCertified,
    /// The coalition's vertices, and as few others as possible.
    BareQuorum,
    /// Also as many weak links as are accepted.
    WithOlderRounds,
    /// Digests of vertices that do not exist, in a vertex `lead` rounds ahead of the committee.
    Invented {
        lead: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// The requests that clients have sent to this member.
    Submitted,
    /// Requests from the batches of other authors.
    Replayed,
    /// Valid signatures of a key that controls no account.
    UnknownSigner,
    OneInvalidSignature,
    InvalidSignatures,
    ProofsOfRecords,
    ProofsOfUnknownKeys,
    /// Valid bundles that were already executed.
    Bundles,
    /// False statements about moves, seals and supported versions.
    Attestations,
    Ticks,
    Undecodable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// New batches for each vertex.
    Fresh,
    /// The same batches in each vertex.
    Repeated,
    /// New batches that only 2f peers receive.
    BareQuorum,
    /// New batches that no vertex names.
    Unreferenced,
    /// Digests whose batches nobody receives.
    Withheld,
    /// New batches, followed by a digest whose batch nobody receives. Peers log those, and never vote.
    Incomplete,
    /// Each digest is that of a new batch, of an earlier one, or of none, in these proportions.
    Mixed { weights: [u8; 3] },
}

#[derive(Clone, Copy, Debug)]
pub struct Payload {
    pub content: Content,
    pub delivery: Delivery,
    pub batch_count: usize,
    pub item_count: usize,
    /// Whether the batches of one vertex are copies of one.
    pub has_duplicates: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Authoring {
    pub schedule: Schedule,
    pub links: Links,
    pub timestamp_offset_ms: i64,
    /// `None` signals the version that correct validators do.
    pub signaled_version: Option<ProtocolVersion>,
    pub has_pending_payload: bool,
    pub abstains: bool,
    pub delay_step_count: u64,
    /// How often the proposal is retransmitted, about once per round.
    pub repeat_count: u64,
    /// The number of correct validators that receive the vertex. The others receive a conflicting one or none.
    pub recipient_count: usize,
    pub equivocates: bool,
    /// Other correct validators do not receive the vertex.
    pub audience: Audience,
    pub batch_audience: Audience,
    pub payload: Payload,
}

/// A kind of message that a member sends in every step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flood {
    FetchVertices,
    FetchRounds,
    FetchBatches,
    Progress,
    FenceQuery,
    /// Measurements of the round trip, and replies with false times.
    Pings,
    Votes,
    Evidence,
    Verdicts,
    BlockSignatures,
    GetCertificate,
    ChannelPull,
    GetOffers,
    SyncRequest,
    RenewLease,
}

const FLOODS: [Flood; 14] = {
    use Flood::*;
    [
        FetchVertices,
        FetchRounds,
        FetchBatches,
        Progress,
        FenceQuery,
        Pings,
        Votes,
        Evidence,
        Verdicts,
        BlockSignatures,
        GetCertificate,
        ChannelPull,
        GetOffers,
        SyncRequest,
    ]
};

#[derive(Clone, Debug, Default)]
pub struct Tactics {
    /// `None` sends the proposals of the wrapped validator.
    pub authoring: Option<Authoring>,
    /// If there are any, they replace `authoring` in turn, one per round.
    pub alternatives: Vec<Authoring>,
    /// The least time between two new batches. Above the payload budget, few of them would be stored.
    pub batch_interval: Micros,
    pub delivery: Option<DeliveryTactics>,
    /// Rotates the list of correct validators, whose first elements are the targets of partial deliveries.
    pub target_offset: usize,
    /// If set, votes for the coalition's vertices go to the first target alone, after this many steps.
    pub private_vote_step_count: Option<u64>,
    /// Sends no reply to any fetch or pull, and neither sends nor proposes bundles.
    pub ignores_requests: bool,
    pub floods: Vec<Flood>,
    pub burst_message_count: usize,
    pub counter_range: CounterRange,
    /// The most executed segments that are prepended to a bundle.
    pub padding_segment_count: usize,
    /// The most headers that a certificate is extended by.
    pub descendant_count: usize,
}

impl Payload {
    fn draw(is_composed: bool, uses_max_sizes: bool, rng: &mut ChaCha8Rng) -> Self {
        use {Content::*, Delivery::*};
        if !is_composed {
            let item_count = MAX_ITEM_COUNT;
            return Self {
                content: Submitted,
                delivery: Fresh,
                batch_count: 1,
                item_count,
                has_duplicates: false,
            };
        }
        let contents = [
            Replayed,
            UnknownSigner,
            OneInvalidSignature,
            InvalidSignatures,
            ProofsOfRecords,
            ProofsOfUnknownKeys,
            Bundles,
            Attestations,
            Ticks,
            Undecodable,
        ];
        Self {
            content: choose_one(&contents, rng),
            delivery: choose_one(
                &[Fresh, Fresh, Repeated, Repeated, BareQuorum, Unreferenced, Withheld],
                rng,
            ),
            batch_count: draw_size(MAX_BATCHES_PER_VERTEX, rng),
            item_count: draw_size(if uses_max_sizes { MAX_ITEM_COUNT } else { 2 }, rng),
            has_duplicates: rng.random_bool(0.3),
        }
    }
}

impl Authoring {
    fn draw(behavior: Behavior, coalition: &Coalition, size: CommitteeSize, rng: &mut ChaCha8Rng) -> Self {
        let is_composed = matches!(behavior, Behavior::ComposeBatches | Behavior::Collude);
        let every_round = Schedule::Periodic { active_count: 1, period: 1 };
        let period = rng.random_range(2..GC_DEPTH);
        let schedules = [
            every_round,
            every_round,
            Schedule::Periodic { active_count: 1, period },
            Schedule::Periodic { active_count: rng.random_range(1..period), period },
            Schedule::Retroactive { period },
            Schedule::AfterIdle { step_count: rng.random_range(20..800) },
        ];
        let mut authoring = Self {
            schedule: choose_one(&schedules, rng),
            links: Links::AllCertified,
            timestamp_offset_ms: 0,
            signaled_version: None,
            has_pending_payload: false,
            abstains: false,
            delay_step_count: 0,
            repeat_count: 0,
            recipient_count: size.0,
            equivocates: false,
            audience: Audience::All,
            batch_audience: Audience::All,
            payload: Payload::draw(is_composed, coalition.uses_max_sizes, rng),
        };
        let mut includes = |other| behavior == other || behavior == Behavior::Collude && rng.random_bool(0.5);
        let (alters_fields, splits) =
            (includes(Behavior::ComposeVertices), includes(Behavior::SplitCertificates));
        if alters_fields {
            authoring.links =
                choose_one(&[Links::AllCertified, Links::BareQuorum, Links::WithOlderRounds], rng);
            authoring.timestamp_offset_ms = choose_one(&[0, 0, i64::MIN, -60_000, 60_000, i64::MAX], rng);
            authoring.signaled_version =
                rng.random_bool(0.5).then(|| ProtocolVersion(choose_one(&[1, 2, 3, u16::MAX], rng)));
            authoring.has_pending_payload = rng.random_bool(0.2);
            authoring.abstains = rng.random_bool(0.2);
            authoring.delay_step_count = choose_one(&[0, rng.random_range(0..24)], rng);
        }
        if splits {
            authoring.schedule = every_round;
            authoring.recipient_count = choose_one(&[size.weak_quorum(), rng.random_range(1..size.0)], rng);
            authoring.equivocates = rng.random_bool(0.7);
            if rng.random_bool(0.5) {
                authoring.links =
                    Links::Invented { lead: choose_one(&[0, 1, 1, rng.random_range(2..2 * GC_DEPTH)], rng) };
            }
        }
        authoring
    }

    /// Returns vertices of every round that are as cheap to compose as they are large, for a part of the committee.
    fn draw_targeted(coalition: &Coalition, size: CommitteeSize, rng: &mut ChaCha8Rng) -> Self {
        let mut authoring = Self::draw(Behavior::ComposeBatches, coalition, size, rng);
        authoring.schedule = Schedule::Periodic { active_count: 1, period: 1 };
        let audiences = [Audience::All, Audience::Victim, Audience::AllButVictim];
        authoring.audience = choose_one(&audiences, rng);
        authoring.batch_audience = choose_one(&[authoring.audience, choose_one(&audiences, rng)], rng);
        authoring.links = choose_one(&[Links::AllCertified, Links::Invented { lead: 0 }], rng);
        authoring.repeat_count = choose_one(&[0, draw_size(MAX_REPEAT_COUNT, rng) as u64], rng);
        let mixed = Delivery::Mixed { weights: [(); 3].map(|()| choose_one(&[1, 4, 16], rng)) };
        authoring.payload.delivery = choose_one(&[Delivery::Fresh, Delivery::Repeated, mixed, mixed], rng);
        authoring.payload.content = choose_one(&[Content::Undecodable, Content::Ticks], rng);
        if coalition.uses_max_sizes && rng.random_bool(0.7) {
            (authoring.payload.batch_count, authoring.payload.item_count) =
                (choose_one(&[1, MAX_BATCHES_PER_VERTEX], rng), MAX_ITEM_COUNT);
        }
        authoring
    }

    /// Returns two kinds of vertices. Peers log the batches of the first at about the rate of the payload budget, and it
    /// never commits. The second has no payload, and demands further rounds.
    fn draw_uncommitted(coalition: &Coalition, size: CommitteeSize, rng: &mut ChaCha8Rng) -> [Self; 2] {
        let payload = Payload {
            content: Content::Undecodable,
            delivery: Delivery::Incomplete,
            batch_count: rng.random_range(1..=2),
            item_count: MAX_ITEM_COUNT,
            has_duplicates: false,
        };
        let uncommitted = Self {
            schedule: Schedule::Periodic { active_count: 1, period: 1 },
            payload,
            ..Self::draw(Behavior::FillDisks, coalition, size, rng)
        };
        let empty = Payload { delivery: Delivery::Fresh, batch_count: 0, ..payload };
        [uncommitted, Self { payload: empty, has_pending_payload: true, ..uncommitted }]
    }
}

impl Tactics {
    pub fn draw(
        behavior: Behavior,
        coalition: &Coalition,
        id: ValidatorId,
        size: CommitteeSize,
        phase: u64,
    ) -> Self {
        use Behavior::*;
        let rng = &mut ChaCha8Rng::seed_from_u64(coalition.seed);
        rng.set_stream(phase);
        let includes = |other| behavior == other || behavior == Collude;
        let get_limit =
            |max_size: usize| if coalition.uses_max_sizes { max_size } else { max_size.ilog2() as usize / 4 };
        let mut tactics = Self {
            target_offset: rng.random_range(0..size.0),
            ignores_requests: rng.random_bool(0.6),
            burst_message_count: 1,
            ..Self::default()
        };
        if behavior == VaryDelivery {
            tactics.ignores_requests = false;
            tactics.delivery = Some(DeliveryTactics::draw(rng));
            let count = choose_one(&[0, 1, 1, 2, 16, 16], rng);
            tactics.alternatives =
                (0..count).map(|_| Authoring::draw_targeted(coalition, size, rng)).collect();
            tactics.authoring = tactics.alternatives.first().copied();
            tactics.batch_interval = choose_one(&[0, 100_000, 400_000], rng);
        }
        if behavior == FillDisks {
            tactics.alternatives = Authoring::draw_uncommitted(coalition, size, rng).into();
            tactics.authoring = tactics.alternatives.first().copied();
            tactics.floods.extend(rng.random_bool(0.7).then_some(Flood::RenewLease));
        }
        if includes(SplitCertificates) {
            tactics.private_vote_step_count = rng.random_bool(0.7).then(|| rng.random_range(0..12));
            tactics.floods.extend(rng.random_bool(0.5).then_some(Flood::Progress));
        }
        if includes(FloodRequests) {
            let (first, probability) = (choose_one(&FLOODS, rng), choose_one(&[0.0, 0.3, 1.0], rng));
            tactics.floods =
                FLOODS.into_iter().filter(|kind| *kind == first || rng.random_bool(probability)).collect();
            let message_count = draw_size(get_limit(MAX_BURST_MESSAGE_COUNT), rng);
            tactics.burst_message_count = message_count.div_ceil(tactics.floods.len());
        }
        if includes(PadBundles) {
            tactics.padding_segment_count = draw_size(get_limit(1 << 12), rng);
        }
        if includes(PadCertificates) {
            tactics.descendant_count = draw_size(get_limit(1 << 14), rng);
        }
        if [ComposeVertices, ComposeBatches, SplitCertificates].into_iter().any(includes) {
            // In half of the phases the members have different roles.
            if rng.random_bool(0.5) {
                *rng = ChaCha8Rng::seed_from_u64(rng.random::<u64>() ^ u64::from(id.index.0));
            }
            tactics.authoring = Some(Authoring::draw(behavior, coalition, size, rng));
        }
        tactics.counter_range =
            choose_one(&[CounterRange::Any, CounterRange::NearCurrent, CounterRange::BelowCurrent], rng);
        tactics
    }
}
