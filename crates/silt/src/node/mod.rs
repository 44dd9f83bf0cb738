//! `silt node`: one process in one role.
//!
//! This file does what all roles share. [`silt_node`] puts each together from the other crates, and `http` says how it
//! is doing. The data folder holds `lock`, `disk/` (the [`Host`]'s) and, on a query node, `cache/` and `spill/`.

mod full_disk;
mod http;
mod options;
mod security;

use std::sync::Arc;

use anyhow::{Context, Result};
use silt_core::catalog::Role;
use silt_history::Backup;
use silt_host::{Host, disk};
use silt_node::{Node, RunningNode, Vitals};
use silt_store::{ExternalStores, Store};
use tokio_util::sync::CancellationToken;

pub use self::http::serve as serve_http;
pub use self::options::NodeOptions;
pub use self::security::{read_password, read_source_keys};
use crate::process::{self, ThreadCounts};
use crate::restoring::{fill_store, open_existing};
use crate::{allocator, pid_file};

/// How many threads of a query node may wait for its local disk: for the disk cache, or a store in a folder.
const DISK_THREADS: usize = 8;

pub fn thread_counts(options: &NodeOptions) -> ThreadCounts {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    match options.role {
        // Bad settings are reported once the runtime runs.
        Role::Log => {
            let threads = options.settings().map_or(1, |settings| settings.log.threads);
            ThreadCounts { asynchronous: Some(threads.clamp(1, options.memory().cores().max(1))), blocking: None }
        }
        // Its async threads only carry messages. More would wake one another, and each would keep memory.
        Role::Delta => ThreadCounts { asynchronous: Some((cores / 8).max(4).min(cores)), blocking: None },
        Role::Query => ThreadCounts { asynchronous: Some(options.memory().cores()), blocking: Some(DISK_THREADS) },
    }
}

pub async fn run(options: NodeOptions) -> Result<()> {
    let (is_log, stop) = (options.role == Role::Log, process::stop_signal()?);
    let outcome = run_once(options, stop.clone()).await;
    if is_log
        && !stop.is_cancelled()
        && let Err(error) = &outcome
    {
        full_disk::restart_if_full(error);
    }
    outcome
}

async fn run_once(options: NodeOptions, stop: CancellationToken) -> Result<()> {
    let retire = process::retire_signal()?;
    if options.role != Role::Query {
        process::exit_on_panic();
    }
    let mut settings = options.settings()?;
    let credentials = options.security.apply(&options.listen_addresses()).await?;
    let folder = &options.data_dir;
    process::keep_files_private();
    process::close_folder(&folder.join("disk"));
    std::fs::create_dir_all(folder).with_context(|| folder.display().to_string())?;
    for path in options.pid_file.iter().chain([&folder.join("lock")]) {
        pid_file::claim(path).await?;
    }
    match stop.run_until_cancelled(full_disk::until_room(&folder.join("disk"))).await {
        Some(waited) => waited.with_context(|| folder.display().to_string())?,
        None => return Ok(()),
    }

    let (member, sockets) = options.bind().await?;
    tracing::info!(name = %member.name, rpc = member.rpc, http = member.http, sql = member.sql, "starting");
    let store =
        Store::open(&options.store).with_context(|| options.store.clone())?.with_settings(settings.store.clone());
    store.check_kind().with_context(|| format!("cannot use {}", options.store))?;
    let vitals = Vitals::new(member.name.clone(), Some(store.clone()));
    let http = http::serve(sockets.http, vitals.clone(), settings.clone())?;
    if let Some(place) = options.restore_from.as_ref().filter(|_| options.role == Role::Log) {
        match stop.run_until_cancelled(restore_unless_done(place, options.snapshot, &store)).await {
            Some(restored) => restored.with_context(|| format!("cannot restore from {place}"))?,
            None => return Ok(()),
        }
    }
    let mut host = Host::real(&folder.join("disk")).with_context(|| folder.display().to_string())?;
    host.cores = match options.role {
        Role::Log => host.cores,
        Role::Delta => host
            .cores
            .with_background_threads(options.memory().cores().div_ceil(2))
            .with_foreground_threads(silt_delta::FOREGROUND_THREADS)?,
        // These decode what is fetched. The two extra threads are for transactions that wait for their spill files.
        Role::Query => host.cores.with_foreground_threads(options.memory().cores() + 2)?,
    };
    if options.role == Role::Delta {
        let disk_bytes = disk::spill_capacity_bytes(&folder.join("disk")).unwrap_or(u64::MAX);
        settings.delta = settings.delta.within_disk(disk_bytes);
    }
    let external_stores = ExternalStores::new(options.allow_location.clone(), &options.store, settings.store.clone())?;
    let memory = options.memory();
    let node = Node::new(host, member, options.join, settings, store);
    let store_check = node.check_store();
    let node = RunningNode {
        node,
        external_stores: Arc::new(external_stores),
        memory,
        purge: allocator::purge,
        folder: options.data_dir,
        credentials,
        vitals,
        stop,
        retire,
    };
    tokio::select! {
        outcome = tokio::spawn(node.run(sockets.rpc, sockets.sql, sockets.console)) => outcome??,
        outcome = http => outcome?,
        refusal = store_check => return Err(refusal).context(format!("cannot use {}", options.store)),
    }
    tracing::info!("stopped");
    Ok(())
}

/// The flag may stay among a node's options for good, and all the log nodes may have it.
async fn restore_unless_done(place: &str, snapshot: Option<u64>, store: &Store) -> Result<()> {
    if Backup::has_filled(store).await? {
        return Ok(());
    }
    match fill_store(open_existing(place, &Default::default())?, snapshot, store).await {
        Err(_) if Backup::has_filled(store).await? => Ok(()),
        outcome => outcome,
    }
}
