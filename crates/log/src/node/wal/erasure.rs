//! Takes purged entries off the disk, after a `VACUUM FULL`.
//!
//! A purge alone leaves them in three places, perhaps for ever: at the start of the first segment, in spares, and behind the end
//! of a segment that was once a spare. This changes no entry of the log, so no other node needs to know of it.

use silt_core::{Error, Result};

use super::Wal;

impl Wal {
    /// Leaves the entries up to `index` only in spares that will not be used again. Returns false if they are not purged yet.
    pub async fn erase_through(&self, index: u64) -> Result<bool> {
        if self.0.state.lock().purged.index < index {
            return Ok(false);
        }
        let mut segments = self.settled().await.map_err(Error::internal)?;
        // The lock on the segments keeps both of these from changing.
        let (first, places) = {
            let state = self.0.state.lock();
            (state.purged.index + 1, Vec::from(state.places.clone()))
        };
        let places = self.write(&mut segments, move |segments| segments.erase_through(index, first, places)).await?;
        let old_places = std::mem::replace(&mut self.0.state.lock().places, places.into());
        drop(segments);
        // Closing a removed file frees its blocks, which takes a while.
        self.0.host.cores.foreground(move || drop(old_places)).await;
        Ok(true)
    }
}
