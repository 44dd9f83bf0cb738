//! A log with no network, for scripted tests: each call is the next entry, packed and unpacked as a real one is.

use silt_core::Result;
use silt_core::change::Batch;

use super::Ledger;
use crate::proposal::{Command, Header, Packer, Piece, Proposal, Reply};
use crate::{Accepted, Maintenance, Outcome, Record, StagingId, Transaction};

impl Ledger {
    pub fn commit(&mut self, transaction: Transaction) -> (Result<Outcome>, Record) {
        let mut packer = Packer::default();
        match self.run(Command::Commit(vec![packer.commit(&transaction)]), packer) {
            (Reply::Commit(mut outcomes), record) => (outcomes.remove(0), record),
            (other, _) => unreachable!("a commit got {other:?}"),
        }
    }

    /// Opens the staging, or adds to it.
    pub fn stage(&mut self, id: StagingId, batch: Batch) -> (Result<()>, Record) {
        let mut packer = Packer::default();
        let number = self.stagings.get(&id).map_or(0, |staging| staging.pieces);
        let piece = Piece { staging: id, number, first: id, total_bytes: 0, batches: vec![packer.outline(&batch)] };
        match self.run(Command::Stage(piece), packer) {
            (Reply::Stage(result), record) => (result, record),
            (other, _) => unreachable!("a piece got {other:?}"),
        }
    }

    pub fn propose(&mut self, command: Maintenance) -> (Result<Accepted>, Record) {
        match self.run(Command::Maintain(command), Packer::default()) {
            (Reply::Maintain(result), record) => (result, record),
            (other, _) => unreachable!("a command got {other:?}"),
        }
    }

    fn run(&mut self, command: Command, packer: Packer) -> (Reply, Record) {
        let header = Header { id: self.lsn.0.into(), after: self.lsn, command };
        let proposal = Proposal::new(&header, packer.body());
        let (reply, decisions) = self.decide(header);
        (reply, proposal.record(self.lsn, self.now, &decisions).expect("it was packed a moment ago"))
    }
}
