//! The order of the passes over the syntax tree of a query or a view, which end in DataFusion's first plan of it.

use std::ops::ControlFlow;

use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::{self};
use itertools::Itertools;
use silt_core::names::WrittenName;
use silt_core::{Error, Result};
use silt_sql::error::from_datafusion;
use silt_sql::walk::walk_expressions;
use silt_syntax::columns::{MergedType, StringType, VisibleColumns};
use silt_syntax::nodes::last_name;

use super::Relations;
use crate::planner::checks::{allow, growth, listed, qualifiers, width};
use crate::planner::common_tables;
use crate::planner::dialect::collectors::narrow_aggregated;
use crate::planner::dialect::{
    ambiguous_names, catalog_calls, key_groups, named_windows, namesakes, outer_names, repeated_names, result_names,
    rows, set_returning, short_aliases, spellings, whole_rows, wildcards, with_names,
};
use crate::planner::typing::{merged_strings, text_types};
use crate::planner::workarounds::{frames, grouping, ignored, lookalike_calls, using};
use crate::system::{self};

impl Relations<'_> {
    /// DataFusion's first plan of a query or a view.
    pub(in crate::planner) fn plan(&self, mut query: Box<ast::Query>) -> Result<LogicalPlan> {
        let declared = with_names::make_unique(&mut query, &self.numbers)?;
        allow::check_size(&query)?;
        let schema_of = |written: &WrittenName| Some(self.user_name(written, self.scope?).ok()??.schema().to_owned());
        let is_view = !self.open_views.borrow().is_empty();
        // A write is checked as a whole, before it becomes queries.
        if !is_view && self.settings.statement.strong_count() == 0 {
            qualifiers::check_qualifiers(&query, &|written| self.user_name(written, self.scope?).ok()?)?;
        }
        namesakes::tell_apart(&mut query, &schema_of)?;
        listed::check_names(&query, is_view)?;
        self.names_table_oid.update(|earlier| earlier || names_table_oid(&query));
        self.makes_records.update(|earlier| earlier || writes_a_row(&query));
        // A stored view keeps the meaning and the names that it had.
        if !is_view {
            width::check(&query, self)?;
            narrow_aggregated(&mut query);
            wildcards::name_subqueries(&mut query, self);
            ambiguous_names::refuse(&query, self)?;
        }
        catalog_calls::spell_out(&mut query)?;
        named_windows::keep_aggregation(&mut query, self);
        frames::with_plain_offsets(&mut query, |query| spellings::respell(query, &self.session))?;
        ignored::check(&query, is_view, self)?;
        lookalike_calls::tell_apart(&mut query, self);
        wildcards::spell_out(&mut query, is_view, self);
        short_aliases::complete(&mut query, is_view, self);
        let written_names = if is_view { None } else { VisibleColumns::new(self).of_query(&query).ok() };
        result_names::resolve(&mut query, is_view, self)?;
        let may_merge = using::may_merge(&mut query);
        let finish = |mut query: Box<ast::Query>, merged_type, right_kept: &[[ast::Expr; 2]]| {
            using::spell_out(&mut query, merged_type, self)?;
            merged_strings::keep_right_sides(&mut query, right_kept);
            if may_merge {
                // The merged columns have become aliases, which may hide the columns that they were made of.
                result_names::resolve(&mut query, is_view, self)?;
            }
            whole_rows::spell_out(&mut query, self)?;
            outer_names::qualify(&mut query, self, &schema_of)?;
            grouping::spell_out(&mut query, is_view)?;
            key_groups::spell_out(&mut query, self);
            rows::spell_out(&mut query)?;
            let is_alias = |name: &str| self.get_function_meta(name).is_some_and(|function| function.name() != name);
            growth::check_aliases(&query, is_alias).map_err(from_datafusion)?;
            growth::check_named_items(&query).map_err(from_datafusion)?;
            let plan =
                SqlToRel::new(self).sql_statement_to_plan(ast::Statement::Query(query)).map_err(from_datafusion)?;
            // The copies of nested `WITH` queries can make a huge plan of a short text, and what follows walks them all.
            if !declared.is_empty() {
                allow::check(&plan)?;
            }
            Ok::<_, Error>(plan)
        };
        let copy = may_merge.then(|| query.clone());
        let mut plan = finish(query, MergedType::OfOneSide, &[]);
        let is_misspelled = |error: &Error| error.sql_state().0.starts_with(b"42");
        let types_of = |rows: &LogicalPlan| {
            let resolved = text_types::resolve(rows.clone(), &|name| self.catalog_function(name));
            resolved.into_iter().flat_map(|(_, types)| types).collect()
        };
        if let Some(mut query) = copy {
            let strings =
                plan.as_ref().map_or_else(|_| Vec::new(), |plan| merged_strings::joined_strings(plan, types_of));
            merged_strings::refuse_unsure_sides(&strings, using::merged_names(&mut query))?;
            let right_kept = merged_strings::with_right_side_kept(&strings);
            let strings = merged_strings::types_in_right_joins(&strings);
            let has_chars = strings.iter().any(|pair| !pair.iter().map(|&ty| ty == Some(StringType::Char)).all_equal());
            let first_allowed = |ways: &[MergedType]| {
                ways.iter()
                    .map(|&way| finish(query.clone(), way, &right_kept))
                    .find(|plan| !plan.as_ref().is_err_and(is_misspelled))
            };
            let ways_to_retype = using::ways_to_retype(&strings);
            if let Some(retyped) = first_allowed(&ways_to_retype).filter(|it| has_chars || it.is_ok()) {
                plan = retyped;
            // A stored view may keep the name of another type, but not other values.
            } else if has_chars || (!ways_to_retype.is_empty() && !is_view) {
                let message = "this GROUP BY must have the column that the right join merges, or ON in place of USING";
                return Err(Error::unsupported(message));
            // The first is PostgreSQL's way. A stored view may group by a column that only the second allows.
            } else if (!right_kept.is_empty()
                || plan.as_ref().map_or_else(is_misspelled, using::joins_unlike_namesakes))
                && let Some(widened) = first_allowed(&[MergedType::OfWiderSide, MergedType::Common])
            {
                plan = widened;
            } else if !right_kept.is_empty() {
                return Err(Error::unsupported(
                    "this GROUP BY must have the column that USING merges, and not that of a side",
                ));
            }
        }
        let plan = repeated_names::restore(plan?, &written_names.unwrap_or_default())?;
        // The plan includes those of its views.
        if !is_view {
            set_returning::refuse_sets_of_rows(&plan)?;
        }
        let is_shared = !is_view && self.statement.keeps_common_tables();
        common_tables::mark(plan, &declared, is_shared, &self.numbers).map_err(from_datafusion)
    }
}

fn names_table_oid(query: &ast::Query) -> bool {
    let is_it = |word: &ast::Ident| word.value.eq_ignore_ascii_case(system::TABLE_OID_COLUMN);
    let found = walk_expressions(query, |expr| match expr {
        ast::Expr::Identifier(word) if is_it(word) => ControlFlow::Break(()),
        ast::Expr::CompoundIdentifier(words) if words.last().is_some_and(is_it) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn writes_a_row(query: &ast::Query) -> bool {
    let found = walk_expressions(query, |expr| match expr {
        ast::Expr::Tuple(_) => ControlFlow::Break(()),
        ast::Expr::Function(call) if last_name(&call.name) == "row" => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}
