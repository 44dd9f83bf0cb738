//! Objects that are not the cluster's own, which `COPY` reads and writes.
//!
//! They are reached with the node's own endpoint and credentials, and with the same retries as the cluster's objects.
//! Three things differ, because others own them:
//!
//! - An object may change. Every read names the version that was listed, and fails if the object is no longer that.
//! - No redirect is followed, so a bucket cannot send the node to some other address.
//! - A missing object or a refusal is the statement's fault, and is not retried.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::access::denied;
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, ObjectName, Result};

use crate::diagnosis::{StoreProblem, http_status, is_absent_object, is_bare_404, is_throttling, s3_code};
use crate::location::{BucketLocation, LocationPolicy};
use crate::request::AttemptFailure;
use crate::store::if_present;
use crate::{PutOutcome, Store, StoreSettings};

/// How many requests of one read are in flight at once.
const READS_AT_ONCE: usize = 8;
/// A listing is held in memory, and so is what a load knows of each object.
const MAX_LISTED: usize = 1 << 20;
const CHANGED: &str = "changed while it was being read; nothing was written";

/// The buckets that a node lets statements use.
pub struct ExternalStores {
    policy: LocationPolicy,
    settings: StoreSettings,
    buckets: Mutex<BTreeMap<String, ExternalStore>>,
}

/// One bucket. It is cheap to clone.
#[derive(Clone)]
pub struct ExternalStore {
    bucket: Arc<str>,
    store: Store,
    s3: Arc<AmazonS3>,
}

/// An object as it was when it was listed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExternalObject {
    /// Its whole path in its bucket.
    pub key: String,
    pub size_bytes: u64,
    e_tag: String,
}

impl ExternalStores {
    /// `own_store` is the node's `--store`.
    pub fn new(allowed: Vec<BucketLocation>, own_store: &str, settings: StoreSettings) -> Result<Self> {
        let policy = LocationPolicy { allowed, own: BucketLocation::of_store(own_store)? };
        Ok(Self { policy, settings, buckets: Mutex::default() })
    }

    /// Whether the cluster's own store is reached through the same endpoint as these. A folder is not.
    pub fn share_the_clusters_endpoint(&self) -> bool {
        self.policy.own.is_some()
    }

    /// The bucket of a location, if statements may use that location.
    pub fn open(&self, location: &BucketLocation) -> Result<ExternalStore> {
        self.policy.check(location)?;
        let mut buckets = self.buckets.lock();
        if !buckets.contains_key(location.bucket()) {
            buckets.insert(location.bucket().to_owned(), ExternalStore::open(location, self.settings.clone())?);
        }
        Ok(buckets[location.bucket()].clone())
    }
}

impl ExternalStore {
    /// The bucket of a location, by the usual `AWS_*` variables. It checks no policy.
    pub fn open(location: &BucketLocation, settings: StoreSettings) -> Result<Self> {
        let builder = AmazonS3Builder::from_env().with_bucket_name(location.bucket());
        let store = Store::s3(builder, "")?.with_settings(settings).background();
        let s3 = store.s3.clone().expect("it was opened as S3");
        Ok(Self { bucket: location.bucket().into(), store, s3 })
    }

    pub fn url_of(&self, key: &str) -> String {
        format!("s3://{}/{key}", self.bucket)
    }

    /// The object at a location and all those below it, in order of name. Empty objects are left out, because tools make
    /// them to mark folders and finished exports.
    ///
    /// It refuses a location that lies in a backup, or has one in it. A backup has dead rows, and no `COPY` may add to it.
    pub async fn list(&self, location: &BucketLocation) -> Result<Vec<ExternalObject>> {
        let (path, mark) = (location.path(), ObjectName::backup());
        let folders = path.match_indices('/').map(|(slash, _)| &path[..=slash]).chain([""]);
        let marks = Vec::from_iter(folders.map(|folder| format!("{folder}{mark}")));
        let above = futures::future::join_all(marks.iter().map(|mark| self.head(mark)));
        let (objects, above) = futures::join!(self.list_all(location), above);
        // The node's credentials may reach no further up than the location.
        let is_in_backup = above.iter().any(|found| matches!(found, Ok(Some(_))));
        if is_in_backup || objects.iter().flatten().any(|it| it.key.rsplit('/').next() == Some(mark.as_str())) {
            return Err(denied(format!("permission denied for {location}: there is a backup of Silt there")));
        }
        objects
    }

