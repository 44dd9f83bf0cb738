//! From the values that clients send to encoded rows. Nothing here does I/O.

pub mod assign;
pub mod hidden_keys;
pub mod literal;
pub mod rows;
pub mod stored;
pub mod syntax;
