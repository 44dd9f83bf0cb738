//! More than one disk goes wrong. The log recovers all that it has acknowledged, or stops and says why.

use silt_core::Lsn;
use silt_host::Disk;
use silt_host::simulated::MemoryDisk;
use silt_log::{LogClient, LogSettings};
use tokio::time::{sleep, timeout};

use crate::harness::*;
use crate::random_faults::seeds;

fn one_segment() -> LogSettings {
    LogSettings { segment_bytes: 1 << 20, ..tiny() }
}

async fn write_all(client: &LogClient, keys: std::ops::Range<u64>) {
    for key in keys {
        write(client, key).await;
    }
}

fn contents(disk: &MemoryDisk, prefix: &str) -> Vec<(String, Vec<u8>)> {
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix));
    names.map(|name| (name.clone(), disk.read(&name).unwrap().unwrap())).collect()
}

/// Flips a bit so far through the log.
fn damage(disk: &MemoryDisk, percent: usize) {
    let files = contents(disk, "wal-");
    let mut offset = files.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() * percent / 100;
    for (name, bytes) in files {
        match offset.checked_sub(bytes.len()) {
            Some(rest) => offset = rest,
            None => return disk.flip_bit(&name, offset),
        }
    }
}

impl Cluster {
    fn kill_all(&mut self) {
        (0..3).for_each(|index| self.kill(index));
    }

    fn run_all(&mut self) {
        (0..3).for_each(|index| self.run(index));
    }

    /// Waits for these nodes to stop, and returns the last one's message.
    async fn refusal(&mut self, nodes: &[usize], why: &str) -> String {
        let mut message = String::new();
        for &index in nodes {
            message = self.nodes[index].as_mut().unwrap().end().await;
            assert!(message.contains(why), "{message}");
        }
        message
    }

    /// Does what the refusal says.
    async fn consent(&mut self, refusal: &str) {
        let (_, rest) = refusal.split_once("log.accept_loss_after_lsn=").expect(refusal);
        self.settings.accept_loss_after_lsn = rest.split(' ').next().unwrap().parse().unwrap();
        self.kill_all();
        self.run_all();
        self.all_up().await;
    }

    async fn all_keys(&self) -> Vec<u64> {
        keys_after(&self.client("fresh").await, Lsn::ZERO).await
    }
}

#[tokio::test(start_paused = true)]
async fn writes_after_a_failed_sync_and_a_restart_survive_a_power_cut() {
    let (mut cluster, client) = Cluster::start(0, one_segment()).await;
    let [leader, ..] = cluster.roles().await;
    cluster.disks.iter().for_each(|disk| disk.fail_writeback(true));
    timeout(secs(1), client.commit(upsert(TABLE, 1000..1100))).await.unwrap_err();
    drop(client);
    cluster.refusal(&[leader], "disk").await;

    // The machines stay on, and so do their page caches.
    cluster.nodes = Default::default();
    sleep(secs(1)).await;
    cluster.disks.iter().for_each(|disk| disk.fail_writeback(false));
    cluster.run_all();
    cluster.all_up().await;
    write_all(&cluster.client("second").await, 0..10).await;
    cluster.kill_all();
    cluster.run_all();
    cluster.all_up().await;
    assert!(cluster.all_keys().await.ends_with(&Vec::from_iter(0..10)));
}

