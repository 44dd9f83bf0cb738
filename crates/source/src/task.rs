//! The cluster task of a source, from its first copy until it has been dropped.

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_core::catalog::{SourceKind, SourceState, TaskClaim};
use silt_core::{Error, Result};
use silt_host::sealing::SealingKeys;
use silt_log::ddl::{SourceDdl, SourceEvent};
use silt_log::{Ddl, TaskWorkers};
use silt_txn::TransactionManager;

use crate::copy::copy;
use crate::follow::follow;
use crate::node::{SourceNode, TableRules};
use crate::postgres::connection::OriginConnection;
use crate::postgres::inspect::{ServerIdentity, identify};
use crate::postgres::slot::{self, SlotState};
use crate::run::{SourceRun, SourceSetback, StaleTables, cannot_follow, is_lasting};
use crate::{held, home, kafka, mysql, rewrite, shards};

/// Lets this query node run sources. It must keep polling what this returns.
pub fn serve(
    workers: &mut TaskWorkers,
    manager: TransactionManager,
    keys: Arc<SealingKeys>,
    rules: TableRules,
) -> BoxFuture<'static, Infallible> {
    let keys = manager.resources().source_keys.get_or_init(|| keys).clone();
    let node = Arc::new(SourceNode::new(manager, keys, rules));
    let surveying = node.clone().keep_surveying();
    workers.add(SourceDdl::TASK_KIND, move |claim| work(node.clone(), claim));
    surveying.boxed()
}

async fn work(node: Arc<SourceNode>, claim: TaskClaim) -> Result<()> {
    let catalog = node.log().snapshot().await?.catalog;
    let Some(source) = catalog.sources.by_task.get(&claim.task).cloned() else { return Ok(()) };
    let owns_slot = catalog.epoch == source.epoch;
    drop(catalog);
    let position = node.position(&source).await?;
    let mut run = SourceRun {
        node,
        claim,
        source,
        position,
        needs_pieces: false,
        surviving_rows: Default::default(),
        witness: Vec::new(),
    };
    run.progress(|progress| progress.rows_copied = 0);
    run.note_current(run.source.current_at);
    if run.source.kind() == SourceKind::Postgres {
        home::disown_if_copied(&mut run).boxed().await?;
    }
    if run.source.kind() == SourceKind::Kafka {
        kafka::upgrade(&mut run).boxed().await?;
    }
    match run.source.state {
        SourceState::Dropping => return clean_up(&mut run, owns_slot).await,
        SourceState::Failed => {}
        _ if !owns_slot => {
            let why = match run.source.kind() {
                SourceKind::Kafka => {
                    "this cluster is a copy of another. ALTER SOURCE … RESUME goes on from its own offsets"
                }
                _ => {
                    "this cluster is a copy of another, which may still use the slot. ALTER SOURCE … RESUME makes a new slot, \
                     and copies the tables again"
                }
            };
            run.report(SourceState::Paused, Some(why.into())).await?;
        }
        SourceState::Paused => run.report(SourceState::Paused, run.source.error.clone()).await?,
        SourceState::Running => {
            let Err(error) = mirror(&mut run).boxed().await;
            run.progress(|progress| progress.rows_copied = 0);
            if !is_lasting(&error) {
                run.report(SourceState::Running, Some(error.message.clone())).await?;
                return Err(error);
            }
            stop(&mut run, &error).await?;
            run.reread().await?;
            if !run.source.rewrites.is_empty() {
                // Pieces of this run may still be on their way, and only a new claim shuts them out.
                return Err(Error::retry("a shard has stopped, and its next run removes what it has left"));
            }
            return held::keep(&mut run).boxed().await.map(drop);
        }
    }
    rewrite::settle(&mut run).await?;
    held::keep(&mut run).boxed().await.map(drop)
}

