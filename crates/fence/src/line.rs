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
//! Each mark names the last finished checkpoint, and the history that is kept. Garbage is deleted only behind a mark, so what the head
//! [spares](crate::spared) is always whole, and a [restore](crate::takeover) starts from it.
//!
//! A store that lacks the last two marks is an old copy. But marks go on while some [witness] cannot look, and the leader may
//! then be putting them in a copy. So those are not held against any store, until all have vouched for them, or a checkpoint has.
//!
//! A put may reach another store than the look before it did. So a mark counts only [beside the record before it](Listing::proven_place),
//! and a node takes a [`LineTurn`] for each look and its put, so that no two records can stray together. They may still stray one after
//! the other, if the first is put again in the original meanwhile. So each also [names the very record](ChainLink) that it follows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Checkpoint, LineMark, Role};
use silt_core::envelope::Format;
use silt_core::{Epoch, Error, Lsn, ObjectName, Result, TableId};
use silt_log::{LogClient, Maintenance};
use silt_store::Store;
use tokio::sync::MutexGuard;

use crate::Fence;
use crate::error::{Doubt, FenceError, FenceResult};
use crate::listing::{LinePlace, Listing, Listings};
use crate::rules::{Grounds, Sightings, judge};
use crate::spared::Spared;
use crate::wholeness::{UNKNOWN_ORIGINAL, check_whole, must_be_whole};
use crate::witness;

pub(crate) const MARK: Format = Format { name: "a mark of the line", magic: *b"SMRK" };
/// After this many, even an idle log makes a new mark. The log knows only of marks, so this bounds how far before the head a
/// node that has just started must begin its [listing](crate::listing).
const MAX_RENEWALS: u64 = 512;
/// Covering an LSN takes at most four rounds, unless another node is doing the same.
const MAX_ROUNDS: usize = 6;
/// A listing may be cut short, so this many in a row must show that the store is behind the log.
const LISTINGS_BELIEVED: usize = 4;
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
    /// The last checkpoint to have finished when the mark was first put.
    #[serde(deserialize_with = "silt_core::version::since::<16, _, _>")]
    checkpoint: Option<Checkpoint>,
    /// The history that was kept then.
    #[serde(deserialize_with = "silt_core::version::since::<18, _, _>")]
    history: Option<BTreeSet<u64>>,
    #[serde(deserialize_with = "silt_core::version::since::<18, _, _>")]
    departed: BTreeMap<ObjectName, BTreeSet<TableId>>,
    #[serde(deserialize_with = "silt_core::version::since::<18, _, _>")]
    chain: Option<ChainLink>,
}

/// Tells a record from any other that has been put under the same name, in another store.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ChainLink {
    nonce: u64,
    /// That of the head which its author had just seen.
    follows: Option<u64>,
}

impl MarkInBucket {
    pub async fn put(
        store: &Store,
        name: ObjectName,
        mark: LineMark,
        spared: Spared,
        chain: Option<ChainLink>,
    ) -> Result<()> {
        let Spared { checkpoint, history, departed } = spared;
        let LineMark { number, lsn, token } = mark;
        let stored = Self { number, lsn, token, address: store.address().into(), checkpoint, history, departed, chain };
        store.put_if_absent(&name, MARK.encode(&stored).into()).await.map(drop)
    }

    /// Nothing if it is damaged.
    pub async fn get(store: &Store, epoch: Epoch, place: LinePlace) -> Result<Option<Self>> {
        let bytes = store.get_if_present(&ObjectName::in_line(epoch, place)).await?;
        MARK.decode_unless_damaged(&bytes.ok_or_else(|| Error::retry("the line has moved on"))?)
    }

    /// Nothing if it is damaged or gone, or from before data version 18.
    async fn chain_at(store: &Store, epoch: Epoch, place: Option<LinePlace>) -> Result<Option<ChainLink>> {
        let Some(place) = place else { return Ok(None) };
        let Some(bytes) = store.get_if_present(&ObjectName::in_line(epoch, place)).await? else { return Ok(None) };
        Ok(MARK.decode_unless_damaged::<Self>(&bytes)?.and_then(|record| record.chain))
    }

    pub fn mark(&self) -> LineMark {
        LineMark { number: self.number, lsn: self.lsn, token: self.token }
    }

    pub fn spared(&self) -> Spared {
        Spared { checkpoint: self.checkpoint.clone(), history: self.history.clone(), departed: self.departed.clone() }
    }
}

/// The right to put records, which one task of a node has at a time.
pub(crate) type LineTurn<'a> = MutexGuard<'a, ()>;

