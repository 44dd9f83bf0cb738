//! A tablet's part of the log, which a manifest has if it [carries](super::carried) the tablet.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, File, Job, Tablet};
use silt_core::{Lsn, Schema};

use super::spans::PackSpan;
use crate::tablet::image::Stream;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedLog {
    /// The header and the spans beside it are of this moment, and not of the manifest's.
    pub start: TabletStart,
    /// In order. They may also have the steps of the table's other tablets, and steps from before the start.
    pub spans: Vec<PackSpan>,
    /// The output of its jobs, each with the LSN of its swap.
    pub swapped_in: Vec<(Lsn, Arc<File>)>,
    /// Why no replica could rebuild the tablet.
    pub damage: String,
}

impl SavedLog {
    pub fn stream(&self) -> Stream {
        Stream::Steps(self.start.entry.table)
    }

    /// All that a replay needs, although jobs may have replaced them since.
    pub fn files(&self) -> impl Iterator<Item = &Arc<File>> {
        self.start.entry.files.values().chain(self.swapped_in.iter().map(|(_, file)| file))
    }
}

/// What the catalog had of a tablet, or of the one that it was split from, at a checkpoint or at its birth.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TabletStart {
    pub lsn: Lsn,
    pub entry: Arc<Tablet>,
    schema: Arc<Schema>,
    jobs: Vec<Arc<Job>>,
}

impl TabletStart {
    pub fn new(catalog: &Catalog, lsn: Lsn, entry: &Arc<Tablet>) -> Self {
        let schema = catalog.tables[&entry.table].schema.clone();
        Self { lsn, entry: entry.clone(), schema, jobs: catalog.jobs_of(entry.id).cloned().collect() }
    }

    /// A later catalog, with the schema and the jobs of then.
    pub fn catalog(&self, later: &Catalog) -> Catalog {
        let mut catalog =
            Catalog { jobs: self.jobs.iter().map(|job| (job.id, job.clone())).collect(), ..later.clone() };
        Arc::make_mut(&mut catalog.tables[&self.entry.table]).schema = self.schema.clone();
        catalog
    }
}
