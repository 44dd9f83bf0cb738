//! The type of a number or a time that has no declared one, and whose places would not read it alike.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType as ArrowType;
use datafusion::sql::sqlparser::ast::{self, Expr, Value};
use itertools::Itertools;
use silt_core::ColumnType;
use silt_sql::reading_order;
use silt_sql::types::{Parameter, PgType};
use silt_sql::walk::{walk_expressions, walk_expressions_mut};

use super::numbers::is_number;
use super::parameter_places::{cast_open, compared_operands, for_each_place, index_of};
use super::parameter_spaces::split_ranges;
use super::parameters::{describe, for_each_placeholder, infer, is_open};
use super::relations::Relations;
use super::tree::columns::{factors_of, label};
use super::tree::syntax::null;

/// A parameter has one type, which its first place gives it. So in `at >= $1 AND day >= $1`, the date is compared with a timestamp,
/// where a quoted literal would lose its time of day. Only such a value costs this second planning.
pub(super) fn with_one_type<'a>(
    query: &ast::Query,
    parameters: &'a [Parameter],
    relations: &Relations<'_>,
) -> Cow<'a, [Parameter]> {
    let mut parameters = Cow::Borrowed(parameters);
    type_subjects_of_ranges(query, &mut parameters, relations);
    type_compared_numbers(query, &mut parameters, relations);
    if !parameters.iter().any(may_be_open_time) {
        return parameters;
    }
    let (mut first_places, mut named, mut repeated) = (Box::new(query.clone()), HashSet::new(), HashSet::new());
    let _ = for_each_placeholder(&mut first_places, |index, expr| {
        if parameters.get(index).is_some_and(may_be_open_time) && !named.insert(index) {
            repeated.insert(index);
            *expr = null();
        }
        Ok(())
    });
    let mut types = Vec::from_iter(parameters.iter().map(|parameter| parameter.ty));
    cast_open(&mut first_places, |expr| is_open(expr, |index| *types.get(index)?));
    // Any mistake in the query is reported when it is planned with its values.
    if !repeated.is_empty() && infer(first_places, &mut types, relations).is_ok() {
        let times = [ColumnType::Date, ColumnType::Timestamp, ColumnType::TimestampTz].map(PgType::from);
        for index in repeated {
            parameters.to_mut()[index].ty = types[index].filter(|ty| times.contains(ty));
        }
    }
    parameters
}

/// A parameter before `BETWEEN` takes the type of the low end. That matters for a time of day, and in a row, whose
/// fields are copied.
fn type_subjects_of_ranges(query: &ast::Query, parameters: &mut Cow<'_, [Parameter]>, relations: &Relations<'_>) {
    if parameters.iter().all(|parameter| parameter.ty.is_some()) {
        return;
    }
    let mut subjects = Vec::new();
    let _ = walk_expressions(query, |expr| {
        if let Expr::Between { expr, .. } = expr {
            match super::dialect::rows::fields_of(&mut expr.clone()) {
                Some(fields) => subjects.extend(fields.into_iter().filter_map(|field| index_of(field))),
                None => subjects.extend(index_of(expr).filter(|&at| parameters.get(at).is_some_and(may_be_open_time))),
            }
        }
        ControlFlow::<()>::Continue(())
    });
    subjects.retain(|&index| parameters.get(index).is_some_and(|parameter| parameter.ty.is_none()));
    // Any mistake in the query is reported when it is planned with its values.
    if !subjects.is_empty()
        && let Ok((types, _)) = describe(Box::new(query.clone()), parameters, relations)
    {
        subjects.retain(|&index| is_number(&types[index].arrow()) || types[index].arrow().is_temporal());
        subjects.into_iter().for_each(|index| parameters.to_mut()[index].ty = Some(types[index]));
    }
}

/// A number that is first compared keeps the type that it gets there. So in `ratio <= $1 AND exact >= $1`, it is rounded to a `REAL` in
/// both places. To find those types, the query is described with a parameter of its own in each place.
fn type_compared_numbers(query: &ast::Query, parameters: &mut Cow<'_, [Parameter]>, relations: &Relations<'_>) {
    if !parameters.iter().any(may_be_rounded) {
        return;
    }
    // The places in an expression that `GROUP BY` repeats cannot differ. Any other mistake is reported with the values.
    let described = [false, true].into_iter().find_map(|joins| describe_places(query, parameters, relations, joins));
    let Some((places, types)) = described else { return };
    for (owner, places) in places {
        let types = Vec::from_iter(places.iter().map(|&place| types[place].arrow()));
        let mut kinds = types.iter().map(|ty| match ty {
            ArrowType::Float32 => ColumnType::Real,
            ArrowType::Float64 => ColumnType::Double,
            _ if ty.is_integer() => ColumnType::BigInt,
            _ => ColumnType::AnyNumeric,
        });
        if types.iter().all(is_number)
            && let Err(Some((first, _))) = kinds.all_equal_value()
        {
            parameters.to_mut()[owner].ty = Some(first.into());
        }
    }
}

