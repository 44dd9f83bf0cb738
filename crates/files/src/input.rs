//! One file, on this machine or in a bucket.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_store::{ExternalObject, ExternalStore};

#[derive(Clone)]
pub enum InputFile {
    Local { path: PathBuf, size_bytes: u64 },
    Object(ExternalStore, ExternalObject),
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
            Self::Local { size_bytes, .. } => *size_bytes,
            Self::Object(_, object) => object.size_bytes,
        }
    }

    /// The bytes must lie within the file. It fails if the file has changed its size, or the object its version.
    pub async fn read(&self, bytes: Range<u64>) -> Result<Bytes> {
        match self {
            Self::Local { path, size_bytes } => {
                let read = || {
                    let file = std::fs::File::open(path)?;
                    if file.metadata()?.len() != *size_bytes {
                        return Err(std::io::Error::other("it changed while it was being read"));
                    }
                    let mut found = vec![0; (bytes.end - bytes.start) as usize];
                    file.read_exact_at(&mut found, bytes.start).map(|()| found.into())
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
