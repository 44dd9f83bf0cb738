//! `COPY … FROM STDIN`: the hot path.
//!
//! A [`decoder`] takes whole rows from the messages, and puts their fields in a [`row`].
//! Most statements need neither, and are loaded [directly](direct).
//! [`objects`] is `COPY` from and to object storage, which uses the same decoders.
//!
//! What a client sends is read by PostgreSQL's rules, unless the option `FILE` says that it is a [`file`], as `silt load` does.
//! It is then read just as an object is: by [`silt_files`], and with the same [`checks`].

mod binary;
mod checks;
mod csv_file;
mod decoder;
mod delimited;
mod direct;
mod file;
mod json;
mod objects;
mod options;
mod plain_line;
mod row;
mod statement;
#[cfg(test)]
mod tests;

use std::sync::{Arc, LazyLock};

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

pub use self::decoder::CopyDecoder;
use self::direct::{DirectLoader, DirectStop};
pub use self::objects::Export;
pub(crate) use self::objects::{load, serve_loads};
pub use self::options::{CopyFormat, CopyHeader, CopyOptions};
pub use self::statement::CopyStatement;

/// A `COPY` in progress. It joins its transaction only when it is done.
pub struct CopyIn {
    statement: Arc<CopyStatement>,
    loader: CopyLoader,
    write: TableWrite,
    bindings: Bindings,
}

enum CopyLoader {
    Direct(DirectLoader),
    Decoding(Box<Decoding>),
}

struct Decoding {
    decoder: CopyDecoder,
    /// Pays for a row that is longer than a batch, while it arrives.
    long_row: Reservation,
}

impl CopyLoader {
    fn decoding(decoder: CopyDecoder, workspace: &Workspace) -> Self {
        Self::Decoding(Box::new(Decoding { decoder, long_row: workspace.resources().budgets.working_memory() }))
    }
}

impl CopyIn {
    pub fn is_binary(&self) -> bool {
        matches!(&self.loader, CopyLoader::Decoding(decoding) if decoding.decoder.is_binary())
    }

    /// How many fields a row has.
    pub fn columns(&self) -> usize {
        match &self.loader {
            CopyLoader::Direct(direct) => direct.plan.fields,
            CopyLoader::Decoding(decoding) => decoding.decoder.row.columns.len(),
        }
    }

    pub(super) async fn begin(
        transaction: &mut Transaction,
        statement: Arc<CopyStatement>,
        settings: &Arc<QuerySettings>,
    ) -> Result<Self> {
        let workspace = transaction.workspace();
        let bindings = workspace.begin_pipelined_statement(&[], settings);
        let catalog = workspace.fresh_catalog().await?;
        let table = syntax::table(&catalog, &bindings.existing(&catalog, &statement.table)?)?;
        let direct = |plan| CopyLoader::Direct(DirectLoader::new(plan));
        let loader = match statement.direct_plan(&table.schema) {
            Some(plan) => direct(plan),
            None => {
                let decoder = CopyDecoder::new(&statement, &table, bindings.zone(), &workspace.resources().settings)?;
                statement.plan_for(&decoder.row).map_or_else(|| CopyLoader::decoding(decoder, workspace), direct)
            }
        };
        let privileges = match &loader {
            CopyLoader::Direct(direct) => direct.plan.privileges,
            CopyLoader::Decoding(decoding) => decoding.decoder.row.privileges(),
        };
        workspace.authorize(&table, privileges).await?;
        Ok(Self { statement, loader, write: TableWrite::new(&table, None), bindings })
    }

