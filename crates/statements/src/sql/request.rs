//! What an `UPDATE`, a `DELETE` or an `ON CONFLICT DO UPDATE` asks for, and the query that finds its rows.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    self, Expr, FromTable, Statement, TableFactor, TableWithJoins, UpdateTableFromKind,
};
use silt_core::catalog::{Catalog, Table};
use silt_core::{Error, Result};
use silt_query::MAYBE_TARGET;
use silt_sql::walk::walk_expressions_mut;
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;

use super::parameters::ParameterPlaces;
use super::target;

/// What a statement asks for.
pub(super) struct UpdateRequest<'a> {
    pub table: Arc<Table>,
    pub alias: String,
    pub with: Option<&'a ast::With>,
    /// Absent for a `DELETE`.
    pub assignments: Option<Vec<(usize, &'a Expr)>>,
    pub others: Vec<TableWithJoins>,
    pub filter: Option<Expr>,
    /// It will only ever be given its rows, and never look for them.
    pub is_given_rows: bool,
}

impl<'a> UpdateRequest<'a> {
    pub fn read(
        catalog: &Catalog,
        statement: &'a Statement,
        with: Option<&'a ast::With>,
        bindings: &Bindings,
    ) -> Result<Self> {
        let (targets, assignments, others, filter, returns, is_limited) = match statement {
            Statement::Update(update) => {
                let others = update
                    .from
                    .as_ref()
                    .map(|(UpdateTableFromKind::AfterSet(from) | UpdateTableFromKind::BeforeSet(from))| from);
                let is_limited = update.limit.is_some() || !update.order_by.is_empty() || update.or.is_some();
                let returns = update.output.is_some();
                (
                    std::slice::from_ref(&update.table),
                    Some(&update.assignments),
                    others,
                    &update.selection,
                    returns,
                    is_limited,
                )
            }
            Statement::Delete(delete) => {
                let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = &delete.from;
                let is_limited = delete.limit.is_some() || !delete.order_by.is_empty() || !delete.tables.is_empty();
                let returns = delete.output.is_some();
                (&from[..], None, delete.using.as_ref(), &delete.selection, returns, is_limited)
            }
            _ => return Err(Error::internal("not an UPDATE or a DELETE")),
        };
        syntax::refuse(returns, "OUTPUT")?;
        syntax::refuse(is_limited, "ORDER BY or LIMIT in an UPDATE or DELETE")?;
        let [TableWithJoins { relation: TableFactor::Table { name, alias, args: None, sample: None, .. }, joins }] =
            targets
        else {
            return Err(syntax::syntax_error("the target must be one table"));
        };
        syntax::refuse(
            !joins.is_empty() || alias.as_ref().is_some_and(|alias| !alias.columns.is_empty()),
            "this target",
        )?;
        let table = bindings.table(catalog, name)?;
        let alias = alias.as_ref().map_or_else(|| table.name.name().to_owned(), |alias| syntax::name(&alias.name));
        let assignments = assignments.map(|list| syntax::assignments(&table, list)).transpose()?;
        Ok(Self {
            table,
            alias,
            with,
            assignments,
            others: others.cloned().unwrap_or_default(),
            filter: filter.clone(),
            is_given_rows: false,
        })
    }

    /// Adds its `FROM` and its `WHERE`.
    pub fn add_choice(&self, places: &mut ParameterPlaces) -> Result<()> {
        places.clauses.push(self.query(self.key_fields())?.into());
        places.substitutes.push(target::no_rows(&self.table)?);
        Ok(())
    }

    /// Adds its `SET`.
    pub fn add_values(&self, places: &mut ParameterPlaces) -> Result<()> {
        let values =
            self.assignments.iter().flatten().map(|&(index, value)| (value, &self.table.schema.columns[index]));
        places.add_values(values, |values| {
            let mut query = self.query(values)?;
            syntax::select_of(&mut query).selection = None;
            Ok(query)
        })
    }

    pub fn key_fields(&self) -> Vec<Expr> {
        let key = self.table.schema.key.iter().filter_map(|&id| self.table.schema.column(id));
        key.map(|column| syntax::field(&self.alias, column)).collect()
    }

    pub fn query(&self, outputs: Vec<Expr>) -> Result<ast::Query> {
        let target = target::from(&self.table, &self.alias);
        let from = [target].into_iter().chain(self.others.iter().cloned()).collect();
        let mut query = ast::Query { with: self.with.cloned(), ..syntax::select(outputs, from, self.filter.clone()) };
        // The target now goes by an alias, which has no schema.
        let _ = walk_expressions_mut(&mut query, |expr| {
            if let Expr::CompoundIdentifier(path) = expr
                && matches!(&path[..], [.., schema, table, _] if syntax::name(schema) == self.table.name.schema() && syntax::name(table) == self.alias)
            {
                path.splice(..path.len() - 2, [syntax::quoted(&format!("{MAYBE_TARGET}{}", self.table.name.schema()))]);
            }
            ControlFlow::<()>::Continue(())
        });
        Ok(query)
    }
}
