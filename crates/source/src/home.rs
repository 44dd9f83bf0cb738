//! Tells a cluster from a copy of its folders and its bucket, which has the same epoch and so would take the original's slot.
//!
//! A source notes where its cluster is. A cluster that moves gets another store or other log nodes' addresses. A copy that can run
//! beside its original has both, so its source leaves the slot and the publication alone, and pauses.

use silt_core::catalog::{Member, Role};
use silt_core::{Error, Result};
use silt_log::ddl::SourceEvent;

use crate::run::SourceRun;

/// These are among the offsets of the source's task.
const PREFIX: &str = "home ";
const EPOCH: &str = "home epoch";
const STORE: &str = "home store";
const LOG_NODE_PREFIX: &str = "home log ";

const DISOWNED: &str = "this cluster has another store and other addresses, so it may be a copy of one that still uses the slot. \
                        ALTER SOURCE … RESUME makes a new slot, and copies the tables again";

pub(crate) async fn disown_if_copied(run: &mut SourceRun) -> Result<()> {
    let mut old = run.node.log().offsets(run.claim.task).await?;
    old.retain(|(name, _)| name.starts_with(PREFIX));
    let new = present_home(run).await?;
    if old == new {
        return Ok(());
    }
    let mut transaction = run.begin().await?;
    let source = &run.source;
    let event = match is_copy(&old, &new) {
        true => SourceEvent::Disowned {
            publication: format!("silt_{:016x}", run.node.manager.resources().host.random.next_u64()),
            why: format!(
                "{DISOWNED}. If the original is gone, drop its publication {} and its slot",
                source.publication
            ),
        },
        // Offsets are committed only together with something else.
        false => {
            SourceEvent::Report { state: source.state, error: source.error.clone(), current_at: source.current_at }
        }
    };
    run.add_event(&mut transaction, event).await?;
    transaction.workspace().offsets = old.into_iter().map(|(name, _)| (name, 0)).chain(new).collect();
    run.commit_ddl(transaction, run.position).await
}

async fn present_home(run: &SourceRun) -> Result<Vec<(String, u64)>> {
    let digest = |bytes: &[u8]| u64::from(crc32fast::hash(bytes)) + 1;
    let objects = run.node.manager.resources().objects.get().ok_or_else(|| Error::retry("the node is starting"))?;
    let (store, _) = objects.loader.context.store.url_and_endpoint();
    let catalog = run.node.log().snapshot().await?.catalog;
    let log_nodes = catalog.members.values().filter(|it| it.role == Role::Log && it.rpc != Member::NOWHERE);
    let mut home = Vec::from_iter(log_nodes.map(|it| (format!("{LOG_NODE_PREFIX}{}", it.rpc), 1)));
    if home.is_empty() {
        return Err(Error::retry("the log has just moved"));
    }
    home.push((EPOCH.into(), digest(&catalog.epoch.0.to_le_bytes())));
    home.push((STORE.into(), digest(store.as_bytes())));
    home.sort();
    Ok(home)
}

/// A restore gives a cluster another epoch, and has itself settled who owns the slot.
fn is_copy(old: &[(String, u64)], new: &[(String, u64)]) -> bool {
    let shares = |prefix| old.iter().any(|it| it.0.starts_with(prefix) && new.contains(it));
    shares(EPOCH) && !shares(STORE) && !shares(LOG_NODE_PREFIX)
}
