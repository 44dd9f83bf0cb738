//! Who runs where. The cluster gets 24 cores, and the driver and the emulator the rest.
//!
//! Only Linux can pin. Elsewhere, and on a machine with too few cores to divide, everything shares them all.

const CLUSTER_CORES: usize = 24;
const FEWEST_TO_DIVIDE: usize = 8;

/// An empty list means no pinning.
#[derive(Clone, Debug, Default)]
pub struct Cores {
    pub cluster: Vec<usize>,
    pub driver: Vec<usize>,
}

impl Cores {
    /// Divides the cores that this process may use.
    pub fn divide() -> Cores {
        let mut cluster = system::allowed();
        if cluster.len() < FEWEST_TO_DIVIDE {
            return Cores::default();
        }
        let driver = cluster.split_off(CLUSTER_CORES.min(cluster.len() * 3 / 4));
        Cores { cluster, driver }
    }

    /// Leaves a third of the cluster's cores idle, which makes 16 of 24.
    pub fn with_less_headroom(mut self) -> anyhow::Result<Cores> {
        anyhow::ensure!(
            !self.cluster.is_empty(),
            "headroom needs Linux and {FEWEST_TO_DIVIDE} cores, to pin the cluster"
        );
        self.cluster.truncate(self.cluster.len() * 2 / 3);
        eprintln!("The cluster has {} cores", self.cluster.len());
        Ok(self)
    }
}

pub fn pin_this_thread(cores: &[usize]) {
    system::pin(0, cores);
}

/// Pins each thread that a process has. Those that it starts later inherit that.
pub fn pin_process(pid: i32, cores: &[usize]) {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).for_each(|thread| system::pin(thread, cores));
}

pub fn while_pinned<T>(cores: &[usize], work: impl FnOnce() -> T) -> T {
    let before = system::allowed();
    pin_this_thread(cores);
    let result = work();
    pin_this_thread(&before);
    result
}

#[cfg(target_os = "linux")]
mod system {
    use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
    use nix::unistd::Pid;

    pub fn allowed() -> Vec<usize> {
        let set = sched_getaffinity(Pid::from_raw(0)).unwrap_or_default();
        (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect()
    }

    pub fn pin(thread: i32, cores: &[usize]) {
        let mut set = CpuSet::new();
        if !cores.is_empty() && cores.iter().all(|&core| set.set(core).is_ok()) {
            // The cores are among our own, so this fails only for a thread that has just ended.
            let _ = sched_setaffinity(Pid::from_raw(thread), &set);
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn allowed() -> Vec<usize> {
        Vec::new()
    }

    pub fn pin(_thread: i32, _cores: &[usize]) {}
}
