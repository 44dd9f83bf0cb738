//! `UPDATE` and `DELETE`: a query whose rows are written back by key.
//!
//! ```text
//! UPDATE t SET n = n + 1, s = 'x' FROM u WHERE …     SELECT t.id, n + 1, t.other FROM t, u WHERE …
//! ```
//!
//! To check some rows again, the same query runs in the same scope, with only its target replaced by those rows as
//! they now are. So subqueries and other tables are as first read, which is PostgreSQL's `READ COMMITTED`.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{
    self, Expr, FromTable, Statement, TableFactor, TableWithJoins, UpdateTableFromKind,
};
use futures::TryStreamExt;
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::{Datum, Error, Result, Value, key};
use silt_query::QueryScope;
use silt_scan::reader::DeferredPin;

use super::buffer::KeySet;
use super::insert::{self, Assigned};
use super::literal::Bindings;
use super::overlay::{self, Substitute};
use super::rows::RowWriter;
use super::run::{Basis, Repair, Run};
use super::transaction::{Done, Places};
use super::{Transaction, assign, point, syntax};

/// The relation that takes the target's place when only some of its rows are read.
const CHOSEN: &str = "chosen rows";

/// What a statement asks for.
pub(super) struct Request<'a> {
    pub table: Arc<Table>,
    pub alias: String,
    pub with: Option<&'a ast::With>,
    /// Absent for a `DELETE`.
    pub assignments: Option<Vec<(usize, &'a Expr)>>,
    pub others: Vec<TableWithJoins>,
    pub filter: Option<Expr>,
    /// It will only ever be [given its rows](Transaction::rewrite_rows), and never look for them.
    pub is_given_rows: bool,
}

impl<'a> Request<'a> {
    pub fn read(catalog: &Catalog, statement: &'a Statement, with: Option<&'a ast::With>) -> Result<Self> {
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
        let table = syntax::table(catalog, &syntax::relation(name)?)?;
        let alias = alias.as_ref().map_or_else(|| table.name.clone(), |alias| syntax::name(&alias.name));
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

    pub fn add_places(&self, places: &mut Places) -> Result<()> {
        let mut outputs = self.key_fields();
        for &(index, expr) in self.assignments.iter().flatten() {
            if !places.take(expr, &self.table.schema.columns[index]) && !syntax::is_default_keyword(expr) {
                outputs.push(expr.clone());
            }
        }
        places.queries.push(self.query(outputs)?);
        Ok(())
    }

    fn key_fields(&self) -> Vec<Expr> {
        let key = self.table.schema.key.iter().filter_map(|&id| self.table.schema.column(id));
        key.map(|column| syntax::field(&self.alias, column)).collect()
    }

    fn query(&self, outputs: Vec<Expr>) -> Result<ast::Query> {
        let mut target = syntax::from(&self.table.name, &self.alias)?;
        if let TableFactor::Table { name, .. } = &mut target.relation {
            // A WITH query of the same name must not hide it.
            name.0.insert(0, ast::ObjectNamePart::Identifier("public".into()));
        }
        let from = [target].into_iter().chain(self.others.iter().cloned()).collect();
        let mut query = ast::Query { with: self.with.cloned(), ..syntax::select(outputs, from, self.filter.clone()) };
        // The target now goes by an alias, which has no schema.
        let _ = ast::visit_expressions_mut(&mut query, |expr| {
            if let Expr::CompoundIdentifier(path) = expr
                && matches!(&path[..], [schema, table, _] if syntax::name(schema) == "public" && syntax::name(table) == self.alias)
            {
                path.remove(0);
            }
            ControlFlow::<()>::Continue(())
        });
        Ok(query)
    }
}

/// A request that is ready to run, and to run again.
pub(super) struct Rewrite {
    table: Arc<Table>,
    alias: String,
    /// Its first outputs are the old key.
    query: ast::Query,
    columns: Vec<(usize, Source)>,
    /// The output that is the row's old version, if the statement sets a new one.
    old_version: Option<usize>,
    deletes: bool,
    moves_keys: bool,
    /// A join can give a target row more than once. As in PostgreSQL, only one of them counts.
    joins: bool,
    scope: QueryScope,
    bindings: Bindings,
    /// Other writers can fill the delta, and so end an ordinary snapshot. They must not fail a lone statement.
    _lasting: Option<DeferredPin>,
}

enum Source {
    Value(Value),
    /// An output that is the column's old value.
    Kept(usize),
    Computed(usize),
}

impl Transaction {
    pub(super) async fn rewrite(
        &mut self,
        statement: &Statement,
        with: Option<&ast::With>,
        bindings: &Bindings,
    ) -> Result<Done> {
        let request = Request::read(&*self.fresh_catalog().await?, statement, with)?;
        let rewrite = Arc::new(self.prepare(&request, bindings).await?);
        let repair = match (self.is_lone, rewrite.moves_keys) {
            (false, _) => Repair::Verify,
            (true, false) => Repair::Recheck(rewrite.clone()),
            (true, true) => Repair::StartOver,
        };
        let basis = Basis::new(&rewrite.scope.snapshot, repair);
        let [mut departures, mut run] = [(); 2].map(|()| Run::new(&rewrite.table, Some(basis.clone())));
        let old_keys =
            self.write_back(&rewrite, rewrite.query.clone(), &rewrite.scope, &mut run, &mut departures).await?;
        if rewrite.moves_keys {
            self.check_arrivals(&run, &old_keys).await?;
        }
        let count = run.len() as u64;
        // All leave before any arrives, so that `SET id = id + 1` does not delete what it has just written.
        departures.rekeys = true;
        self.push_run(departures);
        self.push_run(run);
        Ok(Done::counted(if rewrite.deletes { "DELETE" } else { "UPDATE" }, count))
    }

