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
use silt_core::{ColumnType, Error, Result};
use silt_files::csv::{CsvHeader, CsvOptions};
use silt_files::text::Charset;
use silt_sql::types::{DateOrder, declared};
use silt_txn::values::syntax::{self, syntax_error};

/// Stands for every column in a list of columns.
const ALL_COLUMNS: &str = "*";
const MAX_PATH_BYTES: usize = 4096;
/// A type's name is within a string, so the limits on a statement's nesting have not seen it.
const MAX_TYPE_BYTES: usize = 64;
const KNOWN_OPTIONS: [&str; 16] = [
    "append",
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
    "detect",
    "date_order",
    "round_keys",
    "skip",
];

#[derive(Debug)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub header: CopyHeader,
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    pub null: String,
    force_null: Vec<String>,
    force_not_null: Vec<String>,
    force_quote: Vec<String>,
    pub(super) file: FileOptions,
}

/// The options that only a load of files has. Its files are objects, or else it has the option `FILE`.
#[derive(Debug)]
pub(super) struct FileOptions {
    /// The path of the file that a client sends.
    pub path: Option<String>,
    /// The types of the fields, if that file is Parquet. It is not a stream, so the client sends its values in binary.
    pub types: Vec<ColumnType>,
    pub csv: CsvOptions,
    pub charset: Charset,
    pub date_order: Option<DateOrder>,
    /// Whether to match a header by name, and to refuse what is ambiguous where PostgreSQL would take a default.
    pub detects: bool,
    pub rounds_keys: bool,
    /// Whether it must be a bulk load, even if the table has rows.
    pub appends: bool,
}

/// The `FORCE_NULL` and `FORCE_NOT_NULL` of one field.
#[derive(Clone, Copy, Default)]
pub(super) struct Forced {
    null: bool,
    not_null: bool,
}

impl Forced {
    /// Whether a field is null, given whether its value and its bare spelling are those of a null.
    #[inline]
    pub fn is_null(self, is_quoted: bool, has_null_value: bool, has_null_spelling: bool) -> bool {
        if self.null && is_quoted { has_null_value } else { !self.not_null && has_null_spelling }
    }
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
    FromObjects,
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
            file: FileOptions {
                path: None,
                types: Vec::new(),
                csv: CsvOptions::default(),
                charset: Charset::UTF_8,
                date_order: None,
                detects: false,
                rounds_keys: false,
                appends: false,
            },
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

    /// What is forced on each of these columns. It is empty if nothing is.
    pub(super) fn forced(&self, columns: impl Iterator<Item = String>) -> Result<Vec<Forced>> {
        if !self.forces_nulls() {
            return Ok(Vec::new());
        }
        let mut named = self.force_null.iter().chain(&self.force_not_null);
        let columns = Vec::from_iter(columns);
        if let Some(name) = named.find(|&name| name != ALL_COLUMNS && !columns.contains(name)) {
            return Err(Error::invalid(SqlState::INVALID_COLUMN_REFERENCE, format!("column \"{name}\" is not copied")));
        }
        let is_in = |list: &[String], name| list.iter().any(|listed| listed == ALL_COLUMNS || listed == name);
        let forced = |name| Forced { null: is_in(&self.force_null, name), not_null: is_in(&self.force_not_null, name) };
        Ok(columns.iter().map(forced).collect())
    }

    pub(super) fn forces_nulls(&self) -> bool {
        !(self.force_null.is_empty() && self.force_not_null.is_empty())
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
        let is_from = matches!(direction, CopyDirection::From | CopyDirection::FromObjects);
        let is_sent_file = direction == CopyDirection::From && options.iter().any(|(name, _)| name == "file");
        let is_file = is_sent_file || direction == CopyDirection::FromObjects;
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
                ("delimiter", _) if is_delimited => copy.file.csv.delimiter = Some(byte()?),
                ("null", _) if is_delimited => copy.null.clone_from(&argument),
                ("quote", "") if is_csv && is_file => copy.file.csv.quote = None,
                ("quote", _) if is_csv => copy.file.csv.quote = Some(byte()?),
                ("escape", _) if is_csv => copy.file.csv.escape = Some(byte()?),
                ("file", _) if is_sent_file && argument.len() <= MAX_PATH_BYTES => copy.file.path = Some(argument),
                ("types", _) if is_sent_file && format == CopyFormat::Binary => {
                    copy.file.types = arguments.iter().map(|name| type_named(name)).collect::<Result<_>>()?;
                }
                ("detect" | "round_keys" | "append", "false" | "off" | "0") if is_file => {}
                ("append", "" | "true" | "on" | "1") if direction == CopyDirection::FromObjects => {
                    copy.file.appends = true
                }
                ("detect", "" | "true" | "on" | "1") if is_file => copy.file.detects = true,
                ("round_keys", "" | "true" | "on" | "1") if is_file => copy.file.rounds_keys = true,
                ("date_order", name) if is_file && let Some(order) = DateOrder::named(name) => {
                    copy.file.date_order = Some(order);
                }
                ("encoding", name) if is_file && let Some(charset) = Charset::named(name) => {
                    copy.file.charset = charset
                }
                ("skip", count)
                    if is_file
                        && is_csv
                        && let Ok(count) = count.parse() =>
                {
                    copy.file.csv.skipped_lines = count
                }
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
        let csv = &mut copy.file.csv;
        copy.delimiter = csv.delimiter.unwrap_or(copy.delimiter);
        copy.quote = csv.quote.unwrap_or(copy.quote);
        copy.escape = csv.escape.unwrap_or(copy.quote);
        csv.header = match copy.header {
            CopyHeader::Absent => CsvHeader::Absent,
            CopyHeader::Present if copy.file.detects => CsvHeader::Followed,
            CopyHeader::Present => CsvHeader::Ignored,
            CopyHeader::Match => CsvHeader::Checked,
        };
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

#[expect(clippy::disallowed_methods, reason = "the text is the client's own")]
fn type_named(name: &str) -> Result<ColumnType> {
    syntax::refuse(name.len() > MAX_TYPE_BYTES, "so long a name of a type")?;
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(name).map_err(syntax_error)?;
    declared::declared_type(&parser.parse_data_type().map_err(syntax_error)?)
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
