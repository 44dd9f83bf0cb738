//! What the queries of one write statement must agree about.
//!
//! A write runs its source, its `ON CONFLICT` and its `RETURNING` as queries of their own, and some of those once for each
//! batch of rows. Yet it has one `statement_timestamp`, and computes each query of its `WITH` once, and each subquery.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use chrono::{DateTime, Utc};
use datafusion::common::{Result, not_impl_err};
use parking_lot::Mutex;

use crate::materialized::Materialized;

#[derive(Debug, Default)]
pub struct StatementValues {
    now: OnceLock<DateTime<Utc>>,
    /// It is false if only one query reads the `WITH`.
    keeps_common_tables: bool,
    /// The `WITH` queries and subqueries that need not give the same rows twice, by name.
    kept: Mutex<BTreeMap<String, Arc<Materialized>>>,
    has_unkept_subquery: AtomicBool,
}

impl StatementValues {
    /// For a statement that puts its `WITH` before several queries. They must run one after another.
    pub fn with_common_tables() -> Self {
        Self { keeps_common_tables: true, ..Self::default() }
    }

    pub fn now(&self) -> DateTime<Utc> {
        *self.now.get_or_init(Utc::now)
    }

    pub fn keeps_common_tables(&self) -> bool {
        self.keeps_common_tables
    }

    pub fn note_unkept_subquery(&self) {
        self.has_unkept_subquery.store(true, Ordering::Relaxed);
    }

    /// Whether it has chosen rows by a subquery that may answer otherwise next time. That query cannot then run again for only some rows.
    pub fn has_unkept_subquery(&self) -> bool {
        self.has_unkept_subquery.load(Ordering::Relaxed)
    }

    /// The rows that an earlier query has computed under this name, or else `planned`, which later ones will then be given.
    pub fn common_table(&self, name: &str, planned: Arc<Materialized>) -> Result<Arc<Materialized>> {
        let mut tables = self.kept.lock();
        match tables.get(name).filter(|earlier| earlier.has_run()) {
            Some(earlier) if earlier.has_columns_of(&planned) => Ok(Arc::clone(earlier)),
            Some(_) => not_impl_err!("the parts of this statement see other columns in \"{name}\""),
            None => {
                tables.insert(name.to_owned(), Arc::clone(&planned));
                Ok(planned)
            }
        }
    }
}
