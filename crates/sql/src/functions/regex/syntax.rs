//! Reading PostgreSQL's "advanced" regular expressions.
//!
//! They look like Perl's but differ in details: `.` matches a newline, `\b` is a backspace and `\y` a word boundary.
//! So no part of a pattern is passed on as it was written. Back references and lookaround are refused, because no
//! finite automaton matches them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::WORD;
use super::automaton::too_complex;
use super::matcher::{PatternForm, PatternNode, Preference, Regex};
use crate::functions::text::{invalid_argument, lower_letter, upper_letter};

/// These bound the stack and the memory that a pattern can take.
const MAX_NESTING: usize = 40;
const MAX_GROUPS: usize = 200;
const MAX_QUANTIFIERS: usize = 1000;
const MAX_SOURCE_BYTES: usize = 1 << 20;
/// PostgreSQL's limit on `{m,n}`.
const MAX_REPETITIONS: u32 = 255;

/// In `C.UTF-8`, the digits of other scripts are letters.
const LETTER: &str = r"\p{Alphabetic}[\p{Nd}--0-9]";
const SPACE: &str = r"\s&&[^\x{85}\x{a0}\x{2007}\x{202f}]";

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Flags {
    pub is_global: bool,
    ignores_case: bool,
    /// `.` and `[^x]` do not match a newline.
    stops_at_newline: bool,
    /// `^` and `$` match at each line.
    anchors_at_lines: bool,
    /// White space and `#` comments are ignored.
    is_expanded: bool,
    is_literal: bool,
}

impl Flags {
    pub(super) fn with(mut self, letters: &str) -> Result<Self> {
        for letter in letters.chars() {
            match letter {
                'g' => self.is_global = true,
                'i' | 'c' => self.ignores_case = letter == 'i',
                'x' | 't' => self.is_expanded = letter == 'x',
                'q' => self.is_literal = true,
                'n' | 'm' | 'p' | 'w' | 's' => {
                    self.stops_at_newline = matches!(letter, 'n' | 'm' | 'p');
                    self.anchors_at_lines = matches!(letter, 'n' | 'm' | 'w');
                }
                'b' | 'e' => {
                    return Err(Error::unsupported("basic and extended regular expressions are not supported"));
                }
                _ => return Err(invalid_argument(format!("invalid regular expression option: \"{letter}\""))),
            }
        }
        Ok(self)
    }
}

pub(super) fn parse(pattern: &str, flags: Flags) -> Result<Regex> {
    let mut parser = PatternParser { rest: pattern, flags, group_count: 0, quantifier_count: 0, source_bytes: 0 };
    parser.read_options()?;
    let root = if parser.flags.is_literal {
        plain(parser.rest.chars().map(|letter| parser.cased(letter)).join(""))
    } else {
        let root = parser.alternatives(0)?;
        parser.rest.is_empty().then_some(root).ok_or_else(|| invalid("parentheses () not balanced"))?
    };
    Regex::new(root, parser.group_count)
}

fn invalid(reason: &str) -> Error {
    Error::invalid(SqlState::INVALID_REGEX, format!("invalid regular expression: {reason}"))
}

fn plain(source: impl Into<String>) -> Arc<PatternNode> {
    PatternNode::new(source.into(), None, PatternForm::Plain)
}

fn literal(letter: char) -> String {
    if letter.is_ascii_alphanumeric() { letter.into() } else { format!(r"\x{{{:x}}}", u32::from(letter)) }
}

/// What a backslash and the characters after it stand for.
enum Escape {
    Letter(char),
    Class(String),
    Constraint(&'static str),
}

struct PatternParser<'a> {
    rest: &'a str,
    flags: Flags,
    group_count: usize,
    quantifier_count: usize,
    source_bytes: usize,
}

