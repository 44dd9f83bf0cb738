//! One round of making, renewing and dropping Silt's own rollups.
//!
//! A rollup is made once its queries have recurred, have cost a scan of the whole table, and would gain more each second than
//! its upkeep takes. One that is not used is dropped when its upkeep has cost as much as building it again would.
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
use silt_core::{ColumnId, Error, Result, TableId, UnixMillis};
use silt_exec::settings::EngineSettings;
use silt_host::Clock;
use silt_log::{LogClient, Maintenance};
use silt_rollup::{RollupStatus, Rollups};
use silt_scan::leaf::SiltTable;
use silt_scan::reader::TableReader;
use tokio::time::{Instant, sleep};

use crate::demand::{DemandKey, Demands, UnmetDemand, share_beyond_luck};
use crate::groups::{dearest_groups, paid};
use crate::proposals::Proposer;
use crate::reach::{are_in_one_line, successor};
use crate::stored::definition_of;
use crate::table_facts::PartCounts;
use crate::upkeep_cost::{CHANGE_COST, ChangeRates, UpkeepRate};

/// What a row of a build costs.
const BUILD_COST: f64 = 16.0;
/// A shape recurs if it has come this often, over this many intervals.
const MIN_QUERIES: u64 = 3;
const MIN_INTERVALS: u32 = 6;
/// One interval will do for a shape that has come this often, and has cost this much. Such a crowd may be swamping the fleet.
const CROWD_QUERIES: u64 = 32;
const CROWD_COST: u64 = 1 << 30;
/// After this many queries with the same values in their conditions, those are taken for constants.
const MIN_QUERIES_OF_SAME_VALUES: u64 = 8;
/// The shortest lease, in intervals. A demand that was declined waits as long.
const LEASE_INTERVALS: u32 = 120;
/// The memory of more nodes is not counted on, since a fleet may shrink at any time.
const MAX_COUNTED_NODES: u64 = 4;
/// Sizes are remembered for this many of the shortest leases.
const SIZE_LEASES: u32 = 6;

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
        let (uses, sizes, next_id, is_building) = Default::default();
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
            self.note_sizes(&own);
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
            self.keep_leases(&own, &catalog, room).await?;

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

    fn note_sizes(&mut self, own: &[(u64, &AutoRollup, RollupStatus)]) {
        let max_age = self.shortest_lease() * SIZE_LEASES;
        self.sizes.retain(|(old, _, seen)| {
            seen.elapsed() < max_age && !own.iter().any(|(_, it, _)| it.means_the_same_as(old))
        });
        for (_, rollup, status) in own {
            // One that was planned, and then could not be kept, counts as too big.
            let bytes = if status.reason.is_some() && status.table.is_some() { u64::MAX } else { status.bytes };
            self.sizes.push((AutoRollup::clone(rollup), bytes, Instant::now()));
        }
    }

    async fn propose(&self, edit: AutoRollupEdit) -> Result<()> {
        self.log.propose(Maintenance::AutoRollup(edit)).await.map(drop)
    }

    fn shortest_lease(&self) -> Duration {
        (self.interval * LEASE_INTERVALS).min(self.max_idle_time)
    }

    fn lease(&self, length: Duration) -> RollupLease {
        let renewed = self.clock.now();
        RollupLease { renewed, expires: UnixMillis(renewed.0 + length.as_millis() as u64) }
    }

    async fn keep_leases(
        &mut self,
        own: &[(u64, &AutoRollup, RollupStatus)],
        catalog: &Catalog,
        room: u64,
    ) -> Result<()> {
        let earlier = std::mem::replace(&mut self.uses, own.iter().map(|(id, _, status)| (*id, status.uses)).collect());
        let (now, shortest) = (self.clock.now(), self.shortest_lease());
        for (id, rollup, status) in own {
            let age = Duration::from_millis(now.0.saturating_sub(rollup.lease.renewed.0));
            let is_in_use = status.state == "building" || status.uses > earlier.get(id).copied().unwrap_or(0);
            let is_in_the_way = status.state != "ready" || room < self.max_bytes / 4;
            let is_unfit = || definition_of(rollup, catalog, &self.functions, &self.properties).is_err();
            let heir = own.iter().find(|(later, other, _)| later > id && are_in_one_line(rollup, other));
            if heir.is_some_and(|(.., status)| status.state == "ready") {
                self.propose(AutoRollupEdit::Drop(*id)).await?;
            } else if is_in_use && age > shortest / 2 {
                let (table, change_rate) = self.watch(rollup.table).await?;
                let rebuild = table.prune(&[]).await?.live_rows() as f64 * BUILD_COST;
                let length =
                    Duration::try_from_secs_f64(rebuild / (change_rate * CHANGE_COST)).unwrap_or(Duration::MAX);
                let lease = self.lease(length.clamp(shortest, self.max_idle_time));
                self.propose(AutoRollupEdit::Renew(*id, lease)).await?;
                // Without room for a successor it grows until it is dropped, and is then learned again.
                if let Ok(definition) = definition_of(rollup, catalog, &self.functions, &self.properties)
                    && let Some(next) = successor(rollup, definition.shape(), &table)
                    && heir.is_none()
                    && next.expected_bytes <= room
                {
                    let next = Arc::new(AutoRollup { lease, ..next });
                    return self.propose(AutoRollupEdit::Create(catalog.auto_rollups.next_id, next)).await;
                }
            } else if (!is_in_use && (now > rollup.lease.expires || (is_in_the_way && age > shortest)))
                || (status.reason.is_some() && is_unfit())
            {
                self.propose(AutoRollupEdit::Drop(*id)).await?;
            }
        }
        Ok(())
    }

    /// The table as it is now, and how many of its rows are born or die each second.
    async fn watch(&self, id: TableId) -> Result<(Arc<SiltTable>, f64)> {
        let look = async || {
            let table = SiltTable::provider(&self.reader, &self.reader.snapshot().await?, id)?;
            let table = SiltTable::from_provider(table).expect("it is a stored table");
            Ok::<_, Error>((PartCounts::of(&*table.prune(&[]).await?), table))
        };
        let before = look().await?.0;
        sleep(self.interval / 5).await;
        let (after, table) = look().await?;
        Ok((table, after.change_rate(&before)))
    }

    async fn make_one(&mut self, demands: &Demands, rollups: &Rollups, room: u64) -> Result<()> {
        let all: Vec<(DemandKey, UnmetDemand)> = demands.0.lock().clone().into_iter().collect();
        let is_ripe = |demand: &UnmetDemand| {
            demand.queries >= MIN_QUERIES
                && demand.last_seen - demand.first_seen >= self.time_to_recur(demand)
                && demand.last_seen > self.settled
                && !demand.is_declined()
        };
        let dearest = dearest_groups(&all, is_ripe, self.settled);
        let mut watched: BTreeMap<TableId, Arc<SiltTable>> = BTreeMap::new();
        for (key, leader, served) in dearest {
            let table = &*match watched.entry(key.0) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    let (table, change_rate) = self.watch(key.0).await?;
                    self.change_rates.note(key.0, change_rate);
                    unknown.insert(table)
                }
            };
            let nodes = table.snapshot().catalog().members_with(Role::Query).count().max(1) as u64;
            let others = rollups.of_table(key.0);
            let fed_columns = others.iter().flat_map(|(_, other)| other.definition().columns_read());
            let fed_columns = BTreeSet::from_iter(fed_columns.map(|column| column.id));
            let share = self.min_gain_ratio / nodes as f64;
            let Some(upkeep_rate) = self.change_rates.upkeep_rate(key.0, !others.is_empty(), share) else { continue };
            let paid_rate: f64 = served.iter().map(|it| it.paid as f64 / self.seconds_of(it)).sum();
            // The other nodes have most likely paid as much.
            let is_dear = paid(&served) >= table.prune(&[]).await?.live_rows() / nodes
                && paid_rate > upkeep_rate.with_new_columns(0);
            let narrow = leader.for_its_values.clone().filter(|_| leader.queries >= MIN_QUERIES_OF_SAME_VALUES);
            let narrow = narrow.map(|wanted| UnmetDemand { wanted, ..leader.clone() });
            let tries = [(leader, served)].into_iter().chain(narrow.iter().map(|narrow| (narrow, vec![narrow])));
            for (leader, served) in tries.filter(|_| is_dear).collect_vec() {
                if let Some(rollup) =
                    self.best_proposal(table, leader, &served, (upkeep_rate, &fed_columns), room).await
                {
                    tracing::info!(table = %key.0, id = self.next_id, bytes = rollup.expected_bytes, keys = %leader.wanted.key_names(), "making a rollup for queries that recur");
                    // Another node may get in first with another rollup, and these demands then stand.
                    let create = Maintenance::AutoRollup(AutoRollupEdit::Create(self.next_id, Arc::new(rollup)));
                    if self.log.propose(create).await?.edits.is_empty() {
                        return Ok(());
                    }
                    demands.0.lock().retain(|other, demand| {
                        other != key && (other.0 != key.0 || !leader.wanted.has_keys_of(&demand.wanted))
                    });
                    return Ok(());
                }
            }
            let pause = if is_dear { self.shortest_lease() } else { self.interval * MIN_INTERVALS };
            demands.0.lock().entry(*key).and_modify(|demand| demand.decline(pause));
        }
        Ok(())
    }

    async fn best_proposal(
        &self,
        table: &SiltTable,
        leader: &UnmetDemand,
        served: &[&UnmetDemand],
        (upkeep_rate, fed_columns): (UpkeepRate, &BTreeSet<ColumnId>),
        room: u64,
    ) -> Option<AutoRollup> {
        let proposer = Proposer {
            table,
            functions: &self.functions,
            properties: &self.properties,
            sizes: self.sizes.iter().map(|(rollup, bytes, _)| (rollup, *bytes)).collect(),
            max_bytes: self.max_bytes,
            room,
            upkeep_rate,
            fed_columns,
            lease: self.lease(self.shortest_lease()),
            leader,
            served: served.iter().map(|&demand| (demand, self.seconds_of(demand))).collect(),
        };
        proposer.best().await
    }

    fn time_to_recur(&self, demand: &UnmetDemand) -> Duration {
        self.interval * if demand.queries >= CROWD_QUERIES && demand.paid >= CROWD_COST { 1 } else { MIN_INTERVALS }
    }

    fn seconds_of(&self, demand: &UnmetDemand) -> f64 {
        demand.first_seen.elapsed().max(self.time_to_recur(demand)).as_secs_f64() / share_beyond_luck(demand.queries)
    }
}
