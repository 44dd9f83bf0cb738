//! One round of following a source's topics, from connecting until something has changed, and what is done about that.
//!
//! Rows are written and checked in bulk, so an error does not tell which record caused it. The same records are then taken again, in ever
//! smaller commits. That names the record, and leaves the table with all those before it.

use std::time::Duration;

use futures::FutureExt;
use silt_core::Result;
use silt_core::catalog::SourceState;
use silt_log::ddl::SourceEvent;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::cluster::KafkaCluster;
use super::follow::{FollowerEnding, OffsetLimits, TopicFollower};
use super::shapes::redescribe;
use super::{prepare, topics};
use crate::held;
use crate::run::{SourceRun, cannot_follow, is_lasting};

const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
const CHANGES_PER_COMMIT_AFTER_AN_ERROR: [usize; 3] = [512, 16, 1];

/// Follows until the source must be looked at anew.
pub(crate) async fn mirror(run: &mut SourceRun) -> Result<()> {
    let mut tried = OffsetLimits::new();
    let mut error = match follow(run, &mut tried, None).await {
        Err(error) if is_lasting(&error) && !tried.is_empty() => error,
        outcome => return outcome,
    };
    for changes_per_commit in CHANGES_PER_COMMIT_AFTER_AN_ERROR {
        run.reread().await?;
        match follow(run, &mut tried, Some(changes_per_commit)).await {
            Err(again) if is_lasting(&again) && !tried.is_empty() => error = again,
            Err(other) => return Err(other),
            Ok(()) => break,
        }
    }
    Err(error)
}

/// With `changes_per_commit`, it goes only as far as `tried`. It leaves there how far it has itself tried to go.
async fn follow(run: &mut SourceRun, tried: &mut OffsetLimits, changes_per_commit: Option<usize>) -> Result<()> {
    let mut cluster = prepare::connect(run).boxed().await?;
    let (mut readers, taken) = prepare::readers(run, &mut cluster).boxed().await?;
    for reader in readers.iter_mut().filter(|_| changes_per_commit.is_some()) {
        reader.limit = tried.get(&(reader.place, reader.number)).copied().unwrap_or(0);
    }
    let survey = keep_surveying(cluster.fork(), prepare::topic_names(run), run.source.awaited_topics.clone());
    let due = held::until_due(run.clone());
    let survey = async {
        tokio::select! {
            ending = survey => ending,
            outcome = due => outcome.map(|()| FollowerEnding::Outdated),
        }
    };
    let mut follower = TopicFollower::new(run, cluster, readers, taken, changes_per_commit);
    let outcome = follower.run(AbortOnDropHandle::new(tokio::spawn(survey))).boxed().await;
    match follower.conclude(outcome, tried).await? {
        FollowerEnding::Outdated => Ok(()),
        FollowerEnding::TopicsBegun(begun) => {
            let mut transaction = run.begin().await?;
            topics::add_topics(transaction.workspace(), &run.source, &run.address()?, begun).boxed().await?;
            // Like any ALTER SOURCE, this ends the run.
            run.commit_ddl(transaction, run.position).await
        }
        FollowerEnding::NeedsCopy { place, table } => {
            metrics::counter!("silt_source_recopies_total").increment(1);
            let drop_copies = SourceEvent::CopyBegun(Vec::new());
            redescribe(run, place, |origin| *origin = *table, [SourceEvent::Stale(vec![place]), drop_copies]).await
        }
        FollowerEnding::Reset { place, at_micros } => {
            redescribe(run, place, |origin| origin.topic.resets_at_micros.push(at_micros), []).await
        }
        FollowerEnding::Asked { place, question, message } => {
            // A record that was being written may have left changes in the source that were never committed.
            run.reread().await?;
            let current_at = run.progress(|progress| progress.current_at);
            let stop = SourceEvent::Report {
                state: SourceState::Failed,
                error: Some(format!("stopped: {message}")),
                current_at,
            };
            redescribe(run, place, |origin| origin.topic.question = Some(*question), [stop]).await?;
            tried.clear();
            Err(cannot_follow(message))
        }
    }
}

async fn keep_surveying(
    mut cluster: KafkaCluster,
    topics: Vec<String>,
    awaited: Vec<String>,
) -> Result<FollowerEnding> {
    loop {
        sleep(SURVEY_INTERVAL).await;
        if cluster.ask_layout(&topics).await? != cluster.layout {
            return Ok(FollowerEnding::Outdated);
        }
        let mut begun = Vec::new();
        for topic in &awaited {
            if cluster.layout.topic(topic).is_ok() && topics::first_change(&mut cluster, topic).await?.is_some() {
                begun.push(topic.clone());
            }
        }
        if !begun.is_empty() {
            return Ok(FollowerEnding::TopicsBegun(begun));
        }
    }
}
