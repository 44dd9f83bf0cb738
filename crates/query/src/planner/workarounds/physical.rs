//! The physical rules that may run.
//!
//! A rule of DataFusion's runs only if [`rules`] names it, and a test fails if an upgrade brings one that has not been judged.
//! None that moves a limit or a sort is among them. [`requirements`] does what is needed of those, and the finished plan must
//! have the same [`limits`] as the first.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, internal_err};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::aggregate_statistics::AggregateStatistics;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::unnest::UnnestExec;
use silt_exec::joins::ChooseSides;
use silt_scan::leaf::ScanExec;
use silt_sql::functions::limits::ROOM_TO_REPEAT;
use silt_sql::plan_walk::Walk;

use super::{conjuncts, limits, projections, recursive_union, requirements};
use crate::Plan;
use crate::planner::rewrites::absorb_divisions;

type PhysicalRule = Arc<dyn PhysicalOptimizerRule + Send + Sync>;

// Those that are off are in `TURNED_OFF` below, with what each would gain and when to turn it on.
pub(crate) fn rules() -> Vec<PhysicalRule> {
    // These move no limit, but would seem to, since a limit's place is a count of the operators above it.
    let test_in_turn = OwnRule("TestInTurn", |plan, _| plan.transform_up(conjuncts::test_in_turn).data());
    let drop_repeats = OwnRule("DropRepeats", |plan, _| plan.transform_up(recursive_union::drop_repeats).data());
    let quotients = OwnRule("AbsorbDivisions", absorb_divisions);
    vec![Arc::new(KeepingLimits(listed())), Arc::new(quotients), Arc::new(test_in_turn), Arc::new(drop_repeats)]
}

/// The rules in their order, each with why it is trusted.
fn listed() -> Vec<PhysicalRule> {
    let all = PhysicalOptimizer::new().rules;
    let stock = |name: &str| Arc::clone(all.iter().find(|rule| rule.name() == name).expect("DataFusion has this rule"));
    vec![
        // It goes by nothing but a scan's own count of its rows.
        Arc::new(OwnRule("aggregate_statistics", count_without_scanning)),
        // These two choose only a join's sides and method. Any choice gives the same rows, as `silt.worst_join_sides` tests.
        stock("join_selection"),
        Arc::new(ChooseSides),
        // It computes nothing for more rows. It comes before the exchanges and sorts, so that it cannot undo what they rely on.
        Arc::new(OwnRule("ProjectionPushdown", projections::push_down)),
        Arc::new(OwnRule("MeetRequirements", requirements::meet)),
        // It joins the two steps of one aggregate if there is nothing between them.
        stock("CombinePartialFinalAggregate"),
        // It tells an aggregate that its input is sorted, and sees only the order that was made for that aggregate.
        stock("OptimizeAggregateOrder"),
        Arc::new(OwnRule("CheckRequirements", |plan, _| requirements::check(&plan).map(|()| plan))),
        // It adds an operator that only yields.
        stock("EnsureCooperative"),
        Arc::new(OwnRule("CountRepeatedColumns", |plan, _| plan.transform_up(count_repeated_columns).data())),
    ]
}

/// Runs rules, and fails the query if they have lost, moved or changed a limit.
#[derive(Debug)]
struct KeepingLimits(Vec<PhysicalRule>);

impl PhysicalOptimizerRule for KeepingLimits {
    fn name(&self) -> &str {
        "optimiser"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        let written = limits::of(&plan)?;
        let plan = self.0.iter().try_fold(plan, |plan, rule| {
            silt_host::memory::stop_point();
            rule.optimize(plan, options)
        })?;
        match limits::of(&plan)? {
            kept if kept == written => Ok(plan),
            changed => internal_err!("the optimiser has changed the limits {written:?} to {changed:?}"),
        }
    }
}

