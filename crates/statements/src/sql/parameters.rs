//! Finding where a write's parameters stand, which gives them their types.
//!
//! A parameter has one type in the whole statement, though that runs several queries. So the engine is shown all its clauses at once,
//! in the order in which PostgreSQL reads them. In `UPDATE t SET day = $1 WHERE at < $1`, the parameter is a timestamp.
//!
//! | statement | order |
//! |---|---|
//! | `UPDATE`, `DELETE` | `FROM`, `WHERE`, `RETURNING`, `SET` |
//! | `INSERT` | each row or the query, the `SET` and the `WHERE` of `DO UPDATE`, `RETURNING` |
//! | `MERGE` | `USING`, `ON`, and then the condition and the values of each `WHEN` |

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Expr, Statement};
use silt_core::error::SqlState;
use silt_core::{Column, Error, Result};
use silt_query::{ParameterTypes, Query, ResultColumn, StatementClause};
use silt_sql::types::{Parameter, PgType};
use silt_txn::overlay::Substitute;
use silt_txn::table_write::KeySelection;
use silt_txn::values::literal::{self, Bindings};
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

/// Where a statement's parameters stand.
#[derive(Default)]
pub(super) struct ParameterPlaces {
    /// In the order of reading.
    pub clauses: Vec<StatementClause>,
    pub substitutes: Vec<Substitute>,
    /// The table that it changes, as it names that.
    pub target: Option<ast::ObjectName>,
    pub returning: Option<ast::Query>,
    /// Those of its result, if they are known without a plan.
    pub columns: Option<Vec<ResultColumn>>,
}

impl ParameterPlaces {
    /// Adds a list of values for columns. `select` makes a query of them.
    pub fn add_values<'a>(
        &mut self,
        values: impl IntoIterator<Item = (&'a Expr, &'a Column)>,
        select: impl FnOnce(Vec<Expr>) -> Result<ast::Query>,
    ) -> Result<()> {
        let values = values.into_iter().filter(|(value, _)| !syntax::is_default_keyword(value));
        let (values, stored_as): (Vec<_>, _) = values.map(|(it, column)| (it.clone(), PgType::from(column.ty))).unzip();
        if !values.is_empty() {
            self.clauses.push(StatementClause { query: select(values)?, stored_as });
        }
        Ok(())
    }

    /// The one type of each parameter that the client has given none. `sql` is the statement's text.
    pub async fn first_types(
        &self,
        workspace: &mut Workspace,
        sql: &str,
        statement: &Statement,
        bindings: &Bindings,
    ) -> Result<Arc<ParameterTypes>> {
        let mut scope = workspace.scope_without_noting(statement, &KeySelection::Only([].into())).await?;
        scope.substitutes.extend_from_slice(&self.substitutes);
        let whole = Query { sql: sql.into(), ..bindings.query(syntax::select(Vec::new(), Vec::new(), None), &scope) };
        let clauses = self.clauses.iter().filter(|clause| !literal::parameters_in(&clause.query).is_empty());
        workspace.resources().engine.parameter_types(whole, self.target.clone(), clauses.cloned().collect()).await
    }

    /// The types of all the parameters, and the columns of the result. One that `known` has no type for is a string or has one
    /// place, and is described by its column, or else by its first clause.
    pub async fn describe(
        self,
        workspace: &mut Workspace,
        known: Vec<Parameter>,
        bindings: &Bindings,
    ) -> Result<(Vec<Option<PgType>>, Option<Vec<ResultColumn>>)> {
        let mut types = Vec::from_iter(known.iter().map(|parameter| parameter.ty));
        let mut note = |index: usize, ty| {
            types.resize(types.len().max(index + 1), None);
            types[index].get_or_insert(ty);
        };
        let mut queries = Vec::new();
        for StatementClause { mut query, stored_as } in self.clauses {
            for (value, ty) in items_of(&mut query).zip(stored_as) {
                if let Some(index) = literal::as_parameter(value) {
                    note(index, ty);
                    *value = Expr::value(ast::Value::Null);
                }
            }
            queries.extend(Some(query).filter(|it| Some(it) != self.returning.as_ref()));
        }
        queries.retain(|query| !literal::parameters_in(query).is_empty());
        let mut columns = None;
        for query in queries.into_iter().chain(self.returning.clone()) {
            let used = literal::parameters_in(&query);
            let mut scope = workspace.scope_of(&query).await?;
            scope.substitutes.extend_from_slice(&self.substitutes);
            let query = Query { parameters: known.clone(), ..bindings.query(query, &scope) };
            let described = workspace.resources().engine.describe(query).await?;
            used.into_iter().for_each(|at| described.parameters.get(at).into_iter().for_each(|&ty| note(at, ty)));
            columns = Some(described.columns);
        }
        Ok((types, self.returning.and(columns).or(self.columns)))
    }
}

/// The items of a plain select list, up to its first wildcard.
fn items_of(query: &mut ast::Query) -> impl Iterator<Item = &mut Expr> {
    let items = if let ast::SetExpr::Select(select) = &mut *query.body { &mut select.projection[..] } else { &mut [] };
    items.iter_mut().map_while(|item| match item {
        ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    })
}

pub(super) fn both_text_and_char(index: usize) -> Error {
    let message = format!("${} ends in a space, and may be both a text and a CHAR", index + 1);
    Error::invalid(SqlState::AMBIGUOUS_PARAMETER, message).with_hint("Declare its type, or use two parameters.")
}
