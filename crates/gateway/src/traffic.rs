//! What callers get for their signed requests: latencies and results by cause, for `/metrics`, the dashboard and the log.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hdrhistogram::Histogram;
use mojave_monitor::Report;
use mojave_types::RequestKey;
use serde::Serialize;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::error::{ApiError, Code, ErrorCode};

const INTERVAL: Duration = Duration::from_secs(1);
/// A summary covers this many intervals, of which the newest is incomplete.
const INTERVAL_COUNT: usize = 6;
/// The gateway is overloaded while more than one in this many answers is slow or `overloaded`.
const OVERLOAD_RATIO: u64 = 100;
/// Fewer such answers in a summary are no overload, however few answers it has.
const MIN_OVERLOAD_COUNT: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ResultKind {
    Succeeded,
    /// The ledger has decided against the request.
    Rejected,
    /// Any other error, including a timeout.
    Refused,
}

/// The cause of a success is empty.
type ResultKey = (ResultKind, String);

#[derive(Serialize, ToSchema)]
struct ResultRate {
    result: ResultKind,
    /// An error's code, or a more specific name. It is empty for a success.
    cause: String,
    count: u64,
}

/// The answers to signed requests that this gateway gave in the last `duration_ms`. A resend counts again.
#[derive(Serialize, ToSchema)]
pub struct TrafficSummary {
    duration_ms: u64,
    /// From the call's arrival to the answer, of outcomes and timeouts. Null if there was none.
    p50_ms: Option<u64>,
    p99_ms: Option<u64>,
    /// The most frequent first.
    results: Vec<ResultRate>,
    /// The answers with the code `overloaded`.
    overloaded_count: u64,
    /// The outcomes and timeouts that took over 1 s, or ten quorum reads if that is longer.
    slow_count: u64,
    /// Whether those two counts together are over 1% of the answers, and at least 20.
    is_overloaded: bool,
}

struct Interval {
    started_at: Instant,
    latencies_ms: Histogram<u64>,
    counts: HashMap<ResultKey, u64>,
    overloaded_count: u64,
    slow_count: u64,
    slowest: Option<(Duration, RequestKey)>,
}

impl Interval {
    fn new() -> Self {
        Self {
            started_at: Instant::now(),
            latencies_ms: Histogram::new(2).expect("2 significant digits are valid"),
            counts: HashMap::new(),
            overloaded_count: 0,
            slow_count: 0,
            slowest: None,
        }
    }
}

struct State {
    /// Newest first, and never empty.
    intervals: VecDeque<Interval>,
    /// Of the intervals that were removed.
    earlier_counts: BTreeMap<ResultKey, u64>,
}

pub struct Traffic(Mutex<State>);

fn get_name(value: impl Serialize) -> String {
    serde_json::to_value(value).and_then(serde_json::from_value).unwrap_or_default()
}

impl Default for Traffic {
    fn default() -> Self {
        Self(Mutex::new(State { intervals: [Interval::new()].into(), earlier_counts: BTreeMap::new() }))
    }
}

impl Traffic {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `slow_key` is the request's key if `latency` is above the normal limit.
    pub fn record_answer(&self, error: Option<&ApiError>, latency: Duration, slow_key: Option<RequestKey>) {
        let code = error.map(ApiError::get_code);
        let kind = match code {
            None => ResultKind::Succeeded,
            Some(ErrorCode::Rejection(_)) => ResultKind::Rejected,
            Some(ErrorCode::Gateway(_)) => ResultKind::Refused,
        };
        let cause = error.map(|error| error.get_cause().map_or_else(|| get_name(code), str::to_owned));
        let interval = &mut self.lock_state().intervals[0];
        *interval.counts.entry((kind, cause.unwrap_or_default())).or_default() += 1;
        interval.overloaded_count += u64::from(code == Some(ErrorCode::Gateway(Code::Overloaded)));
        // Quick refusals would hide the wait of the other callers.
        if kind != ResultKind::Refused || code == Some(ErrorCode::Gateway(Code::Timeout)) {
            _ = interval.latencies_ms.record(latency.as_millis() as u64);
            interval.slow_count += u64::from(slow_key.is_some());
            interval.slowest = interval.slowest.max(slow_key.map(|key| (latency, key)));
        }
    }

    pub fn build_summary(&self) -> TrafficSummary {
        let mut total = Interval::new();
        for interval in &self.lock_state().intervals {
            total.started_at = interval.started_at;
            total.latencies_ms += &interval.latencies_ms;
            interval
                .counts
                .iter()
                .for_each(|(key, count)| *total.counts.entry(key.clone()).or_default() += count);
            total.overloaded_count += interval.overloaded_count;
            total.slow_count += interval.slow_count;
        }
        let Interval { started_at, latencies_ms, counts, overloaded_count, slow_count, .. } = total;
        let get_quantile =
            |quantile| (!latencies_ms.is_empty()).then(|| latencies_ms.value_at_quantile(quantile));
        let (answer_count, delayed_count) = (counts.values().sum::<u64>(), overloaded_count + slow_count);
        let mut results: Vec<_> =
            counts.into_iter().map(|((result, cause), count)| ResultRate { result, cause, count }).collect();
        results.sort_by(|left, right| (right.count, &left.cause).cmp(&(left.count, &right.cause)));
        TrafficSummary {
            duration_ms: started_at.elapsed().max(INTERVAL).as_millis() as u64,
            p50_ms: get_quantile(0.5),
            p99_ms: get_quantile(0.99),
            results,
            overloaded_count,
            slow_count,
            is_overloaded: delayed_count >= MIN_OVERLOAD_COUNT
                && delayed_count * OVERLOAD_RATIO > answer_count,
        }
    }

