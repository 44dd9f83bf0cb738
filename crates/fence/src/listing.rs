//! Lists the end of the [line](crate::line), at a cost that does not grow with the cluster's age.
//!
//! The line puts a name and deletes one every two seconds. A bucket that keeps versions leaves a *delete marker* for each, and
//! a listing must walk past all those that come after its start. So a listing starts as late as it can:
//!
//! ```text
//! x x x x x x x x x x x x x x x x x x x x x  7-40  7-41        x is a delete marker
//! ▲          ▲            ▲          ▲       ▲
//! the start  mark 5       mark 6     mark 7  the last records that this node saw
//! ```
//!
//! **The start changes no answer.** All that is asked of a listing is its last record, and its last two that are [linked](is_linked).
//! So one that has such a pair says what a whole listing would, and any other is made again from further back.

use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use silt_core::{Epoch, ObjectName, Result};
use silt_host::{Flight, WeakFlight};
use silt_store::Store;

/// The number of a mark, and of one of its renewals.
pub(crate) type LinePlace = (u64, u64);

/// Some last records of the line: at least two that are linked, or else all.
#[derive(Clone)]
pub(crate) struct Listing {
    /// No record from this place on was left out.
    pub start: LinePlace,
    pub records: Vec<LinePlace>,
}

impl Listing {
    /// The number of the last mark.
    pub fn head(&self) -> Option<u64> {
        self.records.last().map(|&(number, _)| number)
    }

    /// The last record that shows how far this store has kept up.
    ///
    /// An endpoint can move between a look at the line and the put that follows, so any one record may have strayed into an old copy.
    /// The next cannot follow it there, because the leader looks again first. So a record counts only beside its predecessor.
    pub fn proven_place(&self) -> Option<LinePlace> {
        self.last_link().map(|(_, later)| later).or(self.records.first().copied())
    }

    /// Records that are not linked may each have strayed here, however many they are.
    pub fn shows_age(&self) -> bool {
        self.last_link().is_some()
    }

    pub fn last_link(&self) -> Option<(LinePlace, LinePlace)> {
        self.records.windows(2).map(|pair| (pair[0], pair[1])).rfind(|&(earlier, later)| is_linked(earlier, later))
    }
}

/// Whether `later` is one of the two records that a leader may put on finding `earlier` at the head.
fn is_linked((number, renewal): LinePlace, later: LinePlace) -> bool {
    later == (number, renewal + 1) || later == (number + 1, 0)
}

/// One node's listings, of which only one is under way at a time. Clones share them.
#[derive(Clone)]
pub(crate) struct Listings(Arc<Shared>);

struct Shared {
    store: Store,
    /// The listing that has yet to begin.
    next: Mutex<Option<WeakFlight<Listing>>>,
    /// The earlier record of the last link that a listing has shown. Whoever holds the lock is listing.
    known: tokio::sync::Mutex<Option<LinePlace>>,
}

impl Listings {
    pub fn new(store: Store) -> Self {
        Self(Arc::new(Shared { store, next: Mutex::default(), known: <_>::default() }))
    }

    /// The listing begins after this call, so a caller that arrives during one shares the next. The catalog may be stale.
    pub async fn fresh(&self, catalog: &Catalog) -> Result<Listing> {
        let flight = {
            let mut next = self.0.next.lock();
            next.as_ref().and_then(WeakFlight::upgrade).unwrap_or_else(|| {
                let flight = Flight::new(self.clone().list_in_turn(catalog.epoch, starts(catalog)));
                *next = Some(flight.downgrade());
                flight
            })
        };
        flight.wait().await
    }

    async fn list_in_turn(self, epoch: Epoch, mut starts: Vec<LinePlace>) -> Result<Listing> {
        let mut known = self.0.known.lock().await;
        *self.0.next.lock() = None;
        // What this node saw long ago is further back than the log's last mark.
        if let Some(known) = known.filter(|known| known.0 + 1 >= starts[0].0) {
            starts.retain(|&start| start < known);
            starts.insert(0, known);
        }
        let mut listing = Listing { start: starts[0], records: Vec::new() };
        for start in starts {
            listing = Listing { start, records: self.records_from(epoch, start).await? };
            if let Some((earlier, _)) = listing.last_link() {
                *known = Some(earlier);
                break;
            }
        }
        Ok(listing)
    }

