//! How a follower tells which marks lack a column. It does so in its open transaction, before it writes any row with such a mark.

use std::collections::BTreeSet;

use futures::FutureExt;
use silt_core::catalog::{Catalog, DatabaseSource, SourceKind, Table};
use silt_core::marks::{ColumnGap, Fill, GapState, HoldReason};
use silt_core::{Column, ColumnType, Error, Result, TableId, Value};
use silt_log::ddl::{MarksChange, answered_by, own_column};
use silt_log::{Alteration, Ddl};
use silt_sql::types::{TimeZone, input};
use silt_txn::workspace::Workspace;

use super::ChangeApplier;
use crate::held::{has_lacking_rows, own_gaps};
use crate::run::table_in;

/// The rows with these marks lack a column that is new, has returned, or may have changed its meaning.
pub(crate) struct GapNews {
    pub column: String,
    /// It counts the column's gaps.
    pub number: u32,
    pub marks: BTreeSet<u32>,
    pub reason: HoldReason,
    pub told: ToldDefault,
    /// What an operator has already said that they have.
    pub answer: Option<Fill>,
}

#[derive(Clone)]
pub(crate) enum ToldDefault {
    /// It stands for a function, or there is none and the column may not be null.
    Unusable,
    Null,
    Text(String),
}

impl ToldDefault {
    fn shown(&self) -> String {
        if let Self::Text(text) = self { format!("'{text:.60}'") } else { "none".to_owned() }
    }

    fn as_fill(&self, ty: ColumnType) -> Option<Fill> {
        let value = match self {
            Self::Unusable => return None,
            Self::Null => Value::Null,
            Self::Text(text) => input::text(ty, text.as_bytes(), &TimeZone::utc(), &mut Vec::new()).ok()?.to_value(),
        };
        silt_log::check_backfill(&value).is_ok().then_some(Fill::Value(ty, value))
    }
}

fn is_backfill(fill: &Fill, column: &Column) -> bool {
    matches!(fill, Fill::Value(ty, value) if *value == column.backfill && (*ty == column.ty || *value == Value::Null))
}

async fn push(workspace: &mut Workspace, table: &Table, changes: Vec<MarksChange>) -> Result<()> {
    let alterations = changes.into_iter().map(Alteration::Marks).collect();
    workspace.push_ddl(Ddl::AlterTable { name: table.name.clone(), if_exists: false, alterations }).await.map(drop)
}

/// A shard that is idle may have the column too, and has had no record in which to tell so.
fn gaps_of_other_shards(catalog: &Catalog, source: &DatabaseSource, table: TableId, own: &ColumnGap) -> Vec<ColumnGap> {
    let is_affected = |it: &&DatabaseSource| {
        it.task != source.task && it.kind() == SourceKind::Kafka && it.follows(table) && !it.options.fills_as_told
    };
    let gap = |other: &DatabaseSource| ColumnGap {
        shard: other.shard().map(str::to_owned),
        marks: None,
        state: GapState::Held,
        ..own.clone()
    };
    catalog.sources.feeders(table).filter(is_affected).map(gap).collect()
}

/// The answer that a gap comes with is also for the earlier ones that have none, as a `FILL` would be.
fn answered_too(table: &Table, new: &ColumnGap, keeps_values: bool) -> Vec<ColumnGap> {
    let unanswered = ColumnGap { state: GapState::Held, ..new.clone() };
    let earlier = table.schema.gaps_of(new.column, new.shard.as_deref()).filter(|it| it.marks.is_some());
    let meant = answered_by(&Vec::from_iter(earlier.chain([&unanswered])), keeps_values);
    let answered = |gap: &ColumnGap| ColumnGap { state: new.state.clone(), ..gap.clone() };
    meant.into_iter().filter(|gap| gap.number < new.number).map(answered).collect()
}

