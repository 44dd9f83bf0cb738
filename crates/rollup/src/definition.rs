//! What a rollup holds: for each combination of its keys, sums of integers.
//!
//! Measure 0 counts the rows. A count is a sum of ones and zeros. A sum is that of its values' digits, beside a count that says
//! whether it is null. The scale of a plain `NUMERIC` is one more key, so a sum never shows the scale of a row that has died.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Int32Array, Int64Array, RecordBatch};
use datafusion::arrow::compute::{cast, filter_record_batch, is_not_null};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Field, Int64Type, Schema, SchemaRef};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue, exec_datafusion_err, internal_err};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::StreamExt;
use futures::stream::BoxStream;
use itertools::Itertools;
use silt_cells::CellLayout;
use silt_core::catalog::Table;
use silt_core::{Column, Result, TableId};
use silt_part::arrow_type;
use silt_scan::leaf::SiltTable;
use silt_sql::batch_rows::BatchRowLimit;
use silt_sql::error::to_datafusion;
use silt_sql::scratch;
use silt_sql::types::NUMERIC;
use xxhash_rust::xxh3::xxh3_128;

use crate::shard::RollupShard;

/// What a function may build for one batch. One that needs more suspends the rollup.
const MAX_SCRATCH_BYTES: usize = 64 << 20;
const DIGITS: DataType = DataType::Decimal128(38, 0);

/// Whether values of this type are equal only if their bytes are.
pub fn is_plain(ty: &DataType) -> bool {
    !ty.is_floating() && !ty.is_nested() && !matches!(ty, DataType::Interval(_) | DataType::Duration(_))
}

/// The type that holds an exact sum of such values, if there is one.
pub fn sum_type(ty: &DataType) -> Option<DataType> {
    match *ty {
        DataType::Int16 | DataType::Int32 | DataType::Int64 => Some(DIGITS),
        DataType::Decimal128(_, scale) => Some(DataType::Decimal128(38, scale)),
        NUMERIC => Some(NUMERIC),
        _ => None,
    }
}

/// What a rollup means, in optimised expressions of its table's unqualified columns.
#[derive(Clone, Default, PartialEq)]
pub struct RollupShape {
    /// They are tested in turn.
    pub conditions: Vec<Expr>,
    pub keys: Vec<Expr>,
    pub counts: Vec<Expr>,
    pub sums: Vec<Expr>,
    /// The key that is a bucket of time, and how many microseconds of it are stored together.
    pub period: Option<(usize, i64)>,
}

/// Where the parts of one of the shape's sums are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SumPlace {
    /// These two are measures.
    pub digits: usize,
    pub count: usize,
    /// The key that has the scale of a plain `NUMERIC`.
    pub scale: Option<usize>,
}

#[derive(Clone)]
pub struct RollupDefinition {
    pub(crate) table: TableId,
    /// All of the table's columns, and those that are read.
    table_columns: Vec<Column>,
    pub(crate) columns: Vec<Column>,
    shape: RollupShape,
    sum_places: Vec<SumPlace>,
    /// The shape's conditions, keys, counts and sums.
    compiled: [Vec<Arc<dyn PhysicalExpr>>; 4],
    schema: SchemaRef,
    layout: CellLayout,
    fingerprint: u128,
    /// It takes only the rows of this.
    shard: RollupShard,
}