async fn stop(run: &mut SourceRun, error: &Error) -> Result<()> {
    let place = match run.position {
        0 => "before its copy was in".to_owned(),
        _ => format!("at position {}", run.position_text()),
    };
    let remedy = "Put that right, and run ALTER SOURCE with RESUME, or with RECOPY TABLE to skip a table's changes so far. \
                  With DROP TABLE, the source goes on without that table.";
    let message = match run.source.kind() {
        // Its errors have their own offsets and remedies.
        SourceKind::Kafka => format!("stopped: {error}"),
        _ => format!("stopped {place}: {error}. {remedy}"),
    };
    tracing::error!(
        source = run.source.name,
        "a source has stopped {place}: {}; silt.sources says more",
        error.without_values()
    );
    run.report(SourceState::Failed, Some(message)).await
}

async fn mirror(run: &mut SourceRun) -> Result<Infallible> {
    if run.source.options.shard_column.is_some() && run.source.kind() != SourceKind::Kafka {
        let places = shards::misread_tables(run).boxed().await?;
        if !places.is_empty() {
            run.start_over(SourceEvent::Stale(places), "an earlier release misread a CHAR or a REAL").await?;
        }
    }
    loop {
        rewrite::settle(run).await?;
        rewrite::wait_for_namesakes(run).await?;
        held::settle(run).boxed().await?;
        let outcome = match run.source.kind() {
            SourceKind::Kafka => kafka::mirror(run).boxed().await.map_err(SourceSetback::Error),
            SourceKind::Mysql => mysql::mirror(run).boxed().await,
            SourceKind::Postgres => {
                let (stream, timeline) = connect(run).await?;
                match run.source.needs_copy() {
                    true => copy(run, stream, timeline).boxed().await,
                    false => follow(run, stream).boxed().await,
                }
            }
        };
        match outcome {
            Ok(()) => {}
            Err(SourceSetback::Error(error)) => return Err(error),
            Err(SourceSetback::Stale(StaleTables { places, why })) if places.is_empty() => {
                return Err(cannot_follow(why));
            }
            Err(SourceSetback::Stale(StaleTables { places, why })) => {
                run.start_over(SourceEvent::Stale(places), &why).await?
            }
        }
    }
}

/// Connects to the source's own database, and gives up a slot that cannot be followed. Also returns the server's timeline.
async fn connect(run: &mut SourceRun) -> Result<(OriginConnection, String)> {
    let mut origin = OriginConnection::for_replication(&run.address()?).await?;
    let ServerIdentity { identity, timeline } = identify(&mut origin).await?;
    run.check_identity(&identity)?;
    run.check_harmless(&mut origin).await?;
    run.enlist(&mut origin).await?;
    if let Some(known) = run.source.slot.clone() {
        let state = match known.timeline == timeline {
            true => slot::state_of(&mut origin, &known.name, run.position).await?,
            false => SlotState::Flawed(format!("the server has moved to timeline {timeline}")),
        };
        if let SlotState::Flawed(flaw) = state {
            run.abandon_slot(&flaw).await?;
        }
    }
    run.slots().clear(&mut origin, run.source.slot_in_use().map_or("", |slot| &slot.name)).await?;
    Ok((origin, timeline))
}

async fn clean_up(run: &mut SourceRun, owns_slot: bool) -> Result<()> {
    let remove =
        async |run: &SourceRun| run.slots().remove(&mut OriginConnection::for_sql(&run.address()?).await?).await;
    let has_slot = owns_slot && run.source.kind() == SourceKind::Postgres && !run.source.is_forced_out;
    let removed = if has_slot { remove(run).await } else { Ok(()) };
    rewrite::settle(run).await?;
    if let Err(error) = removed {
        let error = error.context("its slot is not dropped yet");
        run.report(SourceState::Dropping, Some(error.message.clone())).await?;
        return Err(error);
    }
    let mut transaction = run.begin().await?;
    transaction.workspace().push_ddl(Ddl::Source(SourceDdl::Forget(run.claim.task))).await?;
    transaction.commit().await
}
