//! A scan, and the filters, projections and joins above it, read as a list of steps over stored columns.
//!
//! Projections vanish: each is substituted into whatever uses it.

use std::sync::Arc;

use datafusion::arrow::array::BooleanBufferBuilder;
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{DataFusionError, JoinSide, JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::expressions::{CastExpr, Column, LambdaVariable};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use itertools::Itertools;
use metrics::counter;
use silt_core::{Class, ColumnType};
use silt_host::Flight;
use silt_part::vector::{Clipped, Codes};
use silt_part::{Vector, arrow_type};
use silt_sql::error::{from_datafusion, to_datafusion};
use silt_sql::plan_walk::Walk;

use super::arranged::{Arranger, FilterSteps};
use super::direct_join::Layout;
use super::filter::{CodeFilter, conjuncts_of};
use super::formula::{Frame, FrameFormula, StoredColumn, integers, substitute, truths};
use super::layouts::{KeepLayouts, LayoutCache};
use super::mask::SelectionMask;
use super::{Expr, Plan};
use crate::join_output::{JoinCondition, JoinOutputExec};
use crate::known_order::KnownOrderExec;
use crate::leaf::{ScanBlock, ScanExec, ScanSpec};

/// A frame's arrays stay in the processor's cache from one step to the next.
const FRAME_ROWS: usize = 8192;
/// Substituting can double an expression at each projection.
const MAX_EXPRESSION_NODES: usize = 2000;
const NARROW_TABLE_COLUMNS: usize = 6;

pub struct Chain {
    scan: Plan,
    /// The stored columns of the scan and of its joined tables. The chain's expressions refer to columns by their index
    /// here.
    stored: Vec<StoredColumn>,
    steps: Vec<ChainStep>,
    pub outputs: Vec<Expr>,
}

enum ChainStep {
    Filter {
        conjunct: Expr,
        predicate: FrameFormula,
        code_filter: Option<CodeFilter>,
    },
    /// An inner join on the whole primary key of `table`, so that a row has at most one match.
    Join {
        key: StoredColumn,
        table: Arc<Chain>,
        table_key: StoredColumn,
    },
}

/// A step as the plan expressed it.
#[derive(Clone, Copy)]
pub enum Clause<'a> {
    Filter(&'a Expr),
    /// A join on this key.
    Join(StoredColumn),
}

#[derive(Clone, Copy, PartialEq)]
enum Filters {
    Kept,
    Ignored,
}

impl Chain {
    pub fn read(plan: &Plan) -> Option<Self> {
        Self::read_with(plan, Filters::Kept)
    }

    fn read_with(plan: &Plan, filters: Filters) -> Option<Self> {
        if let Some(scan) = plan.downcast_ref::<ScanExec>() {
            let columns = scan.spec().columns.iter().enumerate();
            let stored =
                columns.clone().map(|(vector, column)| StoredColumn { vector, table: 0, ty: column.ty }).collect();
            let outputs = columns.map(|(index, column)| Arc::new(Column::new(&column.name, index)) as Expr).collect();
            return Some(Self { scan: plan.clone(), stored, steps: Vec::new(), outputs });
        } else if plan.fetch().is_some() {
            return None;
        } else if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
            return Self::read_with(join.right(), filters)?.join(join, filters);
        }
        let input = || Self::read_with(plan.children()[0], filters);
        if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            let mut chain = input()?;
            if filters == Filters::Kept {
                chain.filter(&chain.resolve(filter.predicate())?)?;
            }
            Some(chain.project(filter.projection().as_deref()))
        } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let chain = input()?;
            let outputs = projection.expr().iter().map(|column| chain.resolve(&column.expr)).collect::<Option<_>>()?;
            Some(Self { outputs, ..chain })
        } else {
            (plan.is::<JoinOutputExec>() || plan.is::<KnownOrderExec>()).then(input)?
        }
    }

    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    /// Restates an expression over the chain's outputs as one over stored columns.
    ///
    /// It may then be evaluated more or less often than the plan says, so it must not be volatile.
    pub fn resolve(&self, expr: &Expr) -> Option<Expr> {
        let resolved = substitute(expr, |column| self.outputs[column.index()].clone())?;
        let mut nodes = 0;
        let is_unfit = |node: &Expr| {
            nodes += 1;
            Ok(nodes > MAX_EXPRESSION_NODES || node.is_volatile_node() || node.is::<LambdaVariable>())
        };
        (!resolved.exists(is_unfit).ok()?).then_some(resolved)
    }

    pub fn formula(&self, resolved: &[Expr]) -> Option<FrameFormula> {
        FrameFormula::new(resolved, &self.stored)
    }

    /// The stored column that a resolved expression is, if it is one of integers, perhaps cast to wider ones.
    pub fn integers(&self, resolved: &Expr) -> Option<StoredColumn> {
        let Some(cast) = resolved.downcast_ref::<CastExpr>() else {
            let input = self.stored[resolved.downcast_ref::<Column>()?.index()];
            return (input.ty.class() == Class::Int).then_some(input);
        };
        let is_widened = |input: &StoredColumn| {
            let from = arrow_type(input.ty);
            let to = cast.cast_type();
            from.is_signed_integer() && to.is_signed_integer() && from.primitive_width() <= to.primitive_width()
        };
        self.integers(cast.expr()).filter(|_| cast.expr().is::<Column>()).filter(is_widened)
    }

    fn filter(&mut self, resolved: &Expr) -> Option<()> {
        for conjunct in &conjuncts_of(resolved) {
            let predicate = self.formula(std::slice::from_ref(conjunct))?;
            let code_filter = CodeFilter::read(conjunct, &predicate);
            self.steps.push(ChainStep::Filter { conjunct: conjunct.clone(), predicate, code_filter });
        }
        Some(())
    }

    fn project(mut self, columns: Option<&[usize]>) -> Self {
        if let Some(columns) = columns {
            self.outputs = columns.iter().map(|&column| self.outputs[column].clone()).collect();
        }
        self
    }

    /// The stored column that `key` is, if the chain has no join and that is its table's whole primary key, of integers.
    fn primary_key(&self, key: &Expr) -> Option<StoredColumn> {
        let key = self.integers(&self.resolve(key)?).filter(|_| self.joins().next().is_none())?;
        let spec = self.scan().spec();
        (spec.key == [spec.columns[key.vector].id]).then_some(key)
    }

    fn join(mut self, join: &HashJoinExec, filters: Filters) -> Option<Self> {
        let is_plain = *join.join_type() == JoinType::Inner && *join.partition_mode() == PartitionMode::CollectLeft;
        let [(table_key, key)] = join.on() else { return None };
        let gathered = join.left().downcast_ref::<CoalescePartitionsExec>().filter(|_| join.left().fetch().is_none());
        let table = Self::read_with(gathered.map_or(join.left(), CoalescePartitionsExec::input), filters)?;
        let table_key = table.primary_key(table_key)?;
        let key = self.integers(&self.resolve(key)?)?;
        if !is_plain {
            return None;
        }

        let first = self.stored.len();
        let number = self.joins().count() + 1;
        let shift = |column: &Column| Arc::new(Column::new(column.name(), first + column.index())) as Expr;
        let left: Vec<_> = table.outputs.iter().map(|output| substitute(output, shift)).collect::<Option<_>>()?;
        self.stored.extend(table.stored.iter().map(|it| StoredColumn {
            vector: first + it.vector,
            table: number,
            ..*it
        }));
        self.steps.push(ChainStep::Join { key, table: Arc::new(table), table_key });
        let right = std::mem::take(&mut self.outputs);
        if let Some(filter) = join.filter() {
            let side = |side| if side == JoinSide::Left { &left } else { &right };
            self.outputs =
                filter.column_indices().iter().map(|column| side(column.side)[column.index].clone()).collect();
            self.filter(&self.resolve(JoinCondition::inside(filter.expression()))?)?;
        }
        self.outputs = [left, right].concat();
        Some(self.project(join.projection.as_deref()))
    }

    pub fn clauses(&self) -> impl Iterator<Item = Clause<'_>> {
        self.steps.iter().map(|step| match step {
            ChainStep::Filter { conjunct, .. } => Clause::Filter(conjunct),
            ChainStep::Join { key, .. } => Clause::Join(*key),
        })
    }

    /// Applies those of the filters that are left which can work on these codes, and which [cost](CodeFilter::cost) at most so much.
    fn test_codes(&self, vectors: &[Arc<Vector>], mask: &mut SelectionMask, is_left: &mut [bool], most_cost: usize) {
        let left = self.code_filters().filter(|&(step, ..)| is_left[step]).map(|it| (it.2.cost(vectors), it));
        for (_, (step, predicate, code_filter)) in left.filter(|it| it.0 <= most_cost).sorted_by_key(|it| it.0) {
            let is_done = mask.count() == 0 || code_filter.apply(predicate, vectors, mask);
            is_left[step] = !is_done;
        }
    }

    /// The schema of the stored columns.
    pub fn schema(&self) -> SchemaRef {
        Arc::new(Schema::new(self.stored.iter().map(|it| Field::new("", arrow_type(it.ty), true)).collect_vec()))
    }

    /// Makes a chain of the steps for which `is_wanted` is true, for blocks that have `columns` in place of the scan's.
    /// It must take all of the joins or none. `place` gives the new index of each stored column that those steps use,
    /// and the joined tables' columns still come last.
    pub fn restated(
        &self,
        columns: &[ColumnType],
        place: impl Fn(usize) -> usize,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Option<Self> {
        let own = columns.iter().map(|&ty| StoredColumn { vector: 0, table: 0, ty });
        let stored = own.chain(self.stored.iter().copied().filter(|input| input.table > 0));
        let stored = stored.enumerate().map(|(vector, input)| StoredColumn { vector, ..input }).collect();
        let mut chain = Self { scan: self.scan.clone(), stored, steps: Vec::new(), outputs: Vec::new() };
        for (_, step) in self.steps.iter().enumerate().filter(|&(index, _)| is_wanted(index)) {
            match step {
                ChainStep::Filter { conjunct, .. } => {
                    chain.filter(&substitute(conjunct, |it| Arc::new(Column::new(it.name(), place(it.index()))))?)?;
                }
                &ChainStep::Join { key, ref table, table_key } => {
                    chain.steps.push(ChainStep::Join {
                        key: chain.stored[place(key.vector)],
                        table: table.clone(),
                        table_key,
                    });
                }
            }
        }
        Some(chain)
    }

    /// The same with one more filter, of its stored columns.
    pub fn and(mut self, filter: &Expr) -> Option<Self> {
        self.filter(filter).map(|()| self)
    }

    /// For a chain with no joins. The result holds nothing of the query that it came from, so it may outlive it.
    pub fn detached(self) -> BlockFilter {
        assert!(self.joins().next().is_none(), "a joined table is of one snapshot");
        BlockFilter::new(Arc::new(Self { scan: self.scan().without_rows(), ..self }), Arc::new([]))
    }

    pub fn scan(&self) -> &ScanExec {
        self.scan.downcast_ref().expect("a chain starts at a scan")
    }

    fn joins(&self) -> impl Iterator<Item = (&Arc<Self>, StoredColumn)> {
        self.steps.iter().filter_map(|step| match step {
            ChainStep::Join { table, table_key, .. } => Some((table, *table_key)),
            ChainStep::Filter { .. } => None,
        })
    }

    pub fn start(self, context: &TaskContext) -> RunningChain {
        let config = context.session_config();
        let is_kept = config.get_extension::<KeepLayouts>().is_some_and(|setting| setting.0);
        let layouts = config.get_extension::<LayoutCache>().filter(|_| is_kept);
        let load = |(table, key): (&Arc<Self>, StoredColumn)| {
            let memory = MemoryConsumer::new("SmallTable").register(context.memory_pool());
            SmallTable::load(table.clone(), key, layouts.clone(), memory)
        };
        let tables = try_join_all(self.joins().map(load).collect_vec()).map_ok(Arc::from).map_err(from_datafusion);
        RunningChain { tables: Flight::new(tables), chain: Arc::new(self), arranger: None }
    }
}

