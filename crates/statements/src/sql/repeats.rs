//! Carries out together the runs of a statement that a client has sent straight after one that has succeeded.
//!
//! Finding the table, checking the statement and readying a writer take several times as long as one row does. So a batch pays
//! for them twice: for its first run, and for all its *repeats*.
//!
//! A repeat never fails here. If anything is amiss, it and those after it are left undone. They then run one at a time, so an
//! error comes in its true place.

use datafusion::sql::sqlparser::ast::Statement;
use silt_txn::values::literal::Bindings;
use silt_txn::workspace::Workspace;

use super::insert::InsertRuns;
use super::returning::Returning;
use super::{by_key, insert};

/// Returns the counts of the first repeats, as many as were carried out.
pub(super) async fn run(workspace: &mut Workspace, statement: &Statement, repeats: &[Bindings]) -> Vec<u64> {
    match statement {
        _ if Returning::is_in(statement) => Vec::new(),
        Statement::Insert(insert) => {
            match insert::insert_runs(workspace, insert, None, InsertRuns::Repeats(repeats)).await {
                Ok(rows) => vec![rows / repeats.len() as u64; repeats.len()],
                Err(_) => Vec::new(),
            }
        }
        _ => {
            let mut counts = Vec::new();
            by_key::repeat(workspace, statement, repeats, &mut counts).await.ok();
            counts
        }
    }
}
