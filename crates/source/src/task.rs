//! The cluster task of a source, from its first copy until it has been dropped.

use std::convert::Infallible;

use silt_core::catalog::{DatabaseSource, SourceState, TaskClaim};
use silt_core::error::{ErrorKind, SqlState};
use silt_core::{Error, Result};
use silt_log::TaskWorkers;
use silt_log::ddl::SourceDdl;
use silt_txn::TransactionManager;

use crate::connection::{OriginConnection, position_text};
use crate::copy::copy;
use crate::follow::follow;
use crate::run::{SourceRun, cannot_follow};

pub fn add_worker(workers: &mut TaskWorkers, manager: TransactionManager) {
    workers.add(SourceDdl::TASK_KIND, move |claim| work(manager.clone(), claim));
}

async fn work(manager: TransactionManager, claim: TaskClaim) -> Result<()> {
    let log = manager.resources().engine.log().clone();
    let catalog = log.snapshot().await?.catalog;
    let Some(source) = catalog.sources.by_task.get(&claim.task) else { return Ok(()) };
    let name = source.position_name();
    let position = log.sources().await?.iter().find(|(it, _)| *it == name).map_or(0, |(_, position)| *position);
    let mut run = SourceRun { manager, claim, source: DatabaseSource::clone(source), position };
    let is_restored = catalog.epoch != source.origin.epoch;
    let error = match source.state {
        // DROP SOURCE ends this run.
        SourceState::Failed => return std::future::pending().await,
        SourceState::Dropping if is_restored => return run.define(SourceDdl::Forget { task: claim.task }).await,
        SourceState::Dropping => match clean_up(&run).await {
            Ok(()) => return Ok(()),
            Err(error) => Error::retry(error.context("its slot is not dropped yet")),
        },
        SourceState::Running if is_restored => {
            let name = &source.origin.publication;
            cannot_follow(format!(
                "this cluster was restored, and DROP SOURCE will leave the original's slot, which holds PostgreSQL's log. Unless \
                 the original still runs, drop publication {name} there, and the slot whose name begins with that"
            ))
        }
        SourceState::Running => {
            let Err(error) = mirror(&mut run).await;
            error
        }
    };
    if !is_lasting(&error) {
        run.report(Some(error.message.clone()), false).await?;
        return Err(error);
    }
    let place = match run.position {
        0 => "before its first copy was in".to_owned(),
        position => format!("at position {}", position_text(position)),
    };
    let remedy = "Put that right, then run DROP SOURCE, drop its tables, and create it again.";
    let message = format!("stopped {place}: {error}. {remedy}");
    tracing::error!(source = source.name, "a source has {message}");
    run.report(Some(message), true).await?;
    std::future::pending().await
}

/// Whether another run would only meet the same error. A lost claim, and a node that is short of room, may pass.
fn is_lasting(error: &Error) -> bool {
    let passing = |code: SqlState| matches!(&code.0[..2], b"53" | b"55" | b"57" | b"58");
    matches!(error.kind, ErrorKind::Invalid(code) if !passing(code))
}

async fn mirror(run: &mut SourceRun) -> Result<Infallible> {
    let first = match run.source.copy.clone() {
        Some(first) => first,
        None => copy(run).await?,
    };
    follow(run, &first).await
}

async fn clean_up(run: &SourceRun) -> Result<()> {
    let origin = &mut OriginConnection::for_sql(&run.source.origin.url).await?;
    run.clear_earlier_runs(origin, "").await?;
    origin.execute(&format!("DROP PUBLICATION IF EXISTS {}", run.source.origin.publication)).await?;
    run.define(SourceDdl::Forget { task: run.claim.task }).await
}
