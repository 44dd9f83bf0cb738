//! Puts the other crates together as a node of each role.
//!
//! Read `roles` first: it shows the whole system on one page. [`settings`] has every crate's settings in one tree, and
//! [`memory`] derives their budgets from one limit. Flags, signals and the HTTP port are the binary's.

mod credentials;
pub mod memory;
mod roles;
pub mod settings;
mod store_check;
mod store_link;
mod vitals;

pub use self::credentials::{Credentials, FirstPassword};
pub use self::roles::{RETIRED_FILE, RunningNode};
pub use self::store_check::StoreCheck;
pub use self::vitals::{Health, NodeStatus, Vitals};
