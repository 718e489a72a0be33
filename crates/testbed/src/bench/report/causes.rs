//! Names what may have slowed a window. `docs/benchmarks.md` states the thresholds.

use std::ops::Range;

use serde::Serialize;

use super::{Report, Second};

const SATURATED_CPU_PERCENT: f64 = 90.0;
const CPU_PRESSURE_PERCENT: f64 = 50.0;
const STEAL_PERCENT: f64 = 10.0;
/// Logs are synced all the time, so I/O pressure must also be twice that of the run's median second.
const IO_PRESSURE_PERCENT: f64 = 20.0;
const MEMORY_PRESSURE_PERCENT: f64 = 5.0;
const OTHER_CPU_FRACTION: f64 = 0.25;
const LATE_FRACTION: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Fault,
    Moves,
    Cpu,
    OtherProcesses,
    Steal,
    Io,
    Memory,
    Generator,
}

impl Report {
    /// Returns whether a fault starts or ends in `range_s`, or is being recovered from.
    fn has_fault_change(&self, range_s: &Range<f64>) -> bool {
        let validator_faults =
            self.faults.iter().map(|fault| (fault.started_s, fault.ended_s, fault.recovery_ms));
        let gateway_faults =
            self.gateway_faults.iter().map(|fault| (fault.started_s, fault.ended_s, Some(0)));
        validator_faults.chain(gateway_faults).any(|(started_s, ended_s, recovery_ms)| {
            let recovery_s = recovery_ms.map_or(f64::INFINITY, |time_ms| time_ms as f64 / 1000.0);
            started_s.is_some_and(|start| range_s.contains(&start))
                || ended_s.is_some_and(|end| end < range_s.end && range_s.start <= end + recovery_s)
        })
    }

    fn list_causes(&self, rows: &[Second], median_io_percent: f64) -> Vec<Cause> {
        let range_s = rows[0].second as f64..(rows[0].second + rows.len()) as f64;
        let cpu_count = self.resources.as_ref().map_or(usize::MAX, |resources| resources.cpu_count) as f64;
        let is_in_any_second = |is_present: &dyn Fn(&Second) -> bool| rows.iter().any(is_present);
        let has_moves = self.moves.iter().any(|moved| {
            moved.started_s < range_s.end
                && range_s.start <= moved.started_s + moved.duration_ms as f64 / 1000.0
        });
        let is_cpu_short = |Second { machine, .. }: &Second| {
            machine.cpu_busy_percent + machine.cpu_steal_percent >= SATURATED_CPU_PERCENT
                || machine.cpu_pressure_percent >= CPU_PRESSURE_PERCENT
        };
        let min_io_percent = IO_PRESSURE_PERCENT.max(2.0 * median_io_percent).min(100.0);
        let causes = [
            (Cause::Fault, self.has_fault_change(&range_s)),
            (Cause::Moves, has_moves),
            (Cause::Cpu, is_in_any_second(&is_cpu_short)),
            (
                Cause::OtherProcesses,
                is_in_any_second(&|row| row.other_cpu_s >= cpu_count * OTHER_CPU_FRACTION),
            ),
            (Cause::Steal, is_in_any_second(&|row| row.machine.cpu_steal_percent >= STEAL_PERCENT)),
            (Cause::Io, is_in_any_second(&|row| row.machine.io_pressure_percent >= min_io_percent)),
            (
                Cause::Memory,
                is_in_any_second(&|row| row.machine.memory_pressure_percent >= MEMORY_PRESSURE_PERCENT),
            ),
            (
                Cause::Generator,
                is_in_any_second(&|row| row.sent_late as f64 > row.offered as f64 * LATE_FRACTION),
            ),
        ];
        causes.into_iter().filter_map(|(cause, is_present)| is_present.then_some(cause)).collect()
    }

    /// Fills in `causes` of every window and second.
    pub(super) fn assign_causes(&mut self) {
        let mut io_percents: Vec<f64> =
            self.timeline.iter().map(|row| row.machine.io_pressure_percent).collect();
        io_percents.sort_by(f64::total_cmp);
        let median_io_percent = io_percents[io_percents.len() / 2];
        let list_by_chunk = |size| -> Vec<_> {
            self.timeline.chunks(size).map(|rows| self.list_causes(rows, median_io_percent)).collect()
        };
        let (by_second, by_window) = (list_by_chunk(1), list_by_chunk(super::WINDOW_S));
        self.timeline.iter_mut().zip(by_second).for_each(|(row, causes)| row.causes = causes);
        self.windows.iter_mut().zip(by_window).for_each(|(window, causes)| window.causes = causes);
    }
}
