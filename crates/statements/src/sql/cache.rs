//! The parse cache.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::Statement;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use silt_core::Result;
use silt_host::Cores;
use silt_query::repeated_untyped;
use silt_sql::Parameter;

use super::copy::CopyStatement;

/// Statements that clients send again and again, by their text.
pub(super) struct ParseCache {
    statements: Cache<String, Arc<ParsedWrite>, TextLength>,
    copies: Cache<String, Arc<CopyStatement>>,
}

pub(super) struct ParsedWrite {
    pub statement: Statement,
    /// The indexes of the parameters that it reads in several places.
    repeated: BTreeSet<usize>,
}

impl ParsedWrite {
    #[expect(clippy::disallowed_methods, reason = "the text is the client's own")]
    fn of(sql: &str) -> Result<Arc<Self>> {
        let statement = silt_query::parse(sql)?;
        let repeated = if sql.contains('$') { repeated_untyped([&statement], &[]) } else { BTreeSet::new() };
        Ok(Arc::new(Self { statement, repeated }))
    }

    /// Whether one of those has no type yet. Any other takes its type from its one place by itself.
    pub fn repeats_untyped(&self, parameters: &[Parameter]) -> bool {
        self.repeated.iter().any(|&index| parameters.get(index).is_none_or(Parameter::is_untyped))
    }
}

/// A parsed statement can take a hundred times the bytes of its text. This counts a short one as [`Self::LEAST_BYTES`].
#[derive(Clone)]
struct TextLength;

impl TextLength {
    const LEAST_BYTES: usize = 256;

    fn cache<V: Clone>(entries: usize) -> Cache<String, V, Self> {
        Cache::with_weighter(entries, (entries * Self::LEAST_BYTES) as u64, Self)
    }
}

impl<V> Weighter<String, V> for TextLength {
    fn weight(&self, sql: &String, _: &V) -> u64 {
        sql.len().max(Self::LEAST_BYTES) as u64
    }
}

impl ParseCache {
    const MAX_CACHED_BYTES: usize = 2048;
    /// Anything longer is parsed off the threads that serve connections.
    const MAX_INLINE_BYTES: usize = 16 << 10;

    pub fn new() -> Self {
        Self { statements: TextLength::cache(1024), copies: Cache::new(8192) }
    }

    pub async fn statement(&self, sql: &str, cores: &Cores) -> Result<Arc<ParsedWrite>> {
        if sql.len() > Self::MAX_INLINE_BYTES {
            let sql = sql.to_owned();
            cores.foreground(move || ParsedWrite::of(&sql)).await
        } else if sql.len() <= Self::MAX_CACHED_BYTES && sql.contains('$') {
            self.statements.get_or_insert_with(sql, || ParsedWrite::of(sql))
        } else {
            // Its values are in its text, so it will not come again.
            ParsedWrite::of(sql)
        }
    }

    pub fn copy(&self, sql: &str) -> Result<Arc<CopyStatement>> {
        let parse = || CopyStatement::parse(sql).map(Arc::new);
        if sql.len() <= Self::MAX_CACHED_BYTES { self.copies.get_or_insert_with(sql, parse) } else { parse() }
    }
}
