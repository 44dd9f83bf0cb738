//! A folder as an object store, for a cluster on one machine.
//!
//! The `object_store` crate's local store reads and lists well, but syncs nothing. So this module does puts itself: it
//! writes a draft, syncs it, links it under its name, and syncs every folder above it.
//!
//! `link` fails if the name is taken, which makes a conditional put atomic
//! across processes, and nobody ever sees half an object.
//!
//! A shared folder that is unmounted leaves an empty one in its place. That is an outage: nothing is put there, and what is
//! not found there does not count as missing (I7).
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is the real disk; a simulation brings its own"
)]

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, PutMode,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use silt_core::ObjectName;
use silt_host::Random;

/// The library hides files whose names end in `#` and digits.
const DRAFT_PREFIX: &str = "draft#";
/// Where files cannot be locked, a draft this old was left by a process that died.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct FolderStore {
    root: Root,
    files: LocalFileSystem,
    unsynced: Arc<Unsynced>,
    /// When abandoned drafts were last removed. Only a put does that, since nothing is to change in the wrong store.
    swept_at: Mutex<Option<Instant>>,
}

#[derive(Clone, Debug)]
struct Root {
    path: PathBuf,
    /// Its device and inode, when the store was opened.
    identity: (u64, u64),
}

impl Root {
    fn open(path: &std::path::Path) -> io::Result<Self> {
        let folder = fs::metadata(path)?;
        Ok(Self { path: path.canonicalize()?, identity: (folder.dev(), folder.ino()) })
    }

    /// A folder that is mounted again may have another identity, but it also has the cluster.
    fn check_mounted(&self) -> io::Result<()> {
        let folder = fs::metadata(&self.path)?;
        if (folder.dev(), folder.ino()) == self.identity || self.path.join(ObjectName::cluster().as_str()).exists() {
            return Ok(());
        }
        Err(io::Error::other(format!("{} no longer holds the cluster; is it mounted?", self.path.display())))
    }
}

/// The objects whose names could not be synced. A sync that has failed once may later report a false success, so no
/// further attempt to put one of them succeeds. The job then takes a new name.
#[derive(Debug, Default)]
struct Unsynced(Mutex<BTreeSet<PathBuf>>);

impl Unsynced {
    fn sync(&self, target: &std::path::Path, folder: &fs::File) -> io::Result<()> {
        let outcome = folder.sync_all();
        let mut failed = self.0.lock();
        if outcome.is_err() {
            failed.insert(target.to_owned());
        } else if failed.contains(target) {
            return Err(io::Error::other(format!("an earlier sync of the name {} failed", target.display())));
        }
        outcome
    }
}

impl FolderStore {
    pub fn open(root: &std::path::Path) -> io::Result<Self> {
        silt_host::disk::Folder::open(root)?;
        let root = Root::open(root)?;
        Ok(Self {
            files: LocalFileSystem::new_with_prefix(&root.path)?.with_automatic_cleanup(true),
            root,
            unsynced: Arc::default(),
            swept_at: Mutex::default(),
        })
    }

    fn takes_a_sweep(&self) -> bool {
        let mut swept_at = self.swept_at.lock();
        let is_due = swept_at.is_none_or(|at| at.elapsed() >= SWEEP_INTERVAL);
        if is_due {
            *swept_at = Some(Instant::now());
        }
        is_due
    }

    fn unsupported<T>(&self, operation: &str) -> Result<T> {
        Err(Error::NotImplemented { operation: operation.into(), implementer: self.to_string() })
    }
}

fn remove_abandoned_drafts(root: &std::path::Path) {
    for entry in fs::read_dir(root).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX) && is_abandoned(&entry) {
            fs::remove_file(entry.path()).ok();
        }
    }
}

/// A draft is locked for as long as its writer lives. A mistake loses nothing: that put cannot link its draft, and is tried again.
fn is_abandoned(draft: &fs::DirEntry) -> bool {
    let Ok(metadata) = draft.metadata() else { return false };
    let is_old = metadata.modified().ok().and_then(|at| at.elapsed().ok()) > Some(ABANDONED_AFTER);
    // An empty one may be just about to be locked.
    is_old || (metadata.len() > 0 && fs::File::open(draft.path()).is_ok_and(|file| file.try_lock_shared().is_ok()))
}

