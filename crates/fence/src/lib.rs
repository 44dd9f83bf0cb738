//! Whether a store is this cluster's.
//!
//! The [`line`](mod@line) keeps a log out of a bucket that is another log's, and a [`probe`] keeps a node out of a copy of the
//! bucket. Nothing is given up for a new object without a [`confirmation`] that it is there, by a [`witness`] too.

pub mod confirmation;
#[cfg(test)]
mod formats;
pub mod lease;
pub mod line;
pub mod listing;
pub mod probe;
pub mod store_check;
pub mod witness;

use std::time::Duration;

use silt_core::NodeName;
use silt_host::Host;
use silt_log::LogClient;
use silt_store::Store;

/// All that the fence can reach. Cheap to clone.
#[derive(Clone)]
pub struct Fence {
    pub name: NodeName,
    pub host: Host,
    pub log: LogClient,
    pub store: Store,
    pub settings: FenceSettings,
    pub objectors: witness::Objectors,
    pub listings: listing::Listings,
}

/// The settings of the group `fold` that have these names.
#[derive(Clone, Copy)]
pub struct FenceSettings {
    pub scheduler_interval: Duration,
    pub reply_timeout: Duration,
    pub lease_interval: Duration,
}
