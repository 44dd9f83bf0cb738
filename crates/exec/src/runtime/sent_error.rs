//! An error that keeps its SQLSTATE on its way between the stages of a query.
//!
//! datafusion-distributed sends only the text of an error that it does not know. So this one's text is JSON. An operator needs it
//! if it can run above a task's root, as the exchange at the head of a stage does, and with it whatever that spills to.

use std::fmt;

use datafusion::error::DataFusionError;
use silt_core::Error;

const PREFIX: &str = "silt error: ";

/// On its own node, the error that it holds is found as its cause.
#[derive(Debug)]
pub(crate) struct SentError(pub Error);

impl SentError {
    /// The error that some [`SentError`] had as its text.
    pub fn parse(text: &str) -> Option<Error> {
        serde_json::from_str(text.strip_prefix(PREFIX)?).ok()
    }
}

impl fmt::Display for SentError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}", serde_json::to_string(&self.0).expect("an error is plain data"))
    }
}

impl std::error::Error for SentError {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        Some(&self.0)
    }
}

impl From<SentError> for DataFusionError {
    fn from(error: SentError) -> Self {
        Self::External(Box::new(error))
    }
}
