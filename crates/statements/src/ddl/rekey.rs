//! Writing a table's rows again under another key: to add or drop a primary key, to fill a new column row by row, or to
//! change the padding of a column.
//!
//! The key decides which tablet has a row, so it cannot change in place. One transaction reads every row, empties the table,
//! changes the key and writes the rows back. The whole table is in its read set, so no write that commits meanwhile is lost. A
//! transaction that is still open meets the new key at its own commit, and has to start again.

use futures::TryStreamExt;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Column, ColumnDefault, ColumnType, Constraint, Error, RelationName, Result, Value};
use silt_log::{Alteration, Ddl};
use silt_txn::defaults::refill;
use silt_txn::table_write::{KeySelection, TableWrite};
use silt_txn::values::literal::Bindings;
use silt_txn::values::rows::RowWriter;
use silt_txn::values::{assign, stored, syntax};
use silt_txn::workspace::Workspace;

use super::table::check_new_key;
use super::view::alter_under_views;

pub(super) struct Rekeying {
    pub table: RelationName,
    /// With no columns, the table gets a hidden key.
    pub key: Vec<String>,
    /// New columns, which get a value for each row from their sequences or their volatile defaults.
    pub filled: Vec<String>,
    /// Those of them that then become `NOT NULL`.
    pub not_null: Vec<String>,
    /// Columns whose values are converted to these types.
    pub retyped: Vec<(String, ColumnType)>,
    /// The new defaults of those columns, which are set once they have their types.
    pub defaults: Vec<Alteration>,
    /// The constraints that hold once the key is set.
    pub constraints: Vec<Constraint>,
}

pub(super) async fn rekey(workspace: &mut Workspace, rekeying: Rekeying, bindings: &Bindings) -> Result<()> {
    let Rekeying { table: name, key, filled, not_null, retyped, defaults, constraints } = rekeying;
    let catalog = workspace.fresh_catalog().await?;
    let old = syntax::table(&catalog, &name)?;
    // The rows that its policies hide would be lost.
    catalog.check_unbound(workspace.role(), &old)?;
    for column in old.schema.columns.iter().filter(|column| key.contains(&column.name)) {
        let new_type = retyped.iter().find(|(name, _)| *name == column.name).map(|&(_, ty)| ty);
        if new_type.is_some() || !old.schema.key.contains(&column.id) {
            check_new_key(&name, [&Column { ty: new_type.unwrap_or(column.ty), ..column.clone() }].into_iter())?;
        }
    }
    let (filled, kept): (Vec<_>, Vec<_>) =
        old.schema.visible_columns().iter().enumerate().partition(|(_, it)| filled.contains(&it.name));
    let fields = kept.iter().map(|(_, column)| syntax::field("old", column)).collect();
    let mut rows = workspace.query(syntax::select(fields, vec![syntax::from(&name, "old")], None), bindings).await?;
    workspace.read_whole_table(old.id).await?;

    let mut alterations = vec![Alteration::SetKey { table: old.id, columns: key }];
    alterations.extend(
        filled.iter().filter(|(_, it)| not_null.contains(&it.name)).map(|(_, it)| Alteration::SetNotNull {
            name: it.name.clone(),
            table: old.id,
            column: it.id,
        }),
    );
    for (name, to) in &retyped {
        let column = &old.schema.columns[syntax::column(&old, name)?];
        alterations.push(Alteration::RetypeColumn { name: name.clone(), to: *to });
        if let ColumnDefault::Constant(value) = &column.default {
            // The padding of a `CHAR(n)` is no part of its default, and a `BPCHAR` would keep it.
            let keeps_spaces = column.ty == column.ty.item() && *to == ColumnType::BPCHAR;
            let from = if keeps_spaces { ColumnType::Text } else { column.ty };
            let value = bindings.assign(column.ty, value.as_datum(), from)?;
            let converted = bindings.assign(from, value.as_datum(), *to)?;
            let default = match &value {
                Value::Bytes(text) if from == from.item() && text.ends_with(b" ") => {
                    stored::spaced_default(text, column.ty)?
                }
                _ => ColumnDefault::Constant(converted),
            };
            alterations.push(Alteration::SetDefault { name: name.clone(), default });
        }
    }
    alterations.extend(defaults);
    alterations.extend(constraints.into_iter().map(Alteration::AddConstraint));
    // A view may use a retyped column, or rely on the key to select a column that it does not group by.
    let alter = Ddl::AlterTable { name: name.clone(), if_exists: false, alterations };
    alter_under_views(workspace, alter, &old, bindings).await?;

    let table = syntax::table(&*workspace.catalog().await?, &name)?;
    let given = kept.iter().map(|(index, _)| *index).collect_vec();
    let mut writer = RowWriter::new(&table, &given, bindings.zone(), &workspace.resources().settings);
    let mut write = TableWrite::new(&table, None);
    while let Some(batch) = rows.try_next().await? {
        let outputs = assign::outputs(&batch, bindings.zone())?;
        for row in 0..batch.num_rows() {
            if writer.needs_refill() {
                refill(workspace, &mut writer, &mut write, bindings).await?;
            }
            for (&(index, column), output) in kept.iter().zip(&outputs) {
                if column.ty == table.schema.columns[index].ty {
                    writer.set(index, output.values.get(row));
                } else {
                    writer.set_from(index, column.ty, output.values.get(row))?;
                }
            }
            writer.upsert()?;
        }
    }
    workspace.keep(&mut write, writer.take_batch()).await?;
    if !table.schema.has_hidden_key() && write.repeats_a_key(&KeySelection::All, workspace.resources()).await? {
        let message = format!("two rows of {name} would have the same primary key; nothing was written");
        return Err(Error::invalid(SqlState::UNIQUE_VIOLATION, message));
    }
    workspace.writes_mut().push(write);
    Ok(())
}
