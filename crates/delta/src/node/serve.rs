//! Answering readers: wait until each tablet has reached the LSN, then ask it. That is done off the async threads, unless it is
//! brief and cannot block.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::error::SqlState;
use silt_core::{Error, JobId, Lsn, Result, TabletId};
use silt_host::grpc::{caller, keep_until_sent};
use silt_host::rpc::Routes;
use tokio::time::Instant;

use super::replies::RoomToSend;
use super::{DeltaState, Mailbox, damage, pack_writer, peeks};
use crate::checkpoint::pack::Pack;
use crate::checkpoint::{Manifest, StoredTablet};
use crate::messages::{
    Ask, AwaitIndexes, AwaitLoad, DeletedVersions, Describe, GetChanges, GetDeadRows, GetGrowth, GetJobInput,
    GetMarkers, GetTail, HasApplied, IsDiskRefusing, Locate, Stats, TabletRequest,
};
use crate::tablet::{Copies, DeltaTablet};
use crate::{TabletStats, Want};

/// How much one call may copy on the thread that serves the network. Handing over to another thread and back takes about as long.
const INLINE_BYTES: u64 = 256 << 10;
/// Describing a part costs about as much as copying this many bytes.
const PART_BYTES: u64 = 128;
/// The most that the tails of one reply may take.
const TAILS_BYTES: u64 = 1 << 20;
/// A longer tail of spilled rows may read whole columns back, so it must wait for a turn to build its reply.
const MAX_SPILLED_TAIL_VALUES: u64 = 256;

pub fn add_routes(node: &Arc<DeltaState>, routes: &mut Routes) {
    routes.on(node, answer::<Describe>);
    routes.on(node, answer::<Want>);
    routes.on(node, answer::<GetTail>);
    routes.on(node, answer::<GetGrowth>);
    routes.on(node, answer::<Locate>);
    routes.on(node, answer::<DeletedVersions>);
    routes.on(node, answer::<GetJobInput>);
    routes.on(node, answer::<GetMarkers>);
    routes.on(node, answer::<GetDeadRows>);
    routes.on(node, stats);
    routes.on(node, answer::<GetChanges>);
    routes.on(node, peeks::answer);
    routes.on(node, reached);
    routes.on(node, |node, request: AwaitIndexes| async move {
        tokio::select! {
            biased;
            outcome = await_indexes(node.clone(), request) => outcome,
            () = node.until_hopeless() => Err(Error::retry("the node's disk has failed")),
        }
    });
    routes.on(node, await_load);
    routes.on(node, |node, IsDiskRefusing| async move { Ok(node.indexes.is_disk_refusing()) });
    routes.on(node, pack);
}

trait ReadRequest: TabletRequest {
    /// Whether queries ask it, which they may of a pinned snapshot.
    const MAY_REHYDRATE: bool = false;
    /// Whether its answers can be megabytes, for each of many readers.
    const HAS_ROWS: bool = false;

    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer>;

    /// The answer, if it needs no disk and copies no more than `allowance_bytes`, which it takes its cost from.
    fn read_inline(&self, _tablet: &DeltaTablet, _at: Lsn, _allowance_bytes: &mut u64) -> Option<Self::Answer> {
        None
    }

    /// Withholds an answer that its reply has no room for.
    fn fit(answer: Self::Answer, _room_bytes: &mut u64) -> Self::Answer {
        answer
    }
}

async fn answer<Q: ReadRequest>(
    node: Arc<DeltaState>,
    Ask { at, may_replay, questions }: Ask<Q>,
) -> Result<Vec<Result<Q::Answer>>> {
    let asked = Instant::now();
    let tablets = Vec::from_iter(questions.iter().map(|(tablet, _)| *tablet));
    let unsettled = if Q::MAY_REHYDRATE { damage::try_again(&node, &tablets).await } else { BTreeMap::new() };
    let mailboxes = node.reach(at, tablets).await;
    metrics::histogram!("silt_delta_read_wait_seconds", "method" => Q::METHOD).record(asked.elapsed());
    let or_unsettled = |(mailbox, (id, _)): (Result<_>, &(TabletId, Q))| {
        mailbox.map_err(|error| unsettled.get(id).cloned().unwrap_or(error))
    };
    let mailboxes = mailboxes?.into_iter().zip(&questions).map(or_unsettled).collect();
    let reached = Instant::now();
    let (mut answers, questions, mut room) = read_all(&node, at, mailboxes, questions).await;
    metrics::histogram!("silt_delta_answer_seconds", "method" => Q::METHOD).record(reached.elapsed());

    // The live tablets refuse a snapshot that is too old. If it is pinned, rehydrated ones can answer instead.
    if Q::MAY_REHYDRATE && answers.iter().any(Result::is_err) {
        drop(room);
        room = ask_rehydrated(&node, Ask { at, may_replay, questions }, &mut answers).await;
    }
    room.into_iter().flatten().for_each(keep_until_sent);
    Ok(answers)
}

