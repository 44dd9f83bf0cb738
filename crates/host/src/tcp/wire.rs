//! One connection, as either end sees it: numbered messages in both directions.
//!
//! ```text
//! call (8) | size of its whole message (4) | the next piece of that message
//! ```
//!
//! Messages take turns, a piece each, so a small one never waits for all of a large one. Whatever is queued goes out in
//! one write. A peer that is paused or cut off closes nothing, so each end says something every second, and gives up
//! on one that has long been silent.

use std::collections::{HashMap, VecDeque};
use std::io::{Error, ErrorKind, Result};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

/// How many calls may be open on one connection.
pub(super) const MAX_CALLS: usize = 4096;
pub(super) const MAX_MESSAGE_BYTES: usize = 1 << 30;
const HEADER_BYTES: usize = 12;
const PIECE_BYTES: usize = 128 << 10;
const TICK: Duration = Duration::from_secs(1);
const MAX_SILENT_TICKS: u32 = 6;
/// In place of a size.
const ABANDONED: u32 = u32::MAX;
/// Calls count from 1. Abandoning this one only shows that the sender is alive.
const NO_CALL: u64 = 0;

/// A request or its reply. `None` if the sender has abandoned the call.
pub(super) type Message = (u64, Option<Bytes>);

pub(super) struct Wire {
    socket: TcpStream,
    input: BytesMut,
    /// Messages of which only some pieces have come.
    arriving: HashMap<u64, Vec<u8>>,
    output: BytesMut,
    /// Each with its call and its size.
    unsent: VecDeque<(u64, u32, Bytes)>,
    ticks: Interval,
    silent_ticks: u32,
}

impl Wire {
    pub fn new(socket: TcpStream) -> Self {
        socket.set_nodelay(true).ok();
        let mut ticks = interval_at(Instant::now() + TICK, TICK);
        // Time that this process spent paused is not the other's silence.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (input, arriving, output, unsent) = Default::default();
        Self { socket, input, arriving, output, unsent, ticks, silent_ticks: 0 }
    }

    /// It must be within [`MAX_MESSAGE_BYTES`], and goes out during [`Self::next`].
    pub fn send(&mut self, call: u64, message: Bytes) {
        self.unsent.push_back((call, message.len() as u32, message));
    }

    pub fn abandon(&mut self, call: u64) {
        self.unsent.retain(|(other, ..)| *other != call);
        self.unsent.push_back((call, ABANDONED, Bytes::new()));
    }

    /// Sends what is queued, until a whole message has come. May be dropped half way without losing anything.
    pub async fn next(&mut self) -> Result<Message> {
        loop {
            if let Some(message) = self.take_message()? {
                return Ok(message);
            }
            self.fill_output();
            self.input.reserve(PIECE_BYTES / 2);
            let (mut reader, mut writer) = self.socket.split();
            tokio::select! {
                biased;
                written = writer.write_buf(&mut self.output), if !self.output.is_empty() => drop(written?),
                read = reader.read_buf(&mut self.input) => match read? {
                    0 => return Err(Error::new(ErrorKind::UnexpectedEof, "it closed the connection")),
                    _ => self.silent_ticks = 0,
                },
                _ = self.ticks.tick() => self.tick()?,
            }
        }
    }

    fn tick(&mut self) -> Result<()> {
        self.silent_ticks += 1;
        if self.silent_ticks > MAX_SILENT_TICKS {
            return Err(Error::new(ErrorKind::TimedOut, "it has fallen silent"));
        }
        // A node has hundreds of connections, and few are busy. The others must not keep the buffers of busier days.
        for buffer in [&mut self.input, &mut self.output].into_iter().filter(|buffer| buffer.is_empty()) {
            *buffer = BytesMut::new();
        }
        self.abandon(NO_CALL);
        Ok(())
    }

    fn fill_output(&mut self) {
        while self.output.len() < PIECE_BYTES
            && let Some((call, size, mut rest)) = self.unsent.pop_front()
        {
            self.output.put_u64_le(call);
            self.output.put_u32_le(size);
            self.output.put((&mut rest).take(PIECE_BYTES));
            self.unsent.extend(rest.has_remaining().then_some((call, size, rest)));
        }
    }

    fn take_message(&mut self) -> Result<Option<Message>> {
        while let Some(mut header) = self.input.get(..HEADER_BYTES) {
            let (call, size) = (header.get_u64_le(), header.get_u32_le());
            if size == ABANDONED {
                self.input.advance(HEADER_BYTES);
                self.arriving.remove(&call);
                match call {
                    NO_CALL => continue,
                    _ => return Ok(Some((call, None))),
                }
            }
            let (size, arrived) = (size as usize, self.arriving.get(&call).map_or(0, Vec::len));
            if size > MAX_MESSAGE_BYTES || size < arrived || self.arriving.len() > 2 * MAX_CALLS {
                return Err(Error::new(ErrorKind::InvalidData, "it sent too much, or nonsense"));
            }
            let piece_bytes = PIECE_BYTES.min(size - arrived);
            if self.input.len() < HEADER_BYTES + piece_bytes {
                break;
            }
            self.input.advance(HEADER_BYTES);
            let piece = self.input.split_to(piece_bytes);
            if piece_bytes == size {
                return Ok(Some((call, Some(piece.freeze()))));
            }
            self.arriving.entry(call).or_insert_with(|| Vec::with_capacity(size)).extend_from_slice(&piece);
            if arrived + piece_bytes == size {
                return Ok(Some((call, self.arriving.remove(&call).map(Bytes::from))));
            }
        }
        Ok(None)
    }
}
