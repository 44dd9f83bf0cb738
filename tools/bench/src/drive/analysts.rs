//! The analysts' dashboards, at the rate that is demanded or one after another.

use std::sync::Arc;

use futures::FutureExt;
use tokio::task::JoinSet;

use super::DriverState;
use crate::plan::Driver;
use crate::workload::tiles::Analysts;
use crate::workload::{Micros, Purpose, SplitMix};

pub async fn run(run: Arc<DriverState>, driver: Driver) {
    let (plan, mut loads) = (&run.plan, JoinSet::new());
    run.sleep_until(plan.resumed_at).await;
    let groups = (0..plan.dashboards_at_once).map(|group| group * driver.of + driver.index);
    run.saturate(groups, run.end()).await;
    // Arrivals at the highest rate are thinned to the present one, which leaves a Poisson process.
    let rates = plan.fleets.iter().filter_map(|phase| phase.dashboards_per_second);
    let highest = rates.fold(plan.dashboards_per_second, f64::max);
    let (rate, mut random) = (highest / f64::from(driver.of), SplitMix::new(plan.shape.seed, Purpose::Thinning, 0, 0));
    let arrivals = Analysts::new(&run.workload, driver.index).arrivals(rate, plan.bursts && driver.index == 0);
    for load in arrivals.skip_while(|load| load.due < plan.resumed_at) {
        run.sleep_until(load.due.min(run.end())).await;
        if load.due >= run.end() {
            break;
        }
        let demand = *run.demand.lock();
        let is_wanted =
            if load.is_dashboard { random.unit() * highest < demand.dashboards_per_second } else { demand.bursts };
        if is_wanted {
            run.note_lateness(load.due);
            loads.spawn(run.clone().show(load).map(drop));
        }
        while loads.try_join_next().is_some() {}
    }
    loads.join_all().await;
}

impl DriverState {
    /// Keeps one dashboard going for each of these groups of analysts, until `end`.
    pub async fn saturate(self: &Arc<DriverState>, groups: impl Iterator<Item = u32>, end: Micros) {
        let one_after_another = |group| {
            let run = self.clone();
            async move {
                let mut analysts = Analysts::new(&run.workload, group);
                while run.now() < end {
                    run.clone().show(analysts.dashboard(run.now())).await;
                }
            }
        };
        JoinSet::from_iter(groups.map(one_after_another)).join_all().await;
    }
}
