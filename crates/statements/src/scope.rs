//! What a query inside a write transaction reads.

use datafusion::sql::sqlparser::ast::Statement;
use silt_core::access::Privileges;
use silt_core::catalog::{Relation, Table};
use silt_core::error::SqlState;
use silt_core::{Error, RelationName, Result};
use silt_query::{QueryScope, QuerySettings};
use silt_scan::leaf::SiltTable;
use silt_txn::Transaction;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

/// What a query must read to see a new snapshot with this transaction's writes on top.
pub async fn scope(transaction: &mut Transaction, query: &Statement, settings: &QuerySettings) -> Result<QueryScope> {
    let workspace = transaction.workspace();
    workspace.begin_query(settings);
    let catalog = workspace.fresh_catalog().await?;
    for table in workspace.tables_behind(query, &catalog) {
        // Deleted keys' versions can only be read as they now are, and not as of a snapshot.
        let is_unsure = table.schema.version_column.is_some() && workspace.overlay().has_written(table.id);
        syntax::refuse(
            is_unsure,
            format_args!("reading {}, which has a version_column, after writing it", table.name),
        )?;
    }
    workspace.scope_of(query).await
}

/// Whether a query with this scope would be shown a change to a table that is not temporary.
pub fn shows_lasting_changes(transaction: &mut Transaction, query: &Statement, scope: &QueryScope) -> bool {
    scope.substitutes.iter().any(|(name, _)| !name.is_temporary())
        || reads_taken_name(transaction.workspace(), query, scope)
}

/// Whether the query uses a committed name that the transaction has given to another committed table, or to another view.
fn reads_taken_name(workspace: &Workspace, query: &Statement, scope: &QueryScope) -> bool {
    let committed = scope.snapshot.catalog();
    workspace.relations_behind(query, &scope.catalog).into_iter().any(|(name, own)| {
        match (own, committed.names.get(&name).filter(|_| !name.is_temporary())) {
            (_, None) => false,
            (Relation::Table(id), Some(stored)) => stored != own && committed.tables.contains_key(id),
            (Relation::View(own), Some(Relation::View(stored))) => {
                own.query != stored.query || own.bound_names != stored.bound_names
            }
            (Relation::View(_), Some(Relation::Table(_))) => true,
        }
    })
}

/// The [scope] in a transaction whose number has been committed, so that its writes will be dropped. The query sees
/// them only in the tables that nobody else could read: temporary ones, and those that the transaction has made and that replace
/// no committed table whose columns have the same names.
pub async fn scope_of_resend(
    transaction: &mut Transaction,
    query: &Statement,
    settings: &QuerySettings,
) -> Result<QueryScope> {
    let mut scope = self::scope(transaction, query, settings).await?;
    let workspace = &*transaction.workspace();
    let committed = scope.snapshot.catalog();
    let replaced_by = |own: &Table| {
        // The owner of a schema may replace a table that it may not read.
        let may_read = committed.access.check_named(workspace.role(), &own.name, Privileges::SELECT).is_ok();
        let namesake = committed.table_named(own.name.clone());
        // Its rows would be read without its policies, since the transaction's own table has none.
        let namesake = namesake.filter(|it| !committed.is_bound(workspace.role(), it));
        namesake.filter(|it| may_read && !own.name.is_temporary() && have_same_column_names(it, own))
    };
    // A view follows its table through a renaming and a name does not, so only the committed catalog has both right.
    if reads_taken_name(workspace, query, &scope) {
        let is_committed = |(name, own): &(RelationName, &Relation)| match own {
            Relation::Table(id) if !committed.tables.contains_key(id) => {
                replaced_by(&scope.catalog.tables[id]).is_some()
            }
            _ => !name.is_temporary() && committed.names.contains_key(name),
        };
        if let Some((name, _)) = workspace.relations_behind(query, &scope.catalog).iter().find(|it| !is_committed(it)) {
            let message = format!("{name} cannot be read beside a table or a view whose name has changed hands");
            return Err(Error::invalid(SqlState::UNDEFINED_TABLE, message));
        }
        return Ok(QueryScope { is_fresh: scope.is_fresh, ..QueryScope::at(scope.snapshot) });
    }
    for (name, rows) in scope.substitutes.iter_mut().filter(|(name, _)| !name.is_temporary()) {
        let Some(own) = scope.catalog.table_named(name.clone()) else { continue };
        if let Some(table) = committed.tables.get(&own.id).or_else(|| replaced_by(own)) {
            *rows = SiltTable::provider(workspace.resources().engine.reader(), &scope.snapshot, table.id)?;
        }
    }
    Ok(scope)
}

fn have_same_column_names(one: &Table, other: &Table) -> bool {
    let [one, other] = [one, other].map(|table| table.schema.visible_columns().iter().map(|it| &it.name));
    one.eq(other)
}
