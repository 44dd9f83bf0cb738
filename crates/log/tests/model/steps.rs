//! What may happen next: Raft, recovery, pledges and faults.
//!
//! Any step may be put off for ever, which covers pauses, partitions and a store that is away. No step reads a clock.

use crate::state::*;

/// A departure from the protocol, which the search must catch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mistake {
    NeedsNoPledge,
    TrustsThePledgeOnItsDisk,
    KeeperMayBeBehind,
    KeeperMayHaveALowerTerm,
    SkipsTheBucket,
    TakesAnUnansweredPutForDone,
    InheritsNoPledge,
    KeepsAnOfferFromBeforeAWithdrawal,
    KeepsAnOfferFromBeforeARestart,
    AnswersAPartnersReplacement,
    ReplacementUsesThePledge,
    OneReturnIsEnough,
    OnlyTheKeeperNeedAnswer,
}

/// The first number is the process that acts, and a second is the one that it calls.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Campaign(usize),
    GetVote(usize, usize),
    Write(usize),
    Replicate(usize, usize),
    Ask(usize, usize),
    RecoverFromAll(usize),
    RecoverByPledge { me: usize, pledge: usize },
    Pledge { me: usize, partners: Set },
    ReceiveOffer { me: usize, pledge: usize },
    Forget { me: usize, pledge: usize },
    Withdraw { me: usize, from: usize, pledge: usize },
    Revoke { me: usize, pledge: usize },
    LandPut { pledge: usize },
    Restart(usize),
    LoseDisk { me: usize, entries: usize, pledges: Set },
    Replace(usize),
}

pub type Violation = &'static str;

/// The steps that may be possible. [`take`] decides.
pub fn candidates(state: &State) -> Vec<Step> {
    let present = Set::from_iter((0..MAX_PROCESSES).filter(|&me| state.processes[me].phase > Phase::Absent));
    let made = Set::from_iter((0..MAX_PLEDGES).filter(|&pledge| state.pledges[pledge].partners.len() > 0));
    let mut steps = Vec::with_capacity(128);
    steps.extend(state.being_put.iter().map(|pledge| Step::LandPut { pledge }));
    for me in present.iter() {
        let process = &state.processes[me];
        let to_each = |step: fn(usize, usize) -> Step| present.without(me).iter().map(move |other| step(me, other));
        match process.role {
            Role::Leader(_) => steps.extend(to_each(Step::Replicate).chain([Step::Write(me)])),
            Role::Candidate(_) => steps.extend(to_each(Step::GetVote).chain([Step::Campaign(me)])),
            Role::Follower => steps.push(Step::Campaign(me)),
        }
        // Five voters have too many states unless only the partners of a pledge ask each other.
        let may_ask = |&other: &usize| {
            state.voters == 3 || state.pledges.iter().any(|it| it.partners.has(me) && it.partners.has(other))
        };
        steps.extend(present.without(me).iter().filter(may_ask).map(|other| Step::Ask(me, other)));
        if process.phase == Phase::Asking {
            steps.push(Step::RecoverFromAll(me));
            steps.extend(made.iter().map(|pledge| Step::RecoverByPledge { me, pledge }));
        }
        steps.extend(process.arriving.iter().map(|pledge| Step::ReceiveOffer { me, pledge }));
        steps.extend(process.kept.iter().map(|pledge| Step::Forget { me, pledge }));
        for pledge in process.disk.pledges.iter() {
            steps.push(Step::Revoke { me, pledge });
            let partners = state.pledges[pledge].partners.without(me);
            steps.extend(partners.iter().map(|from| Step::Withdraw { me, from, pledge }));
        }
        if state.left.pledges > 0 {
            let view = state.view(me).0;
            let majorities = (0..view)
                .filter(|some| some & !view == 0)
                .map(Set)
                .filter(|it| it.len() == usize::from(state.voters) / 2 + 1);
            // The first leader's followers are alike, so they are numbered to suit the first pledge.
            let is_in_order = |it: &Set| made.len() > 0 || (me <= 1 && (it.with(0).0 + 1).is_power_of_two());
            steps.extend(
                majorities.filter(|it| it.has(me)).filter(is_in_order).map(|partners| Step::Pledge { me, partners }),
            );
        }
        if state.left.replacements > 0 {
            steps.push(Step::Replace(me));
        }
        if state.left.restarts == 0 {
            continue;
        }
        steps.push(Step::Restart(me));
        let old_pledges = state.made_by(me, made).iter().map(|pledge| Set(0).with(pledge));
        for pledges in old_pledges.chain([Set(0)]) {
            steps.extend((0..=process.disk.log.len()).map(|entries| Step::LoseDisk { me, entries, pledges }));
        }
    }
    steps
}

