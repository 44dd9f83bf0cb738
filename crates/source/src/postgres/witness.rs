//! What shows that a server still has the history that a source followed.
//!
//! A position does not: a server that is restored from a copy of its disk writes other things at the same positions. So each
//! position is committed with a witness, which only a server that got so far in the same way can have.
//!
//! ```text
//! PostgreSQL's log   ──── stamp ──── transaction ──── transaction ───────────┬────▶
//!                                                     └ the witness      position
//! ```
//!
//! The witness is the last transaction that was sent. A new stream starts just before it, and must bring it again, and no other up
//! to the position. So the slot may not pass it. Where Silt has more than the stream has told, as after a copy or DDL, or where the
//! slot must move on, a [stamp](super::slot::RunSlots::stamp) that was written afterwards takes its place.

use super::pgoutput::StreamEvent;

/// Among the offsets of the source's task.
const NAMES: [&str; 3] = ["since", "witness", "stamp"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct HistoryWitness {
    /// From here to the source's position, the stream has one transaction or none.
    pub since: u64,
    /// The digest of that one, whose commit begins at `since`.
    pub transaction: Option<u64>,
    /// The server has this stamp or a later one. It is zero in a source from before data version 17.
    pub stamp: u64,
}

impl HistoryWitness {
    /// The stamp must have been written after `position`.
    pub fn stamped(position: u64, stamp: u64) -> Self {
        Self { since: position, transaction: None, stamp }
    }

    pub fn read(offsets: &[(String, u64)], position: u64) -> Self {
        let [since, transaction, stamp] = NAMES.map(|name| offsets.iter().find(|it| it.0 == name).map(|it| it.1));
        Self { since: since.unwrap_or(position), transaction, stamp: stamp.unwrap_or(0) }
    }

    pub fn offsets(&self) -> Vec<(String, u64)> {
        NAMES.into_iter().map(str::to_owned).zip([self.since, self.transaction.unwrap_or(0), self.stamp]).collect()
    }

    /// How far the slot may move once this is committed with `position`.
    pub fn releasable(&self, position: u64) -> u64 {
        if self.transaction.is_some() { self.since } else { position }
    }
}

/// Checks a stream that has started at a witness, until that reaches the source's position.
pub(crate) struct Proof {
    /// Where the commit begins that has yet to come again, and its digest.
    awaited: Option<(u64, u64)>,
    position: u64,
    is_in_witness: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum ProofStep {
    /// Silt has what this event tells.
    Repeated,
    /// The history is the same, and this is the first event after it.
    Proved,
    Refuted,
}

impl Proof {
    /// The slot is at `confirmed`. After a restore of Silt that may be past the witness, which is then an older one.
    pub fn new(witness: HistoryWitness, confirmed: u64, position: u64) -> Option<Self> {
        let awaited = witness.transaction.filter(|_| confirmed <= witness.since).map(|digest| (witness.since, digest));
        (witness.since.max(confirmed) < position).then_some(Self { awaited, position, is_in_witness: false })
    }

    pub fn take(&mut self, event: &StreamEvent) -> ProofStep {
        match *event {
            StreamEvent::Commit { .. } => self.is_in_witness = false,
            _ if self.is_in_witness => {}
            StreamEvent::Begin { position, digest, .. } => match self.awaited.take() {
                Some(awaited) if awaited == (position, digest) => self.is_in_witness = true,
                None if position >= self.position => return ProofStep::Proved,
                _ => return ProofStep::Refuted,
            },
            StreamEvent::Keepalive { position, .. } if position >= self.position => {
                return if self.awaited.is_none() { ProofStep::Proved } else { ProofStep::Refuted };
            }
            _ => {}
        }
        ProofStep::Repeated
    }
}

#[cfg(test)]
mod tests {
    use silt_core::UnixMillis;

    use super::*;

    /// The source is at 100. The stream has transactions with these positions and digests, and ends at 200.
    fn outcome(witness: HistoryWitness, confirmed: u64, sent: &[(u64, u64)]) -> ProofStep {
        let transactions = sent.iter().flat_map(|&(position, digest)| {
            let commit = StreamEvent::Commit { position: position + 1, at: UnixMillis(0) };
            [StreamEvent::Begin { position, transaction: 1, digest }, commit]
        });
        let events = transactions.chain([StreamEvent::Keepalive { position: 200, wants_reply: false }]);
        let mut proof = Proof::new(witness, confirmed, 100).unwrap();
        events.map(|event| proof.take(&event)).find(|step| *step != ProofStep::Repeated).unwrap()
    }

    #[test]
    fn only_the_same_transactions_up_to_the_position_are_a_proof() {
        let witness = HistoryWitness { since: 50, transaction: Some(7), stamp: 1 };
        assert_eq!(outcome(witness, 50, &[(50, 7)]), ProofStep::Proved);
        assert_eq!(outcome(witness, 10, &[(50, 7), (100, 8)]), ProofStep::Proved);
        assert_eq!(outcome(witness, 60, &[]), ProofStep::Proved);
        assert_eq!(outcome(HistoryWitness::stamped(50, 1), 10, &[(100, 8)]), ProofStep::Proved);
        for other in [&[][..], &[(50, 8)], &[(51, 7)], &[(150, 7)], &[(50, 7), (99, 8)]] {
            assert_eq!(outcome(witness, 10, other), ProofStep::Refuted);
        }
        assert_eq!(outcome(HistoryWitness::stamped(50, 1), 10, &[(50, 7)]), ProofStep::Refuted);
    }
}
