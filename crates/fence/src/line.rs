//! Ties a node to its store, and the store to one log.
//!
//! Copies of a log share its epoch, and so does the log as it was yesterday. Each would take the objects of the other for
//! its own garbage. So the bucket holds a *line* of marks. A mark is committed to the log first, and then put under its
//! number if that name is free. A log makes its next mark only once it has seen its last one at the head of the line.
//!
//! ```text
//! the log         ── 6 ──── 7a ──── 8a ──▶
//! a copy of it    ── 6 ──── 7b            stops: the head is 7a or later, which it never made
//! an old copy     ── 6                    stops, likewise
//! the bucket         6      7a      8a    of which the last two are kept
//! ```
//!
//! This is fencing, and no clock is involved: whichever log goes on has every entry up to the head. Garbage is final along
//! one history, so what is garbage at a mark that has been the head may be deleted at any later time.
//!
//! The leader also *renews* the head, by putting it again under a further name. That is a lease, which only decides who
//! wins: a copy that starts beside a live cluster sees the renewals, and stops before it has written anything.
//!
//! A store that lacks the last two marks is an old copy. But marks go on while some [witness] cannot look, and the leader may
//! then be putting them in a copy. So those are not held against any store, until all have vouched for them, or a checkpoint has.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, LineMark, Role};
use silt_core::envelope::Format;
use silt_core::error::SqlState;
use silt_core::{Epoch, Error, ErrorKind, Lsn, ObjectName, Result};
use silt_log::{LogClient, Maintenance};
use silt_store::Store;

use crate::Fence;
use crate::listing::{LinePlace, Listing, Listings};
use crate::witness::{self, Testimony};

pub(crate) const MARK: Format = Format { name: "a mark of the line", magic: *b"SMRK" };
/// After this many, even an idle log makes a new mark. The log knows only of marks, so this bounds how far before the head a
/// node that has just started must begin its [listing](crate::listing).
const MAX_RENEWALS: u64 = 512;
/// Covering an LSN takes at most three rounds, unless another task is doing the same.
const MAX_ROUNDS: usize = 6;
/// A listing may be cut short, so this many in a row must show that the store is behind the log.
const LISTINGS_BELIEVED: usize = 3;
/// How much longer a mark waits for the other witnesses, once a delta node has seen the one before.
const MARK_GRACE: Duration = Duration::from_millis(500);

/// A [`LineMark`], as the bucket holds it.
#[derive(Serialize, Deserialize)]
pub(crate) struct MarkInBucket {
    number: u64,
    lsn: Lsn,
    token: u64,
    /// The [address](Store::address) at which it was put, if that is known. A copy of the store still has the original's.
    #[serde(deserialize_with = "silt_core::version::since::<14, _, _>")]
    address: String,
}

impl MarkInBucket {
    async fn put(store: &Store, name: ObjectName, LineMark { number, lsn, token }: LineMark) -> Result<()> {
        let stored = Self { number, lsn, token, address: store.address().into() };
        store.put_if_absent(&name, MARK.encode(&stored).into()).await.map(drop)
    }

    fn mark(&self) -> LineMark {
        LineMark { number: self.number, lsn: self.lsn, token: self.token }
    }
}

/// The bucket's line, as one listing showed it.
pub struct Line {
    epoch: Epoch,
    /// Where the listing began.
    start: LinePlace,
    /// The last records, in order.
    records: Vec<LinePlace>,
    /// What the last record holds, unless it is damaged.
    head: Option<MarkInBucket>,
}

impl Line {
    async fn read(store: &Store, listings: &Listings, catalog: &Catalog) -> Result<Self> {
        let (epoch, Listing { start, records }) = (catalog.epoch, listings.fresh(catalog).await?);
        let Some(&place) = records.last() else { return Ok(Self { epoch, start, records, head: None }) };
        let bytes = store.get_if_present(&ObjectName::in_line(epoch, place)).await?;
        let bytes = bytes.ok_or_else(|| Error::retry("the line has moved on"))?;
        Ok(Self { epoch, start, records, head: MARK.decode_unless_damaged(&bytes)? })
    }

