//! The state of a service whose job is a set of repeated tasks. It is ready while all of them succeed.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use crate::report::Labels;
use crate::{Report, build_routes, start_listener};

/// A task is overdue only after this multiple of its usual interval, so that a slow network is no failure.
const OVERDUE_FACTOR: u32 = 4;

struct TaskState {
    name: String,
    timeout: Duration,
    succeeded_at: Option<Instant>,
    /// The times between its last successes, newest first.
    intervals: [Duration; 2],
    is_failing: bool,
    failure_count: u64,
}

impl TaskState {
    fn describe_problem(&self) -> Option<String> {
        // The lower of two, since the interval that ends an outage says nothing about the delay.
        let timeout = self.timeout.max(self.intervals[0].min(self.intervals[1]) * OVERDUE_FACTOR);
        let problem = match self.succeeded_at.map(|time| time.elapsed()) {
            _ if self.is_failing => "has failed; see the log".to_owned(),
            None => "has not succeeded yet".to_owned(),
            Some(age) if age > timeout => format!("has not succeeded for {} s", age.as_secs()),
            Some(_) => return None,
        };
        Some(format!("task {} {problem}", self.name))
    }
}

#[derive(Default)]
struct State {
    metrics: Report,
    tasks: Vec<TaskState>,
}

/// Clones share their state.
#[derive(Clone, Default)]
pub struct ServiceStatus(Arc<Mutex<State>>);

#[derive(Clone)]
pub struct Task {
    status: ServiceStatus,
    index: usize,
}

impl ServiceStatus {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The task counts as failing once it has had no success for `timeout`.
    pub fn add_task(&self, name: impl ToString, timeout: Duration) -> Task {
        let tasks = &mut self.lock_state().tasks;
        tasks.push(TaskState {
            name: name.to_string(),
            timeout,
            succeeded_at: None,
            intervals: Default::default(),
            is_failing: false,
            failure_count: 0,
        });
        Task { status: self.clone(), index: tasks.len() - 1 }
    }

    pub fn set_gauge(&self, name: &'static str, help: &'static str, labels: Labels, value: impl Into<f64>) {
        self.lock_state().metrics.set_gauge(name, help, labels, value);
    }

    pub fn add_count(&self, name: &'static str, help: &'static str, labels: Labels, count: u64) {
        self.lock_state().metrics.add_count(name, help, labels, count);
    }

    pub fn build_report(&self) -> Report {
        let state = self.lock_state();
        let mut report = state.metrics.clone();
        for task in &state.tasks {
            let (labels, problem) = (vec![("task", task.name.clone())], task.describe_problem());
            report.set_gauge("task_ready", "1 while the task succeeds.", labels.clone(), problem.is_none());
            report.add_count("task_failures", "Failed attempts of the task.", labels, task.failure_count);
            report.problems.extend(problem);
        }
        report
    }

    /// Serves the routes on a thread of its own, and returns the bound address.
    pub fn start_listener(&self, service: &'static str, address: SocketAddr) -> anyhow::Result<SocketAddr> {
        let status = self.clone();
        let build_report = move || {
            let mut report = status.build_report();
            report.problems.extend(status.lock_state().tasks.is_empty().then(|| "starting".to_owned()));
            std::future::ready(report)
        };
        start_listener(address, build_routes(service, build_report))
    }
}

impl Task {
    pub fn record_result(&self, is_success: bool) {
        let task = &mut self.status.lock_state().tasks[self.index];
        task.is_failing = !is_success;
        if is_success {
            let previous = task.succeeded_at.replace(Instant::now());
            task.intervals = [previous.map(|time| time.elapsed()).unwrap_or_default(), task.intervals[0]];
        } else {
            task.failure_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_is_a_problem_until_it_succeeds_and_when_it_fails_or_hangs() {
        let status = ServiceStatus::default();
        let task = status.add_task("read", Duration::from_secs(60));
        assert_eq!(status.build_report().problems, ["task read has not succeeded yet"]);
        task.record_result(true);
        task.record_result(false);
        assert_eq!(status.build_report().problems, ["task read has failed; see the log"]);
        task.record_result(true);
        assert!(status.build_report().problems.is_empty());
        status.lock_state().tasks[0].succeeded_at = Instant::now().checked_sub(Duration::from_secs(61));
        assert_eq!(status.build_report().problems, ["task read has not succeeded for 61 s"]);
        status.lock_state().tasks[0].intervals = [Duration::from_secs(30); 2];
        assert!(status.build_report().problems.is_empty());
    }
}
