//! Which rows of a mirror from Kafka have a value that no record carried.
//!
//! Each row has a *mark*, in a hidden last column. Its source chooses the number, which stands for the record's sender and columns.
//! A [gap](ColumnGap) lists the marks that lack one column. While any row has such a mark, and no operator has said what it is to
//! have there, the column is *held*: nothing may read it.
//!
//! ```text
//!                a lacking row is written          FILL              every row has the value
//!       Empty ───────────────────────────▶ Held ─────────▶ Filling ─────────────────────────▶ Filled
//!         ▲     no lacking row is left       │
//!         └──────────────────────────────────┘
//! ```
//!
//! A `FILL` changes no mark, so its answer stands for late records and later copies, and a second one can correct it.
//! A column that later moves or is retyped gets another gap. The earlier one stays, since a copy reads those rows' records again.
//! All this is part of the schema. It therefore goes with the rows into clones and kept checkpoints, and no plan outlasts a change.
//!
//! A column that has been held since it was added is *unshown*. Those stand between the visible columns and the mark.
//! Only a source may write to a table that has marks. One that no source feeds loses them as soon as nothing is held.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Column, ColumnId, ColumnType, Datum, Schema, Value};

/// The control character keeps it apart from the columns of any database.
const MARK_COLUMN: &str = "_silt_mark\u{1}";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowMarks {
    /// How many columns are unshown.
    unshown: usize,
    /// Those that have answers are in the order of the answers, since one may copy a column that another has filled.
    pub gaps: Vec<ColumnGap>,
}

/// The rows of one shard, or of a table that has none, whose records did not carry a column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnGap {
    pub column: ColumnId,
    pub shard: Option<String>,
    /// It counts the gaps of that column and shard.
    pub number: u32,
    /// `None` is every mark, in a shard that has yet to send the column.
    pub marks: Option<BTreeSet<u32>>,
    pub reason: HoldReason,
    /// The default that Debezium has told, if that is of any use.
    pub told: Option<Fill>,
    /// The start of its text, for the operator to judge.
    pub told_text: Option<String>,
    pub state: GapState,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GapState {
    /// No row has any of its marks.
    Empty,
    Held,
    /// It is held, because its last `FILL` has met this error.
    Failed(String),
    Filling(Fill),
    Filled(Fill),
}

/// What an operator has given the rows that lack a column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fill {
    /// With the type that the column had then.
    Value(ColumnType, Value),
    Column(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldReason {
    New,
    /// It has appeared as another went, or amid others.
    Replacing,
    Returned,
    Moved,
    Retyped,
    /// A release before data version 18 had warned of it.
    Doubted,
    LeftOut,
    Generated,
    /// Only a late record has shown its DDL, so the rows from after that have the same marks as older ones.
    Overtaken,
    /// Like `Doubted`, but of the rows with mark 0, only those where it is null lack it.
    Unsent,
}

impl HoldReason {
    pub(crate) fn text(self) -> &'static str {
        match self {
            Self::New => "it is new, and the records of older rows did not have it",
            Self::Replacing => "the records of older rows did not have it, and it may be a renamed column",
            Self::Returned => "it has returned, so older rows may have the values of another column",
            Self::Moved => "it has moved, so older rows may have the values of another column",
            Self::Retyped => "its type has changed, so older rows may have other values now",
            Self::Doubted | Self::Unsent => "its older rows were in doubt before the upgrade",
            Self::LeftOut => "an update has left out a large value that the table lacked",
            Self::Overtaken => "a late record shows that it has changed, so older rows may have other values",
            Self::Generated => "only snapshots have it, so it may be generated",
        }
    }

    /// Whether the lacking rows' records are from before the column had its name.
    pub fn is_arrival(self) -> bool {
        matches!(self, Self::New | Self::Replacing | Self::Unsent)
    }

    /// Whether rows with right values share the marks of those that lack the column, so that no `FILL` could spare them.
    pub fn has_mixed_rows(self) -> bool {
        matches!(self, Self::Doubted | Self::Overtaken)
    }

    /// Whether the lacking rows have what their records carried under the column's name.
    pub fn keeps_sent_values(self) -> bool {
        matches!(self, Self::Returned | Self::Moved | Self::Overtaken | Self::Retyped | Self::Doubted)
    }
}

impl ColumnGap {
    pub fn lacks(&self, mark: u32) -> bool {
        self.marks.as_ref().is_none_or(|marks| marks.contains(&mark))
    }

    /// The same for a stored row, which has this value in the column.
    pub fn is_in_row(&self, mark: u32, value: Datum<'_>) -> bool {
        self.lacks(mark) && (mark != 0 || self.reason != HoldReason::Unsent || value.is_null())
    }

    pub fn is_holding(&self) -> bool {
        !matches!(self.state, GapState::Empty | GapState::Filled(_))
    }

    pub fn answer(&self) -> Option<&Fill> {
        if let GapState::Filling(fill) | GapState::Filled(fill) = &self.state { Some(fill) } else { None }
    }

    pub fn is_for(&self, column: ColumnId, shard: Option<&str>) -> bool {
        self.column == column && self.shard.as_deref() == shard
    }
}

