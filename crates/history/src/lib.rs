//! What can be made from a kept checkpoint, which users call a snapshot: a view of the past, a table, a backup and a cluster.
//!
//! | to | see | needs |
//! |---|---|---|
//! | Keep one, or choose one | [`snapshots`] | the log |
//! | Read one as a role | [`past`] | its catalog, and the present one |
//! | Make a table from one | [`copy_table`] | a query node |
//! | Read all of one, and find what is damaged | [`check`] | any store |
//! | Copy one to another store, and back | [`Backup`] | both stores |
//! | Find the last one, and shut out the log that made it | [`LostCluster`] | the cluster's own bucket |
//! | Leave an origin, from which blank log nodes found a cluster | [`RestorePoint`] | a store that no log is using |
//!
//! `docs/recovery.md` is for the operator, and `docs/architecture/history.md` is the tour.

mod backup;
pub mod check;
#[cfg(test)]
mod formats;
mod lost_cluster;
pub mod past;
mod past_catalogs;
mod restore_point;
pub mod snapshots;
mod successor;
mod table_copy;
mod transfer;

pub use self::backup::{Backup, BackupEntry, BackupSource, DAYS_SPARED, Home, NewSnapshot, Pruned, RunIds};
pub use self::lost_cluster::LostCluster;
pub use self::past_catalogs::{PastCatalog, PastCatalogs};
pub use self::restore_point::RestorePoint;
pub use self::successor::with_values_skipped;
pub use self::table_copy::copy_table;
pub use self::transfer::ObjectTransfer;
