//! Chooses which replica to ask, and when to ask the next one too.
//!
//! Calls go to a replica in the caller's own zone, and otherwise to each in turn: a scan's by snapshot, the rest by call.
//! A small request is simply hedged. A big one is not, because it is normally slow and asking twice would double the bytes sent.
//! Instead the replica is asked, on the quick lane, whether it is alive and has reached the LSN, and the request goes to the
//! next replica only if it does not confirm that.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{Error, Lsn, NodeName, Result, TabletId};
use silt_host::Host;
use silt_host::rpc::{CallError, Lane};
use tokio::time::{Instant, sleep, timeout};

use super::DeltaClientSettings;
use crate::messages::{Ask, HasApplied, TabletRequest};

/// How long to wait, at first, before asking every replica again when some have said nothing.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How long a replica that failed to answer is asked last.
const AVOID_FOR: Duration = Duration::from_secs(2);
/// A replica that is slow to send something big is asked whether it is still there, and must say so within this time.
const CHECK_TIMEOUT: Duration = Duration::from_millis(300);
/// A big question is given this many times as long before it is asked again.
const BULK_RETRY_FACTOR: u32 = 8;
const LONG_RUNNING_TIMEOUT: Duration = Duration::from_secs(3600);

pub(crate) struct Replicas {
    pub host: Host,
    pub settings: DeltaClientSettings,
    zone: Option<String>,
    round_robin: AtomicUsize,
    avoided_until: Mutex<BTreeMap<NodeName, Instant>>,
}

impl Replicas {
    pub fn new(host: Host, settings: DeltaClientSettings, zone: Option<String>) -> Self {
        let round_robin = AtomicUsize::new(host.random.next_u64() as u16 as usize);
        Self { host, settings, zone, round_robin, avoided_until: Mutex::default() }
    }

    /// Puts each question to its tablet's replicas until one answers, with one request for each set of replicas.
    pub async fn ask<Q: TabletRequest>(
        &self,
        catalog: &Catalog,
        at: Lsn,
        may_replay: bool,
        questions: &[(TabletId, Q)],
    ) -> Vec<Result<Q::Answer>> {
        let mut groups = BTreeMap::<Vec<&NodeName>, Vec<usize>>::new();
        for (index, (tablet, _)) in questions.iter().enumerate() {
            groups.entry(holders(catalog, *tablet, at)).or_default().push(index);
        }
        let asks = groups.into_iter().map(|(names, indexes)| async move {
            let request =
                Ask { at, may_replay, questions: indexes.iter().map(|&index| questions[index].clone()).collect() };
            let answers = self.ask_until_heard(&self.in_order(catalog, &names, self.turn::<Q>(at)), &request).await;
            indexes.into_iter().zip(answers)
        });
        let answers = join_all(asks.collect_vec()).await.into_iter().flatten();
        answers.sorted_by_key(|(index, _)| *index).map(|(_, answer)| answer).collect()
    }

    /// Which replica's turn it is. Writes are deferred until a reader needs them, so the replica that has listed a snapshot's
    /// parts can send their tails at once, while another would first have to read the log and apply it.
    fn turn<Q: TabletRequest>(&self, at: Lsn) -> usize {
        if Q::IS_FOR_SCANS { at.0 as usize } else { self.round_robin.fetch_add(1, Ordering::Relaxed) }
    }

