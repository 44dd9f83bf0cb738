//! Ends the [line](crate::line) of a log that is lost, so that a restored cluster can have its objects.
//!
//! ```text
//! the bucket   7-40  7-41   8-0   9999999999999999-0
//!              the old log  won   the seal
//! ```
//!
//! Winning the next mark shows that the log has stood still, and stops it as any foreign mark would. But a log whose last marks went
//! to a copy of the store would skip that number. So a *seal* follows, which is the head for good. A log deletes only the records
//! before a mark of its own at the head, so it never deletes the seal.
//!
//! The mark that is won names the same checkpoint as the one before it. So a restore that is cut short can be run again.

use std::time::Duration;

use silt_core::catalog::LineMark;
use silt_core::error::SqlState;
use silt_core::{Epoch, Error, ObjectName, Result};
use silt_store::Store;
use tokio::time::{Instant, sleep};

use crate::lease::QUIET_INTERVALS;
use crate::line::MarkInBucket;
use crate::listing::{LinePlace, Listings};
use crate::rules::SEAL;
use crate::spared::Spared;

/// A line that has been seen to stand still.
pub struct AbandonedLine {
    store: Store,
    epoch: Epoch,
    end: LineEnd,
}

/// The last mark before the seal, if there is one.
#[derive(Clone, PartialEq)]
struct LineEnd {
    place: LinePlace,
    mark: Option<LineMark>,
    spared: Spared,
}

fn still_running() -> Error {
    let message = "the cluster's log is still running: it is making marks in this store. Nothing was restored";
    Error::invalid(SqlState::OUT_OF_SEQUENCE, message)
}

async fn records(store: &Store, epoch: Epoch, start: LinePlace) -> Result<Vec<LinePlace>> {
    let mut records = Listings::new(store.clone()).records_from(epoch, start).await?;
    records.retain(|&(number, _)| number != SEAL);
    Ok(records)
}

impl LineEnd {
    /// An earlier mark cannot stand in for a damaged one, since its checkpoint may be in the course of being deleted.
    async fn read(store: &Store, epoch: Epoch, records: &[LinePlace]) -> Result<Self> {
        let Some(&place) = records.last() else {
            return Ok(Self { place: (0, 0), mark: None, spared: Spared::default() });
        };
        for &renewal in records.iter().rev().take_while(|(number, _)| *number == place.0) {
            if let Some(found) = MarkInBucket::get(store, epoch, renewal).await? {
                return Ok(Self { place, mark: Some(found.mark()), spared: found.spared() });
            }
        }
        Err(Error::corrupt(format!("the last mark, {}, is damaged", ObjectName::in_line(epoch, place))))
    }
}

impl AbandonedLine {
    /// Writes nothing. Fails as soon as the log makes a mark or a renewal, which a live one does in each `lease_interval`.
    pub async fn watch(store: &Store, epoch: Epoch, lease_interval: Duration) -> Result<Self> {
        let first = records(store, epoch, (0, 0)).await?;
        let (start, began) = (first.first().copied().unwrap_or_default(), Instant::now());
        loop {
            let is_last_look = began.elapsed() >= lease_interval * QUIET_INTERVALS;
            if records(store, epoch, start).await?.last() != first.last() {
                return Err(still_running());
            } else if is_last_look {
                return Ok(Self { store: store.clone(), epoch, end: LineEnd::read(store, epoch, &first).await? });
            }
            sleep(lease_interval / 2).await;
        }
    }

    /// What its last mark names.
    pub fn spared(&self) -> &Spared {
        &self.end.spared
    }

    /// Once this returns, the log can judge nothing more to be garbage, and [`Self::spared`] is final. `token` must be random.
    pub async fn seal(&mut self, token: u64) -> Result<()> {
        let Self { store, epoch, end } = &*self;
        let lsn = end.mark.unwrap_or_default().lsn;
        let put = |number| {
            let (name, mark) = (ObjectName::in_line(*epoch, (number, 0)), LineMark { number, lsn, token });
            MarkInBucket::put(store, name, mark, end.spared.clone(), None)
        };
        let read_end = async || LineEnd::read(store, *epoch, &records(store, *epoch, end.place).await?).await;
        let number = end.place.0 + 1;
        put(number).await?;
        // Old marks are deleted, so after a long stall the number may have been free only because the log is far past it.
        let won = read_end().await?;
        if won.mark != Some(LineMark { number, lsn, token }) {
            return Err(still_running());
        }
        put(SEAL).await?;
        self.end = read_end().await?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use silt_core::Lsn;
    use silt_core::catalog::Checkpoint;
    use silt_host::Random;

    use super::*;

    const EPOCH: Epoch = Epoch(1);
    const INTERVAL: Duration = Duration::from_secs(2);

    fn spared(number: u64) -> Spared {
        let checkpoint = Checkpoint { lsn: Lsn(10 * number), manifest: "manifest".into() };
        Spared { checkpoint: Some(checkpoint), history: Some([number].into()), ..Spared::default() }
    }

    async fn mark(store: &Store, place @ (number, _): LinePlace) {
        let mark = LineMark { number, lsn: Lsn(10 * number + 1), token: 0 };
        MarkInBucket::put(store, ObjectName::in_line(EPOCH, place), mark, spared(number), None).await.unwrap();
    }

    async fn line() -> Store {
        let store = Store::new(Arc::new(InMemory::new()), Random::from_os());
        for place in [(6, 0), (7, 0), (7, 1)] {
            mark(&store, place).await;
        }
        store
    }

    async fn places(store: &Store) -> Vec<LinePlace> {
        Listings::new(store.clone()).records_from(EPOCH, (7, 1)).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_can_be_sealed_again_and_names_the_same_checkpoint() {
        let store = line().await;
        for token in [1, 2] {
            let mut line = AbandonedLine::watch(&store, EPOCH, INTERVAL).await.unwrap();
            line.seal(token).await.unwrap();
            assert_eq!(line.spared(), &spared(7));
        }
        assert_eq!(places(&store).await, [(7, 1), (8, 0), (9, 0), (SEAL, 0)]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_late_renewal_shows_that_the_log_is_running() {
        let store = line().await;
        let renewal = async {
            sleep(INTERVAL * QUIET_INTERVALS - INTERVAL / 4).await;
            mark(&store, (7, 2)).await;
        };
        let (watched, ()) = futures::join!(AbandonedLine::watch(&store, EPOCH, INTERVAL), renewal);
        assert_eq!(watched.err(), Some(still_running()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_restore_that_has_stalled_seals_nothing_if_the_log_has_gone_on() {
        for later in [(8, 0), (8, 5), (12, 0)] {
            let store = line().await;
            let mut line = AbandonedLine::watch(&store, EPOCH, INTERVAL).await.unwrap();
            mark(&store, later).await;
            assert_eq!(line.seal(1).await, Err(still_running()));
            assert_eq!(places(&store).await.last(), Some(&later));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_record_of_the_same_mark_stands_in_for_a_damaged_one() {
        let store = line().await;
        let damage = async |place| {
            let name = ObjectName::in_line(EPOCH, place);
            store.delete(std::slice::from_ref(&name)).await.unwrap();
            store.put(&name, "junk".into()).await.unwrap();
        };
        damage((7, 1)).await;
        assert_eq!(AbandonedLine::watch(&store, EPOCH, INTERVAL).await.unwrap().spared(), &spared(7));
        damage((7, 0)).await;
        assert!(AbandonedLine::watch(&store, EPOCH, INTERVAL).await.is_err());
    }
}
