//! The type that a value takes among others, whether those are its fellow operands or the other sides of a `UNION`.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Expr;
use silt_core::ColumnType;
use silt_part::arrow_type;
use silt_sql::error::to_datafusion;
use silt_sql::types::{BaseType, NUMERIC, PgType};
use silt_syntax::numbers::{innermost, is_exact, is_numeric, share_a_scale, type_of_text, with_innermost};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    Compared,
    Computed,
    /// One of them is the result.
    Chosen,
}

/// Adds the types that quoted literals have beside a `NUMERIC`. Each keeps its own places, which bear on the types of the others.
pub(super) fn with_quoted_numbers<'a>(
    mut known: Vec<DataType>,
    texts: impl IntoIterator<Item = &'a str>,
) -> Result<Vec<DataType>> {
    for text in texts {
        known.extend(quoted_number(text, &known)?);
    }
    Ok(known)
}

fn quoted_number(text: &str, known: &[DataType]) -> Result<Option<DataType>> {
    match known.iter().find(|ty| is_numeric(innermost(ty))) {
        Some(array @ DataType::List(_)) => Ok(Some(with_innermost(array, NUMERIC))),
        Some(_) => type_of_text(text).map(Some).map_err(to_datafusion),
        None => Ok(None),
    }
}

/// The type that an operand should have among others of the `known` types.
pub(super) fn target(ty: &DataType, quoted: Option<&str>, known: &[DataType], usage: Use) -> Result<Option<DataType>> {
    use DataType::*;
    let any = |test: fn(&DataType) -> bool| known.iter().any(test);
    let number = quoted.map(|text| quoted_number(text, known)).transpose()?.flatten();
    let ty = match quoted {
        None => ty,
        Some(_) if let Some(number) = &number => number,
        Some(_)
            if usage == Use::Chosen
                && let Some(widest) = [&Float64, &Float32, &Int64].into_iter().find(|ty| known.contains(ty)) =>
        {
            widest
        }
        Some(_) => match known.iter().find(|ty| !ty.is_null()) {
            Some(other) if !other.is_string() && !matches!(other, Dictionary(..)) => other,
            _ => return Ok(None),
        },
    };
    // Arithmetic takes its operands in any form.
    let is_plain = match usage {
        Use::Compared => known.contains(&NUMERIC),
        Use::Computed => false,
        Use::Chosen => known.contains(&NUMERIC) || !share_a_scale(known),
    };
    let has_floats = any(DataType::is_floating);
    Ok(Some(match ty {
        _ if is_numeric(ty) && usage == Use::Chosen && !any(|ty| *ty == Float64) && has_floats => Float32,
        _ if is_numeric(ty) && has_floats => Float64,
        _ if is_exact(ty) && is_plain && !has_floats => NUMERIC,
        Null if usage == Use::Chosen && is_plain => return target(&NUMERIC, None, known, usage),
        Float32 if usage != Use::Chosen && any(is_exact) => Float64,
        Float32 if usage == Use::Chosen && any(|ty| *ty == Float64) => Float64,
        List(item) if usage == Use::Chosen || any(|ty| *innermost(ty) == NUMERIC) => {
            let items =
                known.iter().filter_map(|ty| if let List(it) = ty { Some(it.data_type().clone()) } else { None });
            let wider = target(item.data_type(), None, &Vec::from_iter(items), usage)?;
            wider.filter(|it| it != item.data_type()).map_or_else(|| ty.clone(), |it| DataType::new_list(it, true))
        }
        // DataFusion finds no common type for a null and bytes.
        Null if usage == Use::Chosen
            && let Some(bytes) = known.iter().find(|ty| matches!(ty, Binary | FixedSizeBinary(_))) =>
        {
            bytes.clone()
        }
        // Ranks are unsigned, and would make decimals of the integers beside them.
        UInt64 => Int64,
        Date32 | Timestamp(..) if any(|ty| matches!(ty, Timestamp(_, Some(_)))) => arrow_type(ColumnType::TimestampTz),
        Date32 | Timestamp(..) if any(|ty| matches!(ty, Timestamp(..))) => arrow_type(ColumnType::Timestamp),
        Interval(_) | Duration(_) if usage == Use::Compared => Duration(TimeUnit::Microsecond),
        Duration(_) if quoted.is_some() || usage == Use::Chosen && any(|ty| matches!(ty, Interval(_))) => {
            PgType::from(BaseType::Interval).arrow()
        }
        _ => ty.clone(),
    }))
}

pub(super) fn quoted(expr: &Expr) -> Option<&str> {
    if let Expr::Literal(ScalarValue::Utf8(text), _) = expr { text.as_deref() } else { None }
}
