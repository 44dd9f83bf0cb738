//! The emulator through a stock S3 client. The fault model's own statistics are tested beside it.

use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::MultipartStore;
use object_store::signer::Signer;
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion};
use serde_json::{Value, json};
use silt_emulator::{BUCKET, Emulator, FaultModel, KEY, Spread};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

struct Server {
    url: String,
    s3: AmazonS3,
    serving: JoinHandle<()>,
}

impl Server {
    async fn start(folder: &Path) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let serving = tokio::spawn(Emulator::open(folder, FaultModel::none(), 0).unwrap().serve(listener));
        Self { s3: client(&url, KEY), url, serving }
    }

    /// Three machines with one bucket.
    async fn start_three(folder: &Path) -> Vec<Self> {
        let listeners = join_all([(); 3].map(async |()| TcpListener::bind("127.0.0.1:0").await.unwrap())).await;
        let machines = Vec::from_iter(listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()));
        let start = |(place, listener)| {
            let (spread, url) = (Spread::over(&machines, place).unwrap(), format!("http://{}", machines[place]));
            let emulator =
                Emulator::open_spread(&folder.join(place.to_string()), FaultModel::none(), 0, spread).unwrap();
            Self { s3: client(&url, KEY), url, serving: tokio::spawn(emulator.serve(listener)) }
        };
        listeners.into_iter().enumerate().map(start).collect()
    }

    async fn control(&self, method: reqwest::Method, what: &str, body: Value) -> reqwest::Response {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        http.request(method, format!("{}/_emulator/{what}", self.url)).json(&body).send().await.unwrap()
    }

    async fn faults(&self, faults: Value) -> u16 {
        self.control(reqwest::Method::PUT, "faults", faults).await.status().as_u16()
    }

    async fn stats(&self) -> Value {
        self.control(reqwest::Method::GET, "stats", Value::Null).await.json().await.unwrap()
    }

    async fn read(&self, key: &str) -> object_store::Result<bytes::Bytes> {
        self.s3.get(&key.into()).await?.bytes().await
    }
}

fn client(url: &str, secret: &str) -> AmazonS3 {
    let builder = AmazonS3Builder::new().with_endpoint(url).with_allow_http(true).with_bucket_name(BUCKET);
    let builder = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    builder.with_access_key_id(KEY).with_secret_access_key(secret).build().unwrap()
}

#[tokio::test]
async fn objects_and_uploads_outlive_the_server() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(folder.path()).await;
    server.s3.put(&"kept".into(), "0123456789".into()).await.unwrap();
    server.s3.put(&"kept/below it".into(), "gone".into()).await.unwrap();
    server.s3.delete(&"kept/below it".into()).await.unwrap();
    let (big, upload) = ("big".into(), server.s3.create_multipart(&"big".into()).await.unwrap());
    let last = server.s3.put_part(&big, &upload, 1, "end".into()).await.unwrap();
    assert!(Emulator::open(folder.path(), FaultModel::none(), 0).is_err(), "two servers share a folder");
    server.serving.abort();
    server.serving.await.unwrap_err();
    // Its connections are dropped a moment after it.
    while Emulator::open(folder.path(), FaultModel::none(), 0).is_err() {
        tokio::task::yield_now().await;
    }

    let server = Server::start(folder.path()).await;
    let small = server.s3.put_part(&big, &upload, 0, "small".into()).await.unwrap();
    let refusal = server.s3.complete_multipart(&big, &upload, vec![small, last.clone()]).await.unwrap_err();
    assert!(refusal.to_string().contains("EntityTooSmall"));
    let first = server.s3.put_part(&big, &upload, 0, vec![b'.'; 5 << 20].into()).await.unwrap();
    server.s3.complete_multipart(&big, &upload, vec![first, last]).await.unwrap();

    let suffix = GetOptions { range: Some(GetRange::Suffix(5)), ..GetOptions::default() };
    assert_eq!(server.s3.get_opts(&big, suffix).await.unwrap().bytes().await.unwrap(), "..end");
    assert_eq!(server.s3.get_range(&"kept".into(), 7..99).await.unwrap(), "789");
    let stats = server.stats().await;
    assert_eq!([&stats["objects"], &stats["bytes_stored"]], [2, (5 << 20) + 13]);
    assert_eq!(
        [&stats["gets"], &stats["bytes_read"], &stats["puts"], &stats["bytes_written"]],
        [2, 8, 4, (5 << 20) + 5]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn of_racing_conditional_puts_exactly_one_wins() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(folder.path()).await;
    for round in 0..10 {
        let (key, mut mode) = (format!("prize{round}"), PutMode::Create);
        for stage in 0..2 {
            let path = key.as_str().into();
            let race = (0..24).map(|racer| server.s3.put_opts(&path, vec![stage, racer].into(), mode.clone().into()));
            let winners =
                Vec::from_iter((0..).zip(join_all(race).await).filter_map(|(racer, put)| Some((racer, put.ok()?))));
            assert_eq!(winners.len(), 1);
            assert_eq!(server.read(&key).await.unwrap(), vec![stage, winners[0].0]);
            mode = PutMode::Update(UpdateVersion { e_tag: winners[0].1.e_tag.clone(), version: None });
        }
    }
}

#[tokio::test]
async fn listings_page_through_keys_and_folders() {
    let folder = tempfile::tempdir().unwrap();
    page_through_keys_and_folders(&Server::start(&folder.path().join("alone")).await).await;
    page_through_keys_and_folders(&Server::start_three(folder.path()).await[1]).await;
}

