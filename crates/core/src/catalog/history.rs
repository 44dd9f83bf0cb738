//! The past that the cluster keeps: finished checkpoints, the names that users have given them, and departed tables.
//!
//! Each is a few words here, and a manifest in the store. So the catalog's size follows the number of checkpoints, which is bounded,
//! and not what was written between them.
//!
//! A checkpoint stands for the time from its own start to that of the next, so it begins to age only when the next is taken.
//! Otherwise the first mistake after a quiet weekend would find no history. Ages are by the log's steady clock, so a wall clock that
//! jumps expires nothing.
//!
//! ```text
//! taken      09:00:10   09:00:40   …   09:59:40   10:00:10
//! kept for    a day     an hour         a day     until the next, and then an hour
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::departed::{DepartedRows, DepartedTable, Departure, UnsavedTable};
use super::{Checkpoint, NextIds, Tablet};
use crate::{Lsn, ObjectName, TableId, TabletId, UnixMillis, Value};

/// Every checkpoint is kept for this fraction of the retention, and one in each such period for all of it.
const PERIODS: u64 = 24;
/// Bulk writes and clones bring checkpoints far more often than every 30 s. Past this many brief ones, the densest are thinned out.
const ROOMY_BRIEF_CHECKPOINTS: usize = 480;
/// Past this many the oldest go. Only entries from before data version 17 get so far.
const MAX_BRIEF_CHECKPOINTS: usize = 512;
const MAX_DEPARTED_TABLES: usize = 10_000;
/// The backups to one place share a name. Only the last that committed matters, but those after it may have failed at their last step.
const MAX_OFFERS_OF_A_NAME: usize = 32;
const MAX_OFFERS: usize = 1024;

