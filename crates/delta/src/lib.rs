//! The delta: recent writes, indexed by key.

pub mod checkpoint;
mod client;
mod messages;
mod node;
mod settings;

pub use self::client::{ClientSettings, DeltaClient};
pub use self::messages::{ChunkView, Fetched, JobInput, Location, Marker, TabletStats, TabletView, Want};
pub use self::node::{DeltaNode, LogFeed};
pub use self::settings::{Rules, Settings};