/// The bucket's line, as one listing showed it.
pub(crate) struct Line {
    epoch: Epoch,
    listing: Listing,
    /// What the last record holds, unless it is damaged.
    head: Option<MarkInBucket>,
    /// Whether the last two records that are linked by their names were never in one store with each other, until both strayed here.
    has_false_link: bool,
}

impl Line {
    async fn read(store: &Store, catalog: &Catalog, listing: Listing) -> FenceResult<Self> {
        // To delete the line is to consent to another history, but not to the deletion of a restored cluster's objects.
        let successor = [ObjectName::origin(catalog.restores() + 1)];
        let has_successor = listing.records.is_empty() && store.first_missing(&successor).await?.is_none();
        judge(Sightings::Succession { head: listing.head(), has_successor })?;
        let epoch = catalog.epoch;
        let Some(&place) = listing.records.last() else {
            return Ok(Self { epoch, listing, head: None, has_false_link: false });
        };
        let (earlier, later) = listing.last_link().unzip();
        let (head, of_earlier, of_later) = futures::try_join!(
            MarkInBucket::get(store, epoch, place),
            MarkInBucket::chain_at(store, epoch, earlier),
            MarkInBucket::chain_at(store, epoch, later.filter(|&later| later != place)),
        )?;
        let of_later = if later == Some(place) { head.as_ref().and_then(|head| head.chain) } else { of_later };
        let followed = of_later.and_then(|chain| chain.follows);
        let has_false_link = of_earlier.zip(followed).is_some_and(|(earlier, followed)| earlier.nonce != followed);
        Ok(Self { epoch, listing, head, has_false_link })
    }

    /// Reads the line, if this is the store of the cluster whose catalog is given. That catalog may be stale.
    pub async fn find(store: &Store, listings: &Listings, catalog: &Catalog) -> FenceResult<Self> {
        // Checkpoints wait for a witness that does this, so its reads go side by side. Whose store it is is judged first.
        let read = async {
            let listing = best_listing(listings, catalog).await?;
            Ok((listing.records.len(), Self::read(store, catalog, listing).await))
        };
        let (founded, (records, line)) = futures::try_join!(silt_log::epoch_of(store, catalog.restores()), read)?;
        let identity = Sightings::Identity { founded, ours: catalog.epoch, records };
        if judge(identity)? == Grounds::IfNotNew {
            Self::check_not_new(store, catalog).await?;
        }
        let line = line?;
        judge(age(&line.listing, catalog))?;
        if line.has_false_link {
            check_ageless(store, catalog).await?;
        }
        Ok(line)
    }

    /// Any number of puts may have been under way when the store restarted without its disk.
    async fn check_not_new(store: &Store, catalog: &Catalog) -> FenceResult<()> {
        let manifest = catalog.checkpoint.as_ref().map(|checkpoint| checkpoint.manifest.clone());
        for name in manifest.into_iter().chain([ObjectName::cluster_after(catalog.restores())]) {
            if store.first_missing(&[name]).await?.is_none() {
                return Ok(());
            }
        }
        Err(Doubt::MayBeNew.into())
    }

    /// Is in doubt, unless the store still holds the cluster and its recent marks. One that restarts without its disk is empty for
    /// a while, and an endpoint may come to lead to an old copy.
    pub async fn check_present(Fence { log, store, memory, .. }: &Fence) -> FenceResult<()> {
        let catalog = log.latest().catalog;
        let listing = best_listing(&memory.listings, &catalog).await?;
        let records = listing.records.len();
        if !listing.shows_age() {
            let founded = silt_log::epoch_of(store, catalog.restores()).await?;
            judge(Sightings::Identity { founded, ours: catalog.epoch, records }).map_err(|_| Doubt::Emptied)?;
            // A copy that was made beside the cluster may have no marks, since each is soon deleted. So may one that a deletion has
            // strayed into.
            check_ageless(store, &catalog).await?;
        }
        match judge(age(&listing, &catalog)) {
            Err(FenceError::WrongStore(mismatch)) => Err(Doubt::Changed(mismatch).into()),
            verdict => verdict.map(drop),
        }
    }

    /// Checks that the head is a mark of this log. It needs a leader only if the latest catalog does not show that.
    pub async fn check(&self, log: &LogClient) -> FenceResult<()> {
        if self.check_against(log.latest().catalog.line).is_ok() {
            return Ok(());
        }
        self.check_against(log.snapshot().await?.catalog.line)
    }

