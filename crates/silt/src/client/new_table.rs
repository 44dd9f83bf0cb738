//! The table of `silt load --create`: made unless it exists, and dropped again if its load fails.

use anyhow::{Result, ensure};
use silt_host::Random;
use tokio_postgres::Client;

use super::connection::{explain, first_column};
use super::{quoted, quoted_names};

/// Runs `creation`, a `CREATE TABLE IF NOT EXISTS`, and returns whether the table is new. One that exists must have the `key`, if any is given.
pub async fn create(client: &Client, table: &str, key: &[String], creation: &str) -> Result<bool> {
    let name = quoted(table, '\'');
    let is_new = first_column(client, &format!("SELECT to_regclass({name})")).await?.is_empty();
    client.batch_execute(creation).await.map_err(explain)?;
    if !is_new && !key.is_empty() {
        let sql = format!(
            "SELECT attname FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_index ON indrelid = attrelid AND indisprimary \
             WHERE attrelid = {name}::regclass AND attnum = ANY(indkey)"
        );
        let found = first_column(client, &sql).await?;
        ensure!(
            found.len() == key.len()
                && key.iter().all(|it| found.contains(it) || found.contains(&it.to_ascii_lowercase())),
            "{table} exists already, and its key is not {}; leave out --key, or load another table",
            quoted_names(key)
        );
    }
    Ok(is_new)
}

/// It has rows if someone else has written it, or if a commit that was in doubt took effect.
pub async fn drop_if_empty(client: &Client, table: &str) -> Result<()> {
    let rows = first_column(client, &format!("BEGIN; LOCK TABLE {table}; SELECT 1 FROM {table} LIMIT 1")).await?;
    if !rows.is_empty() {
        return client.batch_execute("ROLLBACK").await.map_err(explain);
    }
    let sql = format!(
        "SELECT nspname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE c.oid = {}::regclass",
        quoted(table, '\'')
    );
    let schema = quoted(&first_column(client, &sql).await?.concat(), '"');
    // Under its own name, it would displace the table that `UNDROP` can bring back.
    let aside = format!("failed_load_{:016x}", Random::from_os().next_u64());
    let ending = format!("ALTER TABLE {table} RENAME TO {aside}; DROP TABLE {schema}.{aside}; COMMIT");
    client.batch_execute(&ending).await.map_err(explain)
}
