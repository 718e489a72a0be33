//! Measures for how long a channel has had no acknowledgement. The sum of the backlogs cannot show that: a full channel stops
//! growing, and the others hide it.

use mojave_execution::ChannelProgress;
use mojave_types::Micros;

/// It works only when metrics are read, so it measures from the first read after a stall has begun.
#[derive(Default)]
pub(super) struct ChannelWatch {
    /// Per channel with a backlog: its acknowledged count, and when that was first seen.
    stalls: Vec<Option<(u64, Micros)>>,
}

impl ChannelWatch {
    /// Returns the longest stall. `channels` has the same order in each call.
    pub fn measure_stall(&mut self, channels: impl Iterator<Item = ChannelProgress>, now: Micros) -> Micros {
        let mut previous_stalls = std::mem::take(&mut self.stalls).into_iter();
        for ChannelProgress { sent_count, acknowledged_count, .. } in channels {
            let stall = previous_stalls.next().flatten().filter(|(count, _)| *count == acknowledged_count);
            self.stalls
                .push((sent_count > acknowledged_count).then(|| stall.unwrap_or((acknowledged_count, now))));
        }
        self.stalls.iter().flatten().map(|(_, since)| now.saturating_sub(*since)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_channel_is_stalled_beside_a_busy_one_until_it_is_acknowledged() {
        let mut watch = ChannelWatch::default();
        // Each channel has its sent and its acknowledged count.
        let samples = [
            ([(0, 0), (5, 2)], 0),
            ([(9, 0), (15, 12)], 0),
            ([(9, 0), (25, 22)], 10),
            ([(9, 0), (25, 25)], 20),
            ([(9, 1), (30, 25)], 0),
        ];
        for ((counts, expected_stall), now) in samples.into_iter().zip((0..).step_by(10)) {
            let channels = counts.map(|(sent_count, acknowledged_count)| ChannelProgress {
                sent_count,
                acknowledged_count,
                ..Default::default()
            });
            assert_eq!(watch.measure_stall(channels.into_iter(), now), expected_stall);
        }
    }
}
