//! The arguments of `EXECUTE`, which become parameters in text form.
//!
//! One whose type `PREPARE` did not declare is converted to the type of its place, as a driver would convert it. That type is only
//! inferred, so an argument that the conversion would round or cut is refused.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::AsArray;
use futures::TryStreamExt;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, ErrorKind, Result};
use silt_sql::types::output::Printer;
use silt_sql::types::{BaseType, convert};
use silt_sql::{Parameter, PgType};

use super::Session;
use super::prepared::Prepared;

impl Session {
    pub(super) async fn arguments(
        &mut self,
        prepared: &Prepared,
        sql: Option<&Arc<str>>,
        parameters: &[Parameter],
    ) -> Result<Vec<Parameter>> {
        let Some(sql) = sql else { return Ok(Vec::new()) };
        let query = self.query_request(sql, parameters).await?;
        let mut rows = self.client.watch(self.server.engine.run(query)).await?;
        let row = self.client.watch(rows.try_next()).await?.ok_or_else(|| Error::internal("VALUES gave no row"))?;
        let (mut arguments, mut bytes_so_far) = (Vec::new(), 0);
        for (index, (column, value)) in rows.columns().iter().zip(row.columns()).enumerate() {
            let declared = prepared.parameter(index);
            let (ty, zone) = (declared.ty.unwrap_or(column.ty), &self.variables.query.time_zone);
            // The text of a fraction is no integer, but the number is rounded to one.
            let is_rounded = ty.arrow().is_integer()
                && (value.data_type().is_numeric() || *value.data_type() == silt_sql::types::NUMERIC);
            let (given, value) =
                if is_rounded { (ty, convert::cast(value, &ty.arrow(), zone)?) } else { (column.ty, value.clone()) };
            let printer = Printer::new(given, &value, zone)?;
            bytes_so_far += printer.size_bytes(0);
            self.client.budgets.check_row(bytes_so_far)?;
            let bytes = if printer.is_null(0) {
                None
            } else if let Some(truths) = value.as_boolean_opt() {
                // A cast to a text spells it out, and a boolean is read in that form too.
                Some(Bytes::from(truths.value(0).to_string()))
            } else {
                let mut text = Vec::new();
                printer.text(0, &mut text);
                Some(Bytes::from(text))
            };
            // A quoted literal or a bare null has no type of its own.
            let ty = declared.ty.or((ty != PgType::TEXT).then_some(ty));
            arguments.push(Parameter { bytes, ty, ..declared });
        }
        drop(rows);
        for (index, argument) in arguments.iter_mut().enumerate() {
            if let Some(given) = argument.ty.filter(|&ty| !is_string(ty) && prepared.parameter_type(index).is_none())
                && let Some(wanted) = self.inferred_type(prepared, index).await?
            {
                convert_exactly(argument, given, wanted).ok_or_else(|| inexact(index, given, wanted))?;
            }
        }
        Ok(arguments)
    }

    /// It is unknown only in a resend, whose writes are skipped.
    async fn inferred_type(&mut self, prepared: &Prepared, index: usize) -> Result<Option<PgType>> {
        if prepared.inferred.get().is_none() {
            let types = match Box::pin(self.infer(prepared)).await {
                Ok((types, _)) => types,
                // Some statements can be planned only with their values, which are then read as quoted literals are.
                Err(Error { kind: ErrorKind::Invalid(state), .. })
                    if ![SqlState::CANCELLED, SqlState::AMBIGUOUS_PARAMETER].contains(&state) =>
                {
                    return Ok(Some(PgType::TEXT));
                }
                Err(error) => return Err(error),
            };
            if self.block.resent.is_some() && types.contains(&None) {
                return Ok(None);
            }
            prepared.inferred.get_or_init(|| types);
        }
        // A parameter has no length or scale, whatever it is compared with.
        Ok(prepared.inferred.get().and_then(|types| PgType::from_oid((*types.get(index)?)?.oid())))
    }
}

fn is_string(ty: PgType) -> bool {
    matches!(ty.base, BaseType::Column(ColumnType::Text | ColumnType::Varchar { .. } | ColumnType::Char { .. }))
}

/// Gives an argument the `wanted` type, if its text means as much in that type.
fn convert_exactly(argument: &mut Parameter, given: PgType, wanted: PgType) -> Option<()> {
    let is_integer = |name| ["int2", "int4", "int8", "oid"].contains(&name);
    argument.ty = Some(match (given.name(), wanted.name()) {
        _ if is_string(wanted) && !wanted.is_array => PgType::TEXT,
        _ if argument.bytes.is_none() => wanted,
        _ if given.is_array != wanted.is_array => return None,
        (from, to) if from == to || (is_integer(from) && is_integer(to)) => given,
        (from, "numeric" | "float4" | "float8") if is_integer(from) || from == "numeric" => wanted,
        ("date" | "timestamp" | "timestamptz", "timestamp" | "timestamptz") | ("json" | "jsonb", "json" | "jsonb") => {
            wanted
        }
        ("numeric" | "float4" | "float8", to) if is_integer(to) && !given.is_array => {
            let text = argument.bytes.as_mut()?;
            let whole_digits = text.iter().take_while(|&&byte| byte.is_ascii_digit() || byte == b'-').count();
            text.split_off(whole_digits).iter().all(|byte| b".0".contains(byte)).then_some(wanted)?
        }
        _ => return None,
    });
    Some(())
}

fn inexact(index: usize, given: PgType, wanted: PgType) -> Error {
    let message = format!("parameter ${} is of type {given}, but its place seems to be of type {wanted}", index + 1);
    Error::invalid(SqlState::INDETERMINATE_TYPE, message)
        .with_hint("Declare its type in PREPARE, or cast the argument.")
}
