//! The forms in a view's query that decide how it can be shown to a dump.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DataType, Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, NamedWindowExpr, Query,
    Select, SelectItem, SetExpr, TableFactor, TableWithJoins, Visitor, VisitorMut,
};

use crate::reading_order::keys_of;
use crate::walk::{walk, walk_expressions, walk_expressions_mut, walk_mut};

/// In PostgreSQL, each of these gives a `name` or an alias of `oid`. So may a function whose name begins with `pg_` or `to_reg`.
const GIVE_NAMES: [&str; 9] = [
    "current_catalog",
    "current_database",
    "current_role",
    "current_schema",
    "current_schemas",
    "current_user",
    "regclass",
    "session_user",
    "user",
];

#[derive(Default)]
pub struct ViewForms {
    /// Whether a value may be a `name` or an alias of `oid`, or have a collation or the fields of an interval. Silt lists none of these.
    pub has_unlisted_type: bool,
    /// Whether a column of a group may be used elsewhere than in the select list, `HAVING` and `ORDER BY`, or as a direct
    /// argument of an aggregate.
    pub hides_columns: bool,
    /// Whether the alias of a table has names for its columns.
    pub renames_columns: bool,
    pub with_names: HashSet<String>,
    /// Those of tables.
    pub aliases: HashSet<String>,
}

impl ViewForms {
    pub fn of(query: &Query) -> Self {
        let mut forms = Self::default();
        let _ = walk(query, &mut forms);
        forms
    }
}

fn name_of(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

fn is_unlisted(ty: &DataType) -> bool {
    let written = ty.to_string().to_lowercase().replace('"', "");
    let name = written.trim_start_matches("pg_catalog.").trim_end_matches("[]");
    name == "name" || name.starts_with("reg") || name.starts_with("information_schema.")
}

impl Visitor for ViewForms {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.with_names.extend(query.with.iter().flat_map(|with| &with.cte_tables).map(|it| name_of(&it.alias.name)));
        self.hides_columns |= query.order_by.is_some() && matches!(*query.body, SetExpr::Query(_));
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        self.hides_columns |= !select.named_window.is_empty() || matches!(select.distinct, Some(Distinct::On(_)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias, args, .. } = factor {
            let mut parts = name.0.iter().filter_map(|part| part.as_ident()).map(name_of);
            self.has_unlisted_type |= parts.any(|part| part.starts_with("pg_") || part == "information_schema");
            self.renames_columns |= args.is_none() && alias.as_ref().is_some_and(|alias| !alias.columns.is_empty());
            self.aliases.extend(alias.iter().map(|alias| name_of(&alias.name)));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.hides_columns |= matches!(expr, Expr::Function(call) if !call.within_group.is_empty());
        self.has_unlisted_type |= match expr {
            Expr::Collate { .. } => true,
            Expr::Interval(interval) => interval.leading_field.is_some(),
            Expr::Cast { data_type, .. } => is_unlisted(data_type),
            Expr::TypedString(typed) => is_unlisted(&typed.data_type),
            Expr::Identifier(word) => word.quote_style.is_none() && GIVE_NAMES.contains(&&*name_of(word)),
            Expr::Function(call) => {
                call.name.0.last().and_then(|part| part.as_ident()).map(name_of).is_some_and(|name| {
                    name.starts_with("pg_") || name.starts_with("to_reg") || GIVE_NAMES.contains(&&*name)
                })
            }
            _ => false,
        };
        ControlFlow::Continue(())
    }
}

/// Writes the columns that a group is asked for in other ways as plain ones of its select list or `ORDER BY`. Any whole row is taken
/// to have `columns`. The query is then good only for finding which columns it uses outside its aggregates.
pub fn show_hidden_columns(query: &mut Query, columns: &[&str]) {
    let _ = walk_mut(query, &mut HiddenColumns { columns });
}

struct HiddenColumns<'a> {
    columns: &'a [&'a str],
}

impl HiddenColumns<'_> {
    fn row_of(&self, table: &Ident) -> Expr {
        let field = |column: &&str| Expr::CompoundIdentifier(vec![table.clone(), Ident::with_quote('"', *column)]);
        Expr::Tuple(self.columns.iter().map(field).collect())
    }

    fn show_rows(&self, expr: &mut Expr, tables: &[String]) -> ControlFlow<()> {
        match expr {
            Expr::Identifier(name) if tables.contains(&name_of(name)) && !self.columns.contains(&&*name_of(name)) => {
                *expr = self.row_of(name);
            }
            Expr::QualifiedWildcard(name, _) if let Some(table) = name.0.last().and_then(|it| it.as_ident()) => {
                *expr = self.row_of(table);
            }
            Expr::Function(Function { args: FunctionArguments::List(list), .. }) => {
                for argument in &mut list.args {
                    if let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) = argument
                        && let Some(table) = name.0.last().and_then(|it| it.as_ident())
                    {
                        *argument = FunctionArg::Unnamed(FunctionArgExpr::Expr(self.row_of(table)));
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn table_labels(from: &TableWithJoins) -> Vec<String> {
    let factors = from.joins.iter().map(|join| &join.relation).chain([&from.relation]);
    let labels = factors.flat_map(|factor| match factor {
        TableFactor::NestedJoin { table_with_joins, .. } => table_labels(table_with_joins),
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            vec![name_of(&alias.name)]
        }
        TableFactor::Table { name, .. } => Vec::from_iter(name.0.last().and_then(|it| it.as_ident()).map(name_of)),
        _ => Vec::new(),
    });
    labels.collect()
}

impl VisitorMut for HiddenColumns<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let SetExpr::Query(inner) = &mut *query.body
            && inner.order_by.is_none()
        {
            inner.order_by = query.order_by.take();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let mut hidden = Vec::new();
        for definition in &select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = &definition.1 {
                hidden.extend(keys_of(window.clone()));
            }
        }
        let _ = walk_expressions(&select.projection, |expr| {
            if let Expr::Function(call) = expr
                && let FunctionArguments::List(list) = &call.args
                && !call.within_group.is_empty()
            {
                hidden.extend(list.args.iter().filter_map(|argument| match argument {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(direct)) => Some(direct.clone()),
                    _ => None,
                }));
            }
            ControlFlow::<()>::Continue(())
        });
        select.projection.extend(hidden.into_iter().map(SelectItem::UnnamedExpr));
        let tables = Vec::from_iter(select.from.iter().flat_map(table_labels));
        walk_expressions_mut(&mut select.projection, |expr| self.show_rows(expr, &tables))?;
        select
            .having
            .iter_mut()
            .try_for_each(|having| walk_expressions_mut(having, |expr| self.show_rows(expr, &tables)))
    }
}
