//! DDL for a caller that has no SQL text. It is here because altering a table rewrites the text of its views.

use std::sync::Arc;

use silt_core::Result;
use silt_log::{Alteration, Ddl};
use silt_txn::Transaction;
use silt_txn::values::syntax;

use crate::ddl;

/// Returns false if `IF [NOT] EXISTS` left nothing to do. The `alias` of a new table is chosen here, and a column to
/// be made `NOT NULL` is found by its name and searched for nulls, after the other alterations.
pub async fn apply_ddl(transaction: &mut Transaction, mut ddl: Ddl) -> Result<bool> {
    syntax::refuse(matches!(ddl, Ddl::RewriteView { .. }), "rewriting a view other than by altering its table")?;
    syntax::refuse(matches!(ddl, Ddl::AlterTable { .. }) && ddl.empties_table(), "changing the key other than by SQL")?;
    let workspace = transaction.workspace();
    let bindings = workspace.begin_statement(&[], &Arc::default());
    let mut not_null = Vec::new();
    if let Ddl::AlterTable { alterations, .. } = &mut ddl {
        for alteration in std::mem::take(alterations) {
            match alteration {
                Alteration::SetNotNull { name, .. } => not_null.push(name),
                other => alterations.push(other),
            }
        }
    }
    ddl::apply(workspace, ddl, &not_null, &bindings).await
}
