//! Decides whether a topic's record is new to its table.
//!
//! After a crash, Kafka Connect sends everything again from its last saved position. Each partition had got a prefix of its share, so a
//! change from before the partition's *mark*, its latest change, is a repeat:
//!
//! ```text
//! partition 0    1  4  6 │ 4  6  7      4 and 6 are repeats
//! partition 1    2  3    │ 3  5  8      5 was lost in the crash, and is new
//! ```
//!
//! But a key moves to another partition when partitions are added, or its type changes. So the latest changes of recent keys are kept
//! too, and decide wherever they reach. Marks are committed with the offsets. Recent keys are read back from the topic when needed.
//! Beyond their reach, marks decide only if they all agree, and are of one run of Connect. Otherwise the key is
//! [looked up](super::lookups) in the topic.
//!
//! Nothing is dropped unless its time agrees. An early position with a new time is from a database that has gone back.

mod recent;
mod snapshots;

use std::cmp::Ordering::{Equal, Greater, Less};
use std::collections::{BTreeMap, BTreeSet, HashMap};

use silt_core::catalog::ChangeVersion;
use silt_core::{Result, TableId};

pub(super) use self::recent::PartitionTail;
use self::recent::{RecentKeys, RecentRows};
use super::partition::PartitionReader;
use super::position::PutOffChanges;
use super::stamp::{
    RecordKind, RecordStamp, compare, compare_at_best, goes_on_from, is_outdated_by, is_postgres, may_be_the_rest,
    precedes, sort_key,
};
use crate::run::cannot_follow;

/// In place of a partition, these have the marks of the topic's `TRUNCATE`s and of its snapshots.
const TRUNCATES: i32 = -1;
const SNAPSHOTS: i32 = -2;
/// These have the last row of each of the database's tables that has any in the topic, by the hash of its name in place of a log.
const TABLES: i32 = -3;
/// This has a mark once a snapshot of the table has reached its end, or has been incremental.
const SNAPSHOT_ENDS: i32 = -5;
/// These have the last snapshot that may have been a blocking one.
const LATER_SNAPSHOTS: i32 = -6;
/// This has a mark once two connectors of the source are known to have [one name](super::log_ends).
const NAMESAKES: i32 = -7;
/// These have a mark once the last `TRUNCATE` of a log has removed only its own sender's rows, as all do since data version 18.
const SENDER_TRUNCATES: i32 = -8;
/// These have the time at which Debezium sent the last row of an incremental snapshot, if the topic has several partitions.
const INCREMENTAL_ROWS: i32 = -9;
/// Connect takes longer than this to start again after it has lost records.
const RESTART_MICROS: u64 = 1_000_000;
const MAX_MARKS: usize = 30_000;

#[derive(Debug, PartialEq)]
pub(super) enum RecordVerdict {
    New,
    /// It is a repeat, or a later change has overtaken it.
    Outdated,
    /// That depends on keys that were taken before this run. See [`TakenChanges::recall`].
    NeedsRecall,
    /// That depends on a key that is not recent. See [`TakenChanges::learn`].
    NeedsLookup,
    /// It is a `TRUNCATE`, and the table already has changes from after it.
    LateTruncate,
    /// Debezium has begun its first snapshot again, and will send no delete for the rows that have gone since its last try.
    /// The follower must still check that against the topic.
    SnapshotRestarts,
    /// The database's positions have begun anew.
    Reset {
        has_lost_nothing: bool,
    },
}

#[derive(Clone, Copy, Default)]
struct Mark {
    version: ChangeVersion,
    /// Times are not quite in the order of positions.
    latest_micros: u64,
}

impl Mark {
    fn numbers(&mut self) -> [&mut u64; 6] {
        let ChangeVersion { position, step, transaction, changed_at_micros, sent_at_micros, .. } = &mut self.version;
        [position, step, transaction, changed_at_micros, sent_at_micros, &mut self.latest_micros]
    }

