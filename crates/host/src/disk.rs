//! A node's local files. Every call blocks, so make it from [`Cores`](crate::Cores).
//!
//! A crash may lose any write since its file's [`DiskFile::sync`], and any creation, rename or removal since
//! [`Disk::sync_names`].
//!
//! The log may share its disk with other nodes, and stops for as long as that is full. So whatever is only spilled or cached leaves some
//! *headroom*: the last gigabyte, or the last tenth of a smaller disk.

use std::fs;
use std::io::{Error, ErrorKind, Result};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::sys::resource::{Resource, UsageWho, getrlimit, getrusage};
use nix::sys::statvfs::fstatvfs;

const HEADROOM_BYTES: u64 = 1 << 30;
const REPLACED_PIECE_BYTES: usize = 1 << 20;
/// Less than this is not worth [a request of its own](DiskFile::write_back_later) to the disk.
pub const WRITE_BACK_BYTES: u64 = 256 << 10;

static HAS_BEEN_FULL: AtomicBool = AtomicBool::new(false);

/// Whether a [`Folder`] of this process has ever been refused a write for lack of room. A failed sync does not count.
pub fn has_been_full() -> bool {
    HAS_BEEN_FULL.load(Ordering::Relaxed)
}

/// Whether writes that can wait, such as those of copies, should do so until the disk has taken the earlier ones.
pub fn is_behind() -> bool {
    #[cfg(target_os = "linux")]
    return crate::write_back::is_behind();
    #[cfg(not(target_os = "linux"))]
    false
}

/// How many files this process may have open, or zero if that is unknown.
pub fn max_open_files() -> u64 {
    getrlimit(Resource::RLIMIT_NOFILE).map_or(0, |(soft, _)| soft)
}

