//! A partial aggregate whose group numbers come from codes.
//!
//! Rows of one block that have the same codes in every column that the keys use are in the same group, whatever the
//! keys compute. So the codes, as the digits of one number, pick a slot, and only the first row in each slot has its
//! keys evaluated and hashed:
//!
//! ```text
//! GROUP BY country, upper(platform)     slot = country's code × 6 + platform's code     slots[slot] = group
//! ```
//!
//! A block with too many slots has all its rows hashed, as DataFusion would.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column, Literal};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::metrics::Time;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::ColumnType;
use silt_part::vector::{Code, Values};
use silt_part::{BLOCK_ROWS, Vector, with_codes};

use super::Expr;
use super::chain::{Chain, Sifted};
use super::formula::{Formula, Frame, Input};

/// With more than this, the groups are passed on and begun afresh.
pub const MOST_GROUPS: usize = 1 << 17;
const UNSEEN: u32 = u32::MAX;
const MICROS_A_DAY: i64 = 86_400_000_000;

/// What an aggregate's plan asks for.
pub struct Grouping {
    digits: Vec<Digit>,
    keys: Formula,
    /// For each aggregate in turn: its arguments, and then its `FILTER` if it has one.
    arguments: Formula,
    aggregates: Vec<(Arc<AggregateFunctionExpr>, bool)>,
}

/// One call of an aggregate function, on [resolved](Chain::resolve) expressions.
#[derive(Clone)]
pub struct Aggregate {
    pub function: Arc<AggregateFunctionExpr>,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
}

/// A column that the keys use.
#[derive(PartialEq)]
struct Digit {
    column: Input,
    /// The keys cannot tell apart two values that lie between the same multiples of this.
    step: i64,
}

impl Grouping {
    pub fn read(aggregate: &AggregateExec, chain: &Chain) -> Option<Self> {
        let is_simple =
            |it: &Arc<AggregateFunctionExpr>| it.groups_accumulator_supported() && it.order_bys().is_empty();
        if !matches!(aggregate.mode(), AggregateMode::Partial | AggregateMode::Single)
            || aggregate.group_expr().is_empty()
            || aggregate.group_expr().has_grouping_set()
            || aggregate.limit_options().is_some()
            || !aggregate.aggr_expr().iter().all(is_simple)
        {
            return None;
        }
        let resolve = |all: Vec<Expr>| all.iter().map(|expr| chain.resolve(expr)).collect::<Option<Vec<_>>>();
        let keys = resolve(aggregate.group_expr().input_exprs())?;
        let read = |(function, filter): (&Arc<AggregateFunctionExpr>, &Option<Expr>)| {
            let (arguments, filter) =
                (resolve(function.expressions())?, resolve(Vec::from_iter(filter.clone()))?.pop());
            Some(Aggregate { function: function.clone(), arguments, filter })
        };
        let aggregates = aggregate.aggr_expr().iter().zip(aggregate.filter_expr()).map(read);
        Self::new(chain, &keys, &aggregates.collect::<Option<Vec<_>>>()?)
    }

    /// The keys must be [resolved](Chain::resolve).
    pub fn new(chain: &Chain, keys: &[Expr], aggregates: &[Aggregate]) -> Option<Self> {
        let mut digits = Vec::new();
        for key in keys {
            let columns = chain.formula(std::slice::from_ref(key))?.inputs;
            let step = if let [column] = columns[..] { step_of(key, column.ty).unwrap_or(1) } else { 1 };
            for digit in columns.into_iter().map(|column| Digit { column, step }) {
                if !digits.contains(&digit) {
                    digits.push(digit);
                }
            }
        }
        let arguments = aggregates.iter().flat_map(|it| it.arguments.iter().chain(&it.filter).cloned());
        Some(Self {
            digits,
            keys: chain.formula(keys)?,
            arguments: chain.formula(&arguments.collect_vec())?,
            aggregates: aggregates.iter().map(|it| (it.function.clone(), it.filter.is_some())).collect(),
        })
    }
}