impl RowMarks {
    pub(crate) fn hidden_columns(&self) -> usize {
        self.unshown + 1
    }
}

impl Schema {
    /// The rows that it has read mark 0.
    pub fn add_marks(&mut self) {
        assert!(self.marks.is_none() && !self.has_hidden_key(), "a table has one last column");
        let zero = Value::Int(0);
        let column = Column::new(self.next_column, MARK_COLUMN, ColumnType::Int);
        self.columns.push(Column { default: crate::ColumnDefault::Constant(zero.clone()), backfill: zero, ..column });
        self.next_column = self.next_column.next();
        self.marks = Some(Arc::default());
    }

    /// Its unshown columns go too.
    pub fn remove_marks(&mut self) {
        if let Some(marks) = self.marks.take() {
            self.columns.truncate(self.columns.len() - marks.hidden_columns());
        }
    }

    /// Makes it the schema of an ordinary table, unless a column is still held. Returns whether that has changed it.
    pub fn remove_idle_marks(&mut self) -> bool {
        let is_idle = self.marks.is_some() && self.held_columns().next().is_none();
        if is_idle {
            self.remove_marks();
        }
        is_idle
    }

    /// Any schema that the log has accepted has.
    pub fn has_room_for_marks(&self) -> bool {
        self.marks.as_ref().is_none_or(|marks| marks.unshown < self.columns.len().saturating_sub(1))
    }

    pub fn mark_column(&self) -> Option<&Column> {
        self.marks.as_ref().and(self.columns.last())
    }

    pub fn unshown_columns(&self) -> &[Column] {
        let unshown = self.marks.as_ref().map_or(0, |marks| marks.unshown);
        &self.columns[self.visible_columns().len()..][..unshown]
    }

    pub fn is_unshown(&self, column: ColumnId) -> bool {
        self.unshown_columns().iter().any(|it| it.id == column)
    }

    pub fn gaps(&self) -> &[ColumnGap] {
        self.marks.as_ref().map_or(&[], |marks| &marks.gaps)
    }

    pub fn gaps_of(&self, column: ColumnId, shard: Option<&str>) -> impl Iterator<Item = &ColumnGap> + Clone {
        self.gaps().iter().filter(move |gap| gap.is_for(column, shard))
    }

    /// The latest.
    pub fn gap(&self, column: ColumnId, shard: Option<&str>) -> Option<&ColumnGap> {
        self.gaps_of(column, shard).max_by_key(|gap| gap.number)
    }

    /// The latest, of any shard.
    pub fn holding_gap(&self, column: ColumnId) -> Option<&ColumnGap> {
        self.gaps().iter().filter(|gap| gap.column == column && gap.is_holding()).max_by_key(|gap| gap.number)
    }

    /// Whether nothing may read the column.
    pub fn is_held(&self, column: ColumnId) -> bool {
        self.holding_gap(column).is_some() || self.is_unshown(column)
    }

    pub fn held_columns(&self) -> impl Iterator<Item = &Column> {
        let columns = if self.marks.is_some() { &self.columns[..] } else { &[] };
        columns.iter().filter(|column| self.is_held(column.id))
    }

    /// Moves a column among the unshown ones, or back to its place among the visible ones, which are in the order of their ids.
    pub fn set_shown(&mut self, column: ColumnId, is_shown: bool) {
        let (visible, was_shown) = (self.visible_columns().len(), !self.is_unshown(column));
        let (Some(from), true) = (self.index_of(column), is_shown != was_shown) else { return };
        let Some(marks) = self.marks.as_mut().map(Arc::make_mut) else { return };
        let moved = self.columns.remove(from);
        let to = if is_shown {
            marks.unshown -= 1;
            self.columns[..visible].iter().rposition(|it| it.id < column).map_or(0, |earlier| earlier + 1)
        } else {
            marks.unshown += 1;
            self.columns.len() - 1
        };
        self.columns.insert(to, moved);
    }

    /// Call it before the column is removed.
    pub(crate) fn forget_gaps(&mut self, column: ColumnId) {
        self.set_shown(column, true);
        self.marks.iter_mut().for_each(|marks| Arc::make_mut(marks).gaps.retain(|gap| gap.column != column));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(columns: &[Column]) -> String {
        Vec::from_iter(columns.iter().map(|column| &*column.name)).join(" ")
    }

    #[test]
    fn released_columns_take_their_places_in_any_order() {
        let mut schema = Schema::new(&["id", "x", "y", "z"].map(|name| (name, ColumnType::Int)), 1);
        schema.add_marks();
        let [x, y, z] = [2, 3, 4].map(ColumnId);
        [x, y, z, z].into_iter().for_each(|column| schema.set_shown(column, false));
        assert_eq!(names(schema.visible_columns()), "id");
        assert!(!schema.remove_idle_marks());
        schema.set_shown(z, true);
        schema.set_shown(x, true);
        assert_eq!((&*names(schema.visible_columns()), &*names(schema.unshown_columns())), ("id x z", "y"));
        assert!(schema.remove_column(y) && schema.remove_idle_marks());
        assert_eq!(names(&schema.columns), "id x z");
    }
}
