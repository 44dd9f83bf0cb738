//! What a statement and whoever may interrupt it must know of each other.
//!
//! A refusal, such as that of a cancel, says that nothing was written and nothing will be. Once a proposal has been sent, only the
//! log can say that. So every step of a statement that can take effect is marked here, and is awaited and not dropped.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Result};
use tokio::sync::Notify;

/// Clones share one state.
#[derive(Clone, Default)]
pub struct EffectInFlight(Arc<EffectState>);

#[derive(Default)]
struct EffectState {
    is_set: AtomicBool,
    has_taken_effect: AtomicBool,
    is_numbered: AtomicBool,
    interruption: OnceLock<Error>,
    interrupted: Notify,
}

impl EffectInFlight {
    /// Whether the statement must be left to end by itself.
    pub fn is_set(&self) -> bool {
        self.0.is_set.load(Ordering::Acquire)
    }

    /// A commit sets it before it is sent, and clears it only if the log has refused it.
    pub(crate) fn set(&self, is_set: bool) {
        self.0.is_set.store(is_set, Ordering::Release);
    }

    /// The transaction has a position in a source. Only its commit checks that, so nothing may take effect outside it.
    pub fn note_number(&self) {
        self.0.is_numbered.store(true, Ordering::Release);
    }

    pub fn may_have_written(&self) -> bool {
        self.is_set() || self.0.has_taken_effect.load(Ordering::Acquire)
    }

    /// Runs a step that takes effect by itself, outside the statement's own commit.
    pub async fn take_effect<T>(&self, step: impl Future<Output = Result<T>>) -> Result<T> {
        if self.0.is_numbered.load(Ordering::Acquire) {
            let message = "this statement takes effect by itself, so it cannot have a silt.sequence";
            return Err(Error::invalid(SqlState::ACTIVE_TRANSACTION, message).with_hint("Send it by itself."));
        }
        self.set(true);
        let outcome = step.await;
        if outcome.as_ref().err().is_none_or(|error| error.kind == ErrorKind::OutcomeUnknown) {
            self.0.has_taken_effect.store(true, Ordering::Release);
        }
        self.set(false);
        outcome
    }

    /// What to report if the statement ends with this error. After such a step, no code may say that nothing was written.
    pub fn truthful(&self, error: Error) -> Error {
        let is_refusal = match error.kind {
            ErrorKind::Invalid(code) => {
                code == SqlState::CANCELLED || matches!(&code.as_str()[..2], "22" | "23" | "42" | "0A")
            }
            kind => matches!(kind, ErrorKind::Retry | ErrorKind::OverBudget),
        };
        if is_refusal && self.0.has_taken_effect.load(Ordering::Acquire) {
            return Error::outcome_unknown(format!(
                "the statement had begun to take effect, but then: {}",
                error.message
            ));
        }
        error
    }

    /// Asks a long step to undo what it can, and to end with this error.
    pub fn interrupt(&self, error: Error) {
        self.0.interruption.get_or_init(|| error);
        self.0.interrupted.notify_one();
    }

    pub async fn interrupted(&self) -> Error {
        loop {
            if let Some(error) = self.0.interruption.get() {
                return error.clone();
            }
            self.0.interrupted.notified().await;
        }
    }
}
