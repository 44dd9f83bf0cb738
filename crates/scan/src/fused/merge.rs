//! Merges the partial states of an aggregate whose last key is an integer, with arrays in place of a hash table.
//!
//! A [group array](super::group_array) emits its groups in the order of their keys. So merging a million groups
//! from several nodes walks through an array, where a hash table would miss the processor's cache for each. If the
//! aggregate has other keys before the integer, each combination of their values is a *prefix*, and has an array of its
//! own. Rows come in long stretches with the same prefix, and only the first row of a stretch is hashed.
//!
//! If the keys turn out to lie too far apart, or memory is short, what has been merged so far goes back in front of
//! the rest of the input. The caller then starts again on that in another way, such as the ordinary operator, which can
//! spill.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{cast, max, min, partition, take_arrays};
use datafusion::arrow::datatypes::{DataType, Int64Type, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::metrics::Time;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::groups::{MAX_GROUPS, in_batches};
use super::hashed::merge_states;
use super::integer_keys::IntegerNumbers;

/// The most entries in all the arrays together.
const MAX_ENTRIES: usize = 2 * MAX_GROUPS;
/// The most groups in a table of integer keys. They are all held while the ordinary operator takes over.
const MAX_INTEGER_GROUPS: usize = 1 << 20;
/// Hashing this many batches takes less time than clearing an array for a million keys.
const FEW_BATCHES: usize = 2;
const MAX_PREFIXES: usize = 1 << 10;
/// With several prefixes, the arrays may have this many entries for each row that has come.
const ENTRIES_PER_ROW: usize = 64;

/// Whether the aggregate's partial states can be merged here, in arrays or by hashing.
pub fn has_mergeable_states(aggregate: &AggregateExec) -> bool {
    !aggregate.group_expr().is_empty()
        && !aggregate.group_expr().has_grouping_set()
        && *aggregate.input_order_mode() == InputOrderMode::Linear
        && aggregate.limit_options().is_none()
        && aggregate.aggr_expr().iter().all(|it| it.groups_accumulator_supported() && it.order_bys().is_empty())
}

/// Whether it is a final aggregate whose groups may fit in arrays.
pub fn may_merge_in_arrays(aggregate: &AggregateExec) -> bool {
    matches!(aggregate.mode(), AggregateMode::Final | AggregateMode::FinalPartitioned)
        && has_mergeable_states(aggregate)
        && ArrayNumbers::suit(&keys_of(aggregate))
}

fn keys_of(aggregate: &AggregateExec) -> SchemaRef {
    Arc::new(Schema::new(&aggregate.schema().fields()[..aggregate.group_expr().num_group_exprs()]))
}

/// How far a merge got.
pub enum Merged {
    /// Each group once, in the schema of the aggregate: final values for a final one, and states for a partial one.
    Whole(RecordBatch, MemoryReservation),
    /// Partial states that stand for the whole input. A group may have several.
    Unfinished(SendableRecordBatchStream),
}

/// The groups of a finished merge, in batches. Their memory is held until the last of them has gone.
pub fn stream_of(groups: RecordBatch, memory: MemoryReservation) -> SendableRecordBatchStream {
    let schema = groups.schema();
    let batches = stream::iter(in_batches(groups)).map(move |batch| {
        let _held = &memory;
        Ok(batch)
    });
    Box::pin(RecordBatchStreamAdapter::new(schema, batches))
}

/// Merges partial states in arrays, if they are many and their keys allow. The aggregate must [have mergeable states](has_mergeable_states).
pub async fn merge_in_arrays(
    aggregate: &AggregateExec,
    states: SendableRecordBatchStream,
    context: &TaskContext,
    time: &Time,
) -> Result<Merged> {
    let keys = keys_of(aggregate);
    if !ArrayNumbers::suit(&keys) {
        return Ok(Merged::Unfinished(states));
    }
    let (schema, few_rows) = (states.schema(), FEW_BATCHES * context.session_config().batch_size());
    let (mut rest, mut first, mut rows) = (states.fuse(), Vec::new(), 0);
    while rows <= few_rows
        && let Some(batch) = rest.try_next().await?
    {
        rows += batch.num_rows();
        first.push(Ok(batch));
    }
    let states = Box::pin(RecordBatchStreamAdapter::new(schema, stream::iter(first).chain(rest)));
    if rows <= few_rows {
        return Ok(Merged::Unfinished(states));
    }
    merge(aggregate, GroupNumbers::InArrays(ArrayNumbers::new(&keys)?), states, context, time).await
}

/// The same in a [table of integer keys](super::integer_keys), if there is one such key and its values are not too many.
pub(super) async fn merge_by_integers(
    aggregate: &AggregateExec,
    states: SendableRecordBatchStream,
    context: &TaskContext,
    time: &Time,
) -> Result<Merged> {
    let Some(numbers) = IntegerNumbers::new(&keys_of(aggregate)) else { return Ok(Merged::Unfinished(states)) };
    merge(aggregate, GroupNumbers::Integers(numbers), states, context, time).await
}

/// The same in a hash table, which takes any keys. It is unfinished only if memory is short.
pub async fn merge_by_hashing(
    aggregate: &AggregateExec,
    states: SendableRecordBatchStream,
    context: &TaskContext,
    time: &Time,
) -> Result<Merged> {
    let numbers = GroupNumbers::Hashed(new_group_values(keys_of(aggregate), &GroupOrdering::None)?);
    merge(aggregate, numbers, states, context, time).await
}

async fn merge(
    aggregate: &AggregateExec,
    mut numbers: GroupNumbers,
    mut states: SendableRecordBatchStream,
    context: &TaskContext,
    time: &Time,
) -> Result<Merged> {
    let memory = MemoryConsumer::new("Merge").with_can_spill(true).register(context.memory_pool());
    let mut accumulators: Vec<_> =
        aggregate.aggr_expr().iter().map(|function| function.create_groups_accumulator()).try_collect()?;
    while let Some(batch) = states.try_next().await? {
        let _timer = time.timer();
        let (keys, partials) = batch.columns().split_at(aggregate.group_expr().num_group_exprs());
        let size_bytes = numbers.size_bytes() + accumulators.iter().map(|it| it.size()).sum::<usize>();
        let groups = if memory.try_resize(size_bytes).is_ok() { numbers.number(keys)? } else { None };
        let Some(groups) = groups else {
            let schema = states.schema();
            let merged = in_batches(finish(numbers, accumulators, schema.clone(), false)?);
            let all = stream::iter(merged.chain([batch]).map(Ok)).chain(states);
            return Ok(Merged::Unfinished(Box::pin(RecordBatchStreamAdapter::new(schema, all))));
        };
        merge_states(aggregate.aggr_expr().iter().zip(&mut accumulators), partials, &groups, numbers.groups())?;
    }
    let _timer = time.timer();
    let is_final = *aggregate.mode() != AggregateMode::Partial;
    Ok(Merged::Whole(finish(numbers, accumulators, aggregate.schema(), is_final)?, memory))
}

fn finish(
    numbers: GroupNumbers,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    schema: SchemaRef,
    is_final: bool,
) -> Result<RecordBatch> {
    if numbers.groups() == 0 {
        return Ok(RecordBatch::new_empty(schema));
    }
    let mut arrays = match numbers {
        GroupNumbers::InArrays(numbers) => numbers.into_keys()?,
        GroupNumbers::Integers(numbers) => vec![numbers.into_keys()?],
        GroupNumbers::Hashed(mut numbers) => numbers.emit(EmitTo::All)?,
    };
    for mut it in accumulators {
        arrays.extend(if is_final { vec![it.evaluate(EmitTo::All)?] } else { it.state(EmitTo::All)? });
    }
    Ok(RecordBatch::try_new(schema, arrays)?)
}

/// Numbers groups in the order that their keys first come.
enum GroupNumbers {
    InArrays(ArrayNumbers),
    Integers(IntegerNumbers),
    Hashed(Box<dyn GroupValues>),
}

impl GroupNumbers {
    /// Each row's group, unless some key is out of reach. Then no group has been numbered.
    fn number(&mut self, keys: &[ArrayRef]) -> Result<Option<Vec<usize>>> {
        match self {
            Self::InArrays(numbers) => numbers.number(keys),
            Self::Integers(numbers) if numbers.groups > MAX_INTEGER_GROUPS => Ok(None),
            Self::Integers(numbers) => numbers.number(&keys[0]).map(Some),
            Self::Hashed(numbers) => {
                let mut groups = Vec::new();
                numbers.intern(keys, &mut groups)?;
                Ok(Some(groups))
            }
        }
    }

    fn groups(&self) -> usize {
        match self {
            Self::InArrays(numbers) => numbers.integers.len(),
            Self::Integers(numbers) => numbers.groups,
            Self::Hashed(numbers) => numbers.len(),
        }
    }

    fn size_bytes(&self) -> usize {
        match self {
            Self::InArrays(numbers) => numbers.size_bytes(),
            Self::Integers(numbers) => numbers.size_bytes(),
            Self::Hashed(numbers) => numbers.size(),
        }
    }
}

struct ArrayNumbers {
    /// Numbers the prefixes. It is `None` if the integer is the only key.
    prefixes: Option<Box<dyn GroupValues>>,
    /// One for each prefix.
    arrays: Vec<PrefixArray>,
    integer_type: DataType,
    /// Each group's integer, and the number of its prefix if there are prefixes.
    integers: Vec<i64>,
    prefix_numbers: Vec<u32>,
    rows_seen: usize,
    entries: usize,
}

/// The groups that have one prefix.
#[derive(Default)]
struct PrefixArray {
    least: i64,
    /// For each integer from the least, one more than its group. Zero if it has none yet.
    entries: Vec<u32>,
    /// The same for a null.
    null_entry: u32,
}

impl ArrayNumbers {
    fn suit(keys: &Schema) -> bool {
        let Some((last, prefix)) = keys.fields().split_last() else { return false };
        last.data_type().is_signed_integer() && prefix.iter().all(|key| !key.data_type().is_nested())
    }

    fn new(keys: &Schema) -> Result<Self> {
        let (last, prefix) = keys.fields().split_last().expect("the keys suit arrays");
        let prefixes = (!prefix.is_empty()).then(|| Arc::new(Schema::new(prefix)));
        Ok(Self {
            prefixes: prefixes.map(|schema| new_group_values(schema, &GroupOrdering::None)).transpose()?,
            arrays: Vec::new(),
            integer_type: last.data_type().clone(),
            integers: Vec::new(),
            prefix_numbers: Vec::new(),
            rows_seen: 0,
            entries: 0,
        })
    }

    fn number(&mut self, keys: &[ArrayRef]) -> Result<Option<Vec<usize>>> {
        let (integers, prefix) = keys.split_last().expect("the keys suit arrays");
        let integers = cast(integers, &DataType::Int64)?;
        let integers = integers.as_primitive::<Int64Type>();
        let stretches = self.stretches(prefix, integers.len())?;
        self.rows_seen += integers.len();
        if self.make_room(&stretches, integers).is_none() {
            return Ok(None);
        }
        let (mut groups, mut fresh) = (vec![0; integers.len()], self.integers.len());
        self.integers.resize(fresh + integers.len(), 0);
        for (prefix, rows) in stretches {
            let own = integers.slice(rows.start, rows.len());
            fresh = self.arrays[prefix].number(&own, &mut groups[rows], &mut self.integers, fresh);
            if self.prefixes.is_some() {
                self.prefix_numbers.resize(fresh, prefix as u32);
            }
        }
        self.integers.truncate(fresh);
        Ok(Some(groups))
    }

    /// Divides the rows into stretches with one prefix, and gives the number of each one's prefix.
    fn stretches(&mut self, prefix: &[ArrayRef], rows: usize) -> Result<Vec<(usize, Range<usize>)>> {
        let Some(prefixes) = &mut self.prefixes else { return Ok(vec![(0, 0..rows)]) };
        let ranges = match prefix {
            [only] if let Some(text) = only.as_string_view_opt().filter(|text| text.null_count() == 0) => {
                runs_of(text.views())
            }
            _ => partition(prefix)?.ranges(),
        };
        let firsts = UInt32Array::from_iter_values(ranges.iter().map(|range| range.start as u32));
        let mut numbers = Vec::new();
        prefixes.intern(&take_arrays(prefix, &firsts, None)?, &mut numbers)?;
        Ok(numbers.into_iter().zip(ranges).collect())
    }

    /// Grows each array to reach the integers of its stretches, unless that would take too many entries.
    fn make_room(&mut self, stretches: &[(usize, Range<usize>)], integers: &Int64Array) -> Option<()> {
        let prefixes = self.prefixes.as_ref().map_or(1, |prefixes| prefixes.len());
        if prefixes > MAX_PREFIXES {
            return None;
        }
        self.arrays.resize_with(prefixes, PrefixArray::default);
        let most_entries = if prefixes == 1 { MAX_ENTRIES } else { MAX_ENTRIES.min(self.rows_seen * ENTRIES_PER_ROW) };
        for (prefix, rows) in stretches {
            let integers = integers.slice(rows.start, rows.len());
            let Some((low, high)) = min(&integers).zip(max(&integers)) else { continue };
            let array = &mut self.arrays[*prefix];
            let in_others = self.entries - array.entries.len();
            array.reach(low, high, most_entries.saturating_sub(in_others))?;
            self.entries = in_others + array.entries.len();
        }
        Some(())
    }

    fn into_keys(self) -> Result<Vec<ArrayRef>> {
        let null_groups = self.arrays.iter().filter_map(|array| array.null_entry.checked_sub(1)).collect_vec();
        let valid = (!null_groups.is_empty()).then(|| {
            let mut valid = vec![true; self.integers.len()];
            null_groups.into_iter().for_each(|group| valid[group as usize] = false);
            valid.into()
        });
        let mut keys = match self.prefixes {
            Some(mut all) => take_arrays(&all.emit(EmitTo::All)?, &UInt32Array::from(self.prefix_numbers), None)?,
            None => Vec::new(),
        };
        keys.push(cast(&Int64Array::new(self.integers.into(), valid), &self.integer_type)?);
        Ok(keys)
    }

    fn size_bytes(&self) -> usize {
        let entries: usize = self.arrays.iter().map(|array| array.entries.capacity()).sum();
        (entries + self.prefix_numbers.capacity()) * size_of::<u32>()
            + self.integers.capacity() * size_of::<i64>()
            + self.prefixes.as_ref().map_or(0, |prefixes| prefixes.size())
    }
}

/// Rows with the very same view have the same text, so no string is compared. Neighbouring runs may have the same text too.
fn runs_of(views: &[u128]) -> Vec<Range<usize>> {
    let mut end = 0;
    let run = |run: &[u128]| {
        end += run.len();
        end - run.len()..end
    };
    views.chunk_by(u128::eq).map(run).collect()
}

impl PrefixArray {
    /// Finds the group of each integer, which it must reach. New groups are numbered from `fresh`, and their integers are put at those
    /// places in `known`. Returns the next number.
    fn number(&mut self, integers: &Int64Array, groups: &mut [usize], known: &mut [i64], mut fresh: usize) -> usize {
        let (least, entries, nulls) = (self.least, &mut self.entries[..], integers.nulls());
        for (row, (&integer, group)) in integers.values().iter().zip(groups).enumerate() {
            let entry = match nulls.is_some_and(|nulls| nulls.is_null(row)) {
                true => &mut self.null_entry,
                false => &mut entries[integer.wrapping_sub(least) as usize],
            };
            // Whether the group is new cannot be predicted, so this has no branch on it.
            let is_new = *entry == 0;
            *entry = std::hint::select_unpredictable(is_new, fresh as u32 + 1, *entry);
            (*group, known[fresh]) = (*entry as usize - 1, integer);
            fresh += usize::from(is_new);
        }
        fresh
    }

    fn reach(&mut self, low: i64, high: i64, most_entries: usize) -> Option<()> {
        let len = self.entries.len();
        let (least, greatest) = if len == 0 { (low, high) } else { (self.least, self.least + (len as i64 - 1)) };
        // Growing downwards moves everything, so it leaves as much room again.
        let first = if low < least { low.saturating_sub(len as i64) } else { least };
        let last = high.max(greatest).abs_diff(first);
        if last >= most_entries as u64 {
            return None;
        }
        self.entries.splice(..0, std::iter::repeat_n(0, least.abs_diff(first) as usize));
        self.entries.resize(last as usize + 1, 0);
        self.least = first;
        Some(())
    }
}