    /// A listing of the caller's own, of every record from this place on.
    pub async fn records_from(&self, epoch: Epoch, start: LinePlace) -> Result<Vec<LinePlace>> {
        let (folder, before) = (ObjectName::line_prefix(epoch), ObjectName::before_in_line(epoch, start));
        let listed = self.0.store.list_after(&folder, before.as_ref()).await?;
        Ok(Vec::from_iter(listed.iter().filter_map(|listed| listed.name.place_in_line())))
    }
}

/// Where to start, from the latest place to the first. A store that is not an old copy needs one of the first three.
fn starts(catalog: &Catalog) -> Vec<LinePlace> {
    let marks_back = [0, 1, 2 + catalog.unwitnessed_marks, u64::MAX];
    let mut starts = Vec::from(marks_back.map(|back| (catalog.line.number.saturating_sub(back), 0)));
    starts.dedup();
    starts
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use itertools::{Itertools, iproduct};
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use silt_host::Random;
    use tokio::time::{Instant, sleep};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    async fn put(store: &Store, place: LinePlace) {
        store.put(&ObjectName::in_line(Epoch(1), place), "mark".into()).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn wherever_it_starts_a_listing_has_the_last_two_records() {
        let places = [(1, 0), (3, 0), (3, 1), (4, 0), (4, 9), (5, 0)];
        for records in places.into_iter().powerset() {
            let store = Store::new(Arc::new(InMemory::new()), Random::from_os());
            join_all(records.iter().map(|&place| put(&store, place))).await;
            let known = places.map(Some).into_iter().chain([None]);
            for (last_mark, unwitnessed_marks, known) in iproduct!(0..7, [0, 2], known) {
                let (listings, mut catalog) = (Listings::new(store.clone()), Catalog::new(Epoch(1)));
                (catalog.line.number, catalog.unwitnessed_marks) = (last_mark, unwitnessed_marks);
                *listings.0.known.lock().await = known;
                let listing = listings.fresh(&catalog).await.unwrap();
                assert_eq!(listing.proven_place(), Listing { start: (0, 0), records: records.clone() }.proven_place());
                let listed = listing.records;
                assert!(
                    records.ends_with(&listed) && listed.len() >= records.len().min(2),
                    "{listed:?} of {records:?}"
                );
            }
        }
    }

    #[test]
    fn a_record_counts_only_beside_its_predecessor() {
        let proven = |records: &[LinePlace]| Listing { start: (0, 0), records: records.to_vec() }.proven_place();
        assert_eq!(proven(&[]), None);
        assert_eq!(proven(&[(2, 0), (7, 3), (8, 0)]), Some((8, 0)));
        assert_eq!(proven(&[(5, 0), (5, 1), (9, 0)]), Some((5, 1)));
        assert_eq!(proven(&[(5, 0), (5, 1), (9, 2), (9, 40), (10, 3)]), Some((5, 1)));
        assert_eq!(proven(&[(5, 1), (9, 0)]), Some((5, 1)));
    }

    #[tokio::test(start_paused = true)]
    async fn callers_share_a_listing_that_begins_after_they_asked() {
        let slow = ThrottleConfig { wait_list_per_call: SECOND, ..ThrottleConfig::default() };
        let store = Store::new(Arc::new(ThrottledStore::new(InMemory::new(), slow)), Random::from_os());
        let (listings, catalog, began) = (Listings::new(store.clone()), Catalog::new(Epoch(1)), Instant::now());
        let list = async || (listings.fresh(&catalog).await.unwrap().records, began.elapsed().as_secs());
        let latecomers = async {
            sleep(SECOND / 2).await;
            put(&store, (1, 0)).await;
            join_all((0..100).map(|_| list())).await
        };
        assert_eq!(futures::join!(list(), latecomers), ((vec![], 1), vec![(vec![(1, 0)], 2); 100]));
    }
}
