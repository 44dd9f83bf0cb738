//! `--memory`: the most that a node's process ever has resident.
//!
//! [`limit`] finds its default, and [`fractions`] derives every other budget from it.
//! `docs/architecture/memory.md` describes the whole design.

mod fractions;
mod limit;

pub use self::limit::{MemoryLimit, machine_bytes};
