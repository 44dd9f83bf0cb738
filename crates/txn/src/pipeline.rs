//! What the statements of a pipeline share: a snapshot, and the round trip for their rows.
//!
//! A statement must see all that was acknowledged before its client sent it. Any snapshot that was asked for after its
//! bytes had arrived does. So the writes that arrive together need only one:
//!
//! ```text
//! arrives     BEGIN  COPY a  COPY b  INSERT          COPY c  COMMIT
//! snapshot           new     shared  shared          new
//! ```
//!
//! Only `COPY`, `INSERT … VALUES`, `UPDATE` and `DELETE` share, and only with each other. Any other statement ends the run.
//!
//! Statements that each read a row by its key would still wait for a round trip apiece. So the first of them is told the
//! parameters of the others, and *reads ahead*: it fetches all their rows at once. That only fills a cache of the snapshot's rows.
//! So a wrong guess costs nothing but time.

use std::time::Duration;

use bytes::Bytes;
use hashbrown::HashMap;
use silt_core::catalog::Table;
use silt_core::{Lsn, SchemaVersion, TableId};
use silt_host::Reservation;
use silt_sql::types::Parameter;

/// An older snapshot would be as correct, but a read from it is likelier to conflict, and it keeps the delta from shrinking.
pub(crate) const MAX_SHARED_AGE: Duration = Duration::from_millis(100);

/// Where a statement lies in what its client has sent. Both fields count bytes from the start of the connection.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub statement_end: u64,
    /// How much had reached this machine when the statement began.
    pub arrived: u64,
}

/// The parameters with which a client has already asked to run a statement again.
pub struct Upcoming {
    /// The protocol's name for it.
    pub statement: String,
    /// How far the client's input was searched.
    pub through: u64,
    pub runs: Vec<Vec<Parameter>>,
    /// So many of the first runs follow the statement directly, and may be carried out with it.
    pub repeats: usize,
}

/// It lasts as long as the statements share one snapshot.
#[derive(Default)]
pub(crate) struct Pipeline {
    /// The snapshot was asked for after this much of the client's input had arrived.
    pub shared_through: u64,
    /// For each statement, how far the input has been searched for its upcoming parameters.
    pub foretold: HashMap<String, u64>,
    /// Those of the present statement.
    pub upcoming: Option<Upcoming>,
    pub rows: HashMap<(TableId, SchemaVersion, Lsn), HashMap<Bytes, Option<Bytes>>>,
    /// Whether each of these keys has a stored row, for statements that need no more than that.
    pub keys: HashMap<(TableId, Lsn), HashMap<Bytes, bool>>,
    pub memory: Option<Reservation>,
}

impl Pipeline {
    /// The stored rows of these keys, if all have been read ahead.
    pub fn rows(&self, table: &Table, at: Lsn, keys: &[Bytes]) -> Option<Vec<Option<Bytes>>> {
        let rows = self.rows.get(&(table.id, table.schema.version, at))?;
        keys.iter().map(|key| rows.get(key).cloned()).collect()
    }
}
