//! `COPY … FROM STDIN`: the hot path.
//!
//! A [`decoder`] takes whole rows from the messages, and puts their fields in a [`row`].
//! [`objects`] is `COPY` from and to object storage, which uses the same decoders.
//!
//! What a client sends is read by PostgreSQL's rules, unless the option `FILE` says that it is a [`file`], as `silt load` does.
//! It is then read just as an object is: by [`silt_files`], and with the same [`checks`].

mod binary;
mod checks;
mod csv_file;
mod decoder;
mod delimited;
mod file;
mod json;
mod objects;
mod options;
mod row;
mod statement;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use silt_core::Result;
use silt_host::Reservation;
use silt_query::QuerySettings;
use silt_txn::Transaction;
use silt_txn::defaults::refill;
use silt_txn::table_write::TableWrite;
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;
use silt_txn::{buffer, generated_keys};

use self::decoder::CopyDecoder;
pub use self::objects::Export;
pub(crate) use self::objects::{load, serve_loads};
pub use self::options::{CopyFormat, CopyHeader, CopyOptions};
pub(super) use self::statement::CopyStatement;

/// A `COPY` in progress. It joins its transaction only when it is done.
pub struct CopyIn {
    loader: CopyDecoder,
    write: TableWrite,
    bindings: Bindings,
    is_file: bool,
    /// Pays for a row that is longer than a batch, while it arrives.
    long_row: Reservation,
}

impl CopyIn {
    pub fn is_binary(&self) -> bool {
        self.loader.is_binary()
    }

    /// How many fields a row has.
    pub fn columns(&self) -> usize {
        self.loader.row.columns.len()
    }

    pub(super) async fn begin(
        transaction: &mut Transaction,
        statement: &Arc<CopyStatement>,
        settings: &Arc<QuerySettings>,
    ) -> Result<Self> {
        let workspace = transaction.workspace();
        let bindings = workspace.begin_pipelined_statement(&[], settings);
        let catalog = workspace.fresh_catalog().await?;
        let table = syntax::table(&catalog, &bindings.existing(&catalog, &statement.table)?)?;
        let loader = CopyDecoder::new(statement, &table, bindings.zone(), &workspace.resources().settings)?;
        workspace.authorize(&loader.row.writer.table, loader.row.privileges()).await?;
        let long_row = workspace.resources().budgets.working_memory();
        let is_file = statement.options.file.path.is_some();
        Ok(Self { write: TableWrite::new(&loader.row.writer.table, None), loader, bindings, is_file, long_row })
    }

    /// Takes more of the data, which may end anywhere, even within a field.
    pub async fn write(&mut self, transaction: &mut Transaction, data: Bytes) -> Result<()> {
        let workspace = transaction.workspace();
        // A huge message is taken a little at a time, so that it is not held twice.
        let batch_bytes = workspace.resources().settings.batch_bytes.max(1);
        for data in data.chunks(batch_bytes) {
            self.loader.push(data)?;
            self.load(workspace, false).await?;
            let bytes = self.loader.unfinished_bytes(batch_bytes).saturating_sub(batch_bytes) as u64;
            match bytes.checked_sub(self.long_row.bytes()) {
                Some(0) => {}
                Some(more) => buffer::reserve(&self.long_row, more)?,
                None => self.long_row.shrink(self.long_row.bytes() - bytes),
            }
        }
        Ok(())
    }

    /// Adds the rows to the transaction's write set, and counts them.
    pub async fn finish(mut self, transaction: &mut Transaction) -> Result<u64> {
        let workspace = transaction.workspace();
        self.load(workspace, true).await?;
        // A file's header may have named the column that deletes.
        let row = &mut self.loader.row;
        if self.is_file {
            workspace.authorize(&row.writer.table, row.privileges()).await?;
        }
        let writer = &mut row.writer;
        workspace.keep(&mut self.write, writer.take_batch()).await?;
        generated_keys::require_new(workspace, writer, &mut self.write).await?;
        metrics::counter!("silt_txn_copied_rows_total").increment(writer.rows_ended - row.blank_rows);
        silt_txn::checks::push(workspace, self.write).await
    }

    async fn load(&mut self, workspace: &mut Workspace, is_last: bool) -> Result<()> {
        while !self.loader.load(is_last)? {
            refill(workspace, &mut self.loader.row.writer, &mut self.write, &self.bindings).await?;
        }
        Ok(())
    }
}
