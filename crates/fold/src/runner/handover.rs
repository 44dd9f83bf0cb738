//! Between a job's announcement and its swap: waiting for those who will need its output.
//!
//! After the swap, replicas cannot apply without the new indexes, and queries cannot run without the new files. If the
//! store went away just then, everything would wait for it. Before the swap nobody needs the store. So:
//!
//! | replicas and readers | the store | then |
//! |---|---|---|
//! | all have what they need | | swap |
//! | some do not, in time | has every object | swap: the trouble is their own, and must not stop all folding |
//! | some do not, in time | is away, or lacks one | the job fails, and is done again |
//!
//! A reader is waited for only until `warm_timeout`, which a large compaction extends, or until the log marks it down. None is
//! waited for while the delta is under pressure, since the swap is what relieves that.
//!
//! No answer depends on any of this.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use silt_core::catalog::{Job, JobOutput, Member, MemberState, Role};
use silt_core::{Extent, ObjectName, Result};
use silt_host::rpc::CallError;
use silt_log::WarmOutput;
use tokio::time::{sleep, timeout};

use crate::Context;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(super) async fn wait(context: &Context, job: &Arc<Job>, output: &Arc<JobOutput>) -> Result<()> {
    let Context { log, delta, store, settings, .. } = context;
    let catalog = log.latest().catalog;
    let request = WarmOutput { job: job.clone(), output: output.clone() };
    let needs_output = |member: &&Arc<Member>| match member.state {
        MemberState::Up => true,
        MemberState::Draining => catalog.pool(&member.pool).rosters.serves(&member.name),
        MemberState::Starting | MemberState::Down => false,
    };
    let readers = catalog.members_with(Role::Query).filter(needs_output);
    let readers = join_all(readers.map(|reader| is_warm(context, reader, &request)).collect_vec());
    let readers = async {
        tokio::select! {
            biased;
            answers = readers => answers.into_iter().all(|is_warm| is_warm),
            () = until_pressed(context) => false,
        }
    };
    let (have_indexes, are_warm) =
        futures::join!(delta.await_indexes(&catalog, job, output, settings.index_timeout), readers);
    if have_indexes? && are_warm {
        return Ok(());
    }
    // Someone is not ready. The last byte of each thing that was written tells whether the store is to blame.
    let last_byte =
        |object: &ObjectName, end: u64| Extent { object: object.clone(), bytes: end.saturating_sub(1)..end };
    let footers = output.files.iter().filter_map(|file| file.footer.as_ref());
    let bitmaps = output.bitmaps.iter().map(|(_, bitmap)| &bitmap.extent);
    let indexes = output.files.iter().map(|file| last_byte(&file.index.object, file.index.size_bytes));
    let ends = footers.chain(bitmaps).map(|extent| last_byte(&extent.object, extent.bytes.end)).chain(indexes);
    store.get_extents(&ends.collect_vec()).await.map(drop)
}

async fn is_warm(context: &Context, reader: &Member, request: &WarmOutput) -> bool {
    // Many jobs wait here at once, and the catalog's watch would wake them in an order that no simulation can replay.
    let until_gone = async {
        while context.log.latest().catalog.members.get(&reader.name).is_some_and(|it| it.state != MemberState::Down) {
            sleep(RETRY_PAUSE).await;
        }
    };
    let allowed = context.settings.warm_timeout + request.job.extra_warming_time(&request.output.files);
    // A connection breaks when its peer pauses for a few seconds, which may be sooner than the wait should end.
    let ask = async {
        loop {
            match context.host.rpc.call(&reader.rpc, request, allowed).await {
                Err(CallError::Lost(_)) => sleep(RETRY_PAUSE).await,
                answer => return answer.is_ok(),
            }
        }
    };
    tokio::select! {
        biased;
        answer = timeout(allowed, ask) => answer == Ok(true),
        () = until_gone => false,
    }
}

/// Returns once some delta node is under pressure. Most handovers end before it first asks.
async fn until_pressed(context: &Context) {
    loop {
        sleep(context.settings.scheduler_interval).await;
        if context.log.reports().await.is_ok_and(|reports| reports.delta_pressure >= context.settings.pressure_ratio) {
            return;
        }
    }
}
