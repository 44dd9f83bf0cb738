//! A short run of `silt chaos`. It needs `unshare` and `ip`.

use std::process::Stdio;

use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::{Cluster, PATIENCE, SILT};

#[tokio::test]
async fn every_promise_holds_through_forty_seconds_of_faults() {
    // For its folder and its turn. The run has a network of its own.
    let place = Cluster::prepare(&[]).await;
    let mut command = Command::new(SILT);
    command.args(["chaos", "--seconds=40", "--seed=1", "--dir"]).arg(place.dir.join("chaos"));
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
    let output = timeout(5 * PATIENCE, output).await.expect("the run did not end").unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    println!("{printed}");
    assert!(output.status.success() && printed.contains("every promise held"));
    assert!(!printed.lines().any(|line| line.starts_with("0 faults") || line.starts_with("0 requests")));
    assert!(printed.contains("queries read a rollup") && !printed.contains("\n0 queries read a rollup"));
}
