//! Functions that return a set of rows, and any function in a `FROM` clause.
//!
//! Each column of such a function is listed as a function that returns an array, and `unnest` makes rows of those. Several
//! calls of `unnest` in one select list advance together, as set-returning functions do in PostgreSQL. A function in
//! `FROM` becomes a subquery with such a select list:
//!
//! ```text
//! FROM t, jsonb_each(t.j) WITH ORDINALITY AS e
//! FROM t, LATERAL (SELECT unnest(keys), unnest(values), unnest(ordinals(keys, values))) AS e(key, value, ordinality)
//! ```

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::{DataType as ArrowType, FieldRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr, Ident, Select, SelectItem,
    TableAlias, TableAliasColumnDef, TableFactor, Visitor,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::plan_walk::WalkPlan;
use silt_sql::walk::{walk, walk_expressions};

use crate::tree::columns::SCALAR_RESULT;
use crate::tree::names;
use crate::tree::parse::too_complex;
use crate::tree::syntax::{
    MAX_COPIED_BYTES, arguments, binary, call, cast, derived, is_volatile, last_name, name_of, narrow, number, quoted,
    select_from, select_of, string, string_in, take,
};

/// The functions of one column. Each is listed under its own name.
const OF_ONE_COLUMN: [&str; 11] = [
    "generate_series",
    "generate_subscripts",
    "regexp_matches",
    "regexp_split_to_table",
    "string_to_table",
    "json_array_elements",
    "json_array_elements_text",
    "json_object_keys",
    "jsonb_array_elements",
    "jsonb_array_elements_text",
    "jsonb_object_keys",
];

/// The name of each column of a function that has two, and the listed function that computes it.
fn two_columns(function: &str) -> Option<[(&'static str, &'static str); 2]> {
    Some(match function {
        "json_each" => [("key", "json_object_keys"), ("value", "json_values")],
        "json_each_text" => [("key", "json_object_keys"), ("value", "json_values_text")],
        "jsonb_each" => [("key", "jsonb_object_keys"), ("value", "jsonb_values")],
        "jsonb_each_text" => [("key", "jsonb_object_keys"), ("value", "jsonb_values_text")],
        "_pg_expandarray" => [("x", "array_flatten"), ("n", "element_numbers")],
        _ => return None,
    })
}

/// Whether an expression, as it was written, calls such a function outside its subqueries.
pub fn returns_set(expr: &Expr) -> bool {
    has_own_call(expr, |function| {
        let name = last_name(&function.name);
        name == "unnest" || OF_ONE_COLUMN.contains(&&*name) || two_columns(&name).is_some()
    })
}

/// Whether an expression has a call of this kind outside its subqueries.
pub fn has_own_call(expr: &Expr, is_wanted: fn(&ast::Function) -> bool) -> bool {
    struct CallFinder {
        is_wanted: fn(&ast::Function) -> bool,
        subquery_depth: usize,
    }
    impl Visitor for CallFinder {
        type Break = ();

        fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            self.subquery_depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            self.subquery_depth -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            match expr {
                Expr::Function(call) if self.subquery_depth == 0 && (self.is_wanted)(call) => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            }
        }
    }
    walk(expr, &mut CallFinder { is_wanted, subquery_depth: 0 }).is_break()
}

/// If no key is a set, PostgreSQL makes the sets after a sorted `DISTINCT ON` has chosen its rows. DataFusion would keep one
/// row of each set.
pub(crate) fn check_distinct_on(query: &ast::Query) -> Result<()> {
    let (Some(select), Some(order)) = (query.body.as_select(), &query.order_by) else { return Ok(()) };
    let (Some(ast::Distinct::On(keys)), ast::OrderByKind::Expressions(order)) = (&select.distinct, &order.kind) else {
        return Ok(());
    };
    let sets = select.projection.iter().zip(1..).filter(|(item, _)| item_returns_set(item));
    let sets = sets.map(|(item, position)| (names::of_item(item), number(position))).collect_vec();
    let is_set = |key: &Expr| match key {
        Expr::Identifier(ident) => sets.iter().any(|(name, _)| *name == Some(name_of(ident))),
        _ => returns_set(key) || sets.iter().any(|(_, position)| position == key),
    };
    if sets.is_empty() || keys.iter().chain(order.iter().map(|key| &key.expr)).any(is_set) {
        return Ok(());
    }
    let refusal = Error::unsupported("DISTINCT ON is not supported beside a function that returns a set");
    Err(refusal.with_hint("Call the function in a query around this one."))
}

