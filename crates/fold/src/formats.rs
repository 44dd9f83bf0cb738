//! The recorded formats of the messages that run jobs and loads, and of the rows that a load passes through the store.

use silt_core::change::Batch;
use silt_formats::Record;

use crate::load::{FindDuplicates, FindOldKey, RemoveDuplicates, SEGMENT, WriteFiles};
use crate::runner::{HasJob, RemakeObjects, RunJob, SettleTablet, VerifyObjects};

#[test]
fn fold_messages() {
    Record::sent("fold")
        .request::<RunJob>()
        .request::<HasJob>()
        .request::<RemakeObjects>()
        .request::<VerifyObjects>()
        .request::<SettleTablet>()
        .request::<WriteFiles>()
        .request::<FindDuplicates>()
        .request::<RemoveDuplicates>()
        .request::<FindOldKey>()
        .envelope::<Batch>(SEGMENT)
        .check();
}
