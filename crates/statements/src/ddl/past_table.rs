//! `CLONE`, `RESTORE TABLE` and `UNDROP`. Each finds a table in a kept manifest, asks [`Past`] for the role's rights, has it
//! [copied](copy_table), and adds the DDL by which a table adopts the copy.

use std::sync::Arc;
use std::time::Duration;

use silt_core::access::{Acl, Object, Privileges, RoleId, denied};
use silt_core::catalog::{
    Catalog, Checkpoint, DepartedRows, DepartedTable, Departure, KeptCheckpoint, RowSecurity, Table, TableLineage,
    only_readable,
};
use silt_core::error::SqlState;
use silt_core::names::{WrittenName, no_such_relation};
use silt_core::past::Past;
use silt_core::{Column, ColumnType, Datum, Error, ErrorKind, Lsn, RelationName, Result, Schema, TableId, UnixMillis};
use silt_delta::checkpoint::Manifest;
use silt_fold::load::TableLoader;
use silt_history::copy_table;
use silt_history::snapshots::{self, Borrower, HeldSnapshot};
use silt_log::ddl::{PolicyChange, wrong_kind};
use silt_log::{Adoption, AdoptionKind, Ddl};
use silt_sql::TimeZone;
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax::refuse;
use silt_txn::workspace::Workspace;
use silt_txn::write_set::WriteStep;

use super::past_counters::{CounterSharing, PastCounters};
use super::tokens::Tokens;
use super::{Defined, already_exists, sequence_names};

/// A node that is lost in the middle of a statement leaves its snapshot for no longer than this.
const HELD_FOR: Duration = Duration::from_secs(3600);

pub(super) enum PastTableRequest {
    Clone {
        if_not_exists: bool,
        name: WrittenName,
        of: WrittenName,
        as_of: Option<String>,
    },
    /// Without `as_of`, it is `BEFORE TRUNCATE`.
    Restore {
        name: WrittenName,
        as_of: Option<String>,
    },
    Undrop(WrittenName),
}

pub(super) fn parse(tokens: &mut Tokens) -> Result<Option<PastTableRequest>> {
    let request = if tokens.eat("create table") {
        let (if_not_exists, name) = (tokens.eat("if not exists"), tokens.relation()?);
        tokens.expect("clone")?;
        let (of, as_of) = (tokens.relation()?, tokens.eat("as of").then(|| tokens.string()).transpose()?);
        PastTableRequest::Clone { if_not_exists, name, of, as_of }
    } else if tokens.eat("restore") {
        tokens.expect("table")?;
        let (name, as_of) = (tokens.relation()?, tokens.eat("as of").then(|| tokens.string()).transpose()?);
        if as_of.is_none() && !tokens.eat("before truncate") {
            return Err(tokens.expected("AS OF or BEFORE TRUNCATE"));
        }
        PastTableRequest::Restore { name, as_of }
    } else if tokens.eat("undrop") {
        tokens.expect("table")?;
        PastTableRequest::Undrop(tokens.relation()?)
    } else {
        return Ok(None);
    };
    if tokens.is_at_end() { Ok(Some(request)) } else { Err(tokens.expected("the end of the statement")) }
}

/// The checkpoint that `AS OF` or `silt.as_of` means by this text.
pub fn checkpoint_as_of<'a>(catalog: &'a Catalog, text: &str, zone: &TimeZone) -> Result<&'a KeptCheckpoint> {
    let time = match silt_sql::types::input::text(ColumnType::TimestampTz, text.as_bytes(), zone, &mut Vec::new()) {
        Ok(Datum::Int(micros)) => Some(UnixMillis(micros.max(0) as u64 / 1000)),
        _ => None,
    };
    snapshots::choose(&catalog.history, text, time)
}

pub(super) fn loader_of(workspace: &Workspace) -> Result<TableLoader> {
    let objects = workspace.resources().objects.get();
    objects.map(|objects| objects.loader.clone()).ok_or_else(|| Error::retry("this node is still starting"))
}