    async fn list_all(&self, location: &BucketLocation) -> Result<Vec<ExternalObject>> {
        let path = location.path();
        let mut objects = Vec::from_iter(if path.is_empty() { None } else { self.head(path).await? });
        let prefix = (!path.is_empty()).then(|| format!("{path}/"));
        let mut page_token = None;
        loop {
            let list = || async {
                let options = PaginatedListOptions { page_token: page_token.clone(), ..Default::default() };
                self.s3.list_paginated(prefix.as_deref(), options).await.map_err(failure)
            };
            let page = self.store.sender.send(self.store.request("list", 0, true), list).await;
            let page = page.map_err(|error| error.context(location))?;
            objects.extend(page.result.objects.into_iter().map(ExternalObject::from));
            if objects.len() > MAX_LISTED {
                let message = format!("{location} has more than {MAX_LISTED} objects");
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
            }
            page_token = page.page_token;
            if page_token.is_none() {
                objects.retain(|object| object.size_bytes > 0);
                objects.sort_by(|a, b| a.key.cmp(&b.key));
                return Ok(objects);
            }
        }
    }

    /// Fails unless the object is still as it was listed.
    pub async fn check_unchanged(&self, object: &ExternalObject) -> Result<()> {
        if self.head(&object.key).await?.as_ref() == Some(object) { Ok(()) } else { Err(self.changed(object)) }
    }

    /// Exactly these bytes of the object as it was listed. They must lie within it.
    pub async fn read(&self, object: &ExternalObject, bytes: Range<u64>) -> Result<Bytes> {
        let (end, fragment_bytes) = (bytes.end, self.store.sender.settings.max_read_bytes.max(1));
        let whole = Vec::with_capacity(end.saturating_sub(bytes.start) as usize);
        let fragments = stream::iter(bytes.step_by(fragment_bytes as usize))
            .map(|start| self.read_fragment(object, start..end.min(start + fragment_bytes)))
            .buffered(READS_AT_ONCE);
        let append = |mut whole: Vec<u8>, fragment: Bytes| {
            whole.extend_from_slice(&fragment);
            std::future::ready(Ok(whole))
        };
        Ok(fragments.try_fold(whole, append).await?.into())
    }

    /// Makes an object, unless there is one of that name already. It is not hedged, because the copy that lost could land
    /// after the object had been deleted, and no collector would find it there.
    pub async fn create(&self, key: &str, bytes: Bytes) -> Result<()> {
        let outcome = self.store.put_at_if_absent(&parse(key)?, bytes, false, failure).await;
        match outcome.map_err(|error| error.context(self.url_of(key)))? {
            PutOutcome::Won => Ok(()),
            PutOutcome::Lost(_) => {
                Err(Error::invalid(SqlState::DUPLICATE_FILE, format!("{} already exists", self.url_of(key))))
            }
        }
    }

    pub async fn delete(&self, key: &str) -> Result<()> {
        let path = &parse(key)?;
        let delete = || async { if_present(self.s3.delete(path).await).map(drop).map_err(failure) };
        self.store.sender.send(self.store.request("delete", 0, false), delete).await
    }

    pub async fn head(&self, key: &str) -> Result<Option<ExternalObject>> {
        let path = &parse(key)?;
        let head = || async {
            let error = match self.s3.head(path).await {
                Ok(object) => return Ok(Some(object)),
                Err(error) => error,
            };
            if !matches!(http_status(&error.to_string()), Some(400..=404)) {
                return Err(failure(error));
            }
            // The reply to a `HEAD` has no body, so only a `GET` can say what is wrong.
            let options = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
            Ok(if_present(self.s3.get_opts(path, options).await).map_err(failure)?.map(|reply| reply.meta))
        };
        let found = self.store.sender.send(self.store.request("get", 0, true), head).await;
        Ok(found.map_err(|error| error.context(self.url_of(key)))?.map(ExternalObject::from))
    }

