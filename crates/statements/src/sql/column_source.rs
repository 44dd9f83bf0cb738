//! Where a statement that writes back the rows of a query gets each column of a row.

use datafusion::sql::sqlparser::ast::Expr;
use silt_core::{Result, Value};
use silt_txn::defaults::Assigned;
use silt_txn::values::assign::OutputColumn;
use silt_txn::values::rows::RowWriter;

pub(super) enum ColumnSource {
    Value(Value),
    /// An output that is the column's old value.
    Kept(usize),
    Computed(usize),
    /// The column's sequence, or a new hidden key.
    Generated,
}

impl ColumnSource {
    /// `output` adds an expression to the query, and returns its index there.
    pub fn of(assigned: Assigned<'_>, output: impl FnOnce(Expr) -> usize) -> Self {
        match assigned {
            Assigned::Value(value) => Self::Value(value),
            Assigned::Expression(expr) => Self::Computed(output(expr.into_owned())),
            Assigned::Generated => Self::Generated,
        }
    }

    /// Sets a column of the writer's present row, for one row of the query.
    pub fn set(&self, writer: &mut RowWriter, column: usize, outputs: &[OutputColumn], row: usize) -> Result<()> {
        match *self {
            Self::Value(ref value) => writer.set(column, value.as_datum()),
            Self::Kept(output) => writer.set(column, outputs[output].values.get(row)),
            Self::Computed(output) => writer.set_output(column, &outputs[output], row)?,
            Self::Generated => writer.generate(column),
        }
        Ok(())
    }
}