/// One moment by both of the log's clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTime {
    pub wall: UnixMillis,
    /// It counts only time that has really passed, while the log had a leader.
    pub steady: UnixMillis,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptHistory {
    /// `history.retention`, as the latest leader has it.
    pub retention_ms: u64,
    /// When it was last looked through for what has expired.
    pub reviewed: LogTime,
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub checkpoints: OrdMap<Lsn, KeptCheckpoint>,
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub names: OrdMap<String, SnapshotName>,
    /// A restore from the bucket would know of every name that was asked for before this.
    pub marked: Lsn,
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub departed: OrdMap<Departure, Arc<DepartedTable>>,
    /// The saved ones whose place another has taken, by their stand-ins, each with the LSN of that. Nothing can bring them back but a
    /// restore from an earlier checkpoint.
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<18, _, _, _>")]
    pub displaced: OrdMap<TableId, (Lsn, Checkpoint)>,
    /// The end of the last `VACUUM FULL`. A checkpoint inherits no pack from before it, since that may hold an erased row.
    pub vacuumed_at: Lsn,
    /// When the latest snapshot that is in a backup was taken.
    pub backed_up_to: UnixMillis,
    /// The checkpoints of this cluster's past that a backup may have, each with the name that it was kept under. A backup whose latest
    /// snapshot is not among them has been continued by another copy of the cluster.
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<17, _, _, _>")]
    pub offered: OrdMap<Lsn, (String, ObjectName)>,
    /// What `backed_up_to` was at the first offer.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub backed_up_unoffered: Option<UnixMillis>,
    /// The LSN of the last checkpoint from before data version 17, or zero. There is none until that has been noted, also in a new
    /// cluster, since a node that replays an old log from its start must agree with one that has read an old image.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub last_old_checkpoint: Option<Lsn>,
    /// Rows of `silt.query_history` about DDL, by their ids, which their nodes could not write in time.
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<18, _, _, _>")]
    pub parked_records: OrdMap<i64, Arc<Vec<Value>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptCheckpoint {
    pub checkpoint: Checkpoint,
    pub taken: LogTime,
    /// It has no table, and no job's object, with these ids or later ones.
    pub next: NextIds,
    /// When the next checkpoint was taken, by the steady clock.
    pub superseded: Option<UnixMillis>,
    /// Whether it is the one of its period that is kept for the whole retention. That is settled when it is superseded.
    pub is_lasting: bool,
}

/// Keeps the first checkpoint that begins after `asked`, and finishes. So that checkpoint's own catalog has the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotName {
    pub asked: Lsn,
    /// By the steady clock.
    pub expiry: Option<UnixMillis>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HistoryEdit {
    /// Forgets what has expired by `now`.
    Review {
        now: LogTime,
        retention_ms: u64,
    },
    /// Adds the checkpoint that has just finished. No other may become kept, so what is garbage stays garbage.
    Keep {
        checkpoint: Checkpoint,
        taken: LogTime,
        next: NextIds,
    },
    SetName {
        name: String,
        to: Option<SnapshotName>,
    },
    NoteMarked(Lsn),
    /// This manifest has the departed tables with these [stand-ins](DepartedTable::stand_in).
    SaveDeparted {
        saved: Checkpoint,
        tables: BTreeSet<TableId>,
        /// Those of them that it has only as steps of the log, each with the reason.
        #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
        damaged: BTreeMap<TableId, String>,
    },
    NoteVacuum(TableId),
    NoteBackup(UnixMillis),
    SetDeparted {
        key: Departure,
        to: Option<Arc<DepartedTable>>,
    },
    /// The tables with these stand-ins will never be brought back, if they [lack saved rows](DepartedTable::lacks_saved_rows).
    GiveUp {
        tables: BTreeSet<TableId>,
        why: String,
    },
    Offer {
        name: String,
        checkpoint: Checkpoint,
    },
    Thin,
    /// Has the last checkpoint from before data version 17.
    NoteUpgrade(Option<Checkpoint>),
    /// The unsaved table with this stand-in cannot be saved until the store has what it needs.
    NoteDamage {
        table: TableId,
        damage: String,
    },
    /// Parks each of these records, or removes it.
    SetParked(Vec<(i64, Option<Arc<Vec<Value>>>)>),
}

impl Default for KeptHistory {
    fn default() -> Self {
        Self {
            retention_ms: 0,
            reviewed: LogTime { wall: UnixMillis::ZERO, steady: UnixMillis::ZERO },
            checkpoints: OrdMap::new(),
            names: OrdMap::new(),
            marked: Lsn::ZERO,
            departed: OrdMap::new(),
            displaced: OrdMap::new(),
            vacuumed_at: Lsn::ZERO,
            backed_up_to: UnixMillis::ZERO,
            offered: OrdMap::new(),
            backed_up_unoffered: None,
            last_old_checkpoint: None,
            parked_records: OrdMap::new(),
        }
    }
}

fn later(time: UnixMillis, by_ms: u64) -> UnixMillis {
    UnixMillis(time.0.saturating_add(by_ms))
}

impl KeptHistory {
    /// Whether it keeps nothing, and is to keep nothing.
    pub fn is_unused(&self) -> bool {
        self.retention_ms == 0 && self.checkpoints.is_empty() && self.names.is_empty() && self.departed.is_empty()
    }

    /// How long every checkpoint is kept, unless there are very many.
    pub fn shortest_life(&self) -> Duration {
        Duration::from_millis(self.retention_ms / PERIODS)
    }

    /// Whether a statement is waiting for a later checkpoint than the one at `last`.
    pub fn awaits_checkpoint_after(&self, last: Lsn) -> bool {
        self.vacuumed_at > last || self.names.values().any(|name| name.asked > last)
    }

    /// The checkpoint that a name keeps, once that has finished.
    pub fn kept_by(&self, name: &SnapshotName) -> Option<&KeptCheckpoint> {
        self.checkpoints.get_next(&name.asked).map(|(_, kept)| kept)
    }

    pub fn named(&self, name: &str) -> Option<&KeptCheckpoint> {
        self.kept_by(self.names.get(name)?)
    }

    /// The departed tables whose last rows only the log has.
    pub fn unsaved(&self) -> impl Iterator<Item = (&DepartedTable, &UnsavedTable)> {
        self.departed.values().filter_map(|departed| Some((&**departed, departed.unsaved()?)))
    }

    /// Their tablets, each with the LSN at which it departed.
    pub fn unsaved_tablets(&self) -> BTreeMap<TabletId, (Lsn, &Arc<Tablet>)> {
        let tables = self.unsaved();
        tables.flat_map(|(departed, unsaved)| unsaved.tablets.iter().map(|it| (it.id, (departed.at, it)))).collect()
    }

    /// Every manifest that can be read or copied from. One may come several times.
    pub fn manifests(&self) -> impl Iterator<Item = &Checkpoint> {
        let of_departed = self.departed.values().filter_map(|departed| departed.saved());
        self.checkpoints.values().map(|kept| &kept.checkpoint).chain(of_departed)
    }

    pub fn keeps(&self, manifest: &ObjectName) -> bool {
        self.manifests().any(|kept| kept.manifest == *manifest)
    }

    /// When a checkpoint expires by the steady clock, unless a name keeps it. For the latest, that is the soonest that it could.
    pub fn expiry_of(&self, kept: &KeptCheckpoint, now: UnixMillis) -> UnixMillis {
        let is_lasting = if kept.superseded.is_some() { kept.is_lasting } else { self.needs_lasting(now) };
        later(kept.superseded.unwrap_or(now), self.retention_ms / if is_lasting { 1 } else { PERIODS })
    }

    /// A departed table begins to age at the first checkpoint without it.
    pub fn expiry_of_departed(&self, departed: &DepartedTable) -> Option<UnixMillis> {
        departed.passed.map(|passed| later(passed, self.retention_ms))
    }

    /// The steady time at which a review will next forget something.
    pub fn next_expiry(&self) -> Option<UnixMillis> {
        let named = self.named_lsns();
        let unnamed = self.checkpoints.values().filter(|kept| !named.contains(&kept.checkpoint.lsn));
        let of_checkpoints = unnamed.filter_map(|kept| Some(self.expiry_of(kept, kept.superseded?)));
        let of_departed = self.departed.values().filter_map(|departed| self.expiry_of_departed(departed));
        of_checkpoints.chain(of_departed).chain(self.names.values().filter_map(|name| name.expiry)).min()
    }

    /// What the wall clock will show at this steady time, if the log has a leader until then.
    pub fn wall_time(&self, steady: UnixMillis) -> UnixMillis {
        UnixMillis(later(steady, self.reviewed.wall.0).0.saturating_sub(self.reviewed.steady.0))
    }

    pub fn apply(&mut self, lsn: Lsn, edit: &HistoryEdit) {
        match edit {
            &HistoryEdit::Review { now, retention_ms } => {
                self.reviewed = now;
                self.retention_ms = retention_ms;
            }
            HistoryEdit::Keep { checkpoint, taken, next } => self.keep(checkpoint.clone(), *taken, *next),
            HistoryEdit::SetName { name, to } => {
                self.names.remove(name);
                self.names.extend(to.map(|to| (name.clone(), to)));
            }
            HistoryEdit::NoteMarked(checkpoint) => self.marked = *checkpoint,
            HistoryEdit::SaveDeparted { saved, tables, damaged } => self.change_departed(|departed| {
                let is_saved = departed.unsaved().is_some() && tables.contains(&departed.stand_in);
                let damage = damaged.get(&departed.stand_in).cloned();
                is_saved.then(|| DepartedTable { rows: DepartedRows::Saved(saved.clone()), damage, ..departed.clone() })
            }),
            HistoryEdit::GiveUp { tables, why } => self.change_departed(|departed| {
                let is_given_up = departed.lacks_saved_rows() && tables.contains(&departed.stand_in);
                is_given_up.then(|| DepartedTable { rows: DepartedRows::GivenUp(why.clone()), ..departed.clone() })
            }),
            HistoryEdit::NoteDamage { table, damage } => self.change_departed(|departed| {
                let is_meant = departed.unsaved().is_some() && departed.stand_in == *table;
                is_meant.then(|| DepartedTable { damage: Some(damage.clone()), ..departed.clone() })
            }),
            HistoryEdit::SetDeparted { key, to } => {
                self.set_departed(lsn, key.clone(), to.clone());
                // No time has passed, and a commit may have thousands of these.
                return;
            }
            HistoryEdit::Offer { name, checkpoint } => self.offer(name, checkpoint),
            HistoryEdit::SetParked(records) => {
                for (id, row) in records {
                    self.parked_records.remove(id);
                    self.parked_records.extend(row.clone().map(|row| (*id, row)));
                }
            }
            HistoryEdit::Thin => self.thin(),
            HistoryEdit::NoteUpgrade(last) => self.note_upgrade(last.as_ref()),
            HistoryEdit::NoteVacuum(_) => self.vacuumed_at = lsn,
            HistoryEdit::NoteBackup(taken) => self.backed_up_to = self.backed_up_to.max(*taken),
        }
        self.forget_expired();
    }

    pub(super) fn set_departed(&mut self, lsn: Lsn, key: Departure, to: Option<Arc<DepartedTable>>) {
        if let Some(old) = self.departed.remove(&key) {
            self.displaced.extend(old.saved().map(|saved| (old.stand_in, (lsn, saved.clone()))));
        }
        self.departed.extend(to.map(|to| (key, to)));
    }

    fn keep(&mut self, checkpoint: Checkpoint, taken: LogTime, next: NextIds) {
        let (lsn, is_lasting) = (checkpoint.lsn, self.needs_lasting(taken.steady));
        if let Some(&(last, KeptCheckpoint { superseded: None, .. })) = self.checkpoints.get_max() {
            self.checkpoints[&last].superseded = Some(taken.steady);
            self.checkpoints[&last].is_lasting = is_lasting;
        }
        self.checkpoints.insert(lsn, KeptCheckpoint { checkpoint, taken, next, superseded: None, is_lasting: false });
        self.change_departed(|departed| {
            let rows = || if departed.unsaved().is_some() { DepartedRows::Lost } else { departed.rows.clone() };
            let is_passed = departed.passed.is_none() && departed.at < lsn;
            is_passed.then(|| DepartedTable { passed: Some(taken.steady), rows: rows(), ..departed.clone() })
        });
        self.displaced = self.displaced.clone().into_iter().filter(|(_, (at, _))| *at > lsn).collect();
        if let Some(excess @ 1..) = self.departed.len().checked_sub(MAX_DEPARTED_TABLES) {
            let by_age = BTreeSet::from_iter(self.departed.iter().map(|(key, departed)| (departed.at, key.clone())));
            by_age.iter().take(excess).for_each(|(_, key)| drop(self.departed.remove(key)));
        }
        if taken.steady > self.reviewed.steady {
            self.reviewed = taken;
        }
    }

    pub fn is_crowded(&self) -> bool {
        self.brief_checkpoints().len() > ROOMY_BRIEF_CHECKPOINTS
    }

    /// With their steady times.
    fn brief_checkpoints(&self) -> Vec<(Lsn, u64)> {
        let named = self.named_lsns();
        let brief = self.checkpoints.iter().filter(|(lsn, kept)| !kept.is_lasting && !named.contains(lsn));
        brief.map(|(lsn, kept)| (*lsn, kept.taken.steady.0)).collect()
    }

    /// Each one that goes is the one that leaves the shortest gap.
    fn thin(&mut self) {
        while self.is_crowded()
            && let Some(three) = self.brief_checkpoints().windows(3).min_by_key(|it| it[2].1.saturating_sub(it[0].1))
        {
            self.checkpoints.remove(&three[1].0);
        }
    }

    pub fn offer(&mut self, name: &str, checkpoint: &Checkpoint) {
        self.backed_up_unoffered.get_or_insert(self.backed_up_to);
        self.offered.insert(checkpoint.lsn, (name.to_owned(), checkpoint.manifest.clone()));
        let mut namesakes = self.offered.iter().rev().filter(|(_, (other, _))| other == name).map(|(lsn, _)| *lsn);
        if let Some(oldest) = namesakes.nth(MAX_OFFERS_OF_A_NAME).or(self.offered.keys().rev().nth(MAX_OFFERS).copied())
        {
            self.offered.remove(&oldest);
        }
    }

    /// An older build made no offers, so a backup may have any of its last checkpoints.
    fn note_upgrade(&mut self, last: Option<&Checkpoint>) {
        self.last_old_checkpoint = Some(last.map_or(Lsn::ZERO, |last| last.lsn));
        for checkpoint in self.checkpoints.clone().values().map(|kept| &kept.checkpoint).chain(last) {
            self.offer("before the upgrade", checkpoint);
        }
    }

    /// Whether the cluster is known to have been in the state of this checkpoint. No two manifests have one name.
    pub fn remembers(&self, checkpoint: &Checkpoint) -> bool {
        self.offered.get(&checkpoint.lsn).is_some_and(|(_, manifest)| *manifest == checkpoint.manifest)
            || self.keeps(&checkpoint.manifest)
    }

    fn change_departed(&mut self, change: impl Fn(&DepartedTable) -> Option<DepartedTable>) {
        let changed = self.departed.iter().filter_map(|(key, old)| Some((key.clone(), Arc::new(change(old)?))));
        let changed = Vec::from_iter(changed);
        self.departed.extend(changed);
    }

    /// Whether the latest checkpoint must last, if it is superseded at `now`, so that no period is without one.
    fn needs_lasting(&self, now: UnixMillis) -> bool {
        let last = self.checkpoints.values().rev().find(|kept| kept.is_lasting);
        last.is_none_or(|last| later(last.taken.steady, self.retention_ms / PERIODS) <= now)
    }

    fn named_lsns(&self) -> BTreeSet<Lsn> {
        self.names.values().filter_map(|name| Some(self.kept_by(name)?.checkpoint.lsn)).collect()
    }

    fn forget_expired(&mut self) {
        let now = self.reviewed.steady;
        let is_over = |expiry: Option<UnixMillis>| expiry.is_some_and(|expiry| expiry <= now);
        for (name, _) in self.names.clone().iter().filter(|(_, name)| is_over(name.expiry)) {
            self.names.remove(name);
        }
        for (key, departed) in &self.departed.clone() {
            if is_over(self.expiry_of_departed(departed)) {
                self.departed.remove(key);
            }
        }
        let (named, mut brief) = (self.named_lsns(), 0);
        for (lsn, kept) in self.checkpoints.clone().iter().rev().filter(|(lsn, _)| !named.contains(lsn)) {
            brief += usize::from(!kept.is_lasting);
            if self.expiry_of(kept, now) <= now || (!kept.is_lasting && brief > MAX_BRIEF_CHECKPOINTS) {
                self.checkpoints.remove(lsn);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;
    use crate::catalog::Catalog;
    use crate::envelope::encoded_bytes;

    const HOUR: u64 = 3600;

    fn time(seconds: u64) -> LogTime {
        LogTime { wall: UnixMillis(1000 * seconds), steady: UnixMillis(1000 * seconds) }
    }

    /// Its LSN is its time.
    fn keep(history: &mut KeptHistory, seconds: u64) {
        let manifest =
            ObjectName::new(Epoch(1), crate::object::Publisher::Checkpoint { lsn: Lsn(seconds) }, 0, 0, "manifest");
        let (checkpoint, next) = (Checkpoint { lsn: Lsn(seconds), manifest }, Catalog::new(Epoch(1)).next);
        history.apply(Lsn(seconds), &HistoryEdit::Keep { checkpoint, taken: time(seconds), next });
    }

    fn review(history: &mut KeptHistory, now: LogTime) {
        history.apply(Lsn::ZERO, &HistoryEdit::Review { now, retention_ms: history.retention_ms });
    }

    fn of_a_day() -> KeptHistory {
        KeptHistory { retention_ms: 24_000 * HOUR, ..KeptHistory::default() }
    }

    fn kept(history: &KeptHistory) -> Vec<u64> {
        history.checkpoints.keys().map(|lsn| lsn.0).collect()
    }

    #[test]
    fn it_keeps_every_checkpoint_for_an_hour_and_one_an_hour_for_a_day_and_does_not_grow() {
        let mut history = of_a_day();
        for now in (30..=72 * HOUR).step_by(30) {
            keep(&mut history, now);
            assert!(history.checkpoints.len() <= 147);
        }
        let (recent, older): (Vec<_>, Vec<_>) = kept(&history).into_iter().partition(|&at| at >= 71 * HOUR);
        assert_eq!(recent.len(), 121);
        assert!(older[0] <= 49 * HOUR && older.windows(2).all(|pair| pair[1] - pair[0] <= HOUR), "{older:?}");
        assert!(encoded_bytes(&history) < 16 << 10);
    }

    #[test]
    fn a_burst_of_checkpoints_leaves_one_for_every_30_seconds_of_the_last_hour() {
        let mut history = of_a_day();
        for now in (30..HOUR / 2).step_by(30).chain(HOUR / 2..HOUR) {
            history.apply(Lsn(now), &HistoryEdit::Thin);
            keep(&mut history, now);
        }
        let kept = kept(&history);
        assert!(kept[0] == 30 && kept.windows(2).all(|pair| pair[1] - pair[0] <= 30), "{kept:?}");
    }

    #[test]
    fn a_mistake_after_a_quiet_week_can_be_undone_for_a_day() {
        let mut history = of_a_day();
        [30, 60, 168 * HOUR].into_iter().for_each(|at| keep(&mut history, at));
        review(&mut history, time(191 * HOUR));
        assert_eq!((kept(&history), history.next_expiry()), (vec![60, 168 * HOUR], Some(time(192 * HOUR).steady)));
        review(&mut history, time(192 * HOUR));
        assert_eq!((kept(&history), history.next_expiry()), (vec![168 * HOUR], None));
    }

    #[test]
    fn a_wall_clock_that_jumps_ahead_expires_nothing() {
        let mut history = of_a_day();
        [30, 60, 90].into_iter().for_each(|at| keep(&mut history, at));
        review(&mut history, LogTime { wall: time(1000 * HOUR).wall, ..time(91) });
        assert_eq!(kept(&history), [30, 60, 90]);
    }

    #[test]
    fn a_name_keeps_the_next_checkpoint_whatever_the_retention() {
        let mut history = KeptHistory::default();
        let set = |history: &mut KeptHistory, name: &str, to| {
            history.apply(Lsn(40), &HistoryEdit::SetName { name: name.into(), to })
        };
        set(&mut history, "kept", Some(SnapshotName { asked: Lsn(40), expiry: None }));
        set(&mut history, "lent", Some(SnapshotName { asked: Lsn(70), expiry: Some(time(125).steady) }));
        [30, 60, 90, 120].into_iter().for_each(|at| keep(&mut history, at));
        assert_eq!(kept(&history), [60, 90]);
        keep(&mut history, 150);
        assert_eq!(kept(&history), [60]);
        set(&mut history, "kept", None);
        assert!(history.is_unused());
    }
}
