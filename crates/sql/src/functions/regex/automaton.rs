//! Searches that can be cancelled.
//!
//! A search in `regex-automata` is one call, which can take as long as the text times the pattern. So the library is given only
//! the searches that are sure to be short. Any other steps through the library's NFA here, with all of its live states at once.
//! So does a search for word boundaries beyond ASCII, where the library has other words than PostgreSQL.

use std::ops::Range;
use std::sync::{LazyLock, OnceLock};

use regex_automata::nfa::thompson::{self, NFA, State};
use regex_automata::util::look::Look;
use regex_automata::util::primitives::StateID;
use regex_automata::{Anchored, Input, MatchKind, meta};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::WORD;
use crate::cancel;

/// About how much of a compiled pattern is one state, in both of the directions that the library keeps.
const STATE_BYTES: usize = 64;
/// A step takes one state over one byte. This many take a few seconds, if the library finds no faster way.
const MAX_UNCHECKED_STEPS: usize = 1 << 29;
/// So few are too quick to be worth asking whether their query has been cancelled.
const STEPS_PER_CHECK: usize = 1 << 16;
/// Each search for a word boundary looks at all of a text up to this long, to learn whether it is ASCII.
const MAX_SCANNED_BYTES: usize = 4096;

pub(super) struct Automaton {
    source: String,
    library: meta::Regex,
    states: usize,
    has_word_boundary: bool,
    nfa: OnceLock<NFA>,
}

pub(super) fn too_complex() -> Error {
    Error::invalid(SqlState::INVALID_REGEX, "the regular expression is too complex")
}

impl Automaton {
    pub fn new(source: &str, kind: MatchKind) -> Result<Self> {
        cancel::check()?;
        let library = meta::Regex::builder().configure(meta::Config::new().match_kind(kind)).build(source);
        let library = library.map_err(|_| too_complex())?;
        let states = library.memory_usage() / STATE_BYTES + 1;
        let has_word_boundary = source.contains(r"\b") || source.contains(r"\B");
        Ok(Self { source: source.to_owned(), library, states, has_word_boundary, nfa: OnceLock::new() })
    }

    pub fn bytes(&self) -> usize {
        self.states * STATE_BYTES
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        match self.suits_library(text, text.len())? {
            true => Ok(self.library.is_match(text)),
            false => Ok(self.step_through(text, 0..text.len(), Anchored::No)?.is_some()),
        }
    }

    /// One of the matches that start earliest, from `start` on.
    pub fn earliest(&self, text: &str, start: usize) -> Result<Option<Range<usize>>> {
        match self.suits_library(text, text.len() - start)? {
            true => Ok(self.library.find(Input::new(text).range(start..)).map(|found| found.range())),
            false => self.step_through(text, start..text.len(), Anchored::No),
        }
    }

    /// The end of the longest match that starts where `within` does. It must have been made for [`MatchKind::All`].
    pub fn longest(&self, text: &str, within: Range<usize>) -> Result<Option<usize>> {
        if !self.suits_library(text, within.len())? {
            return Ok(self.step_through(text, within, Anchored::Yes)?.map(|found| found.end));
        }
        Ok(self.library.search_half(&Input::new(text).range(within).anchored(Anchored::Yes)).map(|end| end.offset()))
    }

    fn suits_library(&self, text: &str, text_bytes: usize) -> Result<bool> {
        let steps = text_bytes.saturating_mul(self.states);
        if steps > STEPS_PER_CHECK {
            cancel::check()?;
        }
        let has_plain_words = || text.len() <= MAX_SCANNED_BYTES && text.is_ascii();
        Ok(steps <= MAX_UNCHECKED_STEPS && (!self.has_word_boundary || has_plain_words()))
    }

    fn nfa(&self) -> Result<&NFA> {
        if let Some(nfa) = self.nfa.get() {
            return Ok(nfa);
        }
        let config = thompson::Config::new().which_captures(thompson::WhichCaptures::None);
        let nfa = NFA::compiler().configure(config).build(&self.source).map_err(|_| too_complex())?;
        Ok(self.nfa.get_or_init(|| nfa))
    }

