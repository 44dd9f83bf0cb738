//! Deciding maintenance: the conditions under which each [`Edit`] is safe.

use std::collections::BTreeSet;
use std::sync::Arc;

use silt_core::catalog::{
    Catalog, CounterEdit, Edit, Expiry, FoldScope, HeatMap, Job, JobOutput, MemberState, Pool, PoolEdit, Role, Rosters,
    Tablet,
};
use silt_core::names::is_temporary_schema;
use silt_core::{Error, HashRange, JobId, Lsn, NodeName, Result, TabletId};

use super::StateMachine;
use super::checks::{distinct, divides, refusal, require};
use super::cluster_tasks::task_edits;
use super::commit::{old_reservation, reservation};
use crate::ddl::drop_schema;
use crate::proposal::Decision;
use crate::{Accepted, ExpiryCommand, JobPlan, Maintenance, counter_gone};

const MAX_PINS: usize = 16_384;

impl StateMachine {
    pub(super) fn decide_maintenance(
        &mut self,
        command: Maintenance,
        decisions: &mut Vec<Decision>,
    ) -> Result<Accepted> {
        let mut edits = Vec::new();
        let mut apply = |state: &mut Self, edit: Edit| {
            Arc::make_mut(&mut state.catalog).apply(state.lsn, &edit);
            state.ddl.note(&edit);
            if edit == Edit::BeginCheckpoint {
                state.checkpoint_began = Some(state.log_time());
            }
            edits.push(edit);
        };
        match command {
            Maintenance::AbortStaging(id) => self.abort_staging(id, decisions),
            Maintenance::SaveDeltaUse { name, usage } => {
                self.delta_uses.insert(name, usage);
                self.delta_uses.retain(|name, _| self.catalog.members.contains_key(name));
            }
            Maintenance::NoteLeftEmpty(table, at) => {
                if self.recent.last_write(table) == at {
                    self.emptied.insert(table, at);
                }
            }
            Maintenance::BeginJobs(plans) => {
                for plan in plans {
                    if let Some(job) = self.job(plan) {
                        apply(self, Edit::BeginJob(Arc::new(job)));
                    }
                }
            }
            Maintenance::DropTemporarySchemas(names) => {
                for name in names.iter().filter(|name| is_temporary_schema(name)) {
                    let exists = self.catalog.namespaces.contains(name);
                    for edit in if exists { drop_schema(&self.catalog, name) } else { Vec::new() } {
                        if let Edit::DropTable { table } = edit {
                            self.recent.drop_table(table);
                        }
                        apply(self, edit);
                    }
                }
            }
            Maintenance::Task(command) => {
                task_edits(&self.catalog, command)?.into_iter().for_each(|edit| apply(self, Edit::Task(edit)));
            }
            Maintenance::FinishCheckpoint(ref checkpoint) => {
                let keep = self.keep_edit(checkpoint.clone()).map(Edit::History);
                self.edit(command)?.into_iter().chain(keep).for_each(|edit| apply(self, edit));
            }
            command => self.edit(command)?.into_iter().for_each(|edit| apply(self, edit)),
        }
        decisions.extend(edits.iter().cloned().map(Decision::Edit));
        Ok(Accepted { lsn: self.lsn, edits })
    }

    fn job(&self, plan: JobPlan) -> Option<Job> {
        let JobPlan { tablet: id, folds_delta, scope, files, runner } = plan;
        let tablet = self.catalog.tablets.get(&id)?;
        let mut taken: BTreeSet<_> = self.catalog.jobs_of(id).flat_map(|job| &job.files).collect();
        let files_free = files.iter().all(|file| tablet.files.contains_key(file) && taken.insert(file));
        let delta_free = !folds_delta || !self.catalog.jobs_of(id).any(|job| job.folds_delta);
        let has_scope = scope != FoldScope::BeforeSplit || tablet.split.is_some();
        let may_begin = folds_delta || !self.catalog.is_being_appended_to(tablet.table);
        (files_free && delta_free && has_scope && may_begin).then(|| Job {
            id: self.catalog.next.job,
            tablet: id,
            begun: self.lsn,
            begun_at: self.now,
            steady_time: self.steady.map(|clock| clock.now()),
            folds_delta,
            scope,
            files,
            schema: self.catalog.tables[&tablet.table].schema.clone(),
            split_ranges: tablet.split_ranges().to_vec(),
            runner,
            output: None,
        })
    }

