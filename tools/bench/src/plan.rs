//! What a run is made of: the sizes, and what each side run changes in them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::workload::small::MOST_PLAYERS;
use crate::workload::{Micros, SECOND, Shape};

const REAL_ORDERS: f64 = 100e9;
const REAL_QUERY_CORES: f64 = 512.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Size {
    /// 200,000 orders for 25 s; fits two cores
    Smoke,
    /// 100 million orders for 4 minutes
    Quick,
    /// 100 million orders for 30 minutes
    Full,
    /// 2 billion orders for 8 minutes, on many machines
    Large,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Side {
    /// The caches hold a quarter of the table
    Cold,
    /// Query nodes come and go, and some are killed and paused
    Elastic,
    /// The fleet grows and shrinks, and no dashboard may notice
    Rescale,
    /// One query node stalls, crawls and dies, and no dashboard may notice
    SlowNode,
    /// Large queries saturate the cores, and small tiles must hardly notice
    Hogs,
    /// Finds the rate that saturates each fleet, and the CPU time of each kind of tile
    Capacity,
    /// Nothing is folded until the delta is at its budget
    BigDelta,
    /// Counts the objects that 2,000 busy tables make
    ManyTables,
    /// The cluster has two thirds of its cores, as on a slow host
    Headroom,
    /// What a dashboard's CPU gains for each row stored, from the size's orders to four times as many
    Slope,
    /// The real system in proportion to --orders, aged, on query nodes of one core, which are killed and replaced
    Model,
    /// Ten thousand viewers watch their own game's dashboard, beside the analysts
    Viewers,
    /// Adds statements that delete and update by predicate
    Purge,
    /// Nodes are killed and paused, and the store goes away
    Failure,
    /// At 60% of saturation, each role and a zone are killed, paused and cut off
    Peak,
    /// One tile at a time, without the stream and then with it
    Alone,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub size: Size,
    pub side: Option<Side>,
    /// Whether any option departs from the definition of the size.
    pub altered: bool,
    pub shape: Shape,
    /// Where the stream takes up, if an earlier run has played part of it. Like it, `warm_up` counts from its start.
    pub resumed_at: Micros,
    pub warm_up: Micros,
    pub measured: Micros,
    /// How long the stream then goes on without the analysts, to show its own cost.
    #[serde(default)]
    pub stream_alone: Micros,
    pub dashboards_per_second: f64,
    /// If not 0, this many dashboards are kept going instead, each following the last.
    pub dashboards_at_once: u32,
    /// For the side runs that resize the fleet. They share the measured time equally.
    pub fleets: Vec<Phase>,
    /// For `rescale`: how long no dashboard is asked for before the first change.
    pub quiet: Micros,
    /// For `rescale`: whether a joiner or a leaver is killed in each change.
    pub kill_halfway: bool,
    /// For `elastic` on many machines: the nodes to which faults are dealt.
    pub harmed: Vec<String>,
    /// Each loads a dashboard every ten seconds.
    pub viewers: u32,
    /// One of their tiles in this many reads `progress`, and can be replayed.
    pub viewers_claim_one_in: u32,
    /// Whether materialized views are declared for the tiles.
    pub views: bool,
    /// Whether a viewer's game comes from a row-level policy.
    pub policies: bool,
    /// For `slope`: how long dashboards are asked before they are measured.
    pub learning: Micros,
    pub bursts: bool,
    pub reuse_aggregates: bool,
    /// More settings for the analysts' sessions, as `NAME = VALUE`.
    pub session_settings: Vec<String>,
    /// One answer in this many is replayed.
    pub check_one_in: u32,
    /// At the end, one range of orders in this many is compared row by row, and all of them by checksum.
    pub compare_one_in: u32,
    /// For `big-delta`: the versions that the delta must hold.
    pub delta_versions: u64,
}

impl Size {
    pub fn shape(self, seed: u64) -> Shape {
        let stand_in = Shape {
            seed,
            orders: 100_000_000,
            changes_per_second: 400_000.0,
            sources: 800,
            tables: 2000,
            items: 20_000,
            players: MOST_PLAYERS,
            narrow: false,
            speed: 1000.0,
            purges: false,
            random_keys: false,
            tablets: None,
        };
        match self {
            Size::Smoke => Shape { orders: 200_000, changes_per_second: 800.0, sources: 8, tables: 50, ..stand_in },
            Size::Quick | Size::Full => stand_in,
            Size::Large => Shape { orders: 2_000_000_000, speed: 50.0, ..stand_in },
        }
    }
}

impl Plan {
    pub fn new(size: Size, seed: u64) -> Plan {
        let (warm_up, measured) = match size {
            Size::Smoke => (5, 20),
            Size::Quick => (60, 180),
            Size::Full => (600, 1200),
            Size::Large => (180, 300),
        };
        Plan {
            size,
            side: None,
            altered: false,
            shape: size.shape(seed),
            resumed_at: 0,
            warm_up: warm_up * SECOND,
            measured: measured * SECOND,
            // Six sevenths of it are measured, which is one checkpoint and two rounds of folds.
            stream_alone: if size == Size::Smoke { 2 * SECOND } else { 35 * SECOND },
            dashboards_per_second: if size == Size::Smoke { 2.0 } else { 5.0 },
            dashboards_at_once: 0,
            fleets: Vec::new(),
            quiet: 0,
            kill_halfway: false,
            harmed: Vec::new(),
            viewers: 0,
            viewers_claim_one_in: if size == Size::Smoke { 10 } else { 200 },
            views: false,
            policies: false,
            learning: warm_up * SECOND,
            session_settings: Vec::new(),
            compare_one_in: if size == Size::Large { 100 } else { 1 },
            bursts: size != Size::Smoke,
            reuse_aggregates: true,
            check_one_in: if size == Size::Large { 100 } else { 1 },
            delta_versions: 0,
        }
    }

    /// Changes the preload and the stream's rate. Business time changes pace to match, so that the preload still spans
    /// as many days, and each window covers the same share of it.
    pub fn resize(&mut self, orders: u64, changes_per_second: f64) {
        let shape = &mut self.shape;
        shape.speed *= (changes_per_second / shape.changes_per_second) * (shape.orders as f64 / orders as f64);
        (shape.orders, shape.changes_per_second) = (orders, changes_per_second);
    }

    /// Gives `slope` and `model` the real system's ratio of change to size, and of rows to groups. The size of `model` is
    /// its `orders`, if it is given any.
    pub fn scale_for(&mut self, side: Option<Side>, orders: Option<u64>) {
        let is_smoke = self.size == Size::Smoke;
        // `slope` has the proportions of the larger of its two sizes.
        let (orders, in_proportion_to, check_one_in) = match (side, orders.filter(|_| !is_smoke)) {
            (Some(Side::Slope), _) => (100_000_000, 400_000_000, 10),
            (Some(Side::Model), Some(orders)) => (orders, orders, 100),
            (Some(Side::Model), None) => (2_000_000_000, 2_000_000_000, 100),
            _ => return,
        };
        let shrunk = |real: f64| (real * in_proportion_to as f64 / REAL_ORDERS).round().clamp(10.0, real);
        self.shape.items = shrunk(self.shape.items.into()) as u32;
        self.shape.players = shrunk(self.shape.players.into()) as u32;
        self.shape.narrow = true;
        if !is_smoke {
            self.resize(orders, shrunk(self.shape.changes_per_second));
            (self.check_one_in, self.compare_one_in) = (check_one_in, 100);
        }
    }

    /// The real company's cores of query nodes, in proportion. One is to be killed, so there are at least two.
    pub fn cores_in_proportion(&self) -> u32 {
        (REAL_QUERY_CORES * self.shape.orders as f64 / REAL_ORDERS).round().max(2.0) as u32
    }

    pub fn turn_into(&mut self, side: Side) {
        self.side = Some(side);
        if !matches!(side, Side::Headroom | Side::Viewers) {
            self.stream_alone = 0;
        }
        let shape = &mut self.shape;
        match side {
            Side::Cold | Side::ManyTables | Side::Headroom | Side::Failure => {}
            Side::Elastic if self.size == Size::Smoke => self.resize_fleet(&[2, 8, 24, 2], 36),
            Side::Elastic => self.resize_fleet(&[2, 8, 24, 2], 180),
            Side::Rescale => {
                self.resize_fleet(&[4, 44, 4], 20);
                (self.warm_up, self.bursts) = (20 * SECOND, false);
            }
            Side::Capacity => {
                self.resize_fleet(&[2, 8], 30);
                self.warm_up = 0;
            }
            Side::SlowNode => {
                (self.warm_up, self.measured) = (20 * SECOND, 4 * 23 * SECOND);
                (self.bursts, self.reuse_aggregates) = (false, false);
            }
            Side::Hogs => {
                (self.warm_up, self.measured) = (20 * SECOND, 3 * 30 * SECOND);
                (self.bursts, self.reuse_aggregates) = (false, false);
            }
            Side::Peak => {
                (self.warm_up, self.measured) = (20 * SECOND, 15 * 32 * SECOND);
                (self.dashboards_per_second, self.bursts, self.reuse_aggregates) = (0.0, false, false);
            }
            Side::BigDelta => self.delta_versions = std::mem::take(&mut shape.orders),
            Side::Slope => (self.warm_up, self.bursts) = (self.warm_up.min(10 * SECOND), false),
            Side::Model => self.bursts = false,
            Side::Viewers => self.viewers = if self.size == Size::Smoke { 50 } else { 10_000 },
            Side::Alone => (self.dashboards_per_second, self.bursts, self.reuse_aggregates) = (0.0, false, false),
            Side::Purge => {
                shape.purges = true;
                // A hundred statements must meet a fold, and a quarter of the time has none.
                self.measured = self.measured.max(if self.size == Size::Smoke { 0 } else { 400 * SECOND });
            }
        }
    }

    /// Runs that resize the fleet reuse no aggregates, because a node that has just joined has none to reuse.
    fn resize_fleet(&mut self, sizes: &[u32], seconds_each: u64) {
        self.fleets = sizes.iter().map(|&nodes| Phase { nodes, dashboards_per_second: None }).collect();
        self.measured = sizes.len() as u64 * seconds_each * SECOND;
        self.reuse_aggregates = false;
    }

    pub fn measured_period(&self) -> Range<Micros> {
        self.warm_up..self.warm_up + self.measured
    }

    /// Each fleet, and when it is wanted.
    pub fn phases(&self) -> impl Iterator<Item = (Phase, Range<Micros>)> {
        let begins = |n: u64| self.warm_up + n * self.measured / self.fleets.len() as u64;
        (0..).zip(&self.fleets).map(move |(n, &phase)| (phase, begins(n)..begins(n + 1)))
    }
}

/// A size of the fleet of query nodes, and the analysts' rate meanwhile if it is not the usual.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    pub nodes: u32,
    pub dashboards_per_second: Option<f64>,
}

