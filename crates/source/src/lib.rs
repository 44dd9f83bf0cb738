//! Mirrors the tables of a PostgreSQL database: a copy from a slot's snapshot, and then the slot's changes.
//!
//! ```text
//! CREATE SOURCE ─▶ manage ─▶ one commit: the tables, the source and its task. PostgreSQL is only read.
//! the task ─┬────▶ copy   ─▶ many commits to hidden tables, and one that puts those in place, with the snapshot's position
//!           │      follow ─▶ a commit for each group of whole transactions, with the position of the last
//!           └──────── a table has changed in a way that its log does not tell, so it is copied again
//! ```
//!
//! `mysql` does the same from a binary log, and `kafka` from Debezium's records. They share all that writes to Silt.
//!
//! An error of the kind `Invalid` stops a source until it is altered. After any other, it starts again from its committed position.

mod address;
mod apply;
mod changes;
mod columns;
mod copy;
mod copy_rows;
mod doubts;
mod follow;
mod followed;
mod held;
mod home;
mod install;
mod kafka;
mod leaf_range;
mod lease;
mod look;
mod manage;
mod mend;
mod mysql;
mod node;
mod postgres;
mod resume;
mod rewrite;
mod row_sum;
mod run;
mod shard_copy;
mod shards;
mod socket;
mod task;
mod tls;
mod verdict;

pub use self::held::GapKeeper;
pub use self::kafka::table_of_topic;
pub use self::manage::{NewSource, OriginName, add_table, add_topics, create_source, reconnect};
pub use self::node::{AlterTable, TableRules};
pub use self::task::serve;
