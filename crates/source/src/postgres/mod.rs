//! Talking to PostgreSQL. Nothing here knows of Silt's tables.

pub mod connection;
pub mod describe;
pub mod inspect;
pub mod pgoutput;
pub mod slot;
pub mod updates;
pub mod visibility;
pub mod witness;
