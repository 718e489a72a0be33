//! The packets of one flush, for any number of destinations, and the one `sendmmsg` that sends them.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::AsRawFd;

use mio::net::UdpSocket;
use socket2::SockAddr;

const MAX_OFFLOAD_BYTES: usize = 65_000;
/// A larger batch is sent before the flush ends, while its bytes are still in the cache.
const MAX_BATCH_BYTES: usize = 256 << 10;

/// The control message that makes the kernel split a buffer into packets.
#[repr(C)]
struct SegmentControl {
    header: libc::cmsghdr,
    packet_bytes: u16,
}

struct Message {
    destination: SockAddr,
    range: Range<usize>,
    packet_bytes: usize,
}

pub(super) struct SendBatch {
    max_segment_count: usize,
    bytes: Vec<u8>,
    messages: Vec<Message>,
}

impl SendBatch {
    pub fn new(max_segment_count: usize) -> Self {
        Self { max_segment_count, bytes: Vec::new(), messages: Vec::new() }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= MAX_BATCH_BYTES
    }

    /// Adds `packets`, each of `packet_bytes`.
    pub fn push_packets(&mut self, destination: SocketAddr, packets: &[u8], packet_bytes: usize) {
        let segment_count = self.max_segment_count.min(MAX_OFFLOAD_BYTES / packet_bytes).max(1);
        for segments in packets.chunks(segment_count * packet_bytes) {
            let range = self.bytes.len()..self.bytes.len() + segments.len();
            self.bytes.extend_from_slice(segments);
            self.messages.push(Message { destination: destination.into(), range, packet_bytes });
        }
    }

    /// Empties the batch. A failure is packet loss, which the path repairs.
    pub fn send_messages(&mut self, socket: &UdpSocket) {
        let mut index = 0;
        while let Some(message) = self.messages.get(index) {
            index += send_from(socket, &self.bytes, &self.messages[index..]).unwrap_or_else(|error| {
                tracing::debug!(destination = ?message.destination.as_socket(), %error, "cannot send a datagram");
                // The kernel refuses segmentation offload on a device without checksum offload, and under IPsec.
                if error.raw_os_error() == Some(libc::EIO) {
                    self.max_segment_count = 1;
                }
                1
            });
        }
        self.messages.clear();
        self.bytes.clear();
    }
}

/// Returns how many of `messages` were sent, which is at least one. An error is that of the first.
#[allow(unsafe_code, reason = "no wrapper of sendmmsg can attach UDP_SEGMENT to a message")]
fn send_from(socket: &UdpSocket, bytes: &[u8], messages: &[Message]) -> io::Result<usize> {
    let build_parts = |message: &Message| {
        let payload = &bytes[message.range.clone()];
        // SAFETY: the struct consists of integers.
        let mut control: SegmentControl = unsafe { std::mem::zeroed() };
        (control.header.cmsg_level, control.header.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
        control.header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<u16>()) as _;
        control.packet_bytes = message.packet_bytes as u16;
        (libc::iovec { iov_base: payload.as_ptr().cast_mut().cast(), iov_len: payload.len() }, control)
    };
    let mut parts: Vec<_> = messages.iter().map(build_parts).collect();
    let build_header = |(message, (payload, control)): (&Message, &mut (libc::iovec, SegmentControl))| {
        // SAFETY: the struct consists of integers and pointers, which may be null.
        let mut entry: libc::mmsghdr = unsafe { std::mem::zeroed() };
        let header = &mut entry.msg_hdr;
        header.msg_name = message.destination.as_ptr().cast_mut().cast();
        header.msg_namelen = message.destination.len();
        if payload.iov_len > message.packet_bytes {
            header.msg_control = std::ptr::from_mut(control).cast();
            header.msg_controllen = size_of::<SegmentControl>() as _;
        }
        (header.msg_iov, header.msg_iovlen) = (payload, 1);
        entry
    };
    let mut headers: Vec<_> = messages.iter().zip(&mut parts).map(build_header).collect();
    // SAFETY: the descriptor is open. `headers` points into `bytes`, `messages` and `parts`, which outlive the call and
    // which the kernel only reads.
    let sent_count =
        unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0) };
    if sent_count > 0 { Ok(sent_count as usize) } else { Err(io::Error::last_os_error()) }
}