    fn expiry_after(&self, command: ExpiryCommand) -> Option<Expiry> {
        let expiry = self.catalog.expiry;
        match command {
            ExpiryCommand::Read { time, max_jump_ms } => {
                Some(expiry.after_reading(time, self.log_time().steady, max_jump_ms))
            }
            ExpiryCommand::Rest => {
                let is_unused = self.catalog.tables.values().all(|table| table.schema.ttl.is_none());
                (expiry.is_on() && is_unused).then_some(Expiry::Ready)
            }
            ExpiryCommand::Switch(true) => (!expiry.is_on()).then_some(Expiry::Ready),
            ExpiryCommand::Switch(false) => Some(Expiry::Off),
        }
    }

    /// `None` if things are already as the command wants them.
    fn edit(&self, command: Maintenance) -> Result<Option<Edit>> {
        let catalog = &*self.catalog;
        Ok(match command {
            Maintenance::BeginJobs(_) | Maintenance::AbortStaging(_) | Maintenance::DropTemporarySchemas(_) => None,
            Maintenance::SaveDeltaUse { .. } | Maintenance::Task(_) | Maintenance::NoteLeftEmpty(..) => None,
            Maintenance::NoteMarked(checkpoint) => self.marked_edit(checkpoint).map(Edit::History),
            Maintenance::History(command) => Some(Edit::History(self.history_edit(command)?)),
            Maintenance::AnnounceOutput { job, output } => match &open_job(catalog, job)?.output {
                Some(announced) => {
                    require(*announced == output, "the job has announced other output")?;
                    None
                }
                None => {
                    check_output(catalog, open_job(catalog, job)?, &output)?;
                    Some(Edit::AnnounceOutput { job, output })
                }
            },
            Maintenance::ReserveValues { table, sequence, count } => {
                let edit = old_reservation(catalog, table, sequence, count.into());
                Some(edit.ok_or_else(counter_gone)?)
            }
            Maintenance::ReserveCounter(values) => Some(reservation(catalog, values).ok_or_else(counter_gone)?),
            Maintenance::JoinSequences => catalog.needs_joining().then_some(Edit::Counter(CounterEdit::JoinSequences)),
            Maintenance::Swap { job } => {
                require(open_job(catalog, job)?.output.is_some(), "the job has announced no output")?;
                Some(Edit::Swap { job })
            }
            Maintenance::AbortJob { job } => {
                open_job(catalog, job)?;
                Some(Edit::AbortJob { job })
            }

            Maintenance::BeginSplit { tablet: id, split_ranges } => {
                require(tablet(catalog, id)?.split.is_none(), "the tablet is already splitting")?;
                require(
                    divides(&split_ranges, tablet(catalog, id)?.hashes),
                    "the split ranges do not divide the tablet",
                )?;
                Some(Edit::BeginSplit { tablet: id, split_ranges })
            }
            Maintenance::FinishSplit { tablet: id } => {
                let tablet = tablet(catalog, id)?;
                require(tablet.is_delta_divided(), "the tablet has not folded since a split began")?;
                require(
                    tablet.files.values().all(|file| in_one(tablet.split_ranges(), file.hashes)),
                    "a file straddles split ranges",
                )?;
                require(catalog.jobs_of(id).next().is_none(), "the tablet has an open job")?;
                Some(Edit::FinishSplit { tablet: id })
            }
            Maintenance::PlaceTablet { tablet: id, replicas } => {
                let is_delta = |name| catalog.members.get(name).is_some_and(|member| member.role == Role::Delta);
                let sound = !replicas.is_empty() && distinct(&replicas) && replicas.iter().all(is_delta);
                require(sound, "replicas must be different delta nodes")?;
                (tablet(catalog, id)?.replicas != replicas).then_some(Edit::PlaceTablet { tablet: id, replicas })
            }

            Maintenance::BeginCheckpoint if !self.stagings.is_empty() => {
                return Err(Error::retry("a staging is still open"));
            }
            Maintenance::BeginCheckpoint => Some(Edit::BeginCheckpoint),
            Maintenance::FinishCheckpoint(checkpoint) => {
                require(catalog.open_checkpoint == Some(checkpoint.lsn), "that checkpoint is not the open one")?;
                require(catalog.oldest_unsaved_pin().is_none_or(|at| at >= checkpoint.lsn), "a pin is not saved")?;
                Some(Edit::FinishCheckpoint(checkpoint))
            }
            Maintenance::ExtendLine { after, token } => {
                (catalog.line.number == after).then_some(Edit::ExtendLine { token, unwitnessed_marks: 0 })
            }
            Maintenance::ExtendLineUnwitnessed { after, token } => {
                let unwitnessed_marks = catalog.unwitnessed_marks + 1;
                (catalog.line.number == after).then_some(Edit::ExtendLine { token, unwitnessed_marks })
            }
            Maintenance::WitnessMark(number) => {
                let count = catalog.line.number.saturating_sub(number).saturating_sub(1);
                (count < catalog.unwitnessed_marks).then_some(Edit::SetUnwitnessedMarks(count))
            }
            Maintenance::SetBacklogged(tablets) => Some(Edit::SetBacklogged(tablets.into())),
            Maintenance::SetObjectors(names) => (names != catalog.objectors).then_some(Edit::SetObjectors(names)),
            Maintenance::RaiseHorizon { to } => {
                let in_use = catalog.jobs.values().map(|job| job.begun).chain(catalog.oldest_unsaved_pin());
                let to = in_use.fold(to.min(self.lsn), Lsn::min);
                (to > catalog.horizon).then_some(Edit::RaiseHorizon { to })
            }
            Maintenance::ForgetRetired { through } => {
                let through = through.min(catalog.horizon);
                let any = catalog.retired.front().is_some_and(|retired| retired.at <= through);
                any.then_some(Edit::ForgetRetired { through })
            }

            Maintenance::Pin { at, holder } => {
                let last_checkpoint = catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |checkpoint| checkpoint.lsn);
                require(
                    (catalog.horizon.max(last_checkpoint)..self.lsn).contains(&at),
                    "the snapshot is too old to pin",
                )?;
                require(catalog.pins.len() < MAX_PINS, "too many snapshots are pinned")?;
                Some(Edit::Pin { at, holder })
            }
            Maintenance::SavePin { saved, open_checkpoint } => {
                require(catalog.open_checkpoint == Some(open_checkpoint), "that checkpoint is not the open one")?;
                Some(Edit::SavePin(saved))
            }
            Maintenance::Unpin(pins) => {
                pins.iter().any(|made| catalog.pins.contains_key(made)).then_some(Edit::Unpin(pins))
            }

            Maintenance::PutMember(member) => {
                require(member.role == Role::Delta || !is_replica(catalog, &member.name), "the node holds tablets")?;
                // A heartbeat that arrives after its sender was removed must not bring the sender back.
                let has_left = member.state == MemberState::Draining;
                let known = catalog.members.get(&member.name).map_or(has_left, |known| **known == member);
                (!known).then(|| Edit::PutMember(Arc::new(member)))
            }
            Maintenance::RemoveMember { name } => {
                require(!is_replica(catalog, &name), "the node holds tablets")?;
                catalog.members.contains_key(&name).then_some(Edit::RemoveMember { name })
            }
            Maintenance::SetForeignKeys(to) => (catalog.foreign_keys != to).then_some(Edit::SetForeignKeys(to)),
            Maintenance::Expiry(command) => self.expiry_after(command).map(Edit::SetExpiry),
            Maintenance::SetFolding(on) => (catalog.folding != on).then_some(Edit::SetFolding(on)),
            Maintenance::SetRosters(rosters) => {
                check_rosters(catalog.default_pool(), &rosters)?;
                Some(Edit::SetRosters(rosters))
            }
            Maintenance::Pool(name, mut edit) => {
                match &mut edit {
                    PoolEdit::SetRosters(rosters) => check_rosters(catalog.pool(&name), rosters)?,
                    PoolEdit::AddHeat(recorded) => forget_dropped_tables(catalog, recorded),
                }
                Some(Edit::Pool { name, edit, now: self.now })
            }
            Maintenance::Load(command) => self.load_edit(command)?,
            Maintenance::AutoRollup(edit) => catalog
                .auto_rollups
                .allows(&edit, |table| catalog.tables.contains_key(table))
                .then_some(Edit::AutoRollup(edit)),
            Maintenance::NoteErasure(table) => catalog.tables.contains_key(&table).then_some(Edit::NoteErasure(table)),
            Maintenance::AddHeat(mut recorded) => {
                forget_dropped_tables(catalog, &mut recorded);
                Some(Edit::AddHeat { recorded, now: self.now })
            }
        })
    }
}

