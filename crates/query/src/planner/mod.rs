//! Turns SQL text into a logical plan that means what PostgreSQL would mean.
//!
//! DataFusion does the planning. The passes around it close the gaps. Those over the syntax tree are in [`silt_syntax`], and
//! those over the plan are kept here, in folders by kind:
//!
//! | folder | what it holds |
//! |---|---|
//! | [`workarounds`] | Repairs and refusals for DataFusion's bugs. |
//! | [`typing`] | PostgreSQL's rules for types, arithmetic and casts. |
//! | [`decorrelation`] | The unnesting of correlated subqueries into joins. |
//! | [`common_tables`] | The choice of the `WITH` queries that are computed once for all their readers. |
//! | [`inner_order`] | The order of a sorted subquery, which the joins of other subqueries would lose. |
//! | [`row_security`] | The filters that a table's policies put over its scans. |
//! | [`rewrites`] | Optimiser rules of our own, which make a plan cheaper. |
//! | [`first_rows`] | One more, which makes a window of a `DISTINCT ON`. |
//! | [`plan_cache`] | Plans that are made once for all the queries of one shape, which then skip the passes. |
//!
//! Three functions give the order of the passes. [`plan`] puts values in place of `$n`. [`Relations::plan`] runs the
//! passes over the syntax tree, and has DataFusion build a plan from it; it does the same for each view that it meets.
//! [`analyse`] then runs the passes over that plan.

mod common_tables;
mod completed_views;
mod decorrelation;
mod first_rows;
mod hidden_shards;
mod inner_order;
mod own_statements;
mod parameter_peers;
mod parameter_places;
mod parameter_probes;
mod parameter_spaces;
mod parameter_types;
mod parameters;
pub(crate) mod plan_cache;
mod relations;
pub(crate) mod rewrite;
pub(crate) mod rewrites;
mod row_security;
pub(crate) mod session;
mod session_values;
mod typing;
pub(crate) mod workarounds;

use std::collections::HashSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_exec::statement::StatementValues;
use silt_sql::deep_subqueries;
use silt_sql::error::{from_datafusion, to_datafusion};
use silt_sql::plan_walk::WalkPlan;
use silt_sql::types::{Parameter, PgType, output};
use silt_syntax::checks::{self, allow, growth, zone_use};
use silt_syntax::dialect::{self, quoted_cells};
use silt_syntax::tree::names;

pub(crate) use self::parameter_types::first_types;
pub use self::parameter_types::{ParameterTypes, repeated_untyped};
pub(crate) use self::relations::{Relations, Sources, names_a_relation};
use self::typing::nominal::Nominal;
pub(crate) use self::typing::operands::Operators;
pub use self::typing::text_types::TypedRows;
use self::typing::{instants, keys, limits, operands, strict, text_types};
use self::workarounds::correlated::Unnester;
use self::workarounds::{barriers, beside_sets, correlated, draws, frames, ordering, short_circuits, structure};
use crate::request::ResultColumn;
use crate::system::StoredParser;
pub(crate) use silt_syntax::checks::listed::ListedOperators;
pub use silt_syntax::checks::qualifiers::check_qualifiers;
pub use silt_syntax::dialect::collectors::narrow_aggregated;
pub use silt_syntax::dialect::key_groups::AS_ALTERED;
pub use silt_syntax::dialect::namesakes::MAYBE_TARGET;
pub use silt_syntax::dialect::row_in::is_aggregate;
pub use silt_syntax::dialect::set_returning::{has_own_call, returns_set};
pub use silt_syntax::tree::create_table::{LIKE_CLAUSE, TYPE_FROM_QUERY, has_no_data};
pub use silt_syntax::tree::names::{Naming, pin_names};
pub use silt_syntax::tree::parse::{parse, parse_stored};
pub use silt_syntax::tree::syntax::{copied_query, table_named};
pub use silt_syntax::tree::writes::Overriding;

pub(crate) const STORED_PARSER: StoredParser =
    StoredParser { parse: dialect::namesakes::parse_to_show, without_keys: completed_views::completed_text };

/// What a statement wants of its query.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WantedResult {
    Rows,
    Plan(ExplainOptions),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct ExplainOptions {
    /// Whether to run the query, and show what each operator did.
    pub analyze: bool,
    /// Whether to show every operator and metric of a run, on lines of any length.
    pub verbose: bool,
    pub is_json: bool,
    /// Whether to leave out each operator's expressions, which may hold values that a view hides.
    pub hides_details: bool,
    /// Whether policies hide rows. Nothing may then be shown that depends on the stored rows: no count, and no choice of operator.
    pub hides_rows: bool,
}

