//! Every rule of the fence, as one pure function from what has been seen to a verdict.
//!
//! **A probe is decided by a vote.** No read can tell a store from a fresh copy of it, so a node that has yet to write puts a probe,
//! and the witnesses look for it. A *writer* is a node that has been through that already.
//!
//! | who answers | then |
//! |---|---|
//! | a writer finds the probe | The store is shared. |
//! | writers only miss it | It is not, but either side may have the copy, since an endpoint can move under a writer. The node waits. |
//! | only nodes that have not written | The cluster has just started. If they disagree, it takes most of all those nodes to decide, absent ones included. |
//!
//! A node stops only if most of all those nodes miss its probe, and nothing shows that a leader has had its store.
//!
//! Those that are outvoted or absent may have the original, of which this store is a copy that came too early for some objects.
//! So the store must also hold every object that the log refers to, unless most nodes have it, a delta node is among them, and
//! none disagrees. It is then taken for a damaged store, in which one lost object must not stop the folds of every table.
//! That is not so if its last mark was put at another address, or if it has no marks and [no consent](crate::wholeness::CONSENT) to that.
//! Then it must be whole, however many have it.
//!
//! **New objects are decided by a veto,** because rows are given up for them. One witness that misses an object stops the step,
//! however many find it. A witness that cannot look has no say, since one broken link must not stop all folds. But once it has
//! objected, that stands until it agrees or is gone, or else a lost reply or a restart would end the wait. So a copy becomes the
//! cluster's store only if every node that answers has it.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{LineMark, Role};
use silt_core::object::Publisher;
use silt_core::{Epoch, JobId, Lsn, NodeName, ObjectName};

use crate::error::{Doubt, FenceResult, Mismatch};
use crate::listing::LinePlace;

/// Fewer renewals than this could be late puts of this log's own earlier leaders.
pub(crate) const RENEWALS_OF_A_RIVAL: u64 = 3;

/// The number of the mark with which a restore [ends a line](crate::takeover). It is the last that a name can have.
pub(crate) const SEAL: u64 = 10u64.pow(16) - 1;

/// What a witness has seen in its own store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    /// Whether all of the objects are there.
    pub is_found: bool,
    /// Whether the node's own [probe](crate::probe) has been found.
    pub is_writer: bool,
    /// Whether a leader has had its store: the [line](crate::line) there was put at this address, or has moved since the node
    /// started. A node that was started on a plain copy can show neither, and so holds up nobody.
    pub has_had_a_leader: bool,
    /// The number of that line's head.
    pub last_mark: u64,
}

/// Another log node or delta node.
#[derive(Clone, Debug)]
pub(crate) struct Witness {
    pub name: NodeName,
    pub role: Role,
    pub is_down: bool,
    /// Whether an objection of its stood when it was asked.
    pub had_objected: bool,
    /// There is none if it is down, could not look, or has yet to answer.
    pub sighting: Option<Sighting>,
}

impl Witness {
    pub fn has_found(&self) -> bool {
        self.sighting.is_some_and(|sighting| sighting.is_found)
    }

    /// Whether it has missed the objects, in a store that may be the cluster's.
    pub fn objects(&self) -> bool {
        self.sighting.is_some_and(|it| !it.is_found && (it.is_writer || it.has_had_a_leader || self.had_objected))
    }
}

