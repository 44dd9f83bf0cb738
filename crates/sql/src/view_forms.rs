//! The forms in a view's query that decide how it can be shown to a dump.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{DataType, Distinct, Expr, Ident, Query, Select, SetExpr, TableFactor, Visitor};

use crate::walk::walk;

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
    /// Whether a value may be a `name` or an alias of `oid`, or have a collation. Silt lists these as plain texts.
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
