//! The one replicated log that orders everything.
//!
//! ```text
//! LogClient ──proposal──▶ leader ──Raft──▶ every log node's Ledger ──▶ outcome, back to the client
//!                                                                  └─▶ Record, to whoever follows
//! ```
//!
//! Read [`transaction`] and [`maintenance`] for what can be asked, [`Ledger`] for how it is decided, [`record`] for
//! what followers see, and then [`LogClient`] and [`LogNode`].

mod beat;
mod client;
pub mod ddl;
mod ledger;
pub mod maintenance;
mod messages;
mod node;
mod proposal;
pub mod record;
pub mod report;
mod settings;
mod snapshot;
pub mod transaction;

pub use self::beat::Pace;
pub use self::client::{Hold, Incoming, LastingPin, LogClient, Stager};
pub use self::ddl::{Alteration, Ddl};
pub use self::ledger::{Ledger, LedgerAtCut, Limits};
pub use self::maintenance::{Accepted, FoldEverything, JobPlan, Maintenance, WarmOutput};
pub use self::node::LogNode;
pub use self::record::{Feed, Record, Step};
pub use self::report::{DeltaReport, Progress, Report, Reports};
pub use self::settings::Settings;
pub use self::snapshot::Snapshot;
pub use self::transaction::{Conflict, Guard, GuardKind, HoldId, Op, Outcome, Source, StagingId, Transaction, put_off};
