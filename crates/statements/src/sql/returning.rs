//! `RETURNING`: a query of the rows that a statement has just written, or is about to delete.
//!
//! It runs before the commit, so that one which fails writes nothing. The rows must then stay as they were told. So a
//! lone statement starts over where it would have redone some keys, and any other fails if they have changed.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, Expr, FromTable, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem,
    SelectItemQualifiedWildcardKind, Statement, TableFactor, TableObject, TableWithJoins, UpdateTableFromKind,
};
use futures::TryStreamExt;
use silt_core::catalog::{Catalog, Table};
use silt_core::change::Action;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::Reservation;
use silt_query::{QueryScope, ResultColumn};
use silt_sql::walk::{walk_expressions, walk_relations};
use silt_txn::buffer;
use silt_txn::overlay::RowsByKey;
use silt_txn::overlay::{self, Substitute};
use silt_txn::table_write::{ConflictRepair, KeySelection, ReadBasis};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;
use silt_txn::write_set::WriteStep;

const WRITTEN: &str = "written rows";
const OTHER_COLUMNS: &str = "returning the columns of FROM or USING";
/// As many as a table can have.
const MAX_COLUMNS: usize = 1600;

pub(super) struct Returning {
    pub query: ast::Query,
    pub table: Arc<Table>,
    alias: String,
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
            let refusal = syntax::unsupported(OTHER_COLUMNS);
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
        Ok(Some(Self { query, table, alias, deletes: matches!(statement, Statement::Delete(_)) }))
    }

    /// Its query reads only the target, and so would take a name that `FROM` or `USING` has too, or has instead. Copies that read
    /// those show that. Any other fault of a copy is left for the statement's own queries to report.
    pub async fn refuse_other_columns(
        &self,
        workspace: &mut Workspace,
        statement: &Statement,
        bindings: &Bindings,
    ) -> Result<()> {
        let (others, Some(items)) = (other_tables(statement), items_of(statement)) else { return Ok(()) };
        if others.is_empty() {
            return Ok(());
        }
        let mut query = self.query.clone();
        syntax::select_of(&mut query).from.extend_from_slice(others);
        let mut scope = workspace.scope_without_noting(&query, &KeySelection::Only([].into())).await?;
        scope.substitutes.push(self.substitute(&[])?);
        let engine = &workspace.resources().engine;
        if let Err(error) = engine.describe(bindings.query(query.clone(), &scope)).await
            && error.sql_state() == SqlState::AMBIGUOUS_COLUMN
        {
            return Err(error);
        }
        let (paths, alias) = (paths_in(items), &self.alias);
        // The target has no schema in the query, so it would be taken for a table of the same name in another.
        let is_namesake = |name: &ast::ObjectName| match syntax::parts(name).last() {
            Some(last) if last == alias => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        let is_elsewhere = |path: &Vec<String>| matches!(&path[..], [.., schema, table, _] if table == alias && schema != self.table.name.schema());
        let has_namesake = others.iter().any(|from| walk_relations(from, is_namesake).is_break());
        syntax::refuse(has_namesake && paths.iter().any(is_elsewhere), OTHER_COLUMNS)?;
        let is_contested =
            target_of(statement).is_some_and(|(_, alias)| alias.is_none()) && has_table_named(others, alias);
        if is_contested && paths.iter().any(|path| matches!(&path[..], [table, _] if table == alias)) {
            return Err(Error::invalid(SqlState::AMBIGUOUS_TABLE, format!("table reference \"{alias}\" is ambiguous")));
        }
        // A bare name means the target's whole row only if no column has it.
        if paths.iter().any(|path| matches!(&path[..], [name] if name == alias)) {
            let select = syntax::select_of(&mut query);
            (select.projection, select.from) = (vec![SelectItem::Wildcard(Default::default())], others.to_vec());
            if let Ok(description) = engine.describe(bindings.query(query, &scope)).await {
                syntax::refuse(description.columns.iter().any(|column| column.name == *alias), OTHER_COLUMNS)?;
            }
        }
        Ok(())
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

/// The parts of each name in these items. That of a wildcard ends in `*`.
fn paths_in(items: &[SelectItem]) -> Vec<Vec<String>> {
    let of_wildcard = |table: &ast::ObjectName| [syntax::parts(table), vec!["*".to_owned()]].concat();
    let mut paths = Vec::new();
    // The parser reads `t.a[1]` as the field `a` of `t`, and the walk then comes to each of those words alone.
    let mut words_to_skip = 0;
    for item in items {
        if let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) = item {
            paths.push(of_wildcard(table));
        }
        let _ = walk_expressions(item, |expr| {
            match expr {
                Expr::Identifier(_) if words_to_skip > 0 => words_to_skip -= 1,
                Expr::Identifier(name) => paths.push(vec![syntax::name(name)]),
                Expr::CompoundIdentifier(path) => paths.push(path.iter().map(syntax::name).collect()),
                Expr::QualifiedWildcard(table, _) => paths.push(of_wildcard(table)),
                Expr::CompoundFieldAccess { root, access_chain } if let Expr::Identifier(first) = &**root => {
                    let fields = access_chain.iter().map_while(|access| match access {
                        AccessExpr::Dot(Expr::Identifier(field)) => Some(field),
                        _ => None,
                    });
                    let path = Vec::from_iter(std::iter::once(first).chain(fields).map(syntax::name));
                    words_to_skip = path.len();
                    paths.push(path);
                }
                Expr::Function(ast::Function { args: FunctionArguments::List(list), .. }) => {
                    paths.extend(list.args.iter().filter_map(|argument| match argument {
                        FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) => Some(of_wildcard(table)),
                        _ => None,
                    }));
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
    }
    paths
}

/// Whether one of these tables has this name, and no alias.
fn has_table_named(tables: &[TableWithJoins], wanted: &String) -> bool {
    let mut factors =
        tables.iter().flat_map(|from| from.joins.iter().map(|join| &join.relation).chain([&from.relation]));
    factors.any(
        |it| matches!(it, TableFactor::Table { name, alias: None, .. } if syntax::parts(name).last() == Some(wanted)),
    )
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

pub(super) fn target_of(statement: &Statement) -> Option<(&ast::ObjectName, Option<&ast::Ident>)> {
    let target = match statement {
        Statement::Insert(ast::Insert { table: TableObject::TableName(name), table_alias, .. }) => {
            return Some((name, table_alias.as_ref().map(|alias| &alias.alias)));
        }
        Statement::Merge(merge) => &merge.table,
        Statement::Update(update) => &update.table.relation,
        Statement::Delete(ast::Delete { from: FromTable::WithFromKeyword(from), .. }) => &from.first()?.relation,
        _ => return None,
    };
    let TableFactor::Table { name, alias, .. } = target else { return None };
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
    let (mut writes, repair) = (Vec::new(), workspace.repair_as_whole());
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
    // A kept subquery is computed whole, so small batches are gathered, and a statement that needs only one query keeps none.
    let (sharing, mut bindings) = (bindings.rerun_as("RETURNING"), bindings);
    let (mut gathered, mut gathered_bytes) = (Vec::new(), 0);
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
                if gathered_bytes >= workspace.resources().settings.batch_bytes / 2 {
                    bindings = &sharing;
                    add_returned(workspace, &mut returned, returning, &gathered, scope, bindings).await?;
                    gathered.clear();
                    gathered_bytes = 0;
                }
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
                gathered_bytes += rows.iter().map(Bytes::len).sum::<usize>();
                gathered.extend(rows);
            }
        }
    }
    add_returned(workspace, &mut returned, returning, &gathered, scope, bindings).await?;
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
    let query = bindings.query(returning.query.clone(), &scope);
    let mut result = workspace.resources().engine.run(query).await?;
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
