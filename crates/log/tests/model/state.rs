//! The state of the model: a few processes, the bucket, and what has been acknowledged.

/// Five voters, and one replacement.
pub const MAX_PROCESSES: usize = 6;
pub const MAX_PLEDGES: usize = 3;

/// Processes or pledges, by their numbers.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Set(pub u8);

impl Set {
    pub fn has(self, number: usize) -> bool {
        self.0 >> number & 1 == 1
    }

    pub fn with(self, number: usize) -> Self {
        Self(self.0 | 1 << number)
    }

    pub fn without(self, number: usize) -> Self {
        Self(self.0 & !(1 << number))
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..MAX_PROCESSES).filter(move |&number| self.has(number))
    }
}

impl FromIterator<usize> for Set {
    fn from_iter<I: IntoIterator<Item = usize>>(numbers: I) -> Self {
        numbers.into_iter().fold(Self(0), Self::with)
    }
}

impl std::fmt::Debug for Set {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// The terms of its entries, and then zeros. A term has one leader, so a term and an index name an entry.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Log(pub [u8; 4]);

impl Log {
    pub fn len(self) -> usize {
        self.0.iter().take_while(|&&term| term > 0).count()
    }

    pub fn prefix(mut self, len: usize) -> Self {
        self.0[len..].fill(0);
        self
    }

    pub fn starts_with(self, other: Self) -> bool {
        self.prefix(other.len()) == other
    }

    /// The term and the index of its last entry.
    pub fn last(self) -> (u8, u8) {
        (self.0.into_iter().fold(0, u8::max), self.len() as u8)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Standing {
    pub term: u8,
    pub last: (u8, u8),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Pledge {
    pub maker: u8,
    /// Processes, and not voters, just as a real pledge names claims. Its maker is among them.
    pub partners: Set,
    pub standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Answer {
    pub standing: Standing,
    /// The asker's pledges that the other keeps.
    pub kept: Set,
    /// Whom the other took for the voters.
    pub view: Set,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Hash)]
pub enum Phase {
    #[default]
    Absent,
    Asking,
    BelowFloor,
    Up,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub term: u8,
    pub log: Log,
    pub pledges: Set,
    pub knows_of_replacement: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    /// With its votes.
    Candidate(Set),
    /// With the number of entries that each process has acknowledged.
    Leader([u8; MAX_PROCESSES]),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub disk: Disk,
    pub phase: Phase,
    pub role: Role,
    pub answers: [Option<Answer>; MAX_PROCESSES],
    /// The pledge that its own answers offer.
    pub offered: Set,
    /// For each pledge that it is withdrawing, the partners that have said that they keep it no longer.
    pub returned: [Set; MAX_PLEDGES],
    /// Others' pledges.
    pub kept: Set,
    /// Others' pledges, in answers that are still on their way here.
    pub arriving: Set,
}

impl Process {
    pub fn standing(&self) -> Standing {
        Standing { term: self.disk.term, last: self.disk.log.last() }
    }

    pub fn floor(&self) -> (u8, u8) {
        self.answers.iter().flatten().map(|answer| answer.standing.last).max().unwrap_or_default()
    }
}

/// How many more of each may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub elections: u8,
    pub writes: u8,
    pub restarts: u8,
    /// How many of those may be of a process that has never made a pledge.
    pub other_restarts: u8,
    pub pledges: u8,
    pub replacements: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub voters: u8,
    /// One for each voter, and then the replacement.
    pub processes: [Process; MAX_PROCESSES],
    pub replaced: Option<u8>,
    pub pledges: [Pledge; MAX_PLEDGES],
    /// The revocations that are in the bucket.
    pub revoked: Set,
    /// The revocations that have been sent, and may land at any time, even after their sender has died.
    pub being_put: Set,
    /// The process that has lost its disk, and is not yet up. No other disk is lost meanwhile.
    pub lost_disk: Option<u8>,
    pub left: Budget,
    pub terms_with_leaders: u8,
    pub acknowledged: Log,
    /// The term in which each of those entries was committed.
    pub committed_in: [u8; 4],
}

impl State {
    /// All are up, and process 0 leads.
    pub fn first(voters: usize, left: Budget) -> Self {
        let mut state = Self { voters: voters as u8, left, terms_with_leaders: 1 << 1, ..Self::default() };
        let disk = Disk { term: 1, ..Disk::default() };
        state.processes[..voters].fill(Process { disk, phase: Phase::Up, ..Process::default() });
        state.processes[0].role = Role::Leader(<_>::default());
        state
    }

    /// Forgets what can no longer matter, so that more states are equal. It makes no later step of Raft impossible.
    pub fn simplify(&mut self) {
        for process in self.processes.iter_mut().filter(|process| process.phase == Phase::BelowFloor) {
            for answer in process.answers.iter_mut().flatten() {
                *answer = Answer { standing: Standing { term: 0, ..answer.standing }, kept: Set(0), view: Set(0) };
            }
        }
        for process in self.processes.iter_mut().filter(|process| process.disk.knows_of_replacement) {
            let is_present = |answer: &Answer| process.phase != Phase::Asking || answer.view.has(self.voters.into());
            process.answers = process.answers.map(|answer| answer.filter(is_present));
        }
        self.left.other_restarts = self.left.other_restarts.min(self.left.restarts);
        // After the last recovery, every pledge may as well have been revoked.
        if self.left.restarts + self.left.replacements == 0 && self.processes.iter().all(|it| it.phase != Phase::Asking)
        {
            (self.pledges, self.revoked, self.being_put, self.left.pledges, self.lost_disk) = Default::default();
            for it in &mut self.processes {
                (it.disk.pledges, it.offered, it.returned, it.kept, it.arriving) = Default::default();
            }
        }
    }

    pub fn is_majority(&self, processes: Set) -> bool {
        2 * processes.len() > self.voters.into()
    }

    /// The processes that this one takes for the voters.
    pub fn view(&self, me: usize) -> Set {
        let founders = Set((1 << self.voters) - 1);
        match self.replaced.filter(|_| self.processes[me].disk.knows_of_replacement) {
            Some(replaced) => founders.without(replaced.into()).with(self.voters.into()),
            None => founders,
        }
    }

    /// Whether this process knows of no replacement among the pledge's partners.
    pub fn is_current(&self, me: usize, pledge: usize) -> bool {
        self.pledges[pledge].partners.0 & !self.view(me).0 == 0
    }

    pub fn made_by(&self, maker: usize, pledges: Set) -> Set {
        pledges.iter().filter(|&pledge| usize::from(self.pledges[pledge].maker) == maker).collect()
    }
}