/// Whether an inner join of these two sides, each by its key, would be a direct-address join if `table` were its build side,
/// with a layout that is sure to take little memory.
pub fn can_join_directly((table, table_key): (&Plan, &Expr), (rows, key): (&Plan, &Expr)) -> bool {
    let is_narrow = |spec: &ScanSpec| {
        !spec.is_of_big_table() && !spec.has_long_values && spec.columns.len() <= NARROW_TABLE_COLUMNS
    };
    // The filters of a generic plan cannot be read until they have their values.
    let read = |plan| Chain::read_with(plan, Filters::Ignored);
    read(table).is_some_and(|table| table.primary_key(table_key).is_some() && is_narrow(table.scan().spec()))
        && read(rows).is_some_and(|rows| rows.resolve(key).is_some_and(|key| rows.integers(&key).is_some()))
}

/// The build side of a join: the small table's live rows that passed its filters.
struct SmallTable {
    layout: Layout,
    _memory: MemoryReservation,
}

impl SmallTable {
    async fn load(
        table: Arc<Chain>,
        key: StoredColumn,
        layouts: Option<Arc<LayoutCache>>,
        memory: MemoryReservation,
    ) -> Result<Self> {
        let filter = BlockFilter::new(table.clone(), Arc::new([]));
        let kept = match layouts {
            Some(layouts) => layouts.layout_of(table.scan(), &table.stored, key, &memory).await,
            None => Ok(None),
        };
        let layout = match kept {
            Ok(Some(layout)) if table.has_steps() => {
                let filled = layout.filled();
                let passing = filter.apply_to(filled.len(), Some(filled), layout.vectors.clone()).into_passing()?;
                layout.only(passing)
            }
            Ok(Some(layout)) => layout,
            // The rows that pass the filters may fit in memory, even if all the rows did not.
            Ok(None) | Err(DataFusionError::ResourcesExhausted(_)) => {
                memory.free();
                Self::lay_out_passing_rows(&filter, key, &memory).await?
            }
            Err(error) => return Err(error),
        };
        memory.try_resize(layout.size_bytes())?;
        Ok(Self { layout, _memory: memory })
    }

