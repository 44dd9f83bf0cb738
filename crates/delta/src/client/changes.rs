//! Asks a table's tablets what has changed between two LSNs, and follows a split back to the parent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Tablet};
use silt_core::{ColumnId, ColumnType, Lsn, Result, TabletId};

use super::DeltaClient;
use crate::messages::{GetChanges, GetFewChanges, TabletChanges};

/// About how many changes one call may bring, and the least and most of them that one tablet may give.
const MAX_ROWS: u32 = 1 << 20;
const MIN_TABLET_ROWS: u32 = 1 << 12;
const MAX_TABLET_ROWS: u32 = 1 << 16;
/// A tablet's changes are *few* up to this fraction of those.
const FEW_ROWS_DIVISOR: u32 = 8;

/// Where a tablet's rows came from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TabletOrigin {
    pub id: TabletId,
    pub born: Lsn,
    parent: Option<TabletId>,
}

impl TabletOrigin {
    pub fn of(tablet: &Tablet) -> Self {
        Self { id: tablet.id, born: tablet.born, parent: tablet.parent }
    }
}

/// A table's changes after some LSN and up to `until`.
pub struct TableChanges {
    pub until: Lsn,
    /// `None` is a gap: the table was truncated or loaded, or one commit changed too many rows.
    pub tablets: Option<Vec<(TabletId, TabletChanges)>>,
}

impl DeltaClient {
    /// The changes after `after`, up to `until` or to as late an LSN as fits one call. `tablets` are all those that the table
    /// had at `until`, or at some later LSN. It asks each replica only once.
    pub async fn changes(
        &self,
        catalog: &Catalog,
        tablets: &[TabletOrigin],
        columns: Arc<[(ColumnId, ColumnType)]>,
        after: Lsn,
        mut until: Lsn,
    ) -> Result<TableChanges> {
        let emptied_at = tablets.iter().filter(|tablet| tablet.parent.is_none()).map(|tablet| tablet.born).max();
        if let Some(emptied_at) = emptied_at.filter(|&at| at > after) {
            return Ok(TableChanges { until: until.min(emptied_at), tablets: None });
        }
        let max_rows = (MAX_ROWS / tablets.len().max(1) as u32).clamp(MIN_TABLET_ROWS, MAX_TABLET_ROWS);
        loop {
            let ask = async |(at, starts): (Lsn, BTreeSet<(TabletId, Lsn)>)| {
                let question = |&(id, after): &_| (id, GetChanges { after, columns: columns.clone(), max_rows });
                let questions = Vec::from_iter(starts.iter().map(question));
                starts.into_iter().zip(self.ask_for_changes(catalog, at, questions).await)
            };
            let answers = join_all(Vec::from_iter(intervals(tablets, after, until).into_iter().map(ask))).await;
            let answers = answers.into_iter().flatten().map(|((id, _), answer)| Ok(answer?.map(|found| (id, found))));
            let tablets: Option<Vec<_>> = answers.collect::<Result<_>>()?;
            if tablets.is_some() || until.0 <= after.0 + 1 {
                return Ok(TableChanges { until, tablets });
            }
            until = Lsn(after.0.midpoint(until.0));
        }
    }

    /// The last moment's changes are few, and queries wait for them. So they come by a call that queues behind no large one, and is hedged.
    async fn ask_for_changes(
        &self,
        catalog: &Catalog,
        at: Lsn,
        questions: Vec<(TabletId, GetChanges)>,
    ) -> Vec<Result<Option<TabletChanges>>> {
        let few = |(id, all): &(TabletId, GetChanges)| {
            (*id, GetFewChanges(GetChanges { max_rows: all.max_rows / FEW_ROWS_DIVISOR, ..all.clone() }))
        };
        let mut answers = self.replicas.ask(catalog, at, false, &Vec::from_iter(questions.iter().map(few))).await;
        let (withheld, questions): (Vec<_>, Vec<_>) =
            answers.iter_mut().zip(questions).filter(|(answer, _)| matches!(answer, Ok(None))).unzip();
        let large = self.replicas.ask(catalog, at, false, &questions).await;
        withheld.into_iter().zip(large).for_each(|(withheld, answer)| *withheld = answer);
        answers
    }
}

/// Whom to ask: for each LSN at which a question ends, the tablets and where their questions start. The entry that finishes a
/// split writes no rows, so nobody is asked about it.
fn intervals(tablets: &[TabletOrigin], after: Lsn, until: Lsn) -> BTreeMap<Lsn, BTreeSet<(TabletId, Lsn)>> {
    let mut intervals = BTreeMap::<_, BTreeSet<_>>::new();
    for tablet in tablets {
        if let Some(parent) = tablet.parent.filter(|_| tablet.born > after) {
            intervals.entry(until.min(Lsn(tablet.born.0 - 1))).or_default().insert((parent, after));
        }
        if tablet.born <= until {
            intervals.entry(until).or_default().insert((tablet.id, after.max(tablet.born)));
        }
    }
    intervals
}
