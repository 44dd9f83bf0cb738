//! A node puts and deletes nothing until it has found its own cluster in its store, and stops if it finds anything else.
//!
//! A store that does not answer delays only those writes. The node does the rest of its work, and keeps asking.
//!
//! A fresh copy of the store looks like the store itself until the log has made two more marks. A log that starts makes those
//! before it has anyone write, so each node checks again just before its first write. A delta or query node must by then also
//! have seen the leader renew its lease, since an idle log makes no marks. It asks for that, in case renewals are rare.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use silt_core::Error;
use silt_core::catalog::Role;
use silt_fold::line::{Line, is_mismatch};
use silt_log::LogClient;
use silt_store::{Store, StoreProblem, WritePermit};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

/// How long a starting node waits for its store's answer, so that it does not join the cluster only to leave again.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
const ASKING_PAUSE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct StoreCheck {
    role: Role,
    url: String,
    store: Store,
    permit: WritePermit,
    log: SetOnce<LogClient>,
    has_answered: SetOnce<()>,
    has_passed: SetOnce<()>,
}

impl StoreCheck {
    pub fn new(role: Role, url: &str, store: Store) -> Self {
        let (permit, log, has_answered, has_passed) = Default::default();
        Self { role, url: url.into(), store, permit, log, has_answered, has_passed }
    }

    /// The store that all of the node's work must use.
    pub fn store(&self) -> Store {
        self.store.writing_with(&self.permit)
    }

    /// The same with no check, for the log nodes to found their cluster in.
    pub fn store_to_bootstrap(&self) -> Store {
        self.store.clone()
    }

    /// Says which log the node has joined. Returns once the check has passed, or if the store is slow to answer.
    pub async fn joined(&self, log: &LogClient) {
        self.log.set(log.clone()).ok();
        if timeout(ANSWER_WAIT, self.has_answered.wait()).await.is_ok() {
            self.has_passed.wait().await;
        }
    }

    /// An error means that the node must stop.
    pub async fn run(&self) -> Result<()> {
        let checks = futures::future::try_join(self.check_access(), self.check_owner());
        checks.await.map(drop).with_context(|| format!("cannot use {}", self.url))
    }

    /// The store may refuse the node from the start, long before there is a log to join.
    async fn check_access(&self) -> Result<()> {
        match self.store.check().await {
            Err(StoreProblem::Refused(why)) => bail!(why),
            Err(why) => tracing::warn!("cannot use {} yet: {why}", self.url),
            Ok(()) => {}
        }
        Ok(())
    }

    async fn check_owner(&self) -> Result<()> {
        let log = self.log.wait().await;
        let line = until_decided(|| async { Line::find(&self.store, &log.latest().catalog).await }).await?;
        self.has_answered.set(()).ok();
        until_decided(|| line.check(log)).await?;
        self.has_passed.set(()).ok();

        self.permit.wanted().await;
        tokio::select! {
            checked = until_decided(|| self.check_before_writing(log, &line)) => checked?,
            never = ask_for_renewals(log), if self.role != Role::Log => match never {},
        }
        self.permit.grant();
        Ok(())
    }

    async fn check_before_writing(&self, log: &LogClient, at_start: &Line) -> silt_core::Result<()> {
        let line = Line::find(&self.store, &log.snapshot().await?.catalog).await?;
        // Only the leader may begin a line. To any other node, a store with none may be a copy from before there were marks.
        let is_unused = line.is_empty() || line.place() == at_start.place();
        if is_unused && self.role != Role::Log {
            return Err(Error::retry("the log's leader has left no mark in this store since this node started"));
        }
        line.check(log).await
    }
}

async fn ask_for_renewals(log: &LogClient) -> Infallible {
    // Most nodes have seen one already.
    sleep(RETRY_PAUSE / 2).await;
    loop {
        log.ask_for_renewal().await.ok();
        sleep(ASKING_PAUSE).await;
    }
}

async fn until_decided<T, F: Future<Output = silt_core::Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    loop {
        match attempt().await {
            Err(error) if !is_mismatch(&error) => tracing::debug!(%error, "cannot check the store yet"),
            outcome => return Ok(outcome?),
        }
        sleep(RETRY_PAUSE).await;
    }
}
