//! A look at PostgreSQL's catalog, for what its stream does not tell. It runs beside the stream, on a connection of its own.
//!
//! Any transaction may have had DDL, or have come after some. So none is committed until a look has seen it. One look serves all
//! that were visible when it began, so a backlog needs few.

use std::collections::BTreeSet;
use std::time::Duration;

use silt_core::catalog::{MirrorState, OriginTable};
use silt_core::{Error, Result};
use tokio::time::{Instant, sleep};

use crate::postgres::connection::OriginConnection;
use crate::postgres::describe::{FoundTable, describe};
use crate::postgres::visibility::Visibility;
use crate::postgres::{inspect, updates};
use crate::run::SourceRun;
use crate::socket::{LONGEST_SILENCE, number};

/// A look is followed by a rest of so many times its length, so that a busy source does not keep one of the server's cores busy.
const REST_RATIO: u32 = 3;
const LONGEST_REST: Duration = Duration::from_secs(1);

pub(crate) struct CatalogLook {
    /// One for each of the source's tables.
    pub tables: Vec<FoundTable>,
    pub visibility: Visibility,
}

pub(crate) struct CatalogWatch {
    pub connection: OriginConnection,
    pub latest: CatalogLook,
    /// The transactions that the stream has sent, and that the latest look did not see.
    unseen: Vec<u32>,
    rested_at: Instant,
}

impl CatalogWatch {
    pub async fn start(run: &SourceRun, mut connection: OriginConnection) -> Result<Self> {
        let latest = look(run, &mut connection).await?;
        Ok(Self { connection, latest, unseen: Vec::new(), rested_at: Instant::now() })
    }

    pub fn note_sent(&mut self, transaction: u32) {
        if !self.latest.visibility.sees(transaction) {
            self.unseen.push(transaction);
        }
    }

    pub fn is_behind(&self) -> bool {
        !self.unseen.is_empty()
    }

    /// Puts off a commit that would need a look, until the server has had its rest.
    pub fn delay(&self, commit_at: Instant) -> Instant {
        if self.is_behind() { commit_at.max(self.rested_at) } else { commit_at }
    }

    /// Takes a look that sees every transaction which has been sent.
    pub async fn look(&mut self, run: &SourceRun) -> Result<()> {
        let began = Instant::now();
        self.latest = look_after(run, &mut self.connection, &self.unseen).await?;
        self.unseen.clear();
        self.rested_at = Instant::now() + (REST_RATIO * began.elapsed()).min(LONGEST_REST);
        Ok(())
    }
}

pub(crate) async fn look(run: &SourceRun, origin: &mut OriginConnection) -> Result<CatalogLook> {
    look_after(run, origin, &[]).await
}

async fn look_after(run: &SourceRun, origin: &mut OriginConnection, transactions: &[u32]) -> Result<CatalogLook> {
    let visibility = begin_after(origin, transactions).await?;
    let mut tables = describe(origin, &run.names(), &run.source.publication).await?;
    for (known, found) in run.source.tables.iter().zip(&mut tables) {
        if known.state == MirrorState::Following
            && found.table.oid != known.origin.oid
            && !found.obstacles.is_empty()
            && let Some(renamed) = find_renamed(run, origin, &known.origin).await?
        {
            *found = FoundTable { absence: Some(found.obstacles.join("; ")), ..renamed };
        }
        doubt_partitions(origin, &known.origin, found).await?;
        if known.state == MirrorState::Following {
            found.obstacles.retain(|obstacle| !found.obstacles_to_copy.contains(obstacle));
            found.has_renamed_new_label =
                updates::has_renamed_new_label(origin, &run.source.publication, &known.origin, &found.table).await?;
            found.has_lapsed_publication = updates::may_have_lapsed(origin, &known.origin, &found.table).await?;
        }
    }
    origin.execute("COMMIT").await?;
    Ok(CatalogLook { tables, visibility })
}

/// Describes the table as if it still had its name. Of one that has been dropped, the catalog says nothing any more.
/// Its last changes may then come after a rewrite, so they are not taken.
async fn find_renamed(
    run: &SourceRun,
    origin: &mut OriginConnection,
    known: &OriginTable,
) -> Result<Option<FoundTable>> {
    let sql = format!(
        "SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = {}",
        known.oid
    );
    let Some(name) = origin.query(&sql).await?.pop() else { return Ok(None) };
    let mut found = describe(origin, &[name], &run.source.publication).await?.remove(0);
    found.table.schema.clone_from(&known.schema);
    found.table.name.clone_from(&known.name);
    Ok(Some(found))
}

/// The stream can have a commit before other sessions see it, above all while that waits for a synchronous standby. A later commit
/// that does not wait is then seen first.
async fn begin_after(origin: &mut OriginConnection, transactions: &[u32]) -> Result<Visibility> {
    let began = Instant::now();
    loop {
        let sql = "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SELECT pg_current_snapshot()";
        let [snapshot] = origin.query_one(sql).await?;
        let visibility = Visibility::parse(&snapshot)?;
        let Some(unseen) = transactions.iter().find(|it| !visibility.sees(**it)) else { return Ok(visibility) };
        origin.execute("ROLLBACK").await?;
        if began.elapsed() > LONGEST_SILENCE / 2 {
            return Err(Error::retry(format!(
                "PostgreSQL's transaction {unseen} is slow to end; is a synchronous standby away?"
            )));
        }
        sleep(began.elapsed().min(Duration::from_secs(1))).await;
    }
}

/// Recovery from a crash loses what tells a new partition from an attached table. Then only an empty one is known to be blank.
async fn doubt_partitions(origin: &mut OriginConnection, known: &OriginTable, found: &mut FoundTable) -> Result<()> {
    if known.recovery.is_empty() || known.recovery == found.table.recovery {
        return Ok(());
    }
    let is_new = |oid: &&u32| known.partitions.binary_search_by_key(*oid, |it| it.oid).is_err();
    let oids = Vec::from_iter(found.blank_partitions.iter().filter(is_new).map(u32::to_string)).join(",");
    let sql = format!("SELECT oid FROM unnest('{{{oids}}}'::oid[]) AS oid WHERE pg_relation_size(oid) = 0");
    found.blank_partitions = origin.query(&sql).await?.iter().map(|[oid]| number(oid)).collect::<Result<_>>()?;
    Ok(())
}

/// What a source for all tables has to say of those that it does not follow.
pub(crate) async fn remark(run: &SourceRun, origin: &mut OriginConnection) -> Result<Option<String>> {
    let all = if run.source.options.is_all_tables { inspect::user_tables(origin).await? } else { Vec::new() };
    let names = BTreeSet::from_iter(run.names());
    Ok(all.iter().find(|name| !names.contains(*name)).map(|[schema, name]| {
        format!(
            "tables made since CREATE SOURCE, such as {schema}.{name}, are not followed until ALTER SOURCE … ADD TABLE"
        )
    }))
}
