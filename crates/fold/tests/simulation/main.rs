//! The real log, delta and fold, all on one thread, with a simulated network, disks, clock and store.
//!
//! - [`stories`] are races, staged one step at a time.
//! - [`histories`] run one random history under many settings and faults.
//! - [`stewardship`] is what a cluster does when it is left to itself.

mod harness;
mod histories;
mod stewardship;
mod stories;