    fn raise(&mut self, version: &ChangeVersion, micros: u64) {
        if self.version.log != version.log || compare_at_best(version, &self.version) != Less {
            self.version = *version;
        }
        self.latest_micros = self.latest_micros.max(micros);
    }
}

/// What a look-up has found for some keys, in one log.
pub(super) struct LookedUpKeys {
    /// It may have missed changes from before this.
    pub since: ChangeVersion,
    pub latest: HashMap<u64, Option<ChangeVersion>>,
    /// Whether Kafka still had every record that might have mattered.
    pub is_whole: bool,
}

/// What one table has taken from its topic.
pub(super) struct TakenChanges {
    table: TableId,
    partitions: usize,
    /// By partition and log.
    marks: BTreeMap<(i32, u32), Mark>,
    uncommitted: BTreeSet<(i32, u32)>,
    /// By log, the time of the latest change.
    latest_micros: BTreeMap<u32, u64>,
    recent: RecentKeys,
    recent_rows: RecentRows,
    /// By log, until that has a new change.
    found: BTreeMap<u32, LookedUpKeys>,
    may_recall: bool,
    /// The partitions' marks at the recall. What that read may have been repeats, so it proves no earlier change to be new.
    recalled_marks: Vec<ChangeVersion>,
    has_all_rows: bool,
    /// By sender, its last `TRUNCATE`.
    truncations: BTreeMap<u32, ChangeVersion>,
    /// Whether it has taken records and has no marks, as after an upgrade.
    lacks_marks: bool,
    /// The `TRUNCATE` that this copy starts from, until that has been reached.
    coming_truncation: Option<ChangeVersion>,
}

pub(super) struct TopicFacts {
    pub partitions: usize,
    pub has_passed_records: bool,
    /// Whether all the table's rows are from the topic, and none of its records is skipped.
    pub has_all_rows: bool,
    pub truncations: BTreeMap<u32, ChangeVersion>,
    pub truncation: Option<ChangeVersion>,
    pub recent_keys: usize,
}

impl TakenChanges {
    /// Removes its marks from the `stored` numbers of the source.
    pub fn take_from(stored: &mut BTreeMap<String, u64>, table: TableId, facts: TopicFacts) -> Self {
        let prefix = format!("{} mark ", table.0);
        let mut marks = BTreeMap::<_, Mark>::new();
        let read = |name: &str| {
            let mut words = name.split(' ');
            let of: (i32, u32) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
            Some((of, words.next()?.parse::<usize>().ok()?))
        };
        for (name, number) in stored.extract_if(prefix.clone()..format!("{prefix}~"), |_, _| true) {
            let Some(((partition, log), field)) = read(&name[prefix.len()..]) else { continue };
            let mark = marks.entry((partition, log)).or_default();
            mark.version.log = log;
            mark.version.is_snapshot = partition == SNAPSHOTS;
            mark.numbers().into_iter().skip(field).take(1).for_each(|place| *place = number);
        }
        let mut recent = RecentKeys { capacity: facts.recent_keys, ..RecentKeys::default() };
        let mut latest_micros = BTreeMap::<_, u64>::new();
        for (&(partition, log), mark) in marks.iter().filter(|((partition, _), _)| *partition >= TRUNCATES) {
            let latest = latest_micros.entry(log).or_default();
            *latest = mark.latest_micros.max(*latest);
            if partition != TRUNCATES {
                recent.raise_floor(&mark.version);
            }
        }
        Self {
            table,
            partitions: facts.partitions,
            uncommitted: BTreeSet::new(),
            latest_micros,
            recent,
            recent_rows: RecentRows::default(),
            found: BTreeMap::new(),
            has_all_rows: facts.has_all_rows,
            truncations: facts.truncations,
            recalled_marks: Vec::new(),
            may_recall: facts.has_passed_records,
            lacks_marks: facts.has_passed_records && marks.is_empty(),
            coming_truncation: facts.truncation.filter(|it| !marks.contains_key(&(TRUNCATES, it.log))),
            marks,
        }
    }

