//! Views, and what else the catalog keeps about a table or view by its name.
//!
//! A view is stored as SQL, together with what each name in that text meant when the view was made. Renaming a table
//! changes those bindings and leaves the text alone, so a view follows its tables, whatever the reader's search path.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::names::WrittenName;
use crate::{ColumnId, RelationName};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// Its query, as SQL.
    pub query: String,
    /// The tables and views that the query reads, by their present names. They cannot be dropped from under it.
    pub depends_on: Vec<RelationName>,
    /// Which of those each name in the query means. Read it through [`Self::bindings`].
    #[serde(deserialize_with = "crate::version::since::<7, _, _>")]
    pub bound_names: BTreeMap<WrittenName, RelationName>,
    /// It survives a renaming and a replacement. The log chooses it, whatever was proposed. A view from before there were ids
    /// has none, and a replayed entry must not give it one.
    #[serde(deserialize_with = "crate::version::since::<11, _, _>")]
    pub id: Option<u64>,
    /// The option `security_barrier`: a reader's expressions meet only the rows that the view shows.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub is_barrier: bool,
    /// Whether query nodes keep a rollup for it. That changes what it costs to read, and never what it shows.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub is_materialized: bool,
    /// The option `security_invoker`: what it names is read with the rights and the policies of its reader, and not of its owner.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub is_invoker: bool,
}

impl View {
    pub fn new(query: String, bound_names: BTreeMap<WrittenName, RelationName>) -> Self {
        let mut depends_on = Vec::from_iter(bound_names.values().cloned());
        depends_on.sort();
        depends_on.dedup();
        Self {
            query,
            depends_on,
            bound_names,
            id: Some(0),
            is_barrier: false,
            is_materialized: false,
            is_invoker: false,
        }
    }

    /// Whether a reader's expressions must meet only the rows that it shows. In PostgreSQL a materialized view has no others.
    pub fn hides_rows(&self) -> bool {
        self.is_barrier || self.is_materialized
    }

    /// What each name of a user's table or view in the query means.
    pub fn bindings(&self) -> BTreeMap<WrittenName, RelationName> {
        if !self.bound_names.is_empty() {
            return self.bound_names.clone();
        }
        // A view from before there were schemas calls its tables by their present names, with or without `public`.
        let spellings = |used: &RelationName| {
            let bare = WrittenName { schema: None, name: used.name().to_owned() };
            [(bare, used.clone()), (used.into(), used.clone())]
        };
        self.depends_on.iter().flat_map(spellings).collect()
    }

    /// The same view after some relations have been given new names.
    pub fn following(&self, renamed: &BTreeMap<RelationName, RelationName>) -> Self {
        let follow = |(written, old)| (written, renamed.get(&old).cloned().unwrap_or(old));
        self.with_bindings(self.bindings().into_iter().map(follow).collect())
    }

    #[expect(clippy::disallowed_methods, reason = "the text is copied as it is")]
    pub(super) fn with_bindings(&self, bound_names: BTreeMap<WrittenName, RelationName>) -> Self {
        let Self { id, is_barrier, is_materialized, is_invoker, .. } = *self;
        Self { id, is_barrier, is_materialized, is_invoker, ..Self::new(self.query.clone(), bound_names) }
    }
}

/// Facts about a table or view that neither storage nor planning needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Annotations {
    pub comment: Option<String>,
    /// A view's columns have no ids, and never move. They are numbered from 1.
    pub column_comments: BTreeMap<ColumnId, String>,
    pub on_commit: OnCommit,
}

/// What the end of each transaction does to a temporary table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnCommit {
    #[default]
    PreserveRows,
    DeleteRows,
    Drop,
}