    /// Takes more of the data, which may end anywhere, even within a field.
    pub async fn write(&mut self, transaction: &mut Transaction, data: Bytes) -> Result<()> {
        let (workspace, mut data) = (transaction.workspace(), &data[..]);
        loop {
            let direct = match &mut self.loader {
                CopyLoader::Direct(direct) => direct,
                CopyLoader::Decoding(decoding) => {
                    return Box::pin(decoding.write(workspace, &mut self.write, &self.bindings, data)).await;
                }
            };
            match direct.load(&mut data, self.bindings.zone(), &workspace.resources().settings) {
                DirectStop::NeedsData => return Ok(()),
                DirectStop::IsFull => {
                    let batch = direct.take_batch(&self.write.table);
                    Box::pin(workspace.keep(&mut self.write, batch)).await?;
                    tokio::task::yield_now().await;
                }
                DirectStop::NotPlain => Box::pin(self.hand_over(workspace)).await?,
            }
        }
    }

    /// Leaves the rest of the data to the decoder.
    async fn hand_over(&mut self, workspace: &mut Workspace) -> Result<()> {
        let CopyLoader::Direct(direct) = &mut self.loader else { return Ok(()) };
        let batch = direct.take_batch(&self.write.table);
        workspace.keep(&mut self.write, batch).await?;
        let settings = &workspace.resources().settings;
        let mut decoder = CopyDecoder::new(&self.statement, &self.write.table, self.bindings.zone(), settings)?;
        decoder.follow(direct)?;
        self.loader = CopyLoader::decoding(decoder, workspace);
        Ok(())
    }

    /// Adds the rows to the transaction's write set, and counts them.
    pub async fn finish(mut self, transaction: &mut Transaction) -> Result<u64> {
        static COPIED: LazyLock<metrics::Counter> = LazyLock::new(|| metrics::counter!("silt_txn_copied_rows_total"));
        let workspace = transaction.workspace();
        if matches!(&self.loader, CopyLoader::Direct(direct) if !direct.unloaded.is_empty()) {
            Box::pin(self.hand_over(workspace)).await?;
        }
        let (batch, rows, generated_keys) = match &mut self.loader {
            CopyLoader::Direct(direct) => (direct.take_batch(&self.write.table), direct.rows, None),
            CopyLoader::Decoding(decoding) => {
                Box::pin(decoding.load(workspace, &mut self.write, &self.bindings, true)).await?;
                let row = &mut decoding.decoder.row;
                // A file's header may have named the column that deletes.
                if self.statement.options.file.path.is_some() {
                    Box::pin(workspace.authorize(&row.writer.table, row.privileges())).await?;
                }
                (row.writer.take_batch(), row.writer.rows_ended - row.blank_rows, row.writer.take_generated_keys())
            }
        };
        workspace.keep(&mut self.write, batch).await?;
        generated_keys::require_new(workspace, generated_keys, &mut self.write).await?;
        COPIED.increment(rows);
        silt_txn::checks::push(workspace, self.write).await
    }
}

impl Decoding {
    async fn write(
        &mut self,
        workspace: &mut Workspace,
        write: &mut TableWrite,
        bindings: &Bindings,
        data: &[u8],
    ) -> Result<()> {
        // A huge message is taken a little at a time, so that it is not held twice.
        let batch_bytes = workspace.resources().settings.batch_bytes.max(1);
        for data in data.chunks(batch_bytes) {
            self.decoder.push(data)?;
            self.load(workspace, write, bindings, false).await?;
            let bytes = self.decoder.unfinished_bytes(batch_bytes).saturating_sub(batch_bytes) as u64;
            match bytes.checked_sub(self.long_row.bytes()) {
                Some(0) => {}
                Some(more) => buffer::reserve(&self.long_row, more)?,
                None => self.long_row.shrink(self.long_row.bytes() - bytes),
            }
        }
        Ok(())
    }

    async fn load(
        &mut self,
        workspace: &mut Workspace,
        write: &mut TableWrite,
        bindings: &Bindings,
        is_last: bool,
    ) -> Result<()> {
        while !self.decoder.load(is_last)? {
            refill(workspace, &mut self.decoder.row.writer, write, bindings).await?;
        }
        Ok(())
    }
}
