//! `CREATE`, `ALTER` and `DROP SNAPSHOT`, `DROP UNSAVED TABLES` and `VACUUM FULL`. No rollback could undo these, so they run outside
//! any transaction.

use std::time::Duration;

use itertools::Itertools;
use silt_core::access::{Object, denied};
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Error, Lsn, Result};
use silt_history::snapshots::{self, shown, until_checkpoint};
use silt_log::{HistoryCommand, Maintenance};
use silt_txn::values::literal::Bindings;
use silt_txn::workspace::Workspace;

use super::Defined;
use super::past_table::{loader_of, present_table};
use super::tokens::Tokens;

pub(super) enum SnapshotRequest {
    Create {
        if_not_exists: bool,
        name: String,
        lifetime: Option<Duration>,
    },
    Alter {
        name: String,
        lifetime: Option<Duration>,
    },
    /// A step of `silt backup`.
    NoteBackup(HistoryCommand),
    Drop {
        if_exists: bool,
        name: String,
    },
    DropUnsaved,
    /// With no names, it is every table that the role owns.
    Vacuum(Vec<WrittenName>),
}

pub(super) fn parse(tokens: &mut Tokens) -> Result<Option<SnapshotRequest>> {
    let request = if tokens.eat("create snapshot") {
        let (if_not_exists, name) = (tokens.eat("if not exists"), tokens.name()?);
        SnapshotRequest::Create {
            if_not_exists,
            name,
            lifetime: if tokens.is_at_end() { None } else { lifetime(tokens)? },
        }
    } else if tokens.eat("alter snapshot") {
        match tokens.name()? {
            name if tokens.eat("backing up") => SnapshotRequest::NoteBackup(HistoryCommand::Offer { name }),
            name if tokens.eat("backed up") => SnapshotRequest::NoteBackup(HistoryCommand::NoteBackup { name }),
            name => SnapshotRequest::Alter { name, lifetime: lifetime(tokens)? },
        }
    } else if tokens.eat("drop snapshot") {
        SnapshotRequest::Drop { if_exists: tokens.eat("if exists"), name: tokens.name()? }
    } else if tokens.eat("drop unsaved tables") {
        SnapshotRequest::DropUnsaved
    } else if tokens.eat("vacuum") {
        // The session has found `FULL` among the options, and no other changes anything here.
        if tokens.eat("(") {
            while !tokens.eat(")") {
                tokens.take("an option", |_| Some(()))?;
            }
        }
        while tokens.eat_any(&["full", "freeze", "verbose", "analyze", "analyse"]) {}
        SnapshotRequest::Vacuum(if tokens.is_at_end() { Vec::new() } else { tokens.list(vacuumed_table)? })
    } else {
        return Ok(None);
    };
    if tokens.is_at_end() { Ok(Some(request)) } else { Err(tokens.expected("the end of the statement")) }
}

fn lifetime(tokens: &mut Tokens) -> Result<Option<Duration>> {
    tokens.expect("for")?;
    if tokens.eat("ever") {
        return Ok(None);
    }
    let count = u64::from(tokens.number::<u32>()?);
    let units = [("second", 1), ("minute", 60), ("hour", 3600), ("day", 86_400)];
    let unit = units.iter().find(|(unit, _)| tokens.eat_any(&[unit, &format!("{unit}s")]));
    Ok(Some(Duration::from_secs(count * unit.ok_or_else(|| tokens.expected("SECONDS, MINUTES, HOURS or DAYS"))?.1)))
}

fn vacuumed_table(tokens: &mut Tokens) -> Result<WrittenName> {
    let name = tokens.relation()?;
    if tokens.eat("(") {
        tokens.list(Tokens::name)?;
        tokens.expect(")")?;
    }
    Ok(name)
}

