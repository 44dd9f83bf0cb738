//! Whether a store is this cluster's.
//!
//! A node may be given another cluster's bucket, an empty one, or a copy that is old or fresh, and its endpoint may come to lead
//! to one while it runs. The log too may be a copy, or have gone back in time. Rows must not be lost to any of that, so there are
//! three gates:
//!
//! | gate | who passes it | before |
//! |---|---|---|
//! | *admit*: [`StoreCheck`] and [`BucketLease`] | a node, and a leader | it puts or deletes anything |
//! | *confirm*: [`Fence::confirm`] | new objects | the log is told of them, which takes a [`Confirmed`] |
//! | *cover*: [`Fence::cover`] | an LSN | what is garbage at that LSN is deleted |
//!
//! Read `rules` first. Its one pure function decides, and the other modules only gather what it is given: `line` and `listing`
//! from the store, and `witness` and `probe` from the other nodes. `takeover` shuts a lost log out, for a restore.
//! `docs/architecture/fence.md` is the tour.

mod confirmation;
mod error;
#[cfg(test)]
mod formats;
mod lease;
mod line;
mod listing;
mod probe;
mod publishing;
mod rules;
mod spared;
mod store_check;
mod takeover;
mod turns;
mod wholeness;
mod witness;

use std::sync::Arc;
use std::time::Duration;

use silt_core::NodeName;
use silt_host::Host;
use silt_log::LogClient;
use silt_store::Store;

pub use self::confirmation::{Confirmed, NewObjects};
pub use self::error::{Doubt, FenceError, Mismatch};
pub use self::lease::BucketLease;
pub use self::line::spared_now;
pub use self::probe::PutProbe;
pub use self::publishing::{JobFiles, LoadFiles};
pub use self::spared::Spared;
pub use self::store_check::StoreCheck;
pub use self::takeover::AbandonedLine;

/// All that the fence can reach. Cheap to clone.
#[derive(Clone)]
pub struct Fence {
    pub name: NodeName,
    pub host: Host,
    pub log: LogClient,
    pub store: Store,
    pub settings: FenceSettings,
    pub memory: FenceMemory,
}

/// The settings of the group `fold` that have these names.
#[derive(Clone, Copy)]
pub struct FenceSettings {
    pub scheduler_interval: Duration,
    pub reply_timeout: Duration,
    pub lease_interval: Duration,
}

/// What one node has learnt of its store and of the witnesses. Its [`StoreCheck`] has it, and clones share it.
#[derive(Clone)]
pub struct FenceMemory {
    objectors: witness::Objectors,
    listings: listing::Listings,
    line_turns: Arc<tokio::sync::Mutex<()>>,
}
