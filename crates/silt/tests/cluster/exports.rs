//! Exports whose requests reach the store late: after their statement has failed, and after the next has succeeded.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_postgres::{Client, NoTls};

use crate::bucket::Bucket;
use crate::harness::{Cluster, error_code, eventually, rows};

const EXPORT: &str = "COPY (SELECT n FROM generate_series(1, 50000) AS s (n)) TO 's3://silt/data/out'";
const FAILING_EXPORT: &str =
    "COPY (SELECT n + 0 / (200000 - n) AS n FROM generate_series(1, 200000) AS s (n)) TO 's3://silt/data/out'";

/// A proxy that holds back the requests which have certain words, until it is opened.
#[derive(Default)]
struct Gate {
    state: Mutex<GateState>,
    is_open: watch::Sender<bool>,
}

#[derive(Default)]
struct GateState {
    words: &'static [&'static str],
    most_held: usize,
    held: usize,
}

impl Gate {
    async fn with_cluster(words: &'static [&'static str], most_held: usize) -> (Arc<Self>, Bucket, Cluster) {
        let gate = Arc::new(Self { state: Mutex::new(GateState { words, most_held, held: 0 }), ..Self::default() });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = |store| {
            let address = listener.local_addr().unwrap();
            tokio::spawn(gate.clone().serve(listener, store));
            address
        };
        let options = ["--query-nodes=1", "--set=load.export_object_bytes=64KiB"];
        let (bucket, cluster) = Bucket::with_cluster_behind(&options, proxy).await;
        (gate, bucket, cluster)
    }

    async fn serve(self: Arc<Self>, listener: TcpListener, store: SocketAddr) {
        while let Ok((node, _)) = listener.accept().await {
            let gate = self.clone();
            tokio::spawn(async move {
                let (mut requests, mut to_node) = node.into_split();
                let (mut replies, mut to_store) = TcpStream::connect(store).await.unwrap().into_split();
                let forward = async {
                    let mut buffer = vec![0; 1 << 16];
                    while let Ok(count @ 1..) = requests.read(&mut buffer).await {
                        if gate.holds(&String::from_utf8_lossy(&buffer[..count])) {
                            gate.is_open.subscribe().wait_for(|&is_open| is_open).await.ok();
                        }
                        to_store.write_all(&buffer[..count]).await.ok();
                    }
                };
                // The store's side stays open, so that a request lands even if the node has given it up.
                tokio::join!(forward, tokio::io::copy(&mut replies, &mut to_node)).1.ok();
            });
        }
    }

    fn holds(&self, request: &str) -> bool {
        let mut state = self.state.lock().unwrap();
        let holds = state.held < state.most_held && state.words.iter().any(|word| request.contains(word));
        state.held += usize::from(holds);
        holds
    }

    /// Runs an export, and cancels it once so many requests are held. Later ones pass.
    async fn cancel_when_held(&self, client: &Client, export: &str, held: usize) {
        let cancel = async {
            eventually("held requests", async || (self.state.lock().unwrap().held >= held).then_some(())).await;
            client.cancel_token().cancel_query(NoTls).await.unwrap();
        };
        assert_eq!(tokio::join!(error_code(client, export), cancel).0, "57014");
        self.state.lock().unwrap().most_held = 0;
    }

    /// Lets the held requests land, and gives whatever follows from them time to happen.
    async fn open(&self) {
        self.is_open.send_replace(true);
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
}

