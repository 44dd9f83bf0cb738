//! Divides a load's objects into sections: Parquet by row groups, and CSV and JSON by lines.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_files::InputFile;
use silt_files::csv::{self, CsvHeader, CsvLayout};
use silt_files::text::{Charset, is_gzip};
use silt_fold::load::TableLoader;
use silt_log::{LoadPhase, OpenLoad};
use silt_store::{BucketLocation, ExternalObject, ExternalStore};

use super::lines::{CountLines, ranges};
use super::row_groups::read_footer;
use crate::sql::copy::file::FileLoad;
use crate::sql::copy::options::CopyFormat;

/// How many objects have their footers or headers read, or their versions checked, at once.
pub(super) const OBJECTS_AT_ONCE: usize = 32;
/// A guess at the size of a row of text, from which the table's number of tablets follows.
const TEXT_ROW_BYTES: u64 = 100;
/// The longest byte order mark.
const MAX_MARK_BYTES: u64 = 3;

/// Some whole rows of one object, which can be decoded without the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Section {
    pub object: ExternalObject,
    pub bytes: Range<u64>,
    /// How many of the object's rows come before it, so that an error can name its row.
    pub rows_before: u64,
    /// The row groups that lie in those bytes, if the object is Parquet.
    pub row_groups: Range<u32>,
    /// That of CSV, if its object is divided. No section then has the header.
    pub layout: Option<CsvLayout>,
}

impl Section {
    pub fn size_bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}

/// What the footers or the headers of some objects say.
#[derive(Default)]
pub(super) struct InputSurvey {
    /// Each with whether it is text that is yet to be divided.
    sections: Vec<(Section, bool)>,
    /// For text it is a guess.
    pub rows: u64,
    /// The columns that take the values of their sequences.
    pub generated: Vec<usize>,
    pub may_delete: bool,
}

impl InputSurvey {
    /// All the objects must leave out the same generated columns. Otherwise a generated key could replace a row of the input.
    pub async fn of(
        loader: &TableLoader,
        store: &ExternalStore,
        objects: &[ExternalObject],
        load: &FileLoad,
    ) -> Result<Self> {
        let reads = objects.iter().map(|object| async move {
            let file = InputFile::Object(store.clone(), object.clone());
            let survey = match load.statement.options.format {
                CopyFormat::Parquet => Self::of_parquet(loader, &file, object, load).await,
                _ => Self::of_text(loader, &file, object, load).await,
            };
            survey.map_err(|error| file.locate(error))
        });
        let mut surveys = stream::iter(Vec::from_iter(reads)).buffered(OBJECTS_AT_ONCE);
        let mut all = surveys.try_next().await?.unwrap_or_default();
        while let Some(next) = surveys.try_next().await? {
            if next.generated != all.generated {
                let message =
                    "some objects have a column with a sequence, and others lack it; list the columns to read";
                return Err(Error::invalid(SqlState::UNDEFINED_COLUMN, message));
            }
            all.sections.extend(next.sections);
            all.rows = all.rows.saturating_add(next.rows);
            all.may_delete |= next.may_delete;
        }
        Ok(all)
    }

    fn new(sections: Vec<(Section, bool)>, rows: u64, names: &[String], load: &FileLoad) -> Result<Self> {
        let row = load.row(names)?;
        Ok(Self { sections, rows, generated: row.generated_columns(), may_delete: row.may_delete() })
    }

    async fn of_parquet(
        loader: &TableLoader,
        file: &InputFile,
        object: &ExternalObject,
        load: &FileLoad,
    ) -> Result<Self> {
        let footer = read_footer(loader, file).await?;
        let columns = footer.columns(&file.name(), &load.target)?;
        let runs = footer.divide(
            object.size_bytes,
            &columns,
            loader.settings.task_input_bytes,
            loader.settings.memory_bytes,
        )?;
        let sections = runs.into_iter().map(|run| {
            let (object, bytes, rows_before) = (object.clone(), run.bytes, run.rows_before);
            (Section { object, bytes, rows_before, row_groups: run.numbers, layout: None }, false)
        });
        Self::new(sections.collect(), footer.rows(), &columns.names, load)
    }

