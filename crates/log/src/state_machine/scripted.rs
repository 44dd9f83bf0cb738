//! A log with no network, for scripted tests. Each call makes the next entry, which is encoded and decoded as a real
//! one is.

use silt_core::Result;
use silt_core::change::Batch;

use super::StateMachine;
use crate::compression::Compression;
use crate::proposal::{Command, Proposal, ProposalBuilder, ProposalHeader, Reply, StagingPiece};
use crate::record::RowForm;
use crate::{Accepted, CommitRequest, Maintenance, Outcome, Record, StagingId};

impl StateMachine {
    pub fn commit(&mut self, transaction: CommitRequest) -> (Result<Outcome>, Record) {
        let mut builder = ProposalBuilder::default();
        match self.run(Command::Commit(vec![builder.commit(&transaction)]), builder) {
            (Reply::Commit(mut outcomes), record) => (outcomes.remove(0), record),
            (other, _) => unreachable!("a commit got {other:?}"),
        }
    }

    /// Opens the staging, or adds to it.
    pub fn stage(&mut self, id: StagingId, batch: Batch) -> (Result<()>, Record) {
        let mut builder = ProposalBuilder::default();
        let number = self.stagings.get(&id).map_or(0, |staging| staging.pieces);
        let piece = StagingPiece {
            staging: id,
            number,
            first: id,
            total_bytes: 0,
            batches: vec![builder.batch_header(&batch)],
        };
        match self.run(Command::Stage(piece), builder) {
            (Reply::Stage(result), record) => (result, record),
            (other, _) => unreachable!("a piece got {other:?}"),
        }
    }

    pub fn propose(&mut self, command: Maintenance) -> (Result<Accepted>, Record) {
        match self.run(Command::Maintain(command), ProposalBuilder::default()) {
            (Reply::Maintain(result), record) => (result, record),
            (other, _) => unreachable!("a command got {other:?}"),
        }
    }

    fn run(&mut self, command: Command, builder: ProposalBuilder) -> (Reply, Record) {
        let header = ProposalHeader { id: self.lsn.0.into(), after: self.lsn, command };
        let proposal = Proposal::new(&header, builder.body(Compression::Lz4));
        let (reply, decisions) = self.decide(header);
        (reply, proposal.record(self.lsn, self.now, &decisions, RowForm::Rows).expect("it was packed a moment ago"))
    }
}
