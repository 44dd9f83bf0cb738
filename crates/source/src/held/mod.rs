//! Holds, fills and releases the columns of Kafka's mirrors. [`silt_core::marks`] has the states that they go through.
//! The follower tells which marks lack a column through its [applier](crate::apply).
//!
//! | part | does |
//! |---|---|
//! | [`writing`] | Stores each row's mark, and gives it the answers for the columns that it lacks. |
//! | [`filling`] | Gives those answers to the rows that are stored, beside the follower. |
//!
//! A gap becomes empty only in [`settle`], while its source has no commit under way. So the follower, which is the only one to
//! write its shard's marks, always knows whether it must hold the column again.

mod filling;
mod writing;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use datafusion::sql::sqlparser::ast::{self, Expr};
use futures::FutureExt;
use silt_core::catalog::{Catalog, DatabaseSource, MirrorState, MirroredTable, SourceKind, Table};
use silt_core::marks::{ColumnGap, GapState};
use silt_core::{ColumnId, Result, TableId};
use silt_log::ddl::MarksChange;
use silt_txn::values::syntax;
use tokio::time::{Instant, sleep, timeout};

pub use self::filling::GapKeeper;
pub(crate) use self::filling::has_lacking_rows;
pub(crate) use self::writing::{MarkedRows, mark_of};
use crate::run::SourceRun;

/// A longer fill goes on beside the follower.
const LONGEST_BLOCKING_FILL: Duration = Duration::from_secs(2);
const CATALOG_INTERVAL: Duration = Duration::from_millis(250);
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// The searches for lacking rows take at most one part in so many of the time.
const SEARCH_SHARE: u32 = 20;

fn number(value: impl ToString) -> Expr {
    Expr::value(ast::Value::Number(value.to_string(), false))
}

/// A filter for [`crate::shards::search`]. The table must have marks.
pub(crate) fn has_mark_among(mirror: &Table, marks: &BTreeSet<u32>) -> Expr {
    let mark = syntax::field("shared", mirror.schema.mark_column().expect("a Kafka mirror is given marks first"));
    match marks.is_empty() {
        true => Expr::value(ast::Value::Boolean(false)),
        false => Expr::InList { expr: mark.into(), list: marks.iter().map(number).collect(), negated: false },
    }
}

pub(crate) fn own_gaps<'a>(source: &'a DatabaseSource, mirror: &'a Table) -> impl Iterator<Item = &'a ColumnGap> {
    mirror.schema.gaps().iter().filter(|gap| gap.shard.as_deref() == source.shard())
}

/// The mirror, and the copy that is to replace it.
fn both<'a>(catalog: &'a Catalog, table: &MirroredTable) -> impl Iterator<Item = &'a Table> + Clone + use<'a> {
    [Some(table.mirror), table.copy].into_iter().filter_map(|id| Some(&**catalog.tables.get(&id?)?))
}

/// What a source has to see to.
#[derive(Default)]
struct Duties {
    unmarked: Vec<TableId>,
    held: Vec<(TableId, ColumnGap)>,
    filling: Vec<(TableId, ColumnGap)>,
    /// The unshown columns that nothing holds. A copy must show the same as its mirror, whose views it inherits.
    releasable: Vec<Vec<(TableId, ColumnId)>>,
}

impl Duties {
    fn of(run: &SourceRun) -> Self {
        let (catalog, mut duties) = (run.node.log().latest().catalog, Self::default());
        let Some(source) = catalog.sources.by_task.get(&run.claim.task) else { return duties };
        for tables in source.tables.iter().map(|table| both(&catalog, table)) {
            for table in tables.clone() {
                duties.unmarked.extend(table.schema.marks.is_none().then_some(table.id));
                duties.add_gaps(&catalog, source, table);
            }
            for column in tables.clone().take(1).flat_map(|mirror| mirror.schema.unshown_columns()) {
                let alike = tables.clone().filter_map(|it| Some((it, it.schema.column_named(&column.name)?.id)));
                if alike.clone().all(|(table, column)| table.schema.holding_gap(column).is_none()) {
                    duties.releasable.push(alike.map(|(table, column)| (table.id, column)).collect());
                }
            }
        }
        duties
    }

