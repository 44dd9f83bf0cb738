//! Dates whose day and month can change places, when nobody has said which comes first.
//!
//! They are read with the month first, as in PostgreSQL, and that stands only if the column shows it to be right:
//!
//! ```text
//! 03/04/2026, 11/25/2026      loaded, since there is no 25th month
//! 03/04/2026, 05/06/2026      refused at the end of the file
//! 03/04/2026, 25/11/2026      refused at the second value
//! ```

use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_sql::types::{DateOrder, TimeZone, input};

use crate::shown;

/// What one column of one file has shown.
#[derive(Clone, Default)]
pub enum DateEvidence {
    #[default]
    Nothing,
    /// The first value that can be read both ways, and its row.
    Ambiguous(String, u64),
    MonthFirst,
}

pub fn has_dates(ty: ColumnType) -> bool {
    matches!(ty.item(), ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz)
}

impl DateEvidence {
    #[inline]
    pub fn add(&mut self, ty: ColumnType, text: &[u8], row: u64) -> Result<()> {
        let begins_with_year = text.first_chunk::<4>().is_some_and(|year| year.iter().all(u8::is_ascii_digit));
        if begins_with_year && text.get(4) == Some(&b'-') || matches!(self, Self::MonthFirst) {
            return Ok(());
        }
        self.compare_orders(ty, text, row)
    }

    fn compare_orders(&mut self, ty: ColumnType, text: &[u8], row: u64) -> Result<()> {
        let [month_first, day_first] = [DateOrder::MonthFirst, DateOrder::DayFirst].map(|order| {
            let mut zone = TimeZone::utc();
            zone.date_order = order;
            input::text(ty, text, &zone, &mut Vec::new()).ok().map(|datum| datum.to_value())
        });
        match (month_first, day_first) {
            (Some(_), None) => *self = Self::MonthFirst,
            (None, Some(_)) => {
                let message = format!("\"{}\" seems to have its day first; if so, give --date-order dmy", shown(text));
                return Err(Error::invalid(SqlState::DATETIME_OVERFLOW, message));
            }
            (one, other) if one != other && matches!(self, Self::Nothing) => *self = Self::Ambiguous(shown(text), row),
            _ => {}
        }
        Ok(())
    }

    /// The refusal that is due at the end of the file, and its row.
    pub fn doubt(&self) -> Option<(Error, u64)> {
        let Self::Ambiguous(text, row) = self else { return None };
        let message = format!(
            "\"{text}\" is ambiguous, since either its day or its month may come first; give --date-order dmy or --date-order mdy"
        );
        Some((Error::invalid(SqlState::INVALID_DATETIME, message), *row))
    }
}
