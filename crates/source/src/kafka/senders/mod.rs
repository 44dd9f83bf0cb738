//! Gives each record its mark: a number for its sender, and for the columns whose present values it does not carry.
//!
//! When a column is new, returns, moves or is retyped, the marks so far come to lack it, and later records get new ones:
//!
//! ```text
//! the record's columns    id a     id a x     id a     id a x
//! its mark                1        2          2        3
//! the marks that lack x            1          1        1, 2
//! ```
//!
//! Each sender is followed by itself, since shards are altered one by one. But PostgreSQL alters a table's partitions all at once,
//! so there what one sender shows also holds for its *siblings*, which have the same connector and database.
//!
//! A record from before its sender's present columns is *late*. It shows no DDL, and only gets the mark that fits it.

mod changes;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use silt_core::Result;
use silt_core::catalog::{
    ChangeVersion, ColumnEvent, ColumnLife, ColumnPresence, ColumnRenewal, OriginTable, SenderMark, SenderProgress,
    SentColumn, TopicPlace, TopicSender, TopicSenders, UnmarkedRows,
};
use silt_core::marks::HoldReason;

pub(super) use self::changes::ColumnChanges;
use super::stamp::{READING_MICROS, compare_at_best, is_postgres};
use crate::run::cannot_follow;

const MAX_MARKS: usize = 100_000;

/// A row or a delete.
#[derive(Clone, Copy)]
pub(super) struct SentRecord<'a> {
    pub at: TopicPlace,
    pub sender: u32,
    pub connector: u32,
    /// Whether its position may be too low.
    pub is_understated: bool,
    pub columns: &'a [SentColumn],
}

/// These marks lack the column now.
#[derive(Debug, PartialEq)]
pub(super) struct NewGap {
    pub column: u16,
    pub number: u32,
    pub marks: BTreeSet<u32>,
    pub reason: HoldReason,
    /// Whether the database no longer has the column, so that whatever the rows have may stand.
    pub is_moot: bool,
}

/// A column that a row lacks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct LackedColumn {
    pub column: u16,
    /// The row is in this one of its gaps, and in all later ones.
    pub first_gap: u32,
    pub reason: HoldReason,
}

#[derive(Clone)]
pub(super) struct SenderHistory {
    stored: TopicSenders,
    /// Whether that has yet to be committed.
    pub has_news: bool,
    numbers: HashMap<(u32, Vec<(u16, u32)>), u32>,
    /// For each column, whether any sender has it.
    is_live: Vec<bool>,
    /// By connector, the last record that has shown a renewal or a drop.
    last_events: BTreeMap<u32, TopicPlace>,
}

impl SentRecord<'_> {
    fn is_before(&self, other: &TopicPlace) -> bool {
        let (own, then) = (&self.at.version, &other.version);
        let order = match own.is_snapshot {
            true if then.is_snapshot && own.log != 0 && (own.log, own.position) == (then.log, then.position) => {
                return false;
            }
            true => own.sent_at_micros.cmp(&then.sent_at_micros),
            false if is_postgres(own) && !self.is_understated => compare_at_best(own, then),
            // A position may be too low, or be of a server that has taken over.
            false => {
                let slack_micros = if is_postgres(own) { 0 } else { READING_MICROS };
                let then_micros = if then.is_snapshot { then.sent_at_micros } else { then.changed_at_micros };
                compare_at_best(own, then).max(match own.changed_at_micros > then_micros + slack_micros {
                    true => Ordering::Greater,
                    false => Ordering::Less,
                })
            }
        };
        order.is_lt() || (order.is_eq() && self.at.partition == other.partition && self.at.offset < other.offset)
    }

    fn is_sibling_of(&self, connector: u32) -> bool {
        is_postgres(&self.at.version) && [0, self.connector].contains(&connector)
    }

    fn has(&self, column: u16) -> bool {
        self.columns.iter().any(|it| it.place == column)
    }

    fn event(&self) -> ColumnEvent {
        ColumnEvent { at: self.at, sender: self.sender, connector: self.connector }
    }
}

