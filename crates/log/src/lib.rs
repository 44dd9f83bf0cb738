//! The replicated log and its state machine.
