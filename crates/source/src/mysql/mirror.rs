//! What a source does on connecting: it checks the server's settings and history, and then copies or follows.

use futures::FutureExt;
use silt_core::catalog::{MirrorState, PartialCopy, SourceSlot, SourceState};
use silt_core::{Error, Result};
use silt_log::ddl::SourceEvent;
use silt_txn::Transaction;

use super::compare::{ALL_MIRRORS, UNCOMPARED, compare};
use super::connection::{MysqlConnection, is_gap};
use super::copy::snapshot;
use super::follow::{commit_numbers, follow, follow_to, known_gtids};
use super::gtids::GtidSet;
use super::replay::replay;
use super::server::{Omitted, ServerState, executed, identity, lacks, log_end};
use super::witness::{BinlogWitness, LogProbe, ServerHistory, connection_fingerprint};
use crate::install::install;
use crate::resume::{self, CopyNotes};
use crate::run::{SourceRun, SourceSetback, cannot_follow};

/// Copies the tables that need it, or else follows them all until one does.
pub(crate) async fn mirror(run: &mut SourceRun) -> Result<(), SourceSetback> {
    let mut origin = MysqlConnection::open(&run.address()?).await?;
    let server = ServerState::read(&mut origin).await?;
    check_settings(run, &mut origin).boxed().await?;
    if run.source.slot.is_none() {
        return copy(run, origin, server, None).boxed().await;
    }
    let numbers = run.committed_witness().await?;
    let mut uncompared = numbers.iter().find(|(name, _)| name == UNCOMPARED).map_or(0, |(_, number)| *number);
    let known = BinlogWitness::from_numbers(numbers);
    // Without a witness, nothing tells whether the server has restarted.
    if known.as_ref().is_none_or(|known| known.server.life != server.life) {
        uncompared = ALL_MIRRORS;
    }
    let is_meant = match &known {
        Some(known) => {
            known.server.installation == server.installation
                || known.connection != connection_fingerprint(&run.source.server)
        }
        None => identity(&mut origin).await? == run.source.server.identity,
    };
    let witness = match history(run, &mut origin, server, &known_gtids(run)?, known.as_ref()).boxed().await? {
        ServerHistory::Proved(witness) => witness,
        ServerHistory::Doubted(why) if !is_meant => return Err(another_server(why).into()),
        ServerHistory::Doubted(why) => return Ok(run.forget_position(why).await?),
    };
    if known.as_ref() != Some(&witness) {
        let mut numbers = witness.numbers();
        numbers.push((UNCOMPARED.into(), uncompared));
        commit_numbers(run, numbers).await?;
    }
    // This comes before a copy too, since that follows the other tables to its snapshot.
    if uncompared > 0 {
        origin.quit().await?;
        return Ok(compare(run, server, uncompared).boxed().await?);
    }
    let outcome = if run.source.needs_copy() {
        copy(run, origin, server, Some(witness)).boxed().await
    } else {
        run.report(SourceState::Running, None).await?;
        follow(run, origin, witness).boxed().await
    };
    match outcome {
        Err(SourceSetback::Error(error)) if is_gap(&error) => {
            // If the log was reset under its reader, the next connection is to judge that.
            server.connect(&run.address()?).await?;
            Ok(run.abandon_slot(&error.message).await?)
        }
        outcome => outcome,
    }
}

async fn check_settings(run: &mut SourceRun, origin: &mut MysqlConnection) -> Result<()> {
    let lacks = lacks(origin, &Vec::from_iter(run.names().into_iter().map(|[schema, _]| schema))).await?;
    if lacks.is_empty() {
        return Ok(());
    }
    // Once the setting is put right, nothing will show what the log has missed.
    if lacks.iter().any(|lack| lack.omitted != Omitted::Nothing)
        && (follows_any(run) || run.source.partial_copy.is_some())
    {
        run.note(SourceEvent::Stale((0..run.source.tables.len()).collect())).await?;
    }
    let text = Vec::from_iter(lacks.iter().map(|lack| &*lack.text)).join("; ");
    Err(if lacks.iter().all(|lack| lack.omitted == Omitted::Ddl) { Error::retry(text) } else { cannot_follow(text) })
}

fn follows_any(run: &SourceRun) -> bool {
    run.source.tables.iter().any(|table| table.state == MirrorState::Following)
}

