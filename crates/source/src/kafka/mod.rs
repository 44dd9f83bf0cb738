//! Mirrors the tables whose changes Debezium writes to Kafka, one topic for each.
//!
//! ```text
//! cluster ─▶ batches ─▶ partition ─▶ stamp, merge ─▶ repeats ─▶ envelope, values ─▶ senders ─▶ follow ─▶ a commit, with the offsets
//! ```
//!
//! The offsets are in Silt's log, so there is no consumer group, and Kafka is only read. A topic has no snapshot apart from its changes:
//! a copy is a reading from its beginning.
//!
//! Nothing is guessed. A column that some rows' records did not carry is held, and the source stops before a record with two meanings.

mod batches;
mod cluster;
mod connection;
mod envelope;
mod fetches;
mod follow;
mod json;
mod key_changes;
mod log_ends;
mod lookups;
mod merge;
mod own_rows;
mod partition;
mod position;
mod prepare;
mod repeats;
mod retyping;
mod rewinds;
mod rounds;
mod samples;
mod sasl;
mod senders;
mod shapes;
mod stamp;
mod topics;
mod upgrade;
mod values;

pub(crate) use self::rounds::mirror;
pub use self::topics::table_of_topic;
pub(crate) use self::topics::{add_topics, identify, topic_of_table};
pub(crate) use self::upgrade::upgrade;
