//! The changes that can be made to a table's [marks](silt_core::marks). Shards make them side by side, so each names one gap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Edit, SourceEdit, Table};
use silt_core::error::SqlState;
use silt_core::marks::{ColumnGap, Fill, GapState, HoldReason};
use silt_core::{Column, ColumnId, Error, Lsn, RelationName, Result, Schema, TableId};

use super::{bad_definition, is_of};
use crate::bounds::check_backfill;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MarksChange {
    /// Gives the table its mark column, unless it has one.
    Begin,
    /// Takes the place of the shard's gap of the same column and number, or of one that the shard had yet to send.
    Put(ColumnGap),
    /// Gives a gap another state, if it is still as the sender saw it.
    Advance(ColumnGap, GapState),
    SetShown(ColumnId, bool),
    /// For the rows of every shard. A table that a source feeds has [`SourceAlteration::Fill`](super::SourceAlteration::Fill) instead.
    Fill {
        column: String,
        with: FillValue,
    },
}

/// What follows `WITH` in a `FILL`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FillValue {
    Default,
    Given(Fill),
}

fn refusal(message: String) -> Error {
    Error::invalid(SqlState::OUT_OF_SEQUENCE, message)
}

fn gaps_mut(schema: &mut Schema) -> Result<&mut Vec<ColumnGap>> {
    let marks = schema.marks.as_mut().ok_or_else(|| Error::retry("the table has lost its marks meanwhile"))?;
    Ok(&mut Arc::make_mut(marks).gaps)
}

impl MarksChange {
    pub(super) fn apply(&self, table: &RelationName, schema: &mut Schema) -> Result<()> {
        match self {
            Self::Begin if schema.has_hidden_key() => {
                return Err(bad_definition(format!("{table} has no primary key")));
            }
            Self::Begin if schema.marks.is_some() => {}
            Self::Begin => schema.add_marks(),
            Self::Put(new) => {
                check_markable(table, schema, new.column)?;
                let gaps = gaps_mut(schema)?;
                let place = gaps.iter().position(|gap| {
                    gap.is_for(new.column, new.shard.as_deref()) && (gap.number == new.number || gap.marks.is_none())
                });
                // An answer that stays keeps its place among the others.
                match place {
                    Some(place) if gaps[place].answer() == new.answer() => gaps[place] = new.clone(),
                    _ => {
                        place.map(|place| gaps.remove(place));
                        gaps.push(new.clone());
                    }
                }
            }
            Self::Advance(seen, state) => {
                let gap = gaps_mut(schema)?.iter_mut().find(|gap| *gap == seen);
                gap.ok_or_else(|| Error::retry(format!("{table} was altered meanwhile")))?.state = state.clone();
            }
            &Self::SetShown(column, is_shown) => {
                check_markable(table, schema, column)?;
                schema.set_shown(column, is_shown);
            }
            Self::Fill { column, with } => fill(table, schema, column, with, |_| true)?,
        }
        Ok(())
    }
}

fn check_markable(table: &RelationName, schema: &Schema, column: ColumnId) -> Result<()> {
    let is_own = schema.mark_column().is_some_and(|mark| mark.id != column) && schema.column(column).is_some();
    if !is_own || schema.key.contains(&column) {
        return Err(bad_definition(format!("{table}: only a mirror's column that is not in its key can be held")));
    }
    Ok(())
}

/// A column that DDL may name. It may be unshown.
pub fn own_column<'a>(table: &RelationName, schema: &'a Schema, name: &str) -> Result<&'a Column> {
    schema.visible_columns().iter().chain(schema.unshown_columns()).find(|it| it.name == name).ok_or_else(|| {
        Error::invalid(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" of relation \"{table}\" does not exist"))
    })
}

