//! Pacing: letting writes in no faster than they can be applied.
//!
//! A reader waits until a replica has applied all that was committed before it. So when writers have more to send than the
//! delta nodes can apply, the queue must stand in front of the log, where it delays only those writers.
//!
//! There are two kinds of bottleneck: a tablet, which one thread applies, and a node's feed. Heartbeats say how much is
//! queued at each busy one, and how fast it goes. Between heartbeats the leader adds what it lets in, and so always knows
//! when each queue will be empty. A write waits while that is further off than `log.max_apply_lag`.
//!
//! - Readers can use either replica, so a write waits only if *every* serving replica of one of its tablets is behind.
//! - One large commit can be a long queue by itself. So however long the queue is, small writes get half of its speed.
//! - A write of a few rows never waits.
//!
//! None of this is replicated, and no answer depends on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use silt_core::change::KeyHashes;
use silt_core::{HashRange, NodeName, TableId, TabletId};
use tokio::time::{Instant, sleep_until};

use crate::{LogSettings, TabletBacklog};

/// No queue of less than this holds up a write, since the speed at which so little was applied says nothing.
const MIN_QUEUE_BYTES: u64 = 2 << 20;
const FEW_ROWS_BYTES: u64 = 1 << 10;
/// A feed may be this many times as far behind as a tablet, because its lag includes the network's round trips.
const FEED_LAG_FACTOR: u32 = 4;
/// A queue of this length is another large commit. A staged one does not wait for that, or it might time out and lose its rows.
const HOPELESS_WAIT: Duration = Duration::from_secs(5);
/// A heartbeat may shorten a wait, so the first in line looks again this often.
const RECHECK: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Pacing(Mutex<Bottlenecks>);

#[derive(Default)]
struct Bottlenecks {
    /// The feeds are under `None`, because they carry every table.
    lanes: BTreeMap<Option<TableId>, TableLane>,
    feeds: BTreeMap<NodeName, FeedSample>,
    /// When the last heartbeat will be too old to go by.
    known_until: Option<Instant>,
}

/// The bottlenecks of one table, and the writes that wait for them.
#[derive(Default)]
struct TableLane {
    gates: BTreeMap<Option<TabletId>, Gate>,
    /// Small writes, and then staged ones. Each that waits has a clone, and the first in line has the lock.
    lines: [Arc<tokio::sync::Mutex<()>>; 2],
}

struct Gate {
    hashes: HashRange,
    queues: BTreeMap<NodeName, Queue>,
    /// Readers need one node of each of these sets. All of them have queues.
    replica_sets: BTreeSet<Vec<NodeName>>,
    /// When a small write may pass however long the queues are.
    next_turn: Instant,
}

/// What one node has yet to do at one bottleneck.
struct Queue {
    empty_at: Instant,
    bytes_per_second: u64,
    allowed: Duration,
}

#[derive(Clone, Copy)]
struct FeedSample {
    at: Instant,
    read_bytes: u64,
    bytes_per_second: u64,
}

/// How much of the log a node has read and has yet to read, by what it costs a delta node.
#[derive(Clone, Copy, Default)]
pub(super) struct FeedPosition {
    pub read_bytes: u64,
    pub unread_bytes: u64,
}

/// What one commit writes to one table.
pub(super) struct PacedBatch<'a> {
    pub table: TableId,
    /// `None` if its rows were staged.
    pub hashes: Option<&'a KeyHashes>,
    pub size_bytes: u64,
    pub feed_bytes: u64,
}

/// Why a write cannot pass yet.
pub(super) struct HeldWrite {
    /// `None` if every table is held.
    pub table: Option<TableId>,
    until: Instant,
    line: Arc<tokio::sync::Mutex<()>>,
}

