//! The type that each place of a parameter wants.
//!
//! A cast or a target column says so itself. For the other places, the query is planned with a placeholder of its own in each:
//!
//! ```text
//! SELECT d * $1, k / $1 FROM t WHERE r > $1::real        as it was written
//! SELECT d * $2, k / $3 FROM t WHERE r > NULL::real      as it is planned
//! ```
//!
//! An expression that `GROUP BY` repeats must stay the same in both. So if that plan fails, places in the same words share a placeholder.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::ops::ControlFlow;

use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, SelectItem, SetExpr, Value, Visitor, VisitorMut};
use silt_core::{ColumnType, Error, Result};
use silt_sql::error::from_datafusion;
use silt_sql::types::{BaseType, Parameter, PgType};
use silt_sql::walk::{walk, walk_expressions, walk_expressions_mut, walk_mut};
use silt_syntax::checks::allow;
use silt_syntax::tree::reading_order;
use silt_syntax::tree::syntax::{binary, last_name, name_of, null, take};

use super::parameter_peers::{self, wanted_types};
use super::parameter_places::{cast_joined, for_each_place, index_in, index_of, mark_unplannable};
use super::parameter_spaces::split_ranges;
use super::parameters::{cast_by_syntax, for_each_placeholder, is_text, named_type, typed};
use super::relations::Relations;
use crate::request::StatementClause;
use crate::system::relation_operand;

/// The index of the placeholder that stands for any parameter that is declared as a string. Those of the places follow it.
const DECLARED_STRING: usize = 0;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum PlaceKind {
    Cast,
    /// The whole value of a column that is written.
    Stored,
    /// It wants a type that suits the values beside it.
    Beside,
    /// It takes any type and gives none, as `$1 IS NULL` does.
    Indifferent,
}

#[derive(Clone, Copy)]
pub(super) struct ProbedPlace {
    pub parameter: usize,
    pub kind: PlaceKind,
    pub wants: Option<PgType>,
    /// Whether it wants several types, as the subject of `$1 IN (day, at)` does.
    pub is_torn: bool,
    /// Whether it is an operand of `||`.
    pub is_joined: bool,
    /// Whether it is the array after `ANY` or `ALL`, and is planned as one item of that.
    is_list: bool,
    /// The index of its own placeholder.
    number: usize,
}

/// Which places share a placeholder.
#[derive(Clone, Copy)]
enum Sharing {
    None,
    SameWords,
    SameParameter,
}

/// A clause with a placeholder of its own in each place of an untyped parameter.
pub(super) struct ClauseProbe {
    query: Box<ast::Query>,
    /// In the order of reading, and without the indifferent ones.
    pub places: Vec<ProbedPlace>,
}

