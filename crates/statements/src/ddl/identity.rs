//! Declaring `SERIAL` and identity columns.

use datafusion::sql::sqlparser::ast::{DataType, Expr, GeneratedAs, SequenceOptions, Value, ValueWithSpan};
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{Column, ColumnType, Error, Result, Sequence, SequenceId, SequenceKind};
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

use super::counters;

/// The integer type behind `SERIAL` and its like, if that is what this is.
pub(super) fn serial_type(ty: &DataType) -> Option<ColumnType> {
    let DataType::Custom(name, modifiers) = ty else { return None };
    match syntax::parts(name).join(".").as_str() {
        _ if !modifiers.is_empty() => None,
        "smallserial" | "serial2" => Some(ColumnType::SmallInt),
        "serial" | "serial4" => Some(ColumnType::Int),
        "bigserial" | "serial8" => Some(ColumnType::BigInt),
        _ => None,
    }
}

pub(super) fn kind_of(generated: &GeneratedAs) -> SequenceKind {
    if *generated == GeneratedAs::ByDefault { SequenceKind::ByDefault } else { SequenceKind::Always }
}

/// The parser gives `SEQUENCE NAME` the form of a `CACHE` whose number is long, and has the name for its digits.
pub(super) fn name_among(options: &[SequenceOptions]) -> Option<&str> {
    options.iter().find_map(|option| match option {
        SequenceOptions::Cache(Expr::Value(ValueWithSpan { value: Value::Number(name, true), .. })) => Some(&**name),
        _ => None,
    })
}

/// A new sequence for a column of this type. `CACHE` is only advice, and each node chooses how much to reserve.
pub(super) fn define_sequence(
    workspace: &Workspace,
    ty: ColumnType,
    kind: SequenceKind,
    options: &[SequenceOptions],
) -> Result<Sequence> {
    let (least, greatest) =
        Sequence::limits_of(ty).ok_or_else(|| invalid("an identity column must be a SMALLINT, an INT or a BIGINT"))?;
    let (mut increment, mut min, mut max, mut start) = (1, None, None, None);
    for option in options {
        match option {
            SequenceOptions::IncrementBy(by, _) => increment = number(by)?,
            SequenceOptions::MinValue(limit) => min = limit.as_ref().map(number).transpose()?,
            SequenceOptions::MaxValue(limit) => max = limit.as_ref().map(number).transpose()?,
            SequenceOptions::StartWith(value, _) => start = Some(number(value)?),
            SequenceOptions::Cycle(has_no) => syntax::refuse(!has_no, "CYCLE, which would give a value twice,")?,
            SequenceOptions::Cache(_) => {}
        }
    }
    let ascends = increment > 0;
    let min = min.unwrap_or(if ascends { 1 } else { least });
    let max = max.unwrap_or(if ascends { greatest } else { -1 });
    let start = start.unwrap_or(if ascends { min } else { max });
    let sequence = Sequence {
        id: SequenceId(counters::random(workspace)),
        kind,
        first: start.into(),
        start,
        increment,
        min,
        max,
        lender: None,
        original: None,
    };
    if !sequence.suits(ty) {
        return Err(invalid(
            "a sequence needs an increment other than 0, and a start within limits that suit its type",
        ));
    }
    Ok(sequence)
}

/// The value of `ALTER COLUMN … RESTART [WITH value]`, which comes as a `START` option.
pub(super) fn restart_value(table: &Table, column: &Column, options: &[SequenceOptions]) -> Result<Option<i64>> {
    if column.counter().is_none_or(|pointer| pointer.kind == SequenceKind::Serial) {
        let message = format!("{}.{} is not an identity column", table.name, column.name);
        return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
    }
    match options {
        [] => Ok(None),
        [SequenceOptions::StartWith(value, _)] => number(value).map(Some),
        _ => Err(syntax::syntax_error("GENERATED must be followed by ALWAYS or BY DEFAULT")),
    }
}

fn number(expr: &Expr) -> Result<i64> {
    expr.to_string().parse().map_err(|_| invalid("a sequence's options must be BIGINTs"))
}

fn invalid(message: &str) -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, message)
}
