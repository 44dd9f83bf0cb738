//! The PostgreSQL protocol and its sessions.
//!
//! Each connection is one task. `wire` frames its messages, `session` gives them their meaning, and hands queries to
//! the engine and writes to the transaction manager ([`silt_txn`]).

// The compiler must look through a session, its commit and the reads of a repair, to see that it is `Send`.
#![recursion_limit = "256"]

mod listener;
mod session;
mod settings;
mod wire;

pub use self::listener::{SessionServices, serve};
pub use self::session::ClientSecurity;
pub use self::settings::PostgresSettings;
pub use self::wire::{ClientTls, RelayedClient};
