//! The table that a file goes into, and which of its columns each of the file's stands for.

use std::collections::{BTreeSet, HashSet};

use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};

use crate::{folder, malformed};

#[derive(Clone, Debug, Default)]
pub struct Target {
    pub table: String,
    pub columns: Vec<TargetColumn>,
    /// A column that a file may name, but that is not the table's: the one that marks a delete.
    pub pseudo_column: Option<TargetColumn>,
    /// The columns that are to be read. Without any it is all that the file has, so that no value is dropped unnoticed.
    pub listed: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct TargetColumn {
    pub name: String,
    pub ty: ColumnType,
    /// Whether its values must not be rounded, because it is a part of the key or is the version.
    pub is_exact: bool,
}

/// What one file gives to a table.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct MatchedColumns {
    /// The file's columns that are read, in its own order.
    pub read: Vec<usize>,
    /// Whether a column that pandas has kept in the footer of Parquet follows those.
    pub has_range_index: bool,
    /// The values that its path gives to every row.
    pub in_path: Vec<Option<String>>,
    /// The table's names for all these, in that order.
    pub names: Vec<String>,
}

impl Target {
    pub fn column(&self, name: &str) -> Option<&TargetColumn> {
        self.columns.iter().chain(&self.pseudo_column).find(|column| column.name == name)
    }

    /// The column that a file's name stands for, if it is one to be read. SQL folds the names that were not quoted. But
    /// `"T"` does not stand for `t` where the file or the table has both.
    pub(crate) fn wanted(&self, name: &str, file_has: impl Fn(&str) -> bool) -> Option<String> {
        let folded = Some(name.to_ascii_lowercase()).filter(|folded| !file_has(folded) && self.column(name).is_none());
        let is_wanted = |name: &String| match &self.listed[..] {
            [] => self.column(name).is_some(),
            listed => listed.contains(name),
        };
        std::iter::once(name.to_owned()).chain(folded).find(is_wanted)
    }

    /// The columns that a path has values for.
    pub fn in_path(&self, path: &str) -> Result<Vec<(String, Option<String>)>> {
        let values = folder::values_in(path)?.into_iter();
        Ok(values.filter_map(|(name, value)| Some((self.wanted(&name, |_| false)?, value))).collect())
    }

    /// Matches a file's columns by name. Those that are `optional`, which are in order, are left out if the table lacks them.
    pub fn match_names(&self, path: &str, names: &[String], optional: &[usize]) -> Result<MatchedColumns> {
        let all = HashSet::<&str>::from_iter(names.iter().map(String::as_str));
        let mut matched = MatchedColumns::default();
        for (index, name) in names.iter().enumerate() {
            match self.wanted(name, |name| all.contains(name)) {
                Some(name) => {
                    matched.read.push(index);
                    matched.names.push(name);
                }
                None if self.listed.is_empty() && optional.binary_search(&index).is_err() => {
                    return Err(self.lacks(name));
                }
                None => {}
            }
        }
        if let Some(name) = matched.names.iter().duplicates().next() {
            return Err(malformed(format!("it has the column \"{name}\" twice")));
        }
        // Some writers keep a partition's column in the files too.
        for (name, value) in self.in_path(path)? {
            if !matched.names.contains(&name) {
                matched.names.push(name);
                matched.in_path.push(value);
            }
        }
        if let Some(missing) = self.listed.iter().find(|name| !matched.names.contains(name)) {
            return Err(Error::invalid(SqlState::UNDEFINED_COLUMN, format!("it has no column \"{missing}\"")));
        } else if matched.read.is_empty() {
            return Err(malformed("it has none of the columns"));
        }
        Ok(matched)
    }

    /// Matches a file's columns by position. If it has just so few, those that its path gives are not among them.
    pub fn match_positions(&self, path: &str, count: usize) -> Result<MatchedColumns> {
        let mut names = match &self.listed[..] {
            [] => self.columns.iter().map(|column| column.name.clone()).collect(),
            listed => listed.to_vec(),
        };
        let mut in_path = self.in_path(path)?;
        if count == 0 || count + in_path.len() != names.len() {
            in_path.clear();
        }
        names.retain(|name| in_path.iter().all(|(given, _)| given != name));
        let read = (0..names.len()).collect();
        names.extend(in_path.iter().map(|(name, _)| name.clone()));
        let in_path = in_path.into_iter().map(|(_, value)| value).collect();
        Ok(MatchedColumns { read, has_range_index: false, in_path, names })
    }

    /// Fails if the files differ in a value of their paths for which the table has no column.
    pub fn check_paths(&self, paths: impl IntoIterator<Item = String>) -> Result<()> {
        let mut first = None;
        for path in paths.into_iter().filter(|_| self.listed.is_empty()) {
            let mut dropped = BTreeSet::from_iter(folder::values_in(&path)?);
            dropped.retain(|(name, _)| self.wanted(name, |_| false).is_none());
            if let Some((name, _)) = first.get_or_insert_with(|| dropped.clone()).symmetric_difference(&dropped).next()
            {
                return Err(self.lacks(name).context(format_args!("the folders of {path}")));
            }
        }
        Ok(())
    }

    pub(crate) fn lacks(&self, name: &str) -> Error {
        let name = crate::shown(name.as_bytes());
        let message = format!("{} has no column \"{name}\"; list the columns (--columns) to ignore it", self.table);
        Error::invalid(SqlState::UNDEFINED_COLUMN, message)
    }
}
