//! Declaring `SERIAL` and identity columns, and restarting their numbering.

use datafusion::sql::sqlparser::ast::{DataType, Expr, GeneratedAs, SequenceOptions, Value, ValueWithSpan};
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::{Column, ColumnDefault, ColumnType, Error, Result, Sequence, SequenceId, SequenceKind};
use silt_log::{Alteration, Ddl};
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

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
        id: new_id(workspace),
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

/// The DDL that gives a column a sequence like its present one, which begins at `first`.
pub(crate) fn renumber(workspace: &Workspace, table: &Table, column: &Column, first: i128) -> Ddl {
    Ddl::AlterTable {
        name: table.name.clone(),
        if_exists: false,
        alterations: vec![renumbering(workspace, column, first)],
    }
}

fn renumbering(workspace: &Workspace, column: &Column, first: i128) -> Alteration {
    let old = column.sequence().expect("only a column with a sequence is renumbered");
    // It still names a lender that has been dropped. An heir and `UNDROP` find the borrowers by that.
    let new = Sequence { id: new_id(workspace), first, ..*old };
    workspace.note_renumbering(&new);
    Alteration::SetDefault { name: column.name.clone(), default: ColumnDefault::Sequence(new) }
}

/// `ALTER COLUMN … RESTART [WITH value]`, where the value comes as a `START` option.
pub(super) fn restart(
    workspace: &Workspace,
    table: &Table,
    column: &Column,
    options: &[SequenceOptions],
) -> Result<Alteration> {
    let Some(sequence) = column.sequence().filter(|sequence| sequence.kind != SequenceKind::Serial) else {
        let message = format!("{}.{} is not an identity column", table.name, column.name);
        return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
    };
    let first = match options {
        [] => sequence.start,
        [SequenceOptions::StartWith(value, _)] => number(value)?,
        _ => return Err(syntax::syntax_error("GENERATED must be followed by ALWAYS or BY DEFAULT")),
    };
    check_within(table, column, first)?;
    Ok(renumbering(workspace, column, first.into()))
}

pub(crate) fn check_within(table: &Table, column: &Column, value: i64) -> Result<()> {
    if column.sequence().is_some_and(|sequence| (sequence.min..=sequence.max).contains(&value)) {
        return Ok(());
    }
    Err(Error::invalid(
        SqlState::OUT_OF_RANGE,
        format!("{value} is outside the limits of {}", table.sequence_name(column)),
    ))
}

fn number(expr: &Expr) -> Result<i64> {
    expr.to_string().parse().map_err(|_| invalid("a sequence's options must be BIGINTs"))
}

fn invalid(message: &str) -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, message)
}

/// What `RESTART IDENTITY` adds to the truncation of a table.
pub(super) fn restarts(workspace: &Workspace, catalog: &Catalog, table: &Table) -> Vec<Ddl> {
    let restart = |column: &Column| Some(renumber(workspace, table, column, column.sequence()?.start.into()));
    table.schema.columns.iter().filter(|column| catalog.owns_sequence(column)).filter_map(restart).collect()
}

fn new_id(workspace: &Workspace) -> SequenceId {
    SequenceId(workspace.resources().host.random.next_u64())
}
