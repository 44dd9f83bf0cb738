//! Errors into and out of DataFusion.
//!
//! Ours pass through it unchanged. Its own carry few distinctions, so their SQLSTATE is read off their wording;
//! `tests/sql/errors.slt` notices when an upgrade changes that.

mod wording;

use datafusion::arrow::error::ArrowError;
use datafusion::common::{Column, DataFusionError, SchemaError, Span};
use itertools::Itertools;
use silt_core::Error;
use silt_core::error::{Near, SqlState};
use tokio::task::JoinError;

use self::wording::reworded;

/// PostgreSQL's hint for a call that fits no signature.
pub(crate) const FUNCTION_HINT: &str =
    "No function matches the given name and argument types. You might need to add explicit type casts.";

/// Marks a refusal of memory that other queries caused. It cannot be one of our errors, or no operator would spill for it.
pub const CROWDED_OUT: &str = "other queries leave too little memory";
/// Marks a refusal of memory that the operator can do without.
pub const SHOULD_SPILL: &str = ", which should spill";

pub fn to_datafusion(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub fn from_datafusion(error: DataFusionError) -> Error {
    let mut causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    if let Some(ours) = causes.find_map(|cause| cause.downcast_ref::<Error>()) {
        return ours.clone();
    }
    match error.find_root() {
        DataFusionError::SQL(error, _) => reworded(&error.to_string(), SqlState::SYNTAX_ERROR),
        DataFusionError::NotImplemented(message) => reworded(message, SqlState::FEATURE_NOT_SUPPORTED),
        // DataFusion has found a fault in a plan of its own, and prints all of it.
        DataFusionError::Plan(message) if message.starts_with("Plan: [") => internal(message),
        DataFusionError::Plan(message) => by_wording(message, SqlState::SYNTAX_OR_ACCESS),
        DataFusionError::Execution(message) => by_wording(message, SqlState::DATA_EXCEPTION),
        DataFusionError::SchemaError(error, _) => from_schema(error),
        DataFusionError::ArrowError(error, _) => from_arrow(error),
        DataFusionError::ExecutionJoin(error) => from_join(error),
        DataFusionError::ResourcesExhausted(message) if message.contains(CROWDED_OUT) => Error::over_budget(message),
        DataFusionError::ResourcesExhausted(message) => Error::invalid(SqlState::OUT_OF_MEMORY, message),
        // Some mistakes in a query are reported as bugs in DataFusion.
        DataFusionError::Internal(message) => match code_of(message) {
            Some(code) => reworded(message, code),
            None => wording::known(message).unwrap_or_else(|| internal(message)),
        },
        DataFusionError::External(error) if error.to_string().starts_with("regex") => {
            Error::invalid(SqlState::INVALID_PARAMETER, error)
        }
        other => Error::internal(other),
    }
}

/// The details mean nothing to a user, and so go to the log.
fn internal(details: &str) -> Error {
    tracing::error!(details, "DataFusion has failed");
    Error::internal("the query met a fault in the query engine").with_hint("The log of the query node has the details.")
}

/// The start of a piece of a statement, or with `is_end` its end, as a landmark for what an error names.
pub fn near(span: Span, is_end: bool, is_before: bool) -> Near {
    let place = if is_end { span.end } else { span.start };
    Near { line: place.line as u32, column: place.column as u32, is_before }
}

/// A hint with the one or two names that are nearest to a misspelled one, if any is near enough.
pub fn similar_names<'a>(kind: &str, wanted: &str, names: impl Iterator<Item = (&'a str, String)>) -> Option<String> {
    let distance = |name: &str| strsim::damerau_levenshtein(&wanted.to_lowercase(), &name.to_lowercase());
    let scored = names.filter(|_| wanted.len() < 256).map(|(name, shown)| (distance(name), shown));
    let near = scored.filter(|(distance, _)| *distance <= (wanted.chars().count() / 2).min(3));
    let best = near
        .min_set_by_key(|(distance, _)| *distance)
        .into_iter()
        .map(|(_, shown)| shown)
        .sorted()
        .dedup()
        .collect_vec();
    let choices = best.iter().map(|name| format!("the {kind} \"{name}\"")).join(" or ");
    (1..=2).contains(&best.len()).then(|| format!("Perhaps you meant to reference {choices}."))
}

