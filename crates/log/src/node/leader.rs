//! What only the leader does: let proposals into the log, confirm reads, and keep house.
//!
//! Nothing here is replicated, and nothing here decides an outcome. It only chooses *when* a proposal reaches the
//! ledger, so a leader that is stale or has lost all of this state can delay a writer, but never wrong one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use silt_core::{Error, ErrorKind, Result, TableId};
use silt_host::rpc::Routes;
use tokio::time::{Instant, sleep, timeout};

use super::admission::{Admission, Budget, HEAVY_TABLE_SHARE, Pressure};
use super::members::Members;
use super::raft::Stamped;
use super::reads::Rounds;
use super::turns::{Turn, Turns};
use super::{Node, Voting};
use crate::messages::{
    GetCut, GetReports, GetSources, Passage, Propose, Proposed, Read, ReleaseHold, TakeHold, TendStagings,
};
use crate::proposal::{Command, Commit, Header, Outline, Piece, Proposal, Reply};
use crate::settings::ms;
use crate::{Hold, HoldId, Maintenance, Outcome, Report, Reports, StagingId};

/// Of all the proposals that the leader has in hand, parked or in flight.
const MAX_HELD_BYTES: u64 = 512 << 20;
const RECHECK: Duration = Duration::from_millis(10);
/// How long the leader remembers that a cut, or a write, was waiting: long enough for its sender to try again.
const LINGER: Duration = Duration::from_secs(1);

/// One term as leader.
pub(super) struct Leadership {
    term: u64,
    reads: Rounds,
    members: Mutex<Members>,
    turns: Turns,
    holds: Mutex<BTreeMap<u64, (Turn, Instant)>>,
    vouched: Mutex<BTreeMap<StagingId, Instant>>,
    /// No new transaction may begin staging before this.
    cut_wanted_until: Mutex<Instant>,
    /// The cost of the largest write that is waiting for room.
    wanted: Mutex<(u64, Instant)>,
    held_bytes: Tally,
    /// The cost of writes that have been admitted but not yet applied.
    admitted_bytes: Tally,
    /// Transactions whose first piece has been let in but not yet applied.
    opening: Tally,
}

/// A sum whose parts leave it when they are dropped.
#[derive(Default)]
struct Tally(Arc<AtomicU64>);

struct Counted(Arc<AtomicU64>, u64);

impl Tally {
    fn add(&self, amount: u64) -> Counted {
        self.0.fetch_add(amount, Ordering::Relaxed);
        Counted(self.0.clone(), amount)
    }

    fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl Leadership {
    pub fn new(term: u64) -> Self {
        let (reads, turns, holds, vouched, held_bytes, admitted_bytes, opening) = Default::default();
        let members = Mutex::new(Members::new());
        let (cut_wanted_until, wanted) = (Mutex::new(Instant::now()), Mutex::new((0, Instant::now())));
        Self {
            term,
            reads,
            members,
            turns,
            holds,
            vouched,
            cut_wanted_until,
            wanted,
            held_bytes,
            admitted_bytes,
            opening,
        }
    }
}

/// The node, for one request, while it leads.
struct Lead {
    node: Arc<Voting>,
    own: Arc<Leadership>,
}

pub(super) fn serve(node: &Arc<Node>, routes: &mut Routes) {
    routes.on(node, |node, request: Propose| async move { node.voting()?.lead()?.propose(request).await });
    routes.on(node, |node, request: TakeHold| async move { node.voting()?.lead()?.hold(request).await });
    routes.on(node, |node, request: TendStagings| async move { node.voting()?.lead()?.tend(request).await });
    routes.on(node, |node, report: Report| async move { node.voting()?.lead()?.hear(report).await });
    routes.on(node, |node, _: GetReports| async move { Ok(node.voting()?.lead()?.reports()) });
    routes.on(node, |node, ReleaseHold(hold)| async move {
        node.voting()?.lead()?.own.holds.lock().remove(&hold.0);
        Ok(())
    });
    routes.on(node, |node, Read { known }| async move {
        let Lead { node: voting, own } = node.voting()?.lead()?;
        voting.confirm(own.term, &own.reads).await?;
        Ok(voting.machine.applied().news(Some(known)))
    });
    routes.on(node, |node, _: GetSources| async move {
        let Lead { node: voting, own } = node.voting()?.lead()?;
        voting.confirm(own.term, &own.reads).await?;
        let ledger = voting.machine.applied().ledger().clone();
        Ok(ledger.sources())
    });
    routes.on(node, |node, GetCut(cut)| async move {
        let ledger = node.voting()?.lead()?.node.machine.applied().cut.ledger.clone();
        match ledger.lsn().cmp(&cut) {
            std::cmp::Ordering::Equal => Ok(ledger.at_cut()),
            std::cmp::Ordering::Less => Err(Error::retry(format!("this node has not reached the cut at {cut}"))),
            std::cmp::Ordering::Greater => {
                Err(Error::invalid(silt_core::error::SqlState::OUT_OF_SEQUENCE, format!("{cut} is not the latest cut")))
            }
        }
    });
}

impl Voting {
    /// Only once the ledger has caught up with every earlier term.
    fn lead(self: Arc<Self>) -> Result<Lead> {
        let own = self.leadership.read().clone();
        let own = own.filter(|own| own.term == self.machine.applied().now.last.leader_id.term);
        Ok(Lead { node: self, own: own.ok_or_else(|| Error::retry("the log has no leader yet"))? })
    }

