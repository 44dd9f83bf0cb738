//! `CREATE SOURCE`. It only reads from PostgreSQL, so a refusal or a rollback leaves nothing there.

use std::sync::Arc;
use std::time::Duration;

use silt_core::catalog::{SecretUrl, SourceOrigin};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, RelationName, Result, Schema};
use silt_log::Ddl;
use silt_log::ddl::SourceDdl;
use silt_sql::types::PgType;
use silt_txn::workspace::Workspace;
use tokio::time::timeout;

use crate::connection::OriginConnection;
use crate::inspect::{self, FoundTable};

const CHECK_TIMEOUT: Duration = Duration::from_secs(60);
const CANNOT_CONNECT: SqlState = SqlState(*b"08001");

pub struct NewSource {
    pub name: String,
    pub url: SecretUrl,
    /// The schema and name of each table in PostgreSQL, or `None` for all.
    pub tables: Option<Vec<(String, String)>>,
    pub allows_unlimited_wal: bool,
}

/// Adds the source and its tables to the transaction. `place` gives a table's name in Silt.
pub async fn create_source(
    workspace: &mut Workspace,
    new: NewSource,
    place: impl Fn(&str) -> Result<RelationName>,
) -> Result<()> {
    let catalog = workspace.fresh_catalog().await?;
    SourceDdl::authorize(&catalog, workspace.role())?;
    SourceDdl::check_free(&catalog, &new.name)?;
    let checked = timeout(CHECK_TIMEOUT, check(&new)).await;
    let checked = checked.unwrap_or_else(|_| Err(Error::retry("PostgreSQL did not answer in 60 s")));
    let (history, found) =
        checked.map_err(|error| if error.is_retry() { Error::invalid(CANNOT_CONNECT, error) } else { error })?;
    let mut tables = Vec::new();
    for found in &found {
        let (name, alias) = (place(&found.table.name)?, workspace.writes().next_alias());
        tables.push(name.clone());
        let create = Ddl::CreateTable { name, schema: schema_of(found), tablets: None, if_not_exists: false, alias };
        let context = |error: Error| error.context(format!("table {}", inspect::quoted_name(&found.table)));
        workspace.push_ddl(create).await.map_err(context)?;
    }
    let origin = SourceOrigin {
        url: new.url,
        history,
        publication: format!("silt_{:016x}", workspace.resources().host.random.next_u64()),
        epoch: catalog.epoch,
        is_all_tables: new.tables.is_none(),
        allows_unlimited_wal: new.allows_unlimited_wal,
        tables: found.into_iter().map(|found| found.table).collect(),
    };
    workspace
        .push_ddl(Ddl::Source(SourceDdl::Create { name: new.name, origin: Arc::new(origin), tables }))
        .await
        .map(drop)
}

/// The server's history and the tables, or one error with everything that is wrong.
async fn check(new: &NewSource) -> Result<(String, Vec<FoundTable>)> {
    let origin = &mut OriginConnection::for_replication(&new.url).await?;
    let mut obstacles = inspect::lacks(origin).await?;
    obstacles.extend(inspect::dangers(origin, new.allows_unlimited_wal).await?);
    let mut oids = if new.tables.is_none() { inspect::user_tables(origin).await? } else { Vec::new() };
    for (schema, name) in new.tables.iter().flatten() {
        match inspect::find(origin, schema, name).await? {
            Some(oid) => oids.push(oid),
            None => obstacles.push(format!("table \"{schema}\".\"{name}\" does not exist: check its schema and name")),
        }
    }
    let found = Vec::from_iter(inspect::describe(origin, &oids).await?.into_values());
    obstacles.extend(found.iter().flat_map(|found| found.obstacles.clone()));
    if found.is_empty() && new.tables.is_none() {
        obstacles.push("the database has no tables: check its name".into());
    }
    if !obstacles.is_empty() {
        let message = format!("cannot create source \"{}\":\n- {}", new.name, obstacles.join("\n- "));
        return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
    }
    Ok((inspect::history(origin).await?, found))
}

/// The columns have no defaults or constraints, which PostgreSQL has already applied.
fn schema_of(found: &FoundTable) -> Schema {
    let columns = &found.table.columns;
    let typed = columns.iter().zip(&found.base_types).map(|(column, &(oid, modifier))| {
        let ty = column_type(oid, modifier);
        (
            &*column.name,
            if ty.item() == ColumnType::Jsonb && column.key_place.is_some() { ColumnType::Text } else { ty },
        )
    });
    let mut schema = Schema::new(&Vec::from_iter(typed), 0);
    let mut key = Vec::new();
    for (column, place) in schema.columns.iter_mut().zip(columns).filter_map(|(it, of)| Some((it, of.key_place?))) {
        column.nullable = false;
        key.push((place, column.id));
    }
    key.sort();
    schema.key = key.into_iter().map(|(_, id)| id).collect();
    schema.order_by = schema.key.clone();
    schema
}

/// A type that Silt lacks is mirrored as text, in PostgreSQL's own spelling.
fn column_type(oid: u32, modifier: i32) -> ColumnType {
    let Some(ty) = PgType::from_oid(oid) else { return ColumnType::Text };
    let declared = u32::try_from(modifier.saturating_sub(4)).ok();
    let item = match (ty.stored().item(), declared) {
        (ColumnType::AnyNumeric, Some(packed)) if packed >> 16 <= 38 && packed & 0xffff <= packed >> 16 => {
            ColumnType::Numeric { precision: (packed >> 16) as u8, scale: packed as u8 }
        }
        (ColumnType::Varchar { .. }, max_chars) => ColumnType::Varchar { max_chars },
        (ColumnType::BPCHAR, Some(max_chars)) => ColumnType::Char { max_chars },
        (item, _) => item,
    };
    if ty.is_array { item.array() } else { item }
}
