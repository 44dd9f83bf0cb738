//! The statements about a source that ask its server first. They only read there, so a refusal or a rollback leaves nothing behind.

use std::sync::Arc;

use silt_core::catalog::{
    DatabaseSource, OriginTable, ShardRewrite, SourceKind, SourceOptions, SourceServer, SourceState,
};
use silt_core::error::SqlState;
use silt_core::{Error, RelationName, Result};
use silt_host::sealing::SealingKeys;
use silt_log::Ddl;
use silt_log::ddl::{SourceAlteration, SourceDdl, SourceEvent};
use silt_txn::workspace::Workspace;

use crate::address::OriginAddress;
use crate::columns::create_mirror;
use crate::postgres::connection::OriginConnection;
use crate::postgres::describe::{FoundTable, describe};
use crate::postgres::inspect;
use crate::{kafka, mysql, shards};

const CANNOT_CONNECT: SqlState = SqlState(*b"08001");

/// The schema, which may be empty, and the name of a table in the source's database.
pub type OriginName = [String; 2];

pub struct NewSource {
    pub name: String,
    pub url: String,
    pub kind: SourceKind,
    /// There are none if it is for all tables.
    pub tables: Vec<OriginName>,
    pub topics: Vec<String>,
    pub options: SourceOptions,
}

/// Adds the source and its tables to the transaction. Returns a notice.
pub async fn create_source(workspace: &mut Workspace, new: NewSource) -> Result<Option<String>> {
    let NewSource { name, url, kind, tables, topics, options } = new;
    SourceDdl::check_free(&*workspace.fresh_catalog().await?, &name)?;
    if name.starts_with(ShardRewrite::ALIAS_PREFIX) {
        return Err(Error::invalid(SqlState::INVALID_PARAMETER, "that name is reserved for the copies of shards"));
    }
    let address = OriginAddress::parse(&url, kind)?;
    if address.kind() != kind {
        return Err(Error::invalid(SqlState::INVALID_PARAMETER, "the source's URL is for another kind of server"));
    }
    let names = (!options.is_all_tables).then(|| tables.into_iter().map(|table| address.qualified(table)).collect());
    let inspected = match kind {
        SourceKind::Postgres => inspect_postgres(&address, names, &options).await,
        SourceKind::Mysql => mysql::inspect(&address, names).await,
        SourceKind::Kafka => kafka::identify(&address).await.map(|identity| (identity, Vec::new(), Vec::new())),
    };
    let (identity, mut obstacles, found) = inspected.map_err(for_client)?;
    if found.is_empty() && obstacles.is_empty() && kind != SourceKind::Kafka {
        obstacles.push("the database has no tables: check its name".into());
    }
    refuse_any(obstacles, &found).map_err(|error| error.context(format!("cannot create source \"{name}\"")))?;
    let server = address.seal(&keys_of(workspace), identity)?;
    let publication = format!("silt_{:016x}", workspace.resources().host.random.next_u64());
    let create = SourceDdl::Create { name: name.clone(), server, options: options.clone(), publication };
    workspace.push_ddl(Ddl::Source(create)).await?;
    match kind {
        SourceKind::Kafka => add_topics(workspace, &name, topics).await,
        _ => add_mirrors(workspace, &name, &options, found).await.map(|()| None),
    }
}

/// Returns a notice.
pub async fn add_topics(workspace: &mut Workspace, source: &str, topics: Vec<String>) -> Result<Option<String>> {
    let source = SourceDdl::find(&*workspace.fresh_catalog().await?, source, false)?.clone();
    let address = OriginAddress::unseal(&source.server, &keys_of(workspace)).map_err(for_client)?;
    Box::pin(kafka::add_topics(workspace, &source, &address, topics)).await.map_err(for_client)
}

/// Returns a notice.
pub async fn add_table(
    workspace: &mut Workspace,
    source: &DatabaseSource,
    table: OriginName,
) -> Result<Option<String>> {
    if source.kind() == SourceKind::Kafka {
        return add_topics(workspace, &source.name, vec![kafka::topic_of_table(source, table)]).await;
    }
    let address = OriginAddress::unseal(&source.server, &keys_of(workspace)).map_err(for_client)?;
    let names = vec![address.qualified(table)];
    let find = async {
        match address.kind() == SourceKind::Mysql {
            true => mysql::inspect(&address, Some(names)).await.map(|(_, obstacles, found)| (obstacles, found)),
            false => Ok((Vec::new(), find(&mut OriginConnection::for_sql(&address).await?, &names).await?)),
        }
    };
    let (obstacles, found) = find.await.map_err(for_client)?;
    refuse_any(obstacles, &found).map_err(|error| error.context("cannot add the table"))?;
    add_mirrors(workspace, &source.name, &source.options, found).await.map(|()| None)
}

