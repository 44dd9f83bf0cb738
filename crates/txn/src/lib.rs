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
use std::time::Duration;

use silt_host::Host;
use silt_log::CommitDelay;
use silt_query::Engine;

use self::buffer::Pools;
pub use self::copy::CopyIn;
pub use self::returning::Returned;
use self::syntax::Parsed;
pub use self::transaction::{Done, Mark, Transaction};

silt_core::settings! {
    pub struct TxnSettings {
        /// Changes are encoded in batches of about this size. Other connections may run between batches.
        pub batch_bytes: usize = 500_000,
        /// The size of the largest row that may be written.
        pub max_row_bytes: usize = 16 << 20,
        /// How much one transaction may write.
        pub max_transaction_bytes: u64 = 8 << 30,
        /// Memory for the write sets of all of a node's open transactions. One may take an eighth, and spills the rest
        /// to disk.
        pub buffer_bytes: u64 = 512 << 20,
        /// Local disk for the write sets that spill.
        pub spill_bytes: u64 = 32 << 30,
        /// Memory for what cannot spill: the hashes of keys, and a transaction's own rows while it reads them.
        pub working_bytes: u64 = 2 << 30,
        /// A write set larger than this is staged in the log before its commit, so it need not be sent again after a
        /// conflict.
        pub min_staged_bytes: u64 = 1 << 20,
        /// How many keys a commit's read set may name. Beyond that, it names whole tables.
        pub max_read_set_keys: usize = 32_768,
        /// How long a commit is retried after conflicts. A statement outside a transaction block is not bound by this.
        pub retry_timeout: Duration = Duration::from_secs(120),
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

struct Shared {
    engine: Engine,
    host: Host,
    settings: TxnSettings,
    pools: Pools,
    parsed: Parsed,
}

impl Gateway {
    pub fn new(engine: Engine, host: Host, settings: TxnSettings) -> Self {
        Self(Arc::new(Shared { engine, host, pools: Pools::new(&settings), parsed: Parsed::new(), settings }))
    }

    /// Costs nothing until the first statement. Dropping the transaction rolls it back.
    pub fn begin(&self, commit_delay: CommitDelay) -> Transaction {
        Transaction::new(self.0.clone(), commit_delay)
    }
}
