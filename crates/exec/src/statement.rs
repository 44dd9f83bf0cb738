//! What the queries of one write statement must agree about.
//!
//! A write runs its source, its `ON CONFLICT` and its `RETURNING` as queries of their own, and some of those once for each
//! batch of rows. Yet it has one `statement_timestamp`, and computes each query of its `WITH` once.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use chrono::{DateTime, Utc};
use datafusion::common::{Result, not_impl_err};
use parking_lot::Mutex;

use crate::materialized::Materialized;

#[derive(Debug, Default)]
pub struct StatementValues {
    now: OnceLock<DateTime<Utc>>,
    /// The `WITH` queries that need not give the same rows twice, by name. It is absent if only one query reads the `WITH`.
    common_tables: Option<Mutex<BTreeMap<String, Arc<Materialized>>>>,
}

impl StatementValues {
    /// For a statement that puts its `WITH` before several queries. They must run one after another.
    pub fn with_common_tables() -> Self {
        Self { now: OnceLock::new(), common_tables: Some(Mutex::default()) }
    }

    pub fn now(&self) -> DateTime<Utc> {
        *self.now.get_or_init(Utc::now)
    }

    pub fn keeps_common_tables(&self) -> bool {
        self.common_tables.is_some()
    }

    /// The rows that an earlier query has computed under this name, or else `planned`, which later ones will then be given.
    pub fn common_table(&self, name: &str, planned: Arc<Materialized>) -> Result<Arc<Materialized>> {
        let Some(mut tables) = self.common_tables.as_ref().map(Mutex::lock) else { return Ok(planned) };
        match tables.get(name).filter(|earlier| earlier.has_rows()) {
            Some(earlier) if earlier.has_columns_of(&planned) => Ok(Arc::clone(earlier)),
            Some(_) => not_impl_err!("the parts of this statement see other columns in \"{name}\""),
            None => {
                tables.insert(name.to_owned(), Arc::clone(&planned));
                Ok(planned)
            }
        }
    }
}
