//! Turns a result's rows into messages, and sends them in order.
//!
//! Rows go in *pieces*. A small piece is written on the connection's own task. A larger one is written on the engine's threads, while
//! the connection sends those before it, so a large result goes as fast as its client reads. That takes memory from a budget, and
//! when there is none, every piece is small.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use silt_core::{Error, Result};
use silt_sql::types::output::Printer;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::row_format::RowFormat;
use crate::wire::{Client, FREE_BYTES, HeldMemory, ReplyBuffer};

/// A piece stays in a core's cache, and takes well under a millisecond.
const MAX_PIECE_BYTES: usize = 384 << 10;
const MAX_PIECES_AHEAD: usize = 6;
/// A message's tag and length, and the number of its fields.
const ROW_BYTES: usize = 7;

/// The rows of one batch that are still to be sent.
#[derive(Default)]
pub(super) struct UnsentRows {
    printers: Arc<[Printer]>,
    rows: Range<usize>,
    /// The number of rows that the next piece is tried with.
    piece_rows: usize,
}

impl UnsentRows {
    pub fn new(printers: Vec<Printer>, count: usize) -> Self {
        Self { printers: printers.into(), rows: 0..count, piece_rows: count }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// The next rows, and their size. That is over `max_bytes` only if there is just one.
    fn measure(&mut self, max_rows: usize, max_bytes: usize) -> (Range<usize>, usize) {
        loop {
            let count = self.piece_rows.min(self.rows.len()).min(max_rows);
            let rows = self.rows.start..self.rows.start + count;
            let bytes = count * ROW_BYTES + self.printers.iter().map(|it| it.size_of(rows.clone())).sum::<usize>();
            self.piece_rows = (count * (max_bytes / 8 * 7) / bytes).clamp(1, 2 * count);
            if bytes <= max_bytes || count == 1 {
                return (rows, bytes);
            }
        }
    }
}

pub(super) struct PieceSender<'a> {
    pub client: &'a mut Client,
    format: Arc<RowFormat>,
    threads: &'a Handle,
    /// Whether a cancellation may stop it halfway.
    can_stop: bool,
    ahead: VecDeque<AbortOnDropHandle<Result<(ReplyBuffer, HeldMemory)>>>,
    /// Those of the pieces that are ahead too.
    pub rows_taken: u64,
}

impl<'a> PieceSender<'a> {
    pub fn new(client: &'a mut Client, format: RowFormat, threads: &'a Handle, can_stop: bool) -> Self {
        Self { client, format: Arc::new(format), threads, can_stop, ahead: VecDeque::new(), rows_taken: 0 }
    }

    pub fn is_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// Takes one piece, of at least one row.
    pub async fn take(&mut self, unsent: &mut UnsentRows, max_rows: usize) -> Result<()> {
        if self.ahead.len() == MAX_PIECES_AHEAD {
            self.send_oldest().await?;
        }
        let (mut rows, mut bytes) = unsent.measure(max_rows, MAX_PIECE_BYTES);
        let is_for_threads = (bytes > FREE_BYTES || self.is_ahead()) && bytes <= MAX_PIECE_BYTES;
        let room = is_for_threads.then(|| self.client.budgets.try_for_rows_ahead(bytes)).flatten();
        if room.is_none() && bytes > FREE_BYTES {
            (rows, bytes) = unsent.measure(max_rows, FREE_BYTES);
        }
        let (format, printers, are_first) = (self.format.clone(), unsent.printers.clone(), self.rows_taken == 0);
        unsent.rows.start = rows.end;
        self.rows_taken += rows.len() as u64;
        let write = move |replies: &mut ReplyBuffer| format.write(&printers, rows, are_first, replies);
        if let Some(room) = room {
            self.ahead.push_back(AbortOnDropHandle::new(self.threads.spawn(async move {
                let mut piece = ReplyBuffer::with_capacity(bytes);
                piece.or_nothing(write).map(|()| (piece, room))
            })));
            return Ok(());
        }
        self.catch_up().await?;
        let _room =
            if bytes > FREE_BYTES { Some(Box::pin(self.client.room_for_row(bytes - ROW_BYTES)).await?) } else { None };
        self.client.replies.or_nothing(write)?;
        self.flush_if_full().await
    }

    pub async fn send_oldest(&mut self) -> Result<()> {
        let Some(writing) = self.ahead.pop_front() else { return Ok(()) };
        let (piece, _room) = writing.await.map_err(Error::internal)??;
        self.client.replies.append(piece);
        self.flush_if_full().await
    }

    pub async fn catch_up(&mut self) -> Result<()> {
        while self.is_ahead() {
            self.send_oldest().await?;
        }
        Ok(())
    }

    async fn flush_if_full(&mut self) -> Result<()> {
        if self.client.is_full() {
            self.client.flush().await?;
            // A fast reader would otherwise keep this thread from other connections, and from heartbeats.
            tokio::task::yield_now().await;
            // One batch can be many gigabytes of rows.
            if self.can_stop {
                self.client.check()?;
            }
        }
        Ok(())
    }
}