    async fn lay_out_passing_rows(
        filter: &BlockFilter,
        key: StoredColumn,
        memory: &MemoryReservation,
    ) -> Result<Layout> {
        let scan = filter.chain.scan();
        let partitions = (0..scan.spec().partitions).map(|partition| scan.blocks(partition)).collect_vec();
        let mut blocks = futures::stream::select_all(partitions);
        let mut frames = Vec::new();
        let mut rows_read = 0;
        while let Some(block) = blocks.try_next().await.map_err(to_datafusion)? {
            let mut block = filter.apply(block);
            let size_bytes: usize = block.vectors.iter().map(|vector| vector.size_bytes()).sum();
            memory.try_grow(size_bytes + block.count() * 2 * size_of::<u32>())?;
            rows_read += block.vectors[key.vector].len() as u64;
            frames.extend(block.next_frame(usize::MAX, &mut Vec::new())?);
        }
        counter!("silt_join_rows_laid_out_total").increment(frames.iter().map(|frame| frame.len() as u64).sum());
        Layout::build(&frames, rows_read, &filter.chain.stored, key, memory)
    }
}

impl FilterSteps for Chain {
    fn code_filters(&self) -> impl Iterator<Item = (usize, &FrameFormula, &CodeFilter)> {
        self.steps.iter().enumerate().filter_map(|(index, step)| match step {
            ChainStep::Filter { predicate, code_filter: Some(code_filter), .. } => {
                Some((index, predicate, code_filter))
            }
            _ => None,
        })
    }

