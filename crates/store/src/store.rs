//! The object client: opening it, reading, listing and deleting. Writing is in `upload`.
//!
//! Every call ends in bounded time. Bytes that are missing or short are [`Corrupt`](silt_core::ErrorKind::Corrupt),
//! never empty (I7). A store that is away is [`Retry`](silt_core::ErrorKind::Retry).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use metrics::counter;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use silt_core::{Error, Extent, ObjectName, Result, UnixMillis};
use silt_host::Random;
use silt_host::stall::waiting_for_store;

use crate::StoreSettings;
use crate::diagnosis::{StoreProblem, is_absent_object};
use crate::folder::FolderStore;
use crate::http::NoRedirects;
use crate::permit::WritePermit;
use crate::request::{AttemptFailure, Priority, RequestSender, StoreRequest};
use crate::settings::MAX_REQUESTS_PER_CALL;

/// Extents this close together are read as one, because the gap costs less than another request.
const COALESCE_GAP_BYTES: u64 = 256 << 10;
/// S3's limit.
const DELETES_PER_REQUEST: usize = 1000;
/// The library reads a folder's names so many at a time.
const NAMES_PER_STEP: usize = 1024;
/// How long [`Store::check`] keeps trying. It leaves a command time to report within two seconds.
const CHECK_TIMEOUT: Duration = Duration::from_millis(1700);

/// Cheap to clone. Clones share their limits, and what they have learnt of the store's speed.
#[derive(Clone)]
pub struct Store {
    pub(crate) objects: Arc<dyn ObjectStore>,
    /// The same store, if it is S3, whose parts and pages can be retried one by one.
    pub(crate) s3: Option<Arc<AmazonS3>>,
    is_folder: bool,
    prefix: Path,
    address: Arc<str>,
    /// The URL and the endpoint of a bucket.
    bucket: Option<Arc<(String, Option<String>)>>,
    pub(crate) sender: Arc<RequestSender>,
    random: Random,
    priority: Priority,
    is_windowed: bool,
    is_patient: bool,
    received_bytes: Option<Arc<AtomicU64>>,
    permit: Option<WritePermit>,
    aliases: Option<Arc<BTreeMap<ObjectName, ObjectName>>>,
    loss_check: Option<LossCheck>,
}

/// Given an object that must exist and does not, it fails if that may be because this is the wrong store.
pub type LossCheck = Arc<dyn Fn(ObjectName) -> BoxFuture<'static, Result<()>> + Send + Sync>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub name: ObjectName,
    pub size_bytes: u64,
    pub written_at: UnixMillis,
}

/// Some bytes, and the size of the object that they came from.
struct Fragment {
    bytes: Bytes,
    object_bytes: u64,
}

impl Store {
    /// Any store, such as one in memory or a simulated one.
    pub fn new(objects: Arc<dyn ObjectStore>, random: Random) -> Self {
        let sender = Arc::new(RequestSender::new(StoreSettings::default(), random.clone()));
        Self {
            objects,
            s3: None,
            is_folder: false,
            prefix: Path::default(),
            address: Arc::default(),
            bucket: None,
            sender,
            random,
            priority: Priority::Query,
            is_windowed: false,
            is_patient: false,
            received_bytes: None,
            permit: None,
            aliases: None,
            loss_check: None,
        }
    }

    /// An empty one, in this process's memory.
    pub fn in_memory() -> Self {
        Self::new(Arc::new(InMemory::new()), Random::seeded(0))
    }

    /// `s3://bucket/prefix`, with the usual `AWS_*` variables, or the path of a folder.
    pub fn open(url: &str) -> Result<Self> {
        Self::open_with(url, [])
    }

