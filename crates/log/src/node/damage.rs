//! Damaged files are set aside, and never removed: they may hold the last copy of a write.

use std::io::Result;

use silt_host::Disk;

/// A name under which `name` can be kept. Nothing reads such a file again, and only the operator removes it.
pub(super) fn aside_name(disk: &dyn Disk, name: &str) -> Result<String> {
    let taken = disk.list()?;
    let aside = (1..).map(|number| format!("damaged-{number}-{name}")).find(|it| !taken.contains(it));
    let aside = aside.expect("some number is free");
    tracing::warn!(name, aside, "setting aside a file of the log that is damaged, or lies behind damage");
    Ok(aside)
}
