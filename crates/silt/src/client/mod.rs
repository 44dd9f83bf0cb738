//! The commands that are only clients of a cluster: `silt sql` and `silt load`. They speak PostgreSQL's protocol, as any
//! other client does, and have the rights of the role that they log in as.

mod connection;
mod inference;
mod input;
mod load;
mod parquet_columns;
mod progress;
mod sql;

pub use self::load::LoadOptions;
pub use self::sql::SqlOptions;
