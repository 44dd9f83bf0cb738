//! The files that operators spill to. DataFusion's own have no checksum, so damage to one would change an answer (I7).
//!
//! A file is written in blocks, whose lengths and checksums stay in memory. So a reader also notices a file that has been
//! cut short or replaced. A block ends at each flush, because an exchange reads its file while that is still being written.
//!
//! A cursor keeps its files for as long as its client likes, so each role has only [a share](RoleShares) of the folder.
//!
//! An exchange makes a file for each batch, so a query's files grow in number with its data. Hence a file is open only during one
//! read or write, and spilling takes at most one descriptor for each thread. The memory that stands for each file has a budget too.
//!
//! A call to a disk that hangs cannot be interrupted. So no thread that runs queries makes one: see [`SpillCalls`].

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use datafusion::common::Result as DataFusionResult;
use datafusion::execution::disk_manager::DiskManager;
use datafusion::execution::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, TryStreamExt, stream};
use parking_lot::Mutex;
use silt_core::access::RoleId;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::disk::check_headroom;
use silt_host::{ByteBudget, Reservation, RoleShares};
use xxhash_rust::xxh3::xxh3_64;

use super::disk_calls::SpillCalls;
use super::sent_error::SentError;
use crate::settings::EngineSettings;

const BLOCK_BYTES: usize = 128 << 10;
/// Without this bound, the first partition to merge its spilled files would take the memory that the others need for
/// theirs.
const MAX_FILES_MERGED: usize = 8;
/// What is kept in memory for each file, here and by an exchange, in allocations too small for a query's account to see.
const FILE_RECORD_BYTES: u64 = 1 << 10;
/// The records of all files may take a quarter as much as the operators do, or else this much.
const MIN_RECORDS_BYTES: u64 = 64 << 20;

pub(super) struct SpillFolder {
    path: PathBuf,
    space: RoleShares,
    records: RoleShares,
    calls: SpillCalls,
}

impl SpillFolder {
    /// Without a folder of its own, it uses the system's temporary one.
    pub fn open(folder: Option<&Path>, settings: &EngineSettings) -> Result<Self> {
        if let Some(folder) = folder {
            // A crash leaves its files behind.
            std::fs::remove_dir_all(folder).ok();
            std::fs::create_dir_all(folder)?;
        }
        let path = folder.map_or_else(std::env::temp_dir, Path::to_owned);
        Ok(Self {
            path,
            space: RoleShares::new(ByteBudget::new(settings.spill_bytes)),
            records: RoleShares::new(ByteBudget::new(MIN_RECORDS_BYTES.max(settings.memory_bytes as u64 / 4))),
            calls: SpillCalls::new(settings.stall_timeout),
        })
    }

    /// Makes the files of one role's queries.
    pub fn disk_of(self: &Arc<Self>, role: RoleId) -> Arc<DiskManager> {
        let disk = DiskManager::builder().with_temp_file_factory(Arc::new(RoleFiles(self.clone(), role)));
        Arc::new(disk.with_max_spill_merge_fan_in(MAX_FILES_MERGED).build().expect("it touches no folder"))
    }
}

struct RoleFiles(Arc<SpillFolder>, RoleId);

impl TempFileFactory for RoleFiles {
    fn create_temp_file(&self, _: &str) -> DataFusionResult<Arc<dyn SpillFile>> {
        static NEXT_SERIAL: AtomicU64 = AtomicU64::new(0);
        let Self(folder, role) = self;
        let record = folder.records.of(*role).reserve(0);
        if !record.try_grow(FILE_RECORD_BYTES) {
            let message =
                "this node's queries have as many spill files as its memory allows, or this role's share of them";
            return Err(SentError(Error::invalid(SqlState::DISK_FULL, message)).into());
        }
        let name = format!("silt-spill-{}-{}", std::process::id(), NEXT_SERIAL.fetch_add(1, Relaxed));
        let path = folder.path.join(name);
        let contents = Contents {
            file: Some(Arc::new(folder.calls.wait_for(|| ClosedFile::create(path)).map_err(SentError)?)),
            calls: folder.calls.clone(),
            blocks: Mutex::default(),
            space: folder.space.of(*role).reserve(0),
            _record: record,
        };
        Ok(Arc::new(CheckedFile(Arc::new(contents))))
    }
}

struct CheckedFile(Arc<Contents>);

struct Contents {
    /// It is taken only when this is dropped.
    file: Option<Arc<ClosedFile>>,
    calls: SpillCalls,
    blocks: Mutex<Vec<Block>>,
    space: Reservation,
    _record: Reservation,
}

#[derive(Clone, Copy)]
struct Block {
    offset: u64,
    len: usize,
    checksum: u64,
}

impl Contents {
    fn file(&self) -> Arc<ClosedFile> {
        self.file.clone().expect("it has not been dropped")
    }

