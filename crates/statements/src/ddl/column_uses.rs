//! Which columns of one *watched* relation a query uses, as told from its text.
//!
//! A name means a column of the innermost `FROM` that has one. Of a view or a subquery, only the columns that its select list
//! spells out are known. So a name that means one of its others may be taken for a watched column further out.
//!
//! That only costs a needless refusal. The opposite mistake lets a name come to mean another column, so a column may hide those
//! further out only where it can surely be seen.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::ptr;

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, JoinConstraint, JoinOperator,
    OrderByKind, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, TableFactor, TableWithJoins, Visitor,
    VisitorMut,
};
use silt_query::AS_ALTERED;
use silt_sql::walk::{walk, walk_mut};
use silt_txn::values::syntax;

use super::with_scopes::{WithScopes, known_columns};

/// A column of an item of `FROM`, by the names that the query has for them.
pub(super) struct VisibleColumn {
    pub table: String,
    pub name: String,
    /// Its own name, if it is a column of the watched relation.
    pub watched: Option<String>,
    /// Whether its name is from an alias's list of columns.
    pub is_named_by_position: bool,
}

#[derive(Default)]
pub(super) struct ColumnUses {
    pub columns: BTreeSet<String>,
    /// Whether a wildcard or a `NATURAL JOIN` would take in a new column too.
    pub takes_all: bool,
    /// Whether it uses a row as one value, as in `to_jsonb(t)`. That adds nothing to `columns`, since such a row follows its table.
    pub takes_rows: bool,
    /// Whether an alias's list names some of them by their places.
    pub counts_places: bool,
    /// The names, with no table or with the relation's, that stand where its columns can be seen. A new column could capture one.
    pub open_names: BTreeSet<String>,
}

impl ColumnUses {
    pub fn of(mut query: ast::Query, columns_in: ColumnLookup<'_>) -> Self {
        let mut mover = SortKeyMover { is_unsure: false };
        let _ = walk_mut(&mut query, &mut mover);
        let (with, uses) = Default::default();
        let mut finder = UseFinder {
            columns_in,
            with,
            scopes: Vec::new(),
            is_unsure: mover.is_unsure,
            qualifier: ptr::null(),
            uses,
        };
        let _ = walk(&query, &mut finder);
        finder.uses
    }

    fn add<'a>(&mut self, columns: impl IntoIterator<Item = &'a VisibleColumn>) {
        self.columns.extend(columns.into_iter().filter_map(|column| column.watched.clone()));
    }

    fn add_all<'a>(&mut self, columns: impl IntoIterator<Item = &'a VisibleColumn> + Clone) {
        self.takes_all |= columns.clone().into_iter().any(|column| column.watched.is_some());
        self.add(columns);
    }
}

/// Moves the keys of `ORDER BY` into their `SELECT`, whose columns they see. The tree has them outside it, and outside any
/// parentheses around it.
struct SortKeyMover {
    /// Whether a key has been moved past other clauses, which may keep the planner from doing the same.
    is_unsure: bool,
}

/// The `SELECT` inside any parentheses, and whether those hold other clauses too.
fn only_select(body: &mut SetExpr) -> Option<(&mut ast::Select, bool)> {
    match body {
        SetExpr::Select(select) => Some((select, false)),
        SetExpr::Query(query) => {
            let has_limit = query.limit_clause.is_some() || query.fetch.is_some();
            let has_clauses = has_limit || query.with.is_some() || query.order_by.is_some();
            only_select(&mut query.body).map(|(select, has_more)| (select, has_clauses || has_more))
        }
        _ => None,
    }
}

impl VisitorMut for SortKeyMover {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let results = known_columns(query);
        if let (Some((select, has_clauses)), Some(order)) = (only_select(&mut query.body), &mut query.order_by)
            && let OrderByKind::Expressions(keys) = &mut order.kind
        {
            // A key that is only a name means a column of the result, if there is one.
            let is_result = |key: &Expr| matches!(key, Expr::Identifier(name) if results.contains(&syntax::name(name)));
            self.is_unsure |= has_clauses && !keys.iter().all(|key| is_result(&key.expr));
            select.sort_by.extend(keys.drain(..).filter(|key| !is_result(&key.expr)));
        }
        ControlFlow::Continue(())
    }
}

type ColumnLookup<'a> = &'a dyn Fn(&TableFactor, &WithScopes) -> Vec<VisibleColumn>;

