//! Which threads give way when the cores are all busy.
//!
//! A query takes a dozen short steps (the network, the log, apply) for each long one. If those wait behind scans and
//! folds, every query pays that wait a dozen times, and so does every write. So the threads that do long work lower
//! their own priority. They still get a share, which a fold needs if the delta is not to fill.

/// The lowered priorities. A thread that adopts neither keeps the normal priority, which is higher than both.
#[derive(Clone, Copy)]
pub enum ThreadPriority {
    /// Long work that a client is waiting for.
    Scan,
    /// Work that nobody is waiting for.
    Background,
}

impl ThreadPriority {
    /// Lowers the priority of the calling thread and of those that it starts later. It does nothing except on Linux,
    /// where each thread has a priority of its own.
    pub fn adopt(self) {
        let steps = match self {
            Self::Scan => 5,
            Self::Background => 10,
        };
        if cfg!(target_os = "linux") {
            // SAFETY: it takes no pointer. If it is refused, the thread keeps the priority that it had.
            unsafe { nix::libc::nice(steps) };
        }
    }
}
