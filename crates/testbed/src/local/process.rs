//! One supervised child process. It is killed when its handle is dropped or its parent dies.

use std::ffi::OsString;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::marker::PhantomData;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal};

use super::host::{self, ProcessUsage};

/// Set in the environment of every child.
const SUPERVISED_VARIABLE: &str = "MOJAVE_SUPERVISED";
const LOG_TAIL_BYTES: u64 = 16 << 10;
const LOG_TAIL_LINE_COUNT: usize = 20;
/// The load generator stands for clients on other machines, so it must not queue for a CPU behind 160 validators.
const CHILD_NICE_INCREMENT: i32 = 13;

/// In a child of the launcher, asks the kernel for SIGKILL when the launcher dies, and yields the CPU to the
/// launcher. Call it in `main`, before any thread starts.
///
/// Children also exit when their standard input closes, but a paused one cannot see that. Doing this in the child
/// instead of a `pre_exec` hook lets the launcher use `vfork`, which does not copy the page tables of its history.
pub fn bind_lifetime_to_launcher() {
    if std::env::var_os(SUPERVISED_VARIABLE).is_some() {
        // The call fails only for an invalid signal number.
        let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
        // Raising the own nice value needs no privilege.
        let _ = rustix::process::nice(CHILD_NICE_INCREMENT);
    }
}

pub struct Process {
    name: String,
    child: Child,
    log_path: PathBuf,
    /// The kernel sends the parent-death signal when the starting thread ends, so the handle stays on that thread.
    _thread_bound: PhantomData<*const ()>,
}

impl Process {
    /// Starts `executable` in a process group of its own, so that Ctrl-C reaches the launcher only.
    pub fn start(name: String, executable: &Path, arguments: &[OsString], log_path: PathBuf) -> Result<Self> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let child = Command::new(executable)
            .args(arguments)
            .env(SUPERVISED_VARIABLE, "1")
            .env("NO_COLOR", "1")
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {name} from {}", executable.display()))?;
        Ok(Self { name, child, log_path, _thread_bound: PhantomData })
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

fn read_tail(path: &Path) -> std::io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<&str> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n"))
}
