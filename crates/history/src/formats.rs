//! The recorded formats of a backup.

use silt_formats::Record;

use crate::backup::{BACKUP_ENTRY, BackupEntry, COPIES, ENTRIES, LINEAGE};

#[test]
fn backup() {
    Record::stored("backup")
        .envelope::<BackupEntry>(BACKUP_ENTRY)
        .envelope::<silt_core::Epoch>(LINEAGE)
        .constant("names", [silt_core::ObjectName::backup().as_str(), ENTRIES].join("+"))
        .constant("copies", COPIES)
        .check();
}
