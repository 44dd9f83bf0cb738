//! What a Silt process sets up for itself: its runtime, limits, log, signals and sockets.

use std::fs::{self, Permissions};
use std::io::{ErrorKind, IsTerminal, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::stat::{Mode, umask};
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

/// SQL is planned by recursion. This is only address space until a deep query uses it.
const STACK_BYTES: usize = 32 << 20;
const MOST_OPEN_FILES: u64 = 1 << 20;
/// Hundreds of sources reconnect at the same moment when a node comes back.
const BACKLOG: u32 = 4096;
/// A process that was just killed keeps its ports and locks until the kernel has freed its memory.
pub const PREDECESSOR_WAIT: Duration = Duration::from_secs(3);
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
const DEFAULT_LOG: &str = "warn,silt=info,s3s=off,openraft=off";

/// The sizes of the main runtime's pools. By default there is an async thread for each core, and hundreds may block.
#[derive(Default)]
pub struct ThreadCounts {
    pub asynchronous: Option<usize>,
    pub blocking: Option<usize>,
}

pub fn run(main: impl Future<Output = Result<()>>) -> Result<()> {
    run_on(ThreadCounts::default(), main)
}

pub fn run_on(threads: ThreadCounts, main: impl Future<Output = Result<()>>) -> Result<()> {
    // Both of rustls's providers get linked, and it panics rather than choose.
    rustls::crypto::aws_lc_rs::default_provider().install_default().ok();
    if let Ok((soft, hard)) = getrlimit(Resource::RLIMIT_NOFILE) {
        setrlimit(Resource::RLIMIT_NOFILE, hard.min(MOST_OPEN_FILES).max(soft), hard).ok();
    }
    let filter = EnvFilter::try_from_env("SILT_LOG").unwrap_or_else(|_| DEFAULT_LOG.into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // It would report a failed write with `eprintln`, which then panics: a full disk would end the node.
    log.log_internal_errors(false).with_ansi(std::io::stderr().is_terminal()).init();

    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if let Some(count) = threads.asynchronous {
        runtime.worker_threads(count);
    }
    if threads.asynchronous == Some(1) && threads.blocking.is_none() {
        runtime.on_thread_start(silt_host::lone_thread::adopt);
    }
    if let Some(count) = threads.blocking {
        runtime.max_blocking_threads(count);
    }
    let runtime = runtime.thread_stack_size(STACK_BYTES).enable_all().build()?;
    let outcome = runtime.block_on(main);
    // Everything is safe to crash, so nothing that is still running is worth waiting for.
    // A shutdown that does not wait would detach threads as they exit, and glibc can crash on that.
    std::mem::forget(runtime);
    outcome
}

/// Prints to standard output, unless nobody reads that any more.
pub fn print_line(line: std::fmt::Arguments<'_>) {
    if let Err(error) = writeln!(std::io::stdout(), "{line}") {
        assert!(error.kind() == ErrorKind::BrokenPipe, "cannot print: {error}");
    }
}

/// For a node that holds state. After a panic that state cannot be trusted, but it can be rebuilt.
pub fn exit_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        // These threads compute on their own copies, and hand the panic to whoever asked.
        if std::thread::current().name() != Some("background") {
            std::process::exit(101);
        }
    }));
}

/// Cancelled by SIGTERM or SIGINT.
pub fn stop_signal() -> Result<CancellationToken> {
    cancelled_by(&[SignalKind::terminate(), SignalKind::interrupt()])
}

/// Cancelled by SIGUSR1, which asks a delta node to leave for good.
pub fn retire_signal() -> Result<CancellationToken> {
    cancelled_by(&[SignalKind::user_defined1()])
}

fn cancelled_by(kinds: &[SignalKind]) -> Result<CancellationToken> {
    let stop = CancellationToken::new();
    for &kind in kinds {
        let (mut signal, stop) = (signal(kind)?, stop.clone());
        tokio::spawn(async move {
            signal.recv().await;
            stop.cancel();
        });
    }
    Ok(stop)
}

pub async fn listen(address: &str) -> Result<TcpListener> {
    let deadline = Instant::now() + PREDECESSOR_WAIT;
    loop {
        match listen_now(address).await {
            Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            outcome => return outcome.with_context(|| format!("cannot listen on {address}")),
        }
    }
}

pub async fn listen_now(address: &str) -> std::io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Keeps the machine's other users from whatever this process makes from now on. Files hold rows and password verifiers.
pub fn keep_files_private() {
    umask(Mode::S_IRWXG | Mode::S_IRWXO);
}

/// Does the same for a folder that an earlier release may have made. It must hold nothing but Silt's own files.
pub fn close_folder(path: &Path) {
    if let Err(error) = fs::set_permissions(path, Permissions::from_mode(0o700))
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(%error, path = %path.display(), "other users may be able to read this folder");
    }
}
