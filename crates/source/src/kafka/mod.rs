//! Mirrors the tables whose changes Debezium writes to Kafka, one topic for each.
//!
//! ```text
//! connection, sasl, cluster ─▶ batches ─▶ partition ─▶ envelope, values ─▶ follow ─▶ a commit, with the offsets
//! ```
//!
//! The offsets are in Silt's log, so there is no consumer group, and Kafka is only read. A topic has no snapshot apart from its changes:
//! a copy is a reading from its beginning.

mod batches;
mod cluster;
mod connection;
mod envelope;
mod exactness;
mod fetches;
mod follow;
mod json;
mod key_changes;
mod partition;
mod prepare;
mod sasl;
mod shapes;
mod topics;
mod values;

pub(crate) use self::follow::mirror;
pub use self::topics::table_of_topic;
pub(crate) use self::topics::{add_topics, identify, topic_of_table};
