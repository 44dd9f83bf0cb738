//! The three things that are done with a definition's groups. Each is a fused aggregate.
//!
//! ```text
//! sum      rows ─▶ a run                  some filters, grouped by the dimensions
//! merge    runs ─▶ one run                grouped by the dimensions again
//! answer   runs ─▶ the query's groups     the steps that were put off, grouped by the query's keys
//! ```
//!
//! A [`GroupRun`] is made of blocks like any other, so filtering or joining a summary is as fast as it is for rows.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, new_null_array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::kernels::numeric::neg;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{Result, exec_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions;
use itertools::Itertools;
use silt_core::{Column, ColumnType};
use silt_part::{BLOCK_ROWS, Vector, arrow_type};
use silt_sql::error::to_datafusion;

use super::definition::{StepRole, SummaryDefinition, columns_of, is_of_scan};
use super::measures::{Measures, exactly, without_empty};
use crate::fused::Expr;
use crate::fused::chain::{BlockFilter, Chain, Clause};
use crate::fused::formula::substitute;
use crate::fused::grouping::{Aggregate, Grouping};
use crate::fused::groups::PartialGroups;
use crate::yielding::TimeSlice;

/// Signed groups, each once. A row has a group's dimensions, its measures, and then each extreme again, of the rows that were
/// taken back. Clones share their memory.
#[derive(Clone, Default)]
pub struct GroupRun(Arc<[Vec<Arc<Vector>>]>);

impl GroupRun {
    pub fn groups(&self) -> usize {
        self.0.iter().map(|block| block[0].len()).sum()
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().flatten().map(|vector| vector.size_bytes()).sum()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Sign {
    Added,
    TakenBack,
}

/// Turns rows into runs. It holds nothing of the query that it was made from.
pub struct Recipe {
    /// What it reads of the table.
    pub columns: Vec<Column>,
    sum: Pass,
    form: RunForm,
}

impl Recipe {
    /// For the rows of a summary.
    pub fn of_summary(definition: &SummaryDefinition, chain: &Chain) -> Option<Self> {
        Self::new(definition, chain, None, |step, _| definition.roles[step] == StepRole::Kept)
    }

    /// For one query's corrections. It leaves out the groups that the query would filter out, and the rows that fail `only`, which may
    /// read the columns of its measures.
    pub fn of_query(definition: &SummaryDefinition, chain: &Chain, only: Option<&Expr>) -> Option<Self> {
        Self::new(definition, chain, only, |step, it| {
            definition.roles[step] != StepRole::Window && is_of_scan(chain, it)
        })
    }

    fn new(
        definition: &SummaryDefinition,
        chain: &Chain,
        only: Option<&Expr>,
        is_applied: impl Fn(usize, &Expr) -> bool,
    ) -> Option<Self> {
        let filters = chain.clauses().enumerate().map(|(step, clause)| match clause {
            Clause::Filter(conjunct) if is_applied(step, conjunct) => Some(conjunct),
            _ => None,
        });
        let filters = filters.collect_vec();
        let measures = &definition.measures.all;
        let dimensions = || definition.dimensions.iter().map(|(expr, _)| expr);
        let used = measures.iter().flat_map(|it| it.arguments.iter().chain(&it.filter)).chain(dimensions());
        let used = used.chain(filters.iter().flatten().copied()).flat_map(columns_of).sorted().dedup().collect_vec();
        let columns = used.iter().map(|&index| chain.scan().spec().columns[index].clone()).collect_vec();
        let place = |index| used.binary_search(&index).expect("it is among the columns that are used");
        let restate = |expr: &Expr| substitute(expr, |it| column(place(it.index())));
        let restate_all = |all: &mut dyn Iterator<Item = &Expr>| all.map(restate).collect::<Option<Vec<_>>>();

        let types = columns.iter().map(|column| column.ty).collect_vec();
        let filtered = chain.restated(&types, place, |step| filters[step].is_some())?;
        let filtered = only.into_iter().try_fold(filtered, |chain, only| chain.and(&restate(only)?))?;
        let calls = measures.iter().map(|it| {
            let filter = restate_all(&mut it.filter.iter())?.pop();
            Some((it.function.clone(), restate_all(&mut it.arguments.iter())?, filter))
        });
        let sum = Pass::new(filtered.detached(), &restate_all(&mut dimensions())?, calls.collect::<Option<_>>()?)?;
        Some(Self { columns, sum, form: RunForm::of(definition) })
    }

    pub fn start<'a>(&'a self, sign: Sign, memory: &'a MemoryReservation) -> SignedSum<'a> {
        SignedSum { recipe: self, sign, memory, groups: None }
    }
}

/// Rows of one sign, on their way to a run.
pub struct SignedSum<'a> {
    recipe: &'a Recipe,
    sign: Sign,
    memory: &'a MemoryReservation,
    groups: Option<PartialGroups>,
}

impl SignedSum<'_> {
    pub fn columns(&self) -> &[Column] {
        &self.recipe.columns
    }