    pub fn add_metrics(&self, report: &mut Report) {
        let summary = self.build_summary();
        for (quantile, latency_ms) in [("0.5", summary.p50_ms), ("0.99", summary.p99_ms)] {
            let (help, labels) =
                ("The callers' recent wait for outcomes.", vec![("quantile", quantile.to_owned())]);
            let latency_s = latency_ms.map_or(f64::NAN, |latency_ms| latency_ms as f64 / 1000.0);
            report.set_gauge("request_latency_seconds", help, labels, latency_s);
        }
        let help = "1 while over 1% of the recent answers are slow or `overloaded`.";
        report.set_gauge("overloaded", help, vec![], summary.is_overloaded);
        let state = self.lock_state();
        let recent_counts = state.intervals.iter().flat_map(|interval| &interval.counts);
        for ((kind, cause), count) in recent_counts.chain(&state.earlier_counts) {
            let labels = vec![("result", get_name(kind)), ("cause", cause.clone())];
            report.add_count("request_results", "Answers to signed requests.", labels, *count);
        }
    }

    /// Starts an interval, and returns the number of slow requests in the previous one and the slowest.
    fn start_interval(&self) -> (u64, Option<(Duration, RequestKey)>) {
        let State { intervals, earlier_counts } = &mut *self.lock_state();
        let slow_requests = (intervals[0].slow_count, intervals[0].slowest);
        intervals.push_front(Interval::new());
        for (key, count) in
            intervals.drain(INTERVAL_COUNT.min(intervals.len())..).flat_map(|oldest| oldest.counts)
        {
            *earlier_counts.entry(key).or_default() += count;
        }
        slow_requests
    }

    /// Logs one line per interval with slow requests, so that an overload cannot flood the log.
    pub async fn run_intervals(self: Arc<Self>) {
        let mut was_overloaded = false;
        loop {
            tokio::time::sleep(INTERVAL).await;
            if let (slow_count, Some((latency, key))) = self.start_interval() {
                let (latency_ms, account, request_id) = (latency.as_millis() as u64, key.account, key.id);
                tracing::info!(slow_count, latency_ms, %account, %request_id, "slowest request of the last second");
            }
            let TrafficSummary { is_overloaded, overloaded_count, slow_count, p99_ms, .. } =
                self.build_summary();
            match (std::mem::replace(&mut was_overloaded, is_overloaded), is_overloaded) {
                (false, true) => {
                    tracing::warn!(overloaded_count, slow_count, p99_ms, "an overload has started")
                }
                (true, false) => tracing::info!("the overload has ended"),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::{AccountId, RejectCode, RequestId};

    use super::*;

    const KEY: RequestKey = RequestKey { account: AccountId([1; 16]), id: RequestId([2; 16]) };

    #[test]
    fn refusals_are_an_overload_until_they_leave_the_summary_and_hide_no_latency() {
        let (traffic, refusal) =
            (Traffic::default(), ApiError::new(Code::Overloaded, "").with_cause("full_queue"));
        let rejection = ApiError::from_rejection(RejectCode::SeatUnavailable);
        (0..90).for_each(|_| traffic.record_answer(None, Duration::from_millis(100), None));
        (0..10).for_each(|_| traffic.record_answer(Some(&rejection), Duration::from_millis(200), None));
        assert!(!traffic.build_summary().is_overloaded);
        (0..1000).for_each(|_| traffic.record_answer(Some(&refusal), Duration::ZERO, None));
        let summary = traffic.build_summary();
        assert_eq!((summary.p50_ms, summary.p99_ms, summary.is_overloaded), (Some(100), Some(200), true));

        (0..INTERVAL_COUNT).for_each(|_| _ = traffic.start_interval());
        traffic.record_answer(None, Duration::from_millis(50), None);
        let mut report = Report::default();
        traffic.add_metrics(&mut report);
        let text = report.encode_metrics("gateway");
        for expected in [
            "overloaded 0.0",
            r#"request_latency_seconds{quantile="0.99"} 0.05"#,
            r#"request_results_total{result="succeeded",cause=""} 91.0"#,
            r#"request_results_total{result="rejected",cause="seat_unavailable"} 10.0"#,
            r#"request_results_total{result="refused",cause="full_queue"} 1000.0"#,
        ] {
            assert!(text.contains(&format!("mojave_gateway_{expected}\n")), "{expected} is not in {text}");
        }
    }

    #[test]
    fn slow_answers_are_an_overload_unless_they_are_few() {
        let traffic = Traffic::default();
        for count in 1..=MIN_OVERLOAD_COUNT {
            assert!(!traffic.build_summary().is_overloaded);
            traffic.record_answer(None, Duration::from_secs(count), Some(KEY));
        }
        assert!(traffic.build_summary().is_overloaded);
        let slowest = Some((Duration::from_secs(MIN_OVERLOAD_COUNT), KEY));
        assert_eq!(traffic.start_interval(), (MIN_OVERLOAD_COUNT, slowest));
    }
}
