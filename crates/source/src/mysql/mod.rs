//! Mirrors MySQL and MariaDB, from their binary logs.
//!
//! Their logs have DDL as text, which is not parsed here: a table that a statement may have changed is copied again. So the columns
//! that a copy found hold for every row that is followed after it. Nothing is made in the server, and so nothing is left there.

mod binlog;
mod compare;
mod connection;
mod copy;
mod describe;
mod excerpt;
mod follow;
mod gtids;
mod json;
mod key_order;
mod mirror;
mod patch;
mod replay;
mod server;
mod statement;
mod trail;
mod values;
mod watch;
mod witness;

pub(crate) use self::describe::inspect;
pub(crate) use self::mirror::mirror;
