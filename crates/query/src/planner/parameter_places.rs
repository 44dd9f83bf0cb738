//! The places in a query that decide a parameter's type, where DataFusion infers none or the wrong one.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr, NamedWindowExpr, SelectItem, SetExpr,
    TableFactor, UnaryOperator, Value, VisitorMut, WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};
use silt_sql::walk::{walk_expressions, walk_expressions_mut, walk_mut, walk_relations};
use silt_syntax::tree::columns::condition_of;
use silt_syntax::tree::names::NAMELESS;
use silt_syntax::tree::syntax::{arguments, case_when, cast, last_name, literal, name_of, null, quoted, string, take};

/// The protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// Casts each parameter that `is_open` to the one type that its place allows: that of a condition, a count or a factor.
pub(super) fn cast_open(query: &mut ast::Query, is_open: impl Fn(&Expr) -> bool) {
    let _ = walk_mut(query, &mut TypedPlaces(&is_open));
}

/// Casts to text each operand of `||` that `is_open`, and says whether there was one.
pub(super) fn cast_joined(query: &mut ast::Query, is_open: impl Fn(&Expr) -> bool) -> bool {
    let mut has_cast = false;
    let _ = walk_expressions_mut(query, |expr| {
        if let Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } = expr {
            for operand in [left, right].into_iter().filter(|operand| is_open(operand)) {
                **operand = cast(take(operand), DataType::Text);
                has_cast = true;
            }
        }
        ControlFlow::<()>::Continue(())
    });
    has_cast
}

/// The values that an expression compares two at a time, with the fields of rows and the elements of an array in place of those.
pub(super) fn compared_operands(expr: &mut Expr) -> Vec<&mut Expr> {
    use BinaryOperator::*;
    let operands: Vec<&mut Expr> = match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        // The items of a longer list take the type of its subject, unless they are rows.
        Expr::InList { expr, list, .. } if list.len() == 1 || is_row(expr) => {
            list.iter_mut().chain([&mut **expr]).collect()
        }
        Expr::InSubquery { expr, .. } => vec![expr],
        Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => match &mut **right {
            Expr::Array(array) => array.elem.iter_mut().chain([&mut **left]).collect(),
            _ => vec![left],
        },
        Expr::Case { operand: Some(subject), conditions, .. } => {
            conditions.iter_mut().map(|branch| &mut branch.condition).chain([&mut **subject]).collect()
        }
        _ => Vec::new(),
    };
    operands.into_iter().flat_map(fields_of).collect()
}

fn is_row(value: &Expr) -> bool {
    matches!(value, Expr::Tuple(_)) || matches!(value, Expr::Function(call) if last_name(&call.name) == "row")
}

/// Any value other than a row is its own one field.
fn fields_of(value: &mut Expr) -> Vec<&mut Expr> {
    match (is_row(value), value) {
        (_, Expr::Tuple(fields)) => fields.iter_mut().collect(),
        (true, Expr::Function(call)) => arguments(call).collect(),
        (_, other) => vec![other],
    }
}

/// The positions at which a function takes only integers.
fn integer_arguments(function: &str) -> &'static [usize] {
    match function {
        "ntile" => &[0],
        "lag" | "lead" | "nth_value" | "left" | "right" | "repeat" | "lpad" | "rpad" | "round" | "trunc" => &[1],
        "split_part" => &[2],
        _ => &[],
    }
}

struct TypedPlaces<'a>(&'a dyn Fn(&Expr) -> bool);

