//! `INSERT … ON CONFLICT`, in the cheapest way that is right.
//!
//! | the statement                  | becomes                  | reads                                   |
//! |--------------------------------|--------------------------|-----------------------------------------|
//! | every `c = EXCLUDED.c`         | upserts                  | nothing                                 |
//! | some `c = EXCLUDED.c`          | merges, done by apply    | hints, which a racing write cannot spoil |
//! | `DO NOTHING`, or anything else | upserts of the final rows | the present rows, under a guard         |

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{BinaryOperator, ConflictTarget, Expr, Insert, OnConflictAction, OnInsert};
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::change::{Action, BatchBuilder, Change};
use silt_core::error::SqlState;
use silt_core::{ColumnDefault, ColumnId, Error, Result, Schema, Value};

use super::buffer::KeySet;
use super::literal::Bindings;
use super::rewrite::{Request, Rewrite};
use super::run::{self, Basis, Keys, Repair, Run};
use super::{Transaction, overlay, rows, syntax};

/// The relation that `EXCLUDED` stands for.
const PROPOSED: &str = "proposed rows";

pub(super) enum OnConflict<'a> {
    Replace,
    Merge { named: Vec<u8> },
    Nothing,
    Update(Box<Request<'a>>),
}

impl<'a> OnConflict<'a> {
    pub fn read(table: &Arc<Table>, insert: &'a Insert) -> Result<Self> {
        let clause = match &insert.on {
            None => return Ok(Self::Replace),
            Some(OnInsert::OnConflict(clause)) => clause,
            Some(_) => return Err(syntax::unsupported("ON DUPLICATE KEY")),
        };
        clause.conflict_target.as_ref().map_or(Ok(()), |target| check_target(table, target))?;
        let OnConflictAction::DoUpdate(update) = &clause.action else { return Ok(Self::Nothing) };
        let schema = &table.schema;
        let is_key = |index: usize| schema.key.contains(&schema.columns[index].id);
        let is_copy = |&(index, expr): &(usize, &Expr)| match expr {
            Expr::CompoundIdentifier(path) => {
                path.iter().map(syntax::name).eq(["excluded", &schema.columns[index].name])
            }
            _ => false,
        };
        let mut assignments = syntax::assignments(table, &update.assignments)?;
        assignments.retain(|pair| !(is_key(pair.0) && is_copy(pair)));
        syntax::refuse(assignments.iter().any(|&(index, _)| is_key(index)), "changing the key in ON CONFLICT")?;

        if update.selection.is_none() && assignments.iter().all(is_copy) {
            // The change is ordered by the version that it carries, so the row must show that version too.
            let is_named = |index: usize| {
                is_key(index)
                    || schema.version_column == Some(schema.columns[index].id)
                    || assignments.iter().any(|&(assigned, _)| assigned == index)
            };
            let is_whole = (0..schema.columns.len()).all(is_named);
            return Ok(if is_whole {
                Self::Replace
            } else {
                Self::Merge { named: run::named_bits(schema, |at, _| is_named(at)) }
            });
        }

        let alias = insert.table_alias.as_ref().map_or_else(|| table.name.clone(), |alias| syntax::name(&alias.alias));
        let both = |left, op, right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
        let key = schema.key.iter().filter_map(|&id| schema.column(id));
        let same_key = key
            .map(|column| both(syntax::field(&alias, column), BinaryOperator::Eq, syntax::field("excluded", column)));
        let conditions = same_key.chain(update.selection.clone().map(|filter| Expr::Nested(Box::new(filter))));
        let filter = conditions.reduce(|left, right| both(left, BinaryOperator::And, right));
        let (table, others) = (table.clone(), vec![syntax::from(PROPOSED, "excluded")?]);
        Ok(Self::Update(Box::new(Request {
            table,
            alias,
            with: None,
            assignments: Some(assignments),
            others,
            filter,
            is_given_rows: true,
        })))
    }

    /// The `NOT NULL` columns that the rows lack and do not need, so long as their keys exist. PostgreSQL would refuse
    /// them, but then a feed could not send a partial update without knowing the whole row.
    pub fn may_leave_out(&self, schema: &Schema, given: &[usize]) -> Vec<usize> {
        let is_kept = |index: usize| match self {
            Self::Replace | Self::Nothing => false,
            Self::Merge { named } => !run::is_named(named, index),
            Self::Update(_) => {
                let id = schema.columns[index].id;
                !schema.key.contains(&id) && schema.version_column != Some(id)
            }
        };
        let lacks = |index: &usize| {
            let column = &schema.columns[*index];
            !column.nullable && column.default == ColumnDefault::Constant(Value::Null) && !given.contains(index)
        };
        (0..schema.columns.len()).filter(|&index| is_kept(index)).filter(lacks).collect()
    }
}

fn check_target(table: &Table, target: &ConflictTarget) -> Result<()> {
    let is_key = match target {
        ConflictTarget::OnConstraint(name) => syntax::parts(name) == [format!("{}_pkey", table.name)],
        ConflictTarget::Columns(names) => {
            let indexes = syntax::columns(table, names.iter().map(syntax::name))?;
            indexes.iter().map(|&index| &table.schema.columns[index].id).sorted().eq(table.schema.key.iter().sorted())
        }
    };
    let message = || format!("ON CONFLICT must name the primary key of {}", table.name);
    is_key.then_some(()).ok_or_else(|| Error::invalid(SqlState::INVALID_COLUMN_REFERENCE, message()))
}

/// Enough to decide any of a statement's keys again.
pub(super) struct Resolution {
    proposed: Run,
    /// Absent for `DO NOTHING`.
    update: Option<Rewrite>,
    missing: Option<ColumnId>,
}

