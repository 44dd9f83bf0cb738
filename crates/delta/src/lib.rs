//! The delta: recent writes, indexed by key, and everything that keeps them.
//!
//! Read `tablet` first: the pure core, which turns the log into rows and tombstones. Then `messages` for what readers
//! see of it, [`DeltaNode`] for the shell that runs many tablets, [`checkpoint`] for how they reach the store and come
//! back, and [`DeltaClient`].

pub mod checkpoint;
mod client;
#[cfg(test)]
mod formats;
mod messages;
mod node;
mod settings;
mod tablet;

pub use self::client::{DeltaClient, DeltaClientSettings, TableChanges, TabletOrigin};
pub use self::messages::{
    ChangeStamp, ChunkView, DeadRowsPart, Fetched, JobInput, Location, Marker, PartDeaths, PeekedRow, TabletChanges,
    TabletStats, TabletView, Want,
};
pub use self::node::{DeltaNode, FOREGROUND_THREADS, LogFeed, Replay, ReplayedJob};
pub use self::settings::DeltaSettings;
// Only the benchmarks in `tools/loops` use these from outside.
pub use self::tablet::{BatchContext, ChunkMemory, DeltaTablet, SpilledColumns, Tombstones, Write};
