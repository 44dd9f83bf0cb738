//! Takes over a table from a release that had no marks. Its rows have mark 0, and each column that was under a warning is held.
//!
//! Data version 17 kept its senders and its warnings among the offsets. Earlier ones noted little but the offsets themselves, so the
//! rest is learned from the last records that they took.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use silt_core::catalog::{
    ChangeVersion, ColumnEvent, ColumnLife, ColumnPresence, ColumnRenewal, MirrorState, OriginTable, SenderProgress,
    SentColumn, TopicColumn, TopicPlace, TopicSender, TopicSenders, UnmarkedRows,
};
use silt_core::marks::HoldReason;
use silt_core::{Result, TableId, UnixMillis};
use silt_log::ddl::SourceEvent;

use super::batches::KafkaRecord;
use super::cluster::{EARLIEST, KafkaCluster};
use super::envelope::{TopicChange, TopicReader};
use super::partition::PartitionReader;
use super::samples;
use super::shapes::{self, DeclaredColumn, redescribe};
use super::stamp::{RecordKind, RecordStamp, compare_at_best};
use crate::apply::ChangeApplier;
use crate::apply::{GapNews, ToldDefault};
use crate::held;
use crate::run::SourceRun;

/// Compaction may have removed most of their records.
const SAMPLED_OFFSETS: i64 = 200;

/// What data version 17 knew of a sender's column. It is stored below the column's place in the last record, from one on.
mod sign {
    pub const SEEN_IN_CHANGES: u64 = 2;
    pub const GONE: u64 = 4;
    pub const ONLY_IN_SNAPSHOTS: u64 = 8;
    pub const DOUBTFUL_IN_OLDER_ROWS: u64 = 16;
    pub const BITS: usize = 7;
}

const COLUMN_BITS: usize = 21;
const COLUMNS_PER_NUMBER: usize = 64 / COLUMN_BITS;

/// The numbers that a table has among the offsets.
struct OldNumbers<'a> {
    stored: &'a BTreeMap<String, u64>,
    table: TableId,
}

impl OldNumbers<'_> {
    /// Zeros are not stored.
    fn get(&self, name: impl std::fmt::Display) -> u64 {
        self.stored.get(&format!("{} {name}", self.table.0)).copied().unwrap_or(0)
    }

    fn has_any(&self, ending: &str) -> bool {
        let prefix = format!("{} ", self.table.0);
        self.stored.keys().any(|name| name.starts_with(&prefix) && name.ends_with(ending))
    }

    /// Whether a count of the rows that a snapshot lacks had found any or was due, or one of several senders had been truncated.
    fn may_keep_deleted_rows(&self) -> bool {
        ["restart 5", "restart 6", "mark -4 0 5"].iter().any(|name| self.get(name) > 0)
    }

    /// Also returns all the signs that any of them has for each column.
    fn senders(&self, width: usize) -> (Vec<TopicSender>, Vec<u64>) {
        let mut numbers = (0..).map(|at| self.get(format_args!("columns {at}")));
        let (mut senders, mut all_signs) = (Vec::new(), vec![0; width]);
        loop {
            let [id, _schema, columns, micros, _step] = [(); 5].map(|()| numbers.next().unwrap_or(0));
            if columns == 0 {
                return (senders, all_signs);
            }
            let packed = Vec::from_iter(numbers.by_ref().take((columns as usize).div_ceil(COLUMNS_PER_NUMBER)));
            let version = ChangeVersion { changed_at_micros: micros, ..ChangeVersion::default() };
            let mut sender = new_sender(id as u32, TopicPlace { version, ..TopicPlace::default() });
            let mut sent = BTreeMap::new();
            for (column, all) in all_signs.iter_mut().enumerate().take(columns as usize) {
                let both = (packed[column / COLUMNS_PER_NUMBER] >> (column % COLUMNS_PER_NUMBER * COLUMN_BITS))
                    % (1 << COLUMN_BITS);
                *all |= both % (1 << sign::BITS);
                sender.dropped.extend((both & sign::GONE != 0).then_some(column as u16));
                sent.extend((both >> sign::BITS > 0).then_some((both >> sign::BITS, column as u16)));
            }
            sender.columns =
                sent.into_values().map(|place| SentColumn { place, ty: None, is_in_millis: false }).collect();
            senders.extend((!sender.columns.is_empty()).then_some(sender));
        }
    }
}

fn new_sender(id: u32, since: TopicPlace) -> TopicSender {
    let taken = SenderProgress { first_sent_micros: Some(0), ..SenderProgress::default() };
    TopicSender { id, since, formerly_since: since, taken, ..TopicSender::default() }
}

