//! The signs in a topic's records that its table may differ from the database's, by something for which Debezium sends nothing.
//!
//! Only a new snapshot can mend that, and a stop would keep it out. So the source goes on, and its `error` tells.
//! What has been noticed is committed with the offsets, and a new copy notices it for itself.

pub(super) mod columns;
pub(super) mod snapshots;

use std::collections::BTreeMap;

/// A list among a source's offsets. Zeros are not stored, so it may come back without those at its end.
#[derive(Default)]
struct StoredNumbers {
    prefix: String,
    committed: Vec<u64>,
}

impl StoredNumbers {
    fn take_from(stored: &mut BTreeMap<String, u64>, prefix: String) -> Self {
        let mut committed = Vec::new();
        for (name, number) in stored.extract_if(prefix.clone()..format!("{prefix}~"), |_, _| true) {
            let Ok(at) = name[prefix.len()..].parse::<usize>() else { continue };
            committed.resize(committed.len().max(at + 1), 0);
            committed[at] = number;
        }
        Self { prefix, committed }
    }

    /// Returns what the next commit must store for the list to be this.
    fn replace(&mut self, mut numbers: Vec<u64>) -> Vec<(String, u64)> {
        numbers.resize(numbers.len().max(self.committed.len()), 0);
        let old = std::mem::replace(&mut self.committed, numbers);
        let changed = self.committed.iter().enumerate().filter(|&(at, new)| old.get(at).unwrap_or(&0) != new);
        changed.map(|(at, &new)| (format!("{}{at}", self.prefix), new)).collect()
    }
}
