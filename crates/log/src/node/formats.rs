//! The recorded formats of the log's files and messages.

use silt_formats::Record;

use super::{applier, cluster, failover, origin, peers, pledges, raft, recovery, wal, witnesses};
use crate::{FoldEverything, RenewLease, VacuumTable, WarmOutput, messages, proposal};

#[test]
fn log_entries() {
    Record::stored("log-entry")
        .envelope::<raft::RaftEntry>(wal::ENTRY)
        .envelope::<proposal::ProposalHeader>(proposal::HEADER)
        .check();
}

#[test]
fn raft_state() {
    Record::stored("raft-state")
        .envelope::<raft::Vote>(wal::VOTE)
        .envelope::<applier::StateImage>(applier::IMAGE)
        .envelope::<cluster::ClusterIdentity>(cluster::IDENTITY)
        .envelope::<cluster::Cluster>(cluster::CLUSTER)
        .envelope::<wal::StoredMark>(wal::WATERMARK)
        .constant("files", [wal::VOTE_FILE, applier::IMAGE_FILE, cluster::IDENTITY_FILE].join("+"))
        .constant("watermark", wal::WATERMARK_FILE)
        .check();
}

#[test]
fn origin() {
    Record::stored("origin").envelope::<crate::CheckpointState>(origin::ORIGIN).check();
}

#[test]
fn log_messages() {
    let record = Record::sent("log")
        .envelope::<Vec<crate::Record>>(crate::record::FILTERED_PAGE)
        .request::<FoldEverything>()
        .request::<RenewLease>()
        .request::<WarmOutput>()
        .request::<VacuumTable>();
    let record = failover::add_requests(pledges::add_requests(record));
    witnesses::add_requests(recovery::add_requests(peers::add_requests(messages::add_requests(record)))).check();
}
