//! Compiled patterns that are kept for the next row, and for the next query.
//!
//! Each thread has its own small ones. A large one, such as `\w{1,64}`, takes megabytes, and an idle thread would never let it go. So
//! a thread only refers to it. It is held by the queries that have compiled or fetched it, and by one list of bounded size.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silt_core::Result;

use super::matcher::Regex;
use super::syntax::{self, Flags};
use crate::cancel;

/// Each thread knows this many compiled patterns.
const CACHED_PATTERNS: usize = 8;
/// A pattern is large if it may come to take more than this.
const LARGE_BYTES: usize = 1 << 20;
/// What the large patterns may take once their queries have ended.
const SHARED_BYTES: usize = 96 << 20;

struct KeptPattern<H> {
    pattern: String,
    flags: Flags,
    held: H,
}

enum PatternHold {
    Own(Arc<Regex>),
    Elsewhere(Weak<Regex>),
}

fn position<H>(entries: &[KeptPattern<H>], pattern: &str, flags: Flags) -> Option<usize> {
    entries.iter().position(|entry| entry.pattern == pattern && entry.flags == flags)
}

/// The newest comes first.
static SHARED: Mutex<Vec<KeptPattern<Arc<Regex>>>> = Mutex::new(Vec::new());

pub(super) fn compiled(pattern: &str, flags: Flags) -> Result<Arc<Regex>> {
    thread_local!(static CACHE: RefCell<Vec<KeptPattern<PatternHold>>> = const { RefCell::new(Vec::new()) });
    CACHE.with_borrow_mut(|cache| {
        if let Some(at) = position(cache, pattern, flags) {
            match &cache[at].held {
                PatternHold::Own(regex) => return Ok(Arc::clone(regex)),
                PatternHold::Elsewhere(regex) if let Some(regex) = regex.upgrade() => return Ok(regex),
                PatternHold::Elsewhere(_) => drop(cache.remove(at)),
            }
        }
        let regex = shared_or_new(pattern, flags)?;
        // Others may push it out of the list at any time, and it must not then be compiled for each row.
        let is_held = regex.likely_bytes() > LARGE_BYTES && cancel::hold(regex.clone(), CACHED_PATTERNS);
        let held =
            if is_held { PatternHold::Elsewhere(Arc::downgrade(&regex)) } else { PatternHold::Own(Arc::clone(&regex)) };
        cache.truncate(CACHED_PATTERNS - 1);
        cache.insert(0, KeptPattern { pattern: pattern.to_owned(), flags, held });
        Ok(regex)
    })
}

fn shared_or_new(pattern: &str, flags: Flags) -> Result<Arc<Regex>> {
    let find =
        |shared: &[KeptPattern<Arc<Regex>>]| position(shared, pattern, flags).map(|at| Arc::clone(&shared[at].held));
    if let Some(regex) = find(&SHARED.lock()) {
        return Ok(regex);
    }
    let regex = Arc::new(syntax::parse(pattern, flags)?);
    if (LARGE_BYTES + 1..=SHARED_BYTES).contains(&regex.likely_bytes()) {
        let mut shared = SHARED.lock();
        if let Some(earlier) = find(&shared) {
            return Ok(earlier);
        }
        shared.insert(0, KeptPattern { pattern: pattern.to_owned(), flags, held: Arc::clone(&regex) });
        let mut bytes = 0;
        shared.retain(|entry| {
            bytes += entry.held.likely_bytes();
            bytes <= SHARED_BYTES
        });
    }
    Ok(regex)
}