    fn check_against(&self, ours: LineMark) -> FenceResult<()> {
        judge(Sightings::Head { number: self.place().0, mark: self.head.as_ref().map(MarkInBucket::mark), ours })
            .map(drop)
    }

    /// Reads the line and checks it. Also returns the log's last mark.
    pub async fn compare(Fence { log, store, memory, .. }: &Fence) -> FenceResult<(Self, LineMark)> {
        let catalog = log.latest().catalog;
        let line = Self::read(store, &catalog, memory.listings.fresh(&catalog).await?).await?;
        let ours = log.snapshot().await?.catalog.line;
        line.check_against(ours).map(|()| (line, ours))
    }

    /// Where the latest sound record was put. It is empty if that did not say, and nothing if no record is sound.
    pub async fn last_address(&self, store: &Store) -> Result<Option<String>> {
        if let Some(head) = &self.head {
            return Ok(Some(head.address.clone()));
        }
        for &place in self.listing.records.iter().rev().skip(1) {
            if let Some(record) = MarkInBucket::get(store, self.epoch, place).await? {
                return Ok(Some(record.address));
            }
        }
        Ok(None)
    }

    /// Whether the head is known to have been put at this store's address.
    pub fn was_put_here(&self, store: &Store) -> bool {
        self.head.as_ref().is_some_and(|head| !head.address.is_empty() && head.address == store.address())
    }

    /// The checkpoint that a restore would start from, unless the head is damaged.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.head.as_ref()?.checkpoint.as_ref()
    }

    pub fn is_empty(&self) -> bool {
        self.listing.records.is_empty()
    }

    /// The number and the renewal of the head.
    pub fn place(&self) -> LinePlace {
        self.listing.records.last().copied().unwrap_or_default()
    }

    /// The number of the last mark that this store is known to have kept up with.
    pub fn proven_mark(&self) -> u64 {
        self.listing.proven_place().unwrap_or_default().0
    }

    /// Returns once the head is a mark of this log, made at `lsn` or later. It also returns that mark, and the turn to renew it in.
    pub async fn cover(fence: &Fence, lsn: Lsn) -> FenceResult<(Self, LineMark, LineTurn<'_>)> {
        let Fence { log, host, store, settings, memory, .. } = fence;
        // A mark tells the other log nodes that their cluster holds the lease, so it must not be made any sooner.
        store.until_writable().await?;
        let turn = memory.line_turns.lock().await;
        for _ in 0..MAX_ROUNDS {
            let (line, mut ours) = Self::compare(fence).await?;
            // To put the mark in an old copy would make it pass for the store.
            if !line.listing.shows_age() || line.proven_mark() + 1 < ours.number {
                Self::check_present(fence).await?;
            } else if line.has_false_link {
                check_ageless(store, &log.latest().catalog).await?;
            }
            if line.place().0 == ours.number {
                // Marks that had no witness have gone elsewhere. Once this one has a witness, it alone must speak for the store.
                if line.proven_mark() < ours.number {
                    line.put_again(fence, ours).await?;
                    continue;
                }
                if ours.number > 0 && ours.lsn >= lsn && line.place().1 < MAX_RENEWALS {
                    return Ok((line, ours, turn));
                }
                let head = ObjectName::in_line(line.epoch, line.place());
                // The lease is not renewed meanwhile, and a copy of the cluster takes over after four intervals.
                let allowed = settings.reply_timeout.min(2 * settings.lease_interval);
                let (after, token) = (ours.number, host.random.next_u64());
                let is_vouched = line.is_empty()
                    || witness::ask_for_objections(fence, Role::Delta, &[head], allowed, MARK_GRACE).await?
                        == Some(Grounds::Settled);
                if is_vouched {
                    log.propose(Maintenance::ExtendLine { after, token }).await?;
                } else {
                    log.propose(Maintenance::ExtendLineUnwitnessed { after, token }).await?;
                }
                ours = log.snapshot().await?.catalog.line;
            }
            let spared = Spared::by(&log.snapshot().await?.catalog);
            // Winning proves nothing, since the name may be free because it has been collected. The next round decides.
            MarkInBucket::put(
                store,
                ObjectName::in_line(line.epoch, (ours.number, 0)),
                ours,
                spared,
                line.next_link(fence),
            )
            .await?;
        }
        Err(Error::retry("the bucket does not list the log's last mark").into())
    }

    fn next_link(&self, fence: &Fence) -> Option<ChainLink> {
        let follows = self.head.as_ref().and_then(|head| head.chain).map(|chain| chain.nonce);
        Some(ChainLink { nonce: fence.host.random.next_u64(), follows })
    }

    async fn put_again(&self, fence: &Fence, head: LineMark) -> Result<LinePlace> {
        let spared = match &self.head {
            Some(head) => head.spared(),
            None => Spared::by(&fence.log.snapshot().await?.catalog),
        };
        let renewal = (head.number, self.place().1 + 1);
        MarkInBucket::put(&fence.store, ObjectName::in_line(self.epoch, renewal), head, spared, self.next_link(fence))
            .await?;
        Ok(renewal)
    }

    /// Puts the head again, and deletes the records before it. That leaves two, so that a lost one is harmless to a store that is
    /// otherwise whole.
    pub async fn renew(self, fence: &Fence, head: LineMark, turn: LineTurn<'_>, tidied: &mut Tidied) -> Result<()> {
        let (Fence { store, memory, .. }, epoch, place) = (fence, self.epoch, self.place());
        let renewal = self.put_again(fence, head).await?;
        drop(turn);
        // A record that is left behind does no harm, so a listing that fails is not tried again. One that lacks the head is of
        // another store, whose old records are all that shows it to be old.
        let listed_from =
            async |start| memory.listings.records_from(epoch, start).await.ok().filter(|it| it.contains(&place));
        let mut records = self.listing.records;
        if tidied.up_to < self.listing.start
            && let Some(more) = listed_from(tidied.up_to).await
        {
            records = more;
        }
        // A store without the last renewal is not the one that was tidied: the endpoint has led to a copy.
        if tidied.renewal.is_some_and(|last| !records.contains(&last))
            && let Some(all) = listed_from((0, 0)).await
        {
            records = all;
        }
        let old = records.into_iter().filter(|&record| record < place);
        store.delete(&Vec::from_iter(old.map(|record| ObjectName::in_line(epoch, record)))).await?;
        *tidied = Tidied { up_to: place, renewal: Some(renewal) };
        Ok(())
    }
}

