//! Creating temporary tables and views.
//!
//! They are ordinary relations in the session's own schema, so they commit with the transaction's other writes, and any
//! query node can scan them. The [search path](silt_core::catalog::SearchPath) keeps them private.

use datafusion::sql::sqlparser::ast::ObjectName;
use silt_core::error::SqlState;
use silt_core::names::OWN_TEMPORARY_SCHEMA;
use silt_core::{Error, RelationName, Result};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

/// Returns the full name of a table or view that is about to be created. If that is in the session's temporary schema, the
/// schema is created too.
pub(super) async fn place(
    workspace: &mut Workspace,
    name: &ObjectName,
    is_temporary: bool,
    bindings: &Bindings,
) -> Result<RelationName> {
    let mut written = syntax::written(name)?;
    if is_temporary {
        written.schema.get_or_insert_with(|| OWN_TEMPORARY_SCHEMA.to_owned());
    }
    let path = &bindings.settings.search_path;
    let catalog = workspace.fresh_catalog().await?;
    let name = path.place(&catalog, workspace.role(), &written)?;
    match path.temporary.as_ref().filter(|_| name.is_temporary()) {
        Some(schema) => {
            // Making the schema anew would hide that its earlier tables are gone.
            path.check_temporary(&catalog)?;
            workspace.create_temporary_schema(schema).await?;
        }
        None if is_temporary => {
            let message = format!("\"{name}\" is temporary, so it cannot be in a permanent schema");
            return Err(Error::invalid(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        None => {}
    }
    Ok(name)
}