/// A sort key that repeats an item means that item, and makes no set of its own. PostgreSQL dumps `ORDER BY 1` in that way.
pub(crate) fn sort_by_position(query: &mut ast::Query) {
    fn bare(expr: &Expr) -> &Expr {
        if let Expr::Nested(inner) = expr { bare(inner) } else { expr }
    }
    let (Some(select), Some(order)) = (query.body.as_select(), &mut query.order_by) else { return };
    let (None | Some(ast::Distinct::Distinct), ast::OrderByKind::Expressions(keys)) =
        (&select.distinct, &mut order.kind)
    else {
        return;
    };
    for key in keys.iter_mut().filter(|key| returns_set(&key.expr)) {
        let mut before_wildcards = select.projection.iter().map_while(|item| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        });
        if let Some(index) = before_wildcards.position(|item| bare(item) == bare(&key.expr)) {
            key.expr = number(index + 1);
        }
    }
}

fn item_returns_set(item: &SelectItem) -> bool {
    matches!(item, SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } if returns_set(expr))
}

/// Respells a call whose arguments have been respelled already.
pub(crate) fn respell_call(function: &mut ast::Function) -> Result<Option<Expr>> {
    let name = last_name(&function.name);
    let unnest = |array| call("unnest", [told_apart(array)]);
    if let Some(columns) = two_columns(&name) {
        let values = arguments(function).map(take).collect_vec();
        check_copies(&values)?;
        if values.iter().any(is_volatile) {
            return Err(Error::unsupported(format!("{name} can take a random value only in FROM")));
        }
        let fields = columns.map(|(name, array)| [string(name), unnest(call(array, values.clone()))]);
        return Ok(Some(call("named_struct", fields.into_iter().flatten())));
    }
    Ok(match &*name {
        // It gives the elements of an array, however many dimensions that has.
        "unnest" => {
            arguments(function).for_each(|array| *array = told_apart(call("array_flatten", [take(array)])));
            None
        }
        // The arguments are the other columns of a function `WITH ORDINALITY`. One that is not a set has a single row.
        "ordinality" => {
            let arrays = arguments(function).filter_map(|column| match column {
                Expr::Function(function) if last_name(&function.name) == "unnest" => {
                    arguments(function).next().map(take)
                }
                _ => None,
            });
            let arrays = arrays.collect_vec();
            Some(if arrays.is_empty() {
                cast(number(1), DataType::BigInt(None))
            } else {
                unnest(call("ordinals", arrays))
            })
        }
        _ => OF_ONE_COLUMN.contains(&&*name).then(|| unnest(Expr::Function(function.clone()))),
    })
}

/// DataFusion takes two arrays for one if their names are the same, and a name leaves out casts, parentheses and subqueries.
/// So an array that may have any of those is named by a hash of how it is written.
fn told_apart(array: Expr) -> Expr {
    let plain = |expr: &Expr| match expr {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_) | Expr::Array(_) => {
            ControlFlow::Continue(())
        }
        Expr::Function(function) if !matches!(function.args, ast::FunctionArguments::Subquery(_)) => {
            ControlFlow::Continue(())
        }
        _ => ControlFlow::Break(()),
    };
    if walk_expressions(&array, plain).is_continue() {
        return array;
    }
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(&array);
    call("named_cast", [array, string(hash.to_string())])
}

fn check_copies(values: &[Expr]) -> Result<()> {
    let is_call = |value: &&Expr| !matches!(value, Expr::Value(_) | Expr::Cast { .. } | Expr::Array(_));
    let bytes: usize = values.iter().filter(is_call).map(|value| value.to_string().len()).sum();
    if bytes > 64 * MAX_COPIED_BYTES { Err(too_complex()) } else { Ok(()) }
}

/// `(row).name`. If the row is written out, as that of a function with two columns is by now, only that field is computed.
pub(crate) fn field_of(row: Expr, name: &Ident) -> Expr {
    match row {
        Expr::Nested(inner) => field_of(*inner, name),
        Expr::Function(mut function) if last_name(&function.name) == "named_struct" => {
            let mut fields = arguments(&mut function).tuples();
            let field =
                fields.find(|(its_name, _)| string_in(its_name) == Some(&name_of(name))).map(|(_, it)| take(it));
            drop(fields);
            field.unwrap_or_else(|| call("get_field", [Expr::Function(function), string(name_of(name))]))
        }
        // A row value forgets the types of some of its fields, such as `JSON`.
        mut row => super::rows::take_field(&mut row, &name_of(name))
            .unwrap_or_else(|| call("get_field", [row, string(name_of(name))])),
    }
}

fn field_access(row: Expr, name: &str) -> Expr {
    let access_chain = vec![AccessExpr::Dot(Expr::Identifier(quoted(name)))];
    Expr::CompoundFieldAccess { root: Box::new(Expr::Nested(Box::new(row))), access_chain }
}