impl TypedPlaces<'_> {
    fn require(&self, expr: &mut Expr, ty: DataType) {
        if self.0(expr) {
            *expr = cast(take(expr), ty);
        }
    }

    fn type_offsets(&self, window: &mut WindowSpec) {
        if window.window_frame.as_ref().is_some_and(|frame| frame.units != WindowFrameUnits::Range) {
            offsets(window).for_each(|offset| self.require(offset, DataType::BigInt(None)));
        }
    }

    /// One number among its arguments makes it a series of that kind of number.
    fn type_series(&self, mut values: Vec<&mut Expr>) {
        let integer = |value: &&mut Expr| match literal(value)? {
            Value::Number(digits, _) => digits.parse::<i64>().ok(),
            _ => None,
        };
        let is_numeric =
            |value: &&mut Expr| matches!(literal(value), Some(Value::Number(..))) && integer(value).is_none();
        if values.iter().any(is_numeric) {
            values.iter_mut().for_each(|value| self.require(value, DataType::Numeric(ast::ExactNumberInfo::None)));
        } else if let Some(largest) = values.iter().filter_map(integer).max() {
            // An argument that is computed may be a `BIGINT`.
            let is_small = i32::try_from(largest).is_ok() && values.iter().all(|value| literal(value).is_some());
            let ty = if is_small { DataType::Int(None) } else { DataType::BigInt(None) };
            values.iter_mut().for_each(|value| self.require(value, ty.clone()));
        }
    }
}

