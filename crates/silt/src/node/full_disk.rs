//! A log node whose disk fills stops, as after any failed write, and starts again by itself once there is room.
//!
//! The process replaces itself with a new one of the same id and arguments. So nothing that the failed write has touched
//! lives on, and the node recovers just as it does from a crash. The new process listens on no port until it has room.

use std::io::Result;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tokio::time::sleep;

/// It is set in the environment of the new process.
const RESTARTED: &str = "SILT_DISK_WAS_FULL";
const PROBE_NAME: &str = "probe";
const PROBE_BYTES: usize = 4 << 20;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns only if the disk is not what stopped the node, or if the program is gone.
pub fn restart_if_full(error: &anyhow::Error) {
    if silt_host::disk::has_been_full()
        && let Ok(program) = std::env::current_exe()
    {
        tracing::error!("this node's disk is full, so the node is down until there is room: {error:#}");
        let error = Command::new(program).args(std::env::args_os().skip(1)).env(RESTARTED, "1").exec();
        tracing::error!(%error, "cannot start again");
    }
}

/// Returns at once, unless this process has replaced one whose disk was full. It fails if room is no longer what is lacking,
/// as when the folder has been removed. The node must then be started afresh, so that it takes a new lock.
pub async fn until_room(folder: &Path) -> Result<()> {
    if std::env::var_os(RESTARTED).is_none() {
        return Ok(());
    }
    // The probe does not go through a `Folder`, or any later failure would be blamed on the disk.
    let probe = folder.join(PROBE_NAME);
    loop {
        sleep(PROBE_INTERVAL).await;
        let written = std::fs::write(&probe, vec![1; PROBE_BYTES]);
        std::fs::remove_file(&probe).ok();
        if !written.as_ref().is_err_and(silt_host::disk::is_lack_of_room) {
            return written.inspect(|()| tracing::info!("this node's disk has room again"));
        }
    }
}