/// Lists the columns of each `(f(x)).*` in a select list.
pub(crate) fn list_columns(select: &mut Select) -> Result<()> {
    for item in std::mem::take(&mut select.projection) {
        let mut row = match item {
            SelectItem::UnnamedExpr(Expr::CompoundFieldAccess { root, access_chain }) if matches!(&access_chain[..], [AccessExpr::Dot(Expr::Identifier(field))] if field.value == "*") => {
                *root
            }
            other => {
                select.projection.push(other);
                continue;
            }
        };
        while let Expr::Nested(inner) = row {
            row = *inner;
        }
        let columns = if let Expr::Function(function) = &row { two_columns(&last_name(&function.name)) } else { None };
        let columns =
            columns.ok_or_else(|| Error::unsupported("(…).* is supported only for a function such as jsonb_each"))?;
        select.projection.extend(columns.map(|(name, _)| SelectItem::UnnamedExpr(field_access(row.clone(), name))));
    }
    Ok(())
}

/// Turns a function in `FROM` into a subquery, whose calls are still to be respelled.
pub(crate) fn respell_factor(factor: &mut TableFactor) -> Result<()> {
    let is_table_function = matches!(factor, TableFactor::Table { .. });
    let (name, mut values, alias, with_ordinality) = match factor {
        TableFactor::Table {
            name, args: Some(ast::TableFunctionArgs { args, .. }), alias, with_ordinality, ..
        }
        | TableFactor::Function { name, args, alias, with_ordinality, .. } => {
            name.0.drain(..name.0.len() - 1);
            (last_name(name), args.iter().map(unnamed).collect::<Result<Vec<_>>>()?, alias, *with_ordinality)
        }
        TableFactor::UNNEST { array_exprs, alias, with_offset: false, with_ordinality, .. } => {
            ("unnest".to_owned(), std::mem::take(array_exprs), alias, *with_ordinality)
        }
        _ => return Ok(()),
    };
    let alias = alias.get_or_insert(TableAlias { explicit: true, name: quoted(&name), columns: vec![], at: None });
    let varies = |expr: &Expr| match expr {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(true),
        _ => ControlFlow::Continue(()),
    };
    let lateral = walk_expressions(&values, varies).is_break();
    let has_subquery = |expr: &Expr| {
        if matches!(expr, Expr::Subquery(_)) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    let is_constant = !lateral && walk_expressions(&values, has_subquery).is_continue();
    // A series between constants is streamed, so it may have any length.
    if is_table_function && (name == "range" || (name == "generate_series" && is_constant && !with_ordinality)) {
        return name_columns(alias, vec![name_of(&alias.name)]);
    }
    check_copies(&values)?;
    let reads_objects = name.ends_with("_to_record") || name.ends_with("_to_recordset");
    let copies_arguments = two_columns(&name).is_some() || (with_ordinality && !reads_objects);
    let drawn = if copies_arguments { draw_once(&mut values)? } else { None };
    let (columns, source) = match two_columns(&name) {
        Some(columns) => {
            let row = call(&name, values);
            (columns.map(|(column, _)| (column.to_owned(), field_access(row.clone(), column))).into(), None)
        }
        None if name == "unnest" && values.len() > 1 => {
            // DataFusion would take two arrays for one if they differ only in their casts.
            let column = |(index, array)| (name.clone(), call("unnest", [call("named_cast", [array, number(index)])]));
            (values.into_iter().enumerate().map(column).collect(), None)
        }
        None if reads_objects => {
            values.iter_mut().for_each(narrow);
            let (columns, objects) = from_json_objects(&name, values, alias, with_ordinality)?;
            (columns, Some(objects))
        }
        None => {
            let column = if name.contains("_array_elements") { "value".to_owned() } else { name_of(&alias.name) };
            (vec![(column, call(&name, values))], None)
        }
    };
    let is_scalar = columns.len() == 1 && source.is_none() && !with_ordinality;
    let (mut names, mut items): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
    if with_ordinality {
        names.push("ordinality".to_owned());
        items.push(if source.is_some() {
            Expr::Identifier(quoted("ordinality"))
        } else {
            call("ordinality", items.clone())
        });
    }
    name_columns(alias, names)?;
    let item = |(index, expr)| {
        let alias = if is_scalar { SCALAR_RESULT.to_owned() } else { format!("column {index}") };
        SelectItem::ExprWithAlias { expr, alias: quoted(alias) }
    };
    let items = items.into_iter().enumerate().map(item).collect();
    let subquery = match source.or(drawn) {
        Some(source) => select_from(items, source)?,
        None => select_of(items)?,
    };
    *factor = TableFactor::Derived { lateral, subquery, alias: Some(alias.clone()), sample: None };
    Ok(())
}

/// PostgreSQL gives a function in `FROM` a column for each field of its rows, whose names a row value here has lost.
pub fn refuse_sets_of_rows(plan: &LogicalPlan) -> Result<()> {
    let is_row = |field: &FieldRef| {
        let is_numbered = field.name().strip_prefix("column ").is_some_and(|index| index.parse::<usize>().is_ok());
        matches!(field.data_type(), ArrowType::Struct(_)) && (is_numbered || field.name() == SCALAR_RESULT)
    };
    let walked = plan.apply_throughout(|node| {
        let is_set = matches!(node, LogicalPlan::Projection(it) if matches!(*it.input, LogicalPlan::Unnest(_)));
        let has_rows = is_set && node.schema().fields().iter().any(is_row);
        Ok(if has_rows { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    if matches!(walked, Ok(TreeNodeRecursion::Stop)) {
        let refusal = Error::unsupported("unnest of an array of rows is not supported in FROM");
        return Err(refusal.with_hint("Call it in a select list, or collect and unnest each column."));
    }
    Ok(())
}

/// Moves the volatile arguments to a `FROM` item of one row, where each is computed once for all its copies.
fn draw_once(values: &mut [Expr]) -> Result<Option<TableFactor>> {
    let mut items = Vec::new();
    for value in values.iter_mut().filter(|value| is_volatile(value)) {
        let alias = quoted(format!("random argument {}", items.len()));
        items
            .push(SelectItem::ExprWithAlias { expr: std::mem::replace(value, Expr::Identifier(alias.clone())), alias });
    }
    Ok(if items.is_empty() { None } else { Some(derived(select_of(items)?, "random arguments", [])) })
}

fn unnamed(argument: &FunctionArg) -> Result<Expr> {
    match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Ok(value.clone()),
        _ => Err(Error::unsupported("a function in FROM takes only plain arguments")),
    }
}

/// An alias may name the first few columns, and the others keep these names.
fn name_columns(alias: &mut TableAlias, names: Vec<String>) -> Result<()> {
    if alias.columns.iter().any(|column| column.data_type.is_some()) {
        let message = "a column definition list is only allowed for functions returning \"record\"";
        return Err(Error::invalid(SqlState::SYNTAX_ERROR, message));
    }
    for (index, name) in names.into_iter().enumerate().skip(alias.columns.len()) {
        let repeats = alias.columns.iter().any(|column| name_of(&column.name) == name);
        let name = if repeats { names::repeated(&name, index) } else { name };
        alias.columns.push(TableAliasColumnDef { name: quoted(name), data_type: None });
    }
    Ok(())
}

/// The columns of `jsonb_to_recordset(j) AS t(a INT, …)` and its like, and the `FROM` item whose objects they read.
fn from_json_objects(
    function: &str,
    values: Vec<Expr>,
    alias: &mut TableAlias,
    with_ordinality: bool,
) -> Result<(Vec<(String, Expr)>, TableFactor)> {
    let (kind, _) = function.split_once('_').expect("the name has an underscore");
    let object = || call(&format!("{kind}_require_object"), [Expr::Identifier(quoted("json object"))]);
    let mut columns = Vec::new();
    for column in &mut alias.columns {
        let member = |op| binary(object(), op, string(name_of(&column.name)));
        let value = match column.data_type.take() {
            None => break,
            Some(DataType::Array(_)) => return Err(Error::unsupported(format!("{function} cannot make an array"))),
            Some(ty @ (DataType::JSON | DataType::JSONB)) => {
                cast(call("nullif", [cast(member(BinaryOperator::Arrow), DataType::Text), string("null")]), ty)
            }
            Some(ty) if ty.to_string().to_lowercase().contains("char") && ty.to_string().contains('(') => {
                return Err(Error::unsupported(format!("{function} cannot check the length of {ty}: use TEXT")));
            }
            Some(ty) => cast(member(BinaryOperator::LongArrow), ty),
        };
        columns.push((name_of(&column.name), value));
    }
    if columns.is_empty() || columns.len() < alias.columns.len() {
        let message = "a column definition list is required for functions returning \"record\"";
        return Err(Error::invalid(SqlState::SYNTAX_ERROR, message));
    }
    let objects = if function.ends_with("set") { "array_elements" } else { "require_object" };
    let names = vec![TableAliasColumnDef { name: quoted("json object"), data_type: None }];
    let source = TableFactor::Function {
        lateral: false,
        name: Ident::new(format!("{kind}_{objects}")).into(),
        args: values.into_iter().map(|value| FunctionArg::Unnamed(FunctionArgExpr::Expr(value))).collect(),
        with_ordinality,
        alias: Some(TableAlias { explicit: true, name: quoted("json objects"), columns: names, at: None }),
    };
    Ok((columns, source))
}
