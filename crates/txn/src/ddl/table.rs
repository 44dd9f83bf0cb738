//! `CREATE TABLE` and `ALTER TABLE`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, AlterColumnOperation, AlterTableOperation, ColumnOption, CreateTableOptions, DataType, Expr, SqlOption,
    TableConstraint,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{
    Column, ColumnDefault, ColumnId, ColumnType, Error, HIDDEN_KEY, RelationName, Result, Schema, SchemaVersion, Value,
};
use silt_log::{Alteration, Ddl};
use silt_sql::types::declared::declared_type;
use silt_sql::walk::walk_expressions;

use crate::defaults::draw_defaults;
use crate::values::literal::{self, Bindings};
use crate::values::rows::DELETED;
use crate::values::syntax::{self, refuse, unsupported};
use crate::workspace::Workspace;

pub(super) async fn create_table(
    workspace: &mut Workspace,
    name: RelationName,
    create: &ast::CreateTable,
    bindings: &Bindings,
) -> Result<Ddl> {
    let understood = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .constraints(create.constraints.clone())
        .table_options(create.table_options.clone());
    refuse(*create != understood.build(), "a CREATE TABLE with more than columns, a primary key and WITH options")?;

    let mut columns = Vec::new();
    let mut keys = Vec::new();
    for (id, definition) in (1..).map(ColumnId).zip(&create.columns) {
        let (column, is_key) = define_column(workspace, &name, definition, bindings).await?;
        keys.extend(is_key.then(|| vec![column.name.clone()]));
        columns.push(Column { id, ..column });
    }
    for constraint in &create.constraints {
        keys.push(key_columns(constraint)?);
    }
    let key = keys.into_iter().at_most_one().map_err(|_| {
        Error::invalid(SqlState::INVALID_TABLE_DEFINITION, format!("{name} cannot have more than one primary key"))
    })?;
    let next_column = ColumnId(columns.len() as u32 + 1);
    let key = ids(&name, &columns, key.unwrap_or_default())?;
    let mut schema =
        Schema { version: SchemaVersion::ZERO, columns, next_column, order_by: key.clone(), key, version_column: None };
    let tablets = apply_options(&name, &create.table_options, &mut schema)?;
    if schema.key.is_empty() {
        refuse(schema.version_column.is_some(), "a version_column in a table with no primary key")?;
        schema.add_hidden_key();
    }
    for column in &mut schema.columns {
        column.nullable &= !schema.key.contains(&column.id) && schema.version_column != Some(column.id);
    }
    let alias = workspace.writes().next_alias();
    Ok(Ddl::CreateTable { name, schema, tablets, if_not_exists: create.if_not_exists, alias })
}

