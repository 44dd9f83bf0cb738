//! The functions that clients call on PostgreSQL's catalogs.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    ArrayRef, AsArray, Int32Array, Int64Array, ListBuilder, StringViewArray, StringViewBuilder,
};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::ScalarUDF;
use silt_core::access::{Access, RoleId};
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::names::{SYSTEM_SCHEMAS, no_such_relation, no_such_schema};
use silt_core::{Epoch, Error, Result};
use silt_exec::settings::QuerySettings;
use silt_sql::functions::lists::LISTS;
use silt_sql::functions::{Call, Function, Nulls};

use super::constraints::check_definition;
use super::definitions::{StoredParser, view_definition};
use super::names::{self, ListedRelation, NameContext, constant, integers, quoted};
use super::objects::acl_item;
use super::roles::{Asked, AskedAt, has_privilege, has_role, inquiry, unrecognized};
use super::source::shows_stats;
use super::{aliases, long_names, routines, types, variables};

/// These ignore the catalog that they are given. Drivers and pools call them, and should be answered without a log.
const NEED_NO_SNAPSHOT: [&str; 10] = [
    "current_setting",
    "format_type",
    "getdatabaseencoding",
    "pg_advisory_unlock_all",
    "pg_char_to_encoding",
    "pg_client_encoding",
    "pg_encoding_to_char",
    "pg_is_in_recovery",
    "pg_size_pretty",
    "set_config",
];

/// Whether a function's answer may depend on which schemas, tables, views and roles exist. That is assumed of every
/// function that is given a catalog.
pub(crate) fn looks_up_names(name: &str) -> bool {
    static GIVEN_A_CATALOG: LazyLock<BTreeSet<String>> = LazyLock::new(|| {
        let is_given_one = |name: &String| {
            let parser =
                StoredParser { parse: |_, _| Err(Error::internal("nothing is called")), without_keys: |_, _| None };
            function(name, Arc::new(Catalog::new(Epoch(0))), None, false, &Arc::default(), parser).is_some()
        };
        LISTS.public_names().into_iter().filter(is_given_one).collect()
    });
    // The keywords are read from a system table.
    name == "pg_get_keywords" || (GIVEN_A_CATALOG.contains(name) && !NEED_NO_SNAPSHOT.contains(&name))
}

