//! A query for one row by its primary key, which is answered with no operators.
//!
//! Making, starting and dropping even three operators costs several times what finding the row does. The key index
//! compares whole keys, so a filter that names the key and nothing else need not be run again.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, FetchType, LogicalPlan, Operator, SkipType, TableScan};
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::{Column, ColumnType, Error, Result, TableId};
use silt_part::BLOCK_ROWS;

use super::condition::Condition;
use super::table::SiltTable;
use crate::reader::{BlockRows, ReadCounters, ReadPriority, ReadSnapshot, TableReader};

/// Such a query, at any snapshot and with any values for its placeholders.
pub struct OneRowPlan {
    table: TableId,
    /// Each column of the key, and the literal or the placeholder that it must equal.
    equalities: Vec<(Column, Expr)>,
    columns: Vec<Column>,
    schema: SchemaRef,
}

pub struct OneRow {
    plan: Arc<OneRowPlan>,
    reader: TableReader,
    snapshot: ReadSnapshot,
    key: Bytes,
}

/// What some operators make of a scan, if all that they do is to choose its columns and to fix their values.
struct Selection<'a> {
    scan: &'a TableScan,
    /// The index among the table's columns of each output.
    outputs: Vec<usize>,
    equalities: Vec<(usize, &'a Expr)>,
    is_limited: bool,
}

impl<'a> Selection<'a> {
    fn read(plan: &'a LogicalPlan) -> Option<Self> {
        match plan {
            LogicalPlan::TableScan(scan) if scan.fetch.is_none() => {
                let all = || (0..scan.source.schema().fields().len()).collect();
                let outputs = scan.projection.clone().unwrap_or_else(all);
                Some(Self { scan, outputs, equalities: Vec::new(), is_limited: false })
            }
            LogicalPlan::SubqueryAlias(alias) => Self::read(&alias.input),
            LogicalPlan::Projection(projection) => {
                let input = Self::read(&projection.input)?;
                let outputs = projection.expr.iter().map(|expr| input.column_of(expr, &projection.input));
                Some(Self { outputs: outputs.collect::<Option<_>>()?, ..input })
            }
            LogicalPlan::Filter(filter) => {
                let mut input = Self::read(&filter.input).filter(|input| !input.is_limited)?;
                for conjunct in split_conjunction(&filter.predicate) {
                    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = conjunct else { return None };
                    input.equalities.push((input.column_of(left, &filter.input)?, right));
                }
                Some(input)
            }
            LogicalPlan::Limit(limit) => match (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?) {
                (SkipType::Literal(0), FetchType::Literal(Some(1..))) => {
                    Some(Self { is_limited: true, ..Self::read(&limit.input)? })
                }
                _ => None,
            },
            _ => None,
        }
    }

    /// `plan` is the one that this was read from.
    fn column_of(&self, expr: &Expr, plan: &LogicalPlan) -> Option<usize> {
        match expr {
            Expr::Alias(alias) => self.column_of(&alias.expr, plan),
            _ => Some(self.outputs[plan.schema().maybe_index_of_column(expr.try_as_col()?)?]),
        }
    }
}

impl OneRowPlan {
    /// Returns `None` unless the optimised plan may give some columns of the row that has one key. It is valid for as long
    /// as the scan's table keeps its schema.
    pub fn read(plan: &LogicalPlan, table_of: impl FnOnce(&TableScan) -> Option<Arc<Table>>) -> Option<Arc<Self>> {
        let Selection { scan, outputs, equalities, .. } = Selection::read(plan)?;
        let table = table_of(scan)?;
        let column = |index: usize| table.schema.columns[index].clone();
        let equalities = equalities.into_iter().map(|(index, value)| (column(index), value.clone())).collect_vec();
        // If these fix every column of the key, then they fix nothing else. Equal keys of a plain `NUMERIC` may differ in their bytes.
        let may_be_key = equalities.len() == table.schema.key.len()
            && equalities.iter().all(|(column, _)| column.ty != ColumnType::AnyNumeric);
        // The scan has the error for a held column.
        let reads_held = outputs.iter().any(|&index| table.schema.is_held(table.schema.columns[index].id));
        (may_be_key && !reads_held && outputs.iter().all_unique()).then(|| {
            let columns = outputs.into_iter().map(column).collect();
            Arc::new(Self { table: table.id, equalities, columns, schema: plan.schema().inner().clone() })
        })
    }

    /// Returns `None` unless the values make exactly one key. `value_of` gives those of placeholders.
    pub fn bind<'a>(
        self: &'a Arc<Self>,
        value_of: impl Fn(&Expr) -> Option<&'a ScalarValue>,
        reader: &TableReader,
        snapshot: &ReadSnapshot,
    ) -> Option<OneRow> {
        let equality = |(column, value): &'a (Column, Expr)| {
            Condition::comparing(column, Operator::Eq, value.as_literal().or_else(|| value_of(value))?)
        };
        let condition = Condition::All(self.equalities.iter().map(equality).collect::<Option<_>>()?);
        let key = condition.keys(&snapshot.table(self.table).ok()?.schema)?.into_iter().exactly_one().ok()?;
        Some(OneRow { plan: self.clone(), reader: reader.clone(), snapshot: snapshot.clone(), key })
    }
}

impl OneRow {
    /// The same as [`OneRowPlan::read`] and [`OneRowPlan::bind`], for a plan that has its values and its snapshot.
    pub fn read(plan: &LogicalPlan) -> Option<Self> {
        let mut scanned = None;
        let plan = OneRowPlan::read(plan, |scan| {
            let table = scanned.insert(SiltTable::from_provider(source_as_provider(&scan.source).ok()?)?);
            table.snapshot().table(table.id()).ok().cloned()
        })?;
        let table = scanned?;
        plan.bind(|_| None, table.reader(), table.snapshot())
    }

    pub fn schema(&self) -> SchemaRef {
        self.plan.schema.clone()
    }

    /// A batch of the row, or of no rows.
    pub async fn fetch(self) -> Result<RecordBatch> {
        let Self { plan, reader, snapshot, key } = self;
        let table = snapshot.table(plan.table)?;
        let Some(found) = reader.locate(&snapshot, table, &[key]).await?.pop() else {
            return Ok(RecordBatch::new_empty(plan.schema.clone()));
        };
        let (position, _) = found.rows[0];
        let wanted = BlockRows {
            table: table.id,
            part: found.part,
            block: position / BLOCK_ROWS,
            rows: vec![position % BLOCK_ROWS],
        };
        let context = reader.read_context(snapshot.lsn(), ReadCounters::default()).with_priority(ReadPriority::Lookup);
        let vectors = context.pick_rows(&wanted, &plan.columns).await;
        if vectors.is_err() {
            reader.forget(table.id);
        }
        let arrays =
            vectors?.into_iter().zip(&plan.columns).map(|(vector, column)| vector.to_arrow_at(column.ty, &[0]));
        let options = RecordBatchOptions::new().with_row_count(Some(1));
        RecordBatch::try_new_with_options(plan.schema.clone(), arrays.try_collect()?, &options).map_err(Error::corrupt)
    }
}
