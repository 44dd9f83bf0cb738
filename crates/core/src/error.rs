//! One error type, whose kinds are named for what the caller should do.

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The delta or the log is full. Nothing was written: wait, and resend.
    OverBudget,
    /// A node or the store is away, or the snapshot is too old. Nothing was written: retry.
    Retry,
    /// A commit may or may not have happened: resend it with the same sequence.
    OutcomeUnknown,
    /// The request itself is at fault, in the way that the code says. Nothing was written: change it.
    Invalid(SqlState),
    /// Bytes are missing, short or fail their checksum: fetch them again, or give up. Never read them as empty.
    Corrupt,
    /// A bug, or a failed disk.
    Internal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    /// It stays on the node that planned the statement.
    #[serde(skip)]
    advice: Option<Box<Advice>>,
}

/// What helps a user to correct a statement.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Advice {
    hint: Option<String>,
    near: Option<Near>,
    position: Option<usize>,
}

/// A place in a statement, counted from 1. What the error names is the nearest such thing at or after that place, or
/// else before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Near {
    pub line: u32,
    pub column: u32,
    pub is_before: bool,
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string(), advice: None }
    }

    /// What a log file may say of an error that came from users' rows. Its text may quote one, and nothing erases that from a file.
    pub fn without_values(&self) -> String {
        match self.kind {
            ErrorKind::Invalid(state) => format!("SQLSTATE {}", state.as_str()),
            _ => self.message.clone(),
        }
    }

    pub fn over_budget(message: impl ToString) -> Self {
        Self::new(ErrorKind::OverBudget, message)
    }

    pub fn retry(message: impl ToString) -> Self {
        Self::new(ErrorKind::Retry, message)
    }

    pub fn outcome_unknown(message: impl ToString) -> Self {
        Self::new(ErrorKind::OutcomeUnknown, message)
    }

    pub fn invalid(code: SqlState, message: impl ToString) -> Self {
        Self::new(ErrorKind::Invalid(code), message)
    }

    pub fn unsupported(message: impl ToString) -> Self {
        Self::invalid(SqlState::FEATURE_NOT_SUPPORTED, message)
    }

    pub fn corrupt(message: impl ToString) -> Self {
        Self::new(ErrorKind::Corrupt, message)
    }

    pub fn internal(message: impl ToString) -> Self {
        Self::new(ErrorKind::Internal, message)
    }

    /// The error for a client whose query or transaction could not use its node's disk.
    pub fn of_spill(error: std::io::Error) -> Self {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull, UnexpectedEof};
        let kind = match error.kind() {
            StorageFull | QuotaExceeded => ErrorKind::Invalid(SqlState::DISK_FULL),
            UnexpectedEof => ErrorKind::Corrupt,
            _ => ErrorKind::Invalid(SqlState::IO_ERROR),
        };
        Self::new(kind, format!("cannot use a spill file: {error}"))
    }

    /// Says where it happened, keeping the kind.
    #[must_use]
    pub fn context(self, place: impl std::fmt::Display) -> Self {
        Self { message: format!("{place}: {}", self.message), ..self }
    }

    #[must_use]
    pub fn with_hint(mut self, hint: impl ToString) -> Self {
        self.advice.get_or_insert_default().hint = Some(hint.to_string());
        self
    }

    #[must_use]
    pub fn with_near(mut self, near: impl Into<Option<Near>>) -> Self {
        self.advice.get_or_insert_default().near = near.into();
        self
    }

    /// The position counts the characters of what the client sent, from 1.
    #[must_use]
    pub fn at_position(mut self, position: usize) -> Self {
        self.advice.get_or_insert_default().position = Some(position);
        self
    }

    pub fn hint(&self) -> Option<&str> {
        self.advice.as_ref()?.hint.as_deref()
    }

    pub fn near(&self) -> Option<Near> {
        self.advice.as_ref()?.near
    }

    pub fn position(&self) -> Option<usize> {
        self.advice.as_ref()?.position
    }

    pub fn is_retry(&self) -> bool {
        self.kind == ErrorKind::Retry
    }

    pub fn sql_state(&self) -> SqlState {
        match self.kind {
            ErrorKind::OverBudget => SqlState(*b"53000"),
            ErrorKind::Retry => SqlState(*b"40001"),
            ErrorKind::OutcomeUnknown => SqlState(*b"40003"),
            ErrorKind::Invalid(code) => code,
            ErrorKind::Corrupt => SqlState(*b"XX001"),
            ErrorKind::Internal => SqlState(*b"XX000"),
        }
    }
}

/// Runs a library's decoder that panics on some malformed input, as Parquet's and Arrow's do. Whatever state it was
/// changing must not be used again after an error.
pub fn contain_panics<T>(what: &str, decode: impl FnOnce() -> Result<T>) -> Result<T> {
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(decode));
    outcome.unwrap_or_else(|_| Err(Error::corrupt(format!("{what} is malformed"))))
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::UnexpectedEof => Self::corrupt(error),
            _ => Self::internal(error),
        }
    }
}

/// PostgreSQL's five-character error code.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlState(pub [u8; 5]);