async fn page_through_keys_and_folders(server: &Server) {
    for key in ["p", "p/a", "p/b/1", "p/b/2", "p/c", "p/d/1", "q/a"] {
        server.s3.put(&key.into(), "".into()).await.unwrap();
    }
    assert_eq!(server.s3.list(Some(&"p".into())).try_collect::<Vec<_>>().await.unwrap().len(), 5);
    let (mut found, mut page_token) = (Vec::new(), None);
    while found.is_empty() || page_token.is_some() {
        let options =
            PaginatedListOptions { delimiter: Some("/".into()), max_keys: Some(1), page_token, ..<_>::default() };
        let page = server.s3.list_paginated(Some("p/"), options).await.unwrap();
        found.extend(page.result.objects.iter().map(|object| object.location.to_string()));
        found.extend(page.result.common_prefixes.iter().map(|folder| format!("{folder}/")));
        page_token = page.page_token;
    }
    assert_eq!(found, ["p/a", "p/b/", "p/c", "p/d/"]);
}

#[tokio::test]
async fn faults_switch_on_and_off() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(folder.path()).await;
    server.faults(json!({ "lost_reply_rate": 1 })).await;
    assert!(server.s3.put(&"x".into(), "landed".into()).await.is_err());
    for (faults, complaint) in [
        (json!({ "outage": true }), "ServiceUnavailable"),
        (json!({ "reads_per_second": 0 }), "SlowDown"),
        (json!({ "error_rate": 1 }), "InternalError"),
        (json!({ "cut_body_rate": 1 }), "error"),
    ] {
        assert_eq!(server.faults(faults).await, 200);
        assert!(server.read("x").await.unwrap_err().to_string().contains(complaint));
        assert_eq!(server.faults(json!({})).await, 200);
        assert_eq!(server.read("x").await.unwrap(), "landed");
    }
    assert_eq!(server.stats().await["throttled"], 1);
    assert_eq!(server.faults(json!({ "outrage": true })).await, 400);
    assert!(client(&server.url, "wrong").get(&"x".into()).await.is_err());

    // Only lower bounds, which no machine can be too slow for.
    for faults in [json!({ "latency_factor": 20 }), json!({ "download_bytes_per_second": 20 })] {
        server.faults(faults).await;
        let start = std::time::Instant::now();
        server.read("x").await.unwrap();
        assert!(start.elapsed().as_millis() >= 250);
    }
}

#[tokio::test]
async fn a_new_bucket_is_on_every_machine() {
    let folder = tempfile::tempdir().unwrap();
    let servers = Server::start_three(folder.path()).await;
    let builder = AmazonS3Builder::new().with_endpoint(&servers[0].url).with_allow_http(true).with_bucket_name("new");
    let s3 = builder.with_access_key_id(KEY).with_secret_access_key(KEY).build().unwrap();
    let url = s3.signed_url(reqwest::Method::PUT, &"".into(), Duration::from_secs(60)).await.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.put(url.as_str()).send().await.unwrap().error_for_status().unwrap();
    for key in 0..30 {
        s3.put(&key.to_string().into(), "0123".into()).await.unwrap();
    }
    assert_eq!(s3.list(None).try_collect::<Vec<_>>().await.unwrap().len(), 30);
}

#[tokio::test]
async fn several_machines_are_one_bucket() {
    let folder = tempfile::tempdir().unwrap();
    let servers = Server::start_three(folder.path()).await;
    let keys = Vec::from_iter((0..30).map(|n| object_store::path::Path::from(format!("a b/{n:02}"))));
    for key in &keys {
        let create = servers.iter().map(|server| server.s3.put_opts(key, "0123".into(), PutMode::Create.into()));
        assert_eq!(join_all(create).await.iter().flatten().count(), 1);
    }
    let (big, upload) = ("big".into(), servers[0].s3.create_multipart(&"big".into()).await.unwrap());
    let first = servers[1].s3.put_part(&big, &upload, 0, vec![b'.'; 5 << 20].into()).await.unwrap();
    let last = servers[2].s3.put_part(&big, &upload, 1, "end".into()).await.unwrap();
    servers[0].s3.complete_multipart(&big, &upload, vec![first, last]).await.unwrap();
    for (place, server) in servers.iter().enumerate() {
        assert!((3..20).contains(&folder.path().join(format!("{place}/{BUCKET}")).read_dir().unwrap().count()));
        assert_eq!(server.s3.head(&big).await.unwrap().size, (5 << 20) + 3);
        assert_eq!(server.s3.get_range(&keys[0], 1..3).await.unwrap(), "12");
        assert_eq!(server.stats().await["objects"], 31);
    }

    servers[0].faults(json!({ "outage": true })).await;
    assert!(join_all(keys.iter().map(|key| servers[1].s3.head(key))).await.iter().all(Result::is_err));
    servers[2].faults(json!({})).await;
    let doomed = stream::iter(keys[2..].to_vec()).map(Ok).boxed();
    servers[1].s3.delete_stream(doomed).try_collect::<Vec<_>>().await.unwrap();
    let left: Vec<_> = servers[2].s3.list(None).map_ok(|object| object.location).try_collect().await.unwrap();
    assert_eq!(left, [keys[0].clone(), keys[1].clone(), big]);
}
