//! Every kind of store keeps the same contract, S3 even when much of what it is sent goes wrong.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use object_store::aws::AmazonS3Builder;
use object_store::memory::InMemory;
use silt_core::{ErrorKind, Extent, ObjectName};
use silt_emulator::{BUCKET, Emulator, FaultModel, KEY};
use silt_host::Random;
use silt_store::{PutOutcome, Store, StoreSettings, WritePermit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Serves until the test's runtime ends.
async fn s3(folder: &std::path::Path, model: FaultModel) -> Store {
    s3_with(AmazonS3Builder::new(), folder, model).await
}

async fn s3_with(builder: AmazonS3Builder, folder: &std::path::Path, model: FaultModel) -> Store {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = builder
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_bucket_name(BUCKET)
        .with_access_key_id(KEY)
        .with_secret_access_key(KEY);
    tokio::spawn(Emulator::open(folder, model, 1).unwrap().serve(listener));
    patient(Store::s3(builder, "a/prefix").unwrap())
}

/// A busy disk is not what is being tested.
fn patient(store: Store) -> Store {
    store.with_settings(StoreSettings {
        attempt_timeout: Duration::from_secs(60),
        request_timeout: Duration::from_secs(240),
        ..StoreSettings::default()
    })
}

fn pattern(size_bytes: u32) -> Bytes {
    (0..size_bytes).map(|at| (at % 251) as u8).collect()
}

async fn keeps_the_contract(store: &Store) {
    let name = |text: &str| ObjectName::from(text);
    for (object, size_bytes) in [("d/empty", 0), ("d/e/small", 100), ("d/large", 20 << 20), ("dd/other", 1)] {
        store.put(&name(object), pattern(size_bytes)).await.unwrap();
        assert!(store.get(&name(object)).await.unwrap() == pattern(size_bytes));
    }
    let listed = async || {
        Vec::from_iter(store.list(&name("d")).await.unwrap().iter().map(|it| format!("{} {}", it.name, it.size_bytes)))
    };
    assert_eq!(listed().await, ["d/e/small 100", "d/empty 0", "d/large 20971520"]);
    for (start, count) in [("d", 3), ("d/e/", 3), ("d/e/small", 2), ("d/f", 1), ("d/large", 0)] {
        assert_eq!(store.list_after(&name("d"), Some(&name(start))).await.unwrap().len(), count, "{start}");
    }

    let read = async |object, bytes| store.get_extent(&Extent { object: name(object), bytes }).await;
    assert_eq!(read("d/e/small", 90..100).await.unwrap(), pattern(100).slice(90..));
    for (object, bytes) in [("d/e/small", 90..101), ("d/e/small", 100..101), ("d/empty", 0..1), ("absent", 0..1)] {
        assert_eq!(read(object, bytes).await.unwrap_err().kind, ErrorKind::Corrupt, "{object}");
    }
    assert_eq!(store.get(&name("absent")).await.unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(store.get_if_present(&name("absent")).await.unwrap(), None);

    store.delete(&["d/e/small", "absent", "d/large"].map(name)).await.unwrap();
    assert_eq!(listed().await, ["d/empty 0"]);
    assert_eq!(store.list(&name("nowhere")).await.unwrap(), []);

    for round in 0..10 {
        let prize = name(&format!("race/{round}"));
        let races = try_join_all((0..16).map(|racer| store.put_if_absent(&prize, vec![racer].into()))).await.unwrap();
        let stored = store.get(&prize).await.unwrap();
        for (racer, race) in (0..).zip(races) {
            assert_eq!(race, if stored[0] == racer { PutOutcome::Won } else { PutOutcome::Lost(stored.clone()) });
        }
    }
}

#[tokio::test]
async fn memory() {
    keeps_the_contract(&Store::new(Arc::new(InMemory::new()), Random::seeded(0))).await;
}

#[tokio::test]
async fn a_folder() {
    let folder = tempfile::tempdir().unwrap();
    keeps_the_contract(&patient(Store::open(folder.path().join("new").to_str().unwrap()).unwrap())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s3_that_fails_cuts_bodies_and_loses_replies() {
    let folder = tempfile::tempdir().unwrap();
    let faulty = FaultModel { error_rate: 0.15, cut_body_rate: 0.15, lost_reply_rate: 0.4, ..FaultModel::none() };
    let store = s3(folder.path(), faulty).await;
    keeps_the_contract(&store).await;
    // Enough uploads that some lose the reply to their completion.
    let bytes = pattern(9 << 20);
    for upload in 0..12 {
        let name = ObjectName::from(format!("parts/{upload}").as_str());
        store.put(&name, bytes.clone()).await.unwrap();
        assert!(store.get(&name).await.unwrap() == bytes);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s3_lists_and_deletes_more_than_a_page() {
    let folder = tempfile::tempdir().unwrap();
    let store = s3(folder.path(), FaultModel::none()).await.background();
    let names = Vec::from_iter((0..1100).map(|number| ObjectName::from(format!("many/{number:04}").as_str())));
    join_all(names.iter().map(|name| async { store.put(name, Bytes::new()).await.unwrap() })).await;
    assert!(store.list(&"many".into()).await.unwrap().iter().map(|it| &it.name).eq(&names));
    let later = store.list_after(&"many".into(), Some(&names[9])).await.unwrap();
    assert!(later.iter().map(|it| &it.name).eq(&names[10..]));
    store.delete(&names).await.unwrap();
    assert_eq!(store.list(&"many".into()).await.unwrap(), []);
}

/// The emulator, like S3, refuses the headers of encryption on any request that does not begin an object.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s3_with_a_kms_key_keeps_the_contract_and_aborts_a_cancelled_upload() {
    let folder = tempfile::tempdir().unwrap();
    let builder = || AmazonS3Builder::new().with_sse_kms_encryption("alias/silt");
    keeps_the_contract(&s3_with(builder(), folder.path(), FaultModel::none()).await).await;

    let folder = tempfile::tempdir().unwrap();
    let store =
        s3_with(builder(), folder.path(), FaultModel { upload_bytes_per_second: 1.0, ..FaultModel::none() }).await;
    cancel_an_upload(&store, folder.path()).await;
    tokio::time::timeout(Duration::from_secs(60), until_uploads_are(0, folder.path())).await.unwrap();
}

async fn until_uploads_are(count: usize, folder: &std::path::Path) {
    while std::fs::read_dir(folder.join(".uploads")).unwrap().count() != count {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// It is cancelled once the emulator in this folder has begun it.
async fn cancel_an_upload(store: &Store, folder: &std::path::Path) {
    let name = ObjectName::from("large");
    tokio::select! {
        outcome = store.put(&name, pattern(9 << 20)) => panic!("{outcome:?}"),
        () = until_uploads_are(1, folder) => {}
    }
}

#[tokio::test]
async fn an_upload_that_is_cancelled_before_its_id_has_come_is_aborted() {
    let folder = tempfile::tempdir().unwrap();
    let (emulator, proxy) =
        tokio::try_join!(TcpListener::bind("127.0.0.1:0"), TcpListener::bind("127.0.0.1:0")).unwrap();
    let builder = AmazonS3Builder::new().with_endpoint(format!("http://{}", proxy.local_addr().unwrap()));
    let builder = builder.with_bucket_name(BUCKET).with_access_key_id(KEY).with_secret_access_key(KEY);
    let (store, address) = (patient(Store::s3(builder, "").unwrap()), emulator.local_addr().unwrap());
    tokio::spawn(Emulator::open(folder.path(), FaultModel::none(), 1).unwrap().serve(emulator));
    let (open, is_open) = watch::channel(false);
    tokio::spawn(async move {
        while let Ok((client, _)) = proxy.accept().await {
            let (mut requests, mut to_client) = client.into_split();
            let (mut replies, mut to_store) = TcpStream::connect(address).await.unwrap().into_split();
            let mut is_open = is_open.clone();
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_store).await });
            tokio::spawn(async move {
                is_open.wait_for(|&is_open| is_open).await.ok();
                tokio::io::copy(&mut replies, &mut to_client).await
            });
        }
    });
    cancel_an_upload(&store, folder.path()).await;
    open.send_replace(true);
    tokio::time::timeout(Duration::from_secs(60), until_uploads_are(0, folder.path())).await.unwrap();
}

#[test]
fn a_directory_bucket_is_refused_for_a_cluster() {
    for (bucket, is_refused) in [("silt--use1-az4--x-s3", true), ("silt-x-s3", false)] {
        let builder = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1").with_bucket_name(bucket);
        let store = Store::s3(builder.with_access_key_id(KEY).with_secret_access_key(KEY), "prefix").unwrap();
        assert_eq!(store.check_kind().is_err_and(|error| error.message.contains("S3 Express")), is_refused);
    }
}

/// A gateway may answer with `303 See Other`, and a page that says that it is down for maintenance.
#[tokio::test]
async fn a_put_that_is_redirected_to_a_page_is_not_stored() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = AmazonS3Builder::new().with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
    let builder = builder.with_bucket_name(BUCKET).with_access_key_id(KEY).with_secret_access_key(KEY);
    let settings = StoreSettings { request_timeout: Duration::from_secs(2), ..StoreSettings::default() };
    let store = Store::s3(builder, "").unwrap().with_settings(settings);
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut request = Vec::new();
            while !request.ends_with(b"\r\n\r\n") && socket.read_buf(&mut request).await.is_ok_and(|read| read > 0) {}
            let status = if request.starts_with(b"PUT") { "303 See Other\r\nlocation: /page" } else { "200 OK" };
            let reply = format!("HTTP/1.1 {status}\r\netag: \"1\"\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
            socket.write_all(reply.as_bytes()).await.ok();
        }
    });
    assert!(store.put(&"object".into(), Bytes::new()).await.unwrap_err().is_retry());
}

#[tokio::test(start_paused = true)]
async fn nothing_is_put_or_deleted_without_the_permit() {
    let (store, permit) = (Store::new(Arc::new(InMemory::new()), Random::seeded(0)), WritePermit::default());
    let (held_back, names) = (store.writing_with(&permit).background(), ["old", "new"].map(ObjectName::from));
    store.put(&names[0], pattern(1)).await.unwrap();
    assert!(held_back.put(&names[1], pattern(1)).await.unwrap_err().is_retry());
    assert!(held_back.delete(&names).await.unwrap_err().is_retry());
    assert_eq!(held_back.get(&names[0]).await.unwrap(), pattern(1));
    assert_eq!(held_back.get_if_present(&names[1]).await.unwrap(), None);
    let (put, ()) = tokio::join!(held_back.put(&names[1], pattern(1)), async { permit.grant() });
    put.unwrap();
}
