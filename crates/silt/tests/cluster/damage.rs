//! Ways to spoil real files and disks. None needs to be root.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tokio::process::Command;

use crate::harness::{Cluster, SILT, eventually};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Damage {
    Missing,
    /// It loses its last few bytes.
    Torn,
    /// One bit, in the middle.
    Flipped,
    /// A bit in every 61 bytes, so that whichever part is read is bad.
    Riddled,
}

impl Damage {
    /// In place, so that a process that has it open sees it. A file that has gone meanwhile is no matter.
    pub fn apply(self, path: &Path) {
        let Ok(file) = File::options().write(true).open(path) else { return };
        let Ok(mut bytes) = fs::read(path) else { return };
        match self {
            Self::Missing => drop(fs::remove_file(path)),
            Self::Torn => file.set_len(bytes.len().saturating_sub(5) as u64).unwrap(),
            Self::Flipped | Self::Riddled => {
                let (first, step) = if self == Self::Flipped { (bytes.len() / 2, usize::MAX) } else { (30, 61) };
                bytes.iter_mut().skip(first).step_by(step).for_each(|byte| *byte ^= 4);
                file.write_all_at(&bytes, 0).unwrap();
            }
        }
    }
}

/// All but the node's own log, in order.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files = Vec::from_iter(paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }));
    files.retain(|path| !path.ends_with("node.log"));
    files.sort();
    files
}

/// A node's folder as it once was.
pub struct OldCopy {
    folder: PathBuf,
    files: Vec<(PathBuf, Vec<u8>)>,
}

impl OldCopy {
    pub async fn of_running(cluster: &Cluster, name: &str) -> Self {
        cluster.pause(name).await;
        let copy = Self::of(&cluster.dir.join(name));
        cluster.resume(name).await;
        copy
    }

    pub fn of(folder: &Path) -> Self {
        let files = files_in(folder).into_iter().filter_map(|path| Some((path.clone(), fs::read(path).ok()?)));
        Self { folder: folder.into(), files: files.collect() }
    }

    pub fn roll_back(&self) {
        fs::remove_dir_all(&self.folder).unwrap();
        self.repair();
    }

    /// Puts back these files, and leaves any others.
    pub fn repair(&self) {
        for (path, bytes) in self.files.iter().filter(|(path, bytes)| !fs::read(path).is_ok_and(|now| now == *bytes)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
}

/// A small file system over a node's folder, which only that node sees, and which ends with it.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Restarts the node on it.
    pub async fn under(cluster: &Cluster, name: &str) -> Self {
        cluster.kill(name).await;
        let script = r#"mount -t tmpfs -o size=32m tmpfs "$1/$2" && exec "$0" start "$2" --dir "$1""#;
        let mut start = Command::new("unshare");
        start.args(["--map-root-user", "--mount", "sh", "-c", script, SILT]).arg(&cluster.dir).arg(name);
        assert!(start.status().await.unwrap().success(), "this test needs user and mount namespaces");
        cluster.wait_until_up(name).await;
        Self(format!("/proc/{}/root{}/{name}", cluster.node(name).await.pid.unwrap(), cluster.dir.display()).into())
    }

    /// Takes all the room that there is now.
    pub fn fill(&self) {
        let mut ballast = File::options().create(true).append(true).open(self.0.join("ballast")).unwrap();
        let error = std::iter::repeat_with(|| ballast.write_all(&[0; 4096])).find_map(Result::err).unwrap();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
    }

    pub fn free(&self) {
        fs::remove_file(self.0.join("ballast")).unwrap();
    }
}

/// One process's syncs go wrong, until this is dropped.
pub struct BadSyncs(PathBuf);

impl BadSyncs {
    /// A cluster in which they can.
    pub async fn cluster(options: &[&str]) -> Cluster {
        let mut cluster = Cluster::prepare(options).await;
        let (source, library) = (cluster.dir.join("bad_sync.c"), cluster.dir.join("bad_sync.so"));
        fs::write(&source, include_str!("bad_sync.c")).unwrap();
        let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().await;
        assert!(built.unwrap().success());
        cluster.set_variable("LD_PRELOAD", library.to_str().unwrap());
        cluster.set_variable("SYNC_FAULTS", cluster.dir.clone().to_str().unwrap());
        cluster.up().await;
        cluster
    }

    /// `fault` is `fail` or `stall`.
    pub async fn on(cluster: &Cluster, name: &str, fault: &str) -> Self {
        let flag = cluster.dir.join(format!("{}.{fault}", cluster.node(name).await.pid.unwrap()));
        File::create(&flag).unwrap();
        Self(flag)
    }
}

impl Drop for BadSyncs {
    fn drop(&mut self) {
        fs::remove_file(&self.0).ok();
    }
}

pub async fn wait_until_stopped(cluster: &Cluster, name: &str) {
    eventually(&format!("{name} to stop"), async || cluster.node(name).await.pid.is_none().then_some(())).await;
}
