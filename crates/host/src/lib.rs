//! What a node gets from its machine: network, disk, clock, cores and randomness.
//!
//! The log, the delta and the fold reach the outside only through a [`Host`], and wait only on Tokio's timers. So
//! the same code runs as a process on real sockets and disks, or as one of many nodes on a single thread, with
//! simulated ones and a seed.

mod alarm;
mod budget;
mod call_stream;
pub mod callers;
mod clock;
mod cores;
pub mod disk;
mod flight;
pub mod grpc;
mod handshakes;
mod joining;
pub mod lone_thread;
pub mod memory;
mod nameless_file;
mod priority;
mod random;
pub mod rpc;
mod same_user;
pub mod sealing;
pub mod simulated;
mod spill_calls;
pub mod stall;
#[cfg(target_os = "linux")]
mod thread_time;
pub mod tls;
pub mod watch;
mod write_back;

use std::path::Path;
use std::sync::Arc;

pub use self::alarm::Alarm;
pub use self::budget::{ByteBudget, Reservation, RoleShares};
pub use self::clock::Clock;
pub use self::cores::Cores;
pub use self::disk::Disk;
pub use self::flight::{Flight, WeakFlight};
pub use self::nameless_file::NamelessFile;
pub use self::priority::ThreadPriority;
pub use self::random::Random;
pub use self::rpc::Rpc;
pub use self::spill_calls::{PendingCall, PendingCalls};
pub use self::thread_time::thread_cpu_time;

/// Cheap to clone.
#[derive(Clone)]
pub struct Host {
    pub rpc: Rpc,
    pub disk: Arc<dyn Disk>,
    pub clock: Clock,
    pub cores: Cores,
    pub random: Random,
}

impl Host {
    /// This machine, with the node's files in `folder`.
    pub fn real(folder: &Path) -> std::io::Result<Self> {
        Ok(Self {
            rpc: Rpc::new(Arc::new(grpc::GrpcNetwork::default())),
            disk: Arc::new(disk::Folder::open(folder)?),
            clock: Clock::system(),
            cores: Cores::threads()?,
            random: Random::from_os(),
        })
    }
}
