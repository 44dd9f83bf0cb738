//! The trailing spaces of a parameter that has no declared type, and has several places.
//!
//! It is bound as a quoted literal, whose spaces are ignored beside a `CHAR(n)` and count elsewhere. But in PostgreSQL it has one
//! type, which its first place gives it:
//!
//! | with `'US '` | it is | so |
//! |---|---|---|
//! | `length($1) > 0 AND code = $1` | a `TEXT` | the spaces count beside `code` too |
//! | `code = $1 AND length($1) = 2` | a `BPCHAR` | they are dropped wherever it is read as a text |
//!
//! To find the places that are beside a `CHAR(n)`, the query is planned with a probe in each, to see which probes are trimmed.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::ControlFlow;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{self as logical, LogicalPlan};
use datafusion::sql::sqlparser::ast::BinaryOperator::*;
use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Column, ColumnType, Error, Result};
use silt_sql::error::from_datafusion;
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::declared::column_type;
use silt_sql::types::{Parameter, PgType};
use silt_sql::walk::{walk_expressions, walk_expressions_mut};
use silt_syntax::checks::allow;
use silt_syntax::dialect::lists::as_comparisons;
use silt_syntax::dialect::rows::fields_of;
use silt_syntax::tree::syntax::{arguments, data_type, last_name, literal, name_of, string, string_in};

use super::parameter_places::{compared_operands, for_each_place, index_of};
use super::parameters::{bind, cast_compared};
use super::relations::Relations;
use super::typing::nominal::{Nominal, TextType};
use super::typing::text_types;

/// No other text has a zero byte. The number of the place follows, and then a space.
const PROBE: char = '\0';
/// Functions that have signatures, but take a value of any type.
const NOT_OF_TEXTS: [&str; 5] = ["array", "concat", "format", "json", "to_json"];

/// The type that a place would give to a parameter.
#[derive(Clone, Copy, PartialEq)]
enum Wanted {
    Text,
    Char,
}

struct ParameterUse {
    parameter: usize,
    /// A `VARCHAR` counts as none, since it is read in each place as a quoted literal is.
    wanted: Option<Wanted>,
    is_in_select_list: bool,
    /// Whether it is a whole item of that list, which PostgreSQL types last.
    is_result: bool,
}

/// Gives each wanted parameter before `BETWEEN` a place for each end, and says whether there was one.
pub(super) fn split_ranges(query: &mut ast::Query, wanted: impl Fn(usize) -> bool) -> bool {
    let is_wanted = |expr: &Expr| index_of(expr).is_some_and(&wanted);
    let mut has_split = false;
    let _ = walk_expressions_mut(query, |range| {
        if let Expr::Between { expr: subject, negated, low, high } = range
            && (is_wanted(subject)
                || fields_of(subject).is_some_and(|fields| {
                    fields.iter().all(|it| literal(it).is_some()) && fields.iter().any(|it| is_wanted(it))
                }))
        {
            *range = as_comparisons(subject, low, high, *negated);
            has_split = true;
        }
        ControlFlow::<()>::Continue(())
    });
    has_split
}

/// The parameters, with a type for each of these whose places would not read it alike.
pub(super) fn with_one_meaning<'a>(
    query: &ast::Query,
    parameters: &'a [Parameter],
    relations: &Relations<'_>,
) -> Result<Cow<'a, [Parameter]>> {
    let mut typed = Cow::Borrowed(parameters);
    if !parameters.iter().any(Parameter::has_open_spaces) {
        return Ok(typed);
    }
    let places = match places_of(query, parameters, Parameter::has_open_spaces, relations) {
        Ok(places) => places,
        // The probes differ from each other, so they cannot stand in an expression that has to be repeated.
        Err(error)
            if [SqlState::GROUPING_ERROR, SqlState::INVALID_COLUMN_REFERENCE].contains(&error.sql_state())
                && names_a_char(query, relations) =>
        {
            let message =
                "a parameter that ends in a space is in a repeated expression, and may be both a text and a CHAR";
            return Err(
                Error::invalid(SqlState::AMBIGUOUS_PARAMETER, message).with_hint("Cast it, or group by position.")
            );
        }
        // Any other mistake in the query is reported when it is planned with its values.
        Err(_) => Vec::new(),
    };
    let is_stored = relations.settings.is_stored;
    for (index, places) in places.iter().into_group_map_by(|place| place.parameter) {
        let first = places.iter().find(|place| !(is_stored && place.is_result));
        let Some(&&ParameterUse { wanted: Some(wanted), is_in_select_list, .. }) = first else { continue };
        if places.iter().map(|place| place.wanted == Some(Wanted::Char)).all_equal() {
            continue;
        }
        // The select list may stand for the `SET` of an `UPDATE`, which PostgreSQL reads after its `WHERE`.
        if is_stored && is_in_select_list && places.iter().any(|place| place.wanted.is_some_and(|it| it != wanted)) {
            let number = index + 1;
            return Err(Error::unsupported(format!(
                "${number} ends in a space, and is both a text and a CHAR: cast it"
            )));
        }
        match wanted {
            Wanted::Text => typed.to_mut()[index].is_declared_text = true,
            Wanted::Char => typed.to_mut()[index].ty = Some(PgType::of_column(ColumnType::BPCHAR)),
        }
    }
    Ok(typed)
}

