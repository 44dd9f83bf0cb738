//! What `ON COMMIT` asks of temporary tables.
//!
//! A table with `DELETE ROWS` or `DROP` never has a committed row. So its writes are simply left out of the commit, and
//! never reach the log.

use silt_core::Result;
use silt_core::catalog::{Catalog, OnCommit};
use silt_log::{Ddl, NamingDdl};

use crate::workspace::Workspace;
use crate::write_set::{WriteSet, WriteStep};

/// The temporary schema in which the write set may need something done.
pub(super) fn schema_used(writes: &WriteSet) -> Option<String> {
    writes.steps().iter().find_map(|step| match step {
        WriteStep::Write(write) if write.table.name.is_temporary() => Some(write.table.name.schema().to_owned()),
        WriteStep::Ddl(Ddl::Naming(NamingDdl::SetOnCommit { name, .. }), _) => Some(name.schema().to_owned()),
        _ => None,
    })
}

/// Call this just before the write set is proposed.
pub(super) async fn apply_commit_actions(workspace: &mut Workspace, schema: &str) -> Result<()> {
    let catalog: &Catalog = &*workspace.catalog().await?;
    for table in catalog.names_in(schema).filter_map(|name| catalog.table_named(name)) {
        let action = catalog.annotations.get(&table.name).map_or(OnCommit::PreserveRows, |it| it.on_commit);
        if action != OnCommit::PreserveRows {
            workspace.writes_mut().remove_writes_to(table.id);
        }
        if action == OnCommit::Drop {
            workspace.push_ddl(Ddl::DropTable { name: table.name.clone(), if_exists: true, cascade: true }).await?;
        }
    }
    Ok(())
}