    /// The start of CSV is read only if its header says which columns there are, or if it is to be divided.
    async fn of_text(loader: &TableLoader, file: &InputFile, object: &ExternalObject, load: &FileLoad) -> Result<Self> {
        let (options, size_bytes) = (&load.statement.options, object.size_bytes);
        let mut section =
            Section { object: object.clone(), bytes: 0..size_bytes, rows_before: 0, row_groups: 0..0, layout: None };
        let mut names = load.statement.columns.clone();
        let mut is_divided = size_bytes > loader.settings.task_input_bytes
            && matches!(options.format, CopyFormat::Csv | CopyFormat::Json)
            && options.file.charset == Charset::UTF_8
            && !is_gzip(&object.key);
        if options.format == CopyFormat::Csv && (is_divided || options.file.csv.header == CsvHeader::Followed) {
            let start = file.read(0..size_bytes.min(CsvLayout::STORED_SAMPLE_BYTES)).await?;
            let plain_start = options.file.charset.plain_start(&start);
            let (path, owned, is_whole) = (file.name(), load.clone(), start.len() as u64 == size_bytes);
            let read = move || {
                let options = &owned.statement.options.file;
                CsvLayout::of_stored(&path, (start, is_whole), (&options.csv, options.charset), &owned.target)
            };
            let mut layout = loader.context.host.cores.background(read).await?;
            names = layout.columns(&file.name(), &options.file.csv, &load.target)?.names;
            is_divided &= layout.dialect.is_divisible() && plain_start.is_some();
            if is_divided {
                section.bytes.start = (plain_start.unwrap_or(0) + std::mem::take(&mut layout.rows_start)) as u64;
                section.layout = Some(layout);
            }
        } else if is_divided {
            is_divided =
                options.file.charset.plain_start(&file.read(0..size_bytes.min(MAX_MARK_BYTES)).await?).is_some();
        }
        Self::new(vec![(section, is_divided)], size_bytes.div_ceil(TEXT_ROW_BYTES), &names, load)
    }

    /// The sections in order, once the query nodes have found where the lines of large objects begin.
    pub async fn divide(
        self,
        loader: &TableLoader,
        open: &OpenLoad,
        location: &BucketLocation,
    ) -> Result<Vec<Section>> {
        let range_bytes = loader.settings.task_input_bytes.max(1);
        let ranges_of = |(section, is_divided): &(Section, bool)| {
            ranges(if *is_divided { section.bytes.clone() } else { 0..0 }, range_bytes)
        };
        let tasks = Vec::from_iter(self.sections.iter().flat_map(|whole| {
            let (object, dialect) = (&whole.0.object, whole.0.layout.as_ref().map(|layout| layout.dialect));
            ranges_of(whole).map(move |bytes| CountLines {
                location: location.clone(),
                object: object.clone(),
                bytes,
                dialect,
            })
        }));
        let counts = match tasks.is_empty() {
            true => Vec::new(),
            false => loader.run_phase(open, LoadPhase::Dividing, &tasks, |_| Ok(())).await?,
        };
        let (mut counts, mut sections) = (counts.into_iter(), Vec::new());
        for whole in self.sections {
            let starts = csv::row_starts(counts.by_ref().take(ranges_of(&whole).count()));
            let (mut rest, end) = (whole.0.clone(), whole.0.bytes.end);
            for (start, rows_before) in starts.into_iter().filter(|&(start, _)| start < end) {
                sections.push(Section { bytes: rest.bytes.start..start, ..rest.clone() });
                (rest.bytes.start, rest.rows_before) = (start, rows_before);
            }
            sections.push(rest);
        }
        Ok(sections)
    }
}