fn lacks(mark: &SenderMark, column: u16) -> bool {
    mark.lacking.iter().any(|&(lacked, _)| lacked == column)
}

fn may_be_generated(life: &ColumnLife) -> bool {
    matches!(life.presence, ColumnPresence::Missed | ColumnPresence::MissedAgain)
}

impl SenderHistory {
    pub fn new(stored: TopicSenders) -> Self {
        let mut history = Self {
            stored,
            has_news: false,
            numbers: HashMap::new(),
            is_live: Vec::new(),
            last_events: BTreeMap::new(),
        };
        history.index();
        history
    }

    fn index(&mut self) {
        let TopicSenders { senders, marks, columns, .. } = &self.stored;
        self.numbers = marks.iter().map(|mark| (mark.sender, mark.lacking.clone())).zip(1..).collect();
        self.is_live = vec![false; columns.len()];
        senders.iter().flat_map(|it| &it.columns).for_each(|it| self.is_live[usize::from(it.place)] = true);
        let mut events =
            Vec::from_iter(columns.iter().flat_map(|life| life.renewals.iter().map(|it| it.event).chain(life.drop)));
        events.sort_by_key(|it| (it.at.version.changed_at_micros, it.at.version.sent_at_micros));
        self.last_events = events.into_iter().map(|it| (it.connector, it.at)).collect();
    }

    pub fn stored(&self) -> &TopicSenders {
        &self.stored
    }

    pub fn sender(&self, id: u32) -> Option<&TopicSender> {
        self.stored.senders.binary_search_by_key(&id, |it| it.id).ok().map(|at| &self.stored.senders[at])
    }

    fn sender_mut(&mut self, id: u32) -> &mut TopicSender {
        self.has_news = true;
        let senders = &mut self.stored.senders;
        let at = senders.binary_search_by_key(&id, |it| it.id).unwrap_or_else(|at| {
            senders.insert(at, TopicSender { id, ..TopicSender::default() });
            at
        });
        &mut senders[at]
    }

    pub fn progress(&self, sender: u32) -> SenderProgress {
        self.sender(sender).map(|it| it.taken).unwrap_or_default()
    }

    pub fn progress_mut(&mut self, sender: u32) -> &mut SenderProgress {
        &mut self.sender_mut(sender).taken
    }

    pub fn set_unmarked(&mut self, unmarked: UnmarkedRows) {
        self.has_news |= std::mem::replace(&mut self.stored.unmarked, unmarked) != unmarked;
    }

    pub fn marks_of(&self, sender: u32) -> BTreeSet<u32> {
        self.stored.marks.iter().zip(1..).filter(|(mark, _)| mark.sender == sender).map(|(_, number)| number).collect()
    }

    /// The columns that no sender has now. There are none until a record has shown some.
    pub fn unsent_columns(&self) -> impl Iterator<Item = u16> {
        let has_any = self.is_live.contains(&true);
        (0..).zip(&self.is_live).filter(move |&(_, &is_live)| has_any && !is_live).map(|(column, _)| column)
    }

    pub fn have_others_rows(&self, sender: u32) -> bool {
        self.stored.senders.iter().any(|it| it.id != sender && it.taken.first_sent_micros.is_some())
    }

    /// A sender that has only been truncated has no columns yet.
    fn known(&self, record: &SentRecord) -> Option<&TopicSender> {
        self.sender(record.sender).filter(|it| !it.columns.is_empty())
    }

    fn is_late(&self, record: &SentRecord) -> bool {
        self.known(record).is_some_and(|sender| record.is_before(&sender.since))
    }

    /// Whether its mark depends only on its sender, its columns, and whether it is from a snapshot.
    pub fn is_current(&self, record: &SentRecord) -> bool {
        let mut events = [0, record.connector].into_iter().filter_map(|connector| self.last_events.get(&connector));
        !self.is_late(record) && !events.any(|at| record.is_before(at))
    }