/// Also returns the columns to be made [`NOT NULL`](super::not_null) afterwards.
pub(super) async fn alter_table(
    workspace: &mut Workspace,
    table: RelationName,
    alter: &ast::AlterTable,
    bindings: &Bindings,
) -> Result<(Ddl, Vec<String>)> {
    let mut alterations = Vec::new();
    let mut not_null = Vec::new();
    for operation in &alter.operations {
        match operation {
            AlterTableOperation::AddColumn { if_not_exists, column_def, column_position: None, .. } => {
                let (mut column, is_key) = define_column(workspace, &table, column_def, bindings).await?;
                refuse(is_key, "changing the primary key")?;
                // The rows that exist all get one value, so it must be one that they would all have got.
                let drawn = draw_defaults(workspace, &column, 64, bindings).await?;
                let is_constant = matches!(column.default, ColumnDefault::Constant(_));
                refuse(
                    !is_constant && !drawn.iter().all_equal(),
                    "adding a column whose default differs from row to row",
                )?;
                column.backfill = drawn.into_iter().next().unwrap_or(Value::Null);
                if !column.nullable && column.backfill == Value::Null {
                    let catalog = workspace.catalog().await?;
                    let old = catalog.table_named(&table).and_then(|table| table.schema.column_named(&column.name));
                    not_null.extend((!*if_not_exists || old.is_none()).then(|| column.name.clone()));
                    column.nullable = true;
                }
                alterations.push(Alteration::AddColumn { column, if_not_exists: *if_not_exists });
            }
            AlterTableOperation::DropColumn { column_names, if_exists, .. } => {
                let drop = |name| Alteration::DropColumn { name: syntax::name(name), if_exists: *if_exists };
                alterations.extend(column_names.iter().map(drop));
            }
            AlterTableOperation::RenameColumn { old_column_name, new_column_name } => {
                alterations.push(Alteration::RenameColumn {
                    name: syntax::name(old_column_name),
                    to: column_name(new_column_name)?,
                });
            }
            AlterTableOperation::AlterColumn { column_name, op: AlterColumnOperation::SetNotNull } => {
                not_null.push(syntax::name(column_name));
            }
            AlterTableOperation::AlterColumn { column_name, op } => {
                let name = syntax::name(column_name);
                let default = match op {
                    AlterColumnOperation::SetDefault { value } => {
                        let ty = type_after(workspace, &table, &alterations, &name).await?;
                        define_default(workspace, &table, &Column::new(ColumnId::ZERO, &name, ty), value, bindings)
                            .await?
                    }
                    _ => ColumnDefault::Constant(Value::Null),
                };
                alterations.push(match op {
                    AlterColumnOperation::SetDefault { .. } | AlterColumnOperation::DropDefault => {
                        Alteration::SetDefault { name, default }
                    }
                    AlterColumnOperation::DropNotNull => Alteration::DropNotNull { name },
                    AlterColumnOperation::SetDataType { data_type, using, .. }
                        if using.as_ref().is_none_or(|using| is_just(using, &name, data_type)) =>
                    {
                        Alteration::WidenColumn { name, to: declared_type(data_type)? }
                    }
                    _ => return Err(unsupported(operation)),
                });
            }
            _ => return Err(unsupported(operation)),
        }
    }
    Ok((Ddl::AlterTable { name: table, if_exists: alter.if_exists, alterations }, not_null))
}

/// A column's type once the statement's earlier alterations are made.
async fn type_after(
    workspace: &mut Workspace,
    table: &RelationName,
    alterations: &[Alteration],
    column: &str,
) -> Result<ColumnType> {
    let mut catalog = (*workspace.catalog().await?).clone();
    Ddl::AlterTable { name: table.clone(), if_exists: false, alterations: alterations.to_vec() }
        .preview(&mut catalog, workspace.role())?;
    let table = syntax::table(&catalog, table)?;
    Ok(table.schema.columns[syntax::column(&table, column)?].ty)
}

/// The column, with no id yet, and whether it is the primary key.
async fn define_column(
    workspace: &mut Workspace,
    table: &RelationName,
    definition: &ast::ColumnDef,
    bindings: &Bindings,
) -> Result<(Column, bool)> {
    let name = column_name(&definition.name)?;
    let ty = declared_type(&definition.data_type).map_err(|error| error.context(format_args!("{table}.{name}")))?;
    let mut column = Column::new(ColumnId::ZERO, name, ty);
    let mut is_key = false;
    for option in &definition.options {
        match &option.option {
            ColumnOption::Null => {}
            ColumnOption::NotNull => column.nullable = false,
            ColumnOption::PrimaryKey(key) if key.characteristics.is_none() => is_key = true,
            ColumnOption::Default(expr) => {
                column.default = define_default(workspace, table, &column, expr, bindings).await?
            }
            other => return Err(unsupported(format_args!("{table}.{}: {other}", column.name))),
        }
    }
    Ok((column, is_key))
}