impl VisitorMut for TypedPlaces<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        let joins = select.from.iter_mut().flat_map(|from| &mut from.joins);
        let of_joins = joins.filter_map(|join| condition_of(&mut join.join_operator));
        for condition in of_joins.chain(&mut select.selection).chain(&mut select.having) {
            self.require(condition, DataType::Boolean);
        }
        named_windows(&mut select.named_window).for_each(|window| self.type_offsets(window));
        // The cast that a parameter is given would otherwise name its column.
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && matches!(literal(expr), Some(Value::Placeholder(_)))
            {
                *item = SelectItem::ExprWithAlias { expr: take(expr), alias: quoted(NAMELESS) };
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, args: Some(ast::TableFunctionArgs { args, .. }), .. }
        | TableFactor::Function { name, args, .. } = factor
            && last_name(name) == "generate_series"
        {
            let values = args.iter_mut().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            });
            self.type_series(values.collect());
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
                self.require(left, DataType::Boolean);
                self.require(right, DataType::Boolean);
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr }
            | Expr::IsTrue(expr)
            | Expr::IsNotTrue(expr)
            | Expr::IsFalse(expr)
            | Expr::IsNotFalse(expr) => self.require(expr, DataType::Boolean),
            Expr::BinaryOp { left, op: BinaryOperator::Multiply, right } => match (&mut **left, &mut **right) {
                (Expr::Interval(_), factor) | (factor, Expr::Interval(_)) => {
                    self.require(factor, DataType::DoublePrecision)
                }
                _ => {}
            },
            Expr::Case { operand: None, conditions, .. } => {
                conditions.iter_mut().for_each(|branch| self.require(&mut branch.condition, DataType::Boolean));
            }
            Expr::Function(function) => {
                let name = last_name(&function.name);
                if name == "generate_series" {
                    self.type_series(arguments(function).collect());
                }
                for (_, count) in
                    arguments(function).enumerate().filter(|(at, _)| integer_arguments(&name).contains(at))
                {
                    self.require(count, DataType::Int(None));
                }
                if name.starts_with("percentile_") && !function.within_group.is_empty() {
                    arguments(function).for_each(|fraction| self.require(fraction, DataType::DoublePrecision));
                }
                if let Some(condition) = &mut function.filter {
                    self.require(condition, DataType::Boolean);
                }
                if let Some(WindowType::WindowSpec(window)) = &mut function.over {
                    self.type_offsets(window);
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// For a query that is only described, puts constants where DataFusion can plan neither a placeholder nor a null: in the
/// offset of a frame, and as a whole column of a set operation. No column changes its type.
pub(super) fn fill_unplannable(query: &mut ast::Query) {
    let _ = walk_mut(query, &mut UnplannablePlaces { keeps_parameters: false });
}

/// The same for a query that is planned only to find its parameters' types. Such a column keeps its parameter, as
/// `CASE WHEN false THEN $n END`, and each set operation becomes a `UNION`, whose columns have the same types.
pub(super) fn mark_unplannable(query: &mut ast::Query) {
    let _ = walk_mut(query, &mut UnplannablePlaces { keeps_parameters: true });
}

struct UnplannablePlaces {
    keeps_parameters: bool,
}

impl UnplannablePlaces {
    fn fill_offsets(window: &mut WindowSpec) {
        let is_unknown = |expr: &Expr| match literal(expr) {
            Some(Value::Placeholder(_) | Value::Null) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        for offset in offsets(window).filter(|offset| walk_expressions(&**offset, is_unknown).is_break()) {
            *offset = string("0");
        }
    }

    fn fill_side(&self, side: &mut SetExpr, constant: fn(Expr) -> Expr) {
        match side {
            SetExpr::SetOperation { left, op, right, .. } => {
                if self.keeps_parameters {
                    *op = ast::SetOperator::Union;
                }
                self.fill_side(left, constant);
                self.fill_side(right, constant);
            }
            SetExpr::Query(query) => self.fill_side(&mut query.body, constant),
            SetExpr::Select(select) => {
                for item in &mut select.projection {
                    if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                        && matches!(literal(expr), Some(Value::Placeholder(_)))
                    {
                        *expr = constant(take(expr));
                    }
                }
            }
            _ => {}
        }
    }
}

impl VisitorMut for UnplannablePlaces {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        // The first term of a recursive query alone gives its columns their types.
        for cte in query.with.iter_mut().filter(|with| with.recursive).flat_map(|with| &mut with.cte_tables) {
            let name = name_of(&cte.alias.name);
            let find_name = |table: &ast::ObjectName| match last_name(table) == name {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            };
            if walk_relations(&cte.query, find_name).is_break()
                && let SetExpr::SetOperation { left, .. } = &mut *cte.query.body
            {
                self.fill_side(left, |_| cast(null(), DataType::Text));
            }
        }
        if matches!(*query.body, SetExpr::SetOperation { .. }) {
            let marked = |parameter| case_when(Expr::value(Value::Boolean(false)), parameter);
            self.fill_side(&mut query.body, if self.keeps_parameters { marked } else { |_| null() });
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        named_windows(&mut select.named_window).for_each(Self::fill_offsets);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Function(ast::Function { over: Some(WindowType::WindowSpec(window)), .. }) = expr {
            Self::fill_offsets(window);
        }
        ControlFlow::Continue(())
    }
}

fn named_windows(definitions: &mut [ast::NamedWindowDefinition]) -> impl Iterator<Item = &mut WindowSpec> {
    definitions
        .iter_mut()
        .filter_map(|it| if let NamedWindowExpr::WindowSpec(it) = &mut it.1 { Some(it) } else { None })
}

fn offsets(window: &mut WindowSpec) -> impl Iterator<Item = &mut Expr> {
    let bounds =
        window.window_frame.iter_mut().flat_map(|it| std::iter::once(&mut it.start_bound).chain(&mut it.end_bound));
    bounds.filter_map(|bound| match bound {
        WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => offset.as_deref_mut(),
        WindowFrameBound::CurrentRow => None,
    })
}

/// Visits the places of the parameters that `is_wanted` in PostgreSQL's order, which has `FROM` before the select list.
pub(super) fn for_each_place(
    query: &mut ast::Query,
    is_wanted: impl Fn(usize) -> bool,
    visit: impl FnMut(&mut Expr, usize),
) {
    struct PlaceVisitor<'a, F> {
        is_wanted: &'a dyn Fn(usize) -> bool,
        visit: F,
        /// The `FROM` of each enclosing `SELECT`, which has been visited.
        visited: Vec<Vec<ast::TableWithJoins>>,
    }
    impl<F: FnMut(&mut Expr, usize)> VisitorMut for PlaceVisitor<'_, F> {
        type Break = ();

        fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
            let mut from = std::mem::take(&mut select.from);
            let _ = walk_mut(&mut from, self);
            self.visited.push(from);
            ControlFlow::Continue(())
        }

        fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
            select.from = self.visited.pop().unwrap_or_default();
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if let (Expr::Value(_), Some(index)) = (&*expr, index_of(expr))
                && (self.is_wanted)(index)
            {
                (self.visit)(expr, index);
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk_mut(query, &mut PlaceVisitor { is_wanted: &is_wanted, visit, visited: Vec::new() });
}

pub(super) fn index_of(expr: &Expr) -> Option<usize> {
    if let Value::Placeholder(name) = literal(expr)? { index_in(name) } else { None }
}

pub(super) fn index_in(name: &str) -> Option<usize> {
    name.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1).filter(|&index| index < MAX_PARAMETERS)
}
