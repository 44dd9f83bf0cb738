//! The three things that are done with a definition's summaries. Each is a fused aggregate.
//!
//! ```text
//! aggregate  rows of a part ─▶ a layer          the kept filters, grouped by the dimensions
//! flatten    layers ─▶ one layer                grouped by the dimensions again
//! answer     layers ─▶ the query's groups       the steps that were put off, grouped by the query's keys
//! ```
//!
//! A [`Layer`] is a block like any other, so filtering a cube or joining a summary is as fast as it is for rows.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, new_null_array};
use datafusion::arrow::compute::kernels::{cmp::eq, numeric::neg};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{Result, exec_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::Column;
use itertools::Itertools;
use silt_core::ColumnType;
use silt_part::{BLOCK_ROWS, Vector, arrow_type};
use silt_sql::error::to_datafusion;

use super::definition::{StepRole, SummaryDefinition};
use super::measures::{Measures, exactly, without_empty};
use crate::fused::Expr;
use crate::fused::chain::{BlockFilter, Chain};
use crate::fused::formula::substitute;
use crate::fused::grouping::{Aggregate, Grouping};
use crate::fused::groups::PartialGroups;
use crate::leaf::ScanBlock;
use crate::reader::BlockId;

/// A row for each group: its dimensions, its measures, and then each extreme again, of the rows that were taken back.
#[derive(Clone)]
pub struct Layer(Arc<[Arc<Vector>]>);

impl Layer {
    pub fn groups(&self) -> usize {
        self.0[0].len()
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(|vector| vector.size_bytes()).sum()
    }

    fn as_block(&self, of: &BlockId) -> ScanBlock {
        ScanBlock { id: BlockId { rows: self.groups() as u32, ..of.clone() }, vectors: self.0.to_vec(), live: None }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Sign {
    Added,
    TakenBack,
}

pub struct Recipe {
    pub aggregate: Pass,
    flatten: Pass,
    answer: Pass,
    measures: Arc<Measures>,
    dimensions: usize,
    /// Of a layer's columns.
    types: Vec<ColumnType>,
}

impl Recipe {
    pub fn new(definition: &SummaryDefinition, keys: &[Expr], block_filter: &BlockFilter) -> Option<Self> {
        let chain = block_filter.chain();
        let measures = &definition.measures.all;
        let dimensions = definition.dimensions.len();
        let scanned = chain.scan().spec().columns.iter().map(|column| column.ty).collect_vec();
        let held = measures.iter().chain(definition.measures.extremes().map(|index| &measures[index])).collect_vec();
        let types = definition.dimensions.iter().map(|&(_, ty)| ty).chain(held.iter().map(|it| it.ty)).collect_vec();
        let column = |index| Arc::new(Column::new("", index)) as Expr;
        let combined = (dimensions..).zip(&held).map(|(index, it)| (it.combiner(), vec![column(index)], None));

        let kept = chain.restated(&scanned, |index| index, |step| definition.roles[step] == StepRole::Kept)?;
        let by = definition.dimensions.iter().map(|(expr, _)| expr.clone()).collect_vec();
        let calls = measures.iter().map(|it| (it.function.clone(), it.arguments.clone(), it.filter.clone()));
        let aggregate = Pass::new(block_filter, kept, &by, calls)?;

        let bare = chain.restated(&types, |index| index, |_| false)?;
        let flatten = Pass::new(block_filter, bare, &(0..dimensions).map(column).collect_vec(), combined.clone())?;

        let place = |index: usize| definition.place_of(index).unwrap_or_else(|| types.len() + index - scanned.len());
        let put_off = chain.restated(&types, place, |step| definition.roles[step] == StepRole::PutOff)?;
        let restate = |key: &Expr| match by.iter().position(|dimension| Arc::ptr_eq(dimension, key)) {
            Some(index) => Some(column(index)),
            None => substitute(key, |it| column(place(it.index()))),
        };
        let keys = keys.iter().map(restate).collect::<Option<Vec<_>>>()?;
        let answer = Pass::new(block_filter, put_off, &keys, combined.take(measures.len()))?;
        Some(Self { aggregate, flatten, answer, measures: definition.measures.clone(), dimensions, types })
    }

    pub fn has_extremes(&self) -> bool {
        self.measures.extremes().next().is_some()
    }

    /// From the groups that [`Self::aggregate`] made.
    pub fn layer(&self, aggregated: &RecordBatch, sign: Sign) -> Result<Layer> {
        let mut columns = aggregated.columns().to_vec();
        for (index, measure) in (self.dimensions..).zip(&self.measures.all) {
            if measure.is_extreme() {
                let last = columns.len();
                columns.push(new_null_array(columns[index].data_type(), aggregated.num_rows()));
                if sign == Sign::TakenBack {
                    columns.swap(index, last);
                }
            } else if sign == Sign::TakenBack {
                columns[index] = neg(&columns[index])?;
            }
        }
        self.narrow(&columns)
    }

    /// All the layers of one summary, as one. It fails if a group that is left has lost a row that held an extreme.
    pub fn flatten(&self, layers: &[Layer], of: &BlockId, memory: &MemoryReservation) -> Result<Layer> {
        let mut groups = self.flatten.start(memory)?;
        layers.iter().try_for_each(|layer| self.flatten.add(&mut groups, layer.as_block(of)))?;
        let groups = without_empty(&groups.finish()?, self.dimensions)?;
        let (measures, taken_back) = groups.columns()[self.dimensions..].split_at(self.measures.all.len());
        for (extreme, taken_back) in self.measures.extremes().zip(taken_back) {
            if eq(&measures[extreme], taken_back)?.true_count() > 0 {
                return exec_err!("a row that held an extreme has died");
            }
        }
        self.narrow(groups.columns())
    }

    /// The partial aggregate's rows, of this schema, for the parts that these summaries are of.
    pub fn answer<'a>(
        &self,
        summaries: impl Iterator<Item = &'a [Layer]>,
        of: &BlockId,
        schema: &SchemaRef,
        memory: &MemoryReservation,
    ) -> Result<Vec<RecordBatch>> {
        let mut groups = self.answer.start(memory)?;
        let mut batches = Vec::new();
        for layers in summaries {
            layers.iter().try_for_each(|layer| self.answer.add(&mut groups, layer.as_block(of)))?;
            // Only between summaries is no count below zero.
            if groups.is_full() {
                batches.push(groups.finish()?);
            }
        }
        batches.push(groups.finish()?);
        batches.iter().map(|groups| self.measures.states(groups, schema)).collect()
    }

    fn narrow(&self, columns: &[ArrayRef]) -> Result<Layer> {
        if columns[0].len() > BLOCK_ROWS as usize {
            return exec_err!("a layer must fit in a block");
        }
        let narrow = |(column, &ty): (&ArrayRef, &ColumnType)| {
            Vector::from_arrow(&exactly(column, &arrow_type(ty))?).map(Arc::new).map_err(to_datafusion)
        };
        columns.iter().zip(&self.types).map(narrow).try_collect().map(Layer)
    }
}

/// A function, its arguments and its `FILTER`.
type PassCall = (Arc<AggregateUDF>, Vec<Expr>, Option<Expr>);

pub struct Pass {
    block_filter: BlockFilter,
    grouping: Arc<Grouping>,
    schema: SchemaRef,
}

impl Pass {
    fn new(
        block_filter: &BlockFilter,
        chain: Chain,
        keys: &[Expr],
        calls: impl Iterator<Item = PassCall>,
    ) -> Option<Self> {
        let rows = chain.schema();
        let aggregate = |(function, arguments, filter): PassCall| {
            let function =
                AggregateExprBuilder::new(function, arguments.clone()).schema(rows.clone()).alias("").build();
            let function = function.ok().filter(|function| function.groups_accumulator_supported())?;
            Some(Aggregate { function: Arc::new(function), arguments, filter })
        };
        let aggregates = calls.map(aggregate).collect::<Option<Vec<_>>>()?;
        let states = aggregates.iter().map(|it| Some(it.function.state_fields().ok()?[0].data_type().clone()));
        let types = keys.iter().map(|key| key.data_type(&rows).ok()).chain(states);
        let fields = types.map(|ty| Some(Field::new("", ty?, true))).collect::<Option<Vec<_>>>()?;
        let grouping = Arc::new(Grouping::new(&chain, keys, &aggregates)?);
        Some(Self { block_filter: block_filter.with_chain(chain), grouping, schema: Arc::new(Schema::new(fields)) })
    }

    pub fn start(&self, memory: &MemoryReservation) -> Result<PartialGroups> {
        PartialGroups::new(self.grouping.clone(), self.schema.clone(), memory.new_empty())
    }

    pub fn add(&self, groups: &mut PartialGroups, block: ScanBlock) -> Result<()> {
        groups.add(self.block_filter.apply(block))
    }
}
