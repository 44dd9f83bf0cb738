//! The text of a `COPY … FROM STDIN`. sqlparser's own rule expects rows after it, and lacks many spellings of options.

use datafusion::sql::sqlparser::ast::Ident;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use crate::values::syntax::{self, syntax_error};

#[derive(Debug)]
pub(crate) struct CopyStatement {
    pub(super) table: String,
    /// Empty for all of them.
    pub columns: Vec<String>,
    pub format: CopyFormat,
    pub(super) header: CopyHeader,
    pub(super) delimiter: u8,
    pub(super) quote: u8,
    pub(super) escape: u8,
    pub(super) null: String,
    pub(super) force_null: Vec<String>,
    pub(super) force_not_null: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CopyHeader {
    Absent,
    Skip,
    Match,
}

/// Each option's name and arguments.
type OptionList = Vec<(String, Vec<String>)>;

impl CopyStatement {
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
        Self::with_options(table, columns, &options)
    }

    fn with_options(table: String, columns: Vec<String>, options: &OptionList) -> Result<Self> {
        let invalid = |message: String| Error::invalid(SqlState::INVALID_PARAMETER, message);
        if let Some(name) = options.iter().map(|(name, _)| name).duplicates().next() {
            return Err(syntax_error(format!("the COPY option {name} is given more than once")));
        }
        let format =
            options.iter().find(|(name, _)| name == "format").map(|(_, format)| format.concat().to_ascii_lowercase());
        let (format, delimiter, null) = match format.as_deref() {
            None | Some("text") => (CopyFormat::Text, b'\t', "\\N"),
            Some("csv") => (CopyFormat::Csv, b',', ""),
            Some("binary") => (CopyFormat::Binary, 0, ""),
            Some(other) => return Err(invalid(format!("COPY has no format \"{other}\""))),
        };
        let (header, null, force_null, force_not_null) = (CopyHeader::Absent, null.to_owned(), vec![], vec![]);
        let mut copy = Self {
            table,
            columns,
            format,
            header,
            delimiter,
            quote: b'"',
            escape: 0,
            null,
            force_null,
            force_not_null,
        };
        let (is_csv, is_delimited) = (format == CopyFormat::Csv, format != CopyFormat::Binary);
        for (name, arguments) in options {
            let argument = arguments.concat();
            let byte = || match *argument.as_bytes() {
                [byte] if !b"\r\n\0".contains(&byte) => Ok(byte),
                _ => Err(invalid(format!("COPY's {name} must be one byte, and not a line break"))),
            };
            match (name.as_str(), argument.to_ascii_lowercase().as_str()) {
                // FREEZE is only a hint.
                ("format" | "freeze", _) | ("encoding", "utf8" | "utf-8" | "unicode") | ("on_error", "stop") => {}
                ("header", "false" | "off" | "0") => {}
                ("header", "" | "true" | "on" | "1") if is_delimited => copy.header = CopyHeader::Skip,
                ("header", "match") if is_delimited => copy.header = CopyHeader::Match,
                ("delimiter", _) if is_delimited => copy.delimiter = byte()?,
                ("null", _) if is_delimited => copy.null.clone_from(&argument),
                ("quote", _) if is_csv => copy.quote = byte()?,
                ("escape", _) if is_csv => copy.escape = byte()?,
                ("force_null", _) if is_csv => copy.force_null.clone_from(arguments),
                ("force_not_null", _) if is_csv => copy.force_not_null.clone_from(arguments),
                _ => return Err(syntax::unsupported(format!("in this COPY, the option {name} {argument}").trim_end())),
            }
        }
        if copy.escape == 0 {
            copy.escape = copy.quote;
        }
        let is_taken = |byte: u8| {
            if is_csv { byte == copy.quote } else { matches!(byte, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') }
        };
        let is_in_null = |byte: u8| copy.null.as_bytes().contains(&byte);
        if is_taken(copy.delimiter) || is_in_null(copy.delimiter) || (is_csv && is_in_null(copy.quote)) {
            return Err(invalid("COPY's delimiter, quote and null cannot be told apart".to_owned()));
        }
        Ok(copy)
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
