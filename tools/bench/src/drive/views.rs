//! Declares the plan's policy and materialized views, and waits for the views' rollups.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

use crate::client::Failure;
use crate::fleet::Fleet;
use crate::plan::{Plan, Side};
use crate::workload::text::statements_of;
use crate::workload::viewers;

const PATIENCE: Duration = Duration::from_secs(3600);

/// The viewers' role has the password of the role that runs the benchmark.
async fn declare_policy(fleet: &Fleet) -> Result<(), Failure> {
    let password = std::env::var("PGPASSWORD").map_or("NULL".into(), |text| format!("'{}'", text.replace('\'', "''")));
    match fleet.query(&format!("CREATE USER {} PASSWORD {password}", viewers::ROLE)).await {
        Err(failure) if failure.sqlstate() != "42710" => Err(failure),
        _ => fleet.query(viewers::POLICY).await.map(drop),
    }
}

pub async fn declare(plan: &Plan, fleet: &Fleet) -> anyhow::Result<()> {
    if plan.policies {
        declare_policy(fleet).await.context("declaring the policy")?;
    }
    if !plan.views {
        return Ok(());
    }
    let statements = statements_of(match plan.side {
        Some(Side::Viewers) => include_str!("../workload/viewers.sql"),
        _ => include_str!("../workload/views.sql"),
    });
    let began = Instant::now();
    for statement in &statements {
        let statement = statement.replace("MATERIALIZED VIEW", "MATERIALIZED VIEW IF NOT EXISTS");
        fleet.query(&statement).await.context("declaring a view")?;
    }
    loop {
        let rollups = fleet.query("SELECT name, state, bytes FROM silt.rollups ORDER BY name").await?;
        if rollups.len() >= statements.len() && rollups.iter().all(|rollup| rollup[1] != "building") {
            eprintln!("The views took {:.1} s. Their states and bytes:", began.elapsed().as_secs_f64());
            rollups.iter().for_each(|rollup| eprintln!("  {}", rollup.join(" ")));
            return Ok(());
        }
        ensure!(began.elapsed() < PATIENCE, "the views' rollups were not built in an hour");
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}
