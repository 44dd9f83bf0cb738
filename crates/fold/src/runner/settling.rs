//! Gives a copy the rows of a tablet that was damaged when its manifest was written, once the store has what it lacked.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::{JobId, Result};
use silt_delta::checkpoint::{CarriedTablet, SettledTablet};
use silt_host::rpc::Request;

use super::memory::JobMemory;
use crate::Context;

/// Small tablets are settled this many at a time, and a large one has the node's job memory to itself.
const SMALL_AT_ONCE: u64 = 16;
/// A short row takes several times its size once it is applied.
const MEMORY_PER_INPUT_BYTE: u64 = 8;

/// Its packs are written as objects of this open load.
#[derive(Clone, Serialize, Deserialize)]
pub struct SettleTablet {
    pub load: JobId,
    pub carried: CarriedTablet,
}

impl Request for SettleTablet {
    const METHOD: &'static str = "fold.settle_tablet";
    type Reply = SettledTablet;
}

pub(super) async fn settle(
    (context, memory): (Context, Arc<JobMemory>),
    SettleTablet { load, carried }: SettleTablet,
) -> Result<SettledTablet> {
    let node = context.local.as_ref().expect("a runner is a delta node");
    let needed_bytes = carried.input_bytes().saturating_mul(MEMORY_PER_INPUT_BYTE);
    let _memory = memory.reserve(needed_bytes.max(node.job_memory_bytes() / SMALL_AT_ONCE)).await;
    node.settle(&context.log, carried, load).await
}