    /// If it is anchored, this is the longest match. Otherwise it is the shortest of those that start earliest.
    fn step_through(&self, text: &str, within: Range<usize>, anchored: Anchored) -> Result<Option<Range<usize>>> {
        let nfa = self.nfa()?;
        let starts_anywhere = !anchored.is_anchored() && !nfa.is_always_start_anchored();
        // The states that have come this far, each with where it started. They are in that order.
        let (mut live, mut next) = (Vec::new(), Vec::new());
        // For each state, the position after the last at which it was reached.
        let mut reached = vec![0; nfa.states().len()];
        let mut to_visit = Vec::<StateID>::new();
        let mut found: Option<Range<usize>> = None;
        let mut steps = 0;
        for at in within.start..=within.end {
            let may_start = at == within.start || (starts_anywhere && found.is_none());
            if may_start && text.is_char_boundary(at) {
                live.push((nfa.start_anchored(), at));
            } else if !may_start && live.is_empty() {
                break;
            }
            let byte = text.as_bytes()[..within.end].get(at).copied();
            for (first, start) in live.drain(..) {
                if !anchored.is_anchored() && found.as_ref().is_some_and(|found| found.start <= start) {
                    break;
                }
                to_visit.push(first);
                while let Some(id) = to_visit.pop() {
                    steps += 1;
                    if steps % STEPS_PER_CHECK == 0 {
                        cancel::check()?;
                    }
                    if std::mem::replace(&mut reached[id.as_usize()], at + 1) > at {
                        continue;
                    }
                    let mut go_to = |id: Option<StateID>| next.extend(id.map(|id| (id, start)));
                    match nfa.state(id) {
                        State::ByteRange { trans } => {
                            go_to(byte.filter(|&it| trans.matches_byte(it)).map(|_| trans.next))
                        }
                        State::Sparse(transitions) => go_to(byte.and_then(|byte| transitions.matches_byte(byte))),
                        State::Dense(transitions) => go_to(byte.and_then(|byte| transitions.matches_byte(byte))),
                        State::Look { look, next } => {
                            to_visit.extend(holds(nfa, *look, text, at).then_some(*next));
                        }
                        State::Union { alternates } => to_visit.extend(alternates),
                        State::BinaryUnion { alt1, alt2 } => to_visit.extend([alt1, alt2]),
                        State::Capture { next, .. } => to_visit.push(*next),
                        State::Fail => {}
                        State::Match { .. } => found = Some(start..at),
                    }
                }
            }
            std::mem::swap(&mut live, &mut next);
        }
        Ok(found)
    }
}

/// Whether a constraint holds at a position. The library's own words include combining marks and joiners, and PostgreSQL's do not.
fn holds(nfa: &NFA, look: Look, text: &str, at: usize) -> bool {
    static LETTER: LazyLock<meta::Regex> =
        LazyLock::new(|| meta::Regex::new(&format!("[{WORD}]")).expect("it is a class"));
    let is_letter = |letter: char| match letter.is_ascii() {
        true => letter.is_ascii_alphanumeric() || letter == '_',
        false => LETTER.is_match(&*letter.encode_utf8(&mut [0; 4])),
    };
    let test: fn(bool, bool) -> bool = match look {
        Look::WordUnicode => |before, after| before != after,
        Look::WordUnicodeNegate => |before, after| before == after,
        Look::WordStartUnicode => |before, after| !before && after,
        Look::WordEndUnicode => |before, after| before && !after,
        _ => return nfa.look_matcher().matches(look, text.as_bytes(), at),
    };
    text.split_at_checked(at)
        .is_some_and(|(before, after)| test(before.ends_with(is_letter), after.starts_with(is_letter)))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use itertools::{Itertools, iproduct, repeat_n};

    use super::*;

    #[test]
    fn stepping_finds_what_the_library_finds() {
        let parts = ["", "a", "é", "a*", "(?:a|aé|é )", ".+", "^", "$", r"\b", "[^a]{2}", "(?i:É)?", "(?m:^) *"];
        let texts = (0..=4).flat_map(|len| repeat_n(["a", "é", " "], len).multi_cartesian_product());
        let texts = texts.map(|letters| letters.concat()).collect_vec();
        for source in iproduct!(parts, parts).map(|(first, second)| [first, second].concat()) {
            let [first, all] =
                [MatchKind::LeftmostFirst, MatchKind::All].map(|it| Automaton::new(&source, it).unwrap());
            for text in &texts {
                let ends = text.char_indices().map(|(at, _)| at).chain([text.len()]);
                for (start, end) in iproduct!(ends.clone(), ends).filter(|(start, end)| start <= end) {
                    let stepped = all.step_through(text, start..end, Anchored::Yes).unwrap().map(|found| found.end);
                    assert_eq!(stepped, all.longest(text, start..end).unwrap(), "{source} in {text} at {start}..{end}");
                    let stepped = first.step_through(text, start..text.len(), Anchored::No).unwrap();
                    let starts = [stepped, first.earliest(text, start).unwrap()].map(|it| it.map(|found| found.start));
                    assert_eq!(starts[0], starts[1], "{source} in {text} from {start}");
                }
            }
        }
    }

    #[test]
    fn a_long_search_stops_once_it_is_cancelled() {
        let automaton = Automaton::new(&format!("{}b", ".*a.".repeat(3000)), MatchKind::LeftmostFirst).unwrap();
        let checks = AtomicU32::new(0);
        let scope = cancel::Scope::default().or_when(move || checks.fetch_add(1, Relaxed) > 5);
        scope.enter(|| automaton.is_match(&"a".repeat(20_000_000))).unwrap_err();
    }
}
