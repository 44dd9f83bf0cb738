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
use silt_sql::{Parameter, PgType};
use silt_txn::values::assign::is_integer;
use silt_txn::values::literal::{Bindings, as_parameter, parameters_in};
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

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

/// The bindings with a type for each fraction that has none, is assigned to an integer, and is named elsewhere too. PostgreSQL
/// may read it there first, as in `SET n = $1 WHERE price <= $1`, and then rounds it. `None` if there is no such value.
pub(super) async fn with_fractions(
    workspace: &mut Workspace,
    catalog: &Catalog,
    update: &Statement,
    with: Option<&ast::With>,
    bindings: &Bindings,
) -> Result<Option<Bindings>> {
    let is_fraction = |it: &Parameter| it.ty.is_none() && it.bytes.as_ref().is_some_and(|text| text.contains(&b'.'));
    if !bindings.parameters.iter().any(is_fraction) {
        return Ok(None);
    }
    let (request, named) = (UpdateRequest::read(catalog, update, with, bindings)?, parameters_in(update));
    let integers =
        request.assignments.iter().flatten().filter(|(at, _)| is_integer(request.table.schema.columns[*at].ty));
    let mut wanted = Vec::from_iter(integers.filter_map(|(_, value)| as_parameter(value)));
    wanted.retain(|at| {
        bindings.parameters.get(*at).is_some_and(is_fraction) && named.iter().filter(|it| *it == at).count() > 1
    });
    if wanted.is_empty() {
        return Ok(None);
    }
    let types = Box::pin(request.places()?.types(workspace, &bindings.with(Vec::new()))).await?;
    let mut parameters = bindings.parameters.clone();
    for at in wanted {
        // A parameter has no scale, whatever it is compared with.
        parameters[at].ty = types.get(at).and_then(|ty| PgType::from_oid(ty.as_ref()?.oid()));
    }
    Ok(Some(bindings.with(parameters)))
}

impl<'a> UpdateRequest<'a> {
    pub fn places(&self) -> Result<ParameterPlaces> {
        let mut places = ParameterPlaces { earlier: vec![self.query(self.key_fields())?], ..Default::default() };
        self.add_places(&mut places)?;
        Ok(places)
    }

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

    pub fn add_places(&self, places: &mut ParameterPlaces) -> Result<()> {
        let mut outputs = self.key_fields();
        for &(index, expr) in self.assignments.iter().flatten() {
            if !places.take(expr, &self.table.schema.columns[index]) && !syntax::is_default_keyword(expr) {
                outputs.push(expr.clone());
            }
        }
        places.queries.push(self.query(outputs)?);
        places.substitutes.push(target::no_rows(&self.table)?);
        Ok(())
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
