//! Variances, covariances, correlation and linear regression, each a formula over the [`Moments`] of its rows.
//!
//! DataFusion's versions give 0 for the variance of one NaN, give null for `regr_r2` of a constant, and drift in a
//! moving frame because they subtract the rows that leave it. `aggregates.slt` has a test of each.
//!
//! A partial state is a byte string of encoded moments: one for a plain call, and one for each point with `DISTINCT`.
//!
//! The variance and the deviation of exact numbers are exact, and go to a [`Formula`] instead.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryArray, BooleanArray, Float64Array, Int64Array};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue, internal_err, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};

use super::moments::{ENCODED_BYTES, Moments};
use crate::error::to_datafusion;
use crate::functions::float_sum::overflow;
use crate::functions::numeric::is_exact;
use crate::functions::numeric::totals::Formula;
use crate::functions::sliding::check_if_long;
use crate::types::convert::cast;
use crate::types::{NUMERIC, TimeZone};

/// The result for a set of at least one point.
type StatisticFormula = fn(&Moments) -> Option<f64>;

const COUNT: &str = "regr_count";

/// The name of each function, how many arguments it takes, and its formula. Two arguments are `y` and then `x`.
const STATISTICS: [(&str, usize, StatisticFormula); 18] = [
    ("var_pop", 1, |set| Some(set.x.squares / set.count)),
    ("var_samp", 1, sample_variance),
    ("variance", 1, sample_variance),
    ("stddev_pop", 1, |set| Some((set.x.squares / set.count).sqrt())),
    ("stddev_samp", 1, |set| sample_variance(set).map(f64::sqrt)),
    ("stddev", 1, |set| sample_variance(set).map(f64::sqrt)),
    ("covar_pop", 2, |set| Some(set.products / set.count)),
    ("covar_samp", 2, |set| divide(set.products, set.count - 1.0)),
    ("corr", 2, |set| {
        let both_vary = set.x.squares != 0.0 && set.y.squares != 0.0;
        both_vary.then(|| set.products / (set.x.squares * set.y.squares).sqrt())
    }),
    (COUNT, 2, |set| Some(set.count)),
    ("regr_avgx", 2, |set| Some(set.x.sum / set.count)),
    ("regr_avgy", 2, |set| Some(set.y.sum / set.count)),
    ("regr_sxx", 2, |set| Some(set.x.squares)),
    ("regr_syy", 2, |set| Some(set.y.squares)),
    ("regr_sxy", 2, |set| Some(set.products)),
    ("regr_slope", 2, |set| divide(set.products, set.x.squares)),
    ("regr_intercept", 2, |set| Some((set.y.sum - divide(set.x.sum * set.products, set.x.squares)?) / set.count)),
    // No line fits points that lie one above another, and a level line fits level points perfectly.
    ("regr_r2", 2, |set| {
        let explained = divide(set.products * set.products, set.x.squares * set.y.squares);
        (set.x.squares != 0.0).then(|| explained.filter(|_| set.y.squares != 0.0).unwrap_or(1.0))
    }),
];

fn sample_variance(set: &Moments) -> Option<f64> {
    divide(set.x.squares, set.count - 1.0)
}

fn divide(dividend: f64, divisor: f64) -> Option<f64> {
    (divisor != 0.0).then(|| dividend / divisor)
}