fn failure(error: io::Error) -> Error {
    Error::Generic { store: "folder", source: error.into() }
}

/// Creates the object durably, and returns whether it got its name.
fn create(
    root: &std::path::Path,
    target: &std::path::Path,
    payload: &PutPayload,
    mode: &PutMode,
    unsynced: &Unsynced,
) -> io::Result<bool> {
    let draft = root.join(format!("{DRAFT_PREFIX}{}", Random::from_os().next_u64()));
    let linked = fs::File::create_new(&draft).and_then(|mut file| {
        file.try_lock().ok();
        payload.iter().try_for_each(|bytes| file.write_all(bytes))?;
        file.sync_all()?;
        // A delete may remove the folder again, while it is empty. Then the put fails, and is retried.
        fs::create_dir_all(target.parent().unwrap_or(root))?;
        if *mode == PutMode::Overwrite {
            return fs::rename(&draft, target).map(|()| true);
        }
        match fs::hard_link(&draft, target) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            outcome => outcome.map(|()| true),
        }
    });
    fs::remove_file(&draft).ok();
    let created = linked?;
    // The loser syncs too: it acts on the winner's object, and the winner may die before its own sync.
    for folder in target.ancestors().skip(1).take_while(|folder| folder.starts_with(root)) {
        unsynced.sync(target, &fs::File::open(folder)?)?;
    }
    Ok(created)
}

#[async_trait]
impl ObjectStore for FolderStore {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        if matches!(options.mode, PutMode::Update(_)) {
            return self.unsupported("replacing one version");
        }
        let (root, unsynced, sweeps) = (self.root.clone(), self.unsynced.clone(), self.takes_a_sweep());
        let target = self.files.path_to_filesystem(location)?;
        let put = move || {
            root.check_mounted()?;
            if sweeps {
                remove_abandoned_drafts(&root.path);
            }
            let created = create(&root.path, &target, &payload, &options.mode, &unsynced)?;
            root.check_mounted().map(|()| created)
        };
        match tokio::task::spawn_blocking(put).await? {
            Ok(true) => Ok(PutResult { e_tag: None, version: None }),
            Ok(false) => Err(Error::AlreadyExists { path: location.to_string(), source: "the name is taken".into() }),
            Err(error) => Err(failure(error)),
        }
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.unsupported("uploading in parts")
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let outcome = self.files.get_opts(location, options).await;
        if matches!(outcome, Err(Error::NotFound { .. })) {
            let root = self.root.clone();
            tokio::task::spawn_blocking(move || root.check_mounted()).await?.map_err(failure)?;
        }
        outcome
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.files.delete_stream(locations)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.files.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.files.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        self.unsupported("copying")
    }
}

impl fmt::Display for FolderStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.path.display().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_first_put_removes_the_drafts_of_dead_writers_only() {
        let root = tempfile::tempdir().unwrap();
        let [dead, live] = ["draft#1", "draft#2"].map(|name| root.path().join(name));
        [&dead, &live].into_iter().for_each(|draft| fs::write(draft, "rows").unwrap());
        let writer = fs::File::open(&live).unwrap();
        writer.lock().unwrap();
        let store = FolderStore::open(root.path()).unwrap();
        assert!(dead.exists());
        store.put_opts(&"name".into(), "x".into(), PutMode::Create.into()).await.unwrap();
        assert!(!dead.exists() && live.exists());
    }

    #[tokio::test]
    async fn a_put_whose_name_could_not_be_synced_is_not_believed_when_it_is_tried_again() {
        let root = std::env::temp_dir().join(format!("silt-unsynced-{}", std::process::id()));
        let store = FolderStore::open(&root).unwrap();
        let put = async |name: &str| store.put_opts(&name.into(), "x".into(), PutMode::Create.into()).await;
        put("linked").await.unwrap();
        // A device cannot be synced.
        store.unsynced.sync(&store.root.path.join("linked"), &fs::File::open("/dev/null").unwrap()).unwrap_err();
        let (again, other) = (put("linked").await, put("other").await);
        fs::remove_dir_all(&root).unwrap();
        assert!(matches!(again, Err(Error::Generic { .. })) && other.is_ok(), "{again:?}, {other:?}");
    }
}
