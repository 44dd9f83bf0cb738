//! A cluster whose bucket the test can read and write too. The cluster's own objects are under `cluster`, and `COPY` may use
//! `data`.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use silt_emulator::{BUCKET, Emulator, FaultModel, KEY};
use tokio::net::TcpListener;

use crate::harness::Cluster;

/// Settings under which a few thousand rows make many tasks, stretches and tablets.
pub const TINY_LOADS: &str = "--set=load.task_input_bytes=8KiB,load.memory_bytes=256KiB,fold.split_rows=1000,\
                              load.min_bulk_in_block_bytes=0,fold.gc_interval=200ms,fold.scheduler_interval=100ms,\
                              history.retention=0s";

pub struct Bucket(AmazonS3);

impl Bucket {
    /// The emulator runs until the test's runtime ends.
    pub async fn with_cluster(options: &[&str]) -> (Self, Cluster) {
        Self::with_cluster_behind(options, |emulator| emulator).await
    }

    /// `proxy` is given the emulator's address, and returns the one that the cluster is to use.
    pub async fn with_cluster_behind(
        options: &[&str],
        proxy: impl FnOnce(SocketAddr) -> SocketAddr,
    ) -> (Self, Cluster) {
        let common = ["--store=s3://silt/cluster", "--allow-location=s3://silt/data"];
        let mut cluster = Cluster::prepare(&[&common, options].concat()).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let endpoint = format!("http://{address}");
        tokio::spawn(Emulator::open(&cluster.dir.join("bucket"), FaultModel::none(), 1).unwrap().serve(listener));
        use_endpoint(&mut cluster, &format!("http://{}", proxy(address)));
        cluster.up().await;
        let builder = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true).with_bucket_name(BUCKET);
        (Self(builder.with_access_key_id(KEY).with_secret_access_key(KEY).build().unwrap()), cluster)
    }

    pub async fn put(&self, key: &str, bytes: impl Into<Bytes>) {
        self.0.put(&Path::parse(key).unwrap(), bytes.into().into()).await.unwrap();
    }

    pub async fn get(&self, key: &str) -> Bytes {
        self.0.get(&Path::parse(key).unwrap()).await.unwrap().bytes().await.unwrap()
    }

    /// In order.
    pub async fn keys_under(&self, prefix: &str) -> Vec<String> {
        self.0.list(Some(&prefix.into())).map_ok(|object| object.location.into()).try_collect().await.unwrap()
    }

    /// What jobs and loads have written, without the cluster's prefix.
    pub async fn objects_of_jobs(&self) -> Vec<String> {
        let keys = self.keys_under("cluster").await.into_iter().filter(|key| key.contains("/jobs/"));
        keys.map(|key| key["cluster/".len()..].to_owned()).collect()
    }
}

pub fn use_endpoint(cluster: &mut Cluster, endpoint: &str) {
    let variables = [
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_ACCESS_KEY_ID", KEY),
        ("AWS_SECRET_ACCESS_KEY", KEY),
        ("NO_PROXY", "127.0.0.1"),
    ];
    variables.into_iter().for_each(|(name, value)| cluster.set_variable(name, value));
}

/// A Parquet file with small row groups.
pub fn parquet<const N: usize>(columns: [(&str, ArrayRef); N]) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(300)).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), Arc::clone(batch.schema_ref()), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}
