//! Gives each row its [mark](crate::kafka::senders). A row lacks what its record does not carry, and a large value that an update
//! leaves out is carried only if the replaced row had it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::FutureExt;
use silt_core::Result;
use silt_core::catalog::SentColumn;
use silt_core::marks::{ColumnGap, HoldReason};

use super::TopicFollower;
use crate::changes::SentChange;
use crate::held;
use crate::kafka::senders::LackedColumn;
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::table_in;

/// What spares most records any look at their columns. It is cleared whenever a sender's columns change.
#[derive(Default)]
pub(super) struct KnownMarks {
    /// By sender, and by whether it was from a snapshot.
    usual: HashMap<(u32, bool), UsualRow>,
    /// The marks that are known to be in the gaps of the columns which they lack.
    in_gaps: BTreeSet<u32>,
}

/// A sender's last row that was not late.
struct UsualRow {
    columns: Arc<[SentColumn]>,
    mark: u32,
}

/// How a row is to be written.
#[derive(Default)]
pub(super) struct RowMarking {
    mark: u32,
    /// The columns that keep whatever the replaced row has.
    kept: Vec<usize>,
    /// Those whose large values no row has.
    lost: Vec<usize>,
}

impl RowMarking {
    pub fn change(self, old: Option<SentRow>, mut new: SentRow) -> SentChange {
        self.kept.iter().for_each(|&column| new[column] = SentValue::Unchanged);
        self.lost.iter().for_each(|&column| new[column] = SentValue::Null);
        SentChange::new(old, Some(new)).marked(self.mark).keeping(self.kept)
    }
}

fn is_unanswered(gap: &ColumnGap) -> bool {
    gap.is_holding() && gap.answer().is_none()
}

fn left_out(column: usize, first_gap: u32) -> LackedColumn {
    LackedColumn { column: column as u16, first_gap, reason: HoldReason::LeftOut }
}

