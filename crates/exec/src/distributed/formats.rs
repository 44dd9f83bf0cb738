//! The recorded formats of what query nodes send to each other.

use silt_core::Error;
use silt_formats::Record;

use super::gather::messages;
use super::stages::worker;
use super::{codec, hedging, lease};
use crate::activity::ListQueries;

/// These libraries encode plans and rows, and may do so differently in each major version.
const ENCODERS: [&str; 3] = ["arrow-ipc", "datafusion-distributed", "datafusion-proto"];

#[test]
fn query_messages() {
    let mut record = Record::sent("query")
        .request::<messages::RunAssignment>()
        .request::<messages::NextPage>()
        .request::<messages::DropPages>()
        .request::<lease::LeaseUpdate>()
        .request::<hedging::probes::Ping>()
        .request::<ListQueries>()
        .postcard::<codec::Operator>("operator")
        .json::<worker::TaskHeader>("task-header")
        .json::<Error>("task-error");
    let locked = std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../Cargo.lock")).unwrap();
    for library in ENCODERS {
        let (_, version) = locked.split_once(&format!("name = \"{library}\"\nversion = \"")).unwrap();
        record = record.constant(library, version.split('.').next().unwrap());
    }
    record.check();
}
