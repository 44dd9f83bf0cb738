//! A file that has no name from the start, so that not even a crash leaves it behind.

use std::ops::Deref;
use std::sync::Arc;

use silt_core::{Error, Result};
use tokio::runtime::Handle;

use crate::Host;
use crate::disk::DiskFile;
use crate::spill_calls::SpillThreads;

/// Use it within [`Cores::spill`](crate::Cores::spill).
pub struct NamelessFile {
    /// It is taken only by `drop`.
    file: Option<Arc<dyn DiskFile>>,
    threads: Option<SpillThreads>,
}

impl NamelessFile {
    pub async fn create(host: &Host) -> Result<Arc<Self>> {
        let (disk, threads) = (host.disk.clone(), host.cores.spill_threads().cloned());
        let name = format!("spill-{:016x}", host.random.next_u64());
        let create = move || {
            let file = disk.create(&name).map_err(Error::of_spill)?;
            disk.remove(&name).map_err(Error::of_spill)?;
            Ok(Arc::new(Self { file: Some(file), threads }))
        };
        host.cores.spill(create).await
    }
}

impl Deref for NamelessFile {
    type Target = dyn DiskFile;

    fn deref(&self) -> &Self::Target {
        self.file.as_deref().expect("it has not been dropped")
    }
}

impl Drop for NamelessFile {
    /// Closing it frees its blocks, which needs the disk too.
    fn drop(&mut self) {
        if let (Some(file), Some(threads), Ok(runtime)) = (self.file.take(), self.threads.take(), Handle::try_current())
        {
            runtime.spawn(threads.close(file));
        }
    }
}
