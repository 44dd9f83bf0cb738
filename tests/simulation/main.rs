//! Deterministic simulation: the real log, delta, fold, reader and transaction manager run on one thread, with a
//! simulated network, disks, clock and object store.
//!
//! - [`stories`] are races, scripted one step at a time.
//! - [`histories`] run one random history under many settings and faults.
//! - [`keys`] numbers rows, merges them and changes their key, on a lossy network while log nodes crash.
//! - [`line`] and [`damaged_objects`] have a bucket that is another log's, or that has lost an object.
//! - [`bucket_alone`] reads the tables from copies of the bucket, with no log.
//! - [`copies`] gives some of the nodes a copy of the bucket.
//! - [`cluster_tasks`] has tasks that move while their nodes fail.
//! - [`cut_off`] has a delta node that cannot reach the store.
//! - [`scheduling`] checks what a cluster does when it is left to itself.
//! - [`random_faults`] runs many clients at once under every fault that we know of.
//! - [`rosters`] changes the query nodes while log nodes fail.
//! - [`slow_links`] has delta nodes that cannot read the log as fast as it is written.
//! - [`sick_nodes`] has delta nodes that run but cannot apply the log.
//! - [`single_faults`] are faults that are scripted by hand, one at a time.
//! - [`stalls`] are statements that are stuck, and must say why.
//! - [`typed_writes`] are transactions without SQL text, as a feed makes them.
//! - [`versioned_bucket`] has a bucket whose listings pay for every name that was ever deleted.

mod bucket_alone;
mod cluster_tasks;
mod copies;
mod cut_off;
mod damaged_objects;
mod harness;
mod histories;
mod keys;
mod large_deltas;
mod line;
mod random_faults;
mod rosters;
mod scheduling;
mod sick_nodes;
mod single_faults;
mod slow_links;
mod stalls;
mod stories;
mod typed_writes;
mod versioned_bucket;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;
