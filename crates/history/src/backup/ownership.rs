//! Which cluster may add to a backup, and whose snapshots it may drop.
//!
//! Nothing tells a cluster that has replaced a lost one from a rehearsal or a copy. So any of them may add a snapshot as long as it has
//! all that the latest has, but it drops only its own, and the original may still go on. An operator settles it by *taking over*.
//!
//! ```text
//! original    1 ── 2 ──────── 4        3 is let in, since it continues 2. So is 4, since the original is alive.
//! restored          └─── 3 ─────── ✗   The next of the restored cluster is refused, since it lacks what 4 has.
//! ```

use serde::{Deserialize, Serialize};
use silt_core::catalog::Catalog;
use silt_core::{Epoch, Lsn, ObjectName, Result};
use silt_log::{CheckpointState, read_origin};
use silt_store::{PutOutcome, Store};

use super::{Backup, BackupEntry, BackupSource, LINEAGE, refusal};

const FORKED: &str = "its latest snapshot has writes that this cluster never had, so it belongs to another copy of the cluster. Give \
                      another place, or --take-over if that copy is gone for good and --keep may drop its snapshots";

/// A copy of a cluster has the same epoch, but another store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Author {
    epoch: Epoch,
    /// A hash of the store's URL. An entry from before data version 17 has none.
    store: Option<u64>,
}

impl Author {
    fn is(self, other: Self) -> bool {
        self.epoch == other.epoch && self.store.zip(other.store).is_none_or(|(one, other)| one == other)
    }
}

/// Each entry has it, so the conditional put of an entry also decides who owns the place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Ownership {
    store: Option<u64>,
    /// The clusters that its author has followed in this place without taking over, oldest first.
    predecessors: Vec<Author>,
    /// Whoever last took over, and the number of the latest snapshot before that.
    taken_over: Option<(Author, u64)>,
}

impl BackupEntry {
    fn author(&self) -> Author {
        Author { epoch: self.epoch(), store: self.ownership.store }
    }

    /// Whether its author has followed another cluster in this place without taking over, and so may be only a rehearsal.
    pub fn is_of_a_successor(&self) -> bool {
        !self.ownership.predecessors.is_empty()
    }

    /// Whether its author may drop this earlier snapshot.
    pub(super) fn owns(&self, number: u64, earlier: &Self) -> bool {
        let has_taken = |(taker, through): (Author, u64)| taker.is(self.author()) && number <= through;
        earlier.author().is(self.author()) || self.ownership.taken_over.is_some_and(has_taken)
    }
}

impl Backup {
    /// Refuses a place that is a cluster's store, or the backup of another cluster. Otherwise it says what the next entry is to record.
    pub(super) async fn claim(
        &self,
        source: &BackupSource<'_>,
        state: &CheckpointState,
        latest: Option<&BackupEntry>,
        number: u64,
    ) -> Result<Ownership> {
        if self.store.get_if_present(&ObjectName::cluster()).await?.is_some() {
            return Err(refusal("it is the store of a cluster"));
        }
        let catalog = &state.catalog;
        let lineage = *catalog.ancestors.first().unwrap_or(&catalog.epoch);
        let check_lineage = |theirs: &[u8]| match LINEAGE.decode_unless_damaged::<Epoch>(theirs)? {
            Some(theirs) if theirs != lineage => Err(refusal("it holds the backup of another cluster")),
            _ => Ok(()),
        };
        self.store.get_if_present(&ObjectName::backup()).await?.as_deref().map_or(Ok(()), check_lineage)?;

        let me = Author { epoch: catalog.epoch, store: Some(xxhash_rust::xxh3::xxh3_64(source.url.as_bytes())) };
        let mut ownership = Ownership { store: me.store, ..latest.map(|it| it.ownership.clone()).unwrap_or_default() };
        match latest {
            None => {}
            Some(_) if source.takes_over => {
                ownership.predecessors.clear();
                ownership.taken_over = Some((me, number - 1));
            }
            Some(latest) if latest.author().is(me) && latest.checkpoint.lsn <= state.lsn => {}
            Some(latest) => match ownership.predecessors.iter().position(|it| it.is(me)) {
                Some(place) => ownership.predecessors.truncate(place),
                None if continues(source.store, catalog, state.lsn, latest).await? => {
                    ownership.predecessors.push(latest.author());
                }
                None => return Err(refusal(FORKED)),
            },
        }
        match self.store.put_if_absent(&ObjectName::backup(), LINEAGE.encode(&lineage).into()).await? {
            PutOutcome::Lost(theirs) => check_lineage(&theirs).map(|()| ownership),
            PutOutcome::Won => Ok(ownership),
        }
    }
}

/// Whether the cluster that has this store, and this catalog at `lsn`, is known to have been in the state that a snapshot has.
async fn continues(store: &Store, catalog: &Catalog, lsn: Lsn, snapshot: &BackupEntry) -> Result<bool> {
    if snapshot.epoch() == catalog.epoch {
        return Ok(snapshot.checkpoint.lsn <= lsn && catalog.history.backed_up_to == snapshot.at);
    }
    let Some(place) = catalog.ancestors.iter().position(|&it| it == snapshot.epoch()) else { return Ok(false) };
    // A store that was filled from a backup has a later origin under each earlier number.
    let origin = read_origin(store, place as u32 + 1).await?;
    Ok(origin.catalog.ancestors.last() == Some(&snapshot.epoch()) && snapshot.checkpoint.lsn <= origin.lsn)
}