/// For each parameter, the indexes of those that stand in its places, in the order of reading.
type PlacesInOrder = HashMap<usize, Vec<usize>>;

/// The places of the numbers that are first compared, and their types. If it `joins`, comparisons in the same words count as one
/// place, and so do all the places that are no comparisons.
fn describe_places(
    query: &ast::Query,
    parameters: &[Parameter],
    relations: &Relations<'_>,
    joins: bool,
) -> Option<(PlacesInOrder, Vec<PgType>)> {
    let (mut apart, mut owners) = (Box::new(query.clone()), Vec::from_iter(0..parameters.len()));
    let is_wanted = |index: usize| parameters.get(index).is_some_and(may_be_rounded);
    let placeholder = |index: usize| Expr::value(Value::Placeholder(format!("${}", index + 1)));
    split_ranges(&mut apart, parameters, may_be_rounded);
    let mut add = |owner| {
        owners.push(owner);
        owners.len() - 1
    };
    if !joins {
        for_each_place(&mut apart, is_wanted, |place, owner| *place = placeholder(add(owner)));
    }
    let (mut compared, mut repeats) = (HashSet::new(), HashMap::new());
    let _ = walk_expressions_mut(&mut apart, |expr| {
        let has_number = joins && compared_operands(expr).into_iter().any(|it| index_of(it).is_some_and(is_wanted));
        let words = has_number.then(|| expr.to_string());
        for (at, operand) in compared_operands(expr).into_iter().enumerate() {
            if let (Some(words), Some(owner)) = (&words, index_of(operand).filter(|&it| is_wanted(it))) {
                *operand = placeholder(*repeats.entry((words.clone(), at)).or_insert_with(|| add(owner)));
            }
            compared.extend(index_of(operand));
        }
        ControlFlow::<()>::Continue(())
    });
    let (mut places, is_update) = (PlacesInOrder::new(), relations.settings.chooses_rows && !is_upsert(query));
    let is_place = |index: usize| owners.get(index).is_some_and(|&owner| is_wanted(owner));
    let note = |_: &mut Expr, place: usize| places.entry(owners[place]).or_default().push(place);
    for_each_place(&mut reading_order::rearranged(&apart, is_update), is_place, note);
    // The offset of a frame is not among them. It takes no float, so there each place keeps its own type.
    let seen = HashSet::<usize>::from_iter(places.values().flatten().copied());
    for_each_place(&mut apart, |it| is_place(it) && !seen.contains(&it), |_, it| drop(places.remove(&owners[it])));
    places.retain(|_, places| places.len() > 1 && compared.contains(&places[0]));
    let types = if places.is_empty() { Vec::new() } else { describe(apart, parameters, relations).ok()?.0 };
    Some((places, types))
}

/// Whether it stands for a `DO UPDATE`, whose `SET` is read before its `WHERE`.
fn is_upsert(query: &ast::Query) -> bool {
    let mut tables = query.body.as_select().into_iter().flat_map(|select| &select.from).flat_map(factors_of);
    tables.any(|table| label(table).is_some_and(|name| name == "excluded"))
}

/// Whether it has no type, and its value is a number that not every type of number may read alike.
fn may_be_rounded(parameter: &Parameter) -> bool {
    let text = parameter.bytes.as_ref().filter(|_| parameter.ty.is_none()).and_then(|it| str::from_utf8(it).ok());
    let is_small = |text: &str| text.parse::<i32>().is_ok_and(|it| it.unsigned_abs() <= 1 << f32::MANTISSA_DIGITS);
    text.map(str::trim).is_some_and(|text| !is_small(text) && text.parse::<f64>().is_ok())
}

/// Whether it has no type, and its value may have a time of day.
pub(super) fn may_be_open_time(parameter: &Parameter) -> bool {
    parameter.ty.is_none() && parameter.bytes.as_ref().is_some_and(|text| text.contains(&b':'))
}
