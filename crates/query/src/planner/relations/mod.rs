//! What the names in a query mean.
//!
//! A name is looked up when the planner meets it, so a query costs the same among 2,000 tables as among two. Nothing
//! else can be found: no name means a file or a URL, and the only table functions are those on the lists.

mod passes;
mod provider;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::catalog::view::ViewTable;
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::{LogicalPlan, ScalarUDF};
use datafusion::sql::sqlparser::ast::{self, Visitor};
use silt_core::catalog::{Catalog, Relation};
use silt_core::error::SqlState;
use silt_core::names::{SYSTEM_SCHEMAS, WrittenName, no_such_relation};
use silt_core::{Error, RelationName, Result};
use silt_exec::settings::QuerySettings;
use silt_exec::statement::StatementValues;
use silt_scan::leaf::SiltTable;
use silt_scan::reader::TableReader;
use silt_sql::error::from_datafusion;
use silt_sql::stored_dates::{check_stored_dates, local_instant, with_offset};
use silt_sql::walk::walk;
use silt_syntax::names::{Naming, pin_names};
use silt_syntax::nodes::{last_name, name_of};
use silt_syntax::parse::parse_stored;

use super::checks::allow;
use super::dialect::casts;
use super::dialect::spellings::SessionInputs;
use super::workarounds::barriers;
use super::{analyse_in, query_of};
use crate::request::QueryScope;
use crate::rights::RelationRead;
use crate::system::{self, Introspection, SystemRelation};

const MAX_VIEW_DEPTH: usize = 64;

/// The tables and views of the catalog that a query reads.
#[derive(Clone, Debug, Default)]
pub struct Named {
    /// The relations that the query's own text names, by the names that it uses.
    pub directly: BTreeMap<WrittenName, RelationName>,
    /// Those relations, and also the ones that their views read.
    pub all: BTreeSet<RelationName>,
    /// Every use of a relation, which is what privileges are checked against.
    pub(crate) reads: BTreeSet<RelationRead>,
}

/// A view that is being planned. The names in its text mean what they meant when it was made.
struct OpenView {
    name: RelationName,
    bindings: BTreeMap<WrittenName, RelationName>,
}

/// One of PostgreSQL's catalogs, and whether it has the column `tableoid`.
type CatalogKey = (RelationName, bool);

/// Where the planner finds the things that names refer to. This is all that it knows of the node.
pub(crate) struct Sources<'a> {
    /// Opens the user's tables.
    pub reader: &'a TableReader,
    /// The registry of all functions.
    pub functions: &'a SessionState,
    /// What the system tables are filled from.
    pub system: Arc<dyn Introspection>,
}

/// Resolves the names of one query, and remembers what it has found.
pub(crate) struct Relations<'a> {
    sources: Sources<'a>,
    pub(super) state: &'a SessionState,
    pub(super) settings: &'a Arc<QuerySettings>,
    /// It is absent if the query names no relation, since such a query takes no snapshot.
    scope: Option<&'a QueryScope>,
    pub(super) statement: Arc<StatementValues>,
    session: SessionInputs<'a>,
    found: RefCell<HashMap<RelationName, Arc<dyn TableProvider>>>,
    catalogs: RefCell<HashMap<CatalogKey, Arc<dyn TableProvider>>>,
    /// The views that could not be planned. Several passes look each name up, so trying again would double the work at each level.
    failed: RefCell<HashMap<RelationName, Error>>,
    /// The views that are being planned, outermost first.
    open_views: RefCell<Vec<OpenView>>,
    named: RefCell<Named>,
    /// Whether the text that is being planned names the column `tableoid`, which the catalogs have only then.
    names_table_oid: Cell<bool>,
    /// Whether a `ROW` is written out. Otherwise any row is a table's, whose type a driver would not know, and so is sent as text.
    pub(super) makes_records: Cell<bool>,
    /// How many names and marks have been given to `WITH` queries.
    numbers: Cell<usize>,
    /// The quoted literals that have been read as a `TIMESTAMPTZ`.
    pub(crate) instants: RefCell<HashSet<String>>,
}

