//! Which cluster may add to a backup, and whose snapshots it may drop.
//!
//! Nothing tells a cluster that has replaced a lost one from a rehearsal or a copy. So any of them may add a snapshot as long as it has
//! all that the latest has, but it drops only its own, and the original may still go on. An operator settles it by *taking over*.
//!
//! ```text
//! original    1 ── 2 ──────── 4        3 is let in, since it continues 2. So is 4, since the original is alive.
//! restored          └─── 3 ─────── ✗   The next of the restored cluster is refused, since it lacks what 4 has.
//! ```
//!
//! While 3 is the latest, a restore does not guess between it and 2.
//!
//! What a cluster has is judged by its history alone: it records each snapshot in its log before the backup commits that.

use std::path::Path;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Checkpoint};
use silt_core::{Epoch, ObjectName, Result, UnixMillis};
use silt_delta::checkpoint::Manifest;
use silt_log::{CheckpointState, epoch_of, read_origin};
use silt_store::{PutOutcome, Store};
use xxhash_rust::xxh3::xxh3_64;

use super::continuity::Continuity;
use super::{Backup, BackupEntry, BackupSource, LINEAGE, refusal};
use crate::snapshots::shown;

const FORKED: &str = "its latest snapshot has writes that this cluster never had, so it belongs to another copy of the cluster. Give \
                      another place, or --take-over if that copy is gone for good and --keep may drop its snapshots";

/// Where a cluster is, mostly as hashes. It gives no right to add a snapshot. It only tells apart two copies that both have that right.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Home {
    /// An entry from before data version 17 has none.
    store: Option<u64>,
    /// That of `silt up`, if the command was given one.
    folder: Option<u64>,
    /// When the cluster's folder was made. A copy of its files has another time, even at the same path.
    birth: Option<UnixMillis>,
    /// The hardware's or the hypervisor's id for the machine of `folder`. An image of a disk does not carry it along.
    machine: Option<u64>,
}

impl Home {
    /// The URL and the endpoint are those that the cluster's nodes use.
    pub fn new(url: &str, endpoint: Option<&str>, folder: Option<&Path>, machine: Option<&[u8]>) -> Self {
        let store = format!("{} {url}", endpoint.unwrap_or_default().trim_end_matches('/'));
        let local_store = Some(Path::new(url.strip_prefix("file://").unwrap_or(url))).filter(|it| it.is_absolute());
        let birth = local_store.or(folder).and_then(|it| it.metadata().and_then(|it| it.created()).ok());
        Self {
            birth: birth.and_then(|it| it.duration_since(UNIX_EPOCH).ok()).map(|it| UnixMillis(it.as_millis() as u64)),
            machine: machine.map(xxh3_64),
            store: Some(xxh3_64(store.as_bytes())),
            folder: folder.map(|it| xxh3_64(it.as_os_str().as_encoded_bytes())),
        }
    }
}

fn agree_if_known<T: PartialEq>(one: Option<T>, other: Option<T>) -> bool {
    one.zip(other).is_none_or(|(one, other)| one == other)
}

/// A copy of a cluster has the same epoch, but another home.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Author {
    epoch: Epoch,
    home: Home,
}

impl Author {
    /// Whether it wrote data version 16.
    fn is_old(self) -> bool {
        self.home.store.is_none()
    }

    fn is(self, other: Self) -> bool {
        self.epoch == other.epoch
            && agree_if_known(self.home.store, other.home.store)
            && agree_if_known(self.home.folder, other.home.folder)
            && agree_if_known(self.home.birth, other.home.birth)
            && agree_if_known(self.home.machine, other.home.machine)
    }
}

/// The last snapshot that some cluster has added.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct LastSnapshot {
    author: Author,
    number: u64,
    checkpoint: Checkpoint,
    at: UnixMillis,
}

/// Each entry has it, so the conditional put of an entry also decides who owns the place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Ownership {
    home: Home,
    /// The clusters that its author has followed in this place without taking over, oldest first.
    predecessors: Vec<LastSnapshot>,
    /// Whoever last took over, and the number of the latest snapshot before that.
    taken_over: Option<(Author, u64)>,
    #[serde(deserialize_with = "silt_core::version::since::<18, _, _>")]
    pub continuity: Continuity,
}

impl BackupEntry {
    fn author(&self) -> Author {
        Author { epoch: self.epoch(), home: self.ownership.home }
    }

    /// Whether its author has followed another cluster in this place without taking over, and so may be only a rehearsal.
    pub fn is_of_a_successor(&self) -> bool {
        !self.ownership.predecessors.is_empty()
    }

    /// Fails unless this snapshot, which is the latest, is the one that a restore must mean.
    pub(super) fn check_undisputed(&self, number: u64) -> Result<()> {
        let Some(owner) = self.ownership.predecessors.first() else { return Ok(()) };
        Err(refusal(format!(
            "its latest snapshot is of a restored or copied cluster that never ran `silt backup --take-over`, and so may be a \
             rehearsal's. Give --snapshot {number} for that one, of {}, or --snapshot {} for the original's last, of {}",
            shown(self.at),
            owner.number,
            shown(owner.at)
        )))
    }

    /// Whether its author may drop this earlier snapshot.
    pub(super) fn owns(&self, number: u64, earlier: &Self) -> bool {
        let has_taken = |(taker, through): (Author, u64)| taker.is(self.author()) && number <= through;
        let is_in_doubt = earlier.author().is_old() && self.is_of_a_successor();
        !is_in_doubt && earlier.author().is(self.author()) || self.ownership.taken_over.is_some_and(has_taken)
    }
}

