//! How heavy a tablet is, and whether moving it from one delta node to another is worth the copying.
//!
//! A weight has three measures. The bytes of its files stand for a node's disk and its compactions, and its changes for
//! the node's cores and memory. The bare number of tablets counts a little too, so that empty and quiet ones are
//! spread. Each is taken as a fraction of what the average node has.
//!
//! The imbalance of a fleet is the sum of the squares of those fractions. Moving a weight `w` from a node with `a` to one
//! with `b` lowers it by `2w(a - b - w)`. A move must lower it by a margin, so while the weights stay the same, moves
//! come to an end, and a small change in them does not undo one.

use std::ops::{AddAssign, SubAssign};

use silt_core::catalog::Tablet;

use crate::FoldSettings;

/// After a move, the giver must still be heavier than the taker was before it, by this fraction of the average node.
const MARGIN: f64 = 0.1;
/// How much the number of tablets counts, beside bytes and changes.
const COUNT_IMPORTANCE: f64 = 0.05;

/// Of a tablet, or of all the replicas on a node.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Weight {
    bytes: f64,
    changes_per_second: f64,
    tablets: f64,
}

impl Weight {
    pub fn of(tablet: &Tablet, changes_per_second: f64) -> Self {
        let bytes: u64 = tablet.files.values().map(|file| file.size_bytes() + file.index.size_bytes).sum();
        Self { bytes: bytes as f64, changes_per_second, tablets: 1.0 }
    }

    fn add_times(&mut self, other: Self, times: f64) {
        self.bytes += other.bytes * times;
        self.changes_per_second += other.changes_per_second * times;
        self.tablets += other.tablets * times;
    }
}

impl AddAssign for Weight {
    fn add_assign(&mut self, other: Self) {
        self.add_times(other, 1.0);
    }
}

impl SubAssign for Weight {
    fn sub_assign(&mut self, other: Self) {
        self.add_times(other, -1.0);
    }
}

/// Compares weights within one fleet.
pub(super) struct Scale {
    average: Weight,
    /// What counts as a fraction of one: the average, unless that is negligible.
    unit: Weight,
}

impl Scale {
    /// For tablets of these weights, each of which is on this fraction of the nodes.
    pub fn new(tablets: impl Iterator<Item = Weight>, fraction_of_nodes: f64, settings: &FoldSettings) -> Self {
        let mut average = Weight::default();
        tablets.for_each(|tablet| average.add_times(tablet, fraction_of_nodes));
        let unit = Weight {
            bytes: average.bytes.max(settings.negligible_node_bytes as f64).max(1.0),
            changes_per_second: average.changes_per_second.max(settings.negligible_changes_per_second).max(1.0),
            tablets: average.tablets.max(1.0),
        };
        Self { average, unit }
    }

    /// How heavy a node is, in the measures in which this tablet is heavy.
    pub fn overlap(&self, tablet: Weight, node: Weight) -> f64 {
        tablet.bytes * node.bytes / self.unit.bytes.powi(2)
            + tablet.changes_per_second * node.changes_per_second / self.unit.changes_per_second.powi(2)
            + COUNT_IMPORTANCE * tablet.tablets * node.tablets / self.unit.tablets.powi(2)
    }

    pub fn is_worth_moving(&self, tablet: Weight, from: Weight, to: Weight) -> bool {
        let mut surplus = from;
        surplus -= to;
        surplus -= tablet;
        surplus.add_times(self.average, -MARGIN);
        self.overlap(tablet, surplus) > 0.0
    }
}
