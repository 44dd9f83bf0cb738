//! What two lists of one table's columns tell about the DDL between them, and what they leave open.
//!
//! PostgreSQL never reorders columns, and adds them only at the end. But a record has only names and types:
//!
//! ```text
//! id a z  ─▶  id z a      `a` was dropped and added again, or it has traded names with `z`
//! id z    ─▶  id old z    `z` may be new, if `old` has its type
//! id a b  ─▶  id a        `b` was dropped, or `a` was and `b` has taken its name
//! ```

use std::collections::{BTreeSet, HashMap};

use silt_core::ColumnType;
use silt_core::catalog::{OriginTable, SentColumn};

/// Columns are given by their places in the table. No key is ever in doubt, since the next change of its row would show that.
#[derive(Debug, Default, PartialEq)]
pub(in crate::kafka) struct ColumnChanges {
    pub gone: Vec<u16>,
    /// The new names that may be of columns which the table had before.
    pub replacing: BTreeSet<u16>,
    /// The names that may belong to other columns now.
    pub moved: BTreeSet<u16>,
    /// Those whose types have changed, other than by widening.
    pub retyped: Vec<u16>,
    /// The names that may have passed to other columns, if it was not those of the names which are gone that were dropped.
    pub heirs: BTreeSet<u16>,
}

struct ColumnLists<'a> {
    table: &'a OriginTable,
    old: &'a [SentColumn],
    new: &'a [SentColumn],
    /// For each of the new ones, where its name stood among the old.
    origins: Vec<Option<usize>>,
}

impl ColumnChanges {
    pub fn between(table: &OriginTable, old: &[SentColumn], new: &[SentColumn], is_postgres: bool) -> Self {
        let old_at = HashMap::<_, _>::from_iter(old.iter().map(|it| it.place).zip(0..));
        let origins = Vec::from_iter(new.iter().map(|it| old_at.get(&it.place).copied()));
        let mut lists = ColumnLists { table, old, new, origins };
        let gone = Vec::from_iter(lists.vacated().into_iter().map(|at| old[at].place));
        let last_kept = lists.origins.iter().rposition(Option::is_some).filter(|_| is_postgres);
        let appeared = (0..new.len()).filter(|&at| lists.origins[at].is_none());
        let replacing =
            appeared.filter(|&at| !gone.is_empty() || Some(at) < last_kept).map(|at| new[at].place).collect();
        let retyped = (0..new.len()).filter(|&at| lists.is_retyped(at)).map(|at| new[at].place).collect();
        let mut moved = lists.traded();
        moved.extend(if is_postgres { lists.take_moved() } else { lists.set_aside().into_iter().collect() });
        let heirs = if gone.is_empty() { BTreeSet::new() } else { lists.heirs() };
        let mut changes = Self { gone, replacing, moved, retyped, heirs };
        let is_no_key = |place: &u16| table.columns[usize::from(*place)].key_place.is_none();
        changes.moved.retain(is_no_key);
        changes.retyped.retain(is_no_key);
        changes.heirs.retain(is_no_key);
        changes
    }
}

