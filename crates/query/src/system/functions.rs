//! The functions that clients call on PostgreSQL's catalogs.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, StringViewArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::ScalarUDF;
use itertools::Itertools;
use silt_core::access::RoleId;
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::names::{SYSTEM_SCHEMAS, no_such_relation, no_such_schema, quote_if_needed};
use silt_core::{ColumnType, Error, Result};

use silt_sql::functions::{Call, Function, Nulls};
use silt_sql::types::PgType;

use super::definitions::view_definition;
use super::names::{self, NameContext, constant, namespace_of, relation_name, table_of};
use super::roles::{has_privilege, has_role, inquiry};
use crate::settings::QuerySettings;

fn key_columns(table: &Table) -> String {
    table.schema.key.iter().filter_map(|&id| table.schema.column(id)).map(|column| &column.name).join(", ")
}

/// These read one catalog, so unlike other functions they are made for each query.
pub(crate) fn function(name: &str, catalog: Arc<Catalog>, settings: &QuerySettings) -> Option<Arc<ScalarUDF>> {
    let asker = settings.role;
    let context = NameContext::new(Arc::clone(&catalog), settings);
    let access = Arc::clone(&catalog.access);
    let (yes, nothing) = (ScalarValue::from(true), ScalarValue::Utf8View(None));
    Some(match name {
        "pg_type_is_visible" | "pg_function_is_visible" => constant("is_visible", yes),
        // A privilege is always on all of a table's columns.
        "has_table_privilege" | "has_any_column_privilege" | "has_column_privilege" => {
            let (name, argument_count) =
                if name == "has_column_privilege" { ("has_column_privilege", 3) } else { ("has_table_privilege", 2) };
            inquiry(name, argument_count, access, asker, move |access, role, table, right| {
                let oid = context.oid_of(table).ok_or_else(|| no_such_relation(table))?;
                match relation_name(&catalog, oid) {
                    Some(name) => has_privilege(access, role, access.relation(name), right),
                    None => Ok(right.eq_ignore_ascii_case("select")),
                }
            })
        }
        "has_schema_privilege" => {
            inquiry("has_schema_privilege", 2, access, asker, move |access, role, schema, right| {
                let oid = schema.parse().ok();
                match oid.map_or(Some(schema), |oid| namespace_of(&catalog, oid)) {
                    Some(name) if catalog.namespaces.contains(name) => {
                        has_privilege(access, role, access.schema(name), right)
                    }
                    Some(name) if !SYSTEM_SCHEMAS.contains(&name) => Err(no_such_schema(name)),
                    _ => Ok(right.eq_ignore_ascii_case("usage")),
                }
            })
        }
        "has_database_privilege" => inquiry("has_database_privilege", 2, access, asker, |access, role, _, right| {
            has_privilege(access, role, &access.database, right)
        }),
        "pg_has_role" => inquiry("pg_has_role", 2, access, asker, has_role),
        "pg_is_in_recovery" => constant("pg_is_in_recovery", false.into()),
        "shobj_description" | "pg_get_partkeydef" => constant("no_description", nothing),
        "pg_get_serial_sequence" => text("pg_get_serial_sequence", move |call| serial_sequences(call, &context)),
        "pg_get_userbyid" => by_oid("pg_get_userbyid", move |oid| {
            let name = u32::try_from(oid).ok().and_then(|oid| access.name_of(RoleId(oid)));
            Some(name.map_or_else(|| format!("unknown (OID={oid})"), str::to_owned))
        }),
        "pg_encoding_to_char" => constant("pg_encoding_to_char", "UTF8".into()),
        "pg_get_expr" => text("pg_get_expr", |call| call.array_as(0, &DataType::Utf8View)),
        "format_type" => text("format_type", format_type),
        "pg_get_constraintdef" => by_oid("pg_get_constraintdef", move |oid| {
            Some(format!("PRIMARY KEY ({})", key_columns(table_of(&catalog, oid)?)))
        }),
        "pg_get_indexdef" => by_oid("pg_get_indexdef", move |oid| {
            let table = table_of(&catalog, oid)?;
            let [index, schema, name] =
                [&table.key_name()?, table.name.schema(), table.name.name()].map(quote_if_needed);
            Some(format!("CREATE UNIQUE INDEX {index} ON {schema}.{name} USING hash ({})", key_columns(table)))
        }),
        "pg_get_viewdef" => text("pg_get_viewdef", move |call| {
            let definition = |oid| Some(view_definition(catalog.view_named(relation_name(&catalog, oid)?)?, &context));
            Ok(Arc::new(oids(call, &context, true)?.iter().map(|oid| definition(oid?)).collect::<StringViewArray>()))
        }),
        "pg_size_pretty" => by_oid("pg_size_pretty", |bytes| Some(pretty_size(bytes))),
        "pg_table_size" | "pg_relation_size" | "pg_total_relation_size" => Function::stable(
            "pg_table_size",
            Nulls::Whenever,
            |_| Some(DataType::Int64),
            move |call| {
                let size = |table: &Arc<Table>| {
                    catalog
                        .tablets_of(table)
                        .flat_map(|tablet| tablet.files.values())
                        .map(|file| file.size_bytes() as i64)
                        .sum()
                };
                let oids = oids(call, &context, true)?;
                let sizes = oids.iter().map(|oid| Some(table_of(&catalog, oid?).map_or(0, size)));
                Ok(Arc::new(sizes.collect::<Int64Array>()))
            },
        ),
        "to_regclass" => text("to_regclass", move |call| Ok(relation_names(&oids(call, &context, false)?, &context))),
        // `::regclass` gives the OID of a name, or the name of an OID. Likewise `::regtype`.
        "regclass" => Function::stable("regclass", Nulls::Whenever, other_form, move |call| {
            let oids = oids(call, &context, true)?;
            Ok(if call.result_type().is_string() { relation_names(&oids, &context) } else { Arc::new(oids) })
        }),
        "regtype" | "to_regtype" => Function::stable("regtype", Nulls::Whenever, other_form, |call| {
            if call.result_type().is_string() {
                return format_type(call);
            }
            let oid = |name: &str| {
                PgType::bases().find(|ty| [ty.name(), ty.sql_name()].contains(&name)).map(|ty| i64::from(ty.oid()))
            };
            let names = call.array_as(0, &DataType::Utf8View)?;
            Ok(Arc::new(names.as_string_view().iter().map(|name| oid(name?)).collect::<Int64Array>()))
        }),
        _ => return names::function(name, context),
    })
}