/// These read one catalog, so unlike other functions they are made for each query. `present` is given if that catalog is an
/// older snapshot's. `is_in_view` says that a user's view makes the call.
pub(crate) fn function(
    name: &str,
    catalog: Arc<Catalog>,
    present: Option<Arc<Catalog>>,
    is_in_view: bool,
    settings: &Arc<QuerySettings>,
    parser: StoredParser,
) -> Option<Arc<ScalarUDF>> {
    let name = *LISTS.function(name)?.names.iter().find(|listed| **listed == name)?;
    let asker = settings.role;
    let context = NameContext::new(Arc::clone(&catalog), settings);
    let access = Arc::clone(&catalog.access);
    let later = present.clone().map(|present| NameContext::new(present, settings));
    let asked = Asked { snapshot: NameContext::new(Arc::clone(&catalog), settings), present: later, asker, is_in_view };
    Some(match name {
        // All of these are in `pg_catalog`, which is always searched.
        "pg_type_is_visible"
        | "pg_function_is_visible"
        | "pg_collation_is_visible"
        | "pg_opclass_is_visible"
        | "pg_operator_is_visible"
        | "pg_opfamily_is_visible"
        | "pg_conversion_is_visible"
        | "pg_ts_config_is_visible"
        | "pg_statistics_obj_is_visible"
        | "has_function_privilege" => constant(name, true.into()),
        // Every role may use every type.
        "has_type_privilege" => {
            inquiry(name, 2, asked, |AskedAt { names: context, .. }, _, ty, right| match ty.parse() {
                _ if !right.to_lowercase().starts_with("usage") => Err(unrecognized(right)),
                Ok(oid) => Ok(types::formatted(oid, None).map(|_| true)),
                Err(_) if types::is_built_in(ty) || context.oid_of(ty).is_some() => Ok(Some(true)),
                Err(_) => Err(aliases::unknown("regtype", ty)),
            })
        }
        "pg_is_in_recovery" | "pg_relation_is_publishable" => constant(name, false.into()),
        // Silt has none of the objects that these describe.
        "shobj_description"
        | "pg_get_partkeydef"
        | "pg_get_partition_constraintdef"
        | "pg_get_triggerdef"
        | "pg_get_statisticsobjdef"
        | "pg_get_statisticsobjdef_columns"
        | "pg_get_function_sqlbody" => constant(name, ScalarValue::Utf8View(None)),
        // There are no advisory locks to release. Pools call this whenever a connection comes back.
        "pg_advisory_unlock_all" | "pg_tablespace_location" => {
            constant(name, ScalarValue::Utf8View(Some(String::new())))
        }
        "pg_encoding_to_char" | "pg_client_encoding" | "getdatabaseencoding" => {
            constant(name, ScalarValue::Utf8View(Some("UTF8".to_owned())))
        }
        "pg_char_to_encoding" => {
            let returns = |types: &[&DataType]| (types.len() == 1).then_some(DataType::Int32);
            Function::stable(name, Nulls::Whenever, returns, |call| {
                let number = |name: &str| if name.replace('-', "").eq_ignore_ascii_case("utf8") { 6 } else { -1 };
                let names = call.array_as(0, &DataType::Utf8View)?;
                Ok(Arc::new(names.as_string_view().iter().map(|name| name.map(number)).collect::<Int32Array>()))
            })
        }
        "current_setting" | "set_config" => variables::function(name, Arc::clone(settings)),
        // A privilege is always on all of a table's columns, and on its sequences.
        "has_table_privilege" | "has_any_column_privilege" | "has_column_privilege" | "has_sequence_privilege" => {
            let argument_count = if name == "has_column_privilege" { 3 } else { 2 };
            inquiry(name, argument_count, asked, |AskedAt { names: context, .. }, role, table, right| {
                let access = &context.catalog.access;
                let oid = context.oid_of(table).ok_or_else(|| no_such_relation(table))?;
                match context.relation(oid) {
                    None => Ok(None),
                    Some(ListedRelation::System(_)) => Ok(Some(right.eq_ignore_ascii_case("select"))),
                    Some(relation) => {
                        let takes_values = relation.kind() == "sequence" && right.eq_ignore_ascii_case("usage");
                        let acl = access.relation(&relation.guarded_by());
                        has_privilege(access, role, acl, if takes_values { "insert" } else { right }).map(Some)
                    }
                }
            })
        }
        "has_schema_privilege" => inquiry(name, 2, asked, |AskedAt { names: context, .. }, role, schema, right| {
            let Catalog { access, namespaces, .. } = &*context.catalog;
            match schema.parse().map_or(Some(schema), |oid| context.namespace(oid)) {
                Some(name) if namespaces.contains(name) => {
                    has_privilege(access, role, access.schema(name), right).map(Some)
                }
                Some(name) if !SYSTEM_SCHEMAS.contains(&name) => Err(no_such_schema(name)),
                known => Ok(known.map(|_| right.eq_ignore_ascii_case("usage"))),
            }
        }),
        "has_database_privilege" => inquiry(name, 2, asked, |AskedAt { names: context, .. }, role, _, right| {
            has_privilege(&context.catalog.access, role, &context.catalog.access.database, right).map(Some)
        }),
        "pg_has_role" => {
            inquiry(name, 2, asked, |moment, role, group, right| has_role(moment, role, group, right).map(Some))
        }
        "row_security_active" => inquiry(name, 1, asked, |AskedAt { names: context, .. }, role, table, _| {
            let relation = context.relation(context.oid_of(table).ok_or_else(|| no_such_relation(table))?);
            Ok(Some(matches!(relation, Some(ListedRelation::Table(table)) if context.catalog.is_bound(role, &table))))
        }),
        "acldefault" => {
            let returns =
                |types: &[&DataType]| (types.len() == 2).then(|| DataType::new_list(DataType::Utf8View, true));
            Function::stable(name, Nulls::Whenever, returns, move |call| default_acls(call, &access))
        }
        "pg_get_serial_sequence" => text(name, move |call| serial_sequences(call, &context)),
        "pg_get_userbyid" => by_oid(name, move |oid| {
            let name = u32::try_from(oid).ok().and_then(|oid| access.name_of(RoleId(oid)));
            Some(name.map_or_else(|| format!("unknown (OID={oid})"), str::to_owned))
        }),
        // The catalogs hold expressions as SQL.
        "pg_get_expr" => text(name, |call| call.array_as(0, &DataType::Utf8View)),
        "format_type" => text(name, |call| {
            let (oids, modifiers) = (integers(call, 0)?, optional_integers(call, 1)?);
            let shown = |(oid, modifier)| match oid? {
                0 => Some("-".to_owned()),
                oid => types::formatted(oid, modifier).or_else(|| Some("???".to_owned())),
            };
            Ok(Arc::new(oids.iter().zip(&modifiers).map(shown).collect::<StringViewArray>()))
        }),
        "pg_get_function_result" => by_oid(name, |oid| types::formatted(routines::with_oid(oid)?.result.into(), None)),
        "pg_get_function_arguments" | "pg_get_function_identity_arguments" => {
            by_oid(name, |oid| Some(routines::with_oid(oid)?.argument_list(", ")))
        }
        "pg_get_constraintdef" => text(name, move |call| {
            let (oids, pretty) = (integers(call, 0)?, optional_integers(call, 1)?);
            let definition = |(oid, is_pretty): (Option<i64>, Option<i64>)| match context.relation(oid?) {
                Some(ListedRelation::Key(table)) => Some(format!("PRIMARY KEY ({})", key_columns(&table).join(", "))),
                _ => check_definition(oid?, is_pretty == Some(1), &context),
            };
            Ok(Arc::new(oids.iter().zip(&pretty).map(definition).collect::<StringViewArray>()))
        }),
        "pg_get_indexdef" => text(name, move |call| {
            let (oids, positions) = (integers(call, 0)?, optional_integers(call, 1)?);
            let is_pretty = call.argument_count() > 2;
            let shown = oids.iter().zip(&positions).map(|(oid, at)| index_definition(oid?, at, is_pretty, &context));
            Ok(Arc::new(shown.collect::<StringViewArray>()))
        }),
        "pg_get_viewdef" | "pg_get_ruledef" => text(name, move |call| {
            let definition = |oid| {
                let ListedRelation::View(view_name, view) = context.relation(oid)? else { return None };
                let rule = || {
                    format!("CREATE RULE \"_RETURN\" AS ON SELECT TO {} DO INSTEAD ", context.shortest_name(&view_name))
                };
                Some(
                    if name == "pg_get_ruledef" { rule() } else { String::new() }
                        + &view_definition(&view, &context, parser),
                )
            };
            Ok(Arc::new(oids(call, &context)?.iter().map(|oid| definition(oid?)).collect::<StringViewArray>()))
        }),
        "pg_size_pretty" => by_oid(name, |bytes| Some(pretty_size(bytes))),
        // The planner adds the bytes that are in the delta as a second argument.
        "pg_table_size" | "pg_relation_size" | "pg_total_relation_size" | "pg_indexes_size" => {
            size(name, move |call| {
                let is_hidden = |table: &Table| {
                    ![&catalog].into_iter().chain(&present).all(|catalog| shows_stats(catalog, asker, table.id))
                };
                let of = |oid| match context.relation(oid)? {
                    ListedRelation::Table(table) | ListedRelation::Key(table) if is_hidden(&table) => None,
                    ListedRelation::Table(table) => Some(stored_bytes(&catalog, &table, name)),
                    ListedRelation::Key(table) if name != "pg_indexes_size" => {
                        Some(stored_bytes(&catalog, &table, "pg_indexes_size"))
                    }
                    _ => Some(0),
                };
                Ok(oids(call, &context)?.iter().map(|oid| of(oid?)).collect())
            })
        }
        "pg_database_size" | "pg_tablespace_size" => size(name, move |call| {
            let only = if name == "pg_database_size" { [crate::DATABASE, "1"] } else { ["pg_default", "1663"] };
            let asked = call.array_as(0, &DataType::Utf8View)?;
            if let Some(other) = asked.as_string_view().iter().flatten().find(|asked| !only.contains(asked)) {
                return Err(Error::invalid(SqlState::UNDEFINED_OBJECT, format!("\"{other}\" does not exist")));
            }
            let bytes = catalog.tables.values().map(|table| stored_bytes(&catalog, table, "pg_total_relation_size"));
            let bytes = bytes.sum::<i64>();
            Ok(asked.as_string_view().iter().map(|asked| asked.map(|_| bytes)).collect())
        }),
        _ if name == "oid_name" || name.trim_start_matches("to_").starts_with("reg") => {
            return aliases::function(name, context);
        }
        "cut_unknown_name" => long_names::cut_unknown(name, context),
        _ => return names::function(name, context),
    })
}

