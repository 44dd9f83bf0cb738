//! The replicated log that orders every write, schema change and file swap.
//!
//! ```text
//! LogClient ──proposal──▶ leader ──Raft──▶ every log node's StateMachine ──▶ outcome, back to the client
//!                                                                         └─▶ Record, to the delta nodes
//! ```
//!
//! Concurrency control is optimistic. A transaction arrives with its writes and its read sets, and the state machine
//! validates it when its entry is applied. Every log node applies the same entries, so all reach the same decision.
//!
//! Read [`transaction`] and [`maintenance`] for what can be asked, [`StateMachine`] for how it is decided, [`record`]
//! for what consumers of the log see, and then [`LogClient`] and [`LogNode`].

mod access;
mod body;
mod bounds;
mod client;
mod commit_delay;
mod compression;
pub mod ddl;
pub mod maintenance;
mod messages;
mod node;
mod proposal;
pub mod record;
pub mod report;
mod settings;
mod snapshot;
mod state_machine;
pub mod transaction;

pub use self::access::{AccessDdl, PUBLIC, RoleOption};
pub use self::bounds::check_backfill;
pub use self::client::{
    DurablePin, Incoming, LogClient, OpenLoad, RecentEnds, SearchExtent, Stager, TableLock, TaskWorkers,
};
pub use self::commit_delay::CommitDelay;
pub use self::ddl::{
    Adoption, AdoptionKind, Alteration, CounterDdl, Ddl, NamingDdl, Premise, SequenceDdl, counter_gone, open_load,
};
pub use self::maintenance::{
    Accepted, ExpiryCommand, FoldEverything, HistoryCommand, JobPlan, LoadCommand, Maintenance, RenewLease,
    TaskCommand, VacuumTable, WarmOutput,
};
pub use self::node::{LogNode, check_store_features, count_restores, epoch_of, put_origin, read_origin};
pub use self::record::{Feed, FilteredFeed, Record, Step};
pub use self::report::{
    CacheReport, DeltaReport, DeltaUse, DiskReport, LoadPhase, LoadProgress, MirrorProgress, Progress, Report, Reports,
    TabletBacklog,
};
pub use self::settings::LogSettings;
pub use self::snapshot::Snapshot;
pub use self::state_machine::{CheckpointState, Limits, StateMachine, check_unchanged};
pub use self::transaction::{
    CommitRequest, Conflict, CounterValues, Growth, LockId, LockScope, Op, Outcome, ReadSet, ReadSetKind,
    SourcePosition, SourceProgress, StagingId, too_busy,
};
