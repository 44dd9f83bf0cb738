//! The names of the parts that `COPY … TO` writes, which show whether a folder has all of them.
//!
//! ```text
//! part-000000-siltID-more.parquet     part-000001-siltID-more.parquet     part-000002-siltID.parquet
//! ```
//!
//! Every part but the last promises the next, and every part but the first follows one. So no proper subset of an export
//! passes for a whole one, in whatever order its parts are put or deleted.

use std::collections::BTreeSet;

use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

/// The key of a note in a part's footer: a JSON array with the names of the columns whose texts are plain `NUMERIC`s.
pub const NUMERIC_COLUMNS: &str = "silt:numeric_columns";

const MORE: &str = "-more";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExportPart<'a> {
    pub folder: &'a str,
    /// It is random, and the same for all the parts of one statement.
    pub id: &'a str,
    pub number: u32,
    pub is_last: bool,
}

impl<'a> ExportPart<'a> {
    pub fn at(path: &'a str) -> Option<Self> {
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        let (number, rest) = name.strip_prefix("part-")?.strip_suffix(".parquet")?.split_once("-silt")?;
        let id = rest.strip_suffix(MORE).unwrap_or(rest);
        Some(Self { folder, id, number: number.parse().ok()?, is_last: id == rest })
    }

    /// Its name within its folder.
    pub fn name(&self) -> String {
        format!("part-{:06}-silt{}{}.parquet", self.number, self.id, if self.is_last { "" } else { MORE })
    }
}

/// Fails unless the files have all the parts of each export that they have any of, and only one export in each folder.
pub fn check_whole<'a>(paths: impl IntoIterator<Item = &'a str>) -> Result<()> {
    let refuse = |message: String, hint| Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message).with_hint(hint));
    let parts = BTreeSet::from_iter(paths.into_iter().filter_map(ExportPart::at));
    for (folder, parts) in &parts.iter().chunk_by(|part| part.folder) {
        let parts = Vec::from_iter(parts);
        // A put of a failed export may land after its clean-up, beside the parts of the next.
        if !parts.iter().map(|part| part.id).all_equal() {
            let message =
                format!("{folder} has parts of more than one export, so some may be left from one that failed");
            return refuse(message, "Delete those, or give each export its own folder.");
        }
        let gap = parts.iter().zip(0..).position(|(part, number)| part.number != number);
        if let Some(number) = gap.or(parts.last().filter(|last| !last.is_last).map(|_| parts.len())) {
            let message =
                format!("{folder} lacks part {number} of its export, which may have failed or still be running");
            return refuse(message, "Export again, or name the parts to be loaded one by one.");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_part_of_an_export_passes_for_the_whole() {
        let part = |number| format!("f/{}", ExportPart { folder: "", id: "1f", number, is_last: number == 3 }.name());
        for parts in (0..4).map(part).powerset() {
            assert_eq!(check_whole(parts.iter().map(String::as_str)).is_ok(), parts.len() % 4 == 0, "{parts:?}");
        }
    }

    #[test]
    fn an_export_whose_parts_promise_nothing_is_whole() {
        assert_eq!(check_whole(["f/part-000000-silt1f.parquet", "f/part-000001-silt1f.parquet", "f/other"]), Ok(()));
    }
}
