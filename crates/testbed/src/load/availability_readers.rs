//! One thread of conditional HTTP reads of the promoters' seats, on an open-loop schedule.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::{Context, Result};
use base64::Engine;
use bytes::Bytes;
use http::uri::PathAndQuery;
use http::{HeaderValue, Method, Response, StatusCode, header};
use mojave_types::{
    Answer, Availability, EventId, Height, Micros, Query, RangeAvailability, SeatRange, ShardId, TicketTerms,
};
use rand::RngExt;
use serde::Deserialize;

use super::gateway::ConnectionPool;
use super::generator::{FLUSH_INTERVAL, LATE_THRESHOLD};
use super::output::ThreadOutput;
use super::sample::{LoadResult, RequestKind, Resolution, Sample};
use super::sampling::ArrivalProcess;
use super::traffic::Traffic;
use super::{CLIENT_TIMEOUT, GatewayEndpoints, SharedLoad};
use crate::workload::CallerKind;

const MAP_FRACTION: f64 = 0.01;
/// The check replays every seat for each recorded map, so a thread records one per this interval.
const CHECK_INTERVAL: Micros = 1_000_000;
const RETRY_DELAY: Micros = 250_000;
/// A thread that is behind handles responses after this many arrivals.
const MAX_ARRIVALS_PER_TURN: usize = 1024;

#[derive(Deserialize)]
struct CountsJson {
    available: u32,
    held: u32,
    sold: u32,
    withdrawn: u32,
}

#[derive(Deserialize)]
struct TermsJson {
    face_price: String,
    royalty_bps: u16,
    resale_cap: String,
}

#[derive(Deserialize)]
struct RangeJson {
    first_seat: u32,
    seat_count: u32,
    terms: TermsJson,
    opens_at_ms: u64,
    counts: CountsJson,
    states: String,
}

#[derive(Deserialize)]
struct MapJson {
    shard: u16,
    height: u64,
    is_cancelled: bool,
    page_count: u32,
    ranges: Vec<RangeJson>,
}

fn convert_range(json: RangeJson) -> Result<RangeAvailability> {
    let RangeJson { first_seat, seat_count, terms, opens_at_ms, counts, states } = json;
    let terms = TicketTerms {
        face_price: terms.face_price.parse()?,
        royalty_bps: terms.royalty_bps,
        resale_cap: terms.resale_cap.parse()?,
    };
    Ok(RangeAvailability {
        range: SeatRange { first_seat, seat_count, terms, opens_at_ms },
        counts: [counts.available, counts.held, counts.sold, counts.withdrawn],
        states: base64::prelude::BASE64_STANDARD.decode(states)?,
    })
}

fn decode_map(response: &Response<Vec<u8>>) -> Result<(ShardId, Height, Availability)> {
    let body = &response.body()[..];
    let MapJson { shard, height, is_cancelled, page_count, ranges } =
        match response.headers().contains_key(header::CONTENT_ENCODING) {
            true => serde_json::from_str(&std::io::read_to_string(flate2::read::GzDecoder::new(body))?)?,
            false => serde_json::from_slice(body)?,
        };
    let ranges = ranges.into_iter().map(convert_range).collect::<Result<_>>()?;
    Ok((ShardId(shard), Height(height), Availability { is_cancelled, page_count, ranges }))
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Resource {
    event: EventId,
    is_map: bool,
}

struct Read {
    resource: Resource,
    scheduled_at: Micros,
    /// The time of the last attempt.
    sent_at: Micros,
}

pub(super) struct AvailabilityReaders<'a> {
    shared: &'a SharedLoad,
    output: &'a mut ThreadOutput,
    pool: ConnectionPool<Read>,
    started_at: Micros,
    /// Each resource's path, and the tag of its last response.
    resources: HashMap<Resource, (PathAndQuery, Option<HeaderValue>)>,
    /// Keyed by the time to resend and a unique number.
    retries: BTreeMap<(Micros, u64), Read>,
    retry_count: u64,
    unfinished_count: usize,
    next_check_at: Micros,
    result: LoadResult,
}

impl<'a> AvailabilityReaders<'a> {
    pub fn new(
        shared: &'a SharedLoad,
        gateways: &GatewayEndpoints,
        output: &'a mut ThreadOutput,
        started_at: Micros,
    ) -> Result<Self> {
        Ok(Self {
            shared,
            output,
            pool: ConnectionPool::new(gateways)?,
            started_at,
            resources: HashMap::new(),
            retries: BTreeMap::new(),
            retry_count: 0,
            unfinished_count: 0,
            next_check_at: 0,
            result: LoadResult { thread_count: 1, ..LoadResult::default() },
        })
    }

