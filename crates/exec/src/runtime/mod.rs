//! What queries run on: this node's threads, its memory budget and DataFusion's sessions.
//!
//! The queries that this node coordinates and the tasks that it runs for other nodes draw on the same ones.

mod admission;
mod collecting;
mod decaying_rate;
mod delivery;
mod disk_calls;
mod fairness;
mod grants;
mod long_polls;
mod memory;
mod outlines;
mod parsing;
mod pool;
mod progress;
mod queue_length;
mod sent_error;
pub mod sessions;
mod shedding;
mod spill;
mod summaries;
mod threads;
mod wait_list;
mod watchdog;

pub use self::delivery::DeliveryGate;
pub use self::fairness::CpuAccount;
pub(crate) use self::memory::check_broadcasts;
pub use self::memory::{QueryId, QueryMemory, batch_row_limit, execute_counted};
pub use self::parsing::ParseBudget;
pub use self::parsing::ParsePermit;
pub use self::pool::{MemoryClaim, is_large_broadcast};
pub(crate) use self::progress::ProgressReport;
pub use self::progress::QueryProgress;
pub(crate) use self::sent_error::SentError;
pub use self::sessions::Sessions;
pub use self::summaries::keep_summaries;
pub use self::threads::{OutlineWatch, TaskThreads, Threads};
pub use self::watchdog::Watchdog;