async fn define_default(
    workspace: &mut Workspace,
    table: &RelationName,
    column: &Column,
    expr: &Expr,
    bindings: &Bindings,
) -> Result<ColumnDefault> {
    let located = |error: Error| error.context(format_args!("the default of {table}.{}", column.name));
    let has = |test: fn(&Expr) -> bool| {
        walk_expressions(expr, |part| if test(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            .is_break()
    };
    let reads = has(|part| {
        matches!(part, Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. })
            || literal::as_parameter(part).is_some()
    });
    refuse(reads, "a subquery or parameter in a default")?;
    if let Some(value) = bindings.literal(expr, column.ty).map_err(located)?.filter(|_| !has(literal::is_now)) {
        return Ok(ColumnDefault::Constant(value));
    }
    // Try it now, so that a mistake fails this statement and not every later write.
    let column = Column { default: ColumnDefault::Expression(syntax::to_sql(expr.clone())), ..column.clone() };
    draw_defaults(workspace, &column, 1, bindings).await.map_err(located)?;
    Ok(column.default)
}

fn column_name(ident: &ast::Ident) -> Result<String> {
    let name = syntax::name(ident);
    if [DELETED, HIDDEN_KEY].contains(&name.as_str()) {
        return Err(Error::invalid(SqlState::DUPLICATE_COLUMN, format!("{name} is the name of a system column")));
    }
    Ok(name)
}

/// Whether a `USING` says no more than the change of type does.
fn is_just(using: &Expr, column: &str, ty: &DataType) -> bool {
    match using {
        Expr::Identifier(name) => syntax::name(name) == column,
        Expr::Cast { expr, data_type, .. } => data_type == ty && is_just(expr, column, ty),
        _ => false,
    }
}

fn key_columns(constraint: &TableConstraint) -> Result<Vec<String>> {
    let name = |part: &ast::IndexColumn| match &part.column.expr {
        Expr::Identifier(name) => Ok(syntax::name(name)),
        _ => Err(unsupported(constraint)),
    };
    match constraint {
        TableConstraint::PrimaryKey(key) if key.characteristics.is_none() => key.columns.iter().map(name).collect(),
        _ => Err(unsupported(constraint)),
    }
}

fn ids(table: &RelationName, columns: &[Column], names: Vec<String>) -> Result<Vec<ColumnId>> {
    if let Some(name) = names.iter().duplicates().next() {
        return Err(Error::invalid(SqlState::DUPLICATE_COLUMN, format!("{table}: column \"{name}\" is listed twice")));
    }
    let id = |name: &String| {
        let absent = || {
            Error::invalid(
                SqlState::UNDEFINED_COLUMN,
                format!("column \"{name}\" of relation \"{table}\" does not exist"),
            )
        };
        columns.iter().find(|column| column.name == *name).map(|column| column.id).ok_or_else(absent)
    };
    names.iter().map(id).collect()
}

/// Returns the number of tablets, if it is given.
fn apply_options(table: &RelationName, options: &CreateTableOptions, schema: &mut Schema) -> Result<Option<u32>> {
    let options = match options {
        CreateTableOptions::None => &[][..],
        CreateTableOptions::With(options) => options,
        other => return Err(unsupported(other)),
    };
    let mut tablets = None;
    for option in options {
        let invalid = || {
            Error::invalid(
                SqlState::INVALID_PARAMETER,
                format!("{table}: {option} is not valid; the options are order_by, tablets and version_column"),
            )
        };
        let SqlOption::KeyValue { key, value } = option else { return Err(invalid()) };
        let text = match value {
            Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. }) => text.clone(),
            other => other.to_string(),
        };
        // A list of names, quoted or not, as they would be in SQL.
        let name = |name: &str| {
            name.strip_prefix('"')
                .and_then(|name| name.strip_suffix('"'))
                .map_or_else(|| name.to_ascii_lowercase(), str::to_owned)
        };
        let listed = || ids(table, &schema.columns, text.split(',').map(str::trim).map(name).collect());
        match syntax::name(key).as_str() {
            "tablets" => tablets = Some(text.parse().map_err(|_| invalid())?),
            "order_by" => schema.order_by = listed()?,
            "version_column" => {
                schema.version_column = Some(listed()?.into_iter().exactly_one().map_err(|_| invalid())?)
            }
            _ => return Err(invalid()),
        }
    }
    Ok(tablets)
}