    /// Generates `share` of the reads, and returns when each has ended.
    pub fn run(mut self, seed: u64, share: f64) -> Result<LoadResult> {
        let SharedLoad { model, clock, turn_interval, .. } = self.shared;
        let mut traffic = Traffic::new(model, seed);
        let mut arrivals = ArrivalProcess::new(&model.workload.phases, CallerKind::Readers, share);
        let (mut next_arrival, mut flushed_at) = (arrivals.draw_arrival(&mut traffic.rng), 0);
        while next_arrival.is_some() || self.unfinished_count > 0 {
            self.shared.require_active()?;
            let (now, mut arrival_count) = (clock.now(), 0);
            while let Some(arrival) = next_arrival
                && let scheduled_at = self.started_at + (arrival.time_s * 1e6) as Micros
                && scheduled_at <= now
                && arrival_count < MAX_ARRIVALS_PER_TURN
            {
                let (event, is_map) = (traffic.draw_event(arrival), traffic.rng.random_bool(MAP_FRACTION));
                self.result.counters.availability_reads += 1;
                self.result.counters.late_availability_reads +=
                    u64::from(now - scheduled_at > LATE_THRESHOLD);
                self.unfinished_count += 1;
                self.send_read(
                    Read { resource: Resource { event, is_map }, scheduled_at, sent_at: now },
                    now,
                );
                next_arrival = arrivals.draw_arrival(&mut traffic.rng);
                arrival_count += 1;
            }
            while let Some(entry) = self.retries.first_entry().filter(|entry| entry.key().0 <= now) {
                let read = entry.remove();
                self.send_read(read, now);
            }
            let responses = self.pool.poll(now);
            let received_at = clock.now();
            for (read, response) in responses {
                self.handle_response(read, response, received_at)?;
            }
            if now - flushed_at > FLUSH_INTERVAL {
                self.output.flush()?;
                flushed_at = now;
            }
            if arrival_count < MAX_ARRIVALS_PER_TURN {
                std::thread::sleep(Duration::from_micros((now + turn_interval).saturating_sub(clock.now())));
            }
        }
        Ok(self.result)
    }

    fn send_read(&mut self, read: Read, now: Micros) {
        let Some(gateway_index) = self.pool.choose_gateway(now) else {
            return self.retry_read(read, RETRY_DELAY, now);
        };
        let Resource { event: EventId { issuer, number }, is_map } = read.resource;
        let (path, tag) = self.resources.entry(read.resource).or_insert_with(|| {
            let path =
                format!("/v1/events/{issuer}/{number}/availability{}", if is_map { "" } else { "/counts" });
            (path.try_into().expect("the path is visible ASCII"), None)
        });
        let mut head = self.pool.build_head(gateway_index, Method::GET, path.clone());
        head.headers_mut().insert(header::ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
        // A map that will be checked needs a body.
        let tag = tag.clone().filter(|_| !is_map || now < self.next_check_at);
        head.headers_mut().extend(tag.map(|tag| (header::IF_NONE_MATCH, tag)));
        self.pool.send_call(gateway_index, head, Bytes::new(), Read { sent_at: now, ..read });
    }

    fn retry_read(&mut self, read: Read, delay: Micros, now: Micros) {
        if now - read.scheduled_at > CLIENT_TIMEOUT {
            self.result.counters.failed_availability_reads += 1;
            return self.finish_read(&read, None);
        }
        self.retry_count += 1;
        self.retries.insert((now + delay, self.retry_count), read);
    }

    fn handle_response(
        &mut self,
        read: Read,
        response: Option<Response<Vec<u8>>>,
        now: Micros,
    ) -> Result<()> {
        let Some(response) = response else {
            self.retry_read(read, 0, now);
            return Ok(());
        };
        if ![StatusCode::OK, StatusCode::NOT_MODIFIED].contains(&response.status()) {
            let reason = format!("availability: status {}", response.status().as_u16());
            *self.result.reasons.entry(reason).or_default() += 1;
            self.retry_read(read, RETRY_DELAY, now);
            return Ok(());
        }
        let age_ms =
            response.headers().get("mojave-age-ms").and_then(|value| value.to_str().ok()?.parse().ok());
        let age_ms: u64 = age_ms.context("a response to an availability read has no valid Mojave-Age-Ms")?;
        self.result.max_availability_age_ms = self.result.max_availability_age_ms.max(Some(age_ms));
        if response.status() == StatusCode::OK {
            let tag = response.headers().get(header::ETAG).cloned();
            self.resources.entry(read.resource).and_modify(|(_, last_tag)| *last_tag = tag);
            if read.resource.is_map && now >= self.next_check_at {
                self.next_check_at = now + CHECK_INTERVAL;
                let (shard, height, map) = decode_map(&response).context("cannot decode a seat map")?;
                // So the check also fails if the age is understated.
                let current_at =
                    read.sent_at.saturating_sub(age_ms.saturating_mul(1000) + self.shared.clock_error);
                let query = Query::Availability { event: read.resource.event, page: 0 };
                self.output.history.record_read(
                    current_at,
                    now,
                    shard,
                    height,
                    query,
                    Answer::Availability(Some(map)),
                );
                self.result.counters.checked_availability_reads += 1;
            }
        }
        self.finish_read(&read, Some(now));
        Ok(())
    }

    fn finish_read(&mut self, read: &Read, answered_at: Option<Micros>) {
        self.unfinished_count -= 1;
        let buckets = [read.resource.event.issuer.bucket(); 2];
        let mut sample = Sample::new(read.scheduled_at - self.started_at, RequestKind::Availability, buckets);
        if let Some(time) = answered_at {
            (sample.resolution, sample.final_us) = (Resolution::Completed, (time - read.scheduled_at) as u32);
        }
        self.output.samples.push(sample);
    }
}