impl std::str::FromStr for Phase {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Phase, Self::Err> {
        let (nodes, rate) = text.split_once('@').map_or((text, None), |(nodes, rate)| (nodes, Some(rate)));
        match (nodes.parse(), rate.map(str::parse).transpose()) {
            (Ok(nodes @ 1..), Ok(dashboards_per_second @ (None | Some(0.001..1e5)))) => {
                Ok(Phase { nodes, dashboards_per_second })
            }
            _ => Err("eight nodes are 8, or with 2.5 dashboards a second 8@2.5"),
        }
    }
}

/// Which of several drivers this one is. Each takes every `of`th source, and its share of the analysts.
#[derive(Clone, Copy, Debug)]
pub struct Driver {
    /// From 0.
    pub index: u32,
    pub of: u32,
}

impl Driver {
    pub const ONLY: Driver = Driver { index: 0, of: 1 };

    pub fn takes(self, number: u64) -> bool {
        number % u64::from(self.of) == u64::from(self.index)
    }
}

impl std::str::FromStr for Driver {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Driver, Self::Err> {
        match text.split_once('/').map(|(number, of)| (number.parse::<u32>(), of.parse())) {
            Some((Ok(number), Ok(of))) if (1..=of).contains(&number) => Ok(Driver { index: number - 1, of }),
            _ => Err("the second of four drivers is 2/4"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn model_shrinks_everything_but_time_in_proportion_to_its_orders() {
        let of = |orders| {
            let mut plan = Plan::new(Size::Quick, 1);
            plan.scale_for(Some(Side::Model), orders);
            let Shape { changes_per_second, players, items, speed, .. } = plan.shape;
            assert!((speed - 1.0).abs() < 1e-9, "{speed}");
            (changes_per_second, players, items, plan.cores_in_proportion())
        };
        assert_eq!(of(None), (8000.0, 20_000, 400, 10));
        assert_eq!(of(Some(800_000_000)), (3200.0, 8000, 160, 4));
        assert_eq!(of(Some(10_000_000_000)), (40_000.0, 100_000, 2000, 51));
    }
}
