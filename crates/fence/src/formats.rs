//! The recorded formats of the line, and of the questions to witnesses.

use silt_core::{Epoch, ObjectName};
use silt_formats::Record;

use crate::line::{MARK, MarkInBucket};
use crate::probe::PutProbe;
use crate::turns::AskTurn;
use crate::witness::LookFor;

#[test]
fn fence_messages() {
    Record::sent("fence").request::<LookFor>().request::<PutProbe>().request::<AskTurn>().check();
}

#[test]
fn line() {
    Record::stored("line")
        .envelope::<MarkInBucket>(MARK)
        .constant("name", ObjectName::in_line(Epoch(0xab), (12, 3)))
        .check();
}
