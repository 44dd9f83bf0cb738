//! A load: rows from outside, read on many nodes and committed at once.
//!
//! Its **coordinator** is the query node that runs the statement. It registers the load in the log, and then hands out the
//! **tasks** of one phase after another to the query nodes. A task reads objects and writes objects, and keeps nothing. So
//! a node that is lost costs only the tasks that it was running.
//!
//! ```text
//! input ─▶ read ─▶ shuffle ─┬─▶ write ─▶ find duplicates ─▶ remove them ─▶ announce, place ─▶ commit
//!                           └─▶ the coordinator's write set, and so the log
//! ```
//!
//! The upper path is a **bulk load**, and is only for a table with no rows and no markers, or else for keys that the table
//! has never had. Its files join the table's base without passing through the log or the delta.
//! They have one row for each key, and no dead rows.
//!
//! | module | what it holds |
//! |---|---|
//! | [`bulk`] | The phases of a bulk load, in order. |
//! | [`append`] | What a bulk load must make sure of if its table has rows. |
//! | [`shuffle`] | How rows pass from the tasks that read them to the tasks that write them. |
//! | [`write`](mod@write) | Writing one tablet's rows from one stretch of the input as files. |
//! | [`duplicates`] | Keys that are in more than one stretch. |
//! | [`tasks`] | Running tasks on the query nodes, and again if they fail. |
//!
//! Reading the input needs SQL's types, so those tasks belong to the transaction manager.

mod append;
mod bulk;
mod duplicates;
mod shuffle;
mod tasks;
mod write;

use bytes::Bytes;
use silt_core::{Error, ErrorKind, Extent, Result};
use silt_host::rpc::Routes;
use silt_store::Store;

pub use self::shuffle::{ShuffleObject, ShuffleTarget, ShuffleWriter};
pub use self::tasks::{LoadTask, TableLoader};
#[cfg(test)]
pub(crate) use self::{
    append::FindOldKey,
    duplicates::{FindDuplicates, RemoveDuplicates},
    shuffle::SEGMENT,
    write::WriteFiles,
};

impl TableLoader {
    /// Makes this node run the tasks of bulk loads.
    pub fn serve(&self, routes: &mut Routes) {
        routes.on(self, write::write_files);
        routes.on(self, append::find_old_key);
        routes.on(self, duplicates::find);
        routes.on(self, duplicates::remove);
    }
}

/// Reads what this load has itself put. If that is gone, its writer may have had another store, and another try makes it again.
async fn read_back(store: &Store, extent: &Extent) -> Result<Bytes> {
    store.get_extent(extent).await.map_err(|error| match error.kind {
        ErrorKind::Corrupt => Error::retry(error.message),
        _ => error,
    })
}
