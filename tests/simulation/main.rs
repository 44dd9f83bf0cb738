//! The real log, delta, fold, reader and transaction manager, all on one thread, with a simulated network, disks, clock and store.
//!
//! - [`stories`] are races, staged one step at a time.
//! - [`histories`] run one random history under many settings and faults.
//! - [`scheduling`] is what a cluster does when it is left to itself.
//! - [`random_faults`] is everything at once: many clients, and every fault that we know of.
//! - [`slow_links`] are delta nodes that cannot read the log as fast as it is written.
//! - [`single_faults`] are single faults, staged by hand.
//! - [`stalls`] are statements that are stuck, and must say why.
//! - [`typed_writes`] are transactions without SQL text, as a feed makes them.

mod harness;
mod histories;
mod random_faults;
mod scheduling;
mod single_faults;
mod slow_links;
mod stalls;
mod stories;
mod typed_writes;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
