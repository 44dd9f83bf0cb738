//! How long a commit waits for the followers.

use std::time::Duration;

use futures::future::join_all;
use silt_core::Lsn;
use silt_log::LogSettings;
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// Each message also takes up to 2 ms at random, so some appends overtake others.
#[tokio::test(start_paused = true)]
async fn an_entry_does_not_wait_for_the_round_trip_of_the_one_before() {
    const ONE_WAY: Duration = Duration::from_millis(20);
    let (cluster, client) = Cluster::start(1, LogSettings::default()).await;
    let writers = join_all(["a", "b", "c", "d"].map(|name| cluster.client(name))).await;
    for (key, writer) in (0..).zip(&writers) {
        write(writer, key).await;
    }
    for (from, to) in itertools::iproduct!(&cluster.addresses, &cluster.addresses).filter(|(from, to)| from != to) {
        cluster.world.network.set_delay_between(from, to, ONE_WAY);
    }
    for round in 1..=50 {
        sleep(secs(1)).await;
        let staggered = (0..).zip(&writers).map(|(number, writer)| async move {
            sleep(Duration::from_millis(number)).await;
            let began = Instant::now();
            write(writer, 4 * round + number).await;
            began.elapsed()
        });
        let waits = join_all(staggered).await;
        assert!(waits.iter().all(|wait| *wait < 3 * ONE_WAY), "round {round}: {waits:?}");
    }
    assert_eq!(keys_after(&client, Lsn::ZERO).await.len(), 204);
}