/// For a key that truncates a timestamp. In a zone other than UTC the column would be under a cast, and not match.
fn step_of(key: &Expr, ty: ColumnType) -> Option<i64> {
    if !matches!(ty, ColumnType::Timestamp | ColumnType::TimestampTz) {
        return None;
    } else if let Some(cast) = key.downcast_ref::<CastExpr>() {
        let is_date = *cast.cast_type() == silt_part::arrow_type(ColumnType::Date) && cast.expr().is::<Column>();
        return is_date.then_some(MICROS_A_DAY);
    }
    let call = key.downcast_ref::<ScalarFunctionExpr>().filter(|call| call.name() == "date_trunc")?;
    let [unit, time] = call.args() else { return None };
    let unit = unit.downcast_ref::<Literal>().filter(|_| time.is::<Column>()).map(Literal::value);
    match &*unit.and_then(ScalarValue::try_as_str)??.to_ascii_lowercase() {
        "second" => Some(1_000_000),
        "minute" => Some(60_000_000),
        "hour" => Some(3_600_000_000),
        "day" | "week" | "month" | "quarter" | "year" => Some(MICROS_A_DAY),
        _ => None,
    }
}

impl Digit {
    /// How many values it takes in this vector. The last stands for null.
    fn radix(&self, vector: &Vector) -> Option<u32> {
        let highest = match *vector.values() {
            Values::Dictionary { ref words, .. } => words.len() as u64 - 1,
            // Before 1970, not every function rounds down.
            Values::Ints { min, .. } if self.step > 1 && min < 0 => return None,
            Values::Ints { min, max, .. } => (max / self.step).abs_diff(min / self.step),
            _ => return None,
        };
        u32::try_from(highest).ok()?.checked_add(1 + u32::from(vector.nulls().is_some()))
    }

    /// Appends itself to each row's number.
    fn append(&self, frame: &Frame, radix: u32, numbers: &mut [u32]) {
        let (vector, rows) = frame.column(self.column);
        let (codes, start) = match vector.values() {
            _ if radix == 1 => return,
            Values::Ints { min, offsets, .. } => (offsets, (min % self.step) as u64),
            Values::Dictionary { codes, .. } => (codes, 0),
            _ => unreachable!("it has a radix"),
        };
        let (step, numbers) = (self.step as u64, numbers.iter_mut().zip(rows));
        with_codes!(codes, codes => match vector.nulls() {
            None if step == 1 => numbers.for_each(|(it, &row)| *it = *it * radix + codes[row as usize].wide() as u32),
            nulls => numbers.for_each(|(it, &row)| {
                let is_null = nulls.is_some_and(|nulls| nulls.is_null(row as usize));
                *it = *it * radix + if is_null { radix - 1 } else { ((start + codes[row as usize].wide()) / step) as u32 };
            }),
        });
    }
}

/// One partition's groups so far.
pub struct Groups {
    grouping: Arc<Grouping>,
    schema: SchemaRef,
    keys: Box<dyn GroupValues>,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    memory: MemoryReservation,
    /// The group of each slot of the present block, and of each row of the present frame.
    slots: Vec<u32>,
    numbers: Vec<usize>,
}

impl Groups {
    /// `schema` is the keys and then the aggregates' states.
    pub fn new(grouping: Arc<Grouping>, schema: SchemaRef, memory: MemoryReservation) -> Result<Self> {
        let keys = Arc::new(schema.project(&(0..grouping.keys.width()).collect_vec())?);
        Ok(Self {
            keys: new_group_values(keys, &GroupOrdering::None)?,
            accumulators: grouping.aggregates.iter().map(|(it, _)| it.create_groups_accumulator()).try_collect()?,
            grouping,
            schema,
            memory,
            slots: Vec::new(),
            numbers: Vec::new(),
        })
    }