/// The query with each parameter that is a `CHAR`, and ends in no space, cast to one where it is compared. That matters only beside
/// a `VARCHAR`, whose spaces are then ignored. A range is taken apart, since one of its ends may be a `CHAR` and the other not.
/// `None` if nothing changes. The query must have been planned, so that its tables are known.
pub(super) fn with_compared_chars(
    query: &ast::Query,
    parameters: &[Parameter],
    relations: &Relations<'_>,
) -> Option<Box<ast::Query>> {
    let is_wanted = |parameter: &Parameter| parameter.is_open() && !parameter.has_open_spaces();
    let is_varchar = |column: &Column| matches!(column.ty, ColumnType::Varchar { .. });
    if !parameters.iter().any(is_wanted) || !columns_read(relations).any(is_varchar) || !names_a_char(query, relations)
    {
        return None;
    }
    let mut query = Box::new(query.clone());
    let has_split = split_ranges(&mut query, |at| parameters.get(at).is_some_and(is_wanted));
    let mut places = places_of(&query, parameters, is_wanted, relations).ok()?;
    // PostgreSQL reads the `SET` of an `UPDATE`, for which the select list may stand, after its `WHERE`.
    let is_set = relations.settings.chooses_rows;
    places.retain(|place| !(is_set && place.is_in_select_list || relations.settings.is_stored && place.is_result));
    let first_places = places.iter().unique_by(|place| place.parameter);
    let chars = Vec::from_iter(first_places.filter(|it| it.wanted == Some(Wanted::Char)).map(|it| it.parameter));
    let bpchar = data_type("bpchar").ok().filter(|_| has_split || !chars.is_empty())?;
    cast_compared(&mut query, |index| chars.contains(&index), &bpchar);
    Some(query)
}

/// The columns of the tables that have been planned.
fn columns_read<'a>(relations: &Relations<'a>) -> impl Iterator<Item = &'a Column> + use<'a> {
    let catalog = relations.catalog();
    relations
        .named()
        .all
        .into_iter()
        .filter_map(move |name| catalog?.table_named(&name))
        .flat_map(|it| it.schema.columns.iter())
}