pub(super) fn present_table<'a>(
    catalog: &'a Catalog,
    name: &WrittenName,
    bindings: &Bindings,
) -> Result<&'a Arc<Table>> {
    let name = bindings.find(catalog, name)?.ok_or_else(|| no_such_relation(name))?;
    catalog.table_named(&name).ok_or_else(|| wrong_kind(&name, "table"))
}

pub(super) async fn perform(
    workspace: &mut Workspace,
    request: PastTableRequest,
    bindings: &Bindings,
) -> Result<Defined> {
    let (now, loader, role) = (workspace.fresh_catalog().await?, loader_of(workspace)?, workspace.role());
    let seen = workspace.catalog_lsn();
    let mut statement = PastStatement { workspace, bindings, now, seen, judged_at: None, loader, role };
    Ok(match request {
        PastTableRequest::Clone { if_not_exists, name, of, as_of } => {
            Defined::noting("CREATE TABLE", statement.clone_table(&name, if_not_exists, &of, as_of).await?)
        }
        PastTableRequest::Restore { name, as_of } => {
            Defined::noting("RESTORE TABLE", statement.restore(&name, as_of).await?)
        }
        PastTableRequest::Undrop(name) => Defined::noting("UNDROP TABLE", statement.undrop(&name).await?),
    })
}

/// Each of its three kinds returns its notice.
struct PastStatement<'a> {
    workspace: &'a mut Workspace,
    bindings: &'a Bindings,
    now: Arc<Catalog>,
    /// The LSN of `now`.
    seen: Lsn,
    /// For the [`Adoption`].
    judged_at: Option<Lsn>,
    loader: TableLoader,
    role: RoleId,
}

/// A kept manifest, with whatever must keep it until the commit.
struct CopyOrigin {
    checkpoint: Checkpoint,
    manifest: Manifest,
    held: Option<HeldSnapshot>,
    /// The table that it is read for, if the manifest is of departed tables.
    departed: Option<Arc<DepartedTable>>,
}

impl CopyOrigin {
    fn catalog(&self) -> &Catalog {
        &self.manifest.state.catalog
    }
}

