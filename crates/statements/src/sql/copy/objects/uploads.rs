//! Puts the objects of one export in the store, and takes them out again unless its statement succeeds.
//!
//! A request may reach the store long after it was given up or sent again. So the name of each part has the statement's random
//! id, as in `part-000007-silt3f9c04d2a1b8e675.parquet`, and no request of one statement can touch a part of another. The
//! [names](silt_files::exports) also show a load whether it has all the parts.
//!
//! ```text
//! claim ─▶ list ─▶ put the parts ─▶ probe ─▶ list ─▶ release the claim ─▶ the statement takes the outcome
//! ```
//!
//! The *claim* is an object that holds the id, and is made only if its name is free. Of statements that race for a prefix, it lets one go
//! on while the others have written nothing. Its name is used again, so a late request can break it. Safety therefore rests
//! on the last listing: of two statements that both wrote parts, at least one sees the other's, and fails. The claim also tells a
//! load that the export may yet fail. One that names another export says nothing of these parts: its put may have come late.
//!
//! The node's endpoint may lead to a copy of the store. The [probe](Fence::confirm_endpoint) shows that it does not, and the last listing that it did not
//! while the parts were put.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_fence::Fence;
use silt_files::exports::{ExportPart, check_whole};
use silt_store::{BucketLocation, ExternalObject, ExternalStore};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

/// How many objects are being encoded at once, and how many uploaded or deleted.
pub(super) const OBJECTS_AT_ONCE: usize = 4;
/// Readers of Parquet folders pass over names that begin with an underscore.
const CLAIM: &str = "_EXPORTING";
/// The length of an export's id, and so of a claim. Earlier releases made empty claims.
const ID_BYTES: usize = 16;
/// How many claims a load looks for at once.
const CLAIMS_AT_ONCE: usize = 32;
/// How often the clean-up is tried again while the store is away, and how long it pauses in between.
const CLEAN_UP_RETRIES: usize = 20;
const CLEAN_UP_PAUSE: Duration = Duration::from_secs(5);
/// How long after the clean-up the prefix is searched for parts that came late.
const LAST_SWEEP_DELAY: Duration = Duration::from_secs(60);

pub(super) struct EncodedObject {
    pub bytes: Bytes,
    pub memory: OwnedSemaphorePermit,
    pub is_last: bool,
}

/// The objects stay only if the statement sends on this.
pub(super) type Keep = oneshot::Sender<()>;

#[derive(Clone)]
pub(super) struct ExportUploads {
    store: ExternalStore,
    location: BucketLocation,
    id: String,
    /// The cluster, if its own store has the same endpoint.
    cluster: Option<Fence>,
    /// The keys that may exist because of this export, the claim first. A put that failed may still have been stored.
    made: Vec<String>,
    /// The claim's put has failed, so a claim that is there may be this export's or another's.
    is_claim_in_doubt: bool,
}

impl ExportUploads {
    pub fn new(store: ExternalStore, location: BucketLocation, id: u64, cluster: Option<Fence>) -> Self {
        Self { store, location, id: format!("{id:0ID_BYTES$x}"), cluster, made: Vec::new(), is_claim_in_doubt: false }
    }

    /// Fails if the prefix has any object that is not empty, a claim or this export's. Otherwise returns the keys of this export's.
    pub async fn refuse_others(&self) -> Result<BTreeSet<String>> {
        let mut objects = self.store.list(&self.location).await?;
        objects.retain(|object| object.key.rsplit('/').next() != Some(CLAIM));
        let Some(other) = objects.iter().find(|object| !self.is_own(&object.key)) else {
            return Ok(objects.into_iter().map(|object| object.key).collect());
        };
        let message =
            format!("{} already exists, and COPY writes only to an empty prefix", self.store.url_of(&other.key));
        Err(Error::invalid(SqlState::DUPLICATE_FILE, message))
    }

