//! A rollup outlives all of its holders, in the store. What is there is trusted only if it is whole, and is kept no longer than its rows.

use std::path::PathBuf;

use crate::damage::files_in;
use crate::harness::eventually;
use crate::rollup_upkeep::{Shop, compare};

const QUICK: &str = "--set=fold.checkpoint_interval=2s,fold.sweep_interval=1s,fold.gc_interval=500ms,engine.max_rollup_save_interval=2s";
/// Its rollup has 20 MB, which is more than one page.
const LONG_VIEW: &str =
    "CREATE MATERIALIZED VIEW long AS SELECT count(*) AS groups, sum(total) AS total, max(k) AS last
    FROM (SELECT id % 2 AS odd, md5(id::text) || repeat('-', 470) AS k, sum(id) AS total FROM sales GROUP BY 1, 2) s";

impl Shop {
    /// Its rollups are saved at no checkpoint from before the table was folded. Every row has moved since such a one, so a build beats a load.
    pub async fn open_saving(query_nodes: usize, options: &[&str]) -> Self {
        let shop = Self::without_views(query_nodes, &[&[QUICK], options].concat()).await;
        shop.write("CREATE SNAPSHOT IF NOT EXISTS folded").await;
        shop.with_views().await
    }

    pub fn saved_objects(&self) -> Vec<PathBuf> {
        let mut files = files_in(&self.cluster.dir.join("store"));
        files.retain(|path| path.extension().is_some_and(|extension| extension == "cells"));
        files.sort();
        files
    }

    /// Waits until so many rollups have been saved. No table may have changed since their views were made.
    async fn await_saves(&self, count: f64) {
        eventually("the rollups to be saved", async || (self.total("saves").await >= count).then_some(())).await;
    }

    /// Kills every query node, and starts it again with an empty folder.
    pub async fn replace_fleet(&mut self, meanwhile: impl FnOnce(&Self)) {
        for (name, _) in &self.nodes {
            self.cluster.kill(name).await;
            self.cluster.wipe(name);
        }
        meanwhile(self);
        self.cluster.up().await;
        for (index, (_, client)) in self.nodes.iter_mut().enumerate() {
            *client = self.cluster.client(index).await;
        }
        self.await_use().await;
    }

    async fn await_long_view(&self) {
        eventually("the view to be used", async || compare(&self.nodes[0].1, "long").await.then_some(())).await;
    }