    async fn read_fragment(&self, object: &ExternalObject, bytes: Range<u64>) -> Result<Bytes> {
        let path = &parse(&object.key)?;
        let size_bytes = bytes.end - bytes.start;
        let read = || async {
            let if_match = (!object.e_tag.is_empty()).then(|| format!("\"{}\"", object.e_tag));
            let options = GetOptions { range: Some(bytes.clone().into()), if_match, ..GetOptions::default() };
            let reply = match self.s3.get_opts(path, options).await {
                // Not every server honours the condition, so the reply's own version is compared too.
                Ok(reply) if ExternalObject::from(reply.meta.clone()) == *object => reply,
                Ok(_) | Err(object_store::Error::Precondition { .. }) => return Ok(None),
                Err(error) if is_absent_object(&error) => return Ok(None),
                Err(error) => return Err(failure(error)),
            };
            let found = reply.bytes().await.map_err(failure)?;
            if found.len() as u64 != size_bytes {
                return Err(AttemptFailure::Transient(format!("got {} bytes of {size_bytes}", found.len())));
            }
            Ok(Some(found))
        };
        match self.store.sender.send(self.store.request("get", size_bytes, true), read).await {
            Ok(found) => found.ok_or_else(|| self.changed(object)),
            Err(error) => {
                // A server may refuse a range of an object that has shrunk before it looks at the condition.
                if !error.is_retry() {
                    self.check_unchanged(object).await?;
                }
                Err(error.context(self.url_of(&object.key)))
            }
        }
    }

    fn changed(&self, object: &ExternalObject) -> Error {
        let url = self.url_of(&object.key);
        Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("{url} {CHANGED}"))
    }

    /// Whether a read has failed because its object was not as it was listed.
    pub fn is_change(error: &Error) -> bool {
        error.kind == ErrorKind::Invalid(SqlState::OUT_OF_SEQUENCE) && error.message.contains(CHANGED)
    }
}

impl From<ObjectMeta> for ExternalObject {
    fn from(meta: ObjectMeta) -> Self {
        // Some servers quote a tag in their headers, and not in their listings.
        let e_tag = meta.e_tag.unwrap_or_default().trim_matches('"').to_owned();
        Self { key: meta.location.into(), size_bytes: meta.size, e_tag }
    }
}

/// Unlike the names of the cluster's own objects, a key is taken exactly as it is written.
fn parse(key: &str) -> Result<Path> {
    Path::parse(key).map_err(|error| Error::invalid(SqlState::INVALID_PARAMETER, error))
}

/// A refusal or a redirect will be the same the next time.
fn failure(error: object_store::Error) -> AttemptFailure {
    let message = error.to_string();
    let status = http_status(&message);
    let advice = || StoreProblem::of(&error).to_string();
    let refusal = |code, why: &str| AttemptFailure::Permanent(Error::invalid(code, why));
    match status {
        // The library cannot list a folder in which a name has `//`, `/./` or a control character.
        _ if matches!(error, object_store::Error::InvalidPath { .. }) => refusal(SqlState::INVALID_PARAMETER, &message),
        _ if is_bare_404(&message) || status == Some(400) && is_throttling(&message) => error.into(),
        _ if s3_code(&message) == Some("InvalidObjectState") => refusal(SqlState::OUT_OF_SEQUENCE, &advice()),
        _ if s3_code(&message) == Some("ExpiredToken") => refusal(SqlState::NOT_ALLOWED, &advice()),
        Some(401 | 403) => refusal(SqlState::NOT_ALLOWED, "the store refuses the node's credentials"),
        Some(404) => refusal(SqlState::UNDEFINED_FILE, "there is no such bucket"),
        Some(300..400) => refusal(SqlState::IO_ERROR, REDIRECTED),
        None if message.contains("Received redirect") => refusal(SqlState::IO_ERROR, REDIRECTED),
        Some(400..500) if !matches!(status, Some(408 | 409 | 429)) && !message.contains("RequestTimeout") => {
            refusal(SqlState::IO_ERROR, &message)
        }
        _ => error.into(),
    }
}

const REDIRECTED: &str = "the store answered with a redirect, which is not followed; is the bucket in another region?";
