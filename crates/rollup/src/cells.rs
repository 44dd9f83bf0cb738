//! The groups of a rollup, and the rows that they give.
//!
//! The maps are persistent: a copy shares all that it does not change. So each reader brings a copy to its own snapshot,
//! holds no lock meanwhile, and leaves nothing half done if it is cancelled.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::Result;
use imbl::OrdMap;
use itertools::Itertools;

use crate::changes::RowEvent;
use crate::definition::RollupDefinition;
use crate::measure::{ENTRY_BYTES, RollupMeasure, Tally, counted};

const RESULT_BATCH_ROWS: usize = 8192;

#[derive(Clone)]
struct RollupGroup {
    rows: u64,
    tallies: Vec<Tally>,
}

/// The groups that have rows, by their encoded keys.
#[derive(Clone, Default)]
pub(crate) struct GroupsByKey {
    groups: OrdMap<Arc<[u8]>, Arc<RollupGroup>>,
    /// An estimate of its memory.
    pub bytes: i64,
}

impl GroupsByKey {
    /// Adds a batch of the definition's inputs, or takes it back. After an error the cells must be dropped.
    pub fn apply(&mut self, definition: &RollupDefinition, change: RowEvent, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let (keys, arguments) = batch.columns().split_at(definition.key_count);
        let keys = (!keys.is_empty()).then(|| definition.keys.convert_columns(keys)).transpose()?;
        let key_of = |&row: &usize| keys.as_ref().map_or(&[][..], |keys| keys.row(row).data());
        let inputs = definition.measures.iter().zip(arguments.chunks(2));
        let inputs: Vec<_> = inputs.map(|(measure, pair)| measure.input(&pair[0], &pair[1])).try_collect()?;
        // The key counts twice, since the results have it too.
        let tally_bytes: i64 = definition.measures.iter().map(RollupMeasure::bytes_per_group).sum();
        let bytes_of = |key: &[u8]| 2 * key.len() as i64 + 2 * ENTRY_BYTES + tally_bytes;

        for (key, rows) in (0..batch.num_rows()).into_group_map_by(key_of) {
            if !self.groups.contains_key(key) {
                self.groups.insert(key.into(), Arc::new(RollupGroup::empty(definition)));
                self.bytes += bytes_of(key);
            }
            let group = Arc::make_mut(self.groups.get_mut(key).expect("it is there by now"));
            group.rows = counted(group.rows, change, rows.len())?;
            for (tally, input) in group.tallies.iter_mut().zip(&inputs) {
                self.bytes += tally.apply(change, input, &rows)?;
            }
            if group.rows == 0 {
                self.groups.remove(key);
                self.bytes -= bytes_of(key);
            }
        }
        Ok(())
    }

    /// The rows of the aggregate. One that has no keys has a row even if its table has none.
    pub fn results(&self, definition: &RollupDefinition) -> Result<Vec<RecordBatch>> {
        let empty = RollupGroup::empty(definition);
        let mut groups = self.groups.iter().map(|(key, group)| (&**key, &**group)).collect_vec();
        if groups.is_empty() && definition.key_count == 0 {
            groups.push((&[], &empty));
        }
        let parser = definition.keys.parser();
        let batch = |groups: &[(&[u8], &RollupGroup)]| {
            let mut columns = definition.keys.convert_rows(groups.iter().map(|(key, _)| parser.parse(key)))?;
            for (at, measure) in definition.measures.iter().enumerate() {
                columns.push(measure.results(&groups.iter().map(|(_, group)| &group.tallies[at]).collect_vec())?);
            }
            let options = RecordBatchOptions::new().with_row_count(Some(groups.len()));
            Ok(RecordBatch::try_new_with_options(definition.schema(), columns, &options)?)
        };
        groups.chunks(RESULT_BATCH_ROWS).map(batch).collect()
    }
}

impl RollupGroup {
    fn empty(definition: &RollupDefinition) -> Self {
        Self { rows: 0, tallies: vec![Tally::default(); definition.measures.len()] }
    }
}
