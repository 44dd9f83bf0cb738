//! The best form for a rollup that is wanted: how long its buckets are, whether it is lean, and how far back it reaches.
//!
//! Each form is sized from a sample. Of those that take a fair share of the memory at most, the one that gains most is chosen, or
//! a smaller one that gains nearly as much. Costs are in rows scanned.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::common::DFSchema;
use datafusion::execution::SessionState;
use datafusion::logical_expr::execution_props::ExecutionProps;
use itertools::Itertools;
use silt_core::Result;
use silt_core::catalog::{AutoRollup, RollupLease};
use silt_matching::{BUCKET_UNITS, CELL_COST, FileRanges, RollupDesign, WantedRollup};
use silt_rollup::{RollupDefinition, RollupShape};
use silt_scan::leaf::{ScanSpec, SiltTable};
use silt_sql::error::from_datafusion;
use silt_sql::functions::bins::has_digits;

use crate::demand::UnmetDemand;
use crate::reach::starting_at;
use crate::stored::{definition_of, encoded};
use crate::table_facts::{cells_per_row, quantiles};
use crate::upkeep_cost::UpkeepPrice;

/// A value's slice is taken to have this share of the cells. Popular values are asked for most.
const SLICE_SHARE: f64 = 0.125;
const BYTES_PER_VALUE: f64 = 2.0;
/// A rollup takes more than this fraction of the memory only if it has no smaller form.
const FAIR_RATIO: f64 = 1.0 / 8.0;
/// Below this fraction, its size does not matter.
const NEGLIGIBLE_RATIO: f64 = 1.0 / 128.0;
const NEARLY_AS_MUCH: f64 = 0.97;