/// Which of one shard's gaps of a column a `FILL` is for: those that have no answer, or if none of them holds it, the last `FILL`'s too.
///
/// To keep the stored values says nothing of the rows that never had any, so that leaves an arrival to the next `FILL`.
pub fn answered_by<'a>(gaps: &[&'a ColumnGap], keeps_values: bool) -> Vec<&'a ColumnGap> {
    let corrects = !gaps.iter().any(|gap| gap.is_holding() && gap.answer().is_none());
    let last = gaps.iter().rev().find_map(|gap| gap.answer()).filter(|_| corrects);
    let mut meant = Vec::from_iter(gaps.iter().copied().filter(|gap| gap.answer().is_none() || gap.answer() == last));
    let is_renewal = |gap: &&ColumnGap| !gap.reason.is_arrival();
    if keeps_values && meant.iter().filter(|gap| corrects || gap.is_holding()).any(is_renewal) {
        meant.retain(is_renewal);
    }
    meant.sort_by_key(|gap| gap.number);
    meant
}

/// Gives the answer to the column's gaps in the chosen shards.
pub(super) fn fill(
    table: &RelationName,
    schema: &mut Schema,
    name: &str,
    with: &FillValue,
    is_chosen: impl Fn(Option<&str>) -> bool,
) -> Result<()> {
    let column = own_column(table, schema, name)?.id;
    let keeps_values = *with == FillValue::Given(Fill::Column(name.to_owned()));
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    for gap in schema.gaps().iter().filter(|gap| gap.column == column && is_chosen(gap.shard.as_deref())) {
        by_shard.entry(&gap.shard).or_default().push(gap);
    }
    let mut answered = Vec::new();
    for meant in by_shard.values().map(|gaps| answered_by(gaps, keeps_values)) {
        if !keeps_values && meant.last().is_some_and(|latest| latest.reason.has_mixed_rows()) {
            return Err(refusal(format!(
                "nothing tells which rows lack {table}.{name}, so a FILL would overwrite right values: have Debezium make a snapshot"
            )));
        }
        let fill = match (with, meant.last().and_then(|latest| latest.told.as_ref())) {
            (FillValue::Given(fill), _) | (FillValue::Default, Some(fill)) => fill,
            (FillValue::Default, None) => {
                return Err(refusal(format!(
                    "Debezium has told no default of {table}.{name} that older rows can have"
                )));
            }
        };
        for gap in meant {
            check_fill(table, schema, gap, fill)?;
            let state = if gap.state == GapState::Empty || keeps_values { GapState::Filled } else { GapState::Filling };
            answered.push(ColumnGap { state: state(fill.clone()), ..gap.clone() });
        }
    }
    if answered.is_empty() {
        return Err(refusal(format!("column {table}.{name} is not held")));
    }
    let ended = BTreeSet::from_iter(answered.iter().map(|gap| (gap.shard.clone(), gap.number)));
    let gaps = gaps_mut(schema)?;
    gaps.retain(|gap| gap.column != column || !ended.contains(&(gap.shard.clone(), gap.number)));
    gaps.extend(answered);
    Ok(())
}

/// A fill must give the same result however often it starts over, and may not copy a column that older records never had.
fn check_fill(table: &RelationName, schema: &Schema, gap: &ColumnGap, fill: &Fill) -> Result<()> {
    let name_of = |gap: &ColumnGap| schema.column(gap.column).map_or("", |column| &column.name);
    let (name, itself) = (name_of(gap), Fill::Column(name_of(gap).to_owned()));
    let mut others = schema.gaps().iter().filter(|other| other.shard == gap.shard && other.column != gap.column);
    if let Some(copy) = others.find(|other| other.state == GapState::Filling(itself.clone())) {
        return Err(refusal(format!("{table}.{} is still being filled from {name}", name_of(copy))));
    }
    let from = match fill {
        Fill::Value(ty, value) if is_of(value, *ty) => return check_backfill(value),
        Fill::Value(..) => return Err(bad_definition(format!("{table}.{name}: that value is not of its type"))),
        Fill::Column(from) => own_column(table, schema, from)?,
    };
    let theirs = schema.gaps_of(from.id, gap.shard.as_deref()).filter(|_| from.id != gap.column);
    let from = &from.name;
    theirs.into_iter().try_for_each(|theirs| match &theirs.state {
        GapState::Filled(fill)
            if *fill == itself && theirs.reason == HoldReason::Moved && gap.reason == HoldReason::Moved =>
        {
            Err(refusal(format!(
                "{table}.{from} has been filled from {name}, so its own values are gone: have Debezium make a snapshot"
            )))
        }
        GapState::Empty | GapState::Filled(_) => Ok(()),
        // A column that is renamed before the table's first change looks like a generated one.
        GapState::Held if theirs.reason.keeps_sent_values() || theirs.reason == HoldReason::Generated => Ok(()),
        _ => Err(refusal(format!("column {table}.{from} is held too: fill it first"))),
    })
}