    /// The numbers to store with the next commit.
    pub fn take_uncommitted(&mut self) -> Vec<(String, u64)> {
        let mut stored = Vec::new();
        for (partition, log) in std::mem::take(&mut self.uncommitted) {
            let mut mark = self.marks.get(&(partition, log)).copied().unwrap_or_default();
            for (field, number) in mark.numbers().into_iter().enumerate() {
                stored.push((format!("{} mark {partition} {log} {field}", self.table.0), *number));
            }
        }
        stored
    }

    fn marks_of(&self, partition: i32) -> impl Iterator<Item = &ChangeVersion> {
        self.marks.range((partition, 0)..=(partition, u32::MAX)).map(|(_, mark)| &mark.version)
    }

    pub fn mark(&self, partition: i32, log: u32) -> Option<&ChangeVersion> {
        self.marks.get(&(partition, log)).map(|mark| &mark.version)
    }

    /// The latest change of each partition.
    pub fn latest_changes(&self) -> impl Iterator<Item = &ChangeVersion> {
        self.marks.range((0, 0)..).map(|(_, mark)| &mark.version)
    }

    /// Whether it was made after every change so far in its log.
    pub fn is_later_in_time(&self, version: &ChangeVersion) -> bool {
        self.latest_micros.get(&version.log).is_none_or(|&at| at < version.changed_at_micros)
    }

    /// Debezium's first transaction may lie behind earlier ones, and stops no source, as its position may only be understated. All its
    /// changes have one time, so only the first is later than every other.
    fn continues_first_transaction(&self, stamp: &RecordStamp) -> bool {
        let version = &stamp.version;
        let is_older = |other: &ChangeVersion| other.changed_at_micros < version.changed_at_micros;
        stamp.is_understated
            && self.latest_micros.get(&version.log) == Some(&version.changed_at_micros)
            && self.latest_changes().any(|mark| is_older(mark) && precedes(version, mark))
            && self.last_change_of(stamp).is_none_or(|last| is_older(&last))
    }

    /// `stamp` is that of the reader's next record.
    pub fn judge(&self, reader: &PartitionReader, stamp: &RecordStamp) -> Result<RecordVerdict> {
        let version = &stamp.version;
        if matches!(stamp.kind, RecordKind::Tombstone | RecordKind::Unreadable) {
            return Ok(RecordVerdict::New);
        }
        if let Some(truncation) = &self.coming_truncation
            && Self::is_undone_by(stamp, truncation)?
        {
            return Ok(RecordVerdict::Outdated);
        }
        if self.lacks_marks && version.log != 0 {
            return Ok(RecordVerdict::NeedsRecall);
        }
        if self.marks.len() > MAX_MARKS {
            return Err(cannot_follow("too many connectors write to its topic: give each its own"));
        }
        let is_ordered = version.log != 0 && !version.is_snapshot;
        let is_later_in_time = self.is_later_in_time(version) || self.continues_first_transaction(stamp);
        let own = self.mark(reader.number, version.log);
        for last in own.into_iter().chain(self.marks_of(TRUNCATES)).filter(|last| is_ordered && precedes(version, last))
        {
            let has_lost_nothing = goes_on_from(version, last, is_later_in_time);
            if has_lost_nothing || (is_later_in_time && !stamp.is_understated) {
                return Ok(RecordVerdict::Reset { has_lost_nothing });
            }
        }
        for truncation in self.truncations_of(stamp.table) {
            let is_undone = match compare(version, truncation) {
                // A database that has gone back is read at an early position.
                Some(order) if version.is_snapshot => {
                    order == Less && version.sent_at_micros < truncation.sent_at_micros
                }
                // Only its time tells that Debezium's first transaction is the later one.
                Some(_) if stamp.is_understated && version.changed_at_micros > truncation.changed_at_micros => false,
                Some(order) => {
                    !is_later_in_time && (order == Less || (order == Equal && stamp.kind == RecordKind::Truncate))
                }
                None => self.partitions > 1 && Self::is_undone_by(stamp, truncation)?,
            };
            if is_undone {
                return Ok(RecordVerdict::Outdated);
            }
        }
        Ok(match stamp.key {
            _ if stamp.kind == RecordKind::Truncate => self.judge_truncate(stamp),
            _ if version.is_snapshot && self.restarts_snapshot(stamp) => RecordVerdict::SnapshotRestarts,
            Some(key) if version.is_snapshot => self.judge_snapshot_row(key, version, own),
            Some(key) if is_ordered && let Some(verdict) = self.judge_beside_rows(key, version, reader) => verdict,
            Some(key) if is_ordered && !is_later_in_time => self.judge_change(key, stamp, reader),
            _ => RecordVerdict::New,
        })
    }

