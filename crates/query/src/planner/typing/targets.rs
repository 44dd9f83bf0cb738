//! The type that a value takes among others, whether those are its fellow operands or the other sides of a `UNION`.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Expr;
use silt_core::ColumnType;
use silt_part::arrow_type;
use silt_sql::error::to_datafusion;
use silt_sql::functions::arithmetic::exact_scale;
use silt_sql::types::{BaseType, PgType, input};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    Compared,
    Computed,
    /// One of them is the result.
    Chosen,
}

/// The type that an operand should have among others of the `known` types.
pub(super) fn target(ty: &DataType, quoted: Option<&str>, known: &[DataType], usage: Use) -> Result<Option<DataType>> {
    use DataType::*;
    let any = |test: fn(&DataType) -> bool| known.iter().any(test);
    let ty = match quoted {
        None => ty,
        Some(text) => match known.iter().find(|ty| !ty.is_null()) {
            Some(Decimal128(..)) => {
                let scale = input::Decimal::from_exact_text(text.as_bytes()).map_err(to_datafusion)?.scale;
                return Ok(Some(Decimal128((text.len() as u8).saturating_add(scale).clamp(20, 38), scale as i8)));
            }
            Some(other) if !other.is_string() && !matches!(other, Dictionary(..)) => other,
            _ => return Ok(None),
        },
    };
    Ok(Some(match ty {
        Decimal128(..) if usage == Use::Chosen && !any(|ty| *ty == Float64) && any(|ty| *ty == Float32) => Float32,
        Decimal128(..) if any(DataType::is_floating) => Float64,
        Float32 if usage != Use::Chosen && any(|ty| exact_scale(ty).is_some()) => Float64,
        Float32 if usage == Use::Chosen && any(|ty| *ty == Float64) => Float64,
        List(item) if usage == Use::Chosen => {
            let items =
                known.iter().filter_map(|ty| if let List(it) = ty { Some(it.data_type().clone()) } else { None });
            let wider = target(item.data_type(), None, &Vec::from_iter(items), usage)?;
            wider.filter(|it| it != item.data_type()).map_or_else(|| ty.clone(), |it| DataType::new_list(it, true))
        }
        // DataFusion finds no common type for a null and bytes.
        Null if usage == Use::Chosen
            && let Some(bytes) = known.iter().find(|ty| matches!(ty, Binary | BinaryView | FixedSizeBinary(_))) =>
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
