//! Which files of a folder are data, and the values that their paths hold.
//!
//! ```text
//! orders/region=eu/part-0.parquet         data, and each of its rows has region = 'eu'
//! orders/_temporary/0/part-0.parquet      a writer's own, as is any name that begins with _ or a dot
//! orders/_delta_log/000.json              only this says which of the parts count, so the folder is refused
//! ```

use percent_encoding::percent_decode_str;
use silt_core::{Error, Result};

use crate::malformed;
use crate::text::extension;

/// How Hive, and all that follow it, name the partition of nulls.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// Folders that hold the log of a table, beside which lie files whose rows have been deleted or were never committed.
const TABLE_LOGS: [(&str, &str); 3] =
    [("_delta_log", "a Delta Lake table"), (".hoodie", "a Hudi table"), ("_spark_metadata", "a stream of Spark's")];

/// No writer names a file of its own so.
const DATA_EXTENSIONS: [&str; 5] = ["csv", "tsv", "parquet", "jsonl", "ndjson"];

/// Whether a file or folder is to be loaded. `path` is its path below the folder that the user named, and ends in a slash for a folder.
pub fn is_data(path: &str) -> Result<bool> {
    for name in path.split('/') {
        if let Some((_, what)) = TABLE_LOGS.iter().find(|(log, _)| name == *log) {
            return Err(Error::unsupported(format!(
                "it has {name}, so it is {what}, whose files may hold rows that do not count; export its rows first"
            )));
        } else if name.starts_with('_') && path.ends_with(name) && DATA_EXTENSIONS.contains(&&*extension(name)) {
            return Err(malformed(format!(
                "{name} is ambiguous, since it is named both as data and as a file that readers pass over; \
                 rename it or move it, or load it by its own name"
            )));
        } else if name.starts_with('.') || name.starts_with('_') && !name.contains('=') {
            return Ok(false);
        }
    }
    Ok(![".crc", "._COPYING_"].iter().any(|suffix| path.ends_with(suffix)))
}

/// The name and value of each folder in a file's path that is spelled `name=value`. Of two with one name, the inner counts.
pub fn values_in(path: &str) -> Result<Vec<(String, Option<String>)>> {
    let decoded = |text: &str| match percent_decode_str(text).decode_utf8() {
        Ok(text) => Ok(text.into_owned()),
        Err(_) => Err(malformed(format!("{text}, in the name of a folder, is not UTF-8"))),
    };
    let folders = path.rsplit_once('/').map_or("", |(folders, _)| folders).split('/');
    let mut values = Vec::<(String, Option<String>)>::new();
    for (name, value) in folders.filter_map(|folder| folder.split_once('=')).filter(|(name, _)| !name.is_empty()) {
        let name = decoded(name)?;
        values.retain(|(outer, _)| *outer != name);
        values.push((name, (value != NULL_PARTITION).then(|| decoded(value)).transpose()?));
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writers_own_files_are_not_data() {
        for path in ["a.csv", "x/a_b.csv", "_day=1/a", ""] {
            assert_eq!(is_data(path), Ok(true), "{path}");
        }
        for path in
            ["_SUCCESS", "_t.csv/a", "x/.a.crc", "a.crc", "_temporary/0/k=1/a", ".spark-staging/k=1/a", "a._COPYING_"]
        {
            assert_eq!(is_data(path), Ok(false), "{path}");
        }
        assert!(is_data("t/_2026.csv").unwrap_err().message.contains("ambiguous"));
        assert!(is_data("t/_delta_log/0.json").unwrap_err().message.contains("Delta Lake"));
    }

    #[test]
    fn values_are_unescaped_and_only_folders_have_them() {
        let values = values_in("s3://b/k=0/k=a%20b%2Fc/e=/n=__HIVE_DEFAULT_PARTITION__/p=5%/x=1.csv").unwrap();
        let values = Vec::from_iter(values.iter().map(|(name, value)| (&**name, value.as_deref())));
        assert_eq!(values, [("k", Some("a b/c")), ("e", Some("")), ("n", None), ("p", Some("5%"))]);
    }
}