/// Replaces each refusal, if the snapshot can be rehydrated. It returns the room that any rows have been given.
async fn ask_rehydrated<Q: ReadRequest>(
    node: &DeltaState,
    Ask { at, may_replay, questions }: Ask<Q>,
    answers: &mut [Result<Q::Answer>],
) -> Option<RoomToSend> {
    let refused = answers.iter_mut().zip(questions).filter(|(answer, _)| answer.is_err());
    let (refusals, questions): (Vec<_>, Vec<_>) = refused.unzip();
    let tablets = Vec::from_iter(questions.iter().map(|(tablet, _)| *tablet));
    let mailboxes = node.rehydrate(at, may_replay, &tablets).await?;
    let (rehydrated, _, room) = read_all(node, at, mailboxes, questions).await;
    refusals.into_iter().zip(rehydrated).for_each(|(refusal, answer)| *refusal = answer);
    room
}

/// It hands the questions back, with the room that any rows have been given.
async fn read_all<Q: ReadRequest>(
    node: &DeltaState,
    at: Lsn,
    mailboxes: Vec<Result<Arc<Mailbox>>>,
    questions: Vec<(TabletId, Q)>,
) -> (Vec<Result<Q::Answer>>, Vec<(TabletId, Q)>, Option<RoomToSend>) {
    let (mut allowance_bytes, mut room_bytes) = (INLINE_BYTES, TAILS_BYTES);
    let inline = |(mailbox, (_, asked)): (&Result<Arc<Mailbox>>, &(TabletId, Q))| {
        let answer = mailbox.as_ref().ok()?.try_read(|tablet| asked.read_inline(tablet, at, &mut allowance_bytes))?;
        Some(Q::fit(answer, &mut room_bytes))
    };
    let early = Vec::from_iter(mailboxes.iter().zip(&questions).map(inline));
    let is_complete = early.iter().all(Option::is_some);
    // The thread has the turn, because it goes on even if the request is dropped.
    let turn = if Q::HAS_ROWS { Some(node.replies.turn_to_build(caller()).await) } else { None };
    let finish = move || {
        let answer = |(early, mailbox, (_, asked)): (_, Result<Arc<Mailbox>>, &(TabletId, Q))| match early {
            Some(answer) => Ok(answer),
            None => Ok(Q::fit(asked.read(&*mailbox?, at)?, &mut room_bytes)),
        };
        let answers = Vec::from_iter(itertools::izip!(early, mailboxes, &questions).map(answer));
        let sent_bytes = postcard::experimental::serialized_size(&answers).unwrap_or(0);
        metrics::counter!("silt_delta_sent_bytes_total", "method" => Q::METHOD).increment(sent_bytes as u64);
        (answers, questions, sent_bytes, turn)
    };
    let (answers, questions, sent_bytes, turn) =
        if is_complete { finish() } else { node.host.cores.foreground(finish).await };
    let Some(turn) = turn else { return (answers, questions, None) };
    (answers, questions, Some(node.replies.room_to_send(turn, sent_bytes).await))
}

