//! The tables that DDL empties, restores, drops or renames. The commit decides which of them have been reloaded.

use silt_core::catalog::Catalog;
use silt_core::{Lsn, RelationName, TableId};
use silt_log::{Adoption, AdoptionKind, Ddl, NamingDdl};

/// A committed table whose rows or whose name a statement took away, at the snapshot `since`.
pub struct Displaced {
    pub table: TableId,
    pub name: RelationName,
    pub since: Lsn,
}

/// The tables that some DDL displaces. `catalog` is from before it.
pub(crate) fn displaced_by(ddl: &Ddl, catalog: &Catalog, since: Lsn) -> Vec<Displaced> {
    let names = match ddl {
        Ddl::Truncate { name } | Ddl::DropTable { name, .. } | Ddl::Naming(NamingDdl::Rename { name, .. }) => {
            vec![name]
        }
        Ddl::Adopt(Adoption { name, kind: AdoptionKind::Restore, .. }) => vec![name],
        Ddl::Naming(NamingDdl::DropSchema { name, .. } | NamingDdl::RenameSchema { name, .. }) => {
            catalog.names_in(name).collect()
        }
        _ => Vec::new(),
    };
    let tables = names.into_iter().filter_map(|name| catalog.table_named(name));
    let shared = tables.filter(|table| !Ddl::is_alias(table.id) && !table.name.is_temporary());
    shared.map(|table| Displaced { table: table.id, name: table.name.clone(), since }).collect()
}
