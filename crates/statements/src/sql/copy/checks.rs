//! What a load of files asks of a value beyond what `INSERT` does: that no key or version is rounded, and that no date is
//! read in an order that nobody has stated.

use silt_core::{Column, ColumnType, Datum, Result};
use silt_files::dates::{DateEvidence, has_dates};
use silt_files::exact;
use silt_sql::types::{TimeZone, input, round_seconds};
use silt_txn::values::assign;

/// The checks of one field.
pub(super) struct FieldChecks {
    is_exact: bool,
    pub dates: Option<DateEvidence>,
}

impl FieldChecks {
    /// There are none if nothing could fail.
    pub fn new(column: &Column, is_exact: bool, doubts_dates: bool) -> Option<Self> {
        let dates = (doubts_dates && has_dates(column.ty)).then(DateEvidence::default);
        let may_change = !assign::is_text(column.ty) || exact::may_round(column.ty);
        (is_exact && may_change || dates.is_some()).then_some(Self { is_exact, dates })
    }

    /// A text that is no value of the column passes, and is left for the writer to refuse.
    #[inline]
    pub fn check_text(&mut self, column: &Column, text: &[u8], zone: &TimeZone, row: u64) -> Result<()> {
        if let Some(dates) = &mut self.dates {
            dates.add(column.ty, text, row)?;
        }
        if self.is_exact
            && exact::may_round(column.ty)
            && let Ok(stored) = input::text(column.ty, text, zone, &mut Vec::new())
        {
            exact::check_text(column.ty, text, stored, zone)?;
            check_seconds(column, stored)?;
        }
        Ok(())
    }

    /// A value is held exactly if it can be had back.
    #[inline]
    pub fn check_value(&self, column: &Column, from: ColumnType, datum: Datum<'_>, zone: &TimeZone) -> Result<()> {
        if !self.is_exact || assign::is_text(column.ty) || from == column.ty && column.second_digits.is_none() {
            return Ok(());
        }
        let (mut there, mut back) = (Vec::new(), Vec::new());
        let Ok(stored) = assign::value(from, datum, column.ty, zone, &mut there) else { return Ok(()) };
        let is_nan = matches!(datum, Datum::Float(float) if float.is_nan());
        if !is_nan && assign::value(column.ty, stored, from, zone, &mut back) != Ok(datum) {
            return Err(exact::would_round(&format!("the {from} has something"), column.ty));
        }
        check_seconds(column, stored)
    }
}

fn check_seconds(column: &Column, stored: Datum<'_>) -> Result<()> {
    match column.second_digits {
        Some(digits) if round_seconds(column.ty, stored, digits)?.as_datum() != stored => {
            Err(exact::would_round("it has a fraction of a second", format_args!("{}({digits})", column.ty)))
        }
        _ => Ok(()),
    }
}
