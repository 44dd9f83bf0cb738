//! `ALTER TABLE … FILL` and `ALTER SOURCE … FILL`, which give a [held column](silt_core::marks) its values.
//!
//! The statement commits its answer at once, and then waits until the rows have it. A table's sources write those. If it has none,
//! the statement does.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_core::access::Object;
use silt_core::catalog::{Catalog, DatabaseSource, Table};
use silt_core::error::SqlState;
use silt_core::marks::{ColumnGap, Fill, GapState};
use silt_core::names::{WrittenName, no_such_relation};
use silt_core::{Error, RelationName, Result};
use silt_log::ddl::{FillValue, MarksChange, SourceAlteration, SourceDdl, own_column};
use silt_log::{Alteration, CommitDelay, Ddl};
use silt_source::GapKeeper;
use silt_sql::types::round_seconds;
use silt_txn::Transaction;
use silt_txn::values::literal::Bindings;
use silt_txn::values::{stored, syntax};
use silt_txn::workspace::Workspace;

use super::Defined;
use super::past_table::present_table;
use super::tokens::Tokens;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct FillRequest {
    pub table: WrittenName,
    column: String,
    with: WrittenFill,
}

enum WrittenFill {
    Default,
    Column(String),
    Constant(String),
}

/// Reads what follows the column's name.
pub(super) fn parse_rest(tokens: &mut Tokens, table: WrittenName, column: String) -> Result<FillRequest> {
    tokens.expect("with")?;
    let with = if tokens.eat("default") {
        WrittenFill::Default
    } else if tokens.eat("column") {
        WrittenFill::Column(tokens.name()?)
    } else if tokens.is_at_end() {
        return Err(tokens.expected("NULL, DEFAULT, a constant or COLUMN"));
    } else {
        WrittenFill::Constant(tokens.rest())
    };
    Ok(FillRequest { table, column, with })
}

pub(super) fn parse(tokens: &mut Tokens) -> Result<Option<FillRequest>> {
    let Some(table) = tokens.attempt(|tokens| {
        tokens.expect("alter table")?;
        let table = tokens.relation()?;
        tokens.expect("fill").map(|()| table)
    }) else {
        return Ok(None);
    };
    let column = tokens.name()?;
    let request = parse_rest(tokens, table, column)?;
    if tokens.is_at_end() { Ok(Some(request)) } else { Err(tokens.expected("the end of the statement")) }
}

impl FillRequest {
    fn value(&self, table: &Table, bindings: &Bindings) -> Result<FillValue> {
        let column = own_column(&table.name, &table.schema, &self.column)?;
        Ok(FillValue::Given(match &self.with {
            WrittenFill::Default => return Ok(FillValue::Default),
            WrittenFill::Column(name) => Fill::Column(own_column(&table.name, &table.schema, name)?.name.clone()),
            WrittenFill::Constant(sql) => {
                let value = bindings.literal(&stored::expression(sql)?, column.ty)?;
                let value =
                    value.ok_or_else(|| syntax::unsupported("FILL with an expression that is not a literal"))?;
                Fill::Value(column.ty, round_seconds(column.ty, value.as_datum(), column.second_digits.unwrap_or(6))?)
            }
        }))
    }
}

pub(super) async fn fill_table(
    workspace: &mut Workspace,
    request: FillRequest,
    bindings: &Bindings,
) -> Result<Defined> {
    let (catalog, role) = (workspace.fresh_catalog().await?, workspace.role());
    let table = present_table(&catalog, &request.table, bindings)?;
    let is_fed = catalog.sources.feeding(table.id).is_some();
    if is_fed {
        SourceDdl::authorize(&catalog, role)?;
    } else {
        catalog.access.check_owner(role, &Object::Relation(table.name.clone()))?;
        catalog.check_unbound(role, table)?;
    }
    let (column, with) = (&request.column, request.value(table, bindings)?);
    let keepers = catalog.sources.feeders(table.id).filter(|source| has_work(&catalog, source, table, column));
    let mut ddls = Vec::from_iter(keepers.map(|source| of_source(source, table, column, with.clone(), true)));
    if !is_fed {
        let alterations = vec![Alteration::Marks(MarksChange::Fill { column: column.clone(), with })];
        ddls.push(Ddl::AlterTable { name: table.name.clone(), if_exists: false, alterations });
    } else if ddls.is_empty() {
        let is_held = table.schema.is_held(own_column(&table.name, &table.schema, column)?.id);
        let why =
            if is_held { "can be filled only by a source from Kafka, or once it has no source" } else { "is not held" };
        return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("column {}.{column} {why}", table.name)));
    }
    commit_alone(workspace, ddls).await?;
    until_filled(workspace, table, column, |_| true).await.map(|notice| Defined::noting("ALTER TABLE", notice))
}

