//! A query for one row by its primary key, which is answered with no operators.
//!
//! Making, starting and dropping even three operators costs several times what finding the row does. The key index
//! compares whole keys, so a filter that names the key and nothing else need not be run again.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, FetchType, LogicalPlan, Operator, SkipType};
use itertools::Itertools;
use silt_core::{Column, Error, Result};
use silt_part::BLOCK_ROWS;

use super::condition::Condition;
use super::table::SiltTable;
use crate::reader::{BlockRows, ReadCounters, ReadPriority};

pub struct OneRow {
    table: Arc<SiltTable>,
    key: Bytes,
    columns: Vec<Column>,
    schema: SchemaRef,
}

/// What some operators make of a scan, if all that they do is to choose its columns and to fix their values.
struct Selection {
    table: Arc<SiltTable>,
    /// The index among the table's columns of each output.
    outputs: Vec<usize>,
    equalities: Vec<Condition>,
    is_limited: bool,
}

impl Selection {
    fn read(plan: &LogicalPlan) -> Option<Self> {
        match plan {
            LogicalPlan::TableScan(scan) if scan.fetch.is_none() => {
                let table = SiltTable::from_provider(source_as_provider(&scan.source).ok()?)?;
                let outputs = scan.projection.clone().unwrap_or_else(|| (0..table.columns().len()).collect());
                Some(Self { table, outputs, equalities: Vec::new(), is_limited: false })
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
                    let column = &input.table.columns()[input.column_of(left, &filter.input)?];
                    // Equal keys of a plain `NUMERIC` may differ in their bytes.
                    let column = Some(column).filter(|column| column.ty != silt_core::ColumnType::AnyNumeric)?;
                    input.equalities.push(Condition::comparing(column, Operator::Eq, right.as_literal()?)?);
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

impl OneRow {
    /// Returns `None` unless the optimised plan gives some columns of the row that has one key.
    pub fn read(plan: &LogicalPlan) -> Option<Self> {
        let Selection { table, outputs, equalities, .. } = Selection::read(plan)?;
        let schema = &table.snapshot().table(table.id()).ok()?.schema;
        // If these fix every column of the key, then they fix nothing else.
        let condition = Condition::All(Some(equalities).filter(|all| all.len() == schema.key.len())?);
        let key = condition.keys(schema)?.into_iter().exactly_one().ok()?;
        let columns = outputs.iter().map(|&index| table.columns()[index].clone()).collect();
        outputs.iter().all_unique().then(|| Self { table, key, columns, schema: plan.schema().inner().clone() })
    }

    /// A batch of the row, or of no rows.
    pub async fn fetch(self) -> Result<RecordBatch> {
        let (reader, snapshot) = (self.table.reader(), self.table.snapshot());
        let table = snapshot.table(self.table.id())?;
        let Some(found) = reader.locate(snapshot, table, &[self.key]).await?.pop() else {
            return Ok(RecordBatch::new_empty(self.schema));
        };
        let (position, _) = found.rows[0];
        let wanted = BlockRows {
            table: table.id,
            part: found.part,
            block: position / BLOCK_ROWS,
            rows: vec![position % BLOCK_ROWS],
        };
        let context = reader.read_context(snapshot.lsn(), ReadCounters::default()).with_priority(ReadPriority::Lookup);
        let vectors = context.pick_rows(&wanted, &self.columns).await;
        if vectors.is_err() {
            reader.forget(table.id);
        }
        let arrays =
            vectors?.into_iter().zip(&self.columns).map(|(vector, column)| vector.to_arrow_at(column.ty, &[0]));
        let options = RecordBatchOptions::new().with_row_count(Some(1));
        RecordBatch::try_new_with_options(self.schema, arrays.try_collect()?, &options).map_err(Error::corrupt)
    }
}
