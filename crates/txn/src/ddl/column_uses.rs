//! Which columns of one *watched* relation a query uses, as told from its text.
//!
//! A name means a column of the innermost `FROM` that has one. Only the columns of tables are known, and not those of views
//! or subqueries. So a name that means one of the latter may be taken for a watched column further out, but no use is missed.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, JoinConstraint, JoinOperator, OrderByKind, SelectItem, SelectItemQualifiedWildcardKind, SetExpr,
    TableFactor, TableWithJoins, Visitor,
};
use silt_sql::walk::walk;

use crate::values::syntax;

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
    /// The names without a table that stand where the relation's columns can be seen. A new column could capture one.
    pub bare_names: BTreeSet<String>,
}

impl ColumnUses {
    pub fn of(query: &ast::Query, columns_in: &dyn Fn(&TableFactor) -> Vec<VisibleColumn>) -> Self {
        let mut finder = UseFinder { columns_in, scopes: Vec::new(), uses: Self::default() };
        let _ = walk(query, &mut finder);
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

struct UseFinder<'a> {
    columns_in: &'a dyn Fn(&TableFactor) -> Vec<VisibleColumn>,
    /// The columns of each enclosing `SELECT`, innermost last.
    scopes: Vec<Vec<VisibleColumn>>,
    uses: ColumnUses,
}

impl UseFinder<'_> {
    fn enter(&mut self, select: &ast::Select) {
        let scope = Vec::from_iter(select.from.iter().flat_map(|from| self.joined(from)));
        self.uses.add(scope.iter().filter(|column| column.is_named_by_position));
        self.scopes.push(scope);
    }

    /// The columns of some joined tables. It notes those that they are joined by.
    fn joined(&mut self, from: &TableWithJoins) -> Vec<VisibleColumn> {
        let mut columns = self.columns_of(&from.relation);
        for join in &from.joins {
            columns.extend(self.columns_of(&join.relation));
            match constraint_of(&join.join_operator) {
                Some(JoinConstraint::Natural) => self.uses.add_all(&columns),
                Some(JoinConstraint::Using(names)) => {
                    let names = Vec::from_iter(names.iter().flat_map(syntax::parts));
                    self.uses.add(columns.iter().filter(|column| names.contains(&column.name)));
                    self.uses.bare_names.extend(names);
                }
                _ => {}
            }
        }
        columns
    }

    fn columns_of(&mut self, factor: &TableFactor) -> Vec<VisibleColumn> {
        let TableFactor::NestedJoin { table_with_joins, alias } = factor else { return (self.columns_in)(factor) };
        let columns = self.joined(table_with_joins);
        // Its alias stands for a `SELECT *`.
        if alias.is_some() {
            self.uses.add_all(&columns);
        }
        columns
    }

    fn note(&mut self, table: Option<String>, name: String) {
        let is_meant = |it: &&VisibleColumn| it.name == name && table.as_ref().is_none_or(|table| it.table == *table);
        if let Some(scope) = self.scopes.iter().rfind(|scope| scope.iter().any(|column| is_meant(&column))) {
            self.uses.add(scope.iter().filter(is_meant));
        }
        if table.is_none() && self.scopes.iter().flatten().any(|column| column.watched.is_some()) {
            self.uses.bare_names.insert(name);
        }
    }
}

impl Visitor for UseFinder<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        self.enter(select);
        for item in &select.projection {
            match item {
                SelectItem::Wildcard(_) => self.uses.add_all(self.scopes.last().into_iter().flatten()),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    let table = syntax::parts(name).pop().unwrap_or_default();
                    self.uses.add_all(self.scopes.iter().flatten().filter(|column| column.table == table));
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

    /// `ORDER BY` lies outside its `SELECT` in the tree.
    fn post_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        if let (SetExpr::Select(select), Some(order)) = (&*query.body, &query.order_by)
            && let OrderByKind::Expressions(keys) = &order.kind
        {
            self.enter(select);
            keys.iter().try_for_each(|key| walk(&key.expr, self))?;
            self.scopes.pop();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        match expr {
            Expr::Identifier(name) => self.note(None, syntax::name(name)),
            Expr::CompoundIdentifier(path) if let [.., table, name] = &path[..] => {
                self.note(Some(syntax::name(table)), syntax::name(name));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn constraint_of(operator: &JoinOperator) -> Option<&JoinConstraint> {
    use JoinOperator::*;
    match operator {
        Join(it) | Inner(it) | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it) | FullOuter(it) => Some(it),
        _ => None,
    }
}
