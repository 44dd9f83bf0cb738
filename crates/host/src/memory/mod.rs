//! Keeps a process within its memory limit, by what it really uses.
//!
//! Reservations ([`ByteBudget`](crate::ByteBudget)) keep a node within its limit in ordinary work, but they count only
//! what somebody thought of counting. This module is the backstop for everything else.
//!
//! - [`Metered`] wraps the global allocator. It counts every allocation, and charges the large ones to the
//!   [`MemoryAccount`] of the query that makes them.
//! - The [`governor`] compares the resident size with the limit, and responds in steps. It returns freed memory to the
//!   kernel, shrinks the cache, stops admitting work, and fails the largest query. An allocation that would pass the
//!   limit waits for it.
//! - Near the limit, large blocks go back to the kernel as they are freed, so that the allocator's [`slack`] evicts no cache.
//! - Rust's allocator cannot refuse without ending the process, and a query can be stopped only when it yields. So until
//!   then, a query that has been failed gets its large blocks from a file, the [`overflow`].
//! - Planning never yields, and its blocks are too small for the overflow. It has [stop points](stopping) instead.
//!
//! The state is global, because memory is. In a process without [`Metered`] and a governor, such as a simulation, no
//! account ever fails and [`admit`] never waits.

mod account;
mod governor;
mod metered;
mod overflow;
mod owners;
mod slack;
mod stopping;
mod usage;

pub use self::account::{Charged, MemoryAccount, inherit};
pub use self::governor::{ElasticCache, Governor, QueryNodeMemory, admit, is_full};
pub use self::metered::Metered;
pub use self::stopping::{stop_point, stoppable, stoppable_polls, uninterrupted};
