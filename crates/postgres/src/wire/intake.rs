//! Reading from a client's socket, and counting how much it has sent.

use std::os::fd::AsRawFd;

use bytes::BytesMut;
use nix::libc;
use tokio::io::AsyncReadExt;
use tokio_util::either::Either;

use super::BUFFER_BYTES;
use super::encryption::Socket;

pub(super) struct InputCounts {
    /// How much has been put in the buffer.
    pub read_bytes: u64,
    /// That, and what is known to wait in the kernel.
    pub arrived_bytes: u64,
}

impl InputCounts {
    pub fn after(input: &[u8]) -> Self {
        Self { read_bytes: input.len() as u64, arrived_bytes: input.len() as u64 }
    }

    /// Says whether the client is still there.
    pub async fn read_more(&mut self, socket: &mut Socket, input: &mut BytesMut) -> bool {
        if input.capacity() - input.len() < BUFFER_BYTES / 4 {
            input.reserve(BUFFER_BYTES);
        }
        let Ok(bytes @ 1..) = socket.read_buf(input).await else { return false };
        self.read_bytes += bytes as u64;
        let waiting_bytes = if input.len() == input.capacity() { waiting_bytes(socket) } else { 0 };
        self.arrived_bytes = self.read_bytes + waiting_bytes;
        true
    }
}

/// What the kernel has received and not yet handed over. Encrypted bytes say nothing sure about the plain ones.
fn waiting_bytes(socket: &Socket) -> u64 {
    let Either::Left(Either::Left(plain)) = socket else { return 0 };
    let mut bytes: libc::c_int = 0;
    // SAFETY: The socket is open, and this request writes one integer. If it fails, that stays zero.
    unsafe { libc::ioctl(plain.as_raw_fd(), libc::FIONREAD, &raw mut bytes) };
    bytes.try_into().unwrap_or(0)
}
