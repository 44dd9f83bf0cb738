//! An object store in memory, with [`FaultModel`].
//!
//! A request that has left is out of its sender's hands. It may land after the sender has given up, or died.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::*;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::Handle;
use tokio::time::sleep;

#[derive(Clone, Copy, Debug, Default)]
pub struct FaultModel {
    /// The share of requests that fail, and the share that take effect but lose their reply.
    pub refused: f64,
    pub unanswered: f64,
    /// The share that take up to [`FaultModel::LATEST`] to arrive.
    pub late: f64,
}

impl FaultModel {
    /// Well past the point at which the client sends another.
    pub const LATEST: Duration = Duration::from_secs(12);
}

/// What MinIO took for each, in one listing of 43,200.
const TIME_PER_MARKER: Duration = Duration::from_micros(23);

/// What a bucket that keeps versions has in place of deleted objects, and what that has cost its listings.
#[derive(Debug, Default)]
pub struct DeleteMarkers {
    pub names: BTreeSet<String>,
    pub walks: Vec<Walk>,
}

/// One listing, and how many markers it had to walk past.
#[derive(Debug)]
pub struct Walk {
    pub machine: String,
    pub folder: String,
    pub markers: usize,
}

type Objects = Arc<ThrottledStore<Arc<InMemory>>>;

/// Where a machine's requests go. That is the cluster's own bucket, unless it has been led to another.
#[derive(Clone, Debug, Default)]
pub struct Endpoint(Arc<Mutex<Option<(Objects, Countdown)>>>);

/// How many more requests reach the cluster's own bucket. Endpoints that share one move at the same instant.
pub type Countdown = Arc<AtomicUsize>;

impl Endpoint {
    pub fn lead_to(&self, bucket: &Bucket) {
        self.lead_to_after(bucket, &Countdown::default());
    }

    pub fn lead_to_after(&self, bucket: &Bucket, countdown: &Countdown) {
        *self.0.lock() = Some((bucket.objects.clone(), countdown.clone()));
    }
}

/// Clones share one bucket.
#[derive(Clone, Debug)]
pub struct Bucket {
    objects: Objects,
    /// The same, with no latency.
    memory: Arc<InMemory>,
    /// The test's own, which no crash or pause touches.
    runtime: Handle,
    fault_model: Arc<Mutex<(Option<FaultModel>, StdRng)>>,
    /// There are none unless it keeps versions.
    markers: Arc<Mutex<Option<DeleteMarkers>>>,
    /// While it is set, no request of this clone arrives.
    is_cut_off: Arc<AtomicBool>,
    endpoint: Endpoint,
    /// Whose requests this clone sends.
    machine: String,
}

impl Bucket {
    pub fn new(seed: u64) -> Self {
        Self::holding(InMemory::new(), seed)
    }

    /// Another bucket, with the objects that this one has now.
    pub fn copy(&self) -> Self {
        Self::holding(self.contents(), 0)
    }

    fn holding(contents: InMemory, seed: u64) -> Self {
        let memory = Arc::new(contents);
        Self {
            objects: Arc::new(ThrottledStore::new(memory.clone(), ThrottleConfig::default())),
            memory,
            runtime: Handle::current(),
            fault_model: Arc::new(Mutex::new((None, StdRng::seed_from_u64(seed)))),
            markers: Arc::default(),
            is_cut_off: Arc::default(),
            endpoint: Endpoint::default(),
            machine: String::new(),
        }
    }

    /// A copy of every object, all at this instant.
    pub fn contents(&self) -> InMemory {
        self.memory.fork()
    }

    pub fn set_latency(&self, latency: Duration) {
        self.objects.config_mut(|config| {
            (config.wait_get_per_call, config.wait_put_per_call) = (latency, latency);
            (config.wait_list_per_call, config.wait_delete_per_call) = (latency, latency / 100);
        });
    }

