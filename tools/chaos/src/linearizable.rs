//! Whether some order of the calls, in step with real time, explains every reply.
//!
//! It is Wing and Gong's search with Lowe's memo: try each call that could have come next, and never try again from
//! the same set of calls and the same state. A call whose outcome is unknown may take effect at any time after it
//! began, or never.

use std::collections::HashSet;
use std::hash::Hash;

use crate::history::Call;

pub const MOST_CALLS: usize = u128::BITS as usize;

/// A sequential specification.
pub trait Model: Clone + Default + Eq + Hash {
    type Request;
    type Reply: PartialEq;

    fn apply(&mut self, request: &Self::Request) -> Self::Reply;
}

pub fn is_linearizable<M: Model>(calls: &[Call<M::Request, M::Reply>]) -> bool {
    let calls: Vec<_> = calls.iter().filter(|call| !call.was_refused()).collect();
    assert!(calls.len() <= MOST_CALLS);
    let mut tried = HashSet::new();
    let mut to_try = vec![(0_u128, M::default())];
    while let Some((done, state)) = to_try.pop() {
        let left = || calls.iter().enumerate().filter(move |(index, _)| done & 1 << index == 0);
        // Whatever began after this moment cannot come next.
        let Some(first_end) = left().filter(|(_, call)| call.reply().is_some()).map(|(_, call)| call.end).min() else {
            return true;
        };
        let mut next: Vec<_> = left().filter(|(_, call)| call.start <= first_end).collect();
        // Acknowledged calls go on top of the stack: most histories need few of the others.
        next.sort_by_key(|(_, call)| call.reply().is_some());
        for (index, call) in next {
            let mut after = state.clone();
            let reply = after.apply(&call.request);
            let fits = call.reply().map_or(after != state, |recorded| *recorded == reply);
            if fits && tried.insert((done | 1 << index, after.clone())) {
                to_try.push((done | 1 << index, after));
            }
        }
    }
    false
}
