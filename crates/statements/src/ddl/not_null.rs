//! Making a column `NOT NULL`, which depends on the table's rows.
//!
//! The transaction looks for a null, and puts the whole table in its read set. A transaction that was open meanwhile
//! meets the new schema at its own commit, and [has its rows checked](silt_txn::convert::check_nulls) then.

use datafusion::sql::sqlparser::ast::Expr;
use futures::TryStreamExt;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{Error, RelationName, Result};
use silt_log::{Alteration, Ddl};
use silt_txn::table_write::KeySelection;
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

const SEARCHED: &str = "searched";

pub(super) async fn set_not_null(
    workspace: &mut Workspace,
    table: &RelationName,
    name: &str,
    bindings: &Bindings,
) -> Result<()> {
    let table = syntax::table(&*workspace.fresh_catalog().await?, table)?;
    let column = &table.schema.columns[syntax::column(&table, name)?];
    if !column.nullable {
        return Ok(());
    }
    let message = format!("column \"{name}\" of relation \"{}\" contains null values", table.name);
    let has_nulls = Error::invalid(SqlState::NOT_NULL_VIOLATION, message);
    require_no_row(workspace, &table, Expr::IsNull(syntax::field(SEARCHED, column).into()), has_nulls, bindings)
        .await?;
    let alterations = vec![Alteration::SetNotNull { table: table.id, column: column.id, name: name.to_owned() }];
    workspace.push_ddl(Ddl::AlterTable { name: table.name.clone(), if_exists: false, alterations }).await.map(drop)
}

/// Fails with `error` if a row meets the condition, and makes the commit depend on there being none.
pub(super) async fn require_no_row(
    workspace: &mut Workspace,
    table: &Table,
    condition: Expr,
    error: Error,
    bindings: &Bindings,
) -> Result<()> {
    let catalog = workspace.fresh_catalog().await?;
    catalog.check_unbound(workspace.role(), table)?;
    let mut search = syntax::query("SELECT 1 LIMIT 1");
    let select = syntax::select_of(&mut search);
    select.from.push(syntax::from(&table.name, SEARCHED));
    select.selection = Some(condition);
    let scope = workspace.scope_without_noting(&search, &KeySelection::All).await?;
    let found: Vec<_> = workspace.resources().engine.run(bindings.query(search, &scope)).await?.try_collect().await?;
    if found.iter().any(|batch| batch.num_rows() > 0) {
        return Err(error);
    }
    workspace.read_whole_table(table.id).await
}