    fn append(&self, bytes: Vec<u8>) -> Result<()> {
        let offset = self.blocks.lock().last().map_or(0, |last| last.offset + last.len as u64);
        if !self.space.try_grow(bytes.len() as u64) {
            let message = "this node's queries have used up engine.spill_bytes, or this role's share of it";
            return Err(Error::invalid(SqlState::DISK_FULL, message));
        }
        let block = Block { offset, len: bytes.len(), checksum: xxh3_64(&bytes) };
        let file = self.file();
        self.calls.wait_for(move || file.write(&bytes, offset).map_err(Error::of_spill))?;
        self.blocks.lock().push(block);
        Ok(())
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        let file = self.file.take();
        self.calls.start(move || drop(file));
    }
}

/// Its methods wait for the disk, and so does dropping it.
struct ClosedFile {
    path: PathBuf,
}

impl ClosedFile {
    fn create(path: PathBuf) -> Result<Self> {
        File::options().write(true).create_new(true).mode(0o600).open(&path).map_err(Error::of_spill)?;
        Ok(Self { path })
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let file = File::options().write(true).open(&self.path)?;
        check_headroom(&file, bytes.len() as u64)?;
        file.write_all_at(bytes, offset)
    }

    fn read(&self, block: Block) -> Result<Bytes> {
        let mut bytes = vec![0; block.len];
        let file = File::open(&self.path).map_err(Error::of_spill)?;
        file.read_exact_at(&mut bytes, block.offset).map_err(Error::of_spill)?;
        if xxh3_64(&bytes) != block.checksum {
            return Err(Error::corrupt("rows that the query spilled to disk fail their checksum"));
        }
        Ok(bytes.into())
    }
}

impl Drop for ClosedFile {
    fn drop(&mut self) {
        if let Err(error) = std::fs::remove_file(&self.path) {
            tracing::warn!(%error, path = %self.path.display(), "cannot remove a spill file");
        }
    }
}

impl SpillFile for CheckedFile {
    fn size(&self) -> Option<u64> {
        Some(self.0.space.bytes())
    }

    fn read_stream(&self) -> DataFusionResult<Pin<Box<dyn Stream<Item = DataFusionResult<Bytes>> + Send>>> {
        let contents = self.0.clone();
        let blocks = stream::try_unfold(0, move |index: usize| {
            let (block, contents) = (contents.blocks.lock().get(index).copied(), contents.clone());
            async move {
                let Some(block) = block else { return Ok(None) };
                let file = contents.file();
                Ok(Some((contents.calls.run(move || file.read(block)).await?, index + 1)))
            }
        });
        Ok(Box::pin(blocks.map_err(|error| SentError(error).into())))
    }

    fn open_writer(&self) -> DataFusionResult<Box<dyn SpillWriter>> {
        Ok(Box::new(BlockWriter { contents: self.0.clone(), block: Vec::new() }))
    }
}

struct BlockWriter {
    contents: Arc<Contents>,
    block: Vec<u8>,
}

impl BlockWriter {
    fn end_block(&mut self) -> Result<()> {
        if !self.block.is_empty() {
            // The block stays if it fails, so that no later one can take its place.
            self.contents.append(self.block.clone())?;
            self.block.clear();
        }
        Ok(())
    }
}

impl Write for BlockWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.block.len() == BLOCK_BYTES {
            self.flush()?;
        }
        let len = bytes.len().min(BLOCK_BYTES - self.block.len());
        self.block.extend_from_slice(&bytes[..len]);
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.end_block().map_err(|error| io::Error::other(SentError(error)))
    }
}

impl SpillWriter for BlockWriter {
    fn finish(&mut self) -> DataFusionResult<()> {
        Ok(self.end_block().map_err(SentError)?)
    }
}

#[cfg(test)]
mod tests {
    use silt_sql::error::from_datafusion;

    use super::*;

    fn folder_of(spill_bytes: u64) -> SpillFolder {
        SpillFolder::open(None, &EngineSettings { spill_bytes, ..<_>::default() }).unwrap()
    }

    #[test]
    fn one_role_leaves_files_for_the_others() {
        let records = RoleShares::new(ByteBudget::new(16 * FILE_RECORD_BYTES));
        let folder = Arc::new(SpillFolder { records, ..folder_of(1 << 20) });
        let create = |role| folder.disk_of(RoleId(role)).create_tmp_file("a test").map_err(from_datafusion);
        let greedy = Vec::from_iter(std::iter::from_fn(|| create(100).ok()).take(20));
        assert_eq!(create(100).err().map(|error| error.sql_state()), Some(SqlState::DISK_FULL));
        assert!(create(101).is_ok());
        drop(greedy);
        assert!(create(100).is_ok());
    }

    #[test]
    fn one_role_leaves_room_to_spill_for_the_others() {
        let folder = Arc::new(folder_of(16 * BLOCK_BYTES as u64));
        let spill_a_block = |role| {
            let file = folder.disk_of(RoleId(role)).create_tmp_file("a test").unwrap();
            let mut writer = file.open_writer().unwrap();
            writer.write_all(&[0; BLOCK_BYTES]).unwrap();
            writer.finish().ok().map(|()| file)
        };
        let greedy = Vec::from_iter(std::iter::from_fn(|| spill_a_block(100)));
        assert!(greedy.len() == 14 && spill_a_block(101).is_some());
    }
}
