//! Puts the other crates together as a node of each role.
//!
//! Read `roles` first: it shows the whole system on one page, and the simulation runs it too. `serving` adds what only a
//! real process has. [`settings`] has every crate's settings in one tree, and [`memory`] derives their budgets from
//! one limit. Flags, signals and the HTTP port are the binary's.

// The compiler must look through a node, down to the commit of its first password, to see that it is `Send`.
#![recursion_limit = "256"]

mod cluster_gauges;
mod console;
mod credentials;
pub mod memory;
mod node_metrics;
mod own_thread;
mod roles;
mod serving;
pub mod settings;
mod store_link;
mod vitals;

pub use self::credentials::{Credentials, FirstPassword};
pub use self::roles::{DeltaRole, LogRole, Node, QueryResources, QueryRole};
pub use self::serving::{RETIRED_FILE, RunningNode};
pub use self::vitals::{Health, NodeStatus, Vitals};
