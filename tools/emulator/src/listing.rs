//! One page of a listing, for both versions of the call.
//!
//! Each machine offers the objects that would make its own page, and one more. The page is then cut from them all.

use std::ops::Bound;
use std::sync::Arc;

use s3s::dto::{CommonPrefix, ETag, Object, ObjectStorageClass};
use serde::{Deserialize, Serialize};

use crate::buckets::{Bucket, ObjectMetadata};

const MOST_KEYS: i32 = 1000;

#[derive(Serialize, Deserialize)]
pub(crate) struct Listing {
    pub bucket: String,
    prefix: String,
    delimiter: String,
    after: String,
    max_keys: i32,
}

#[derive(Default)]
pub(crate) struct Page {
    pub objects: Vec<Object>,
    pub folders: Vec<CommonPrefix>,
    pub max_keys: i32,
    /// The last key or folder, if there are more after it.
    pub next: Option<String>,
}

impl Listing {
    pub fn new(bucket: &str, prefix_delimiter_after: [&Option<String>; 3], max_keys: Option<i32>) -> Self {
        let [prefix, delimiter, after] = prefix_delimiter_after.map(|text| text.clone().unwrap_or_default());
        let max_keys = max_keys.unwrap_or(MOST_KEYS).clamp(0, MOST_KEYS);
        Self { bucket: bucket.into(), prefix, delimiter, after, max_keys }
    }

    pub fn offer(&self, bucket: &Bucket) -> Vec<ObjectMetadata> {
        self.entries(bucket).take(self.max_keys as usize + 1).map(|(_, object)| object.clone()).collect()
    }

    pub fn page(&self, offered: impl IntoIterator<Item = ObjectMetadata>) -> Page {
        let bucket = Bucket::from_iter(offered.into_iter().map(|object| (object.key.clone(), Arc::new(object))));
        let (mut page, mut last) = (Page { max_keys: self.max_keys, ..Page::default() }, None);
        for (folder, object) in self.entries(&bucket) {
            if page.len() == page.max_keys {
                page.next = last.map(str::to_owned);
                break;
            }
            last = folder.or(Some(&object.key));
            match folder {
                Some(folder) => page.folders.push(CommonPrefix { prefix: Some(folder.to_owned()) }),
                None => page.objects.push(Object {
                    key: Some(object.key.clone()),
                    size: Some(object.size_bytes as i64),
                    e_tag: Some(ETag::Strong(object.etag.clone())),
                    last_modified: Some(object.modified.into()),
                    storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
                    ..Object::default()
                }),
            }
        }
        page
    }

    /// What is listed, in order: an object, or a folder with its first object.
    fn entries<'a>(&'a self, bucket: &'a Bucket) -> impl Iterator<Item = (Option<&'a str>, &'a ObjectMetadata)> {
        let (prefix, delimiter, mut last) = (self.prefix.as_str(), self.delimiter.as_str(), self.after.as_str());
        let start = if last < prefix { Bound::Included(prefix) } else { Bound::Excluded(last) };
        let below =
            bucket.range::<str, _>((start, Bound::Unbounded)).take_while(move |(key, _)| key.starts_with(prefix));
        below.filter_map(move |(key, object)| {
            let delimiter_at = key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty());
            let folder = delimiter_at.map(|at| &key[..prefix.len() + at + delimiter.len()]);
            (folder != Some(std::mem::replace(&mut last, folder.unwrap_or(key)))).then_some((folder, &**object))
        })
    }
}

impl Page {
    pub fn len(&self) -> i32 {
        (self.objects.len() + self.folders.len()) as i32
    }
}