    /// Uploads objects until it is sent `None`. If the channel closes before that, the statement has failed.
    pub async fn run(
        mut self,
        objects: mpsc::Receiver<Option<EncodedObject>>,
        mut report: oneshot::Sender<Result<Keep>>,
    ) {
        let (keep, kept) = oneshot::channel();
        let outcome = match self.upload(objects, &report).await {
            Ok(true) => tokio::select! {
                confirmed = self.confirm() => confirmed.map(|()| true),
                () = report.closed() => Ok(false),
            },
            failed => failed,
        };
        match outcome {
            Ok(true) => {
                let claim = self.made.remove(0);
                let released = self.store.delete(&claim).await;
                if let Err(error) = &released {
                    tracing::warn!(%error, "cannot delete the claim of a COPY that has finished");
                }
                report.send(Ok(keep)).ok();
                if kept.await.is_ok() {
                    return;
                }
                // The claim tells others what is going on. Without it, the parts' names still show a load that some have gone.
                match self.claim_again(&claim).await {
                    Ok(may_be_own) if may_be_own || released.is_err() => self.made.insert(0, claim),
                    Ok(_) => {}
                    Err(error) => {
                        tracing::warn!(%error, "cannot claim the folder of a COPY that failed");
                        if released.is_err() {
                            self.made.insert(0, claim);
                        }
                    }
                }
            }
            failed => {
                // The client may try again as soon as it hears of the failure.
                self.delete_made().await.ok();
                report.send(failed.map(|_| keep)).ok();
            }
        }
        for retries_left in (0..=CLEAN_UP_RETRIES).rev() {
            match self.delete_made().await {
                Ok(()) => break,
                Err(error) if error.is_retry() && retries_left > 0 => tokio::time::sleep(CLEAN_UP_PAUSE).await,
                Err(error) => return tracing::warn!(%error, "cannot delete the objects of a COPY that failed"),
            }
        }
        // A put that was given up may have landed after its delete.
        tokio::time::sleep(LAST_SWEEP_DELAY).await;
        let listed = self.store.list(&self.location).await.unwrap_or_default().into_iter().map(|object| object.key);
        self.made = listed.filter(|key| self.is_own(key)).collect();
        self.delete_made().await.ok();
    }

    /// Returns whether the export is complete. Whatever happens, it first waits for the puts that it has begun. It begins
    /// none once the statement has ceased to wait for the `report`.
    async fn upload(
        &mut self,
        mut objects: mpsc::Receiver<Option<EncodedObject>>,
        report: &oneshot::Sender<Result<Keep>>,
    ) -> Result<bool> {
        self.claim().await?;
        self.refuse_others().await?;
        let store = &self.store.clone();
        let mut running = FuturesUnordered::new();
        let (mut is_open, mut outcome) = (true, Ok(false));
        while is_open || !running.is_empty() {
            tokio::select! {
                Some(created) = running.next() => if let Err(error) = created {
                    is_open = false;
                    outcome = outcome.and(Err(error));
                },
                object = objects.recv(), if is_open && running.len() < OBJECTS_AT_ONCE => match object {
                    _ if report.is_closed() => is_open = false,
                    Some(Some(EncodedObject { bytes, memory, is_last })) => {
                        let number = self.made.len() as u32 - 1;
                        let key = self.key_of(&ExportPart { folder: "", id: &self.id, number, is_last }.name());
                        self.made.push(key.clone());
                        running.push(async move {
                            let _memory = memory;
                            store.create(&key, bytes).await
                        });
                    }
                    end => {
                        is_open = false;
                        outcome = Ok(end.is_some());
                    }
                },
            }
        }
        outcome
    }

    /// Fails unless the prefix has all of the parts and nothing else, in the store that the other nodes have.
    async fn confirm(&self) -> Result<()> {
        if let Some(cluster) = &self.cluster {
            cluster.confirm_endpoint().await?;
        }
        let listed = self.refuse_others().await?;
        for key in self.made.iter().skip(1).filter(|key| !listed.contains(*key)) {
            // A listing may lag, or be cut short.
            if self.store.head(key).await?.is_none() {
                let url = self.store.url_of(key);
                return Err(Error::retry(format!("the object store does not have {url}, which was just put there")));
            }
        }
        Ok(())
    }

    async fn claim(&mut self) -> Result<()> {
        let claim = self.key_of(CLAIM);
        match self.store.create(&claim, self.id.clone().into()).await {
            Err(error) if error.sql_state() == SqlState::DUPLICATE_FILE => {
                Err(error.with_hint("Another COPY is writing there, or is cleaning up. If none is, empty the folder."))
            }
            created => {
                self.made.push(claim);
                self.is_claim_in_doubt = created.is_err();
                created
            }
        }
    }

