//! Remembers which queries need admission, so that an overloaded node can refuse them without planning them.
//!
//! Planning a short scan costs a tenth as much as running it. At five times its capacity a node would plan five for each that it
//! runs, and so spend a third of its cores on refusals. A query's **outline** is its text without the values of its literals. If the
//! last few queries of a role that had this outline all asked one queue for admission, the next is refused whenever that queue would refuse it.
//!
//! The others are planned as usual whenever the queue has room, so an outline that has become cheap, as by a new rollup, is soon seen to
//! be. Nothing is remembered unless the node has lately been refusing queries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::access::RoleId;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::fairness::QueueKind;

/// One outline may be narrow with some literals and wide with others. So it is judged only by this many in a row.
const ALIKE_IN_A_ROW: u32 = 4;
/// What is known of an outline is out of date after this long, even if the queue never has room.
const KNOWN_FOR: Duration = Duration::from_secs(1);
const MAX_OUTLINES: usize = 4096;
const MAX_TEXT_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Outline(RoleId, u64);

impl Outline {
    /// It need not read SQL exactly, since a wrong guess only changes which queries an overloaded node refuses.
    pub fn of(role: RoleId, sql: &str) -> Option<Self> {
        if sql.len() > MAX_TEXT_BYTES {
            return None;
        }
        let (mut kept, mut is_in_string, mut is_in_name) = (Vec::with_capacity(sql.len()), false, false);
        for byte in sql.bytes() {
            is_in_string ^= byte == b'\'';
            is_in_name = byte.is_ascii_alphabetic() || byte == b'_' || is_in_name && byte.is_ascii_digit();
            if !is_in_string && (is_in_name || !byte.is_ascii_digit()) {
                kept.push(byte);
            }
        }
        Some(Self(role, xxh3_64(&kept)))
    }
}

/// Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Outlines(Arc<Mutex<BTreeMap<Outline, Streak>>>);

struct Streak {
    queue: QueueKind,
    length: u32,
    seen_at: Instant,
}

impl Outlines {
    /// The queue that the next query of this outline is expected to join.
    pub fn queue_of(&self, outline: Outline) -> Option<QueueKind> {
        let streaks = self.0.lock();
        let streak = streaks.get(&outline)?;
        (streak.length >= ALIKE_IN_A_ROW && streak.seen_at.elapsed() < KNOWN_FOR).then_some(streak.queue)
    }

    /// Notes which queue a query has asked, if any.
    pub fn note(&self, outline: Outline, queue: Option<QueueKind>) {
        let mut streaks = self.0.lock();
        let before = streaks.remove(&outline);
        let Some(queue) = queue else { return };
        if streaks.len() >= MAX_OUTLINES {
            streaks.clear();
        }
        let length = before.filter(|streak| streak.queue == queue).map_or(0, |streak| streak.length);
        streaks.insert(outline, Streak { queue, length: length.saturating_add(1), seen_at: Instant::now() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outline(sql: &str) -> Outline {
        Outline::of(RoleId(1), sql).unwrap()
    }

    #[test]
    fn literals_are_left_out_and_names_are_not() {
        let usual = outline("SELECT sum(n + 12) FROM t1 WHERE day > '2027-01-04'");
        assert_eq!(usual, outline("SELECT sum(n + 345) FROM t1 WHERE day > 'today'"));
        assert_ne!(usual, outline("SELECT sum(n + 12) FROM t2 WHERE day > '2027-01-04'"));
        assert_ne!(Outline::of(RoleId(1), "SELECT 1"), Outline::of(RoleId(2), "SELECT 1"));
    }

    #[tokio::test(start_paused = true)]
    async fn an_outline_is_judged_only_while_its_latest_queries_were_alike() {
        let (outlines, scan) = (Outlines::default(), outline("SELECT sum(n) FROM t"));
        let after = |queues: &[Option<QueueKind>]| {
            queues.iter().for_each(|&queue| outlines.note(scan, queue));
            outlines.queue_of(scan)
        };
        let [ordinary, demoted] = [QueueKind::Ordinary, QueueKind::Demoted].map(Some);
        assert_eq!([after(&[ordinary; 3]), after(&[ordinary]), after(&[None, ordinary])], [None, ordinary, None]);
        assert_eq!([after(&[demoted; 3]), after(&[demoted])], [None, demoted]);
        tokio::time::sleep(KNOWN_FOR).await;
        assert_eq!([after(&[]), after(&[demoted])], [None, demoted]);
    }
}