    /// Whether it need not be [followed](Self::follow).
    pub fn shows_nothing(&self, record: &SentRecord) -> bool {
        let Some(sender) = self.known(record) else { return false };
        let is_late = record.is_before(&sender.since);
        let is_known = |(at, sent): (usize, &SentColumn)| {
            self.stored.columns.get(usize::from(sent.place)).is_some_and(|life| match life.presence {
                ColumnPresence::Unseen | ColumnPresence::Inherited => false,
                _ if is_late => true,
                ColumnPresence::InChanges => !self.may_have_returned(record, at),
                ColumnPresence::Missed => false,
                ColumnPresence::InSnapshots | ColumnPresence::MissedAgain => record.at.version.is_snapshot,
            })
        };
        let disproves = |(life, column)| record.at.version.is_snapshot && may_be_generated(life) && !record.has(column);
        (is_late || (sender.columns == record.columns && !self.stored.columns.iter().zip(0..).any(disproves)))
            && record.columns.iter().enumerate().all(is_known)
    }

    /// The columns that the record's sender had before it. A new partition is taken to have had those of its latest sibling,
    /// but a new shard may have yet to get the ones that were added.
    fn former_columns(&self, record: &SentRecord) -> Vec<SentColumn> {
        if let Some(sender) = self.known(record) {
            return sender.columns.clone();
        }
        let siblings = self.stored.senders.iter().filter(|it| record.is_sibling_of(it.connector));
        let latest = siblings.max_by_key(|it| it.since.version.sent_at_micros);
        let columns = latest.into_iter().flat_map(|it| it.columns.iter().copied());
        columns.filter(|it| self.stored.columns[usize::from(it.place)].is_original || record.has(it.place)).collect()
    }

    /// The DDL that the record shows.
    pub fn changes(&self, table: &OriginTable, record: &SentRecord) -> ColumnChanges {
        if self.is_late(record) {
            return ColumnChanges::default();
        }
        let former = self.former_columns(record);
        let mut changes = ColumnChanges::between(table, &former, record.columns, is_postgres(&record.at.version));
        if self.known(record).is_none() {
            // Partitions and shards need not agree in their order, nor shards in their types.
            changes.moved.clear();
            changes.retyped.clear();
        }
        if changes.gone.iter().all(|&column| may_be_generated(&self.stored.columns[usize::from(column)])) {
            changes.heirs.clear();
        }
        changes
    }

    /// Takes note of the record's columns. The table has only just been given those from `former_width` on.
    /// The `heirs` of the `changes` must be those that have taken other columns' values.
    pub fn follow(
        &mut self,
        table: &OriginTable,
        former_width: usize,
        record: &SentRecord,
        changes: &ColumnChanges,
    ) -> Vec<NewGap> {
        self.stored.columns.resize_with(table.columns.len(), ColumnLife::default);
        let is_first = self.stored.senders.iter().all(|it| it.columns.is_empty());
        let is_late = self.is_late(record);
        if !is_late && self.known(record).is_none() {
            let generations = self.stored.columns.iter().map(|life| life.generation).collect();
            self.sender_mut(record.sender).generations = generations;
        }
        let mut gaps = Vec::new();
        for (at, &SentColumn { place: column, .. }) in record.columns.iter().enumerate() {
            match self.stored.columns[usize::from(column)].presence {
                ColumnPresence::Unseen | ColumnPresence::Inherited => {
                    let was_in_table = usize::from(column) < former_width;
                    gaps.extend(self.introduce(record, column, is_first, was_in_table, changes));
                }
                _ if is_late => {}
                _ => gaps.extend(self.renewal(record, at, changes).and_then(|why| self.renew(record, column, why))),
            }
            if !is_late {
                self.note_presence(record, column);
            }
        }
        for life in self.stored.columns.iter_mut().filter(|it| it.presence == ColumnPresence::Inherited) {
            life.presence = ColumnPresence::Unseen;
        }
        if !is_late {
            gaps.extend(self.note_absences(record, &changes.gone));
        }
        self.has_news |= !gaps.is_empty();
        self.index();
        gaps
    }

