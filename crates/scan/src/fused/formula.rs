//! Rows that have not been widened yet, and expressions that widen only the columns that they use.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use itertools::Itertools;
use silt_core::ColumnType;
use silt_part::vector::{Code, Codes, Numerics, Values};
use silt_part::{Vector, arrow_type, prefetch_ahead};
use silt_sql::error::to_datafusion;
use silt_sql::plan_walk::Walk;

use super::Expr;

/// A stored column: one of the scan's, or of a table that is joined to it.
#[derive(Clone, Copy, PartialEq)]
pub struct StoredColumn {
    /// Its place among a frame's vectors.
    pub vector: usize,
    /// Which table it is of: 0 for the scan's, and then each join's.
    pub table: usize,
    pub ty: ColumnType,
}

/// Some rows of one block, and the rows that they are joined to.
pub struct Frame {
    pub vectors: Arc<[Arc<Vector>]>,
    /// For each table, where each of the frame's rows lies in its vectors.
    pub rows: Vec<Vec<u32>>,
}

impl Frame {
    pub fn len(&self) -> usize {
        self.rows[0].len()
    }

    pub fn column(&self, input: StoredColumn) -> (&Vector, &[u32]) {
        (&self.vectors[input.vector], &self.rows[input.table])
    }

    /// Only these of its rows.
    pub fn pick(&self, picks: &[u32]) -> Self {
        let rows = self.rows.iter().map(|rows| picks.iter().map(|&pick| rows[pick as usize]).collect());
        Self { vectors: self.vectors.clone(), rows: rows.collect() }
    }
}

/// Expressions, renumbered to a batch of just the columns that they use.
pub struct FrameFormula {
    pub inputs: Vec<StoredColumn>,
    expressions: Vec<Expr>,
    schema: SchemaRef,
}

impl FrameFormula {
    /// The columns in `expressions` are indexes into `stored`.
    pub fn new(expressions: &[Expr], stored: &[StoredColumn]) -> Option<Self> {
        let used = expressions.iter().flat_map(collect_columns).map(|column| column.index()).sorted().dedup();
        let inputs = used.map(|index| stored[index]).collect_vec();
        let renumber = |column: &Column| {
            let index = inputs.iter().position(|input| input.vector == column.index()).expect("it was collected");
            Arc::new(Column::new(column.name(), index)) as Expr
        };
        let expressions = expressions.iter().map(|expr| substitute(expr, renumber)).collect::<Option<_>>()?;
        let fields = inputs.iter().map(|input| Field::new(input.vector.to_string(), arrow_type(input.ty), true));
        Some(Self { schema: Arc::new(Schema::new(fields.collect_vec())), inputs, expressions })
    }

    pub fn expressions(&self) -> &[Expr] {
        &self.expressions
    }

    /// Of one of its expressions, or a subexpression of one.
    pub fn type_of(&self, expr: &Expr) -> Option<DataType> {
        expr.data_type(&self.schema).ok()
    }

    pub fn evaluate(&self, frame: &Frame) -> Result<Vec<ArrayRef>> {
        let widen = |&input: &StoredColumn| {
            let (vector, rows) = frame.column(input);
            vector.to_arrow_at(input.ty, rows).map_err(to_datafusion)
        };
        self.evaluate_on(self.inputs.iter().map(widen).try_collect()?, frame.len())
    }

    /// Takes an array for each input.
    pub fn evaluate_on(&self, arrays: Vec<ArrayRef>, rows: usize) -> Result<Vec<ArrayRef>> {
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options)?;
        self.expressions.iter().map(|expr| expr.evaluate(&batch)?.into_array(rows)).collect()
    }
}

/// The least and the greatest, and each row's offset from the least, of a vector that is known to be of integers, or
/// of numbers at one scale.
pub fn integers(vector: &Vector) -> (i64, i64, &Codes) {
    let (Values::Ints { min, max, offsets } | Values::Numerics(Numerics { min, max, offsets, .. })) = vector.values()
    else {
        unreachable!("it is not of integers")
    };
    (*min, *max, offsets)
}

/// A row's code, for a loop over a frame's rows. Most of a scan's time is the wait for these.
#[inline(always)]
pub fn code_at<C: Code>(codes: &[C], row: u32) -> u64 {
    // With a byte a row, the processor keeps up by itself.
    if size_of::<C>() > 1 {
        prefetch_ahead(codes, row as usize);
    }
    codes[row as usize].wide()
}

/// Replaces each column of an expression.
pub fn substitute(expr: &Expr, replace: impl Fn(&Column) -> Expr) -> Option<Expr> {
    let replace = |expr: Expr| Ok(expr.downcast_ref().map(&replace).map_or(Transformed::no(expr), Transformed::yes));
    expr.clone().transform_up(replace).ok().map(|replaced| replaced.data)
}

/// Where a predicate's result is true, and not false or null.
pub fn truths(result: &ArrayRef) -> BooleanBuffer {
    let Some(result) = result.as_boolean_opt() else { return BooleanBuffer::new_unset(result.len()) };
    result.nulls().map_or_else(|| result.values().clone(), |nulls| result.values() & nulls.inner())
}

/// [`Vec::retain`] with no branch to mispredict.
pub fn retain(mut picks: Vec<u32>, is_kept: impl Fn(usize) -> bool) -> Vec<u32> {
    let mut kept = 0;
    for index in 0..picks.len() {
        let pick = picks[index];
        picks[kept] = pick;
        kept += usize::from(is_kept(pick as usize));
    }
    picks.truncate(kept);
    picks
}