/// Whether a query that has been planned has a cast to `CHAR`, or may name a column of that type.
fn names_a_char(query: &ast::Query, relations: &Relations<'_>) -> bool {
    let chars = columns_read(relations).filter(|it| matches!(it.ty, ColumnType::Char { .. })).collect_vec();
    let is_char = |name: &ast::Ident| chars.iter().any(|column| column.name == name_of(name));
    let found = walk_expressions(query, |expr| match expr {
        Expr::Identifier(name) if is_char(name) => ControlFlow::Break(()),
        Expr::CompoundIdentifier(path) if path.last().is_some_and(is_char) => ControlFlow::Break(()),
        _ if is_cast_to_char(expr) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break() || (!chars.is_empty() && relations.reads_view())
}

fn is_cast_to_char(expr: &Expr) -> bool {
    matches!(expr, Expr::Cast { data_type, .. } if matches!(column_type(data_type), Ok(ColumnType::Char { .. })))
}

fn places_of(
    query: &ast::Query,
    parameters: &[Parameter],
    is_probed: fn(&Parameter) -> bool,
    relations: &Relations<'_>,
) -> Result<Vec<ParameterUse>> {
    let (mut query, mut places) = (Box::new(query.clone()), Vec::new());
    for_each_place(
        &mut query,
        |index| parameters.get(index).is_some_and(is_probed),
        |expr, parameter| {
            *expr = string(format!("{PROBE}{} ", places.len()));
            places.push(ParameterUse { parameter, wanted: None, is_in_select_list: false, is_result: false });
        },
    );
    if places.iter().map(|place| place.parameter).all_unique() {
        return Ok(Vec::new());
    }
    let _ = walk_expressions_mut(&mut query, |expr| {
        let is_cast_to_char = is_cast_to_char(expr);
        let (operands, wanted) = match expr {
            Expr::Cast { expr, .. } if is_cast_to_char => (vec![&mut **expr], Wanted::Char),
            other => (read_as_texts(other), Wanted::Text),
        };
        for operand in operands {
            place_of(string_in(operand), &mut places).into_iter().for_each(|place| place.wanted = Some(wanted));
        }
        ControlFlow::<()>::Continue(())
    });
    for item in query.body.as_select().iter().flat_map(|select| &select.projection) {
        if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
            place_of(string_in(expr), &mut places).into_iter().for_each(|place| place.is_result = true);
        }
        let _ = walk_expressions(item, |expr| {
            place_of(string_in(expr), &mut places).into_iter().for_each(|place| place.is_in_select_list = true);
            ControlFlow::<()>::Continue(())
        });
    }
    bind(&mut query, parameters, &relations.settings.time_zone)?;
    let plan = relations.plan(query)?;
    allow::check(&plan)?;
    let chosen = RefCell::new(Vec::new());
    let note_choice = |expr: &logical::Expr, types: &[TextType]| chosen.borrow_mut().extend(among_choices(expr, types));
    let (plan, _) = text_types::resolve_noting(plan, &|name| relations.catalog_function(name), &note_choice, false)
        .map_err(from_datafusion)?;
    for (number, wanted) in chosen.into_inner() {
        if let Some(place) = places.get_mut(number) {
            place.wanted = Some(wanted);
        }
    }
    let mut note = |node: &LogicalPlan| {
        node.apply_exprs(|root| {
            root.apply(|expr| {
                let trimmed = expr.as_literal().and_then(|it| it.try_as_str()?).filter(|text| !text.ends_with(' '));
                place_of(trimmed, &mut places).into_iter().for_each(|place| place.wanted = Some(Wanted::Char));
                Ok(TreeNodeRecursion::Continue)
            })
        })
    };
    plan.apply_throughout(&mut note).map_err(from_datafusion)?;
    Ok(places)
}

/// The probes among values that take their common type, each with that type unless it is `VARCHAR`. `types` are those of the values.
fn among_choices(expr: &logical::Expr, types: &[TextType]) -> Vec<(usize, Wanted)> {
    // A list's item goes with its subject, and the default of `lag` with its value, whatever the other children are.
    let (is_choice, subject) = match expr {
        logical::Expr::ScalarFunction(call) => {
            (["coalesce", "greatest", "least", "nullif"].contains(&call.name()), None)
        }
        logical::Expr::Case(case) => (case.expr.is_none(), None),
        logical::Expr::InList(list) => (true, Some(&*list.expr)),
        logical::Expr::WindowFunction(call) => (["lag", "lead"].contains(&call.fun.name()), call.params.args.first()),
        _ => (false, None),
    };
    let deciding = if subject.is_some_and(|it| it.as_literal().is_none()) { 1 } else { types.len() };
    let wanted = match types.iter().take(deciding).flatten().next() {
        None if is_choice => Wanted::Text,
        Some(Nominal::Char { .. }) if is_choice => Wanted::Char,
        _ => return Vec::new(),
    };
    let mut probes = Vec::new();
    let _ = expr.apply_children(|value| {
        probes.extend(value.as_literal().and_then(|it| it.try_as_str()?).and_then(number_in).map(|it| (it, wanted)));
        Ok(TreeNodeRecursion::Continue)
    });
    probes
}

fn place_of<'a>(probe: Option<&str>, places: &'a mut [ParameterUse]) -> Option<&'a mut ParameterUse> {
    places.get_mut(number_in(probe?)?)
}

fn number_in(probe: &str) -> Option<usize> {
    probe.strip_prefix(PROBE)?.trim_end().parse().ok()
}

/// The operands that are read as texts, unless they are compared with a `CHAR(n)`.
fn read_as_texts(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::BinaryOp {
            left,
            op: StringConcat | PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch,
            right,
        } => {
            vec![left, right]
        }
        Expr::BinaryOp { op: Arrow | LongArrow | Question, right, .. } => vec![right],
        Expr::Like { expr, pattern, .. }
        | Expr::ILike { expr, pattern, .. }
        | Expr::SimilarTo { expr, pattern, .. } => vec![expr, pattern],
        Expr::Cast { expr, data_type: ast::DataType::Text, .. }
        | Expr::Trim { expr, .. }
        | Expr::Substring { expr, .. } => vec![expr],
        Expr::Position { expr, r#in } => vec![expr, r#in],
        Expr::Function(call) => {
            let name = last_name(&call.name);
            let takes_texts = !NOT_OF_TEXTS.iter().any(|start| name.starts_with(start))
                && LISTS.overloaded(Kind::Function, &name).is_some();
            arguments(call).filter(|_| takes_texts).collect()
        }
        other => compared_operands(other),
    }
}
