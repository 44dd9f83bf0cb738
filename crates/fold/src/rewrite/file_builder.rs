//! A file that is being written, and the keys for its index.
//!
//! Rows come in the order of the file, and the index needs them in the order of their keys. So keys are gathered as
//! they come, and sorted at the end.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::{File, FileColumns};
use silt_core::{Datum, Error, Extent, FileId, HashRange, ObjectName, Position, Result, Schema};
use silt_delta::Marker;
use silt_part::index::{Entry, IndexWriter};
use silt_part::{BLOCK_ROWS, EncodedBlock, FileWriter, PageDirectory};

use super::merge::OutputBlock;

pub(super) struct FileBuilder {
    schema: Arc<Schema>,
    hashes: HashRange,
    parquet: Box<FileWriter>,
    directories: Vec<PageDirectory>,
    block_bytes: u64,
    rows_are_ended: bool,
    key_bytes: Vec<u8>,
    keys: Vec<IndexKey>,
}

struct IndexKey {
    /// Its first bytes, which settle most comparisons.
    prefix: u64,
    bytes: std::ops::Range<usize>,
    entry: Entry,
}

impl FileBuilder {
    pub fn new(schema: Arc<Schema>, hashes: HashRange) -> Result<Self> {
        let parquet = Box::new(FileWriter::new(&schema)?);
        Ok(Self {
            schema,
            hashes,
            parquet,
            directories: vec![],
            block_bytes: 0,
            rows_are_ended: false,
            key_bytes: vec![],
            keys: vec![],
        })
    }

    pub fn keys(&self) -> u64 {
        self.keys.len() as u64
    }

    pub fn has_room_for_rows(&self, file_bytes: u64, file_keys: u64) -> bool {
        !self.rows_are_ended && self.parquet.size_bytes() < file_bytes && self.keys() < file_keys
    }

    /// Whether it has the range, and as many rows and bytes, as this file had before its footer.
    pub fn is_as_long_as(&self, file: &File) -> bool {
        (self.hashes, self.parquet.rows()) == (file.hashes, file.rows)
            && file.footer.as_ref().is_some_and(|footer| footer.bytes.start == self.parquet.size_bytes())
    }

    /// From now on it takes only markers.
    pub fn end_rows(&mut self) {
        self.rows_are_ended = true;
    }

    /// Adds an encoded block and its rows' keys. Only a file's last block may be short, so a short one ends its rows.
    pub fn append(&mut self, encoded: EncodedBlock, block: &OutputBlock, file_bytes: u64) -> Result<()> {
        assert!(!self.rows_are_ended, "no block follows a file's last one");
        let version_column = self.schema.version_column.and_then(|id| self.schema.index_of(id));
        for (&(input, row), position) in block.picks.iter().zip(self.parquet.rows()..) {
            let input = &block.inputs[input as usize];
            let version = match version_column.map(|index| input.vectors[index].get(row as usize)) {
                None => 0,
                Some(Datum::Int(version)) => version,
                Some(other) => return Err(Error::corrupt(format!("a row has the version {other:?}"))),
            };
            self.push(input.key(row), Entry::Row { position: Position(position), version });
        }
        self.block_bytes = self.block_bytes.max(block.plain_bytes);
        self.rows_are_ended = block.picks.len() < BLOCK_ROWS as usize;
        let is_first_of_many = self.parquet.rows() == 0 && !self.rows_are_ended;
        self.directories.push(self.parquet.append(encoded)?);
        if is_first_of_many {
            // Growing by doubling would write the file to fresh memory twice over.
            let block_bytes = self.parquet.size_bytes();
            self.parquet.reserve(file_bytes + block_bytes);
        }
        Ok(())
    }

    pub fn add_marker(&mut self, marker: &Marker) {
        self.push(&marker.key, Entry::Marker { version: marker.version, deleted_at: marker.deleted_at });
    }

    fn push(&mut self, key: &[u8], entry: Entry) {
        let start = self.key_bytes.len();
        let len = key.len().min(8);
        let mut prefix = [0; 8];
        prefix[..len].copy_from_slice(&key[..len]);
        self.key_bytes.extend_from_slice(key);
        self.keys.push(IndexKey { prefix: u64::from_be_bytes(prefix), bytes: start..start + key.len(), entry });
    }

    /// What the catalog should say of the file, and the objects to put.
    pub fn finish(
        mut self,
        id: FileId,
        parquet: ObjectName,
        index: ObjectName,
    ) -> Result<(File, Vec<(ObjectName, Bytes)>)> {
        let (index_bytes, index) = self.index()?.finish(index);
        let mut objects = vec![(index.object.clone(), index_bytes)];
        let Self { hashes, block_bytes, .. } = self;
        let mut file = File {
            id,
            hashes,
            rows: 0,
            block_bytes,
            footer: None,
            footer_checksum: 0,
            index,
            columns: FileColumns::default(),
            bitmap: None,
            sorted_by: self.schema.order_by.clone(),
        };
        if self.parquet.rows() > 0 {
            let written = self.parquet.finish()?;
            file.footer = Some(Extent { object: parquet.clone(), bytes: written.footer });
            (file.rows, file.footer_checksum, file.columns) =
                (written.rows, written.footer_checksum, FileColumns::within_budget(written.columns, &self.schema));
            objects.push((parquet, written.bytes));
        }
        Ok((file, objects))
    }

    /// Sorts the keys, and keeps one entry for each: its live row if it has one, or else its newest marker.
    fn index(&mut self) -> Result<IndexWriter> {
        let bytes = |key: &IndexKey| &self.key_bytes[key.bytes.clone()];
        // A live row came after any deletion of its key, and so has at least its version.
        let rank = |key: &IndexKey| match key.entry {
            Entry::Row { .. } => None,
            Entry::Marker { version, deleted_at } => Some(Reverse((version, deleted_at))),
        };
        self.keys.sort_unstable_by(|a, b| {
            a.prefix.cmp(&b.prefix).then_with(|| bytes(a).cmp(bytes(b))).then_with(|| rank(a).cmp(&rank(b)))
        });
        let mut writer = IndexWriter::default();
        writer.set_directories(self.directories.iter().map(PageDirectory::encode).collect());
        for same in self.keys.chunk_by(|a, b| a.prefix == b.prefix && bytes(a) == bytes(b)) {
            if same.get(1).is_some_and(|second| rank(second).is_none()) {
                return Err(Error::internal(format!("the key {:02x?} has two live rows", bytes(&same[0]))));
            }
            writer.push(bytes(&same[0]), same[0].entry)?;
        }
        Ok(writer)
    }
}
