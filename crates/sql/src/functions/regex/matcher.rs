//! Matching with PostgreSQL's rules, on the automata of `regex-automata`.
//!
//! Perl-style engines take the first alternative that works. PostgreSQL takes the match that starts earliest, and of
//! those the longest (or the shortest, if the pattern's first quantifier is lazy): `x|xyz` matches all of `xyz`.
//!
//! The groups are found afterwards, by dividing the matched span among the parts of the pattern. Earlier parts choose
//! first, each by its own preference, among the divisions that leave the later parts a match:
//!
//! ```text
//! (a|ab)(c|bcd)?(d*)   on "abcd"   →   "ab", "c", "d"
//! ```
//!
//! All of it rests on one question to an automaton: where does its longest match end, from here and within a limit?

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use regex_automata::MatchKind;
use silt_core::{Error, Result};

use super::automaton::{Automaton, too_complex};
use crate::cancel;

/// A search of less text than this is too quick to be worth asking first whether its query has been cancelled.
const LONG_TEXT_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Preference {
    Longest,
    Shortest,
}

/// A part of a pattern.
pub(super) struct PatternNode {
    /// What it matches, in the syntax of `regex-automata` and without groups.
    pub source: String,
    /// `None` if it has no quantifier or alternative.
    pub preference: Option<Preference>,
    pub form: PatternForm,
    automaton: OnceLock<Automaton>,
}

pub(super) enum PatternForm {
    /// It has no groups, so it need not be divided.
    Plain,
    Group(usize, Arc<PatternNode>),
    Sequence(Arc<PatternNode>, Arc<PatternNode>),
    Alternatives(Vec<Arc<PatternNode>>),
    /// Zero or more times. `tails[n]` matches what may follow repetition `n`; the last one serves all later ones.
    Repetition {
        item: Arc<PatternNode>,
        tails: Vec<Arc<PatternNode>>,
    },
}

/// The span of the whole match, and then that of each group.
pub(super) type CapturedGroups = Vec<Option<Range<usize>>>;

pub(super) struct Regex {
    root: Arc<PatternNode>,
    group_count: usize,
    /// Finds where the earliest match starts, which is the same under Perl's rules.
    searcher: Automaton,
}

impl Regex {
    pub(super) fn new(root: Arc<PatternNode>, group_count: usize) -> Result<Self> {
        Ok(Self { searcher: Automaton::new(&root.source, MatchKind::LeftmostFirst)?, root, group_count })
    }

    /// About what it takes once its parts have their automata too. Each group adds one for itself, and one for what follows it.
    pub(super) fn likely_bytes(&self) -> usize {
        self.searcher.bytes() * 2 * (1 + self.group_count)
    }

    pub(super) fn group_count(&self) -> usize {
        self.group_count
    }

    pub(super) fn is_match(&self, text: &str) -> Result<bool> {
        self.searcher.is_match(text)
    }

    /// The matches from byte `start` on. After an empty one, the search goes on from the next character.
    pub(super) fn matches(&self, text: &str, start: usize) -> impl Iterator<Item = Result<Range<usize>>> {
        let mut next_start = Some(start);
        std::iter::from_fn(move || {
            let some_match = self.searcher.earliest(text, next_start.take()?).transpose()?;
            let found = some_match.and_then(|span| self.preferred(text, span));
            if let Ok(span) = &found {
                let step = if span.is_empty() { text[span.end..].chars().next().map(char::len_utf8) } else { Some(0) };
                next_start = step.map(|step| span.end + step);
            }
            Some(found)
        })
    }

    fn preferred(&self, text: &str, mut span: Range<usize>) -> Result<Range<usize>> {
        check_if_long(text)?;
        match self.root.preference {
            None => {}
            Some(Preference::Longest) if span.end == text.len() => {}
            Some(Preference::Longest) => {
                span.end = self.root.longest(text, span.start..text.len())?.unwrap_or(span.end)
            }
            Some(Preference::Shortest) => {
                while !span.is_empty()
                    && let Some(end) = self.root.longest(text, span.start..text.floor_char_boundary(span.end - 1))?
                {
                    span.end = end;
                }
            }
        }
        Ok(span)
    }