    pub fn has_other_tables(&self, stamp: &RecordStamp) -> bool {
        self.marks_of(TABLES).any(|it| it.log != stamp.table)
    }

    /// The latest change from the record's sender, if that is known to be in the same log.
    pub fn last_change_from(&self, stamp: &RecordStamp) -> Option<ChangeVersion> {
        let log = Some(stamp.version.log).filter(|&log| log != 0)?;
        if !self.has_other_tables(stamp) {
            return self.marks_in(log).copied().max_by_key(sort_key);
        }
        let last =
            self.marks.get(&(TABLES, stamp.table)).filter(|it| it.latest_micros == it.version.changed_at_micros)?;
        (last.latest_micros >= stamp.version.changed_at_micros).then_some(ChangeVersion { log, ..last.version })
    }

    /// Those that have removed the sender's rows.
    fn truncations_of(&self, sender: u32) -> impl Iterator<Item = &ChangeVersion> {
        let own = self.truncations.get(&sender).filter(|it| self.marks.contains_key(&(TRUNCATES, it.log)));
        self.marks_of(TRUNCATES).filter(|it| !self.marks.contains_key(&(SENDER_TRUNCATES, it.log))).chain(own)
    }

    /// That of the record's key, if it is recent.
    fn last_change_of(&self, stamp: &RecordStamp) -> Option<ChangeVersion> {
        self.recent.get(stamp.key?).copied()
    }

    fn is_undone_by(stamp: &RecordStamp, truncation: &ChangeVersion) -> Result<bool> {
        match compare_at_best(&stamp.version, truncation) {
            Equal if stamp.kind != RecordKind::Truncate => {
                Err(cannot_follow("its time does not tell whether it came before a TRUNCATE in another partition"))
            }
            order => Ok(order == Less),
        }
    }

    /// Whether this is the `TRUNCATE` that the copy starts from, and so has nothing to remove.
    pub fn starts_from(&self, version: &ChangeVersion) -> bool {
        self.coming_truncation.is_some_and(|it| compare_at_best(version, &it) == Equal)
    }

    fn judge_truncate(&self, stamp: &RecordStamp) -> RecordVerdict {
        let version = &stamp.version;
        let is_after_own_row = |last: &ChangeVersion| {
            last.sent_at_micros > version.sent_at_micros
                || (last.changed_at_micros >= version.changed_at_micros
                    && precedes(version, &ChangeVersion { log: version.log, ..*last }))
        };
        let is_shared = self.has_other_tables(stamp) || self.truncations.keys().any(|&sender| sender != stamp.table);
        if is_shared && !self.mark(TABLES, stamp.table).is_some_and(is_after_own_row) {
            return RecordVerdict::New;
        }
        let is_after = |mark: &Mark| match compare(version, &mark.version) {
            _ if self.partitions > 1 => compare_at_best(version, &mark.version) != Greater,
            order => order == Some(Less) && !mark.version.is_snapshot,
        };
        let is_late = !self.starts_from(version) && self.marks.range((SNAPSHOTS, 0)..).any(|(_, mark)| is_after(mark));
        if is_late { RecordVerdict::LateTruncate } else { RecordVerdict::New }
    }

