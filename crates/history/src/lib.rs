//! A cluster from a checkpoint.
//!
//! | step | where | needs |
//! |---|---|---|
//! | Find the checkpoint, and shut out the log that made it | [`LostCluster`] | the cluster's own bucket |
//! | Make sure that a store has all of it | [`RestorePoint::read`] | any store |
//! | Leave an origin there, from which blank log nodes found a cluster | [`RestorePoint::bequeath`] | a store that no log is using |
//!
//! `docs/recovery.md` is for the operator, and `docs/architecture/fence.md` says why the old cluster can do no harm.

mod lost_cluster;
mod restore_point;
mod successor;

pub use self::lost_cluster::LostCluster;
pub use self::restore_point::RestorePoint;