#[derive(Debug)]
struct OwnRule(&'static str, fn(Plan, &ConfigOptions) -> Result<Plan>);

impl PhysicalOptimizerRule for OwnRule {
    fn name(&self) -> &str {
        self.0
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        self.1(plan, options)
    }
}

// The rest of the rule would answer a count of a union, a limit or a cross join at once. On a huge series the last two
// went from milliseconds to over two seconds without it (journal/cost-of-correctness.md). Turn it on only once what is
// marked as exact is so. See journal/bugs/n-10-false-statistics.md.
/// Answers a `count(*)` of a whole table from the scan's statistics. DataFusion would answer other totals too, but much
/// that it marks as exact is not (see `lookalikes.slt`).
fn count_without_scanning(plan: Plan, options: &ConfigOptions) -> Result<Plan> {
    let count = |plan: Plan| match plan.downcast_ref::<AggregateExec>() {
        Some(last) if last.input().downcast_ref().is_some_and(counts_a_scan) => {
            AggregateStatistics::new().optimize(plan, options).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(plan)),
    };
    plan.transform_up(count).data()
}

fn counts_a_scan(first: &AggregateExec) -> bool {
    let mut rows = first.input();
    while let Some(projection) = rows.downcast_ref::<ProjectionExec>() {
        rows = projection.input();
    }
    let counts_rows = first.aggr_expr().iter().all(|call| {
        call.fun().name() == "count" && !call.is_distinct() && call.expressions().iter().all(|it| it.is::<Literal>())
    });
    counts_rows && *first.mode() == AggregateMode::Partial && rows.is::<ScanExec>()
}

/// `unnest` copies a row's other columns for each element of its array, and does not count the copies. That matters for
/// the types whose values can be large and are not shared, as string views are.
fn count_repeated_columns(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(unnest) = plan.downcast_ref::<UnnestExec>() else { return Ok(Transformed::no(plan)) };
    let schema = unnest.input().schema();
    let column = |index: usize| Arc::new(Column::new(schema.field(index).name(), index)) as Arc<dyn PhysicalExpr>;
    let is_unnested = |index| unnest.list_column_indices().iter().any(|list| list.index_in_input_schema == index);
    let is_large = |index: usize| {
        let ty = schema.field(index).data_type();
        ty.is_nested() || matches!(ty, DataType::Utf8 | DataType::LargeUtf8 | DataType::Binary)
    };
    let repeated = Vec::from_iter((0..schema.fields().len()).filter(|&index| !is_unnested(index) && is_large(index)));
    if repeated.is_empty() {
        return Ok(Transformed::no(plan));
    }
    let mut columns = Vec::new();
    for (index, field) in schema.fields().iter().enumerate() {
        let mut value = column(index);
        if is_unnested(index) && matches!(field.data_type(), DataType::List(_)) {
            let arguments = [index].iter().chain(&repeated).map(|&index| column(index)).collect();
            let guard = ScalarFunctionExpr::try_new(Arc::clone(&ROOM_TO_REPEAT), arguments, &schema, Arc::default())?;
            value = Arc::new(guard);
        }
        columns.push((value, field.name().clone()));
    }
    plan.map_children(|input| Ok(Transformed::yes(Arc::new(ProjectionExec::try_new(columns.clone(), input)?) as Plan)))
}

#[cfg(test)]
mod tests {
    use datafusion::execution::SessionStateBuilder;
    use datafusion::prelude::{SessionConfig, SessionContext};

    use super::*;

    /// The rules of DataFusion's that do not run.
    const TURNED_OFF: [&str; 13] = [
        // It changes and loses limits, and believes false orderings. The other only serves it.
        // They would save some queries a second sort or hash; that gain was not measured alone. Turn them on only once
        // both faults are fixed, and `limits.slt` and `orderings.slt` pass with them. See
        // journal/bugs/s-2-limits-move.md and journal/bugs/s-3-false-orderings.md.
        "EnsureRequirements",
        "OutputRequirements",
        // It finds columns by name, and so reads `a.x OR b.x` as `a.x OR a.x`. The logical rule has done its work already.
        // So no gain is expected but for dynamic filters, and none was measured. Turn them on only once they tell such
        // columns apart. See journal/random-queries.md.
        "FilterPushdown",
        "FilterPushdown(Post)",
        // It leaves too few rows for two windows that look ahead.
        // It would shorten the sort below a window; that gain was not measured. Turn it on only once it adds up the
        // look-aheads. See journal/bugs/s-2-limits-move.md.
        "LimitPushPastWindows",
        // It gives an aggregate a limit that the aggregate then fails on.
        // It would stop `DISTINCT … LIMIT` early; that gain was not measured. Turn it on only once `limits.slt` passes
        // with it. See journal/bugs/s-2-limits-move.md.
        "LimitedDistinctAggregation",
        // It allocates for as many groups as the limit says, outside the memory pool.
        // It would keep only the top groups; that gain was not measured. Turn it on only once a huge limit cannot end
        // the process. See journal/random-queries.md.
        "LimitAggregation",
        // Each of these moves a limit or a sort, as the faulty rules do.
        // They would cut or order rows sooner; that gain was not measured. Turn one on only once it is shown to keep
        // every limit's meaning, in a way that `KeepingLimits` can check. See journal/bugs/s-2-limits-move.md.
        "LimitPushdown",
        "TopKRepartition",
        "PushdownSort",
        // It refuses some plans whose rows are in the very order that is required.
        // It gains only a check, and `CheckRequirements` runs in its place. Turn it on only once it accepts those
        // plans. It was not measured, and no journal entry names it; journal/bugs/s-3-false-orderings.md has Silt's own
        // check.
        "SanityCheckPlan",
        // These two are off in DataFusion too.
        // The first would keep only the top rows of each partition of a window, and the second read a join's probe side
        // ahead. Neither was measured, and no journal entry covers them. Turn one on only once it is judged sound and
        // shown to gain.
        "WindowTopN",
        "HashJoinBuffering",
    ];

    #[test]
    fn every_physical_rule_has_been_judged() {
        let running = listed();
        for rule in PhysicalOptimizer::new().rules {
            let runs = running.iter().any(|listed| listed.name() == rule.name());
            assert_ne!(runs, TURNED_OFF.contains(&rule.name()), "{} must be on one list", rule.name());
        }
    }

    async fn plan_with(rules: Vec<PhysicalRule>, query: &str) -> Result<Plan> {
        let mut config = SessionConfig::new();
        super::super::options::turn_off_faulty_rules(config.options_mut());
        let state = SessionStateBuilder::new().with_default_features().with_config(config);
        let state = state.with_physical_optimizer_rules(vec![Arc::new(KeepingLimits(rules))]).build();
        let table = "WITH t (id, x) AS (VALUES (2, 1), (1, 3), (3, 2))";
        SessionContext::from(state).sql(&format!("{table} {query}")).await?.create_physical_plan().await
    }

    #[tokio::test]
    async fn the_check_of_limits_catches_the_rule_that_shrinks_and_loses_them() {
        for query in [
            "SELECT * FROM (SELECT id FROM t ORDER BY id LIMIT 10 OFFSET 3) p ORDER BY id",
            "SELECT id FROM (SELECT id, lag(x) OVER (ORDER BY id) b FROM t ORDER BY b) s ORDER BY id LIMIT 2",
        ] {
            let mut faulty = PhysicalOptimizer::new().rules;
            faulty.retain(|rule| ["OutputRequirements", "EnsureRequirements"].contains(&rule.name()));
            let error = plan_with(faulty, query).await.unwrap_err();
            assert!(error.to_string().contains("the optimiser has"), "{error}");
            plan_with(listed(), query).await.unwrap();
        }
    }
}