    pub fn consume(
        self,
        blocks: BoxStream<'static, Result<Sifted>>,
        time: Time,
    ) -> impl Stream<Item = Result<RecordBatch>> {
        stream::try_unfold((self, blocks.fuse(), time), async |(mut groups, mut blocks, time)| {
            while let Some(block) = blocks.try_next().await? {
                let _timer = time.timer();
                groups.add(block)?;
                if groups.is_full() {
                    break;
                }
            }
            if groups.keys.is_empty() {
                return Ok(None);
            }
            Ok(Some((groups.finish()?, (groups, blocks, time))))
        })
    }

    /// Gives up its groups, each once, and begins afresh.
    pub fn finish(&mut self) -> Result<RecordBatch> {
        if self.keys.is_empty() {
            return Ok(RecordBatch::new_empty(self.schema.clone()));
        }
        let fresh = Self::new(self.grouping.clone(), self.schema.clone(), self.memory.new_empty())?;
        let Self { schema, mut keys, accumulators, .. } = std::mem::replace(self, fresh);
        let mut columns = keys.emit(EmitTo::All)?;
        for mut accumulator in accumulators {
            columns.extend(accumulator.state(EmitTo::All)?);
        }
        Ok(RecordBatch::try_new(schema, columns)?)
    }

    fn is_full(&self) -> bool {
        let size_bytes = self.keys.size() + self.accumulators.iter().map(|it| it.size()).sum::<usize>();
        !self.keys.is_empty() && (self.keys.len() > MOST_GROUPS || self.memory.try_resize(size_bytes).is_err())
    }

    pub fn add(&mut self, block: Sifted) -> Result<()> {
        let grouping = self.grouping.clone();
        let radixes = grouping.digits.iter().map(|digit| digit.radix(&block.vectors[digit.column.vector]));
        let radixes = radixes.collect::<Option<Vec<_>>>();
        let slots = radixes.as_ref().and_then(|all| all.iter().try_fold(1_u32, |slots, &it| slots.checked_mul(it)));
        let slots = slots.filter(|&slots| slots <= BLOCK_ROWS);
        self.slots.clear();
        self.slots.resize(slots.unwrap_or(0) as usize, UNSEEN);

        for frame in block.frames() {
            let frame = frame?;
            match radixes.as_ref().filter(|_| slots.is_some()) {
                Some(radixes) => self.number_by_codes(&frame, radixes)?,
                None => self.keys.intern(&grouping.keys.evaluate(&frame)?, &mut self.numbers)?,
            }
            let arguments = grouping.arguments.evaluate(&frame)?;
            let mut rest = &arguments[..];
            for (accumulator, (aggregate, is_filtered)) in self.accumulators.iter_mut().zip(&grouping.aggregates) {
                let values = rest.split_off(..aggregate.expressions().len()).expect("they were evaluated");
                let filter = is_filtered.then(|| rest.split_off_first().expect("it was evaluated").as_boolean());
                accumulator.update_batch(values, &self.numbers, filter, self.keys.len())?;
            }
        }
        Ok(())
    }

    fn number_by_codes(&mut self, frame: &Frame, radixes: &[u32]) -> Result<()> {
        let mut slots = vec![0; frame.len()];
        self.grouping.digits.iter().zip(radixes).for_each(|(digit, &radix)| digit.append(frame, radix, &mut slots));

        let number = |numbers: &mut Vec<usize>, groups: &[u32]| {
            numbers.clear();
            numbers.extend(slots.iter().map(|&slot| groups[slot as usize] as usize));
        };
        number(&mut self.numbers, &self.slots);
        if !self.numbers.contains(&(UNSEEN as usize)) {
            return Ok(());
        }

        let mut firsts = Vec::new();
        for (row, &slot) in (0..).zip(&slots) {
            if self.slots[slot as usize] == UNSEEN {
                self.slots[slot as usize] = 0;
                firsts.push(row);
            }
        }
        self.keys.intern(&self.grouping.keys.evaluate(&frame.pick(&firsts))?, &mut self.numbers)?;
        for (&row, &group) in firsts.iter().zip(&self.numbers) {
            self.slots[slots[row as usize] as usize] = group as u32;
        }
        number(&mut self.numbers, &self.slots);
        Ok(())
    }
}
