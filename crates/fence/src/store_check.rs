//! A node puts and deletes nothing until it has found its own cluster in its store, and stops if it finds anything else.
//!
//! A store that does not answer delays only those writes. The node does the rest of its work, and keeps asking.
//!
//! | when | what the node makes sure of |
//! |---|---|
//! | at its start, or at its [turn](crate::turns) | The store has its cluster, and a [line](crate::line) that agrees with the log. |
//! | before its first write | The same, and that the other nodes find a [probe](crate::probe) that it puts there. |
//! | before a later write | The store has the log's last mark, or the one before it. Marks that had no witness do not count. |
//! | before a query node calls an object lost | The other nodes miss it too. |
//!
//! A delta or query node puts its probe only once it has seen the leader renew its lease, so it leaves no trace in a plain
//! copy. It asks for that, in case renewals are rare.
//!
//! The last check is for a writer that was away while the others agreed on another store. If it comes back before they have left its
//! store behind, it holds them up as a [witness](crate::witness) instead.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use silt_core::catalog::{Catalog, Member, Role};
use silt_core::{ErrorKind, NodeName, ObjectName, Result};
use silt_host::Host;
use silt_host::rpc::Routes;
use silt_log::LogClient;
use silt_store::{Store, StoreProblem, WritePermit};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};

use crate::FenceMemory;
use crate::error::{Doubt, FenceError, FenceResult, Mismatch};
use crate::line::{Line, age};
use crate::listing::{LinePlace, Listings};
use crate::probe::{self, Newcomer, PutProbe};
use crate::rules::{Sighting, Sightings, judge};
use crate::turns::{self, AskTurn, CheckTurns};
use crate::witness::{Hearing, LookFor};

/// How long a starting node waits for its store's answer, so that it does not join the cluster only to leave again.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
const ASKING_PAUSE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A writer lists its store so often that some listings will be cut short. It believes only those that go on this long.
const BEHIND_FOR: Duration = Duration::from_secs(10);
/// How much longer the other witnesses are waited for, once one has looked for an object that this node misses.
const LOSS_GRACE: Duration = Duration::from_millis(500);

pub struct StoreCheck {
    host: Host,
    name: NodeName,
    role: Role,
    store: Store,
    memory: FenceMemory,
    permit: WritePermit,
    log: SetOnce<LogClient>,
    /// The place of the line's head, when the store first answered.
    first_head: SetOnce<LinePlace>,
    has_passed: SetOnce<()>,
    /// Set once the store has shown all that a log node needs of it.
    has_features: SetOnce<()>,
    /// Set if this node has been told to wait for its turn.
    is_vouched_for: SetOnce<()>,
    turns: CheckTurns,
}

impl StoreCheck {
    pub fn new(host: &Host, me: &Member, store: Store) -> Self {
        let (permit, log, first_head, has_passed, has_features, is_vouched_for, turns) = Default::default();
        let (host, name, role) = (host.clone(), me.name.clone(), me.role);
        let memory = FenceMemory {
            objectors: <_>::default(),
            listings: Listings::new(store.clone()),
            line_turns: <_>::default(),
        };
        Self {
            host,
            name,
            role,
            memory,
            store,
            permit,
            log,
            first_head,
            has_passed,
            has_features,
            is_vouched_for,
            turns,
        }
    }

    /// The store that all of the node's work must use.
    pub fn store(self: &Arc<Self>) -> Store {
        let (store, this) = (self.store.writing_with(&self.permit), self.clone());
        if self.role != Role::Query {
            return store;
        }
        store.checking_losses(Arc::new(move |name| this.clone().check_lost(name).boxed()))
    }

    /// A query node may never write, and so never learn that it has a fresh copy. So the witnesses must miss the object too.
    async fn check_lost(self: Arc<Self>, name: ObjectName) -> Result<()> {
        let (catalog, request) = (self.log.wait().await.latest().catalog, LookFor(vec![name.clone()]));
        let mut hearing = Hearing::open(&self.host, &self.name, &catalog, &request, self.store.request_timeout());
        while hearing.next().await.is_some_and(|witness| witness.sighting.is_none()) {}
        timeout(LOSS_GRACE, async { while hearing.next().await.is_some() {} }).await.ok();
        Ok(judge(Sightings::Absence { me: &self.name, name: &name, witnesses: &hearing.witnesses }).map(drop)?)
    }

    pub fn memory(&self) -> FenceMemory {
        self.memory.clone()
    }

    /// The store with no check, for the log nodes to found their cluster in.
    pub fn store_to_bootstrap(&self) -> Store {
        self.store.clone()
    }

    /// Answers other nodes' questions about this one's store.
    pub fn serve(self: &Arc<Self>, routes: &mut Routes) {
        routes.on(self, Self::look_for);
        routes.on(self, Self::put_probe);
        routes.on(self, Self::give_turn);
    }

    /// Says which log the node has joined. Returns once the check has passed or been put off, or if the store is slow to answer.
    pub async fn joined(&self, log: &LogClient) {
        self.log.set(log.clone()).ok();
        let has_answered = tokio::select! {
            biased;
            _ = self.is_vouched_for.wait() => false,
            answer = timeout(ANSWER_WAIT, self.first_head.wait()) => answer.is_ok(),
        };
        if has_answered {
            self.has_passed.wait().await;
        }
    }

    /// Returns once a log node has passed every check of its start.
    pub async fn passed(&self) {
        self.has_passed.wait().await;
        self.has_features.wait().await;
    }

    /// Returns why the node must stop.
    pub async fn run(&self) -> Mismatch {
        let Err(mismatch) = futures::future::try_join(self.check_access(), self.check_owner()).await;
        mismatch
    }