impl<'a> Relations<'a> {
    pub(crate) fn new(
        sources: Sources<'a>,
        state: &'a SessionState,
        settings: &'a Arc<QuerySettings>,
        scope: Option<&'a QueryScope>,
    ) -> Self {
        let statement = settings.statement.upgrade().unwrap_or_default();
        Self {
            sources,
            state,
            settings,
            scope,
            session: SessionInputs::new(settings, Arc::clone(&statement)),
            statement,
            found: RefCell::default(),
            catalogs: RefCell::default(),
            failed: RefCell::default(),
            open_views: RefCell::default(),
            named: RefCell::default(),
            names_table_oid: Cell::new(false),
            makes_records: Cell::new(false),
            numbers: Cell::new(0),
            instants: RefCell::default(),
        }
    }

    pub(crate) fn named(&self) -> Named {
        self.named.borrow().clone()
    }

    /// Whether what was planned reads a view of the user's.
    pub(super) fn reads_view(&self) -> bool {
        let is_view = |name| matches!(self.catalog().and_then(|it| it.names.get(name)), Some(Relation::View(_)));
        self.named.borrow().all.iter().any(is_view)
    }

    /// Whether what was planned depends on more than the user's tables and views.
    pub(crate) fn depends_on_session(&self) -> bool {
        self.session.was_asked.get()
    }

