//! What each session is running and has run, and the means to stop it.
//!
//! ```text
//! a session ─▶ SessionTracker ─┬─▶ its entry on this node ◀── any node: pg_stat_activity, pg_cancel_backend
//!                              └─▶ StatementBuffer ─▶ a batch every few seconds ─▶ silt.query_history
//! ```
//!
//! A session never waits for any of this, and nothing here can fail its statement. An ordinary statement takes only its own
//! session's lock, and allocates only its receipt.

// The compiler must look through a `DELETE` and its commit, to see that it is `Send`.
#![recursion_limit = "256"]

mod buffer;
mod cluster;
mod fingerprint;
#[cfg(test)]
mod formats;
mod held;
mod history;
mod redaction;
mod session;
mod settings;
mod signal_calls;
mod tracker;

pub use self::cluster::ClusterSessions;
pub use self::history::QueryHistory;
pub use self::session::{SessionIdentity, SessionStatus};
pub use self::settings::QueryHistorySettings;
pub use self::signal_calls::SignalCalls;
pub use self::tracker::{CatalogEffect, SessionTracker};
