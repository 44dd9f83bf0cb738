//! What `silt load` is given: local files, or a location in a bucket.

use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};
use flate2::read::MultiGzDecoder;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use silt_store::{BucketLocation, ExternalObject, ExternalStore, StoreSettings};
use tokio::runtime::Handle;

/// How much of a file is read for its header, and how much at a time for the rest.
const SAMPLE_BYTES: u64 = 4 << 20;
/// Most footers of Parquet are within this much of the end.
const TAIL_BYTES: u64 = 128 << 10;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum FileFormat {
    Parquet,
    Csv,
    Json,
}

impl FileFormat {
    pub fn of_name(name: &str) -> Option<Self> {
        match name.trim_end_matches(".gz").rsplit_once('.')?.1.to_ascii_lowercase().as_str() {
            "parquet" | "pq" => Some(Self::Parquet),
            "csv" | "tsv" => Some(Self::Csv),
            "json" | "jsonl" | "ndjson" => Some(Self::Json),
            _ => None,
        }
    }
}

pub fn is_gzip(name: &str) -> bool {
    name.ends_with(".gz")
}

pub enum LoadInput {
    /// There is at least one, and they are in the order in which to load them.
    Files(Vec<PathBuf>),
    /// A location that ends in a slash is a folder, and never an object of that name.
    Bucket { location: BucketLocation, is_folder: bool },
}

impl LoadInput {
    pub fn of(sources: &[String]) -> Result<Self> {
        if let Some(url) = sources.iter().find(|source| source.contains("://")) {
            ensure!(sources.len() == 1, "give either one location in a bucket, or local files");
            return Ok(Self::Bucket { location: url.parse()?, is_folder: url.ends_with('/') });
        }
        let mut files = Vec::new();
        for source in sources {
            add_files(source.as_ref(), &mut files).with_context(|| source.clone())?;
        }
        ensure!(!files.is_empty(), "there is no file with anything in it");
        Ok(Self::Files(files))
    }

    /// The name that says what format it is in, if any does.
    pub fn name(&self) -> String {
        match self {
            Self::Files(files) => files[0].display().to_string(),
            Self::Bucket { location, .. } => location.to_string(),
        }
    }

    /// There is at least one. For a bucket, this needs the `AWS_*` variables here too, and not only on the nodes.
    pub async fn files(&self) -> Result<Vec<InputFile>> {
        match self {
            Self::Files(files) => Ok(files.iter().cloned().map(InputFile::Local).collect()),
            Self::Bucket { location, is_folder } => {
                let store = ExternalStore::open(location, StoreSettings::default())?;
                let mut objects =
                    store.list(location).await.context("cannot list it with this shell's AWS_* variables")?;
                objects.retain(|object| !is_folder || object.key != location.path());
                ensure!(!objects.is_empty(), "there is no object under {location}");
                Ok(objects.into_iter().map(|object| InputFile::Object(store.clone(), object)).collect())
            }
        }
    }
}

/// Adds a file, or those under a folder in order of name. Hidden and empty files in a folder are left out.
fn add_files(path: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    let metadata = path.metadata()?;
    if metadata.is_file() {
        files.extend((metadata.len() > 0).then(|| path.to_owned()));
        return Ok(());
    }
    ensure!(metadata.is_dir(), "it is neither a file nor a folder; for a pipe, use psql's \\copy");
    let mut entries = path.read_dir()?.collect::<Result<Vec<_>, _>>()?;
    entries.retain(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    entries.sort_by_key(|entry| entry.file_name());
    entries.iter().try_for_each(|entry| add_files(&entry.path(), files))
}

/// One file or object.
pub enum InputFile {
    Local(PathBuf),
    Object(ExternalStore, ExternalObject),
}

impl InputFile {
    pub fn name(&self) -> String {
        match self {
            Self::Local(path) => path.display().to_string(),
            Self::Object(store, object) => store.url_of(&object.key),
        }
    }

    /// Its start, and whether that is all of it.
    pub async fn sample(&self) -> Result<(Bytes, bool)> {
        let size_bytes = self.size_bytes()?;
        let start = self.read(0..size_bytes.min(SAMPLE_BYTES)).await?;
        if !is_gzip(&self.name()) {
            return Ok((start, size_bytes <= SAMPLE_BYTES));
        }
        // The stream may be cut short, and then what came before its end will do.
        let mut text = Vec::new();
        let read = MultiGzDecoder::new(&start[..]).take(SAMPLE_BYTES).read_to_end(&mut text);
        Ok((text.into(), read.is_ok_and(|count| (count as u64) < SAMPLE_BYTES)))
    }

    /// All of its text. Reading that blocks, so it must be done on a thread that may.
    pub fn text(&self) -> Result<Box<dyn Read + '_>> {
        let bytes = BlockingReader { file: self, unread: 0..self.size_bytes()?, fetched: Bytes::new() };
        Ok(if is_gzip(&self.name()) { Box::new(MultiGzDecoder::new(bytes)) } else { Box::new(bytes) })
    }

    pub async fn parquet_footer(&self) -> Result<ParquetMetaData> {
        let (size_bytes, mut reader) = (self.size_bytes()?, ParquetMetaDataReader::new());
        let mut tail_bytes = TAIL_BYTES;
        loop {
            let tail = self.read(size_bytes.saturating_sub(tail_bytes)..size_bytes).await?;
            match reader.try_parse_sized(&tail, size_bytes) {
                Ok(()) => break,
                Err(ParquetError::NeedMoreData(needed)) if needed as u64 > tail_bytes => tail_bytes = needed as u64,
                Err(error) => bail!(error),
            }
        }
        Ok(reader.finish()?)
    }

    pub fn size_bytes(&self) -> Result<u64> {
        match self {
            Self::Local(path) => Ok(path.metadata()?.len()),
            Self::Object(_, object) => Ok(object.size_bytes),
        }
    }

    pub async fn read(&self, bytes: Range<u64>) -> Result<Bytes> {
        match self {
            Self::Local(path) => {
                let (mut file, mut found) = (std::fs::File::open(path)?, vec![0; (bytes.end - bytes.start) as usize]);
                file.seek(SeekFrom::Start(bytes.start))?;
                file.read_exact(&mut found)?;
                Ok(found.into())
            }
            Self::Object(store, object) => Ok(store.read(object, bytes).await?),
        }
    }
}

struct BlockingReader<'a> {
    file: &'a InputFile,
    unread: Range<u64>,
    fetched: Bytes,
}

impl Read for BlockingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        if self.fetched.is_empty() && !self.unread.is_empty() {
            let end = self.unread.end.min(self.unread.start + SAMPLE_BYTES);
            let fetched = Handle::current().block_on(self.file.read(self.unread.start..end));
            self.fetched = fetched.map_err(std::io::Error::other)?;
            self.unread.start = end;
        }
        (&mut self.fetched).reader().read(buffer)
    }
}