pub(super) async fn perform(
    workspace: &mut Workspace,
    request: SnapshotRequest,
    bindings: &Bindings,
) -> Result<Defined> {
    let verb = match request {
        SnapshotRequest::Create { .. } => "CREATE SNAPSHOT",
        SnapshotRequest::Alter { .. } | SnapshotRequest::NoteBackup(_) => "ALTER SNAPSHOT",
        SnapshotRequest::Drop { .. } => "DROP SNAPSHOT",
        SnapshotRequest::DropUnsaved => "DROP UNSAVED TABLES",
        SnapshotRequest::Vacuum(_) => "VACUUM",
    };
    if !workspace.is_lone() {
        let message = format!("{verb} cannot run inside a transaction block");
        return Err(Error::invalid(SqlState::ACTIVE_TRANSACTION, message).with_hint("Send it by itself."));
    }
    let (catalog, log) = (workspace.fresh_catalog().await?, workspace.resources().engine.log().clone());
    let in_flight = workspace.in_flight.clone();
    let propose = async |command| in_flight.take_effect(log.propose(Maintenance::History(command))).await.map(drop);
    let (outcome, harmless) = match request {
        SnapshotRequest::Vacuum(names) => return vacuum(workspace, &catalog, &names, bindings).await,
        _ if !catalog.access.is_superuser(workspace.role()) => {
            return Err(denied(format!("permission denied for {verb}: this needs SUPERUSER")));
        }
        SnapshotRequest::Create { if_not_exists, name, lifetime } => {
            let creating = snapshots::create(&log, &name, lifetime, in_flight.interrupted());
            let outcome = in_flight.take_effect(creating).await.map(drop);
            if if_not_exists && outcome.as_ref().is_err_and(|error| error.sql_state() == SqlState::DUPLICATE_OBJECT) {
                snapshots::until_restorable(&log, &name).await?;
            }
            (outcome, if_not_exists.then_some(SqlState::DUPLICATE_OBJECT))
        }
        SnapshotRequest::Alter { name, lifetime } => {
            let lifetime_ms = lifetime.map(|lifetime| lifetime.as_millis() as u64);
            (propose(HistoryCommand::Renew { name, lifetime_ms }).await, None)
        }
        SnapshotRequest::NoteBackup(command) => (propose(command).await, None),
        SnapshotRequest::DropUnsaved => {
            let given_up = || catalog.history.departed.iter().filter(|(_, departed)| departed.lacks_saved_rows());
            let tables = given_up().map(|(_, departed)| departed.stand_in).collect();
            propose(HistoryCommand::GiveUp { tables, why: format!("{verb} gave them up") }).await?;
            let names = given_up().filter_map(|(departure, _)| catalog.name_of_departed(departure));
            let names = names.map(|name| format!("\"{name}\""));
            let names = Some(names.unique().join(", ")).filter(|names| !names.is_empty());
            let notice =
                names.map(|names| format!("the last drop or truncation of these can no longer be undone: {names}"));
            return Ok(Defined::noting(verb, notice));
        }
        SnapshotRequest::Drop { if_exists, name } => {
            (propose(HistoryCommand::Unname { name }).await, if_exists.then_some(SqlState::UNDEFINED_OBJECT))
        }
    };
    match outcome {
        Err(error) if Some(error.sql_state()) == harmless => {
            Ok(Defined::noting(verb, Some(error.message + ", skipping")))
        }
        outcome => outcome.map(|()| Defined::noting(verb, None)),
    }
}

async fn vacuum(
    workspace: &mut Workspace,
    catalog: &Catalog,
    names: &[WrittenName],
    bindings: &Bindings,
) -> Result<Defined> {
    let (role, context) = (workspace.role(), loader_of(workspace)?.context);
    let check_owner = |table: &Table| catalog.access.check_owner(role, &Object::Relation(table.name.clone()));
    let mut tables: Vec<_> = names.iter().map(|name| present_table(catalog, name, bindings)).try_collect()?;
    tables.iter().try_for_each(|table| check_owner(table))?;
    if names.is_empty() {
        tables.extend(catalog.tables.values().filter(|table| !table.name.is_temporary() && check_owner(table).is_ok()));
    }
    // It comes first, so that query nodes have heard of it before the log is purged.
    for table in tables.iter().filter(|table| !table.has_erasures) {
        context.log.propose(Maintenance::NoteErasure(table.id)).await?;
    }
    futures::future::try_join_all(tables.iter().map(|table| context.log.vacuum(table.id)).collect_vec()).await?;
    let mut ended = Lsn::ZERO;
    for table in &tables {
        ended = context.log.propose(Maintenance::History(HistoryCommand::NoteVacuum(table.id))).await?.lsn;
    }
    let has_passed = |catalog: &Catalog| catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |it| it.lsn) >= ended;
    let catalog = until_checkpoint(&context.log, has_passed).await?;
    let orphans = orphaned_copies(&catalog);
    let notices =
        tables.iter().map(|table| erasure_notice(&catalog, table, &orphans, ended, context.settings.marker_lifetime));
    Ok(Defined::noting("VACUUM", Some(notices.collect_vec().join("\n")).filter(|notice| !notice.is_empty())))
}

