//! The options of `COPY`, in both directions: their spellings, their defaults, and which of them each direction accepts.
//!
//! They are read here from tokens, because sqlparser's own rule lacks many of the spellings that clients use.

use datafusion::sql::sqlparser::ast::Ident;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_txn::values::syntax::{self, syntax_error};

/// Stands for every column in a list of columns.
const ALL_COLUMNS: &str = "*";
const KNOWN_OPTIONS: [&str; 11] = [
    "freeze",
    "on_error",
    "encoding",
    "header",
    "delimiter",
    "null",
    "quote",
    "escape",
    "force_null",
    "force_not_null",
    "force_quote",
];

#[derive(Debug)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub header: CopyHeader,
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    pub null: String,
    pub force_null: Vec<String>,
    pub force_not_null: Vec<String>,
    force_quote: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
    /// One object for each row. It can only be read.
    Json,
    /// It is only for object storage.
    Parquet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyHeader {
    Absent,
    Present,
    /// It is present, and must name the columns that are copied.
    Match,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CopyDirection {
    From,
    To,
    ToObjects,
}

/// Each option's name and arguments.
type OptionList = Vec<(String, Vec<String>)>;

impl CopyFormat {
    fn named(name: &str) -> Option<Self> {
        match name.to_ascii_lowercase().as_str() {
            "text" => Some(Self::Text),
            "csv" => Some(Self::Csv),
            "binary" => Some(Self::Binary),
            "json" => Some(Self::Json),
            "parquet" => Some(Self::Parquet),
            _ => None,
        }
    }
}

impl CopyOptions {
    fn defaults(format: CopyFormat) -> Self {
        let (delimiter, null) = if format == CopyFormat::Csv { (b',', "") } else { (b'\t', "\\N") };
        Self {
            format,
            header: CopyHeader::Absent,
            delimiter,
            quote: b'"',
            escape: b'"',
            null: null.to_owned(),
            force_null: Vec::new(),
            force_not_null: Vec::new(),
            force_quote: Vec::new(),
        }
    }

    /// Reads the text that follows `TO STDOUT`.
    pub fn for_copy_to(text: &str) -> Result<Self> {
        let options = Self::parse(text, CopyDirection::To)?;
        syntax::refuse(
            matches!(options.format, CopyFormat::Json | CopyFormat::Parquet),
            "this format in COPY TO STDOUT",
        )?;
        Ok(options)
    }

    /// Checks the text that follows `TO 's3://…'`.
    pub fn check_for_export(text: &str) -> Result<()> {
        let format = Self::parse(text, CopyDirection::ToObjects)?.format;
        syntax::refuse(format != CopyFormat::Parquet, "COPY to object storage in any format but parquet")
    }

    #[expect(clippy::disallowed_methods, reason = "the text is the client's own")]
    fn parse(text: &str, direction: CopyDirection) -> Result<Self> {
        Self::read(&mut Parser::new(&PostgreSqlDialect {}).try_with_sql(text).map_err(syntax_error)?, direction)
    }

    /// Whether `COPY … TO` must quote this column's values even where they need no quotes.
    pub fn forces_quotes(&self, column: &str) -> bool {
        self.force_quote.iter().any(|forced| forced == column || forced == ALL_COLUMNS)
    }

    /// Reads the rest of a statement, after its `STDIN`, `STDOUT` or location.
    pub(super) fn read(parser: &mut Parser<'_>, direction: CopyDirection) -> Result<Self> {
        let _ = parser.parse_keyword(Keyword::WITH);
        let options = if parser.consume_token(&Token::LParen) { listed_options(parser) } else { old_options(parser) };
        let options = options.map_err(syntax_error)?;
        syntax::refuse(parser.peek_keyword(Keyword::WHERE), "COPY … WHERE")?;
        while parser.consume_token(&Token::SemiColon) {}
        parser.expect_token(&Token::EOF).map_err(syntax_error)?;
        Self::from_list(&options, direction)
    }

    fn from_list(options: &OptionList, direction: CopyDirection) -> Result<Self> {
        let invalid = |message: String| Error::invalid(SqlState::INVALID_PARAMETER, message);
        if let Some(name) = options.iter().map(|(name, _)| name).duplicates().next() {
            return Err(syntax_error(format!("the COPY option {name} is given more than once")));
        }
        let format =
            options.iter().find(|(name, _)| name == "format").map(|(_, format)| format.concat().to_ascii_lowercase());
        let format = match format {
            None if direction == CopyDirection::ToObjects => CopyFormat::Parquet,
            None => CopyFormat::Text,
            Some(name) => CopyFormat::named(&name).ok_or_else(|| invalid(format!("COPY has no format \"{name}\"")))?,
        };
        let mut copy = Self::defaults(format);
        let mut escape = None;
        let is_from = direction == CopyDirection::From;
        let is_csv = format == CopyFormat::Csv;
        let is_delimited = is_csv || format == CopyFormat::Text;
        for (name, arguments) in options {
            let argument = arguments.concat();
            let byte = || match *argument.as_bytes() {
                [byte] if !b"\r\n\0".contains(&byte) => Ok(byte),
                _ => Err(invalid(format!("COPY's {name} must be one byte, and not a line break"))),
            };
            match (name.as_str(), argument.to_ascii_lowercase().as_str()) {
                // FREEZE is only a hint.
                ("freeze", _) | ("on_error", "stop") if is_from => {}
                ("format", _) | ("encoding", "utf8" | "utf-8" | "unicode") => {}
                ("header", "false" | "off" | "0") => {}
                ("header", "" | "true" | "on" | "1") if is_delimited => copy.header = CopyHeader::Present,
                ("header", "match") if is_delimited && is_from => copy.header = CopyHeader::Match,
                ("delimiter", _) if is_delimited => copy.delimiter = byte()?,
                ("null", _) if is_delimited => copy.null.clone_from(&argument),
                ("quote", _) if is_csv => copy.quote = byte()?,
                ("escape", _) if is_csv => escape = Some(byte()?),
                ("force_null", _) if is_csv && is_from => copy.force_null.clone_from(arguments),
                ("force_not_null", _) if is_csv && is_from => copy.force_not_null.clone_from(arguments),
                ("force_quote", _) if is_csv && !is_from => copy.force_quote.clone_from(arguments),
                // The value of an option that Silt does not know may be a secret.
                (name, _) if !KNOWN_OPTIONS.contains(&name) => {
                    return Err(syntax::unsupported(format!("the COPY option {name}")));
                }
                _ => return Err(syntax::unsupported(format!("in this COPY, the option {name} {argument}").trim_end())),
            }
        }
        copy.escape = escape.unwrap_or(copy.quote);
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

pub(super) fn names(parser: &mut Parser<'_>, in_parentheses: bool) -> Result<Vec<String>, ParserError> {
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
        Token::Mul => Ok(ALL_COLUMNS.to_owned()),
        _ => parser.expected("the value of an option", next),
    }
}

/// Reads a list such as `(FORMAT csv, HEADER, FORCE_NULL (a, b))`, whose first parenthesis has been consumed.
fn listed_options(parser: &mut Parser<'_>) -> Result<OptionList, ParserError> {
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

/// Reads the older spelling, such as `CSV HEADER DELIMITER AS ';' FORCE NOT NULL a, b`, and gives each option its newer name.
fn old_options(parser: &mut Parser<'_>) -> Result<OptionList, ParserError> {
    let mut options = Vec::new();
    while matches!(parser.peek_token().token, Token::Word(word) if word.keyword != Keyword::WHERE) {
        let word = argument(parser)?.to_ascii_lowercase();
        options.push(match word.as_str() {
            "csv" | "binary" => ("format".to_owned(), vec![word]),
            "header" | "freeze" => (word, vec![]),
            "force" if parser.parse_keyword(Keyword::QUOTE) => {
                let columns = if parser.consume_token(&Token::Mul) {
                    vec![ALL_COLUMNS.to_owned()]
                } else {
                    names(parser, false)?
                };
                ("force_quote".to_owned(), columns)
            }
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
