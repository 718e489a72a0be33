//! One supervised child process. It is killed when its handle is dropped or its parent dies.

use std::ffi::OsString;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::marker::PhantomData;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use mojave_node::{RestartBackoff, SUPERVISED_VARIABLE};
use rustix::process::{Pid, Signal};

use super::host::{self, ProcessUsage};
use crate::console::Progress;

const LOG_TAIL_BYTES: u64 = 16 << 10;
const LOG_TAIL_LINE_COUNT: usize = 20;
pub struct Process {
    name: String,
    child: Child,
    log_path: PathBuf,
    started_at: Instant,
    /// The kernel sends the parent-death signal when the starting thread ends, so the handle stays on that thread.
    _thread_bound: PhantomData<*const ()>,
}

impl Process {
    /// Starts `command` in a process group of its own, so that Ctrl-C reaches the launcher only.
    pub fn start(
        name: String,
        mut command: Command,
        arguments: &[OsString],
        log_path: PathBuf,
    ) -> Result<Self> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let child = command
            .args(arguments)
            .env(SUPERVISED_VARIABLE, "1")
            .env("NO_COLOR", "1")
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        Ok(Self { name, child, log_path, started_at: Instant::now(), _thread_bound: PhantomData })
    }

    pub fn read_usage(&self) -> ProcessUsage {
        host::read_usage(self.child.id()).unwrap_or_default()
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        rustix::process::kill_process(Pid::from_child(&self.child), signal)
            .with_context(|| format!("cannot send {signal:?} to {}", self.name))
    }

    pub fn write_input(&mut self, text: &str) -> Result<()> {
        let stdin = self.child.stdin.as_mut().context("standard input is not a pipe")?;
        let result = stdin.write_all(text.as_bytes());
        self.require_running()?;
        result.with_context(|| format!("cannot write to {}", self.name))
    }

    /// Fails with the end of the log if the process has exited.
    pub fn require_running(&mut self) -> Result<()> {
        if let Some(status) = self.child.try_wait()? {
            let tail = read_tail(&self.log_path).unwrap_or_else(|error| error.to_string());
            bail!(
                "{} exited unexpectedly ({status}). The end of {}:\n{tail}",
                self.name,
                self.log_path.display()
            );
        }
        Ok(())
    }

    /// Sends SIGKILL without waiting, so that many processes can die in parallel.
    pub fn kill(&mut self) {
        // The call fails only if the process has been reaped.
        let _ = self.child.kill();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        let _ = self.child.wait();
    }
}

/// When to replace a process that has exited by itself.
#[derive(Default)]
pub struct Restart {
    backoff: RestartBackoff,
    due_at: Option<Instant>,
}

impl Restart {
    /// Reports and removes `process` if it has exited. Returns whether its replacement is due.
    pub fn poll(&mut self, process: &mut Option<Process>, progress: &dyn Progress) -> Result<bool> {
        if let Some(Process { name, child, log_path, started_at, .. }) = process
            && let Some(status) = child.try_wait()?
        {
            let delay = self.backoff.record_exit(status, started_at.elapsed());
            let action = delay.map_or("has halted".to_owned(), |delay| format!("restarts in {delay:?}"));
            progress
                .show_warning(&format!("{name} exited ({status}) and {action}; see {}", log_path.display()));
            (self.due_at, *process) = (delay.map(|delay| Instant::now() + delay), None);
        }
        Ok(self.due_at.take_if(|due_at| *due_at <= Instant::now()).is_some())
    }
}

fn read_tail(path: &Path) -> std::io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<&str> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n"))
}