impl ClauseProbe {
    /// `decided` gives the types that earlier clauses have given to parameters.
    pub fn of(
        clause: &StatementClause,
        parameters: &[Parameter],
        decided: impl Fn(usize) -> Option<PgType>,
        relations: &Relations<'_>,
    ) -> Result<Self> {
        let mut query = Box::new(clause.query.clone());
        let is_untyped = |index: usize| parameters.get(index).is_none_or(Parameter::is_untyped);
        let _ = walk_expressions_mut(&mut query, |expr| {
            match expr {
                Expr::Nested(inner) if index_of(inner).is_some() => *expr = take(inner),
                // These parentheses belong to `ANY`, and were taken away just now.
                Expr::Like { any: true, pattern, .. } | Expr::ILike { any: true, pattern, .. }
                    if index_of(pattern).is_some() =>
                {
                    **pattern = Expr::Nested(take(pattern).into());
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
        cast_by_syntax(&mut query, parameters);
        split_ranges(&mut query, is_untyped);
        let mut places = Vec::new();
        for_each_placeholder(&mut query, |parameter, expr| {
            *expr = match parameters.get(parameter).and_then(|it| it.ty).or_else(|| decided(parameter)) {
                Some(ty) if !is_text(ty) => typed(null(), Some(ty))?,
                _ if !is_untyped(parameter) => placeholder(DECLARED_STRING),
                _ => {
                    let (number, kind) = (places.len() + 1, PlaceKind::Beside);
                    let (is_torn, is_joined, is_list) = Default::default();
                    places.push(ProbedPlace { parameter, kind, wants: None, is_torn, is_joined, is_list, number });
                    placeholder(number)
                }
            };
            Ok(())
        })?;
        let mut order = Vec::new();
        for_each_place(&mut reading_order::rearranged(&query), |it| it != DECLARED_STRING, |_, it| order.push(it));
        read_plain_places(&mut query, &clause.stored_as, &mut places, relations);
        // One that is missing would be read by itself, in a type of its own.
        if order.len() != places.len() {
            return Err(Error::unsupported("a parameter with no declared type is named here, or too often: cast it"));
        }
        let places = order.into_iter().map(|number| places[number - 1]);
        Ok(Self { query, places: places.filter(|place| place.kind != PlaceKind::Indifferent).collect() })
    }

    /// Finds what the places want that are beside other values. After its first place, a parameter has the type that is `assumed`.
    /// Only the first `count` places are planned, and whatever is computed from later ones alone is left out.
    pub fn plan(
        &mut self,
        assumed: &BTreeMap<usize, Option<PgType>>,
        count: usize,
        relations: &Relations<'_>,
    ) -> Result<()> {
        let mut query = self.query.clone();
        if count < self.places.len() {
            let _ = walk_mut(&mut query, &mut LeftOut(self.places[count..].iter().map(|it| it.number).collect()));
        }
        let mut firsts = HashMap::new();
        self.places.iter().for_each(|place| _ = firsts.entry(place.parameter).or_insert(*place));
        let type_of = |parameter: usize| match firsts[&parameter] {
            ProbedPlace { kind: PlaceKind::Cast, wants, .. } => {
                wants.filter(|&ty| !is_string(ty) && ty.base != BaseType::Oid)
            }
            _ => *assumed.get(&parameter)?,
        };
        let attempt = |sharing| {
            let shared = self.shared(sharing);
            let mut stand_ins = HashMap::new();
            for place in self.places.iter().filter(|place| place.kind == PlaceKind::Beside) {
                let is_first = shared.get(&firsts[&place.parameter].number) == Some(&shared[&place.number]);
                let stand_in = match type_of(place.parameter).filter(|_| !is_first) {
                    Some(ty) => typed(null(), Some(PgType { is_array: ty.is_array && !place.is_list, ..ty }))?,
                    None => placeholder(shared[&place.number]),
                };
                stand_ins.insert(place.number, stand_in);
            }
            let mut wanted = HashMap::<usize, Vec<PgType>>::new();
            if stand_ins.values().any(|it| index_of(it).is_some()) {
                let plan = plan_with(&query, |number| stand_ins.get(&number).cloned(), relations)?;
                let note = |name: &str, ty| {
                    let types = wanted.entry(index_in(name).unwrap_or(DECLARED_STRING)).or_default();
                    types.extend(unmodified(ty).filter(|ty| !types.contains(ty)));
                };
                wanted_types(&plan, note).map_err(from_datafusion)?;
                if wanted.values().flatten().copied().any(is_string) {
                    let note_json = |name: &str, ty| {
                        let strings = index_in(name).and_then(|at| wanted.get_mut(&at)).filter(|_| is_json(ty));
                        strings.into_iter().flatten().for_each(|string| *string = PgType { base: ty.base, ..*string });
                    };
                    // A fault of the query's JSON is reported when it is planned in earnest.
                    parameter_peers::infer(plan, relations, note_json).ok();
                }
            }
            Ok((shared, wanted))
        };
        let (shared, wanted) = attempt(Sharing::None)
            .or_else(|_: Error| attempt(Sharing::SameWords))
            .or_else(|_| attempt(Sharing::SameParameter))?;
        for place in &mut self.places {
            if let Some(types) = shared.get(&place.number).and_then(|number| wanted.get(number)) {
                // The subject of `$1 IN (name, code)` is a string either way.
                place.is_torn = types.len() > 1 && !types.iter().copied().all(is_string);
                let telling = types.iter().find(|&&ty| !is_string(ty)).or(types.first());
                place.wants = telling.map(|&ty| PgType { is_array: ty.is_array || place.is_list, ..ty });
            }
        }
        Ok(())
    }

    /// Whether the query has no fault other than in its parameters.
    pub fn is_valid_with_nulls(&self, relations: &Relations<'_>) -> bool {
        plan_with(&self.query, |_| Some(null()), relations).is_ok()
    }

    /// For the number of each place that is beside other values, that of the first place with which it shares a placeholder.
    fn shared(&self, sharing: Sharing) -> HashMap<usize, usize> {
        let places = || self.places.iter().filter(|place| place.kind == PlaceKind::Beside);
        let mut words = Words { owners: places().map(|it| (it.number, it.parameter)).collect(), ..Words::default() };
        if matches!(sharing, Sharing::SameWords) {
            let _ = walk(&self.query, &mut words);
        }
        let mut firsts = HashMap::new();
        let first_of = |place: &ProbedPlace| {
            let key = match sharing {
                Sharing::None => place.number as u64,
                _ => words.of_places.get(&place.number).copied().unwrap_or_default(),
            };
            (place.number, *firsts.entry((place.parameter, key)).or_insert(place.number))
        };
        places().map(first_of).collect()
    }
}

fn plan_with(
    query: &ast::Query,
    stand_in: impl Fn(usize) -> Option<Expr>,
    relations: &Relations<'_>,
) -> Result<LogicalPlan> {
    let mut query = Box::new(query.clone());
    for_each_placeholder(&mut query, |number, expr| {
        stand_in(number).into_iter().for_each(|stand_in| *expr = stand_in);
        Ok(())
    })?;
    mark_unplannable(&mut query);
    let plan = relations.plan(query.clone()).or_else(|error| {
        // DataFusion gives both operands of `||` one type. That suits an array, but a number or a time is joined to text.
        if cast_joined(&mut query, |expr| index_of(expr).is_some()) { relations.plan(query) } else { Err(error) }
    })?;
    allow::check(&plan).map(|()| plan)
}

/// Puts a null in the place of each expression that has these places, and no others.
struct LeftOut(HashSet<usize>);

impl VisitorMut for LeftOut {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let mut has_any = false;
        let other = walk_expressions(expr, |part| match index_of(part).filter(|&it| it != DECLARED_STRING) {
            Some(number) if !self.0.contains(&number) => ControlFlow::Break(()),
            number => {
                has_any |= number.is_some();
                ControlFlow::Continue(())
            }
        });
        if has_any && other.is_continue() {
            *expr = null();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        query.order_by.take_if(|order| match &mut order.kind {
            ast::OrderByKind::Expressions(keys) => {
                keys.retain(|key| key.expr != null());
                keys.is_empty()
            }
            ast::OrderByKind::All(_) => false,
        });
        ControlFlow::Continue(())
    }
}

/// JSON is among them, since a plan holds it as a text.
pub(super) fn is_string(ty: PgType) -> bool {
    PgType { is_array: false, ..ty }.arrow().is_string()
}

pub(super) fn is_json(ty: PgType) -> bool {
    matches!(ty.base, BaseType::Column(ColumnType::Json | ColumnType::Jsonb))
}

fn placeholder(index: usize) -> Expr {
    Expr::value(Value::Placeholder(format!("${}", index + 1)))
}

/// A parameter has no length or scale, whatever it is compared with.
fn unmodified(ty: PgType) -> Option<PgType> {
    PgType::from_oid(ty.oid())
}

/// Notes the places that need no plan, and puts a null in each.
fn read_plain_places(
    query: &mut ast::Query,
    stored_as: &[PgType],
    places: &mut [ProbedPlace],
    relations: &Relations<'_>,
) {
    use BinaryOperator::*;
    let at = |expr: &Expr| index_of(expr)?.checked_sub(1);
    let (mut lists, mut joined) = (Vec::new(), Vec::new());
    let mut note = |expr: &mut Expr, kind, wants: Option<PgType>| {
        if let Some(at) = at(expr) {
            places[at] = ProbedPlace { kind, wants: wants.and_then(unmodified), ..places[at] };
            *expr = null();
        }
    };
    if let SetExpr::Select(select) = &mut *query.body {
        let mut columns = stored_as.iter().copied();
        for item in &mut select.projection {
            let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
                columns.by_ref().for_each(drop);
                continue;
            };
            let column = columns.next();
            note(expr, if column.is_some() { PlaceKind::Stored } else { PlaceKind::Indifferent }, column);
        }
    }
    let _ = walk_expressions_mut(query, |expr| {
        if let Some(name) = relation_operand(expr) {
            note(name, PlaceKind::Cast, Some(BaseType::Oid.into()));
        }
        match expr {
            Expr::Cast { expr, data_type, .. } if at(expr).is_some() => {
                note(expr, PlaceKind::Cast, named_type(data_type, relations));
            }
            Expr::BinaryOp { left, op: StringConcat, right } => joined.extend(at(left).into_iter().chain(at(right))),
            Expr::IsNull(value) | Expr::IsNotNull(value) => note(value, PlaceKind::Indifferent, None),
            Expr::AnyOp { left, compare_op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right, .. }
            | Expr::AllOp { left, compare_op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }
                if let Some(list) = at(right) =>
            {
                lists.push(list);
                *expr = binary(take(left), op.clone(), take(right));
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    lists.into_iter().for_each(|at| places[at].is_list = true);
    joined.into_iter().for_each(|at| places[at].is_joined = true);
}

/// Hashes the expression around each place. Parentheses and the names of tables do not count, since a key of `GROUP BY` may
/// differ in those. If two unlike places get one hash, they only have to agree.
#[derive(Default)]
struct Words {
    /// The parameter of each place.
    owners: HashMap<usize, usize>,
    /// The enclosing expressions: the hash of each so far, and the places that are its own operands.
    open: Vec<(DefaultHasher, Vec<usize>)>,
    of_places: HashMap<usize, u64>,
}

impl Visitor for Words {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let mut hasher = DefaultHasher::new();
        match expr {
            Expr::Nested(_) => return ControlFlow::Continue(()),
            Expr::Identifier(name) => name_of(name).hash(&mut hasher),
            Expr::CompoundIdentifier(path) => {
                path.iter().last().into_iter().for_each(|it| name_of(it).hash(&mut hasher))
            }
            Expr::Value(_) => index_of(expr).and_then(|number| self.owners.get(&number)).hash(&mut hasher),
            Expr::BinaryOp { op, .. } => op.hash(&mut hasher),
            Expr::Function(call) => last_name(&call.name).hash(&mut hasher),
            other => discriminant(other).hash(&mut hasher),
        }
        self.open.push((hasher, Vec::new()));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Some((hasher, operands)) = self.open.pop_if(|_| !matches!(expr, Expr::Nested(_))) {
            let hash = hasher.finish();
            self.of_places.extend(operands.into_iter().zip(0..).map(|(number, at)| (number, hash.wrapping_add(at))));
            if let Some((outer, operands)) = self.open.last_mut() {
                hash.hash(outer);
                operands.extend(index_of(expr));
            }
        }
        ControlFlow::Continue(())
    }
}