    /// Reads the line, if this is the store of the cluster whose catalog is given. That catalog may be stale.
    pub async fn find(store: &Store, listings: &Listings, catalog: &Catalog) -> Result<Self> {
        let epoch = catalog.epoch;
        let (founded, mut line) = futures::try_join!(silt_log::epoch_of(store), Self::read(store, listings, catalog))?;
        match founded {
            Some(theirs) if theirs != epoch => {
                return Err(mismatch("it belongs to another cluster than the log does. Check --store and --join"));
            }
            None if !Self::is_established(&line.records) => {
                return Err(mismatch(
                    "it does not hold this cluster: its object `cluster` is absent or damaged. Check --store, \
                     AWS_ENDPOINT_URL, and that a shared folder is mounted",
                ));
            }
            None => Self::check_not_new(store, catalog).await?,
            _ => {}
        }
        for _ in 0..LISTINGS_BELIEVED {
            if line.is_empty() || Self::check_recent(line.place().0, catalog).is_ok() {
                return Ok(line);
            }
            line = Self::read(store, listings, catalog).await?;
        }
        if !line.is_empty() {
            Self::check_recent(line.place().0, catalog)?;
        }
        Ok(line)
    }

    /// Marks stand in for an object `cluster` that is lost or damaged, but any number of puts may have been under way when the
    /// store restarted without its disk. So it must also have an object that was there before: that one, or the last manifest.
    async fn check_not_new(store: &Store, catalog: &Catalog) -> Result<()> {
        let manifest = catalog.checkpoint.as_ref().map(|checkpoint| checkpoint.manifest.clone());
        for name in manifest.into_iter().chain([ObjectName::cluster()]) {
            if store.first_missing(&[name]).await?.is_none() {
                return Ok(());
            }
        }
        Err(Error::retry("the object store has neither `cluster` nor the last manifest; has it lost its disk?"))
    }

    /// Fails as if the store were away, unless it still holds the cluster and its recent marks. One that restarts without its
    /// disk is empty for a while, and an endpoint may come to lead to an old copy.
    pub(crate) async fn check_present(Fence { log, store, listings, .. }: &Fence) -> Result<()> {
        let catalog = log.latest().catalog;
        let (mut newest, mut is_established) = (None, false);
        for _ in 0..LISTINGS_BELIEVED {
            let records = listings.fresh(&catalog).await?.records;
            newest = newest.max(records.last().map(|&(number, _)| number));
            is_established |= Self::is_established(&records);
            if is_established && newest.is_some_and(|number| Self::check_recent(number, &catalog).is_ok()) {
                return Ok(());
            }
        }
        if !is_established && silt_log::epoch_of(store).await? != Some(catalog.epoch) {
            return Err(Error::retry("the object store no longer holds this cluster; has it lost its disk?"));
        }
        newest
            .map_or(Ok(()), |number| Self::check_recent(number, &catalog))
            .map_err(|error| Error::retry(format!("cannot use the object store: {}", error.message)))
    }

    /// One record alone proves nothing: its put may have been under way when the store restarted without its disk.
    fn is_established(records: &[LinePlace]) -> bool {
        records.len() > 1
    }

    /// The number of the head, which takes only a listing.
    pub async fn last_number(listings: &Listings, catalog: &Catalog) -> Result<Option<u64>> {
        Ok(listings.fresh(catalog).await?.records.last().map(|&(number, _)| number))
    }

    /// Checks that a store whose head has this number lacks at most the last mark of a catalog from before it was read, and
    /// the marks that had no witness.
    pub fn check_recent(number: u64, catalog: &Catalog) -> Result<()> {
        if number + 1 + catalog.unwitnessed_marks >= catalog.line.number {
            return Ok(());
        }
        Err(mismatch(format!(
            "it is an old copy of this cluster's store: it has mark {number}, and the log has mark {}. Check --store, or see \
             \"A log that does not match its bucket\" in docs/deploy.md",
            catalog.line.number
        )))
    }

    /// Checks that the head is a mark of this log. It needs a leader only if the latest catalog does not show that.
    pub async fn check(&self, log: &LogClient) -> Result<()> {
        if self.check_against(log.latest().catalog.line).is_ok() {
            return Ok(());
        }
        self.check_against(log.snapshot().await?.catalog.line)
    }

    /// `ours` must be from a snapshot that was taken after the line was read.
    fn check_against(&self, ours: LineMark) -> Result<()> {
        let (number, _) = self.place();
        if number < ours.number || (number == ours.number && self.head.as_ref().is_none_or(|head| head.mark() == ours))
        {
            return Ok(());
        }
        Err(mismatch(format!(
            "the bucket has mark {number}{}, which this log never made: its last is mark {}, at LSN {}. Either the log has \
             gone back in time, or another copy of the cluster has used the bucket since. Nothing was deleted. Bring back the \
             log's latest disks, or see \"A log that does not match its bucket\" in docs/deploy.md",
            self.head.as_ref().map_or(String::new(), |head| format!(", at LSN {}", head.lsn)),
            ours.number,
            ours.lsn
        )))
    }

