//! The PostgreSQL protocol and the write gateway.
//!
//! Each connection is one task. `wire` frames its messages, `session` gives them their meaning, and hands queries to
//! the engine and writes to the [`gateway`].

mod listener;
mod session;
mod wire;

pub use self::listener::{PostgresSettings, serve};
