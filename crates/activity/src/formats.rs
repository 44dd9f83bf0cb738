//! The recorded formats of what query nodes ask each other about their sessions.

use silt_formats::Record;

use crate::cluster::{ListSessions, SignalSessions};

#[test]
fn activity_messages() {
    Record::sent("activity").request::<ListSessions>().request::<SignalSessions>().check();
}
