//! The options of `COPY`, in both directions: their defaults, and which of them each direction accepts.

use datafusion::sql::sqlparser::ast::{CopyLegacyCsvOption, CopyLegacyOption, CopyOption};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use crate::values::syntax::{self, syntax_error};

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
    pub force_quote: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyHeader {
    Absent,
    Present,
    /// It is present, and must name the columns that are copied.
    Match,
}

/// Each option's name and arguments.
pub(super) type OptionList = Vec<(String, Vec<String>)>;

impl CopyFormat {
    fn named(name: &str) -> Option<Self> {
        match name.to_ascii_lowercase().as_str() {
            "text" => Some(Self::Text),
            "csv" => Some(Self::Csv),
            "binary" => Some(Self::Binary),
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

    pub(super) fn for_copy_from(options: &OptionList) -> Result<Self> {
        let invalid = |message: String| Error::invalid(SqlState::INVALID_PARAMETER, message);
        if let Some(name) = options.iter().map(|(name, _)| name).duplicates().next() {
            return Err(syntax_error(format!("the COPY option {name} is given more than once")));
        }
        let format =
            options.iter().find(|(name, _)| name == "format").map(|(_, format)| format.concat().to_ascii_lowercase());
        let format = match format {
            None => CopyFormat::Text,
            Some(name) => CopyFormat::named(&name).ok_or_else(|| invalid(format!("COPY has no format \"{name}\"")))?,
        };
        let mut copy = Self::defaults(format);
        let mut escape = None;
        let is_csv = format == CopyFormat::Csv;
        let is_delimited = format != CopyFormat::Binary;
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
                ("header", "" | "true" | "on" | "1") if is_delimited => copy.header = CopyHeader::Present,
                ("header", "match") if is_delimited => copy.header = CopyHeader::Match,
                ("delimiter", _) if is_delimited => copy.delimiter = byte()?,
                ("null", _) if is_delimited => copy.null.clone_from(&argument),
                ("quote", _) if is_csv => copy.quote = byte()?,
                ("escape", _) if is_csv => escape = Some(byte()?),
                ("force_null", _) if is_csv => copy.force_null.clone_from(arguments),
                ("force_not_null", _) if is_csv => copy.force_not_null.clone_from(arguments),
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

    pub fn for_copy_to(options: Vec<CopyOption>, legacy: Vec<CopyLegacyOption>) -> Result<Self> {
        let bad = |what: &dyn std::fmt::Display| {
            Error::invalid(SqlState::INVALID_PARAMETER, format!("COPY TO cannot use {what}"))
        };
        let byte = |letter: char| {
            u8::try_from(letter)
                .ok()
                .filter(|byte| byte.is_ascii() && !b"\r\n".contains(byte))
                .ok_or_else(|| bad(&letter))
        };
        let options: Vec<_> = options.into_iter().chain(modern(legacy)?).collect();
        let mut format = CopyFormat::Text;
        for option in &options {
            if let CopyOption::Format(name) = option {
                format = CopyFormat::named(&name.value).ok_or_else(|| bad(name))?;
            }
        }
        let mut copy = Self::defaults(format);
        let mut escape = None;
        for option in options {
            match option {
                CopyOption::Format(_) => {}
                CopyOption::Delimiter(letter) => copy.delimiter = byte(letter)?,
                CopyOption::Null(text) => copy.null = text,
                CopyOption::Header(wanted) => {
                    copy.header = if wanted { CopyHeader::Present } else { CopyHeader::Absent }
                }
                CopyOption::Quote(letter) => copy.quote = byte(letter)?,
                CopyOption::Escape(letter) => escape = Some(byte(letter)?),
                CopyOption::ForceQuote(columns) => {
                    copy.force_quote = columns.into_iter().map(|column| column.value).collect()
                }
                CopyOption::Encoding(name) if ["utf8", "utf-8"].contains(&&*name.to_lowercase()) => {}
                other => return Err(bad(&other)),
            }
        }
        if format == CopyFormat::Binary && copy.header != CopyHeader::Absent {
            return Err(bad(&"a header in binary"));
        }
        copy.escape = escape.unwrap_or(copy.quote);
        Ok(copy)
    }
}

/// `WITH CSV HEADER` is `(FORMAT csv, HEADER)`.
fn modern(legacy: Vec<CopyLegacyOption>) -> Result<Vec<CopyOption>> {
    let mut options = Vec::new();
    for option in legacy {
        match option {
            CopyLegacyOption::Binary => options.push(CopyOption::Format("binary".into())),
            CopyLegacyOption::Delimiter(letter) => options.push(CopyOption::Delimiter(letter)),
            CopyLegacyOption::Null(text) => options.push(CopyOption::Null(text)),
            CopyLegacyOption::Header => options.push(CopyOption::Header(true)),
            CopyLegacyOption::Csv(csv) => {
                options.push(CopyOption::Format("csv".into()));
                options.extend(csv.into_iter().map(|option| match option {
                    CopyLegacyCsvOption::Header => CopyOption::Header(true),
                    CopyLegacyCsvOption::Quote(letter) => CopyOption::Quote(letter),
                    CopyLegacyCsvOption::Escape(letter) => CopyOption::Escape(letter),
                    CopyLegacyCsvOption::ForceQuote(columns) => CopyOption::ForceQuote(columns),
                    CopyLegacyCsvOption::ForceNotNull(columns) => CopyOption::ForceNotNull(columns),
                }));
            }
            other => return Err(Error::unsupported(format!("COPY's option {other} is not supported"))),
        }
    }
    Ok(options)
}
