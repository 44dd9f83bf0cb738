//! The commands that are only clients of a cluster: `silt sql`, `load`, `backup` and `check`. They speak PostgreSQL's protocol, as any
//! other client does, and have the rights of the role that they log in as. The last two also read the cluster's store.

mod backup;
mod check;
mod connection;
mod lent_snapshot;
mod load;
mod new_table;
mod reading;
mod sql;
mod upload;

pub use self::backup::BackupOptions;
pub use self::check::CheckOptions;
pub use self::load::LoadOptions;
pub use self::sql::SqlOptions;

/// What a file's footer, one of its row groups or a set of its pages may take on this machine.
fn max_memory_bytes() -> u64 {
    silt_node::memory::machine_bytes() / 2
}

/// It is in parentheses, unless there are no names.
fn column_list(names: &[String]) -> String {
    if names.is_empty() { String::new() } else { format!("({})", quoted_names(names)) }
}

fn quoted_names(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|name| quoted(name, '"'))).join(", ")
}

fn quoted(text: &str, quote: char) -> String {
    format!("{quote}{}{quote}", text.replace(quote, &format!("{quote}{quote}")))
}
