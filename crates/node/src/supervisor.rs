//! Runs several child processes, restarts those that exit, and stops them all on SIGTERM or SIGINT.

use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_flow::compute_backoff;
use mojave_types::Micros;
use rustix::process::{Pid, Signal};
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::exit_code::HALT_EXIT_CODE;
use crate::process::StopReason;

const MIN_RESTART_DELAY: Micros = 250_000;
/// A child that ran for this long also restarts with the minimum delay.
const MAX_RESTART_DELAY: Micros = 30_000_000;
/// The time between SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct RestartBackoff {
    failure_count: u32,
}

impl RestartBackoff {
    /// Returns the time until the next start, or `None` if the process has halted.
    pub fn record_exit(&mut self, status: ExitStatus, run_time: Duration) -> Option<Duration> {
        if run_time >= Duration::from_micros(MAX_RESTART_DELAY) || status.success() {
            self.failure_count = 0;
        }
        (status.code() != Some(HALT_EXIT_CODE)).then(|| self.record_failure())
    }

    fn record_failure(&mut self) -> Duration {
        self.failure_count += 1;
        Duration::from_micros(compute_backoff(MIN_RESTART_DELAY, self.failure_count - 1, MAX_RESTART_DELAY))
    }
}

enum State {
    Waiting { start_at: Instant },
    Running { child: Child, started_at: Instant },
    Halted,
}

struct Supervised {
    name: String,
    command: Command,
    state: State,
    backoff: RestartBackoff,
}

impl Supervised {
    fn update_state(&mut self) -> Result<()> {
        match &mut self.state {
            State::Waiting { start_at } if *start_at <= Instant::now() => match self.command.spawn() {
                Ok(child) => {
                    tracing::info!(validator = self.name, pid = child.id(), "started");
                    self.state = State::Running { child, started_at: Instant::now() };
                }
                Err(error) => {
                    tracing::error!(validator = self.name, %error, "cannot start");
                    self.state = State::Waiting { start_at: Instant::now() + self.backoff.record_failure() };
                }
            },
            State::Running { child, started_at } => {
                if let Some(status) = child.try_wait()? {
                    let run_time = started_at.elapsed();
                    self.handle_exit(status, run_time);
                }
            }
            State::Waiting { .. } | State::Halted => {}
        }
        Ok(())
    }

    fn handle_exit(&mut self, status: ExitStatus, run_time: Duration) {
        let Some(restart_delay) = self.backoff.record_exit(status, run_time) else {
            tracing::error!(validator = self.name, "halted; it will not be restarted");
            self.state = State::Halted;
            return;
        };
        tracing::warn!(validator = self.name, %status, ?restart_delay, "exited");
        self.state = State::Waiting { start_at: Instant::now() + restart_delay };
    }
}

/// Runs the named commands until a signal arrives or all have halted. Each child gets a pipe as its standard input,
/// which closes if the supervisor dies.
pub fn supervise_processes(commands: Vec<(String, Command)>) -> Result<StopReason> {
    let signals = spawn_signal_thread()?;
    let create_process = |(name, mut command): (String, Command)| {
        command.stdin(Stdio::piped());
        let state = State::Waiting { start_at: Instant::now() };
        Supervised { name, command, state, backoff: RestartBackoff::default() }
    };
    let mut processes: Vec<_> = commands.into_iter().map(create_process).collect();
    loop {
        processes.iter_mut().try_for_each(Supervised::update_state)?;
        if processes.iter().all(|process| matches!(process.state, State::Halted)) {
            return Ok(StopReason::Halted("every validator of this host has halted".to_owned()));
        }
        let start_times = processes.iter().filter_map(|process| match process.state {
            State::Waiting { start_at } => Some(start_at),
            _ => None,
        });
        let timeout = start_times.min().map_or(Duration::MAX, |time| time.duration_since(Instant::now()));
        if let Ok(SIGTERM | SIGINT) = signals.recv_timeout(timeout) {
            return stop_processes(processes, &signals).map(|()| StopReason::Requested);
        }
    }
}

fn spawn_signal_thread() -> Result<Receiver<i32>> {
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGCHLD])?;
    let (sender, receiver) = mpsc::sync_channel(1);
    let forward_signals = move || signals.forever().try_for_each(|signal| sender.send(signal));
    std::thread::Builder::new().name("signals".to_owned()).spawn(forward_signals)?;
    Ok(receiver)
}

fn stop_processes(processes: Vec<Supervised>, signals: &Receiver<i32>) -> Result<()> {
    tracing::info!("stopping all validators");
    let mut children = Vec::new();
    for process in processes {
        if let State::Running { child, .. } = process.state {
            rustix::process::kill_process(Pid::from_child(&child), Signal::TERM)?;
            children.push((process.name, child));
        }
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for (name, mut child) in children {
        while child.try_wait()?.is_none() {
            if signals.recv_timeout(deadline.duration_since(Instant::now())).is_err() {
                tracing::warn!(validator = name, timeout = ?STOP_TIMEOUT, "did not stop; sending SIGKILL");
                child.kill()?;
                child.wait()?;
            }
        }
    }
    Ok(())
}
