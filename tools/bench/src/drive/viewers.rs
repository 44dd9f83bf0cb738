//! The viewers' dashboards, which come beside the analysts'.

use std::sync::Arc;

use tokio::task::JoinSet;

use super::DriverState;
use crate::history::Audience;
use crate::plan::Driver;
use crate::workload::viewers::arrivals;

pub const CONNECTIONS: usize = 2000;

pub async fn run(run: Arc<DriverState>, driver: Driver) {
    let mut dashboards = JoinSet::new();
    let viewers = f64::from(run.plan.viewers) / f64::from(driver.of);
    for load in arrivals(&run.workload, driver.index, viewers).skip_while(|load| load.due < run.plan.resumed_at) {
        run.sleep_until(load.due.min(run.end())).await;
        if load.due >= run.end() {
            break;
        }
        run.note_lateness(load.due);
        let run = run.clone();
        dashboards.spawn(async move {
            let wait = run.ask_all(&load, Audience::Viewers).await;
            run.history.lock().viewers_waits.push(wait);
            run.recent.lock().viewers.push(wait.length());
        });
        while dashboards.try_join_next().is_some() {}
    }
    dashboards.join_all().await;
}
