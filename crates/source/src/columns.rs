//! The columns of a mirror. They have no defaults or constraints, which PostgreSQL has already applied.

use silt_core::catalog::{OriginColumn, OriginTable, SourceOptions};
use silt_core::{Column, ColumnId, ColumnType, RelationName, Result, Schema, Value};
use silt_log::{Alteration, Ddl};
use silt_sql::types::{TimeZone, input};
use silt_txn::workspace::Workspace;

use crate::postgres::describe::{FoundTable, quoted_name};

pub(crate) async fn create_mirror(
    workspace: &mut Workspace,
    table: &OriginTable,
    options: &SourceOptions,
) -> Result<()> {
    let create = Ddl::CreateTable {
        name: RelationName::new(&options.schema, &table.name),
        schema: schema_of(table, options.shard_column.as_deref()),
        tablets: None,
        if_not_exists: false,
        alias: workspace.writes().next_alias(),
        is_from_the_past: false,
    };
    workspace.push_ddl(create).await.map(drop).map_err(|error| error.context(format!("table {}", quoted_name(table))))
}

/// A `shard_column` comes first, and leads the key.
pub(crate) fn schema_of(table: &OriginTable, shard_column: Option<&str>) -> Schema {
    let own = table.columns.iter().map(|column| (&*column.name, column.held_as));
    let typed = Vec::from_iter(shard_column.map(|name| (name, ColumnType::Text)).into_iter().chain(own));
    let shard_columns = usize::from(shard_column.is_some());
    let mut schema = Schema::new(&typed, shard_columns);
    add_key(&mut schema, table, shard_columns);
    schema
}

/// The same for a new copy. Its columns have the ids that they have in the `altered` mirror, since comments go by those.
/// It keeps the sort key that a user has chosen.
pub(crate) fn schema_like(table: &OriginTable, altered: &Schema) -> Schema {
    let mut schema = Schema::new(&[], 0);
    schema.next_column = altered.next_column;
    schema.version = altered.version;
    for column in &table.columns {
        let id = altered.column_named(&column.name).expect("an altered mirror has its origin's columns").id;
        schema.columns.push(Column::new(id, &column.name, column.held_as));
    }
    add_key(&mut schema, table, 0);
    let can_sort = |&id: &ColumnId| schema.column(id).is_some_and(|column| column.ty.compares_as_stored());
    if altered.order_by != altered.key && altered.order_by.iter().all(can_sort) {
        schema.order_by.clone_from(&altered.order_by);
    }
    schema
}

fn add_key(schema: &mut Schema, table: &OriginTable, first_own: usize) {
    let mut key =
        Vec::from_iter(table.columns.iter().zip(first_own..).filter_map(|(it, at)| Some((it.key_place?, at))));
    key.sort_unstable();
    for (_, at) in key {
        schema.columns[at].nullable = false;
        schema.key.push(schema.columns[at].id);
    }
    schema.order_by = schema.key.clone();
}

pub(crate) fn addition(column: &OriginColumn, backfill: Value) -> Alteration {
    let column = Column { backfill, ..Column::new(ColumnId(0), &column.name, column.held_as) };
    Alteration::AddColumn { column, if_not_exists: false }
}

/// What gives the mirror of `known` the columns of `found`. A column that cannot be kept is dropped and added again.
pub(crate) fn alterations(known: &OriginTable, found: &FoundTable, keeps_rows: bool) -> Result<Vec<Alteration>> {
    let (mut kept, mut changes) = (Vec::new(), Vec::new());
    for (new, backfill) in found.table.columns.iter().zip(&found.backfills) {
        let namesake = known.columns.iter().find(|old| old.name == new.name);
        let old = match known.oid == found.table.oid && known.oid != 0 {
            true => known.columns.iter().find(|old| old.number == new.number && namesake.is_none_or(|it| it == *old)),
            false => namesake.filter(|old| !keeps_rows || kept.last() < Some(&old.number)),
        };
        let Some(old) = old.filter(|old| old.held_as.widens_to(new.held_as)) else {
            let read = |text: &String| {
                let value = input::text(new.held_as, text.as_bytes(), &TimeZone::utc(), &mut Vec::new())
                    .map(|it| it.to_value());
                value.map_err(|error| error.context(format!("the default of {}.{}", quoted_name(known), new.name)))
            };
            changes.push(addition(new, backfill.as_ref().filter(|_| keeps_rows).map_or(Ok(Value::Null), read)?));
            continue;
        };
        // Views that count columns must be rewritten if one has moved, and any alteration sees to that.
        let has_moved = kept.last() > Some(&old.number);
        kept.push(old.number);
        if old.name != new.name {
            changes.push(Alteration::RenameColumn { name: old.name.clone(), to: new.name.clone() });
        }
        if old.held_as != new.held_as || has_moved {
            changes.push(Alteration::WidenColumn { name: new.name.clone(), to: new.held_as });
        }
    }
    let dropped = known.columns.iter().filter(|old| !kept.contains(&old.number));
    Ok(dropped.map(|old| Alteration::DropColumn { name: old.name.clone(), if_exists: false }).chain(changes).collect())
}
