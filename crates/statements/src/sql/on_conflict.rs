//! `INSERT … ON CONFLICT`, in the cheapest way that is right.
//!
//! | the statement                  | becomes                  | reads                                   |
//! |--------------------------------|--------------------------|-----------------------------------------|
//! | every `c = EXCLUDED.c`         | upserts                  | nothing                                 |
//! | some `c = EXCLUDED.c`          | merges, done by apply    | hints, which a racing write cannot spoil |
//! | `DO NOTHING`, or anything else | upserts of the final rows | the present rows, in a read set         |
//!
//! Under `REPEATABLE READ` the first two get a read set as well, so that they overwrite no change that is newer than the snapshot.
//! The read set of the third also has the rows that its `WHERE` skips, which PostgreSQL would lock.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{BinaryOperator, ConflictTarget, Expr, Insert, OnConflictAction, OnInsert, With};
use futures::future::BoxFuture;
use hashbrown::HashSet;
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::change::{Action, BatchBuilder, Change};
use silt_core::error::SqlState;
use silt_core::{ColumnId, ColumnType, Error, KeyHash, Result, Schema};
use silt_scan::reader::ReadSnapshot;
use silt_sql::walk::walk_relations;
use silt_txn::buffer::KeySet;
use silt_txn::overlay::RowsByKey;
use silt_txn::partial_update::{self, cannot_insert, hint};
use silt_txn::table_write::{self, ColumnCoverage, ConflictRepair, KeySelection, ReadBasis, TableWrite};
use silt_txn::values::literal::Bindings;
use silt_txn::values::{rows, syntax};
use silt_txn::workspace::{Redo, Workspace};
use silt_txn::{convert, overlay};

use super::request::UpdateRequest;
use super::update::{PreparedUpdate, prepare, update_rows};

/// The relation that `EXCLUDED` stands for.
const PROPOSED: &str = "proposed rows";

pub(super) enum OnConflict<'a> {
    Replace,
    /// It sets every column that the table has so far.
    SetAll,
    Merge {
        named: Vec<u8>,
    },
    Nothing,
    Update {
        request: Box<UpdateRequest<'a>>,
        has_condition: bool,
    },
}

impl<'a> OnConflict<'a> {
    /// `with` stands before the `INSERT`. One inside it belongs to its source alone. `keeps_zeros` asks for a merge that
    /// leaves the floats of a stored key as they are, since `0` and `-0` are one key.
    pub fn read(table: &Arc<Table>, insert: &'a Insert, with: Option<&'a With>, keeps_zeros: bool) -> Result<Self> {
        let clause = match &insert.on {
            None => return Ok(Self::Replace),
            Some(OnInsert::OnConflict(clause)) => clause,
            Some(_) => return Err(syntax::unsupported("ON DUPLICATE KEY")),
        };
        clause.conflict_target.as_ref().map_or(Ok(()), |target| check_target(table, target))?;
        let OnConflictAction::DoUpdate(update) = &clause.action else { return Ok(Self::Nothing) };
        syntax::require_key(table, "ON CONFLICT DO UPDATE")?;
        let schema = &table.schema;
        let is_key = |index: usize| schema.key.contains(&schema.columns[index].id);
        let is_copy = |&(index, expr): &(usize, &Expr)| match expr {
            Expr::CompoundIdentifier(path) => {
                path.iter().map(syntax::name).eq(["excluded", &schema.columns[index].name])
            }
            _ => false,
        };
        let mut assignments = syntax::assignments(table, &update.assignments)?;
        // The stored key may be spelled in another way: with the other zero, or with another scale.
        let may_differ = |index: usize| match schema.columns[index].ty {
            ColumnType::Real | ColumnType::Double => keeps_zeros,
            ty => ty == ColumnType::AnyNumeric,
        };
        let is_kept = |index: usize| {
            may_differ(index) && is_key(index) && assignments.iter().all(|&(assigned, _)| assigned != index)
        };
        let kept = Vec::from_iter((0..schema.columns.len()).filter(|&index| is_kept(index)));
        let copied_keys = Vec::from_iter(assignments.extract_if(.., |pair| is_key(pair.0) && is_copy(pair)));
        syntax::refuse(assignments.iter().any(|&(index, _)| is_key(index)), "changing the key in ON CONFLICT")?;

        if update.selection.is_none() && assignments.iter().all(is_copy) {
            let named = partial_update::named_columns(schema, |index| {
                assignments.iter().any(|&(assigned, _)| assigned == index)
            });
            let named =
                convert::named_bits(schema, |index, _| convert::is_named(&named, index) && !kept.contains(&index));
            let is_whole = (0..schema.columns.len()).all(|index| convert::is_named(&named, index));
            return Ok(if is_whole { Self::SetAll } else { Self::Merge { named } });
        }

        assignments.extend(copied_keys.into_iter().filter(|&(index, _)| may_differ(index)));
        let alias = insert
            .table_alias
            .as_ref()
            .map_or_else(|| table.name.name().to_owned(), |alias| syntax::name(&alias.alias));
        let both = |left, op, right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
        let key = schema.key.iter().filter_map(|&id| schema.column(id));
        let same_key = key
            .map(|column| both(syntax::field(&alias, column), BinaryOperator::Eq, syntax::field("excluded", column)));
        let conditions = same_key.chain(update.selection.clone().map(|filter| Expr::Nested(Box::new(filter))));
        let filter = conditions.reduce(|left, right| both(left, BinaryOperator::And, right));
        // The update is planned for each batch of rows, and a `WITH` that is only for the source can be very long.
        let mut computed = assignments.iter().map(|&(_, value)| value).chain(&update.selection);
        let with = with.filter(|_| computed.any(|expr| walk_relations(expr, |_| ControlFlow::Break(())).is_break()));
        let (table, others) = (table.clone(), vec![syntax::from(syntax::private_name(PROPOSED), "excluded")]);
        let request = Box::new(UpdateRequest {
            table,
            alias,
            with,
            assignments: Some(assignments),
            others,
            filter,
            is_given_rows: true,
        });
        Ok(Self::Update { request, has_condition: update.selection.is_some() })
    }

