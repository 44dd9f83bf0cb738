//! The layout of a format, as text that can be reviewed, and the comparison of two layouts.
//!
//! ```text
//! struct format: SLDG Image
//! struct Image: last LogId, state StateMachine
//! enum Relation: Table u32, View View
//! ```
//!
//! Each line defines a type by its members. A member has a name, and then words that give its shape. Postcard writes no
//! names, so two layouts are compared by shape alone, and anything may be renamed or moved. Names serve one purpose: a
//! name that turns up at another position reveals a swap of two members that have the same shape.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// The definition that lists the parts of the format.
pub const ROOT: &str = "format";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Layout {
    pub definitions: BTreeMap<String, Definition>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Definition {
    pub is_enum: bool,
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub name: String,
    /// Each word is the name of a definition, or else stands for itself.
    pub shape: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Match {
    Exactly,
    /// Whatever was written in the recorded layout can be read in the present one, whose enums may have more variants.
    ForReading,
}

impl Layout {
    pub fn parse(text: &str) -> Self {
        let definition = |line: &str| {
            let (head, members) = line.split_once(':').expect("a definition has a colon");
            let (kind, name) = head.split_once(' ').expect("a definition has a kind and a name");
            let members = members.split(',').filter_map(|member| {
                let mut words = member.split_whitespace().map(str::to_owned);
                Some(Member { name: words.next()?, shape: words.collect() })
            });
            (name.to_owned(), Definition { is_enum: kind == "enum", members: members.collect() })
        };
        // A line that starts with spaces continues the one before it.
        Self { definitions: text.replace("\n  ", " ").lines().map(definition).collect() }
    }

    pub fn parts(&self) -> &[Member] {
        &self.definitions[ROOT].members
    }

    /// Says where this layout first differs from the recorded one.
    pub fn compare(&self, recorded: &Self, how: Match) -> Result<(), String> {
        Comparison { recorded, present: self, how, seen: BTreeSet::new() }.definitions(ROOT, ROOT)
    }

    /// The same for one part of the format.
    pub fn compare_part(&self, part: &Member, recorded: &Self, recorded_part: &Member) -> Result<(), String> {
        let mut comparison = Comparison { recorded, present: self, how: Match::ForReading, seen: BTreeSet::new() };
        comparison.members(ROOT, recorded_part, part)
    }
}

struct Comparison<'a> {
    recorded: &'a Layout,
    present: &'a Layout,
    how: Match,
    /// The pairs of definitions that are compared already, or are being compared. Types may be recursive.
    seen: BTreeSet<(&'a str, &'a str)>,
}

impl<'a> Comparison<'a> {
    fn definitions(&mut self, old_name: &'a str, name: &'a str) -> Result<(), String> {
        if !self.seen.insert((old_name, name)) {
            return Ok(());
        }
        let (old, new) = (&self.recorded.definitions[old_name], &self.present.definitions[name]);
        let may_grow = old.is_enum && self.how == Match::ForReading;
        let has_grown = new.members.len() > old.members.len();
        if old.is_enum != new.is_enum || new.members.len() < old.members.len() || (has_grown && !may_grow) {
            return Err(format!("{name} was `{old}`, and is now `{new}`"));
        }
        for (position, (old_member, member)) in old.members.iter().zip(&new.members).enumerate() {
            if new.members.iter().position(|other| other.name == old_member.name).is_some_and(|now| now != position) {
                return Err(format!("{name}.{} has moved: it was `{old}`, and is now `{new}`", old_member.name));
            }
            self.members(name, old_member, member)?;
        }
        Ok(())
    }

    fn members(&mut self, owner: &str, old: &'a Member, new: &'a Member) -> Result<(), String> {
        let differs = || format!("in {owner}, `{old}` is now `{new}`");
        if old.shape.len() != new.shape.len() {
            return Err(differs());
        }
        for (old_word, word) in old.shape.iter().zip(&new.shape) {
            match (self.recorded.definitions.contains_key(old_word), self.present.definitions.contains_key(word)) {
                (true, true) => self.definitions(old_word, word)?,
                (false, false) if old_word == word => {}
                _ => return Err(differs()),
            }
        }
        Ok(())
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = Vec::from_iter(self.parts().iter().map(Member::to_string));
        writeln!(f, "struct {ROOT}:\n  {}", parts.join(",\n  "))?;
        for (name, definition) in self.definitions.iter().filter(|(name, _)| *name != ROOT) {
            writeln!(f, "{} {name}: {definition}", if definition.is_enum { "enum" } else { "struct" })?;
        }
        Ok(())
    }
}

impl fmt::Display for Definition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.members.iter().map(Member::to_string)).join(", "))
    }
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)?;
        self.shape.iter().try_for_each(|word| write!(f, " {word}"))
    }
}
