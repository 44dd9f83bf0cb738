//! How a session's statements find the tables and views that they name.
//!
//! A name without a schema means the session's temporary table, if it has one of that name, and otherwise the first
//! match in the schemas of `search_path`. Schemas that do not exist, or that the role may not use, are passed over.
//! Nothing is remembered between statements.
//!
//! Temporary tables are ordinary tables in a schema that belongs to one session. This module is what keeps them private:
//! it resolves no name to another session's schema.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::Catalog;
use crate::access::{Privileges, RoleId, denied};
use crate::error::SqlState;
use crate::names::{
    OWN_TEMPORARY_SCHEMA, PUBLIC_SCHEMA, SYSTEM_SCHEMAS, WrittenName, is_temporary_schema, no_such_schema,
};
use crate::{Error, NodeName, RelationName, Result};

/// Stands for the schema that is named after the current role.
const ROLE_SCHEMA: &str = "$user";

#[derive(Clone, Debug)]
pub struct SearchPath {
    /// The value of the setting.
    pub listed: Arc<[String]>,
    /// A client that has no session cannot have temporary tables.
    pub temporary: Option<Arc<TemporarySchema>>,
}

/// The schema for one session's temporary tables. It enters the catalog with the first of them.
#[derive(Debug)]
pub struct TemporarySchema {
    pub name: String,
    pub node: NodeName,
    is_created: AtomicBool,
    /// Whether it is known to have no table or view, so that nothing is lost with it.
    is_empty: AtomicBool,
}

impl TemporarySchema {
    /// `number` must be drawn at random, so that no session ever gets the schema of another.
    pub fn new(number: u64, node: NodeName) -> Self {
        Self { name: format!("{OWN_TEMPORARY_SCHEMA}_{number}"), node, is_created: false.into(), is_empty: true.into() }
    }

    /// Whether a transaction that created it is known to have committed.
    pub fn is_created(&self) -> bool {
        self.is_created.load(Ordering::Relaxed)
    }

    pub fn set_created(&self, is_created: bool) {
        self.is_created.store(is_created, Ordering::Relaxed);
    }

    pub fn set_empty(&self, is_empty: bool) {
        self.is_empty.store(is_empty, Ordering::Relaxed);
    }
}

impl Default for SearchPath {
    fn default() -> Self {
        Self { listed: [ROLE_SCHEMA, PUBLIC_SCHEMA].map(str::to_owned).into(), temporary: None }
    }
}

impl SearchPath {
    /// A path that can name what is in this temporary schema. It is for Silt's own queries, and never for a client's.
    pub fn as_owner_of(schema: &str) -> Self {
        let temporary = TemporarySchema {
            name: schema.to_owned(),
            node: "".into(),
            is_created: false.into(),
            is_empty: true.into(),
        };
        Self { listed: [].into(), temporary: Some(Arc::new(temporary)) }
    }

    pub fn lists(&self, schema: &str) -> bool {
        self.listed.iter().any(|listed| listed == schema)
    }

    fn own_temporary(&self) -> Option<&str> {
        self.temporary.as_ref().map(|temporary| &*temporary.name)
    }

    /// Whether the schema holds the temporary tables of another session, or the unfinished copies of sources.
    pub fn hides(&self, schema: &str) -> bool {
        schema == COPIES_SCHEMA || (is_temporary_schema(schema) && self.own_temporary() != Some(schema))
    }

    /// The listed schemas that exist and that the role may use, in order.
    pub fn usable<'a>(&'a self, catalog: &'a Catalog, role: RoleId) -> impl Iterator<Item = &'a str> {
        self.listed.iter().filter_map(move |listed| {
            let schema = match &**listed {
                system if SYSTEM_SCHEMAS.contains(&system) => return Some(system),
                OWN_TEMPORARY_SCHEMA => return self.own_temporary(),
                ROLE_SCHEMA => catalog.access.name_of(role)?,
                schema => schema,
            };
            let may_use = || catalog.access.has_on_schema(role, schema, Privileges::USAGE);
            (catalog.namespaces.contains(schema) && !self.hides(schema) && may_use()).then_some(schema)
        })
    }

    /// The user's table or view that a name means, if there is one. Privileges are the caller's to check.
    pub fn find(&self, catalog: &Catalog, role: RoleId, written: &WrittenName) -> Result<Option<RelationName>> {
        let schemas = self.searched(catalog, role, written)?;
        Ok(schemas
            .into_iter()
            .map(|schema| RelationName::new(schema, &written.name))
            .find(|name| catalog.names.contains_key(name)))
    }

    /// The schemas in which a name is looked for, in order.
    pub fn searched<'a>(
        &'a self,
        catalog: &'a Catalog,
        role: RoleId,
        written: &'a WrittenName,
    ) -> Result<Vec<&'a str>> {
        if let Some(schema) = &written.schema {
            return Ok(vec![self.schema_meant(schema)?]);
        }
        self.check_temporary(catalog)?;
        let first = self.own_temporary().filter(|own| catalog.namespaces.contains(own));
        let first = first.filter(|_| !self.lists(OWN_TEMPORARY_SCHEMA));
        Ok(first.into_iter().chain(self.usable(catalog, role)).collect())
    }

    /// Fails if the session has lost its temporary tables. Otherwise the name of one could silently come to mean a
    /// permanent table.
    pub fn check_temporary(&self, catalog: &Catalog) -> Result<()> {
        let is_in_use = |it: &TemporarySchema| it.is_created() && !it.is_empty.load(Ordering::Relaxed);
        if self.temporary.as_ref().is_some_and(|it| is_in_use(it) && !catalog.namespaces.contains(&it.name)) {
            let message = "this connection's temporary tables were dropped while its node was cut off from the cluster; \
                           connect again, or run DISCARD TEMP";
            return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
        }
        Ok(())
    }

    /// Whether the relation can be named without its schema.
    pub fn shows(&self, catalog: &Catalog, role: RoleId, relation: &RelationName) -> bool {
        let bare = WrittenName { schema: None, name: relation.name().to_owned() };
        self.find(catalog, role, &bare).is_ok_and(|found| found.as_ref() == Some(relation))
    }

    /// The full name of a table or view that is about to be created.
    pub fn place(&self, catalog: &Catalog, role: RoleId, written: &WrittenName) -> Result<RelationName> {
        let nowhere = || Error::invalid(SqlState::UNDEFINED_SCHEMA, "no schema has been selected to create in");
        let schema = match &written.schema {
            Some(schema) => self.schema_meant(schema)?,
            None => self.usable(catalog, role).next().ok_or_else(nowhere)?,
        };
        refuse_system_schema(schema)?;
        if !catalog.namespaces.contains(schema) && !is_temporary_schema(schema) {
            return Err(no_such_schema(schema));
        }
        Ok(RelationName::new(schema, &written.name))
    }

    fn schema_meant<'a>(&'a self, written: &'a str) -> Result<&'a str> {
        if self.hides(written) {
            return Err(Error::unsupported("the temporary tables of other sessions cannot be used"));
        }
        if written != OWN_TEMPORARY_SCHEMA {
            return Ok(written);
        }
        self.own_temporary().ok_or_else(|| Error::unsupported("only a session can have temporary tables"))
    }
}

/// The schema of the tables that sources are filling. It is no namespace, so no statement can name them.
pub const COPIES_SCHEMA: &str = "pg_source_copies";

pub fn refuse_system_schema(schema: &str) -> Result<()> {
    if SYSTEM_SCHEMAS.contains(&schema) {
        return Err(denied(format!("{schema} is a system schema, which cannot be changed")));
    }
    Ok(())
}