fn key_columns(table: &Table) -> Vec<String> {
    table.schema.key.iter().filter_map(|&id| table.schema.column(id)).map(|column| quoted(&column.name)).collect()
}

/// The whole statement, or the column at a position.
fn index_definition(oid: i64, position: Option<i64>, is_pretty: bool, context: &NameContext) -> Option<String> {
    let ListedRelation::Key(table) = context.relation(oid)? else { return None };
    let columns = key_columns(&table);
    if let Some(position @ 1..) = position {
        return Some(columns.into_iter().nth(position as usize - 1).unwrap_or_default());
    }
    let in_full = || [table.name.schema(), table.name.name()].map(quoted).join(".");
    let name = if is_pretty { context.shortest_name(&table.name) } else { in_full() };
    Some(format!("CREATE UNIQUE INDEX {} ON {name} USING hash ({})", quoted(&table.key_name()?), columns.join(", ")))
}

/// The bytes of a table's base files, of their key indexes, or of both, whichever this function reports.
fn stored_bytes(catalog: &Catalog, table: &Table, function: &str) -> i64 {
    let files = catalog.tablets_of(table).flat_map(|tablet| tablet.files.values());
    let sizes = files.map(|file| match function {
        "pg_indexes_size" => file.index.size_bytes,
        "pg_total_relation_size" => file.size_bytes() + file.index.size_bytes,
        _ => file.size_bytes(),
    });
    sizes.sum::<u64>() as i64
}

