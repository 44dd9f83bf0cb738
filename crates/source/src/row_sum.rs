//! A checksum of a table's rows, in any order and as the mirror stores them, so that no spelling of a value matters.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Expr};
use futures::TryStreamExt;
use silt_core::Result;
use silt_core::catalog::{OriginTable, Table};
use silt_core::change::{Action, Batch};
use silt_query::RowStream;
use silt_sql::types::TimeZone;
use silt_txn::values::{assign, syntax};
use silt_txn::workspace::Workspace;

use crate::changes::MirrorRows;
use crate::run::SourceRun;
use crate::shards;

pub(crate) type StoredKeys = HashSet<Vec<u8>>;

#[derive(Default, PartialEq)]
pub(crate) struct RowSum(u64);

impl RowSum {
    pub fn add(&mut self, batch: &Batch, left_out: &StoredKeys) -> Result<()> {
        for change in batch.iter() {
            let (_, change) = change?;
            if let Action::Upsert { row } = change.action
                && !left_out.contains(change.key)
            {
                self.0 = self.0.wrapping_add(BuildHasherDefault::<DefaultHasher>::new().hash_one(row));
            }
        }
        Ok(())
    }

    /// Adds what [`scan_mirror`] gives.
    pub async fn add_scan(&mut self, mut scan: RowStream, rows: &mut MirrorRows, left_out: &StoredKeys) -> Result<()> {
        while let Some(batch) = scan.try_next().await? {
            let outputs = assign::outputs(&batch, &TimeZone::utc())?;
            for row in 0..batch.num_rows() {
                rows.upsert_output(&outputs, row)?;
                if rows.is_full() {
                    self.add(&rows.take_batch(), left_out)?;
                    tokio::task::yield_now().await;
                }
            }
        }
        self.add(&rows.take_batch(), left_out)
    }
}

/// The source's own rows, with the origin's columns, in a snapshot that is taken before this returns.
pub(crate) async fn scan_mirror(
    run: &SourceRun,
    workspace: &mut Workspace,
    mirror: &Arc<Table>,
    origin: &OriginTable,
) -> Result<RowStream> {
    let columns = syntax::columns(mirror, origin.columns.iter().map(|column| &column.name))?;
    let fields = columns.into_iter().map(|at| syntax::field("shared", &mirror.schema.columns[at])).collect();
    let is_own = match run.source.shard_value(mirror.id) {
        Some(shard) => shards::is_of_shard(mirror, &shard),
        None => Expr::value(ast::Value::Boolean(true)),
    };
    shards::search(workspace, mirror, fields, is_own).await
}