/// Checks a new URL for a source, and returns it as the catalog is to keep it.
pub async fn reconnect(workspace: &mut Workspace, source: &DatabaseSource, url: &str) -> Result<SourceServer> {
    let address = OriginAddress::parse(url, source.kind())?;
    let identify = async {
        match address.kind() {
            SourceKind::Kafka => kafka::identify(&address).await,
            SourceKind::Mysql => Box::pin(reconnect_mysql(workspace, source, &address)).await,
            SourceKind::Postgres => {
                Ok(inspect::identify(&mut OriginConnection::for_replication(&address).await?).await?.identity)
            }
        }
    };
    let identity = identify.await.map_err(for_client)?;
    address.seal(&keys_of(workspace), identity)
}

/// Moves the tables of the old URL's database to the new one's. Returns the identity, any change of which has every table copied.
async fn reconnect_mysql(
    workspace: &mut Workspace,
    source: &DatabaseSource,
    address: &OriginAddress,
) -> Result<String> {
    const ANEW: &str = ", given anew";
    let old = OriginAddress::parse(&source.server.url, source.kind())?;
    let mut moved = Vec::new();
    for (place, table) in source.tables.iter().enumerate() {
        if table.origin.schema == old.database && address.database != old.database && !address.database.is_empty() {
            let origin = OriginTable { schema: address.database.clone(), ..OriginTable::clone(&table.origin) };
            moved.push((place, Arc::new(origin)));
        }
    }
    let names = moved.iter().map(|(_, table)| [table.schema.clone(), table.name.clone()]).collect();
    let (identity, _, found) = mysql::inspect(address, Some(names)).await?;
    refuse_any(Vec::new(), &found).map_err(|error| error.context("cannot follow that database"))?;
    // A password is sealed differently each time. With none, the source's task could not tell that its URL was given again.
    let looks_unchanged = address.seal(&keys_of(workspace), source.server.identity.clone())? == source.server;
    let is_confirmed = source.state == SourceState::Failed && looks_unchanged;
    let needs_copy = is_confirmed || !moved.is_empty();
    if !moved.is_empty() {
        workspace.push_ddl(Ddl::Source(SourceDdl::Note(source.task, SourceEvent::Described(moved)))).await?;
    }
    let known = &source.server.identity;
    // Its task can then tell whether the server has the history, as one that has taken over does.
    let has_witness = !workspace.resources().engine.log().offsets(source.task).await?.is_empty();
    Ok(match needs_copy {
        true if identity == *known => identity + ANEW,
        false if (has_witness && !looks_unchanged) || known.strip_suffix(ANEW) == Some(&identity) => known.clone(),
        _ => identity,
    })
}

fn keys_of(workspace: &Workspace) -> Arc<SealingKeys> {
    workspace.resources().source_keys.get().cloned().unwrap_or_default()
}

/// What would make a task try again is no reason for a client to.
fn for_client(error: Error) -> Error {
    if error.is_retry() { Error::invalid(CANNOT_CONNECT, error) } else { error }
}

/// The server's identity, what is wrong with it, and these tables or else all of its own.
async fn inspect_postgres(
    address: &OriginAddress,
    names: Option<Vec<OriginName>>,
    options: &SourceOptions,
) -> Result<(String, Vec<String>, Vec<FoundTable>)> {
    let origin = &mut OriginConnection::for_replication(address).await?;
    let identity = inspect::identify(origin).await?.identity;
    let mut obstacles = inspect::lacks(origin).await?;
    obstacles.extend(inspect::dangers(origin, options.allows_unlimited_wal).await?);
    let names = if let Some(names) = names { names } else { inspect::user_tables(origin).await? };
    match find(origin, &names).await {
        // A server that is too old cannot be asked.
        Err(_) if !obstacles.is_empty() => Ok((identity, obstacles, Vec::new())),
        found => Ok((identity, obstacles, found?)),
    }
}

async fn find(origin: &mut OriginConnection, names: &[OriginName]) -> Result<Vec<FoundTable>> {
    origin.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
    let found = describe(origin, names, "").await?;
    origin.execute("COMMIT").await.map(|()| found)
}

/// Fails with one list of everything that is wrong.
fn refuse_any(mut obstacles: Vec<String>, found: &[FoundTable]) -> Result<()> {
    obstacles.extend(found.iter().flat_map(|found| found.obstacles.clone()));
    if obstacles.is_empty() {
        Ok(())
    } else {
        Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("\n- {}", obstacles.join("\n- "))))
    }
}

async fn add_mirrors(
    workspace: &mut Workspace,
    source: &str,
    options: &SourceOptions,
    found: Vec<FoundTable>,
) -> Result<()> {
    let mut tables = Vec::new();
    for FoundTable { table, .. } in found {
        let (name, catalog) = (RelationName::new(&options.schema, &table.name), workspace.fresh_catalog().await?);
        match (&options.shard_column, catalog.table_named(&name)) {
            (Some(shard_column), Some(mirror)) if shards::may_join(&catalog, mirror, shard_column) => {
                drop(shards::additions(mirror, &table, shard_column)?)
            }
            _ => create_mirror(workspace, &table, options).await?,
        }
        tables.push((Arc::new(table), name));
    }
    workspace
        .push_ddl(Ddl::Source(SourceDdl::Alter(source.to_owned(), SourceAlteration::AddTables(tables))))
        .await
        .map(drop)
}
