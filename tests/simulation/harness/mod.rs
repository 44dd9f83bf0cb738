//! A [`Cluster`] of simulated nodes, and a [`Table`] in it that checks every read against a plain map.

mod bucket;
mod cluster;
mod generators;
mod machines;
mod model;
mod nodes;
mod scan;
mod table;

use std::time::Duration;

pub use self::bucket::{Bucket, Countdown, FaultModel};
pub use self::cluster::{Cluster, Pins};
pub use self::generators::{random_alteration, random_write};
pub use self::machines::Machines;
pub use self::model::{Model, Row, Rows, Write, encode_key, key_of};
pub use self::nodes::{ClusterSettings, Equipment, LOG_NODES, member};
pub use self::scan::read_table;
pub use self::table::{Moment, Table, batch, first_schema};

/// Simulated time is cheap, so this is generous.
const PATIENCE: Duration = Duration::from_secs(300);

/// Runs a test on one thread, with a clock that jumps ahead whenever every task is waiting.
pub fn simulate<T>(test: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async { tokio::time::timeout(PATIENCE * 24, test).await.expect("the test hangs") })
}

/// Tries until it succeeds.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> silt_core::Result<T>) -> T {
    let began = tokio::time::Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) if began.elapsed() > PATIENCE || !is_passing(&error) => panic!("{what}: {error}"),
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

pub fn is_passing(error: &silt_core::Error) -> bool {
    use silt_core::ErrorKind::*;
    matches!(error.kind, Retry | OverBudget | OutcomeUnknown)
}
