//! One read of a page of seats, and its representations, each of which is built at most once.

use std::sync::{Arc, OnceLock};

use axum::http::HeaderValue;
use base64::Engine;
use mojave_crypto::hash_parts;
use mojave_types::{self as types, Height, SeatRange, ShardId, encode};
use serde::Serialize;
use tokio::time::Instant;
use utoipa::ToSchema;

use super::encoding::EncodedObject;
use crate::routes::TicketTerms;

/// Two responses with equal tags differ only in `shard`, `height`, `age_ms` and `subject`.
const TAG_BYTES: usize = 12;

#[derive(Serialize, ToSchema)]
struct SeatCounts {
    /// They can be bought once their range is open.
    available: u64,
    held: u64,
    sold: u64,
    withdrawn: u64,
}

impl From<[u64; 4]> for SeatCounts {
    fn from([available, held, sold, withdrawn]: [u64; 4]) -> Self {
        Self { available, held, sold, withdrawn }
    }
}

#[derive(Serialize, ToSchema)]
struct RangeAvailability {
    #[schema(format = Int64)]
    first_seat: u32,
    seat_count: u32,
    terms: TicketTerms,
    /// The ledger time from which the primary sale is open.
    opens_at_ms: u64,
    counts: SeatCounts,
    /// Base64 of two bits per seat, from each byte's lowest: 0 is available, 1 held, 2 sold and 3 withdrawn. The
    /// route for counts omits it.
    #[serde(skip_serializing_if = "Option::is_none")]
    states: Option<String>,
}

/// One page of an event's seats at one height.
#[derive(Serialize, ToSchema)]
pub struct AvailabilityPage {
    is_cancelled: bool,
    /// A page has 524,288 seats.
    page_count: u32,
    /// The sums over `ranges`.
    counts: SeatCounts,
    ranges: Vec<RangeAvailability>,
}

/// The seats whose state has changed, by their new state.
#[derive(Serialize)]
struct Changes {
    available: Vec<u32>,
    held: Vec<u32>,
    sold: Vec<u32>,
    withdrawn: Vec<u32>,
}

#[derive(Serialize)]
struct Delta {
    counts: SeatCounts,
    changes: Changes,
}

#[derive(Clone, Copy)]
pub enum View {
    Counts,
    Map,
}

pub struct Representation {
    pub object: EncodedObject,
    pub tag: HeaderValue,
}

/// What consecutive snapshots share while no seat changes.
struct Content {
    availability: types::Availability,
    /// It grows by 1 with each change.
    version: u64,
    /// The changes since the previous version, if its ranges were the same.
    delta: Option<EncodedObject>,
    /// Indexed by [`View`].
    representations: [OnceLock<Representation>; 2],
}

pub struct Snapshot {
    pub shard: ShardId,
    pub height: Height,
    pub received_at: Instant,
    content: Arc<Content>,
}

fn count_state_bytes(availability: &types::Availability) -> usize {
    availability.ranges.iter().map(|range| range.states.len()).sum()
}

/// `previous` has the same ranges. Returns `None` if the whole map is smaller.
fn build_delta(availability: &types::Availability, previous: &types::Availability) -> Option<EncodedObject> {
    const BYTES_PER_CHANGE: usize = 6;
    const MIN_CHANGE_LIMIT: usize = 64;
    let limit = MIN_CHANGE_LIMIT.max(count_state_bytes(availability) / BYTES_PER_CHANGE);
    let pairs = availability.ranges.iter().zip(&previous.ranges);
    let mut changes = pairs.flat_map(|(range, previous)| range.list_changed_seats(previous));
    let mut seats: [Vec<u32>; 4] = Default::default();
    changes.by_ref().take(limit).for_each(|(seat, state)| seats[state as usize].push(seat));
    let ([available, held, sold, withdrawn], counts) = (seats, availability.sum_counts().into());
    let delta = Delta { counts, changes: Changes { available, held, sold, withdrawn } };
    changes.next().is_none().then(|| EncodedObject::new(&delta))
}

fn describe_layout(availability: &types::Availability) -> (bool, u32, Vec<SeatRange>) {
    let ranges = availability.ranges.iter().map(|range| range.range).collect();
    (availability.is_cancelled, availability.page_count, ranges)
}

fn build_representation(availability: &types::Availability, view: View) -> Representation {
    let convert_range =
        |types::RangeAvailability { range, counts, states }: &types::RangeAvailability| RangeAvailability {
            first_seat: range.first_seat,
            seat_count: range.seat_count,
            terms: range.terms.into(),
            opens_at_ms: range.opens_at_ms,
            counts: counts.map(u64::from).into(),
            states: matches!(view, View::Map).then(|| base64::prelude::BASE64_STANDARD.encode(states)),
        };
    let object = EncodedObject::new(&AvailabilityPage {
        is_cancelled: availability.is_cancelled,
        page_count: availability.page_count,
        counts: availability.sum_counts().into(),
        ranges: availability.ranges.iter().map(convert_range).collect(),
    });
    let digest = encode(&hash_parts(&[&object.build_json(b"{")]));
    let tag = HeaderValue::try_from(format!("W/\"{}\"", const_hex::encode(&digest[..TAG_BYTES])));
    Representation { object, tag: tag.expect("the tag is visible ASCII") }
}

impl Snapshot {
    pub fn new(shard: ShardId, height: Height, availability: types::Availability) -> Self {
        let content = Content { availability, version: 0, delta: None, representations: Default::default() };
        Self { shard, height, received_at: Instant::now(), content: Arc::new(content) }
    }

    /// Makes a new snapshot the successor of `previous`.
    pub fn link_to(mut self, previous: Option<&Self>) -> Self {
        let Some(Self { content: previous, .. }) = previous else { return self };
        if self.content.availability == previous.availability {
            self.content = previous.clone();
        } else if let Some(content) = Arc::get_mut(&mut self.content) {
            content.version = previous.version + 1;
            if describe_layout(&content.availability) == describe_layout(&previous.availability) {
                content.delta = build_delta(&content.availability, &previous.availability);
            }
        }
        self
    }

    /// Includes all representations.
    pub fn estimate_size(&self) -> usize {
        let availability = &self.content.availability;
        5 * count_state_bytes(availability) + 1024 * (1 + availability.ranges.len())
    }

    pub fn get_version(&self) -> u64 {
        self.content.version
    }

    pub fn get_representation(&self, view: View) -> &Representation {
        let Content { availability, representations, .. } = &*self.content;
        representations[view as usize].get_or_init(|| build_representation(availability, view))
    }

    /// Returns the changes since `version`, if it is the previous one and they are smaller than the map.
    pub fn find_delta(&self, version: u64) -> Option<&EncodedObject> {
        self.content.delta.as_ref().filter(|_| version + 1 == self.content.version)
    }
}