/// What a node has seen, or has been told that others see.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Sightings<'a> {
    /// Whose store is it? `founded` is the epoch in its object `cluster`, and `records` counts those of our line.
    Identity { founded: Option<Epoch>, ours: Epoch, records: usize },
    /// Has a restore taken it over? `has_successor` need only be known if there is no line.
    Succession { head: Option<u64>, has_successor: bool },
    /// Is it an old copy? The log's numbers must be from before the `head` was read.
    Age { head: Option<u64>, last_mark: u64, unwitnessed_marks: u64 },
    /// Has another log used it? `ours` must be from after the head was read. A head that is damaged has no `mark`.
    Head { number: u64, mark: Option<LineMark>, ours: LineMark },
    /// The same, for a store from before there was a line. The log's numbers must be from after the listing.
    Unmarked { listed: &'a [ObjectName], next_job: JobId, lsn: Lsn },
    /// Is another log using it now? The head has gone from `first` to `latest` while this log wrote nothing.
    Renewals { first: LinePlace, latest: LinePlace },
    /// Is it the store that the others have? `role` is this node's. It `has_moved` if its head was put at another address,
    /// or is absent.
    Probe { role: Role, witnesses: &'a [Witness], has_had_a_leader: bool, has_moved: bool },
    /// Are new objects in the cluster's store? A witness of this `role` must find them. `standing` has the nodes whose
    /// objections bind this one now.
    NewObjects { me: &'a NodeName, role: Role, witnesses: &'a [Witness], standing: &'a BTreeSet<NodeName> },
    /// Is an object lost, which this node's store lacks?
    Absence { me: &'a NodeName, name: &'a ObjectName, witnesses: &'a [Witness] },
}

/// How far a store has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Grounds {
    /// There is nothing more to hear.
    Settled,
    /// It has passed on the word of those that have answered.
    SoFar,
    /// It passes only if it has every object that the log refers to.
    IfWhole,
    /// It passes only if it has an object that no late put can have brought: `cluster`, or the last manifest.
    IfNotNew,
}

pub(crate) fn judge(sightings: Sightings) -> FenceResult<Grounds> {
    let unless =
        |is_wrong: bool, mismatch: Mismatch| if is_wrong { Err(mismatch.into()) } else { Ok(Grounds::Settled) };
    match sightings {
        Sightings::Identity { founded: Some(theirs), ours, .. } => unless(theirs != ours, Mismatch::OtherCluster),
        // Marks stand in for an object `cluster` that is lost or damaged.
        Sightings::Identity { founded: None, records, .. } if is_established(records) => Ok(Grounds::IfNotNew),
        Sightings::Identity { founded: None, .. } => Err(Mismatch::NoCluster.into()),

        Sightings::Succession { head, has_successor } => {
            unless(head == Some(SEAL) || has_successor, Mismatch::Superseded)
        }

        // With no line, it is new, or its operator has consented to it.
        Sightings::Age { head: None, .. } => Ok(Grounds::Settled),
        // The last mark may have yet to be put, and those without a witness may have been put in a copy.
        Sightings::Age { head: Some(head), last_mark, unwitnessed_marks } => {
            unless(head + 1 + unwitnessed_marks < last_mark, Mismatch::OldCopy { head, last_mark })
        }
        Sightings::Head { number, mark, ours } => {
            let is_ours = number < ours.number || (number == ours.number && mark.is_none_or(|mark| mark == ours));
            unless(!is_ours, Mismatch::ForeignMark { number, lsn: mark.map(|mark| mark.lsn), ours })
        }
        Sightings::Unmarked { listed, next_job, lsn } => {
            let is_ahead = |name: &&ObjectName| match name.publisher() {
                Some(Publisher::Job(job)) => job >= next_job,
                Some(Publisher::Checkpoint { lsn: checkpoint_lsn }) => checkpoint_lsn > lsn,
                None => false,
            };
            listed
                .iter()
                .find(is_ahead)
                .map_or(Ok(Grounds::Settled), |it| Err(Mismatch::LaterObject(it.clone()).into()))
        }
        Sightings::Renewals { first, latest } => {
            unless(latest.0 == first.0 && latest.1 >= first.1 + RENEWALS_OF_A_RIVAL, Mismatch::LiveRival)
        }
        Sightings::Probe { role, witnesses, has_had_a_leader, has_moved } => {
            vote(role, witnesses, has_had_a_leader, has_moved)
        }
        Sightings::NewObjects { me, role, witnesses, standing } => veto(me, role, witnesses, standing),
        Sightings::Absence { me, name, witnesses } => match witnesses.iter().find(|witness| witness.has_found()) {
            Some(it) => Err(Doubt::FoundElsewhere { me: me.clone(), name: name.clone(), by: it.name.clone() }.into()),
            None if witnesses.iter().any(|witness| witness.sighting.is_some()) => Ok(Grounds::SoFar),
            None => Err(Doubt::UnconfirmedLoss(name.clone()).into()),
        },
    }
}

/// One record alone proves nothing: its put may have been under way when the store restarted without its disk.
fn is_established(records: usize) -> bool {
    records > 1
}

fn vote(role: Role, witnesses: &[Witness], has_had_a_leader: bool, has_moved: bool) -> FenceResult<Grounds> {
    let is_writer = |witness: &&Witness| witness.sighting.is_some_and(|sighting| sighting.is_writer);
    let answered = witnesses.iter().filter(|witness| witness.sighting.is_some());
    let (sharers, strangers): (Vec<_>, Vec<_>) = answered.partition(|witness| witness.has_found());
    if sharers.iter().any(is_writer) {
        return Ok(Grounds::Settled);
    }
    // This node has a vote too, but cannot decide alone.
    let are_most = |count: usize| 2 * count > 1 + witnesses.len();
    let (most_share, most_miss) = (are_most(1 + sharers.len()), are_most(strangers.len()));
    let is_missed_by_a_writer = strangers.iter().any(is_writer);
    if !is_missed_by_a_writer && !sharers.is_empty() && (strangers.is_empty() || most_share) {
        // Nothing can be folded without a delta node, so waiting for one costs nothing.
        let has_delta = role == Role::Delta || sharers.iter().any(|witness| witness.role == Role::Delta);
        let is_enough = strangers.is_empty() && most_share && has_delta && !has_moved;
        return Ok(if is_enough { Grounds::SoFar } else { Grounds::IfWhole });
    }
    let by = BTreeSet::from_iter(strangers.iter().map(|witness| witness.name.clone()));
    if by.is_empty() {
        Err(Doubt::TooFewLooked.into())
    } else if most_miss && !has_had_a_leader {
        Err(Mismatch::FreshCopy(by).into())
    } else {
        Err(Doubt::ProbeMissed { by, is_clear: most_miss || is_missed_by_a_writer }.into())
    }
}

fn veto(me: &NodeName, role: Role, witnesses: &[Witness], standing: &BTreeSet<NodeName>) -> FenceResult<Grounds> {
    // Another step may be asking too, so what each witness says to this one outweighs what it says to that.
    let mut by = standing.clone();
    for witness in witnesses {
        if witness.has_found() {
            by.remove(&witness.name);
        } else if witness.objects() {
            by.insert(witness.name.clone());
        }
    }
    if !by.is_empty() {
        Err(Doubt::Opposed { me: me.clone(), by }.into())
    } else if !witnesses.iter().any(|witness| witness.role == role && witness.has_found()) {
        Err(Doubt::Unwitnessed { me: me.clone(), role }.into())
    } else if witnesses.iter().all(|witness| witness.is_down || witness.sighting.is_some()) {
        Ok(Grounds::Settled)
    } else {
        Ok(Grounds::SoFar)
    }
}
