//! The recorded formats of the messages that run jobs and loads, and of the rows that a load passes through the store.

use silt_core::change::Batch;
use silt_core::{Epoch, ObjectName};
use silt_formats::Record;

use crate::line::{MARK, MarkInBucket};
use crate::load::{FindDuplicates, RemoveDuplicates, SEGMENT, WriteFiles};
use crate::probe::PutProbe;
use crate::runner::{HasJob, RunJob};
use crate::witness::LookFor;

#[test]
fn fold_messages() {
    Record::sent("fold")
        .request::<RunJob>()
        .request::<HasJob>()
        .request::<WriteFiles>()
        .request::<FindDuplicates>()
        .request::<RemoveDuplicates>()
        .request::<LookFor>()
        .request::<PutProbe>()
        .envelope::<Batch>(SEGMENT)
        .check();
}

#[test]
fn line() {
    Record::stored("line")
        .envelope::<MarkInBucket>(MARK)
        .constant("name", ObjectName::in_line(Epoch(0xab), (12, 3)))
        .check();
}