/// How far a leader takes the line's old records to have been deleted.
pub(crate) struct Tidied {
    pub up_to: LinePlace,
    /// The record that it put when it deleted them, unless an earlier leader did.
    pub renewal: Option<LinePlace>,
}

impl Fence {
    /// Returns once the bucket has shut out every copy of the log that lacks the entry at `lsn`. What is garbage at that LSN may be
    /// deleted from then on.
    pub async fn cover(&self, lsn: Lsn) -> FenceResult<()> {
        Line::cover(self, lsn).await.map(drop)
    }
}

/// What the head spares, in the store of a running cluster that has had this catalog. None of that has been deleted so far.
pub async fn spared_now(store: &Store, catalog: &Catalog) -> Result<Spared> {
    let (listings, mut rounds) = (Listings::new(store.clone()), 1..MAX_ROUNDS);
    loop {
        let Some(&head) = listings.fresh(catalog).await?.records.last() else { return Ok(Spared::default()) };
        match MarkInBucket::get(store, catalog.epoch, head).await {
            // The line may have moved on since the listing.
            Err(_) if rounds.next().is_some() => {}
            mark => return Ok(mark?.map(|mark| mark.spared()).unwrap_or_default()),
        }
    }
}

/// A store whose line cannot tell how old it is must have all that the log refers to.
async fn check_ageless(store: &Store, catalog: &Catalog) -> FenceResult<()> {
    if must_be_whole(store, catalog).await? {
        let in_doubt = |lack| Doubt::IncompleteCopy { address: UNKNOWN_ORIGINAL.into(), lack };
        check_whole(store, catalog, true).await.map_err(in_doubt)?;
    }
    Ok(())
}

/// Lists until the line looks sound, and otherwise puts together all that a few listings have shown.
async fn best_listing(listings: &Listings, catalog: &Catalog) -> Result<Listing> {
    let mut best = listings.fresh(catalog).await?;
    for _ in 1..LISTINGS_BELIEVED {
        if best.shows_age() && judge(age(&best, catalog)).is_ok() {
            break;
        }
        best.records.extend(listings.fresh(catalog).await?.records);
        best.records.sort_unstable();
        best.records.dedup();
    }
    Ok(best)
}

/// The catalog must be from before the listing.
pub(crate) fn age(listing: &Listing, catalog: &Catalog) -> Sightings<'static> {
    let (last_mark, unwitnessed_marks) = (catalog.line.number, catalog.unwitnessed_marks);
    Sightings::Age { head: listing.proven_place().map(|(number, _)| number), last_mark, unwitnessed_marks }
}