    /// The same, if the sender's `last` change is from after the record, and had other columns. So the table has been altered twice.
    pub fn follow_overtaken(
        &mut self,
        table: &OriginTable,
        former_width: usize,
        record: &SentRecord,
        last: ChangeVersion,
    ) -> Vec<NewGap> {
        let columns = self.former_columns(record);
        let mut gaps = Vec::new();
        for record in
            [*record, SentRecord { at: TopicPlace { version: last, ..record.at }, columns: &columns, ..*record }]
        {
            let changes = self.changes(table, &record);
            gaps.extend(self.follow(table, former_width, &record, &changes));
        }
        let lasting = gaps.iter_mut().filter(|gap| columns.iter().any(|it| it.place == gap.column));
        lasting.for_each(|gap| gap.reason = HoldReason::Overtaken);
        gaps
    }

    /// Whether the record shows DDL, though it is from before this change of its sender's.
    pub fn is_overtaken(&self, record: &SentRecord, last: &ChangeVersion) -> bool {
        !record.at.version.is_snapshot
            && !self.is_late(record)
            && self.known(record).is_some_and(|sender| sender.columns != record.columns)
            && record.is_before(&TopicPlace { version: *last, ..record.at })
    }

    fn introduce(
        &mut self,
        record: &SentRecord,
        column: u16,
        is_first: bool,
        was_in_table: bool,
        changes: &ColumnChanges,
    ) -> Option<NewGap> {
        self.has_news = true;
        let life = &mut self.stored.columns[usize::from(column)];
        let is_inherited = life.presence == ColumnPresence::Inherited;
        life.presence =
            if record.at.version.is_snapshot { ColumnPresence::InSnapshots } else { ColumnPresence::InChanges };
        life.is_original = is_first;
        let unmarked = self.stored.unmarked;
        if is_first && was_in_table && (is_inherited || matches!(unmarked, UnmarkedRows::None | UnmarkedRows::Given)) {
            return None;
        }
        self.stored.columns[usize::from(column)].arrival = Some(record.at);
        self.stale(column, |_| true);
        let reason =
            if changes.replacing.contains(&column) && !is_first { HoldReason::Replacing } else { HoldReason::New };
        let mut gap = self.gap(column, reason);
        if was_in_table && unmarked == UnmarkedRows::Given {
            gap.marks.remove(&0);
        }
        Some(gap)
    }

    /// Why the older values of the record's column at `at` count no longer, if so.
    fn renewal(&self, record: &SentRecord, at: usize, changes: &ColumnChanges) -> Option<HoldReason> {
        let column = record.columns[at].place;
        let life = &self.stored.columns[usize::from(column)];
        let has_returned = match life.presence {
            ColumnPresence::Missed => true,
            ColumnPresence::MissedAgain => !record.at.version.is_snapshot,
            _ => {
                self.known(record).is_some_and(|it| it.dropped.contains(&column)) || self.may_have_returned(record, at)
            }
        };
        if has_returned {
            Some(HoldReason::Returned)
        } else if changes.moved.contains(&column) || changes.heirs.contains(&column) {
            Some(HoldReason::Moved)
        } else {
            changes.retyped.contains(&column).then_some(HoldReason::Retyped)
        }
    }

    /// A column that a sibling has dropped may have been added again, unless it stands before one that the sibling has kept.
    fn may_have_returned(&self, record: &SentRecord, at: usize) -> bool {
        let Some(drop) = self.stored.columns[usize::from(record.columns[at].place)].drop else { return false };
        let is_original = |it: &SentColumn| self.stored.columns[usize::from(it.place)].is_original;
        let was_there =
            |it: &SentColumn| is_original(it) || self.known(record).is_some_and(|own| own.columns.contains(it));
        let is_kept = |it: &SentColumn| {
            self.sender(drop.sender).is_some_and(|sibling| sibling.columns.iter().any(|own| own.place == it.place))
        };
        record.is_sibling_of(drop.connector)
            && !record.is_before(&drop.at)
            && !record.columns[at + 1..].iter().any(|it| was_there(it) && is_kept(it))
    }

