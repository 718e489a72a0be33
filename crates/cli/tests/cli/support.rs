//! Helpers for tests that run the binary.

use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use mojave_testbed::{Console, NetworkDirectory, NetworkSpec, Progress};
use mojave_types::Parameters;
use rustix::process::{Pid, Signal};
use serde_json::Value;

/// It only ends a test that would otherwise hang.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const CPUS_PER_NETWORK: usize = 8;

/// Runs at most one network per `CPUS_PER_NETWORK`, also across test processes, so that no machine is overloaded.
pub fn lock_machine() -> File {
    let slot_count = (std::thread::available_parallelism().unwrap().get() / CPUS_PER_NETWORK).max(1);
    loop {
        for slot in 0..slot_count {
            let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("network-{slot}.lock"));
            let file = File::create(path).unwrap();
            match file.try_lock() {
                Ok(()) => return file,
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => panic!("cannot lock slot {slot}: {error}"),
            }
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Returns the first three bytes of loopback addresses. They are random, so that tests can run in parallel.
pub fn create_random_subnet() -> String {
    format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>())
}

/// Returns `mojave ARGUMENTS` with `directory` as its working and temporary directory.
pub fn create_command(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_mojave"));
    command.args(arguments).current_dir(directory).env("TMPDIR", directory).env_remove("MOJAVE_NETWORK");
    command
}

struct SilentProgress;

impl Progress for SilentProgress {
    fn show_stage(&self, _: &str) {}
    fn show_detail(&self, _: &str) {}
    fn show_warning(&self, _: &str) {}
}

/// Writes a network of one shard with other parameters, which `mojave localnet` then starts.
pub fn create_network(directory: &Path, set_parameters: impl FnOnce(&mut Parameters)) {
    create_network_from_spec(directory, |spec| set_parameters(&mut spec.hosts.parameters));
}

pub fn create_network_from_spec(directory: &Path, edit_spec: impl FnOnce(&mut NetworkSpec)) {
    let mut spec = NetworkSpec::for_loopback("test", 1, 4).unwrap();
    edit_spec(&mut spec);
    let (derived, _) = spec.derive_network().unwrap();
    let validators: Vec<_> = derived.network.validators().collect();
    let console = Console { progress: &SilentProgress, interrupt: &Default::default() };
    NetworkDirectory::new(&directory.join("mojave-network"))
        .unwrap()
        .populate(derived, &validators, console)
        .unwrap();
}

fn describe_output(output: &Output) -> String {
    format!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr))
}

/// Returns the standard output.
#[track_caller]
pub fn expect_success(directory: &Path, arguments: &[&str]) -> String {
    let output = create_command(directory, arguments).output().unwrap();
    assert!(output.status.success(), "mojave {arguments:?}: {}\n{}", output.status, describe_output(&output));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn expect_failure(directory: &Path, arguments: &[&str], expected_message: &str) {
    let output = create_command(directory, arguments).output().unwrap();
    let text = describe_output(&output);
    assert!(!output.status.success() && text.contains(expected_message), "mojave {arguments:?}:\n{text}");
}

/// Runs commands in a directory, and returns their JSON output.
pub struct Shell<'a>(pub &'a Path);

pub fn split_words(command: &str) -> Vec<&str> {
    command.split_whitespace().collect()
}

impl Shell<'_> {
    #[track_caller]
    pub fn run(&self, command: &str) -> Value {
        serde_json::from_str(&expect_success(self.0, &split_words(&format!("{command} --json")))).unwrap()
    }

    #[track_caller]
    pub fn expect_error(&self, command: &str, expected_message: &str) {
        expect_failure(self.0, &split_words(command), expected_message);
    }

    #[track_caller]
    pub fn get_balance(&self, account: &str) -> u64 {
        self.run(&format!("account show {account}"))["balance"].as_str().unwrap().parse().unwrap()
    }

    pub fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.0.join(name)).unwrap()
    }

    pub fn write(&self, name: &str, text: &str) {
        std::fs::write(self.0.join(name), text).unwrap();
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_done() {
        assert!(started.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    rustix::process::kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Returns the state letter of a process that has not exited.
pub fn read_process_state(pid: u32) -> Option<char> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
    let (state, thread_count) = (fields[0], fields[17]);
    // The main thread becomes a zombie first, while the others still have the sockets and file locks.
    state.chars().next().filter(|_| state != "Z" || thread_count != "1")
}

/// A command in the background, with both of its outputs on one pipe. Dropping it kills it.
pub struct Background {
    pub child: Child,
    output: BufReader<std::io::PipeReader>,
}

impl Background {
    pub fn start(directory: &Path, arguments: &[&str]) -> Self {
        Self::spawn(&mut create_command(directory, arguments))
    }

    pub fn spawn(command: &mut Command) -> Self {
        let (reader, writer) = std::io::pipe().unwrap();
        command.stdin(Stdio::null()).stdout(writer.try_clone().unwrap()).stderr(writer);
        Self { child: command.spawn().unwrap(), output: BufReader::new(reader) }
    }

    /// Reads only standard error.
    pub fn spawn_with_output(command: &mut Command, output: Stdio) -> Self {
        let (reader, writer) = std::io::pipe().unwrap();
        command.stdin(Stdio::null()).stdout(output).stderr(writer);
        Self { child: command.spawn().unwrap(), output: BufReader::new(reader) }
    }

    /// Starts `mojave localnet ARGUMENTS` and waits until it is ready.
    pub fn start_localnet(directory: &Path, arguments: &[&str]) -> Self {
        let mut localnet = Self::start(directory, &[&["localnet"], arguments].concat());
        localnet.read_until("Ready.");
        localnet
    }

    /// Returns the output up to the line that contains `marker`.
    #[track_caller]
    pub fn read_until(&mut self, marker: &str) -> String {
        let mut text = String::new();
        while !text.contains(marker) {
            assert!(
                self.output.read_line(&mut text).unwrap() > 0,
                "the output ended before {marker:?}:\n{text}"
            );
        }
        text
    }

    /// Returns whether the command succeeded, and the rest of its output.
    pub fn wait(&mut self) -> (bool, String) {
        let mut text = String::new();
        self.output.read_to_string(&mut text).unwrap();
        (self.child.wait().unwrap().success(), text)
    }

    pub fn list_children(&self) -> Vec<u32> {
        let is_child = |pid: &u32| {
            let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
            status.is_ok_and(|status| status.contains(&format!("\nPPid:\t{}\n", self.child.id())))
        };
        let names = std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name());
        let mut pids: Vec<u32> =
            names.filter_map(|name| name.to_str()?.parse().ok()).filter(is_child).collect();
        pids.sort_unstable();
        pids
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