impl ExplainOptions {
    fn set(&mut self, option: &ast::UtilityOption) -> Result<()> {
        let value = option.arg.as_ref().map(|value| value.to_string().trim_matches('\'').to_lowercase());
        let is_on = !matches!(value.as_deref(), Some("false" | "off" | "0"));
        match (&*option.name.value.to_lowercase(), value.as_deref()) {
            ("analyze" | "analyse", _) => self.analyze = is_on,
            ("verbose", _) => self.verbose = is_on,
            ("format", Some(format @ ("text" | "json"))) => self.is_json = format == "json",
            ("format", _) => return Err(Error::unsupported("EXPLAIN has only the formats TEXT and JSON")),
            // These choose among figures that Silt either always shows or does not have.
            ("costs" | "buffers" | "timing" | "summary" | "settings" | "wal", _) => {}
            (name, _) => {
                return Err(Error::invalid(SqlState::SYNTAX_ERROR, format!("unrecognized EXPLAIN option \"{name}\"")));
            }
        }
        Ok(())
    }
}

/// The only statements that reach DataFusion: a query, alone or after `EXPLAIN`.
pub(crate) fn query_of(statement: ast::Statement) -> Result<(Box<ast::Query>, WantedResult)> {
    match statement {
        ast::Statement::Query(query) => Ok((query, WantedResult::Rows)),
        ast::Statement::Explain { statement, analyze, verbose, options, .. } => {
            let ast::Statement::Query(query) = *statement else {
                return Err(Error::unsupported("only a query can be explained"));
            };
            let mut wanted = ExplainOptions { analyze, verbose, ..ExplainOptions::default() };
            options.iter().flatten().try_for_each(|option| wanted.set(option))?;
            Ok((query, WantedResult::Plan(wanted)))
        }
        _ => Err(Error::unsupported("this statement is not supported")),
    }
}

/// Plans a query up to, but not including, the optimiser.
pub(crate) fn plan(
    mut query: Box<ast::Query>,
    parameters: &[Parameter],
    relations: &Relations<'_>,
) -> Result<(LogicalPlan, Vec<ResultColumn>)> {
    if parameters.iter().any(Parameter::has_open_spaces) {
        parameter_spaces::split_ranges(&mut query, |at| parameters.get(at).is_some_and(Parameter::has_open_spaces));
    }
    let parameters = &*stoppable(|| parameter_spaces::with_one_meaning(&query, parameters, relations))?;
    let plan = |mut query: Box<ast::Query>| {
        parameters::bind(&mut query, parameters, &relations.settings.time_zone)?;
        let plan = relations.plan(query)?;
        let foreign = parameters.iter().filter(|it| it.is_foreign).flat_map(|it| &it.bytes);
        let foreign = HashSet::from_iter(foreign.map(|text| String::from_utf8_lossy(text).into_owned()));
        if !foreign.is_empty() {
            allow::check(&plan)?;
            checks::foreign::check(&plan, foreign).map_err(from_datafusion)?;
        }
        analyse(plan, relations)
    };
    // Drivers also declare a date as text, and beside a date the cast to text is an error.
    let plan = |query: Box<ast::Query>| match parameters::with_spaced_texts(&query, parameters).map(plan) {
        Some(Ok(planned)) => Ok(planned),
        _ => plan(query),
    };
    stoppable(|| {
        let Some(written) = parameters.iter().any(Parameter::is_open).then(|| query.clone()) else {
            return plan(query);
        };
        let planned = plan(query)?;
        let with_chars = parameter_spaces::with_compared_chars(&written, parameters, relations);
        Ok(with_chars.and_then(|query| plan(query).ok()).unwrap_or(planned))
    })
}

/// The types of a query's parameters, and its result columns.
pub(crate) fn describe_parameters(
    query: Box<ast::Query>,
    declared: &[Parameter],
    relations: &Relations<'_>,
) -> Result<(Vec<PgType>, Vec<ResultColumn>)> {
    let types = first_types(&[ast::Query::clone(&query).into()], declared, relations)?;
    parameters::describe(query, &types.described(declared), relations)
}

/// Runs a part of planning, for as long as the query is wanted and has memory.
pub(crate) fn stoppable<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    silt_host::memory::stoppable(silt_sql::cancel::check, work)
}

pub(crate) fn optimise(plan: LogicalPlan, state: &SessionState) -> datafusion::common::Result<LogicalPlan> {
    growth::check_subqueries(&plan)?;
    growth::check_windows(&plan)?;
    stoppable(|| Ok(deep_subqueries::optimise(plan, state).and_then(short_circuits::apply).and_then(barriers::release)))
        .map_err(to_datafusion)?
}

/// DataFusion's physical planner is async, but it yields only for a scan. So each of its stints is [stoppable].
pub(crate) async fn physical_plan(plan: &LogicalPlan, state: &SessionState) -> datafusion::common::Result<crate::Plan> {
    let plan = barriers::removed(plan)?;
    let planning = state.query_planner().create_physical_plan(&plan, state);
    silt_host::memory::stoppable_polls(silt_sql::cancel::check, planning).await.map_err(to_datafusion)?
}

/// Runs the passes over the plan, and works out the result's columns.
fn analyse(plan: LogicalPlan, relations: &Relations<'_>) -> Result<(LogicalPlan, Vec<ResultColumn>)> {
    let analysed = analyse_in(&relations.statement, plan, relations)?;
    relations.refuse_local_instants()?;
    Ok(analysed)
}