    fn judge_change(&self, key: u64, stamp: &RecordStamp, reader: &PartitionReader) -> RecordVerdict {
        let version = &stamp.version;
        let is_unsure = || self.recalled_marks.iter().any(|mark| precedes(version, mark));
        match self.recent.get(key) {
            Some(last) => match self.judge_after(last, stamp) {
                RecordVerdict::New if last.log == version.log && is_unsure() => {}
                verdict => return verdict,
            },
            None if self.recent.reaches(version) && !is_unsure() => return RecordVerdict::New,
            None if self.may_recall && !self.recent.has_forgotten => return RecordVerdict::NeedsRecall,
            None => {}
        }
        // A repeat lets compaction remove the record that it repeats, which may not have been read by then.
        let may_be_all_that_is_left = reader.taken.next_offset < reader.taken.holes_until;
        let Some((last, is_whole)) = self.looked_up(key, version) else {
            return if self.has_reached_its_partition(version) && !may_be_all_that_is_left {
                RecordVerdict::Outdated
            } else if self.marks_in(version.log).any(|mark| precedes(version, mark)) {
                RecordVerdict::NeedsLookup
            } else {
                RecordVerdict::New
            };
        };
        // Where Kafka no longer has the records that would tell, the key is taken to have stayed in its partition.
        let is_likely_repeat = self.mark(reader.number, version.log).is_some_and(|own| is_outdated_by(version, own));
        if !is_whole && !may_be_all_that_is_left && is_likely_repeat {
            return RecordVerdict::Outdated;
        }
        last.map_or(RecordVerdict::New, |last| self.judge_after(&last, stamp))
    }

    /// Whether one earlier run of Connect has got past this change in every partition, and so in the one that its key had then.
    /// The marks of several runs prove nothing: one may have lost it here, and the next have got past it only elsewhere.
    fn has_reached_its_partition(&self, version: &ChangeVersion) -> bool {
        let later = self.marks_in(version.log).filter(|mark| is_outdated_by(version, mark));
        let (count, first, last) = later.fold((0, u64::MAX, 0), |(count, first, last), mark| {
            (count + 1, mark.sent_at_micros.min(first), mark.sent_at_micros.max(last))
        });
        count == self.partitions && (count == 1 || (last < version.sent_at_micros && last - first <= RESTART_MICROS))
    }

    /// `last` is the latest change of the record's key.
    fn judge_after(&self, last: &ChangeVersion, stamp: &RecordStamp) -> RecordVerdict {
        let version = &stamp.version;
        let is_outdated = match stamp.fingerprint.filter(|_| may_be_the_rest(version, last)) {
            Some(fingerprint) => match self.looked_up(fingerprint, version) {
                Some((twin, _)) => twin.is_some(),
                None => return RecordVerdict::NeedsLookup,
            },
            // MySQL can change a key twice at one position. Its rows are whole, so the last of them may be written again.
            None => is_outdated_by(version, last) || (compare(version, last) == Some(Equal) && is_postgres(version)),
        };
        if is_outdated { RecordVerdict::Outdated } else { RecordVerdict::New }
    }

    /// The key's latest change and [`LookedUpKeys::is_whole`], if the last look-up serves for this version.
    fn looked_up(&self, key: u64, version: &ChangeVersion) -> Option<(Option<ChangeVersion>, bool)> {
        let found = self.found.get(&version.log).filter(|it| !precedes(version, &it.since))?;
        Some((*found.latest.get(&key)?, found.is_whole))
    }

    /// Those of the partitions.
    fn marks_in(&self, log: u32) -> impl Iterator<Item = &ChangeVersion> {
        self.latest_changes().filter(move |version| version.log == log)
    }

    pub fn learn(&mut self, found: LookedUpKeys) {
        self.found.insert(found.since.log, found);
    }

