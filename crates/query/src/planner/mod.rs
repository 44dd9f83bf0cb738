//! From SQL text to a logical plan that means what PostgreSQL would mean.
//!
//! DataFusion does the planning. The passes around it close the gaps, in this order:
//!
//! | on the syntax tree | |
//! |---|---|
//! | [`parse`](mod@parse) | bounds how deep the tree can be, and [`grammar`] how long parsing takes |
//! | [`parameters`] | puts values in place of `$n` |
//! | [`listed`] | refuses the functions and types that are on no list; later it checks operators and casts, and chooses overloads |
//! | [`dialect`], [`collectors`], [`times`] and [`names`] | respell what DataFusion reads differently, and name the columns |
//! | [`ignored`] | refuses the clauses that DataFusion would ignore |
//! | [`containers`] | respells patterns, subscripts and set-returning functions |
//! | [`using`] | turns `USING` into `ON` |
//! | [`whole_rows`] | makes a column of each `t.*` that is used as a value |
//! | [`grouping`] | expands `ROLLUP` and `CUBE`, and resolves the positions in them |
//! | [`rows`] | compares rows field by field, and makes values of the others |
//!
//! | on the plan | |
//! |---|---|
//! | [`relations`] | finds the tables and views that it names, and no others |
//! | [`typed`] | gives a `CASE` the type of all its branches, while the plan is built |
//! | [`allow`] | refuses all but reading |
//! | [`structure`] and [`pull_up`] | settle the counts of `LIMIT`, and refuse what would come out wrong |
//! | [`text_types`] | tells JSON from text, which are one type to Arrow |
//! | [`operands`] | gives literals the types of their neighbours, before DataFusion's coercion |
//! | [`quotients`] and [`calls`] | adapt divisions and function calls, in the same pass |
//! | [`correlated`] | recasts the subqueries that DataFusion cannot run as written |
//! | [`frames`] | reads the offsets of window frames, and widens their keys |
//! | [`strict`] | swaps in checked arithmetic and PostgreSQL's casts, after it |
//! | [`ordering`] | says what to sort by, where DataFusion would choose badly |
//! | [`optimiser`] and [`physical`] | keep its rules from what they get wrong |
//!
//! A query whose shape has been seen before skips all of it, and takes a [`generic`] plan.

mod allow;
mod calls;
mod collectors;
mod columns;
mod constants;
mod containers;
mod correlated;
mod dialect;
mod distinct;
mod frames;
pub(crate) mod generic;
mod grammar;
mod grouping;
mod ignored;
mod listed;
pub(crate) mod names;
mod operands;
pub(crate) mod optimiser;
mod ordering;
mod parameters;
mod parse;
pub(crate) mod physical;
mod pull_up;
mod quotients;
mod relations;
pub(crate) mod rewrite;
mod row_in;
mod rows;
mod strict;
mod structure;
pub(crate) mod syntax;
mod text_types;
mod times;
mod typed;
mod using;
mod whole_rows;

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use silt_core::{Error, Result};
use silt_sql::error::from_datafusion;
use silt_sql::types::{BaseType, Parameter, PgType};

pub(crate) use self::listed::Listed;
pub(crate) use self::operands::{Operators, TypeNames};
pub(crate) use self::parameters::describe as describe_parameters;
pub use self::parse::parse;
pub(crate) use self::relations::{Relations, names_a_relation};
pub use self::text_types::TypedRows;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    pub ty: PgType,
}

/// What a statement wants of its query.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wanted {
    Rows,
    Plan,
    /// The plan, after running it.
    PlanWithMetrics,
}

/// The only statements that reach DataFusion: a query, alone or after `EXPLAIN`.
pub(crate) fn query_of(statement: ast::Statement) -> Result<(Box<ast::Query>, Wanted)> {
    match statement {
        ast::Statement::Query(query) => Ok((query, Wanted::Rows)),
        ast::Statement::Explain { statement, analyze, options, .. } => {
            let ast::Statement::Query(query) = *statement else {
                return Err(Error::unsupported("only a query can be explained"));
            };
            let analyzes = |option: &ast::UtilityOption| {
                let is_off = |value: &ast::Expr| ["false", "off", "0"].contains(&&*value.to_string().to_lowercase());
                option.name.value.eq_ignore_ascii_case("analyze") && !option.arg.as_ref().is_some_and(is_off)
            };
            let analyze = analyze || options.iter().flatten().any(analyzes);
            Ok((query, if analyze { Wanted::PlanWithMetrics } else { Wanted::Plan }))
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
    parameters::bind(&mut query, parameters, &relations.settings.time_zone)?;
    analyse(relations.plan(query)?, relations)
}

fn analyse(plan: LogicalPlan, relations: &Relations<'_>) -> Result<(LogicalPlan, Vec<ResultColumn>)> {
    let state: &SessionState = relations.state;
    allow::check(&plan)?;
    let plan = structure::settle(plan).map_err(from_datafusion)?;
    let (plan, text_types) = text_types::resolve(plan, relations.catalog()).map_err(from_datafusion)?;
    let plan = operands::align_all(plan).map_err(from_datafusion)?;
    let plan = frames::settle(plan, &relations.settings.time_zone).map_err(from_datafusion)?;
    let plan = state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {}).map_err(from_datafusion)?;
    correlated::check_outer_types(&plan).map_err(from_datafusion)?;
    let columns = plan.schema().fields().iter().zip(text_types).map(|(field, text_type)| {
        let ty = PgType::of(field.data_type());
        ResultColumn {
            name: names::shown(field.name()).to_owned(),
            ty: PgType { base: text_type.map_or(ty.base, BaseType::Column), ..ty },
        }
    });
    let columns = columns.collect();
    Ok((strict::apply(plan, &relations.settings.time_zone).map_err(from_datafusion)?, columns))
}
