//! The constraints of a table, as the catalog keeps them.

use serde::{Deserialize, Serialize};

use crate::error::SqlState;
use crate::{ColumnId, Error, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Constraint {
    pub name: String,
    pub kind: ConstraintKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConstraintKind {
    PrimaryKey,
    /// A `UNIQUE` that includes the primary key, and so holds for as long as that key stays.
    Unique,
    /// A `CHECK` or a `FOREIGN KEY` from before data version 16, of which only the name was kept.
    Unenforced,
    Check(Check),
    /// It is never enforced, and only its name is kept.
    ForeignKey,
    /// A `CHECK` that says `NOT ENFORCED`. Only its name is kept.
    IgnoredCheck,
}

impl ConstraintKind {
    /// Whether it holds only because the table has its primary key.
    pub fn needs_key(&self) -> bool {
        matches!(self, Self::PrimaryKey | Self::Unique)
    }

    pub fn is_enforced(&self) -> bool {
        !matches!(self, Self::Unenforced | Self::ForeignKey | Self::IgnoredCheck)
    }
}

/// A condition that no row may make false. Its columns are kept by id between the pieces of its SQL, so it follows a rename.
///
/// ```text
/// price > 2 * cost        start ""    rest [(price, " > 2 * "), (cost, "")]
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    pub start: String,
    pub rest: Vec<(ColumnId, String)>,
    /// False if it was added `NOT VALID`, so that rows from before then may break it.
    pub is_validated: bool,
}

impl Check {
    /// A column comes once for each place that names it.
    pub fn columns(&self) -> impl Iterator<Item = ColumnId> + Clone {
        self.rest.iter().map(|&(column, _)| column)
    }

    /// `spell` gives the SQL for a column.
    pub fn sql(&self, spell: impl Fn(ColumnId) -> String) -> String {
        self.rest.iter().fold(self.start.clone(), |sql, (column, text)| sql + &spell(*column) + text)
    }

    pub fn size_bytes(&self) -> usize {
        self.start.len() + self.rest.iter().map(|(_, text)| size_of::<ColumnId>() + text.len()).sum::<usize>()
    }
}

/// The setting `silt.foreign_keys`: what becomes of a foreign key that does not say `NOT ENFORCED`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForeignKeys {
    #[default]
    Refused,
    /// It is accepted with a notice. This gains schemas that load unedited, and is off because an application may rely on its
    /// keys. Turn it on for dumps and ORMs whose data is checked elsewhere. See journal/check-constraints.md.
    NotEnforced,
}

impl ForeignKeys {
    pub const SETTING: &str = "silt.foreign_keys";
    /// The value of a session or a role that leaves the choice to the cluster.
    pub const UNSET: &str = "default";

    pub fn name(self) -> &'static str {
        match self {
            Self::Refused => "refused",
            Self::NotEnforced => "not_enforced",
        }
    }

    /// `None` for [`Self::UNSET`].
    pub fn named(value: &str) -> Result<Option<Self>> {
        let known = [Self::Refused, Self::NotEnforced].into_iter().find(|it| it.name().eq_ignore_ascii_case(value));
        if known.is_none() && !Self::UNSET.eq_ignore_ascii_case(value) {
            let message = format!("{} must be refused or not_enforced", Self::SETTING);
            return Err(Error::invalid(SqlState::INVALID_PARAMETER, message));
        }
        Ok(known)
    }
}