    fn inputs_of(&self, is_wanted: impl Fn(usize) -> bool) -> impl Iterator<Item = &StoredColumn> {
        self.steps.iter().enumerate().filter(move |&(index, _)| is_wanted(index)).flat_map(|(_, step)| match step {
            ChainStep::Filter { predicate, .. } => &predicate.inputs[..],
            ChainStep::Join { key, .. } => std::slice::from_ref(key),
        })
    }
}

/// A chain, and the small tables that its partitions share.
pub struct RunningChain {
    chain: Arc<Chain>,
    tables: Flight<Arc<[SmallTable]>>,
    arranger: Option<Arc<Arranger>>,
}

impl RunningChain {
    /// From now on, the blocks that it filters may have only what the arranger's aggregate reads.
    pub fn arranged_by(self, arranger: Option<Arranger>) -> Self {
        Self { arranger: arranger.map(Arc::new), ..self }
    }

    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    /// Waits for the small tables.
    pub fn block_filter(&self) -> impl Future<Output = Result<BlockFilter>> + use<> {
        let (chain, arranger) = (self.chain.clone(), self.arranger.clone());
        self.tables.clone().wait().map_ok(|tables| BlockFilter { chain, tables, arranger }).map_err(to_datafusion)
    }

    /// Filters the blocks that `read` takes from the scan.
    pub fn blocks(
        &self,
        read: impl FnOnce(&ScanExec) -> BoxStream<'static, silt_core::Result<ScanBlock>> + Send + 'static,
    ) -> BoxStream<'static, Result<FilteredBlock>> {
        let chain = self.chain.clone();
        let block_filter = self.block_filter();
        let blocks = async move {
            let mut blocks = Box::pin(read(chain.scan()).map_err(to_datafusion).peekable());
            // Load the small tables and the first block concurrently, since each may wait for the delta or the store.
            let block_filter = futures::join!(block_filter, async { blocks.as_mut().peek().await.is_some() }).0?;
            Ok(blocks.map_ok(move |block| block_filter.apply(block)))
        };
        blocks.try_flatten_stream().boxed()
    }
}

