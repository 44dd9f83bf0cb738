//! Asks the delta for the versions that keys have, on behalf of writes that can do without them.

use std::time::Duration;

use bytes::Bytes;
use hashbrown::HashMap;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, MemberState, Table};
use silt_core::{Error, NodeName, Result, TableId};
use silt_scan::reader::TableReader;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

/// How long the delta has to answer for one batch.
const VERSIONS_TIMEOUT: Duration = Duration::from_secs(2);
/// About how many keys are asked about again, to find out when a table's delta nodes answer in time.
const SAMPLED_KEYS: usize = 64;

#[derive(Default)]
pub(crate) struct StoredVersions {
    /// The tables for which an answer has lately not come in time. A task waits for each, so that its writers need not.
    overdue: Mutex<HashMap<TableId, AbortOnDropHandle<()>>>,
}

impl StoredVersions {
    /// It fails at the deadline, if that comes before its own.
    pub async fn of(
        &self,
        reader: &TableReader,
        table: TableId,
        keys: &[Bytes],
        deadline: Option<Instant>,
    ) -> Result<Vec<Option<i64>>> {
        if !self.is_overdue(table) {
            let deadline = deadline.into_iter().fold(Instant::now() + VERSIONS_TIMEOUT, Instant::min);
            match timeout_at(deadline, ask(reader, table, keys)).await {
                Ok(versions) => return versions,
                Err(_) => self.note_overdue(reader.clone(), table, keys),
            }
        }
        Err(Error::retry("the delta nodes did not answer in time"))
    }

    fn is_overdue(&self, table: TableId) -> bool {
        let mut tasks = self.overdue.lock();
        tasks.retain(|_, task| !task.is_finished());
        tasks.contains_key(&table)
    }

    /// The table stays overdue until a question about some of these keys is answered, or refused, in time.
    fn note_overdue(&self, reader: TableReader, table: TableId, keys: &[Bytes]) {
        let sample = keys.iter().step_by(1 + keys.len() / SAMPLED_KEYS).map(|key| Bytes::copy_from_slice(key));
        let sample = Vec::from_iter(sample);
        let wait = async move { while timeout(VERSIONS_TIMEOUT, ask(&reader, table, &sample)).await.is_err() {} };
        self.overdue.lock().insert(table, AbortOnDropHandle::new(tokio::spawn(wait)));
    }
}

/// Each batch takes a new snapshot, because a `COPY` may have begun too long ago for its own to be read.
async fn ask(reader: &TableReader, table: TableId, keys: &[Bytes]) -> Result<Vec<Option<i64>>> {
    let snapshot = reader.snapshot().await?;
    if !has_replicas_up(snapshot.catalog(), snapshot.table(table)?) {
        return Err(Error::retry("a tablet has no delta node that is up"));
    }
    reader.last_versions(&snapshot, table, keys).await
}

fn has_replicas_up(catalog: &Catalog, table: &Table) -> bool {
    let may_answer = |name: &NodeName| catalog.members.get(name).is_some_and(|node| node.state != MemberState::Down);
    catalog.tablets_of(table).all(|tablet| tablet.replicas.iter().any(may_answer))
}