    /// Reads the line and checks it. Also returns the log's last mark.
    pub(crate) async fn compare(fence: &Fence) -> Result<(Self, LineMark)> {
        let line = Self::read(&fence.store, &fence.listings, &fence.log.latest().catalog).await?;
        let ours = fence.log.snapshot().await?.catalog.line;
        line.check_against(ours).map(|()| (line, ours))
    }

    /// Where the head was put, if that is known to be another address than this store's.
    pub(crate) fn former_address(&self, store: &Store) -> Option<&str> {
        self.head
            .as_ref()
            .map(|head| &*head.address)
            .filter(|&address| !address.is_empty() && address != store.address())
    }

    /// Whether the head is known to have been put at this store's address.
    pub fn was_put_here(&self, store: &Store) -> bool {
        self.head.as_ref().is_some_and(|head| !head.address.is_empty() && head.address == store.address())
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// The number and the renewal of the head.
    pub fn place(&self) -> LinePlace {
        self.records.last().copied().unwrap_or_default()
    }

    /// Returns once the head is a mark of this log, made at `lsn` or later. It also returns that mark.
    pub async fn cover(fence: &Fence, lsn: Lsn) -> Result<(Self, LineMark)> {
        let Fence { log, host, store, settings, .. } = fence;
        // A mark tells the other log nodes that their cluster holds the lease, so it must not be made any sooner.
        store.until_writable().await?;
        for _ in 0..MAX_ROUNDS {
            let (line, mut ours) = Self::compare(fence).await?;
            // To put the mark in an old copy would make it pass for the store.
            if !Self::is_established(&line.records) || line.place().0 + 1 < ours.number {
                Self::check_present(fence).await?;
            }
            if line.place().0 == ours.number {
                if ours.number > 0 && ours.lsn >= lsn && line.place().1 < MAX_RENEWALS {
                    return Ok((line, ours));
                }
                let head = ObjectName::in_line(line.epoch, line.place());
                // The lease is not renewed meanwhile, and a copy of the cluster takes over after four intervals.
                let allowed = settings.reply_timeout.min(2 * settings.lease_interval);
                let (after, token) = (ours.number, host.random.next_u64());
                let is_vouched = |testimony: Testimony| testimony.is_complete && testimony.found.is_some();
                if line.is_empty() || is_vouched(witness::ask(fence, Role::Delta, &[head], allowed, MARK_GRACE).await?)
                {
                    log.propose(Maintenance::ExtendLine { after, token }).await?;
                } else {
                    log.propose(Maintenance::ExtendLineUnwitnessed { after, token }).await?;
                }
                ours = log.snapshot().await?.catalog.line;
            }
            // Winning proves nothing, since the name may be free because it has been collected. The next round decides.
            MarkInBucket::put(store, ObjectName::in_line(line.epoch, (ours.number, 0)), ours).await?;
        }
        Err(Error::retry("the bucket does not list the log's last mark"))
    }

    /// Puts the head again, and deletes the records before it from `untidy` on. That leaves one more record than is needed, so
    /// that a lost one is harmless.
    pub(crate) async fn renew(self, fence: &Fence, head: LineMark, untidy: &mut LinePlace) -> Result<()> {
        let (Fence { store, listings, .. }, epoch, place) = (fence, self.epoch, self.place());
        MarkInBucket::put(store, ObjectName::in_line(epoch, (head.number, place.1 + 1)), head).await?;
        let mut records = self.records;
        // A record that is left behind does no harm, so a listing that fails is not tried again.
        if *untidy < self.start
            && let Ok(more) = listings.records_from(epoch, *untidy).await
        {
            records = more;
        }
        let old = records.into_iter().filter(|&record| record < place);
        store.delete(&Vec::from_iter(old.map(|record| ObjectName::in_line(epoch, record)))).await?;
        *untidy = place;
        Ok(())
    }
}

/// The error with which a node stops, because it must not use its store.
pub fn mismatch(why: impl ToString) -> Error {
    Error::invalid(SqlState::OUT_OF_SEQUENCE, why)
}

/// Whether an error of this module is final. After any other, the store or the log may only have been away.
pub fn is_mismatch(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Invalid(_))
}
