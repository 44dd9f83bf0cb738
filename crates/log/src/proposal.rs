//! What one log entry contains, what the state machine decides about it, and how the two together become a [`Record`].
//!
//! ```text
//! header   an id, and transactions whose batches are reduced to (table, schema, key hashes, size)
//! body     the changes of all those batches, end to end, compressed together
//! ```
//!
//! The client encodes a proposal and a delta node decodes it. Log nodes read only the header and pass the body on
//! untouched, so they do no work for each row unless they filter the feed.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Edit};
use silt_core::change::{Batch, Footprint, KeyHashes};
use silt_core::envelope::{Format, Payload};
use silt_core::row_columns::ColumnBatch;
use silt_core::{Error, KeyHash, Lsn, Result, SchemaVersion, TableId, UnixMillis};

use crate::compression::Compression;
use crate::record::RowForm;
use crate::{
    Accepted, CommitRequest, DeltaReport, Growth, Maintenance, Op, Outcome, ReadSet, Record, SourcePosition, StagingId,
    Step, body,
};

/// A header has a version of its own, because log nodes copy it untouched into entries of whatever version they write.
///
/// In data version 1 it had no envelope, and began with its id as a varint. No varint is written as `80 00`.
pub(crate) const HEADER: Format = Format { name: "a proposal's header", magic: *b"\x80\x00PH" };
/// Roughly what the delta spends on a row beyond its bytes: an index entry and a tombstone.
const ROW_OVERHEAD_BYTES: u64 = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub header: Bytes,
    pub body: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProposalHeader {
    /// The idempotency key. It is drawn at random, and is the same in every resend.
    pub id: u128,
    /// An LSN that had passed before the proposal was first sent. No copy of it lies at or before this.
    pub after: Lsn,
    pub command: Command,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Commit(Vec<Commit>),
    Stage(StagingPiece),
    Maintain(Maintenance),
}

/// A [`CommitRequest`] without its changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub ops: Vec<Op<BatchHeader>>,
    pub source: Option<SourcePosition>,
    pub read_sets: Vec<ReadSet>,
    /// Whether it is held to the [bounds](crate::bounds). An entry from before there were any must be decided as it was then.
    #[serde(deserialize_with = "silt_core::version::since::<12, _, _>")]
    pub is_bounded: bool,
    #[serde(deserialize_with = "silt_core::version::since::<12, _, _>")]
    pub growth: Growth,
    /// Whether it records its truncations, corrects what they and its drops keep, and appoints heirs to dropped sequences.
    /// An entry from before that must be decided as it was then.
    #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
    pub keeps_departures: bool,
    /// Whether fewer edits count as DDL from now on, for [`Op::AssumeCatalog`].
    #[serde(deserialize_with = "silt_core::version::since::<18, _, _>")]
    pub has_more_upkeep: bool,
}

/// One entry's worth of a staging's batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StagingPiece {
    pub staging: StagingId,
    /// Piece 0 opens the staging, and the others must follow in order.
    pub number: u32,
    /// The transaction's first staging, which may be this one.
    pub first: StagingId,
    /// The size of all the transaction's stagings. Admission control reserves all of it at the first piece, so that no
    /// transaction is refused half way.
    pub total_bytes: u64,
    pub batches: Vec<BatchHeader>,
}

/// A [`Batch`] without its changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BatchHeader {
    pub table: TableId,
    pub schema: SchemaVersion,
    pub hashes: KeyHashes,
    changes_bytes: u32,
    /// As [`Footprint::extra_key_bytes`].
    #[serde(deserialize_with = "silt_core::version::since::<12, _, _>")]
    extra_key_bytes: u64,
}

/// The state machine's answer to the proposer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Reply {
    Commit(Vec<Result<Outcome>>),
    Stage(Result<()>),
    Maintain(Result<Accepted>),
    /// This copy of the proposal did nothing. It is so old that the state machine cannot tell whether an earlier copy
    /// took effect.
    Expired,
}

/// A [`Step`] that refers to the entry's batches by their numbers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Decision {
    Edit(Edit),
    Write(Range<u32>),
    /// A batch that named its table by an alias.
    WriteTo {
        batch: u32,
        table: TableId,
    },
    /// Adds all of the entry's batches to this staging.
    Stage(StagingId),
    CommitStaged {
        id: StagingId,
        table: TableId,
        void: Vec<Bytes>,
    },
    AbortStaged(StagingId),
}

/// Gathers the changes of the batches that go into one proposal.
#[derive(Default)]
pub(crate) struct ProposalBuilder(Vec<Batch>);

impl ProposalBuilder {
    pub fn batch_header(&mut self, batch: &Batch) -> BatchHeader {
        self.0.push(batch.clone());
        let changes_bytes = batch.changes.len() as u32;
        let extra_key_bytes = Footprint::of(batch).extra_key_bytes;
        BatchHeader {
            table: batch.table,
            schema: batch.schema,
            hashes: batch.hashes.clone(),
            changes_bytes,
            extra_key_bytes,
        }
    }

