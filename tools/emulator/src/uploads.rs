//! Multipart uploads, kept as ordinary objects in a hidden bucket, so that they too survive a restart.
//!
//! ```text
//! {id}/{bucket}/{key}     empty: the upload exists, and has these attributes
//! {id}#{part number}      a part
//! ```
//!
//! A part is not synced, because it is usually copied into its object and removed within seconds, and the disk would take
//! every byte twice. One that a loss of power has torn is removed at the next start, and its upload then cannot be completed.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use s3s::crypto::{Checksum, Md5};
use s3s::dto::CompletedPart;
use s3s::{S3Result, s3_error};

use crate::buckets::{Attributes, Buckets, Condition, ObjectMetadata, failed, hex};

pub(crate) const UPLOADS: &str = ".uploads";
const SMALLEST_PART_BYTES: u64 = 5 << 20;
const MOST_PARTS: i32 = 10_000;
/// What a lifecycle rule does for a real bucket: without it, every writer that crashed would leak its parts.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

pub(crate) fn prepare(buckets: &Buckets) -> S3Result<()> {
    buckets.create_bucket(UPLOADS).map_err(failed)?;
    remove_abandoned(buckets)?;
    remove_torn_parts(buckets)
}

fn remove_torn_parts(buckets: &Buckets) -> S3Result<()> {
    for part in below(buckets, "")?.iter().filter(|object| object.size_bytes > 0) {
        let mut contents = BufReader::new(buckets.read(UPLOADS, &part.key)?.1.take(part.size_bytes));
        let mut digest = Md5::new();
        while let piece @ [_, ..] = contents.fill_buf().map_err(failed)? {
            digest.update(piece);
            let length = piece.len();
            contents.consume(length);
        }
        if hex(&digest.finalize()) != part.etag {
            buckets.delete(UPLOADS, std::slice::from_ref(&part.key))?;
        }
    }
    Ok(())
}

fn remove_abandoned(buckets: &Buckets) -> S3Result<()> {
    let old = below(buckets, "")?.into_iter().filter(|it| it.modified.elapsed().is_ok_and(|age| age > ABANDONED_AFTER));
    let keys = Vec::from_iter(old.map(|object| object.key.clone()));
    if keys.is_empty() { Ok(()) } else { buckets.delete(UPLOADS, &keys) }
}

fn below(buckets: &Buckets, prefix: &str) -> S3Result<Vec<Arc<ObjectMetadata>>> {
    buckets.inspect(UPLOADS, |objects| {
        let found = objects.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
        found.map(|(_, object)| object.clone()).collect()
    })
}

pub(crate) struct Upload {
    pub id: String,
    pub bucket: String,
    pub key: String,
}

impl Upload {
    pub fn begin(buckets: &Buckets, bucket: String, key: String, attributes: Attributes) -> S3Result<Self> {
        buckets.inspect(&bucket, |_| ())?;
        remove_abandoned(buckets)?;
        let upload = Self { id: format!("{:032x}", rand::random::<u128>()), bucket, key };
        let (key, modified) = (upload.marker_key(), SystemTime::now());
        let marker = ObjectMetadata { key, size_bytes: 0, etag: String::new(), modified, attributes };
        buckets.commit(UPLOADS, buckets.draft()?, marker, &Condition::default())?;
        Ok(upload)
    }

    /// The unfinished uploads to a bucket, and when each began.
    pub fn all(buckets: &Buckets, bucket: &str) -> S3Result<Vec<(Self, SystemTime)>> {
        buckets.inspect(bucket, |_| ())?;
        Ok(Vec::from_iter(below(buckets, "")?.iter().filter_map(|marker| {
            let (id, place) = marker.key.split_once('/')?;
            let key = place.strip_prefix(bucket)?.strip_prefix('/')?;
            Some((Self { id: id.into(), bucket: bucket.into(), key: key.into() }, marker.modified))
        })))
    }

    /// Where in [`UPLOADS`] that part goes.
    pub fn part_key(&self, buckets: &Buckets, number: i32) -> S3Result<String> {
        self.marker(buckets)?;
        if !(1..=MOST_PARTS).contains(&number) {
            return Err(s3_error!(InvalidArgument, "Part numbers run from 1 to {MOST_PARTS}."));
        }
        Ok(format!("{}#{number:05}", self.id))
    }