/// `None` if the step is not possible.
pub fn take(state: &State, step: Step, mistake: Option<Mistake>) -> Option<Result<State, Violation>> {
    let mut next = Next { state: *state, mistake, violation: None };
    match step {
        Step::Campaign(me) => next.campaign(me),
        Step::GetVote(me, voter) => next.get_vote(me, voter),
        Step::Write(me) => next.write(me),
        Step::Replicate(me, follower) => next.replicate(me, follower),
        Step::Ask(me, other) => next.ask(me, other),
        Step::RecoverFromAll(me) => next.recover_from_all(me),
        Step::RecoverByPledge { me, pledge } => next.recover_by_pledge(me, pledge),
        Step::Pledge { me, partners } => next.pledge(me, partners),
        Step::ReceiveOffer { me, pledge } => next.receive_offer(me, pledge),
        Step::Forget { me, pledge } => next.forget(me, pledge),
        Step::Withdraw { me, from, pledge } => next.withdraw(me, from, pledge),
        Step::Revoke { me, pledge } => next.revoke(me, pledge),
        Step::LandPut { pledge } => next.land_put(pledge),
        Step::Restart(me) => next.restart(me, state.processes[me].disk),
        Step::LoseDisk { me, entries, pledges } => next.lose_disk(me, entries, pledges),
        Step::Replace(old) => next.replace(old),
    }?;
    next.come_up();
    next.state.simplify();
    Some(next.violation.map_or(Ok(next.state), Err))
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

struct Next {
    state: State,
    mistake: Option<Mistake>,
    violation: Option<Violation>,
}

impl std::ops::Index<usize> for Next {
    type Output = Process;

    fn index(&self, me: usize) -> &Process {
        &self.state.processes[me]
    }
}

impl std::ops::IndexMut<usize> for Next {
    fn index_mut(&mut self, me: usize) -> &mut Process {
        &mut self.state.processes[me]
    }
}

impl Next {
    fn errs(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// Whether Raft's messages pass between the two.
    fn are_in_touch(&self, one: usize, other: usize) -> bool {
        [(one, other), (other, one)].into_iter().all(|(me, other)| {
            self[me].phase >= Phase::BelowFloor
                && self.state.view(me).has(other)
                && self[me].disk.pledges.iter().all(|pledge| self.state.pledges[pledge].partners.has(other))
        })
    }

    fn campaign(&mut self, me: usize) -> Option<()> {
        require(self[me].phase == Phase::Up && !matches!(self[me].role, Role::Leader(_)))?;
        spend(&mut self.state.left.elections)?;
        self[me].disk.term += 1;
        self[me].role = Role::Candidate(Set(0).with(me));
        Some(())
    }

    /// A process has always voted in its own term. After a restart that vote is for itself.
    fn get_vote(&mut self, me: usize, voter: usize) -> Option<()> {
        let Role::Candidate(votes) = self[me].role else { return None };
        let Disk { term, log, .. } = self[me].disk;
        require(self.are_in_touch(me, voter) && term > self[voter].disk.term)?;
        require(log.last() >= self[voter].disk.log.last().max(self[voter].floor()))?;
        self[voter].disk.term = term;
        self[voter].role = Role::Follower;
        self[me].role = Role::Candidate(votes.with(voter));
        if self.state.is_majority(votes.with(voter)) {
            self[me].role = Role::Leader(<_>::default());
            if self.state.terms_with_leaders >> term & 1 == 1 {
                self.violation = Some("a term has two leaders");
            }
            self.state.terms_with_leaders |= 1 << term;
            self.check_leaders();
        }
        Some(())
    }

    fn write(&mut self, me: usize) -> Option<()> {
        require(matches!(self[me].role, Role::Leader(_)))?;
        spend(&mut self.state.left.writes)?;
        let disk = &mut self[me].disk;
        disk.log.0[disk.log.len()] = disk.term;
        Some(())
    }

    /// Sends the first entry that the follower lacks, if there is one.
    fn replicate(&mut self, me: usize, follower: usize) -> Option<()> {
        let Role::Leader(mut matched) = self[me].role else { return None };
        let Disk { term, log, .. } = self[me].disk;
        require(self.are_in_touch(me, follower) && term >= self[follower].disk.term)?;
        let lacking = (1..=log.len()).find(|&len| !self[follower].disk.log.starts_with(log.prefix(len)));
        if let Some(len) = lacking {
            self[follower].disk.log = log.prefix(len);
        }
        self[follower].disk.term = term;
        self[follower].role = Role::Follower;
        matched[follower] = matched[follower].max(lacking.unwrap_or(log.len()) as u8);
        self[me].role = Role::Leader(matched);
        for len in (1..=log.len()).filter(|len| log.0[len - 1] == term) {
            let have_it = Set::from_iter((0..MAX_PROCESSES).filter(|&other| usize::from(matched[other]) >= len));
            if self.state.is_majority(have_it.with(me)) {
                self.acknowledge(log.prefix(len), term);
            }
        }
        Some(())
    }

    fn acknowledge(&mut self, log: Log, term: u8) {
        let earlier = self.state.acknowledged;
        if log.starts_with(earlier) {
            self.state.committed_in[earlier.len()..log.len()].fill(term);
            self.state.acknowledged = log;
            self.check_leaders();
        } else if !earlier.starts_with(log) {
            self.violation = Some("two writes were acknowledged at one index");
        }
    }

    fn check_leaders(&mut self) {
        let State { processes, acknowledged, committed_in, .. } = &self.state;
        for leader in processes.iter().filter(|process| matches!(process.role, Role::Leader(_))) {
            let due = committed_in.iter().take_while(|&&term| term < leader.disk.term).count();
            if !leader.disk.log.starts_with(acknowledged.prefix(due)) {
                self.violation = Some("a leader lacks an acknowledged write");
            }
        }
    }

    /// The question of recovery, which a process that is up asks too.
    fn ask(&mut self, me: usize, other: usize) -> Option<()> {
        let knows = self[me].disk.knows_of_replacement || self[other].disk.knows_of_replacement;
        self[me].disk.knows_of_replacement = knows;
        self[other].disk.knows_of_replacement = knows;
        let view = self.state.view(me);
        let is_held_back = self[other].disk.pledges.iter().any(|pledge| !self.state.is_current(other, pledge));
        if !view.has(me) || !view.has(other) || (is_held_back && !self.errs(Mistake::AnswersAPartnersReplacement)) {
            return Some(());
        }
        if self[me].phase == Phase::Asking && !self.errs(Mistake::KeepsAnOfferFromBeforeARestart) {
            self.void_offers(other, me);
        }
        if self[me].phase < Phase::Up {
            let is_heir = me == self.state.voters.into() && self.errs(Mistake::ReplacementUsesThePledge);
            let maker = if is_heir { self.state.replaced?.into() } else { me };
            let kept = self.state.made_by(maker, self[other].kept);
            self[me].answers[other] = Some(Answer { standing: self[other].standing(), kept, view });
        }
        for pledge in self[other].offered.iter() {
            if self.state.pledges[pledge].partners.has(me) && !self[me].kept.has(pledge) {
                self[me].arriving = self[me].arriving.with(pledge);
            }
        }
        Some(())
    }

    fn void_offers(&mut self, me: usize, maker: usize) {
        self[me].arriving.0 &= !self.state.made_by(maker, self[me].arriving).0;
    }

    /// Drops the answers that were given under other claims, and requires one from each of these.
    fn require_answers(&mut self, me: usize, from: Set) -> Option<()> {
        require(self[me].phase == Phase::Asking)?;
        let view = self.state.view(me);
        self[me].answers = self[me].answers.map(|answer| answer.filter(|answer| answer.view == view));
        require(from.without(me).iter().all(|other| self[me].answers[other].is_some()))
    }

    fn recover_from_all(&mut self, me: usize) -> Option<()> {
        self.require_answers(me, self.state.view(me))?;
        if !self.errs(Mistake::InheritsNoPledge) {
            self[me].disk.pledges.0 |= self[me].answers.iter().flatten().fold(0, |all, answer| all | answer.kept.0);
        }
        self.recover(me);
        Some(())
    }

    fn recover_by_pledge(&mut self, me: usize, pledge: usize) -> Option<()> {
        let Pledge { maker, partners, standing } = self.state.pledges[pledge];
        let needed = if self.errs(Mistake::OnlyTheKeeperNeedAnswer) { Set(0) } else { partners.without(maker.into()) };
        self.require_answers(me, needed)?;
        let vouches = |answer: &Answer| {
            let is_kept = answer.kept.has(pledge)
                || (self.errs(Mistake::NeedsNoPledge) && partners.has(me))
                || (self.errs(Mistake::TrustsThePledgeOnItsDisk) && self[me].disk.pledges.has(pledge));
            is_kept
                && (answer.standing.last >= standing.last || self.errs(Mistake::KeeperMayBeBehind))
                && (answer.standing.term >= standing.term || self.errs(Mistake::KeeperMayHaveALowerTerm))
        };
        require(self[me].answers.iter().flatten().any(vouches))?;
        require(!self.state.revoked.has(pledge) || self.errs(Mistake::SkipsTheBucket))?;
        self[me].disk.pledges = Set(0).with(pledge);
        self[me].offered = Set(0).with(pledge);
        self.recover(me);
        Some(())
    }

    fn recover(&mut self, me: usize) {
        let process = &mut self[me];
        for answer in process.answers.iter().flatten() {
            process.disk.term = process.disk.term.max(answer.standing.term);
        }
        process.phase = Phase::BelowFloor;
    }

    fn come_up(&mut self) {
        for me in 0..MAX_PROCESSES {
            if self[me].phase == Phase::BelowFloor && self[me].disk.log.last() >= self[me].floor() {
                self[me].phase = Phase::Up;
                self[me].answers = <_>::default();
                self.state.lost_disk.take_if(|lost| usize::from(*lost) == me);
            }
        }
    }

    fn pledge(&mut self, me: usize, partners: Set) -> Option<()> {
        require(self[me].phase == Phase::Up && self[me].disk.pledges == Set(0))?;
        spend(&mut self.state.left.pledges)?;
        let pledge = usize::from(self.state.left.pledges);
        self.state.pledges[pledge] = Pledge { maker: me as u8, partners, standing: self[me].standing() };
        self[me].disk.pledges = Set(0).with(pledge);
        self[me].offered = Set(0).with(pledge);
        Some(())
    }

    fn receive_offer(&mut self, me: usize, pledge: usize) -> Option<()> {
        self[me].arriving = self[me].arriving.without(pledge);
        self[me].kept = self[me].kept.with(pledge);
        Some(())
    }

    fn forget(&mut self, me: usize, pledge: usize) -> Option<()> {
        self[me].kept = self[me].kept.without(pledge);
        Some(())
    }

    fn withdraw(&mut self, me: usize, from: usize, pledge: usize) -> Option<()> {
        self[me].offered = Set(0);
        self.forget(from, pledge)?;
        if !self.errs(Mistake::KeepsAnOfferFromBeforeAWithdrawal) {
            self.void_offers(from, me);
        }
        let returned = self[me].returned[pledge].with(from);
        self[me].returned[pledge] = returned;
        if returned.with(me) == self.state.pledges[pledge].partners || self.errs(Mistake::OneReturnIsEnough) {
            self.free(me, pledge);
        }
        Some(())
    }

    /// Sends the put, or hears that it has landed. The second need never happen, so the store's reply may be lost.
    fn revoke(&mut self, me: usize, pledge: usize) -> Option<()> {
        self[me].offered = Set(0);
        if self.state.revoked.has(pledge) || self.errs(Mistake::TakesAnUnansweredPutForDone) {
            self.free(me, pledge);
        } else {
            self.state.being_put = self.state.being_put.with(pledge);
        }
        Some(())
    }

    fn land_put(&mut self, pledge: usize) -> Option<()> {
        self.state.being_put = self.state.being_put.without(pledge);
        self.state.revoked = self.state.revoked.with(pledge);
        Some(())
    }

    fn free(&mut self, me: usize, pledge: usize) {
        self[me].disk.pledges = self[me].disk.pledges.without(pledge);
        self[me].returned[pledge] = Set(0);
    }

    fn restart(&mut self, me: usize, disk: Disk) -> Option<()> {
        spend(&mut self.state.left.restarts)?;
        if !self.state.pledges.iter().any(|it| it.partners.has(me) && usize::from(it.maker) == me) {
            spend(&mut self.state.left.other_restarts)?;
        }
        self[me] = Process { disk, phase: Phase::Asking, ..Process::default() };
        Some(())
    }

    /// It keeps some of its entries, and the lowest term that they allow.
    fn lose_disk(&mut self, me: usize, entries: usize, pledges: Set) -> Option<()> {
        require(self.state.lost_disk.is_none_or(|lost| usize::from(lost) == me))?;
        self.state.lost_disk = Some(me as u8);
        let log = self[me].disk.log.prefix(entries);
        let knows_of_replacement = me == self.state.voters.into();
        self.restart(me, Disk { term: log.last().0, log, pledges, knows_of_replacement })
    }

    /// The old process goes on running.
    fn replace(&mut self, old: usize) -> Option<()> {
        require(self.state.lost_disk.is_none())?;
        spend(&mut self.state.left.replacements)?;
        let new = self.state.voters;
        self.state.replaced = Some(old as u8);
        self.state.lost_disk = Some(new);
        let disk = Disk { knows_of_replacement: true, ..Disk::default() };
        self[new.into()] = Process { disk, phase: Phase::Asking, ..Process::default() };
        Some(())
    }
}