    /// A sibling may already have shown the same DDL, and then only the sender's own rows since are new to the gap.
    fn renew(&mut self, record: &SentRecord, column: u16, reason: HoldReason) -> Option<NewGap> {
        let (at, width) = (usize::from(column), self.stored.columns.len());
        let generations = &mut self.sender_mut(record.sender).generations;
        generations.resize(width, 0);
        generations[at] += 1;
        let generation = generations[at];
        let life = &mut self.stored.columns[at];
        let is_shown =
            generation <= life.generation && life.renewals.iter().any(|it| record.is_sibling_of(it.event.connector));
        life.generation = life.generation.max(generation);
        life.drop = None;
        let siblings = self.stored.senders.iter().filter(|it| !is_shown && record.is_sibling_of(it.connector));
        let affected = BTreeSet::from_iter(siblings.map(|it| it.id).chain([record.sender]));
        let has_column = |mark: &SenderMark| affected.contains(&mark.sender) && !lacks(mark, column);
        if is_shown && !self.stored.marks.iter().any(has_column) {
            return None;
        }
        life.last_gap += 1;
        life.renewals.push(ColumnRenewal { event: record.event(), is_first: !is_shown, gap: life.last_gap });
        self.stale(column, |sender| affected.contains(&sender));
        Some(self.gap(column, reason))
    }

    /// Puts these senders' marks in the column's last gap.
    fn stale(&mut self, column: u16, is_affected: impl Fn(u32) -> bool) {
        let gap = self.last_gap(column);
        for SenderMark { lacking, .. } in self.stored.marks.iter_mut().filter(|mark| is_affected(mark.sender)) {
            if let Err(at) = lacking.binary_search_by_key(&column, |&(column, _)| column) {
                lacking.insert(at, (column, gap));
            }
        }
    }

    pub fn last_gap(&self, column: u16) -> u32 {
        self.stored.columns[usize::from(column)].last_gap
    }

    fn gap(&self, column: u16, reason: HoldReason) -> NewGap {
        let marks = self.stored.marks.iter().zip(1..).filter(|(mark, _)| lacks(mark, column));
        let marks = marks.map(|(_, number)| number).chain([0]).collect();
        NewGap { column, number: self.last_gap(column), marks, reason, is_moot: false }
    }

    /// A gap that no earlier answer stands for. No stored row lacks the column that did not already.
    pub fn next_gap(&mut self, column: u16, reason: HoldReason) -> NewGap {
        self.stored.columns[usize::from(column)].last_gap += 1;
        self.has_news = true;
        let mut gap = self.gap(column, reason);
        let life = &self.stored.columns[usize::from(column)];
        if life.is_original && life.renewals.is_empty() {
            gap.marks.remove(&0);
        }
        gap
    }

    fn moot_gap(&mut self, column: u16) -> NewGap {
        NewGap { is_moot: true, ..self.next_gap(column, HoldReason::Moved) }
    }

    fn note_presence(&mut self, record: &SentRecord, column: u16) {
        let presence = &mut self.stored.columns[usize::from(column)].presence;
        let now = match (*presence, record.at.version.is_snapshot) {
            (ColumnPresence::Missed, true) => ColumnPresence::MissedAgain,
            (same, true) => same,
            (_, false) => ColumnPresence::InChanges,
        };
        self.has_news |= std::mem::replace(presence, now) != now;
    }

