//! The task that decodes some sections of a load's input into changes, and passes them on through the shuffle.
//!
//! It runs on any query node, in a transaction of its own that never commits. That is what computes the defaults and the
//! hidden keys of its rows, just as for `COPY … FROM STDIN`.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use silt_core::access::RoleId;
use silt_core::catalog::Table;
use silt_core::{Error, Result};
use silt_files::InputFile;
use silt_files::parquet::{CheckedGroups, DECODING_MEMORY_BYTES, RowGroups};
use silt_files::text::Gunzip;
use silt_fold::load::{LoadTask, ShuffleObject, ShuffleTarget, ShuffleWriter, TableLoader};
use silt_host::rpc::{Lane, Request};
use silt_query::QuerySettings;
use silt_store::ExternalStore;
use silt_txn::TxnSettings;
use silt_txn::checks;
use silt_txn::defaults::refill;
use silt_txn::resources::Resources;
use silt_txn::table_write::TableWrite;
use silt_txn::values::literal::Bindings;
use silt_txn::values::rows::RowWriter;
use silt_txn::workspace::Workspace;
use tokio::sync::OwnedSemaphorePermit;

use super::access;
use super::lines::{TEXT_MEMORY_BYTES, read_text};
use super::row_groups::{ParquetDecoder, read_footer};
use super::sections::Section;
use crate::sql::copy::decoder::{CopyDecoder, FilePiece};
use crate::sql::copy::file::FileLoad;
use crate::sql::copy::options::CopyFormat;
use crate::sql::copy::statement::CopyStatement;

/// How many bytes of changes a background thread makes at a time.
const BATCH_BYTES: usize = 1 << 20;
/// How much of the end of a JSON object is searched for its last bracket.
const TAIL_BYTES: u64 = 64 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct ReadSections {
    pub statement: LoadStatement,
    pub target: ShuffleTarget,
    pub sections: Vec<Section>,
}

/// What every task must know of the statement and its session.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LoadStatement {
    pub sql: Arc<str>,
    pub table: Arc<Table>,
    pub role: RoleId,
    pub settings: Arc<QuerySettings>,
    pub now_micros: i64,
}

impl Request for ReadSections {
    const METHOD: &'static str = "load.read_sections";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<ShuffleObject>;
}

impl LoadTask for ReadSections {
    fn memory_bytes(&self) -> u64 {
        let input_bytes = |section: &Section| match section.row_groups.is_empty() {
            true => TEXT_MEMORY_BYTES,
            false => section.size_bytes() + DECODING_MEMORY_BYTES,
        };
        self.target.memory_bytes() + self.sections.iter().map(input_bytes).max().unwrap_or(0)
    }

    fn input_bytes(&self) -> u64 {
        // A request takes about as long as a quarter of a megabyte is given.
        self.sections.iter().map(|section| section.size_bytes().max(256 << 10)).sum()
    }
}

struct SectionReader<'a> {
    loader: &'a TableLoader,
    store: ExternalStore,
    load: FileLoad,
    table: Arc<Table>,
    workspace: Workspace,
    bindings: Bindings,
    shuffle: ShuffleWriter,
    memory: Option<OwnedSemaphorePermit>,
    /// What the task reserves apart from decoding, and what it has reserved for that.
    other_bytes: u64,
    decoding_bytes: u64,
}

pub(super) async fn read_sections(resources: Arc<Resources>, task: ReadSections) -> Result<Vec<ShuffleObject>> {
    let statement = Arc::new(CopyStatement::parse(&task.statement.sql)?);
    let location = statement.location.as_ref().ok_or_else(|| Error::internal("a load has no location"))?;
    let (loader, store) = access::open(&resources, location)?;
    let memory = Some(loader.reserve(task.memory_bytes()).await?);
    let decoding_bytes = DECODING_MEMORY_BYTES;
    let other_bytes = task.memory_bytes().saturating_sub(decoding_bytes);
    let LoadStatement { table, role, settings, now_micros, .. } = task.statement;
    let mut workspace = Workspace::new(resources.clone(), role);
    let mut bindings = workspace.begin_statement(&[], &settings);
    bindings.now_micros = now_micros;
    let settings = TxnSettings { batch_bytes: BATCH_BYTES, ..resources.settings.clone() };
    let shuffle = ShuffleWriter::new(loader, task.target.clone(), &table.schema);
    let load = FileLoad::new(&statement, &table, bindings.zone(), &settings);
    let mut reader =
        SectionReader { loader, store, load, table, workspace, bindings, shuffle, memory, other_bytes, decoding_bytes };
    for section in &task.sections {
        match statement.options.format {
            CopyFormat::Parquet => reader.read_row_groups(section).await?,
            _ => reader.read_lines(section).await?,
        }
    }
    reader.shuffle.finish().await
}

/// Either kind of decoder.
trait RowDecoder: Send + 'static {
    fn writer(&mut self) -> &mut RowWriter;
}

impl RowDecoder for CopyDecoder {
    fn writer(&mut self) -> &mut RowWriter {
        &mut self.row.writer
    }
}

impl RowDecoder for ParquetDecoder {
    fn writer(&mut self) -> &mut RowWriter {
        &mut self.row.writer
    }
}

