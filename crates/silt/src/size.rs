//! How much memory this machine has.

/// The machine's, or its container's if that is less.
pub fn memory_bytes() -> u64 {
    let read = |path| std::fs::read_to_string(path).ok();
    let machine =
        read("/proc/meminfo").and_then(|info| Some(info.split_whitespace().nth(1)?.parse::<u64>().ok()? << 10));
    let container = read("/sys/fs/cgroup/memory.max").and_then(|limit| limit.trim().parse().ok());
    machine.into_iter().chain(container).min().unwrap_or(8 << 30)
}
