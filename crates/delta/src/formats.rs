//! The recorded formats of checkpoints, and of the delta's messages and scratch files.

use silt_core::Lsn;
use silt_core::change::Batch;
use silt_formats::Record;

use crate::checkpoint::{self, Manifest, pack};
use crate::messages::*;
use crate::node::{staged, tail};

#[test]
fn checkpoints() {
    Record::stored("checkpoint")
        .envelope::<Manifest>(checkpoint::FORMAT)
        .envelope::<pack::SpanContents>(pack::FORMAT)
        .envelope::<bytes::Bytes>(pack::COMPRESSED)
        .check();
}

#[test]
fn delta_messages() {
    Record::sent("delta")
        .request::<Ask<HasApplied>>()
        .request::<Ask<Describe>>()
        .request::<Ask<Want>>()
        .request::<Ask<GetTail>>()
        .request::<Ask<GetGrowth>>()
        .request::<Ask<Locate>>()
        .request::<Ask<Peek>>()
        .request::<Ask<DeletedVersions>>()
        .request::<Ask<GetJobInput>>()
        .request::<Ask<GetMarkers>>()
        .request::<Ask<GetDeadRows>>()
        .request::<Ask<Stats>>()
        .request::<Ask<GetChanges>>()
        .request::<Ask<pack::Pack>>()
        .request::<AwaitIndexes>()
        .request::<AwaitLoad>()
        .request::<crate::messages::IsDiskRefusing>()
        .envelope::<Batch>(staged::FORMAT)
        .envelope::<(Vec<silt_log::Record>, Lsn)>(tail::FORMAT)
        .check();
}
