//! How far this disk's log is known to have been synced. Every call blocks.
//!
//! A torn tail and a flipped bit look alike, but only the first cannot have been acknowledged. So after each sync, the
//! id of its last entry is written over a small file. A log that ends below that id has *lost* entries, and
//! [`recovery`](crate::node::recovery) must know.
//!
//! No commit waits for this file to be synced. A power cut may therefore leave it a second too low, but never too high.

use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::Result;
use silt_core::envelope::Format;
use silt_host::Disk;
use silt_host::disk::DiskFile;

use crate::node::raft::{LogId, log_id};

pub(in crate::node) const WATERMARK: Format = Format { name: "the log's watermark", magic: *b"SWMK" };
pub(in crate::node) const WATERMARK_FILE: &str = "watermark";

/// A term and an index. Their size is fixed, so that writing them changes one sector and nothing else.
pub(in crate::node) type StoredMark = [[u8; 8]; 2];

#[derive(Default)]
pub(super) struct Watermark {
    /// Absent until the first [`Self::reset`].
    file: Mutex<Option<Arc<dyn DiskFile>>>,
    /// The last entry that this disk may have lost. Until the node has caught up, the mark is never set below it.
    pub lost: Mutex<Option<LogId>>,
}

impl Watermark {
    /// `None` if it is damaged, or the disk is from before there was one.
    pub fn read(disk: &dyn Disk) -> Result<Option<LogId>> {
        let stored: Option<StoredMark> =
            WATERMARK.decode_unless_damaged(&disk.read(WATERMARK_FILE)?.unwrap_or_default())?;
        Ok(stored.map(|[term, index]| log_id(u64::from_le_bytes(term), u64::from_le_bytes(index))))
    }

    /// Sets it durably, in a new file.
    pub fn reset(&self, disk: &dyn Disk, synced: LogId) -> Result<()> {
        disk.replace(WATERMARK_FILE, &self.encode(synced))?;
        *self.file.lock() = disk.open(WATERMARK_FILE)?;
        Ok(())
    }

    pub fn set(&self, synced: LogId) -> Result<()> {
        Ok(self.file().map_or(Ok(()), |file| file.write_at(0, &self.encode(synced)))?)
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self.file().map_or(Ok(()), |file| file.sync())?)
    }

    fn file(&self) -> Option<Arc<dyn DiskFile>> {
        self.file.lock().clone()
    }

    fn encode(&self, synced: LogId) -> Vec<u8> {
        let mark = self.lost.lock().map_or(synced, |lost| lost.max(synced));
        WATERMARK.encode::<StoredMark>(&[mark.leader_id.term, mark.index].map(u64::to_le_bytes))
    }
}
