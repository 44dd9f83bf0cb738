//! What all the transactions of one node share.

use std::sync::{Arc, OnceLock};

use silt_core::access::RoleId;
use silt_fold::load::TableLoader;
use silt_host::Host;
use silt_host::sealing::SealingKeys;
use silt_query::Engine;
use silt_store::ExternalStores;

use crate::TxnSettings;
use crate::buffer::Budgets;
use crate::counters::NodeCounters;

#[derive(Clone)]
pub struct Resources {
    pub engine: Engine,
    pub host: Host,
    pub settings: TxnSettings,
    pub budgets: Budgets,
    pub(crate) counters: Arc<NodeCounters>,
    /// Without it, `COPY` can use no object storage.
    pub objects: Arc<OnceLock<ObjectAccess>>,
    /// Without them, a source can have no password.
    pub source_keys: OnceLock<Arc<SealingKeys>>,
}

impl Resources {
    /// The same, with only a role's share of the budgets.
    pub fn of_role(self: Arc<Self>, role: RoleId) -> Arc<Self> {
        if role == RoleId::ADMIN {
            return self;
        }
        Arc::new(Self { budgets: self.budgets.of_role(role), ..Self::clone(&self) })
    }
}

/// What `COPY` needs to read and write objects.
pub struct ObjectAccess {
    pub loader: TableLoader,
    pub stores: Arc<ExternalStores>,
}
