//! Errors into and out of DataFusion.
//!
//! Ours pass through it unchanged. Its own carry few distinctions, so their SQLSTATE is read off their wording;
//! `tests/sql/errors.slt` notices when an upgrade changes that.

use datafusion::arrow::error::ArrowError;
use datafusion::common::{DataFusionError, SchemaError};
use silt_core::Error;
use silt_core::error::SqlState;
use tokio::task::JoinError;

pub fn to_datafusion(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub fn from_datafusion(error: DataFusionError) -> Error {
    let mut causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    if let Some(ours) = causes.find_map(|cause| cause.downcast_ref::<Error>()) {
        return ours.clone();
    }
    match error.find_root() {
        DataFusionError::SQL(error, _) => Error::invalid(SqlState::SYNTAX_ERROR, error),
        DataFusionError::NotImplemented(message) if message.contains("<subquery>") => {
            Error::unsupported("this subquery is not supported: try a join, or match it to the outer row by equality")
        }
        DataFusionError::NotImplemented(message) => Error::unsupported(first_line(message)),
        DataFusionError::Plan(message) => by_wording(message, SqlState::SYNTAX_OR_ACCESS),
        DataFusionError::Execution(message) => by_wording(message, SqlState::DATA_EXCEPTION),
        DataFusionError::SchemaError(error, _) => from_schema(error),
        DataFusionError::ArrowError(error, _) => from_arrow(error),
        DataFusionError::ExecutionJoin(error) => from_join(error),
        DataFusionError::ResourcesExhausted(message) => Error::invalid(SqlState::OUT_OF_MEMORY, message),
        // Some mistakes in a query are reported as bugs in DataFusion.
        DataFusionError::Internal(message) => match code_of(message) {
            Some(code) => Error::invalid(code, first_line(message)),
            None => Error::internal(message),
        },
        DataFusionError::External(error) if error.to_string().starts_with("regex") => {
            Error::invalid(SqlState::INVALID_PARAMETER, error)
        }
        other => Error::internal(other),
    }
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
        ArrowError::NotYetImplemented(message) => Error::unsupported(message),
        ArrowError::MemoryError(_) | ArrowError::OffsetOverflowError(_) => {
            Error::invalid(SqlState::LIMIT_EXCEEDED, error)
        }
        other => Error::internal(other),
    }
}

fn from_schema(error: &SchemaError) -> Error {
    match error {
        SchemaError::FieldNotFound { field, .. } => {
            Error::invalid(SqlState::UNDEFINED_COLUMN, format!("column \"{field}\" does not exist"))
        }
        SchemaError::AmbiguousReference { field } => {
            Error::invalid(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{field}\" is ambiguous"))
        }
        _ => Error::invalid(SqlState::DUPLICATE_COLUMN, error),
    }
}

fn by_wording(message: &str, otherwise: SqlState) -> Error {
    Error::invalid(code_of(message).unwrap_or(otherwise), first_line(message))
}

fn code_of(message: &str) -> Option<SqlState> {
    const WORDINGS: [(SqlState, &[&str]); 7] = [
        (SqlState::CARDINALITY_VIOLATION, &["more than one row"]),
        (SqlState::OUT_OF_RANGE, &["overflow", "too large to store", "too small to store", "can't cast value"]),
        (SqlState::GROUPING_ERROR, &["group by", "aggregate functions are not allowed"]),
        (SqlState::FEATURE_NOT_SUPPORTED, &["correlated"]),
        (SqlState::UNDEFINED_FUNCTION, &["invalid function", "no function matches", "cannot infer common"]),
        (SqlState::UNDEFINED_FUNCTION, &["cannot coerce", "cannot get result type", "failed to match any signature"]),
        (SqlState::DATATYPE_MISMATCH, &["coerc", "non-boolean predicate", "incompatible inputs", "but received"]),
    ];
    let message = message.to_lowercase();
    WORDINGS.iter().find(|(_, words)| words.iter().any(|word| message.contains(word))).map(|(code, _)| *code)
}

fn first_line(message: &str) -> &str {
    message.lines().next().unwrap_or_default()
}
