//! Searches the source for formats that have no record, and so neither a version nor a fuzz target.

use std::path::{Path, PathBuf};

use crate::history::repository;

/// The only files that may decode postcard directly. All others go through an envelope or a request. The log's snapshot
/// is compressed inside a reply, whose version has been checked, and it has the recorded layout of another reply.
const POSTCARD_DECODERS: [&str; 6] =
    ["log/src/snapshot.rs", "envelope.rs", "rpc.rs", "codec.rs", "entry.rs", "formats/src/lib.rs"];

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// The text of each source file that is not a test, up to the module of tests at its end.
fn sources() -> Vec<(PathBuf, String)> {
    let crates = repository().join("crates").read_dir().unwrap();
    let files = crates.flat_map(|entry| files_in(&entry.unwrap().path().join("src")));
    let is_code = |path: &PathBuf| !path.to_string_lossy().ends_with("tests.rs") && !path.ends_with("inventory.rs");
    let read = |path: PathBuf| {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        (path, text.split("\nmod tests {").next().unwrap().to_owned())
    };
    files.filter(is_code).map(read).collect()
}

/// The magic of the envelope, or the method of the request, that this line declares.
fn declared_name(line: &str) -> Option<&str> {
    if let Some((_, rest)) = line.split_once("magic: *b\"") {
        return rest.split('"').next();
    }
    let is_request = ["const METHOD", "question!(", "\" on Quick", "\" on Bulk", "\" on Entries"]
        .iter()
        .any(|sign| line.contains(sign));
    line.split('"').nth(1).filter(|_| is_request)
}

#[test]
fn every_envelope_and_request_has_a_record() {
    let records =
        ["tests/formats/stored", "tests/formats/sent"].map(|folder| files_in(&repository().join(folder))).concat();
    let records = String::from_iter(records.iter().map(|path| std::fs::read_to_string(path).unwrap()));
    let mut declared = 0;
    for (path, text) in sources() {
        for name in text.lines().filter_map(declared_name) {
            let is_recorded = records.contains(&format!("\n  {name} "));
            assert!(is_recorded, "{}: add {name} to the crate's `formats` tests", path.display());
            declared += 1;
        }
    }
    let requests = records.matches(".reply ").count();
    assert!(declared > requests, "this search no longer recognises how requests are declared");
}

#[test]
fn postcard_is_decoded_only_where_a_version_has_been_checked() {
    for (path, text) in sources() {
        let decodes = text.contains("postcard::from_") || text.contains("postcard::take_from_");
        let is_allowed = POSTCARD_DECODERS.iter().any(|allowed| path.ends_with(allowed));
        assert!(!decodes || is_allowed, "{}: use a `Format`, so that the bytes have a version", path.display());
        assert!(!path.ends_with("log/src/snapshot.rs") || text.matches("postcard::from_").count() == 1);
    }
}
