//! One HTTP/2 connection, which carries all of a thread's calls to one gateway.

use std::net::SocketAddr;

use anyhow::Result;
use bytes::Bytes;
use h2::client::SendRequest;
use http::{Request, Response};
use tokio::net::TcpStream;
use tokio::sync::OnceCell;

/// Large enough that flow control never delays a block's responses.
const RECEIVE_WINDOW_BYTES: u32 = 64 << 20;

/// It connects at its first call, and closes once it is dropped.
pub struct Connection {
    address: SocketAddr,
    /// `None` if connecting failed.
    sender: OnceCell<Option<SendRequest<Bytes>>>,
}

impl Connection {
    pub fn new(address: SocketAddr) -> Self {
        Self { address, sender: OnceCell::new() }
    }

    async fn connect(&self) -> Result<SendRequest<Bytes>> {
        let stream = TcpStream::connect(self.address).await?;
        stream.set_nodelay(true)?;
        let mut builder = h2::client::Builder::new();
        builder
            .initial_window_size(RECEIVE_WINDOW_BYTES)
            .initial_connection_window_size(RECEIVE_WINDOW_BYTES);
        let (sender, connection) = builder.handshake(stream).await?;
        // The runtime runs only a few times per turn, so a task that yielded for its budget would cap the rate.
        tokio::spawn(tokio::task::unconstrained(connection));
        Ok(sender)
    }

    /// Returns the response, unless the connection or the stream failed.
    pub async fn send_call(&self, head: Request<()>, body: Bytes) -> Option<Response<Vec<u8>>> {
        let sender = self.sender.get_or_init(|| async { self.connect().await.ok() }).await.clone()?;
        let (response, mut stream) = sender.ready().await.ok()?.send_request(head, body.is_empty()).ok()?;
        if !body.is_empty() {
            stream.send_data(body, true).ok()?;
        }
        let ((head, mut response), mut bytes) = (response.await.ok()?.into_parts(), Vec::new());
        while let Some(data) = response.data().await.transpose().ok()? {
            response.flow_control().release_capacity(data.len()).ok()?;
            bytes.extend_from_slice(&data);
        }
        Some(Response::from_parts(head, bytes))
    }
}
