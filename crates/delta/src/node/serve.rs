//! Answering readers: wait until each tablet has reached the LSN, then ask it, off the async threads.

use std::sync::Arc;

use silt_core::{JobId, Lsn, Result, TabletId};
use silt_host::rpc::Routes;
use tokio::time::Instant;

use super::{Node, Slot};
use crate::Want;
use crate::checkpoint::pack;
use crate::messages::{
    Ask, AwaitIndexes, DeletedVersions, Describe, Inputs, Locate, Markers, Question, Reached, Stats,
};
use crate::tablet::Copies;

pub fn add_routes(node: &Arc<Node>, routes: &mut Routes) {
    routes.on(node, answer::<Describe>);
    routes.on(node, answer::<Want>);
    routes.on(node, answer::<Locate>);
    routes.on(node, answer::<DeletedVersions>);
    routes.on(node, answer::<Inputs>);
    routes.on(node, answer::<Markers>);
    routes.on(node, answer::<Stats>);
    routes.on(node, reached);
    routes.on(node, await_indexes);
    routes.on(node, pack::write);
}

trait Read: Question {
    /// Whether a query may ask it of a pinned snapshot.
    const REVIVES: bool = false;

    fn read(&self, slot: &Slot, at: Lsn) -> Result<Self::Answer>;
}

async fn answer<Q: Read>(node: Arc<Node>, Ask { at, insists, questions }: Ask<Q>) -> Result<Vec<Result<Q::Answer>>> {
    let asked = Instant::now();
    let slots = node.reach(at, questions.iter().map(|(tablet, _)| *tablet).collect()).await;
    metrics::histogram!("silt_delta_read_wait_seconds", "method" => Q::METHOD).record(asked.elapsed());
    let (slots, reached) = (slots?, Instant::now());
    let (mut answers, questions) = read_all(&node, at, slots, questions).await;
    metrics::histogram!("silt_delta_answer_seconds", "method" => Q::METHOD).record(reached.elapsed());

    let refused = answers.iter_mut().zip(questions).filter(|(answer, _)| Q::REVIVES && answer.is_err());
    let (refusals, questions): (Vec<_>, Vec<_>) = refused.unzip();
    let tablets = Vec::from_iter(questions.iter().map(|(tablet, _)| *tablet));
    if !tablets.is_empty()
        && let Some(slots) = node.revive(at, insists, &tablets).await
    {
        let (revived, _) = read_all(&node, at, slots, questions).await;
        refusals.into_iter().zip(revived).for_each(|(refusal, answer)| *refusal = answer);
    }
    Ok(answers)
}

/// It hands the questions back.
async fn read_all<Q: Read>(
    node: &Node,
    at: Lsn,
    slots: Vec<Result<Arc<Slot>>>,
    questions: Vec<(TabletId, Q)>,
) -> (Vec<Result<Q::Answer>>, Vec<(TabletId, Q)>) {
    let answering = node.host.cores.foreground(move || {
        let answers =
            Vec::from_iter(slots.into_iter().zip(&questions).map(|(slot, (_, asked))| asked.read(&*slot?, at)));
        let sent_bytes = postcard::experimental::serialized_size(&answers).unwrap_or(0);
        metrics::counter!("silt_delta_sent_bytes_total", "method" => Q::METHOD).increment(sent_bytes as u64);
        (answers, questions)
    });
    answering.await
}

async fn reached(node: Arc<Node>, ask: Ask<Reached>) -> Result<Vec<Result<()>>> {
    let slots = node.reach(ask.at, ask.questions.iter().map(|(tablet, _)| *tablet).collect()).await?;
    Ok(slots.into_iter().map(|slot| slot.map(drop)).collect())
}

async fn await_indexes(node: Arc<Node>, AwaitIndexes { tablet, job, files }: AwaitIndexes) -> Result<()> {
    let mut indexes = Vec::new();
    for download in Vec::from_iter(files.iter().map(|file| node.indexes.want(&file.index))) {
        indexes.push(download.finished_or_set_back().await?);
    }
    let slot = node.served.borrow().slots.get(&tablet).cloned();
    if let Some(slot) = slot {
        // If this fails, the swap does the work itself, and meets the error.
        node.host.cores.foreground(move || find_copies(&slot, job, Copies::new(&files, &indexes)).ok()).await;
    }
    Ok(())
}

fn find_copies(slot: &Slot, job: JobId, mut copies: Copies) -> Result<()> {
    // The second pass takes the rows that died during the first, which leaves few to the tablet.
    for _ in 0..2 {
        let Some(died) = slot.read(|tablet| Ok(tablet.deaths(job)))? else { return Ok(()) };
        copies.find(&died)?;
    }
    slot.change(|tablet| tablet.expect_swap(job, copies));
    Ok(())
}

impl Read for Describe {
    const REVIVES: bool = true;

    fn read(&self, slot: &Slot, at: Lsn) -> Result<Self::Answer> {
        slot.read(|tablet| tablet.describe(at, &self.bounded))
    }
}

impl Read for Want {
    const REVIVES: bool = true;

    fn read(&self, slot: &Slot, at: Lsn) -> Result<Self::Answer> {
        slot.check_disk(slot.read(|tablet| tablet.fetch(at, self))?.load())
    }
}

impl Read for Locate {
    const REVIVES: bool = true;

    fn read(&self, slot: &Slot, at: Lsn) -> Result<Self::Answer> {
        // It may have brought pages of dead rows into memory.
        slot.read(|tablet| tablet.locate(at, &self.keys)).inspect(|_| slot.stir())
    }
}

impl Read for Inputs {
    fn read(&self, slot: &Slot, _: Lsn) -> Result<Self::Answer> {
        slot.read(|tablet| tablet.job_input(self.0))
    }
}

impl Read for DeletedVersions {
    fn read(&self, slot: &Slot, at: Lsn) -> Result<Self::Answer> {
        slot.read(|tablet| tablet.deleted_versions(at, &self.keys)).inspect(|_| slot.stir())
    }
}

impl Read for Markers {
    fn read(&self, slot: &Slot, _: Lsn) -> Result<Self::Answer> {
        slot.read(|tablet| tablet.markers(self.0.clone()))
    }
}

impl Read for Stats {
    fn read(&self, slot: &Slot, at: Lsn) -> Result<Self::Answer> {
        slot.read(|tablet| tablet.stats(at))
    }
}