async fn rows_exported(client: &Client) -> Vec<String> {
    rows(client, "CREATE TABLE back (n BIGINT); COPY back FROM 's3://silt/data/out' (FORMAT parquet)").await;
    rows(client, "SELECT count(*) FROM back").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_is_cancelled_during_its_last_upload_leaves_nothing() {
    let (gate, bucket, cluster) = Gate::with_cluster(&["PUT /silt/data/out/part"], usize::MAX).await;
    gate.cancel_when_held(&cluster.client(0).await, "COPY (SELECT 1 AS a) TO 's3://silt/data/out'", 1).await;
    gate.open().await;
    eventually("an empty prefix", async || bucket.keys_under("data").await.is_empty().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_put_of_a_cancelled_export_spares_the_next_export() {
    let (gate, _bucket, cluster) = Gate::with_cluster(&["PUT /silt/data/out/"], usize::MAX).await;
    let client = cluster.client(0).await;
    // A put that was sent twice takes an object with the same bytes for its own.
    gate.cancel_when_held(&client, EXPORT, 2).await;
    rows(&client, EXPORT).await;
    gate.open().await;
    assert_eq!(rows_exported(&client).await, ["50000"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_part_of_a_cancelled_export_spares_the_next_export() {
    let (gate, bucket, cluster) = Gate::with_cluster(&["PUT /silt/data/out/part"], usize::MAX).await;
    let client = cluster.client(0).await;
    gate.cancel_when_held(&client, "COPY (SELECT 0 AS n) TO 's3://silt/data/out'", 1).await;
    eventually("the clean-up", async || bucket.keys_under("data").await.is_empty().then_some(())).await;
    rows(&client, EXPORT).await;
    let parts = bucket.keys_under("data").await;
    gate.is_open.send_replace(true);
    eventually("the late part", async || (bucket.keys_under("data").await != parts).then_some(())).await;
    eventually("the last sweep", async || (bucket.keys_under("data").await == parts).then_some(())).await;
    assert_eq!(rows_exported(&client).await, ["50000"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_claim_of_a_failed_export_does_not_stop_loads_of_the_next_export() {
    let (gate, bucket, cluster) = Gate::with_cluster(&["PUT /silt/data/out/_EXPORTING"], 1).await;
    let client = cluster.client(0).await;
    // The claim is sent again, and the statement returns only once it has deleted that.
    assert_eq!(error_code(&client, FAILING_EXPORT).await, "22012");
    rows(&client, EXPORT).await;
    let (claim, parts) = ("data/out/_EXPORTING".to_owned(), bucket.keys_under("data").await);
    assert!(!parts.contains(&claim), "{parts:?}");
    gate.open().await;
    eventually("the late claim", async || bucket.keys_under("data").await.contains(&claim).then_some(())).await;
    assert_eq!(rows_exported(&client).await, ["50000"]);

    // The export's own claim does stop them.
    bucket.put(&claim, parts[0].split_once("-silt").unwrap().1[..16].to_owned()).await;
    assert_eq!(error_code(&client, "COPY back FROM 's3://silt/data/out' (FORMAT parquet)").await, "55000");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_delete_of_a_failed_export_spares_the_next_export() {
    let (gate, _bucket, cluster) = Gate::with_cluster(&["DELETE /silt/data/out/part", "<Key>data/out/part"], 1).await;
    let client = cluster.client(0).await;
    assert_eq!(error_code(&client, FAILING_EXPORT).await, "22012");
    assert_eq!(gate.state.lock().unwrap().held, 1);
    rows(&client, &FAILING_EXPORT.replace("200000 - n", "n")).await;
    gate.open().await;
    assert_eq!(rows_exported(&client).await, ["200000"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_part_that_another_export_left_is_never_taken_for_one_of_this() {
    let (gate, bucket, cluster) = Gate::with_cluster(&["PUT /silt/data/out/part"], usize::MAX).await;
    let client = cluster.client(0).await;
    rows(&client, "COPY (SELECT 0 AS n) TO 's3://silt/data/other'").await;
    let other = bucket.keys_under("data/other").await.remove(0);
    let stray = other.replace("other", "out").replace("000000", "000099");
    let land = async {
        eventually("a held put", async || (gate.state.lock().unwrap().held > 0).then_some(())).await;
        bucket.put(&stray, bucket.get(&other).await).await;
        gate.open().await;
    };
    assert_eq!(tokio::join!(error_code(&client, EXPORT), land).0, "58P02");

    // One that lands after the export has finished fails the load.
    rows(&client, &EXPORT.replace("out", "later")).await;
    bucket.put(&stray.replace("out", "later"), bucket.get(&other).await).await;
    let load = "CREATE TABLE t (n BIGINT); COPY t FROM 's3://silt/data/later' (FORMAT parquet)";
    assert_eq!(error_code(&client, load).await, "55000");
}
