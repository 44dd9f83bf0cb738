//! Refuses the clauses that DataFusion would accept and then ignore. `structure.slt` has a test of each.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArguments, JoinConstraint, JoinOperator, Query, Select, SetExpr, TableFactor,
    TableWithJoins, Visitor,
};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::walk::walk;
use silt_syntax::tree::columns::NameLookup;
use silt_syntax::tree::syntax::{flow, last_name, outcome};

/// An earlier version may have stored a view whose join lacks its condition, and that view stays usable.
pub(crate) fn check(query: &Query, is_view: bool, relations: &dyn NameLookup) -> Result<()> {
    struct Checker<'a> {
        is_view: bool,
        relations: &'a dyn NameLookup,
    }
    impl Visitor for Checker<'_> {
        type Break = Error;

        fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
            flow(check_common_tables(query))
        }

        fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
            flow(if self.is_view { Ok(()) } else { select.from.iter().try_for_each(check_joins) })
        }

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
            flow(if let Expr::Function(call) = expr { check_call(call, self.relations) } else { Ok(()) })
        }
    }
    outcome(walk(query, &mut Checker { is_view, relations }))
}

fn check_joins(from: &TableWithJoins) -> Result<()> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    for join in &from.joins {
        if let Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on) =
            &join.join_operator
            && *on == JoinConstraint::None
        {
            return Err(Error::invalid(SqlState::SYNTAX_ERROR, "syntax error: a JOIN needs ON or USING"));
        }
    }
    [&from.relation].into_iter().chain(from.joins.iter().map(|join| &join.relation)).try_for_each(|factor| match factor
    {
        TableFactor::NestedJoin { table_with_joins, .. } => check_joins(table_with_joins),
        _ => Ok(()),
    })
}

fn check_call(call: &Function, relations: &dyn NameLookup) -> Result<()> {
    let FunctionArguments::List(list) = &call.args else { return Ok(()) };
    let name = last_name(&call.name);
    if name == "count" && list.args.len() != 1 {
        return Err(Error::invalid(SqlState::UNDEFINED_FUNCTION, "count takes one argument, or *"));
    }
    // DataFusion has aggregates of these names too.
    if call.over.is_none() && ["first_value", "last_value", "nth_value"].contains(&&*name) {
        let message = format!("window function {name} requires an OVER clause");
        return Err(Error::invalid(SqlState::WRONG_OBJECT_TYPE, message));
    }
    let has_clauses = list.duplicate_treatment.is_some()
        || !list.clauses.is_empty()
        || !call.within_group.is_empty()
        || call.filter.is_some()
        || call.over.is_some();
    if has_clauses && relations.is_scalar_function(&name) {
        let message = format!("{name} is not an aggregate or window function, so it takes no such clause");
        return Err(Error::invalid(SqlState::WRONG_OBJECT_TYPE, message));
    }
    Ok(())
}

fn check_common_tables(query: &Query) -> Result<()> {
    let Some(with) = &query.with else { return Ok(()) };
    for table in &with.cte_tables {
        let inner = &table.query;
        let is_cut = inner.order_by.is_some() || inner.limit_clause.is_some() || inner.fetch.is_some();
        if with.recursive && is_cut && matches!(*inner.body, SetExpr::SetOperation { .. }) {
            return Err(Error::unsupported("ORDER BY, LIMIT and OFFSET are not supported in a recursive query"));
        }
    }
    Ok(())
}