    /// The record has been written to the table.
    pub fn note(&mut self, partition: i32, stamp: &RecordStamp) {
        let version = &stamp.version;
        if stamp.kind == RecordKind::Upsert {
            self.note_rows_of(stamp);
        }
        if stamp.ends_snapshot || (version.is_snapshot && !stamp.is_of_one_read) {
            self.set_flag(SNAPSHOT_ENDS, 0);
        }
        match stamp.kind {
            RecordKind::Truncate => {
                self.remove_marks(|of| of == (TABLES, stamp.table));
                self.set_flag(SENDER_TRUNCATES, version.log);
                self.truncations.insert(stamp.table, *version);
                self.coming_truncation = None;
                self.raise_mark(TRUNCATES, version);
            }
            // Compaction has taken its delete, so it may be a repeat. If so, all that follows it must be written again too.
            RecordKind::Tombstone => {
                self.remove_marks(|(own, log)| own == partition && log != 0);
                self.note_key(stamp);
            }
            _ if version.is_snapshot => {
                self.raise_mark(SNAPSHOTS, version);
                self.note_incremental_row(stamp);
            }
            _ => {
                if self.is_later_in_time(version) {
                    self.found.remove(&version.log);
                }
                self.raise_mark(partition, version);
                if version.log != 0 {
                    self.note_key(stamp);
                }
            }
        }
    }

    fn note_key(&mut self, stamp: &RecordStamp) {
        let Some(key) = stamp.key else { return };
        self.recent.insert(key, stamp.version);
        for last in self.found.values_mut().filter_map(|found| found.latest.get_mut(&key)) {
            *last = Some(stamp.version);
        }
    }

    fn note_rows_of(&mut self, stamp: &RecordStamp) {
        let mark = self.marks.entry((TABLES, stamp.table)).or_default();
        if mark.version.log != stamp.table || stamp.version.sent_at_micros >= mark.version.sent_at_micros {
            // A mark with only zeros would not be stored.
            *mark = Mark {
                version: ChangeVersion { log: stamp.table, is_snapshot: false, ..stamp.version },
                latest_micros: if stamp.version.is_snapshot { 1 } else { stamp.version.changed_at_micros.max(1) },
            };
        }
        self.uncommitted.insert((TABLES, stamp.table));
    }

    pub fn has_namesakes(&self) -> bool {
        self.marks.contains_key(&(NAMESAKES, 0))
    }

    pub fn note_namesakes(&mut self) {
        if !self.has_namesakes() {
            self.set_flag(NAMESAKES, 0);
        }
    }

    fn set_flag(&mut self, flag: i32, log: u32) {
        self.marks.entry((flag, log)).or_default().latest_micros = 1;
        self.uncommitted.insert((flag, log));
    }

    /// Whether Connect has got as far again, or its database has gone on in another log.
    pub fn has_made_up_for(&self, put_off: &PutOffChanges) -> bool {
        let [_, micros, _] = put_off.latest;
        let is_as_far = |mark: &Mark| match mark.version.log == put_off.log {
            true => sort_key(&mark.version) >= put_off.latest,
            false => mark.latest_micros > micros,
        };
        put_off.log == 0 || self.marks.range((TRUNCATES, 0)..).any(|(_, mark)| is_as_far(mark))
    }

    pub fn has_positions(&self) -> bool {
        self.marks.range((SNAPSHOTS, 0)..).any(|(&(_, log), _)| log != 0)
    }

    fn remove_marks(&mut self, is_chosen: impl Fn((i32, u32)) -> bool) {
        self.uncommitted.extend(self.marks.extract_if(.., |&of, _| is_chosen(of)).map(|(of, _)| of));
    }

    fn raise_mark(&mut self, partition: i32, version: &ChangeVersion) {
        self.marks.entry((partition, version.log)).or_default().raise(version, version.changed_at_micros);
        self.uncommitted.insert((partition, version.log));
        if !version.is_snapshot {
            let latest = self.latest_micros.entry(version.log).or_default();
            *latest = version.changed_at_micros.max(*latest);
        }
    }

    /// No change so far in this log can be compared with those to come.
    pub fn forget(&mut self, log: u32) {
        self.remove_marks(|(_, own)| own == log);
        self.found.remove(&log);
        self.recalled_marks.retain(|mark| mark.log != log);
        self.recent = RecentKeys { capacity: self.recent.capacity, ..RecentKeys::default() };
        self.marks.range((0, 0)..).for_each(|(_, mark)| self.recent.raise_floor(&mark.version));
        self.may_recall = false;
    }
}
