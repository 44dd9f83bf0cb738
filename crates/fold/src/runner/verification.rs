//! Reads new objects back from the store, for a checkpoint that is about to let go of the log which could make them again.

use std::collections::BTreeSet;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::{ErrorKind, ObjectName, Result};
use silt_host::rpc::Request;

use crate::Context;
use crate::soundness::Expectations;

const READS_AT_ONCE: usize = 32;
/// A batch bounds the memory of a reader, which does not wait its turn among the jobs. A larger object is a batch by itself.
const BATCH_BYTES: u64 = 16 << 20;
const BATCH_OBJECTS: usize = 256;

/// The reply names those that are there, and are not as expected. Only the fence can tell that one is absent.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct VerifyObjects(Expectations);

impl Request for VerifyObjects {
    const METHOD: &'static str = "fold.verify_objects";
    type Reply = BTreeSet<ObjectName>;
}

impl VerifyObjects {
    pub fn batches(objects: Expectations) -> Vec<Self> {
        let (mut batches, mut batch_bytes) = (Vec::<Self>::new(), 0);
        for (name, expected) in objects {
            batch_bytes += expected.size_bytes();
            match batches.last_mut().filter(|last| batch_bytes <= BATCH_BYTES && last.0.len() < BATCH_OBJECTS) {
                Some(last) => drop(last.0.insert(name, expected)),
                None => {
                    batch_bytes = expected.size_bytes();
                    batches.push(Self([(name, expected)].into()));
                }
            }
        }
        batches
    }
}

pub(super) async fn verify(context: Context, VerifyObjects(objects): VerifyObjects) -> Result<BTreeSet<ObjectName>> {
    let Context { store, host, .. } = &context;
    let reads = objects.into_iter().map(|(name, expected)| {
        let read = async move {
            // The window charges every read of a whole object for megabytes, so small ones would go two at a time.
            let is_small = expected.size_bytes() <= BATCH_BYTES / READS_AT_ONCE as u64;
            let store = &if is_small { store.clone() } else { store.windowed() };
            match expected.read(store, &host.cores, &name).await {
                Err(damage) if damage.kind == ErrorKind::Corrupt => {
                    Ok(store.first_missing(std::slice::from_ref(&name)).await?.is_none().then_some(name))
                }
                outcome => outcome.map(|_| None),
            }
        };
        read.boxed()
    });
    let damaged: Vec<_> = stream::iter(reads.collect_vec()).buffer_unordered(READS_AT_ONCE).try_collect().await?;
    Ok(damaged.into_iter().flatten().collect())
}