/// A position that has no witness yet is taken on trust, if the server's log reaches it.
async fn history(
    run: &SourceRun,
    origin: &mut MysqlConnection,
    server: ServerState,
    position: &GtidSet,
    known: Option<&BinlogWitness>,
) -> Result<ServerHistory> {
    // MySQL sends a transaction before it counts it as executed.
    let may_be_ahead = !origin.is_mariadb && known.is_some_and(|known| known.server.life == server.life);
    if !executed(origin).await?.covers(position) && !may_be_ahead {
        return Ok(ServerHistory::Doubted("the server lacks some of its transactions"));
    }
    let probe = LogProbe { run, server };
    match known {
        Some(known) => probe.prove(origin, position, known).await,
        None if probe.can_follow(position).await? => {
            probe.witness(log_end(origin).await?, position).await.map(ServerHistory::Proved)
        }
        None => Ok(ServerHistory::Doubted("the server's log does not go on from the source's position")),
    }
}

/// A server that the user has not named, and which lacks the history, may have nothing to do with this source.
fn another_server(why: &str) -> Error {
    cannot_follow(format!(
        "its URL leads to another server ({why}): if that is meant, give it again by ALTER SOURCE … CONNECTION"
    ))
}

/// The source's position has the witness `proved`, unless it has no position.
async fn copy(
    run: &mut SourceRun,
    mut origin: MysqlConnection,
    server: ServerState,
    proved: Option<BinlogWitness>,
) -> Result<(), SourceSetback> {
    // In another life, what has been read would have to be compared, which takes as long as to read it again.
    let has_restarted = run.source.partial_copy.as_ref().is_some_and(|it| it.history != server.life);
    if resume::forget(run, |_| has_restarted).await? {
        return Ok(());
    }
    let taken_at = run.now();
    let (goal, rows) = snapshot(run, &mut origin, server).await?;
    let changed = rows.tables.iter().filter(|it| resume::has_changed(run, it.place, &it.found.table));
    let changed = Vec::from_iter(changed.map(|it| it.place));
    if resume::forget(run, |place| changed.contains(&place)).await? {
        return Ok(());
    }
    if !goal.covers(&known_gtids(run)?) {
        return Err(Error::retry("the server has yet to commit a transaction that it sent").into());
    }
    let end = log_end(&mut origin).await?;
    origin.quit().await?;
    let at_goal = LogProbe { run, server }.witness(end, &goal).await?;
    if let Some(notes) = CopyNotes::resume(run, server.life).await? {
        let spoiled = replay(run, notes, server, &rows.tables, &goal).await?;
        if resume::forget(run, |place| spoiled.contains(&place)).await? {
            return Ok(());
        }
    }
    let name = run.source.slot.as_ref().map_or_else(|| run.slots().own(), |slot| slot.name.clone());
    let slot = SourceSlot { name, timeline: goal.text() };
    let snapshot = PartialCopy { slot, position: goal.position(), history: server.life, tables: Vec::new() };
    install(run, rows, snapshot, taken_at, |run| catch_up(run, proved, goal, at_goal).boxed()).boxed().await
}

async fn catch_up(
    run: &mut SourceRun,
    proved: Option<BinlogWitness>,
    goal: GtidSet,
    at_goal: BinlogWitness,
) -> Result<Transaction, SourceSetback> {
    let mut transaction = match proved {
        Some(proved) if follows_any(run) && !known_gtids(run)?.covers(&goal) => {
            let mut origin = MysqlConnection::open(&run.address()?).await?;
            let server = ServerState::read(&mut origin).await?;
            // A replica's log may lack the rows of a transaction that it has skipped.
            if server.installation != at_goal.server.installation {
                return Err(Error::retry("another server has taken over during a copy").into());
            }
            if server != at_goal.server
                && let ServerHistory::Doubted(why) =
                    history(run, &mut origin, server, &goal, Some(&at_goal)).boxed().await?
            {
                return Err(Error::retry(why).into());
            }
            follow_to(run, origin, BinlogWitness { server, ..proved }, goal).await?
        }
        _ => run.begin().await?,
    };
    transaction.workspace().offsets = at_goal.numbers();
    if !follows_any(run) {
        transaction.workspace().offsets.push((UNCOMPARED.into(), 0));
    }
    Ok(transaction)
}