/// Returns a notice.
pub(super) async fn fill_source(
    workspace: &mut Workspace,
    source: &DatabaseSource,
    mirror: &RelationName,
    request: FillRequest,
    bindings: &Bindings,
) -> Result<Option<String>> {
    let table = syntax::table(&*workspace.catalog().await?, mirror)?;
    let ddl = of_source(source, &table, &request.column, request.value(&table, bindings)?, false);
    commit_alone(workspace, vec![ddl]).await?;
    until_filled(workspace, &table, &request.column, |gap| gap.shard.as_deref() == source.shard()).await
}

fn has_work(catalog: &Catalog, source: &DatabaseSource, table: &Table, column: &str) -> bool {
    let is_of_column = |gap: &&ColumnGap| table.schema.column(gap.column).is_some_and(|it| it.name == column);
    let gaps = table.schema.gaps().iter().filter(is_of_column);
    let keeps = |shard| catalog.sources.keeper_of(table.id, shard).is_some_and(|it| it.task == source.task);
    let is_first = keeps(None);
    let mut topics = source.tables.iter().filter(|it| it.mirror == table.id).map(|it| it.origin.topic.clone());
    topics.any(|mut topic| topic.answer_by_fill(column, Fill::Column(column.to_owned())))
        || gaps.map(|gap| gap.shard.as_deref()).any(|shard| (is_first || shard == source.shard()) && keeps(shard))
}

fn of_source(source: &DatabaseSource, table: &Table, column: &str, with: FillValue, has_departed: bool) -> Ddl {
    let fill = SourceAlteration::Fill { table: table.name.clone(), column: column.to_owned(), with, has_departed };
    Ddl::Source(SourceDdl::Alter(source.name.clone(), fill))
}

async fn commit_alone(workspace: &mut Workspace, ddls: Vec<Ddl>) -> Result<()> {
    if !workspace.is_lone() {
        let error = Error::invalid(SqlState::ACTIVE_TRANSACTION, "FILL cannot run inside a transaction block");
        return Err(error.with_hint("Send it by itself."));
    }
    let mut own = Transaction::new(workspace.resources().clone(), workspace.role(), CommitDelay::Off);
    own.workspace().login = workspace.login;
    own.workspace().begin_statement(&[], &Arc::default());
    for ddl in ddls {
        own.workspace().push_ddl(ddl).await?;
    }
    workspace.in_flight.take_effect(own.commit()).await
}

fn alter_table(transaction: &mut Transaction, ddl: Ddl) -> BoxFuture<'_, Result<bool>> {
    Box::pin(async move {
        let bindings = transaction.workspace().begin_statement(&[], &Arc::default());
        super::apply(transaction.workspace(), ddl, &[], &bindings).await
    })
}

/// Returns a notice if gaps that were not chosen still hold the column.
async fn until_filled(
    workspace: &mut Workspace,
    table: &Table,
    name: &str,
    is_chosen: impl Fn(&ColumnGap) -> bool,
) -> Result<Option<String>> {
    let keeper = GapKeeper::of_statement(workspace, alter_table);
    loop {
        let catalog = workspace.refresh().await?;
        let table = catalog.successor_of(table).ok_or_else(|| no_such_relation(&table.name))?;
        let column = own_column(&table.name, &table.schema, name)?.id;
        let mut chosen = table.schema.gaps().iter().filter(|gap| gap.column == column && is_chosen(gap));
        if let Some(GapState::Failed(why)) =
            chosen.clone().map(|gap| &gap.state).find(|state| matches!(state, GapState::Failed(_)))
        {
            let why = why.trim_end_matches("; nothing was written");
            let message = format!("{why}; the column is still held, until another FILL succeeds");
            return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
        }
        let is_fed = catalog.sources.feeding(table.id).is_some();
        let step = match chosen.find(|gap| matches!(gap.state, GapState::Filling(_))) {
            None if let Some(gap) = table.schema.holding_gap(column) => {
                let whose = gap.shard.as_ref().map(|shard| format!(" by shard \"{shard}\"")).unwrap_or_default();
                return Ok(Some(format!("column {}.{name} is still held{whose}", table.name)));
            }
            None if !table.schema.is_unshown(column) => return Ok(None),
            _ if is_fed => Err(Error::retry("its source is at work")),
            Some(gap) => keeper.fill(table.id, gap).boxed().await,
            None => keeper.show(vec![(table.id, column)]).boxed().await,
        };
        match step {
            Err(error) if error.is_retry() => tokio::time::sleep(POLL_INTERVAL).await,
            outcome => outcome?,
        }
    }
}