fn serial_sequences(call: &Call, context: &NameContext) -> Result<ArrayRef> {
    if call.argument_count() != 2 {
        return Err(Error::invalid(SqlState::UNDEFINED_FUNCTION, "pg_get_serial_sequence takes a table and a column"));
    }
    let (tables, columns) = (oids(call, context, true)?, call.array_as(1, &DataType::Utf8View)?);
    let names = tables.iter().zip(columns.as_string_view()).map(|(oid, name)| {
        let (Some(table), Some(name)) = (oid.and_then(|oid| table_of(&context.catalog, oid)), name) else {
            return Ok(None);
        };
        let column = table.schema.column_named(name).ok_or_else(|| {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
            Error::invalid(SqlState::UNDEFINED_COLUMN, message)
        })?;
        let name = table.sequence_name(column);
        Ok(column.sequence().map(|_| [name.schema(), name.name()].map(quote_if_needed).join(".")))
    });
    Ok(Arc::new(names.collect::<Result<StringViewArray>>()?))
}

/// In the smallest unit of which, when rounded, there are fewer than 10,240.
fn pretty_size(bytes: i64) -> String {
    const UNITS: [&str; 6] = ["bytes", "kB", "MB", "GB", "TB", "PB"];
    let rounded = |unit: usize| (bytes.unsigned_abs() + (1 << (10 * unit)) / 2) >> (10 * unit);
    let unit = (0..UNITS.len() - 1).take_while(|&unit| rounded(unit) >= 10 * 1024).count();
    format!("{}{} {}", if bytes < 0 { "-" } else { "" }, rounded(unit), UNITS[unit])
}

fn other_form(types: &[&DataType]) -> Option<DataType> {
    Some(if types.first()?.is_string() { DataType::Int64 } else { DataType::Utf8View })
}

/// The first argument, which holds names or OIDs.
fn oids(call: &Call, context: &NameContext, must_exist: bool) -> Result<Int64Array> {
    let names = call.array_as(0, &DataType::Utf8View)?;
    let oid = |name: &str| match context.oid_of(name) {
        None if must_exist => Err(no_such_relation(name)),
        oid => Ok(oid),
    };
    names.as_string_view().iter().map(|name| name.map_or(Ok(None), oid)).collect()
}

fn relation_names(oids: &Int64Array, context: &NameContext) -> ArrayRef {
    let shown = |oid| Some(context.shortest_name(relation_name(&context.catalog, oid)?));
    Arc::new(oids.iter().map(|oid| shown(oid?)).collect::<StringViewArray>())
}

fn format_type(call: &Call) -> Result<ArrayRef> {
    let oids = call.array_as(0, &DataType::Int64)?;
    let modifiers = (call.argument_count() > 1).then(|| call.array_as(1, &DataType::Int64)).transpose()?;
    let mut modifiers = modifiers.iter().flat_map(|modifiers| modifiers.as_primitive::<Int64Type>());
    let names = oids.as_primitive::<Int64Type>().iter().map(|oid| {
        let modifier = modifiers.next().flatten();
        let ty = PgType::from_oid(u32::try_from(oid?).ok()?)?;
        let name = ty.sql_name();
        let base = match (ty.stored().item(), modifier) {
            (ColumnType::Numeric { .. }, Some(packed @ 4..)) => {
                format!("{name}({},{})", (packed - 4) >> 16, (packed - 4) & 0xffff)
            }
            (ColumnType::Varchar { .. }, Some(length @ 4..)) => format!("{name}({})", length - 4),
            (ColumnType::Timestamp | ColumnType::TimestampTz | ColumnType::Time, Some(digits @ 0..)) => {
                name.replacen(' ', &format!("({digits}) "), 1)
            }
            (ColumnType::Interval, Some(packed @ 0..)) => format!("{name}({})", packed & 0xffff),
            _ => name.to_owned(),
        };
        Some(if ty.is_array { base + "[]" } else { base })
    });
    Ok(Arc::new(names.collect::<StringViewArray>()))
}

fn text(name: &'static str, body: impl Fn(&Call) -> Result<ArrayRef> + Send + Sync + 'static) -> Arc<ScalarUDF> {
    Function::stable(name, Nulls::Whenever, |types| (!types.is_empty()).then_some(DataType::Utf8View), body)
}

fn by_oid(name: &'static str, describe: impl Fn(i64) -> Option<String> + Send + Sync + 'static) -> Arc<ScalarUDF> {
    text(name, move |call| {
        let oids = call.array_as(0, &DataType::Int64)?;
        Ok(Arc::new(oids.as_primitive::<Int64Type>().iter().map(|oid| describe(oid?)).collect::<StringViewArray>()))
    })
}