    /// As [`Self::open`], but these `AWS_*` variables take the place of the environment's.
    pub fn open_with<'a>(url: &str, variables: impl IntoIterator<Item = (&'a String, &'a String)>) -> Result<Self> {
        match url.split_once("://").unwrap_or(("file", url)) {
            ("file", path) => {
                let folder = FolderStore::open(path.as_ref())?;
                let address = folder.to_string().into();
                Ok(Self { address, is_folder: true, ..Self::new(Arc::new(folder), Random::from_os()) })
            }
            ("s3", place) => {
                let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
                let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                for (name, value) in variables {
                    builder = builder.with_config(name.to_lowercase().parse().map_err(Error::internal)?, value);
                }
                Self::s3(builder, prefix)
            }
            _ => Err(Error::unsupported(format!("the store {url} is neither s3://bucket/prefix nor a folder"))),
        }
    }

    pub fn s3(builder: AmazonS3Builder, prefix: &str) -> Result<Self> {
        let prefix = Path::parse(prefix).map_err(Error::internal)?;
        let [own, general, bucket] =
            [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::Bucket]
                .map(|key| builder.get_config_value(&key));
        let (endpoint, bucket) = (own.or(general).unwrap_or_default(), bucket.unwrap_or_default());
        let address = format!("{}/{bucket}/{prefix}", endpoint.trim_end_matches('/')).into();
        let bucket = Some(Arc::new((format!("s3://{bucket}/{prefix}"), Some(endpoint).filter(|it| !it.is_empty()))));
        // Retries and deadlines are ours. The library's would hide throttling, and that a put was sent twice.
        let s3 = builder
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(NoRedirects)
            .with_allow_http(true)
            .build();
        let s3 = Arc::new(s3.map_err(Error::internal)?);
        Ok(Self { s3: Some(s3.clone()), prefix, address, bucket, ..Self::new(s3, Random::from_os()) })
    }

    /// Fails for a kind of bucket that a cluster cannot run on, although its first requests would succeed. It sends nothing.
    pub fn check_kind(&self) -> Result<()> {
        let bucket = self.url_and_endpoint().0.strip_prefix("s3://").and_then(|place| place.split('/').next());
        // Amazon reserves these endings for directory buckets and for their access points.
        if bucket.is_some_and(|name| name.ends_with("--x-s3") || name.ends_with("--xa-s3")) {
            return Err(Error::unsupported(
                "it is a directory bucket (S3 Express), which cannot list from a given name and is kept in one zone; use a general purpose bucket",
            ));
        }
        Ok(())
    }

    #[must_use]
    pub fn with_settings(self, settings: StoreSettings) -> Self {
        Self { sender: Arc::new(RequestSender::new(settings, self.random.clone())), ..self }
    }

    /// Gives an [address](Self::address) to a store that was made with [`Self::new`].
    #[must_use]
    pub fn with_address(self, address: &str) -> Self {
        Self { address: address.into(), ..self }
    }

    /// The same store, for work that no client is waiting for. It may have fewer requests in flight.
    #[must_use]
    pub fn background(&self) -> Self {
        Self { priority: Priority::Background, ..self.clone() }
    }

    /// The same store, for a node that moves more data than its link may carry. It keeps only about a second's worth of
    /// bytes in flight, so that requests wait their turn instead of timing out together.
    #[must_use]
    pub fn windowed(&self) -> Self {
        Self { is_windowed: true, ..self.clone() }
    }

    /// The same store, for a command that moves a whole database over whatever link it has. It is [windowed](Self::windowed), and a
    /// request fails for lack of time only once no other is being answered either.
    #[must_use]
    pub fn for_transfers(&self) -> Self {
        Self { is_patient: true, ..self.windowed() }
    }

    /// The same store, which adds to `received_bytes` as bytes arrive. That includes the bytes of hedges and of attempts
    /// that fail, so it measures the link.
    #[must_use]
    pub fn counting(&self, received_bytes: Arc<AtomicU64>) -> Self {
        Self { received_bytes: Some(received_bytes), ..self.clone() }
    }

    /// The same store, for filling a cache ahead of need. Its requests are background work, and are also
    /// [paced](crate::pacing), because this many nodes may be doing the same.
    #[must_use]
    pub fn paced(&self, nodes: usize) -> Self {
        self.sender.pacer.set_nodes(nodes);
        Self { priority: Priority::Paced, ..self.clone() }
    }

    /// The same store, whose puts and deletes wait until `permit` is granted. It replaces any earlier permit.
    #[must_use]
    pub fn writing_with(&self, permit: &WritePermit) -> Self {
        Self { permit: Some(permit.clone()), ..self.clone() }
    }

    /// A handle that calls an object lost only once `check` has passed.
    #[must_use]
    pub fn checking_losses(self, check: LossCheck) -> Self {
        Self { loss_check: Some(check), ..self }
    }

    /// The endpoint, bucket and prefix, or the folder's path. One store may have several.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// What [`Self::open`] takes for it, and the endpoint if that is not the usual one.
    pub fn url_and_endpoint(&self) -> (&str, Option<&str>) {
        self.bucket.as_deref().map_or((&self.address, None), |(url, endpoint)| (url, endpoint.as_deref()))
    }

    /// How long a small request is retried before it fails.
    pub fn request_timeout(&self) -> Duration {
        self.sender.settings.request_timeout
    }

    /// Waits for the store's permit, for as long as a request would wait for a store that is away.
    pub async fn until_writable(&self) -> Result<()> {
        let Some(permit) = &self.permit else { return Ok(()) };
        tokio::time::timeout(self.sender.settings.request_timeout, permit.granted()).await.map_err(|_| {
            let why = self.problem().map_or("it is not yet known to be this cluster's".into(), |it| it.to_string());
            Error::retry(format!("the object store is away: {why}"))
        })
    }

    /// Waits as a [paced](Self::paced) request would. It is for a loader that then sends one request unpaced, because
    /// others may come to wait for that request.
    pub async fn wait_for_turn(&self) {
        self.sender.pacer.wait_for_turn().await;
    }

    /// Whether the store has refused a request of this process for its rate in the last few seconds.
    pub fn has_lately_throttled(&self) -> bool {
        self.sender.pacer.was_lately_throttled()
    }

    /// What has gone wrong with this process's latest requests, if they are failing. It sends nothing.
    pub fn problem(&self) -> Option<StoreProblem> {
        self.sender.failures.problem()
    }

    /// Finds out, in under two seconds, whether the store can be listed.
    pub async fn check(&self) -> Result<(), StoreProblem> {
        let otherwise = match tokio::time::timeout(CHECK_TIMEOUT, self.list(&ObjectName::cluster())).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) => StoreProblem::Away(error.to_string()),
            Err(_) => StoreProblem::Silent,
        };
        Err(self.problem().unwrap_or(otherwise))
    }

    /// Whether the bucket keeps versions, judged by an object that exists.
    pub async fn keeps_versions(&self, existing: &ObjectName) -> Result<bool> {
        let path = &self.path(existing);
        let head = || async { Ok(self.objects.head(path).await?.version) };
        let version = self.sender.send(self.request("get", 0, true), head).await?;
        Ok(version.is_some_and(|id| id != "null"))
    }

    /// A handle that finds these objects under other names. Listings show those other names.
    pub fn with_aliases(&self, aliases: BTreeMap<ObjectName, ObjectName>) -> Self {
        Self { aliases: Some(Arc::new(aliases)), ..self.clone() }
    }

    /// A whole object, which must exist.
    pub async fn get(&self, name: &ObjectName) -> Result<Bytes> {
        self.required(name, self.get_if_present(name).await?).await
    }

    async fn required<T>(&self, name: &ObjectName, found: Option<T>) -> Result<T> {
        if let (None, Some(check)) = (&found, &self.loss_check) {
            check(name.clone()).await?;
        }
        found.ok_or_else(|| Error::corrupt(format!("{name} is not in the object store")))
    }

    pub async fn get_if_present(&self, name: &ObjectName) -> Result<Option<Bytes>> {
        let Some(first) = self.read_fragment(name, 0..self.fragment_bytes()).await? else { return Ok(None) };
        let rest = self.read_fragments(name, first.bytes.len() as u64..first.object_bytes).await?;
        Ok(Some(join([vec![first.bytes], rest].concat())))
    }

    /// The first of these objects that is absent. It reads a byte of each, since the reply to a `HEAD` cannot tell a missing
    /// object from a missing bucket.
    pub async fn first_missing(&self, names: &[ObjectName]) -> Result<Option<ObjectName>> {
        let reads = Vec::from_iter(names.iter().map(|name| self.read_fragment(name, 0..1)));
        let found = gather(reads, self.sender.settings.max_requests / 4).await?;
        Ok(names.iter().zip(found).find(|(_, found)| found.is_none()).map(|(name, _)| name.clone()))
    }

    /// Exactly these bytes.
    pub async fn get_extent(&self, extent: &Extent) -> Result<Bytes> {
        Ok(join(self.read_fragments(&extent.object, extent.bytes.clone()).await?))
    }

    /// The bytes of each extent, in the order given. Neighbours are read together, and then share a buffer.
    pub async fn get_extents(&self, extents: &[Extent]) -> Result<Vec<Bytes>> {
        self.get_extents_with_gaps(extents, COALESCE_GAP_BYTES).await
    }

    /// As [`Self::get_extents`], for a caller that says how large a gap is worth reading in order to save a request.
    pub async fn get_extents_with_gaps(&self, extents: &[Extent], gap_bytes: u64) -> Result<Vec<Bytes>> {
        let spans = coalesce(extents, gap_bytes);
        let reads = Vec::from_iter(spans.iter().map(|span| self.get_extent(&span.extent)));
        let reads = gather(reads, self.sender.settings.max_requests / 4).await?;
        let mut found = vec![Bytes::new(); extents.len()];
        for (span, bytes) in spans.iter().zip(reads) {
            for &index in &span.serves {
                let start = (extents[index].bytes.start - span.extent.bytes.start) as usize;
                found[index] = bytes.slice(start..start + extents[index].size_bytes() as usize);
            }
        }
        Ok(found)
    }

    /// Every object below the folder `prefix`, in order of name.
    pub async fn list(&self, prefix: &ObjectName) -> Result<Vec<Listed>> {
        self.list_after(prefix, None).await
    }

    /// The same, but only the names that sort after `start`, which need not be an object's. In a bucket that keeps versions, a
    /// listing pays for every deleted name that it passes, so a folder whose objects come and go should be listed this way.
    pub async fn list_after(&self, prefix: &ObjectName, start: Option<&ObjectName>) -> Result<Vec<Listed>> {
        let (folder, start) = (&self.path(prefix), start.map(|start| self.path(start)));
        let objects = || match &start {
            Some(start) => self.objects.list_with_offset(Some(folder), start),
            None => self.objects.list(Some(folder)),
        };
        let objects = match &self.s3 {
            Some(s3) => self.list_pages(s3, folder, start.as_ref()).await?,
            None if self.is_folder => self.list_in_steps(objects).await?,
            None => self.sender.send(self.request("list", 0, false), || objects().err_into().try_collect()).await?,
        };
        let mut listed = Vec::from_iter(objects.iter().filter_map(|object| {
            Some(Listed {
                name: Path::from_iter(object.location.prefix_match(&self.prefix)?).as_ref().into(),
                size_bytes: object.size,
                written_at: UnixMillis(object.last_modified.timestamp_millis().max(0) as u64),
            })
        }));
        listed.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(listed)
    }

    /// Deleting an object that is absent is not an error.
    pub async fn delete(&self, names: &[ObjectName]) -> Result<()> {
        for batch in names.chunks(DELETES_PER_REQUEST) {
            self.until_writable().await?;
            let delete = || async {
                let paths = Vec::from_iter(batch.iter().map(|name| Ok(self.path(name))));
                let mut outcomes = self.objects.delete_stream(stream::iter(paths).boxed());
                while let Some(outcome) = outcomes.next().await {
                    if_present(outcome)?;
                }
                Ok(())
            };
            self.sender.send(self.request("delete", 0, false), delete).await?;
        }
        Ok(())
    }

    pub(crate) fn path(&self, name: &ObjectName) -> Path {
        let name = self.aliases.as_ref().and_then(|aliases| aliases.get(name)).unwrap_or(name);
        self.prefix.parts().chain(Path::from(name.as_str()).parts()).collect()
    }

    pub(crate) fn request(&self, kind: &'static str, size_bytes: u64, hedged: bool) -> StoreRequest {
        StoreRequest {
            kind,
            size_bytes,
            hedged,
            priority: self.priority,
            is_windowed: self.is_windowed,
            is_patient: self.is_patient,
        }
    }

    fn fragment_bytes(&self) -> u64 {
        self.sender.settings.max_read_bytes.max(1)
    }

    async fn read_fragments(&self, name: &ObjectName, range: Range<u64>) -> Result<Vec<Bytes>> {
        let (end, fragment_bytes) = (range.end, self.fragment_bytes());
        let reads = range.step_by(fragment_bytes as usize).map(|start| async move {
            let wanted = start..end.min(start.saturating_add(fragment_bytes));
            match self.required(name, self.read_fragment(name, wanted.clone()).await?).await? {
                fragment if fragment.bytes.len() as u64 == wanted.end - wanted.start => Ok(fragment.bytes),
                fragment => Err(Error::corrupt(format!("{name} has {} bytes, not {end}", fragment.object_bytes))),
            }
        });
        gather(reads, MAX_REQUESTS_PER_CALL).await
    }

    /// As much of `range` as the object has.
    async fn read_fragment(&self, name: &ObjectName, range: Range<u64>) -> Result<Option<Fragment>> {
        let path = &self.path(name);
        let read = || async {
            let options = GetOptions { range: Some(range.clone().into()), ..GetOptions::default() };
            let reply = match if_present(self.objects.get_opts(path, options).await) {
                Ok(Some(reply)) => reply,
                Ok(None) => return Ok(None),
                Err(error) if starts_past_the_end(&error) => {
                    return Ok(Some(Fragment {
                        bytes: Bytes::new(),
                        object_bytes: self.objects.head(path).await?.size,
                    }));
                }
                Err(error) => return Err(error.into()),
            };
            let (object_bytes, promised) = (reply.meta.size, reply.range.end - reply.range.start);
            let bytes = self.receive(reply).await?;
            counter!("silt_store_read_bytes_total").increment(bytes.len() as u64);
            if bytes.len() as u64 != promised {
                return Err(AttemptFailure::Transient(format!("got {} bytes of {promised}", bytes.len())));
            }
            Ok(Some(Fragment { bytes, object_bytes }))
        };
        let request = self.request("get", range.end - range.start, true);
        let fragment = waiting_for_store(|| format!("object {name}"), self.sender.send(request, read)).await;
        fragment.map_err(|error| error.context(name))
    }

    async fn receive(&self, reply: GetResult) -> object_store::Result<Bytes> {
        let Some(received_bytes) = &self.received_bytes else { return reply.bytes().await };
        let size_bytes = reply.range.end - reply.range.start;
        let pieces = reply.into_stream().inspect_ok(|piece| {
            received_bytes.fetch_add(piece.len() as u64, Ordering::Relaxed);
        });
        object_store::collect_bytes(pieces, Some(size_bytes)).await
    }

    /// A folder has no pages, so each request takes one walk some names further. An attempt that times out loses nothing of that. After
    /// an error the walk begins again, and must get as far within the same request.
    async fn list_in_steps(
        &self,
        walk: impl Fn() -> BoxStream<'static, object_store::Result<ObjectMeta>>,
    ) -> Result<Vec<ObjectMeta>> {
        let (progress, mut goal) = (tokio::sync::Mutex::new((walk(), Vec::new())), 0);
        loop {
            goal += NAMES_PER_STEP;
            let step = || async {
                let (names, found) = &mut *progress.lock().await;
                while found.len() < goal {
                    match names.try_next().await {
                        Ok(Some(object)) => found.push(object),
                        Ok(None) => return Ok(Some(std::mem::take(found))),
                        Err(error) => {
                            (*names, *found) = (walk(), Vec::new());
                            return Err(error.into());
                        }
                    }
                }
                Ok(None)
            };
            if let Some(all) = self.sender.send(self.request("list", 0, false), step).await? {
                return Ok(all);
            }
        }
    }

    async fn list_pages(&self, s3: &AmazonS3, folder: &Path, start: Option<&Path>) -> Result<Vec<ObjectMeta>> {
        let prefix = (!folder.as_ref().is_empty()).then(|| format!("{folder}/"));
        let (mut objects, mut page_token) = (Vec::new(), None);
        loop {
            let list = || async {
                let offset = start.filter(|_| page_token.is_none()).map(Path::to_string);
                let options = PaginatedListOptions { offset, page_token: page_token.clone(), ..Default::default() };
                Ok(s3.list_paginated(prefix.as_deref(), options).await?)
            };
            let page = self.sender.send(self.request("list", 0, true), list).await?;
            objects.extend(page.result.objects);
            page_token = page.page_token;
            if page_token.is_none() {
                return Ok(objects);
            }
        }
    }
}

