//! Writing objects, each once (I8).
//!
//! A put may land and lose its reply. The retry then finds the name taken, and must not mistake itself for a rival:
//!
//! ```text
//! PUT x if absent ─▶ stored; the reply is lost
//! PUT x if absent ─▶ refused
//! GET x           ─▶ our own bytes, so we won
//! ```

use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use metrics::counter;
use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{MultipartId, ObjectStoreExt, PutMode};
use silt_core::{Error, ErrorKind, ObjectName, Result};
use tokio::sync::oneshot;

use crate::Store;
use crate::diagnosis::s3_code;
use crate::request::AttemptFailure;
use crate::settings::MAX_REQUESTS_PER_CALL;
use crate::store::{gather, if_present};

/// S3's limit.
const MOST_PARTS: usize = 10_000;

/// How a [`Store::put_if_absent`] ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutOutcome {
    Won,
    /// What the winner wrote.
    Lost(Bytes),
}

impl Store {
    /// Durably stores an object under a name that nobody else writes. After an error it may exist, or appear later.
    pub async fn put(&self, name: &ObjectName, bytes: Bytes) -> Result<()> {
        if let Some(s3) = self.s3.as_ref().filter(|_| bytes.len() > self.sender.settings.upload_part_bytes) {
            return self.put_in_parts(s3, &self.path(name), &bytes).await.map_err(|error| error.context(name));
        }
        match self.put_if_absent(name, bytes.clone()).await? {
            PutOutcome::Lost(existing) if existing != bytes => {
                Err(Error::internal(format!("{name} was written twice")))
            }
            _ => Ok(()),
        }
    }

    /// Stores the bytes that an object had before it was lost or damaged. It replaces what is there in one step: a delete and a put
    /// could be delayed and parted, and so lose an object that someone else had mended meanwhile.
    pub async fn put_again(&self, name: &ObjectName, bytes: Bytes) -> Result<()> {
        if self.s3.is_some() && bytes.len() > self.sender.settings.upload_part_bytes {
            // An upload in parts has no condition.
            return self.put(name, bytes).await;
        }
        self.until_writable().await?;
        let path = &self.path(name);
        let put = || async { Ok(self.objects.put(path, bytes.clone().into()).await.map(drop)?) };
        self.sender.send(self.request("put", bytes.len() as u64, false), put).await.map_err(|error| error.context(name))
    }

    /// Of callers that race for a name, exactly one wins, provided that their bytes differ.
    pub async fn put_if_absent(&self, name: &ObjectName, bytes: Bytes) -> Result<PutOutcome> {
        self.put_at_if_absent(&self.path(name), bytes, true, AttemptFailure::from)
            .await
            .map_err(|error| error.context(name))
    }

    /// Makes sure that the store refuses to replace an object, which everything that races for a name relies on. `bytes` must
    /// be what `existing` holds, so that a store which fails the test loses nothing, and one which passes keeps no trace.
    pub async fn check_conditional_puts(&self, existing: &ObjectName, bytes: Bytes) -> Result<()> {
        let path = &self.path(existing);
        let put = || async {
            match self.objects.put_opts(path, bytes.clone().into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(true),
                Ok(_) => Ok(false),
                Err(error) if refuses_conditions(&error) => Ok(false),
                Err(error) => Err(error.into()),
            }
        };
        let is_refused = self.sender.send(self.request("put", bytes.len() as u64, true), put).await?;
        if is_refused { Ok(()) } else { Err(no_conditional_puts()) }
    }

    /// `failure` says what to do about an error of the put itself.
    pub(crate) async fn put_at_if_absent(
        &self,
        path: &Path,
        bytes: Bytes,
        is_hedged: bool,
        failure: fn(object_store::Error) -> AttemptFailure,
    ) -> Result<PutOutcome> {
        self.until_writable().await?;
        let attempts = AtomicU32::new(0);
        let put = || async {
            attempts.fetch_add(1, Ordering::Relaxed);
            match self.objects.put_opts(path, bytes.clone().into(), PutMode::Create.into()).await {
                Ok(_) => return Ok(PutOutcome::Won),
                Err(object_store::Error::AlreadyExists { .. }) => {}
                Err(error) if refuses_conditions(&error) => {
                    return Err(AttemptFailure::Permanent(no_conditional_puts()));
                }
                Err(error) => return Err(failure(error)),
            }
            // S3 also refuses a put while a rival is under way, and the rival may yet fail.
            let existing = if_present(self.objects.get(path).await)?;
            let existing =
                existing.ok_or_else(|| AttemptFailure::Transient("another put is under way".into()))?.bytes().await?;
            let ours = attempts.load(Ordering::Relaxed) > 1 && existing == bytes;
            Ok(if ours { PutOutcome::Won } else { PutOutcome::Lost(existing) })
        };
        let race = self.sender.send(self.request("put", bytes.len() as u64, is_hedged), put).await?;
        counter!("silt_store_written_bytes_total").increment(bytes.len() as u64);
        Ok(race)
    }

