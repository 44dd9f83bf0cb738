//! Between a job's announcement and its swap: waiting for those who will need its output.
//!
//! After the swap, replicas cannot apply without the new indexes, and queries cannot run without the new files. If the
//! store went away just then, everything would wait for it. Before the swap nobody needs the store. So:
//!
//! | replicas and readers | the store | then |
//! |---|---|---|
//! | all have what they need | | swap |
//! | some do not, in time | answers | swap: the trouble is their own, and must not stop all folding |
//! | some do not, in time | is away | the job fails, and is done again when the store is back |
//!
//! No answer depends on any of this.

use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use silt_core::catalog::{Job, JobOutput, MemberState, Role};
use silt_core::{Extent, Result};
use silt_log::WarmOutput;

use crate::Context;

pub(super) async fn wait(context: &Context, job: &Arc<Job>, output: &Arc<JobOutput>) -> Result<()> {
    let Context { host, log, delta, store, settings, .. } = context;
    let catalog = log.latest().catalog;
    let request = WarmOutput { job: job.clone(), output: output.clone() };
    let readers = catalog.members_with(Role::Query).filter(|member| member.state == MemberState::Up);
    let readers = readers.map(|reader| host.rpc.call(&reader.rpc, &request, settings.warm_timeout)).collect_vec();
    let (have_indexes, warm) =
        futures::join!(delta.await_indexes(&catalog, job, output, settings.index_timeout), join_all(readers));
    if have_indexes && warm.iter().all(Result::is_ok) {
        return Ok(());
    }
    // Someone is not ready. Reading one byte tells whether the store is to blame.
    let indexes = output.files.iter().map(|file| &file.index.object);
    if let Some(object) = indexes.chain(output.bitmaps.iter().map(|(_, bitmap)| &bitmap.extent.object)).next() {
        store.get_extent(&Extent { object: object.clone(), bytes: 0..1 }).await?;
    }
    Ok(())
}
