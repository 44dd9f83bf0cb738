//! `RETURNING`: a query of the rows that a statement has just written, or is about to delete.
//!
//! It runs before the commit, so that one which fails writes nothing. The rows must then stay as they were told. So a
//! lone statement starts over where it would have redone some keys, and any other fails if they have changed.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast::{
    self, FromTable, SelectItem, Statement, TableFactor, TableObject, TableWithJoins, UpdateTableFromKind,
};
use futures::TryStreamExt;
use silt_core::catalog::{Catalog, Table};
use silt_core::change::Action;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::Reservation;
use silt_query::{QueryScope, ResultColumn};

use crate::buffer;
use crate::overlay::RowsByKey;
use crate::overlay::{self, Substitute};
use crate::table_write::{ConflictRepair, KeySelection, ReadBasis};
use crate::values::literal::Bindings;
use crate::values::syntax;
use crate::workspace::Workspace;
use crate::write_set::WriteStep;

const WRITTEN: &str = "written rows";
/// As many as a table can have.
const MAX_COLUMNS: usize = 1600;

pub(super) struct Returning {
    pub query: ast::Query,
    pub table: Arc<Table>,
    deletes: bool,
}

pub struct Returned {
    pub columns: Vec<ResultColumn>,
    batches: VecDeque<RecordBatch>,
    memory: Reservation,
}

impl Returned {
    /// Rows that have been computed some other way.
    pub(super) fn new(workspace: &Workspace, columns: Vec<ResultColumn>, batch: RecordBatch) -> Result<Self> {
        let memory = workspace.resources().budgets.working_memory();
        buffer::reserve(&memory, batch.get_array_memory_size() as u64)?;
        Ok(Self { columns, batches: [batch].into(), memory })
    }

    pub fn batches(&self) -> impl Iterator<Item = &RecordBatch> {
        self.batches.iter()
    }

    /// Leaves only the columns.
    pub fn drop_rows(&mut self) {
        self.batches.clear();
    }

    pub fn next_batch(&mut self) -> Option<RecordBatch> {
        self.batches.pop_front()
    }
}

impl Returning {
    pub fn is_in(statement: &Statement) -> bool {
        items_of(statement).is_some()
    }

    pub fn read(
        catalog: &Catalog,
        statement: &Statement,
        with: Option<&ast::With>,
        bindings: &Bindings,
    ) -> Result<Option<Self>> {
        let Some(items) = items_of(statement) else { return Ok(None) };
        let (name, alias) = target_of(statement).ok_or_else(|| syntax::unsupported("RETURNING from this target"))?;
        if !other_tables(statement).is_empty() && items.iter().any(|item| matches!(item, SelectItem::Wildcard(_))) {
            let refusal = syntax::unsupported("returning the columns of FROM or USING");
            return Err(refusal.with_hint("Put the target's name before the *."));
        }
        for item in items {
            if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
                syntax::require_one_row(expr, "RETURNING")?;
            }
        }
        let table = bindings.table(catalog, name)?;
        let alias = alias.map_or_else(|| table.name.name().to_owned(), syntax::name);
        let mut query = syntax::select(Vec::new(), vec![syntax::from(syntax::private_name(WRITTEN), &alias)], None);
        syntax::select_of(&mut query).projection = items.clone();
        query.with = with.cloned();
        Ok(Some(Self { query, table, deletes: matches!(statement, Statement::Delete(_)) }))
    }

    /// Its query reads only the target, and so would take a name that `FROM` or `USING` has too. A copy that reads those as well
    /// shows that. Any other fault of the copy is left for the statement's own queries to report.
    pub async fn refuse_ambiguous(
        &self,
        workspace: &mut Workspace,
        statement: &Statement,
        bindings: &Bindings,
    ) -> Result<()> {
        let others = other_tables(statement);
        if others.is_empty() {
            return Ok(());
        }
        let mut query = self.query.clone();
        syntax::select_of(&mut query).from.extend_from_slice(others);
        let mut scope = workspace.scope_without_noting(&query, &KeySelection::Only([].into())).await?;
        scope.substitutes.push(self.substitute(&[])?);
        match workspace.resources().engine.describe(bindings.query(query, &scope)).await {
            Err(error) if error.sql_state() == SqlState::AMBIGUOUS_COLUMN => Err(error),
            _ => Ok(()),
        }
    }

    pub fn substitute(&self, rows: &[Bytes]) -> Result<Substitute> {
        let schema = &self.table.schema;
        Ok((syntax::private_name(WRITTEN), overlay::table_of(schema.visible_columns(), schema, rows)?))
    }
}

fn items_of(statement: &Statement) -> Option<&Vec<SelectItem>> {
    match statement {
        Statement::Insert(insert) => insert.returning.as_ref(),
        Statement::Update(update) => update.returning.as_ref(),
        Statement::Delete(delete) => delete.returning.as_ref(),
        _ => None,
    }
}