pub(crate) struct Proposer<'a> {
    pub table: &'a SiltTable,
    pub functions: &'a SessionState,
    pub properties: &'a ExecutionProps,
    /// The bytes that earlier rollups turned out to take.
    pub sizes: Vec<(&'a AutoRollup, u64)>,
    pub max_bytes: u64,
    pub room: u64,
    pub price: UpkeepPrice,
    pub lease: RollupLease,
    pub leader: &'a UnmetDemand,
    /// The demands that it would serve, and for how many seconds each has been counted.
    pub served: Vec<(&'a UnmetDemand, f64)>,
}

struct RollupProposal {
    rollup: AutoRollup,
    gain_rate: f64,
}

impl Proposer<'_> {
    pub async fn best(&self) -> Option<AutoRollup> {
        let all = self.proposals().await;
        let mut all = all.inspect_err(|error| tracing::debug!(%error, "a wanted rollup cannot be made")).ok()?;
        let bytes_of = |ratio| (self.max_bytes as f64 * ratio) as u64;
        let fair = all.iter().map(|it| it.rollup.expected_bytes).min()?.max(bytes_of(FAIR_RATIO));
        all.retain(|it| it.rollup.expected_bytes <= fair);
        let most = all.iter().map(|it| it.gain_rate).fold(0.0, f64::max);
        all.retain(|it| it.gain_rate >= NEARLY_AS_MUCH * most);
        let rank =
            |it: &RollupProposal| (it.rollup.expected_bytes.max(bytes_of(NEGLIGIBLE_RATIO)), -it.gain_rate as i64);
        all.into_iter().min_by_key(rank).map(|best| best.rollup)
    }

    /// The forms that would at least halve the leader's cost, gain more than their upkeep, and leave room for others.
    async fn proposals(&self) -> Result<Vec<RollupProposal>> {
        let (wanted, parts) = (&self.leader.wanted, self.table.prune(&[]).await?);
        let mut sampled = BTreeMap::new();
        for (column, field) in self.table.columns().iter().zip(self.table.schema().fields()) {
            if has_digits(field.data_type()) && wanted.sampled_columns().any(|it| it.name == column.name) {
                sampled.insert(column.name.clone(), quantiles(self.table, &parts, column).await?);
            }
        }
        let lean = wanted.sampled_columns().next().map(|_| Some(&sampled));
        let mut proposals = Vec::new();
        for quantiles in [None].into_iter().chain(lean) {
            for unit in (0..=wanted.time.as_ref().map_or(0, |(_, longest)| *longest)).rev() {
                let Some(found) = self.of_design(RollupDesign { unit, quantiles }, &parts).await? else { break };
                proposals.extend(found);
            }
        }
        Ok(proposals)
    }

    /// Of the whole table, and of its recent rows. `None` if both are too big, as those with shorter buckets would be.
    async fn of_design(&self, design: RollupDesign<'_>, parts: &ScanSpec) -> Result<Option<Vec<RollupProposal>>> {
        let (table, is_lean, (_, stride)) = (self.table, design.quantiles.is_some(), BUCKET_UNITS[design.unit]);
        let mut wanted = WantedRollup::clone(&self.leader.wanted);
        let served = self.served.iter().filter(|(it, _)| !is_lean || wanted.has_rows_of(&it.wanted)).collect_vec();
        served.iter().for_each(|(demand, _)| wanted.absorb(&demand.wanted));
        let shape = DFSchema::try_from(table.schema()).and_then(|schema| wanted.shape(design, &schema));
        let shape = shape.map_err(from_datafusion)?;
        let whole = encoded(table.id(), &shape, 0, self.lease)?;
        let definition = Arc::new(self.definition_of(&whole)?);
        // A definition adds the counts that its sums need. All else must have survived the encoding.
        let mut decoded = definition.shape().clone();
        decoded.counts.truncate(shape.counts.len());
        if decoded != shape {
            return Ok(None);
        }

        let (time, rows) = (wanted.time.as_ref().map(|(column, _)| &*column.name), parts.live_rows());
        let buckets = time.and_then(|time| table.most_values(time, stride as u64)).unwrap_or(1).max(1);
        let cells_per_row =
            cells_per_row(table, parts, &definition, wanted.time_key(), rows as f64 / buckets as f64).await?;
        let recent = |since: i64| {
            let since = since - since.rem_euclid(stride);
            let rows = FileRanges::of(table, time?)?.rows_in([since, i64::MAX]);
            Some((starting_at(&whole, table, time?, since)?, Some(since), rows))
        };
        let starts = [served.iter().filter_map(|(it, _)| it.since).min(), self.leader.since].into_iter().flatten();
        let (mut proposals, mut has_room) = (Vec::new(), false);
        for (mut rollup, since, rows) in [(whole.clone(), None, rows)].into_iter().chain(starts.filter_map(recent)) {
            let bytes = rows as f64 * cells_per_row * definition.schema().fields().len() as f64 * BYTES_PER_VALUE;
            let start_of = |other| self.start_if_alike(other, &wanted, definition.shape());
            let smaller = self.sizes.iter().filter(|(old, _)| start_of(old).is_some_and(|start| start >= since));
            rollup.expected_bytes = smaller.map(|(_, bytes)| *bytes).fold(bytes as u64, u64::max);
            if rollup.expected_bytes > self.room / 2 {
                continue;
            }
            has_room = true;
            let gain = |demand: &UnmetDemand| {
                let share = if demand.wanted.is_sliced() { SLICE_SHARE } else { 1.0 };
                let scanned = demand.edges[design.unit] as f64 + if is_lean { demand.cuts as f64 } else { 0.0 };
                let read = demand.rows as f64 * cells_per_row * share * CELL_COST as f64;
                if demand.since >= since { (demand.paid as f64 - scanned - read).max(0.0) } else { 0.0 }
            };
            let mut known = table.snapshot().catalog().auto_rollups.by_id.values();
            if gain(self.leader) >= self.leader.paid as f64 / 2.0
                && !known.any(|other| start_of(other).is_some_and(|start| start <= since))
            {
                let gain_rate = served.iter().map(|(demand, seconds)| gain(demand) / seconds).sum();
                if gain_rate > self.price.rate_for(wanted.measures()) {
                    proposals.push(RollupProposal { rollup, gain_rate });
                }
            }
        }
        Ok(has_room.then_some(proposals))
    }

    fn definition_of(&self, rollup: &AutoRollup) -> Result<RollupDefinition> {
        definition_of(rollup, self.table.snapshot().catalog(), self.functions, self.properties)
    }

    /// Where another rollup starts, if it has this shape but for that and for its quantiles.
    fn start_if_alike(&self, other: &AutoRollup, wanted: &WantedRollup, shape: &RollupShape) -> Option<Option<i64>> {
        let mut theirs =
            self.definition_of(Some(other).filter(|it| it.table == self.table.id())?).ok()?.shape().clone();
        let start = other.reach_micros.and(theirs.start()).map(|(.., since)| since);
        theirs.conditions.drain(..usize::from(start.is_some()));
        (wanted.without_quantiles(theirs) == wanted.without_quantiles(shape.clone())).then_some(start)
    }
}
