//! Finds the fields of rows that would be shown without their padding.
//!
//! A row that may be compared holds its `CHAR`s [trimmed](super::padding), and only its layout can pad them again. A `BPCHAR` has
//! no length to pad to, and a layout does not outlast a function. So the walk notes each field that it trims, for as long as
//! that row may flow on. A row keeps its number of fields wherever it goes, which tells what a shown row may have come from.
//!
//! If any such field is shown, the plan is walked again, and that field then fails on the first value that has padding.

use std::collections::HashSet;

use datafusion::arrow::datatypes::DataType;
use silt_sql::functions::json::order::fields_of_rows;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct TrimmedField {
    /// Rows are numbered in the order in which the walk meets them.
    row: usize,
    width: usize,
    index: usize,
}

#[derive(Default)]
pub(super) struct TrimmedFields {
    rows_met: usize,
    /// Those whose rows may reach the present place of the walk.
    pub flowing: Vec<TrimmedField>,
    pub shown: HashSet<TrimmedField>,
}

impl TrimmedFields {
    /// Prepares for the second walk, which knows what the first has found to be shown.
    pub(super) fn start_again(&mut self) {
        *self = Self { shown: std::mem::take(&mut self.shown), ..Self::default() };
    }

    /// Notes a row that trims the fields that are marked. Returns the indexes of those that are known to be shown.
    pub(super) fn note_row(&mut self, is_trimmed: &[bool]) -> Vec<usize> {
        let (row, width, before) = (self.rows_met, is_trimmed.len(), self.flowing.len());
        self.rows_met += 1;
        let indexes = (0..width).filter(|&index| is_trimmed[index]);
        self.flowing.extend(indexes.map(|index| TrimmedField { row, width, index }));
        self.flowing[before..].iter().filter(|field| self.shown.contains(field)).map(|field| field.index).collect()
    }

    /// Notes that a value is shown. `is_bare` is given the name of each field, and says whether that is shown as it is held.
    pub(super) fn note_shown(&mut self, ty: &DataType, is_bare: &dyn Fn(&str) -> bool) {
        let Some(fields) = fields_of_rows(ty) else { return };
        for (index, field) in fields.iter().enumerate().filter(|(_, field)| is_bare(field.name())) {
            match field.data_type() {
                inner if fields_of_rows(inner).is_some() => self.note_shown(inner, &|_| true),
                text if text.is_string() || text.is_list() => {
                    self.shown.extend(self.flowing.iter().filter(|it| (it.width, it.index) == (fields.len(), index)));
                }
                _ => {}
            }
        }
    }
}