/// The same, for a plan that shares its `WITH` queries with the other parts of `statement`.
fn analyse_in(
    statement: &StatementValues,
    plan: LogicalPlan,
    relations: &Relations<'_>,
) -> Result<(LogicalPlan, Vec<ResultColumn>)> {
    allow::check(&plan)?;
    // A call that inherits the order of a sort must find all its keys, so this comes first.
    let plan = plan.transform_up_throughout(beside_sets::keep_order_of_sets).map_err(from_datafusion)?.data;
    let plan = inner_order::keep(plan).and_then(prepare_nodes).map_err(from_datafusion)?;
    if let Some(changes) = &relations.settings.changes {
        changes.note_zone_use(zone_use::of(&plan).map_err(from_datafusion)?);
    }
    let (plan, text_types) =
        text_types::resolve_noting(plan, &|name| relations.catalog_function(name), &|_, _| {}, true)
            .map_err(from_datafusion)?;
    let finish = |plan, unnester| finish(plan, &text_types, unnester, statement, relations);
    if !decorrelation::simple::are_all_simple(&plan) {
        return finish(plan, Unnester::Silt);
    }
    // Silt's way computes a subquery only for the rows that need it, but there are a few that only DataFusion can unnest.
    let guarded = decorrelation::simple::has_risks(&plan).then(|| finish(plan.clone(), Unnester::Silt));
    if let Some(Ok(guarded)) = guarded {
        return Ok(guarded);
    }
    let finished = finish(plan.clone(), Unnester::DataFusion)?;
    // DataFusion matches the rows of a subquery to the outer row only by plain columns.
    if keys::has_outer_key(&finished.0).map_err(from_datafusion)? {
        return Ok(finish(plan, Unnester::Silt).unwrap_or(finished));
    }
    Ok(finished)
}

/// Runs the passes that depend on who unnests the subqueries.
fn finish(
    plan: LogicalPlan,
    text_types: &[Option<Nominal>],
    unnester: Unnester,
    statement: &StatementValues,
    relations: &Relations<'_>,
) -> Result<(LogicalPlan, Vec<ResultColumn>)> {
    let state: &SessionState = relations.state;
    let plan = operands::align_all(plan, unnester).map_err(from_datafusion)?;
    let plan = frames::resolve_offsets(plan, &relations.settings.time_zone).map_err(from_datafusion)?;
    let plan = coerce(plan, state, unnester).map_err(from_datafusion)?;
    instants::note(&plan, &mut relations.instants.borrow_mut()).map_err(from_datafusion)?;
    let columns = plan.schema().fields().iter().zip(text_types).map(|(field, text_type)| {
        let ty = PgType::of(field.data_type());
        let text_type = text_type.filter(|_| !matches!(field.data_type(), DataType::Struct(_)));
        let is_declared = text_type.is_some_and(|nominal| nominal.is_declaration_of(ty.base));
        let (name, suffix) = field.name().split_at(names::shown(field.name()).len());
        ResultColumn {
            name: name.to_owned(),
            suffix: suffix.to_owned(),
            ty: PgType { base: text_type.and_then(Nominal::shown_as).unwrap_or(ty.base), ..ty },
            is_record: relations.makes_records.get() && output::holds_rows(field.data_type()),
            is_declared,
        }
    });
    let columns = columns.collect();
    let plan = strict::apply(plan, &relations.settings.time_zone).map_err(from_datafusion)?;
    growth::check(&plan).map_err(from_datafusion)?;
    let decorrelate = |plan| match unnester {
        Unnester::DataFusion => Ok(plan),
        Unnester::Silt => decorrelation::apply(plan),
    };
    Ok((common_tables::materialize(plan, statement, &decorrelate).map_err(from_datafusion)?, columns))
}

/// Runs DataFusion's analyser, which casts operands to common types. Its checks refuse the subqueries that DataFusion
/// cannot unnest, so they are left out if it will not have to.
fn coerce(plan: LogicalPlan, state: &SessionState, unnester: Unnester) -> datafusion::common::Result<LogicalPlan> {
    if unnester == Unnester::Silt {
        return deep_subqueries::analyse_unchecked(plan, state);
    }
    growth::check_subqueries(&plan)?;
    let plan = deep_subqueries::analyse(plan, state)?;
    correlated::check_outer_types(&plan).map(|()| plan)
}

/// Runs the passes that look at one whole node at a time, in a single walk from the root down.
fn prepare_nodes(plan: LogicalPlan) -> datafusion::common::Result<LogicalPlan> {
    let prepared = plan.transform_down_throughout(|node| {
        structure::check(&node)?;
        let node = common_tables::share_distinct_keys(common_tables::keep_order(node)?)?;
        let node = draws::draw_below(beside_sets::lift_volatile_items(quoted_cells::restore(node)?)?)?;
        ordering::inherit(limits::resolve_counts(node)?).map(Transformed::yes)
    })?;
    Ok(prepared.data)
}