    /// Marks silent members down, and aborts the stagings that nobody vouches for.
    pub(super) async fn keep_house(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(ms(self.settings.report_interval_ms) / 2).await;
            let Ok(lead) = self.clone().lead() else { continue };
            let (catalog, open): (_, Vec<_>) = {
                let applied = self.machine.applied();
                (applied.ledger().catalog().clone(), applied.ledger().stagings().keys().copied().collect())
            };
            let mut chores = lead.own.members.lock().review(&catalog, ms(self.settings.down_after_ms));
            {
                let mut vouched = lead.own.vouched.lock();
                *vouched = open.iter().map(|id| (*id, vouched.get(id).copied().unwrap_or_else(Instant::now))).collect();
                let idle = vouched.iter().filter(|(_, at)| at.elapsed() > ms(self.settings.staging_idle_ms));
                chores.extend(idle.map(|(id, _)| Maintenance::AbortStaging(*id)));
            }
            // Whatever fails is found again next time.
            let chores = join_all(chores.into_iter().map(|chore| lead.maintain(chore)));
            timeout(ms(self.settings.down_after_ms) / 4, chores).await.ok();
        }
    }
}

impl Lead {
    async fn propose(&self, Propose { proposal, passage, in_doubt }: Propose) -> Result<Proposed> {
        let command = proposal.header()?.command;
        let _held = self.own.held_bytes.add(proposal.size_bytes());
        match command {
            Command::Maintain(Maintenance::Cut) => self.cut(proposal).await,
            Command::Maintain(command) => {
                self.note(&command);
                self.append(proposal).await.map(Proposed::Decided)
            }
            _ if self.own.held_bytes.get() > MAX_HELD_BYTES.max(proposal.size_bytes()) => Ok(Proposed::Later),
            Command::Commit(commits) => self.commit(proposal, &commits, passage, in_doubt).await,
            Command::Stage(piece) => self.stage(proposal, &piece, passage, in_doubt).await,
        }
    }

    async fn commit(
        &self,
        proposal: Proposal,
        commits: &[Commit],
        passage: Passage,
        in_doubt: bool,
    ) -> Result<Proposed> {
        // The hold ends with this commit, whatever comes of it.
        let hold = passage.hold.and_then(|hold| self.own.holds.lock().remove(&hold.0));
        let mut tables: Vec<_> = commits.iter().flat_map(Commit::outlines).map(|outline| outline.table).collect();
        let (all_resent, has_room) = {
            let applied = self.node.machine.applied();
            let ledger = applied.ledger();
            let staged = commits.iter().flat_map(Commit::stagings).filter_map(|id| ledger.stagings().get(&id));
            let written = tables.len();
            tables.extend(staged.map(|staging| staging.table));
            let resent = |commit: &Commit| commit.source.as_ref().is_some_and(|source| ledger.is_resend(source));
            (commits.iter().all(resent), written == 0 || tables.len() > written)
        };
        if all_resent && !in_doubt && !has_room {
            return Ok(Proposed::Decided(Reply::Commit(vec![Ok(Outcome::Resent); commits.len()])));
        }
        let outlines = || commits.iter().flat_map(Commit::outlines);
        let (size_bytes, cost_bytes) =
            (outlines().map(Outline::size_bytes).sum(), outlines().map(Outline::cost_bytes).sum());
        let _admitted = if in_doubt || has_room {
            self.own.admitted_bytes.add(cost_bytes)
        } else if passage.joined || hold.is_some() {
            // Neither may be kept waiting, because others wait behind it.
            let pressure = self.pressure();
            match pressure.admit(&tables, size_bytes, cost_bytes) {
                Admission::Pass => {}
                _ if passage.joined => {
                    let heavy = tables.iter().any(|table| pressure.heavy_tables.contains(table));
                    tables.retain(|table| !heavy || pressure.heavy_tables.contains(table));
                    return Ok(Proposed::Blocked(tables));
                }
                Admission::Slow(_) => {}
                Admission::Refuse(error) => return Err(error),
            }
            self.own.admitted_bytes.add(cost_bytes)
        } else {
            self.find_room(&tables, size_bytes, cost_bytes).await?
        };

        let turn = self.own.turns.write(tables);
        if hold.is_none() && !in_doubt {
            let blocked = turn.blocked_at();
            if passage.joined && !blocked.is_empty() {
                return Ok(Proposed::Blocked(blocked));
            } else if !self.wait_for(&turn).await {
                return Ok(Proposed::Later);
            }
        }
        self.append(proposal).await.map(Proposed::Decided)
    }

