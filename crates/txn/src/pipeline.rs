//! Which statements of a pipeline may share a snapshot.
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

use std::time::Duration;

/// An older snapshot would be as correct, but a read from it is likelier to conflict, and it keeps the delta from shrinking.
pub(crate) const MAX_SHARED_AGE: Duration = Duration::from_millis(100);

/// Where a statement lies in what its client has sent. Both fields count bytes from the start of the connection.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub statement_end: u64,
    /// How much had reached this machine when the statement began.
    pub arrived: u64,
}
