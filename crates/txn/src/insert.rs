//! `INSERT`: rows from `VALUES` or a query, as upserts. [`on_conflict`](super::on_conflict) may then turn them into
//! something else.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Expr, Insert, SelectItem, SetExpr, TableObject};
use futures::TryStreamExt;
use silt_core::catalog::{Catalog, Table};
use silt_core::{Column, ColumnDefault, Error, Result, Value};

use super::assign::{self, Output};
use super::literal::Bindings;
use super::on_conflict::{self, OnConflict};
use super::rows::{self, RowWriter};
use super::run::Run;
use super::transaction::{Done, Places};
use super::{Transaction, syntax};

/// How many rows of `VALUES` are evaluated together, and how many expressions one query to the engine takes.
const ROWS_AT_A_TIME: usize = 256;
const EXPRESSIONS_AT_A_TIME: usize = 256;

struct Target<'a> {
    table: Arc<Table>,
    columns: Vec<usize>,
    /// Without a column list, there may be fewer values than columns.
    has_list: bool,
    source: Source<'a>,
}

enum Source<'a> {
    Values(Vec<&'a [Expr]>),
    Query(Box<ast::Query>),
}

impl<'a> Target<'a> {
    fn read(catalog: &Catalog, insert: &'a Insert, with: Option<&ast::With>) -> Result<Self> {
        syntax::refuse(insert.output.is_some(), "OUTPUT")?;
        let is_foreign = insert.or.is_some() || insert.ignore || insert.overwrite || insert.replace_into;
        syntax::refuse(is_foreign || insert.partitioned.is_some() || !insert.assignments.is_empty(), "this INSERT")?;
        let TableObject::TableName(name) = &insert.table else { return Err(syntax::unsupported("this INSERT")) };
        let table = syntax::table(catalog, &syntax::relation(name)?)?;
        let has_list = !insert.columns.is_empty();
        let columns = match has_list {
            true => syntax::columns(&table, insert.columns.iter().map(|name| syntax::parts(name).join(".")))?,
            false => (0..table.schema.columns.len()).collect(),
        };
        let source = match insert.source.as_deref() {
            None => Source::Values(vec![&[]]),
            Some(ast::Query { body, with: None, order_by: None, limit_clause: None, fetch: None, .. })
                if with.is_none()
                    && let SetExpr::Values(values) = &**body =>
            {
                Source::Values(values.rows.iter().map(|row| &row.content[..]).collect())
            }
            Some(query) => {
                syntax::refuse(with.is_some() && query.with.is_some(), "WITH both before and inside an INSERT")?;
                Source::Query(Box::new(ast::Query { with: with.or(query.with.as_ref()).cloned(), ..query.clone() }))
            }
        };
        Ok(Self { table, columns, has_list, source })
    }

    /// The columns that rows of this many values fill.
    fn given(&self, values: usize) -> Result<&[usize]> {
        match self.columns.get(..values) {
            None => Err(syntax::syntax_error("INSERT has more expressions than target columns")),
            Some(_) if self.has_list && values < self.columns.len() => {
                Err(syntax::syntax_error("INSERT has more target columns than expressions"))
            }
            Some(given) => Ok(given),
        }
    }

    fn schema_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().map(|&index| &self.table.schema.columns[index])
    }
}

pub(super) fn places(catalog: &Catalog, insert: &Insert, with: Option<&ast::With>) -> Result<Places> {
    let (target, mut places) = (Target::read(catalog, insert, with)?, Places::default());
    match &target.source {
        Source::Values(rows) => {
            let cells = rows.iter().flat_map(|row| row.iter().zip(target.schema_columns()));
            let others = cells.filter(|(expr, column)| !places.take(expr, column) && !syntax::is_default_keyword(expr));
            let others = others.map(|(expr, _)| expr.clone()).collect();
            places.queries.push(syntax::select(others, vec![], None));
        }
        Source::Query(query) => {
            let items = query.body.as_select().map_or(&[][..], |select| &select.projection);
            for (item, column) in items.iter().zip(target.schema_columns()) {
                let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else { break };
                places.take(expr, column);
            }
            places.queries.push((**query).clone());
        }
    }
    if let OnConflict::Update(request) = OnConflict::read(&target.table, insert)? {
        request.add_places(&mut places)?;
        places.substitutes.push(on_conflict::no_proposed_rows(&target.table)?);
    }
    Ok(places)
}

