//! The figures in `journal/object-client.md`: the client against the emulator with its defaults, in one process.
#![allow(clippy::disallowed_methods, reason = "this measures the real machine")]

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use object_store::aws::AmazonS3Builder;
use silt_core::{Extent, Result};
use silt_emulator::{BUCKET, Emulator, FaultModel, KEY};
use silt_store::{Cache, Cached, Store, StoreSettings};
use tokio::time::Instant;

const OBJECT_BYTES: u64 = 256 << 20;

#[tokio::main]
async fn main() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let builder = AmazonS3Builder::new().with_endpoint(format!("http://{}", listener.local_addr()?));
    let store = Store::s3(builder.with_bucket_name(BUCKET).with_access_key_id(KEY).with_secret_access_key(KEY), "")?;
    tokio::spawn(Emulator::open(folder.path(), FaultModel::default(), 1)?.serve(listener));
    let megabytes_per_second = |since: Instant| OBJECT_BYTES as f64 / 1e6 / since.elapsed().as_secs_f64();

    let start = Instant::now();
    store.put(&"x".into(), Bytes::from(vec![7; OBJECT_BYTES as usize])).await?;
    println!("one put: {:.0} MB/s", megabytes_per_second(start));
    for max_read_bytes in [OBJECT_BYTES, 16 << 20, 4 << 20, 1 << 20] {
        let (store, start) =
            (store.clone().with_settings(StoreSettings { max_read_bytes, ..<_>::default() }), Instant::now());
        store.get_extent(&Extent { object: "x".into(), bytes: 0..OBJECT_BYTES }).await?;
        println!("one get in pieces of {} MiB: {:.0} MB/s", max_read_bytes >> 20, megabytes_per_second(start));
    }

    // A cold query waits for the slowest of its reads.
    for max_hedge_percent in [0, 10] {
        let store = store.clone().with_settings(StoreSettings { max_hedge_percent, ..<_>::default() });
        let analysts = (0..4).map(|_| tokio::spawn(time_queries(store.clone())));
        let mut ms = Vec::from_iter(join_all(analysts).await.into_iter().flat_map(Result::unwrap));
        ms.sort();
        let [p50, p90, p99] = [50, 90, 99].map(|percent| ms[ms.len() * percent / 100]);
        println!("20 reads at once, hedging {max_hedge_percent}%: p50 {p50}, p90 {p90}, p99 {p99} ms");
    }

    let cache = Cache::in_memory(4 << 30);
    (0..10_000u32).for_each(|key| cache.insert(key, Block(Arc::new(key.into()))));
    let start = Instant::now();
    let hits = (0..10_000_000).filter(|turn| cache.get(&(turn % 10_000 * 7919 % 10_000)).is_some()).count();
    println!("a cache hit: {:?}", start.elapsed() / hits as u32);
    Ok(())
}

async fn time_queries(store: Store) -> Vec<u128> {
    let (extent, mut ms) = (Extent { object: "x".into(), bytes: 0..64 << 10 }, Vec::new());
    for _ in 0..100 {
        let start = Instant::now();
        assert!(join_all((0..20).map(|_| store.get_extent(&extent))).await.iter().all(Result::is_ok));
        ms.push(start.elapsed().as_millis());
    }
    ms
}

#[derive(Clone)]
struct Block(Arc<u64>);

impl Cached for Block {
    fn weight_bytes(&self) -> usize {
        64 << 10
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.0.to_le_bytes());
    }

    fn decode(_: &[u8]) -> Result<Self> {
        unreachable!("this cache has no disk")
    }
}
