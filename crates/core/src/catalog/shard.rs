//! How a shard's rows are replaced in a table that other shards feed, when no one commit can hold that.
//!
//! The new rows are written to the same table under the shard's *alias*. One small commit then changes which rows queries see:
//!
//! ```text
//! stage       under its name     under its alias
//! Beside      old rows, shown    a part of the new rows, hidden
//! Replacing   old rows, hidden   all the new rows, shown with its name
//! Moving      some new rows      the other new rows, shown with its name
//! ```
//!
//! Each change of stage raises the version of the table's schema. So no plan outlasts it, and the log refuses a piece of the
//! stage before that is still on its way.

use serde::{Deserialize, Serialize};

use crate::TableId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardRewrite {
    pub table: TableId,
    pub shard: String,
    pub stage: RewriteStage,
    /// Those that its copy has. No other shard may drop them meanwhile.
    pub columns: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RewriteStage {
    /// The old rows and the new are few, so nothing needs to be hidden.
    InOneCommit,
    /// There were no old rows, so the new ones are written under its name, and hidden.
    Hidden,
    Beside,
    Replacing,
    Moving,
}

impl ShardRewrite {
    /// No shard's name may begin so.
    pub const ALIAS_PREFIX: &str = "\u{1}copy\u{1}";

    pub fn alias(&self) -> String {
        format!("{}{}", Self::ALIAS_PREFIX, self.shard)
    }

    /// The value of the shard column in the rows that queries must leave out.
    pub fn hidden_value(&self) -> Option<String> {
        match self.stage {
            RewriteStage::Hidden | RewriteStage::Replacing => Some(self.shard.clone()),
            RewriteStage::Beside => Some(self.alias()),
            RewriteStage::InOneCommit | RewriteStage::Moving => None,
        }
    }

    /// Whether queries have the new rows. From then on it must be finished, whatever becomes of its source.
    pub fn shows_alias(&self) -> bool {
        matches!(self.stage, RewriteStage::Replacing | RewriteStage::Moving)
    }

    pub fn is_in_pieces(&self) -> bool {
        self.stage != RewriteStage::InOneCommit
    }
}