impl Transaction {
    pub(super) async fn insert(
        &mut self,
        insert: &Insert,
        with: Option<&ast::With>,
        bindings: &Bindings,
    ) -> Result<Done> {
        let mut target = Target::read(&*self.catalog().await?, insert, with)?;
        let mut on_conflict = OnConflict::read(&target.table, insert)?;
        if !matches!((&target.source, &on_conflict), (Source::Values(_), OnConflict::Replace)) {
            target = Target::read(&*self.fresh_catalog().await?, insert, with)?;
            on_conflict = OnConflict::read(&target.table, insert)?;
        }
        let (mut run, shared) = (Run::new(&target.table, None), self.shared.clone());
        let start = |values| -> Result<_> {
            let given = target.given(values)?;
            let mut writer = RowWriter::new(&target.table, given, bindings.zone(), &shared.settings);
            let missing = on_conflict.may_leave_out(&target.table.schema, given);
            writer.excuse(&missing);
            Ok((writer, given, missing.first().map(|&index| target.table.schema.columns[index].id)))
        };
        let (mut writer, given, missing);
        match &target.source {
            Source::Values(rows) => {
                let width = rows.first().map_or(0, |row| row.len());
                if rows.iter().any(|row| row.len() != width) {
                    return Err(syntax::syntax_error("VALUES lists must all be the same length"));
                }
                (writer, given, missing) = start(width)?;
                for rows in rows.chunks(ROWS_AT_A_TIME) {
                    let values = self.evaluate(rows, given, &writer, bindings).await?;
                    for row in 0..rows.len() {
                        self.tend(&mut writer, &mut run, bindings).await?;
                        given
                            .iter()
                            .zip(&values[row * width..])
                            .for_each(|(&at, value)| writer.set(at, value.as_datum()));
                        writer.upsert()?;
                    }
                }
            }
            Source::Query(query) => {
                let mut rows = self.query((**query).clone(), bindings).await?;
                (writer, given, missing) = start(rows.columns().len())?;
                while let Some(batch) = rows.try_next().await? {
                    let outputs = assign::outputs(&batch, bindings.zone())?;
                    for row in 0..batch.num_rows() {
                        if writer.needs_tending() {
                            self.tend(&mut writer, &mut run, bindings).await?;
                        }
                        for (&column, output) in given.iter().zip(&outputs) {
                            writer.set_from(column, output.ty, output.values.get(row))?;
                        }
                        writer.upsert()?;
                    }
                }
            }
        }
        self.keep(&mut run, writer.take_batch()).await?;
        let run = self.apply_on_conflict(on_conflict, run, missing, bindings).await?;
        let count = run.len() as u64;
        self.push_run(run);
        Ok(Done::counted("INSERT 0", count))
    }

    /// The values of these rows, one row after another. Only those that are not literals go to the engine.
    async fn evaluate(
        &mut self,
        rows: &[&[Expr]],
        given: &[usize],
        writer: &RowWriter,
        bindings: &Bindings,
    ) -> Result<Vec<Value>> {
        let column_of = |cell: usize| &writer.table.schema.columns[given[cell % given.len()]];
        let at = |cell: usize, error| {
            let row = writer.rows_ended + (cell / given.len()) as u64 + 1;
            rows::locate(&writer.table.name, Some(&column_of(cell).name), row, error)
        };
        let (mut values, mut hard) = (Vec::with_capacity(rows.len() * given.len()), Vec::new());
        for (cell, expr) in rows.iter().copied().flatten().enumerate() {
            values.push(match assigned(expr, column_of(cell), bindings).map_err(|error| at(cell, error))? {
                Assigned::Value(value) => value,
                Assigned::Expression(expr) => {
                    hard.push((cell, expr));
                    Value::Null
                }
            });
        }
        for hard in hard.chunks(EXPRESSIONS_AT_A_TIME) {
            let query = syntax::select(hard.iter().map(|(_, expr)| Expr::clone(expr)).collect(), vec![], None);
            let batches: Vec<_> = self.query(query, bindings).await?.try_collect().await?;
            let batches: Vec<_> = batches.iter().filter(|batch| batch.num_rows() > 0).collect();
            let batch = batches.first().filter(|batch| batches.len() == 1 && batch.num_rows() == 1);
            let batch = batch.ok_or_else(|| Error::unsupported("an expression in VALUES must give exactly one row"))?;
            for (&(cell, _), Output { ty, values: output }) in hard.iter().zip(assign::outputs(batch, bindings.zone())?)
            {
                values[cell] =
                    bindings.assign(ty, output.get(0), column_of(cell).ty).map_err(|error| at(cell, error))?;
            }
        }
        Ok(values)
    }
}

/// What a statement puts in a column.
#[expect(clippy::large_enum_variant, reason = "it is matched at once, and never stored")]
pub(super) enum Assigned<'a> {
    Value(Value),
    Expression(Cow<'a, Expr>),
}

pub(super) fn assigned<'a>(expr: &'a Expr, column: &Column, bindings: &Bindings) -> Result<Assigned<'a>> {
    let expr = match &column.default {
        _ if !syntax::is_default_keyword(expr) => Cow::Borrowed(expr),
        ColumnDefault::Constant(value) => return Ok(Assigned::Value(value.clone())),
        ColumnDefault::Expression(sql) => Cow::Owned(syntax::expression(sql)?),
    };
    Ok(bindings.literal(&expr, column.ty)?.map_or(Assigned::Expression(expr), Assigned::Value))
}
