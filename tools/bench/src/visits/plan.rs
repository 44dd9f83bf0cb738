//! What a size means for this workload, and when each query arrives.

use std::time::Duration;

use anyhow::{bail, ensure};
use clap::ValueEnum;

use super::model::{BATCH_INTERVAL, Model};
use super::queries::{VisitQuery, VisitQueryKind};
use crate::args::Args;
use crate::plan::Size;
use crate::workload::random::{Purpose, SplitMix};
use crate::workload::tiles::poisson_gap;

pub struct VisitPlan {
    pub model: Model,
    pub queries_per_second: f64,
    /// They are asked in turn.
    pub kinds: Vec<VisitQueryKind>,
    /// A query that finds them all in use waits for one, and that counts as part of its wait.
    pub connections: usize,
    pub query_nodes: u32,
    pub warm_up: Duration,
    pub measured: Duration,
}

impl VisitPlan {
    pub fn of_size(size: Size, seed: u64) -> anyhow::Result<Self> {
        let full = Self {
            model: Model::new(seed, 20_000_000, 200_000),
            queries_per_second: 30.0,
            kinds: VisitQueryKind::value_variants().to_vec(),
            connections: 64,
            query_nodes: 4,
            warm_up: Duration::from_secs(20),
            measured: Duration::from_secs(300),
        };
        Ok(match size {
            Size::Smoke => Self {
                model: Model::new(seed, 250_000, 3000),
                queries_per_second: 8.0,
                connections: 4,
                query_nodes: 2,
                warm_up: Duration::ZERO,
                measured: Duration::from_secs(6),
                ..full
            },
            Size::Quick => Self {
                model: Model::new(seed, 5_000_000, 30_000),
                queries_per_second: 10.0,
                warm_up: Duration::from_secs(10),
                measured: Duration::from_secs(60),
                ..full
            },
            Size::Full => full,
            Size::Large => bail!("the workload `visits` has no size `large`"),
        })
    }

    pub fn new(args: &Args, seed: u64) -> anyhow::Result<Self> {
        let mut plan = Self::of_size(args.size, seed)?;
        plan.model.preloaded = args.orders.unwrap_or(plan.model.preloaded);
        if let Some(rate) = args.rate {
            plan.model = Model::new(seed, plan.model.preloaded, rate.into());
        }
        ensure!(plan.model.sweep_batches() > 0, "there are too few visits for that many changes a second");
        plan.queries_per_second = args.queries.unwrap_or(plan.queries_per_second);
        ensure!((0.0..=10_000.0).contains(&plan.queries_per_second), "--queries must be from 0 to 10000");
        if !args.kinds.is_empty() {
            let named = |name: &String| VisitQueryKind::from_str(name, true).map_err(anyhow::Error::msg);
            plan.kinds = args.kinds.iter().map(named).collect::<Result<_, _>>()?;
        }
        let seconds = |seconds: u32| Duration::from_secs(seconds.into());
        plan.warm_up = args.warm_up.map_or(plan.warm_up, seconds);
        plan.measured = args.measure.map_or(plan.measured, seconds);
        Ok(plan)
    }

    pub fn length(&self) -> Duration {
        self.warm_up + self.measured
    }

    /// Each query, and how long after the start it is due. They arrive at random, however slow the answers are.
    pub fn arrivals(&self) -> Vec<(Duration, VisitQuery)> {
        let mut random = SplitMix::new(self.model.seed, Purpose::Analysts, 0, 0);
        let mut due = Duration::ZERO;
        let arrival = |(&kind, turn)| {
            due += Duration::from_micros(poisson_gap(&mut random, self.queries_per_second));
            let batch = due.div_duration_f64(BATCH_INTERVAL) as u64;
            (due < self.length()).then(|| (due, VisitQuery::draw(&self.model, kind, turn, batch)))
        };
        self.kinds.iter().cycle().zip(0..).map_while(arrival).collect()
    }
}
