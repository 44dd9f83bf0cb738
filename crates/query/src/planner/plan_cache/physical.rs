//! The operators of a generic plan, chosen once for each size of its scans.
//!
//! They are planned with a volatile function in place of each value, and over scans that promise no exact count. So
//! they too are right for any values and any rows: the sizes only decide which are quickest.

use std::any::Any;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::datasource::source_as_provider;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    ColumnarValue, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::expressions::{InListExpr, in_list, lit};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use itertools::Itertools;
use silt_core::TableId;
use silt_exec::runtime::sessions::QuerySession;
use silt_matching::{SubtotalsExec, SubtotalsTable};
use silt_scan::known_order::KnownOrderExec;
use silt_scan::leaf::{Parallelism, ScanExec, SiltTable};
use silt_sql::plan_walk::Walk;

use super::kept_plans::{Sizes, StandIn};
use super::logical::{BoundPlan, rewrite, table_of_scan};
use crate::Plan;

/// A plan with more scans than this is planned afresh each time, because the order of its joins matters more than that cost.
const MOST_SCANS: usize = 3;
const MOST_LAYOUTS: usize = 16;

impl BoundPlan {
    /// Returns the physical plan for `plan` by copying a cached one, or `None` if DataFusion's planner has to be asked.
    /// `plan` is `self.plan`, except that its scans may have been given key filters since.
    pub async fn operators(
        &self,
        plan: &LogicalPlan,
        session: &QuerySession,
        parallelism: Parallelism,
    ) -> Result<Option<Plan>> {
        let Some(scans) = scans_of(plan, parallelism).await? else { return Ok(None) };
        let has_join = scans.len() + self.subtotals.len() > 1;
        let size = |scan: &Plan| {
            let spec = as_scan(scan).spec();
            (spec.partitions, spec.expected_rows.unwrap_or(spec.live_rows()).checked_ilog(4).filter(|_| has_join))
        };
        let subtotals = self.subtotals.iter().map(|it| (1, it.row_count().checked_ilog(4).filter(|_| has_join)));
        let layouts = &self.generic.layouts.0;
        let sizes = Sizes { parallelism, scans: scans.iter().map(size).chain(subtotals).collect() };
        let known = layouts.lock().iter().find(|(known, _)| *known == sizes).map(|(_, layout)| layout.clone());
        let layout = match known {
            Some(layout) => layout,
            None => {
                let layout = Box::pin(self.lay_out(&scans, session.state_for(parallelism))).await.ok();
                let mut layouts = layouts.lock();
                let excess = (layouts.len() + 1).saturating_sub(MOST_LAYOUTS);
                layouts.drain(..excess);
                if excess == 0 && layout.is_some() {
                    self.generic.weight.add_copy();
                }
                layouts.push((sizes, layout.clone()));
                layout
            }
        };
        layout.map(|layout| copy(&layout, &scans, Some(self))).transpose()
    }

    async fn lay_out(&self, scans: &[Plan], state: SessionState) -> Result<Plan> {
        let table = |stand_in: Arc<dyn TableProvider>| {
            if let Some(filled) = SubtotalsTable::in_place_of(&*stand_in, &self.subtotals) {
                return Some(Arc::new(filled.clone()) as _);
            }
            let StandIn { table, schema, .. } = (&*stand_in as &dyn Any).downcast_ref::<StandIn>()?;
            let scan = Some(as_scan(scan_of(scans, *table)?).without_exact_count());
            Some(Arc::new(StandIn { table: *table, schema: schema.clone(), scan }) as _)
        };
        let unknown = |index: usize| {
            let (ty, signature) = (self.generic.types[index].clone(), Signature::nullary(Volatility::Volatile));
            Some(ScalarUDF::from(Unknown { index, name: format!("${}", index + 1), ty, signature }).call(Vec::new()))
        };
        let plan = rewrite(self.generic.plan.clone(), table, unknown)?;
        let layout = crate::planner::physical_plan(&plan, &state).await?;
        copy(&layout, &scans.iter().map(|scan| as_scan(scan).without_rows()).collect_vec(), None)
    }
}