impl ChangeApplier<'_> {
    /// Gives the column its next gap. A column that this transaction has added stays unshown while it is held.
    pub async fn hold(&mut self, place: usize, news: GapNews) -> Result<()> {
        let mut transaction = self.take_settled().await?;
        let (workspace, source) = (transaction.workspace(), &*self.run.source);
        let followed = &source.tables[place];
        let own = followed.origin.columns.iter().find(|column| column.name == news.column);
        let told = own.and_then(|column| news.told.as_fill(column.held_as));
        let as_told = told.clone().filter(|_| source.options.fills_as_told && news.reason == HoldReason::New);
        let keeps_values = news.answer == Some(Fill::Column(news.column.clone()));
        let committed = workspace.snapshot().await?.catalog().clone();
        let (mut added, mut is_held) = (Vec::new(), false);
        for id in followed.copy.into_iter().chain([followed.mirror]) {
            let table = table_in(workspace, id).await?;
            let column = own_column(&table.name, &table.schema, &news.column)?;
            let is_added = committed.tables.get(&id).is_some_and(|it| it.schema.column(column.id).is_none());
            let mut gap = ColumnGap {
                column: column.id,
                shard: source.shard().map(str::to_owned),
                number: news.number,
                marks: Some(news.marks.clone()),
                reason: news.reason,
                told: told.clone(),
                told_text: told.as_ref().map(|_| news.told.shown()),
                state: GapState::Empty,
            };
            let has_rows = has_lacking_rows(workspace, &table, &gap).boxed().await?;
            let foreseen = table.schema.gap(column.id, source.shard()).filter(|it| it.marks.is_none());
            gap.state = match (foreseen.filter(|it| it.answer().is_some()), news.answer.clone().or(as_told.clone())) {
                (Some(foreseen), _) if news.answer.is_none() => foreseen.state.clone(),
                (_, Some(fill)) if !has_rows || keeps_values || (is_added && is_backfill(&fill, column)) => {
                    GapState::Filled(fill)
                }
                (_, Some(fill)) => GapState::Filling(fill),
                (_, None) if has_rows => GapState::Held,
                (_, None) => GapState::Empty,
            };
            let mut gaps = if is_added { gaps_of_other_shards(&committed, source, id, &gap) } else { Vec::new() };
            if news.answer.is_some() {
                gaps.extend(answered_too(&table, &gap, keeps_values));
            }
            gaps.push(gap);
            is_held |= gaps.iter().any(ColumnGap::is_holding);
            added.extend(is_added.then(|| (table.clone(), column.id)));
            push(workspace, &table, gaps.into_iter().map(MarksChange::Put).collect()).await?;
        }
        for (table, column) in added.into_iter().filter(|_| is_held) {
            push(workspace, &table, vec![MarksChange::SetShown(column, false)]).await?;
        }
        self.put_back(transaction);
        Ok(())
    }

    /// A mark that no row has yet is in the column's gaps from `first_gap` on. Their answers stand for it, and so do their reasons.
    pub async fn note_lacking(
        &mut self,
        place: usize,
        column: &str,
        mark: u32,
        reason: HoldReason,
        first_gap: u32,
    ) -> Result<()> {
        let source = self.run.source.clone();
        let itself = Fill::Column(column.to_owned());
        let changes_to = |table: &Table| {
            let column = own_column(&table.name, &table.schema, column)?.id;
            let is_meant = |gap: &&ColumnGap| gap.number >= first_gap || gap.marks.is_none();
            let mut gaps = Vec::from_iter(table.schema.gaps_of(column, source.shard()).filter(is_meant).cloned());
            // A later answer that replaces the values leaves an earlier gap nothing to ask.
            let covers = |gap: &ColumnGap| {
                gap.number == first_gap || gap.marks.is_none() || gap.answer().is_some_and(|fill| *fill != itself)
            };
            if !gaps.iter().any(covers) {
                gaps.push(ColumnGap {
                    column,
                    shard: source.shard().map(str::to_owned),
                    number: first_gap,
                    marks: Some(BTreeSet::new()),
                    reason,
                    told: None,
                    told_text: None,
                    state: GapState::Empty,
                });
            }
            gaps.retain_mut(|gap| gap.marks.as_mut().is_some_and(|marks| marks.insert(mark)));
            Ok::<_, Error>(Vec::from_iter(gaps.into_iter().map(MarksChange::Put)))
        };
        let followed = &source.tables[place];
        for id in followed.copy.into_iter().chain([followed.mirror]) {
            if changes_to(&*table_in(self.workspace().await?, id).await?)?.is_empty() {
                continue;
            }
            let mut transaction = self.take_settled().await?;
            transaction.workspace().fresh_catalog().await?;
            let table = table_in(transaction.workspace(), id).await?;
            push(transaction.workspace(), &table, changes_to(&table)?).await?;
            self.put_back(transaction);
        }
        Ok(())
    }

    /// Holds again the columns that a row with this mark is about to lack.
    pub(super) async fn hold_again(&mut self, place: usize, mark: u32) -> Result<()> {
        let mut transaction = self.take_settled().await?;
        transaction.workspace().fresh_catalog().await?;
        let table = table_in(transaction.workspace(), self.run.source.tables[place].target()).await?;
        let empty = own_gaps(&self.run.source, &table).filter(|it| it.state == GapState::Empty && it.lacks(mark));
        let changes = empty.map(|gap| MarksChange::Advance(gap.clone(), GapState::Held)).collect();
        push(transaction.workspace(), &table, changes).await?;
        self.put_back(transaction);
        Ok(())
    }
}