impl Transaction {
    /// `missing` is a column for lack of which the proposed rows cannot be inserted.
    pub(super) async fn apply_on_conflict(
        &mut self,
        on_conflict: OnConflict<'_>,
        proposed: Run,
        missing: Option<ColumnId>,
        bindings: &Bindings,
    ) -> Result<Run> {
        let end = self.steps.len();
        let update = match on_conflict {
            OnConflict::Replace => return Ok(proposed),
            OnConflict::Merge { named } => return self.hint(&proposed, &named, missing, end).await,
            OnConflict::Nothing => None,
            OnConflict::Update(request) => Some(self.prepare(&request, bindings).await?),
        };
        self.resolve(&Arc::new(Resolution { proposed, update, missing }), &Keys::All, end).await
    }

    /// A run's changes as merges with fresh hints, to follow the first `steps`. `named` is for those that are upserts.
    pub(super) async fn hint(
        &mut self,
        from: &Run,
        named: &[u8],
        missing: Option<ColumnId>,
        steps: usize,
    ) -> Result<Run> {
        let (table, snapshot) = (&from.table, self.snapshot().await?);
        let mut run = Run::new(table, Some(Basis::new(&snapshot, Repair::Hint { missing })));
        let mut row_number = 0;
        for piece in &from.pieces {
            let batch = from.load(piece, &Keys::All, &self.shared.host.cores).await?;
            // A hint is the stored row even if this transaction has written the key, since a version may void that write.
            let keys = run::keys_of(&batch)?;
            let hints = self.rows_after(0, table, &snapshot, &keys).await?;
            let present = match missing {
                Some(_) if steps > 0 => &self.rows_after(steps, table, &snapshot, &keys).await?,
                _ => &hints,
            };
            let mut merges = BatchBuilder::default();
            for ((change, hint), present) in batch.iter().zip(&hints).zip(present) {
                let (_, change) = change?;
                let (row, named) = match change.action {
                    Action::Merge { row, named, .. } => (row, named),
                    Action::Upsert { row } => (row, named),
                    Action::Delete => return Err(Error::internal("a delete among partial updates")),
                };
                row_number += 1;
                if let (None, Some(missing)) = (present, missing) {
                    return Err(cannot_insert(table, missing, row_number));
                }
                merges.push(Change { action: Action::Merge { row, named, hint: hint.as_deref() }, ..change });
                // Hints can be far longer than the rows that were proposed.
                if merges.size_bytes() >= self.shared.settings.batch_bytes {
                    self.keep(&mut run, std::mem::take(&mut merges).finish(table.id, table.schema.version)).await?;
                }
            }
            self.keep(&mut run, merges.finish(table.id, table.schema.version)).await?;
        }
        Ok(run)
    }

    /// What comes of the proposed rows that have these keys, after the first `steps`.
    pub(super) async fn resolve(&mut self, resolution: &Arc<Resolution>, keys: &Keys, steps: usize) -> Result<Run> {
        let Resolution { proposed, update, missing } = &**resolution;
        let (table, snapshot) = (&proposed.table, self.snapshot().await?);
        let repair = if self.is_lone { Repair::Resolve(resolution.clone()) } else { Repair::Verify };
        let mut run = Run::new(table, Some(Basis::new(&snapshot, repair)));
        let (mut seen, mut row_number) = (KeySet::new(&self.shared.pools), 0);
        for piece in &proposed.pieces {
            let batch = proposed.load(piece, keys, &self.shared.host.cores).await?;
            let present = self.entries_after(steps, table, &snapshot, &run::keys_of(&batch)?).await?;
            let (mut inserts, mut old_rows, mut new_rows) = (BatchBuilder::default(), Vec::new(), Vec::new());
            for (change, present) in batch.iter().zip(present) {
                let (_, change) = change?;
                row_number += 1;
                if present.row.is_none() && present.outranks(&change) {
                    continue;
                }
                match (seen.insert(change.key)?, present.row, change.action) {
                    (false, ..) if update.is_some() => {
                        let error =
                            Error::invalid(SqlState::CARDINALITY_VIOLATION, "ON CONFLICT cannot update a key twice");
                        return Err(rows::locate(&table.name, None, row_number, error));
                    }
                    (true, None, _) => match missing {
                        Some(missing) => return Err(cannot_insert(table, *missing, row_number)),
                        None => inserts.push(change),
                    },
                    (true, Some(old), Action::Upsert { row }) => {
                        old_rows.push(old);
                        new_rows.push(batch.changes.slice_ref(row));
                    }
                    _ => {}
                }
            }
            self.keep(&mut run, inserts.finish(table.id, table.schema.version)).await?;
            if let Some(update) = update {
                let proposed = (PROPOSED.to_owned(), overlay::table_of(&table.schema, &new_rows)?);
                self.rewrite_rows(update, &old_rows, Some(proposed), &mut run).await?;
            }
        }
        Ok(run)
    }
}

/// An empty stand-in for `EXCLUDED`, to plan against.
pub(super) fn no_proposed_rows(table: &Table) -> Result<overlay::Substitute> {
    Ok((PROPOSED.to_owned(), overlay::table_of(&table.schema, &[])?))
}

fn cannot_insert(table: &Table, missing: ColumnId, row: u64) -> Error {
    let error = Error::invalid(SqlState::NOT_NULL_VIOLATION, "the key is new, so it may not be left out");
    rows::locate(&table.name, table.schema.column(missing).map(|column| column.name.as_str()), row, error)
}
