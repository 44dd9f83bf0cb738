//! What all the transactions of one node share.

use std::sync::{Arc, OnceLock};

use silt_fold::load::TableLoader;
use silt_host::Host;
use silt_query::Engine;
use silt_store::ExternalStores;

use crate::TxnSettings;
use crate::buffer::Budgets;
use crate::sequences::NodeSequences;
use crate::stored_versions::StoredVersions;

pub(crate) struct Resources {
    pub engine: Engine,
    pub host: Host,
    pub settings: TxnSettings,
    pub budgets: Budgets,
    pub sequences: NodeSequences,
    pub stored_versions: StoredVersions,
    /// Without it, `COPY` can use no object storage.
    pub objects: OnceLock<ObjectAccess>,
}

/// What `COPY` needs to read and write objects.
pub(crate) struct ObjectAccess {
    pub loader: TableLoader,
    pub stores: Arc<ExternalStores>,
}