/// A task that someone still waits for is cancelled only when its node shuts down.
pub fn from_join(error: &JoinError) -> Error {
    if error.is_cancelled() {
        Error::retry("a node that ran the query is shutting down")
    } else {
        Error::internal(error)
    }
}

pub fn from_arrow(error: &ArrowError) -> Error {
    match error {
        ArrowError::DivideByZero => Error::invalid(SqlState::DIVISION_BY_ZERO, "division by zero"),
        ArrowError::ArithmeticOverflow(message) => {
            Error::invalid(SqlState::OUT_OF_RANGE, format!("value out of range: {message}"))
        }
        ArrowError::CastError(message) | ArrowError::ParseError(message) => by_wording(message, SqlState::INVALID_TEXT),
        ArrowError::InvalidArgumentError(message) | ArrowError::ComputeError(message) => {
            by_wording(message, SqlState::DATA_EXCEPTION)
        }
        ArrowError::NotYetImplemented(message) => reworded(message, SqlState::FEATURE_NOT_SUPPORTED),
        ArrowError::MemoryError(_) | ArrowError::OffsetOverflowError(_) => {
            Error::invalid(SqlState::LIMIT_EXCEEDED, error)
        }
        other => Error::internal(other),
    }
}

fn from_schema(error: &SchemaError) -> Error {
    match error {
        SchemaError::FieldNotFound { field, valid_fields } => {
            no_such_column(field, valid_fields).with_near(field.spans.first().map(|span| near(span, false, false)))
        }
        SchemaError::AmbiguousReference { field } => {
            Error::invalid(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{field}\" is ambiguous"))
                .with_near(field.spans.first().map(|span| near(span, false, false)))
        }
        SchemaError::DuplicateQualifiedField { qualifier, name } => {
            let message =
                format!("column \"{qualifier}.{name}\" is there twice: give one table or column another name");
            Error::invalid(SqlState::DUPLICATE_COLUMN, message)
        }
        SchemaError::DuplicateUnqualifiedField { .. } => {
            Error::invalid(SqlState::DUPLICATE_COLUMN, "two columns have the same name: give one of them another")
        }
    }
}

fn no_such_column(wanted: &Column, columns: &[Column]) -> Error {
    let table = |column: &Column| column.relation.as_ref().map(|table| table.table().to_owned());
    if let Some(missing) = table(wanted).filter(|_| columns.iter().all(|column| table(column) != table(wanted))) {
        return missing_from_entry(&missing);
    }
    let error = Error::invalid(SqlState::UNDEFINED_COLUMN, format!("column \"{wanted}\" does not exist"));
    // The columns of the select list are among them, without a table.
    let names =
        columns.iter().filter_map(|column| Some((&*column.name, format!("{}.{}", table(column)?, column.name))));
    similar_names("column", &wanted.name, names).into_iter().fold(error, Error::with_hint)
}

fn missing_from_entry(table: &str) -> Error {
    Error::invalid(SqlState::UNDEFINED_TABLE, format!("missing FROM-clause entry for table \"{table}\""))
}

fn by_wording(message: &str, otherwise: SqlState) -> Error {
    reworded(message, code_of(message).unwrap_or(otherwise))
}

fn code_of(message: &str) -> Option<SqlState> {
    const WORDINGS: [(SqlState, &[&str]); 8] = [
        (SqlState::CARDINALITY_VIOLATION, &["more than one row"]),
        (SqlState::OUT_OF_RANGE, &["overflow", "too large to store", "too small to store", "can't cast value"]),
        (SqlState::OUT_OF_RANGE, &["is out of range int"]),
        (SqlState::GROUPING_ERROR, &["group by", "aggregate functions are not allowed"]),
        (SqlState::FEATURE_NOT_SUPPORTED, &["correlated"]),
        (SqlState::UNDEFINED_FUNCTION, &["invalid function", "no function matches", "cannot infer common"]),
        (SqlState::UNDEFINED_FUNCTION, &["cannot coerce", "cannot get result type", "failed to match any signature"]),
        (SqlState::DATATYPE_MISMATCH, &["coerc", "non-boolean predicate", "incompatible inputs", "but received"]),
    ];
    let message = message.to_lowercase();
    WORDINGS.iter().find(|(_, words)| words.iter().any(|word| message.contains(word))).map(|(code, _)| *code)
}
