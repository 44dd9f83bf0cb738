//! The text of a `COPY … FROM STDIN`. sqlparser's own rule expects rows after it, and lacks many spellings of options.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::Ident;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::options::{CopyFormat, CopyOptions, OptionList};
use crate::values::syntax::{self, syntax_error};

#[derive(Debug)]
pub(crate) struct CopyStatement {
    pub(super) table: String,
    /// Empty for all of them.
    pub(super) columns: Vec<String>,
    pub(super) options: Arc<CopyOptions>,
}

impl CopyStatement {
    /// Whether it is binary, and how many columns it names.
    pub fn outline(&self) -> (bool, usize) {
        (self.options.format == CopyFormat::Binary, self.columns.len())
    }

    pub fn parse(sql: &str) -> Result<Self> {
        let parser = &mut Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).map_err(syntax_error)?;
        parser.expect_keyword(Keyword::COPY).map_err(syntax_error)?;
        let table = syntax::relation(&parser.parse_object_name(false).map_err(syntax_error)?)?;
        let columns =
            if parser.consume_token(&Token::LParen) { names(parser, true).map_err(syntax_error)? } else { vec![] };
        if let Some(name) = columns.iter().duplicates().next() {
            return Err(Error::invalid(
                SqlState::DUPLICATE_COLUMN,
                format!("column \"{name}\" is given more than once"),
            ));
        }
        parser.expect_keyword(Keyword::FROM).map_err(syntax_error)?;
        if !parser.parse_keyword(Keyword::STDIN) {
            return Err(Error::invalid(
                SqlState::NOT_ALLOWED,
                "COPY reads only from STDIN; in psql, use \\copy for a file",
            ));
        }
        let _ = parser.parse_keyword(Keyword::WITH);
        let options = if parser.consume_token(&Token::LParen) { options(parser) } else { old_options(parser) };
        let options = options.map_err(syntax_error)?;
        syntax::refuse(parser.peek_keyword(Keyword::WHERE), "COPY … WHERE")?;
        while parser.consume_token(&Token::SemiColon) {}
        parser.expect_token(&Token::EOF).map_err(syntax_error)?;
        Ok(Self { table, columns, options: Arc::new(CopyOptions::for_copy_from(&options)?) })
    }
}

fn names(parser: &mut Parser<'_>, in_parentheses: bool) -> Result<Vec<String>, ParserError> {
    let names: Vec<Ident> = parser.parse_comma_separated(Parser::parse_identifier)?;
    if in_parentheses {
        parser.expect_token(&Token::RParen)?;
    }
    Ok(names.iter().map(syntax::name).collect())
}

fn argument(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    let next = parser.next_token();
    match next.token {
        Token::Word(word) => Ok(word.value),
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::Number(text, _) => Ok(text),
        Token::Mul => Ok("*".to_owned()),
        _ => parser.expected("the value of an option", next),
    }
}

/// `(FORMAT csv, HEADER, FORCE_NULL (a, b))`, after its first parenthesis.
fn options(parser: &mut Parser<'_>) -> Result<OptionList, ParserError> {
    let options = parser.parse_comma_separated(|parser| {
        let name = argument(parser)?.to_ascii_lowercase();
        let arguments = match parser.peek_token().token {
            Token::Comma | Token::RParen => vec![],
            _ if parser.consume_token(&Token::LParen) => names(parser, true)?,
            _ => vec![argument(parser)?],
        };
        Ok((name, arguments))
    })?;
    parser.expect_token(&Token::RParen).map(|_| options)
}

/// `CSV HEADER DELIMITER AS ';' FORCE NOT NULL a, b`.
fn old_options(parser: &mut Parser<'_>) -> Result<OptionList, ParserError> {
    let mut options = Vec::new();
    while matches!(parser.peek_token().token, Token::Word(word) if word.keyword != Keyword::WHERE) {
        let word = argument(parser)?.to_ascii_lowercase();
        options.push(match word.as_str() {
            "csv" | "binary" => ("format".to_owned(), vec![word]),
            "header" | "freeze" => (word, vec![]),
            "force" => {
                let name = if parser.parse_keyword(Keyword::NOT) { "force_not_null" } else { "force_null" };
                parser.expect_keyword(Keyword::NULL)?;
                (name.to_owned(), names(parser, false)?)
            }
            _ => {
                let _ = parser.parse_keyword(Keyword::AS);
                (word, vec![argument(parser)?])
            }
        });
    }
    Ok(options)
}
