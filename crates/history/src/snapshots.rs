//! Asking for a checkpoint that is kept under a name, and finding the one that a user means.

use std::time::Duration;

use chrono::DateTime;
use silt_core::catalog::{Catalog, KeptCheckpoint, KeptHistory};
use silt_core::error::SqlState;
use silt_core::{Error, Result, UnixMillis};
use silt_host::stall::waiting_for;
use silt_log::{HistoryCommand, LogClient, Maintenance};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_WAIT: Duration = Duration::from_secs(300);
/// How long a snapshot that was interrupted too late waits for the bucket to name its checkpoint.
const MAX_WAIT_FOR_MARK: Duration = Duration::from_secs(3);

/// The commands that keep a snapshot only while they run.
#[derive(Clone, Copy)]
pub enum Borrower {
    Backup,
    Check,
    Copy,
}

impl Borrower {
    pub fn snapshot_name(self, number: u64) -> String {
        let word = match self {
            Self::Backup => "backup",
            Self::Check => "check",
            Self::Copy => "copy",
        };
        format!("{word} {number:016x}")
    }

    pub(crate) fn has_named(snapshot: &str) -> bool {
        let number = snapshot.split_once(' ').and_then(|(_, number)| u64::from_str_radix(number, 16).ok());
        let names = |number| [Self::Backup, Self::Check, Self::Copy].map(|it| it.snapshot_name(number));
        number.into_iter().flat_map(names).any(|name| name == snapshot)
    }
}

/// A snapshot for as long as this lives.
pub struct HeldSnapshot {
    log: LogClient,
    on_drop: Option<HistoryCommand>,
}

impl HeldSnapshot {
    /// Returns once a checkpoint has all that was acknowledged before the call.
    pub async fn take(log: &LogClient, name: &str, lifetime: Duration) -> Result<(Self, KeptCheckpoint)> {
        let held = Self::ask(log, name, Some(lifetime), HistoryCommand::Unname { name: name.to_owned() }).await?;
        Ok((held, until_named(log, name, |_, _| true).await?))
    }

    async fn ask(log: &LogClient, name: &str, lifetime: Option<Duration>, on_drop: HistoryCommand) -> Result<Self> {
        let lifetime_ms = lifetime.map(|lifetime| lifetime.as_millis() as u64);
        log.propose(Maintenance::History(HistoryCommand::Name { name: name.to_owned(), lifetime_ms })).await?;
        Ok(Self { log: log.clone(), on_drop: Some(on_drop) })
    }
}

impl Drop for HeldSnapshot {
    fn drop(&mut self) {
        if let (Some(command), Ok(runtime)) = (self.on_drop.take(), tokio::runtime::Handle::try_current()) {
            let log = self.log.clone();
            runtime.spawn(async move { log.propose(Maintenance::History(command)).await });
        }
    }
}

/// Makes a snapshot that stays. Any error but `OutcomeUnknown` means that there is none.
///
/// If it is `interrupted` or fails, the name goes only if it has no checkpoint yet, since from then on another session may have been
/// told that it exists.
pub async fn create(
    log: &LogClient,
    name: &str,
    lifetime: Option<Duration>,
    interrupted: impl Future<Output = Error>,
) -> Result<KeptCheckpoint> {
    let withdrawal = HistoryCommand::Withdraw { name: name.to_owned() };
    let mut held = HeldSnapshot::ask(log, name, lifetime, withdrawal.clone()).await?;
    let outcome = tokio::select! {
        biased;
        kept = until_restorable(log, name) => kept,
        error = interrupted => Err(error),
    };
    held.on_drop = None;
    let Err(error) = outcome else { return outcome };
    let doubt = match log.propose(Maintenance::History(withdrawal)).await.map_err(|it| it.sql_state()) {
        Ok(_) | Err(SqlState::UNDEFINED_OBJECT) => return Err(error),
        Err(SqlState::OUT_OF_SEQUENCE) => match timeout(MAX_WAIT_FOR_MARK, until_restorable(log, name)).await {
            Ok(Ok(kept)) => return Ok(kept),
            _ => "has been taken, but a restore from the bucket may not know of it yet",
        },
        Err(_) => "may yet be taken, since the log could not be told to give it up",
    };
    Err(Error::outcome_unknown(format!("snapshot \"{name}\" {doubt}: {}", error.message)))
}

/// Waits until a restore from the bucket would know of this snapshot.
pub async fn until_restorable(log: &LogClient, name: &str) -> Result<KeptCheckpoint> {
    until_named(log, name, |_, _| true).await?;
    log.ask_for_renewal().await.ok();
    until_named(log, name, |history, kept| history.marked >= kept.checkpoint.lsn).await
}

async fn until_named(
    log: &LogClient,
    name: &str,
    is_done: impl Fn(&KeptHistory, &KeptCheckpoint) -> bool,
) -> Result<KeptCheckpoint> {
    let is_settled = |Catalog { history, .. }: &Catalog| {
        !history.names.contains_key(name) || history.named(name).is_some_and(|kept| is_done(history, kept))
    };
    let dropped = || Error::retry(format!("snapshot \"{name}\" expired or was dropped meanwhile"));
    until_checkpoint(log, is_settled).await?.history.named(name).cloned().ok_or_else(dropped)
}

/// Waits for a checkpoint that has been asked for, until a catalog from after the call shows its effect.
pub async fn until_checkpoint(log: &LogClient, is_done: impl Fn(&Catalog) -> bool) -> Result<std::sync::Arc<Catalog>> {
    let watching = async {
        while log.snapshot().await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
        loop {
            let catalog = log.latest().catalog;
            if is_done(&catalog) {
                return catalog;
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    let waited = timeout(MAX_WAIT, waiting_for(|| "a checkpoint".to_owned(), watching)).await;
    waited.map_err(|_| Error::retry("no checkpoint has finished for five minutes; is the object store away?"))
}

/// The snapshot with this name or, if the text is a `time`, the latest at or before that.
pub fn choose<'a>(history: &'a KeptHistory, text: &str, time: Option<UnixMillis>) -> Result<&'a KeptCheckpoint> {
    let by_time = || history.checkpoints.values().rev().find(|kept| Some(kept.taken.wall) <= time);
    history.named(text).or_else(by_time).ok_or_else(|| {
        let message = match (time, history.checkpoints.values().next()) {
            (None, _) => format!("\"{text}\" is neither the name of a snapshot nor a time"),
            (Some(time), Some(oldest)) => {
                format!(
                    "there is no snapshot at or before {}: the oldest is of {}",
                    shown(time),
                    shown(oldest.taken.wall)
                )
            }
            (Some(_), None) => "there is no snapshot".to_owned(),
        };
        Error::invalid(SqlState::INVALID_PARAMETER, message).with_hint("silt.snapshots lists them.")
    })
}

/// What to call a checkpoint in a message. The words in quotes choose it.
pub fn describe(history: &KeptHistory, kept: &KeptCheckpoint) -> String {
    let time = shown(kept.taken.wall);
    match history.names.iter().find(|(_, name)| name.expiry.is_none() && history.kept_by(name) == Some(kept)) {
        Some((name, _)) => format!("snapshot '{name}', of {time}"),
        None => format!("the snapshot of '{time}'"),
    }
}

/// As PostgreSQL reads a `TIMESTAMPTZ`.
pub fn shown(time: UnixMillis) -> String {
    let time = DateTime::from_timestamp_millis(time.0.try_into().unwrap_or(i64::MAX))
        .unwrap_or(DateTime::<chrono::Utc>::MAX_UTC);
    time.format("%Y-%m-%d %H:%M:%S%.3f+00").to_string()
}
