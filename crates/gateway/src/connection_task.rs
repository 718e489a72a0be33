//! Runs a connection and all its HTTP/2 calls as one task, in turns.
//!
//! With a task per call, threads spend more time on waking each other and on the connection's locks than on the calls.
//! See `journal/decisions/gateway-single-writes.md`.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_util::future::{BoxFuture, poll_fn};
use futures_util::stream::FuturesUnordered;
use futures_util::task::AtomicWaker;
use futures_util::{FutureExt, StreamExt};

/// A connection with this many calls in progress pauses after each turn, so that the next one has more work.
const MIN_PACED_CALL_COUNT: usize = 64;
/// The timer rounds it up to its next millisecond.
const TURN_PAUSE: Duration = Duration::from_micros(500);
/// A connection that still has work after this many passes lets other tasks run.
const MAX_PASSES_PER_TURN: usize = 8;

/// Polls each call that hyper starts at once, while its data is still in the CPU's cache.
#[derive(Clone)]
pub struct CallExecutor {
    calls: Arc<Mutex<FuturesUnordered<BoxFuture<'static, ()>>>>,
    signal: Arc<WorkSignal>,
    waker: Waker,
}

impl Default for CallExecutor {
    fn default() -> Self {
        let signal = Arc::<WorkSignal>::default();
        Self { calls: Arc::default(), waker: signal.clone().into(), signal }
    }
}

impl CallExecutor {
    /// Adds `new_call`, and polls the calls that have work. Returns how many remain.
    fn poll_calls(&self, new_call: Option<BoxFuture<'static, ()>>) -> usize {
        let mut calls = self.calls.lock().unwrap_or_else(PoisonError::into_inner);
        calls.extend(new_call);
        while let Poll::Ready(Some(())) = calls.poll_next_unpin(&mut Context::from_waker(&self.waker)) {}
        calls.len()
    }
}

impl<F: Future + Send + 'static> hyper::rt::Executor<F> for CallExecutor {
    fn execute(&self, call: F) {
        // Each call would otherwise find the task's budget spent, and be polled again.
        self.poll_calls(Some(Box::pin(tokio::task::unconstrained(call.map(drop)))));
    }
}

/// Dropping it cancels the calls. Each of them holds a clone of the executor, so nothing else would ever free them.
struct CallCanceller<'a>(&'a CallExecutor);

impl Drop for CallCanceller<'_> {
    fn drop(&mut self) {
        self.0.calls.lock().unwrap_or_else(PoisonError::into_inner).clear();
    }
}

/// Notes that there is work, and wakes the task only while that waits for work.
#[derive(Default)]
struct WorkSignal {
    has_work: AtomicBool,
    idle_task: AtomicWaker,
}

impl Wake for WorkSignal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_work.swap(true, Ordering::AcqRel) {
            self.idle_task.wake();
        }
    }
}

impl WorkSignal {
    fn take_work(&self) -> bool {
        self.has_work.swap(false, Ordering::AcqRel)
    }

    async fn wait_for_work(&self) {
        poll_fn(|context| {
            self.idle_task.register(context.waker());
            if self.take_work() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        self.idle_task.take();
    }
}

/// Returns once `connection` ends, which cancels its calls. `executor` is that of `connection`.
pub async fn run_connection(connection: impl Future, executor: CallExecutor) {
    let _canceller = CallCanceller(&executor);
    let (mut connection, CallExecutor { signal, waker, .. }) = (pin!(connection), &executor);
    loop {
        let (mut has_work, mut call_count) = (true, 0);
        for _ in 0..MAX_PASSES_PER_TURN {
            call_count = executor.poll_calls(None);
            if connection.as_mut().poll(&mut Context::from_waker(waker)).is_ready() {
                return;
            }
            has_work = signal.take_work();
            if !has_work {
                break;
            }
        }
        if has_work {
            tokio::task::yield_now().await;
            continue;
        }
        if call_count >= MIN_PACED_CALL_COUNT {
            tokio::time::sleep(TURN_PAUSE).await;
        }
        signal.wait_for_work().await;
    }
}