    /// The `NOT NULL` columns that the rows lack and do not need, so long as their keys exist. PostgreSQL would refuse
    /// them, but then a feed could not send a partial update without knowing the whole row.
    pub fn may_leave_out(&self, schema: &Schema, given: &[usize]) -> Vec<usize> {
        let is_kept = |index: usize| match self {
            Self::Replace | Self::SetAll | Self::Nothing => false,
            Self::Merge { named } => !convert::is_named(named, index),
            Self::Update { .. } => {
                let id = schema.columns[index].id;
                !schema.key.contains(&id) && schema.version_column != Some(id)
            }
        };
        let lacks = |index: &usize| partial_update::is_required(&schema.columns[*index]) && !given.contains(index);
        (0..schema.columns.len()).filter(|&index| is_kept(index)).filter(lacks).collect()
    }
}

fn check_target(table: &Table, target: &ConflictTarget) -> Result<()> {
    let is_key = match target {
        ConflictTarget::OnConstraint(name) => table.key_name().is_some_and(|key| syntax::parts(name) == [key]),
        ConflictTarget::Columns(names) => {
            let indexes = syntax::columns(table, names.iter().map(syntax::name))?;
            indexes.iter().map(|&index| &table.schema.columns[index].id).sorted().eq(table.schema.key.iter().sorted())
        }
    };
    let message = || format!("ON CONFLICT must name the primary key of {}", table.name);
    (is_key && !table.schema.has_hidden_key())
        .then_some(())
        .ok_or_else(|| Error::invalid(SqlState::INVALID_COLUMN_REFERENCE, message()))
}

/// Enough to decide any of a statement's keys again.
pub(super) struct Resolution {
    proposed: TableWrite,
    /// Absent for `DO NOTHING`.
    update: Option<PreparedUpdate>,
    missing: Option<ColumnId>,
    /// Whether the rows that it leaves as they are join the read set.
    guards_skipped: bool,
}

/// `missing` is a column for lack of which the proposed rows cannot be inserted.
pub(super) async fn apply_on_conflict(
    workspace: &mut Workspace,
    on_conflict: OnConflict<'_>,
    mut proposed: TableWrite,
    missing: Option<ColumnId>,
    has_returning: bool,
    bindings: &Bindings,
) -> Result<TableWrite> {
    let end = workspace.writes().len();
    if !matches!(on_conflict, OnConflict::Replace | OnConflict::SetAll)
        && workspace.has_verified_writes(&proposed.table)
    {
        let is_small = proposed.len() <= workspace.resources().settings.max_read_set_keys;
        let keys = if is_small { KeySelection::Only(proposed.live_hashes().collect()) } else { KeySelection::All };
        workspace.check_writes_stand(&proposed.table, &keys).await?;
    }
    let has_read = !workspace.tables_read().is_empty();
    let repair = workspace.repair_as_whole();
    // A lone statement that has read nothing could as well have begun at its commit.
    let is_guarded = workspace.is_repeatable() && (has_read || !workspace.is_lone());
    let on_conflict = match on_conflict {
        // Such upserts would lose their read set if someone added a column, when they become merges.
        OnConflict::SetAll if is_guarded => {
            OnConflict::Merge { named: convert::named_bits(&proposed.table.schema, |_, _| true) }
        }
        other => other,
    };
    let guards_skipped = match &on_conflict {
        OnConflict::Update { has_condition, .. } => *has_condition,
        // A repair by key moves some of its keys to a later snapshot, and the others must follow. `RETURNING` has no such repair.
        _ => matches!(workspace.repair_by_key(), ConflictRepair::Redo) && !has_returning,
    };
    let update = match on_conflict {
        OnConflict::Replace => {
            if is_guarded && has_read && proposed.basis.is_none() && !proposed.table.schema.has_hidden_key() {
                proposed.basis = Some(ReadBasis::new(&workspace.snapshot().await?, repair));
            }
            return Ok(proposed);
        }
        OnConflict::SetAll => {
            proposed.coverage = ColumnCoverage::NamedColumns;
            return Ok(proposed);
        }
        OnConflict::Merge { named } => {
            let mut merges = hint(workspace, &proposed, &named, missing, end).await?;
            if let Some(basis) = merges.basis.as_mut().filter(|_| is_guarded) {
                basis.repair = repair;
            }
            return Ok(merges);
        }
        OnConflict::Nothing => None,
        OnConflict::Update { request, .. } => Some(prepare(workspace, &request, bindings).await?),
    };
    let resolution = Arc::new(Resolution { proposed, update, missing, guards_skipped });
    if workspace.is_lone() {
        workspace.set_redo(resolution.clone());
    }
    let mut write = resolve(workspace, &resolution, &KeySelection::All, end).await?;
    // A lone statement that writes nothing has happened at its snapshot.
    if workspace.is_lone() && write.batches.is_empty() {
        write.skipped.clear();
    }
    Ok(write)
}

