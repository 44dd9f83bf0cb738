//! What all the transactions of one node share.

use silt_host::Host;
use silt_query::Engine;

use crate::TxnSettings;
use crate::buffer::Budgets;
use crate::sequences::NodeSequences;

pub(crate) struct Resources {
    pub engine: Engine,
    pub host: Host,
    pub settings: TxnSettings,
    pub budgets: Budgets,
    pub sequences: NodeSequences,
}