impl Backup {
    /// Refuses a place that is a cluster's store, or the backup of another cluster. Otherwise it says what the next entry is to record.
    pub(super) async fn claim(
        &self,
        source: &BackupSource<'_>,
        state: &CheckpointState,
        latest: Option<(u64, &BackupEntry)>,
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

        let me = Author { epoch: catalog.epoch, home: source.home };
        let mut ownership =
            Ownership { home: me.home, ..latest.map(|(_, it)| it.ownership.clone()).unwrap_or_default() };
        let tip = latest.map(|(number, it)| LastSnapshot {
            author: it.author(),
            number,
            checkpoint: it.checkpoint.clone(),
            at: it.at,
        });
        // The snapshot that the new one goes on from, unless it begins afresh.
        let continued = match tip {
            None => None,
            Some(_) if source.takes_over => {
                ownership.predecessors.clear();
                ownership.taken_over = Some((me, number - 1));
                None
            }
            Some(tip) if tip.is_continued_by(source.store, state).await? => {
                if !tip.is_by(me) && !tip.is_shut_out_by(source, state).await? {
                    ownership.predecessors.push(tip.clone());
                }
                // It may have moved back, or its nodes may have several names for their store.
                let place = ownership.predecessors.iter().position(|it| !it.author.is_old() && it.author.is(me));
                ownership.predecessors.truncate(place.unwrap_or(usize::MAX));
                Some(tip.number)
            }
            Some(tip)
                if let Some((_, entry)) = latest
                    && self.may_be_unnoted(entry, catalog).await? =>
            {
                ownership.predecessors.push(tip.clone());
                Some(tip.number)
            }
            Some(_) => {
                let proved = ownership.continuity.made_by(&source.runs, &catalog.history);
                let own = match (proved, ownership.predecessors.iter().find(|it| it.is_by(me))) {
                    (Some(own), _) => own,
                    (None, Some(own)) if own.is_continued_by(source.store, state).await? => own.number,
                    _ => return Err(refusal(FORKED)),
                };
                ownership.predecessors.retain(|it| it.number < own);
                Some(own)
            }
        };
        ownership.continuity = match latest.zip(continued) {
            Some(((number, entry), continued)) => {
                let at = state.at.unwrap_or(UnixMillis::ZERO);
                ownership.continuity.next(number, &entry.checkpoint, continued, &source.runs, at)
            }
            None => Continuity::first(&source.runs),
        };
        match self.store.put_if_absent(&ObjectName::backup(), LINEAGE.encode(&lineage).into()).await? {
            PutOutcome::Lost(theirs) => check_lineage(&theirs).map(|()| ownership),
            PutOutcome::Won => Ok(ownership),
        }
    }

    /// Whether this snapshot may be the cluster's own, by an older build's command that was interrupted before it could say so.
    /// A copy from just before it looks the same, so the cluster only follows it.
    async fn may_be_unnoted(&self, entry: &BackupEntry, catalog: &Catalog) -> Result<bool> {
        let has_reached = Some(entry.checkpoint.lsn) <= catalog.history.last_old_checkpoint;
        if !(entry.author().is_old() && entry.epoch() == catalog.epoch && has_reached) {
            return Ok(false);
        }
        let then = Manifest::read(&self.store_of(entry), &entry.checkpoint).await?.state.catalog;
        Ok(Some(then.history.backed_up_to)
            == catalog.history.backed_up_unoffered.or(Some(catalog.history.backed_up_to)))
    }
}

impl LastSnapshot {
    /// An old entry does not say where its author was, but that was not in a folder which is younger than the snapshot.
    fn is_by(&self, author: Author) -> bool {
        self.author.is(author) && !(self.author.is_old() && author.home.birth > Some(self.at))
    }

    /// Whether the cluster that has this store, and is in this state, is known to have been in the state of the snapshot.
    async fn is_continued_by(
        &self,
        store: &Store,
        CheckpointState { catalog, lsn, .. }: &CheckpointState,
    ) -> Result<bool> {
        if catalog.history.remembers(&self.checkpoint) {
            return Ok(true);
        } else if !self.author.is_old() {
            return Ok(false);
        }
        // Before data version 17, a cluster recorded only the time of its last backup.
        if self.author.epoch == catalog.epoch {
            let last = catalog.history.backed_up_unoffered.unwrap_or(catalog.history.backed_up_to);
            return Ok(self.checkpoint.lsn <= *lsn && self.at <= last);
        }
        let Some(place) = catalog.ancestors.iter().position(|&it| it == self.author.epoch) else { return Ok(false) };
        // A store that was filled from a backup has a later origin under each earlier number.
        let origin = read_origin(store, place as u32 + 1).await?;
        Ok(origin.catalog.ancestors.last() == Some(&self.author.epoch) && self.checkpoint.lsn <= origin.lsn)
    }

    /// Whether a restore in place has taken its author's own store, so that it can never run again.
    async fn is_shut_out_by(&self, source: &BackupSource<'_>, state: &CheckpointState) -> Result<bool> {
        let Author { epoch, home } = self.author;
        let Some(place) = state.catalog.ancestors.iter().position(|&it| it == epoch) else { return Ok(false) };
        Ok(agree_if_known(home.store, source.home.store) && epoch_of(source.store, place as u32).await? == Some(epoch))
    }
}