macro_rules! sql_states {
    ($($name:ident = $code:literal,)*) => {
        impl SqlState {
            $(pub const $name: Self = Self(*$code);)*
        }
    };
}

sql_states! {
    PROTOCOL_VIOLATION = b"08P01",
    FEATURE_NOT_SUPPORTED = b"0A000",
    INVALID_GRANT = b"0LP01",
    CARDINALITY_VIOLATION = b"21000",
    DATA_EXCEPTION = b"22000",
    STRING_TOO_LONG = b"22001",
    OUT_OF_RANGE = b"22003",
    NULL_NOT_ALLOWED = b"22004",
    INVALID_DATETIME = b"22007",
    DATETIME_OVERFLOW = b"22008",
    INVALID_ZONE_OFFSET = b"22009",
    SUBSTRING_ERROR = b"22011",
    DIVISION_BY_ZERO = b"22012",
    INVALID_FRAME_OFFSET = b"22013",
    INVALID_NTILE = b"22014",
    INTERVAL_OVERFLOW = b"22015",
    INVALID_NTH_VALUE = b"22016",
    INVALID_LOGARITHM = b"2201E",
    INVALID_POWER = b"2201F",
    INVALID_BUCKET = b"2201G",
    INVALID_LIMIT = b"2201W",
    INVALID_OFFSET = b"2201X",
    INVALID_ENCODING = b"22021",
    INVALID_PARAMETER = b"22023",
    INVALID_ESCAPE = b"22025",
    ARRAY_SUBSCRIPT = b"2202E",
    INVALID_REGEX = b"2201B",
    INVALID_TEXT = b"22P02",
    INVALID_BINARY = b"22P03",
    BAD_COPY_FORMAT = b"22P04",
    NOT_NULL_VIOLATION = b"23502",
    CHECK_VIOLATION = b"23514",
    UNIQUE_VIOLATION = b"23505",
    ACTIVE_TRANSACTION = b"25001",
    READ_ONLY_TRANSACTION = b"25006",
    NO_TRANSACTION = b"25P01",
    FAILED_TRANSACTION = b"25P02",
    IDLE_IN_TRANSACTION = b"25P03",
    UNDEFINED_STATEMENT = b"26000",
    INVALID_AUTHORIZATION = b"28000",
    INVALID_PASSWORD = b"28P01",
    DEPENDENT_OBJECTS = b"2BP01",
    UNDEFINED_PORTAL = b"34000",
    UNDEFINED_SAVEPOINT = b"3B001",
    UNDEFINED_DATABASE = b"3D000",
    UNDEFINED_SCHEMA = b"3F000",
    SYNTAX_OR_ACCESS = b"42000",
    NOT_ALLOWED = b"42501",
    SYNTAX_ERROR = b"42601",
    DUPLICATE_COLUMN = b"42701",
    AMBIGUOUS_COLUMN = b"42702",
    UNDEFINED_COLUMN = b"42703",
    UNDEFINED_OBJECT = b"42704",
    DUPLICATE_OBJECT = b"42710",
    GROUPING_ERROR = b"42803",
    DATATYPE_MISMATCH = b"42804",
    WRONG_OBJECT_TYPE = b"42809",
    AMBIGUOUS_FUNCTION = b"42725",
    CANNOT_COERCE = b"42846",
    UNDEFINED_FUNCTION = b"42883",
    RESERVED_NAME = b"42939",
    UNDEFINED_TABLE = b"42P01",
    UNDEFINED_PARAMETER = b"42P02",
    DUPLICATE_PORTAL = b"42P03",
    DUPLICATE_STATEMENT = b"42P05",
    DUPLICATE_SCHEMA = b"42P06",
    DUPLICATE_TABLE = b"42P07",
    AMBIGUOUS_PARAMETER = b"42P08",
    AMBIGUOUS_TABLE = b"42P09",
    DUPLICATE_ALIAS = b"42712",
    INVALID_COLUMN_REFERENCE = b"42P10",
    GENERATED_ALWAYS = b"428C9",
    SEQUENCE_EXHAUSTED = b"2200H",
    INVALID_TABLE_DEFINITION = b"42P16",
    INVALID_OBJECT_DEFINITION = b"42P17",
    INDETERMINATE_TYPE = b"42P18",
    WINDOWING_ERROR = b"42P20",
    DISK_FULL = b"53100",
    OUT_OF_MEMORY = b"53200",
    TOO_MANY_CONNECTIONS = b"53300",
    LIMIT_EXCEEDED = b"54000",
    TOO_COMPLEX = b"54001",
    OUT_OF_SEQUENCE = b"55000",
    OBJECT_IN_USE = b"55006",
    CANCELLED = b"57014",
    WARNING = b"01000",
    SHUTTING_DOWN = b"57P01",
    IO_ERROR = b"58030",
    UNDEFINED_FILE = b"58P01",
    DUPLICATE_FILE = b"58P02",
}

impl SqlState {
    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or("XX000")
    }
}

impl std::fmt::Debug for SqlState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.as_str())
    }
}
