//! The two version numbers of Silt's formats, and how a stored type reads its older layouts.
//!
//! A build writes only [`DATA_VERSION`], and reads every version up to it. All stored formats share that one number,
//! because they share types: the catalog, for example, is inside both the log's snapshots and the manifests. So a field
//! can say when it was added, without knowing which formats hold it:
//!
//! ```ignore
//! #[serde(deserialize_with = "silt_core::version::since::<3, _, _>")]
//! pub roles: Vec<Role>,
//! ```
//!
//! Messages are never read across versions: nodes talk to each other only if both numbers are equal.
//!
//! Tests compare every format with its record in `tests/formats/`, and fail if a released layout changes.
//! `docs/formats.md` has the steps.

use std::cell::Cell;
use std::thread::LocalKey;

use serde::{Deserialize, Deserializer};

use crate::{Error, Result};

/// The version of everything that outlives a process.
///
/// 1. The first version.
/// 2. The header of a proposal has an envelope, and so a version of its own.
/// 3. The catalog has the rosters of the query nodes, and `cluster.json` has the memory of its nodes.
/// 4. The catalog has a heat map.
/// 5. The catalog has roles and privileges, and a transaction names its role. Key indexes have page directories.
/// 6. The body of a proposal may be compressed with Zstandard.
/// 7. The catalog has schemas and comments, a view has the meanings of its names, and a role has a search path.
/// 8. Tables have sequences and named constraints. Columns may be times, intervals or arrays, and may round seconds.
/// 9. The catalog has loads, and `cluster.json` has the locations that `COPY` may use.
/// 10. A schema has the sequences that no column uses yet.
/// 11. A view has an id.
/// 12. A commit names what it relied on in the catalog, and a schema has the version of its last migration.
///     A commit is held to bounds and says how its rows grow, and the log keeps the budgets of the delta nodes.
///     The catalog has the log's last mark, entries and jobs have a steady time, and a key index has a digest.
///     A log node has a watermark, marks the first entry of each write, and knows whether it has been replaced.
///     A column may be a `CHAR(n)`, and the catalog has the last revocation of a right.
/// 13. A column can be given another type while its table is rewritten.
///     The catalog has the last privileges on the objects that have been dropped.
/// 14. A mark in the bucket has the address at which it was put, and the catalog counts the marks that had no witness.
/// 15. The catalog has the bounds of only some of a wide file's columns.
///     It also names the nodes that disagree about the store.
/// 16. A column may be a plain `NUMERIC`, with a scale for each value.
///     The catalog has checks, rollups, sources and kept checkpoints. There are backups.
/// 17. An entry of a backup says where its author was, and the catalog remembers the checkpoints that a backup may have.
/// 18. Not released yet, so its layout may still change.
pub const DATA_VERSION: u16 = 18;

/// The data version of the last release. Layouts up to this one are frozen. A later one is open: `make formats` records it
/// again at each change, so builds between two releases may not read each other's data.
pub const RELEASED_DATA_VERSION: u16 = 17;

/// The version of the messages between nodes. It need not be raised together with [`DATA_VERSION`].
pub const PROTOCOL_VERSION: u16 = 18;

thread_local! {
    /// Serde has no way to hand context to a nested field. Decoding never yields, so the thread can carry it.
    static BEING_READ: Cell<u16> = const { Cell::new(DATA_VERSION) };
    static BEING_WRITTEN: Cell<u16> = const { Cell::new(DATA_VERSION) };
}

/// Reads a field that was added in data version `ADDED`. Older data has no bytes for it, and gets the default.
pub fn since<'de, const ADDED: u16, D, T>(from: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    assert!(ADDED <= DATA_VERSION, "raise DATA_VERSION to {ADDED}");
    if being_read() < ADDED { Ok(T::default()) } else { T::deserialize(from) }
}

/// The version of the data that this thread is decoding, for the changes that [`since`] does not cover.
pub fn being_read() -> u16 {
    BEING_READ.get()
}

/// Runs `decode` on data of this version.
pub fn reading_as<T>(version: u16, decode: impl FnOnce() -> T) -> T {
    with_version(&BEING_READ, version, decode)
}

pub(crate) fn being_written() -> u16 {
    BEING_WRITTEN.get()
}

/// Runs `encode` with this version on its envelopes, though with today's layouts. It is only for making a lost object again, whose
/// checksum then shows whether those were the same.
pub fn writing_as<T>(version: u16, encode: impl FnOnce() -> T) -> T {
    with_version(&BEING_WRITTEN, version, encode)
}

fn with_version<T>(key: &'static LocalKey<Cell<u16>>, version: u16, work: impl FnOnce() -> T) -> T {
    /// Restores the version after a panic too, since query threads outlive those.
    struct RestoreVersion(&'static LocalKey<Cell<u16>>, u16);

    impl Drop for RestoreVersion {
        fn drop(&mut self) {
            self.0.set(self.1);
        }
    }

    let _restore = RestoreVersion(key, key.replace(version));
    work()
}

/// Refuses data that a newer build wrote. `what` names it in the error.
pub fn check_readable(what: &str, version: u16) -> Result<()> {
    if version > DATA_VERSION {
        return Err(Error::unsupported(format!(
            "{what} has data version {version}, but this build of Silt reads only versions up to {DATA_VERSION}. \
             Upgrade to the build that wrote it, or a later one"
        )));
    }
    Ok(())
}
