//! The recorded format of a run.

use silt_formats::Record;

use crate::wire;

#[test]
fn runs() {
    Record::stored("rollup-run").envelope::<Vec<wire::StoredCells>>(wire::FORMAT).check();
}
