//! The object client against a scripted store, on Tokio's paused clock: times here are exact, and not the machine's.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;
use silt_core::{ErrorKind, Extent, ObjectName};
use silt_host::Random;
use silt_store::{Race, Store};
use tokio::time::{Instant, sleep};

const USUAL: Duration = Duration::from_millis(50);

enum Fate {
    Takes(Duration),
    Fails(&'static str),
    LosesReply,
}

/// `script` is told each request's number, and how many others are in flight.
struct Scripted {
    objects: InMemory,
    script: Box<dyn Fn(usize, usize) -> Fate + Send + Sync>,
    requests: AtomicUsize,
    in_flight: Arc<()>,
}

impl Scripted {
    async fn start(script: impl Fn(usize, usize) -> Fate + Send + Sync + 'static) -> (Arc<Self>, Store) {
        let objects = InMemory::new();
        objects.put(&"x".into(), "0123456789".into()).await.unwrap();
        let scripted =
            Arc::new(Self { objects, script: Box::new(script), requests: 0.into(), in_flight: Arc::new(()) });
        (scripted.clone(), Store::new(scripted, Random::seeded(1)))
    }

    async fn play<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let failure = |why: &'static str| Err(Error::Generic { store: "scripted", source: why.into() });
        match (self.script)(self.requests.fetch_add(1, SeqCst), Arc::strong_count(&self.in_flight) - 1) {
            Fate::Takes(time) => {
                let _in_flight = self.in_flight.clone();
                sleep(time).await;
                request.await
            }
            Fate::Fails(why) => failure(why),
            Fate::LosesReply => {
                request.await.ok();
                failure("connection reset")
            }
        }
    }
}

fn x() -> ObjectName {
    "x".into()
}

async fn timed(store: &Store) -> Duration {
    let start = Instant::now();
    assert_eq!(store.get(&x()).await.unwrap(), "0123456789");
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn errors_are_retried_until_the_deadline() {
    let (_, store) = Scripted::start(|n, _| if n < 5 { Fate::Fails("500") } else { Fate::Takes(USUAL) }).await;
    timed(&store).await;

    for fate in [|_, _| Fate::Fails("500"), |_, _| Fate::Takes(Duration::from_secs(9999))] {
        let ((scripted, store), start) = (Scripted::start(fate).await, Instant::now());
        assert_eq!(store.get(&x()).await.unwrap_err().kind, ErrorKind::Retry);
        assert!(start.elapsed() < Duration::from_secs(30));
        assert!((2..60).contains(&scripted.requests.load(SeqCst)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_request_is_hedged_at_what_is_slow_for_this_store() {
    for usual in [USUAL, 10 * USUAL] {
        let (_, store) = Scripted::start(move |n, _| Fate::Takes(if n % 100 == 99 { 8 * usual } else { usual })).await;
        join_all((0..50).map(|_| timed(&store))).await;
        for _ in 0..500 {
            assert!(timed(&store).await < 3 * usual);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn hedges_are_a_bounded_share() {
    // Every request is slower than all before it, so each looks as if it needs a hedge.
    let (scripted, store) = Scripted::start(|n, _| Fate::Takes(USUAL + Duration::from_millis(3 * n as u64))).await;
    for _ in 0..1000 {
        timed(&store).await;
    }
    assert!((1050..=1120).contains(&scripted.requests.load(SeqCst)));
}

#[tokio::test(start_paused = true)]
async fn a_stuck_request_is_hedged_without_savings_and_after_a_hedge_has_failed() {
    let script = |n, _| match n {
        // Being throttled takes all the savings.
        20 | 22 => Fate::Fails("503 SlowDown"),
        21 => Fate::Takes(Duration::from_secs(10)),
        _ => Fate::Takes(USUAL),
    };
    let (_, store) = Scripted::start(script).await;
    for _ in 0..21 {
        assert!(timed(&store).await < Duration::from_millis(1200));
    }
}

#[tokio::test(start_paused = true)]
async fn throttling_lowers_the_load_for_a_while() {
    let start = Instant::now();
    let throttling = move || start.elapsed() < Duration::from_secs(60);
    let script =
        move |_, others| if throttling() && others >= 20 { Fate::Fails("503 SlowDown") } else { Fate::Takes(USUAL) };
    let (scripted, store) = Scripted::start(script).await;
    let readers = async |reads_each: usize| {
        let reader = async || {
            for _ in 0..reads_each {
                timed(&store).await;
            }
        };
        join_all((0..200).map(|_| reader())).await
    };
    readers(50).await;
    let refused = scripted.requests.load(SeqCst) - 10_000;
    assert!(refused < 2000, "{refused} were refused");

    sleep(Duration::from_secs(60)).await;
    readers(20).await;
    assert!(join_all((0..200).map(|_| timed(&store))).await.into_iter().all(|took| took < 2 * USUAL));
}

#[tokio::test(start_paused = true)]
async fn background_work_does_not_hold_up_a_query() {
    let (_, store) = Scripted::start(|_, _| Fate::Takes(USUAL)).await;
    let background = store.background();
    let flood = join_all((0..2000).map(|_| timed(&background)));
    let queries = async {
        sleep(USUAL / 2).await;
        join_all((0..100).map(|_| timed(&store))).await
    };
    assert!(tokio::join!(flood, queries).1.into_iter().all(|took| took < USUAL * 11 / 10));
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_reply_is_lost_knows_itself_from_a_rival() {
    let lose_first = |n, _| if n == 0 { Fate::LosesReply } else { Fate::Takes(USUAL) };
    let (_, store) = Scripted::start(lose_first).await;
    assert_eq!(store.put_if_absent(&"new".into(), "ours".into()).await.unwrap(), Race::Won);
    assert_eq!(store.put_if_absent(&"new".into(), "ours".into()).await.unwrap(), Race::Lost("ours".into()));
    assert_eq!(store.put(&"new".into(), "other".into()).await.unwrap_err().kind, ErrorKind::Internal);

    let (_, store) = Scripted::start(lose_first).await;
    assert_eq!(store.put_if_absent(&x(), "ours".into()).await.unwrap(), Race::Lost("0123456789".into()));
}

#[tokio::test(start_paused = true)]
async fn near_extents_share_a_request_and_long_ones_take_several_at_once() {
    let (scripted, store) = Scripted::start(|_, _| Fate::Takes(USUAL)).await;
    let big = Bytes::from_iter((0..30 << 20).map(|at: u32| (at % 251) as u8));
    scripted.objects.put(&"big".into(), big.clone().into()).await.unwrap();
    let ranges = [9000..9010, 0..100, 50..60, 7..7, 10 << 20..30 << 20];
    let extents = ranges.clone().map(|bytes| Extent { object: "big".into(), bytes });
    let start = Instant::now();
    let found = store.get_extents(&extents).await.unwrap();
    assert!(found == ranges.map(|range| big.slice(range.start as usize..range.end as usize)));
    assert_eq!(scripted.requests.load(SeqCst), 1 + 5);
    assert!(start.elapsed() < 2 * USUAL);
}

#[async_trait]
impl ObjectStore for Scripted {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.play(self.objects.put_opts(path, payload, options)).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.play(self.objects.get_opts(path, options)).await
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

impl fmt::Debug for Scripted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a scripted store")
    }
}

impl fmt::Display for Scripted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}