    async fn put_in_parts(&self, s3: &AmazonS3, path: &Path, bytes: &Bytes) -> Result<()> {
        self.until_writable().await?;
        let ((begun, upload), (finished, is_finished)) = (oneshot::channel(), oneshot::channel());
        // A task of its own outlives a put that is cancelled, even before the store has told the upload's id.
        tokio::spawn(self.clone().keep_upload(s3.clone(), path.clone(), begun, is_finished));
        let upload = upload.await.map_err(Error::internal)??;
        self.finish_upload(s3, path, &upload, bytes).await.map_err(|error| match error.kind {
            // The store has forgotten the upload. Nothing refers to this object yet, so nothing is damaged.
            ErrorKind::Corrupt => Error::retry(error.message),
            _ => error,
        })?;
        finished.send(()).ok();
        Ok(())
    }

    /// Begins an upload, and aborts it unless it is finished. If that fails too, the parts are left to the bucket's rule for
    /// unfinished uploads.
    async fn keep_upload(
        self,
        s3: AmazonS3,
        path: Path,
        begun: oneshot::Sender<Result<MultipartId>>,
        finished: oneshot::Receiver<()>,
    ) {
        let begin = || async { Ok(s3.create_multipart(&path).await?) };
        let upload = self.sender.send(self.request("begin_upload", 0, false), begin).await;
        begun.send(upload.clone()).ok();
        if let Ok(upload) = upload
            && finished.await.is_err()
        {
            let abort = || async { Ok(s3.abort_multipart(&path, &upload).await?) };
            let outcome = self.sender.send(self.request("abort_upload", 0, false), abort).await;
            // The store answers 404 for an upload that it has forgotten.
            if let Some(error) = outcome.err().filter(|error| error.kind != ErrorKind::Corrupt) {
                tracing::warn!(%error, %path, "could not abort an upload, so its parts are left to the bucket's lifecycle rule");
            }
        }
    }

    async fn finish_upload(&self, s3: &AmazonS3, path: &Path, upload: &MultipartId, bytes: &Bytes) -> Result<()> {
        let part_bytes = self.sender.settings.upload_part_bytes.max(bytes.len().div_ceil(MOST_PARTS));
        let parts = (0..bytes.len().div_ceil(part_bytes)).map(|index| async move {
            let part = bytes.slice(index * part_bytes..bytes.len().min((index + 1) * part_bytes));
            let put = || async { Ok(s3.put_part(path, upload, index, part.clone().into()).await?) };
            // Not hedged: the loser could land last and, in an encrypted bucket, change the part's tag.
            self.sender.send(self.request("put_part", part.len() as u64, false), put).await
        });
        let parts = gather(parts, MAX_REQUESTS_PER_CALL).await?;

        let size_bytes = bytes.len() as u64;
        let complete = || async {
            let Err(error) = s3.complete_multipart(path, upload, parts.clone()).await else { return Ok(()) };
            // An upload that has completed is forgotten. Nobody else writes this name, so an object there is ours.
            match s3.head(path).await {
                Ok(object) if object.size == size_bytes => Ok(()),
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Err(error.into()),
                Err(unknown) => Err(unknown.into()),
            }
        };
        // Joining parts takes a store some time, though far less than receiving them.
        self.sender.send(self.request("complete_upload", size_bytes / 16, false), complete).await?;
        counter!("silt_store_written_bytes_total").increment(size_bytes);
        Ok(())
    }
}

fn refuses_conditions(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotImplemented { .. }) || s3_code(&error.to_string()) == Some("NotImplemented")
}

fn no_conditional_puts() -> Error {
    Error::unsupported("the store has no conditional puts (`If-None-Match: *`), which Silt needs to keep its data safe")
}