pub(super) fn edit(table: &Table, schema: Schema) -> Edit {
    let schema = Arc::new(Schema { version: table.schema.version.next(), ..schema });
    Edit::AlterTable { table: table.id, name: table.name.clone(), schema }
}

/// Gives a shard's new columns the defaults that Debezium has told.
pub(super) fn fill_as_told(table: &Table, shard: Option<&str>) -> Result<Option<Edit>> {
    let mut schema = Schema::clone(&table.schema);
    for gap in schema.marks.iter_mut().flat_map(|marks| &mut Arc::make_mut(marks).gaps) {
        let is_only = || table.schema.gaps_of(gap.column, shard).count() == 1;
        if gap.shard.as_deref() == shard && gap.reason == HoldReason::New && gap.answer().is_none() && is_only() {
            let state = if gap.state == GapState::Empty { GapState::Filled } else { GapState::Filling };
            gap.state = gap.told.clone().map_or(gap.state.clone(), state);
        }
    }
    Ok((schema != *table.schema).then(|| edit(table, schema)))
}

/// A new source numbers its marks afresh, so the gaps that an earlier one has left must go. It can do so only if they hold nothing.
pub(super) fn adoption(catalog: &Catalog, table: TableId, shard: Option<&str>) -> Result<Option<Edit>> {
    let table = &catalog.tables[&table];
    if catalog.sources.feeding(table.id).is_none() {
        return table.check_none_held().map(|()| None);
    }
    let left = || table.schema.gaps().iter().filter(|gap| gap.shard.as_deref() == shard);
    if left().any(ColumnGap::is_holding) {
        table.check_none_held()?;
    }
    if left().next().is_none() {
        return Ok(None);
    }
    let mut schema = Schema::clone(&table.schema);
    gaps_mut(&mut schema)?.retain(|gap| gap.shard.as_deref() != shard);
    Ok(Some(edit(table, schema)))
}

/// Makes ordinary tables of those that these edits leave with no source, unless they have held columns.
pub(super) fn removals(catalog: &Catalog, edits: &[Edit]) -> Vec<Edit> {
    let left_by = |edit: &Edit| {
        let (task, kept) = match edit {
            Edit::Source(SourceEdit::Put(source)) => (source.task, BTreeSet::from_iter(source.fed_tables())),
            Edit::Source(SourceEdit::Remove(task)) => (*task, BTreeSet::new()),
            _ => return None,
        };
        Some(catalog.sources.by_task.get(&task)?.fed_tables().filter(move |table| !kept.contains(table)))
    };
    let has_marks = |table: &TableId| catalog.tables.get(table).is_some_and(|it| it.schema.marks.is_some());
    let left = BTreeSet::from_iter(edits.iter().filter_map(left_by).flatten().filter(has_marks));
    if left.is_empty() {
        return Vec::new();
    }
    let mut after = catalog.clone();
    edits.iter().for_each(|edit| after.apply(Lsn::ZERO, edit));
    let unfed = left.iter().filter(|&&id| after.sources.feeding(id).is_none()).filter_map(|id| after.tables.get(id));
    let removal = |table: &Arc<Table>| {
        let mut schema = Schema::clone(&table.schema);
        schema.remove_idle_marks().then(|| edit(table, schema))
    };
    unfed.filter_map(removal).collect()
}

