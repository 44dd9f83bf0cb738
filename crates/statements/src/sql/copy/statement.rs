//! The text of a `COPY … FROM`. sqlparser's own rule expects rows after it, and lacks many spellings of options.

use std::sync::{Arc, Weak};

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Error, Result, Schema};
use silt_store::BucketLocation;
use silt_txn::values::syntax::{self, syntax_error};

use super::direct::DirectPlan;
use super::options::{CopyDirection, CopyFormat, CopyOptions, names};
use super::row::CopyRow;

#[derive(Debug)]
pub struct CopyStatement {
    pub(super) table: WrittenName,
    /// Empty for all of them.
    pub(super) columns: Vec<String>,
    pub(super) options: Arc<CopyOptions>,
    /// Absent for `STDIN`.
    pub(super) location: Option<BucketLocation>,
    /// Whether the location ends in a slash, and so does not mean an object of that name.
    pub(super) is_folder: bool,
    /// The schema that it last loaded, and whether that can be done directly.
    plan: Mutex<(Weak<Schema>, Option<Arc<DirectPlan>>)>,
}

impl CopyStatement {
    /// Whether it is binary, and how many columns it names.
    pub fn outline(&self) -> (bool, usize) {
        (self.options.format == CopyFormat::Binary, self.columns.len())
    }

    pub(super) fn direct_plan(&self, schema: &Arc<Schema>) -> Option<Arc<DirectPlan>> {
        let (planned_for, plan) = &*self.plan.lock();
        plan.as_ref().filter(|_| planned_for.as_ptr() == Arc::as_ptr(schema)).cloned()
    }

    /// Makes the plan for the schema of a decoder's table, unless it has tried to before.
    pub(super) fn plan_for(&self, row: &CopyRow) -> Option<Arc<DirectPlan>> {
        let (schema, mut kept) = (&row.writer.table.schema, self.plan.lock());
        if kept.0.as_ptr() != Arc::as_ptr(schema) {
            *kept = (Arc::downgrade(schema), DirectPlan::new(&self.options, row).map(Arc::new));
        }
        kept.1.clone()
    }

    #[expect(clippy::disallowed_methods, reason = "the text is the client's own")]
    pub fn parse(sql: &str) -> Result<Self> {
        let parser = &mut Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).map_err(syntax_error)?;
        parser.expect_keyword(Keyword::COPY).map_err(syntax_error)?;
        let table = syntax::written(&parser.parse_object_name(false).map_err(syntax_error)?)?;
        let columns =
            if parser.consume_token(&Token::LParen) { names(parser, true).map_err(syntax_error)? } else { vec![] };
        if let Some(name) = columns.iter().duplicates().next() {
            return Err(Error::invalid(
                SqlState::DUPLICATE_COLUMN,
                format!("column \"{name}\" is given more than once"),
            ));
        }
        parser.expect_keyword(Keyword::FROM).map_err(syntax_error)?;
        let (location, is_folder) = match parser.next_token().token {
            Token::Word(word) if word.keyword == Keyword::STDIN => (None, false),
            Token::SingleQuotedString(url) | Token::EscapedStringLiteral(url) if url.contains("://") => {
                (Some(url.parse()?), url.ends_with('/'))
            }
            _ => {
                let message = "COPY reads only from STDIN or from s3://…; for a file, use silt load or psql's \\copy";
                return Err(Error::invalid(SqlState::NOT_ALLOWED, message));
            }
        };
        let direction = if location.is_some() { CopyDirection::FromObjects } else { CopyDirection::From };
        let options = CopyOptions::read(parser, direction)?;
        syntax::refuse(
            location.is_none() && options.format == CopyFormat::Parquet,
            "COPY FROM STDIN in the format parquet",
        )?;
        Ok(Self { table, columns, options: Arc::new(options), location, is_folder, plan: Mutex::default() })
    }
}
