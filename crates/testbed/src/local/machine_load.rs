//! How busy the whole machine is, from `/proc/stat` and the kernel's pressure stall information.

use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use procfs::{CpuPressure, Current, CurrentSI, IoPressure, KernelStats, MemoryPressure};
use serde::Serialize;

/// Each figure is a percentage of an interval, or 0 if the kernel does not report it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct MachineLoad {
    /// Of the time of all CPUs.
    pub cpu_busy_percent: f64,
    /// The time of all CPUs that the hypervisor gave to other machines.
    pub cpu_steal_percent: f64,
    /// The time in which some thread waited for a CPU, for I/O and for memory.
    pub cpu_pressure_percent: f64,
    pub io_pressure_percent: f64,
    pub memory_pressure_percent: f64,
}

/// Totals since the machine started.
#[derive(Clone, Copy, Debug)]
pub struct MachineCounters {
    read_at: Instant,
    pub busy_s: f64,
    steal_s: f64,
    idle_s: f64,
    /// For a CPU, for I/O and for memory.
    stalled_us: [u64; 3],
}

impl MachineLoad {
    /// Returns the higher of each figure.
    pub fn max(self, other: Self) -> Self {
        Self {
            cpu_busy_percent: self.cpu_busy_percent.max(other.cpu_busy_percent),
            cpu_steal_percent: self.cpu_steal_percent.max(other.cpu_steal_percent),
            cpu_pressure_percent: self.cpu_pressure_percent.max(other.cpu_pressure_percent),
            io_pressure_percent: self.io_pressure_percent.max(other.io_pressure_percent),
            memory_pressure_percent: self.memory_pressure_percent.max(other.memory_pressure_percent),
        }
    }
}

impl MachineCounters {
    pub fn read() -> Self {
        let ticks = KernelStats::current().map(|statistics| statistics.total).map_or([0; 3], |cpu| {
            let busy = cpu.user + cpu.nice + cpu.system + cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
            [busy, cpu.steal.unwrap_or(0), cpu.idle + cpu.iowait.unwrap_or(0)]
        });
        let [busy_s, steal_s, idle_s] = ticks.map(|ticks| ticks as f64 / procfs::ticks_per_second() as f64);
        let stalled_us = [
            CpuPressure::current().map_or(0, |pressure| pressure.some.total),
            IoPressure::current().map_or(0, |pressure| pressure.some.total),
            MemoryPressure::current().map_or(0, |pressure| pressure.some.total),
        ];
        Self { read_at: Instant::now(), busy_s, steal_s, idle_s, stalled_us }
    }

    pub fn measure_since(&self, earlier: &Self) -> MachineLoad {
        let to_percent = |part: f64, total: f64| (part / total.max(1e-9) * 100.0).clamp(0.0, 100.0).round();
        let (busy_s, steal_s) = (self.busy_s - earlier.busy_s, self.steal_s - earlier.steal_s);
        let total_s = busy_s + steal_s + self.idle_s - earlier.idle_s;
        let elapsed_us = (self.read_at - earlier.read_at).as_micros() as f64;
        let [cpu_pressure_percent, io_pressure_percent, memory_pressure_percent] = [0, 1, 2].map(|index| {
            to_percent(self.stalled_us[index].saturating_sub(earlier.stalled_us[index]) as f64, elapsed_us)
        });
        MachineLoad {
            cpu_busy_percent: to_percent(busy_s, total_s),
            cpu_steal_percent: to_percent(steal_s, total_s),
            cpu_pressure_percent,
            io_pressure_percent,
            memory_pressure_percent,
        }
    }
}
