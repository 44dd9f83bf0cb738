//! Whether the snapshots that tiles claim could be true.
//!
//! Snapshots of one history form a chain, in which the later has every write of the earlier. So sorting by the
//! number of writes must give that chain, and only neighbours need comparing.

use super::{Fault, Violation, describe};
use crate::history::{Answer, History};
use crate::workload::{Micros, Sequence, Workload};

/// Returns the answers that can be replayed, oldest snapshot first.
pub fn check<'a>(workload: &Workload, history: &'a History, violations: &mut Vec<Violation>) -> Vec<&'a Answer> {
    let mut plausible = Vec::new();
    for answer in &history.answers {
        let found = outside_bounds(workload, history, &answer.claims, answer.sent, answer.received);
        // A stale snapshot may still be a real one. The others could name a sequence that takes forever to reach.
        if found.as_ref().is_none_or(|violation| violation.fault == Fault::Stale) {
            plausible.push(answer);
        }
        violations.extend(
            found.map(|Violation { fault, detail }| Violation {
                fault,
                detail: format!("{}: {detail}", describe(answer)),
            }),
        );
    }
    plausible.sort_by_cached_key(|answer| (writes_seen(answer), answer.sent));

    let mut chain: Vec<&Answer> = Vec::new();
    for answer in plausible {
        match chain.last().filter(|last| last.claims.iter().zip(&answer.claims).any(|(older, newer)| older > newer)) {
            Some(last) => violations.push(Violation {
                fault: Fault::Unordered,
                detail: format!("{} and {} each saw a write that the other did not", describe(last), describe(answer)),
            }),
            None => chain.push(answer),
        }
    }

    // Equal snapshots are in the order of sending, so among them no answer comes before an earlier one's question.
    let mut last_asked: Option<&Answer> = None;
    for &answer in &chain {
        if let Some(older) = last_asked.filter(|older| answer.received + history.clock_error < older.sent) {
            let detail = format!("{} saw less than {} already had", describe(older), describe(answer));
            violations.push(Violation { fault: Fault::Backwards, detail });
        }
        last_asked = last_asked.filter(|older| older.sent > answer.sent).or(Some(answer));
    }
    chain
}

/// Holds a claim between what was acknowledged before the question and what was sent before the reply.
pub fn outside_bounds(
    workload: &Workload,
    history: &History,
    claims: &[Sequence],
    asked: Micros,
    replied: Micros,
) -> Option<Violation> {
    if claims.len() != workload.shape.sources as usize {
        let detail = "progress did not have exactly one row for each source".to_owned();
        return Some(Violation { fault: Fault::BadProgress, detail });
    }
    let mut stale = None;
    for (source, &claim) in claims.iter().enumerate() {
        let writes = history.writes.get(source).map_or(&[][..], Vec::as_slice);
        let was_sent = |index: Sequence| {
            let sent = writes.get(index as usize).and_then(|write| write.sent);
            sent.is_some_and(|sent| sent <= replied.saturating_add(history.clock_error))
        };
        if !claim.checked_sub(1).is_none_or(was_sent) {
            let detail = format!("it claims sequence {claim} of source {source}, which had not been sent");
            return Some(Violation { fault: Fault::Unsent, detail });
        }
        let next = writes.get(claim as usize).and_then(|write| write.acknowledged);
        if let Some(acknowledged) = next.filter(|at| at + history.clock_error < asked) {
            stale.get_or_insert((source, claim, acknowledged as f64 / 1e6));
        }
    }
    stale.map(|(source, claim, seconds)| Violation {
        fault: Fault::Stale,
        detail: format!(
            "it claims sequence {claim} of source {source}, but the next was acknowledged at {seconds:.3} s"
        ),
    })
}

fn writes_seen(answer: &Answer) -> u64 {
    answer.claims.iter().copied().map(u64::from).sum()
}
