//! SQL's schemas. The types call one a *namespace*, as PostgreSQL's catalog does, because a [`Schema`](crate::Schema) is
//! the shape of a table.
//!
//! Every table and view is in a namespace that exists. Owners and privileges are in [`Access`](crate::access::Access).

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::access::RoleId;
use crate::names::{OWN_TEMPORARY_SCHEMA, PUBLIC_SCHEMA};
use crate::{NodeName, RelationName, Sequence};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Namespaces {
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub by_name: OrdMap<String, Namespace>,
    /// The lowest id that has never been used.
    pub next_id: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Namespace {
    /// It survives a renaming. The namespace that a cluster starts with has the id 0.
    pub id: u64,
    pub comment: Option<String>,
    /// If it holds a session's temporary tables, this is the query node that the session is connected to.
    pub session_node: Option<NodeName>,
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<10, _, _, _>")]
    pub unused_sequences: OrdMap<String, UnusedSequence>,
}

/// A sequence that `CREATE SEQUENCE` has made, and that no column has taken as its default. It has given no values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnusedSequence {
    pub sequence: Sequence,
    pub owner: RoleId,
}

/// A new cluster has only `public`, and so has one from before there were schemas.
impl Default for Namespaces {
    fn default() -> Self {
        Self { by_name: OrdMap::unit(PUBLIC_SCHEMA.to_owned(), Namespace::default()), next_id: 1 }
    }
}

impl Namespaces {
    pub fn contains(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    pub fn unused_sequence(&self, name: &RelationName) -> Option<&UnusedSequence> {
        self.by_name.get(name.schema())?.unused_sequences.get(name.name())
    }

    /// The names of the temporary schemas, each with its session's node.
    pub fn temporary(&self) -> impl Iterator<Item = (&String, &NodeName)> {
        // No other schema can have a name that starts with `pg_`, so these are next to each other.
        let from_first = self.by_name.range(OWN_TEMPORARY_SCHEMA.to_owned()..);
        from_first.map_while(|(name, namespace)| Some((name, namespace.session_node.as_ref()?)))
    }
}