    /// Makes sure that the folder has a claim, and says whether one of these tries may have made it.
    async fn claim_again(&self, claim: &str) -> Result<bool> {
        let mut retries_left = CLEAN_UP_RETRIES;
        loop {
            match self.store.create(claim, self.id.clone().into()).await {
                Err(error) if error.sql_state() == SqlState::DUPLICATE_FILE => {
                    return Ok(retries_left < CLEAN_UP_RETRIES);
                }
                Err(error) if error.is_retry() && retries_left > 0 => tokio::time::sleep(CLEAN_UP_PAUSE).await,
                created => return created.map(|()| true),
            }
            retries_left -= 1;
        }
    }

    /// Stops at the first failure. The claim goes last, because it is what keeps another statement out.
    async fn delete_made(&mut self) -> Result<()> {
        if self.is_claim_in_doubt {
            // No part is put without the claim.
            self.made = Vec::from_iter(claim_of(&self.store, (self.location.path(), &self.id)).await?);
            self.is_claim_in_doubt = false;
        }
        while !self.made.is_empty() {
            let first = self.made.len().saturating_sub(OBJECTS_AT_ONCE).max(usize::from(self.made.len() > 1));
            try_join_all(self.made[first..].iter().map(|key| self.store.delete(key))).await?;
            self.made.truncate(first);
        }
        Ok(())
    }

    fn is_own(&self, key: &str) -> bool {
        export_of(key).is_some_and(|(_, id)| id == self.id)
    }

    fn key_of(&self, name: &str) -> String {
        key_in(self.location.path(), name)
    }
}

fn key_in(folder: &str, name: &str) -> String {
    [folder, name].iter().filter(|it| !it.is_empty()).join("/")
}

/// The folder and the export's id, if this is the key of an exported part.
fn export_of(key: &str) -> Option<(&str, &str)> {
    ExportPart::at(key).map(|part| (part.folder, part.id))
}

/// The key of the claim on the folder of an export, unless there is none or it names another export.
async fn claim_of(store: &ExternalStore, (folder, id): (&str, &str)) -> Result<Option<String>> {
    let Some(claim) = store.head(&key_in(folder, CLAIM)).await? else { return Ok(None) };
    if claim.size_bytes != ID_BYTES as u64 {
        return Ok(Some(claim.key));
    }
    match store.read(&claim, 0..claim.size_bytes).await {
        Ok(owner) => Ok((owner == id).then_some(claim.key)),
        // It has just been released.
        Err(error) if ExternalStore::is_change(&error) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Fails unless `objects`, which were listed at `location`, have all the parts of each export that they have any of. A part that
/// the location itself names is wanted alone.
pub(super) async fn refuse_unfinished_exports(
    store: &ExternalStore,
    location: &BucketLocation,
    objects: &[ExternalObject],
) -> Result<()> {
    let below = objects.iter().filter(|object| object.key != location.path());
    let exports = BTreeSet::from_iter(below.clone().filter_map(|object| export_of(&object.key)));
    if exports.is_empty() {
        return Ok(());
    }
    for some in Vec::from_iter(exports.iter().copied()).chunks(CLAIMS_AT_ONCE) {
        let found = try_join_all(some.iter().map(|export| claim_of(store, *export))).await?;
        if let Some(claim) = found.iter().flatten().next() {
            let message = format!("{} exists, so the export beside it may not be complete", store.url_of(claim));
            return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message).with_hint(
                "Wait until that COPY has ended. If it succeeded, delete that object. If not, empty the folder and export again.",
            ));
        }
    }
    // An export may have put its last parts and released its claim since the listing.
    let listed = BTreeSet::from_iter(objects.iter().map(|object| &object.key));
    for object in store.list(location).await? {
        if !listed.contains(&object.key) && export_of(&object.key).is_some_and(|export| exports.contains(&export)) {
            return Err(Error::retry(format!("{} was exported while the load began", store.url_of(&object.key))));
        }
    }
    check_whole(Vec::from_iter(below.map(|object| store.url_of(&object.key))).iter().map(String::as_str))
}
