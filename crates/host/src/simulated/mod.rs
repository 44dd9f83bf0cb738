//! Machines that exist only in memory, and fail on demand.
//!
//! Run them on one thread with Tokio's time paused, and a seed replays exactly:
//!
//! ```text
//! let world = World::new(seed);
//! let disk = world.disk();
//! let host = world.host("log-1", &disk);
//! let serving = world.network.serve("log-1", routes);
//! drop(serving);               // and the node's tasks: a crash
//! let disk = disk.crash();     // what the next process finds
//! ```
//!
//! To pause a node as well, give each a [`Process`].

mod disk;
mod interleavings;
mod lockstep;
mod network;

use std::sync::Arc;

use silt_core::UnixMillis;
use tokio::time::Instant;

pub use self::disk::MemoryDisk;
pub use self::interleavings::{Hang, Schedule, ScheduleStep, explore};
pub use self::lockstep::{Lockstep, Process};
pub use self::network::{MemoryNetwork, Serving};
use crate::{Clock, Cores, Host, Random, Rpc};

/// When every simulation begins.
const START_TIME: UnixMillis = UnixMillis(1_800_000_000_000);

#[derive(Clone)]
pub struct World {
    pub network: MemoryNetwork,
    pub random: Random,
    began: Instant,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let random = Random::seeded(seed);
        Self { network: MemoryNetwork::new(Random::seeded(random.next_u64())), random, began: Instant::now() }
    }

    pub fn clock(&self) -> Clock {
        let began = self.began;
        Clock::new(move || UnixMillis(START_TIME.0 + began.elapsed().as_millis() as u64))
    }

    /// An empty disk.
    pub fn disk(&self) -> MemoryDisk {
        MemoryDisk::new(Random::seeded(self.random.next_u64()))
    }

    /// For one run of one process, whose calls come from `address`.
    pub fn host(&self, address: &str, disk: &MemoryDisk) -> Host {
        Host {
            rpc: Rpc::new(self.network.endpoint(address)),
            disk: Arc::new(disk.clone()),
            clock: self.clock(),
            cores: Cores::inline(),
            random: Random::seeded(self.random.next_u64()),
        }
    }
}