    /// Those likeliest to answer come first.
    fn in_order<'a>(&self, catalog: &'a Catalog, names: &[&NodeName], turn: usize) -> Vec<&'a Member> {
        let mut members = names.iter().filter_map(|name| Some(&**catalog.members.get(*name)?)).collect_vec();
        let first = turn % members.len().max(1);
        members.rotate_left(first);
        let (mut avoided, now) = (self.avoided_until.lock(), Instant::now());
        avoided.retain(|_, until| *until > now);
        members.sort_by_key(|member| {
            let is_afar = self.zone.is_some() && member.zone != self.zone;
            (avoided.contains_key(&member.name), member.state != MemberState::Up, is_afar)
        });
        members
    }

    /// Asks the replicas again and again until one round of asking ends. One replica may be silent while the other,
    /// which refused a moment ago, could answer by now. But silence may also mean a long apply, so earlier rounds are
    /// not cancelled, and the wait between rounds doubles. Each round begins with the next replica, since one whose disk
    /// hangs still confirms that it is there.
    async fn ask_until_heard<Q: TabletRequest>(&self, members: &[&Member], request: &Ask<Q>) -> Vec<Result<Q::Answer>> {
        if Q::IS_LONG_RUNNING {
            return self.ask_with_hedging(members, request).await;
        }
        let times = if Q::LANE == Lane::Bulk { BULK_RETRY_FACTOR } else { 1 };
        let (mut rounds, mut wait) = (FuturesUnordered::new(), ASK_AGAIN_AFTER * times);
        let mut members = members.to_vec();
        loop {
            let order = members.clone();
            rounds.push(async move { self.ask_with_hedging(&order, request).await });
            if let Ok(Some(answers)) = timeout(wait, rounds.next()).await {
                return answers;
            }
            wait *= 2;
            members.rotate_left(1);
        }
    }

    async fn ask_with_hedging<Q: TabletRequest>(
        &self,
        members: &[&Member],
        request: &Ask<Q>,
    ) -> Vec<Result<Q::Answer>> {
        let unknown = |(tablet, _): &(TabletId, Q)| Err(Error::retry(format!("tablet {tablet} has no replica")));
        let mut answers = request.questions.iter().map(unknown).collect_vec();
        let mut calls = FuturesUnordered::new();
        let allowed = if Q::IS_LONG_RUNNING { LONG_RUNNING_TIMEOUT } else { self.settings.request_timeout };
        let mut members = members.iter().peekable();
        while let Some(&member) = members.next() {
            // Only what is still unanswered.
            let indexes = answers.iter().positions(Result::is_err).collect_vec();
            let questions = indexes.iter().map(|&index| request.questions[index].clone()).collect();
            let (at, tablet) = (request.at, request.questions[indexes[0]].0);
            calls.push(async move {
                let reply = self
                    .host
                    .rpc
                    .call(&member.rpc, &Ask { at, may_replay: request.may_replay, questions }, allowed)
                    .await;
                (member, indexes, reply)
            });

            let is_last = members.peek().is_none();
            let mut until_hedge = pin!(self.until_hedge(member, at, tablet, Q::LANE));
            loop {
                let reply = tokio::select! {
                    biased;
                    reply = calls.next() => reply,
                    () = &mut until_hedge, if !is_last => break,
                };
                let Some((replier, indexes, reply)) = reply else { break };
                self.record(replier, &indexes, reply, &mut answers);
                if answers.iter().all(Result::is_ok) {
                    return answers;
                }
                if replier.name == member.name && !is_last {
                    break;
                }
            }
        }
        answers
    }

    fn record<A>(
        &self,
        replier: &Member,
        indexes: &[usize],
        reply: Result<Vec<Result<A>>, CallError>,
        answers: &mut [Result<A>],
    ) {
        let reply = reply.unwrap_or_else(|error| {
            self.avoid(replier);
            let error = Error::from(error).context(&replier.name);
            indexes.iter().map(|_| Err(error.clone())).collect()
        });
        for (&index, answer) in indexes.iter().zip(reply) {
            if answers[index].is_err() {
                answers[index] = answer;
            }
        }
    }

    /// Resolves when it is time to ask someone else as well.
    pub async fn until_hedge(&self, member: &Member, at: Lsn, tablet: TabletId, lane: Lane) {
        sleep(self.settings.hedge_after).await;
        if lane == Lane::Bulk {
            let check = Ask { at, may_replay: false, questions: vec![(tablet, HasApplied)] };
            let timeout = CHECK_TIMEOUT;
            while self.host.rpc.call(&member.rpc, &check, timeout).await.is_ok_and(|all| all.iter().all(Result::is_ok))
            {
                sleep(timeout).await;
            }
            self.avoid(member);
        }
        metrics::counter!("silt_delta_hedges_total").increment(1);
    }

    /// Whether every node that may hold the tablet is down, or has just failed to reply.
    pub fn is_unreachable(&self, catalog: &Catalog, tablet: TabletId, at: Lsn) -> bool {
        let (avoided, now) = (self.avoided_until.lock(), Instant::now());
        let is_down = |name| catalog.members.get(name).is_none_or(|member| member.state == MemberState::Down);
        let has_failed = |name| avoided.get(name).is_some_and(|&until| until > now);
        holders(catalog, tablet, at).into_iter().all(|name| is_down(name) || has_failed(name))
    }

    fn avoid(&self, member: &Member) {
        self.avoided_until.lock().insert(member.name.clone(), Instant::now() + AVOID_FOR);
    }
}

/// The nodes that may hold a tablet, by name. One that has since been split or dropped may be on any.
///
/// Any of those can rehydrate a pinned snapshot, once the others have refused. So it does not wait for those that are down.
fn holders(catalog: &Catalog, tablet: TabletId, at: Lsn) -> Vec<&NodeName> {
    if let Some(tablet) = catalog.tablets.get(&tablet) {
        return tablet.replicas.iter().sorted().collect();
    }
    let mut members = catalog.members_with(Role::Delta).collect_vec();
    if is_pinned(catalog, at) && members.iter().any(|member| member.state != MemberState::Down) {
        members.retain(|member| member.state != MemberState::Down);
    }
    members.into_iter().map(|member| &member.name).collect()
}

pub(super) fn is_pinned(catalog: &Catalog, at: Lsn) -> bool {
    catalog.pins.values().any(|pin| pin.at == at)
}
