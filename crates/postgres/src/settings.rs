//! The settings of the PostgreSQL protocol.

use std::time::Duration;

silt_core::settings! {
    pub struct PostgresSettings {
        /// How many clients may be connected to one query node.
        pub max_connections: usize = 10_000,
        /// How long a new connection has to finish its TLS handshake and to log in.
        pub login_timeout: Duration = Duration::from_secs(30),
        // Off by default. It gains a bound on every statement that no session can raise; that gain was not measured. No
        // reason for the default is recorded, but any limit also ends a sound statement that is longer. Turn it on to
        // bound the statements of all roles at once (docs/security.md). No journal entry covers it.
        /// No statement runs for longer than this, whatever its session's `statement_timeout`. Zero means no limit.
        pub max_statement_timeout: Duration = Duration::ZERO,
        /// The size of the longest statement or set of parameters. `COPY` data is streamed, and has no such limit.
        pub max_message_bytes: usize = 64 << 20,
        /// Memory for the long messages of all clients together, which wait for it. A node derives it from `--memory`.
        pub message_buffer_bytes: u64 = 1 << 30,
        /// Memory for what all sessions keep. A third is for prepared statements, cursors, savepoints and settings, a third for
        /// unnamed statements and their parameters, and a third for long rows. A node derives it from `--memory`.
        pub session_bytes: u64 = 6 << 30,
        /// A long message or row that is next in line for memory, and gets none for this long, fails with `53000`.
        pub memory_timeout: Duration = Duration::from_secs(30),
        /// A client that reads none of its results for this long is disconnected, which frees its query.
        pub send_timeout: Duration = Duration::from_secs(600),
        /// How long open transactions have to finish when the node is shutting down.
        pub drain_timeout: Duration = Duration::from_secs(90),
    }
}
