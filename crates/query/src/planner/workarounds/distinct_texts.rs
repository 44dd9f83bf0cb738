//! `count(DISTINCT text)` for many groups.
//!
//! DataFusion gives each group a table of tens of kilobytes, most of which it does not reserve. Two such counts in 170,000
//! groups took 15 GB. Here a group costs only the strings that it has.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, ListBuilder, StringViewBuilder};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, ExprSchemable, GroupsAccumulator, LogicalPlan,
    Signature, Volatility,
};
use hashbrown::HashSet;
use silt_sql::plan_walk::{Walk, WalkPlan};

/// What a string costs besides its bytes: its place in a set that may be half empty, and the allocator's rounding.
const STRING_OVERHEAD_BYTES: usize = 48;

pub(crate) static COUNT_TEXTS: LazyLock<Arc<AggregateUDF>> =
    LazyLock::new(|| Arc::new(CountTexts(Signature::exact(vec![DataType::Utf8View], Volatility::Immutable)).into()));

/// Puts [`COUNT_TEXTS`] in place of each `count(DISTINCT text)` of an aggregate that has groups.
pub(super) fn rewrite(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let schema = match &node {
        LogicalPlan::Aggregate(totals) if !totals.group_expr.is_empty() => totals.input.schema().clone(),
        _ => return Ok(Transformed::no(node)),
    };
    let is_text = |value: &Expr| value.get_type(&schema).is_ok_and(|ty| ty == DataType::Utf8View);
    let replace = |expr| match expr {
        Expr::AggregateFunction(mut call)
            if call.func.name() == "count"
                && call.params.distinct
                && call.params.order_by.is_empty()
                && matches!(&call.params.args[..], [value] if is_text(value)) =>
        {
            call.func = COUNT_TEXTS.clone();
            Ok(Transformed::yes(Expr::AggregateFunction(call)))
        }
        other => Ok(Transformed::no(other)),
    };
    let names = NamePreserver::new(&node);
    node.map_exprs(|expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(replace)?.update_data(|expr| name.restore(expr)))
    })
}

/// DataFusion's `count`, except for the state of its groups.
#[derive(Debug, PartialEq, Eq, Hash)]
struct CountTexts(Signature);

impl AggregateUDFImpl for CountTexts {
    fn name(&self) -> &str {
        "count_texts"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn is_nullable(&self) -> bool {
        false
    }

    fn default_value(&self, _: &DataType) -> Result<ScalarValue> {
        Ok(ScalarValue::Int64(Some(0)))
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        count_udaf().state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        count_udaf().accumulator(arguments)
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        arguments.is_distinct
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(TextSets::default()))
    }
}

/// Each group's distinct strings. A group's partial state is a list of them.
#[derive(Default)]
struct TextSets {
    sets: Vec<HashSet<Box<str>>>,
    string_bytes: usize,
}

impl TextSets {
    fn add(&mut self, group: usize, text: &str) {
        if !self.sets[group].contains(text) {
            self.sets[group].insert(text.into());
            self.string_bytes += text.len() + STRING_OVERHEAD_BYTES;
        }
    }

    fn take(&mut self, emit_to: EmitTo) -> Vec<HashSet<Box<str>>> {
        let sets = emit_to.take_needed(&mut self.sets);
        self.string_bytes -= sets.iter().flatten().map(|text| text.len() + STRING_OVERHEAD_BYTES).sum::<usize>();
        sets
    }
}

/// Each row's string, or `None` if it is null or the filter drops the row.
fn counted<'a>(values: &'a [ArrayRef], filter: Option<&'a BooleanArray>) -> impl Iterator<Item = Option<&'a str>> {
    let mut passes = filter.map(BooleanArray::iter);
    values[0].as_string_view().iter().map(move |text| {
        let is_kept = passes.as_mut().is_none_or(|passes| passes.next() == Some(Some(true)));
        text.filter(|_| is_kept)
    })
}

fn lists_of<T: IntoIterator<Item: AsRef<str>>>(lists: impl IntoIterator<Item = T>) -> ArrayRef {
    let mut builder = ListBuilder::new(StringViewBuilder::new());
    lists.into_iter().for_each(|texts| builder.append_value(texts.into_iter().map(Some)));
    Arc::new(builder.finish())
}

impl GroupsAccumulator for TextSets {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.sets.resize_with(group_count, HashSet::new);
        for (&group, text) in groups.iter().zip(counted(values, filter)) {
            if let Some(text) = text {
                self.add(group, text);
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.sets.resize_with(group_count, HashSet::new);
        for (&group, texts) in groups.iter().zip(states[0].as_list::<i32>().iter()) {
            let Some(texts) = texts else { continue };
            texts.as_string_view().iter().flatten().for_each(|text| self.add(group, text));
        }
        Ok(())
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![lists_of(self.take(emit_to))])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from_iter_values(self.take(emit_to).iter().map(|set| set.len() as i64))))
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        Ok(vec![lists_of(counted(values, filter))])
    }

    fn size(&self) -> usize {
        self.sets.capacity() * size_of::<HashSet<Box<str>>>() + self.string_bytes
    }
}
