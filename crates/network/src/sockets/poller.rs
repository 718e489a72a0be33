//! Waiting for sockets, timeouts and other threads, with microsecond deadlines.

use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use mio::{Events, Poll, Registry, Token};
use rustix::event::{PollFd, PollFlags, Timespec};

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_EVENTS_PER_POLL: usize = 1024;
const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default)]
enum Activity {
    #[default]
    Running,
    Sleeping,
    Polling,
}

#[derive(Default)]
struct WakeState {
    activity: Activity,
    is_woken: bool,
}

struct Shared {
    state: Mutex<WakeState>,
    condition: Condvar,
    poll_waker: mio::Waker,
}

/// Ends the current or the next `Endpoint::poll` from another thread.
#[derive(Clone)]
pub struct Waker(Arc<Shared>);

impl Waker {
    /// Makes a system call only if the endpoint's thread is blocked and not yet woken.
    pub fn wake(&self) {
        let mut state = self.lock_state();
        let was_woken = std::mem::replace(&mut state.is_woken, true);
        let activity = state.activity;
        drop(state);
        match activity {
            Activity::Sleeping if !was_woken => self.0.condition.notify_one(),
            Activity::Polling if !was_woken => {
                self.0.poll_waker.wake().expect("the waker owns its file descriptor, so a write succeeds");
            }
            _ => {}
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, WakeState> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) struct Readiness {
    pub token: Token,
    /// It is also set by an error and by the end of the stream.
    pub is_readable: bool,
    pub is_writable: bool,
}

pub(super) struct Poller {
    poll: Poll,
    events: Events,
    waker: Waker,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let poll_waker = mio::Waker::new(poll.registry(), WAKER_TOKEN)?;
        let waker =
            Waker(Arc::new(Shared { state: Mutex::default(), condition: Condvar::new(), poll_waker }));
        Ok(Self { poll, events: Events::with_capacity(MAX_EVENTS_PER_POLL), waker })
    }

    pub fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn get_waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Blocks for `duration` while ignoring the sockets. Returns whether a waker ended the wait.
    pub fn sleep(&self, duration: Duration) -> bool {
        let mut state = self.waker.lock_state();
        if !duration.is_zero() {
            state.activity = Activity::Sleeping;
            let result = self.waker.0.condition.wait_timeout_while(state, duration, |state| !state.is_woken);
            state = result.unwrap_or_else(PoisonError::into_inner).0;
        }
        std::mem::take(&mut *state).is_woken
    }

    /// Blocks until a socket is ready, a waker is called or about `timeout` has passed. It may return up to a
    /// millisecond early. Returns whether a waker was called.
    pub fn poll_sockets(&mut self, mut timeout: Option<Duration>) -> io::Result<bool> {
        let mut state = self.waker.lock_state();
        if state.is_woken {
            timeout = Some(Duration::ZERO);
        } else if timeout != Some(Duration::ZERO) {
            state.activity = Activity::Polling;
        }
        drop(state);
        self.events.clear();
        let result = self.wait_for_events(timeout);
        let is_woken = std::mem::take(&mut *self.waker.lock_state()).is_woken;
        match result {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
            _ => Ok(is_woken),
        }
    }

    /// Returns the socket events of the last poll.
    pub fn list_events(&self) -> impl Iterator<Item = &mio::event::Event> {
        self.events.iter().filter(|event| event.token() != WAKER_TOKEN)
    }

    /// `epoll_wait` takes whole milliseconds and mio rounds up, so a shorter timeout uses `ppoll` on the epoll
    /// descriptor, and a longer one is rounded down.
    fn wait_for_events(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        if let Some(timeout) = timeout.filter(|timeout| !timeout.is_zero() && *timeout < MILLISECOND) {
            let timeout = Timespec { tv_sec: 0, tv_nsec: timeout.subsec_nanos().into() };
            let descriptor = PollFd::from_borrowed_fd(self.poll.registry().as_fd(), PollFlags::IN);
            if rustix::event::poll(&mut [descriptor], Some(&timeout))? == 0 {
                return Ok(());
            }
        }
        let timeout =
            timeout.map(|timeout| Duration::new(timeout.as_secs(), timeout.subsec_millis() * 1_000_000));
        self.poll.poll(&mut self.events, timeout)
    }
}
