//! The files that operators spill to. DataFusion's own have no checksum, so damage to one would change an answer (I7).
//!
//! A file is written in blocks, whose lengths and checksums stay in memory. So a reader also notices a file that has been
//! cut short or replaced. A block ends at each flush, because an exchange reads its file while that is still being written.
//!
//! A call to a disk that hangs cannot be interrupted. So no thread that runs queries makes one: see [`SpillCalls`].

mod disk_calls;

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use datafusion::common::Result as DataFusionResult;
use datafusion::execution::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, TryStreamExt, stream};
use parking_lot::Mutex;
use silt_core::access::RoleId;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::disk::check_headroom;
use silt_host::{ByteBudget, Reservation, RoleShares};
use silt_sql::error::to_datafusion;
use xxhash_rust::xxh3::xxh3_64;

use self::disk_calls::SpillCalls;

const BLOCK_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub struct SpillFolder {
    path: Arc<Path>,
    budget: RoleShares,
    /// Whose share of the budget new files count against.
    role: RoleId,
    calls: SpillCalls,
}

impl SpillFolder {
    /// Without a folder of its own, it uses the system's temporary one.
    pub fn open(folder: Option<&Path>, limit_bytes: u64, stall_timeout: Duration) -> Result<Self> {
        if let Some(folder) = folder {
            // A crash leaves its files behind.
            std::fs::remove_dir_all(folder).ok();
            std::fs::create_dir_all(folder)?;
        }
        let path = folder.map_or_else(std::env::temp_dir, Path::to_owned);
        let budget = RoleShares::new(ByteBudget::new(limit_bytes));
        Ok(Self { path: path.into(), budget, role: RoleId::ADMIN, calls: SpillCalls::new(stall_timeout) })
    }

    /// The same folder, of which this role cannot take all the room.
    pub fn for_role(&self, role: RoleId) -> Self {
        Self { role, ..self.clone() }
    }

    pub fn create(&self) -> Result<BlockFile> {
        static NEXT_SERIAL: AtomicU64 = AtomicU64::new(0);
        let path = self.path.join(format!("silt-spill-{}-{}", std::process::id(), NEXT_SERIAL.fetch_add(1, Relaxed)));
        let file = Some(Arc::new(self.calls.wait_for(|| OpenFile::create(path))?));
        let contents = Contents {
            file,
            calls: self.calls.clone(),
            blocks: Mutex::default(),
            space: self.budget.of(self.role).reserve(0),
        };
        Ok(BlockFile(Arc::new(contents)))
    }
}

impl TempFileFactory for SpillFolder {
    fn create_temp_file(&self, _: &str) -> DataFusionResult<Arc<dyn SpillFile>> {
        Ok(Arc::new(CheckedFile(self.create().map_err(to_datafusion)?.0)))
    }
}

/// A file that DataFusion's operators write and read as one stream.
struct CheckedFile(Arc<Contents>);

/// A file whose one writer chooses its blocks, and which can be read in any order. It is removed with its last clone.
#[derive(Clone)]
pub struct BlockFile(Arc<Contents>);

impl BlockFile {
    pub async fn append_all(&mut self, contents: Vec<Vec<u8>>) -> Result<Vec<Block>> {
        let blocks = contents.iter().map(|bytes| self.0.place(bytes)).collect::<Result<Vec<_>>>()?;
        let file = self.0.file();
        let write = move || {
            for (bytes, block) in contents.iter().zip(&blocks) {
                file.write(bytes, block.offset).map_err(Error::of_spill)?;
            }
            Ok(blocks)
        };
        self.0.calls.run(write).await
    }

    pub async fn read_all(blocks: Vec<(Self, Block)>) -> Result<Vec<Bytes>> {
        let Some(calls) = blocks.first().map(|(file, _)| file.0.calls.clone()) else { return Ok(Vec::new()) };
        calls.run(move || blocks.iter().map(|(file, block)| file.0.file().read(*block)).collect()).await
    }
}

struct Contents {
    /// It is taken only when this is dropped.
    file: Option<Arc<OpenFile>>,
    calls: SpillCalls,
    /// Those of a [`CheckedFile`], in their order.
    blocks: Mutex<Vec<Block>>,
    space: Reservation,
}

#[derive(Clone, Copy)]
pub struct Block {
    offset: u64,
    len: usize,
    checksum: u64,
}

impl Contents {
    fn file(&self) -> Arc<OpenFile> {
        self.file.clone().expect("it has not been dropped")
    }

    /// Finds room for a block at the end of the file.
    fn place(&self, bytes: &[u8]) -> Result<Block> {
        let offset = self.space.bytes();
        if !self.space.try_grow(bytes.len() as u64) {
            return Err(Error::invalid(SqlState::DISK_FULL, "this node's queries have used up engine.spill_bytes"));
        }
        Ok(Block { offset, len: bytes.len(), checksum: xxh3_64(bytes) })
    }

    fn append(&self, bytes: Vec<u8>) -> Result<()> {
        let block = self.place(&bytes)?;
        let file = self.file();
        self.calls.wait_for(move || file.write(&bytes, block.offset).map_err(Error::of_spill))?;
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
struct OpenFile {
    path: PathBuf,
    file: File,
}

impl OpenFile {
    fn create(path: PathBuf) -> Result<Self> {
        let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path);
        Ok(Self { path, file: file.map_err(Error::of_spill)? })
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        check_headroom(&self.file, bytes.len() as u64)?;
        self.file.write_all_at(bytes, offset)
    }

    fn read(&self, block: Block) -> Result<Bytes> {
        let mut bytes = vec![0; block.len];
        self.file.read_exact_at(&mut bytes, block.offset).map_err(Error::of_spill)?;
        if xxh3_64(&bytes) != block.checksum {
            return Err(Error::corrupt("rows that the query spilled to disk fail their checksum"));
        }
        Ok(bytes.into())
    }
}

impl Drop for OpenFile {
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
        Ok(Box::pin(blocks.map_err(to_datafusion)))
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

    /// The error is wrapped twice, because a walk through the causes of an `io::Error` skips the one that it holds.
    fn flush(&mut self) -> io::Result<()> {
        self.end_block().map_err(|error| io::Error::other(to_datafusion(error)))
    }
}

impl SpillWriter for BlockWriter {
    fn finish(&mut self) -> DataFusionResult<()> {
        self.end_block().map_err(to_datafusion)
    }
}
