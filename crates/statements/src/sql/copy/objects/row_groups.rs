//! Turns the row groups of one section of a Parquet object into changes. Its values are converted by SQL's assignment casts.

use std::ops::Range;

use datafusion::arrow::array::Array;
use silt_core::{ColumnType, Result};
use silt_files::InputFile;
use silt_files::parquet::{CheckedGroups, ParquetFooter, ParquetReader, TypedValues};
use silt_fold::load::TableLoader;
use silt_part::Vector;

use crate::sql::copy::file::FileLoad;
use crate::sql::copy::row::CopyRow;

pub(super) async fn read_footer(loader: &TableLoader, file: &InputFile) -> Result<ParquetFooter> {
    let footer = ParquetFooter::fetch(file, loader.settings.memory_bytes).await?;
    loader
        .context
        .host
        .cores
        .background(move || ParquetFooter::parse(&footer))
        .await
        .map_err(|error| file.locate(error))
}

/// It does no I/O.
pub(super) struct ParquetDecoder {
    reader: ParquetReader,
    pub row: CopyRow,
    /// The batch that is being written, and those of its rows that are still to come.
    columns: Vec<(ColumnType, Vector)>,
    rows: Range<usize>,
}

impl ParquetDecoder {
    pub fn new(checked: CheckedGroups, load: &FileLoad) -> Result<Self> {
        let row = load.row(&checked.columns.names)?;
        Ok(Self {
            reader: ParquetReader::new(checked, &load.target, &load.zone)?,
            row,
            columns: Vec::new(),
            rows: 0..0,
        })
    }

    /// Decodes the remaining rows. Returns false if it had to stop because the writer needs a refill.
    pub fn load(&mut self) -> Result<bool> {
        while !self.row.writer.needs_refill() {
            if let Some(row) = self.rows.next() {
                for (field, (ty, values)) in self.columns.iter().enumerate() {
                    self.row.set_value(field, *ty, values.get(row))?;
                }
                self.row.end(self.columns.len())?;
                continue;
            }
            self.columns.clear();
            match self.reader.next(as_vectors)? {
                Some(batch) => (self.rows, self.columns) = batch,
                None => return self.row.end_file().map(|()| true),
            }
        }
        Ok(false)
    }
}

type VectorBatch = (Range<usize>, Vec<(ColumnType, Vector)>);

fn as_vectors(batch: Vec<TypedValues>) -> Result<VectorBatch> {
    let columns = batch.iter().map(|column| Ok((column.ty, Vector::from_arrow(&column.values)?)));
    Ok((0..batch[0].values.len(), columns.collect::<Result<_>>()?))
}