impl Pacing {
    /// Takes in a delta node's heartbeat. `serves` tells the nodes that readers can use.
    pub fn hear(
        &self,
        (node, backlogs, feed): (&NodeName, &[TabletBacklog], FeedPosition),
        catalog: &Catalog,
        serves: impl Fn(&NodeName) -> bool,
        settings: &LogSettings,
    ) {
        let all = &mut *self.0.lock();
        all.known_until = Some(Instant::now() + settings.down_after);
        for gate in all.lanes.values_mut().flat_map(|lane| lane.gates.values_mut()) {
            gate.queues.retain(|name, _| name != node && serves(name));
        }
        all.feeds.retain(|name, _| serves(name));
        if serves(node) {
            all.note_feed(node, feed, settings);
            for backlog in backlogs {
                let Some(tablet) = catalog.tablets.get(&backlog.tablet) else { continue };
                let queue = Queue::new(backlog.queued_bytes, backlog.bytes_per_second, settings);
                all.gate(Some(tablet.table), Some(tablet.id), tablet.hashes).queues.insert(node.clone(), queue);
            }
        }
        all.find_replica_sets(catalog, serves);
    }

    /// Lets the write pass, and counts it, unless it must wait.
    pub fn try_pass(&self, write: &[PacedBatch<'_>]) -> Result<(), HeldWrite> {
        self.0.lock().pass(write, false)
    }

    /// Waits in line until the write has passed.
    pub async fn wait(&self, write: &[PacedBatch<'_>], HeldWrite { line, .. }: HeldWrite) {
        metrics::counter!("silt_log_writes_paced_total").increment(1);
        let _first_in_line = line.lock().await;
        let pass = || self.0.lock().pass(write, true);
        while let Err(HeldWrite { until, .. }) = pass() {
            sleep_until(until.min(Instant::now() + RECHECK)).await;
        }
    }

    /// Counts a write that may not be kept waiting.
    pub fn charge(&self, write: &[PacedBatch<'_>]) {
        self.0.lock().charge(write);
    }
}

impl Bottlenecks {
    fn gate(&mut self, table: Option<TableId>, tablet: Option<TabletId>, hashes: HashRange) -> &mut Gate {
        let new = || Gate { hashes, queues: BTreeMap::new(), replica_sets: BTreeSet::new(), next_turn: Instant::now() };
        self.lanes.entry(table).or_default().gates.entry(tablet).or_insert_with(new)
    }

    /// A feed shows its speed only while it has whole messages to fetch. One that stands still is not overloaded, but broken.
    fn note_feed(&mut self, node: &NodeName, feed: FeedPosition, settings: &LogSettings) {
        let mut now = FeedSample { at: Instant::now(), read_bytes: feed.read_bytes, bytes_per_second: 0 };
        let before = self.feeds.get(node).copied().unwrap_or(now);
        let seconds = (now.at - before.at).max(settings.report_interval).as_secs_f64();
        now.bytes_per_second = (now.read_bytes.saturating_sub(before.read_bytes) as f64 / seconds) as u64;
        self.feeds.insert(node.clone(), now);
        if now.bytes_per_second > 0 && feed.unread_bytes > settings.message_bytes {
            let queue = Queue::new(feed.unread_bytes, now.bytes_per_second.max(before.bytes_per_second), settings);
            let queue = Queue { allowed: queue.allowed * FEED_LAG_FACTOR, ..queue };
            self.gate(None, None, HashRange::ALL).queues.insert(node.clone(), queue);
        }
    }

    fn find_replica_sets(&mut self, catalog: &Catalog, serves: impl Fn(&NodeName) -> bool) {
        self.lanes.values_mut().for_each(|lane| lane.gates.retain(|_, gate| !gate.queues.is_empty()));
        self.lanes.retain(|_, lane| !lane.gates.is_empty());
        let feeds = self.lanes.get(&None).into_iter().flat_map(|lane| lane.gates.values());
        let slow_feeds = BTreeSet::from_iter(feeds.flat_map(|gate| gate.queues.keys()).cloned());
        for (id, gate) in self.lanes.values_mut().flat_map(|lane| &mut lane.gates) {
            let if_all_are_busy = |replicas: &[NodeName]| {
                let has_queue = |node: &&NodeName| gate.queues.contains_key(node);
                let is_free = |node| serves(node) && !has_queue(&node) && !slow_feeds.contains(node);
                (!replicas.iter().any(is_free)).then(|| replicas.iter().filter(has_queue).cloned().collect())
            };
            gate.replica_sets = match id {
                Some(id) => catalog.tablets.get(id).and_then(|it| if_all_are_busy(&it.replicas)).into_iter().collect(),
                None => catalog.tablets.values().filter_map(|it| if_all_are_busy(&it.replicas)).collect(),
            };
        }
    }

    fn pass(&mut self, write: &[PacedBatch<'_>], has_waited_in_line: bool) -> Result<(), HeldWrite> {
        let now = Instant::now();
        if self.known_until < Some(now) {
            self.lanes.clear();
        }
        let has_few_rows = write.iter().map(|batch| batch.size_bytes).sum::<u64>() <= FEW_ROWS_BYTES;
        for (&table, lane) in self.lanes.iter().filter(|_| !has_few_rows) {
            for batch in write.iter().filter(|batch| table.is_none_or(|table| table == batch.table)) {
                let is_staged = batch.hashes.is_none();
                let line = &lane.lines[usize::from(is_staged)];
                let waits = lane.gates.values().map(|gate| (gate, gate.wait(is_staged, now)));
                let wait = waits.filter(|(gate, wait)| !wait.is_zero() && gate.concerns(batch)).map(|it| it.1).max();
                if wait.is_some() || !has_waited_in_line && Arc::strong_count(line) > 1 {
                    return Err(HeldWrite { table, until: now + wait.unwrap_or_default(), line: line.clone() });
                }
            }
        }
        self.charge(write);
        Ok(())
    }

    fn charge(&mut self, write: &[PacedBatch<'_>]) {
        let now = Instant::now();
        for (&table, lane) in &mut self.lanes {
            for batch in write.iter().filter(|batch| table.is_none_or(|table| table == batch.table)) {
                let size_bytes = if table.is_some() { batch.size_bytes } else { batch.feed_bytes };
                for gate in lane.gates.values_mut().filter(|gate| gate.concerns(batch)) {
                    gate.charge(size_bytes, batch.hashes.is_none(), now);
                }
            }
        }
    }
}

impl Gate {
    /// A tablet looks through the whole of each batch that has one of its keys, and measures its speed so.
    fn concerns(&self, batch: &PacedBatch<'_>) -> bool {
        batch.hashes.is_none_or(|hashes| hashes.iter().any(|hash| self.hashes.contains(hash)))
    }

    /// How long it will be until readers have at most this many times the allowed wait.
    fn excess(&self, times_allowed: u32, now: Instant) -> Duration {
        let excess = |queue: &Queue| (queue.empty_at.max(now) - now).saturating_sub(queue.allowed * times_allowed);
        let of_set = |nodes: &Vec<NodeName>| nodes.iter().map(|node| excess(&self.queues[node])).min();
        self.replica_sets.iter().filter_map(of_set).max().unwrap_or_default()
    }

    fn wait(&self, is_staged: bool, now: Instant) -> Duration {
        if is_staged {
            // Small writes keep a queue just at its limit, so a staged one would never find it shorter.
            Some(self.excess(2, now)).filter(|&wait| wait < HOPELESS_WAIT).unwrap_or_default()
        } else {
            self.excess(1, now).min(self.next_turn.max(now) - now)
        }
    }

    fn charge(&mut self, size_bytes: u64, is_staged: bool, now: Instant) {
        if !is_staged {
            let quickest = self.queues.values().map(|queue| queue.bytes_per_second).max().unwrap_or(u64::MAX);
            // What passes while the queues are short must not use up the turns of later writes.
            let turn = if self.excess(1, now).is_zero() { now } else { self.next_turn.max(now) };
            self.next_turn = turn + 2 * time_for(size_bytes, quickest);
        }
        for queue in self.queues.values_mut() {
            queue.empty_at = queue.empty_at.max(now) + time_for(size_bytes, queue.bytes_per_second);
        }
    }
}

impl Queue {
    fn new(queued_bytes: u64, bytes_per_second: u64, settings: &LogSettings) -> Self {
        let bytes_per_second = bytes_per_second.max(settings.min_replica_bytes_per_second).max(1);
        Self {
            empty_at: Instant::now() + time_for(queued_bytes, bytes_per_second),
            bytes_per_second,
            allowed: settings.max_apply_lag.max(time_for(MIN_QUEUE_BYTES, bytes_per_second)),
        }
    }
}

fn time_for(size_bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_nanos((size_bytes as f64 * 1e9 / bytes_per_second as f64) as u64)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use silt_core::catalog::Edit;
    use silt_core::{ColumnType, Epoch, KeyHash, Lsn, RelationName, Schema};
    use tokio::time::{sleep, timeout};

    use super::*;

    const MIB: u64 = 1 << 20;
    const TABLE: TableId = TableId(1);
    const WRITE_BYTES: u64 = 128 << 10;
    const TICK: Duration = Duration::from_millis(10);

    /// A hundred writers could send 250 MiB a second to a tablet whose replicas go at these speeds. One with none is dead. Returns
    /// the MiB a second that they send, and the longest that a reader would wait, in ms. The first two seconds do not count.
    async fn flood(mib_per_second: [u64; 2], is_feed_slow: bool) -> (u64, u64) {
        let (nodes, mut catalog) = (["a", "b"].map(NodeName::from), Catalog::new(Epoch(1)));
        let (name, schema) = (RelationName::from("t"), Arc::new(Schema::new(&[("k", ColumnType::Int)], 1)));
        catalog.apply(Lsn(1), &Edit::CreateTable { table: TABLE, name, schema, replicas: vec![nodes.to_vec()] });
        let (pacing, settings, written) = (Pacing::default(), LogSettings::default(), Cell::new(0));
        let hashes = KeyHashes::from_iter([KeyHash(7)]);
        let writer = async |_| loop {
            let write =
                [PacedBatch { table: TABLE, hashes: Some(&hashes), size_bytes: WRITE_BYTES, feed_bytes: WRITE_BYTES }];
            if let Err(held) = pacing.try_pass(&write) {
                pacing.wait(&write, held).await;
            }
            written.set(written.get() + WRITE_BYTES);
            sleep(5 * TICK).await;
        };
        let (mut applied, mut written_early, mut longest_ms) = ([0; 2], 0, 0);
        let replicas = async {
            for tick in 0.. {
                sleep(TICK).await;
                let mut wait_ms = u64::MAX;
                for index in (0..2).filter(|&index| mib_per_second[index] > 0) {
                    let bytes_per_second = mib_per_second[index] * MIB;
                    applied[index] = written.get().min(applied[index] + bytes_per_second / 100);
                    let queued_bytes = written.get() - applied[index];
                    wait_ms = wait_ms.min(queued_bytes * 1000 / bytes_per_second);
                    let backlog = TabletBacklog { tablet: TabletId(1), queued_bytes, bytes_per_second };
                    let backlog = (queued_bytes > 0 && !is_feed_slow).then_some(backlog);
                    let unread_bytes = if is_feed_slow { queued_bytes } else { 0 };
                    let feed = FeedPosition { read_bytes: written.get() - unread_bytes, unread_bytes };
                    if tick % 20 == 10 * index {
                        let serves = |node: &NodeName| mib_per_second[usize::from(*node == nodes[1])] > 0;
                        pacing.hear((&nodes[index], backlog.as_slice(), feed), &catalog, serves, &settings);
                    }
                }
                if tick < 200 {
                    written_early = written.get();
                } else {
                    longest_ms = longest_ms.max(wait_ms);
                }
            }
        };
        timeout(1200 * TICK, async { tokio::join!(replicas, join_all((0..100).map(writer))) }).await.ok();
        ((written.get() - written_early) / 10 / MIB, longest_ms)
    }

    #[tokio::test(start_paused = true)]
    async fn writers_go_at_the_speed_of_the_quicker_replica_and_readers_wait_little() {
        for speeds in [[100, 100], [100, 2], [100, 0]] {
            for (is_feed_slow, allowed_ms) in [(false, 150), (true, 500)] {
                let (mib_per_second, longest_ms) = flood(speeds, is_feed_slow).await;
                let is_paced = (95..=105).contains(&mib_per_second) && longest_ms <= allowed_ms;
                assert!(is_paced, "{speeds:?}, {is_feed_slow}: {mib_per_second} MiB/s and {longest_ms} ms");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_or_dead_replica_slows_no_writer() {
        let unpaced = flood([10_000, 10_000], false).await;
        for (speed, is_feed_slow) in [(2, false), (2, true), (0, false)] {
            assert_eq!(flood([10_000, speed], is_feed_slow).await, unpaced);
        }
    }
}