/// A chain whose small tables are loaded, so that it can be applied to blocks. It is cheap to clone.
#[derive(Clone)]
pub struct BlockFilter {
    chain: Arc<Chain>,
    tables: Arc<[SmallTable]>,
    arranger: Option<Arc<Arranger>>,
}

impl BlockFilter {
    fn new(chain: Arc<Chain>, tables: Arc<[SmallTable]>) -> Self {
        Self { chain, tables, arranger: None }
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The key and the small table of each join.
    fn joins(&self) -> impl Iterator<Item = (StoredColumn, &Layout)> {
        let keys = self.chain.clauses().filter_map(|it| if let Clause::Join(key) = it { Some(key) } else { None });
        keys.zip_eq(self.tables.iter().map(|table| &table.layout))
    }

    /// For a [restated](Chain::restated) chain, with the same small tables.
    pub fn with_chain(&self, chain: Chain) -> Self {
        let tables = if chain.joins().next().is_some() { self.tables.clone() } else { Arc::new([]) };
        Self::new(Arc::new(chain), tables)
    }

    /// Applies the filters that can work on codes to the rows of `block.live`. The other steps run as frames are taken
    /// from the result. For an aggregate, that may be an [arranged](super::arranged) block, which has only the columns that it reads.
    pub fn apply(&self, ScanBlock { id, mut vectors, live }: ScanBlock) -> FilteredBlock {
        let rows = id.rows as usize;
        if self.arranger.as_ref().is_some_and(|arranger| arranger.rules_out(&*self.chain, &vectors)) {
            return self.apply_rest(rows, vectors, SelectionMask::empty(rows), vec![true; self.chain.steps.len()]);
        }
        let (mut mask, mut is_left) = (SelectionMask::new(rows, live.as_ref()), vec![true; self.chain.steps.len()]);
        if let Some(arranger) = self.arranger.as_ref().filter(|arranger| arranger.may_narrow()) {
            self.chain.test_codes(&vectors, &mut mask, &mut is_left, 0);
            arranger.narrow(&*self.chain, rows, &mut vectors, &mut mask, &mut is_left);
        }
        self.apply_rest(rows, vectors, mask, is_left)
    }

    pub fn apply_to(&self, rows: usize, live: Option<&BooleanBuffer>, vectors: Vec<Arc<Vector>>) -> FilteredBlock {
        self.apply_rest(rows, vectors, SelectionMask::new(rows, live), vec![true; self.chain.steps.len()])
    }

    fn apply_rest(
        &self,
        rows_visited: usize,
        vectors: Vec<Arc<Vector>>,
        mut mask: SelectionMask,
        mut is_left: Vec<bool>,
    ) -> FilteredBlock {
        self.chain.test_codes(&vectors, &mut mask, &mut is_left, usize::MAX);
        let joined = self.tables.iter().flat_map(|table| table.layout.vectors.iter().cloned());
        FilteredBlock {
            vectors: vectors.into_iter().chain(joined).collect(),
            mask,
            rows_visited,
            is_left,
            block_filter: self.clone(),
        }
    }
}

/// A block after those filters that could work on its codes.
pub struct FilteredBlock {
    pub vectors: Arc<[Arc<Vector>]>,
    pub mask: SelectionMask,
    /// How many rows the block had, wanted or not.
    pub rows_visited: usize,
    /// For each step, whether it is still to do.
    is_left: Vec<bool>,
    block_filter: BlockFilter,
}

impl FilteredBlock {
    pub fn chain(&self) -> &Chain {
        &self.block_filter.chain
    }

    /// No more rows than this can pass.
    pub fn count(&self) -> usize {
        self.mask.count()
    }