    /// The bucket keeps versions from the first call on.
    pub fn delete_markers(&self) -> MappedMutexGuard<'_, DeleteMarkers> {
        MutexGuard::map(self.markers.lock(), Option::get_or_insert_default)
    }

    /// How long a listing takes to get past the delete markers.
    fn walk(&self, folder: &Path, start: &Path) -> Duration {
        let Some(DeleteMarkers { names, walks }) = &mut *self.markers.lock() else { return Duration::ZERO };
        let folder = format!("{folder}/");
        let count =
            names.range(start.to_string().max(folder.clone())..).take_while(|it| it.starts_with(&folder)).count();
        walks.push(Walk { machine: self.machine.clone(), folder, markers: count });
        TIME_PER_MARKER * count as u32
    }

    pub fn behind_link(&self, machine: &str, is_cut_off: Arc<AtomicBool>, endpoint: Endpoint) -> Self {
        Self { is_cut_off, endpoint, machine: machine.to_owned(), ..self.clone() }
    }

    fn reached(&self) -> Objects {
        let Some((other, countdown)) = &*self.endpoint.0.lock() else { return self.objects.clone() };
        match countdown.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1)) {
            Ok(_) => self.objects.clone(),
            Err(_) => other.clone(),
        }
    }

    /// The bucket as it is seen from a machine whose reads take this much longer.
    pub fn with_read_delay(&self, delay: Duration) -> Arc<dyn ObjectStore> {
        if delay.is_zero() {
            return Arc::new(self.clone());
        }
        Arc::new(ThrottledStore::new(self.clone(), ThrottleConfig { wait_get_per_call: delay, ..<_>::default() }))
    }

    pub fn set_weather(&self, fault_model: Option<FaultModel>) {
        self.fault_model.lock().0 = fault_model;
    }

    async fn send<T: Send + 'static>(&self, request: impl Future<Output = Result<T>> + Send + 'static) -> Result<T> {
        if self.is_cut_off.load(Ordering::Relaxed) {
            return std::future::pending().await;
        }
        let Some((is_refused, is_unanswered, delay)) = self.fate() else { return request.await };
        let failure = |why: &str| Err(Error::Generic { store: "simulated", source: why.into() });
        let arrive = async move {
            sleep(delay).await;
            if is_refused {
                return failure("500 Internal Server Error");
            }
            let reply = request.await;
            if is_unanswered { failure("connection reset") } else { reply }
        };
        self.runtime.spawn(arrive).await.expect("the test outlives its nodes")
    }

    fn fate(&self) -> Option<(bool, bool, Duration)> {
        let (fault_model, random) = &mut *self.fault_model.lock();
        let FaultModel { refused, unanswered, late } = (*fault_model)?;
        let delay = if random.random_bool(late) { FaultModel::LATEST.mul_f64(random.random()) } else { Duration::ZERO };
        Some((random.random_bool(refused), random.random_bool(unanswered), delay))
    }

    /// For a request whose reply is a stream.
    fn send_for_all<T: Send + 'static>(&self, replies: BoxStream<'static, Result<T>>) -> BoxStream<'static, Result<T>> {
        let bucket = self.clone();
        let all = async move { bucket.send(async { Ok(replies.collect::<Vec<_>>().await) }).await.map(stream::iter) };
        stream::once(all).try_flatten().boxed()
    }
}

#[async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let (objects, path) = (self.reached(), path.clone());
        self.send(async move { objects.put_opts(&path, payload, options).await }).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (objects, path) = (self.reached(), path.clone());
        self.send(async move { objects.get_opts(&path, options).await }).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let markers = self.markers.clone();
        let mark = move |path: &Path| {
            if let Some(markers) = &mut *markers.lock() {
                markers.names.insert(path.to_string());
            }
        };
        self.send_for_all(self.reached().delete_stream(paths).inspect_ok(mark).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_with_offset(prefix, &Path::default())
    }

    fn list_with_offset(&self, prefix: Option<&Path>, start: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        let (bucket, folder, start) = (self.clone(), prefix.cloned().unwrap_or_default(), start.clone());
        let list = async move {
            let delay = bucket.walk(&folder, &start);
            if !delay.is_zero() {
                sleep(delay).await;
            }
            bucket.reached().list_with_offset(Some(&folder), &start)
        };
        self.send_for_all(stream::once(list).flatten().boxed())
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("only S3 is sent parts")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("Silt lists whole folders")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("Silt copies nothing")
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a simulated bucket")
    }
}