fn size(name: &'static str, stored: impl Fn(&Call) -> Result<Int64Array> + Send + Sync + 'static) -> Arc<ScalarUDF> {
    let returns = |types: &[&DataType]| (!types.is_empty()).then_some(DataType::Int64);
    Function::stable(name, Nulls::Whenever, returns, move |call| {
        let (stored, in_delta) = (stored(call)?, optional_integers(call, 1)?);
        let sums = stored.iter().zip(&in_delta).map(|(stored, in_delta)| Some(stored? + in_delta.unwrap_or(0)));
        Ok(Arc::new(sums.collect::<Int64Array>()))
    })
}

/// The privileges that an object of some kind has until one is granted or revoked, in PostgreSQL's letters.
fn default_acls(call: &Call, access: &Access) -> Result<ArrayRef> {
    let (kinds, owners) = (call.array_as(0, &DataType::Utf8View)?, integers(call, 1)?);
    let mut acls = ListBuilder::new(StringViewBuilder::new());
    for (kind, owner) in kinds.as_string_view().iter().zip(&owners) {
        acls.append_option(kind.zip(owner).map(|(kind, owner)| {
            let (of_public, of_owner) = match kind {
                "r" => ("", "arwdDxt"),
                "s" => ("", "rwU"),
                "n" => ("", "UC"),
                "d" => ("Tc", "CTc"),
                "f" => ("X", "X"),
                "l" | "T" => ("U", "U"),
                "t" => ("", "C"),
                _ => ("", ""),
            };
            let owner = RoleId(owner as u32);
            let grants = [(RoleId::PUBLIC, of_public), (owner, of_owner)].into_iter().filter(|(_, it)| !it.is_empty());
            grants.map(move |(grantee, letters)| Some(acl_item(access, grantee, letters, owner)))
        }));
    }
    Ok(Arc::new(acls.finish()))
}

fn serial_sequences(call: &Call, context: &NameContext) -> Result<ArrayRef> {
    if call.argument_count() != 2 {
        return Err(Error::invalid(SqlState::UNDEFINED_FUNCTION, "pg_get_serial_sequence takes a table and a column"));
    }
    let (tables, columns) = (oids(call, context)?, call.array_as(1, &DataType::Utf8View)?);
    let names = tables.iter().zip(columns.as_string_view()).map(|(oid, name)| {
        let (Some(ListedRelation::Table(table)), Some(name)) = (oid.and_then(|oid| context.relation(oid)), name) else {
            return Ok(None);
        };
        let column = table.schema.column_named(name).ok_or_else(|| {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
            Error::invalid(SqlState::UNDEFINED_COLUMN, message)
        })?;
        let name = table.sequence_name(column);
        Ok(column.counter().map(|_| [name.schema(), name.name()].map(quoted).join(".")))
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

/// The first argument, which holds names or OIDs.
fn oids(call: &Call, context: &NameContext) -> Result<Int64Array> {
    let names = call.array_as(0, &DataType::Utf8View)?;
    let oid = |name: &str| context.oid_of(name).ok_or_else(|| no_such_relation(name));
    names.as_string_view().iter().map(|name| name.map(oid).transpose()).collect()
}

fn optional_integers(call: &Call, argument: usize) -> Result<Int64Array> {
    if argument < call.argument_count() { integers(call, argument) } else { Ok(Int64Array::new_null(call.rows())) }
}

fn text(name: &'static str, body: impl Fn(&Call) -> Result<ArrayRef> + Send + Sync + 'static) -> Arc<ScalarUDF> {
    Function::stable(name, Nulls::Whenever, |types| (!types.is_empty()).then_some(DataType::Utf8View), body)
}

fn by_oid(name: &'static str, describe: impl Fn(i64) -> Option<String> + Send + Sync + 'static) -> Arc<ScalarUDF> {
    text(name, move |call| {
        Ok(Arc::new(integers(call, 0)?.iter().map(|oid| describe(oid?)).collect::<StringViewArray>()))
    })
}