    async fn stage(&self, proposal: Proposal, piece: &Piece, passage: Passage, in_doubt: bool) -> Result<Proposed> {
        if piece.number > 0 || piece.staging != piece.first || in_doubt {
            return self.append(proposal).await.map(Proposed::Decided);
        }
        let resent = passage.source.is_some_and(|source| self.node.machine.applied().ledger().is_resend(&source));
        let tables: Vec<_> = piece.batches.iter().map(|batch| batch.table).collect();
        let cut_wanted = || Instant::now() < *self.own.cut_wanted_until.lock();
        // Before finding room and after, so that none is taken up while it waits.
        if !self.wait_until(|| !cut_wanted()).await {
            return Ok(Proposed::Later);
        }
        let total_bytes = piece.total_bytes;
        let _admitted = if resent { None } else { Some(self.find_room(&tables, total_bytes, total_bytes).await?) };
        let _opening = self.own.opening.add(1);
        if cut_wanted() { Ok(Proposed::Later) } else { self.append(proposal).await.map(Proposed::Decided) }
    }

    async fn cut(&self, proposal: Proposal) -> Result<Proposed> {
        let none_open = || {
            *self.own.cut_wanted_until.lock() = Instant::now() + LINGER;
            self.own.opening.get() == 0 && self.node.machine.applied().ledger().stagings().is_empty()
        };
        if !self.wait_until(none_open).await {
            return Ok(Proposed::Later);
        }
        let reply = self.append(proposal).await;
        *self.own.cut_wanted_until.lock() = Instant::now();
        reply.map(Proposed::Decided)
    }

    fn max_delay(&self) -> Duration {
        ms(self.node.settings.max_admission_delay_ms)
    }

    async fn wait_until(&self, mut condition: impl FnMut() -> bool) -> bool {
        let began = Instant::now();
        while !condition() {
            if began.elapsed() >= self.max_delay() {
                return false;
            }
            sleep(RECHECK).await;
        }
        true
    }

    /// Those who wait are the ones who end holds that have run out.
    async fn wait_for(&self, turn: &Turn) -> bool {
        let began = Instant::now();
        while timeout(RECHECK, turn.comes()).await.is_err() {
            self.end_spent_holds();
            if began.elapsed() >= self.max_delay() {
                return false;
            }
        }
        true
    }

    fn end_spent_holds(&self) {
        self.own.holds.lock().retain(|_, (_, until)| Instant::now() < *until);
    }

    async fn find_room(&self, tables: &[TableId], size_bytes: u64, cost_bytes: u64) -> Result<Counted> {
        let began = Instant::now();
        loop {
            let left = self.max_delay().saturating_sub(began.elapsed());
            let delay = match self.pressure().admit(tables, size_bytes, cost_bytes) {
                Admission::Pass => return Ok(self.own.admitted_bytes.add(cost_bytes)),
                Admission::Slow(delay) => delay,
                Admission::Refuse(error) if error.kind != ErrorKind::OverBudget => return Err(error),
                Admission::Refuse(error) => {
                    {
                        let mut wanted = self.own.wanted.lock();
                        if cost_bytes >= wanted.0 || wanted.1.elapsed() > LINGER {
                            *wanted = (cost_bytes, Instant::now());
                        }
                    }
                    if left.is_zero() {
                        metrics::counter!("silt_log_writes_refused_total").increment(1);
                        return Err(error);
                    }
                    sleep(left.min(5 * RECHECK)).await;
                    continue;
                }
            };
            metrics::counter!("silt_log_writes_slowed_total").increment(1);
            let admitted = self.own.admitted_bytes.add(cost_bytes);
            sleep(delay.min(left)).await;
            return Ok(admitted);
        }
    }

    fn pressure(&self) -> Pressure {
        let (settings, members) = (&self.node.settings, self.own.members.lock());
        let applied = self.node.machine.applied();
        let staged_bytes: u64 = applied.ledger().stagings().values().map(|staging| staging.awaited_bytes).sum();
        let (coming_bytes, log) = (staged_bytes + self.own.admitted_bytes.get(), applied.untruncated());
        let (mut deltas, mut heavy_tables) = (Vec::new(), Vec::new());
        for delta in members.deltas(ms(settings.down_after_ms)) {
            let unapplied_bytes = applied.history.totals_after(delta.applied).cost_bytes;
            deltas.push(Budget { used: delta.used_bytes + unapplied_bytes + coming_bytes, limit: delta.budget_bytes });
            let heavy = delta.heaviest.iter().filter(|it| it.1 as f64 >= HEAVY_TABLE_SHARE * delta.used_bytes as f64);
            heavy_tables.extend(heavy.map(|(table, _)| *table));
        }
        Pressure {
            deltas,
            log_bytes: Budget { used: log.log_bytes + coming_bytes, limit: settings.log_budget_bytes },
            log_entries: Budget { used: log.entries, limit: settings.log_budget_entries },
            heavy_tables,
        }
    }