    async fn loads_and_builds(&self) -> [f64; 2] {
        [self.total("loads").await, self.total("builds").await]
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_fleet_reads_only_the_changes_since_the_save() {
    let mut shop = Shop::open_saving(1, &[]).await;
    shop.await_saves(2.0).await;
    let saved = Vec::from_iter(shop.saved_objects().into_iter().map(|path| (std::fs::read(&path).unwrap(), path)));
    shop.write("UPDATE sales SET shop = 77, amount = amount + 1 WHERE id % 100 = 0").await;
    shop.write("DELETE FROM sales WHERE id % 100 = 1").await;
    eventually("later saves to delete the first", async || saved.iter().all(|(_, path)| !path.exists()).then_some(()))
        .await;

    shop.replace_fleet(|shop| {
        shop.saved_objects().iter().for_each(|path| std::fs::remove_file(path).unwrap());
        for (bytes, path) in &saved {
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, bytes).unwrap();
        }
    })
    .await;
    assert_eq!(shop.loads_and_builds().await, [2.0, 0.0]);
    assert_eq!(shop.total("scanned_rows").await, 2.0 * (800.0 + 400.0));
}

#[tokio::test(flavor = "multi_thread")]
async fn rollups_that_are_saved_under_writes_are_exact_after_a_restart_of_the_cluster() {
    let mut shop = Shop::open_saving(2, &[]).await;
    let mut ids = 1..;
    for _ in 0..2 {
        let saves = shop.total("saves").await;
        eventually("the rollups to be saved", async || {
            let id = ids.next().unwrap();
            shop.write(&format!("UPDATE sales SET amount = amount + {id}, word = 'n{id}' WHERE id = {id}")).await;
            (shop.total("saves").await >= saves + 4.0).then_some(())
        })
        .await;
        shop.write(&format!("DELETE FROM sales WHERE id = {}", ids.next().unwrap())).await;
        shop.cluster.kill_all().await;
        shop.cluster.up().await;
        for (index, (_, client)) in shop.nodes.iter_mut().enumerate() {
            *client = shop.cluster.client(index).await;
        }
        shop.await_use().await;
        let [loads, builds] = shop.loads_and_builds().await;
        assert!(loads >= 2.0 && builds == 0.0, "{loads} loads and {builds} builds");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_is_not_given_up_for_a_build_while_the_delta_is_away() {
    let mut shop = Shop::open_saving(1, &[]).await;
    shop.await_saves(2.0).await;
    shop.cluster.kill("query-1").await;
    for node in shop.cluster.status().await.nodes.iter().filter(|node| node.role == "delta") {
        shop.cluster.kill(&node.name).await;
    }
    shop.cluster.start_node("query-1").await;
    eventually("the rollups to be suspended", async || (shop.total("suspensions").await >= 2.0).then_some(())).await;
    assert_eq!(shop.loads_and_builds().await, [0.0, 0.0]);

    shop.cluster.up().await;
    shop.nodes[0].1 = shop.cluster.client(0).await;
    shop.await_use().await;
    assert_eq!(shop.total("builds").await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saved_rollup_that_is_damaged_foreign_or_incomplete_is_built_again() {
    let mut shop = Shop::open_saving(1, &[]).await;
    shop.write(LONG_VIEW).await;
    shop.await_saves(3.0).await;
    shop.replace_fleet(|_| {}).await;
    shop.await_long_view().await;
    assert_eq!(shop.loads_and_builds().await, [3.0, 0.0]);

    shop.replace_fleet(|shop| {
        // The node may have been killed in a save, so a rollup may have objects at two checkpoints.
        let objects = shop.saved_objects();
        let rollup_of = |path: &PathBuf| path.parent().unwrap().parent().unwrap().to_owned();
        let first_pages = Vec::from_iter(objects.iter().filter(|path| path.to_str().unwrap().ends_with("-0.cells")));
        let small = Vec::from_iter(objects.iter().filter(|path| rollup_of(path) != rollup_of(first_pages[0])));
        first_pages.iter().for_each(|path| std::fs::remove_file(path).unwrap());
        let foreign = std::fs::read(small[0]).unwrap();
        for path in &small {
            let mut damaged = std::fs::read(path).unwrap();
            let middle = damaged.len() / 2;
            damaged[middle] ^= 1;
            std::fs::write(path, if rollup_of(path) == rollup_of(small[0]) { &damaged } else { &foreign }).unwrap();
        }
    })
    .await;
    shop.await_long_view().await;
    assert_eq!(shop.loads_and_builds().await, [0.0, 3.0]);

    shop.await_saves(3.0).await;
    shop.replace_fleet(|_| {}).await;
    shop.await_long_view().await;
    assert_eq!(shop.loads_and_builds().await, [3.0, 0.0], "they were saved again, although nothing was written");
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_left_of_a_deleted_row_or_of_a_dropped_view() {
    let shop = Shop::open(1, &[QUICK, "--set=history.retention=4s"]).await;
    let has_victim = |path: &PathBuf| std::fs::read(path).is_ok_and(|it| it.windows(6).any(|word| word == b"victim"));
    for (sql, is_saved) in
        [("UPDATE sales SET word = 'victim' WHERE id = 1", true), ("DELETE FROM sales WHERE id = 1", false)]
    {
        shop.write(sql).await;
        eventually(sql, async || {
            let objects = shop.saved_objects();
            (objects.len() == 2 && objects.iter().any(has_victim) == is_saved).then_some(())
        })
        .await;
    }
    shop.write("DROP MATERIALIZED VIEW by_shop, by_word").await;
    eventually("the objects to be collected", async || shop.saved_objects().is_empty().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_of_several_pages_is_copied_whole() {
    let mut shop = Shop::open(2, &["--set=history.retention=0s"]).await;
    let await_copies = async |shop: &Shop, count| {
        eventually("the copies", async || (shop.total("copies").await >= count).then_some(())).await;
        shop.cluster.metric("query-1", "silt_rollup_copies_total").await
    };
    let before = await_copies(&shop, 2.0).await;
    shop.write(LONG_VIEW).await;
    let builder = usize::from(await_copies(&shop, 3.0).await > before);
    let (builder, _) = shop.nodes.remove(builder);
    let builds = shop.total("builds").await;
    shop.cluster.kill(&builder).await;
    shop.await_long_view().await;
    assert_eq!(shop.loads_and_builds().await, [0.0, builds]);
    assert!(shop.saved_objects().is_empty(), "nothing is saved without history");
}