impl PatternParser<'_> {
    fn skip(&mut self, prefix: &str) -> bool {
        let after = self.rest.strip_prefix(prefix);
        self.rest = after.unwrap_or(self.rest);
        after.is_some()
    }

    fn next_letter(&mut self) -> Option<char> {
        let letter = self.rest.chars().next()?;
        self.rest = &self.rest[letter.len_utf8()..];
        Some(letter)
    }

    fn number(&mut self, radix: u32, most_digits: usize) -> Option<u32> {
        let digits;
        (digits, self.rest) =
            self.rest.split_at(self.rest.chars().take(most_digits).take_while(|digit| digit.is_digit(radix)).count());
        u32::from_str_radix(digits, radix).ok()
    }

    fn node(&mut self, source: String, preference: Option<Preference>, form: PatternForm) -> Result<Arc<PatternNode>> {
        self.source_bytes += source.len();
        if self.source_bytes > MAX_SOURCE_BYTES {
            Err(too_complex())
        } else {
            Ok(PatternNode::new(source, preference, form))
        }
    }

    /// Where case is ignored, a letter stands for its lower and its upper case. `(?i)` would take `ſ` for an `s` too.
    fn cased(&self, letter: char) -> String {
        let (lower, upper) = (lower_letter(letter), upper_letter(letter));
        if self.flags.ignores_case && lower != upper {
            format!("[{}{}]", literal(lower), literal(upper))
        } else {
            literal(letter)
        }
    }

    fn range(&self, letters: RangeInclusive<char>) -> String {
        // No later character has a case.
        let with_case = *letters.start()..=*letters.end().min(&'\u{1ffff}');
        let cases =
            with_case.take_while(|_| self.flags.ignores_case).flat_map(|it| [lower_letter(it), upper_letter(it)]);
        let others = cases.filter(|other| !letters.contains(other)).map(literal).join("");
        format!("{}-{}{others}", literal(*letters.start()), literal(*letters.end()))
    }

    /// A pattern may begin with `***=`, which makes the rest literal, or with options such as `(?i)`.
    fn read_options(&mut self) -> Result<()> {
        if self.flags.is_literal || self.skip("***=") {
            self.flags.is_literal = true;
            return Ok(());
        }
        self.skip("***:");
        if let Some(options) = self.rest.strip_prefix("(?").filter(|rest| rest.starts_with(char::is_alphabetic)) {
            let is_known = |letters: &str| letters.chars().all(|letter| "bceimnpqstwx".contains(letter));
            let options = options.split_once(')').filter(|(letters, _)| is_known(letters));
            let (letters, rest) = options.ok_or_else(|| invalid("invalid embedded option"))?;
            self.flags = self.flags.with(letters)?;
            self.rest = rest;
        }
        Ok(())
    }

    fn skip_comments(&mut self) {
        loop {
            if self.flags.is_expanded {
                self.rest = self.rest.trim_start();
            }
            let end = if self.skip("(?#") {
                ')'
            } else if self.flags.is_expanded && self.skip("#") {
                '\n'
            } else {
                return;
            };
            self.rest = self.rest.split_once(end).map_or("", |(_, rest)| rest);
        }
    }

    fn alternatives(&mut self, nesting: usize) -> Result<Arc<PatternNode>> {
        if nesting > MAX_NESTING || self.group_count > MAX_GROUPS {
            return Err(too_complex());
        }
        let mut branches = vec![self.branch(nesting)?];
        while self.skip("|") {
            branches.push(self.branch(nesting)?);
        }
        if branches.len() == 1 {
            return Ok(branches.remove(0));
        }
        let source = format!("(?:{})", branches.iter().map(|branch| &branch.source).join("|"));
        let form = if branches.iter().any(|branch| branch.has_groups()) {
            PatternForm::Alternatives(branches)
        } else {
            PatternForm::Plain
        };
        self.node(source, Some(Preference::Longest), form)
    }

    fn branch(&mut self, nesting: usize) -> Result<Arc<PatternNode>> {
        // Neighbours without groups choose their span together, unless their preferences clash.
        let mut parts = Vec::new();
        let mut joined = String::new();
        let mut preference = None;
        loop {
            self.skip_comments();
            if self.rest.is_empty() || self.rest.starts_with(['|', ')']) {
                break;
            }
            let piece = self.piece(nesting)?;
            let clashes = preference.zip(piece.preference).is_some_and(|(ours, its)| ours != its);
            if piece.has_groups() || clashes {
                if !joined.is_empty() {
                    parts.push(self.node(std::mem::take(&mut joined), preference.take(), PatternForm::Plain)?);
                }
                parts.push(piece);
            } else {
                joined.push_str(&piece.source);
                preference = preference.or(piece.preference);
            }
        }
        let mut branch = match parts.pop_if(|_| joined.is_empty()) {
            Some(last) => last,
            None => self.node(joined, preference, PatternForm::Plain)?,
        };
        for part in parts.into_iter().rev() {
            branch = self.sequence(part, branch)?;
        }
        Ok(branch)
    }

    fn sequence(&mut self, first: Arc<PatternNode>, rest: Arc<PatternNode>) -> Result<Arc<PatternNode>> {
        let source = format!("{}{}", first.source, rest.source);
        let preference = first.preference.or(rest.preference);
        let form = if first.has_groups() || rest.has_groups() {
            PatternForm::Sequence(first, rest)
        } else {
            PatternForm::Plain
        };
        self.node(source, preference, form)
    }

    fn starts_quantifier(&self) -> bool {
        matches!(self.rest.as_bytes(), [b'*' | b'+' | b'?', ..] | [b'{', b'0'..=b'9', ..])
    }

    /// A constraint, or an atom and its quantifier.
    fn piece(&mut self, nesting: usize) -> Result<Arc<PatternNode>> {
        if self.starts_quantifier() {
            return Err(invalid("quantifier operand invalid"));
        }
        if ["(?=", "(?!", "(?<=", "(?<!"].iter().any(|start| self.rest.starts_with(start)) {
            return Err(Error::unsupported("lookahead and lookbehind are not supported in regular expressions"));
        }
        let atom = match self.next_letter().expect("the branch has more to read") {
            '^' => return Ok(plain(if self.flags.anchors_at_lines { "(?m:^)" } else { "^" })),
            '$' => return Ok(plain(if self.flags.anchors_at_lines { "(?m:$)" } else { "$" })),
            '[' if self.skip("[:<:]]") => return Ok(plain(r"\b{start}")),
            '[' if self.skip("[:>:]]") => return Ok(plain(r"\b{end}")),
            '[' => plain(self.bracket()?),
            '.' => plain(if self.flags.stops_at_newline { "." } else { "(?s:.)" }),
            '(' => self.parentheses(nesting)?,
            '\\' => match self.escape()? {
                Escape::Letter(letter) => plain(self.cased(letter)),
                Escape::Class(class) => plain(class),
                Escape::Constraint(source) => return Ok(plain(source)),
            },
            letter => plain(self.cased(letter)),
        };
        self.skip_comments();
        if self.starts_quantifier() { self.quantified(atom) } else { Ok(atom) }
    }

    fn parentheses(&mut self, nesting: usize) -> Result<Arc<PatternNode>> {
        let captures = !self.skip("?:");
        self.group_count += usize::from(captures);
        let number = self.group_count;
        let inner = self.alternatives(nesting + 1)?;
        if !self.skip(")") {
            return Err(invalid("parentheses () not balanced"));
        }
        if captures {
            self.node(inner.source.clone(), inner.preference, PatternForm::Group(number, inner))
        } else {
            Ok(inner)
        }
    }

    fn quantified(&mut self, atom: Arc<PatternNode>) -> Result<Arc<PatternNode>> {
        self.quantifier_count += 1;
        if self.quantifier_count > MAX_QUANTIFIERS {
            return Err(too_complex());
        }
        let bad_count = || invalid("invalid repetition count(s)");
        let mut is_exact = false;
        let (least, most) = match self.next_letter() {
            Some('*') => (0, None),
            Some('+') => (1, None),
            Some('?') => (0, Some(1)),
            _ => {
                let least = self.number(10, 9).ok_or_else(bad_count)?;
                is_exact = !self.skip(",");
                let most = if is_exact { Some(least) } else { self.number(10, 9) };
                if !self.skip("}") || !(least..=MAX_REPETITIONS).contains(&most.unwrap_or(least)) {
                    return Err(bad_count());
                }
                (least, most)
            }
        };
        let is_lazy = self.skip("?");
        let preference = match is_lazy {
            _ if is_exact => atom.preference,
            true => Some(Preference::Shortest),
            false => Some(Preference::Longest),
        };
        // Laziness changes nothing about what can match, but it lets the first search stop early.
        let repeated = |least: u32, most: Option<u32>| {
            let most = most.map_or(String::new(), |most| most.to_string());
            format!("(?:{}){{{least},{most}}}{}", atom.source, if is_lazy { "?" } else { "" })
        };
        match (least, most) {
            (_, Some(0)) => Ok(plain("")),
            _ if !atom.has_groups() => self.node(repeated(least, most), preference, PatternForm::Plain),
            // The groups are those of the last repetition, so the earlier ones need not be told apart.
            (1.., _) => {
                let earlier =
                    self.node(repeated(least - 1, most.map(|most| most - 1)), preference, PatternForm::Plain)?;
                self.node(repeated(least, most), preference, PatternForm::Sequence(earlier, Arc::clone(&atom)))
            }
            (0, _) => {
                let limits = most.map_or(vec![None], |most| (0..most).rev().map(Some).collect());
                let tails = limits.into_iter().map(|most| self.node(repeated(0, most), None, PatternForm::Plain));
                let tails = tails.collect::<Result<_>>()?;
                self.node(repeated(0, most), preference, PatternForm::Repetition { item: Arc::clone(&atom), tails })
            }
        }
    }

    fn escape(&mut self) -> Result<Escape> {
        let bad_escape = || invalid("invalid escape \\ sequence");
        let start = self.rest;
        let code = match self.next_letter().ok_or_else(bad_escape)? {
            letter @ ('d' | 's' | 'w' | 'D' | 'S' | 'W') => {
                let members = match letter.to_ascii_lowercase() {
                    'd' => "0-9",
                    's' => SPACE,
                    _ => WORD,
                };
                return Ok(Escape::Class(format!("[{}{members}]", if letter.is_uppercase() { "^" } else { "" })));
            }
            'A' => return Ok(Escape::Constraint("^")),
            'Z' => return Ok(Escape::Constraint("$")),
            'm' => return Ok(Escape::Constraint(r"\b{start}")),
            'M' => return Ok(Escape::Constraint(r"\b{end}")),
            'y' => return Ok(Escape::Constraint(r"(?:\b)")),
            'Y' => return Ok(Escape::Constraint(r"\B")),
            '1'..='9' => return Err(Error::unsupported("back references are not supported in regular expressions")),
            'a' => Some(0x07),
            'b' => Some(0x08),
            'B' => Some(u32::from('\\')),
            'e' => Some(0x1b),
            'f' => Some(0x0c),
            'n' => Some(0x0a),
            'r' => Some(0x0d),
            't' => Some(0x09),
            'v' => Some(0x0b),
            'c' => self.next_letter().map(|letter| u32::from(letter) & 0x1f),
            'x' => self.number(16, 255),
            'u' => self.number(16, 4).filter(|_| start.len() - self.rest.len() == 5),
            'U' => self.number(16, 8).filter(|_| start.len() - self.rest.len() == 9),
            '0' => Some(self.number(8, 2).unwrap_or(0)),
            letter => (!letter.is_ascii_alphabetic()).then_some(letter.into()),
        };
        code.and_then(char::from_u32).map(Escape::Letter).ok_or_else(bad_escape)
    }

    /// What follows a `[`, up to its `]`.
    fn bracket(&mut self) -> Result<String> {
        let is_negated = self.skip("^");
        let mut members = String::new();
        while members.is_empty() || !self.skip("]") {
            let first = self.bracket_member()?;
            let is_range = !self.rest.starts_with("-]") && self.skip("-");
            let last = is_range.then(|| self.bracket_member()).transpose()?;
            members.push_str(&match (first, last) {
                (Escape::Letter(letter), None) => self.cased(letter),
                (Escape::Class(class), None) => class,
                (Escape::Letter(first), Some(Escape::Letter(last)))
                    if first <= last && (!self.rest.starts_with('-') || self.rest.starts_with("-]")) =>
                {
                    crate::cancel::check()?;
                    self.range(first..=last)
                }
                _ => return Err(invalid("invalid character range")),
            });
        }
        let negation = match is_negated {
            true if self.flags.stops_at_newline => r"^\n",
            true => "^",
            false => "",
        };
        Ok(format!("[{negation}{members}]"))
    }

    fn bracket_member(&mut self) -> Result<Escape> {
        let unbalanced = || invalid("brackets [] not balanced");
        if self.rest.starts_with("[.") || self.rest.starts_with("[=") {
            return Err(Error::unsupported("collating elements are not supported in regular expressions"));
        }
        if self.skip("[:") {
            let name;
            (name, self.rest) = self.rest.split_once(":]").ok_or_else(unbalanced)?;
            let members = match name {
                "alpha" => LETTER,
                "lower" | "upper" if self.flags.ignores_case => LETTER,
                "alnum" => r"\p{Alphabetic}\p{Nd}",
                "lower" => r"\p{Lowercase}ǅǈǋǲ",
                "upper" => r"\p{Uppercase}\p{Lt}",
                "word" => WORD,
                "space" => SPACE,
                "cntrl" => r"\p{Cc}",
                "print" => r"^\p{Cc}",
                "graph" => r"^\p{Cc}[\s--\x{a0}\x{2007}\x{202f}]",
                "punct" => r"^\p{Cc}[\s--\x{a0}\x{2007}\x{202f}]\p{Alphabetic}\p{Nd}",
                "digit" => "0-9",
                "xdigit" => "0-9a-fA-F",
                "blank" => r" \t",
                "ascii" => r"\x00-\x7f",
                _ => return Err(invalid("invalid character class")),
            };
            return Ok(Escape::Class(format!("[{members}]")));
        }
        match self.next_letter().ok_or_else(unbalanced)? {
            '\\' => self.escape(),
            letter => Ok(Escape::Letter(letter)),
        }
    }
}
