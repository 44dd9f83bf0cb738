//! What only the leader does: it admits proposals to the log, serves linearizable reads, and tracks the members.
//!
//! Nothing here is replicated, and nothing here decides an outcome. It only chooses *when* a proposal reaches the state
//! machine. So a leader that is stale, or has lost all of this state, can delay a writer but cannot give it a wrong
//! answer.
//!
//! Proposals come in through [`intake`], snapshots are confirmed in [`reads`], and heartbeats are kept in [`members`].
//! [`flow_control`] and [`pacing`] keep writers from outrunning the delta nodes, and [`undecided`] from overtaking a commit in doubt.

mod admission;
mod file_list;
mod flow_control;
mod intake;
mod lock_queue;
mod members;
mod moves;
mod pacing;
mod reads;
mod undecided;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use futures::future::{FutureExt, join_all};
use openraft::impls::ProgressResponder;
use parking_lot::Mutex;
use silt_core::catalog::{MemberState, Role};
use silt_core::error::SqlState;
use silt_core::{Error, Lsn, NodeName, Result};
use silt_host::lone_thread::step_aside;
use silt_host::rpc::Routes;
use tokio::time::{Instant, sleep, timeout};

use self::flow_control::{FlowControl, ReplicaLag};
use self::intake::Intake;
use self::members::Members;
use self::pacing::{FeedPosition, Pacing};
use self::reads::Rounds;
use self::undecided::{Undecided, UndecidedCommits};
use super::raft::{Append, Stamped};
use super::{LogNodeState, Voting};
use crate::commit_delay::{CommitDelay, GroupQueue};
use crate::messages::{
    GetCatalog, GetCheckpointState, GetOffsets, GetReports, GetSnapshot, GetSources, IsResend, LockTables, Propose,
    ReleaseLock, RenewLock, RenewStagings, SnapshotPurpose, Witnessed,
};
use crate::proposal::{Command, Proposal, ProposalHeader, Reply};
use crate::settings::STAGING_IDLE_TIMEOUT;
use crate::state_machine::Tenure;
use crate::{DeltaReport, DeltaUse, Maintenance, Report, Reports, StagingId};

/// The state that a node keeps during one term as leader.
pub(super) struct Leadership {
    term: u64,
    since: Instant,
    reads: Rounds,
    members: Mutex<Members>,
    flow: Mutex<FlowControl>,
    pacing: Pacing,
    staging_leases: Mutex<BTreeMap<StagingId, Instant>>,
    intake: Intake,
    undecided: UndecidedCommits,
    /// Whether the catalog is known to have no address from before a [move](moves).
    has_own_addresses: AtomicBool,
}

impl Leadership {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            since: Instant::now(),
            reads: Rounds::default(),
            members: Mutex::new(Members::new()),
            flow: Mutex::new(FlowControl::new()),
            pacing: Pacing::default(),
            staging_leases: Mutex::default(),
            intake: Intake::new(),
            undecided: UndecidedCommits::default(),
            has_own_addresses: AtomicBool::new(false),
        }
    }

    fn tenure(&self) -> Tenure {
        Tenure { term: self.term, elapsed_ms: self.since.elapsed().as_millis() as u64 }
    }
}

/// The node and its leadership, as one request sees them.
struct LeaderContext {
    node: Arc<Voting>,
    leadership: Arc<Leadership>,
}