    fn add_gaps(&mut self, catalog: &Catalog, source: &DatabaseSource, table: &Table) {
        let mut holding = table.schema.gaps().iter().filter(|gap| gap.is_holding()).peekable();
        let keeps = |shard| catalog.sources.keeper_of(table.id, shard).is_some_and(|it| it.task == source.task);
        let keeps_departed = holding.peek().is_some() && keeps(None);
        for gap in holding {
            if gap.shard.as_deref() == source.shard() || (keeps_departed && keeps(gap.shard.as_deref())) {
                let list = if gap.answer().is_some() { &mut self.filling } else { &mut self.held };
                list.push((table.id, gap.clone()));
            }
        }
    }
}

/// Gives a source's tables their marks, and releases what it can. The source may have no transaction open, and no commit in flight.
pub(crate) async fn settle(run: &mut SourceRun) -> Result<()> {
    if run.source.kind() != SourceKind::Kafka {
        return Ok(());
    }
    run.reread().await?;
    let (keeper, duties) = (GapKeeper::of_run(run), Duties::of(run));
    if !duties.unmarked.is_empty() {
        keeper.commit(duties.unmarked.iter().map(|&table| (table, MarksChange::Begin))).await?;
    }
    if let Some(shard) = run.source.shard() {
        for table in run.source.tables.iter().filter(|table| table.state == MirrorState::Uncopied) {
            keeper.clear_marks(table.mirror, shard).boxed().await?;
        }
    }
    for (table, gap) in duties.held {
        if !keeper.has_lacking_rows(table, &gap).boxed().await? {
            keeper.commit([(table, MarksChange::Advance(gap, GapState::Empty))]).await?;
        }
    }
    timeout(LONGEST_BLOCKING_FILL, fill_all(&keeper, duties.filling)).await.unwrap_or(Ok(()))?;
    run.reread().await?;
    for columns in Duties::of(run).releasable {
        match keeper.show(columns).boxed().await {
            // Another shard has been quicker, or else the next look finds it again.
            Err(error) if error.is_retry() => {}
            outcome => outcome?,
        }
    }
    run.reread().await
}

async fn fill_all(keeper: &GapKeeper, gaps: Vec<(TableId, ColumnGap)>) -> Result<()> {
    for (table, gap) in gaps {
        keeper.fill(table, &gap).boxed().await?;
    }
    Ok(())
}

/// Carries out the source's fills, and returns when [`settle`] has something to do.
pub(crate) async fn until_due(run: SourceRun) -> Result<()> {
    let (keeper, mut next_search) = (GapKeeper::of_run(&run), Instant::now() + SEARCH_INTERVAL);
    loop {
        sleep(CATALOG_INTERVAL).await;
        match look(&keeper, Duties::of(&run), &mut next_search).await {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            // The follower need not suffer for it.
            Err(error) => {
                tracing::warn!(source = run.source.name, "held columns must wait: {}", error.without_values());
                sleep(SEARCH_INTERVAL).await;
            }
        }
    }
}

async fn look(keeper: &GapKeeper, duties: Duties, next_search: &mut Instant) -> Result<bool> {
    if !duties.releasable.is_empty() {
        return Ok(true);
    }
    fill_all(keeper, duties.filling).await?;
    let began = Instant::now();
    if began < *next_search {
        return Ok(false);
    }
    for (table, gap) in &duties.held {
        if !keeper.has_lacking_rows(*table, gap).boxed().await? {
            return Ok(true);
        }
    }
    *next_search = Instant::now() + SEARCH_INTERVAL.max(began.elapsed() * SEARCH_SHARE);
    Ok(false)
}

/// What is left to do for a source that is paused or has stopped. `ALTER SOURCE` or `DROP SOURCE` ends this run.
pub(crate) async fn keep(run: &mut SourceRun) -> Result<Infallible> {
    if run.source.kind() != SourceKind::Kafka {
        return std::future::pending().await;
    }
    loop {
        settle(run).boxed().await?;
        until_due(run.clone()).boxed().await?;
    }
}