/// Makes the plan's scans. Returns `None` if there are too many, if two read the same table, or if one reads no column, since
/// DataFusion may answer such a scan from its count of rows.
async fn scans_of(plan: &LogicalPlan, parallelism: Parallelism) -> Result<Option<Vec<Plan>>> {
    let mut wanted = Vec::new();
    plan.apply(|node| {
        wanted.extend(if let LogicalPlan::TableScan(scan) = node { Some(scan) } else { None });
        Ok(TreeNodeRecursion::Continue)
    })?;
    wanted.retain(|scan| table_of_scan(scan).is_some());
    if wanted.len() > MOST_SCANS || wanted.iter().any(|scan| scan.projected_schema.fields().is_empty()) {
        return Ok(None);
    }
    let mut scans = Vec::new();
    for scan in wanted {
        let table = SiltTable::from_provider(source_as_provider(&scan.source)?);
        let table = table.expect("a generic plan reads only tables of ours");
        scans.push(table.scan_with(parallelism, scan.projection.as_ref(), &scan.filters).await?);
    }
    Ok(scans.iter().map(|scan| as_scan(scan).spec().table).all_unique().then_some(scans))
}

fn as_scan(scan: &Plan) -> &ScanExec {
    scan.downcast_ref().expect("a generic plan reads only tables of ours")
}

fn scan_of(scans: &[Plan], table: TableId) -> Option<&Plan> {
    scans.iter().find(|scan| as_scan(scan).spec().table == table)
}

/// Copies the operators of `plan` onto these scans, so that the copy shares no state with the original, and puts in the values
/// and subtotals of `bound`. Without that it makes the template for later copies, and fails if an operator is not known to be safe to copy.
fn copy(plan: &Plan, scans: &[Plan], bound: Option<&BoundPlan>) -> Result<Plan> {
    if let Some(SubtotalsExec { table, .. }) = plan.downcast_ref() {
        let Some(bound) = bound else { return Ok(table.without_rows().operator()) };
        let filled = SubtotalsTable::in_place_of(table, &bound.subtotals);
        return filled.map(SubtotalsTable::operator).ok_or_else(|| internal_datafusion_err!("strange subtotals"));
    }
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return scan_of(scans, scan.spec().table).cloned().ok_or_else(|| internal_datafusion_err!("a strange scan"));
    }
    let mut inputs: Vec<_> = plan.children().into_iter().map(|input| copy(input, scans, bound)).try_collect()?;
    match (plan.downcast_ref::<FilterExec>(), bound.map(|bound| &bound.values)) {
        (Some(filter), Some(values)) => {
            let predicate = with_values(filter.predicate().clone(), values, &inputs[0].schema())?;
            let filter = FilterExecBuilder::from(filter).with_predicate(predicate).with_input(inputs.remove(0));
            return Ok(Arc::new(filter.build()?));
        }
        (None, None) if !can_be_copied(plan)? => return internal_err!("{} cannot be copied", plan.name()),
        _ => {}
    }
    plan.clone().replace_children(inputs, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))?.reset_state()
}

fn can_be_copied(plan: &Plan) -> Result<bool> {
    let mut has_unknown = false;
    plan.apply_expressions(&mut |root| {
        has_unknown |= root.exists(|expr| Ok(unknown(expr).is_some()))?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    let is_known_kind = plan.is::<ProjectionExec>()
        || plan.is::<AggregateExec>()
        || plan.is::<HashJoinExec>()
        || plan.is::<SortExec>()
        || plan.is::<SortPreservingMergeExec>()
        || plan.is::<CoalescePartitionsExec>()
        || plan.is::<RepartitionExec>()
        || plan.is::<KnownOrderExec>()
        || plan.is::<GlobalLimitExec>()
        || plan.is::<LocalLimitExec>();
    Ok(is_known_kind && !has_unknown)
}

fn with_values(
    root: Arc<dyn PhysicalExpr>,
    values: &[ScalarValue],
    schema: &SchemaRef,
) -> Result<Arc<dyn PhysicalExpr>> {
    let replaced = root.transform_up(|expr| {
        Ok(match (unknown(&expr), expr.downcast_ref::<InListExpr>()) {
            (Some(unknown), _) => Transformed::yes(lit(values[unknown.index].clone())),
            // DataFusion builds a hash set only for a list that has literals when it is made, so the list is made again.
            (_, Some(within)) => {
                Transformed::yes(in_list(within.expr().clone(), within.list().to_vec(), &within.negated(), schema)?)
            }
            _ => Transformed::no(expr),
        })
    });
    replaced.data()
}

fn unknown(expr: &Arc<dyn PhysicalExpr>) -> Option<&Unknown> {
    (&**expr.downcast_ref::<ScalarFunctionExpr>()?.fun().inner() as &dyn Any).downcast_ref()
}

/// A placeholder, in a form that the physical planner takes.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Unknown {
    index: usize,
    name: String,
    ty: DataType,
    signature: Signature,
}

impl ScalarUDFImpl for Unknown {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.ty.clone())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("{} was given no value", self.name)
    }
}
