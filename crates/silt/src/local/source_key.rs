//! The key with which a cluster on one machine encrypts the passwords of its sources. It is in the cluster's folder, outside the store.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use itertools::Itertools;
use silt_host::sealing::{SOURCE_KEY_FILE, SealingKeys};

use super::plan::ClusterSpec;
use crate::node::read_source_keys;

pub(super) fn checked_path(text: &str) -> Result<PathBuf, String> {
    read_source_keys(Path::new(text)).map(|_| text.into()).map_err(|error| format!("{error:#}"))
}

/// Makes sure that the folder has a key. Those that are given go first, and none is ever removed.
pub(super) fn provide(plan: &ClusterSpec, given: Option<&Path>) -> Result<()> {
    let read = |path: &Path| if path.exists() { read_source_keys(path) } else { Ok(Vec::new()) };
    let path = plan.dir.join(SOURCE_KEY_FILE);
    let own = read(&path)?;
    let mut keys = [given.map_or(Ok(Vec::new()), read)?, own.clone()].concat();
    let store = Path::new(&plan.store);
    if keys.is_empty() && store.is_absolute() {
        // The store is in the folder of the cluster that this one is restored from.
        keys = read(&store.with_file_name(SOURCE_KEY_FILE))?;
    }
    if keys.is_empty() {
        keys.push(SealingKeys::generate()?.trim_end().to_owned());
    }
    let keys = keys.into_iter().unique().collect_vec();
    if keys == own {
        return Ok(());
    }
    let draft = path.with_extension("new");
    let save = || {
        let mut file = std::fs::File::create(&draft)?;
        writeln!(file, "{}", keys.join("\n"))?;
        file.sync_all()?;
        std::fs::rename(&draft, &path)?;
        std::fs::File::open(&plan.dir)?.sync_all()
    };
    save().with_context(|| path.display().to_string())
}
