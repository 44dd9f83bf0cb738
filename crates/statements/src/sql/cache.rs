//! The parse cache.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::Statement;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use silt_core::Result;
use silt_host::Cores;

use super::copy::CopyStatement;

/// Statements that clients send again and again, by their text.
pub(super) struct ParseCache {
    statements: Cache<String, Arc<Statement>, TextLength>,
    copies: Cache<String, Arc<CopyStatement>>,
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

    #[expect(clippy::disallowed_methods, reason = "the text is the client's own")]
    pub async fn statement(&self, sql: &str, cores: &Cores) -> Result<Arc<Statement>> {
        if sql.len() > Self::MAX_INLINE_BYTES {
            let sql = sql.to_owned();
            cores.foreground(move || silt_query::parse(&sql).map(Arc::new)).await
        } else if sql.len() <= Self::MAX_CACHED_BYTES && sql.contains('$') {
            self.statements.get_or_insert_with(sql, || silt_query::parse(sql).map(Arc::new))
        } else {
            // Its values are in its text, so it will not come again.
            silt_query::parse(sql).map(Arc::new)
        }
    }

    pub fn copy(&self, sql: &str) -> Result<Arc<CopyStatement>> {
        let parse = || CopyStatement::parse(sql).map(Arc::new);
        if sql.len() <= Self::MAX_CACHED_BYTES { self.copies.get_or_insert_with(sql, parse) } else { parse() }
    }
}
