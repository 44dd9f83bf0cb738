//! `current_setting` and `set_config`.
//!
//! A query cannot change its session. So `set_config` only notes what it was asked, and the session makes those changes when
//! the query has ended. Until then, only `current_setting` knows of them.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::ScalarUDF;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_exec::settings::{QuerySettings, SettingChange};
use silt_sql::functions::{Call, Function, Nulls};

pub(super) fn function(name: &'static str, settings: Arc<QuerySettings>) -> Arc<ScalarUDF> {
    let counts = if name == "set_config" { 3..=3 } else { 1..=2 };
    let returns = move |types: &[&DataType]| counts.contains(&types.len()).then_some(DataType::Utf8View);
    match name {
        "set_config" => Function::volatile(name, Nulls::Whenever, returns, move |call| set_config(call, &settings)),
        _ if settings.changes.is_some() => {
            Function::volatile(name, Nulls::Whenever, returns, move |call| current_setting(call, &settings))
        }
        _ => Function::stable(name, Nulls::Whenever, returns, move |call| current_setting(call, &settings)),
    }
}

fn current_setting(call: &Call, settings: &QuerySettings) -> Result<ArrayRef> {
    let names = call.array_as(0, &DataType::Utf8View)?;
    let may_be_absent = (call.argument_count() > 1).then(|| call.array_as(1, &DataType::Boolean)).transpose()?;
    let values = names.as_string_view().iter().enumerate().map(|(row, name)| {
        let Some(name) = name else { return Ok(None) };
        let lower = name.to_lowercase();
        let changed = settings.changes.as_ref().map_or(Ok(None), |changes| changes.value_of(&lower))?;
        let value = changed.or_else(|| settings.variable(&lower).map(str::to_owned));
        if value.is_none() && !may_be_absent.as_ref().is_some_and(|flags| flags.as_boolean().value(row)) {
            let message = format!("unrecognized configuration parameter \"{name}\"");
            return Err(Error::invalid(SqlState::UNDEFINED_OBJECT, message));
        }
        Ok(value)
    });
    Ok(Arc::new(values.collect::<Result<StringViewArray>>()?))
}

fn set_config(call: &Call, settings: &QuerySettings) -> Result<ArrayRef> {
    let changes = settings.changes.as_ref();
    let changes =
        changes.ok_or_else(|| Error::unsupported("set_config can be called only by a SELECT that a client sends"))?;
    let (names, values) = (call.array_as(0, &DataType::Utf8View)?, call.array_as(1, &DataType::Utf8View)?);
    let flags = call.array_as(2, &DataType::Boolean)?;
    for (name, value, is_local) in itertools::izip!(names.as_string_view(), values.as_string_view(), flags.as_boolean())
    {
        let name = name.ok_or_else(|| Error::invalid(SqlState::INVALID_PARAMETER, "set_config needs a name"))?;
        let (name, value) = (name.to_lowercase(), value.map(str::to_owned));
        changes.push(SettingChange { name, value, is_local: is_local == Some(true) })?;
    }
    Ok(values)
}