/// One query may ask this of every tablet. So those of a saved snapshot are not rehydrated, but counted from its manifest.
async fn stats(node: Arc<DeltaState>, ask: Ask<Stats>) -> Result<Vec<Result<TabletStats>>> {
    let (at, tablets) = (ask.at, Vec::from_iter(ask.questions.iter().map(|(tablet, _)| *tablet)));
    let (may_replay, questions) = (ask.may_replay, ask.questions.clone());
    let mut answers = answer(node.clone(), ask).await?;
    if answers.iter().all(Result::is_ok) {
        return Ok(answers);
    }
    let Some(saved) = node.rehydrations.saved_at(at) else {
        // A pin that is not yet saved has no manifest.
        ask_rehydrated(&node, Ask { at, may_replay, questions }, &mut answers).await;
        return Ok(answers);
    };
    let Ok(bytes) = node.while_store_answers(node.store.get(&saved.manifest)).await else { return Ok(answers) };
    let count = move || {
        let manifest = Manifest::decode(&bytes, &saved).ok();
        for (answer, id) in answers.iter_mut().zip(&tablets).filter(|(answer, _)| answer.is_err()) {
            // The header of a carried tablet is from before the manifest's LSN.
            if let Some(stored) = manifest.as_ref().and_then(|it| it.tablets.get(id)).filter(|it| it.log.is_none()) {
                *answer = Ok(TabletStats { delta_bytes: stored.packed_bytes(), ..stored.header.stats() });
            }
        }
        answers
    };
    Ok(node.host.cores.foreground(count).await)
}

async fn reached(node: Arc<DeltaState>, ask: Ask<HasApplied>) -> Result<Vec<Result<()>>> {
    let mailboxes = node.reach(ask.at, ask.questions.iter().map(|(tablet, _)| *tablet).collect()).await?;
    // Whoever waits for a departed tablet's packs must not have every other node replay it too.
    let answer = |(mailbox, (id, _)): (Result<_>, _)| if node.departures.has(id) { Ok(()) } else { mailbox.map(drop) };
    Ok(mailboxes.into_iter().zip(ask.questions).map(answer).collect())
}

async fn pack(node: Arc<DeltaState>, ask: Ask<Pack>) -> Result<Vec<Result<StoredTablet>>> {
    node.while_store_answers(pack_writer::write(node.clone(), ask)).await
}

async fn await_indexes(
    node: Arc<DeltaState>,
    AwaitIndexes { tablet, job, files, is_growth }: AwaitIndexes,
) -> Result<()> {
    let mut indexes = Vec::new();
    for download in Vec::from_iter(files.iter().map(|file| node.indexes.want(&file.index))) {
        indexes.push(node.while_store_answers(download.finished_or_set_back()).await?);
    }
    let shared = node.clone();
    let is_overfull = move || shared.indexes.stored_bytes() > shared.measure_index_room();
    if is_growth && node.host.cores.foreground(is_overfull).await {
        return Err(Error::invalid(SqlState::DISK_FULL, "the rest of the node's disk is kept for compactions"));
    }
    let mailbox = node.served.borrow().mailboxes.get(&tablet).cloned();
    if let Some(mailbox) = mailbox {
        // If this fails, the swap does the work itself, and meets the error.
        node.host.cores.foreground(move || find_copies(&mailbox, job, Copies::new(&files, &indexes)).ok()).await;
    }
    Ok(())
}

async fn await_load(node: Arc<DeltaState>, AwaitLoad { placed_at, indexes }: AwaitLoad) -> Result<()> {
    // From there on the dispatcher holds the indexes, so they stay when this call has ended.
    node.reach(placed_at, Vec::new()).await?;
    for download in Vec::from_iter(indexes.iter().map(|index| node.indexes.want(index))) {
        tokio::select! {
            biased;
            outcome = download.finished_or_set_back() => outcome?,
            error = node.indexes.until_stalled() => return Err(error),
        };
    }
    Ok(())
}

fn find_copies(mailbox: &Mailbox, job: JobId, mut copies: Copies) -> Result<()> {
    const MOST_PASSES: usize = 8;
    const FEW_ROWS: usize = 1024;
    // Each pass takes the rows that died during the one before, which leaves few to the tablet.
    for _ in 0..MOST_PASSES {
        let Some(died) = mailbox.read(|tablet| Ok(tablet.deaths(job)))? else { return Ok(()) };
        if copies.find(&died)? < FEW_ROWS {
            break;
        }
    }
    mailbox.change(|tablet| tablet.expect_swap(job, copies));
    Ok(())
}

impl ReadRequest for Describe {
    const MAY_REHYDRATE: bool = true;

    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer> {
        mailbox.read(|tablet| tablet.describe(at, &self.bounded))
    }