    fn reports(&self) -> Reports {
        let (catalog, lsn, untruncated_bytes) = {
            let applied = self.node.machine.applied();
            (applied.ledger().catalog().clone(), applied.ledger().lsn(), applied.untruncated().log_bytes)
        };
        let (members, complete) = self.own.members.lock().reports(&catalog);
        // A large write can be waiting for a delta that is only half full, and the steward must know to fold.
        let wanted = Some(*self.own.wanted.lock()).filter(|(_, at)| at.elapsed() < 5 * LINGER).map_or(0, |it| it.0);
        let pressure = self.pressure();
        let delta_pressure = pressure.deltas.iter().map(|delta| delta.share_with(wanted)).fold(0.0, f64::max);
        let log_pressure = pressure.log_bytes.share_with(wanted).max(pressure.log_entries.share_with(0));
        Reports { members, complete, lsn, delta_pressure, log_pressure, untruncated_bytes }
    }

    async fn hold(&self, TakeHold { guards, duration_ms }: TakeHold) -> Result<Hold> {
        let turn = self.own.turns.hold(guards.iter().map(|guard| guard.table).collect());
        if !self.wait_for(&turn).await {
            return Err(Error::retry("other writers hold the table"));
        }
        let ledger = self.node.machine.applied().ledger().clone();
        let hold = Hold {
            id: HoldId(self.node.host.random.next_u64()),
            checked: ledger.lsn(),
            conflicts: ledger.conflicts(&guards),
        };
        let until = Instant::now() + ms(duration_ms.min(self.node.settings.max_hold_ms));
        self.own.holds.lock().insert(hold.id.0, (turn, until));
        metrics::counter!("silt_log_holds_total").increment(1);
        Ok(hold)
    }

    async fn tend(&self, TendStagings { keep, mut abort }: TendStagings) -> Result<()> {
        self.own.vouched.lock().extend(keep.into_iter().map(|id| (id, Instant::now())));
        abort.retain(|id| self.node.machine.applied().ledger().stagings().contains_key(id));
        join_all(abort.into_iter().map(|id| self.maintain(Maintenance::AbortStaging(id)))).await;
        Ok(())
    }

    async fn hear(&self, report: Report) -> Result<()> {
        let member = report.member.clone();
        let seat = self.node.roll.cluster().and_then(|cluster| cluster.seat_of(&member.name));
        if seat.and_then(|seat| self.node.roll.claim(seat)).is_some_and(|claim| claim.address != member.rpc) {
            return Err(Error::retry(format!("another node is {}", member.name)));
        }
        self.own.members.lock().hear(report);
        let known = self.node.machine.applied().ledger().catalog().members.get(&member.name).cloned();
        if known.as_deref() == Some(&member) { Ok(()) } else { self.maintain(Maintenance::PutMember(member)).await }
    }

    fn note(&self, command: &Maintenance) {
        if let Maintenance::RemoveMember { name } = command {
            self.own.members.lock().forget(name);
        }
    }

    /// For the leader's own commands, which are all safe to repeat.
    async fn maintain(&self, command: Maintenance) -> Result<()> {
        self.note(&command);
        let (id, after) = (self.node.host.random.next_u64().into(), self.node.machine.applied().ledger().lsn());
        let proposal = Proposal::new(&Header { id, after, command: Command::Maintain(command) }, Bytes::new());
        match self.append(proposal).await.map_err(Error::retry)? {
            Reply::Maintain(result) => result.map(drop),
            _ => Err(Error::retry("the command was too late")),
        }
    }

    async fn append(&self, proposal: Proposal) -> Result<Reply> {
        let Voting { raft, host, settings, .. } = &*self.node;
        // openraft would refuse it too, but in words that leave open whether it was appended.
        let quorum_heard = raft.metrics().borrow().last_quorum_acked;
        if self.node.voters > 1
            && quorum_heard.is_some_and(|at| openraft::Instant::elapsed(&*at) > ms(settings.election_timeout_ms))
        {
            return Err(Error::retry("the log has no quorum"));
        }
        let written = raft.client_write(Stamped { at: host.clock.now(), proposal }).await;
        written.map_err(Error::outcome_unknown)?.data.ok_or_else(|| Error::outcome_unknown("the ledger gave no reply"))
    }
}
