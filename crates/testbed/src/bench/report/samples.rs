//! Reduces the samples of a run to what its report needs. The size depends on the duration, not on the requests.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::disruption::Disruptions;
use super::histogram::Histogram;
use crate::bench::monitor::WINDOW_S;
use crate::load::{CLIENT_TIMEOUT, RequestKind, Resolution, Sample};
use crate::workload::Workload;

/// The distributions of `Latencies` that come from samples.
#[derive(Clone, Copy)]
pub enum Series {
    All,
    Saved,
    Decided,
    Background,
    Transfer,
    Purchase,
    Cart,
    Read,
    Old,
    Availability,
    Unmoved,
    Unfaulted,
}

const SERIES_COUNT: usize = Series::Unfaulted as usize + 1;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SecondSummary {
    pub offered: u64,
    /// By the time of the outcome.
    pub settled: u64,
    pub sent_late: u64,
    pub held_back: u64,
    pub write_latencies: Histogram,
}

/// A set of milliseconds, one bit each.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct TimeSet(Vec<u64>);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SampleSummary {
    pub unresolved_count: u64,
    pub rejected_count: u64,
    pub read_count: u64,
    pub invalid_count: u64,
    /// A row for each second of the schedule, and further rows up to the last settlement.
    pub seconds: Vec<SecondSummary>,
    scheduled_second_count: usize,
    /// Indexed by window and series.
    windows: Vec<[Histogram; SERIES_COUNT]>,
    /// Per shard, when one of its requests had no first certificate.
    pub waiting_times: Vec<TimeSet>,
}

impl TimeSet {
    fn insert(&mut self, range_ms: Range<u32>) {
        let (mut start, end) = (range_ms.start as usize, range_ms.end as usize);
        self.0.resize(self.0.len().max(end.div_ceil(64)), 0);
        while start < end {
            let bit_count = (64 - start % 64).min(end - start);
            self.0[start / 64] |= u64::MAX >> (64 - bit_count) << (start % 64);
            start += bit_count;
        }
    }

    pub fn contains(&self, time_ms: u32) -> bool {
        self.0.get(time_ms as usize / 64).is_some_and(|word| word >> (time_ms % 64) & 1 == 1)
    }

    fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }
}

impl SampleSummary {
    pub fn new(workload: &Workload) -> Self {
        let second_count = workload.get_duration_s().ceil() as usize;
        Self {
            unresolved_count: 0,
            rejected_count: 0,
            read_count: 0,
            invalid_count: 0,
            seconds: vec![SecondSummary::default(); second_count],
            scheduled_second_count: second_count,
            windows: vec![Default::default(); second_count.div_ceil(WINDOW_S)],
            waiting_times: vec![TimeSet::default(); workload.count_shards_at(f64::MAX)],
        }
    }

    fn get_second(&mut self, second: usize) -> &mut SecondSummary {
        self.seconds.resize_with(self.seconds.len().max(second + 1), SecondSummary::default);
        &mut self.seconds[second]
    }

    pub fn add_sample(&mut self, sample: &Sample, disruptions: &Disruptions) {
        let second = (sample.scheduled_ms as usize / 1000).min(self.scheduled_second_count - 1);
        if sample.kind == RequestKind::Availability {
            return self.windows[second / WINDOW_S][Series::Availability as usize].add(sample.final_us, 1);
        }
        *match (sample.resolution, sample.kind) {
            (Resolution::Unresolved, _) => &mut self.unresolved_count,
            (Resolution::Settled, _) => {
                &mut self.get_second(sample.get_finished_ms() as usize / 1000).settled
            }
            (Resolution::Rejected, _) => &mut self.rejected_count,
            (Resolution::Completed, RequestKind::Read) => &mut self.read_count,
            (Resolution::Completed, _) => &mut self.invalid_count,
        } += 1;
        let (row, window) = (&mut self.seconds[second], &mut self.windows[second / WINDOW_S]);
        row.offered += 1;
        row.sent_late += u64::from(sample.is_late);
        row.held_back += u64::from(sample.is_held_back);
        let mut add_final = |series: Series| window[series as usize].add(sample.final_us, 1);
        match sample.kind {
            RequestKind::Transfer => add_final(Series::Transfer),
            RequestKind::Purchase => add_final(Series::Purchase),
            RequestKind::Cart => add_final(Series::Cart),
            RequestKind::Read => add_final(Series::Read),
            RequestKind::Old => add_final(Series::Old),
            RequestKind::TicketOperation | RequestKind::Invalid | RequestKind::Availability => {}
        }
        if !sample.is_write() {
            return;
        }
        add_final(Series::All);
        if sample.is_background {
            add_final(Series::Background);
        }
        if !disruptions.touches_moved_bucket(sample) {
            add_final(Series::Unmoved);
        }
        if !disruptions.touches_faulted_shard(sample) {
            add_final(Series::Unfaulted);
        }
        window[Series::Saved as usize].add(sample.saved_us, 1);
        if sample.decided_weight > 0 {
            window[Series::Decided as usize].add(sample.decided_us, sample.decided_weight);
        }
        row.write_latencies.add(sample.final_us, 1);
        let shard = disruptions.get_owner(sample.buckets[0], sample.scheduled_ms);
        let waited_ms = (u64::from(sample.saved_us).min(CLIENT_TIMEOUT) / 1000) as u32;
        self.waiting_times[shard.index()].insert(sample.scheduled_ms..sample.scheduled_ms + waited_ms);
    }

    pub fn merge(&mut self, other: &Self) {
        self.unresolved_count += other.unresolved_count;
        self.rejected_count += other.rejected_count;
        self.read_count += other.read_count;
        self.invalid_count += other.invalid_count;
        for (second, other) in other.seconds.iter().enumerate() {
            let row = self.get_second(second);
            row.offered += other.offered;
            row.settled += other.settled;
            row.sent_late += other.sent_late;
            row.held_back += other.held_back;
            row.write_latencies.merge(&other.write_latencies);
        }
        let histograms = self.windows.iter_mut().flatten().zip(other.windows.iter().flatten());
        histograms.for_each(|(histogram, other)| histogram.merge(other));
        self.waiting_times.iter_mut().zip(&other.waiting_times).for_each(|(times, other)| times.merge(other));
    }

    pub fn count_windows(&self) -> usize {
        self.windows.len()
    }

    pub fn list_windows(&self, series: Series) -> impl Iterator<Item = &Histogram> {
        self.windows.iter().map(move |window| &window[series as usize])
    }
}