/// What is known of a column, and why it must be held, if it must.
fn life_of(history: &TopicColumn, signs: u64, senders: &[TopicSender]) -> (ColumnLife, Option<HoldReason>) {
    let presence = match signs {
        0 if senders.is_empty() && !history.is_gone && (history.added_by.is_some() || !history.has_older_rows) => {
            ColumnPresence::Inherited
        }
        0 => ColumnPresence::Unseen,
        _ if signs & (sign::ONLY_IN_SNAPSHOTS | sign::SEEN_IN_CHANGES) == sign::ONLY_IN_SNAPSHOTS => {
            ColumnPresence::Missed
        }
        _ if signs & (sign::SEEN_IN_CHANGES | sign::GONE) == 0 => ColumnPresence::InSnapshots,
        _ => ColumnPresence::InChanges,
    };
    let mut life = ColumnLife { presence, is_original: !history.has_older_rows, ..ColumnLife::default() };
    if signs & sign::DOUBTFUL_IN_OLDER_ROWS != 0 {
        // A copy must not trust the older records either.
        let latest = senders.iter().map(|it| it.since).max_by_key(|it| it.version.changed_at_micros);
        let renewal = |at| ColumnRenewal { event: ColumnEvent { at, sender: 0, connector: 0 }, is_first: true, gap: 0 };
        life.renewals.extend(latest.map(renewal));
        return (life, Some(HoldReason::Doubted));
    }
    (
        life,
        (presence == ColumnPresence::Missed || history.may_lack_values || history.needs_fill)
            .then_some(HoldReason::Unsent),
    )
}

/// What the older rows of a column that was added have been given.
fn told_default(table: &OriginTable, column: usize) -> Option<ToldDefault> {
    if let Some(old) = table.topic.backfills.iter().find(|it| it.column == column) {
        return Some(ToldDefault::Text(old.text.clone()));
    }
    let history =
        table.topic.columns.get(column).filter(|it| it.has_older_rows && it.added_by.is_some() && !it.is_gone)?;
    history.renamed_from.is_none().then(|| history.backfill.clone().map_or(ToldDefault::Null, ToldDefault::Text))
}

/// It needs no broker, so a source that is paused holds its columns too.
pub(crate) async fn upgrade(run: &mut SourceRun) -> Result<()> {
    let source = run.source.clone();
    let old = source
        .tables
        .iter()
        .enumerate()
        .filter(|(_, it)| it.origin.topic.senders.is_none() && it.state != MirrorState::Uncopied);
    for (place, table) in old {
        held::settle(run).await?;
        let stored = BTreeMap::from_iter(run.node.log().offsets(run.claim.task).await?);
        let numbers = OldNumbers { stored: &stored, table: table.target() };
        let mut origin = OriginTable::clone(&table.origin);
        let (senders, signs) = numbers.senders(origin.columns.len());
        let histories = origin.topic.columns.iter().cloned().chain(std::iter::repeat(TopicColumn::default()));
        let (mut columns, reasons): (Vec<_>, Vec<_>) =
            histories.zip(signs).map(|(it, signs)| life_of(&it, signs, &senders)).unzip();
        let had_rows = numbers.get("had rows") > 0;
        let unmarked = match numbers.has_any(" witness") {
            _ if numbers.may_keep_deleted_rows() => UnmarkedRows::MaybeDeleted,
            false if had_rows => UnmarkedRows::Given,
            false if origin.topic.has_all_rows => UnmarkedRows::None,
            _ => UnmarkedRows::Upgraded,
        };
        if matches!(unmarked, UnmarkedRows::Given | UnmarkedRows::None) {
            columns.clear();
        }
        origin.topic.senders = Some(TopicSenders { senders, marks: Vec::new(), columns, unmarked });
        let position = run.position;
        let mut applier = ChangeApplier::new(run);
        for (at, reason) in reasons.into_iter().enumerate() {
            let (marks, reason, told) = match (reason, told_default(&origin, at)) {
                (Some(reason), _) => (BTreeSet::from([0]), reason, ToldDefault::Unusable),
                // No row lacks it now, but those of a copy will.
                (None, Some(told)) => (BTreeSet::new(), HoldReason::New, told),
                (None, None) => continue,
            };
            let column = origin.columns[at].name.clone();
            applier.hold(place, GapNews { column, number: 0, marks, reason, told, answer: None }).await?;
        }
        applier.add_event(SourceEvent::Described(vec![(place, Arc::new(origin))])).await?;
        applier.commit(position, None).await?;
        applier.settle().await?;
    }
    Ok(())
}

/// Whether the table has been upgraded, and has written no row since.
pub(super) fn has_taken_nothing(senders: &TopicSenders) -> bool {
    matches!(senders.unmarked, UnmarkedRows::Upgraded | UnmarkedRows::MaybeDeleted) && senders.marks.is_empty()
}

