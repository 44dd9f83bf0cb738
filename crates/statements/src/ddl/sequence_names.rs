//! Keeps each sequence's name its own. A dump could not say which column a shared name means.

use std::collections::{BTreeMap, HashSet};

use silt_core::catalog::{Catalog, Table};
use silt_core::{Column, RelationName, Result, Schema};
use silt_log::{Alteration, Ddl};
use silt_txn::workspace::Workspace;

/// Call this when a table has been made, altered or renamed. As in PostgreSQL, a name that is taken gets a number: `a_b_c_seq1`.
pub(super) async fn tell_apart(workspace: &mut Workspace, name: &RelationName) -> Result<()> {
    let catalog = workspace.catalog().await?;
    let names = catalog.table_named(name).map(|table| new_names(&catalog, table)).unwrap_or_default();
    if !names.is_empty() {
        let alterations = names.into_iter().map(|(name, to)| Alteration::NameSequence { name, to: Some(to) }).collect();
        workspace.push_ddl(Ddl::AlterTable { name: name.clone(), if_exists: false, alterations }).await?;
    }
    Ok(())
}

/// The same for a table that is yet to be made, with this schema.
pub(super) fn choose_for(catalog: &Catalog, table: &Table, schema: &mut Schema) {
    let mut names = new_names(catalog, &Table { schema: schema.clone().into(), ..table.clone() });
    for column in &mut schema.columns {
        column.sequence_name = names.remove(&column.name).or(column.sequence_name.take());
    }
}

/// By the name of each column whose sequence needs one.
fn new_names(catalog: &Catalog, table: &Table) -> BTreeMap<String, String> {
    let (schema, mut names) = (table.name.schema(), BTreeMap::new());
    if numbered(catalog, table).next().is_none() {
        return names;
    }
    let mut taken: HashSet<_> = catalog.names_in(schema).cloned().collect();
    for other in catalog.tables.values().filter(|it| it.name != table.name && it.name.schema() == schema) {
        taken.extend(numbered(catalog, other).map(|column| other.sequence_name(column)));
    }
    for column in numbered(catalog, table) {
        let wanted = table.sequence_name(column);
        if !taken.insert(wanted.clone()) {
            let mut others = (1_u32..).map(|number| format!("{}{number}", wanted.name()));
            let free = others.find(|other| taken.insert(RelationName::new(schema, other)));
            names.extend(free.map(|free| (column.name.clone(), free)));
        }
    }
    names
}

fn numbered<'a>(catalog: &'a Catalog, table: &'a Table) -> impl Iterator<Item = &'a Column> {
    table.schema.columns.iter().filter(|column| catalog.owns_sequence(column))
}

/// Gives a column's sequence this name. The usual one is not stored, so that it follows a rename.
pub(super) fn naming(table: &Table, column: &Column, name: Option<&str>) -> Alteration {
    let to = name.filter(|name| *name != table.usual_sequence_name(column)).map(str::to_owned);
    Alteration::NameSequence { name: column.name.clone(), to }
}

/// The DDL that forgets a sequence which has gone with its column's default. `pg_restore --clean` drops the two in turn.
pub(super) fn forgetting(catalog: &Catalog, name: &RelationName) -> Option<Ddl> {
    let had_it = |column: &&Column| column.sequence().is_none() && column.sequence_name.as_deref() == Some(name.name());
    catalog.names_in(name.schema()).filter_map(|table| catalog.table_named(table)).find_map(|table| {
        let alterations = vec![naming(table, table.schema.columns.iter().find(had_it)?, None)];
        Some(Ddl::AlterTable { name: table.name.clone(), if_exists: false, alterations })
    })
}
