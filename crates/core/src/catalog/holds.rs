//! The refusals that a table's [held columns](crate::marks) cause.

use super::Table;
use crate::error::SqlState;
use crate::marks::{ColumnGap, GapState};
use crate::names::quoted_in_full;
use crate::{Column, Error, Result};

impl Table {
    /// Refuses a read of a held column.
    pub fn check_not_held(&self, column: &Column) -> Result<()> {
        if self.schema.is_held(column.id) { Err(self.held_error(column)) } else { Ok(()) }
    }

    /// Refuses to change an ordinary table that still has marks. They would say nothing of its new rows.
    pub fn check_none_held(&self) -> Result<()> {
        let Some(column) = self.schema.held_columns().next() else { return Ok(()) };
        Err(self.held_error(column).context(format!("{} cannot be changed yet", self.name)))
    }

    /// The planner does not know the unshown columns. This is the error for one that it has not found.
    pub fn explain_missing_column(&self, error: &Error) -> Option<Error> {
        let is_named =
            |it: &&Column| ["\"", "."].iter().any(|lead| error.message.contains(&format!("{lead}{}\"", it.name)));
        let column = self.schema.unshown_columns().iter().find(is_named)?;
        (error.sql_state() == SqlState::UNDEFINED_COLUMN).then(|| self.held_error(column).with_near(error.near()))
    }

    fn held_error(&self, column: &Column) -> Error {
        let fill =
            format!("ALTER TABLE {} FILL \"{}\" WITH", quoted_in_full(&self.name), column.name.replace('"', "\"\""));
        let why = match self.schema.holding_gap(column.id) {
            None => {
                format!("it has only just been filled. Try again, or if no source feeds the table, run {fill} NULL")
            }
            Some(ColumnGap { state: GapState::Filling(_), .. }) => {
                "it is being filled. If no source feeds the table and that FILL was interrupted, run it again"
                    .to_owned()
            }
            Some(gap) if gap.reason.has_mixed_rows() => format!(
                "{}. Have Debezium make an incremental snapshot, or if its values are right, run {fill} COLUMN and its own name",
                gap.reason.text()
            ),
            Some(gap) => format!(
                "{}{}. Have Debezium make an incremental snapshot, or run {fill} NULL, {}a constant, or COLUMN and a name",
                gap.reason.text(),
                gap.shard.as_ref().map(|shard| format!(" (shard \"{shard}\")")).unwrap_or_default(),
                gap.told_text.as_ref().map(|text| format!("DEFAULT (Debezium has told {text}), ")).unwrap_or_default(),
            ),
        };
        Error::invalid(
            SqlState::OUT_OF_SEQUENCE,
            format!("column {}.{} is held, because {why}", self.name, column.name),
        )
    }
}
