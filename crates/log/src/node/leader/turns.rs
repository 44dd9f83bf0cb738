//! Whose turn it is at each table: the queue behind holds.
//!
//! Writes and holds line up in order of arrival. A write goes when no earlier *hold* shares a table with it, and a hold
//! when no earlier *anything* does. So writes do not wait for one another, and neither kind can starve the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::TableId;
use tokio::sync::Notify;

#[derive(Clone, Default)]
pub(super) struct Turns(Arc<Shared>);

#[derive(Default)]
struct Shared {
    line: Mutex<Line>,
    moved: Notify,
}

#[derive(Default)]
struct Line {
    next: u64,
    /// By ticket, each with its sorted tables.
    writes: BTreeMap<u64, Arc<[TableId]>>,
    holds: BTreeMap<u64, Arc<[TableId]>>,
}

/// A place in the line, given up when it is dropped.
pub(super) struct Turn {
    turns: Turns,
    ticket: u64,
    tables: Arc<[TableId]>,
    is_hold: bool,
}

impl Turns {
    pub fn write(&self, tables: Vec<TableId>) -> Turn {
        self.line_up(tables, false)
    }

    pub fn hold(&self, tables: Vec<TableId>) -> Turn {
        self.line_up(tables, true)
    }

    fn line_up(&self, mut tables: Vec<TableId>, is_hold: bool) -> Turn {
        tables.sort_unstable();
        tables.dedup();
        let (tables, mut line) = (Arc::<[TableId]>::from(tables), self.0.line.lock());
        line.next += 1;
        let ticket = line.next;
        if is_hold { &mut line.holds } else { &mut line.writes }.insert(ticket, tables.clone());
        Turn { turns: self.clone(), ticket, tables, is_hold }
    }
}

impl Turn {
    /// The tables at which someone is still ahead.
    pub fn blocked_at(&self) -> Vec<TableId> {
        let line = self.turns.0.line.lock();
        let writes = line.writes.range(..if self.is_hold { self.ticket } else { 0 });
        let ahead = line.holds.range(..self.ticket).chain(writes).flat_map(|(_, tables)| tables.iter());
        ahead.filter(|table| self.tables.binary_search(table).is_ok()).copied().collect()
    }

    pub async fn comes(&self) {
        loop {
            let moved = self.turns.0.moved.notified();
            if self.blocked_at().is_empty() {
                return;
            }
            moved.await;
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut line = self.turns.0.line.lock();
        if self.is_hold { &mut line.holds } else { &mut line.writes }.remove(&self.ticket);
        self.turns.0.moved.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_writes_nor_holds_jump_the_line() {
        let (turns, a, b) = (Turns::default(), TableId(1), TableId(2));
        let in_flight = turns.write(vec![a]);
        let hold = turns.hold(vec![a]);
        let parked = turns.write(vec![b, a]);
        let second_hold = turns.hold(vec![b]);
        assert_eq!((in_flight.blocked_at(), hold.blocked_at(), parked.blocked_at()), (vec![], vec![a], vec![a]));
        drop(in_flight);
        assert_eq!((hold.blocked_at(), parked.blocked_at()), (vec![], vec![a]));
        drop(hold);
        assert_eq!((parked.blocked_at(), second_hold.blocked_at()), (vec![], vec![b]));
    }
}
