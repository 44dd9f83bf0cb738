//! The PostgreSQL protocol and the write gateway.
pub mod gateway;
