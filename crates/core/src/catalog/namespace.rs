//! SQL's schemas. The types call one a *namespace*, as PostgreSQL's catalog does, because a [`Schema`](crate::Schema) is
//! the shape of a table.
//!
//! Every table and view is in a namespace that exists. Owners and privileges are in [`Access`](crate::access::Access).

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::NodeName;
use crate::names::{OWN_TEMPORARY_SCHEMA, PUBLIC_SCHEMA};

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

    /// The names of the temporary schemas, each with its session's node.
    pub fn temporary(&self) -> impl Iterator<Item = (&String, &NodeName)> {
        // No other schema can have a name that starts with `pg_`, so these are next to each other.
        let from_first = self.by_name.range(OWN_TEMPORARY_SCHEMA.to_owned()..);
        from_first.map_while(|(name, namespace)| Some((name, namespace.session_node.as_ref()?)))
    }
}