impl TopicFollower<'_> {
    /// That of the reader's next record, if its columns show nothing new.
    pub(super) fn usual_mark(&self, index: usize, columns: &Arc<[SentColumn]>) -> Option<u32> {
        let (topic, record) = (&self.topics[self.readers[index].place], self.sent_record(index, columns));
        let UsualRow { columns: usual, mark } =
            topic.marks.usual.get(&(record.sender, record.at.version.is_snapshot))?;
        ((Arc::ptr_eq(usual, columns) || usual == columns) && topic.senders.is_current(&record)).then_some(*mark)
    }

    /// How to write the `row` of the reader's next record, whose columns have been followed. A change of key has an `old_key`.
    pub(super) async fn marking(
        &mut self,
        index: usize,
        columns: &Arc<[SentColumn]>,
        old_key: Option<&SentRow>,
        row: &SentRow,
    ) -> Result<RowMarking> {
        let place = self.readers[index].place;
        let record = self.sent_record(index, columns);
        let usual = self.usual_mark(index, columns);
        let (left_out, marking) = match row.contains(&SentValue::Unchanged) {
            true => self.hand_down(index, old_key, row).await?,
            false => Default::default(),
        };
        let senders = &mut self.topics[place].senders;
        if senders.progress(record.sender).first_sent_micros.is_none() {
            senders.progress_mut(record.sender).first_sent_micros = Some(record.at.version.sent_at_micros);
        }
        if let Some(mark) = usual.filter(|_| left_out.is_empty()) {
            return Ok(RowMarking { mark, ..marking });
        }
        let is_usual = left_out.is_empty() && senders.is_current(&record);
        let mut lacking = senders.lacking(&record);
        lacking.retain(|it| left_out.iter().all(|own| own.column != it.column));
        lacking.extend(left_out);
        lacking.sort_by_key(|it| it.column);
        let mark = senders.mark(record.sender, &lacking)?;
        if !lacking.is_empty() && self.topics[place].marks.in_gaps.insert(mark) {
            let table = self.applier.run.source.tables[place].origin.clone();
            for LackedColumn { column, first_gap, reason } in lacking {
                self.applier
                    .note_lacking(place, &table.columns[usize::from(column)].name, mark, reason, first_gap)
                    .boxed()
                    .await?;
            }
        }
        if is_usual {
            let usual = UsualRow { columns: columns.clone(), mark };
            self.topics[place].marks.usual.insert((record.sender, record.at.version.is_snapshot), usual);
        }
        Ok(RowMarking { mark, ..marking })
    }

    /// Some of the gaps of the table that the records are written to, each with the place of its column.
    pub(super) async fn gaps(
        &mut self,
        place: usize,
        wanted: fn(&ColumnGap) -> bool,
    ) -> Result<Vec<(usize, ColumnGap)>> {
        let source = self.applier.run.source.clone();
        let table = &source.tables[place];
        let mirror = match self.applier.has_open() {
            true => table_in(self.applier.workspace().await?, table.target()).await?,
            false => table_in(self.applier.run.begin().await?.workspace(), table.target()).await?,
        };
        let placed = |gap: &ColumnGap| {
            let name = &mirror.schema.column(gap.column)?.name;
            Some((table.origin.columns.iter().position(|it| it.name == *name)?, gap.clone()))
        };
        Ok(held::own_gaps(&source, &mirror).filter(|gap| wanted(gap)).filter_map(placed).collect())
    }

    /// What becomes of the large values that an update leaves out. A gap that is being filled does not count, since the update is
    /// given its answer.
    async fn hand_down(
        &mut self,
        index: usize,
        old_key: Option<&SentRow>,
        row: &SentRow,
    ) -> Result<(Vec<LackedColumn>, RowMarking)> {
        let place = self.readers[index].place;
        let stamp = self.readers[index].stamp.expect("it has been read");
        let unchanged = Vec::from_iter((0..row.len()).filter(|&at| row[at] == SentValue::Unchanged));
        let is_replayed = self.replayed_reading(place, &stamp).is_some()
            || self.overtakes_start(place, &stamp)
            || self.returns_late(place, &stamp);
        let held = self.gaps(place, is_unanswered).await?;
        if !is_replayed && !held.iter().any(|(at, _)| unchanged.contains(at)) {
            return Ok(Default::default());
        }
        let stored = self.applier.stored_mark(place, old_key.unwrap_or(row)).boxed().await?;
        // The snapshot may lack the old key, or have given it to another row.
        if is_replayed && (stored.is_none() || old_key.is_some()) {
            self.forget_fills(place, &unchanged).boxed().await?;
            let lacking =
                unchanged.iter().map(|&at| left_out(at, self.topics[place].senders.last_gap(at as u16))).collect();
            let marking = match stored {
                Some(_) => RowMarking { kept: unchanged, ..RowMarking::default() },
                None => RowMarking { lost: unchanged, ..RowMarking::default() },
            };
            return Ok((lacking, marking));
        }
        let lacked = |columns: &[usize]| {
            let gaps =
                held.iter().filter(|(at, gap)| columns.contains(at) && stored.is_some_and(|mark| gap.lacks(mark)));
            gaps.fold(BTreeMap::new(), |mut firsts, (at, gap)| {
                firsts.entry(*at).and_modify(|first| *first = gap.number.min(*first)).or_insert(gap.number);
                firsts
            })
        };
        let mut lacking = lacked(&unchanged);
        // A later change of a replay may have made the value null.
        let mut kept = if is_replayed { unchanged } else { lacking.keys().copied().collect() };
        if !lacking.is_empty() {
            // The value may be under a former name.
            let dropped = self.topics[place].senders.sender(stamp.table).into_iter().flat_map(|it| &it.dropped);
            let dropped = Vec::from_iter(dropped.map(|&it| usize::from(it)).filter(|&at| row[at] == SentValue::Null));
            lacking.extend(lacked(&dropped));
            kept.extend(dropped);
        }
        let lacking = lacking.into_iter().map(|(at, first_gap)| left_out(at, first_gap)).collect();
        Ok((lacking, RowMarking { kept, ..RowMarking::default() }))
    }

    /// What an operator has given to a column's older rows says nothing of a large value that is lost now.
    async fn forget_fills(&mut self, place: usize, columns: &[usize]) -> Result<()> {
        let mut answered = self.gaps(place, |gap| gap.answer().is_some()).await?;
        let senders = &mut self.topics[place].senders;
        answered.retain(|(at, gap)| columns.contains(at) && gap.number >= senders.last_gap(*at as u16));
        let gaps = answered.into_iter().map(|(at, _)| senders.next_gap(at as u16, HoldReason::LeftOut)).collect();
        self.open_gaps(place, gaps).await
    }
}
