//! One round of making, renewing and dropping Silt's own rollups.
//!
//! A rollup is made once its queries have recurred, have cost a scan of the whole table, and would gain more each second than
//! its upkeep takes. It is dropped when upkeep that its reads have not [paid for](crate::balance) has cost as much as building it
//! again would, or when it has long been unused.
//! Costs are in rows scanned. journal/automatic-rollups.md has the reasons for the constants.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use datafusion::execution::SessionState;
use datafusion::logical_expr::execution_props::ExecutionProps;
use futures::future::BoxFuture;
use itertools::Itertools;
use silt_core::catalog::{AutoRollup, AutoRollupEdit, AutoRollups, Catalog, Role, RollupLease};
use silt_core::{Result, TableId, UnixMillis};
use silt_exec::settings::EngineSettings;
use silt_host::Clock;
use silt_log::{LogClient, Maintenance};
use silt_rollup::{RollupStatus, Rollups};
use silt_scan::leaf::{ScanSpec, SiltTable};
use silt_scan::reader::{ReadSnapshot, TableReader};
use tokio::time::{Instant, sleep};

use crate::balance::{RollupBalance, RoundCosts, UpkeepState};
use crate::candidate::{RollupCandidate, paid_by};
use crate::demand::{DemandKey, Demands, UnmetDemand, share_beyond_luck};
use crate::proposals::Proposer;
use crate::reach::{are_in_one_line, successor};
use crate::stored::definition_of;
use crate::table_facts::PartCounts;
use crate::upkeep_cost::{CHANGE_COST, ChangeRates, UpkeepPrice};

/// What a row of a build costs.
const BUILD_COST: f64 = 16.0;
/// A shape recurs if it has come this often, over this many intervals.
const MIN_QUERIES: u64 = 3;
const MIN_INTERVALS: u32 = 6;
/// Less will do for a shape to share the rollup of one that recurs, since the tiles of a dashboard are not all seen equally often.
const MIN_SHARING_QUERIES: u64 = 2;
const MIN_SHARING_INTERVALS: u32 = 3;
/// After this many queries with the same values in their conditions, those are taken for constants.
const MIN_QUERIES_OF_SAME_VALUES: u64 = 8;
/// A demand that was declined waits for this many intervals, and a lease that is in use is renewed after half as many.
const REVIEW_INTERVALS: u32 = 120;
/// However often the advisor looks, no rollup is dropped for a pause of its queries that is shorter than half of this, unless its upkeep is dear.
const MIN_LEASE: Duration = Duration::from_secs(600);
/// A rollup is dropped for its upkeep only after this many intervals. Its readers have half of them in which to renew it.
const MIN_UNPAID_INTERVALS: u32 = 24;
/// Each takes a few samples of its table.
const MAX_WEIGHED_PER_ROUND: usize = 4;
/// The memory of more nodes is not counted on, since a fleet may shrink at any time.
const MAX_COUNTED_NODES: u64 = 4;
/// Sizes are remembered for this many periods of review.
const SIZE_PERIODS: u32 = 6;

/// A table that has some of Silt's own rollups, and how it has changed since the last round.
struct WatchedTable {
    table: Arc<SiltTable>,
    build_cost: f64,
    changes: u64,
    change_rate: f64,
}

pub struct Advisor {
    /// For the rollups of views and Silt's own together, on each node and in all.
    node_bytes: u64,
    max_bytes: u64,
    min_gain_ratio: f64,
    interval: Duration,
    max_idle_time: Duration,
    reader: TableReader,
    log: LogClient,
    clock: Clock,
    functions: Arc<SessionState>,
    properties: ExecutionProps,
    /// How often this node had used each rollup when it last looked.
    uses: BTreeMap<u64, u64>,
    /// The parts that their tables had then.
    parts: BTreeMap<TableId, PartCounts>,
    /// Of each rollup that this node has seen to be ready.
    balances: BTreeMap<u64, RollupBalance>,
    /// The bytes that rollups turned out to take, and when. It keeps one that was dropped for its size from being made again at once.
    sizes: Vec<(AutoRollup, u64, Instant)>,
    change_rates: ChangeRates,
    next_id: u64,
    is_building: bool,
    /// When the newest rollup was first seen to be built. It may have met any demand from before.
    settled: Instant,
}

