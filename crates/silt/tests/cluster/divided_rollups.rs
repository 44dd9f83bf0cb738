//! A rollup may be larger than any node, and its build may outlast any snapshot.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::harness::{eventually, rows};
use crate::rollup_upkeep::{Shop, compare};

/// Its rollup has a cell for each row, and about 1.7 MB.
const EACH: &str =
    "CREATE MATERIALIZED VIEW each AS SELECT word, count(DISTINCT md5(id::text)) AS n FROM sales GROUP BY 1";

impl Shop {
    async fn await_each(&self) {
        for (node, client) in &self.nodes {
            eventually(&format!("{node} to use the view"), async || compare(client, "each").await.then_some(())).await;
        }
    }

    fn saved_shards(&self) -> BTreeSet<u16> {
        let shard = |name: &str| name.strip_suffix("-last.cells")?.split_once('_')?.0.parse().ok();
        self.saved_objects().iter().filter_map(|path| shard(path.file_name()?.to_str()?)).collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_that_fits_no_node_is_divided_among_them() {
    let shop = Shop::open(4, &["--set=engine.rollup_bytes=1400KiB,engine.max_rollup_shard_bytes=48KiB"]).await;
    shop.write(EACH).await;
    shop.await_each().await;
    let is_larger = "SELECT bytes > 1400 * 1024 FROM silt.rollups WHERE name = 'each'";
    eventually(is_larger, async || (rows(&shop.nodes[0].1, is_larger).await == ["t"]).then_some(())).await;

    shop.write("UPDATE sales SET word = 'other' WHERE id % 30 = 0; DELETE FROM sales WHERE id % 70 = 1").await;
    shop.await_each().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_outlive_a_node_and_then_the_whole_fleet_without_a_build() {
    let mut shop = Shop::open_saving(3, &["--set=engine.max_rollup_shard_bytes=768KiB"]).await;
    shop.write(EACH).await;
    shop.await_each().await;
    eventually("all to be saved", async || {
        let objects = shop.saved_objects();
        let rollups = BTreeSet::from_iter(objects.iter().filter_map(|path| path.parent()?.parent()));
        (rollups.len() == 3 && shop.saved_shards() == BTreeSet::from([1, 2, 3, 4])).then_some(())
    })
    .await;

    let (killed, _) = shop.nodes.pop().unwrap();
    let builds = shop.total("builds").await;
    shop.cluster.kill(&killed).await;
    shop.write("UPDATE sales SET word = 'other' WHERE id % 30 = 0").await;
    shop.await_each().await;
    assert_eq!(shop.total("builds").await, builds);

    shop.write("DELETE FROM sales WHERE id % 70 = 1").await;
    shop.replace_fleet(|shop| shop.cluster.wipe(&killed)).await;
    shop.nodes.push((killed, shop.cluster.client(2).await));
    shop.await_each().await;
    assert_eq!(shop.total("builds").await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_that_grows_is_divided_and_its_undivided_cells_are_freed() {
    let shop = Shop::open(1, &["--set=engine.max_rollup_shard_bytes=512KiB"]).await;
    shop.write("DELETE FROM sales WHERE id > 100").await;
    shop.write(EACH).await;
    shop.await_each().await;
    assert_eq!(shop.total("divisions").await, 0.0);

    shop.write("INSERT INTO sales SELECT g, 1, 'w' || g % 7, 1 FROM generate_series(101, 40000) g").await;
    eventually("only the shards to be left", async || {
        let is_used = compare(&shop.nodes[0].1, "each").await;
        let shown: f64 = rows(&shop.nodes[0].1, "SELECT sum(bytes) FROM silt.rollups").await[0].parse().unwrap();
        let is_built = shop.total("builds").await >= 7.0 && shop.total("scanned_rows").await >= 6.0 * 40_000.0;
        let used = shop.cluster.metric("query-1", "silt_rollup_memory_bytes").await;
        (is_used && is_built && used < 1.1 * shown).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_build_goes_on_from_one_snapshot_to_the_next_while_rows_die_and_files_retire() {
    let shop = Shop::open(
        1,
        &["--set=engine.max_rollup_round_time=0s,fold.scheduler_interval=100ms,fold.small_tablet_bytes=0"],
    )
    .await;
    let (rounds, is_built) = (shop.total("rounds").await, AtomicBool::new(false));
    let writer = async {
        for turn in (0..24).take_while(|_| !is_built.load(Relaxed)) {
            let some = format!("id % 97 = {}", turn % 97);
            shop.write(&format!("UPDATE sales SET word = 'n{}', amount = amount + 1 WHERE {some}", turn % 5)).await;
            if turn % 4 == 3 {
                shop.write("CHECKPOINT").await;
            }
        }
    };
    let reader = async {
        let client = shop.cluster.client(0).await;
        // Each part takes some milliseconds.
        let slow = "sum(amount + length(md5(repeat(word, 200))))";
        rows(&client, &format!("CREATE MATERIALIZED VIEW each AS SELECT word, {slow} AS n FROM sales GROUP BY 1"))
            .await;
        let state = "SELECT state FROM silt.rollups WHERE name = 'each'";
        eventually("the build", async || (rows(&client, state).await == ["ready"]).then_some(())).await;
        is_built.store(true, Relaxed);
    };
    tokio::join!(writer, reader);
    shop.await_each().await;
    assert!(shop.total("rounds").await >= rounds + 8.0, "each of sixteen tablets has a part");
}
