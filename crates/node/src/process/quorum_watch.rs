//! Decides whether a validator is part of a working quorum, which its own state cannot show.
//!
//! A round ends only with the votes of 2f+1 members, and a certificate needs as many with the same state, so together they prove
//! a quorum. An idle committee has neither, and there the connections count, whose loss the kernel detects.
//! The result is only reported, and no protocol step depends on it.

use std::time::{Duration, Instant};

use mojave_network::{Endpoint, Peer};
use mojave_types::{CommitteeSize, Height, Lane, Micros, Round, ValidatorId};
use mojave_validator::Validator;

const SAMPLE_INTERVAL: Micros = 1_000_000;
/// It exceeds the time that a validator needs to connect after its start.
const ISOLATION_TIMEOUT: Micros = 2_000_000;
/// A round or a certificate is overdue after the longer of these.
const MIN_ROUND_TIMEOUT: Micros = 15_000_000;
const ROUND_TIMEOUT_ROUND_TRIPS: u64 = 16;
/// An incomplete frame has stalled after this long without a byte.
const PARTIAL_FRAME_TIMEOUT: Duration = Duration::from_secs(10);
/// Frames that change neither the log nor the height for this long are repetitions, which may never end.
const MAX_REPETITION_DURATION: Micros = 300_000_000;

/// The round or height at which a validator waits for a quorum, and when it was first seen there.
#[derive(Default)]
struct ProgressTimer<T>(Option<(T, Micros)>);

impl<T: Copy + PartialEq> ProgressTimer<T> {
    /// Returns how long it has been at `position`, or 0 for `None`.
    fn measure_wait(&mut self, position: Option<T>, now: Micros) -> Micros {
        self.0 =
            position.map(|position| self.0.filter(|(seen, _)| *seen == position).unwrap_or((position, now)));
        self.0.map_or(0, |(_, since)| now.saturating_sub(since))
    }

    /// Returns whether `position` is overdue.
    fn update(&mut self, position: Option<T>, round_trip: Micros, now: Micros) -> bool {
        self.measure_wait(position, now)
            > round_trip.saturating_mul(ROUND_TIMEOUT_ROUND_TRIPS).max(MIN_ROUND_TIMEOUT)
    }
}

pub(super) struct QuorumWatch {
    id: ValidatorId,
    committee_size: CommitteeSize,
    round_timer: ProgressTimer<Round>,
    certificate_timer: ProgressTimer<Height>,
    /// The executed height and the size of the log, while the validator is not ready.
    catch_up_timer: ProgressTimer<(Height, u64)>,
    /// It runs while fewer than 2f+1 members are connected.
    isolation_timer: ProgressTimer<()>,
    due_at: Micros,
}

impl QuorumWatch {
    pub fn new(id: ValidatorId, committee_size: CommitteeSize) -> Self {
        Self {
            id,
            committee_size,
            round_timer: ProgressTimer::default(),
            certificate_timer: ProgressTimer::default(),
            catch_up_timer: ProgressTimer::default(),
            isolation_timer: ProgressTimer::default(),
            due_at: 0,
        }
    }

    fn iter_peers(&self) -> impl Iterator<Item = ValidatorId> {
        let members = self.committee_size.members().iter().map(|index| ValidatorId { index, ..self.id });
        members.filter(|peer| *peer != self.id)
    }

    fn list_disconnected(&self, endpoint: &Endpoint) -> Vec<ValidatorId> {
        self.iter_peers().filter(|peer| !endpoint.is_connected(Peer::Validator(*peer), Lane::Data)).collect()
    }

    fn is_progress_overdue(&mut self, validator: &Validator, now: Micros) -> bool {
        let round_trip = validator.get_round_trip();
        self.round_timer.update(validator.get_active_round(), round_trip, now)
            | self.certificate_timer.update(validator.get_first_uncertified_height(), round_trip, now)
    }

    /// Also dials disconnected members, since an idle validator has no frame that would.
    pub fn poll(&mut self, validator: &Validator, endpoint: &mut Endpoint, now: Micros) {
        if now >= self.due_at {
            self.due_at = now.saturating_add(SAMPLE_INTERVAL);
            self.is_progress_overdue(validator, now);
            self.list_disconnected(endpoint).into_iter().for_each(|peer| endpoint.connect(peer, Lane::Data));
            let isolation = (!self.is_quorum_connected(endpoint)).then_some(());
            if self.isolation_timer.measure_wait(isolation, now) >= ISOLATION_TIMEOUT {
                self.dial_other_shard(validator, endpoint);
            }
        }
    }

    /// Its peers may be gone because it has missed handovers or the retirement of its shard. A validator of another shard
    /// tells a former key so, and those of the control shard also report revocations.
    fn dial_other_shard(&self, validator: &Validator, endpoint: &mut Endpoint) {
        let network = &validator.get_config().network;
        let shard = network.live_shards().find(|shard| *shard != self.id.shard);
        let peers = network.validators().filter(|peer| Some(peer.shard) == shard);
        peers.for_each(|peer| endpoint.connect(peer, Lane::Data));
    }

    pub fn has_quorum(&mut self, validator: &Validator, endpoint: &Endpoint, now: Micros) -> bool {
        !self.is_progress_overdue(validator, now) && self.is_quorum_connected(endpoint)
    }

    /// Returns when part of a frame from `source` last counted as progress of a download. In step 1 of a restore, a slow
    /// download must end like a stalled one, so none counts unless 2f+1 members are connected.
    pub fn get_download_progress_time(&self, endpoint: &Endpoint, source: ValidatorId) -> Option<Instant> {
        endpoint.get_partial_frame_time(source, Lane::Bulk).filter(|_| self.is_quorum_connected(endpoint))
    }

