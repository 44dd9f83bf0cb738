//! Column defaults, for the columns that a write leaves out or sets to `DEFAULT`.
//!
//! A default that is an expression takes a query to evaluate. So its values are *drawn* many at a time, ahead of the rows
//! that need them.

use std::borrow::Cow;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr};
use futures::TryStreamExt;
use silt_core::{Column, ColumnDefault, Error, Result, SequenceKind, Value};
use silt_query::Overriding;
use silt_sql::stored_dates::{check_stored_dates, check_stored_instants};
use silt_sql::walk::walk_expressions_mut;

use crate::table_write::TableWrite;
use crate::values::assign;
use crate::values::hidden_keys::HiddenKeys;
use crate::values::literal::{self, Bindings};
use crate::values::rows::{RowWriter, Supply};
use crate::values::{stored, syntax};
use crate::workspace::Workspace;

/// The most defaults that are drawn at a time.
const MAX_DRAW: u64 = 8192;
/// A draw of long values ends early.
const MAX_DRAW_BYTES: usize = 16 << 20;

/// Readies the writer for its next row: moves a full batch to the buffer, and draws more defaults.
pub async fn refill(
    workspace: &mut Workspace,
    writer: &mut RowWriter,
    write: &mut TableWrite,
    bindings: &Bindings,
) -> Result<()> {
    if writer.is_full() {
        workspace.keep(write, writer.take_batch()).await?;
        tokio::task::yield_now().await;
    }
    for generator in writer.generators.iter_mut().filter(|generator| generator.needs_supply()) {
        let column = &writer.table.schema.columns[generator.column];
        generator.supply = Some(match column.counter() {
            Some(_) => {
                // A statement borrows as many as it has used, so what it cannot give back is less than it wrote.
                let wanted = writer.rows_ended.clamp(1, MAX_DRAW);
                Supply::Sequence(Box::pin(workspace.borrow_values(&writer.table, column, wanted)).await?)
            }
            None => Supply::HiddenKeys(HiddenKeys::new(&workspace.resources().host)),
        });
    }
    let count = (4 * writer.rows_ended).clamp(16, MAX_DRAW);
    for (column, values) in writer.drawn.iter_mut().filter(|(_, values)| values.is_empty()) {
        *values = Box::pin(draw_defaults(workspace, &writer.table.schema.columns[*column], count, bindings)).await?;
    }
    Ok(())
}

pub async fn draw_defaults(
    workspace: &mut Workspace,
    column: &Column,
    count: u64,
    bindings: &Bindings,
) -> Result<Vec<Value>> {
    let default = Expr::Identifier("DEFAULT".into());
    let expr = match assigned(&default, column, bindings)? {
        Assigned::Value(value) => return Ok(vec![value; count as usize]),
        Assigned::Expression(expr) => expr.into_owned(),
        Assigned::Generated => return Err(Error::internal("a sequence's values are borrowed, not drawn")),
    };
    let mut series = syntax::query("SELECT 1 FROM generate_series(1, $1)");
    let _ = walk_expressions_mut(&mut series, |part| {
        if literal::as_parameter(part).is_some() {
            *part = Expr::value(ast::Value::Number(count.to_string(), false));
        }
        ControlFlow::<()>::Continue(())
    });
    let query = syntax::select(vec![expr], syntax::select_of(&mut series).from.split_off(0), None);
    let mut rows = workspace.query(query, bindings).await?;
    let (mut values, mut size_bytes) = (Vec::new(), 0);
    while let Some(batch) = rows.try_next().await? {
        for drawn in assign::results(&batch, rows.columns(), bindings.zone())? {
            for row in 0..batch.num_rows() {
                let value = drawn.value_for(row, column, bindings.zone())?;
                size_bytes += value.as_datum().length_bytes();
                values.push(value);
                if size_bytes >= MAX_DRAW_BYTES {
                    return Ok(values);
                }
            }
        }
    }
    Ok(values)
}

/// What a statement puts in a column.
#[expect(clippy::large_enum_variant, reason = "it is matched at once, and never stored")]
pub enum Assigned<'a> {
    Value(Value),
    Expression(Cow<'a, Expr>),
    /// The next value of the column's sequence.
    Generated,
}

pub fn assigned<'a>(expr: &'a Expr, column: &Column, bindings: &Bindings) -> Result<Assigned<'a>> {
    let expr = match &column.default {
        _ if !syntax::is_default_keyword(expr) => Cow::Borrowed(expr),
        ColumnDefault::Constant(value) => return Ok(Assigned::Value(value.clone())),
        ColumnDefault::Counter(_) => return Ok(Assigned::Generated),
        ColumnDefault::OldSequence(_) => return Err(Error::internal("a sequence has not been joined")),
        ColumnDefault::Expression(sql) => {
            let expr = stored::expression(sql)?;
            check_stored_dates(&expr, bindings.zone())?;
            check_stored_instants(&expr, bindings.zone())?;
            Cow::Owned(expr)
        }
    };
    let Some(value) = bindings.literal(&expr, column.ty)? else {
        return Ok(Assigned::Expression(bindings.joined_for(&expr, column)?.map_or(expr, Cow::Owned)));
    };
    Ok(Assigned::Value(value))
}

/// Whether an `INSERT` ignores the value that it gives to a column, in favour of the column's sequence. It fails if the
/// column may not be given one.
pub fn is_overridden(column: &Column, overriding: Overriding) -> Result<bool> {
    match (column.counter().map(|pointer| pointer.kind), overriding) {
        (Some(SequenceKind::Always), Overriding::Nothing) => Err(syntax::generated_always(column)),
        (Some(SequenceKind::Always | SequenceKind::ByDefault), Overriding::UserValue) => Ok(true),
        _ => Ok(false),
    }
}

/// What an `INSERT` puts in a column, given this expression for it.
pub fn inserted<'a>(
    expr: &'a Expr,
    column: &Column,
    overriding: Overriding,
    bindings: &Bindings,
) -> Result<Assigned<'a>> {
    if !syntax::is_default_keyword(expr) && is_overridden(column, overriding)? {
        return Ok(Assigned::Generated);
    }
    assigned(expr, column, bindings)
}
