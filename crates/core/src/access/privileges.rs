//! Privileges, the objects that they are granted on, and each object's list of grants.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::BitOr;

use serde::{Deserialize, Serialize};

use super::RoleId;
use crate::RelationName;

/// A set of privileges. The bits are stored, so their meanings can never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u16);

impl Privileges {
    pub const NONE: Self = Self(0);
    pub const INSERT: Self = Self(1);
    pub const SELECT: Self = Self(1 << 1);
    pub const UPDATE: Self = Self(1 << 2);
    pub const DELETE: Self = Self(1 << 3);
    pub const TRUNCATE: Self = Self(1 << 4);
    /// This and `TRIGGER` can be granted, so that scripts for PostgreSQL run, but nothing in Silt needs them.
    pub const REFERENCES: Self = Self(1 << 5);
    pub const TRIGGER: Self = Self(1 << 6);
    pub const USAGE: Self = Self(1 << 7);
    pub const CREATE: Self = Self(1 << 8);
    pub const TEMPORARY: Self = Self(1 << 9);
    pub const CONNECT: Self = Self(1 << 10);
    pub const WRITE: Self = Self(Self::INSERT.0 | Self::UPDATE.0 | Self::DELETE.0);

    /// Each privilege with its name, and the letter by which psql's `\dp` shows it.
    const NAMED: [(Self, &str, char); 11] = [
        (Self::INSERT, "INSERT", 'a'),
        (Self::SELECT, "SELECT", 'r'),
        (Self::UPDATE, "UPDATE", 'w'),
        (Self::DELETE, "DELETE", 'd'),
        (Self::TRUNCATE, "TRUNCATE", 'D'),
        (Self::REFERENCES, "REFERENCES", 'x'),
        (Self::TRIGGER, "TRIGGER", 't'),
        (Self::USAGE, "USAGE", 'U'),
        (Self::CREATE, "CREATE", 'C'),
        (Self::TEMPORARY, "TEMPORARY", 'T'),
        (Self::CONNECT, "CONNECT", 'c'),
    ];

    pub fn named(word: &str) -> Option<Self> {
        let word = if word.eq_ignore_ascii_case("temp") { "temporary" } else { word };
        Self::NAMED.iter().find(|(_, name, _)| name.eq_ignore_ascii_case(word)).map(|&(privilege, ..)| privilege)
    }

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    #[must_use]
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn names(self) -> impl Iterator<Item = &'static str> {
        Self::NAMED.into_iter().filter(move |&(one, ..)| self.contains(one)).map(|(_, name, _)| name)
    }

    pub fn letters(self) -> String {
        Self::NAMED.into_iter().filter(|&(one, ..)| self.contains(one)).map(|(.., letter)| letter).collect()
    }
}

impl BitOr for Privileges {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl fmt::Display for Privileges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.names()).join(", "))
    }
}

/// Something that has an owner, and on which privileges can be granted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Object {
    /// A table or a view.
    Relation(RelationName),
    /// The schema `public`, in log entries from before there were others.
    PublicSchema,
    Database,
    /// A schema, which may be `public` too.
    Namespace(String),
}

impl Object {
    /// What `ALL PRIVILEGES` means for it.
    pub fn all_privileges(&self) -> Privileges {
        use Privileges as P;
        match self {
            Self::Relation(_) => P::SELECT | P::WRITE | P::TRUNCATE | P::REFERENCES | P::TRIGGER,
            Self::PublicSchema | Self::Namespace(_) => P::USAGE | P::CREATE,
            Self::Database => P::CONNECT | P::CREATE | P::TEMPORARY,
        }
    }
}

impl fmt::Display for Object {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relation(name) => write!(f, "relation {name}"),
            Self::PublicSchema => f.write_str("schema public"),
            Self::Namespace(name) => write!(f, "schema {name}"),
            Self::Database => f.write_str("database silt"),
        }
    }
}

/// An object's access control list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acl {
    pub owner: RoleId,
    /// No set in it is empty.
    pub grants: BTreeMap<RoleId, Privileges>,
}

impl Acl {
    pub const fn owned_by(owner: RoleId) -> Self {
        Self { owner, grants: BTreeMap::new() }
    }

    /// As in PostgreSQL, what an owner was granted counts as part of owning, and goes with that.
    pub fn given_to(mut self, owner: RoleId) -> Self {
        if owner != self.owner {
            self.grants.remove(&self.owner);
        }
        Self { owner, ..self }
    }

    /// Grants or revokes.
    pub fn set(&mut self, grantee: RoleId, privileges: Privileges, is_granted: bool) {
        let held = self.grants.entry(grantee).or_default();
        *held = if is_granted { *held | privileges } else { held.without(privileges) };
        self.grants.retain(|_, held| *held != Privileges::NONE);
    }
}