fn check_rosters(pool: Pool<'_>, rosters: &Rosters) -> Result<()> {
    require(rosters.version == pool.rosters.version + 1, "the rosters have changed meanwhile")?;
    let is_sound = distinct(rosters.groups.iter().map(|group| group.number))
        && rosters.groups.iter().all(|it| distinct(&it.serving.nodes) && distinct(&it.latest().nodes));
    require(is_sound, "a group or a node is listed twice")
}

fn forget_dropped_tables(catalog: &Catalog, heat: &mut HeatMap) {
    heat.tables = heat.tables.clone().into_iter().filter(|(id, _)| catalog.tables.contains_key(id)).collect();
    // Its node may not have heard of an erasure yet.
    heat.forget_erasable_bounds(catalog);
}

fn check_output(catalog: &Catalog, job: &Job, output: &JobOutput) -> Result<()> {
    require(distinct(output.files.iter().map(|file| file.id)), "two files share an id")?;
    for file in &output.files {
        require(file.id.job == job.id, "a file has another job's id")?;
        require(in_one(&job.split_ranges, file.hashes), "a file straddles the job's split ranges")?;
        require(file.bitmap.is_none() && (file.rows == 0 || file.footer.is_some()), "a file is malformed")?;
    }
    require(distinct(output.bitmaps.iter().map(|(file, _)| file)), "two bitmaps share a file")?;
    for (id, bitmap) in &output.bitmaps {
        require(bitmap.as_of == job.begun, "a bitmap is not as of the job's start")?;
        require(id.job < job.id && !job.files.contains(id), "a bitmap is for an input, or a later job's file")?;
        // A file that another job has since rewritten is passed over at the swap.
        let file = catalog.tablets[&job.tablet].files.get(id);
        require(file.is_none_or(|file| bitmap.dead <= file.rows), "a bitmap has more rows than its file")?;
    }
    Ok(())
}

fn open_job(catalog: &Catalog, id: JobId) -> Result<&Arc<Job>> {
    catalog.jobs.get(&id).ok_or_else(|| refusal(&format!("job {id} is not open")))
}

fn tablet(catalog: &Catalog, id: TabletId) -> Result<&Arc<Tablet>> {
    catalog.tablets.get(&id).ok_or_else(|| refusal(&format!("tablet {id} is gone")))
}

fn is_replica(catalog: &Catalog, name: &NodeName) -> bool {
    catalog.tablets.values().any(|tablet| tablet.replicas.contains(name))
}

fn in_one(split_ranges: &[HashRange], hashes: HashRange) -> bool {
    hashes.first <= hashes.last && split_ranges.iter().any(|range| range.covers(hashes))
}
