//! DataFusion's messages, in words that a user of SQL can act on.
//!
//! They name its own types, plan nodes and Rust structs. The common ones are replaced by what PostgreSQL would say. In
//! the others, Arrow's types get their SQL names, and a message that still shows DataFusion's insides is withheld.

use silt_core::Error;
use silt_core::error::SqlState;

/// A part of one of DataFusion's messages, and the error that it stands for.
#[rustfmt::skip]
const KNOWN: [(&str, SqlState, &str); 22] = [
    ("recursion limit reached", SqlState::TOO_COMPLEX, "the plan is too deep to be sent to another node"),
    ("Aggregate functions are not allowed in the WHERE", SqlState::GROUPING_ERROR, "aggregate functions are not allowed in WHERE"),
    ("Aggregate function calls cannot be nested", SqlState::GROUPING_ERROR, "aggregate function calls cannot be nested"),
    ("logical expression AggregateFunction", SqlState::GROUPING_ERROR, "aggregate functions are not allowed here"),
    ("logical expression WindowFunction", SqlState::WINDOWING_ERROR, "window functions are not allowed here"),
    ("to grouping function is not in grouping columns", SqlState::GROUPING_ERROR, "arguments to GROUPING must be grouping expressions"),
    ("Too many columns", SqlState::SYNTAX_ERROR, "subquery must return only one column"),
    ("queries have different number of columns", SqlState::SYNTAX_ERROR, "each query of a set operation must have the same number of columns"),
    ("Inconsistent data length across values list", SqlState::SYNTAX_ERROR, "VALUES lists must all be the same length"),
    ("Inconsistent data type across values list", SqlState::DATATYPE_MISMATCH, "the types in a column of VALUES cannot be matched"),
    ("non-boolean predicate", SqlState::DATATYPE_MISMATCH, "a condition must be of type boolean"),
    ("for logical boolean operation", SqlState::DATATYPE_MISMATCH, "the arguments of AND and OR must be of type boolean"),
    ("must appear in select list", SqlState::INVALID_COLUMN_REFERENCE, "for SELECT DISTINCT, ORDER BY expressions must appear in select list"),
    ("Order by column out of bounds", SqlState::INVALID_COLUMN_REFERENCE, "an ORDER BY position is not in select list"),
    ("Cannot find column with position", SqlState::INVALID_COLUMN_REFERENCE, "a GROUP BY position is not in select list"),
    ("names given as column alias", SqlState::INVALID_COLUMN_REFERENCE, "an alias must name all the columns of its table, and no more"),
    ("Unnest should be rewritten", SqlState::FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed here"),
    ("`retract_batch` is not implemented", SqlState::FEATURE_NOT_SUPPORTED, "this aggregate is supported only in a frame that starts at UNBOUNDED PRECEDING"),
    ("Multiple recursive references", SqlState::FEATURE_NOT_SUPPORTED, "a recursive query may read itself only once"),
    ("cannot be larger than end bound", SqlState::FEATURE_NOT_SUPPORTED, "a frame that ends before it starts is not supported"),
    ("FETCH clause is not supported", SqlState::FEATURE_NOT_SUPPORTED, "FETCH … WITH TIES is not supported"),
    ("<subquery>", SqlState::FEATURE_NOT_SUPPORTED, "this subquery is not supported: try a join"),
];

const WINDOW_FUNCTIONS: [&str; 8] =
    ["row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile", "lag", "lead"];

/// Longer names come before those that they contain.
const TYPE_NAMES: [(&str, &str); 19] = [
    ("Timestamp(µs, \"UTC\")", "timestamp with time zone"),
    ("Timestamp(µs, \"+00:00\")", "timestamp with time zone"),
    ("Timestamp(µs)", "timestamp"),
    ("Interval(MonthDayNano)", "interval"),
    ("Duration(µs)", "interval"),
    ("Time64(ns)", "time"),
    ("FixedSizeBinary(16)", "uuid"),
    ("Decimal128", "numeric"),
    ("Utf8View", "text"),
    ("LargeUtf8", "text"),
    ("Utf8", "text"),
    ("UInt64", "bigint"),
    ("Int16", "smallint"),
    ("Int32", "integer"),
    ("Int64", "bigint"),
    ("Float32", "real"),
    ("Float64", "double precision"),
    ("Date32", "date"),
    ("Boolean", "boolean"),
];

/// `code` is for a message that is not among the known ones.
pub(super) fn reworded(message: &str, code: SqlState) -> Error {
    if let Some(error) = known(message) {
        return error;
    }
    let line = message.lines().next().unwrap_or_default();
    let line =
        ["Execution error: ", "Error during planning: "].iter().fold(line.to_owned(), |line, it| line.replace(it, ""));
    let line = TYPE_NAMES.iter().fold(line, |line, (arrow, sql)| line.replace(arrow, sql));
    if !shows_insides(&line) {
        return Error::invalid(code, line);
    }
    tracing::debug!(message, "withheld a message of DataFusion's");
    Error::invalid(
        code,
        match code {
            SqlState::FEATURE_NOT_SUPPORTED => "this form of query is not supported",
            SqlState::OUT_OF_RANGE => "value out of range",
            SqlState::GROUPING_ERROR => {
                "a column must appear in the GROUP BY clause or be used in an aggregate function"
            }
            SqlState::UNDEFINED_FUNCTION => "no function or operator matches these argument types",
            SqlState::DATATYPE_MISMATCH => "the types of these values cannot be matched",
            _ if code.as_str().starts_with("22") => "a value is not valid for this operation",
            _ => "the query is not valid",
        },
    )
}

pub(super) fn known(message: &str) -> Option<Error> {
    let between = |start: &str, end: &str| Some(message.split_once(start)?.1.split_once(end)?.0);
    if let Some(column) = between("column \"", "\" must appear in the GROUP BY") {
        let message =
            format!("column \"{column}\" must appear in the GROUP BY clause or be used in an aggregate function");
        return Some(Error::invalid(SqlState::GROUPING_ERROR, message));
    }
    let misused = between("Invalid function '", "'");
    if let Some(function) = misused.filter(|name| WINDOW_FUNCTIONS.contains(name)) {
        let message = format!("window function {function} requires an OVER clause");
        return Some(Error::invalid(SqlState::WRONG_OBJECT_TYPE, message));
    }
    let function = misused.or(between("No function matches the given name and argument types '", "("));
    let function = function.or(between("Function '", "'")).or(between("No function matches ", "("));
    if let Some(function) = function {
        let message = format!("function {function} does not exist for these argument types");
        return Some(Error::invalid(SqlState::UNDEFINED_FUNCTION, message).with_hint(super::FUNCTION_HINT));
    }
    if let Some(table) = message.strip_prefix("Invalid qualifier ") {
        return Some(super::missing_from_entry(table));
    }
    KNOWN.iter().find(|(part, ..)| message.contains(part)).map(|(_, code, ours)| Error::invalid(*code, ours))
}

/// Whether it has a Rust struct, a name in camel case such as a plan node's, or a name that the planner made up.
fn shows_insides(message: &str) -> bool {
    // What is in quotes is a value or a name from the query.
    let mut unquoted = message.split(['\'', '"']).step_by(2);
    unquoted.any(|text| {
        let has_hump =
            text.as_bytes().windows(2).any(|pair| pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase());
        let marks = [" { ", "Some(", "List(", "Struct(", "Ident", "__", "named_cast", "typed_case", "Arrow", "coerc"];
        has_hump || marks.iter().any(|mark| text.contains(mark))
    })
}
