//! `regclass`, `regtype` and the other aliases of `oid`, which are read and written as the names of objects.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, ListArray, StringViewArray};
use datafusion::arrow::datatypes::{DataType, Field, Int64Type};
use datafusion::logical_expr::ScalarUDF;
use silt_core::access::RoleId;
use silt_core::error::SqlState;
use silt_core::names::{no_such_relation, no_such_schema, split_names};
use silt_core::{Error, Result};
use silt_sql::functions::{Call, Function, Nulls};
use silt_sql::types::convert::cast;
use silt_sql::types::{PgType, TimeZone};

use super::names::{NameContext, namespaces, quoted};
use super::routines::{self, ROUTINES};
use super::types::{self, OID_ALIASES};

/// The OIDs that are the same in every PostgreSQL database.
const BUILT_IN_OIDS: std::ops::Range<i64> = 1..10_000;

/// `regclass(x)` is the cast, `to_regclass(x)` gives null for an unknown name, and `oid_name(x, 'regclass')` is the way back.
///
/// Digits are an OID only in a quoted literal. So `regclass(x, true)` is the cast of any other value, whose text is always a name.
pub(super) fn function(name: &'static str, context: NameContext) -> Option<Arc<ScalarUDF>> {
    if name == "oid_name" {
        return Some(Function::stable(name, Nulls::Whenever, shaped(DataType::Utf8View), move |call| {
            let alias = call.array_as(1, &DataType::Utf8View)?;
            let alias = alias.as_string_view().iter().flatten().next().unwrap_or_default();
            map_items(call, &DataType::Int64, |oids| {
                let name = |oid: Option<i64>| oid.map(|oid| name_of(alias, oid, &context)).transpose();
                Ok(Arc::new(oids.as_primitive::<Int64Type>().iter().map(name).collect::<Result<StringViewArray>>()?))
            })
        }));
    }
    let alias = OID_ALIASES.into_iter().find(|alias| *alias == name.trim_start_matches("to_"))?;
    Some(Function::stable(name, Nulls::Whenever, shaped(DataType::Int64), move |call| {
        let is_text = PgType::of(call.array(0)?.data_type()).base == PgType::TEXT.base;
        let is_name = is_text && (name == "to_regclass" || call.argument_count() > 1);
        let find = |text: &str| if is_name { context.oid_of_name(text) } else { oid_of(alias, text, &context) };
        let oid = |text: &str| match find(text) {
            None if name == alias => Err(unknown(alias, text)),
            oid => Ok(oid),
        };
        map_items(call, &DataType::Utf8View, |texts| {
            let oids = texts.as_string_view().iter().map(|text| text.map_or(Ok(None), oid));
            Ok(Arc::new(oids.collect::<Result<Int64Array>>()?))
        })
    }))
}

/// The result is an array of this type if the first argument is an array.
pub(super) fn shaped(item: DataType) -> impl Fn(&[&DataType]) -> Option<DataType> {
    move |types| Some(if types.first()?.is_nested() { DataType::new_list(item.clone(), true) } else { item.clone() })
}

/// Maps the first argument, or its elements if it is an array, after casting them to `ty`.
pub(crate) fn map_items(call: &Call, ty: &DataType, map: impl Fn(&ArrayRef) -> Result<ArrayRef>) -> Result<ArrayRef> {
    let values = call.array(0)?;
    let Some(lists) = values.as_list_opt::<i32>() else { return map(&call.array_as(0, ty)?) };
    let items = map(&cast(lists.values(), ty, &TimeZone::utc())?)?;
    let field = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    Ok(Arc::new(ListArray::new(field, lists.offsets().clone(), items, lists.nulls().cloned())))
}

fn oid_of(alias: &str, text: &str, context: &NameContext) -> Option<i64> {
    if let Ok(oid) = if text == "-" { Ok(0) } else { text.parse::<i64>() } {
        // An OID has no sign, so a negative `INT` stands for the one with the same bits.
        return Some(i32::try_from(oid).map_or(oid, |oid| oid.cast_unsigned().into()));
    }
    let last_name = |text| split_names(text, '.')?.pop();
    match alias {
        "regclass" => context.oid_of(text),
        "regtype" => types::oid_of_name(text).map(i64::from),
        "regrole" => context.catalog.access.find(&last_name(text)?).map(|(role, _)| role.0.into()),
        "regnamespace" => {
            let wanted = last_name(text)?;
            namespaces(&context.catalog).find(|(_, name)| *name == wanted).map(|(oid, _)| oid)
        }
        "regproc" => {
            let wanted = last_name(text)?;
            ROUTINES.iter().find(|routine| routine.name == wanted).map(|routine| routine.oid)
        }
        "regprocedure" => {
            let (name, arguments) = text.strip_suffix(')')?.split_once('(')?;
            let name = last_name(name)?;
            let arguments: Vec<_> = arguments.split_terminator(',').map(types::oid_of_name).collect::<Option<_>>()?;
            ROUTINES.iter().find(|it| it.name == name && it.arguments == arguments).map(|routine| routine.oid)
        }
        _ => None,
    }
}

/// An OID that no object has is written as a number. It is refused if PostgreSQL may have a function or an operator with it.
fn name_of(alias: &str, oid: i64, context: &NameContext) -> Result<String> {
    let name = match alias {
        "regoper" | "regoperator" => None,
        _ if oid == 0 => Some("-".to_owned()),
        "regclass" => context.relation(oid).map(|relation| context.shortest_name(&relation.name())),
        "regtype" => types::formatted(oid, None),
        "regrole" => oid.try_into().ok().and_then(|id| context.catalog.access.name_of(RoleId(id))).map(quoted),
        "regnamespace" => context.namespace(oid).map(quoted),
        "regproc" => routines::with_oid(oid).map(|routine| routine.name.to_owned()),
        "regprocedure" => routines::with_oid(oid).map(|it| format!("{}({})", it.name, it.argument_list(","))),
        _ => None,
    };
    if name.is_none() && BUILT_IN_OIDS.contains(&oid) && (alias.starts_with("regproc") || alias.starts_with("regoper"))
    {
        return Err(Error::unsupported(format!("{alias} {oid} has no name: Silt lacks that built-in object")));
    }
    Ok(name.unwrap_or_else(|| oid.to_string()))
}

pub(super) fn unknown(alias: &str, name: &str) -> Error {
    let absent = |state, kind: &str| Error::invalid(state, format!("{kind} \"{name}\" does not exist"));
    match alias {
        "regclass" => no_such_relation(name),
        "regnamespace" => no_such_schema(name),
        "regproc" | "regprocedure" => absent(SqlState::UNDEFINED_FUNCTION, "function"),
        "regtype" => absent(SqlState::UNDEFINED_OBJECT, "type"),
        "regrole" => absent(SqlState::UNDEFINED_OBJECT, "role"),
        _ => Error::unsupported(format!("a name cannot be cast to {alias}")),
    }
}