impl PastStatement<'_> {
    async fn clone_table(
        &mut self,
        name: &WrittenName,
        if_not_exists: bool,
        of: &WrittenName,
        as_of: Option<String>,
    ) -> Result<Option<String>> {
        let (now, role) = (self.now.clone(), self.role);
        let name = self.bindings.settings.search_path.place(&now, role, name)?;
        refuse(name.is_temporary(), "a temporary clone")?;
        if if_not_exists && now.names.contains_key(&name) {
            return Ok(Some(already_exists(&name)));
        }
        self.check_creatable(&name)?;
        super::sequence_names::check_free(&now, &name)?;
        let (origin, table, notice) = match as_of {
            Some(text) => {
                let (origin, described) = self.origin_as_of(&text).await?;
                let past = Past::new(role, origin.catalog(), origin.manifest.version, now.clone());
                let table = self.find(&past, of).map_err(|error| error.context(format!("in {described}")))?;
                (origin, table, Some(format!("cloning from {described}")))
            }
            None => {
                let table = present_table(&now, of, self.bindings)?;
                self.check_cloneable(table).await?;
                let snapshot = self.workspace.snapshot().await?;
                self.workspace.note_read(table, &snapshot)?;
                let (read_at, seen) = (snapshot.lsn(), snapshot.catalog().tables.get(&table.id).cloned());
                let snapshot = self.workspace.newer_snapshot().unwrap_or(snapshot);
                let known_as = snapshot.catalog().tables.get(&table.id).map_or(&table.name, |it| &it.name).clone();
                drop(snapshot);
                let (held, kept) = self.hold().await?;
                let origin = self.read(kept.checkpoint, Some(held)).await?;
                // The statement reads at that checkpoint, and by then the name may have gone to another table.
                let named = origin.catalog().table_named(&known_as).ok_or_else(|| no_such_relation(of))?.clone();
                if named.id != table.id && !self.workspace.is_lone() {
                    return Err(Error::retry(format!("{known_as} was replaced meanwhile; nothing was written")));
                }
                if self.workspace.repeated_snapshot().is_some()
                    && !self.workspace.is_lone()
                    && (seen.is_some_and(|seen| has_lost_a_column(&named.schema, &seen.schema))
                        || self.may_be_written_after(table, read_at).await?)
                {
                    let message =
                        format!("{known_as} was written after the transaction's snapshot; nothing was written");
                    return Err(
                        Error::retry(message).with_hint("Use CREATE SNAPSHOT, and clone each table AS OF that.")
                    );
                }
                (origin, named, None)
            }
        };
        self.now = self.workspace.refresh().await?;
        self.seen = self.workspace.catalog_lsn();
        let past = Past::new(role, origin.catalog(), origin.manifest.version, self.now.clone());
        self.authorize_read(&past, &table).await?;
        let table = past.visible_part(&table)?;
        let may_insert =
            |later: &Arc<Table>| past.now.access.check_named(role, &later.name, Privileges::INSERT).is_ok();
        let sharing = match past.later(&table) {
            _ if past.owns(&table) => CounterSharing::OwnClone,
            Some(later) if may_insert(later) => CounterSharing::GuestClone,
            _ => CounterSharing::SeparateClone,
        };
        self.create(&name, &origin, &table, sharing).await?;
        // Default privileges may open the clone to the very roles from which its original hides rows.
        let security = match past.later(&table).filter(|later| later.row_security.is_enabled) {
            Some(later) => past.now.detached(&later.row_security.with_each(|policy| policy.moved(later, &table))),
            None => origin.catalog().detached(&table.row_security),
        };
        self.inherit(&name, &security).await?;
        self.adopt(origin, &table, name, AdoptionKind::Clone, None).await.map(|()| notice)
    }

    /// The log forgets the last write of a table that is dropped.
    async fn may_be_written_after(&self, table: &Table, lsn: Lsn) -> Result<bool> {
        let latest = self.loader.context.log.snapshot().await?;
        Ok(!latest.catalog.tables.contains_key(&table.id) || latest.last_write(table.id) > lsn)
    }

    /// The table that a query of the past would read by this name.
    fn find(&self, past: &Past, written: &WrittenName) -> Result<Arc<Table>> {
        let name = past.find(&self.bindings.settings.search_path, written)?.ok_or_else(|| no_such_relation(written))?;
        past.then.table_named(&name).cloned().ok_or_else(|| wrong_kind(&name, "table"))
    }

    /// Checks that the role may read a table of the past, and has the commit check that it still may.
    async fn authorize_read(&mut self, past: &Past, table: &Table) -> Result<()> {
        past.check_read(&table.name, None)?;
        if past.policies_for(self.role, table, false).binds() {
            return Err(only_readable(&table.name));
        }
        match past.later(table) {
            Some(later) => self.workspace.authorize(later, Privileges::SELECT).await?,
            None => self.judged_at = (self.role != RoleId::ADMIN).then_some(self.seen),
        }
        Ok(())
    }

    async fn restore(&mut self, written: &WrittenName, as_of: Option<String>) -> Result<Option<String>> {
        let (now, role) = (self.now.clone(), self.role);
        let present = present_table(&now, written, self.bindings)?;
        let name = &present.name;
        now.access.check_owner(role, &Object::Relation(name.clone()))?;
        self.workspace.authorize(present, Privileges::TRUNCATE).await.map_err(advise_cloning)?;
        let (origin, table, notice) = match as_of {
            Some(text) => {
                let (origin, described) = self.origin_as_of(&text).await?;
                let past = Past::new(role, origin.catalog(), origin.manifest.version, now.clone());
                let table =
                    self.find_to_restore(&past, written, name).map_err(|it| it.context(format!("in {described}")))?;
                self.authorize_read(&past, &table).await?;
                let whose =
                    if table.identity() == present.identity() { "" } else { ", when another table had this name" };
                (origin, table, Some(format!("restoring from {described}{whose}")))
            }
            None => {
                let message = format!("\"{name}\" has not been truncated within history.retention");
                let absent = Error::invalid(SqlState::OUT_OF_SEQUENCE, message);
                let (origin, departed) = self.departed(Departure::Truncated(present.id), name, absent).await?;
                let table = origin.catalog().tables[&departed.stand_in].clone();
                (origin, table, None)
            }
        };
        table.check_none_held().map_err(advise_cloning)?;
        let mut then = Schema::clone(&table.schema);
        then.remove_marks();
        if !takes_rows_of(&present.schema, &then) {
            let message = format!("the columns or constraints of \"{name}\" have changed since then");
            let hint = "A clone lacks the writes since its snapshot. If columns or constraints were only added, drop them and try again.";
            return Err(advise_cloning(Error::invalid(SqlState::OUT_OF_SEQUENCE, message)).with_hint(hint));
        }
        let counters = self.counters(&origin, &table).await?;
        counters.catch_up(self.workspace, &now, present).await?;
        self.adopt(origin, &table, name.clone(), AdoptionKind::Restore, None).await.map(|()| notice)
    }

    /// The table whose rows are to replace those of `name`, which is what `written` means today.
    fn find_to_restore(&self, past: &Past, written: &WrittenName, name: &RelationName) -> Result<Arc<Table>> {
        let table = past.table_named(name).ok_or_else(|| no_such_relation(name))?;
        let shown = self.find(past, written)?;
        if shown.id != table.id {
            let message = format!(
                "\"{written}\" means a table of schema \"{}\", and not the one that it means today",
                shown.name.schema()
            );
            return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message).with_hint("Write the name with its schema."));
        }
        past.then.access.check_owner(self.role, &Object::Relation(table.name.clone()))?;
        if !past.owns(table) {
            return Err(denied(format!("must still be owner of the table that was {}", table.name)));
        }
        Ok(shown)
    }

    async fn undrop(&mut self, written: &WrittenName) -> Result<Option<String>> {
        let schemas = self.bindings.settings.search_path.searched(&self.now, self.role, written)?;
        let mut names = schemas.into_iter().map(|schema| RelationName::new(schema, &written.name));
        let message = format!("no table \"{written}\" has been dropped within history.retention");
        let absent = Error::invalid(SqlState::UNDEFINED_TABLE, message);
        let name = names.find(|name| self.now.history.departed.contains_key(&Departure::Dropped(name.clone())));
        let name = name.ok_or_else(|| absent.clone())?;
        self.check_creatable(&name)?;
        let (origin, departed) = self.departed(Departure::Dropped(name.clone()), &name, absent).await?;
        let table = origin.catalog().tables[&departed.stand_in].clone();
        let dropped = Table { id: departed.table, ..Table::clone(&table) };
        if self.now.may_be_anothers_now(&dropped, origin.manifest.version, self.role) {
            return Err(denied(format!(
                "permission denied to undrop {name}, perhaps a second time: this needs SUPERUSER"
            )));
        }
        let mut acl = Acl { owner: departed.owner, ..origin.catalog().access.relation(&table.name).clone() };
        let (kind, doubt) = if departed.is_undropped {
            acl.owner = self.role;
            (AdoptionKind::Clone, Some("it has been undropped before"))
        } else {
            self.judged_at = Some(self.seen);
            let lineage = Arc::new(TableLineage::after_undrop(&dropped));
            // A `REVOKE` from all tables could not reach this one.
            let doubt = self.now.access.has_revoked_since(departed.at);
            let doubt = doubt.then_some("privileges have been revoked since it was dropped");
            (AdoptionKind::Undrop { dropped_at: departed.at, lineage }, doubt)
        };
        let notice = doubt.filter(|_| !acl.grants.is_empty());
        let notice = notice.map(|why| format!("\"{name}\" has none of its grants, because {why}"));
        acl.grants.retain(|_, _| doubt.is_none());
        self.create(&name, &origin, &table, CounterSharing::Undrop).await?;
        self.inherit(&name, &table.row_security).await?;
        self.adopt(origin, &table, name, kind, Some(acl)).await.map(|()| notice)
    }

    async fn inherit(&mut self, name: &RelationName, security: &RowSecurity) -> Result<()> {
        if *security != RowSecurity::default() {
            let security = Arc::new(super::policy_reshaping::reattached(security, &*self.workspace.catalog().await?));
            self.workspace.push_ddl(Ddl::policy(name, PolicyChange::Inherit(security))).await?;
        }
        Ok(())
    }

    /// Finds out before any waiting whether the table could be created. Only this holds a new name to its limit.
    fn check_creatable(&self, name: &RelationName) -> Result<()> {
        let schema = Schema::new(&[("key", ColumnType::Int)], 1);
        let was_dropped = self.now.history.departed.contains_key(&Departure::Dropped(name.clone()));
        self.creation(name, schema, was_dropped).preview(&mut Catalog::clone(&self.now), self.role).map(drop)
    }

    /// A checkpoint has only what is committed.
    async fn check_cloneable(&mut self, table: &Table) -> Result<()> {
        refuse(table.name.is_temporary(), "a clone of a temporary table")?;
        let changes_it = |step: &WriteStep| match step {
            WriteStep::Write(write) => write.table.id == table.id,
            WriteStep::Ddl(ddl, truncated) => ddl.target() == Some(&table.name) || *truncated == Some(table.id),
        };
        // It may have been altered under another name.
        let committed = self.workspace.newer_snapshot().unwrap_or(self.workspace.snapshot().await?);
        let is_altered = committed.catalog().tables.get(&table.id).is_some_and(|it| it.schema != table.schema);
        if Ddl::is_alias(table.id)
            || is_altered && self.workspace.writes().has_ddl()
            || self.workspace.writes().steps().iter().any(changes_it)
        {
            let name = &table.name;
            return Err(Error::unsupported(format!(
                "{name} cannot be cloned in a transaction that has changed it; commit first"
            )));
        }
        self.workspace.authorize(table, Privileges::SELECT).await
    }

    async fn hold(&self) -> Result<(HeldSnapshot, KeptCheckpoint)> {
        let context = &self.loader.context;
        HeldSnapshot::take(&context.log, &Borrower::Copy.snapshot_name(context.host.random.next_u64()), HELD_FOR).await
    }

    /// Returns only if an unsaved table is known to be damaged. The object may be back, so checkpoints first get time to try again.
    async fn lasting_damage(&self, stand_in: TableId) -> Result<String> {
        let context = &self.loader.context;
        tokio::time::sleep(4 * context.settings.reply_timeout).await;
        let damage =
            |catalog: &Catalog| catalog.history.unsaved().find(|(it, _)| it.stand_in == stand_in)?.0.damage.clone();
        let catalog = snapshots::until_checkpoint(&context.log, |it| damage(it).is_some()).await?;
        Ok(damage(&catalog).unwrap_or_default())
    }

    async fn read(&self, checkpoint: Checkpoint, held: Option<HeldSnapshot>) -> Result<CopyOrigin> {
        let context = &self.loader.context;
        let manifest = Manifest::read_as_history(&context.store, &context.host.cores, &checkpoint).await?;
        Ok(CopyOrigin { checkpoint, manifest, held, departed: None })
    }

    async fn origin_as_of(&self, text: &str) -> Result<(CopyOrigin, String)> {
        let kept = checkpoint_as_of(&self.now, text, self.bindings.zone())?;
        Ok((self.read(kept.checkpoint.clone(), None).await?, snapshots::describe(&self.now.history, kept)))
    }

    /// The manifest of a departed table. If there is none yet, it asks for a checkpoint.
    async fn departed(
        &self,
        key: Departure,
        name: &RelationName,
        absent: Error,
    ) -> Result<(CopyOrigin, Arc<DepartedTable>)> {
        let departs = |step: &WriteStep| match step {
            WriteStep::Ddl(Ddl::Truncate { .. }, Some(id)) if key == Departure::Truncated(*id) => true,
            WriteStep::Ddl(ddl @ (Ddl::DropTable { .. } | Ddl::Truncate { .. }), _) => ddl.target() == Some(name),
            _ => false,
        };
        if self.workspace.writes().steps().iter().any(departs) {
            let message = format!("this transaction has dropped or truncated {name}; roll it back to undo that");
            return Err(Error::unsupported(message));
        }
        let (mut catalog, wanted) = (self.now.clone(), self.now.history.departed.get(&key));
        loop {
            // The committed catalog has it under another name if this transaction has renamed its schema.
            let all = &catalog.history.departed;
            let is_wanted = |it: &&Arc<DepartedTable>| {
                wanted.is_some_and(|own| (own.table, own.stand_in) == (it.table, it.stand_in))
            };
            let departed = all.values().find(is_wanted).or(all.get(&key)).ok_or_else(|| absent.clone())?.clone();
            if !catalog.access.has_rights_of(self.role, departed.owner) {
                return Err(denied(format!("must have been owner of relation {name}")));
            } else if departed.is_undropped && !catalog.access.is_superuser(self.role) {
                return Err(denied(format!("permission denied to undrop {name} a second time: this needs SUPERUSER")));
            } else if let Some(saved) = departed.saved() {
                return Ok((
                    CopyOrigin { departed: Some(departed.clone()), ..self.read(saved.clone(), None).await? },
                    departed,
                ));
            } else if departed.unsaved().is_none() {
                return Err(lost(&catalog, &departed, name));
            }
            tokio::select! {
                held = self.hold() => drop(held?),
                damage = self.lasting_damage(departed.stand_in) => return Err(damaged(name, &damage?)),
            }
            catalog = self.loader.context.log.latest().catalog;
        }
    }

    fn creation(&self, name: &RelationName, schema: Schema, is_from_the_past: bool) -> Ddl {
        let alias = self.workspace.writes().next_alias();
        Ddl::CreateTable { name: name.clone(), schema, tablets: None, if_not_exists: false, alias, is_from_the_past }
    }

    /// If the table was dropped before data version 18, only its last manifest may say how far its counters went on.
    async fn counters(&self, origin: &CopyOrigin, table: &Table) -> Result<PastCounters> {
        let (then, departed) = (origin.catalog(), origin.departed.as_deref());
        let mut counters = PastCounters::of(self.workspace, &self.now, then, departed, table);
        if departed.is_some() || table.schema.columns.iter().all(|column| column.old_sequence().is_none()) {
            return Ok(counters);
        }
        let mut is_known = false;
        for (departure, dropped) in &self.now.history.departed {
            if !matches!(departure, Departure::Dropped(_)) || dropped.identity() != table.identity() {
                continue;
            } else if let Some(unsaved) = dropped.unsaved() {
                counters.pass_old(&unsaved.table);
            } else if let Some(saved) = dropped.saved() {
                match self.read(saved.clone(), None).await {
                    Ok(last) => counters.pass_old(&last.catalog().tables[&dropped.stand_in]),
                    // An earlier checkpoint is then the only way back.
                    Err(error) if error.kind == ErrorKind::Corrupt => continue,
                    Err(error) => return Err(error),
                }
            } else {
                continue;
            }
            is_known = true;
        }
        if !is_known {
            counters.pass_unknown(&self.now);
        }
        Ok(counters)
    }

    /// Creates an empty table like one of the origin's.
    async fn create(
        &mut self,
        name: &RelationName,
        origin: &CopyOrigin,
        table: &Table,
        sharing: CounterSharing,
    ) -> Result<()> {
        let counters = self.counters(origin, table).await?;
        let owner = origin.catalog().access.relation(&table.name).owner;
        let mut schema = counters.into_schema(self.workspace, &self.now, sharing, owner).await?;
        schema.remove_idle_marks();
        // A clone may have been made to have expired rows back.
        schema.ttl.take_if(|_| sharing != CounterSharing::Undrop);
        sequence_names::choose_for(&self.now, &Table { name: name.clone(), ..table.clone() }, &mut schema);
        self.workspace.push_ddl(self.creation(name, schema, true)).await.map(drop)
    }

    /// With an `acl`, the table gets its comments back too.
    async fn adopt(
        &mut self,
        origin: CopyOrigin,
        table: &Table,
        name: RelationName,
        kind: AdoptionKind,
        acl: Option<Acl>,
    ) -> Result<()> {
        origin.catalog().check_whole(table.id)?;
        let annotations = origin.catalog().annotations.get(&table.name).filter(|_| acl.is_some()).cloned();
        let replaces = self.now.table_named(&name).filter(|_| kind == AdoptionKind::Restore).map(|it| it.id);
        let steps = self.workspace.writes().steps().iter();
        let follows = steps.filter(|step| matches!(step, WriteStep::Ddl(Ddl::Adopt(_), _))).count() as u32;
        let (load, files) =
            copy_table(&self.loader, &origin.checkpoint, &origin.manifest, table, replaces, follows).await?;
        // The name must still mean the table whose columns were compared.
        let catalog = self.workspace.catalog().await?;
        let adopter = catalog.table_named(&name).ok_or_else(|| no_such_relation(&name))?.id;
        let adoption =
            Ddl::Adopt(Adoption { name, load: files.load, acl, annotations, kind, judged_at: self.judged_at });
        self.workspace.rely_on(adoption.premises(&catalog));
        self.workspace.refresh().await?;
        self.workspace.push_ddl_without_premises(adoption).await?;
        self.workspace.writes_mut().hold_for_adoption(adopter, files, Box::new((load, origin.held)));
        Ok(())
    }
}

