//! The Lanternfall workload and its checker; a plain PostgreSQL client.