impl SectionReader<'_> {
    async fn fetch_row_groups(&mut self, section: &Section) -> Result<CheckedGroups> {
        let file = InputFile::Object(self.store.clone(), section.object.clone());
        let (footer, bytes) = futures::try_join!(read_footer(self.loader, &file), file.read(section.bytes.clone()))?;
        let run = RowGroups {
            numbers: section.row_groups.clone(),
            bytes: section.bytes.clone(),
            rows_before: section.rows_before,
        };
        let (columns, max_bytes) =
            (footer.columns(&file.name(), &self.load.target)?, self.loader.settings.memory_bytes);
        let check = move || CheckedGroups::new(footer, run, bytes, columns, max_bytes);
        self.loader.context.host.cores.background(check).await.map_err(|error| file.locate(error))
    }

    async fn read_row_groups(&mut self, section: &Section) -> Result<()> {
        let mut checked = self.fetch_row_groups(section).await?;
        if checked.decoding_bytes() > self.decoding_bytes {
            // The next section is likely to need about as much.
            self.decoding_bytes = checked.decoding_bytes() / 8 * 9;
            // Tasks that waited for more while they held some could wait for each other.
            drop(checked);
            self.memory = None;
            self.memory = Some(self.loader.reserve(self.other_bytes + self.decoding_bytes).await?);
            checked = self.fetch_row_groups(section).await?;
        }
        let load = self.load.clone();
        let decoder = self.loader.context.host.cores.background(move || ParquetDecoder::new(checked, &load));
        let mut decoder = decoder.await.map_err(|error| error.context(self.store.url_of(&section.object.key)))?;
        decoder.writer().rows_ended = section.rows_before;
        let mut decoder = self.decode(section, decoder, ParquetDecoder::load).await?;
        self.pass_on(section, decoder.writer()).await
    }

    async fn read_lines(&mut self, section: &Section) -> Result<()> {
        let piece = FilePiece {
            path: self.store.url_of(&section.object.key),
            is_past_start: section.bytes.start > 0,
            is_closed_later: self.is_closed_later(section).await?,
            layout: section.layout.clone(),
        };
        let mut decoder = CopyDecoder::of_file(&self.load, piece)?;
        decoder.writer().rows_ended = section.rows_before;
        let store = self.store.clone();
        let mut texts = read_text(&store, &section.object, section.bytes.clone()).boxed();
        let located = |error: Error| error.context(store.url_of(&section.object.key));
        let mut gunzip = Gunzip::for_name(&section.object.key);
        while let Some(mut bytes) = texts.try_next().await? {
            while !bytes.is_empty() {
                let unpack = move || {
                    decoder.push(&gunzip.take(&mut bytes)?)?;
                    Ok((decoder, gunzip, bytes))
                };
                (decoder, gunzip, bytes) = self.loader.context.host.cores.background(unpack).await.map_err(located)?;
                decoder = self.decode(section, decoder, |decoder| decoder.load(false)).await?;
            }
        }
        gunzip.finish().and_then(|text| decoder.push(&text)).map_err(located)?;
        let mut decoder = self.decode(section, decoder, |decoder| decoder.load(true)).await?;
        self.pass_on(section, decoder.writer()).await
    }

    /// Sends the writer's rows to the shuffle, if they meet their table's checks.
    async fn pass_on(&mut self, section: &Section, writer: &mut RowWriter) -> Result<()> {
        let batch = writer.take_batch();
        let rows_before = writer.rows_ended.saturating_sub(batch.len() as u64);
        let checked = checks::enforce_on_batch(&mut self.workspace, &self.table, &batch, rows_before).await;
        checked.map_err(|error| error.context(self.store.url_of(&section.object.key)))?;
        self.shuffle.write(batch).await
    }

    /// Whether a JSON array that is open at the end of this section is closed by a later one.
    async fn is_closed_later(&self, section: &Section) -> Result<bool> {
        let end = section.object.size_bytes;
        if self.load.statement.options.format != CopyFormat::Json || section.bytes.end == end {
            return Ok(false);
        } else if section.bytes.start > 0 {
            // Spare a request for each section: one array that holds the whole object opens in the first.
            return Ok(true);
        }
        let tail = self.store.read(&section.object, end.saturating_sub(TAIL_BYTES)..end).await?;
        Ok(tail.trim_ascii_end().ends_with(b"]"))
    }

    /// Calls `load` on a background thread until it has taken all its input, and serves the decoder's writer in between.
    async fn decode<D: RowDecoder>(
        &mut self,
        section: &Section,
        mut decoder: D,
        load: fn(&mut D) -> Result<bool>,
    ) -> Result<D> {
        loop {
            let is_done;
            (is_done, decoder) = self.loader.context.host.cores.background(move || (load(&mut decoder), decoder)).await;
            if is_done.map_err(|error| error.context(self.store.url_of(&section.object.key)))? {
                return Ok(decoder);
            }
            let writer = decoder.writer();
            if writer.is_full() {
                self.pass_on(section, writer).await?;
            }
            let mut unused = TableWrite::new(&self.table, None);
            refill(&mut self.workspace, writer, &mut unused, &self.bindings).await?;
            assert!(unused.batches.is_empty(), "a writer that is not full keeps its rows");
        }
    }
}
