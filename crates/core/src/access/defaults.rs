//! `ALTER DEFAULT PRIVILEGES`: the grants that an object has from its creation.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Access, Acl, Object, Privileges, RoleId};

/// Some of the objects that a role is yet to create.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FutureObjects {
    /// Tables and views, in any schema.
    Relations,
    RelationsIn(String),
    Schemas,
}

impl FutureObjects {
    pub fn schema(&self) -> Option<&String> {
        if let Self::RelationsIn(schema) = self { Some(schema) } else { None }
    }

    pub fn all_privileges(&self) -> Privileges {
        if *self == Self::Schemas { Object::PublicSchema } else { Object::Relation("".into()) }.all_privileges()
    }
}

impl fmt::Display for FutureObjects {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relations => f.write_str("new relations"),
            Self::RelationsIn(schema) => write!(f, "new relations in schema {schema}"),
            Self::Schemas => f.write_str("new schemas"),
        }
    }
}

impl Access {
    /// The list that a new object begins with. As in PostgreSQL, a schema's defaults add to the general ones.
    pub fn first_acl(&self, owner: RoleId, object: &Object) -> Acl {
        let kinds = match object {
            Object::Relation(name) if name.is_temporary() || name.is_query_history() => Vec::new(),
            Object::Relation(name) => vec![FutureObjects::Relations, FutureObjects::RelationsIn(name.schema().into())],
            _ => vec![FutureObjects::Schemas],
        };
        let mut acl = Acl::owned_by(owner);
        let defaults = kinds.into_iter().filter_map(|objects| self.defaults.get(&(owner, objects)));
        for (&grantee, &privileges) in defaults.flat_map(|defaults| &defaults.grants) {
            acl.set(grantee, privileges, true);
        }
        acl
    }

    /// The roles that have defaults for this schema.
    pub fn creators_in(&self, schema: &str) -> Vec<RoleId> {
        let keys = self.defaults.keys().filter(|(_, objects)| objects.schema().is_some_and(|its| its == schema));
        keys.map(|&(creator, _)| creator).collect()
    }
}