    fn read_inline(&self, tablet: &DeltaTablet, at: Lsn, allowance_bytes: &mut u64) -> Option<Self::Answer> {
        *allowance_bytes = allowance_bytes.checked_sub(tablet.part_count() as u64 * PART_BYTES)?;
        tablet.describe(at, &self.bounded).ok()
    }
}

impl ReadRequest for GetTail {
    const MAY_REHYDRATE: bool = true;

    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer> {
        let is_small = mailbox.read(|tablet| {
            let may_read_columns = self.0.values() > MAX_SPILLED_TAIL_VALUES && tablet.needs_disk(&self.0);
            Ok(tablet.estimated_bytes(&self.0) <= TAILS_BYTES && !may_read_columns)
        })?;
        is_small.then(|| self.0.read(mailbox, at)).transpose()
    }

    fn read_inline(&self, tablet: &DeltaTablet, at: Lsn, allowance_bytes: &mut u64) -> Option<Self::Answer> {
        let want = Some(&self.0).filter(|want| !tablet.needs_disk(want))?;
        *allowance_bytes = allowance_bytes.checked_sub(tablet.estimated_bytes(want))?;
        tablet.fetch(at, want).ok()?.load().ok().map(Some)
    }

    fn fit(answer: Self::Answer, room_bytes: &mut u64) -> Self::Answer {
        *room_bytes = room_bytes.checked_sub(answer.as_ref()?.size_bytes() as u64)?;
        answer
    }
}

impl ReadRequest for GetGrowth {
    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer> {
        let want = mailbox.read(|tablet| Ok(tablet.held_part_of(&self.0)))?;
        want.map_or(Ok(None), |want| GetTail(want).read(mailbox, at))
    }

    fn read_inline(&self, tablet: &DeltaTablet, at: Lsn, allowance_bytes: &mut u64) -> Option<Self::Answer> {
        tablet.held_part_of(&self.0).map_or(Some(None), |want| GetTail(want).read_inline(tablet, at, allowance_bytes))
    }

    fn fit(answer: Self::Answer, room_bytes: &mut u64) -> Self::Answer {
        GetTail::fit(answer, room_bytes)
    }
}

impl ReadRequest for Want {
    const MAY_REHYDRATE: bool = true;
    const HAS_ROWS: bool = true;

    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer> {
        mailbox.check_disk(mailbox.read(|tablet| tablet.fetch(at, self))?.load())
    }
}

impl ReadRequest for GetChanges {
    const HAS_ROWS: bool = true;

    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer> {
        let found = mailbox.read(|tablet| tablet.changes(at, self))?;
        found.map_or(Ok(None), |found| mailbox.check_disk(found.load()))
    }
}

impl ReadRequest for Locate {
    const MAY_REHYDRATE: bool = true;

    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer> {
        // The probe may bring pages of dead rows into memory, which upkeep must count.
        let mut locating = mailbox.read(|tablet| tablet.locate(at, &self.keys))?;
        mailbox.mark_dirty();
        if locating.needs_search() {
            mailbox.check_disk(locating.search())?;
            mailbox.read(|tablet| tablet.keep_live(&mut locating))?;
        }
        Ok(locating.locations())
    }
}

impl ReadRequest for GetJobInput {
    fn read(&self, mailbox: &Mailbox, _: Lsn) -> Result<Self::Answer> {
        mailbox.read(|tablet| tablet.job_input(self.0))
    }
}

impl ReadRequest for DeletedVersions {
    const MAY_REHYDRATE: bool = true;

    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer> {
        let versions = mailbox.read(|tablet| tablet.deleted_versions(at, &self.keys))?;
        mailbox.mark_dirty();
        Ok(versions)
    }
}

impl ReadRequest for GetMarkers {
    fn read(&self, mailbox: &Mailbox, _: Lsn) -> Result<Self::Answer> {
        mailbox.read(|tablet| tablet.markers(self.0.clone()))
    }
}

impl ReadRequest for GetDeadRows {
    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer> {
        let dead = mailbox.read(|tablet| tablet.dead_rows(at, self.0, self.1.clone()))?;
        mailbox.mark_dirty();
        Ok(dead)
    }
}

impl ReadRequest for Stats {
    fn read(&self, mailbox: &Mailbox, at: Lsn) -> Result<Self::Answer> {
        mailbox.read(|tablet| tablet.stats(at))
    }
}
