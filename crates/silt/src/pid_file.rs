//! Which process is this node? The kernel is asked who holds the lock on a file.
//!
//! A number read from a file can lie: the process may be a zombie, or dead and its number reused. A lock ends with its
//! process. The number is in the file too, but only for people.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, bail};
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use nix::unistd::Pid;
use tokio::time::{Instant, sleep};

use crate::process::{POLL_INTERVAL, PREDECESSOR_WAIT};

/// Locks the file until this process ends.
pub async fn claim(path: &Path) -> Result<()> {
    let mut file = File::options().create(true).append(true).open(path).with_context(|| path.display().to_string())?;
    let deadline = Instant::now() + PREDECESSOR_WAIT;
    while let Err(error) = fcntl(&file, FcntlArg::F_SETLK(&whole_file())) {
        if Instant::now() > deadline {
            let why = holder(path).map_or(error.to_string(), |pid| format!("process {pid} has it"));
            bail!("cannot lock {}: {why}", path.display());
        }
        sleep(POLL_INTERVAL).await;
    }
    file.set_len(0)?;
    // A node must be able to wait on a full disk.
    writeln!(file, "{}", std::process::id()).ok();
    std::mem::forget(file);
    Ok(())
}

/// Never ask about a file of your own: closing it again would release the lock.
pub fn holder(path: &Path) -> Option<Pid> {
    let mut lock = whole_file();
    fcntl(File::open(path).ok()?, FcntlArg::F_GETLK(&mut lock)).ok()?;
    (lock.l_type != libc::F_UNLCK as libc::c_short && lock.l_pid > 0).then(|| Pid::from_raw(lock.l_pid))
}

fn whole_file() -> libc::flock {
    libc::flock { l_type: libc::F_WRLCK as _, l_whence: libc::SEEK_SET as _, l_start: 0, l_len: 0, l_pid: 0 }
}