pub(super) fn serve(node: &Arc<LogNodeState>, routes: &mut Routes) {
    routes.on(node, |node, request: Witnessed<Propose>| async move {
        node.witness(request, |voting, request| async move { voting.lead()?.propose(request).await }).await
    });
    routes.on(node, |node, request: LockTables| async move { node.voting()?.lead()?.lock(request).await });
    routes.on(node, |node, request: RenewStagings| async move { node.voting()?.lead()?.renew_stagings(request).await });
    routes.on(node, |node, report: Report| async move {
        let lead = node.voting()?.lead()?.with_own_addresses()?;
        let end = lead.node.applier.applied().state().lsn();
        lead.hear(report).await?;
        Ok(lead.has_quorum().then_some(end))
    });
    routes.on(node, |node, _: GetReports| async move { Ok(node.voting()?.lead()?.reports()) });
    routes.on(node, |node, ReleaseLock(lock)| async move {
        node.voting()?.lead()?.leadership.intake.release(lock);
        Ok(())
    });
    routes.on(node, |node, RenewLock(lock)| async move {
        let LeaderContext { node: voting, leadership } = node.voting()?.lead()?;
        leadership.intake.renew(lock, voting.settings.lock_lease);
        Ok(())
    });
    routes.on(node, |node, request: Witnessed<GetSnapshot>| async move {
        node.witness(request, |voting, GetSnapshot { known, purpose }| async move {
            let lead = voting.lead()?.with_own_addresses()?;
            if purpose == SnapshotPurpose::Write {
                lead.wait_for_overdue_commits().await?;
            }
            let LeaderContext { node: voting, leadership } = lead;
            voting.read(leadership.term, &leadership.reads, |applied| applied.news(known)).await
        })
        .await
    });
    routes.on(node, |node, _: GetSources| async move {
        let LeaderContext { node: voting, leadership } = node.voting()?.lead()?;
        let reading = voting.read(leadership.term, &leadership.reads, |it| (it.state().clone(), it.sequences.clone()));
        reading.await.map(|(state, sequences)| sequences.progress(&state))
    });
    routes.on(node, |node, GetOffsets(task)| async move {
        let LeaderContext { node: voting, leadership } = node.voting()?.lead()?;
        let reading = voting.read(leadership.term, &leadership.reads, |applied| applied.state().clone());
        reading.await.map(|state| state.offsets_of(task))
    });
    routes.on(node, |node, IsResend(source)| async move {
        let LeaderContext { node: voting, leadership } = node.voting()?.lead()?;
        voting.read(leadership.term, &leadership.reads, |applied| applied.state().is_resend(&source)).await
    });
    routes.on(node, |node, GetCatalog(at)| async move {
        step_aside(|| node.voting()?.lead()?.node.applier.applied().catalog_at(at))
    });
    routes.on(node, |node, GetCheckpointState(lsn)| async move {
        let state = node.voting()?.lead()?.node.applier.applied().at_checkpoint.state.clone();
        match state.lsn().cmp(&lsn) {
            Ordering::Equal => Ok(state.checkpoint_state()),
            Ordering::Less => Err(Error::retry(format!("this node has not reached the checkpoint at {lsn}"))),
            Ordering::Greater => {
                Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("{lsn} is not the latest checkpoint")))
            }
        }
    });
}

impl Voting {
    /// Fails unless this node leads, and its state machine has applied every entry of the earlier terms.
    fn lead(self: Arc<Self>) -> Result<LeaderContext> {
        let current = self.leadership.read().clone();
        match current {
            Some(leadership) if leadership.term == self.applier.applied().now.last.leader_id.term => {
                Ok(LeaderContext { node: self.clone(), leadership })
            }
            _ => Err(Error::retry("the log has no leader yet")),
        }
    }

    /// Whether this node leads a log that has not committed an entry which a client has already seen.
    pub(super) async fn leads_without(self: &Arc<Self>, seen: Lsn) -> Result<bool> {
        if seen <= self.applier.applied().state().lsn() {
            return Ok(false);
        }
        let Ok(LeaderContext { leadership, .. }) = self.clone().lead() else { return Ok(false) };
        self.read(leadership.term, &leadership.reads, |applied| applied.state().lsn() < seen).await
    }

    /// Hands proposals to Raft a round at a time, so that they share its messages and syncs.
    pub(super) async fn keep_appending(self: Arc<Self>, mut queue: GroupQueue<Append>) -> Result<()> {
        while let Some(round) = queue.next().await {
            // This fails only if Raft has stopped, which the node is about to learn with its reason.
            self.raft.write_many(round).await.ok();
        }
        Ok(())
    }

