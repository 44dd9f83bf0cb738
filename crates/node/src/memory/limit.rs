//! A node's memory limit, and how much its machine or container can give it.

use std::path::Path;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use silt_core::settings::{GIB, parse_size};

/// What a machine is taken to have if it will not say.
const UNKNOWN_MACHINE_BYTES: u64 = 8 * GIB;

/// The value of `--memory`. It is never less than 1 GiB.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MemoryLimit(u64);

impl MemoryLimit {
    /// A limit of this many bytes, or the smallest limit if that is more.
    pub fn at_least_minimum(bytes: u64) -> Self {
        Self(bytes.max(GIB))
    }

    /// The limit of a node that has a machine to itself. A sixteenth is left for the kernel's sockets and page tables.
    pub fn of_whole_machine() -> Self {
        Self::at_least_minimum(machine_bytes() / 16 * 15)
    }

    pub fn bytes(self) -> u64 {
        self.0
    }
}

impl FromStr for MemoryLimit {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes = parse_size(text)?;
        if bytes < GIB { Err("a node needs at least 1GiB".into()) } else { Ok(Self(bytes)) }
    }
}

/// The machine's memory, or the limit of this process's control group if that is less.
pub fn machine_bytes() -> u64 {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let machine = read("/proc/meminfo").split_whitespace().nth(1).and_then(|kib| kib.parse::<u64>().ok());
    let group = control_group_bytes(Path::new("/sys/fs/cgroup"), &read("/proc/self/cgroup"));
    machine.map(|kib| kib << 10).into_iter().chain(group).min().unwrap_or(UNKNOWN_MACHINE_BYTES)
}

/// The lowest limit of the groups in `memberships` and of all groups above them, in either version of cgroups.
fn control_group_bytes(root: &Path, memberships: &str) -> Option<u64> {
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (hierarchy, file) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            _ if controllers.split(',').any(|name| name == "memory") => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let read = |group: &Path| std::fs::read_to_string(hierarchy.join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(group.trim_start_matches('/')).ancestors().filter_map(read).min()
    };
    memberships.lines().filter_map(limit_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_above_the_process_applies() {
        let root = tempfile::tempdir().unwrap();
        let files = [("a/b/memory.max", "max\n"), ("a/memory.max", "7\n"), ("memory/memory.limit_in_bytes", "9\n")];
        for (file, limit) in files {
            let path = root.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        let limits =
            ["0::/a/b", "0::/", "3:cpu:/a\n4:memory:/docker/1f"].map(|it| control_group_bytes(root.path(), it));
        assert_eq!(limits, [Some(7), None, Some(9)]);
    }

    #[test]
    fn a_limit_under_one_gibibyte_is_refused() {
        assert_eq!("1GiB".parse(), Ok(MemoryLimit(GIB)));
        assert!("1GB".parse::<MemoryLimit>().is_err());
    }
}