    /// Takes those of the first `rows` rows of its [columns](Self::columns) that are `picked`, or else all of them.
    pub fn add(&mut self, rows: usize, picked: Option<&BooleanBuffer>, vectors: Vec<Arc<Vector>>) -> Result<()> {
        let sum = &self.recipe.sum;
        let groups = self.groups.take().map_or_else(|| sum.start(self.memory), Ok)?;
        sum.add(self.groups.insert(groups), rows, picked, vectors)
    }

    pub fn finish(self) -> Result<GroupRun> {
        let Some(mut groups) = self.groups else { return Ok(GroupRun::default()) };
        let (form, groups) = (&self.recipe.form, groups.finish()?);
        let mut columns = groups.columns().to_vec();
        for (index, measure) in (form.dimensions..).zip(&form.measures.all) {
            if measure.is_extreme() {
                let last = columns.len();
                columns.push(new_null_array(columns[index].data_type(), groups.num_rows()));
                if self.sign == Sign::TakenBack {
                    columns.swap(index, last);
                }
            } else if self.sign == Sign::TakenBack {
                columns[index] = neg(&columns[index])?;
            }
        }
        form.narrow(&columns)
    }
}

/// Adds runs together.
pub struct GroupMerger {
    pass: Pass,
    form: RunForm,
}

impl GroupMerger {
    pub fn new(definition: &SummaryDefinition, chain: &Chain) -> Option<Self> {
        let form = RunForm::of(definition);
        let bare = chain.restated(&form.types, |index| index, |_| false)?.detached();
        let pass = Pass::new(bare, &(0..form.dimensions).map(column).collect_vec(), form.combining_calls())?;
        Some(Self { pass, form })
    }

    /// Only if they are all of a summary's runs does a count of zero mean that a group is gone.
    pub async fn merge(&self, runs: &[GroupRun], are_all: bool, memory: &MemoryReservation) -> Result<GroupRun> {
        let groups = self.pass.over_runs(runs, memory).await?;
        self.form.narrow(if are_all { without_empty(&groups, self.form.dimensions)? } else { groups }.columns())
    }
}

/// The query's groups of the rows that these runs add up to, each with its keys and the measures that runs hold.
pub async fn query_groups(
    definition: &SummaryDefinition,
    keys: &[Expr],
    block_filter: &BlockFilter,
    runs: &[GroupRun],
    memory: &MemoryReservation,
) -> Result<RecordBatch> {
    let (chain, form) = (block_filter.chain(), RunForm::of(definition));
    let scanned = chain.scan().spec().columns.len();
    let place = |index: usize| definition.place_of(index).unwrap_or_else(|| form.types.len() + index - scanned);
    let restate = |key: &Expr| match definition.dimensions.iter().position(|(it, _)| Arc::ptr_eq(it, key)) {
        Some(index) => Some(column(index)),
        None => substitute(key, |it| column(place(it.index()))),
    };
    let pass = || {
        let put_off = chain.restated(&form.types, place, |step| definition.roles[step] == StepRole::PutOff)?;
        let keys = keys.iter().map(restate).collect::<Option<Vec<_>>>()?;
        Pass::new(block_filter.with_chain(put_off), &keys, form.combining_calls())
    };
    let Some(pass) = pass() else { return exec_err!("the query cannot be restated over its summary") };
    without_empty(&pass.over_runs(runs, memory).await?, keys.len())
}