    /// The store may refuse the node from the start, long before there is a log to join.
    async fn check_access(&self) -> Result<(), Mismatch> {
        match self.store.check().await {
            Err(StoreProblem::Refused(why)) => return Err(Mismatch::Unusable(why)),
            Err(why) => tracing::warn!("cannot use {} yet: {why}", self.store.address()),
            Ok(()) => {}
        }
        if self.role != Role::Log {
            return Ok(());
        }
        // The check is a put, which the wrong store must not get.
        self.has_passed.wait().await;
        loop {
            match silt_log::check_store_features(&self.store).await {
                Err(error) if error.is_retry() || error.kind == ErrorKind::Corrupt => sleep(ASKING_PAUSE).await,
                Err(error) => return Err(Mismatch::Unusable(error.message)),
                Ok(()) => break,
            }
        }
        self.has_features.set(()).ok();
        Ok(())
    }

    async fn find_line(&self, catalog: &Catalog) -> FenceResult<Line> {
        Line::find(&self.store, &self.memory.listings, catalog).await
    }

    async fn check_owner(&self) -> Result<Infallible, Mismatch> {
        let log = self.log.wait().await;
        // A log node that has just started has the catalog of the last checkpoint, and a listing from that mark may be long.
        log.snapshot().await.ok();
        if self.role == Role::Query {
            self.wait_for_turn(log).await;
        }
        let line = until_decided(|| async { self.find_line(&log.latest().catalog).await }).await?;
        self.first_head.set(line.place()).ok();
        until_decided(|| line.check(log)).await?;
        self.has_passed.set(()).ok();

        self.permit.wanted().await;
        let mut good_through = tokio::select! {
            biased;
            checked = until_decided(|| self.check_before_first_write(log, &line)) => checked?,
            never = ask_for_renewals(log), if self.role != Role::Log => match never {},
        };
        loop {
            let follower = log.clone();
            self.permit.grant_through(good_through, move || follower.latest().catalog.line.number);
            self.permit.wanted().await;
            good_through = self.check_before_later_write(log).await?;
        }
    }

    async fn wait_for_turn(&self, log: &LogClient) {
        let wait = turns::ask(&self.host, log, &self.store).await;
        if !wait.is_zero() {
            tracing::info!(?wait, "many nodes are starting, so this one will check its store later");
            self.is_vouched_for.set(()).ok();
            timeout(wait, self.permit.wanted()).await.ok();
        }
    }

    async fn give_turn(self: Arc<Self>, AskTurn { store_address }: AskTurn) -> Result<u64> {
        let vouches =
            self.has_passed.initialized() && !store_address.is_empty() && store_address == self.store.address();
        Ok(if vouches { self.turns.take().as_millis() as u64 } else { 0 })
    }

    /// Returns the number of the log's last mark for which the check holds.
    async fn check_before_first_write(&self, log: &LogClient, at_start: &Line) -> FenceResult<u64> {
        let catalog = log.snapshot().await?.catalog;
        let line = self.find_line(&catalog).await?;
        // Only the leader may begin a line. To any other node, a store with none may be a copy from before there were marks.
        let is_unused = line.is_empty() || line.place() == at_start.place();
        if is_unused && self.role != Role::Log {
            return Err(Doubt::NoLeaderYet.into());
        }
        line.check(log).await?;
        let (Self { host, name, store, .. }, has_had_a_leader) = (self, self.has_had_a_leader(&line));
        Newcomer { host, name, store, catalog: &catalog, line: &line, has_had_a_leader }.check_shared().await?;
        Ok(catalog.line.number.max(line.place().0 + 1))
    }

    /// Returns the same. A store that has no line at all is only waited for, since it may be a folder that is not mounted.
    async fn check_before_later_write(&self, log: &LogClient) -> Result<u64, Mismatch> {
        let mut behind_since = None;
        loop {
            let catalog = log.latest().catalog;
            let listing = self.memory.listings.fresh(&catalog).await;
            match listing.map(|listing| (listing.head(), judge(age(&listing, &catalog)))) {
                Ok((Some(number), Ok(_))) => return Ok(catalog.line.number.max(number + 1)),
                Ok((_, Err(FenceError::WrongStore(mismatch)))) => {
                    if behind_since.get_or_insert_with(Instant::now).elapsed() >= BEHIND_FOR {
                        return Err(mismatch);
                    }
                }
                Ok((None, _)) if self.role == Role::Log && self.find_line(&catalog).await.is_ok() => {
                    return Ok(catalog.line.number);
                }
                _ => behind_since = None,
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn has_had_a_leader(&self, line: &Line) -> bool {
        line.was_put_here(&self.store) || self.first_head.get().is_some_and(|&first| line.place() > first)
    }

    async fn put_probe(self: Arc<Self>, _: PutProbe) -> Result<()> {
        probe::try_putting(&self.host, &self.store(), self.log.wait().await.latest().catalog.epoch).await
    }

    async fn look_for(self: Arc<Self>, LookFor(names): LookFor) -> Result<Sighting> {
        let is_writer = self.permit.was_granted();
        let catalog = self.log.wait().await.snapshot().await?.catalog;
        let finding = async { Ok(self.find_line(&catalog).await?) };
        let (line, missing) = futures::try_join!(finding, self.store.first_missing(&names))?;
        let has_had_a_leader = self.has_had_a_leader(&line);
        Ok(Sighting { is_found: missing.is_none(), is_writer, has_had_a_leader, last_mark: line.proven_mark() })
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

async fn until_decided<T, F: Future<Output = FenceResult<T>>>(attempt: impl Fn() -> F) -> Result<T, Mismatch> {
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(FenceError::WrongStore(mismatch)) => return Err(mismatch),
            Err(error) => tracing::debug!(%error, "cannot check the store yet"),
        }
        sleep(RETRY_PAUSE).await;
    }
}