#[cfg(test)]
mod tests {
    use silt_core::{ColumnType, Value};

    use super::*;

    /// Its rows of mark 0 lack these columns.
    fn holding(held: &[(&str, HoldReason)]) -> Schema {
        let mut schema = Schema::new(&["id", "a", "b", "c"].map(|name| (name, ColumnType::Int)), 1);
        schema.add_marks();
        for &(name, reason) in held {
            let (column, marks) = (schema.column_named(name).unwrap().id, Some([0].into()));
            let number = schema.gaps_of(column, None).count() as u32;
            let gap = ColumnGap {
                column,
                shard: None,
                number,
                marks,
                reason,
                told: None,
                told_text: None,
                state: GapState::Held,
            };
            MarksChange::Put(gap).apply(&"t".into(), &mut schema).unwrap();
        }
        schema
    }

    fn copy(schema: &mut Schema, to: &str, from: &str) -> Result<()> {
        fill(&"t".into(), schema, to, &FillValue::Given(Fill::Column(from.into())), |_| true)
    }

    fn finish(schema: &mut Schema) {
        let gap = schema.gaps().last().unwrap().clone();
        let filled = GapState::Filled(gap.answer().unwrap().clone());
        MarksChange::Advance(gap, filled).apply(&"t".into(), schema).unwrap();
    }

    #[test]
    fn a_column_that_no_record_carried_is_not_copied() {
        let schema = &mut holding(&[("c", HoldReason::Replacing), ("b", HoldReason::Replacing)]);
        assert!(copy(schema, "c", "b").unwrap_err().message.contains("fill it first"));
        copy(schema, "b", "a").unwrap();
        assert!(copy(schema, "c", "b").is_err());
        finish(schema);
        copy(schema, "c", "b").unwrap();
        let order = Vec::from_iter(schema.gaps().iter().map(|gap| &*schema.column(gap.column).unwrap().name));
        assert_eq!(order, ["b", "c"], "a late record gets the answers in this order");
    }

    #[test]
    fn a_column_is_not_overwritten_while_it_is_copied_and_names_cannot_be_traded() {
        let schema = &mut holding(&[("a", HoldReason::Moved), ("b", HoldReason::Moved)]);
        copy(schema, "a", "b").unwrap();
        assert!(copy(schema, "b", "c").unwrap_err().message.contains("still being filled"));
        finish(schema);
        assert!(copy(schema, "b", "a").unwrap_err().message.contains("snapshot"));
        copy(schema, "b", "c").unwrap();
    }

    #[test]
    fn keeping_the_values_of_a_retyped_column_gives_none_to_the_rows_that_never_had_it() {
        let schema = &mut holding(&[("a", HoldReason::New), ("a", HoldReason::Retyped)]);
        copy(schema, "a", "a").unwrap();
        assert_eq!(schema.holding_gap(ColumnId(2)).map(|gap| gap.reason), Some(HoldReason::New));
        copy(schema, "a", "b").unwrap();
        let answers = Vec::from_iter(schema.gaps().iter().map(|gap| (gap.number, gap.answer().cloned())));
        assert_eq!(answers, [(1, Some(Fill::Column("a".into()))), (0, Some(Fill::Column("b".into())))]);
    }

    #[test]
    fn the_end_of_an_earlier_fill_does_not_release_a_later_one() {
        let schema = &mut holding(&[("a", HoldReason::New)]);
        let answer = |value| FillValue::Given(Fill::Value(ColumnType::Int, Value::Int(value)));
        fill(&"t".into(), schema, "a", &answer(1), |_| true).unwrap();
        let earlier = schema.gaps()[0].clone();
        fill(&"t".into(), schema, "a", &answer(2), |_| true).unwrap();
        let filled = GapState::Filled(earlier.answer().unwrap().clone());
        assert!(MarksChange::Advance(earlier, filled).apply(&"t".into(), schema).unwrap_err().is_retry());
        assert_eq!(schema.held_columns().count(), 1);
    }
}