/// Whether a column of the `old` schema is gone from the `new`, or its name means another there.
fn has_lost_a_column(new: &Schema, old: &Schema) -> bool {
    let is_replaced = |old: &Column| new.column_named(&old.name).is_some_and(|new| new.id != old.id);
    old.visible_columns().iter().any(|old| new.column(old.id).is_none() || is_replaced(old))
}

/// Whether every row of a table with the `old` schema is a valid one of the `new`, and means the same.
fn takes_rows_of(new: &Schema, old: &Schema) -> bool {
    let fits = |(new, old): (&Column, &Column)| {
        (new.nullable || !old.nullable)
            && *new
                == Column {
                    nullable: new.nullable,
                    default: new.default.clone(),
                    written_default: new.written_default.clone(),
                    sequence_name: new.sequence_name.clone(),
                    former_counter: new.former_counter,
                    ..old.clone()
                }
    };
    // The files may hold a dropped column, whose id the table must never give again.
    new.next_column >= old.next_column
        && new.columns.len() == old.columns.len()
        && new.columns.iter().zip(&old.columns).all(fits)
        && (&new.key, new.version_column) == (&old.key, old.version_column)
        && new.checks().all(|(_, check)| old.checks().any(|(_, then)| then == check))
}

fn advise_cloning(mut error: Error) -> Error {
    if error.sql_state() == SqlState::OUT_OF_SEQUENCE {
        error.message += "; clone it instead, with CREATE TABLE … CLONE … AS OF";
    }
    error
}

fn damaged(name: &RelationName, damage: &str) -> Error {
    Error::corrupt(format!("the last rows of \"{name}\" cannot be saved: {damage}"))
        .with_hint("No checkpoint finishes until that object is put back, or DROP UNSAVED TABLES gives those rows up.")
}

fn lost(catalog: &Catalog, departed: &DepartedTable, name: &RelationName) -> Error {
    let history = &catalog.history;
    let last = history.checkpoints.get_prev(&departed.at).filter(|(_, kept)| kept.next.table > departed.table);
    let rest = last.map_or("no snapshot has the table".to_owned(), |(_, kept)| {
        format!("the last that has the table is {}, from which it can be cloned", snapshots::describe(history, kept))
    });
    let why = if let DepartedRows::GivenUp(why) = &departed.rows { format!(" ({why})") } else { String::new() };
    Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("the last rows of \"{name}\" could not be saved{why}; {rest}"))
}