pub fn all() -> impl Iterator<Item = Arc<AggregateUDF>> {
    let signature = || Signature::user_defined(Volatility::Immutable);
    (0..STATISTICS.len()).map(move |index| Arc::new(Statistic { index, signature: signature() }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Statistic {
    /// Its place in [`STATISTICS`].
    index: usize,
    signature: Signature,
}

impl Statistic {
    fn finisher(&self) -> Finisher {
        let (name, _, formula) = STATISTICS[self.index];
        Finisher { formula, is_count: name == COUNT }
    }

    /// How to compute it exactly, if its first argument has this type.
    fn exact(&self, ty: &DataType) -> Option<Formula> {
        let (name, arguments, _) = STATISTICS[self.index];
        let formula = Formula::Variance { of_sample: !name.ends_with("_pop"), takes_root: name.starts_with("stddev") };
        (arguments == 1 && is_exact(ty)).then_some(formula)
    }
}

impl AggregateUDFImpl for Statistic {
    fn name(&self) -> &str {
        STATISTICS[self.index].0
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let (name, arguments, _) = STATISTICS[self.index];
        let is_number = |ty: &DataType| is_exact(ty) || ty.is_floating() || ty.is_null() || *ty == DataType::Utf8;
        if types.len() != arguments || !types.iter().all(is_number) {
            return plan_err!("No function matches {name}({types:?})");
        }
        // DataFusion cannot cast a plain `NUMERIC`.
        let is_kept = |ty: &DataType| *ty == NUMERIC || self.exact(ty).is_some();
        Ok(types.iter().map(|ty| if is_kept(ty) { ty.clone() } else { DataType::Float64 }).collect())
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(match self.exact(&types[0]) {
            Some(_) => NUMERIC,
            None if self.name() == COUNT => DataType::Int64,
            None => DataType::Float64,
        })
    }

    fn default_value(&self, ty: &DataType) -> Result<ScalarValue> {
        if self.name() == COUNT { ScalarValue::new_zero(ty) } else { ScalarValue::try_new_null(ty) }
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if let Some(formula) = self.exact(arguments.input_fields[0].data_type()) {
            return Ok(formula.state_fields(&arguments));
        }
        Ok(vec![Arc::new(Field::new(format_state_name(arguments.name, "moments"), DataType::Binary, true))])
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if let Some(formula) = self.exact(arguments.expr_fields[0].data_type()) {
            return Ok(formula.accumulator(&arguments, false));
        }
        let rows = if arguments.is_distinct {
            AccumulatedRows::Distinct(BTreeSet::new())
        } else {
            AccumulatedRows::All(Moments::default())
        };
        Ok(Box::new(OneGroup { finisher: self.finisher(), rows }))
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if let Some(formula) = self.exact(arguments.expr_fields[0].data_type()) {
            return Ok(formula.accumulator(&arguments, true));
        }
        Ok(Box::new(MovingFrame { finisher: self.finisher(), points: VecDeque::new() }))
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct
    }

    fn create_groups_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        if let Some(formula) = self.exact(arguments.expr_fields[0].data_type()) {
            return Ok(formula.groups_accumulator());
        }
        Ok(Box::new(GroupedMoments { finisher: self.finisher(), sets: Vec::new() }))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

/// Turns moments into results.
#[derive(Debug)]
struct Finisher {
    formula: StatisticFormula,
    is_count: bool,
}

impl Finisher {
    fn results(&self, sets: &[Moments]) -> Result<ArrayRef> {
        if self.is_count {
            return Ok(Arc::new(Int64Array::from_iter_values(sets.iter().map(|set| set.count as i64))));
        }
        if sets.iter().any(Moments::has_overflowed) {
            return Err(overflow());
        }
        let result = |set: Moments| {
            let result = if set.count > 0.0 { (self.formula)(&set) } else { None };
            // Arrow would sort a NaN with a minus sign below all numbers.
            result.map(|result| if result.is_nan() { f64::NAN } else { result })
        };
        Ok(Arc::new(sets.iter().copied().map(result).collect::<Float64Array>()))
    }

    fn result(&self, set: Moments) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.results(&[set])?, 0)
    }
}

/// Calls `visit` with the number and the point of each row that has no null argument and passes the filter.
fn for_each_point(
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
    mut visit: impl FnMut(usize, Moments),
) -> Result<()> {
    let as_floats = |values| cast(values, &DataType::Float64, &TimeZone::utc()).map_err(to_datafusion);
    let arguments = arguments.iter().map(as_floats).collect::<Result<Vec<_>>>()?;
    let floats = |index: usize| arguments[index].as_primitive::<Float64Type>().iter();
    if let ([values], None) = (&arguments[..], filter)
        && values.null_count() == 0
    {
        for (row, &x) in values.as_primitive::<Float64Type>().values().iter().enumerate() {
            visit(row, Moments::of_point(x, 0.0));
        }
        return Ok(());
    }
    let passed = filter.map(|filter| Vec::from_iter(filter.iter().map(|passes| passes == Some(true))));
    let mut offer = |(row, point): (usize, Option<Moments>)| {
        if let Some(point) = point.filter(|_| passed.as_ref().is_none_or(|passed| passed[row])) {
            visit(row, point);
        }
    };
    if arguments.len() == 1 {
        floats(0).map(|x| Some(Moments::of_point(x?, 0.0))).enumerate().for_each(&mut offer);
    } else {
        floats(0).zip(floats(1)).map(|(y, x)| Some(Moments::of_point(x?, y?))).enumerate().for_each(&mut offer);
    }
    Ok(())
}

/// Calls `visit` with the number of each row of partial states, and each set of moments in it.
fn for_each_state(states: &[ArrayRef], mut visit: impl FnMut(usize, Moments)) {
    for (row, state) in states[0].as_binary::<i32>().iter().enumerate() {
        state.unwrap_or_default().as_chunks().0.iter().for_each(|encoded| visit(row, Moments::decode(encoded)));
    }
}

fn states_of(sets: &[Moments]) -> Vec<ArrayRef> {
    vec![Arc::new(BinaryArray::from_iter_values(sets.iter().map(Moments::encode)))]
}

struct GroupedMoments {
    finisher: Finisher,
    sets: Vec<Moments>,
}

impl GroupsAccumulator for GroupedMoments {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.sets.resize(group_count, Moments::default());
        for_each_point(arguments, filter, |row, point| self.sets[groups[row]].add(point))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.sets.resize(group_count, Moments::default());
        for_each_state(states, |row, set| self.sets[groups[row]].merge(set));
        Ok(())
    }

    fn convert_to_state(&self, arguments: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let mut sets = vec![Moments::default(); arguments[0].len()];
        for_each_point(arguments, filter, |row, point| sets[row] = point)?;
        Ok(states_of(&sets))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(states_of(&emit.take_needed(&mut self.sets)))
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        self.finisher.results(&emit.take_needed(&mut self.sets))
    }

    fn size(&self) -> usize {
        self.sets.capacity() * size_of::<Moments>()
    }
}

#[derive(Debug)]
struct OneGroup {
    finisher: Finisher,
    rows: AccumulatedRows,
}

#[derive(Debug)]
enum AccumulatedRows {
    All(Moments),
    /// The encoding of each distinct point.
    Distinct(BTreeSet<[u8; ENCODED_BYTES]>),
}

impl AccumulatedRows {
    fn add(&mut self, set: Moments) {
        match self {
            Self::All(all) => all.merge(set),
            Self::Distinct(points) => points.extend([set.encode()]),
        }
    }
}

impl Accumulator for OneGroup {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        match &mut self.rows {
            AccumulatedRows::All(all) => for_each_point(arguments, None, |_, point| all.add(point)),
            distinct => for_each_point(arguments, None, |_, point| distinct.add(point)),
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for_each_state(states, |_, set| self.rows.add(set));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(match &self.rows {
            AccumulatedRows::All(all) => all.encode().to_vec(),
            AccumulatedRows::Distinct(points) => points.iter().flatten().copied().collect(),
        }))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.finisher.result(match &self.rows {
            AccumulatedRows::All(all) => *all,
            AccumulatedRows::Distinct(points) => points.iter().map(Moments::decode).collect(),
        })
    }

    fn size(&self) -> usize {
        // The nodes of a B-tree are at least half full.
        size_of::<Self>()
            + if let AccumulatedRows::Distinct(points) = &self.rows { 2 * points.len() * ENCODED_BYTES } else { 0 }
    }
}

/// The points in a window's frame, which are added up afresh for each row.
#[derive(Debug)]
struct MovingFrame {
    finisher: Finisher,
    points: VecDeque<Moments>,
}

impl Accumulator for MovingFrame {
    fn update_batch(&mut self, entering: &[ArrayRef]) -> Result<()> {
        for_each_point(entering, None, |_, point| self.points.push_back(point))
    }

    fn retract_batch(&mut self, leaving: &[ArrayRef]) -> Result<()> {
        for_each_point(leaving, None, |_, _| _ = self.points.pop_front())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        check_if_long(self.points.len())?;
        self.finisher.result(self.points.iter().copied().collect())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.points.capacity() * size_of::<Moments>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is never divided")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame is never divided")
    }
}
