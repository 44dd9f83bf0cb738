//! `silt node`: one process in one role.
//!
//! This file does what all roles share. `roles` puts each together from the other crates, and `http` says how it is
//! doing. The data folder holds `lock`, `disk/` (the [`Host`]'s) and, on a query node, `cache/` and `spill/`.

mod http;
mod options;
mod roles;

use anyhow::{Context, Result};
use silt_core::catalog::Role;
use silt_host::Host;
use silt_store::Store;

pub use self::http::{Health, Vitals, serve as serve_http};
pub use self::options::NodeOptions;
use self::roles::RunningNode;
use crate::{pid_file, process};

/// A delta node's async threads only carry messages. More would wake one another, and each would keep memory.
pub fn async_threads(options: &NodeOptions) -> Option<usize> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (options.role == Role::Delta).then(|| (cores / 8).max(4).min(cores))
}

pub async fn run(options: NodeOptions) -> Result<()> {
    let (stop, retire) = (process::stop_signal()?, process::retire_signal()?);
    if options.role != Role::Query {
        process::exit_on_panic();
    }
    let settings = options.settings()?;
    let folder = &options.data_dir;
    std::fs::create_dir_all(folder).with_context(|| folder.display().to_string())?;
    for path in options.pid_file.iter().chain([&folder.join("lock")]) {
        pid_file::claim(path).await?;
    }

    let (member, sockets) = options.bind().await?;
    tracing::info!(name = %member.name, rpc = member.rpc, http = member.http, sql = member.sql, "starting");
    let vitals = Vitals::new(member.name.clone());
    let http = http::serve(sockets.http, vitals.clone(), settings.clone())?;
    let mut host = Host::real(&folder.join("disk")).with_context(|| folder.display().to_string())?;
    if options.role == Role::Delta {
        host.cores = host.cores.with_foreground_threads(silt_delta::FOREGROUND_THREADS)?;
    }
    let node = RunningNode {
        host,
        store: Store::open(&options.store)
            .with_context(|| options.store.clone())?
            .with_settings(settings.store.clone()),
        member,
        join: options.join,
        folder: options.data_dir,
        settings,
        vitals,
        stop,
        retire,
    };
    tokio::select! {
        outcome = tokio::spawn(node.run(sockets.rpc, sockets.sql)) => outcome??,
        outcome = http => outcome?,
    }
    tracing::info!("stopped");
    Ok(())
}
