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
//! **The start changes no answer.** All that is asked of a listing is its last record, and whether it has two. So one that has two
//! says what a whole listing would, and one that has fewer is made again from further back.

use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use silt_core::{Epoch, ObjectName, Result};
use silt_host::{Flight, WeakFlight};
use silt_store::Store;

/// The number of a mark, and of one of its renewals.
pub type LinePlace = (u64, u64);

/// Some last records of the line: at least two, unless it has fewer.
#[derive(Clone)]
pub(crate) struct Listing {
    /// No record from this place on was left out.
    pub start: LinePlace,
    pub records: Vec<LinePlace>,
}

/// One node's listings, of which only one is under way at a time. Clones share them.
#[derive(Clone)]
pub struct Listings(Arc<Shared>);

struct Shared {
    store: Store,
    /// The listing that has yet to begin.
    next: Mutex<Option<WeakFlight<Listing>>>,
    /// The last record but one that a listing has shown. Whoever holds the lock is listing.
    known: tokio::sync::Mutex<Option<LinePlace>>,
}

impl Listings {
    pub fn new(store: Store) -> Self {
        Self(Arc::new(Shared { store, next: Mutex::default(), known: <_>::default() }))
    }

    /// The listing begins after this call, so a caller that arrives during one shares the next. The catalog may be stale.
    pub(crate) async fn fresh(&self, catalog: &Catalog) -> Result<Listing> {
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
            if let [.., last_but_one, _] = listing.records[..] {
                *known = Some(last_but_one);
                break;
            }
        }
        Ok(listing)
    }

    /// A listing of the caller's own, of every record from this place on.
    pub(crate) async fn records_from(&self, epoch: Epoch, start: LinePlace) -> Result<Vec<LinePlace>> {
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
