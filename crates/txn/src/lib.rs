//! The transaction manager: it turns writes and DDL into one entry of the log.
//!
//! Every write comes down to changes by key. A [`Transaction`] keeps them in a private write set until it commits, so
//! one that fails or is dropped has written nothing. Concurrency control is optimistic: a write that had to read first
//! records a read set, which the log validates at the commit.
//!
//! ```text
//! rows, Arrow batches ──────▶ Transaction ─┬─▶ Workspace ─▶ OptimisticCommit ─▶ log
//! SQL text, DDL ────────────▶ statements ──┘       ▲               │
//!                                                  └───────────────┘ a conflict: repair those keys, and try again
//! ```
//!
//! Read `transaction`, `workspace`, `write_set` and `commit` first. `overlay` is how later statements see earlier ones.
//! The public modules are for the crate `statements`. Every other user needs only what is exported here.

pub mod buffer;
mod catalog_view;
pub mod checks;
pub mod commit;
pub mod convert;
mod counters;
pub mod defaults;
mod displaced;
pub mod generated_keys;
mod in_flight;
pub mod jsonb_keys;
pub mod overlay;
pub mod partial_update;
mod pipeline;
pub mod read_ahead;
pub mod resources;
pub mod table_write;
pub mod table_writer;
mod transaction;
pub mod values;
pub mod workspace;
pub mod write_set;
mod written_names;

use std::sync::Arc;
use std::time::Duration;

use silt_core::access::{RoleId, denied, stored_source_name};
use silt_core::{ForeignKeys, Result};
use silt_host::Host;
use silt_log::{CommitDelay, Maintenance, SourcePosition};
use silt_query::Engine;

use self::buffer::Budgets;
pub use self::counters::CurrentValues;
use self::counters::NodeCounters;
pub use self::in_flight::EffectInFlight;
pub use self::pipeline::{Arrival, Upcoming};
use self::resources::Resources;
pub use self::table_writer::WriteMode;
pub use self::transaction::Transaction;
pub use self::workspace::needs_snapshot;
pub use self::write_set::Savepoint;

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
        /// How often the tables that have a `ttl` are searched for expired rows.
        pub expiry_interval: Duration = Duration::from_secs(60),
        /// If the log nodes' clocks jump ahead by more than this, or the log stands still for as long, expiry is held.
        pub max_clock_jump: Duration = Duration::from_secs(600),
    }
}

/// Begins the transactions of one node. Cheap to clone.
#[derive(Clone)]
pub struct TransactionManager(Arc<Resources>);

impl TransactionManager {
    pub fn new(engine: Engine, host: Host, settings: TxnSettings) -> Self {
        Self(Arc::new(Resources {
            engine,
            host,
            counters: Arc::new(NodeCounters::new()),
            budgets: Budgets::new(&settings),
            settings,
            objects: Default::default(),
            source_keys: Default::default(),
        }))
    }

    pub fn resources(&self) -> &Arc<Resources> {
        &self.0
    }

    /// Begins a transaction that has the rights of `role`. It costs nothing until the first statement.
    pub fn begin(&self, role: RoleId, commit_delay: CommitDelay) -> Transaction {
        Transaction::new(self.0.clone(), role, commit_delay)
    }

    /// The time, as `now()` would give it in a transaction that began at once.
    pub fn now_micros(&self) -> i64 {
        self.0.host.clock.now_micros()
    }

    /// Whether the log has already committed this position of one of the role's sources.
    pub async fn is_resend(&self, role: RoleId, source: SourcePosition) -> Result<bool> {
        self.0.engine.log().is_resend(SourcePosition { name: stored_source_name(role, source.name), ..source }).await
    }

    /// Drops the temporary schemas of sessions that are over, or that have asked for it, with everything in them.
    pub async fn drop_temporary_schemas(&self, names: Vec<String>) -> Result<()> {
        self.0.engine.log().propose(Maintenance::DropTemporarySchemas(names)).await.map(drop)
    }

    /// Folds everything that has been written so far.
    pub async fn checkpoint(&self, role: RoleId) -> Result<()> {
        self.authorize_checkpoint(role).await?;
        self.0.engine.log().fold_everything().await
    }

    pub async fn authorize_checkpoint(&self, role: RoleId) -> Result<()> {
        let log = self.0.engine.log();
        if role != RoleId::ADMIN && !log.snapshot().await?.catalog.access.has_rights_of(role, RoleId::CHECKPOINT) {
            return Err(denied("permission denied for CHECKPOINT: this needs SUPERUSER or the role pg_checkpoint"));
        }
        Ok(())
    }

    /// Pauses or resumes folds and compactions in the whole cluster.
    pub async fn set_folding(&self, role: RoleId, is_on: bool) -> Result<()> {
        self.alter_system(role, Maintenance::SetFolding(is_on)).await
    }

    /// Pauses or resumes the expiry of rows in the whole cluster. To resume it is to vouch for the clocks.
    pub async fn set_expiry(&self, role: RoleId, is_on: bool) -> Result<()> {
        self.alter_system(role, Maintenance::Expiry(silt_log::ExpiryCommand::Switch(is_on))).await
    }

    pub async fn set_foreign_keys(&self, role: RoleId, choice: ForeignKeys) -> Result<()> {
        self.alter_system(role, Maintenance::SetForeignKeys(choice)).await
    }

    async fn alter_system(&self, role: RoleId, change: Maintenance) -> Result<()> {
        let log = self.0.engine.log();
        if role != RoleId::ADMIN && !log.snapshot().await?.catalog.access.is_superuser(role) {
            return Err(denied("permission denied for ALTER SYSTEM: this needs SUPERUSER"));
        }
        log.propose(change).await.map(drop)
    }
}