impl RollupDefinition {
    pub fn new(table: &Table, mut shape: RollupShape, properties: &ExecutionProps) -> DataFusionResult<Self> {
        let table_columns = table.schema.visible_columns().to_vec();
        let read = shape.lists().into_iter().flatten().flat_map(Expr::column_refs).map(|it| &it.name).collect_vec();
        let columns = table_columns.iter().filter(|column| read.contains(&&column.name)).cloned().collect_vec();
        let fields = columns.iter().map(|column| Field::new(&column.name, arrow_type(column.ty), column.nullable));
        let rows = DFSchema::try_from(Schema::new(fields.collect_vec()))?;

        let mut keys: Vec<DataType> = shape.keys.iter().map(|key| key.get_type(&rows)).try_collect()?;
        for sum in &shape.sums {
            if sum.nullable(&rows)? && !shape.counts.contains(sum) {
                shape.counts.push(sum.clone());
            }
        }
        let mut measures = vec![DataType::Int64; 1 + shape.counts.len()];
        let mut sum_places = Vec::new();
        for sum in &shape.sums {
            let ty = sum.get_type(&rows)?;
            let scale = (ty == NUMERIC).then_some(keys.len());
            sum_places.push(SumPlace { digits: measures.len(), count: shape.count_of(sum).unwrap_or(0), scale });
            keys.extend(scale.map(|_| DataType::Int32));
            measures.push(if ty.is_integer() { DataType::Int64 } else { DIGITS });
        }
        let mut layout = CellLayout::new(&keys, measures.len()).map_err(to_datafusion)?;
        if let Some((key @ 1.., micros)) = shape.period {
            let is_date = keys[key] == DataType::Date32;
            layout = layout.with_periods(key, if is_date { micros / MICROSECONDS_IN_DAY } else { micros });
        }
        let keys = keys.into_iter().enumerate().map(|(at, ty)| Field::new(format!("key {at}"), ty, true));
        let measures = measures.into_iter().enumerate().map(|(at, ty)| Field::new(format!("measure {at}"), ty, false));
        let schema = Arc::new(Schema::new(keys.chain(measures).collect_vec()));

        let compile = |expr| create_physical_expr(expr, &rows, properties, &Default::default());
        let [conditions, keys, counts, sums] = shape.lists().map(|list| list.iter().map(compile).try_collect());
        let compiled = [conditions?, keys?, counts?, sums?];
        let read = columns.iter().map(|column| (&column.name, column.id, column.ty)).collect_vec();
        let spelled = |list: &[Expr]| list.iter().map(spelled_out).try_collect();
        let lists: Vec<Vec<_>> = shape.lists().into_iter().map(spelled).try_collect()?;
        let fingerprint = xxh3_128(format!("{:?}", (table.id, read, lists, shape.period, &sum_places)).as_bytes());
        let (table, shard) = (table.id, RollupShard::WHOLE);
        Ok(Self { table, table_columns, columns, shape, sum_places, compiled, schema, layout, fingerprint, shard })
    }

    pub(crate) fn of(&self, shard: RollupShard) -> Self {
        Self { shard, ..self.clone() }
    }

    pub(crate) fn can_be_divided(&self) -> bool {
        !self.shape.keys.is_empty()
    }

    /// The keys that decide a row's shard. The time is left out if there are others, so that each shard has its share of any
    /// window, and a group's buckets are added up before they are sent.
    fn dividing_keys(&self) -> impl Iterator<Item = &Arc<dyn PhysicalExpr>> {
        let [_, keys, ..] = &self.compiled;
        let time = self.shape.period.map(|(key, _)| key).filter(|_| keys.len() > 1);
        keys.iter().enumerate().filter(move |&(at, _)| Some(at) != time).map(|(_, key)| key)
    }

    /// Its counts include those that its sums need.
    pub fn shape(&self) -> &RollupShape {
        &self.shape
    }

    pub fn columns_read(&self) -> &[Column] {
        &self.columns
    }

    pub fn sum_places(&self) -> &[SumPlace] {
        &self.sum_places
    }

    /// The keys, and then the measures.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    pub fn layout(&self) -> &CellLayout {
        &self.layout
    }

    /// Two nodes have the same one only if their cells mean the same.
    pub fn fingerprint(&self) -> u128 {
        self.fingerprint
    }

    /// Whether the names in the definition mean the same in this snapshot of a table.
    pub fn fits(&self, table: &SiltTable) -> bool {
        self.table == table.id() && self.table_columns == table.columns()
    }

    /// The rows that pass the conditions, as batches of [`Self::schema`].
    pub fn inputs(
        self: &Arc<Self>,
        rows: BoxStream<'static, Result<RecordBatch>>,
    ) -> DataFusionResult<SendableRecordBatchStream> {
        let definition = Arc::clone(self);
        let inputs = rows.map(move |batch| definition.inputs_of(batch.map_err(to_datafusion)?));
        let inputs = RecordBatchStreamAdapter::new(Arc::clone(&self.schema), inputs);
        let pool: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(MAX_SCRATCH_BYTES));
        scratch::counted_in(&pool, Arc::new(BatchRowLimit::new(MAX_SCRATCH_BYTES, 1)), || Ok(Box::pin(inputs)))
    }

    fn inputs_of(&self, mut batch: RecordBatch) -> DataFusionResult<RecordBatch> {
        let [conditions, keys, counts, sums] = &self.compiled;
        // A constant that fails must do so only if some row needs it.
        for condition in conditions {
            if batch.num_rows() > 0 {
                let passes = condition.evaluate(&batch)?.into_array(batch.num_rows())?;
                batch = filter_record_batch(&batch, as_boolean_array(&passes)?)?;
            }
        }
        if self.shard != RollupShard::WHOLE && batch.num_rows() > 0 {
            let keys = self.dividing_keys().map(|key| key.evaluate(&batch)?.into_array(batch.num_rows()));
            let picks = self.shard.picks(&keys.collect::<DataFusionResult<Vec<_>>>()?, batch.num_rows())?;
            batch = filter_record_batch(&batch, &picks)?;
        }
        if batch.num_rows() == 0 {
            return Ok(RecordBatch::new_empty(Arc::clone(&self.schema)));
        }
        let evaluate = |expr: &Arc<dyn PhysicalExpr>| expr.evaluate(&batch)?.into_array(batch.num_rows());
        let mut keys: Vec<ArrayRef> = keys.iter().map(evaluate).try_collect()?;
        let mut measures: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_value(1, batch.num_rows()))];
        for counted in counts {
            measures.push(cast(&is_not_null(&evaluate(counted)?)?, &DataType::Int64)?);
        }
        for (summed, place) in sums.iter().zip(&self.sum_places) {
            let values = evaluate(summed)?;
            if place.count == 0 && values.null_count() > 0 {
                return internal_err!("a value that was planned not to be null is null");
            }
            let (digits, scales) = digits_and_scales(&values)?;
            measures.push(digits);
            keys.extend(scales);
        }
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), [keys, measures].concat())?)
    }
}

