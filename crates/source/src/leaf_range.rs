//! Reads some of the rows of one of PostgreSQL's tables or partitions in a snapshot, unless later DDL would spoil them.

use std::collections::BTreeMap;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use silt_core::catalog::OriginTable;
use silt_core::{Error, Result};

use crate::changes::MirrorRows;
use crate::copy_rows::RangeReader;
use crate::lease::Renewable;
use crate::postgres::connection::OriginConnection;
use crate::postgres::describe::FoundLeaf;

pub(crate) struct LeafRange {
    pub leaf: FoundLeaf,
    pub condition: String,
}

impl Renewable for OriginConnection {
    async fn renew(&mut self) -> Result<()> {
        self.execute("SELECT").await
    }
}

impl RangeReader for OriginConnection {
    type Range = LeafRange;

    async fn prepare(&mut self, table: &OriginTable, LeafRange { leaf, condition }: &LeafRange) -> Result<String> {
        lock_unchanged(self, leaf).await?;
        let columns = Vec::from_iter(table.columns.iter().map(|column| escape_identifier(&column.name))).join(", ");
        Ok(format!("SELECT {columns} FROM ONLY {} WHERE {condition}", leaf.quoted_name))
    }

    async fn ask(&mut self, sql: &str) -> Result<()> {
        self.start(sql).await
    }

    async fn read_row(&mut self, _: &OriginTable, rows: &mut MirrorRows) -> Result<bool> {
        let Some(mut row) = self.next_row().await? else { return Ok(false) };
        (0..rows.width()).try_for_each(|column| rows.set(column, row.value()?.as_deref())).map(|()| true)
    }

    async fn finish(mut self) -> Result<()> {
        commit_unless_relabelled(&mut self).await
    }
}

/// An enum's value is spelled by its present label, whatever the snapshot has.
async fn commit_unless_relabelled(origin: &mut OriginConnection) -> Result<()> {
    let labels = "SELECT oid, xmin FROM pg_enum";
    let old = BTreeMap::from_iter(origin.query(labels).await?.into_iter().map(|[oid, writer]| (oid, writer)));
    let new = origin.query(&format!("COMMIT; {labels}")).await?;
    match new.iter().all(|[oid, writer]| old.get(oid).is_none_or(|old| old == writer)) {
        true => Ok(()),
        false => Err(Error::retry("a label of an enum was renamed after the copy began")),
    }
}

/// A query finds its table and columns by their present names, and a table that was rewritten after the snapshot reads as empty in it.
async fn lock_unchanged(origin: &mut OriginConnection, leaf: &FoundLeaf) -> Result<()> {
    let FoundLeaf { quoted_name, oid, file, .. } = leaf;
    let sql = format!(
        "LOCK TABLE ONLY {quoted_name} IN ACCESS SHARE MODE;
        SELECT pg_relation_filenode({}) = {file} AND bool_and(attname::text IS NOT DISTINCT FROM
            (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names[3])
        FROM pg_attribute WHERE attrelid = {oid} AND attnum > 0 AND NOT attisdropped",
        escape_literal(quoted_name)
    );
    let [is_unchanged] = origin.query_one(&sql).await?;
    if is_unchanged == "t" { Ok(()) } else { Err(Error::retry("the table was altered after its copy began")) }
}
