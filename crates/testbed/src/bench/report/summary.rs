//! The report as text.

use std::fmt::{self, Formatter};

use indicatif::{HumanBytes, HumanCount};

use super::causes::Cause;
use super::{Percentiles, Report};
use crate::bench::seats::SeatCounts;
use crate::load::get_variant_name;
use crate::local::machine_load::MachineLoad;

const MACHINE_HEADER: &str = "  busy%  steal%  cpu wait%  io wait%  mem wait%  causes";

fn format_causes(causes: &[Cause]) -> String {
    causes.iter().map(get_variant_name).collect::<Vec<_>>().join(", ")
}

/// Returns the columns of `MACHINE_HEADER`.
fn format_machine(load: &MachineLoad, causes: &[Cause]) -> String {
    let columns = format!(
        "{:>7}{:>8}{:>11}{:>10}{:>11}  {}",
        load.cpu_busy_percent,
        load.cpu_steal_percent,
        load.cpu_pressure_percent,
        load.io_pressure_percent,
        load.memory_pressure_percent,
        format_causes(causes)
    );
    columns.trim_end().to_owned()
}

impl Report {
    fn write_requests(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let requests = &self.requests;
        let counts = [
            (requests.offered, "offered"),
            (requests.settled, "settled"),
            (requests.rejected, "rejected"),
            (requests.unresolved, "unresolved"),
            (requests.invalid, "invalid"),
            (requests.reads, "reads"),
            (requests.counters.sent_late, "sent late"),
        ];
        let counts = counts.map(|(count, name)| format!("{} {name}", HumanCount(count)));
        writeln!(out, "requests    {}\n            {}", counts[..4].join(", "), counts[4..].join(", "))?;
        if requests.counters.bot_requests > 0 {
            writeln!(out, "            {} more from bots", HumanCount(requests.counters.bot_requests))?;
        }
        for (reason, count) in self.reasons.iter().filter(|(reason, _)| reason.starts_with("unresolved")) {
            writeln!(out, "            {} {reason}", HumanCount(*count))?;
        }
        writeln!(
            out,
            "throughput  {} settled/s at best; {} offered/s with a p99 under 1 s",
            HumanCount(self.peak_settled_per_s as u64),
            HumanCount(self.max_rate_with_p99_under_1s as u64)
        )
    }

    fn write_seats(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if self.seats == SeatCounts::default() {
            return Ok(());
        }
        let SeatCounts { sold_to_fans, sold_to_bots, held, available } = self.seats;
        let [fans, bots, held, available] = [sold_to_fans, sold_to_bots, held, available].map(HumanCount);
        writeln!(
            out,
            "seats       {fans} sold to fans, {bots} sold to bots, {held} held, {available} available"
        )?;
        let (fan_count, bot_count) =
            (self.requests.counters.ordering_fans, self.requests.counters.ordering_bots);
        if bot_count > 0 {
            let compute_percent = |bots: u64, fans: u64| 100.0 * bots as f64 / (bots + fans).max(1) as f64;
            let (seats, accounts) =
                (compute_percent(sold_to_bots, sold_to_fans), compute_percent(bot_count, fan_count));
            writeln!(
                out,
                "            bots have {seats:.1}% of the sold seats and {accounts:.1}% of the accounts that ordered"
            )?;
        }
        Ok(())
    }