/// Learns each sender's last columns and their types. From a release before data version 17, it also learns which types a user had chosen.
pub(super) async fn learn_from_records(
    run: &mut SourceRun,
    cluster: &mut KafkaCluster,
    readers: &[PartitionReader],
) -> Result<()> {
    let place = readers[0].place;
    let known = run.source.tables[place].origin.clone();
    let mut learned = OriginTable::clone(&known);
    if known.topic.columns.is_empty() {
        learn_types(&mut learned, cluster, readers).await?;
    }
    let mut records = TopicReader::new(&known, &run.source.options);
    let mut latest = BTreeMap::<u32, (RecordStamp, TopicPlace, Arc<[SentColumn]>)>::new();
    let mut in_changes = BTreeSet::new();
    let keep_latest = |at: usize, record: &KafkaRecord| {
        let stamp = records.stamp(record);
        if !matches!(stamp.kind, RecordKind::Upsert | RecordKind::Delete) {
            return ControlFlow::Continue(());
        }
        let columns = match records.read(record, &stamp.version) {
            Ok(TopicChange::Outgrown(declared)) => shapes::sent_columns(&known, &declared),
            Ok(_) if !records.sent_columns.is_empty() => records.sent_columns.clone(),
            _ => return ControlFlow::Continue(()),
        };
        in_changes.extend(columns.iter().filter(|_| !stamp.version.is_snapshot).map(|it| it.place));
        if latest
            .get(&stamp.table)
            .is_none_or(|(last, ..)| compare_at_best(&stamp.version, &last.version) != Ordering::Less)
        {
            let at = TopicPlace { version: stamp.version, partition: readers[at].number, offset: record.offset };
            latest.insert(stamp.table, (stamp, at, columns));
        }
        ControlFlow::Continue(())
    };
    samples::visit(cluster, &known, samples::tails(readers, SAMPLED_OFFSETS), keep_latest).await?;
    let TopicSenders { senders, columns: lives, .. } = learned.topic.senders.get_or_insert_default();
    lives.resize_with(known.columns.len(), ColumnLife::default);
    for (id, (stamp, at, columns)) in latest {
        let found = senders.binary_search_by_key(&id, |it| it.id).unwrap_or_else(|found| {
            senders.insert(found, TopicSender { columns: columns.to_vec(), ..new_sender(id, at) });
            found
        });
        let sender = &mut senders[found];
        sender.connector = stamp.connector;
        for own in &mut sender.columns {
            *own = columns.iter().copied().find(|it| it.place == own.place && own.ty.is_none()).unwrap_or(*own);
            let presence = &mut lives[usize::from(own.place)].presence;
            if matches!(presence, ColumnPresence::Unseen | ColumnPresence::Inherited) {
                *presence = if in_changes.contains(&own.place) {
                    ColumnPresence::InChanges
                } else {
                    ColumnPresence::InSnapshots
                };
            }
        }
    }
    if learned == *known { Ok(()) } else { redescribe(run, place, |origin| *origin = learned, []).await }
}

/// The first and the last records that the table has taken tell that.
async fn learn_types(table: &mut OriginTable, cluster: &mut KafkaCluster, readers: &[PartitionReader]) -> Result<()> {
    let known = table.clone();
    let mut learn = |_, record: &KafkaRecord| {
        if let Some(declared) = DeclaredColumn::of_record(record) {
            shapes::note_types(table, &declared);
        }
        ControlFlow::Continue(())
    };
    let earliest = cluster.offsets_at(&known.topic.name, EARLIEST).await?;
    let heads = readers.iter().map(|it| {
        let first = earliest[&it.number];
        samples::RecordRange::new(it.number, first..it.taken.next_offset.min(first + SAMPLED_OFFSETS))
    });
    samples::visit(cluster, &known, heads.collect(), &mut learn).await?;
    samples::visit(cluster, &known, samples::tails(readers, SAMPLED_OFFSETS), learn).await
}

/// A release before data version 17 did not note when it had read all. But whatever it has not read was written after the records that it has.
pub(super) async fn learn_times(
    cluster: &mut KafkaCluster,
    table: &OriginTable,
    readers: &mut [PartitionReader],
    now: UnixMillis,
) -> Result<()> {
    let tails = samples::tails(readers, SAMPLED_OFFSETS);
    let learn = |at: usize, record: &KafkaRecord| {
        let whole_at = &mut readers[at].fetched.whole_at;
        *whole_at = now.min(UnixMillis(record.unix_millis.max(0) as u64)).max(*whole_at);
        ControlFlow::Continue(())
    };
    samples::visit(cluster, table, tails, learn).await
}