impl Advisor {
    /// `functions` must have them all, and `properties` the default settings.
    pub fn new(
        settings: &EngineSettings,
        reader: TableReader,
        log: LogClient,
        clock: Clock,
        functions: Arc<SessionState>,
        properties: ExecutionProps,
    ) -> Self {
        let (uses, parts, balances, sizes, next_id, is_building) = Default::default();
        Self {
            max_bytes: 0,
            node_bytes: (settings.rollup_bytes as f64 * settings.auto_rollup_ratio) as u64,
            min_gain_ratio: settings.min_rollup_gain_ratio,
            interval: settings.auto_rollup_interval,
            max_idle_time: settings.max_rollup_idle_time,
            reader,
            log,
            clock,
            functions,
            properties,
            uses,
            parts,
            balances,
            sizes,
            change_rates: ChangeRates::default(),
            next_id,
            is_building,
            settled: Instant::now(),
        }
    }

    pub fn run_round<'a>(
        &'a mut self,
        demands: Option<&'a Demands>,
        rollups: &'a Rollups,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let catalog = self.reader.latest_catalog();
            // Two nodes hold each rollup, so more nodes have room for more.
            let nodes = catalog.members_with(Role::Query).count() as u64;
            self.max_bytes = self.node_bytes * nodes.clamp(2, MAX_COUNTED_NODES) / 2;
            let own = catalog.auto_rollups.by_id.iter();
            let own =
                own.map(|(&id, rollup)| (id, &**rollup, rollups.status_of(AutoRollups::as_view(id).0))).collect_vec();
            self.note_sizes(&own, &catalog);
            self.change_rates.forget_dropped(&catalog);
            let views = catalog.views().filter(|(_, view)| view.is_materialized);
            let declared = views.filter_map(|(_, view)| Some(rollups.status_of(view.id?))).collect_vec();
            let bytes_of = |(_, rollup, status): &(_, &AutoRollup, RollupStatus)| match status.state {
                "ready" => status.bytes,
                _ => rollup.expected_bytes,
            };
            let taken = own.iter().map(bytes_of).chain(declared.iter().map(|status| status.bytes)).sum();
            let Some(room) = self.max_bytes.checked_sub(taken) else {
                let Some((id, ..)) = own.iter().max_by_key(|it| bytes_of(it)) else { return Ok(()) };
                return self.propose(AutoRollupEdit::Drop(*id)).await;
            };
            let tables = self.watch_all(own.iter().map(|(_, rollup, _)| rollup.table).collect()).await?;
            self.keep_balances(&own, &tables, demands, rollups, nodes);
            self.keep_leases(&own, tables, &catalog, room).await?;

