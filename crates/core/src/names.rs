//! The names of tables and views.
//!
//! A statement has a [`WrittenName`], which may leave out the schema. The session's
//! [search path](crate::catalog::SearchPath) turns that into a [`RelationName`], and only those reach the log.
//!
//! "Schema" here is SQL's word for a group of tables. The type [`Schema`](crate::Schema) is the shape of one table.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::error::SqlState;
use crate::{Error, Result};

/// PostgreSQL cuts a longer name short.
pub const KEPT_NAME_BYTES: usize = 63;

pub fn cut(name: &str, bytes: usize) -> &str {
    &name[..name.floor_char_boundary(bytes)]
}

/// The name of the one database.
pub const DATABASE: &str = "silt";
/// The schema that a new cluster has, and that holds whatever was made before there were others.
pub const PUBLIC_SCHEMA: &str = "public";
/// The schemas whose tables describe the database itself. They are not in the catalog, and cannot be changed.
pub const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "silt"];
const QUERY_HISTORY: (&str, &str) = ("silt", "query_history");
/// What a session calls the schema of its own temporary tables.
pub const OWN_TEMPORARY_SCHEMA: &str = "pg_temp";

/// Whether a schema holds the temporary tables of some session. No other schema can have such a name.
pub fn is_temporary_schema(schema: &str) -> bool {
    schema.starts_with("pg_temp_")
}

/// The full name of a table or view. Names sort by schema first. A plain string converts to a name in `public`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "StoredName", into = "StoredName")]
pub struct RelationName {
    schema: String,
    name: String,
}

impl RelationName {
    pub fn new(schema: impl Into<String>, name: impl Into<String>) -> Self {
        Self { schema: schema.into(), name: name.into() }
    }

    /// The one system table that is stored as users' tables are.
    pub fn query_history() -> Self {
        Self::new(QUERY_HISTORY.0, QUERY_HISTORY.1)
    }

    pub fn is_query_history(&self) -> bool {
        (self.schema(), self.name()) == QUERY_HISTORY
    }

    pub fn schema(&self) -> &str {
        &self.schema
    }

    /// The name within the schema.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn is_temporary(&self) -> bool {
        is_temporary_schema(&self.schema)
    }
}

impl From<&str> for RelationName {
    fn from(name: &str) -> Self {
        Self::new(PUBLIC_SCHEMA, name)
    }
}

impl From<&Self> for RelationName {
    fn from(name: &Self) -> Self {
        name.clone()
    }
}

/// Messages leave out the schema if it is `public` or temporary.
impl fmt::Display for RelationName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.schema != PUBLIC_SCHEMA && !self.is_temporary() {
            write!(f, "{}.", self.schema)?;
        }
        f.write_str(&self.name)
    }
}

/// A name is stored as its schema, a zero byte and the rest. One in `public` is stored bare, as it was before there were
/// other schemas. The log refuses a schema whose name has a zero byte.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct StoredName(String);

impl From<RelationName> for StoredName {
    fn from(RelationName { schema, name }: RelationName) -> Self {
        Self(if schema == PUBLIC_SCHEMA && !name.contains('\0') { name } else { format!("{schema}\0{name}") })
    }
}

impl From<StoredName> for RelationName {
    fn from(StoredName(stored): StoredName) -> Self {
        let (schema, name) = stored.split_once('\0').unwrap_or((PUBLIC_SCHEMA, &stored));
        Self::new(schema, name)
    }
}

/// The name of a table or view as a statement gives it, after case and quotes have been dealt with.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WrittenName {
    pub schema: Option<String>,
    pub name: String,
}

impl WrittenName {
    pub fn is_query_history(&self) -> bool {
        self.schema.as_deref().is_some_and(|schema| (schema, &*self.name) == QUERY_HISTORY)
    }

    /// Reads `name`, `schema.name` or `database.schema.name`.
    pub fn from_parts(parts: &[impl AsRef<str>]) -> Result<Self> {
        let parts = Vec::from_iter(parts.iter().map(AsRef::as_ref));
        match parts[..] {
            [name] => Ok(Self { schema: None, name: name.to_owned() }),
            [schema, name] | [DATABASE, schema, name] => {
                Ok(Self { schema: Some(schema.to_owned()), name: name.to_owned() })
            }
            [_, _, _] => Err(Error::unsupported(format!("\"{}\" is in another database", parts.join(".")))),
            _ => Err(Error::invalid(SqlState::SYNTAX_ERROR, format!("\"{}\" has too many parts", parts.join(".")))),
        }
    }
}

impl From<&RelationName> for WrittenName {
    fn from(full: &RelationName) -> Self {
        Self { schema: Some(full.schema.clone()), name: full.name.clone() }
    }
}

impl fmt::Display for WrittenName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.schema.iter().try_for_each(|schema| write!(f, "{schema}."))?;
        f.write_str(&self.name)
    }
}

/// Splits text such as `sales, "Old Sales"` into names, which are in lower case unless they were quoted. Returns `None` if
/// it is not such a list.
pub fn split_names(text: &str, separator: char) -> Option<Vec<String>> {
    let mut names = Vec::new();
    let mut rest = text.trim();
    while !rest.is_empty() {
        if !names.is_empty() {
            rest = rest.strip_prefix(separator)?.trim_start();
        }
        let mut name = String::new();
        if !rest.starts_with('"') {
            let end = rest.find(|letter: char| letter == separator || letter.is_whitespace()).unwrap_or(rest.len());
            name = Some(rest[..end].to_ascii_lowercase()).filter(|name| !name.is_empty())?;
            rest = &rest[end..];
        }
        // Two quoted runs that touch have a quote between them.
        while let Some(quoted) = rest.strip_prefix('"') {
            let (run, after) = quoted.split_once('"')?;
            name.push_str(run);
            name.extend(after.starts_with('"').then_some('"'));
            rest = after;
        }
        names.push(name);
        rest = rest.trim_start();
    }
    Some(names)
}

/// The name as SQL, in quotes if its characters need them. Keywords are not considered.
pub fn quote_if_needed(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| first.is_ascii_lowercase() || first == '_')
        && name.chars().all(|letter| matches!(letter, 'a'..='z' | '0'..='9' | '_'));
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// The name as SQL that means this relation whatever the search path.
pub fn quoted_in_full(name: &RelationName) -> String {
    format!("\"{}\".\"{}\"", name.schema.replace('"', "\"\""), name.name.replace('"', "\"\""))
}

pub fn no_such_relation(name: impl fmt::Display) -> Error {
    Error::invalid(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
}

pub fn no_such_schema(name: &str) -> Error {
    Error::invalid(SqlState::UNDEFINED_SCHEMA, format!("schema \"{name}\" does not exist"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_from_before_schemas_is_in_public() {
        let stored = postcard::to_stdvec("a.b").unwrap();
        assert_eq!(postcard::from_bytes(&stored), Ok(RelationName::new("public", "a.b")));
        for name in [RelationName::new("a", "b"), RelationName::new("public", "a\0b"), "a.b".into()] {
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&name).unwrap()), Ok(name));
        }
    }

    #[test]
    fn lists_of_names_follow_the_quoting_of_sql() {
        assert_eq!(split_names(r#" A,"$user" , "b,""C""", """#, ',').unwrap(), ["a", "$user", "b,\"C\"", ""]);
        for malformed in ["a b", "a,", ",a", "\"a", "\"a\"b"] {
            assert_eq!(split_names(malformed, ','), None, "{malformed}");
        }
    }
}