    /// Puts two-byte codes in place of the wide ones of each vector that has a [clipped sketch](Clipped). The few rows for which
    /// those are wrong are moved to a block of their own, which is returned.
    pub fn clip(&mut self) -> Option<Self> {
        let scanned = self.block_filter.chain.stored.iter().filter(|column| column.table == 0).count();
        let sketches =
            || self.vectors[..scanned].iter().map(|vector| -> Option<&Clipped> { vector.sketch()?.clipped() });
        sketches().flatten().next()?;
        let outliers = self.mask.split_off(sketches().flatten().flat_map(|it| it.outliers.iter().copied()));
        let narrow = sketches().zip(&*self.vectors).map(|(clipped, wide)| clipped.map_or(wide, |it| &it.vector));
        let narrow = narrow.chain(&self.vectors[scanned..]).cloned().collect();
        let vectors = std::mem::replace(&mut self.vectors, narrow);
        Some(Self {
            vectors,
            mask: outliers?,
            rows_visited: self.rows_visited,
            is_left: self.is_left.clone(),
            block_filter: self.block_filter.clone(),
        })
    }

    /// The rows that also pass this predicate, or `None` if their codes cannot decide it.
    pub fn passing(&self, predicate: &FrameFormula, code_filter: &CodeFilter) -> Option<SelectionMask> {
        let mut mask = self.mask.clone();
        code_filter.apply(predicate, &self.vectors, &mut mask).then_some(mask)
    }

    /// For each joined table, the codes of the block's keys and their [shift](Layout::shift_of). It is `None` unless
    /// every join has one, and no filter is left to do.
    pub fn direct_joins(&self) -> Option<Vec<(Codes, u32)>> {
        let mut steps = self.block_filter.chain.steps.iter().zip(&self.is_left);
        if steps.any(|(step, &is_left)| is_left && matches!(step, ChainStep::Filter { .. })) {
            return None;
        }
        let direct = |(key, layout): (StoredColumn, &Layout)| {
            let keys = Some(&self.vectors[key.vector]).filter(|_| key.table == 0)?;
            Some((integers(keys).2.clone(), layout.shift_of(keys)?))
        };
        self.block_filter.joins().map(direct).collect()
    }

    /// Leaves exactly the rows that pass every step in the mask. The block must have [`Self::direct_joins`].
    pub fn keep_matched(&mut self) {
        for (key, layout) in self.block_filter.joins() {
            layout.keep_matched(&self.vectors[key.vector], &mut self.mask);
        }
    }

    /// A bit for each row of the first vector, set if it passes every step.
    fn into_passing(self) -> Result<BooleanBuffer> {
        let rows = self.vectors[0].len();
        if !self.is_left.contains(&true) {
            return Ok(self.mask.into_buffer(rows));
        }
        let mut passing = BooleanBufferBuilder::new(rows);
        passing.append_n(rows, false);
        for frame in self.frames() {
            frame?.rows[0].iter().for_each(|&row| passing.set_bit(row as usize, true));
        }
        Ok(passing.finish())
    }

    /// The rows that pass every step. No frame is empty.
    pub fn frames(mut self) -> impl Iterator<Item = Result<Frame>> {
        std::iter::from_fn(move || self.next_frame(FRAME_ROWS, &mut Vec::new()).transpose())
    }

    /// Returns the next frame, reusing the allocation in `spare`, which is likely to be in the processor's cache still.
    pub fn next_frame(&mut self, about_rows: usize, spare: &mut Vec<u32>) -> Result<Option<Frame>> {
        while self.mask.take_rows(about_rows, spare) {
            let frame = self.finish(Frame { vectors: self.vectors.clone(), rows: vec![std::mem::take(spare)] })?;
            if frame.len() > 0 {
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }

    /// The steps that are left run in the plan's order, so that `a <> 0 AND 1 / a > 0` never divides by zero.
    fn finish(&self, mut frame: Frame) -> Result<Frame> {
        for (step, _) in self.block_filter.chain.steps.iter().zip(&self.is_left).filter(|(_, is_left)| **is_left) {
            match step {
                _ if frame.len() == 0 => break,
                ChainStep::Filter { predicate, .. } => {
                    frame = frame.pick(&truths(&predicate.evaluate(&frame)?[0]).set_indices_u32().collect_vec());
                }
                ChainStep::Join { key, .. } => {
                    frame = self.block_filter.tables[frame.rows.len() - 1].layout.join(frame, *key)
                }
            }
        }
        Ok(frame)
    }
}