struct UseFinder<'a> {
    columns_in: ColumnLookup<'a>,
    with: WithScopes,
    /// Each enclosing `SELECT`, innermost last.
    scopes: Vec<SelectScope>,
    /// Whether the planner's scopes may differ from these, so that no name hides another. A sort key may not have belonged where
    /// it was moved, and a join that PostgreSQL lacks, such as `LEFT SEMI JOIN`, may not pass its columns on.
    is_unsure: bool,
    /// The address of the `t` of the latest `t.a[1]`, which is no whole row.
    qualifier: *const Expr,
    uses: ColumnUses,
}

#[derive(Default)]
struct SelectScope {
    columns: Vec<VisibleColumn>,
    /// The address of each `ON` condition, and which of the columns it sees. Those are the columns of its own join.
    conditions: Vec<(*const Expr, Range<usize>)>,
    /// Which of those conditions the walk is in.
    open_condition: Option<usize>,
    /// How many items of its `FROM` the walk is in. These cannot see all its columns, which therefore hide no others.
    open_items: usize,
}

impl SelectScope {
    /// The columns that can surely be seen from the place that the walk has reached.
    fn surely_seen(&self) -> &[VisibleColumn] {
        match self.open_condition {
            _ if self.open_items > 0 => &[],
            Some(at) => &self.columns[self.conditions[at].1.clone()],
            None => &self.columns,
        }
    }

    fn condition_at(&self, expr: &Expr) -> Option<usize> {
        self.conditions.iter().position(|(condition, _)| ptr::eq(*condition, expr))
    }
}

impl UseFinder<'_> {
    fn enter(&mut self, select: &ast::Select) {
        let mut scope = SelectScope::default();
        select.from.iter().for_each(|from| self.add_joined(from, &mut scope));
        self.uses.add(scope.columns.iter().filter(|column| column.is_named_by_position));
        self.uses.counts_places |= scope.columns.iter().any(|it| it.is_named_by_position && it.watched.is_some());
        self.scopes.push(scope);
    }

    /// Adds the columns of some joined tables to a scope. It notes those that they are joined by.
    fn add_joined(&mut self, from: &TableWithJoins, scope: &mut SelectScope) {
        let first = scope.columns.len();
        scope.columns.extend(self.columns_of(&from.relation));
        for join in &from.joins {
            scope.columns.extend(self.columns_of(&join.relation));
            let columns = &scope.columns[first..];
            let (constraint, is_foreign) = constraint_of(&join.join_operator);
            self.is_unsure |= is_foreign;
            match constraint {
                Some(JoinConstraint::On(condition)) => scope.conditions.push((condition, first..scope.columns.len())),
                Some(JoinConstraint::Natural) => self.uses.add_all(columns),
                Some(JoinConstraint::Using(names)) => {
                    let names = Vec::from_iter(names.iter().flat_map(syntax::parts));
                    self.uses.add(columns.iter().filter(|column| names.contains(&column.name)));
                    self.uses.open_names.extend(names);
                }
                _ => {}
            }
        }
    }

    fn columns_of(&mut self, factor: &TableFactor) -> Vec<VisibleColumn> {
        let TableFactor::NestedJoin { table_with_joins, alias } = factor else {
            let mut columns = (self.columns_in)(factor, &self.with);
            if self.is_unsure && self.with.columns_of(factor).is_some() {
                columns.extend((self.columns_in)(factor, &WithScopes::default()));
            }
            return columns;
        };
        let mut inner = SelectScope::default();
        self.add_joined(table_with_joins, &mut inner);
        let Some(alias) = alias else { return inner.columns };
        // Its alias stands for a `SELECT *`, and hides the names of its tables. A list of columns may hide any of theirs.
        self.uses.add_all(&inner.columns);
        let kept = inner.columns.into_iter().filter(|_| alias.columns.is_empty());
        kept.map(|column| VisibleColumn { table: syntax::name(&alias.name), ..column }).collect()
    }

    fn note_all(&mut self, table: &str) {
        self.uses.add_all(self.scopes.iter().flat_map(|scope| &scope.columns).filter(|column| column.table == table));
    }

    fn note_row(&mut self, table: &str) {
        let mut columns = self.scopes.iter().flat_map(|scope| &scope.columns);
        self.uses.takes_rows |= columns.any(|column| column.table == table && column.watched.is_some());
    }

    fn note_rows_in(&mut self, expr: &Expr) {
        match expr {
            Expr::CompoundFieldAccess { root, access_chain }
                if matches!(access_chain[..], [AccessExpr::Dot(_), ..]) =>
            {
                self.qualifier = &raw const **root;
            }
            Expr::Identifier(name) if !ptr::eq(self.qualifier, expr) => {
                let name = syntax::name(name);
                if self.is_unsure || !self.scopes.iter().flat_map(SelectScope::surely_seen).any(|it| it.name == name) {
                    self.note_row(&name);
                }
            }
            Expr::QualifiedWildcard(table, _) => self.note_row(&syntax::parts(table).pop().unwrap_or_default()),
            Expr::Function(Function { args: FunctionArguments::List(list), .. }) => {
                for argument in &list.args {
                    if let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) = argument {
                        self.note_row(&syntax::parts(table).pop().unwrap_or_default());
                    }
                }
            }
            _ => {}
        }
    }

    fn note(&mut self, table: Option<String>, name: String) {
        let is_of_table = |it: &VisibleColumn| table.as_ref().is_none_or(|table| it.table == *table);
        let is_meant = |it: &&VisibleColumn| it.name == name && is_of_table(it);
        for scope in self.scopes.iter().rev() {
            self.uses.add(scope.columns.iter().filter(is_meant));
            // The select list of a rewrite surely means the relation that it reads.
            if scope.surely_seen().iter().any(|it| is_meant(&it) && (!self.is_unsure || it.table == AS_ALTERED)) {
                break;
            }
        }
        if self.scopes.iter().flat_map(|scope| &scope.columns).any(|it| it.watched.is_some() && is_of_table(it)) {
            self.uses.open_names.insert(name);
        }
    }
}

