//! One file, on this machine or in a bucket.

use std::fs::Metadata;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use bytes::Bytes;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_store::{ExternalObject, ExternalStore};

#[derive(Clone)]
pub enum InputFile {
    Local { path: PathBuf, version: FileVersion },
    Object(ExternalStore, ExternalObject),
}

/// What tells a local file from another at its path, and from itself after a write.
#[derive(Clone, Copy, PartialEq)]
pub struct FileVersion {
    size_bytes: u64,
    inode: u64,
    modified: (i64, i64),
}

impl FileVersion {
    pub(crate) fn of(metadata: &Metadata) -> Self {
        Self { size_bytes: metadata.len(), inode: metadata.ino(), modified: (metadata.mtime(), metadata.mtime_nsec()) }
    }
}

impl InputFile {
    /// Its path or its URL.
    pub fn name(&self) -> String {
        match self {
            Self::Local { path, .. } => path.display().to_string(),
            Self::Object(store, object) => store.url_of(&object.key),
        }
    }

    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Local { version, .. } => version.size_bytes,
            Self::Object(_, object) => object.size_bytes,
        }
    }

    /// The bytes must lie within the file. It fails if the file or the object has changed since it was listed.
    pub async fn read(&self, bytes: Range<u64>) -> Result<Bytes> {
        match self {
            Self::Local { path, version } => {
                let read = || {
                    let file = std::fs::File::open(path)?;
                    let mut found = vec![0; (bytes.end - bytes.start) as usize];
                    let outcome = file.read_exact_at(&mut found, bytes.start);
                    if FileVersion::of(&file.metadata()?) != *version {
                        return Err(std::io::Error::other("it changed while it was being read"));
                    }
                    outcome.map(|()| found.into())
                };
                read().map_err(|error| Error::invalid(SqlState::IO_ERROR, error))
            }
            Self::Object(store, object) => store.read(object, bytes).await,
        }
    }

    /// Says that an error is in this file.
    pub fn locate(&self, error: Error) -> Error {
        let name = self.name();
        if error.message.starts_with(&name) { error } else { error.context(name) }
    }
}