fn other_tables(statement: &Statement) -> &[TableWithJoins] {
    match statement {
        Statement::Update(ast::Update {
            from: Some(UpdateTableFromKind::AfterSet(tables) | UpdateTableFromKind::BeforeSet(tables)),
            ..
        })
        | Statement::Delete(ast::Delete { using: Some(tables), .. }) => tables,
        _ => &[],
    }
}

fn target_of(statement: &Statement) -> Option<(&ast::ObjectName, Option<&ast::Ident>)> {
    let target = match statement {
        Statement::Insert(ast::Insert { table: TableObject::TableName(name), table_alias, .. }) => {
            return Some((name, table_alias.as_ref().map(|alias| &alias.alias)));
        }
        Statement::Update(update) => &update.table,
        Statement::Delete(ast::Delete { from: FromTable::WithFromKeyword(from), .. }) => from.first()?,
        _ => return None,
    };
    let TableFactor::Table { name, alias, .. } = &target.relation else { return None };
    Some((name, alias.as_ref().map(|alias| &alias.name)))
}

/// For the statement whose steps begin at `first`. Its subqueries read `scope`, which is from before those.
pub(super) async fn returned(
    workspace: &mut Workspace,
    returning: &Returning,
    first: usize,
    scope: &QueryScope,
    bindings: &Bindings,
) -> Result<Returned> {
    let (mut writes, repair) =
        (Vec::new(), if workspace.is_lone() { ConflictRepair::StartOver } else { ConflictRepair::Verify });
    for step in &mut workspace.writes_mut().steps_mut()[first..] {
        let WriteStep::Write(write) = step else { return Err(Error::internal("DDL returns no rows")) };
        // Whatever others write, an insert of generated keys either fails or keeps its rows.
        let may_change = |basis: &&mut ReadBasis| !matches!(basis.repair, ConflictRepair::RequireAbsent(_));
        write.basis.iter_mut().filter(may_change).for_each(|basis| basis.repair = repair.clone());
        if write.table.schema.version_column.is_some() {
            write.basis.get_or_insert_with(|| ReadBasis::new(&scope.snapshot, ConflictRepair::VerifyVersions));
        }
        writes.push(write.clone());
    }
    let memory = workspace.resources().budgets.working_memory();
    let mut returned = Returned { columns: Vec::new(), batches: VecDeque::new(), memory };
    let steps = if returning.deletes { first } else { workspace.writes().len() };
    let schema = &returning.table.schema;
    for write in &writes {
        let has_same_schema = write.table.schema.version == schema.version;
        for buffered in &write.batches {
            let batch = write.load(buffered, &KeySelection::All, &workspace.resources().host.cores).await?;
            let mut changes = batch.iter().map(|change| Ok(change?.1)).collect::<Result<Vec<_>>>()?;
            // An `UPDATE` deletes the keys that its rows move from.
            changes.retain(|change| returning.deletes || !matches!(change.action, Action::Delete));
            let keys = Vec::from_iter(changes.iter().map(|change| batch.changes.slice_ref(change.key)));
            let mut stored = RowsByKey::new(steps, &returning.table, &scope.snapshot, &keys).with_versions();
            let mut changes = changes.iter();
            while let Some(entries) = stored.next_piece(workspace.overlay()).await? {
                // A change that a higher version overrules writes nothing, and so returns nothing.
                let written = entries.into_iter().zip(&mut changes).filter(|(entry, change)| !entry.outranks(change));
                let rows = written.filter_map(|(entry, change)| {
                    // A later change may have the same key, and each returns the row that it wrote.
                    entry.row.map(|last| match change.action {
                        Action::Upsert { row } if has_same_schema => Ok(batch.changes.slice_ref(row)),
                        Action::Merge { row, named, .. } if has_same_schema => {
                            overlay::merged(schema, &last, row, named)
                        }
                        _ => Ok(last),
                    })
                });
                let rows = rows.collect::<Result<Vec<_>>>()?;
                add_returned(workspace, &mut returned, returning, &rows, scope, bindings).await?;
            }
        }
    }
    if returned.columns.is_empty() {
        add_returned(workspace, &mut returned, returning, &[], scope, bindings).await?;
    }
    Ok(returned)
}

async fn add_returned(
    workspace: &Workspace,
    returned: &mut Returned,
    returning: &Returning,
    rows: &[Bytes],
    scope: &QueryScope,
    bindings: &Bindings,
) -> Result<()> {
    let mut scope = scope.clone();
    scope.substitutes.push(returning.substitute(rows)?);
    let mut result = workspace.resources().engine.run(bindings.query(returning.query.clone(), &scope)).await?;
    returned.columns = result.columns().to_vec();
    syntax::refuse(returned.columns.len() > MAX_COLUMNS, "so many columns in RETURNING")?;
    let mut count = 0;
    while let Some(batch) = result.try_next().await? {
        buffer::reserve(&returned.memory, batch.get_array_memory_size() as u64)?;
        count += batch.num_rows();
        returned.batches.push_back(batch);
    }
    syntax::refuse(count != rows.len(), "an aggregate or a set of rows in RETURNING")
}
