//! The files that a rewrite must give once more, because the store has lost some of their objects.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::File;
use silt_core::{Error, ObjectName, Result};

use super::file_builder::FileBuilder;

pub(super) struct Originals {
    pub files: Vec<Arc<File>>,
    pub lost: BTreeSet<ObjectName>,
    /// The data version that they are taken to have had.
    pub version: u16,
}

impl Originals {
    /// Whether one of them ended where this builder is. The size at which the job's files were to end is recorded nowhere.
    pub fn end_at(&self, builder: &FileBuilder) -> bool {
        self.files.iter().any(|file| builder.is_as_long_as(file))
    }

    /// Those of a new file's objects that are lost, under their old names. It fails unless the file is one of the originals.
    pub fn lost_among(&self, new: &File, objects: Vec<(ObjectName, Bytes)>) -> Result<Vec<(ObjectName, Bytes)>> {
        let identity =
            |file: &File| (file.size_bytes(), file.footer_checksum, file.index.size_bytes, file.index.digest);
        let Some(original) = self.files.iter().find(|file| identity(file) == identity(new)) else {
            return Err(Error::corrupt(format!("the files of job {} do not come out as they were", new.id.job)));
        };
        let old_name = |name: &ObjectName| Some(new.objects().zip(original.objects()).find(|(it, _)| *it == name)?.1);
        let renamed = objects.into_iter().filter_map(|(name, bytes)| Some((old_name(&name)?.clone(), bytes)));
        Ok(renamed.filter(|(name, _)| self.lost.contains(name)).collect())
    }
}
