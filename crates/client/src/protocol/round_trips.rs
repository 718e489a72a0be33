//! Measures round trips that are longer than the client's timeouts, so that those can follow them.
//!
//! The id of an echo holds its send time, so its reply counts however late it is, and after the call has ended.

use mojave_types::{CommitteeSize, Micros, ValidatorIndex};

/// The configured timeouts are for round trips up to this. They grow in proportion to a longer one.
pub const NOMINAL_ROUND_TRIP: Micros = 1_000_000;
const MEASUREMENT_INTERVAL: Micros = 4_000_000;
/// Marks the id of a `ProbeHeight` that serves as an echo.
const ECHO_FLAG: u64 = 1 << 63;
/// Marks an echo that checks a slow one, which may have waited for a handshake or for the end of an outage.
const CONFIRMATION_FLAG: u64 = 1 << 62;

pub fn is_echo_id(id: u64) -> bool {
    id & ECHO_FLAG != 0
}

pub fn scale_timeout(timeout: Micros, round_trip: Micros) -> Micros {
    if round_trip <= NOMINAL_ROUND_TRIP {
        timeout
    } else {
        timeout.saturating_mul(round_trip.div_ceil(NOMINAL_ROUND_TRIP))
    }
}

/// The round trips to one committee.
pub struct RoundTrips {
    size: CommitteeSize,
    /// The newest sample of each validator, or 0.
    samples: Vec<Micros>,
    estimate: Micros,
    next_measurement_at: Micros,
}

impl RoundTrips {
    pub fn new(size: CommitteeSize) -> Self {
        Self { size, samples: vec![0; size.0], estimate: 0, next_measurement_at: 0 }
    }

    /// Returns the (f+1)-th longest round trip, which f validators cannot raise above that of an honest one.
    pub fn get_estimate(&self) -> Micros {
        self.estimate
    }

    pub fn is_slow(&self) -> bool {
        self.estimate > NOMINAL_ROUND_TRIP
    }

    /// Returns the id of an echo for the whole committee, if one is due.
    pub fn start_measurement(&mut self, now: Micros) -> Option<u64> {
        (self.next_measurement_at <= now).then(|| {
            self.next_measurement_at = now.saturating_add(MEASUREMENT_INTERVAL);
            ECHO_FLAG | now
        })
    }

    /// Returns the id of a further echo for `validator`, if the sample needs a confirmation.
    pub fn record_reply(&mut self, validator: ValidatorIndex, id: u64, now: Micros) -> Option<u64> {
        let sample = now.saturating_sub(id & !(ECHO_FLAG | CONFIRMATION_FLAG));
        self.samples[validator.index()] = sample;
        self.estimate = *self.samples.clone().select_nth_unstable(self.size.quorum() - 1).1;
        (sample > NOMINAL_ROUND_TRIP && id & CONFIRMATION_FLAG == 0)
            .then_some(ECHO_FLAG | CONFIRMATION_FLAG | now)
    }
}
