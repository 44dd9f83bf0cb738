//! What queries run on: this node's threads, its memory budget and DataFusion's sessions.
//!
//! The queries that this node coordinates and the tasks that it runs for other nodes draw on the same ones.

mod admission;
mod collecting;
mod decaying_rate;
mod delivery;
mod disk_calls;
mod fairness;
mod memory;
mod parsing;
mod progress;
mod queue_length;
pub(crate) mod sessions;
mod spill;
mod threads;

pub(crate) use self::delivery::DeliveryGate;
pub(crate) use self::fairness::CpuAccount;
pub(crate) use self::memory::{QueryId, QueryMemory, batch_row_limit, execute_counted};
pub(crate) use self::parsing::ParseBudget;
pub use self::parsing::ParsePermit;
pub(crate) use self::progress::{ProgressReport, QueryProgress};
pub(crate) use self::sessions::Sessions;
pub(crate) use self::threads::{TaskThreads, Threads};
