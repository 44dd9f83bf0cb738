//! The files that a load takes from a folder, on this machine or in a bucket. Both are in order of their whole names.

use std::path::{Component, Path};

use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_store::{BucketLocation, ExternalObject, ExternalStore};

use crate::input::FileVersion;
use crate::{InputFile, exports, folder, malformed};

/// There is at least one. `is_folder` says that the location does not mean an object of that very name.
pub async fn list_objects(
    store: &ExternalStore,
    location: &BucketLocation,
    is_folder: bool,
) -> Result<Vec<ExternalObject>> {
    let mut objects = Vec::new();
    for object in store.list(location).await? {
        let below = object.key.strip_prefix(location.path()).unwrap_or(&object.key);
        if !(is_folder && below.is_empty()) && folder::is_data(below).map_err(|error| error.context(location))? {
            objects.push(object);
        }
    }
    if objects.is_empty() {
        let place = if is_folder { "under" } else { "at or under" };
        return Err(Error::invalid(
            SqlState::UNDEFINED_FILE,
            format!("there is no object with data {place} {location}"),
        ));
    }
    Ok(objects)
}

/// The sources that are files, and the files under those that are folders. Empty ones are left out.
pub fn list_local(sources: &[&Path]) -> Result<Vec<InputFile>> {
    let (mut files, mut kinds) = (Vec::new(), Vec::new());
    let shared = sources.iter().map(|source| common_components(source, sources[0])).min().unwrap_or(0);
    for source in sources {
        let first = files.len();
        add_files(source, "", &mut files)?;
        files[first..].sort_by_cached_key(InputFile::name);
        if source.is_dir() {
            exports::check_whole(
                Vec::from_iter(files[first..].iter().map(InputFile::name)).iter().map(String::as_str),
            )?;
        }
        if files.len() > first {
            let own = source.components().skip(shared).filter(|it| matches!(it, Component::Normal(_)));
            let own = own.map(|name| format!("{}/", name.as_os_str().display())).collect::<String>();
            kinds.push((source, folder::is_data(&own).map_err(|error| error.context(source.display()))?));
        }
    }
    // A shell's `out/*` names a writer's own files along with its data.
    match kinds.iter().find(|(_, is_data)| !is_data) {
        Some((source, _)) if kinds.iter().any(|&(_, is_data)| is_data) => Err(malformed(format!(
            "{} is named as a writer's own files are; name its folder to pass over it, or load it by itself",
            source.display()
        ))),
        _ => Ok(files),
    }
}

fn common_components(a: &Path, b: &Path) -> usize {
    a.components().zip(b.components()).take_while(|(a, b)| a == b).count()
}

/// `below` is the end of `path` that is below the source.
fn add_files(path: &Path, below: &str, files: &mut Vec<InputFile>) -> Result<()> {
    let failed = |error| Error::invalid(SqlState::IO_ERROR, format!("{}: {error}", path.display()));
    let metadata = path.metadata().map_err(failed)?;
    if metadata.is_file() {
        files.extend(
            (metadata.len() > 0).then(|| InputFile::Local { path: path.into(), version: FileVersion::of(&metadata) }),
        );
        return Ok(());
    } else if !metadata.is_dir() {
        return Err(failed(std::io::Error::other("it is neither a file nor a folder; for a pipe, use psql's \\copy")));
    }
    for entry in path.read_dir().map_err(failed)? {
        let entry = entry.map_err(failed)?;
        let below = format!("{below}/{}", entry.file_name().display());
        let slash = if entry.path().is_dir() { "/" } else { "" };
        if folder::is_data(&format!("{below}{slash}")).map_err(|error| error.context(path.display()))? {
            add_files(&entry.path(), &below, files)?;
        }
    }
    Ok(())
}