    /// Makes the record's columns its sender's.
    fn note_absences(&mut self, record: &SentRecord, gone: &[u16]) -> Vec<NewGap> {
        let version = &record.at.version;
        let (mut ended, mut missed) = (Vec::new(), Vec::new());
        for (life, column) in self.stored.columns.iter_mut().zip(0..) {
            if may_be_generated(life) && version.is_snapshot && !record.has(column) {
                life.presence = ColumnPresence::InChanges;
                self.has_news = true;
                ended.push(column);
            }
        }
        if self.known(record).is_none_or(|sender| sender.columns != record.columns) {
            let sender = self.sender_mut(record.sender);
            sender.connector = record.connector;
            sender.columns = record.columns.to_vec();
            sender.formerly_since = std::mem::replace(&mut sender.since, record.at);
            sender.dropped.retain(|&column| !record.has(column));
            sender.dropped.extend(gone);
            self.index();
        }
        for &column in gone {
            let life = &mut self.stored.columns[usize::from(column)];
            if life.presence == ColumnPresence::InSnapshots && !version.is_snapshot && is_postgres(version) {
                life.presence = ColumnPresence::Missed;
                missed.push(column);
            } else if !may_be_generated(life) {
                life.drop.get_or_insert(record.event());
                // A column that has never been served stays held, since a later one may need its values.
                ended.extend((!life.renewals.is_empty() && !self.is_live[usize::from(column)]).then_some(column));
            }
        }
        let mut gaps = Vec::from_iter(ended.into_iter().map(|column| self.moot_gap(column)));
        gaps.extend(missed.into_iter().map(|column| self.next_gap(column, HoldReason::Generated)));
        gaps
    }

    /// An operator has said that the column was renamed, so it is not generated.
    pub fn note_renamed(&mut self, column: usize) -> Option<NewGap> {
        self.stored.columns.get_mut(column).filter(|it| may_be_generated(it))?.presence = ColumnPresence::InChanges;
        Some(self.moot_gap(column as u16))
    }

    /// The columns that the database may have for the record's row, and whose present values it does not carry.
    pub fn lacking(&self, record: &SentRecord) -> Vec<LackedColumn> {
        let Some(sender) = self.known(record) else { return Vec::new() };
        let mut is_sent = vec![false; self.stored.columns.len()];
        record.columns.iter().for_each(|it| is_sent[usize::from(it.place)] = true);
        let is_in_present_shape = sender.columns == record.columns && !record.is_before(&sender.formerly_since);
        let undoes_it = |&&ColumnRenewal { event, is_first, .. }: &&ColumnRenewal| {
            record.is_before(&event.at)
                && match event.sender {
                    own if own == sender.id => !is_in_present_shape,
                    // An upgrade has not noted whose it was.
                    0 => true,
                    _ => is_first && record.is_sibling_of(event.connector),
                }
        };
        let lack = |(life, column): (&ColumnLife, u16)| {
            let at = usize::from(column);
            let renewal = life.renewals.iter().find(undoes_it);
            // Even a column that is gone now may have given its values to another.
            let is_yet_to_come = || renewal.is_some() || life.arrival.is_some_and(|it| record.is_before(&it));
            let (first_gap, reason) = match is_sent[at] {
                true => (renewal?.gap, HoldReason::Moved),
                false if may_be_generated(life) && !record.at.version.is_snapshot => {
                    (life.last_gap, HoldReason::Generated)
                }
                false if (self.is_live[at] && !sender.dropped.contains(&column)) || is_yet_to_come() => {
                    (0, HoldReason::New)
                }
                false => return None,
            };
            Some(LackedColumn { column, first_gap, reason })
        };
        self.stored.columns.iter().zip(0..).filter_map(lack).collect()
    }

    /// The columns must be in their order.
    pub fn mark(&mut self, sender: u32, lacking: &[LackedColumn]) -> Result<u32> {
        let meaning = (sender, Vec::from_iter(lacking.iter().map(|it| (it.column, it.first_gap))));
        if let Some(&number) = self.numbers.get(&meaning) {
            return Ok(number);
        }
        let marks = &mut self.stored.marks;
        if marks.len() == MAX_MARKS {
            return Err(cannot_follow(
                "too many tables write to its topic, or are altered too often: give each its own",
            ));
        }
        marks.push(SenderMark { sender, lacking: meaning.1.clone() });
        self.numbers.insert(meaning, marks.len() as u32);
        self.has_news = true;
        Ok(marks.len() as u32)
    }
}
