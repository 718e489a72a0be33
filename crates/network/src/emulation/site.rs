//! Round trips that differ by the sites of the two ends.
//!
//! A sender does not know the site of a peer that has not written yet. So its stamp carries its own site and the number
//! of one-way trips that the write takes, and the receiver adds their time.

use std::str::FromStr;

use mojave_types::Micros;

use super::model::MAX_DELAY_MS;

pub const MAX_SITE_COUNT: usize = 16;
/// From its lowest bit, a stamp has a time, a number of trips and a site index.
const TIME_BITS: u32 = 55;
const TRIP_COUNT_BITS: u32 = 5;

/// The site of one process, and its round trips to all sites.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct EmulatedSite {
    index: u8,
    site_count: u8,
    rtts_us: [u32; MAX_SITE_COUNT],
}

impl EmulatedSite {
    pub fn new(index: usize, rtts_ms: &[f64]) -> Result<Self, String> {
        let site_count = rtts_ms.len();
        if site_count > MAX_SITE_COUNT {
            return Err(format!("there may be {MAX_SITE_COUNT} sites, got {site_count}"));
        }
        if index >= site_count {
            return Err(format!("the site must be below the number of sites ({site_count}), got {index}"));
        }
        let mut rtts_us = [0; MAX_SITE_COUNT];
        for (rtt_us, rtt_ms) in rtts_us.iter_mut().zip(rtts_ms) {
            if !(0.0..=MAX_DELAY_MS).contains(rtt_ms) {
                return Err(format!("a round trip must be 0 to {MAX_DELAY_MS} ms, got {rtt_ms}"));
            }
            *rtt_us = (rtt_ms * 1000.0).round() as u32;
        }
        Ok(Self { index: index as u8, site_count: site_count as u8, rtts_us })
    }

    pub(super) fn list_rtts_ms(&self) -> impl Iterator<Item = f64> {
        self.rtts_us.iter().take(self.site_count.into()).map(|rtt_us| f64::from(*rtt_us) / 1000.0)
    }
}

/// Returns the stamp of a write that arrives `trip_count` one-way trips after `time`. Without a `site` it is `time`.
pub(super) fn encode_stamp(site: Option<&EmulatedSite>, time: Micros, trip_count: u32) -> u64 {
    site.map_or(time, |site| {
        (u64::from(site.index) << TRIP_COUNT_BITS | u64::from(trip_count)) << TIME_BITS | time
    })
}

/// Returns the delivery time of `stamp` for a receiver in `site`.
pub(super) fn decode_stamp(site: Option<&EmulatedSite>, stamp: u64) -> Micros {
    let trip_count = stamp >> TIME_BITS & ((1 << TRIP_COUNT_BITS) - 1);
    let rtt_us = site.map_or(0, |site| site.rtts_us[(stamp >> (TIME_BITS + TRIP_COUNT_BITS)) as usize]);
    (stamp & ((1 << TIME_BITS) - 1)) + trip_count * u64::from(rtt_us) / 2
}

impl std::fmt::Display for EmulatedSite {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let rtts_ms: Vec<_> = self.list_rtts_ms().map(|rtt_ms| rtt_ms.to_string()).collect();
        write!(formatter, "{}@{}", rtts_ms.join("/"), self.index)
    }
}

impl FromStr for EmulatedSite {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (rtts_ms, index) = text.split_once('@')?;
            let rtts_ms: Option<Vec<f64>> =
                rtts_ms.split('/').map(|value| value.trim().parse().ok()).collect();
            rtts_ms.zip(index.trim().parse().ok())
        };
        let (rtts_ms, index) = parse()
            .ok_or_else(|| format!("expected RTT_MS/RTT_MS/...@SITE such as 40/2/90@1, got {text:?}"))?;
        Self::new(index, &rtts_ms)
    }
}
