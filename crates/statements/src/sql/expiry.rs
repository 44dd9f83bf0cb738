//! Deletes the rows that have outlived their table's `ttl`.
//!
//! They go by ordinary `DELETE`s, so a racing update, a rollup and history all see what they would of any other. Each is small
//! enough for its read set to name its keys, so that a conflict locks those alone. The first query node does this for all tables.
//! If two think that they are the first, they only repeat each other.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use datafusion::sql::sqlparser::ast::{self, Expr};
use itertools::Itertools;
use silt_core::access::RoleId;
use silt_core::catalog::{Catalog, Edit, Expiry, MemberState, Role, Table};
use silt_core::names::quoted_in_full;
use silt_core::{ColumnType, NodeName, Result, TableId, Ttl, UnixMillis};
use silt_log::{CommitDelay, ExpiryCommand, LogClient, Maintenance, Premise};
use silt_query::QuerySettings;
use silt_sql::functions::time::operators::instant_plus;
use silt_sql::types::TimeZone;
use silt_txn::TransactionManager;
use silt_txn::commit::CommitEnding;
use tokio::time::{Instant, sleep};

use super::{SqlWriter, update};
use crate::ddl::table_options::age_of;

/// The first `ttl` is noticed within this time, and from then on the clocks are watched. That goes on while no table
/// has one, since an `UNDROP` or an `ALTER` could bring one back after a jump.
const POLL: Duration = Duration::from_secs(1);
const DAY_MICROS: i64 = 86_400_000_000;

pub async fn keep_expiring(manager: TransactionManager, me: NodeName) -> Infallible {
    let resources = manager.resources().clone();
    let (log, writer) = (resources.engine.log(), SqlWriter::default());
    let mut due = Instant::now();
    loop {
        sleep(POLL.min(resources.settings.expiry_interval)).await;
        let catalog = log.latest().catalog;
        metrics::gauge!("silt_expiry_held").set(u8::from(catalog.expiry == Expiry::Held));
        let first = catalog.members_with(Role::Query).find(|node| node.state == MemberState::Up);
        if !catalog.expiry.is_on() || first.is_none_or(|first| first.name != me) {
            continue;
        }
        let tables =
            catalog.tables.values().filter(|table| table.schema.ttl.is_some()).map(|table| table.id).collect_vec();
        let is_due = if catalog.expiry == Expiry::Ready { !tables.is_empty() } else { Instant::now() >= due };
        if !is_due {
            continue;
        }
        due = Instant::now() + resources.settings.expiry_interval;
        if let Err(error) = Box::pin(expire(&manager, &writer, tables, due)).await {
            tracing::debug!(%error, "could not read the clocks for expiry, and will try again");
        }
    }
}

/// The tables take turns, so that one with a large backlog holds up no other. It stops when the next reading is `due`.
async fn expire(
    manager: &TransactionManager,
    writer: &SqlWriter,
    mut tables: Vec<TableId>,
    due: Instant,
) -> Result<()> {
    let resources = manager.resources();
    let Some(time) = trusted_time(resources.engine.log(), resources.settings.max_clock_jump).await? else {
        return Ok(());
    };
    while !tables.is_empty() {
        for table in std::mem::take(&mut tables) {
            match delete_some(manager, writer, table, time).await {
                Ok(has_more) => tables.extend(has_more.then_some(table)),
                Err(error) => {
                    metrics::counter!("silt_expiry_failures_total").increment(1);
                    tracing::warn!(%table, %error, "could not delete expired rows, and will try again");
                }
            }
        }
        if Instant::now() >= due {
            break;
        }
    }
    Ok(())
}

/// The time that a majority of the log nodes have passed, unless too few have told theirs, or it has jumped.
async fn trusted_time(log: &LogClient, max_jump: Duration) -> Result<Option<UnixMillis>> {
    let nodes = log.snapshot().await?.catalog.members_with(Role::Log).count();
    let clocks = log.reports().await?.members.into_iter().filter_map(|report| report.clock);
    let Some(time) = clocks.sorted().rev().nth(nodes / 2) else { return Ok(None) };
    let reading = ExpiryCommand::Read { time, max_jump_ms: max_jump.as_millis() as u64 };
    let edits = log.propose(Maintenance::Expiry(reading)).await?.edits;
    if edits == [Edit::SetExpiry(Expiry::Held)] {
        tracing::warn!(
            "the log's clocks have jumped ahead, so no row expires; if they are right, run ALTER SYSTEM SET expiry = on"
        );
    }
    Ok(matches!(edits[..], [Edit::SetExpiry(Expiry::Running { .. })]).then_some(time))
}

/// Makes one commit, and says whether there may be more to delete.
async fn delete_some(manager: &TransactionManager, writer: &SqlWriter, id: TableId, time: UnixMillis) -> Result<bool> {
    let most_rows = (manager.resources().settings.max_read_set_keys as u64 / 2).max(1);
    let limit = Expr::value(ast::Value::Number(most_rows.to_string(), false));
    let settings = Arc::<QuerySettings>::default().with_role(RoleId::ADMIN);
    let mut transaction = manager.begin(RoleId::ADMIN, CommitDelay::Off);
    transaction.workspace().try_make_lone();
    let (mut workspace, mut commit) = transaction.begin_commit();
    loop {
        let bindings = workspace.begin_statement(&[], &settings);
        let catalog = workspace.fresh_catalog().await?;
        let mut found = 0;
        if let Some((table, ttl)) = expiring(&catalog, id) {
            // So nothing goes by a `ttl` that has been changed by the time of the commit.
            workspace.rely_on([Premise::definition(&catalog, &table.name)]);
            let (parsed, _permit) = writer.parse(&mut workspace, &deletion(table, ttl, time)?, &[]).await?;
            found = update::delete_at_most(&mut workspace, &parsed.statement, limit.clone(), &bindings).await?;
        }
        match commit.attempt(&mut workspace).await? {
            CommitEnding::Committed { rows_gained } => {
                metrics::counter!("silt_expiry_rows_total").increment(found.saturating_add_signed(rows_gained));
                return Ok(found == most_rows);
            }
            CommitEnding::StartOver => workspace.start_over(),
        }
    }
}

fn expiring(catalog: &Catalog, id: TableId) -> Option<(&Table, &Ttl)> {
    let table = catalog.tables.get(&id).filter(|_| catalog.expiry.is_on() && catalog.sources.feeding(id).is_none())?;
    Some((&**table, table.schema.ttl.as_ref()?))
}

/// A timestamp with no zone is taken to be in UTC. A date counts from the end of its day there.
fn deletion(table: &Table, ttl: &Ttl, time: UnixMillis) -> Result<String> {
    let column = table.schema.column(ttl.column).expect("the log has checked it");
    let micros = instant_plus((time.0 as i64).saturating_mul(1000), age_of(ttl)?.negated(), &TimeZone::utc())?;
    let bound = match column.ty {
        ColumnType::Date => format!("DATE 'epoch' + {}", micros.div_euclid(DAY_MICROS)),
        ColumnType::Timestamp => format!("TIMESTAMP 'epoch' + INTERVAL '{micros} microseconds'"),
        _ => format!("TIMESTAMPTZ 'epoch' + INTERVAL '{micros} microseconds'"),
    };
    let name = column.name.replace('"', "\"\"");
    Ok(format!("DELETE FROM {} WHERE \"{name}\" < {bound}", quoted_in_full(&table.name)))
}