impl Visitor for UseFinder<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        self.enter(select);
        for item in &select.projection {
            match item {
                SelectItem::Wildcard(_) => self.uses.add_all(self.scopes.last().into_iter().flat_map(|it| &it.columns)),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    self.note_all(&syntax::parts(name).pop().unwrap_or_default());
                }
                _ => {}
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &ast::Select) -> ControlFlow<()> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<()> {
        if let Some(scope) = self.scopes.last_mut() {
            scope.open_items += 1;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<()> {
        if let Some(scope) = self.scopes.last_mut() {
            scope.open_items -= 1;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        self.with.enter(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.with.leave();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Some(scope) = self.scopes.last_mut()
            && scope.condition_at(expr).is_some()
        {
            scope.open_condition = None;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Some(scope) = self.scopes.last_mut() {
            scope.open_condition = scope.open_condition.or_else(|| scope.condition_at(expr));
        }
        self.note_rows_in(expr);
        match expr {
            Expr::Identifier(name) => self.note(None, syntax::name(name)),
            Expr::CompoundIdentifier(path) if let [.., table, name] = &path[..] => {
                self.note(Some(syntax::name(table)), syntax::name(name));
            }
            // A whole row follows its table, but `(t).*` and `ROW(t.*)` are lists of the columns that it had.
            Expr::CompoundFieldAccess { root, access_chain } if matches!(&access_chain[..], [AccessExpr::Dot(Expr::Identifier(name))] if name.value == "*") => {
                if let Expr::Identifier(table) = if let Expr::Nested(row) = &**root { &**row } else { &**root } {
                    self.note_all(&syntax::name(table));
                }
            }
            // The parser reads `t.a[1]` as the fields `a` and `[1]` of `t`.
            Expr::CompoundFieldAccess { root, access_chain } if let Expr::Identifier(first) = &**root => {
                let fields = access_chain.iter().map_while(|access| match access {
                    AccessExpr::Dot(Expr::Identifier(field)) => Some(field),
                    _ => None,
                });
                if let [.., table, name] = Vec::from_iter([first].into_iter().chain(fields))[..] {
                    self.note(Some(syntax::name(table)), syntax::name(name));
                }
            }
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
                if syntax::parts(name) == ["row"] =>
            {
                for field in &list.args {
                    if let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) = field {
                        self.note_all(&syntax::parts(table).pop().unwrap_or_default());
                    }
                }
            }
            Expr::Tuple(fields) => {
                for field in fields {
                    if let Expr::QualifiedWildcard(table, _) = field {
                        self.note_all(&syntax::parts(table).pop().unwrap_or_default());
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// A join's constraint, and whether PostgreSQL lacks that kind of join.
fn constraint_of(operator: &JoinOperator) -> (Option<&JoinConstraint>, bool) {
    use JoinOperator::*;
    match operator {
        Join(it) | Inner(it) | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it) | FullOuter(it)
        | CrossJoin(it) => (Some(it), false),
        Semi(it) | LeftSemi(it) | RightSemi(it) | Anti(it) | LeftAnti(it) | RightAnti(it) => (Some(it), true),
        _ => (None, true),
    }
}
