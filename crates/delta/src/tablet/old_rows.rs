//! Reads the spilled rows that partial updates are about to merge onto, together and while readers go on.
//!
//! Rows never change, so one that was read early is still right. A row that is missing here is read alone when it is needed. So
//! replicas need not agree on what has spilled, or on what was read ahead (I3).

use std::collections::BTreeMap;

use silt_core::change::Action;
use silt_core::{Position, Result, Value};

use super::DeltaTablet;
use super::lookahead::{LookedUp, OwnChange};

/// About the most that is read ahead at once.
const MAX_BYTES: u64 = 8 << 20;

/// By the serial of each row's chunk, and its position.
pub type OldRows = BTreeMap<(u64, Position), Vec<Value>>;

impl DeltaTablet {
    /// Drops the look-ups of the changes whose rows must wait for the next time, but never that of the first.
    pub(super) fn read_old_rows(&self, changes: &[OwnChange<'_>], looked_up: &mut Vec<LookedUp>) -> Result<OldRows> {
        let (mut wanted, mut expected_bytes) = (BTreeMap::<u64, Vec<Position>>::new(), 0);
        let merges = changes.iter().enumerate().filter(|(_, own)| matches!(own.change.action, Action::Merge { .. }));
        for (number, _) in merges {
            let Some(place) = looked_up[number].place else { continue };
            let (chunk, row) = (&self.chunks[&place.serial()], place.position().0);
            if chunk.has_spilled_any(&(row..row + 1)) {
                wanted.entry(place.serial()).or_default().push(place.position());
                expected_bytes += chunk.body_bytes() / u64::from(chunk.rows.now());
                expected_bytes += (self.schema.columns.len() * size_of::<Value>()) as u64;
            }
            if expected_bytes >= MAX_BYTES {
                looked_up.truncate(number + 1);
                break;
            }
        }

        let (mut old_rows, mut text_bytes) = (OldRows::new(), 0);
        for (serial, mut positions) in wanted {
            positions.sort_unstable();
            positions.dedup();
            let rows = self.chunks[&serial].rows_at(&positions, &self.schema)?;
            text_bytes += rows.iter().flatten().map(|value| value.as_datum().length_bytes() as u64).sum::<u64>();
            old_rows.extend(positions.into_iter().map(|position| (serial, position)).zip(rows));
            // These rows may be far longer than their chunks' average.
            if text_bytes >= 2 * MAX_BYTES {
                break;
            }
        }
        Ok(old_rows)
    }
}
