//! Keeps each sequence's name its own. A dump could not say which column a shared name means.

use std::collections::{BTreeMap, HashSet};

use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::names::{KEPT_NAME_BYTES, cut};
use silt_core::{Column, Error, RelationName, Result, Schema};
use silt_log::{Alteration, Ddl, Premise};
use silt_txn::workspace::Workspace;

/// Fails if a table or a view would take the name of a column's sequence.
pub(super) fn check_free(catalog: &Catalog, name: &RelationName) -> Result<()> {
    match catalog.columns_with_sequence(name).next().filter(|_| !catalog.names.contains_key(name)) {
        Some((table, column)) => Err(Error::invalid(
            SqlState::DUPLICATE_TABLE,
            format!("relation \"{name}\" already exists: it is the sequence of {}.{}", table.name, column.name),
        )),
        None => Ok(()),
    }
}

/// Whether a column's sequence has this name, so that `IF NOT EXISTS` skips it. The commit then depends on that column's table.
pub(super) fn rely_on_taken(workspace: &mut Workspace, catalog: &Catalog, name: &RelationName) -> bool {
    let Some((table, _)) = catalog.columns_with_sequence(name).next() else { return false };
    workspace.rely_on([Premise::definition(catalog, &table.name)]);
    true
}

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
    if numbered(table).next().is_none() {
        return names;
    }
    // A dump must tell them apart in PostgreSQL too, unless the table's own name is too long for that.
    let limit = if table.name.name().len() <= KEPT_NAME_BYTES { KEPT_NAME_BYTES } else { usize::MAX };
    let kept = |name: &RelationName| cut(name.name(), limit).to_owned();
    let mut taken: HashSet<_> = catalog.names_in(schema).chain([&table.name]).map(kept).collect();
    taken.extend(table.key_name().map(|name| cut(&name, limit).to_owned()));
    for other in catalog.tables.values().filter(|it| it.name != table.name && it.name.schema() == schema) {
        taken.extend(numbered(other).map(|column| kept(&other.sequence_name(column))));
    }
    for column in numbered(table) {
        let wanted = table.sequence_name(column);
        if !taken.insert(kept(&wanted)) {
            let numbers = (1_u32..).map(|number| number.to_string());
            let mut others = numbers.map(|number| format!("{}{number}", cut(wanted.name(), limit - number.len())));
            let free = others.find(|other| taken.insert(other.clone()));
            names.extend(free.map(|free| (column.name.clone(), free)));
        }
    }
    names
}

fn numbered(table: &Table) -> impl Iterator<Item = &Column> {
    table.schema.columns.iter().filter(|column| column.counter().is_some())
}

/// Gives a column's sequence this name. The usual one is not stored, so that it follows a rename.
pub(super) fn naming(table: &Table, column: &Column, name: Option<&str>) -> Alteration {
    let to = name.filter(|name| *name != table.usual_sequence_name(column)).map(str::to_owned);
    Alteration::NameSequence { name: column.name.clone(), to }
}

/// The DDL that forgets a sequence which has gone with its column's default. `pg_restore --clean` drops the two in turn.
pub(super) fn forgetting(catalog: &Catalog, name: &RelationName) -> Option<Ddl> {
    let had_it = |column: &&Column| column.counter().is_none() && column.sequence_name.as_deref() == Some(name.name());
    catalog.names_in(name.schema()).filter_map(|table| catalog.table_named(table)).find_map(|table| {
        let alterations = vec![naming(table, table.schema.columns.iter().find(had_it)?, None)];
        Some(Ddl::AlterTable { name: table.name.clone(), if_exists: false, alterations })
    })
}