            let is_building = own.iter().map(|it| &it.2).chain(&declared).any(|status| status.state == "building");
            let is_news = self.next_id != catalog.auto_rollups.next_id;
            self.next_id = catalog.auto_rollups.next_id;
            let was_building = std::mem::replace(&mut self.is_building, is_building);
            let Some(demands) = demands.filter(|_| !is_building) else { return Ok(()) };
            if is_news || was_building {
                self.settled = Instant::now();
                sleep(self.interval / 2).await;
            }
            self.make_one(demands, rollups, room).await
        })
    }

    fn note_sizes(&mut self, own: &[(u64, &AutoRollup, RollupStatus)], catalog: &Catalog) {
        let max_age = self.review_period() * SIZE_PERIODS;
        self.sizes.retain(|(old, _, seen)| {
            seen.elapsed() < max_age && !own.iter().any(|(_, it, _)| it.means_the_same_as(old))
        });
        for (_, rollup, status) in own {
            // One that was planned, and then could not be kept, counts as too big, unless DDL has taken its columns.
            let has_failed = status.reason.is_some() && status.table.is_some() && !self.is_unfit(rollup, catalog);
            let bytes = if has_failed { u64::MAX } else { status.bytes };
            self.sizes.push((AutoRollup::clone(rollup), bytes, Instant::now()));
        }
    }

    async fn propose(&self, edit: AutoRollupEdit) -> Result<()> {
        self.log.propose(Maintenance::AutoRollup(edit)).await.map(drop)
    }

    fn is_unfit(&self, rollup: &AutoRollup, catalog: &Catalog) -> bool {
        definition_of(rollup, catalog, &self.functions, &self.properties).is_err()
    }

    fn review_period(&self) -> Duration {
        (self.interval * REVIEW_INTERVALS).min(self.max_idle_time)
    }

    fn shortest_lease(&self) -> Duration {
        self.review_period().max(MIN_LEASE).min(self.max_idle_time)
    }

    fn lease(&self, length: Duration) -> RollupLease {
        let renewed = self.clock.now();
        RollupLease { renewed, expires: UnixMillis(renewed.0 + length.as_millis() as u64) }
    }

    fn keep_balances(
        &mut self,
        own: &[(u64, &AutoRollup, RollupStatus)],
        tables: &BTreeMap<TableId, WatchedTable>,
        demands: Option<&Demands>,
        rollups: &Rollups,
        nodes: u64,
    ) {
        let saved = demands.map(|demands| std::mem::take(&mut *demands.saved.lock())).unwrap_or_default();
        self.balances.retain(|id, _| own.iter().any(|(kept, ..)| kept == id));
        for (id, rollup, status) in own {
            let Some(balance) = self.balances.get_mut(id) else {
                // Nobody can read it during its first build, so that is not held against it.
                if status.state == "ready" {
                    let min_time = self.interval * MIN_UNPAID_INTERVALS;
                    self.balances.insert(*id, RollupBalance::new(rollup.lease.renewed, min_time));
                }
                continue;
            };
            let (changes, build) = tables.get(&rollup.table).map_or((0, 0.0), |it| (it.changes, it.build_cost));
            let [_, _, counts, sums] = &rollup.shape;
            let price = UpkeepPrice::of_one_change(rollups.of_table(rollup.table).len() > 1).times(self.min_gain_ratio);
            let upkeep = changes as f64 * price.rate_for(counts.len() + sums.len());
            // As when it was made, the other nodes have most likely saved as much.
            let saved = saved.get(&*AutoRollups::as_view(*id).1).map_or(0.0, |&own| own as f64 * nodes as f64);
            balance.add_round(rollup.lease.renewed, RoundCosts { upkeep, saved, build });
        }
    }

    async fn keep_leases(
        &mut self,
        own: &[(u64, &AutoRollup, RollupStatus)],
        tables: BTreeMap<TableId, WatchedTable>,
        catalog: &Catalog,
        room: u64,
    ) -> Result<()> {
        let earlier = std::mem::replace(&mut self.uses, own.iter().map(|(id, _, status)| (*id, status.uses)).collect());
        let (now, shortest) = (self.clock.now(), self.shortest_lease());
        for (id, rollup, status) in own {
            let age = Duration::from_millis(now.0.saturating_sub(rollup.lease.renewed.0));
            let is_in_use = status.state == "building" || status.uses > earlier.get(id).copied().unwrap_or(0);
            let is_in_the_way = status.state != "ready" || room < self.max_bytes / 4;
            let heir = own.iter().find(|(later, other, _)| later > id && are_in_one_line(rollup, other));
            let balance = self.balances.get(id);
            let upkeep = balance.map_or(UpkeepState::NotDue, RollupBalance::state);
            let is_renewed = match upkeep {
                UpkeepState::NotDue => is_in_use && age > self.review_period() / 2,
                UpkeepState::Paid => true,
                UpkeepState::Unpaid | UpkeepState::Overdue => false,
            };
            if heir.is_some_and(|(.., status)| status.state == "ready") {
                self.propose(AutoRollupEdit::Drop(*id)).await?;
            } else if upkeep == UpkeepState::Overdue {
                tracing::info!(table = %rollup.table, id, "dropping a rollup that costs more than it saves");
                self.propose(AutoRollupEdit::Drop(*id)).await?;
            } else if is_renewed {
                let Some(WatchedTable { table, build_cost, change_rate, .. }) = tables.get(&rollup.table) else {
                    continue;
                };
                let length =
                    Duration::try_from_secs_f64(build_cost / (change_rate * CHANGE_COST)).unwrap_or(Duration::MAX);
                let length = length.clamp(shortest, self.max_idle_time);
                let lease = match balance.filter(|_| !is_in_use) {
                    None => self.lease(length),
                    // Earlier reads have paid for it, so it lasts from the last of those.
                    Some(balance) => {
                        let own = self.lease(length.saturating_sub(balance.idle_time()));
                        RollupLease { expires: own.expires.max(rollup.lease.expires), ..own }
                    }
                };
                self.propose(AutoRollupEdit::Renew(*id, lease)).await?;
                // Without room for a successor it grows until it is dropped, and is then learned again.
                if let Ok(definition) = definition_of(rollup, catalog, &self.functions, &self.properties)
                    && let Some(next) = successor(rollup, definition.shape(), table)
                    && heir.is_none()
                    && next.expected_bytes <= room
                {
                    let next = Arc::new(AutoRollup { lease, ..next });
                    return self.propose(AutoRollupEdit::Create(catalog.auto_rollups.next_id, next)).await;
                }
            } else if (!is_in_use && (now > rollup.lease.expires || (is_in_the_way && age > shortest)))
                || (status.reason.is_some() && self.is_unfit(rollup, catalog))
            {
                self.propose(AutoRollupEdit::Drop(*id)).await?;
            }
        }
        Ok(())
    }

    async fn look_at(&self, id: TableId, snapshot: &ReadSnapshot) -> Result<(Arc<SiltTable>, Arc<ScanSpec>)> {
        let table = SiltTable::provider(&self.reader, snapshot, id)?;
        let table = SiltTable::from_provider(table).expect("it is a stored table");
        let parts = table.prune(&[]).await?;
        Ok((table, parts))
    }

    /// The table as it is now, and how many of its rows are born or die each second.
    async fn watch(&self, id: TableId) -> Result<(Arc<SiltTable>, f64)> {
        let before = PartCounts::of(&self.look_at(id, &self.reader.snapshot().await?).await?.1);
        sleep(self.interval / 5).await;
        let (table, parts) = self.look_at(id, &self.reader.snapshot().await?).await?;
        Ok((table, PartCounts::of(&parts).change_rate(&before)))
    }

    /// It leaves out a table that it sees for the first time, and one that cannot be read, so that the others' rollups are still looked after.
    async fn watch_all(&mut self, ids: BTreeSet<TableId>) -> Result<BTreeMap<TableId, WatchedTable>> {
        self.parts.retain(|id, _| ids.contains(id));
        let mut tables = BTreeMap::new();
        if ids.is_empty() {
            return Ok(tables);
        }
        let snapshot = self.reader.snapshot().await?;
        for id in ids {
            let Ok((table, parts)) = self.look_at(id, &snapshot).await else { continue };
            if let Some(before) = self.parts.insert(id, PartCounts::of(&parts)) {
                let (now, build_cost) = (&self.parts[&id], parts.live_rows() as f64 * BUILD_COST);
                let (changes, change_rate) = (now.changes_since(&before), now.change_rate(&before));
                tables.insert(id, WatchedTable { table, build_cost, changes, change_rate });
            }
        }
        Ok(tables)
    }

    async fn make_one(&mut self, demands: &Demands, rollups: &Rollups, room: u64) -> Result<()> {
        let mut all: Vec<(DemandKey, UnmetDemand)> = demands.unmet.lock().clone().into_iter().collect();
        all.retain(|(_, demand)| demand.has_recurred(MIN_SHARING_QUERIES, self.interval * MIN_SHARING_INTERVALS));
        let is_ripe = |demand: &UnmetDemand| {
            demand.has_recurred(MIN_QUERIES, self.interval * MIN_INTERVALS)
                && demand.last_seen > self.settled
                && demand.declined_until.is_none_or(|until| demand.last_seen > until)
        };
        let groups = all.iter().filter(|(_, demand)| is_ripe(demand)).map(|(key, leader)| {
            let alike =
                all.iter().filter(|(other, demand)| other.0 == key.0 && leader.wanted.has_keys_of(&demand.wanted));
            (key, leader, alike.map(|(_, demand)| demand).collect_vec())
        });
        let dearest = groups.k_largest_by_key(MAX_WEIGHED_PER_ROUND, |(.., alike)| paid_by(alike.iter().copied()));
        let dearest = dearest.collect_vec();
        let mut watched: BTreeMap<TableId, Arc<SiltTable>> = BTreeMap::new();
        for (key, leader, alike) in dearest {
            let table = &*match watched.entry(key.0) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    let (table, change_rate) = self.watch(key.0).await?;
                    self.change_rates.note(key.0, change_rate);
                    unknown.insert(table)
                }
            };
            let nodes = table.snapshot().catalog().members_with(Role::Query).count().max(1) as u64;
            let has_rollups = !rollups.of_table(key.0).is_empty();
            let Some(price) = self.change_rates.price(key.0, has_rollups, nodes) else { continue };
            let candidate_of = |leader, alike: Vec<_>| {
                let timed = alike.into_iter().map(|demand| (demand, self.seconds_of(demand))).collect();
                RollupCandidate::new(leader, timed, price.times(self.min_gain_ratio))
            };
            let narrow = leader.for_its_values.clone().filter(|_| leader.queries >= MIN_QUERIES_OF_SAME_VALUES);
            let narrow = narrow.map(|wanted| UnmetDemand { wanted, ..leader.clone() });
            let (wide, narrow) = (candidate_of(leader, alike), narrow.as_ref().map(|it| candidate_of(it, vec![it])));
            // The other nodes have most likely paid as much.
            let is_dear = wide.is_dear(table.prune(&[]).await?.live_rows() / nodes);
            for candidate in [wide].into_iter().chain(narrow).filter(|_| is_dear).collect_vec() {
                let leader = candidate.leader;
                if let Some(rollup) = self.best_proposal(table, candidate, room).await {
                    tracing::info!(table = %key.0, id = self.next_id, bytes = rollup.expected_bytes, keys = %leader.wanted.key_names(), "making a rollup for queries that recur");
                    demands.unmet.lock().retain(|other, demand| {
                        other != key && (other.0 != key.0 || !leader.wanted.has_keys_of(&demand.wanted))
                    });
                    return self.propose(AutoRollupEdit::Create(self.next_id, Arc::new(rollup))).await;
                }
            }
            let until = Instant::now() + if is_dear { self.review_period() } else { self.interval * MIN_INTERVALS };
            demands.unmet.lock().entry(*key).and_modify(|demand| demand.declined_until = Some(until));
        }
        Ok(())
    }

    async fn best_proposal(&self, table: &SiltTable, candidate: RollupCandidate<'_>, room: u64) -> Option<AutoRollup> {
        let RollupCandidate { leader, served, price, .. } = candidate;
        let proposer = Proposer {
            table,
            functions: &self.functions,
            properties: &self.properties,
            sizes: self.sizes.iter().map(|(rollup, bytes, _)| (rollup, *bytes)).collect(),
            max_bytes: self.max_bytes,
            room,
            price,
            lease: self.lease(self.shortest_lease()),
            leader,
            served,
        };
        proposer.best().await
    }

    fn seconds_of(&self, demand: &UnmetDemand) -> f64 {
        demand.first_seen.elapsed().max(self.interval * MIN_INTERVALS).as_secs_f64() / share_beyond_luck(demand.queries)
    }
}
