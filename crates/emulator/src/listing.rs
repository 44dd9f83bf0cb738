//! One page of a listing, for both versions of the call.

use std::ops::Bound;

use s3s::dto::{CommonPrefix, ETag, Object, ObjectStorageClass};

use crate::buckets::Bucket;

const MOST_KEYS: i32 = 1000;

#[derive(Default)]
pub(crate) struct Page {
    pub objects: Vec<Object>,
    pub folders: Vec<CommonPrefix>,
    pub max_keys: i32,
    /// The last key or folder, if there are more after it.
    pub next: Option<String>,
}

impl Page {
    pub fn of(bucket: &Bucket, prefix: &str, delimiter: &str, after: &str, max_keys: Option<i32>) -> Self {
        let mut page = Self { max_keys: max_keys.unwrap_or(MOST_KEYS).clamp(0, MOST_KEYS), ..Self::default() };
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let mut last = after;
        for (key, object) in bucket.range::<str, _>((start, Bound::Unbounded)) {
            let Some(rest) = key.strip_prefix(prefix) else { break };
            let cut = rest.find(delimiter).filter(|_| !delimiter.is_empty());
            let folder = cut.map(|at| &key[..prefix.len() + at + delimiter.len()]);
            if folder == Some(last) {
                continue;
            }
            if page.len() == page.max_keys {
                page.next = (page.max_keys > 0).then(|| last.to_owned());
                break;
            }
            last = folder.unwrap_or(key);
            match folder {
                Some(folder) => page.folders.push(CommonPrefix { prefix: Some(folder.to_owned()) }),
                None => page.objects.push(Object {
                    key: Some(key.clone()),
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

    pub fn len(&self) -> i32 {
        (self.objects.len() + self.folders.len()) as i32
    }
}