impl RollupShape {
    pub fn lists(&self) -> [&[Expr]; 4] {
        [&self.conditions, &self.keys, &self.counts, &self.sums]
    }

    /// Its first condition, if that only leaves out the rows from before some time. Also that column, and that time.
    pub fn start(&self) -> Option<(&Expr, &str, i64)> {
        let condition = self.conditions.first()?;
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::GtEq, right }) = condition else { return None };
        let &ScalarValue::TimestampMicrosecond(since, _) = right.as_literal()? else { return None };
        Some((condition, &left.try_as_col()?.name, since?))
    }

    /// The measure that counts this expression.
    pub fn count_of(&self, expr: &Expr) -> Option<usize> {
        self.counts.iter().position(|counted| counted == expr).map(|at| at + 1)
    }
}

/// A printed expression may lack parentheses, so every part is printed by itself too. A printed literal may lack quotes, nulls and its type,
/// so each is given by its type and its bytes.
fn spelled_out(expr: &Expr) -> DataFusionResult<Vec<String>> {
    let mut parts = Vec::new();
    let note = |part: &Expr| {
        parts.push(format!("{} {part}", part.variant_name()));
        if let Some(value) = part.as_literal() {
            let converter = RowConverter::new(vec![SortField::new(value.data_type())])?;
            let rows = converter.convert_columns(&[value.to_array()?])?;
            parts.push(format!("{} {:?}", value.data_type(), rows.row(0).data()));
        }
        Ok(false)
    };
    silt_sql::plan_walk::Walk::exists(expr, note)?;
    Ok(parts)
}

/// A null has the digits 0. Only plain `NUMERIC`s have scales.
fn digits_and_scales(values: &ArrayRef) -> DataFusionResult<(ArrayRef, Option<ArrayRef>)> {
    let decimals = |digits: Vec<i128>| Arc::new(Decimal128Array::from(digits).with_data_type(DIGITS));
    Ok(match *values.data_type() {
        DataType::Decimal128(..) => {
            (decimals(values.as_primitive::<Decimal128Type>().iter().map(Option::unwrap_or_default).collect()), None)
        }
        NUMERIC => {
            let numbers = values.as_binary_view();
            let at = |row| if numbers.is_null(row) { Some((0, 0)) } else { silt_part::numeric::small_at(numbers, row) };
            let split: Option<(Vec<i128>, Vec<u16>)> = (0..numbers.len()).map(at).collect();
            let (digits, scales) =
                split.ok_or_else(|| exec_datafusion_err!("a NUMERIC is not finite, or does not fit in 128 bits"))?;
            (decimals(digits), Some(Arc::new(Int32Array::from_iter_values(scales.into_iter().map(i32::from)))))
        }
        _ if values.null_count() == 0 => (cast(values, &DataType::Int64)?, None),
        _ => {
            let integers = cast(values, &DataType::Int64)?;
            let integers = integers.as_primitive::<Int64Type>().iter().map(Option::unwrap_or_default);
            (Arc::new(Int64Array::from_iter_values(integers)), None)
        }
    })
}