    fn write_latencies(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "latency, ms   {:>7}{:>7}{:>7}{:>7}{:>18}",
            "p50", "p90", "p99", "max", "worst window p99"
        )?;
        let latencies = &self.latency_ms;
        let mut rows = vec![
            ("all", &latencies.all),
            ("commit", &latencies.commit),
            ("saved", &latencies.saved),
            ("decided", &latencies.decided),
            ("background", &latencies.background),
            ("transfer", &latencies.transfer),
            ("purchase", &latencies.purchase),
            ("cart", &latencies.cart),
            ("read", &latencies.read),
            ("availability", &latencies.availability),
            ("old", &latencies.old),
        ];
        rows.extend((!self.moves.is_empty()).then_some(("unmoved", &latencies.unmoved)));
        rows.extend((!self.faults.is_empty()).then_some(("unfaulted", &latencies.unfaulted)));
        for (name, distribution) in rows {
            if let Some((Percentiles { p50, p90, p99, max, .. }, worst)) =
                distribution.overall.zip(distribution.worst_window_p99)
            {
                writeln!(out, "  {name:<12}{p50:>7}{p90:>7}{p99:>7}{max:>7}{worst:>18}")?;
            }
        }
        if let Some(age_ms) = self.max_availability_age_ms {
            writeln!(out, "the oldest availability that a read returned was {age_ms} ms old")?;
        }
        Ok(())
    }

    fn write_resources(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Some(resources) = &self.resources else { return Ok(()) };
        writeln!(
            out,
            "validators  {:.1} cores ({:.1} in the kernel), {:.0} us per request\n            \
             at most {} resident each; in all {} on disk, {} written",
            self.validator_cpu_s.unwrap_or(0.0) / self.duration_s,
            resources.validator_system_cpu_s / self.duration_s,
            resources.validator_cpu_us_per_request,
            HumanBytes(self.max_validator_rss_bytes.unwrap_or(0)),
            HumanBytes(resources.max_disk_bytes),
            HumanBytes(resources.disk_written_bytes)
        )?;
        writeln!(
            out,
            "testbed     {:.0} us per request on {} generator threads, genesis in {:.1} s\n            \
             {:.1} cores in all, and {:.1} for the archiver, the planner and gateways",
            resources.generator_cpu_s * 1e6
                / (self.requests.offered + self.requests.counters.bot_requests).max(1) as f64,
            resources.generator_thread_count,
            resources.genesis_s,
            resources.testbed_cpu_s / self.duration_s,
            resources.service_cpu_s / self.duration_s
        )
    }

    fn write_moves_and_faults(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if !self.plans.is_empty() {
            let get_max =
                |read: fn(&super::MoveReport) -> u64| self.moves.iter().map(read).max().unwrap_or(0);
            writeln!(
                out,
                "moves       {} finished ({} by the planner), {} incomplete\n            \
                 at most {}, {} ms long, {} ms unavailable",
                self.moves.len(),
                self.moves.iter().filter(|report| report.initiator == "planner").count(),
                self.incomplete_move_count,
                HumanBytes(get_max(|report| report.bytes)),
                get_max(|report| report.duration_ms),
                get_max(|report| report.unavailable_ms)
            )?;
        }
        for fault in &self.gateway_faults {
            let start =
                fault.started_s.map_or("never started".to_owned(), |time_s| format!("at {time_s:.1} s"));
            writeln!(out, "fault       {} of gateway {} {start}", fault.kind, fault.gateway)?;
        }
        for fault in &self.faults {
            let Some(started_s) = fault.started_s else {
                writeln!(out, "fault       {} never started", fault.kind)?;
                continue;
            };
            writeln!(
                out,
                "fault       {} of {} at {started_s:.1} s: {}, {}",
                fault.kind,
                fault.validators.len(),
                if fault.exercised { "exercised" } else { "NOT exercised" },
                fault
                    .recovery_ms
                    .map_or("NOT recovered".into(), |time_ms| format!("recovered in {time_ms} ms"))
            )?;
        }
        Ok(())
    }

    /// Returns a table with a row per window.
    pub fn format_windows(&self) -> String {
        let header = format!(
            "  from s  offered/s  settled/s   p50 ms   p99 ms  unmoved p99  unfaulted p99{MACHINE_HEADER}\n"
        );
        self.windows.iter().fold(header, |table, row| {
            table
                + &format!(
                    "{:>8}{:>11.0}{:>11.0}{:>9}{:>9}{:>13}{:>15}{}\n",
                    row.start_s,
                    row.offered_per_s,
                    row.settled_per_s,
                    row.p50_ms,
                    row.p99_ms,
                    row.unmoved_p99_ms,
                    row.unfaulted_p99_ms,
                    format_machine(&row.machine, &row.causes)
                )
        })
    }

    /// Returns a table with a row per second.
    pub fn format_seconds(&self) -> String {
        let header = format!(
            "  second  offered  settled   p50 ms   p99 ms  cores  RSS MiB  DAG MiB  log MiB{MACHINE_HEADER}\n"
        );
        self.timeline.iter().fold(header, |table, row| {
            table
                + &format!(
                    "{:>8}{:>9}{:>9}{:>9}{:>9}{:>7.1}{:>9}{:>9}{:>9}{}\n",
                    row.second,
                    row.offered,
                    row.settled,
                    row.p50_ms,
                    row.p99_ms,
                    row.validator_cpu_s,
                    row.max_validator_rss_bytes >> 20,
                    row.max_dag_bytes >> 20,
                    row.max_log_bytes >> 20,
                    format_machine(&row.machine, &row.causes)
                )
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "workload    {}, {} s", self.workload, self.duration_s)?;
        self.warnings.iter().try_for_each(|warning| writeln!(out, "WARNING     {warning}"))?;
        self.write_requests(out)?;
        self.write_seats(out)?;
        self.write_latencies(out)?;
        if let Some(worst) =
            self.windows.iter().max_by_key(|window| window.p99_ms).filter(|worst| !worst.causes.is_empty())
        {
            writeln!(out, "worst window from {} s: {}", worst.start_s, format_causes(&worst.causes))?;
        }
        writeln!(out, "commit gap  at most {} ms", self.max_commit_gap_ms)?;
        self.write_resources(out)?;
        self.write_moves_and_faults(out)?;
        if let Some(error) = &self.error {
            writeln!(out, "error       {error}")?;
        }
        write!(out, "{}", self.check)
    }
}
