//! How the query of a statement that changes rows names its target table.
//!
//! Such a query must return each row's key. A hidden key is no column of the table as queries see it, so the target is then
//! another relation, which has that column too. Any other mention of the table in the statement is left as it is. The engine
//! does not know whose rows that relation has, so the statement must check the `SELECT` privilege itself.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{Expr, TableWithJoins};
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{Error, HIDDEN_KEY, Result};
use silt_sql::walk::{Tree, walk_expressions};
use silt_txn::overlay::{self, Substitute};
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

const KEYED: &str = "keyed rows";

/// The target, for a `FROM`.
pub(super) fn from(table: &Table, alias: &str) -> TableWithJoins {
    if table.schema.has_hidden_key() {
        syntax::from(syntax::private_name(KEYED), alias)
    } else {
        syntax::from(&table.name, alias)
    }
}

/// Fails if the client's own text names the hidden key, which is in the target only for Silt's use.
pub(super) fn refuse_hidden_key(text: &impl Tree) -> Result<()> {
    let found = walk_expressions(text, |expr| match expr {
        Expr::Identifier(name) if syntax::name(name) == HIDDEN_KEY => ControlFlow::Break(()),
        Expr::CompoundIdentifier(path) if path.iter().any(|name| syntax::name(name) == HIDDEN_KEY) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    if found.is_break() {
        return Err(Error::invalid(SqlState::UNDEFINED_COLUMN, format!("column \"{HIDDEN_KEY}\" does not exist")));
    }
    Ok(())
}

/// What must be added to the scope of a query that uses [`from`].
pub(super) async fn rows_with_key(workspace: &mut Workspace, table: &Arc<Table>) -> Result<Option<Substitute>> {
    if !table.schema.has_hidden_key() {
        return Ok(None);
    }
    Ok(Some((syntax::private_name(KEYED), workspace.table_with_key(table).await?)))
}

/// An empty stand-in for that, to plan against.
pub(super) fn no_rows(table: &Table) -> Result<Substitute> {
    Ok((syntax::private_name(KEYED), overlay::table_of(&table.schema.columns, &table.schema, &[])?))
}