    pub(super) async fn prepare(&mut self, request: &Request<'_>, bindings: &Bindings) -> Result<Rewrite> {
        let Request { table, alias, assignments, .. } = request;
        let (mut outputs, mut columns, mut moves_keys) = (request.key_fields(), Vec::new(), false);
        for (index, column) in table.schema.columns.iter().enumerate() {
            let key_output = table.schema.key.iter().position(|&id| id == column.id);
            let mut output = |expr| {
                outputs.push(expr);
                outputs.len() - 1
            };
            let source = match (assignments.iter().flatten().find(|&&(assigned, _)| assigned == index), key_output) {
                (Some((_, expr)), _) => {
                    moves_keys |= key_output.is_some();
                    let place = || format!("{}.{}", table.name, column.name);
                    match insert::assigned(expr, column, bindings).map_err(|error| error.context(place()))? {
                        Assigned::Value(value) => Source::Value(value),
                        Assigned::Expression(expr) => Source::Computed(output(expr.into_owned())),
                    }
                }
                (None, Some(key_output)) => Source::Kept(key_output),
                (None, None) if assignments.is_none() && table.schema.version_column != Some(column.id) => continue,
                (None, None) => Source::Kept(output(syntax::field(alias, column))),
            };
            columns.push((index, source));
        }
        let mut assigned = assignments.iter().flatten().map(|&(index, _)| &table.schema.columns[index]);
        let old_version = assigned.find(|column| Some(column.id) == table.schema.version_column).map(|column| {
            outputs.push(syntax::field(alias, column));
            outputs.len() - 1
        });
        let query = request.query(outputs)?;
        // So that the cost of a statement on one key does not grow with the transaction's other changes.
        let keys = point::keys_read(&query, request, bindings);
        let scope = self.scope_for(&query, &keys).await?;
        let is_promised = self.is_lone && !request.is_given_rows;
        Ok(Rewrite {
            _lasting: is_promised.then(|| self.shared.engine.reader().pin_durably(scope.snapshot.clone())),
            table: table.clone(),
            alias: alias.clone(),
            scope,
            query,
            columns,
            old_version,
            deletes: assignments.is_none(),
            moves_keys,
            joins: !request.others.is_empty(),
            bindings: bindings.clone(),
        })
    }

    /// Does the rewrite for these rows alone.
    pub(super) async fn rewrite_rows(
        &mut self,
        rewrite: &Rewrite,
        rows: &[Bytes],
        other: Option<Substitute>,
        run: &mut Run,
    ) -> Result<()> {
        if !rows.is_empty() {
            let (mut query, mut scope) = (rewrite.query.clone(), rewrite.scope.clone());
            syntax::select_of(&mut query).from[0] = syntax::from(CHOSEN, &rewrite.alias)?;
            scope.substitutes.push((CHOSEN.to_owned(), overlay::table_of(&rewrite.table.schema, rows)?));
            scope.substitutes.extend(other);
            self.write_back(rewrite, query, &scope, run, &mut Run::new(&rewrite.table, None)).await?;
        }
        Ok(())
    }