    pub(super) fn catalog(&self) -> Option<&'a Catalog> {
        self.scope.map(|scope| &*scope.catalog)
    }

    /// An internal function that reads this query's catalog.
    pub(super) fn catalog_function(&self, name: &str) -> Arc<ScalarUDF> {
        self.get_function_meta(name).expect("it is listed")
    }

    /// Returns what a name means. If that is a table or view of the catalog, its full name is returned too.
    fn find(&self, written: &WrittenName) -> Result<(Arc<dyn TableProvider>, Option<RelationName>)> {
        let scope = self.scope.ok_or_else(|| no_such_relation(written))?;
        let path = &self.settings.search_path;
        let system = |schema| self.system_relation(schema, &written.name, scope);
        let is_in_view = !self.open_views.borrow().is_empty();
        // As in PostgreSQL, its catalogs come before the search path, unless that gives them a place.
        let first = written.schema.as_deref().or((!is_in_view && !path.lists("pg_catalog")).then_some("pg_catalog"));
        if let Some(relation) = first.and_then(system) {
            return Ok((relation?, None));
        }
        if let Some(name) = self.user_name(written, scope)?.filter(|name| !name.is_query_history()) {
            let relation = super::hidden_shards::leave_out(self.user_relation(&name, scope)?, &name, scope)
                .map_err(from_datafusion)?;
            return Ok((relation, scope.catalog.names.contains_key(&name).then_some(name)));
        }
        let is_searched = |schema: &&str| written.schema.is_none() && (is_in_view || path.lists(schema));
        let relation = SYSTEM_SCHEMAS.into_iter().filter(is_searched).find_map(system);
        Ok((relation.unwrap_or_else(|| self.sequence(written, scope))?, None))
    }

    /// A sequence can be read like a table of one row, though not by a view.
    fn sequence(&self, written: &WrittenName, scope: &QueryScope) -> Result<Arc<dyn TableProvider>> {
        if let Some(present) = &scope.present {
            system::sequence_query(written, present, self.settings)?;
        }
        let sql = system::sequence_query(written, &scope.catalog, self.settings)?;
        let sql = sql.filter(|_| self.open_views.borrow().is_empty()).ok_or_else(|| no_such_relation(written))?;
        self.view(OpenView { name: written.name.as_str().into(), bindings: BTreeMap::new() }, &sql).map(view_of)
    }

    fn system_relation(&self, schema: &str, name: &str, scope: &QueryScope) -> Option<Result<Arc<dyn TableProvider>>> {
        let declared = system::catalog(schema, name)?;
        self.session.was_asked.set(true);
        let stored = RelationName::new(schema, name);
        Some(match schema {
            _ if stored.is_query_history() && scope.catalog.names.contains_key(&stored) => self
                .user_relation(&stored, scope)
                .and_then(|rows| super::own_statements::only(rows, self.settings.role, scope).map_err(from_datafusion)),
            "silt" => Ok(system::table(declared, &self.sources.system, scope, self.settings)),
            _ => self.catalog_view(declared),
        })
    }

    fn catalog_view(&self, declared: &SystemRelation) -> Result<Arc<dyn TableProvider>> {
        let (name, has_table_oid) = (RelationName::new(declared.schema, declared.name), self.names_table_oid.get());
        let key = (name.clone(), has_table_oid);
        if let Some(relation) = self.catalogs.borrow().get(&key) {
            return Ok(Arc::clone(relation));
        }
        let rows = declared.query().map(|sql| self.view(OpenView { name, bindings: BTreeMap::new() }, sql));
        let relation = view_of(declared.complete(rows.transpose()?, has_table_oid).map_err(from_datafusion)?);
        self.catalogs.borrow_mut().insert(key, Arc::clone(&relation));
        Ok(relation)
    }

    /// The full name of the user's table or view, or of the substitute, that a name means.
    fn user_name(&self, written: &WrittenName, scope: &QueryScope) -> Result<Option<RelationName>> {
        if let Some(view) = self.open_views.borrow().last() {
            return Ok(view.bindings.get(written).cloned());
        }
        match scope.substitutes.iter().find(|(name, _)| WrittenName::from(name) == *written) {
            Some((name, _)) => Ok(Some(name.clone())),
            None => self.settings.search_path.find(&scope.catalog, self.settings.role, written),
        }
    }

    fn user_relation(&self, name: &RelationName, scope: &QueryScope) -> Result<Arc<dyn TableProvider>> {
        let substitute = scope.substitutes.iter().find(|(substituted, _)| substituted == name);
        let known = substitute.map(|(_, table)| Arc::clone(table)).or_else(|| self.found.borrow().get(name).cloned());
        let relation = match (known, scope.catalog.names.get(name)) {
            (Some(relation), _) => relation,
            (None, Some(Relation::Table(id))) => SiltTable::provider(self.sources.reader, &scope.snapshot, *id)?,
            (None, Some(Relation::View(view))) => {
                if let Some(error) = self.failed.borrow().get(name) {
                    return Err(error.clone());
                }
                let plan = self.view(OpenView { name: name.clone(), bindings: view.bindings() }, &view.query);
                let plan =
                    plan.inspect_err(|error| _ = self.failed.borrow_mut().insert(name.clone(), error.clone()))?;
                view_of(if view.is_barrier { barriers::around(plan) } else { plan })
            }
            (None, None) => return Err(no_such_relation(name)),
        };
        self.found.borrow_mut().insert(name.clone(), Arc::clone(&relation));
        self.named.borrow_mut().all.insert(name.clone());
        Ok(relation)
    }

    fn view(&self, view: OpenView, sql: &str) -> Result<LogicalPlan> {
        let name = view.name.clone();
        if self.open_views.borrow().len() >= MAX_VIEW_DEPTH
            || self.open_views.borrow().iter().any(|open| open.name == name)
        {
            return Err(Error::invalid(SqlState::TOO_COMPLEX, format!("view \"{name}\" is recursive, or too deep")));
        }
        self.open_views.borrow_mut().push(view);
        // The columns of a view must not depend on who reads it.
        let reader_names_table_oid = self.names_table_oid.replace(false);
        #[expect(clippy::disallowed_methods, reason = "a view's text was checked when it was printed")]
        let plan = parse_stored(sql).and_then(query_of).and_then(|(mut query, _)| {
            check_stored_dates(&*query, &self.settings.time_zone)?;
            pin_names(&mut query, Naming::Stored);
            self.bind_regclass_names(&mut query)?;
            // The arguments of a table function are computed at once.
            self.checking_instants(sql, || self.plan(query))
        });
        self.open_views.borrow_mut().pop();
        self.names_table_oid.set(reader_names_table_oid);
        let plan = plan.map_err(|error| error.context(format_args!("view \"{name}\"")))?;
        allow::check(&plan)?;
        Ok(plan)
    }

    /// An older view was not bound to these names, which could by now mean other relations.
    fn bind_regclass_names(&self, query: &mut ast::Query) -> Result<()> {
        let mut unbound = None;
        system::visit_regclass_names(query, |name| {
            let meant = self.open_views.borrow().last()?.bindings.get(&name).cloned();
            if meant.is_none() {
                unbound = Some(name);
            }
            meant
        });
        let Some(name) = unbound else { return Ok(()) };
        let message = format!("it is not bound to the relation \"{name}\", which it names as a regclass");
        Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message).with_hint("Create the view again."))
    }

    /// Refuses a view from data version 12 or less that reads a time with no zone as a `TIMESTAMPTZ`. The query has been analysed.
    pub(super) fn refuse_local_instants(&self) -> Result<()> {
        if self.instants.borrow().is_empty() {
            return Ok(());
        }
        for (name, relation) in self.found.borrow().clone() {
            let Some(view) = self.catalog().and_then(|catalog| catalog.view_named(&name)) else { continue };
            let Some(plan) = relation.get_logical_plan().filter(|_| self.local_instant_in(&view.query).is_some())
            else {
                continue;
            };
            // The literal may be the reader's, and be a date in the view.
            self.checking_instants(&view.query, || analyse_in(&StatementValues::default(), plan.into_owned(), self))
                .map_err(|error| error.context(format_args!("view \"{name}\"")))?;
        }
        Ok(())
    }

    /// Does some work on one view, and fails if that reads one of its literals as such an instant.
    fn checking_instants<T>(&self, sql: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let earlier = self.instants.take();
        let (done, local) = (work(), self.local_instant_in(sql));
        self.instants.borrow_mut().extend(earlier);
        local.map_or(done, |text| Err(local_instant(&text)))
    }

    fn local_instant_in(&self, sql: &str) -> Option<String> {
        let is_local = |text: &&String| sql.contains(*text) && with_offset(text, &self.settings.time_zone).is_some();
        self.instants.borrow().iter().find(is_local).cloned()
    }
}

fn view_of(plan: LogicalPlan) -> Arc<dyn TableProvider> {
    Arc::new(ViewTable::new(plan, None))
}

/// Whether a query needs a snapshot. `SELECT 1` does not, so it is answered even when the log has no leader.
pub(crate) fn names_a_relation(query: &ast::Query) -> bool {
    struct Finder;
    impl Visitor for Finder {
        type Break = ();

        fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
            match factor {
                ast::TableFactor::Table { args: None, .. } => ControlFlow::Break(()),
                ast::TableFactor::Table { name, .. } | ast::TableFactor::Function { name, .. }
                    if system::looks_up_names(&last_name(name)) =>
                {
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            }
        }

        /// The functions that look names up must see every acknowledged DDL too.
        fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
            let reads_catalog = match expr {
                ast::Expr::Cast { data_type, .. } => casts::oid_alias(data_type).is_some(),
                ast::Expr::Function(function) => system::looks_up_names(&last_name(&function.name)),
                ast::Expr::Identifier(word) => system::looks_up_names(&name_of(word)),
                _ => false,
            };
            if reads_catalog { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }
    }
    walk(query, &mut Finder).is_break()
}
