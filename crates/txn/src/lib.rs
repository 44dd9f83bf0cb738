//! Where write statements become one entry of the log.
//!
//! Every statement comes down to changes by key. A [`Transaction`] keeps them here until it commits, so one that
//! fails or is dropped has written nothing. Nothing is locked meanwhile: a statement that had to read first leaves a
//! guard on its keys, which the log checks at the commit.
//!
//! ```text
//! copy, insert ───────────▶ rows ──▶ run ──▶ commit ──▶ log
//! rewrite, on_conflict ──▶ (read) ────┘        └─ a guard failed: repair those keys, and try again
//! ```
//!
//! Read [`transaction`], [`run`] and [`commit`] first. [`overlay`] is how later statements see earlier ones.

mod assign;
mod buffer;
mod commit;
mod copy;
mod ddl;
mod insert;
mod literal;
mod on_conflict;
mod overlay;
mod point;
mod repair;
mod returning;
mod rewrite;
mod rows;
mod run;
mod syntax;
mod transaction;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_host::Host;
use silt_log::CommitDelay;
use silt_query::Engine;

use self::buffer::Pools;
pub use self::copy::CopyIn;
pub use self::returning::Returned;
use self::syntax::Parsed;
pub use self::transaction::{Done, Mark, Transaction};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Changes are cut into batches of about this size, and other connections get a turn after each.
    pub batch_bytes: usize,
    pub max_row_bytes: usize,
    pub max_transaction_bytes: u64,
    /// Memory for the changes of all this node's open transactions. One may take an eighth; the rest goes to disk.
    pub buffer_bytes: u64,
    pub spill_bytes: u64,
    /// Memory for what cannot spill: key hashes, and a transaction's own rows while it reads them.
    pub working_bytes: u64,
    /// A run of changes larger than this is staged, and so need not be sent again after a conflict.
    pub stage_bytes: u64,
    /// A commit names at most this many keys in its guards. Beyond that, it guards whole tables.
    pub guard_keys: usize,
    /// How long a commit keeps repairing conflicts, unless it is of a lone statement.
    pub contest_ms: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            batch_bytes: 500_000,
            max_row_bytes: 16 << 20,
            max_transaction_bytes: 8 << 30,
            buffer_bytes: 512 << 20,
            spill_bytes: 32 << 30,
            working_bytes: 2 << 30,
            stage_bytes: 1 << 20,
            guard_keys: 32_768,
            contest_ms: 120_000,
        }
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

struct Shared {
    engine: Engine,
    host: Host,
    settings: Settings,
    pools: Pools,
    parsed: Parsed,
}

impl Gateway {
    pub fn new(engine: Engine, host: Host, settings: Settings) -> Self {
        Self(Arc::new(Shared { engine, host, pools: Pools::new(&settings), parsed: Parsed::new(), settings }))
    }

    /// Costs nothing until the first statement. Dropping the transaction rolls it back.
    pub fn begin(&self, commit_delay: CommitDelay) -> Transaction {
        Transaction::new(self.0.clone(), commit_delay)
    }
}