impl ColumnLists<'_> {
    /// Where the old columns stood that have no successor.
    fn vacated(&self) -> Vec<usize> {
        let kept = BTreeSet::from_iter(self.origins.iter().flatten().copied());
        (0..self.old.len()).filter(|at| !kept.contains(at)).collect()
    }

    fn is_retyped(&self, at: usize) -> bool {
        let Some((old, new)) = self.origins[at].map(|from| (self.old[from], self.new[at])) else { return false };
        old.ty.zip(new.ty).is_some_and(|(from, to)| !from.widens_to(to) || (new.is_in_millis && !old.is_in_millis))
    }

    /// Whether the new column at `at` has a type that the old one at `from` can have now.
    fn may_be(&self, at: usize, from: usize) -> bool {
        let held = |it: &SentColumn| -> ColumnType { self.table.columns[usize::from(it.place)].held_as };
        let (new, old) = (&self.new[at], &self.old[from]);
        match (new.ty, old.ty) {
            (Some(new), Some(old)) => old.widens_to(new),
            _ => held(old).widens_to(held(new)) || held(new).widens_to(held(old)),
        }
    }

    /// The names that may have gone round among the same columns, since each has the type that was in its place.
    fn traded(&self) -> BTreeSet<u16> {
        if self.old.len() != self.new.len() || self.origins.contains(&None) {
            return BTreeSet::new();
        }
        let cycle =
            |first: usize| std::iter::successors(Some(first), move |&at| self.origins[at].filter(|&it| it != first));
        let has_traded = |&at: &usize| self.origins[at] != Some(at) && cycle(at).all(|it| self.fits(it, it));
        (0..self.new.len()).filter(has_traded).map(|at| self.new[at].place).collect()
    }

    /// MySQL can add a column anywhere. But the last name may be of a new column, if a new name has its place and its type.
    fn set_aside(&self) -> Option<u16> {
        let at = self.origins.iter().rposition(Option::is_some)?;
        let from = self.origins[at].filter(|&from| from < at)?;
        (self.origins[from].is_none() && self.may_be(from, from)).then_some(self.new[at].place)
    }

    /// The names that PostgreSQL's order shows to have moved, or that may have. From then on, they count as new ones.
    fn take_moved(&mut self) -> BTreeSet<u16> {
        let mut moved = Vec::new();
        let mut furthest = 0;
        for (at, from) in self.origins.iter().enumerate().filter_map(|(at, from)| Some((at, (*from)?))) {
            if from < furthest {
                moved.push(at);
                let has_traded = self.origins.get(from) == Some(&Some(at)) && self.may_be(from, from);
                moved.extend((has_traded && self.may_be(at, at)).then_some(from));
            }
            furthest = furthest.max(from);
        }
        moved.iter().for_each(|&at| self.origins[at] = None);
        // A new name that has no vacated place to take may have pushed the next name on to a later column.
        let (mut next_old, mut new_names) = (0, 0);
        for at in 0..self.new.len() {
            match self.origins[at] {
                Some(from) if new_names <= from - next_old || !self.may_be(at - 1, from) => {
                    next_old = from + 1;
                    new_names = 0;
                }
                Some(_) => {
                    moved.push(at);
                    self.origins[at] = None;
                    new_names += 1;
                }
                None => new_names += 1,
            }
        }
        moved.into_iter().map(|at| self.new[at].place).collect()
    }

    fn is_key(&self, column: &SentColumn) -> bool {
        self.table.columns[usize::from(column.place)].key_place.is_some()
    }

    /// Whether the new column at `at` can be the old one at `from`. A rename may come with any type.
    fn fits(&self, at: usize, from: usize) -> bool {
        let is_any_key = self.is_key(&self.new[at]) || self.is_key(&self.old[from]);
        self.origins[at] == Some(from) || (!is_any_key && (self.origins[at].is_none() || self.may_be(at, from)))
    }

    /// Matches each of these new columns to the next of the old ones that it can be.
    fn matches(
        &self,
        columns: impl Iterator<Item = usize>,
        mut old: impl Iterator<Item = usize>,
    ) -> Option<Vec<usize>> {
        columns.map(|at| old.find(|&from| self.fits(at, from))).collect()
    }

    /// A name may belong to another column if the columns before and after it can then still be matched to old ones.
    /// The new names at the end may have been added, and so may those amid others if no old columns are left for them.
    fn heirs(&self) -> BTreeSet<u16> {
        let kept = Vec::from_iter((0..self.new.len()).filter(|&at| self.origins[at].is_some()));
        let all = Vec::from_iter(0..kept.last().map_or(0, |last| last + 1));
        let bounds = [&all, &kept].into_iter().find_map(|columns| {
            let earliest = self.matches(columns.iter().copied(), 0..self.old.len())?;
            let latest = self.matches(columns.iter().rev().copied(), (0..self.old.len()).rev())?;
            Some(Vec::from_iter(columns.iter().zip(earliest.into_iter().zip(latest.into_iter().rev()))))
        });
        let is_other = |at: usize, from: usize| self.origins[at].is_some_and(|own| own != from) && self.fits(at, from);
        let heirs = match bounds {
            Some(bounds) => Vec::from_iter(
                bounds
                    .into_iter()
                    .filter(|&(&at, (first, last))| (first..=last).any(|from| is_other(at, from)))
                    .map(|(&at, _)| at),
            ),
            // MySQL has reordered them, so only their types tell anything.
            None => {
                let vacated = self.vacated();
                kept.iter().copied().filter(|&at| vacated.iter().any(|&from| is_other(at, from))).collect()
            }
        };
        heirs.into_iter().map(|at| self.new[at].place).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kafka::shapes::add_column;

    /// A name is a letter, and `k` is the key. A `'` after it makes it a text, and a `+` a `BIGINT`.
    fn compare(old: &str, new: &str, is_postgres: bool) -> String {
        let mut table = OriginTable::default();
        ('a'..='z').for_each(|name| {
            add_column(&mut table, &name.to_string(), ColumnType::Int, (name == 'k').then_some(0), None)
        });
        let column = |word: &str| SentColumn {
            place: (word.as_bytes()[0] - b'a').into(),
            ty: Some(match &word[1..] {
                "'" => ColumnType::Text,
                "+" => ColumnType::BigInt,
                _ => ColumnType::Int,
            }),
            is_in_millis: false,
        };
        let [old, new] = [old, new].map(|list| Vec::from_iter(list.split(' ').map(column)));
        let ColumnChanges { replacing, moved, retyped, heirs, .. } =
            ColumnChanges::between(&table, &old, &new, is_postgres);
        let lists =
            [("replacing", replacing), ("moved", moved), ("retyped", retyped.into_iter().collect()), ("heirs", heirs)];
        let said = lists.into_iter().filter(|(_, places)| !places.is_empty()).map(|(what, places)| {
            format!("{what} {}", String::from_iter(places.into_iter().map(|place| char::from(b'a' + place as u8))))
        });
        Vec::from_iter(said).join(", ")
    }

    #[test]
    fn every_name_that_may_be_another_column_is_found() {
        for (old, new, expected) in [
            ("k a", "k a b", ""),
            ("k a", "k a+", ""),
            ("k a+", "k a", "retyped a"),
            ("k a", "k", ""),
            ("k a b'", "k a", ""),
            ("k a b", "k a", "heirs a"),
            ("k a b", "k b", "heirs b"),
            ("k a b+", "k a+", "heirs a"),
            ("k a b c", "k a b", "heirs ab"),
            ("k a b' c'", "k a b'", "heirs b"),
            ("k a b' c d'", "k a b' n", "replacing n, heirs ab"),
            ("k a t' b", "k a t'", ""),
            ("k a z", "k b z", "replacing b"),
            ("k a b z", "k a c z", "replacing c"),
            ("k a b", "k a c", "replacing c, heirs a"),
            ("k z", "k o z", "replacing o, moved z"),
            ("k z", "k o' z", "replacing o"),
            ("k a b", "k o a", "replacing o, moved a"),
            ("k a b", "k o a b", "replacing o, moved ab"),
            ("k a z'", "k z' a", "moved a"),
            ("k a b", "k b a", "moved ab"),
            ("k a y z'", "k y z' a", "moved a"),
            ("k a y z", "k y z a", "moved ayz"),
        ] {
            assert_eq!(compare(old, new, true), expected, "from {old} to {new}");
        }
    }

    #[test]
    fn mysql_may_move_a_column_unless_renames_would_look_the_same() {
        assert_eq!(compare("k a z'", "k z' a", false), "");
        assert_eq!(compare("k a z", "k z a", false), "moved az");
        assert_eq!(compare("k a z'", "k n a z'", false), "");
        assert_eq!(compare("k a z'", "k n z' a", false), "moved a");
        assert_eq!(compare("k a z' c", "k z' a", false), "heirs a");
    }
}
