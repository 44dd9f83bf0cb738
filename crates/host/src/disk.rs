//! A node's local files. Every call blocks, so make it from [`Cores`](crate::Cores).
//!
//! A crash may lose any write since its file's [`DiskFile::sync`], and any creation, rename or removal since
//! [`Disk::sync_names`].

use std::fs;
use std::io::{ErrorKind, Result};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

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

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.open(name)?.map(|file| file.read_at(0, file.size_bytes()? as usize)).transpose()
    }

    /// Replaces a small file durably. A crash leaves the old contents or the new.
    fn replace(&self, name: &str, contents: &[u8]) -> Result<()> {
        let draft = format!("{name}.draft");
        let file = self.create(&draft)?;
        file.write_at(0, contents)?;
        file.sync()?;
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
        Ok(Arc::new(fs::File::create_new(self.0.join(name))?))
    }

    fn open(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        match fs::File::options().read(true).write(true).open(self.0.join(name)) {
            Ok(file) => Ok(Some(Arc::new(file))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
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
}

impl DiskFile for fs::File {
    fn read_at(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write_all_at(bytes, offset)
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