    /// Returns whether `validator` is not ready, and data is arriving that may let it execute further blocks.
    pub fn poll_download(&mut self, validator: &Validator, endpoint: &Endpoint, now: Micros) -> bool {
        // The archiver, whose polls call this, will see the new height.
        if validator.is_executing_commit() {
            return false;
        }
        let status = validator.get_status(now);
        let is_ready = status.is_ready && self.has_quorum(validator, endpoint, now);
        let position = (!is_ready).then_some((status.executed_height, status.log_bytes));
        self.poll_catch_up(position, endpoint, now) || !is_ready && validator.has_chosen_snapshot()
    }

    /// Returns whether a frame is arriving, and `position` has changed within `MAX_REPETITION_DURATION`.
    fn poll_catch_up(&mut self, position: Option<(Height, u64)>, endpoint: &Endpoint, now: Micros) -> bool {
        self.catch_up_timer.measure_wait(position, now) < MAX_REPETITION_DURATION
            && position.is_some()
            && self.is_receiving_frame(endpoint)
    }

    /// Returns whether a member's frame is incomplete and has not stalled.
    fn is_receiving_frame(&self, endpoint: &Endpoint) -> bool {
        let get_read_times =
            |peer| [Lane::Data, Lane::Bulk].map(|lane| endpoint.get_partial_frame_time(peer, lane));
        self.iter_peers()
            .flat_map(get_read_times)
            .flatten()
            .any(|time| time.elapsed() < PARTIAL_FRAME_TIMEOUT)
    }

    fn is_quorum_connected(&self, endpoint: &Endpoint) -> bool {
        self.committee_size.0 - self.list_disconnected(endpoint).len() >= self.committee_size.quorum()
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::Arc;

    use mojave_network::{EndpointConfig, Identity, Limits};
    use mojave_types::testing::{build_genesis, derive_validator_key};
    use mojave_types::{MAX_PEER_FRAME_BYTES, Network};

    use super::*;

    /// Returns the members of a committee of 4 with their endpoints, each of which reads at most 64 KiB per turn.
    fn start_endpoints() -> (Vec<ValidatorId>, Vec<Endpoint>) {
        let listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let mut genesis = build_genesis(1, 4);
        for (validator, listener) in genesis.committees[0].validators.iter_mut().zip(&listeners) {
            validator.address = listener.local_addr().unwrap().to_string();
        }
        let network = Arc::new(Network::new(genesis).unwrap());
        let start_endpoint = |(id, listener)| {
            let config = EndpointConfig {
                network: network.clone(),
                identity: Identity::Validator(id, derive_validator_key(id)),
                listener: Some(listener),
                emulation: None,
                limits: Limits {
                    uses_datagrams: false,
                    max_validator_read_bytes: 64 << 10,
                    ..Limits::default()
                },
            };
            (id, Endpoint::new(config).unwrap())
        };
        network.validators().zip(listeners).map(start_endpoint).unzip()
    }

    /// Runs single turns of `endpoints` until `is_done` holds for the first.
    fn poll_until(endpoints: &mut [Endpoint], is_done: impl Fn(&Endpoint) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !is_done(&endpoints[0]) {
            assert!(Instant::now() < deadline, "timeout while polling the endpoints");
            for endpoint in endpoints.iter_mut() {
                endpoint.flush();
                endpoint.poll(Some(Duration::ZERO), &mut |_| {}).unwrap();
            }
        }
    }

    #[test]
    fn partial_frame_is_progress_of_a_download_only_while_2f_plus_1_members_are_connected() {
        let (ids, mut endpoints) = start_endpoints();
        let mut watch = QuorumWatch::new(ids[0], CommitteeSize(4));
        endpoints[0].connect(ids[1], Lane::Data);
        poll_until(&mut endpoints, |endpoint| watch.list_disconnected(endpoint).len() == 2);
        assert!(!watch.is_receiving_frame(&endpoints[0]));
        endpoints[1].send(Peer::Validator(ids[0]), Lane::Bulk, &vec![0; MAX_PEER_FRAME_BYTES]);
        poll_until(&mut endpoints, |endpoint| watch.is_receiving_frame(endpoint));
        assert_eq!(watch.get_download_progress_time(&endpoints[0], ids[1]), None);
        for (log_bytes, now_s, expected) in [
            (None, 0, false),
            (Some(1), 400, true),
            (Some(1), 699, true),
            (Some(1), 700, false),
            (Some(2), 701, true),
        ] {
            let position = log_bytes.map(|log_bytes| (Height(1), log_bytes));
            assert_eq!(
                watch.poll_catch_up(position, &endpoints[0], now_s * 1_000_000),
                expected,
                "at {now_s} s"
            );
        }

        // Without further turns of its sender, the frame stays incomplete.
        let _sender = endpoints.remove(1);
        endpoints[0].connect(ids[2], Lane::Data);
        poll_until(&mut endpoints, |endpoint| watch.list_disconnected(endpoint).len() == 1);
        assert!(watch.get_download_progress_time(&endpoints[0], ids[1]).is_some());
    }

    #[test]
    fn round_is_overdue_only_with_work_and_after_a_timeout_that_follows_the_round_trip() {
        let mut timer = ProgressTimer::default();
        for (round, round_trip_s, now_s, expected) in [
            (None, 0, 0, false),
            (None, 0, 100, false),
            (Some(1), 0, 101, false),
            (Some(2), 0, 120, false),
            (Some(2), 0, 135, false),
            (Some(2), 0, 136, true),
            (Some(2), 10, 280, false),
            (Some(2), 10, 281, true),
            (Some(3), 0, 282, false),
        ] {
            let is_overdue = timer.update(round.map(Round), round_trip_s * 1_000_000, now_s * 1_000_000);
            assert_eq!(is_overdue, expected, "at {now_s} s");
        }
    }
}
