//! Gives each cluster task a query node, and moves it when that node goes.

use silt_log::{Maintenance, TaskCommand};
use tokio::time::sleep;

use super::note_failure;
use crate::Context;
use crate::plan::cluster_tasks::moves;

pub(super) async fn run(context: &Context) {
    let mut catalogs = context.log.watch();
    loop {
        let planned = moves(&catalogs.borrow_and_update());
        if planned.is_empty() {
            if catalogs.changed().await.is_err() {
                return;
            }
            continue;
        }
        if let Err(error) = context.log.propose(Maintenance::Task(TaskCommand::Assign(planned))).await {
            note_failure("tasks", &error);
        }
        // The catalog may not show the moves yet. Planning them again would do no harm, since the log skips a stale one.
        sleep(context.settings.scheduler_interval).await;
    }
}
