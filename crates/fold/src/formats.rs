//! The recorded formats of the messages that run jobs.

use silt_formats::Record;

use crate::runner::{HasJob, RunJob};

#[test]
fn fold_messages() {
    Record::sent("fold").request::<RunJob>().request::<HasJob>().check();
}