    /// Puts the new rows or the deletes in `run`, and deletes of the keys that rows have moved from in `departures`.
    /// If keys may move, returns all the old ones.
    async fn write_back(
        &mut self,
        rewrite: &Rewrite,
        query: ast::Query,
        scope: &QueryScope,
        run: &mut Run,
        departures: &mut Run,
    ) -> Result<KeySet> {
        let Rewrite { table, bindings, .. } = rewrite;
        let key: Vec<_> = table.schema.key.iter().filter_map(|&id| table.schema.index_of(id)).collect();
        let every_column: Vec<_> = (0..table.schema.columns.len()).collect();
        let [mut writer, mut leaver] =
            [(); 2].map(|()| RowWriter::new(table, &every_column, bindings.zone(), &self.shared.settings));
        let (mut old_keys, mut old_key) = (KeySet::new(&self.shared.pools), Vec::new());
        let mut rows = self.shared.engine.run(bindings.query(query, scope)).await?;
        while let Some(batch) = rows.try_next().await? {
            let outputs = assign::outputs(&batch, bindings.zone())?;
            for row in 0..batch.num_rows() {
                let old_values = || outputs[..key.len()].iter().map(|output| output.values.get(row));
                if rewrite.joins || rewrite.moves_keys {
                    old_key.clear();
                    key::encode(old_values(), &mut old_key);
                    if !old_keys.insert(&old_key)? {
                        continue;
                    }
                }
                for (column, source) in &rewrite.columns {
                    match *source {
                        Source::Value(ref value) => writer.set(*column, value.as_datum()),
                        Source::Kept(output) => writer.set(*column, outputs[output].values.get(row)),
                        Source::Computed(output) => {
                            writer.set_from(*column, outputs[output].ty, outputs[output].values.get(row))?
                        }
                    }
                }
                // Apply would ignore it, so it must not be counted.
                if let Some(Datum::Int(old)) = rewrite.old_version.map(|output| outputs[output].values.get(row))
                    && writer.version().is_some_and(|new| new < old)
                {
                    writer.skip();
                    continue;
                }
                if rewrite.deletes { writer.delete() } else { writer.upsert() }?;
                if rewrite.moves_keys && writer.last_key() != old_key {
                    // The new key may remember a higher version, and the row would be deleted but never arrive.
                    syntax::refuse(
                        table.schema.version_column.is_some(),
                        "changing a key in a table with a version_column",
                    )?;
                    key.iter().zip(old_values()).for_each(|(&column, datum)| leaver.set(column, datum));
                    leaver.delete()?;
                }
                if writer.is_full() || leaver.is_full() {
                    self.tend(&mut writer, run, bindings).await?;
                    self.tend(&mut leaver, departures, bindings).await?;
                }
            }
        }
        self.keep(run, writer.take_batch()).await?;
        self.keep(departures, leaver.take_batch()).await?;
        Ok(old_keys)
    }

    /// A row that moves must not land on another, which would silently be lost.
    async fn check_arrivals(&mut self, run: &Run, old_keys: &KeySet) -> Result<()> {
        let (snapshot, mut new_keys) = (self.snapshot().await?, KeySet::new(&self.shared.pools));
        for piece in &run.pieces {
            let mut keys = run.keys_in(piece, &self.shared.host.cores).await?;
            let are_distinct = keys.iter().try_fold(true, |all, key| Ok::<_, Error>(all & new_keys.insert(key)?))?;
            keys.retain(|key| !old_keys.contains(key));
            let present = self.rows_after(self.steps.len(), &run.table, &snapshot, &keys).await?;
            if !are_distinct || present.iter().any(Option::is_some) {
                let message =
                    format!("the UPDATE would give two rows of {} the same key; nothing was written", run.table.name);
                return Err(Error::invalid(SqlState::UNIQUE_VIOLATION, message));
            }
        }
        Ok(())
    }
}
