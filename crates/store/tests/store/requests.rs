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
use silt_store::{PutOutcome, Store};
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

/// Throttles every request for the first few seconds, during which `store` keeps trying to read.
async fn after_throttling(choose: fn(&Store) -> Store) -> Store {
    let start = Instant::now();
    let is_over = move || start.elapsed() > Duration::from_secs(5);
    let (_, store) =
        Scripted::start(move |_, _| if is_over() { Fate::Takes(USUAL) } else { Fate::Fails("503 SlowDown") }).await;
    let throttled = choose(&store);
    join_all((0..20).map(|_| timed(&throttled))).await;
    store
}

#[tokio::test(start_paused = true)]
async fn queries_recover_from_throttling_with_time_alone_and_do_not_pay_for_background_work() {
    let is_unhindered =
        async |store| join_all((0..200).map(|_| timed(&store))).await.iter().all(|took| *took < 2 * USUAL);
    let store = after_throttling(Store::clone).await;
    sleep(Duration::from_secs(10)).await;
    assert!(is_unhindered(store).await);
    assert!(is_unhindered(after_throttling(Store::background).await).await);
}

/// A store that allows so many requests a second, and how many it has served.
async fn throttled(per_second: f64) -> (Arc<Scripted>, Store, Arc<AtomicUsize>) {
    let bucket = parking_lot::Mutex::new((0.0, Instant::now()));
    let served = Arc::new(AtomicUsize::new(0));
    let counted = served.clone();
    let (scripted, store) = Scripted::start(move |_, _| {
        let (tokens, as_of) = &mut *bucket.lock();
        *tokens = (per_second / 4.0).min(*tokens + as_of.elapsed().as_secs_f64() * per_second);
        *as_of = Instant::now();
        if *tokens < 1.0 {
            return Fate::Fails("503 SlowDown");
        }
        *tokens -= 1.0;
        counted.fetch_add(1, SeqCst);
        Fate::Takes(USUAL)
    })
    .await;
    (scripted, store, served)
}

/// For a minute, many nodes load from one store that allows so many requests a second, while one more node reads for
/// queries. Returns the fraction of the allowance that was used, and the fraction of the queries' reads that were refused.
async fn share_a_throttle(nodes: usize, per_second: f64, loader: impl Fn(&Store) -> Store) -> (f64, f64) {
    let (start, seconds) = (Instant::now(), 60);
    let (scripted, queries, served) = throttled(per_second).await;
    let loaders =
        Vec::from_iter((0..nodes).map(|seed| loader(&Store::new(scripted.clone(), Random::seeded(seed as u64)))));
    let load = async |store: &Store| loop {
        store.get(&x()).await.ok();
    };
    let mut refused = Vec::new();
    let query = async {
        while start.elapsed().as_secs() < seconds {
            // A read that is refused is sent again after a pause, and so takes longer than usual.
            refused.push(tokio::time::timeout(USUAL * 11 / 10, queries.get(&x())).await.is_err());
            sleep(USUAL).await;
        }
    };
    tokio::select! {
        _ = join_all(loaders.iter().flat_map(|store| (0..16).map(move |_| load(store)))) => {}
        () = query => {}
    }
    let used = served.load(SeqCst) as f64 / per_second / start.elapsed().as_secs_f64();
    (used, refused.iter().filter(|refused| **refused).count() as f64 / refused.len() as f64)
}

#[tokio::test(start_paused = true)]
async fn paced_loaders_use_the_stores_rate_and_leave_room_for_queries() {
    for (nodes, per_second) in [(40, 160.0), (40, 1100.0)] {
        let unpaced = share_a_throttle(nodes, per_second, Store::background).await;
        let (used, refused) = share_a_throttle(nodes, per_second, |store| store.paced(nodes)).await;
        println!("{nodes} nodes at {per_second}: unpaced {unpaced:.2?}, paced ({used:.2}, {refused:.2})");
        assert!(used > 0.8 && refused < 0.15, "{used} used, {refused} refused");
    }
}

