//! Column defaults, for the columns that a write leaves out or sets to `DEFAULT`.
//!
//! A default that is an expression takes a query to evaluate. So its values are *drawn* many at a time, ahead of the rows
//! that need them.

use std::borrow::Cow;

use datafusion::sql::sqlparser::ast::Expr;
use futures::TryStreamExt;
use silt_core::{Column, ColumnDefault, Result, Value};

use crate::table_write::TableWrite;
use crate::values::assign::{self, OutputColumn};
use crate::values::hidden_keys::HiddenKeys;
use crate::values::literal::Bindings;
use crate::values::rows::RowWriter;
use crate::values::syntax;
use crate::workspace::Workspace;

/// The most defaults that are drawn at a time.
const MAX_DRAW: u64 = 8192;

/// Readies the writer for its next row: moves a full batch to the buffer, and draws more defaults.
pub(crate) async fn refill(
    workspace: &mut Workspace,
    writer: &mut RowWriter,
    write: &mut TableWrite,
    bindings: &Bindings,
) -> Result<()> {
    if writer.is_full() {
        workspace.keep(write, writer.take_batch()).await?;
        tokio::task::yield_now().await;
    }
    if writer.lacks_hidden_keys() {
        writer.hidden_keys = Some(HiddenKeys::new(&workspace.resources().host));
    }
    let count = (4 * writer.rows_ended).clamp(16, MAX_DRAW);
    for (column, values) in writer.drawn.iter_mut().filter(|(_, values)| values.is_empty()) {
        *values = Box::pin(draw_defaults(workspace, &writer.table.schema.columns[*column], count, bindings)).await?;
    }
    Ok(())
}

pub(crate) async fn draw_defaults(
    workspace: &mut Workspace,
    column: &Column,
    count: u64,
    bindings: &Bindings,
) -> Result<Vec<Value>> {
    let default = Expr::Identifier("DEFAULT".into());
    let expr = match assigned(&default, column, bindings)? {
        Assigned::Value(value) => return Ok(vec![value; count as usize]),
        Assigned::Expression(expr) => expr.into_owned(),
    };
    let mut series = syntax::query(&format!("SELECT 1 FROM generate_series(1, {count})"))?;
    let query = syntax::select(vec![expr], syntax::select_of(&mut series).from.split_off(0), None);
    let mut rows = workspace.query(query, bindings).await?;
    let mut values = Vec::new();
    while let Some(batch) = rows.try_next().await? {
        for OutputColumn { ty, values: drawn } in assign::outputs(&batch, bindings.zone())? {
            for datum in drawn.iter() {
                values.push(bindings.assign(ty, datum, column.ty)?);
            }
        }
    }
    Ok(values)
}

/// What a statement puts in a column.
#[expect(clippy::large_enum_variant, reason = "it is matched at once, and never stored")]
pub(crate) enum Assigned<'a> {
    Value(Value),
    Expression(Cow<'a, Expr>),
}

pub(crate) fn assigned<'a>(expr: &'a Expr, column: &Column, bindings: &Bindings) -> Result<Assigned<'a>> {
    let expr = match &column.default {
        _ if !syntax::is_default_keyword(expr) => Cow::Borrowed(expr),
        ColumnDefault::Constant(value) => return Ok(Assigned::Value(value.clone())),
        ColumnDefault::Expression(sql) => Cow::Owned(syntax::expression(sql)?),
    };
    Ok(bindings.literal(&expr, column.ty)?.map_or(Assigned::Expression(expr), Assigned::Value))
}
