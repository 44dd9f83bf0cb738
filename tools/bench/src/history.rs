//! What the clients saw: everything that the checker and the report go by.
//!
//! Times err on the engine's side. A request is stamped before it is sent and a reply after it has come, so
//! whatever the stamps say happened first really did.

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::workload::tiles::Tile;
use crate::workload::{Micros, Sequence};

/// The wait of something that failed.
pub const NEVER: Micros = Micros::MAX;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct History {
    /// For each source, every transaction that fell due. Sequence `n` is at index `n - 1`.
    pub writes: Vec<Vec<Write>>,
    pub answers: Vec<Answer>,
    /// The analysts' dashboards.
    pub waits: Vec<Wait>,
    pub viewers_waits: Vec<Wait>,
    /// The tables after the stream had stopped.
    pub ending: Option<FinalState>,
    /// Failed attempts by what they were and their SQLSTATE, such as `write 53000`.
    pub errors: BTreeMap<String, Errors>,
    /// How late the driver itself was, each time that it had nothing else to wait for.
    pub lateness: Vec<u32>,
    /// The text that the stream's acknowledged transactions carried.
    pub stream_bytes: u64,
    /// How far apart the drivers' clocks may be, if there were several.
    pub clock_error: Micros,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Write {
    pub changes: u32,
    /// When it was first sent.
    pub sent: Option<Micros>,
    pub acknowledged: Option<Micros>,
}

/// A tile's reply, and the snapshot that it claims.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub tile: Tile,
    #[serde(default)]
    pub audience: Audience,
    pub node: String,
    pub due: Micros,
    pub sent: Micros,
    pub received: Micros,
    /// `progress`, by source. Empty if that table did not have exactly one row for each.
    pub claims: Vec<Sequence>,
    pub rows: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Audience {
    #[default]
    Analysts,
    Viewers,
}

/// A dashboard, from when it was due to its last row.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub due: Micros,
    /// `None` if a tile failed.
    pub finished: Option<Micros>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Errors {
    pub count: u64,
    pub first_at: Micros,
    pub first_message: String,
}

impl Wait {
    pub fn length(&self) -> Micros {
        self.finished.map_or(NEVER, |finished| finished - self.due)
    }
}

impl History {
    /// Each transaction, with its source and its sequence.
    pub fn all_writes(&self) -> impl Iterator<Item = (u32, Sequence, &Write)> {
        (0..).zip(&self.writes).flat_map(|(source, writes)| (1..).zip(writes).map(move |(n, write)| (source, n, write)))
    }

    /// Frees the memory of a run that has no end, and is never checked.
    pub fn forget(&mut self) {
        *self = History { writes: vec![Vec::new(); self.writes.len()], ..History::default() };
    }

    /// Adds what another driver saw. Each drove sources of its own.
    pub fn merge(&mut self, other: History) -> anyhow::Result<()> {
        self.writes.resize(self.writes.len().max(other.writes.len()), Vec::new());
        for (source, writes) in other.writes.into_iter().enumerate().filter(|(_, writes)| !writes.is_empty()) {
            ensure!(self.writes[source].is_empty(), "two drivers both drove source {source}");
            self.writes[source] = writes;
        }
        self.answers.extend(other.answers);
        self.waits.extend(other.waits);
        self.viewers_waits.extend(other.viewers_waits);
        self.ending = self.ending.take().or(other.ending);
        for (what, errors) in other.errors {
            self.errors.entry(what).and_modify(|known| known.count += errors.count).or_insert(errors);
        }
        self.lateness.extend(other.lateness);
        self.stream_bytes += other.stream_bytes;
        self.clock_error = self.clock_error.max(other.clock_error);
        Ok(())
    }
}

/// What the database held in the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalState {
    pub claims: Vec<Sequence>,
    /// By the query that read them.
    pub digests: BTreeMap<String, Digest>,
    /// If only some ranges of `orders` were read row by row.
    #[serde(default)]
    pub checksums: Option<Checksums>,
}

/// What the database itself added up over the ranges of `orders`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checksums {
    /// One range in this many was also read row by row.
    pub read_one_in: u32,
    /// By the number of the range. One with no rows is left out.
    pub ranges: BTreeMap<u64, Digest>,
}

/// A set of rows, whatever their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub rows: u64,
    pub sum: u64,
}

impl Digest {
    pub fn add(&mut self, row: &[u8]) {
        *self = self.joined(Digest { rows: 1, sum: xxhash_rust::xxh3::xxh3_64(row) });
    }

    pub fn joined(self, other: Digest) -> Digest {
        Digest { rows: self.rows + other.rows, sum: self.sum.wrapping_add(other.sum) }
    }
}
