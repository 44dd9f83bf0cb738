//! The PostgreSQL protocol and the write gateway.
