//! Objects on disk. A bucket is a folder, and an object one file in it, named by the hash of its key:
//!
//! ```text
//! contents | description, as JSON | length of the description (4)
//! ```
//!
//! A write goes to a draft, which is synced and then renamed under the one lock, where its condition is checked too.
//! So of racing conditional puts exactly one wins, and a crash leaves the old object or the new. The index in memory is
//! rebuilt from the files at every start. Every call here blocks.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use parking_lot::Mutex;
use s3s::crypto::{Checksum, Sha256};
use s3s::dto::ETagCondition;
use s3s::{S3Error, S3Result, s3_error};
use serde::{Deserialize, Serialize};

/// No bucket's name may start with a dot, so such folders are ours.
const DRAFTS: &str = ".drafts";
/// A sync of fewer bytes than this waits for no [turn](Buckets::sync_in_turn).
const SMALL_SYNC_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attributes {
    pub content_type: Option<String>,
    pub metadata: Option<HashMap<String, String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ObjectMetadata {
    pub key: String,
    pub size_bytes: u64,
    pub etag: String,
    pub modified: SystemTime,
    pub attributes: Attributes,
}

pub(crate) type Bucket = BTreeMap<String, Arc<ObjectMetadata>>;

#[derive(Clone, Default)]
pub(crate) struct Condition {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
}

impl Condition {
    /// `unwanted` is the error for an object that `If-None-Match` rules out, which differs for reads and writes.
    pub fn check(&self, object: Option<&ObjectMetadata>, unwanted: fn() -> S3Error) -> S3Result<()> {
        let matches = |condition: &ETagCondition| {
            object.is_some_and(|object| condition.as_etag().is_none_or(|etag| etag.value() == object.etag))
        };
        match &self.if_match {
            Some(_) if object.is_none() => Err(s3_error!(NoSuchKey)),
            Some(wanted) if !matches(wanted) => Err(s3_error!(PreconditionFailed)),
            _ if self.if_none_match.as_ref().is_some_and(matches) => Err(unwanted()),
            _ => Ok(()),
        }
    }
}

/// An object that is being written. Dropping it removes it.
pub(crate) struct Draft {
    pub file: File,
    pub synced_bytes: u64,
    path: PathBuf,
}

impl Drop for Draft {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

pub(crate) struct Buckets {
    root: PathBuf,
    index: Mutex<BTreeMap<String, Bucket>>,
    created: AtomicU64,
    large_sync: Mutex<()>,
    /// Conditions are atomic only within one process.
    _lock: File,
}

impl Buckets {
    pub fn open(root: &Path) -> io::Result<Self> {
        fs::create_dir_all(root)?;
        let root = root.canonicalize()?;
        root.ancestors().skip(1).take(2).try_for_each(sync)?;
        let lock = File::create(root.join(".lock"))?;
        lock.try_lock().map_err(|_| io::Error::other(format!("another emulator is using {}", root.display())))?;
        fs::remove_dir_all(root.join(DRAFTS)).ok();

        let mut index = BTreeMap::new();
        for folder in fs::read_dir(&root)? {
            let folder = folder?;
            if folder.file_type()?.is_dir() {
                index.insert(folder.file_name().to_string_lossy().into_owned(), read_bucket(&folder.path())?);
            }
        }
        fs::create_dir(root.join(DRAFTS))?;
        Ok(Self {
            root,
            index: Mutex::new(index),
            created: AtomicU64::new(0),
            large_sync: Mutex::default(),
            _lock: lock,
        })
    }

    pub fn names(&self) -> Vec<String> {
        self.index.lock().keys().filter(|name| !name.starts_with('.')).cloned().collect()
    }

    /// How many objects there are, and their bytes.
    pub fn totals(&self) -> (u64, u64) {
        let index = self.index.lock();
        let objects = index.iter().filter(|(name, _)| !name.starts_with('.')).flat_map(|(_, bucket)| bucket.values());
        objects.fold((0, 0), |(count, bytes), object| (count + 1, bytes + object.size_bytes))
    }

    /// How many objects have been made since the start. The parts of an upload are not objects.
    pub fn created(&self) -> u64 {
        self.created.load(Relaxed)
    }

    pub fn create_bucket(&self, name: &str) -> io::Result<()> {
        let mut index = self.index.lock();
        fs::create_dir_all(self.root.join(name))?;
        index.entry(name.to_owned()).or_default();
        sync(&self.root)
    }

    pub fn delete_bucket(&self, name: &str) -> S3Result<()> {
        let mut index = self.index.lock();
        if !index.get(name).ok_or_else(no_bucket)?.is_empty() {
            return Err(s3_error!(BucketNotEmpty));
        }
        fs::remove_dir(self.root.join(name)).map_err(failed)?;
        index.remove(name);
        sync(&self.root).map_err(failed)
    }

    /// Nothing in any bucket changes while `look` runs.
    pub fn inspect<T>(&self, bucket: &str, look: impl FnOnce(&Bucket) -> T) -> S3Result<T> {
        self.index.lock().get(bucket).map(look).ok_or_else(no_bucket)
    }

    /// The file keeps its contents, whatever later happens to the key.
    pub fn read(&self, bucket: &str, key: &str) -> S3Result<(Arc<ObjectMetadata>, File)> {
        let path = self.path(bucket, key);
        self.inspect(bucket, |objects| {
            let object = objects.get(key).ok_or_else(|| s3_error!(NoSuchKey))?;
            Ok((object.clone(), File::open(path).map_err(failed)?))
        })?
    }

    pub fn draft(&self) -> S3Result<Draft> {
        let path = self.root.join(DRAFTS).join(rand::random::<u128>().to_string());
        Ok(Draft { file: File::create_new(&path).map_err(failed)?, synced_bytes: 0, path })
    }

    /// A log node may share this disk, and its syncs wait for all that the disk has been given. So large writes go to it one at a
    /// time. See journal/disk-bytes.md.
    pub fn sync_in_turn(&self, draft: &Draft, unsynced_bytes: u64) -> S3Result<()> {
        let _turn = (unsynced_bytes >= SMALL_SYNC_BYTES).then(|| self.large_sync.lock());
        draft.file.sync_all().map_err(failed)
    }

    pub fn commit(
        &self,
        bucket: &str,
        mut draft: Draft,
        object: ObjectMetadata,
        condition: &Condition,
    ) -> S3Result<()> {
        let mut trailer = serde_json::to_vec(&object).map_err(S3Error::internal_error)?;
        trailer.extend((trailer.len() as u32).to_le_bytes());
        draft.file.write_all(&trailer).map_err(failed)?;
        if !is_hidden(bucket) {
            self.sync_in_turn(&draft, object.size_bytes - draft.synced_bytes)?;
        }

        let path = self.path(bucket, &object.key);
        let _old = hold_open(&path);
        let outcome = {
            let mut index = self.index.lock();
            let objects = index.get_mut(bucket).ok_or_else(no_bucket)?;
            condition.check(objects.get(&object.key).map(Arc::as_ref), || s3_error!(PreconditionFailed)).and_then(
                |()| {
                    fs::rename(&draft.path, &path).map_err(failed)?;
                    objects.insert(object.key.clone(), Arc::new(object));
                    self.created.fetch_add(u64::from(!is_hidden(bucket)), Relaxed);
                    Ok(())
                },
            )
        };
        // A refusal says that the winner's object exists, so that too must last.
        sync(&self.root.join(bucket)).map_err(failed)?;
        outcome
    }

    pub fn delete(&self, bucket: &str, keys: &[String]) -> S3Result<()> {
        for key in keys {
            let path = self.path(bucket, key);
            let _old = hold_open(&path);
            let mut index = self.index.lock();
            if index.get_mut(bucket).ok_or_else(no_bucket)?.remove(key).is_some() {
                fs::remove_file(path).map_err(failed)?;
            }
        }
        sync(&self.root.join(bucket)).map_err(failed)
    }

    fn path(&self, bucket: &str, key: &str) -> PathBuf {
        self.root.join(bucket).join(hex(&Sha256::checksum(key.as_bytes())))
    }
}

/// Such a bucket is the emulator's own, and its objects are not synced.
fn is_hidden(bucket: &str) -> bool {
    bucket.starts_with('.')
}

/// Freeing a large file is slow. While it is open, that is put off until the lock has been released.
fn hold_open(path: &Path) -> Option<File> {
    File::open(path).ok()
}

fn read_bucket(folder: &Path) -> io::Result<Bucket> {
    let mut bucket = Bucket::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        match read_description(&File::open(&path)?) {
            Some(object) => drop(bucket.insert(object.key.clone(), Arc::new(object))),
            None => tracing::warn!(path = %path.display(), "skipping a file that is not a whole object"),
        }
    }
    Ok(bucket)
}

fn read_description(file: &File) -> Option<ObjectMetadata> {
    let (end, mut length) = (file.metadata().ok()?.len().checked_sub(4)?, [0; 4]);
    file.read_exact_at(&mut length, end).ok()?;
    let start = end.checked_sub(u32::from_le_bytes(length).into())?;
    let mut json = vec![0; (end - start) as usize];
    file.read_exact_at(&mut json, start).ok()?;
    serde_json::from_slice(&json).ok().filter(|object: &ObjectMetadata| object.size_bytes == start)
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn no_bucket() -> S3Error {
    s3_error!(NoSuchBucket)
}

pub(crate) fn failed(error: io::Error) -> S3Error {
    tracing::error!(%error, "the disk failed");
    S3Error::internal_error(error)
}

pub(crate) fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
