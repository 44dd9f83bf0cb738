//! The recorded formats of what query nodes say to each other about rollups.

use silt_formats::Record;

use crate::difference::SumDifference;
use crate::feed::{GatherRows, PullSteps};
use crate::saved;
use crate::upkeep::messages::{AskPresence, CopyRuns, ReadSlice};

#[test]
fn rollup_messages() {
    Record::sent("rollup")
        .request::<PullSteps>()
        .request::<GatherRows>()
        .request::<SumDifference>()
        .request::<AskPresence>()
        .request::<ReadSlice>()
        .request::<CopyRuns>()
        .check();
}

#[test]
fn saved_rollups() {
    Record::stored("saved-rollup").envelope::<saved::SavedPiece>(saved::FORMAT).check();
}
