//! A checksum of a table's rows, in any order and as the mirror stores them, so that no spelling of a value matters.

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

use crate::changes::{MirrorRows, SentChange};
use crate::run::SourceRun;
use crate::shards;

#[derive(Default, PartialEq)]
pub(crate) struct RowSum(u64);

impl RowSum {
    pub fn add(&mut self, batch: &Batch) -> Result<()> {
        for change in batch.iter() {
            let (_, change) = change?;
            if let Action::Upsert { row } = change.action {
                self.0 = self.0.wrapping_add(BuildHasherDefault::<DefaultHasher>::new().hash_one(row));
            }
        }
        Ok(())
    }

    /// Adds their new rows, and takes their old ones away, which must be whole.
    pub fn add_changes(&mut self, changes: &[SentChange], rows: &mut MirrorRows) -> Result<()> {
        let mut lost = Self::default();
        changes.iter().flat_map(|change| &change.old).try_for_each(|row| rows.add(row, false))?;
        lost.add(&rows.take_batch())?;
        self.0 = self.0.wrapping_sub(lost.0);
        changes.iter().flat_map(|change| &change.new).try_for_each(|row| rows.add(row, false))?;
        self.add(&rows.take_batch())
    }

    /// Adds what [`scan_mirror`] gives.
    pub async fn add_scan(&mut self, mut scan: RowStream, rows: &mut MirrorRows) -> Result<()> {
        while let Some(batch) = scan.try_next().await? {
            let outputs = assign::outputs(&batch, &TimeZone::utc())?;
            for row in 0..batch.num_rows() {
                rows.upsert_output(&outputs, row)?;
                if rows.is_full() {
                    self.add(&rows.take_batch())?;
                    tokio::task::yield_now().await;
                }
            }
        }
        self.add(&rows.take_batch())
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