/// What comes of the proposed rows that have these keys, after the first `steps`.
pub(super) async fn resolve(
    workspace: &mut Workspace,
    resolution: &Resolution,
    keys: &KeySelection,
    steps: usize,
) -> Result<TableWrite> {
    let Resolution { proposed, update, missing, guards_skipped } = resolution;
    let table = &proposed.table;
    let snapshot = workspace.snapshot().await?;
    let newer = workspace.newer_snapshot();
    let mut write = TableWrite::new(table, Some(ReadBasis::new(&snapshot, workspace.repair_by_key())));
    let mut seen = KeySet::new(&workspace.resources().budgets);
    let mut row_number = 0;
    for buffered in &proposed.batches {
        let batch = proposed.load(buffered, keys, &workspace.resources().host.cores).await?;
        let keys = table_write::keys_of(&batch)?;
        let mut stored = RowsByKey::new(steps, table, &snapshot, &keys).with_versions();
        let mut changes = batch.iter();
        while let Some(present) = stored.next_piece(workspace.overlay()).await? {
            // A kept subquery is computed whole, so a statement of only one piece does without.
            if proposed.batches.len() > 1 || present.len() < keys.len() {
                update.iter().for_each(PreparedUpdate::keep_subqueries);
            }
            let mut inserts = BatchBuilder::default();
            let mut old_rows = Vec::new();
            let mut new_rows = Vec::new();
            let mut taken_keys = Vec::new();
            let mut taken_versions = Vec::new();
            for (present, change) in present.into_iter().zip(&mut changes) {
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
                        taken_keys.push(batch.changes.slice_ref(change.key));
                        taken_versions.push(present.version);
                    }
                    _ => {}
                }
            }
            // `DO NOTHING` locks no row, so the commit would not notice that one has been deleted.
            if let Some(newer) = newer.as_ref().filter(|_| !taken_keys.is_empty()) {
                let rows = workspace.overlay().presence_after(steps, table, newer, &taken_keys).await?;
                if rows.iter().any(|entry| entry.row.is_none()) {
                    let name = &table.name;
                    return Err(Error::retry(format!("a row of {name} was deleted after the transaction's snapshot")));
                }
            }
            workspace.keep(&mut write, inserts.finish(table.id, table.schema.version)).await?;
            let first_update = write.batches.len();
            if let Some(update) = update {
                let proposed = (
                    syntax::private_name(PROPOSED),
                    overlay::table_of(&table.schema.columns, &table.schema, &new_rows)?,
                );
                update_rows(workspace, update, &old_rows, Some(proposed), &mut write).await?;
            }
            if *guards_skipped {
                let updated =
                    HashSet::<_>::from_iter(write.batches[first_update..].iter().flat_map(|it| it.hashes.iter()));
                let mut skipped = BatchBuilder::default();
                for (key, version) in taken_keys.iter().zip(taken_versions) {
                    if !updated.contains(&KeyHash::of(key)) {
                        skipped.push(Change { key, version, action: Action::Delete });
                    }
                }
                let (host, skipped) =
                    (workspace.resources().host.clone(), skipped.finish(table.id, table.schema.version));
                workspace.writes_mut().keep_skipped(&host, &mut write, skipped).await?;
            }
        }
    }
    Ok(write)
}

/// An empty stand-in for `EXCLUDED`, to plan against.
pub(super) fn no_proposed_rows(table: &Table) -> Result<overlay::Substitute> {
    Ok((syntax::private_name(PROPOSED), overlay::table_of(table.schema.visible_columns(), &table.schema, &[])?))
}

impl Redo for Resolution {
    fn redo<'a>(
        &'a self,
        workspace: &'a mut Workspace,
        step: usize,
        conflicting: &'a TableWrite,
        _: &'a ReadSnapshot,
    ) -> BoxFuture<'a, Result<Option<TableWrite>>> {
        Box::pin(async move {
            if self.update.as_ref().is_some_and(|update| !update.may_run_again()) {
                return Ok(None);
            }
            let keys = KeySelection::Only(conflicting.live_hashes().collect());
            resolve(workspace, self, &keys, step).await.map(Some)
        })
    }
}
