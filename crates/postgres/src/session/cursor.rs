//! A result on its way to the client. Only the batch that is being sent is held here.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_query::{ResultColumn, RowStream, SettingChange};
use silt_sql::types::output::Printer;
use silt_sql::{PgType, TimeZone};
use silt_statements::Returned;
use tokio::runtime::Handle;

use super::prepared::{Described, ResultShape};
use super::row_format::RowFormat;
use super::sending::{PieceSender, UnsentRows};
use crate::wire::{CHANGED_RESULT, Client, Formats, SessionBudgets};

/// This is PostgreSQL's limit on the columns of a result.
const MAX_COLUMNS: usize = 1_664;

/// What a client expects of a statement's result. A statement that commits must meet it before it does so.
#[derive(Clone, Copy)]
pub(super) struct ExpectedResult<'a> {
    /// What the client was told of the statement, perhaps before an `ALTER TABLE`. It decodes rows by these types.
    pub described: Option<&'a Described>,
    /// The last description that the client got, unless it is about to get another.
    pub shown: Option<ResultShape>,
    pub formats: &'a Formats,
}

impl ExpectedResult<'_> {
    pub fn check_types(&self, columns: Option<&[ResultColumn]>) -> Result<()> {
        let oids = |columns: &[ResultColumn]| columns.iter().map(|column| column.oid()).collect::<Vec<_>>();
        if self.described.is_some_and(|described| described.columns.as_deref().map(oids) != columns.map(oids))
            || self.shown.zip(columns).is_some_and(|(shown, columns)| shown != ResultShape::of(columns))
        {
            return Err(Error::unsupported(CHANGED_RESULT));
        }
        Ok(())
    }

    /// Fails if anything but the connection would keep a write's rows from being sent.
    pub fn check_returned(&self, returned: Option<&Returned>, zone: &TimeZone, budgets: &SessionBudgets) -> Result<()> {
        self.check_types(returned.map(|returned| &returned.columns[..]))?;
        let Some(returned) = returned else { return Ok(()) };
        self.formats.check(returned.columns.len())?;
        returned.batches().try_for_each(|batch| {
            let printers = printers_of(&returned.columns, batch, zone)?;
            (0..batch.num_rows()).try_for_each(|row| budgets.check_row(size_of_row(&printers, row)))
        })
    }
}

fn printers_of(columns: &[ResultColumn], batch: &RecordBatch, zone: &TimeZone) -> Result<Vec<Printer>> {
    let printer = |(column, values): (&ResultColumn, _)| {
        if column.is_record { Printer::of_records(values, zone) } else { Printer::new(column.ty, values, zone) }
    };
    columns.iter().zip(batch.columns()).map(printer).collect()
}

fn size_of_row(printers: &[Printer], row: usize) -> usize {
    printers.iter().map(|printer| printer.size_bytes(row)).sum()
}

pub(super) struct ResultCursor {
    pub columns: Vec<ResultColumn>,
    /// What its calls of `set_config` have asked for, until the session has made those changes.
    pub changes: Vec<SettingChange>,
    batches: BoxStream<'static, Result<RecordBatch>>,
    zone: TimeZone,
    unsent: UnsentRows,
    /// Whether stopping halfway loses nothing, unlike the rows that a write has returned.
    is_query: bool,
}

impl ResultCursor {
    pub fn new(rows: RowStream, zone: &TimeZone) -> Result<Self> {
        check_width(rows.columns())?;
        Ok(Self {
            columns: rows.columns().to_vec(),
            batches: rows.boxed(),
            zone: zone.clone(),
            changes: vec![],
            unsent: UnsentRows::default(),
            is_query: true,
        })
    }

    pub fn of_returned(mut returned: Returned, zone: &TimeZone) -> Self {
        let columns = returned.columns.clone();
        // The stream owns all of `returned`, so the memory reservation lasts until the last row has been sent.
        let batches = stream::iter(std::iter::from_fn(move || returned.next_batch().map(Ok))).boxed();
        Self { columns, batches, zone: zone.clone(), changes: vec![], unsent: UnsentRows::default(), is_query: false }
    }