/// The tables that were cloned or restored from one that has been dropped. Nothing says which table took its place.
fn orphaned_copies(catalog: &Catalog) -> Vec<&Table> {
    let identities = std::collections::BTreeSet::from_iter(catalog.tables.values().map(|table| table.identity()));
    catalog.tables.values().filter(|table| !identities.contains(&table.family())).map(|table| &**table).collect()
}

/// Says where the rows that were dead before a `VACUUM FULL` may still be. It `ended` at that LSN.
fn erasure_notice(
    catalog: &Catalog,
    table: &Table,
    orphans: &[&Table],
    ended: Lsn,
    marker_lifetime: Duration,
) -> String {
    let history = &catalog.history;
    // Even one from before the table was made may have its rows, in the table that it replaced.
    let older = || history.checkpoints.range(..ended).map(|(_, kept)| kept);
    let mut sentences = vec![format!("{} no longer holds its dead rows.", table.name)];

    let names = history.names.iter().filter(|(_, name)| older().any(|kept| history.kept_by(name) == Some(kept)));
    let names = names.map(|(name, _)| format!("\"{name}\"")).join(", ");
    if !names.is_empty() {
        sentences.push(format!("These snapshots may have them until they are dropped: {names}."));
    }
    let relatives = catalog.tables.values().filter(|other| other.is_related_to(table) && other.id != table.id);
    let relatives = relatives.map(|other| format!("\"{}\"", other.name)).join(", ");
    if !relatives.is_empty() {
        sentences.push(format!(
            "These tables are related to it by CLONE, and need a DELETE and a VACUUM FULL of their own: {relatives}."
        ));
    }
    let strays = orphans.iter().filter(|it| !it.is_related_to(table)).map(|it| format!("\"{}\"", it.name)).join(", ");
    if !strays.is_empty() {
        sentences.push(format!(
            "These tables have rows of tables that are gone, and need a DELETE and a VACUUM FULL if it replaced one: {strays}."
        ));
    }
    // A dropped table may be a clone, or share a pack with this one.
    let departed = history.departed.values().filter(|departed| departed.at < ended);
    let expiries = older().map(|kept| history.expiry_of(kept, history.reviewed.steady));
    let last_expiry = expiries.chain(departed.filter_map(|it| history.expiry_of_departed(it))).max();
    if let Some(expiry) = last_expiry.filter(|&expiry| expiry > history.reviewed.steady) {
        let time = shown(history.wall_time(expiry));
        sentences.push(format!("The last automatic snapshot or dropped table that may have them expires at {time}."));
    }
    let when = if sentences.len() > 1 { "After that they" } else { "They" };
    sentences.push(format!(
        "{when} are gone from the bucket within ten minutes, unless an older transaction is still open."
    ));
    if table.schema.version_column.is_some() {
        let days = marker_lifetime.as_secs().div_ceil(86_400);
        sentences.push(format!("Its version_column keeps each deleted key, which expires within {days} days and goes with the next VACUUM FULL after that."));
    }
    sentences.push(
        "Earlier backups have the rows, and the history of queries has the text of each statement that named them."
            .into(),
    );
    sentences.push("A bucket that keeps versions has them too, and so may a log node's files called damaged-….".into());
    sentences.join(" ")
}