    pub fn commit(&mut self, transaction: &CommitRequest) -> Commit {
        let ops = transaction.ops.iter().map(|op| match op {
            Op::Ddl(ddl) => Op::Ddl(ddl.clone()),
            Op::Rekey(table) => Op::Rekey(*table),
            Op::Load(load) => Op::Load(*load),
            &Op::CheckLogin { login, role } => Op::CheckLogin { login, role },
            Op::CheckClaim(claim) => Op::CheckClaim(*claim),
            Op::SetOffsets(task, offsets) => Op::SetOffsets(*task, offsets.clone()),
            Op::AssumeCatalog(lsn) => Op::AssumeCatalog(*lsn),
            Op::Expect(premises) => Op::Expect(premises.clone()),
            Op::ActAs { role, needs } => Op::ActAs { role: *role, needs: needs.clone() },
            &Op::UsedValues { table, sequence, count } => Op::UsedValues { table, sequence, count },
            &Op::UsedCounter(values) => Op::UsedCounter(values),
            Op::Write(batch) => Op::Write(self.batch_header(batch)),
            Op::Staged { id, void } => Op::Staged { id: *id, void: void.clone() },
        });
        Commit {
            ops: ops.collect(),
            source: transaction.source.clone(),
            read_sets: transaction.read_sets.clone(),
            is_bounded: true,
            growth: transaction.growth,
            keeps_departures: true,
            has_more_upkeep: true,
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.iter().map(|batch| batch.changes.len() as u64).sum()
    }

    pub fn body(self, compression: Compression) -> Bytes {
        body::by_row(&self.0, compression)
    }

    pub fn body_by_column(&self, catalog: &Catalog) -> Option<Bytes> {
        body::by_column(&self.0, catalog)
    }
}

impl Proposal {
    pub fn new(header: &ProposalHeader, body: Bytes) -> Self {
        Self { header: HEADER.encode(header).into(), body }
    }

    pub fn header(&self) -> Result<ProposalHeader> {
        if self.header.starts_with(&HEADER.magic) {
            HEADER.decode(&self.header)
        } else {
            Payload { format: HEADER, version: 1, bytes: &self.header }.decode()
        }
    }

    pub fn size_bytes(&self) -> u64 {
        (self.header.len() + self.body.len()) as u64
    }

    pub fn record(&self, lsn: Lsn, at: UnixMillis, decisions: &[Decision], form: RowForm) -> Result<Record> {
        let command = self.header()?.command;
        let batches = self.batches(&command)?;
        let missing = || Error::corrupt(format!("entry {lsn} lacks a batch"));
        let numbered = |range: Range<u32>| batches.get(range.start as usize..range.end as usize).ok_or_else(missing);
        let write = |batch: ColumnBatch| match form {
            RowForm::AsSent if batch.columns.is_some() => Step::WriteColumns(batch),
            _ => Step::Write(batch.into()),
        };
        let mut steps = Vec::with_capacity(batches.len());
        for decision in decisions {
            match decision.clone() {
                Decision::Edit(edit) => steps.push(Step::Edit(edit)),
                Decision::Write(range) => steps.extend(numbered(range)?.iter().cloned().map(write)),
                Decision::WriteTo { batch, table } => {
                    let mut batch = batches.get(batch as usize).ok_or_else(missing)?.clone();
                    batch.outline.table = table;
                    steps.push(write(batch));
                }
                Decision::Stage(id) => {
                    steps.extend(batches.iter().cloned().map(|batch| Step::Stage { id, batch: batch.into() }))
                }
                Decision::CommitStaged { id, table, void } => steps.push(Step::CommitStaged { id, table, void }),
                Decision::AbortStaged(id) => steps.push(Step::AbortStaged { id }),
            }
        }
        Ok(Record { lsn, at, steps, is_bounded: command.commits().iter().all(|commit| commit.is_bounded) })
    }

    fn batches(&self, command: &Command) -> Result<Vec<ColumnBatch>> {
        let empty = |BatchHeader { table, schema, hashes, changes_bytes, .. }: &BatchHeader| {
            let batch = Batch { table: *table, schema: *schema, hashes: hashes.clone(), changes: Bytes::new() };
            (batch, *changes_bytes as usize)
        };
        let batches = command.batch_headers().map(empty).collect();
        body::unpack(&self.body, batches).map_err(|error| error.context("a proposal's body"))
    }
}

impl Command {
    pub fn commits(&self) -> &[Commit] {
        if let Self::Commit(commits) = self { commits } else { &[] }
    }

    /// The headers of the command's batches, in the order in which their changes lie in the body.
    pub fn batch_headers(&self) -> impl Iterator<Item = &BatchHeader> {
        let (commits, staged): (&[Commit], &[BatchHeader]) = match self {
            Self::Commit(commits) => (commits, &[]),
            Self::Stage(piece) => (&[], &piece.batches),
            Self::Maintain(_) => (&[], &[]),
        };
        commits.iter().flat_map(Commit::batch_headers).chain(staged)
    }
}

impl Commit {
    pub fn batch_headers(&self) -> impl Iterator<Item = &BatchHeader> {
        self.ops.iter().filter_map(|op| if let Op::Write(batch_header) = op { Some(batch_header) } else { None })
    }

    /// Fails if it is from a run of a task that has since moved or ended.
    pub fn check_claims(&self, catalog: &Catalog) -> Result<()> {
        let mut claims = self.ops.iter().filter_map(|op| if let Op::CheckClaim(it) = op { Some(*it) } else { None });
        claims.try_for_each(|claim| catalog.tasks.check(claim).map(drop))
    }

    pub fn stagings(&self) -> impl Iterator<Item = StagingId> {
        self.ops.iter().filter_map(|op| if let Op::Staged { id, .. } = op { Some(*id) } else { None })
    }
}

impl BatchHeader {
    /// As [`Batch::size_bytes`].
    pub fn size_bytes(&self) -> u64 {
        u64::from(self.changes_bytes) + (self.hashes.len() * size_of::<KeyHash>()) as u64
    }

    /// An estimate of the memory that the batch will take on a delta node, for use until that node reports the true
    /// figure.
    pub fn cost_bytes(&self) -> u64 {
        self.size_bytes() + self.hashes.len() as u64 * ROW_OVERHEAD_BYTES
    }

    /// The part of that memory which cannot spill.
    pub fn unspillable_bytes(&self) -> u64 {
        DeltaReport::unspillable_bytes_of(self.hashes.len(), self.extra_key_bytes)
    }
}
