//! Hash aggregation with DataFusion's own tables. It takes the blocks that no array can, and merges the groups of
//! retired arrays.

use std::cell::OnceCell;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use itertools::Itertools;

use super::chain::FilteredBlock;
use super::formula::Frame;
use super::grouping::Grouping;
use super::known_keys::KnownKeys;

/// No group has a number as high as this.
const UNHASHED: u32 = 1 << 31;
/// If nine in ten of this many rows are groups of their own, there are over a million keys.
const TRIAL_ROWS: usize = 1 << 18;

pub struct HashedGroups {
    grouping: Arc<Grouping>,
    /// `None` if there are no keys.
    keys: Option<Box<dyn GroupValues>>,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    pub groups: usize,
    /// How many rows and partial groups it has been given.
    rows: usize,
    /// The group of each of the latest rows.
    numbers: Vec<usize>,
    /// It is made for the first block, if the keys suit it.
    known_keys: OnceCell<Option<KnownKeys>>,
}

impl HashedGroups {
    /// `schema` is the keys and then the aggregates' states.
    pub fn new(grouping: Arc<Grouping>, schema: &SchemaRef) -> Result<Self> {
        let keys = Arc::new(schema.project(&(0..grouping.keys.expressions().len()).collect_vec())?);
        let keys = (!keys.fields().is_empty()).then(|| new_group_values(keys, &GroupOrdering::None)).transpose()?;
        let accumulators = grouping.calls.iter().map(|call| call.function.create_groups_accumulator()).try_collect()?;
        Ok(Self { grouping, keys, accumulators, groups: 0, rows: 0, numbers: Vec::new(), known_keys: OnceCell::new() })
    }

    pub fn add(&mut self, block: FilteredBlock) -> Result<()> {
        self.rows += block.count();
        self.known_keys.get_or_init(|| KnownKeys::new(&self.grouping.keys.inputs, &block.vectors));
        for frame in block.frames() {
            let frame = frame?;
            self.number_rows(&frame)?;
            for (call, accumulator) in self.grouping.calls.iter().zip(&mut self.accumulators) {
                call.accumulate(&mut **accumulator, &frame, &self.numbers, self.groups)?;
            }
        }
        Ok(())
    }

    pub fn merges_little(&self) -> bool {
        self.rows >= TRIAL_ROWS && self.groups > self.rows / 10 * 9
    }

    /// Takes keys and partial states.
    pub fn merge(&mut self, groups: &RecordBatch) -> Result<()> {
        self.rows += groups.num_rows();
        let (keys, states) = groups.columns().split_at(self.grouping.keys.expressions().len());
        self.number(keys, groups.num_rows())?;
        let functions = self.grouping.calls.iter().map(|call| &call.function);
        merge_states(functions.zip(&mut self.accumulators), states, &self.numbers, self.groups)
    }

    fn number_rows(&mut self, frame: &Frame) -> Result<()> {
        let known = self.known_keys.get_mut().and_then(Option::as_mut);
        let (Some((packed, known)), Some(keys)) = (known.and_then(|it| Some((it.pack(frame)?, it))), &mut self.keys)
        else {
            return self.number(&self.grouping.keys.evaluate(frame)?, frame.len());
        };
        // Until the new rows have been hashed, a new number stands for its row's place among them.
        let mut new_rows = Vec::new();
        let mut place_of = |row: u32| {
            new_rows.push(row);
            UNHASHED + new_rows.len() as u32 - 1
        };
        let found =
            (0..).zip(&packed).map(|(row, &packed)| *known.groups.entry(packed).or_insert_with(|| place_of(row)));
        let found = found.collect_vec();
        let mut new_groups = Vec::new();
        if !new_rows.is_empty() {
            keys.intern(&self.grouping.keys.evaluate(&frame.pick(&new_rows))?, &mut new_groups)?;
        }
        known
            .groups
            .extend(new_rows.iter().zip(&new_groups).map(|(&row, &group)| (packed[row as usize], group as u32)));
        let group = |found: u32| found.checked_sub(UNHASHED).map_or(found as usize, |place| new_groups[place as usize]);
        self.numbers = found.into_iter().map(group).collect();
        self.groups = keys.len();
        Ok(())
    }

    fn number(&mut self, keys: &[ArrayRef], rows: usize) -> Result<()> {
        match &mut self.keys {
            Some(known) => known.intern(keys, &mut self.numbers)?,
            None => self.numbers.resize(rows, 0),
        }
        self.groups = self.keys.as_ref().map_or(1, |keys| keys.len());
        Ok(())
    }

    /// The keys and then the partial states. It must have some groups.
    pub fn finish(self) -> Result<Vec<ArrayRef>> {
        let mut arrays = self.keys.map_or(Ok(Vec::new()), |mut keys| keys.emit(EmitTo::All))?;
        for mut accumulator in self.accumulators {
            arrays.extend(accumulator.state(EmitTo::All)?);
        }
        Ok(arrays)
    }

    pub fn size_bytes(&self) -> usize {
        let known = self.known_keys.get().into_iter().flatten().map(KnownKeys::size_bytes);
        self.keys.iter().map(|keys| keys.size()).chain(known).chain(self.accumulators.iter().map(|it| it.size())).sum()
    }
}

/// The keys and the partial states of a frame, in which each row is a group of its own.
pub fn unmerged(grouping: &Grouping, frame: &Frame) -> Result<Vec<ArrayRef>> {
    let mut columns = grouping.keys.evaluate(frame)?;
    for call in &grouping.calls {
        let (filter, arguments) = (call.passes(frame)?, call.arguments.evaluate(frame)?);
        columns.extend(call.function.create_groups_accumulator()?.convert_to_state(&arguments, filter.as_ref())?);
    }
    Ok(columns)
}

/// Gives each accumulator its own columns of `states`.
pub fn merge_states<'a>(
    accumulators: impl Iterator<Item = (&'a Arc<AggregateFunctionExpr>, &'a mut Box<dyn GroupsAccumulator>)>,
    mut states: &[ArrayRef],
    numbers: &[usize],
    groups: usize,
) -> Result<()> {
    for (function, accumulator) in accumulators {
        let own = states.split_off(..function.state_fields()?.len()).expect("they have the partial step's schema");
        accumulator.merge_batch(own, numbers, groups)?;
    }
    Ok(())
}
