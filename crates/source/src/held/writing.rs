//! What a row gets besides the values of its record: its mark, and the answers for the columns that the mark lacks.

use silt_core::catalog::{DatabaseSource, Table};
use silt_core::marks::{ColumnGap, Fill, GapState, HoldReason};
use silt_core::{Datum, Error, Result};
use silt_txn::values::rows::RowWriter;

use crate::run::cannot_follow;

pub(crate) fn mark_of(row: &[Datum<'_>]) -> u32 {
    if let Some(&Datum::Int(mark)) = row.last() { mark as u32 } else { 0 }
}

/// Sets one column of the present row. A column that it copies is read from `stored`, or else from that row.
pub(super) fn set_answer(rows: &mut RowWriter, column: usize, fill: &Fill, stored: Option<&[Datum<'_>]>) -> Result<()> {
    let schema = &rows.table.schema;
    let (ty, value) = match fill {
        Fill::Value(ty, value) => (*ty, value.clone()),
        Fill::Column(name) if *name == schema.columns[column].name => return Ok(()),
        Fill::Column(name) => {
            let from = schema.columns.iter().position(|it| it.name == *name);
            let from =
                from.ok_or_else(|| cannot_follow(format!("the column \"{name}\" of a FILL has been dropped")))?;
            (schema.columns[from].ty, stored.map_or_else(|| rows.value(from), |stored| stored[from]).to_value())
        }
    };
    if ty == schema.columns[column].ty || value.as_datum().is_null() {
        rows.set(column, value.as_datum());
        return Ok(());
    }
    rows.set_from(column, ty, value.as_datum())
}

/// One source's view of a table's marks. All columns are numbered as in the table.
pub(crate) struct MarkedRows {
    mark_column: usize,
    gaps: Vec<(usize, ColumnGap)>,
    /// Those that only other shards send.
    unsent: Vec<usize>,
    /// That of the present row.
    pub mark: u32,
    /// The columns in which the present row already has what its predecessor had.
    inherited: Vec<usize>,
}

impl MarkedRows {
    pub fn new(source: &DatabaseSource, mirror: &Table, sent: &[usize]) -> Option<Self> {
        let schema = &mirror.schema;
        let mark_column = schema.index_of(schema.mark_column()?.id)?;
        let placed = |gap: &ColumnGap| Some((schema.index_of(gap.column)?, gap.clone()));
        let gaps = Vec::from_iter(super::own_gaps(source, mirror).filter_map(placed));
        let unsent = gaps.iter().map(|&(column, _)| column).filter(|column| !sent.contains(column)).collect();
        Some(Self { mark_column, gaps, unsent, mark: 0, inherited: Vec::new() })
    }

    /// Those that [`Self::finish`] sets in every row.
    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.unsent.iter().copied().chain([self.mark_column])
    }

    /// Whether a row with this mark would lack a column that is being served.
    pub fn must_hold_again(&self, mark: u32) -> bool {
        self.gaps.iter().any(|(_, gap)| gap.state == GapState::Empty && gap.lacks(mark))
    }

    pub fn lack_the_same(&self, one: u32, other: u32) -> bool {
        self.gaps.iter().all(|(_, gap)| gap.lacks(one) == gap.lacks(other))
    }

    fn gaps_of(&self, column: usize) -> impl Iterator<Item = &ColumnGap> + Clone {
        self.gaps.iter().filter_map(move |(own, gap)| (*own == column).then_some(gap))
    }

    pub fn lacks(&self, mark: u32, column: usize) -> bool {
        self.gaps_of(column).any(|gap| gap.lacks(mark))
    }

    /// Whether the stored row may have the column's value under another name.
    pub fn may_be_renamed(&self, column: usize, stored: &[Datum<'_>]) -> bool {
        self.gaps_of(column).any(|gap| gap.is_holding() && gap.reason != HoldReason::New && gap.lacks(mark_of(stored)))
    }

    /// Gives the present row a value that its record has left out. Returns false if that is an ordinary large value, which must be stored.
    pub fn inherit(
        &mut self,
        rows: &mut RowWriter,
        column: usize,
        stored: &[Datum<'_>],
        is_kept: bool,
    ) -> Result<bool> {
        let lacking =
            self.gaps_of(column).filter(|gap| gap.is_holding() && gap.is_in_row(mark_of(stored), stored[column]));
        let lacks_too = self.lacks(self.mark, column);
        if !lacks_too && lacking.clone().any(|gap| gap.answer().is_none()) {
            return Err(left_out(&rows.table, column));
        } else if !lacks_too && !is_kept && lacking.clone().next().is_none() {
            return Ok(false);
        }
        rows.set(column, stored[column]);
        lacking.filter_map(ColumnGap::answer).try_for_each(|fill| set_answer(rows, column, fill, Some(stored)))?;
        if !lacks_too && !is_kept && rows.value(column).is_null() {
            return Err(left_out(&rows.table, column));
        }
        self.inherited.push(column);
        Ok(true)
    }

    pub fn finish(&mut self, rows: &mut RowWriter) -> Result<()> {
        rows.set(self.mark_column, Datum::Int(self.mark.into()));
        self.unsent.iter().for_each(|&column| rows.set(column, Datum::Null));
        for (column, gap) in self.gaps.iter().filter(|(it, gap)| gap.lacks(self.mark) && !self.inherited.contains(it)) {
            match (gap.answer(), &gap.told) {
                (Some(fill), _) => set_answer(rows, *column, fill, None)?,
                // The older rows have that too, so confirming it will rewrite nothing.
                (None, Some(told)) if gap.reason == HoldReason::New && rows.table.schema.is_unshown(gap.column) => {
                    set_answer(rows, *column, told, None)?
                }
                (None, _) => {}
            }
        }
        self.inherited.clear();
        Ok(())
    }
}

fn left_out(table: &Table, column: usize) -> Error {
    cannot_follow(format!(
        "an update lacks the large value of {}.{}, and so does its row: give that by ALTER SOURCE with FILL, or have Debezium make \
         a new snapshot",
        table.name, table.schema.columns[column].name
    ))
}