    /// Marks silent members as down, aborts the stagings whose leases have run out, and hands over the leadership if
    /// clients cannot reach this node or its disk is slow.
    pub(super) async fn run_housekeeping(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(self.settings.report_interval / 2).await;
            let Ok(lead) = self.clone().lead() else { continue };
            let (catalog, open): (_, Vec<_>) = {
                let applied = self.applier.applied();
                (applied.state().catalog().clone(), applied.state().stagings().keys().copied().collect())
            };
            let mut chores = lead.addresses_to_forget();
            if chores.is_empty() {
                chores = lead.leadership.members.lock().review(&catalog, self.settings.down_after);
            }
            {
                let mut staging_leases = lead.leadership.staging_leases.lock();
                *staging_leases =
                    open.iter().map(|id| (*id, staging_leases.get(id).copied().unwrap_or_else(Instant::now))).collect();
                let idle = staging_leases.iter().filter(|(_, at)| at.elapsed() > STAGING_IDLE_TIMEOUT);
                chores.extend(idle.map(|(id, _)| Maintenance::AbortStaging(*id)));
            }
            // Whatever fails is found again next time.
            let chores = join_all(chores.into_iter().map(|chore| lead.maintain(chore)));
            timeout(self.settings.down_after / 4, chores).await.ok();

            let better_placed = lead.leadership.members.lock().better_placed(&catalog, self.settings.down_after);
            if !better_placed.is_empty() {
                self.hand_over(|name| better_placed.contains(name)).await;
            }
            self.hand_over_if_disk_is_slow(lead.leadership.term).await;
        }
    }
}

impl LeaderContext {
    fn reports(&self) -> Reports {
        let applied = self.node.applier.applied();
        let catalog = applied.state().catalog().clone();
        let lsn = applied.state().lsn();
        let last_change = applied.history.last_change;
        let untruncated_bytes = applied.untruncated().log_bytes;
        let ddl_pressure = applied.state().ddl.pressure();
        drop(applied);
        // A large write can be waiting for room in a delta that is only half full. Counting it tells the scheduler to
        // fold.
        let wanted = self.leadership.intake.wanted();
        let pressure = self.pressure();
        let delta_pressure = pressure.deltas.iter().map(|delta| delta.fraction_with(wanted.delta_bytes));
        let memory_pressure = pressure.unspillable.iter().map(|memory| memory.fraction_with(wanted.unspillable_bytes));
        let delta_pressure = delta_pressure.chain(memory_pressure).fold(0.0, f64::max);
        let log_pressure =
            pressure.log_bytes.fraction_with(wanted.delta_bytes).max(pressure.log_entries.fraction_with(0));
        // A budget that only DDL fills should bring on a checkpoint, but not end the snapshots of queries.
        let log_pressure = log_pressure.max(ddl_pressure.min(0.5));
        let (members, complete) = self.leadership.members.lock().reports(&catalog);
        let oldest_pin = members.iter().filter_map(|report| report.oldest_pinned).min();
        let flow = self.leadership.flow.lock();
        let awaited = flow.awaited(catalog.members_with(Role::Delta).map(|member| &member.name), &self.node.settings);
        Reports {
            members,
            oldest_pin,
            complete,
            lsn,
            last_change,
            delta_pressure,
            log_pressure,
            untruncated_bytes,
            read_through: awaited.map(|awaited| awaited.read_through),
            needs_after: awaited.map(|awaited| awaited.needs_after),
            lagging: flow.lagging(),
            given_up: flow.given_up(),
        }
    }

    async fn renew_stagings(&self, RenewStagings { keep, mut abort }: RenewStagings) -> Result<()> {
        self.leadership.staging_leases.lock().extend(keep.into_iter().map(|id| (id, Instant::now())));
        abort.retain(|id| self.node.applier.applied().state().stagings().contains_key(id));
        join_all(abort.into_iter().map(|id| self.maintain(Maintenance::AbortStaging(id)))).await;
        Ok(())
    }

    async fn hear(&self, report: Report) -> Result<()> {
        let member = report.member.clone();
        let voter_id = self.node.identity_file.cluster().and_then(|cluster| cluster.id_of(&member.name));
        let catalog = self.node.applier.applied().state().catalog().clone();
        let is_name_taken = match voter_id.and_then(|voter_id| self.node.identity_file.claim(voter_id)) {
            Some(claim) => claim.address != member.rpc,
            None => self.leadership.members.lock().has_twin(&catalog, &member, self.node.settings.down_after),
        };
        if is_name_taken {
            return Err(Error::retry(format!("another node is {}", member.name)));
        }
        if let Some(progress) = report.progress {
            let position = {
                let applied = self.node.applier.applied();
                let lag_bytes = applied.history.totals_after(progress.read_through).cost_bytes;
                let written_bytes = applied.history.totals().cost_bytes;
                ReplicaLag {
                    end: applied.state().lsn(),
                    lag_bytes,
                    written_bytes,
                    is_up: member.state == MemberState::Up,
                }
            };
            self.leadership.flow.lock().hear(&member.name, progress, position, &self.node.settings);
            self.pace_by(&report, position);
        }
        let known = self.node.applier.applied().state().catalog().members.get(&member.name).cloned();
        // A query node's last heartbeat can arrive after its request to be removed, and must not bring it back.
        if known.is_none() && member.role == Role::Query && member.state == MemberState::Draining {
            return Ok(());
        }
        let usage = report.delta.as_ref().map(DeltaReport::usage);
        self.leadership.members.lock().hear(report);
        let name = member.name.clone();
        if known.as_deref() != Some(&member) {
            self.maintain(Maintenance::PutMember(member)).await?;
        }
        match usage.filter(|usage| self.is_worth_saving(&name, usage)) {
            Some(usage) => self.maintain(Maintenance::SaveDeltaUse { name, usage }).await,
            None => Ok(()),
        }
    }

