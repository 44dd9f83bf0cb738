//! The recorded format of the line.

use silt_core::{Epoch, ObjectName};
use silt_formats::Record;

use crate::line::{MARK, MarkInBucket};

#[test]
fn line() {
    Record::stored("line")
        .envelope::<MarkInBucket>(MARK)
        .constant("name", ObjectName::in_line(Epoch(0xab), (12, 3)))
        .check();
}
