//! The keys and measures of one rollup, and its blocks to and from Arrow.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use itertools::Itertools;
use silt_core::{Error, Result};

use crate::block::CellBlock;
use crate::key_column::{CodedKey, KeyDomain, KeyRecoding, KeyValue};
use crate::key_type::KeyType;
use crate::request::SliceRequest;
use crate::sums::{CellSums, SUM_TYPE};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowChange {
    Died,
    Born,
}

/// It is cheap to clone.
#[derive(Clone, Debug, PartialEq)]
pub struct CellLayout {
    keys: Arc<[KeyType]>,
    measures: usize,
    periods: Option<Periods>,
}

/// Blocks have one more key before all the others: another key, divided by `width`.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Periods {
    key: usize,
    width: i64,
}

impl CellLayout {
    /// Cells are sorted by the keys in this order. The first of the measures is the count of rows.
    pub fn new(keys: &[DataType], measures: usize) -> Result<Self> {
        assert!(measures > 0, "a rollup counts its rows");
        Ok(Self { keys: keys.iter().map(KeyType::of).try_collect()?, measures, periods: None })
    }

    /// Keeps the cells of each period of this key together, whatever the keys before it. A range of the key then skips the other
    /// periods' blocks, even if the earlier keys have many values and no condition.
    #[must_use]
    pub fn with_periods(self, key: usize, width: i64) -> Self {
        Self { periods: (width > 0 && !self.keys[key].has_words()).then_some(Periods { key, width }), ..self }
    }

    /// The layout of the run that answers this request.
    pub fn of_slice(&self, request: &SliceRequest) -> Self {
        let keys = request.keys.iter().filter_map(|&key| self.keys.get(key).cloned()).collect();
        Self { keys, measures: request.summed_measures().count(), periods: None }
    }

    pub(crate) fn with_another_measure(self) -> Self {
        Self { measures: self.measures + 1, ..self }
    }

    pub(crate) fn check(&self, request: &SliceRequest) -> Result<()> {
        let mut keys = request.keys.iter().chain(request.conditions.iter().map(|(key, _)| key));
        let fits = keys.all(|&key| key < self.keys.len()) && request.measures.iter().all(|&it| it < self.measures);
        if fits { Ok(()) } else { Err(Error::internal("a request names a column that its rollup lacks")) }
    }

    pub(crate) fn key_type(&self, key: usize) -> &KeyType {
        &self.keys[key]
    }

    /// Where a key is among the columns of a block.
    pub(crate) fn column_of(&self, key: usize) -> usize {
        key + usize::from(self.periods.is_some())
    }

    /// The period of a value of this key, if the periods are that key's.
    pub(crate) fn period_of(&self, key: usize, value: i128) -> Option<i64> {
        let periods = self.periods.filter(|periods| periods.key == key)?;
        Some(i64::try_from(value).ok()?.div_euclid(periods.width))
    }

    pub(crate) fn describes(&self, block: &CellBlock) -> bool {
        let have_words = self.periods.map(|_| false).into_iter().chain(self.keys.iter().map(KeyType::has_words));
        block.measures.len() == self.measures
            && have_words.eq(block.keys.iter().map(|key| matches!(key.domain, KeyDomain::Words(_))))
    }

    /// A cell for each row, in the batch's order.
    pub(crate) fn block_of(&self, change: RowChange, rows: &RecordBatch) -> Result<CellBlock> {
        if rows.num_columns() != self.keys.len() + self.measures {
            return Err(Error::internal("a batch does not have its rollup's columns"));
        }
        let (keys, measures) = rows.columns().split_at(self.keys.len());
        let mut keys: Vec<_> = self.keys.iter().zip(keys).map(|(ty, array)| ty.encode(array)).try_collect()?;
        if let Some(periods) = self.periods {
            keys.insert(0, periods.of(&keys[periods.key]));
        }
        let sums = |array| match change {
            RowChange::Born => CellSums::from_arrow(array),
            RowChange::Died => CellSums::from_arrow(array)?.negated(),
        };
        Ok(CellBlock::new(rows.num_rows(), keys, measures.iter().map(sums).try_collect()?))
    }

    /// The columns of the batches that answer this request.
    pub fn schema_of(&self, request: &SliceRequest) -> SchemaRef {
        let key = |&key: &usize| Field::new(format!("key {key}"), self.keys[key].arrow.clone(), true);
        let measure = |&measure: &usize| match measure {
            0 => Field::new("rows", DataType::Int64, false),
            _ => Field::new(format!("measure {measure}"), SUM_TYPE, false),
        };
        Arc::new(Schema::new(request.keys.iter().map(key).chain(request.measures.iter().map(measure)).collect_vec()))
    }

    /// The block must have the layout [of the request](Self::of_slice).
    pub(crate) fn batch_of(&self, block: &CellBlock, request: &SliceRequest, schema: SchemaRef) -> Result<RecordBatch> {
        let keys = request.keys.iter().zip(&block.keys).map(|(&key, column)| self.keys[key].decode(column));
        let mut columns: Vec<_> = keys.try_collect()?;
        let counts = block.measures[0].to_counts()?;
        let mut sums = block.measures[1..].iter().map(CellSums::to_decimals);
        columns
            .extend(request.measures.iter().filter_map(|&at| if at == 0 { Some(counts.clone()) } else { sums.next() }));
        let options = RecordBatchOptions::new().with_row_count(Some(block.cells));
        RecordBatch::try_new_with_options(schema, columns, &options).map_err(Error::internal)
    }
}

impl Periods {
    fn of(self, key: &CodedKey) -> CodedKey {
        let period = |value| match value {
            KeyValue::Integer(value) => Some(value.div_euclid(self.width)),
            _ => None,
        };
        if key.domain.len() as usize > key.codes.len() {
            return CodedKey::of_integers(&(0..key.codes.len()).map(|cell| period(key.get(cell))).collect());
        }
        let of_values =
            CodedKey::of_integers(&(0..=key.domain.len()).map(|code| period(key.domain.get(code))).collect());
        let mut codes = vec![0; key.codes.len()];
        KeyRecoding::Table(of_values.wide_codes()).apply(&key.codes, &mut codes, |target, code| *target = code);
        CodedKey::new(of_values.domain, &codes, |code| code)
    }
}
