//! Settings of the running process, and further processes of the same program.

use std::convert::Infallible;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use rustix::fs::MemfdFlags;
use rustix::process::{Resource, Rlimit, Signal};

/// Set in the environment of every child of a test network's launcher.
pub const SUPERVISED_VARIABLE: &str = "MOJAVE_SUPERVISED";
const STATE_VARIABLE: &str = "MOJAVE_INHERITED_STATE";
/// How long a panic waits for `exec` to end its thread.
const EXEC_TIMEOUT: Duration = Duration::from_secs(60);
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

/// Raises the soft limit on open files to the hard limit, for this process and its children.
pub fn raise_file_limit() {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    // On failure the old limit stays, and is enough for a small network.
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Returns a command for the running program, even if a package upgrade has replaced its file since.
pub fn create_own_command() -> io::Result<Command> {
    let mut command = Command::new("/proc/self/exe");
    command.arg0(std::env::current_exe()?);
    Ok(command)
}

/// Like `exec` of [`create_own_command`] with the current arguments. The new run gets `state` from [`read_inherited_state`].
pub fn restart_with_state(state: &[u8]) -> io::Result<Infallible> {
    // A variable is limited to 128 KiB. The descriptor stays open in all later runs, which use it again.
    let (path, _file) = match std::env::var_os(STATE_VARIABLE) {
        Some(path) => (path, None),
        None => {
            let file = rustix::fs::memfd_create("state", MemfdFlags::empty())?;
            (format!("/proc/self/fd/{}", file.as_raw_fd()).into(), Some(file))
        }
    };
    std::fs::write(&path, state)?;
    // During `exec` the kernel refuses new threads. The panic of a thread that spawns one would abort the process.
    let panic_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        std::thread::sleep(EXEC_TIMEOUT);
        panic_hook(info);
    }));
    Err(create_own_command()?.args(std::env::args_os().skip(1)).env(STATE_VARIABLE, path).exec())
}

/// Returns `None` unless [`restart_with_state`] has started this run.
pub fn read_inherited_state() -> io::Result<Option<Vec<u8>>> {
    std::env::var_os(STATE_VARIABLE).map(std::fs::read).transpose()
}

/// The kernel names a process of [`create_own_command`] `exe`, under which `top` and `pgrep` would list it.
pub fn restore_process_name() {
    if rustix::thread::name().is_ok_and(|name| name.as_bytes() == b"exe") {
        // The call fails only for an invalid pointer.
        let _ = rustix::thread::set_name(c"mojave");
    }
}

#[test]
fn restart_survives_threads_that_spawn_threads() {
    const CHILD_VARIABLE: &str = "MOJAVE_TEST_RESTARTS";
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        let arguments = ["restart_survives_threads_that_spawn_threads", "--nocapture"];
        let output = create_own_command().unwrap().args(arguments).env(CHILD_VARIABLE, "1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"));
        return assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    }
    let restart_count = read_inherited_state().unwrap().map_or(0, |state| state[0]);
    if restart_count == 100 {
        let paths = std::fs::read_dir("/proc/self/fd").unwrap().flat_map(|entry| entry?.path().read_link());
        return assert_eq!(paths.filter(|path| path.to_string_lossy().contains("memfd:state")).count(), 1);
    }
    for _ in 0..4 {
        std::thread::spawn(|| while std::thread::spawn(|| {}).join().is_ok() {});
    }
    std::thread::sleep(Duration::from_millis(2));
    restart_with_state(&[restart_count + 1]).unwrap();
}
