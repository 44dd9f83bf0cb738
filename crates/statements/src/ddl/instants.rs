//! A `TIMESTAMPTZ` that is written with no zone, in a view or a default, means a time in the zone of the session that wrote it.
//!
//! Both are kept as text, and are read under the settings of whoever uses them. So such a literal is stored with its offset, as PostgreSQL
//! shows it. Only the planner knows which literals are of that type, and it knows them by their text. While it is asked, each has a number
//! of spaces added that tells it from others with the same text, of which one may be a label or a `DATE`.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, TypedString, VisitorMut};
use silt_core::Result;
use silt_sql::stored_dates::with_offset;
use silt_sql::types::TimeZone;
use silt_sql::types::convert::array_items;
use silt_sql::types::declared::column_type;
use silt_sql::walk::{walk_expressions, walk_mut};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

pub(super) async fn add_offsets(workspace: &mut Workspace, query: &mut ast::Query, bindings: &Bindings) -> Result<()> {
    let zone = bindings.zone();
    let (marked, mut texts) = mark(query, zone, false);
    if texts.is_empty() {
        return Ok(());
    }
    let instants = match instants_in(workspace, marked, bindings).await {
        Ok(instants) => instants,
        // An expression that is grouped by must be written twice in the same way.
        Err(_) => {
            let marked;
            (marked, texts) = mark(query, zone, true);
            instants_in(workspace, marked, bindings).await?
        }
    };
    let mut texts = texts.into_iter();
    for_each_local_time(query, zone, |time| {
        let text = texts.next()?;
        // The planner may have made a list of an array.
        let has_instant =
            || array_items(&text).is_ok_and(|items| items.iter().flatten().any(|it| instants.contains(it)));
        (instants.contains(&text) || has_instant()).then_some(time.with_offset)
    });
    Ok(())
}

/// The query with spaces after its local times, and those times' new texts. Equal ones in equal places may `share` their spaces.
fn mark(query: &ast::Query, zone: &TimeZone, share: bool) -> (ast::Query, Vec<String>) {
    let (mut marked, mut texts, mut places) = (query.clone(), Vec::new(), HashMap::<_, Vec<_>>::new());
    for_each_local_time(&mut marked, zone, |LocalTime { text, place, .. }| {
        let places = places.entry(text.clone()).or_default();
        let earlier = places.iter().position(|other| share && place.is_like(other)).unwrap_or(places.len());
        places.push(place);
        texts.push(text + &" ".repeat(earlier + 1));
        texts.last().cloned()
    });
    (marked, texts)
}

async fn instants_in(workspace: &mut Workspace, query: ast::Query, bindings: &Bindings) -> Result<HashSet<String>> {
    let scope = workspace.scope_to_describe(&query, bindings).await?;
    Ok(workspace.resources().engine.describe(bindings.query(query, &scope)).await?.instants)
}

/// A literal that could be a time with no zone, or an array of them.
struct LocalTime {
    text: String,
    with_offset: String,
    place: OperandPlace,
}

/// Where a literal stands, in so far as that is the same however the expression around it is spelled.
#[derive(Clone, Default)]
struct OperandPlace {
    /// The kind of expression that it is an operand of.
    kind: String,
    /// The first columns that this expression names. Each is the parts of its name, last first.
    columns: Vec<Vec<String>>,
    /// How many literals it has before this one.
    position: usize,
}

impl OperandPlace {
    /// This bounds the work for a long chain of operators.
    const MAX_COLUMNS: usize = 8;

    fn first_in(expr: &Expr) -> Self {
        let kind = match expr {
            Expr::BinaryOp { op, .. } => op.to_string(),
            Expr::Function(function) => function.name.to_string().to_lowercase(),
            Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
                column_type(data_type).map_or_else(|_| data_type.to_string(), |ty| ty.to_string())
            }
            other => format!("{:?}", std::mem::discriminant(other)),
        };
        let mut columns = Vec::new();
        let _ = walk_expressions(expr, |part| {
            let name = match part {
                Expr::Identifier(name) => Some(std::slice::from_ref(name)),
                Expr::CompoundIdentifier(names) => Some(&names[..]),
                _ => None,
            };
            columns.extend(name.map(|parts| parts.iter().rev().map(syntax::name).collect()));
            if columns.len() < Self::MAX_COLUMNS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        Self { kind, columns, position: 0 }
    }

    /// A column may be named with its table in one place, and without it in the other.
    fn is_like(&self, other: &Self) -> bool {
        let may_be_one = |(ours, theirs): (&Vec<_>, &Vec<_>)| ours.starts_with(theirs) || theirs.starts_with(ours);
        (&self.kind, self.position, self.columns.len()) == (&other.kind, other.position, other.columns.len())
            && self.columns.iter().zip(&other.columns).all(may_be_one)
    }
}

/// Replaces each such literal for which `change` gives a text.
fn for_each_local_time(query: &mut ast::Query, zone: &TimeZone, change: impl FnMut(LocalTime) -> Option<String>) {
    let _ = walk_mut(query, &mut LocalTimes { zone, change, parents: Vec::new() });
}

struct LocalTimes<'a, F> {
    zone: &'a TimeZone,
    change: F,
    parents: Vec<OperandPlace>,
}

impl<F: FnMut(LocalTime) -> Option<String>> VisitorMut for LocalTimes<'_, F> {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match &*expr {
            Expr::Nested(_) => {}
            Expr::Value(_) => self.parents.push(self.parents.last().cloned().unwrap_or_default()),
            other => self.parents.push(OperandPlace::first_in(other)),
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if matches!(expr, Expr::Nested(_)) {
            return ControlFlow::Continue(());
        }
        let place = self.parents.pop().unwrap_or_default();
        if let (Expr::Value(_), Some(parent)) = (&*expr, self.parents.last_mut()) {
            parent.position += 1;
        }
        if let Expr::Value(literal) | Expr::TypedString(TypedString { value: literal, .. }) = expr
            && let Some(text) = literal.value.clone().into_string()
            && let Some(with_offset) = with_offset(&text, self.zone)
            && let Some(changed) = (self.change)(LocalTime { text, with_offset, place })
        {
            literal.value = ast::Value::SingleQuotedString(changed);
        }
        ControlFlow::Continue(())
    }
}