    /// Columns of text, each with its name.
    pub fn of_text(columns: Vec<(&str, Vec<&str>)>) -> Self {
        let arrays = columns
            .iter()
            .map(|(name, values)| (name, Arc::new(StringViewArray::from_iter_values(values)) as ArrayRef));
        let batch = RecordBatch::try_from_iter(arrays).map_err(Error::internal);
        let columns = columns.iter().map(|&(name, _)| ResultColumn::new(name, PgType::TEXT)).collect();
        Self {
            columns,
            batches: stream::iter([batch]).boxed(),
            zone: TimeZone::utc(),
            changes: vec![],
            unsent: UnsentRows::default(),
            is_query: false,
        }
    }

    /// Changes the zone of the rows, before any has been sent.
    pub fn print_in(&mut self, zone: TimeZone) {
        self.zone = zone;
    }

    /// Computes rows without sending them, until it holds about `max_bytes`. Says whether the result has ended.
    pub async fn read_ahead(&mut self, max_bytes: usize) -> Result<bool> {
        let (mut held, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes
            && let Some(batch) = self.batches.try_next().await?
        {
            bytes += batch.get_array_memory_size();
            held.push(Ok(batch));
        }
        let rest = std::mem::replace(&mut self.batches, stream::empty().boxed());
        self.batches = stream::iter(held).chain(rest).boxed();
        Ok(bytes < max_bytes)
    }

    /// Computes all the rows, and gives them up.
    pub async fn take_batches(&mut self, max_bytes: usize) -> Result<Vec<RecordBatch>> {
        if !self.read_ahead(max_bytes).await? {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the result is too large for a query of this kind"));
        }
        self.batches.by_ref().try_collect().await
    }

    pub fn with_batches(self, batches: Vec<RecordBatch>) -> Self {
        Self { batches: stream::iter(batches).map(Ok).boxed(), ..self }
    }

    /// Sends up to `max_rows` rows, or all if that is zero, and says how many there were.
    pub async fn send(
        &mut self,
        client: &mut Client,
        threads: &Handle,
        formats: &Formats,
        max_rows: u64,
    ) -> Result<u64> {
        formats.check(self.columns.len())?;
        let is_binary = (0..self.columns.len()).map(|column| formats.is_binary(column)).collect();
        self.send_as(client, threads, RowFormat::DataRows(is_binary), max_rows).await
    }

    pub async fn send_as(
        &mut self,
        client: &mut Client,
        threads: &Handle,
        format: RowFormat,
        max_rows: u64,
    ) -> Result<u64> {
        let max_rows = if max_rows == 0 { u64::MAX } else { max_rows };
        let mut sender = PieceSender::new(client, format, threads, self.is_query);
        while sender.rows_taken < max_rows {
            if !self.unsent.is_empty() {
                sender.take(&mut self.unsent, (max_rows - sender.rows_taken) as usize).await?;
                continue;
            }
            // The rows that are ready must not wait for those that the query has yet to find.
            let next = match sender.is_ahead() {
                true => self.batches.try_next().now_or_never(),
                false => Some(sender.client.watch(self.batches.try_next()).await),
            };
            match next.transpose()? {
                Some(Some(batch)) => {
                    self.unsent = UnsentRows::new(printers_of(&self.columns, &batch, &self.zone)?, batch.num_rows());
                }
                Some(None) => break,
                None => sender.send_oldest().await?,
            }
        }
        sender.catch_up().await?;
        Ok(sender.rows_taken)
    }
}

pub(super) fn check_width(columns: &[ResultColumn]) -> Result<()> {
    match columns.len() {
        ..=MAX_COLUMNS => Ok(()),
        _ => Err(Error::invalid(SqlState::LIMIT_EXCEEDED, format!("a result can have at most {MAX_COLUMNS} columns"))),
    }
}
