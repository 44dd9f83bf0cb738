//! The places in object storage that a statement may name.
//!
//! A location is a bucket and some whole path segments. It has no room for an endpoint or for credentials, and no two
//! spellings of one path. So whether it lies within another is a comparison of segments: `s3://b/data` covers
//! `s3://b/data/x`, and not `s3://b/database`.

use std::fmt;
use std::str::FromStr;

use object_store::path::Path;
use serde::{Deserialize, Serialize};
use silt_core::access::denied;
use silt_core::{Error, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketLocation {
    bucket: String,
    /// It has no slash at either end, and is empty for the whole bucket.
    path: String,
}

impl BucketLocation {
    pub fn bucket(&self) -> &str {
        &self.bucket
    }

    pub fn path(&self) -> &str {
        &self.path
    }

    /// Whether `other` is this location, or lies below it.
    pub fn covers(&self, other: &Self) -> bool {
        let is_below = |rest: &str| self.path.is_empty() || rest.is_empty() || rest.starts_with('/');
        self.bucket == other.bucket && other.path.strip_prefix(&self.path).is_some_and(is_below)
    }

    /// Where a cluster with this `--store` keeps its objects, unless that is a folder. It is read as the store reads it.
    pub(crate) fn of_store(url: &str) -> Result<Option<Self>> {
        let Some(place) = url.strip_prefix("s3://") else { return Ok(None) };
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let path = Path::parse(prefix).map_err(Error::internal)?.into();
        Ok(Some(Self { bucket: bucket.to_ascii_lowercase(), path }))
    }
}

impl FromStr for BucketLocation {
    type Err = Error;

    /// The error never quotes the text, which may hold a secret.
    fn from_str(url: &str) -> Result<Self> {
        let refuse = |why: &str| denied(format!("permission denied for this location: {why}"));
        let place = url.strip_prefix("s3://").ok_or_else(|| refuse("it must be of the form s3://bucket/prefix"))?;
        let (bucket, path) = place.split_once('/').unwrap_or((place, ""));
        let is_plain = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b".-_".contains(&byte);
        if !bucket.starts_with(|first: char| first.is_ascii_alphanumeric()) || !bucket.bytes().all(is_plain) {
            return Err(refuse("it must begin with the name of a bucket, and cannot name an endpoint or credentials"));
        }
        let path = path.strip_suffix('/').filter(|rest| !rest.is_empty()).unwrap_or(path);
        // Some servers and proxies take a backslash for a slash, or decode a path twice.
        let is_ambiguous = |segment: &str| {
            let decoded = segment.to_ascii_lowercase().replace("%2e", ".");
            matches!(&*decoded, "" | "." | "..") || ["\\", "%2f", "%5c"].iter().any(|it| decoded.contains(it))
        };
        if !path.is_empty() && path.split('/').any(is_ambiguous) {
            return Err(refuse("its path has a segment that is empty, is . or .., or hides a slash"));
        }
        if path.contains(['?', '#']) || path.contains(char::is_control) {
            return Err(refuse("its path cannot have a query, a fragment or a control character"));
        }
        Ok(Self { bucket: bucket.to_owned(), path: path.to_owned() })
    }
}

impl fmt::Display for BucketLocation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s3://{}/{}", self.bucket, self.path)
    }
}

/// Which locations a node lets statements use.
pub(crate) struct LocationPolicy {
    pub allowed: Vec<BucketLocation>,
    pub own: Option<BucketLocation>,
}

impl LocationPolicy {
    pub fn check(&self, location: &BucketLocation) -> Result<()> {
        // A location above the cluster's own would list the cluster's objects with the others.
        let why = if self.own.as_ref().is_some_and(|own| own.covers(location) || location.covers(own)) {
            "the cluster keeps its own objects there"
        } else if !self.allowed.iter().any(|allowed| allowed.covers(location)) {
            "it is not under any prefix that --allow-location gives"
        } else {
            return Ok(());
        };
        Err(denied(format!("permission denied for {location}: {why}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_allowed(allowed: &str, url: &str) -> bool {
        let own = BucketLocation::of_store("s3://b/clusters/one/").unwrap();
        let policy = LocationPolicy { allowed: vec![allowed.parse().unwrap()], own };
        let outcome = url.parse().and_then(|location| policy.check(&location));
        outcome.inspect_err(|error| assert_eq!(error.sql_state().as_str(), "42501")).is_ok()
    }

    #[test]
    fn a_prefix_is_matched_by_whole_segments() {
        for url in ["s3://b/data", "s3://b/data/", "s3://b/data/day=1/a b.csv"] {
            assert!(is_allowed("s3://b/data", url) && is_allowed("s3://b/data/", url), "{url}");
        }
        for url in ["s3://b/database", "s3://b/dat", "s3://b", "s3://bb/data", "s3://b/other/data"] {
            assert!(!is_allowed("s3://b/data", url), "{url}");
        }
    }

    #[test]
    fn the_clusters_own_prefix_is_refused_whatever_is_allowed() {
        for url in ["s3://b", "s3://b/", "s3://b/clusters", "s3://b/clusters/one", "s3://b/clusters/one/cluster"] {
            assert!(!is_allowed("s3://b", url) && !is_allowed(url, url), "{url}");
        }
        assert!(is_allowed("s3://b", "s3://b/clusters/one-more"));
    }

    #[test]
    fn no_spelling_escapes_its_prefix_or_names_an_endpoint() {
        let paths = ["../x", "%2E%2e/x", "./x", "/x", "x//", "..\\x", "..%2Fx", "x?endpoint=y", "x#y", "x\n"];
        for path in paths {
            assert!(!is_allowed("s3://b/data", &format!("s3://b/data/{path}")), "{path}");
        }
        for url in
            ["s3://key:secret@b/data", "s3://b:9000/data", "http://b/data", "/data", "s3://B/data", "s3://b//data"]
        {
            assert!(!is_allowed("s3://b/data", url), "{url}");
        }
        assert!(!"s3://key:secret@b/data".parse::<BucketLocation>().unwrap_err().message.contains("secret"));
    }
}
