//! The result of a call of the threaded client, for blocking and for asynchronous callers.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_channel::oneshot;

use crate::ClientError;
use crate::worker::CallGuard;

/// Completes a [`Pending`].
pub(crate) type Promise<T> = oneshot::Sender<Result<T, ClientError>>;

/// A call that has started. Call [`Self::wait`], or await it on any runtime. Dropping every `Pending` of a call
/// cancels the call, though a request that was already sent may still execute.
#[must_use = "dropping it cancels the call"]
pub struct Pending<T> {
    receiver: oneshot::Receiver<Result<T, ClientError>>,
    guard: Arc<CallGuard>,
}

impl<T> Pending<T> {
    pub(crate) fn new(guard: Arc<CallGuard>) -> (Promise<T>, Self) {
        let (promise, receiver) = oneshot::channel();
        (promise, Self { receiver, guard })
    }

    pub(crate) fn get_guard(&self) -> Arc<CallGuard> {
        self.guard.clone()
    }

    /// Returns the result if the call has ended. It must not be called again after that.
    pub fn try_take(&mut self) -> Option<Result<T, ClientError>> {
        self.receiver.try_recv().unwrap_or(Some(Err(ClientError::Stopped)))
    }

    /// Blocks the thread until the call ends.
    pub fn wait(self) -> Result<T, ClientError> {
        pollster::block_on(self)
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.receiver).poll(context).map(|result| result.unwrap_or(Err(ClientError::Stopped)))
    }
}
