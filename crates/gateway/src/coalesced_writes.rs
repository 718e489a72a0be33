//! Joins the writes of an HTTP/2 connection, whose library flushes after each response with a body.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

use crate::caller::Caller;
use crate::head_counter::HeadCounter;

const BUFFER_BYTES: usize = 32 << 10;

/// For HTTP/2, a flush takes effect at the next read, with which each poll of the connection starts.
pub struct CoalescedWrites<S> {
    stream: BufWriter<S>,
    caller: Arc<Caller>,
    is_flush_pending: bool,
    head_counter: HeadCounter,
}

impl<S: AsyncWrite + Unpin> CoalescedWrites<S> {
    pub fn new(stream: S, caller: Arc<Caller>) -> Self {
        Self {
            stream: BufWriter::with_capacity(BUFFER_BYTES, stream),
            caller,
            is_flush_pending: false,
            head_counter: HeadCounter::default(),
        }
    }

    fn record_write<T>(&self, result: Poll<T>) -> Poll<T> {
        self.caller.set_write_blocked(self.head_counter.is_http2() && result.is_pending());
        result
    }

    /// HTTP/1 never touches the buffer's memory. The version is known only after the first call has arrived.
    fn select_writer(&mut self) -> Pin<&mut (dyn AsyncWrite + Unpin + '_)> {
        Pin::new(if self.caller.is_multiplexed() { &mut self.stream } else { self.stream.get_mut() })
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for CoalescedWrites<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_flush_pending {
            self.is_flush_pending = Pin::new(&mut self.stream).poll_flush(context)?.is_pending();
        }
        let start = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        let head_count = self.head_counter.count_heads(&buffer.filled()[start..]);
        self.caller.add_unseen_calls(head_count as isize);
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CoalescedWrites<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = self.select_writer().poll_write(context, bytes);
        self.record_write(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = self.select_writer().poll_write_vectored(context, slices);
        self.record_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.stream.buffer().is_empty() {
            return Pin::new(&mut self.stream).poll_flush(context);
        }
        if !std::mem::replace(&mut self.is_flush_pending, true) {
            context.waker().wake_by_ref();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