pub fn is_lack_of_room(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn note_if_full(error: &Error) {
    if is_lack_of_room(error) {
        HAS_BEEN_FULL.store(true, Ordering::Relaxed);
    }
}

/// Fails as a full disk does if this many more bytes would take the headroom of the file's disk. It allocates nothing.
pub fn check_headroom(file: impl AsFd, more_bytes: u64) -> Result<()> {
    match size_and_free_bytes(file) {
        Some((size_bytes, free_bytes)) if free_bytes < more_bytes.saturating_add(headroom_bytes(size_bytes)) => {
            Err(Error::from(nix::errno::Errno::ENOSPC))
        }
        _ => Ok(()),
    }
}

/// How much more the file's disk can take before only its headroom is left.
pub fn spare_bytes(file: impl AsFd) -> u64 {
    size_and_free_bytes(file)
        .map_or(u64::MAX, |(size_bytes, free_bytes)| free_bytes.saturating_sub(headroom_bytes(size_bytes)))
}

/// The most that could be spilled to this folder's disk, if it held nothing else.
pub fn spill_capacity_bytes(folder: &Path) -> Option<u64> {
    let (size_bytes, _) = size_and_free_bytes(fs::File::open(folder).ok()?)?;
    Some(size_bytes - headroom_bytes(size_bytes))
}

pub fn headroom_bytes(size_bytes: u64) -> u64 {
    HEADROOM_BYTES.min(size_bytes / 10)
}

/// Some file systems have no size.
#[allow(clippy::useless_conversion, reason = "the types differ between systems")]
fn size_and_free_bytes(file: impl AsFd) -> Option<(u64, u64)> {
    let disk = fstatvfs(file).ok()?;
    let bytes = |blocks: u64| blocks.saturating_mul(disk.fragment_size().into());
    Some((bytes(disk.blocks().into()), bytes(disk.blocks_available().into()))).filter(|&(size_bytes, _)| size_bytes > 0)
}

/// One flat folder.
pub trait Disk: Send + Sync {
    /// Makes an empty file, in place of any of that name.
    fn create(&self, name: &str) -> Result<Arc<dyn DiskFile>>;
    fn open(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>>;
    fn rename(&self, from: &str, to: &str) -> Result<()>;
    /// A file that is still open stays readable. Removing one that is absent is not an error.
    fn remove(&self, name: &str) -> Result<()>;
    /// In order.
    fn list(&self) -> Result<Vec<String>>;
    fn sync_names(&self) -> Result<()>;

    /// How much more it can take, with its headroom. `None` if it knows of no limit.
    fn free_bytes(&self) -> Option<u64> {
        None
    }

    /// A count that rises whenever a read of this process has missed the system's cache.
    fn device_reads(&self) -> u64 {
        0
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.open(name)?.map(|file| file.read_at(0, file.size_bytes()? as usize)).transpose()
    }

    /// Replaces a small file durably. A crash leaves the old contents or the new.
    fn replace(&self, name: &str, contents: &[u8]) -> Result<()> {
        let draft = format!("{name}.draft");
        let file = self.create(&draft)?;
        // A log node's snapshot has tens of megabytes, and its commits must not wait behind them all.
        for offset in (0..contents.len().max(1)).step_by(REPLACED_PIECE_BYTES) {
            file.write_at(offset as u64, &contents[offset..contents.len().min(offset + REPLACED_PIECE_BYTES)])?;
            file.sync()?;
        }
        self.rename(&draft, name)?;
        self.sync_names()
    }
}

pub trait DiskFile: Send + Sync {
    /// Exactly `len` bytes, or an error.
    fn read_at(&self, offset: u64, len: usize) -> Result<Vec<u8>>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;
    fn size_bytes(&self) -> Result<u64>;
    fn truncate(&self, size_bytes: u64) -> Result<()>;
    fn sync(&self) -> Result<()>;

    /// As [`Self::write_at`], but it leaves the disk's headroom.
    fn spill_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write_at(offset, bytes)
    }

    /// Has these bytes sent to the disk by and by, if the file lasts, at a pace that does not hold up a log on the same disk.
    fn write_back_later(&self, _bytes: Range<u64>) {}

    /// Begins to bring these bytes into the system's cache, so that many reads can wait for the device together.
    fn will_read(&self, _bytes: Range<u64>) {}
}

/// A real folder.
pub struct Folder(PathBuf);

impl Folder {
    pub fn open(path: &Path) -> Result<Self> {
        fs::create_dir_all(path)?;
        let path = path.canonicalize()?;
        sync_ancestors(&path, |ancestor| fs::File::open(ancestor)?.sync_all())?;
        Ok(Self(path))
    }
}

/// Synced files are of no use if a folder above them can vanish, and any of those may be new. But a new folder is on its
/// parent's file system, and is not one that we are forbidden to read.
fn sync_ancestors(path: &Path, mut sync: impl FnMut(&Path) -> Result<()>) -> Result<()> {
    let device = path.metadata()?.dev();
    for ancestor in path.ancestors().skip(1).take_while(|it| it.metadata().is_ok_and(|it| it.dev() == device)) {
        match sync(ancestor) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

impl Disk for Folder {
    fn create(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        self.remove(name)?;
        Ok(Arc::new(fs::File::create_new(self.0.join(name)).inspect_err(note_if_full)?))
    }

    fn open(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        match fs::File::options().read(true).write(true).open(self.0.join(name)) {
            Ok(file) => Ok(Some(Arc::new(file))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        fs::rename(self.0.join(from), self.0.join(to)).inspect_err(note_if_full)
    }

    fn remove(&self, name: &str) -> Result<()> {
        match fs::remove_file(self.0.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn list(&self) -> Result<Vec<String>> {
        let names = fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn sync_names(&self) -> Result<()> {
        fs::File::open(&self.0)?.sync_all()
    }

    fn free_bytes(&self) -> Option<u64> {
        size_and_free_bytes(fs::File::open(&self.0).ok()?).map(|(_, free_bytes)| free_bytes)
    }

    fn device_reads(&self) -> u64 {
        getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.block_reads() as u64)
    }
}

impl DiskFile for fs::File {
    fn read_at(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write_all_at(bytes, offset).inspect_err(note_if_full)
    }

    fn size_bytes(&self) -> Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn truncate(&self, size_bytes: u64) -> Result<()> {
        self.set_len(size_bytes)
    }

    fn sync(&self) -> Result<()> {
        self.sync_data()
    }

    fn spill_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        check_headroom(self, bytes.len() as u64)?;
        self.write_all_at(bytes, offset)?;
        self.write_back_later(offset..offset + bytes.len() as u64);
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn write_back_later(&self, bytes: Range<u64>) {
        if bytes.end - bytes.start >= WRITE_BACK_BYTES {
            crate::write_back::schedule(self, bytes);
        }
    }

    #[cfg(target_os = "linux")]
    fn will_read(&self, bytes: Range<u64>) {
        use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_WILLNEED, posix_fadvise};
        posix_fadvise(self, bytes.start as _, (bytes.end - bytes.start) as _, POSIX_FADV_WILLNEED).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_folder_above_a_new_one_is_synced() {
        let top = std::env::temp_dir().canonicalize().unwrap().join(format!("silt-folders-{}", std::process::id()));
        let Folder(path) = Folder::open(&top.join("a/b/c/d")).unwrap();
        let mut synced = Vec::new();
        let outcome = sync_ancestors(&path, |ancestor| {
            synced.push(ancestor.to_owned());
            if ancestor == top { Err(ErrorKind::PermissionDenied.into()) } else { Ok(()) }
        });
        fs::remove_dir_all(&top).unwrap();
        outcome.unwrap();
        assert!(synced.starts_with(&Vec::from_iter(path.ancestors().skip(1).take(5).map(Path::to_owned))));
    }
}
