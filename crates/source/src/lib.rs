//! Mirrors the tables of a PostgreSQL database: one copy from a slot's snapshot, and then that slot's changes.
//!
//! ```text
//! CREATE SOURCE ─▶ inspect ─▶ one commit: the tables, the source and its task. PostgreSQL is only read.
//! the task      ─▶ copy    ─▶ one commit: every row, and the slot's first position
//!               ─▶ follow  ─▶ a commit for each group of whole transactions, with the position of the last
//! ```
//!
//! An error of the kind `Invalid` stops a source for good. After any other, it starts again from its committed position.

mod changes;
mod connection;
mod copy;
mod create;
mod follow;
mod inspect;
mod pgoutput;
mod run;
mod task;

pub use self::create::{NewSource, create_source};
pub use self::task::add_worker;