#[tokio::test(start_paused = true)]
async fn damage_on_every_disk_stops_the_log_and_removes_nothing() {
    for (settings, has_watermarks) in [(tiny(), true), (one_segment(), true), (tiny(), false), (one_segment(), false)] {
        let (mut cluster, client) = Cluster::start(1, settings).await;
        write_all(&client, 0..50).await;
        sleep(secs(2)).await;
        drop(client);
        cluster.kill_all();
        for (disk, percent) in cluster.disks.iter().zip([40, 50, 60]) {
            damage(disk, percent);
            if !has_watermarks {
                // As an older build left it.
                disk.remove("watermark").unwrap();
                disk.sync_names().unwrap();
            }
        }
        let before = cluster.disks.each_ref().map(|disk| contents(disk, "wal-"));
        let mut refusal = String::new();
        for _ in 0..2 {
            cluster.run_all();
            refusal = cluster.refusal(&[0, 1, 2], "empty or damaged").await;
            cluster.kill_all();
            assert!(cluster.disks.each_ref().map(|disk| contents(disk, "wal-")) == before);
        }

        cluster.consent(&refusal).await;
        let kept = cluster.all_keys().await;
        assert!((10..50).contains(&kept.len()) && kept == Vec::from_iter(0..kept.len() as u64), "{kept:?}");
        for (disk, before) in cluster.disks.iter().zip(before) {
            let aside = contents(disk, "damaged-");
            assert!(aside.iter().any(|(_, bytes)| *bytes == before.last().unwrap().1));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damage_is_noticed_although_a_power_cut_has_left_the_watermarks_too_low() {
    for settings in [tiny(), one_segment()] {
        let (mut cluster, client) = Cluster::start(1, settings).await;
        let watermarks = cluster.disks.each_ref().map(|disk| disk.read("watermark").unwrap().unwrap());
        write_all(&client, 0..50).await;
        drop(client);
        cluster.kill_all();
        for ((disk, percent), watermark) in cluster.disks.iter().zip([40, 50, 60]).zip(watermarks) {
            disk.replace("watermark", &watermark).unwrap();
            damage(disk, percent);
        }
        cluster.run_all();
        cluster.refusal(&[0, 1, 2], "empty or damaged").await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_damaged_disks_are_mended_if_the_third_has_everything_and_not_otherwise() {
    for is_behind in [false, true] {
        let (mut cluster, client) = Cluster::start(2, tiny()).await;
        let [a, b, c] = cluster.roles().await;
        write_all(&client, 0..20).await;
        if is_behind {
            cluster.kill(c);
        }
        write(&client, 20).await;
        sleep(secs(2)).await;
        drop(client);
        cluster.kill_all();
        let sound = cluster.disks[a].copy();
        // Nothing follows the damage in one of them, so it looks just like a torn tail.
        damage(&cluster.disks[a], 50);
        let (name, bytes) = contents(&cluster.disks[b], "wal-").pop().unwrap();
        cluster.disks[b].flip_bit(&name, bytes.len() - 1);
        if is_behind {
            damage(&cluster.disks[b], 80);
            cluster.run_all();
            cluster.refusal(&[a, b], "empty or damaged").await;
            cluster.kill_all();
            cluster.disks[a] = sound;
        }
        cluster.run_all();
        cluster.all_up().await;
        assert_eq!(cluster.all_keys().await, Vec::from_iter(0..=20));
    }
}

#[tokio::test(start_paused = true)]
async fn two_empty_disks_need_consent_which_is_good_only_once() {
    let (mut cluster, client) = Cluster::start(3, tiny()).await;
    drop(client);
    for key in 0..2 {
        write(&cluster.client("writer").await, key).await;
        sleep(secs(1)).await;
        cluster.kill_all();
        (cluster.disks[0], cluster.disks[1]) = (cluster.world.disk(), cluster.world.disk());
        let mut refusal = String::new();
        for _ in 0..2 {
            cluster.run_all();
            refusal = cluster.refusal(&[0, 1], "empty or damaged").await;
            cluster.kill_all();
        }
        cluster.consent(&refusal).await;
    }
    assert_eq!(cluster.all_keys().await, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_floor_does_not_sink_when_a_second_disk_is_lost_before_it_is_reached() {
    let (mut cluster, client) = Cluster::start(4, tiny()).await;
    let [a, b, c] = cluster.roles().await;
    cluster.cut(a, c);
    write(&client, 9).await;
    drop(client);
    // A answers B's question, but cannot recover itself while it is cut off from C.
    cluster.kill(a);
    cluster.kill(b);
    cluster.disks[b] = cluster.world.disk();
    cluster.run(a);
    cluster.run(b);
    sleep(secs(5)).await;

    cluster.kill(a);
    cluster.disks[a] = cluster.world.disk();
    cluster.run(a);
    cluster.refusal(&[b], "empty or damaged").await;
    assert_eq!(cluster.leaders(), [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_on_the_last_disk_starts_no_empty_log() {
    let (mut cluster, client) = Cluster::start(5, tiny()).await;
    write_all(&client, 0..20).await;
    checkpoint(&client).await.unwrap();
    sleep(secs(2)).await;
    drop(client);
    cluster.kill_all();
    (cluster.disks[0], cluster.disks[1]) = (cluster.world.disk(), cluster.world.disk());
    cluster.disks[2].flip_bit("snapshot", 20);
    let files = |disk| [contents(disk, "snapshot"), contents(disk, "wal-")];
    let before = cluster.disks[2].copy();
    cluster.run_all();
    cluster.refusal(&[0, 1, 2], "empty or damaged").await;
    assert!(files(&cluster.disks[2]) == files(&before));
}

#[tokio::test(start_paused = true)]
async fn a_client_stops_a_log_that_has_gone_back() {
    // The lost future may have had later terms, and the client may be away until the log has passed what it saw.
    for (elections, is_away) in [(0, false), (0, true), (1, false), (1, true), (4, false), (4, true)] {
        let (mut cluster, witness) = Cluster::start(6, tiny()).await;
        write(&witness, 0).await;
        sleep(secs(1)).await;
        let old = cluster.disks.each_ref().map(MemoryDisk::copy);
        for _ in 0..elections {
            cluster.kill_all();
            cluster.run_all();
            cluster.all_up().await;
        }
        write_all(&witness, 100..120).await;
        cluster.kill_all();
        cluster.disks = old;
        cluster.run_all();
        if is_away {
            cluster.world.network.isolate("client");
            cluster.all_up().await;
            write_all(&cluster.client("newcomer").await, 1..60).await;
            cluster.world.network.heal();
        }
        let (outcome, _) =
            tokio::join!(witness.commit(upsert(TABLE, [200])), cluster.refusal(&[0, 1, 2], "the log has gone back"));
        assert!(outcome.is_err(), "{outcome:?}");

        drop(witness);
        cluster.kill_all();
        cluster.run_all();
        let refusal = cluster.refusal(&[0, 1, 2], "a node has seen writes").await;
        cluster.consent(&refusal).await;
        assert_eq!(cluster.all_keys().await, Vec::from_iter(0..if is_away { 60 } else { 1 }));
        cluster.kill_all();
        cluster.run_all();
        cluster.all_up().await;
    }
}

/// Returns the refusal that names the consent.
async fn log_that_has_gone_back() -> (Cluster, String) {
    let (mut cluster, witness) = Cluster::start(6, tiny()).await;
    write(&witness, 0).await;
    sleep(secs(1)).await;
    let old = cluster.disks.each_ref().map(MemoryDisk::copy);
    write_all(&witness, 100..120).await;
    cluster.kill_all();
    cluster.disks = old;
    cluster.run_all();
    cluster.refusal(&[0, 1, 2], "the log has gone back").await;
    drop(witness);
    cluster.kill_all();
    cluster.run_all();
    let refusal = cluster.refusal(&[0, 1, 2], "a node has seen writes").await;
    (cluster, refusal)
}

#[tokio::test(start_paused = true)]
async fn a_consent_holds_for_a_node_that_hears_from_the_others_late() {
    let (mut cluster, refusal) = log_that_has_gone_back().await;
    // It answers the others' questions, and its own are lost.
    let network = cluster.world.network.clone();
    network.cut_large_requests(&cluster.addresses[2], 0);
    let mend = async {
        sleep(secs(5)).await;
        network.heal();
    };
    tokio::join!(cluster.consent(&refusal), mend);
    assert_eq!(cluster.all_keys().await, [0]);
}

#[tokio::test(start_paused = true)]
async fn a_consent_holds_for_a_node_that_has_an_old_answer_and_a_new_one() {
    let (mut cluster, refusal) = log_that_has_gone_back().await;
    let (network, [a, b, c]) = (cluster.world.network.clone(), cluster.addresses.clone());
    // Only B keeps its note, since its questions are lost.
    network.cut_large_requests(&b, 0);
    let faults = async {
        sleep(secs(3)).await;
        // A hears of that note, and waits for C's answer.
        network.cut(&a, &c);
        sleep(secs(3)).await;
        // B and C go on, and the log grows.
        network.heal();
        network.cut_large_requests(&a, 0);
        sleep(secs(6)).await;
        network.heal();
        network.cut(&a, &b);
        sleep(secs(3)).await;
        network.heal();
    };
    tokio::join!(cluster.consent(&refusal), faults);
    assert_eq!(cluster.all_keys().await, [0]);
}

#[tokio::test(start_paused = true)]
async fn the_disk_of_another_cluster_brings_no_entries_with_it() {
    let (mut theirs, client) = Cluster::start(7, tiny()).await;
    for _ in 0..4 {
        theirs.kill_all();
        theirs.run_all();
        theirs.all_up().await;
    }
    write_all(&client, 100..140).await;
    theirs.kill_all();

    let (mut cluster, client) = Cluster::start(8, tiny()).await;
    write(&client, 0).await;
    cluster.kill(2);
    cluster.disks[2] = theirs.disks[2].copy();
    cluster.disks[2].remove("identity").unwrap();
    cluster.run(2);
    cluster.refusal(&[2], "another cluster").await;

    // Now nothing says whose entries these are.
    cluster.kill(2);
    cluster.disks[2].remove("snapshot").unwrap();
    cluster.run(2);
    cluster.all_up().await;
    let end = write(&client, 1).await;
    assert_eq!(keys(&records(&cluster.client_of(2).await, Lsn::ZERO, end).await), [0, 1]);
    assert_eq!(contents(&cluster.disks[2], "damaged-").len(), contents(&theirs.disks[2], "wal-").len());
}

/// Any number of disks are damaged or wiped at once, after a node has fallen behind. In half of the rounds the writer lives on
/// as a witness, and disks may be rolled back too.
#[tokio::test(start_paused = true)]
async fn whatever_befalls_the_disks_the_log_has_every_write_or_stops() {
    for seed in seeds() {
        let (mut cluster, _) = Cluster::start(seed, tiny()).await;
        let random = cluster.world.random.clone();
        let below = |bound: usize| random.next_u64() as usize % bound;
        let (mut checkpoint_lsn, mut first_key) = (Lsn::ZERO, 0);
        for end_key in (10..=100).step_by(10) {
            let (writer, old) = (cluster.client("writer").await, cluster.disks.each_ref().map(MemoryDisk::copy));
            if below(3) == 0 {
                (checkpoint_lsn, first_key) = (checkpoint(&writer).await.unwrap(), end_key - 10);
            }
            if below(2) == 0 {
                cluster.world.network.isolate(&cluster.addresses[below(3)]);
            }
            write_all(&writer, end_key - 10..end_key).await;
            // Damage to the last write before a power cut shows only once the watermark has been synced.
            sleep(secs(2)).await;
            let witness = (below(2) == 0).then_some(writer);
            cluster.kill_all();
            cluster.world.network.heal();

            let (sound, mut harmed) = (cluster.disks.each_ref().map(MemoryDisk::copy), 3);
            for (disk, old) in cluster.disks.iter_mut().zip(old) {
                let files = contents(disk, "");
                let (name, bytes) = &files[below(files.len())];
                match below(if witness.is_some() { 10 } else { 6 }) {
                    0 => *disk = cluster.world.disk(),
                    1 => disk.remove(name).unwrap(),
                    2 => disk.flip_bit(name, below(bytes.len() + 1)),
                    3 => damage(disk, 50 + below(50)),
                    4 | 5 => harmed -= 1,
                    _ => *disk = old,
                }
            }
            cluster.run_all();
            sleep(secs(15)).await;
            drop(witness);
            if let Some(stopped) = cluster.nodes.iter_mut().flatten().find(|node| node.task.is_finished()) {
                let why = stopped.end().await;
                assert!(harmed > 1 && why.contains("ring back"), "seed {seed}, with {harmed} disks harmed: {why}");
                cluster.kill_all();
                cluster.disks = sound;
                cluster.run_all();
            }
            cluster.all_up().await;
            let keys = keys_after(&cluster.client("fresh").await, checkpoint_lsn).await;
            assert_eq!(keys, Vec::from_iter(first_key..end_key), "seed {seed}");
        }
    }
}
