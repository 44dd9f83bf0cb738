//! The `WITH` queries that can be seen from the place that a walk has reached. Each hides the table of its name.

use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem, SetExpr, TableFactor};
use silt_txn::values::syntax;

/// A visitor calls [`enter`](Self::enter) before each query, and [`leave`](Self::leave) after it.
#[derive(Default)]
pub(super) struct WithScopes(Vec<WithClause>);

struct WithClause {
    /// The name of each query, and those of its columns that are [known](known_columns).
    queries: Vec<(String, Vec<String>)>,
    /// How many of them can be seen. They are walked first, and each can be seen once it has been left.
    visible: usize,
}

impl WithScopes {
    pub fn enter(&mut self, query: &ast::Query) {
        let queries = query.with.iter().flat_map(|with| &with.cte_tables).map(|table| {
            let listed = Vec::from_iter(table.alias.columns.iter().map(|column| syntax::name(&column.name)));
            (syntax::name(&table.alias.name), if listed.is_empty() { known_columns(&table.query) } else { listed })
        });
        let sees_itself = query.with.as_ref().is_some_and(|with| with.recursive);
        self.0.push(WithClause { queries: queries.collect(), visible: sees_itself.into() });
    }

    pub fn leave(&mut self) {
        self.0.pop();
        if let Some(outer) = self.0.last_mut() {
            outer.visible += 1;
        }
    }

    /// The known columns of the `WITH` query that an item of `FROM` means, if it means one.
    pub fn columns_of(&self, factor: &TableFactor) -> Option<&[String]> {
        let TableFactor::Table { name, args: None, .. } = factor else { return None };
        let [name] = &syntax::parts(name)[..] else { return None };
        let visible = self.0.iter().flat_map(|clause| clause.queries.iter().take(clause.visible));
        visible.filter(|(declared, _)| declared == name).map(|(_, columns)| &columns[..]).next_back()
    }
}

/// The names of those of a query's columns that its select list spells out.
pub(super) fn known_columns(query: &ast::Query) -> Vec<String> {
    let mut body = &*query.body;
    while let SetExpr::SetOperation { left, .. } = body {
        body = left;
    }
    if let SetExpr::Query(query) = body {
        return known_columns(query);
    }
    let items = body.as_select().into_iter().flat_map(|select| &select.projection);
    let names = items.filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias: name, .. } | SelectItem::UnnamedExpr(Expr::Identifier(name)) => Some(name),
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(path)) => path.last(),
        _ => None,
    });
    names.map(syntax::name).collect()
}