#[tokio::test(start_paused = true)]
async fn queries_that_ask_without_end_leave_a_loader_its_share_and_keep_theirs() {
    let mut shares = Vec::new();
    for (per_second, is_on_their_node) in [(17.0, false), (17.0, true), (53.0, false), (53.0, true)] {
        let (scripted, queries, served) = throttled(per_second).await;
        let node = if is_on_their_node { queries.clone() } else { Store::new(scripted, Random::seeded(2)) };
        let (loader, loaded) = (node.paced(2), AtomicUsize::new(0));
        let load = async |_| loop {
            loaded.fetch_add(loader.get(&x()).await.is_ok().into(), SeqCst);
        };
        let query = async |_| loop {
            queries.get(&x()).await.ok();
        };
        let both = futures::future::join(join_all((0..4).map(load)), join_all((0..100).map(query)));
        tokio::time::timeout(Duration::from_secs(120), both).await.unwrap_err();
        let share = loaded.into_inner() as f64 / served.load(SeqCst) as f64;
        println!("{per_second} a second, {is_on_their_node}: {share:.3}");
        shares.push(share);
    }
    assert!(shares.iter().all(|share| (0.15..0.65).contains(share)), "{shares:?}");
}

#[tokio::test(start_paused = true)]
async fn background_work_that_is_throttled_asks_again_less_often_than_a_query() {
    let requests_in_a_second = async |client: fn(&Store) -> Store| {
        let (scripted, store) = Scripted::start(|_, _| Fate::Fails("503 SlowDown")).await;
        tokio::time::timeout(Duration::from_secs(1), client(&store).get(&x())).await.unwrap_err();
        scripted.requests.load(SeqCst)
    };
    assert!(requests_in_a_second(Store::background).await + 2 <= requests_in_a_second(Store::clone).await);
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
async fn a_refusal_is_not_sent_again_and_is_no_internal_error() {
    let (scripted, store) = Scripted::start(|_, _| Fate::Fails("<Code>AccessDenied</Code>")).await;
    let error = store.get(&x()).await.unwrap_err();
    assert!(error.is_retry() && error.message.contains("access is denied"), "{error:?}");
    assert_eq!(scripted.requests.load(SeqCst), 1);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_by_the_key_service_says_so() {
    for (reply, words) in [
        ("<Code>AccessDenied</Code><Message>not authorized to perform: kms:Decrypt</Message>", "kms:Decrypt"),
        ("<Code>KMS.DisabledException</Code><Message>key/1 is disabled.</Message>", "key/1 is disabled"),
    ] {
        let (scripted, store) = Scripted::start(move |_, _| Fate::Fails(reply)).await;
        let error = store.get(&x()).await.unwrap_err();
        assert!(error.message.contains(words) && scripted.requests.load(SeqCst) == 1, "{error:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_form_of_throttling_shrinks_the_limit_and_a_bare_503_may_be_an_outage() {
    let (bare, failed) = ("status code: 503 Service Unavailable: ", "status code: 500 Internal Server Error: ");
    for reply in [bare, "status code: 400 Bad Request: <Code>KMS.ThrottlingException</Code>", failed] {
        let script = move |number, _| if number == 0 { Fate::Fails(reply) } else { Fate::Takes(USUAL) };
        let (_, store) = Scripted::start(script).await;
        timed(&store).await;
        let slowest = join_all((0..200).map(|_| timed(&store))).await.into_iter().max().unwrap();
        assert_eq!(slowest >= 2 * USUAL, reply != failed, "{reply}");
    }
    let (_, store) = Scripted::start(move |_, _| Fate::Fails(bare)).await;
    store.get(&x()).await.unwrap_err();
    assert!(store.problem().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_reply_is_lost_knows_itself_from_a_rival() {
    let lose_first = |n, _| if n == 0 { Fate::LosesReply } else { Fate::Takes(USUAL) };
    let (_, store) = Scripted::start(lose_first).await;
    assert_eq!(store.put_if_absent(&"new".into(), "ours".into()).await.unwrap(), PutOutcome::Won);
    assert_eq!(store.put_if_absent(&"new".into(), "ours".into()).await.unwrap(), PutOutcome::Lost("ours".into()));
    assert_eq!(store.put(&"new".into(), "other".into()).await.unwrap_err().kind, ErrorKind::Internal);

    let (_, store) = Scripted::start(lose_first).await;
    assert_eq!(store.put_if_absent(&x(), "ours".into()).await.unwrap(), PutOutcome::Lost("0123456789".into()));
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