    pub(super) fn groups(&self, text: &str, span: Range<usize>) -> Result<CapturedGroups> {
        let mut groups = vec![None; self.group_count + 1];
        groups[0] = Some(span.clone());
        self.root.divide(text, span, &mut groups)?;
        Ok(groups)
    }
}

fn check_if_long(text: &str) -> Result<()> {
    if text.len() < LONG_TEXT_BYTES { Ok(()) } else { cancel::check() }
}

impl PatternNode {
    pub(super) fn new(source: String, preference: Option<Preference>, form: PatternForm) -> Arc<Self> {
        Arc::new(Self { source, preference, form, automaton: OnceLock::new() })
    }

    pub(super) fn has_groups(&self) -> bool {
        !matches!(self.form, PatternForm::Plain)
    }

    /// The end of the longest match that starts where `within` does.
    fn longest(&self, text: &str, within: Range<usize>) -> Result<Option<usize>> {
        check_if_long(text)?;
        let automaton = match self.automaton.get() {
            Some(automaton) => automaton,
            None => {
                let compiled = Automaton::new(&self.source, MatchKind::All)?;
                self.automaton.get_or_init(|| compiled)
            }
        };
        automaton.longest(text, within)
    }

    fn matches_all_of(&self, text: &str, span: Range<usize>) -> Result<bool> {
        Ok(self.longest(text, span.clone())? == Some(span.end))
    }

    /// Where this node prefers to end, not before `least`, so that `rest` matches the remainder of the span.
    fn split(&self, rest: &PatternNode, text: &str, span: Range<usize>, least: usize) -> Result<usize> {
        if self.preference == Some(Preference::Shortest) {
            for middle in (least..=span.end).filter(|&middle| text.is_char_boundary(middle)) {
                if rest.matches_all_of(text, middle..span.end)? && self.matches_all_of(text, span.start..middle)? {
                    return Ok(middle);
                }
            }
        } else {
            let mut limit = span.end;
            while let Some(middle) = self.longest(text, span.start..limit)?.filter(|&middle| middle >= least) {
                if rest.matches_all_of(text, middle..span.end)? {
                    return Ok(middle);
                }
                if middle == span.start {
                    break;
                }
                limit = text.floor_char_boundary(middle - 1);
            }
        }
        Err(too_complex())
    }

    /// Finds the groups within a span that this node is known to match.
    fn divide(&self, text: &str, span: Range<usize>, groups: &mut CapturedGroups) -> Result<()> {
        match &self.form {
            PatternForm::Plain => Ok(()),
            PatternForm::Group(number, inner) => {
                groups[*number] = Some(span.clone());
                inner.divide(text, span, groups)
            }
            PatternForm::Sequence(first, rest) => {
                let middle = first.split(rest, text, span.clone(), span.start)?;
                first.divide(text, span.start..middle, groups)?;
                rest.divide(text, middle..span.end, groups)
            }
            PatternForm::Alternatives(branches) => {
                for branch in branches {
                    if branch.matches_all_of(text, span.clone())? {
                        return branch.divide(text, span, groups);
                    }
                }
                Err(Error::internal("no alternative matches the span of their match"))
            }
            PatternForm::Repetition { item, .. } if span.is_empty() => {
                let is_used =
                    item.preference != Some(Preference::Shortest) && item.matches_all_of(text, span.clone())?;
                if is_used { item.divide(text, span, groups) } else { Ok(()) }
            }
            // The groups are those of the last repetition.
            PatternForm::Repetition { item, tails } => {
                let mut last = span.start..span.start;
                let mut count = 0;
                while last.end < span.end {
                    let tail = &tails[count.min(tails.len() - 1)];
                    last = last.end..item.split(tail, text, last.end..span.end, last.end + 1)?;
                    count += 1;
                }
                item.divide(text, last, groups)
            }
        }
    }
}