    pub fn parts(&self, buckets: &Buckets) -> S3Result<Vec<(i32, Arc<ObjectMetadata>)>> {
        self.marker(buckets)?;
        let parts = below(buckets, &format!("{}#", self.id))?.into_iter();
        Ok(parts.filter_map(|part| Some((part.key.rsplit_once('#')?.1.parse().ok()?, part))).collect())
    }

    /// Returns the object's tag.
    pub fn complete(&self, buckets: &Buckets, parts: &[CompletedPart], condition: &Condition) -> S3Result<String> {
        let attributes = self.marker(buckets)?.attributes.clone();
        if parts.is_empty() || !parts.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let (mut draft, mut size_bytes, mut digest) = (buckets.draft()?, 0, Md5::new());
        for (index, named) in parts.iter().enumerate() {
            let key = self.part_key(buckets, named.part_number.unwrap_or(0))?;
            let (part, file) = buckets.read(UPLOADS, &key).map_err(|_| s3_error!(InvalidPart))?;
            if named.e_tag.as_ref().is_none_or(|etag| etag.value() != part.etag) {
                return Err(s3_error!(InvalidPart));
            }
            if part.size_bytes < SMALLEST_PART_BYTES && index + 1 < parts.len() {
                return Err(s3_error!(EntityTooSmall));
            }
            size_bytes += io::copy(&mut file.take(part.size_bytes), &mut draft.file).map_err(failed)?;
            // A log node may share this disk, and its sync would wait behind one of the whole object.
            buckets.sync_in_turn(&draft, part.size_bytes)?;
            draft.synced_bytes = size_bytes;
            digest.update(&u128::from_str_radix(&part.etag, 16).unwrap_or(0).to_be_bytes());
        }
        let etag = format!("{}-{}", hex(&digest.finalize()), parts.len());
        let (key, modified) = (self.key.clone(), SystemTime::now());
        let object = ObjectMetadata { key, size_bytes, etag: etag.clone(), modified, attributes };
        buckets.commit(&self.bucket, draft, object, condition)?;
        self.end(buckets)?;
        Ok(etag)
    }

    pub fn end(&self, buckets: &Buckets) -> S3Result<()> {
        let parts = self.parts(buckets)?.into_iter().map(|(_, part)| part.key.clone());
        buckets.delete(UPLOADS, &Vec::from_iter([self.marker_key()].into_iter().chain(parts)))
    }

    fn marker_key(&self) -> String {
        format!("{}/{}/{}", self.id, self.bucket, self.key)
    }

    fn marker(&self, buckets: &Buckets) -> S3Result<Arc<ObjectMetadata>> {
        let marker = buckets.inspect(UPLOADS, |objects| objects.get(&self.marker_key()).cloned())?;
        marker.ok_or_else(|| s3_error!(NoSuchUpload))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_restart_keeps_sound_parts_and_removes_torn_ones() {
        let folder = tempfile::tempdir().unwrap();
        let start = || {
            let buckets = Buckets::open(folder.path()).unwrap();
            prepare(&buckets).unwrap();
            buckets
        };
        let buckets = start();
        buckets.create_bucket("b").unwrap();
        let upload = Upload::begin(&buckets, "b".into(), "k".into(), Attributes::default()).unwrap();
        for (number, on_disk) in [(1, b"rows"), (2, b"ro\0\0")] {
            let (key, etag) = (upload.part_key(&buckets, number).unwrap(), hex(&Md5::checksum(b"rows")));
            let (modified, attributes) = (SystemTime::now(), Attributes::default());
            let mut draft = buckets.draft().unwrap();
            draft.file.write_all(on_disk).unwrap();
            let part = ObjectMetadata { key, size_bytes: 4, etag, modified, attributes };
            buckets.commit(UPLOADS, draft, part, &Condition::default()).unwrap();
        }
        drop(buckets);
        assert_eq!(Vec::from_iter(upload.parts(&start()).unwrap().into_iter().map(|(number, _)| number)), [1]);
    }
}
