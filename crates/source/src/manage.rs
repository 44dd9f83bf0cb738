//! The statements about a source that ask its server first. They only read there, so a refusal or a rollback leaves nothing behind.

use std::sync::Arc;

use silt_core::catalog::{DatabaseSource, SourceOptions, SourceServer};
use silt_core::error::SqlState;
use silt_core::{Error, RelationName, Result};
use silt_host::sealing::SealingKeys;
use silt_log::Ddl;
use silt_log::ddl::{SourceAlteration, SourceDdl};
use silt_txn::workspace::Workspace;

use crate::address::OriginAddress;
use crate::columns::schema_of;
use crate::postgres::connection::OriginConnection;
use crate::postgres::describe::{FoundTable, describe, quoted_name};
use crate::postgres::inspect;
use crate::{mysql, shards};

const CANNOT_CONNECT: SqlState = SqlState(*b"08001");

/// The schema, which may be empty, and the name of a table in the source's database.
pub type OriginName = [String; 2];

pub struct NewSource {
    pub name: String,
    pub url: String,
    pub is_mysql: bool,
    /// There are none if it is for all tables.
    pub tables: Vec<OriginName>,
    pub options: SourceOptions,
}

/// Adds the source and its tables to the transaction.
pub async fn create_source(workspace: &mut Workspace, new: NewSource) -> Result<()> {
    let NewSource { name, url, is_mysql, tables, options } = new;
    SourceDdl::check_free(&*workspace.fresh_catalog().await?, &name)?;
    let address = OriginAddress::parse(&url)?;
    if address.is_mysql() != is_mysql {
        return Err(Error::invalid(SqlState::INVALID_PARAMETER, "the source's URL is for another kind of server"));
    }
    let names = (!options.is_all_tables).then(|| tables.into_iter().map(|table| address.qualified(table)).collect());
    let inspected = if is_mysql {
        mysql::inspect(&address, names).await
    } else {
        inspect_postgres(&address, names, &options).await
    };
    let (identity, mut obstacles, found) = inspected.map_err(for_client)?;
    if found.is_empty() && obstacles.is_empty() {
        obstacles.push("the database has no tables: check its name".into());
    }
    refuse_any(obstacles, &found).map_err(|error| error.context(format!("cannot create source \"{name}\"")))?;
    let server = address.seal(&keys_of(workspace), identity)?;
    let publication = format!("silt_{:016x}", workspace.resources().host.random.next_u64());
    let create = SourceDdl::Create { name: name.clone(), server, options: options.clone(), publication };
    workspace.push_ddl(Ddl::Source(create)).await?;
    add_mirrors(workspace, &name, &options, found).await
}

pub async fn add_table(workspace: &mut Workspace, source: &DatabaseSource, table: OriginName) -> Result<()> {
    let address = OriginAddress::unseal(&source.server, &keys_of(workspace)).map_err(for_client)?;
    let names = vec![address.qualified(table)];
    let find = async {
        match address.is_mysql() {
            true => mysql::inspect(&address, Some(names)).await.map(|(_, obstacles, found)| (obstacles, found)),
            false => Ok((Vec::new(), find(&mut OriginConnection::for_sql(&address).await?, &names).await?)),
        }
    };
    let (obstacles, found) = find.await.map_err(for_client)?;
    refuse_any(obstacles, &found).map_err(|error| error.context("cannot add the table"))?;
    add_mirrors(workspace, &source.name, &source.options, found).await
}

/// Checks a new URL for a source, and returns it as the catalog is to keep it.
pub async fn reconnect(workspace: &mut Workspace, url: &str) -> Result<SourceServer> {
    let address = OriginAddress::parse(url)?;
    let identify = async {
        match address.is_mysql() {
            true => mysql::inspect(&address, Some(Vec::new())).await.map(|(identity, ..)| identity),
            false => Ok(inspect::identify(&mut OriginConnection::for_replication(&address).await?).await?.identity),
        }
    };
    let identity = identify.await.map_err(for_client)?;
    address.seal(&keys_of(workspace), identity)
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
        let is_shared =
            |id| catalog.sources.feeding(id).is_some_and(|it| it.options.shard_column == options.shard_column);
        match (&options.shard_column, catalog.table_named(&name)) {
            (Some(shard_column), Some(mirror)) if is_shared(mirror.id) => {
                drop(shards::additions(mirror, &table, shard_column)?)
            }
            (shard_column, _) => {
                let (schema, alias) = (schema_of(&table, shard_column.as_deref()), workspace.writes().next_alias());
                let create =
                    Ddl::CreateTable { name: name.clone(), schema, tablets: None, if_not_exists: false, alias };
                workspace
                    .push_ddl(create)
                    .await
                    .map_err(|error| error.context(format!("table {}", quoted_name(&table))))?;
            }
        }
        tables.push((Arc::new(table), name));
    }
    workspace
        .push_ddl(Ddl::Source(SourceDdl::Alter(source.to_owned(), SourceAlteration::AddTables(tables))))
        .await
        .map(drop)
}