    fn pace_by(&self, report: &Report, ReplicaLag { lag_bytes, written_bytes, .. }: ReplicaLag) {
        let catalog = self.node.applier.applied().state().catalog().clone();
        let feed = FeedPosition { read_bytes: written_bytes - lag_bytes, unread_bytes: lag_bytes };
        let settings = &self.node.settings;
        let members = self.leadership.members.lock();
        let serves = |node: &NodeName| members.serves(node, settings.down_after);
        self.leadership.pacing.hear((&report.member.name, &report.backlogs, feed), &catalog, serves, settings);
    }

    fn is_worth_saving(&self, name: &NodeName, usage: &DeltaUse) -> bool {
        let applied = self.node.applier.applied();
        let (state, catalog) = (applied.state(), applied.state().catalog());
        let checkpoint_lsn = catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |checkpoint| checkpoint.lsn);
        catalog.members.contains_key(name) && usage.supersedes(state.delta_uses.get(name), checkpoint_lsn)
    }

    fn note(&self, command: &Maintenance) {
        if let Maintenance::RemoveMember { name } = command {
            self.leadership.flow.lock().forget(name);
        }
    }

    /// Proposes one of the leader's own commands, which are all idempotent.
    async fn maintain(&self, command: Maintenance) -> Result<()> {
        self.note(&command);
        let id = self.node.host.random.next_u64().into();
        let after = self.node.applier.applied().state().lsn();
        let proposal = Proposal::new(&ProposalHeader { id, after, command: Command::Maintain(command) }, Bytes::new());
        match self.append(proposal).await.map_err(Error::retry)? {
            Reply::Maintain(result) => result.map(drop),
            _ => Err(Error::retry("the command was too late")),
        }
    }

    fn has_quorum(&self) -> bool {
        let heard = self.node.raft.metrics().borrow().last_quorum_acked;
        self.node.voters == 1
            || heard.is_none_or(|at| openraft::Instant::elapsed(&*at) <= self.node.settings.election_timeout)
    }

    async fn append(&self, proposal: Proposal) -> Result<Reply> {
        self.append_with(proposal, CommitDelay::Off, None).await
    }

    async fn append_with(
        &self,
        proposal: Proposal,
        commit_delay: CommitDelay,
        undecided: Option<Undecided>,
    ) -> Result<Reply> {
        let Voting { host, appends, .. } = &*self.node;
        // Without a quorum openraft would refuse the proposal too, but its error leaves open whether the entry was
        // appended.
        if !self.has_quorum() {
            return Err(Error::retry("the log has no quorum"));
        }
        let began = Instant::now();
        let (responder, written) = ProgressResponder::complete_only();
        let tenure = self.leadership.tenure();
        let append = (Stamped { at: host.clock.now(), tenure: Some(tenure), proposal }, Some(responder));
        appends.send((append, commit_delay)).await.ok();
        // This request is dropped if its sender gives up, but the entry is then still undecided.
        let written = tokio::spawn(written.inspect(move |_| drop(undecided)));
        let written = written.await.map_err(Error::outcome_unknown)?.map_err(Error::outcome_unknown)?;
        metrics::histogram!("silt_log_consensus_seconds").record(began.elapsed());
        written
            .map_err(Error::outcome_unknown)?
            .data
            .ok_or_else(|| Error::outcome_unknown("the state machine gave no reply"))
    }
}