/// Runs up to `at_once` requests concurrently, and returns their results in the order given. They may finish in any order,
/// so a slow one does not keep the next from starting.
pub(crate) async fn gather<T, F>(requests: impl IntoIterator<Item = F>, at_once: usize) -> Result<Vec<T>>
where
    F: Future<Output = Result<T>>,
{
    let (mut running, mut done) = (FuturesUnordered::new(), Vec::new());
    for (index, request) in requests.into_iter().enumerate() {
        if running.len() >= at_once {
            done.extend(running.try_next().await?);
        }
        running.push(request.map_ok(move |value| (index, value)));
    }
    done.extend(running.try_collect::<Vec<_>>().await?);
    done.sort_by_key(|&(index, _)| index);
    Ok(done.into_iter().map(|(_, value)| value).collect())
}

pub(crate) fn if_present<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(error) if is_absent_object(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The library has no error kind for this: these are the words of S3, of its store in memory, and of its folder.
fn starts_past_the_end(error: &object_store::Error) -> bool {
    let message = error.to_string();
    ["InvalidRange", "Wanted range starting at", "Requested range was invalid"].iter().any(|it| message.contains(it))
}

fn join(mut fragments: Vec<Bytes>) -> Bytes {
    if fragments.len() == 1 { fragments.remove(0) } else { fragments.concat().into() }
}

/// One read, and the indexes of the extents that lie within it.
struct CoalescedRead {
    extent: Extent,
    serves: Vec<usize>,
}

fn coalesce(extents: &[Extent], gap_bytes: u64) -> Vec<CoalescedRead> {
    let mut order = Vec::from_iter((0..extents.len()).filter(|&index| !extents[index].bytes.is_empty()));
    order.sort_by_key(|&index| (&extents[index].object, extents[index].bytes.start));
    let mut spans: Vec<CoalescedRead> = Vec::new();
    for index in order {
        let next = &extents[index];
        match spans.last_mut() {
            Some(CoalescedRead { extent, serves })
                if extent.object == next.object && next.bytes.start <= extent.bytes.end.saturating_add(gap_bytes) =>
            {
                extent.bytes.end = extent.bytes.end.max(next.bytes.end);
                serves.push(index);
            }
            _ => spans.push(CoalescedRead { extent: next.clone(), serves: vec![index] }),
        }
    }
    spans
}
