//! When the catalog last changed in a way that a write could notice, for [`Op::AssumeCatalog`].

use serde::{Deserialize, Serialize};
use silt_core::Lsn;
use silt_core::catalog::{CounterEdit, Edit};

use crate::Op;
use crate::proposal::{Commit, Decision};

/// It is unknown until the first entry that asks, which counts as DDL itself. Log nodes that were upgraded from different
/// snapshots therefore agree on it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct LastDdl(Option<Lsn>);

impl LastDdl {
    pub fn may_be_after(self, lsn: Lsn) -> bool {
        self.0.is_none_or(|last| last > lsn)
    }

    pub fn start_if_asked(&mut self, lsn: Lsn, commits: &[Commit]) {
        if self.0.is_none() && commits.iter().any(|commit| matches!(commit.ops.first(), Some(Op::AssumeCatalog(_)))) {
            self.0 = Some(lsn);
        }
    }

    pub fn note(&mut self, lsn: Lsn, decisions: &[Decision], has_more_upkeep: bool) {
        let is_ddl = |edit| !(is_upkeep(edit) || has_more_upkeep && is_later_upkeep(edit));
        if decisions.iter().any(|decision| matches!(decision, Decision::Edit(edit) if is_ddl(edit))) {
            self.0 = self.0.and(Some(lsn));
        }
    }
}

/// Entries are decided again after a restart, so no edit that has been released may join or leave this list.
fn is_upkeep(edit: &Edit) -> bool {
    matches!(
        edit,
        Edit::BeginJob(_)
            | Edit::AnnounceOutput { .. }
            | Edit::Swap { .. }
            | Edit::AbortJob { .. }
            | Edit::BeginSplit { .. }
            | Edit::FinishSplit { .. }
            | Edit::PlaceTablet { .. }
            | Edit::BeginCheckpoint
            | Edit::FinishCheckpoint(_)
            | Edit::ExtendLine { .. }
            | Edit::RaiseHorizon { .. }
            | Edit::ForgetRetired { .. }
            | Edit::Pin { .. }
            | Edit::SavePin(_)
            | Edit::Unpin(_)
            | Edit::SetRosters(_)
            | Edit::AddHeat { .. }
            | Edit::AutoRollup(_)
            | Edit::ReserveValues { .. }
            | Edit::Counter(CounterEdit::Reserve { .. })
    )
}

/// What has been upkeep too since data version 18. The same holds for this list. A `DROP` or a restore that changes the history has
/// other edits as well.
fn is_later_upkeep(edit: &Edit) -> bool {
    matches!(
        edit,
        Edit::History(_)
            | Edit::PutMember(_)
            | Edit::RemoveMember { .. }
            | Edit::SetUnwitnessedMarks(_)
            | Edit::SetObjectors(_)
            | Edit::Pool { .. }
    )
}

#[cfg(test)]
mod tests {
    use silt_core::catalog::{HeatMap, PoolEdit};
    use silt_core::{ColumnType, Epoch, Schema};

    use crate::proposal::{Command, ProposalBuilder, ProposalHeader, Reply};
    use crate::{CommitRequest, Ddl, HistoryCommand, Maintenance, Op, Outcome, StateMachine};

    #[test]
    fn a_catalog_may_be_assumed_from_the_last_ddl_on() {
        let state = &mut StateMachine::new(Epoch(1));
        let may_assume = |state: &mut StateMachine, lsn| {
            state.commit(CommitRequest::of([Op::AssumeCatalog(lsn)])).0.unwrap() != Outcome::CatalogChanged
        };
        assert!(!may_assume(state, state.lsn()), "nothing is known before the first such entry");
        let before = state.lsn();
        state.propose(Maintenance::BeginCheckpoint).0.unwrap();
        assert!(may_assume(state, before));
        let create = Ddl::create_table("t", Schema::new(&[("k", ColumnType::BigInt)], 1), 1);
        let after = state.commit(CommitRequest::of([create.into()])).1.lsn;
        assert!(!may_assume(state, before) && may_assume(state, after));
    }

    #[test]
    fn an_edit_of_the_history_or_of_a_pool_counts_as_ddl_only_among_old_entries() {
        let state = &mut StateMachine::new(Epoch(1));
        for (has_more_upkeep, is_refused) in [(false, true), (true, false)] {
            let assume = |state: &mut StateMachine, lsn| {
                let mut commit = ProposalBuilder::default().commit(&CommitRequest::of([Op::AssumeCatalog(lsn)]));
                commit.has_more_upkeep = has_more_upkeep;
                let id = u128::MAX - u128::from(state.lsn().0);
                state.decide(ProposalHeader { id, after: state.lsn(), command: Command::Commit(vec![commit]) }).0
            };
            assume(state, state.lsn());
            let before = state.lsn();
            state.propose(Maintenance::History(HistoryCommand::Thin)).0.unwrap();
            assert_eq!(assume(state, before) == Reply::Commit(vec![Ok(Outcome::CatalogChanged)]), is_refused);
            let (before, heat) = (state.lsn(), PoolEdit::AddHeat(HeatMap::default()));
            state.propose(Maintenance::Pool("default".parse().unwrap(), heat)).0.unwrap();
            assert_eq!(assume(state, before) == Reply::Commit(vec![Ok(Outcome::CatalogChanged)]), is_refused);
        }
    }
}