/// The columns of a definition's runs.
struct RunForm {
    measures: Arc<Measures>,
    dimensions: usize,
    types: Vec<ColumnType>,
}

impl RunForm {
    fn of(SummaryDefinition { dimensions, measures, .. }: &SummaryDefinition) -> Self {
        let types = dimensions.iter().map(|&(_, ty)| ty).chain(measures.held().map(|it| it.ty)).collect();
        Self { measures: measures.clone(), dimensions: dimensions.len(), types }
    }

    fn combining_calls(&self) -> Vec<PassCall> {
        let held = (self.dimensions..).zip(self.measures.held());
        held.map(|(index, it)| (it.combiner(), vec![column(index)], None)).collect()
    }

    fn narrow(&self, columns: &[ArrayRef]) -> Result<GroupRun> {
        let groups = columns[0].len();
        let block = |start: usize| {
            let narrow = |(column, &ty): (&ArrayRef, &ColumnType)| {
                let column = column.slice(start, (groups - start).min(BLOCK_ROWS as usize));
                Vector::from_arrow(&exactly(&column, &arrow_type(ty))?).map(Arc::new).map_err(to_datafusion)
            };
            columns.iter().zip_eq(&self.types).map(narrow).collect::<Result<Vec<_>>>()
        };
        (0..groups).step_by(BLOCK_ROWS as usize).map(block).collect::<Result<_>>().map(GroupRun)
    }
}

fn column(index: usize) -> Expr {
    Arc::new(expressions::Column::new("", index))
}

/// A function, its arguments and its `FILTER`.
type PassCall = (Arc<AggregateUDF>, Vec<Expr>, Option<Expr>);

struct Pass {
    block_filter: BlockFilter,
    grouping: Arc<Grouping>,
    schema: SchemaRef,
}

impl Pass {
    fn new(block_filter: BlockFilter, keys: &[Expr], calls: Vec<PassCall>) -> Option<Self> {
        let rows = block_filter.chain().schema();
        let aggregate = |(function, arguments, filter): PassCall| {
            let function =
                AggregateExprBuilder::new(function, arguments.clone()).schema(rows.clone()).alias("").build();
            let function = function.ok().filter(|function| function.groups_accumulator_supported())?;
            Some(Aggregate { function: Arc::new(function), arguments, filter })
        };
        let aggregates = calls.into_iter().map(aggregate).collect::<Option<Vec<_>>>()?;
        let states = aggregates.iter().map(|it| Some(it.function.state_fields().ok()?[0].data_type().clone()));
        let types = keys.iter().map(|key| key.data_type(&rows).ok()).chain(states);
        let fields = types.map(|ty| Some(Field::new("", ty?, true))).collect::<Option<Vec<_>>>()?;
        let grouping = Arc::new(Grouping::new(block_filter.chain(), keys, &aggregates)?);
        Some(Self { block_filter, grouping, schema: Arc::new(Schema::new(fields)) })
    }

    fn start(&self, memory: &MemoryReservation) -> Result<PartialGroups> {
        PartialGroups::new(self.grouping.clone(), self.schema.clone(), memory.new_empty())
    }

    fn add(
        &self,
        groups: &mut PartialGroups,
        rows: usize,
        picked: Option<&BooleanBuffer>,
        vectors: Vec<Arc<Vector>>,
    ) -> Result<()> {
        groups.add_or_defer(self.block_filter.apply_to(rows, picked, vectors))?;
        if groups.is_full() { exec_err!("a summary has too many groups") } else { Ok(()) }
    }

    async fn over_runs(&self, runs: &[GroupRun], memory: &MemoryReservation) -> Result<RecordBatch> {
        let (mut groups, mut time_slice) = (self.start(memory)?, TimeSlice::start());
        for block in runs.iter().flat_map(|run| run.0.iter()).collect_vec() {
            self.add(&mut groups, block[0].len(), None, block.clone())?;
            time_slice.yield_if_over().await;
        }
        groups.finish()
    }
}
