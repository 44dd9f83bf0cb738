//! What the names in a query mean.
//!
//! A name is looked up when the planner meets it, so a query costs the same among 2,000 tables as among two. Nothing
//! else can be found: no name means a file or a URL, and the only table functions are those on the lists.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::view::ViewTable;
use datafusion::catalog::{TableFunctionArgs, TableProvider};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue, TableReference};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, HigherOrderUDF, LogicalPlan, ScalarUDF, TableSource, WindowUDF, cast, lit,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::sql::planner::{SqlToRel, object_name_to_table_reference};
use datafusion::sql::sqlparser::ast::{self, Visitor};
use itertools::Itertools;
use silt_core::catalog::{Catalog, POLICY_ROW, Relation, RolePolicies};
use silt_core::error::SqlState;
use silt_core::names::{SYSTEM_SCHEMAS, WrittenName, no_such_relation};
use silt_core::{Error, RelationName, Result};
use silt_exec::settings::QuerySettings;
use silt_exec::statement::StatementValues;
use silt_scan::leaf::SiltTable;
use silt_scan::reader::TableReader;
use silt_sql::TimeZone;
use silt_sql::error::{from_datafusion, to_datafusion};
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::plan_walk::Walk;
use silt_sql::stored_dates::{check_stored_dates, local_instant, with_offset};
use silt_sql::walk::{walk, walk_expressions};
use silt_syntax::checks::{allow, growth, listed, qualifiers, width};
use silt_syntax::dialect::collectors::narrow_aggregated;
use silt_syntax::dialect::spellings::SessionInputs;
use silt_syntax::dialect::{
    ambiguous_names, casts, catalog_calls, key_groups, named_windows, namesakes, outer_names, repeated_names,
    result_names, rows, set_returning, short_aliases, spellings, times, whole_rows, wildcards, with_names,
};
use silt_syntax::tree::columns::{MergedType, NameLookup, StringType, VisibleColumns};
use silt_syntax::tree::names::{Naming, pin_names};
use silt_syntax::tree::parse::parse_stored;
use silt_syntax::tree::syntax::{last_name, name_of};

use super::common_tables;
use super::decorrelation::MarksLateral;
use super::session_values::SessionValues;
use super::typing::operands::TypeNames;
use super::typing::sides::settle_item;
use super::typing::{instants, merged_strings, text_types};
use super::workarounds::dependencies::FromItems;
use super::workarounds::series::NamesSeries;
use super::workarounds::{barriers, frames, grouping, ignored, lookalike_calls, using};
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
    /// The policies that each read of a table was given, or `None` if its reader is not bound.
    pub(crate) policies: BTreeMap<RelationRead, Option<RolePolicies>>,
    pub(crate) hides_rows: bool,
    /// Whether it is of the past, and a policy of today reads through a view what its reader may not.
    pub(crate) hides_details: bool,
    /// Whether it is of the past, and a policy of today reads other tables.
    pub(crate) reads_two_snapshots: bool,
}

/// A view that is being planned, or a table's policies. The names in its text mean what they meant when it was made.
pub(super) struct OpenView {
    pub name: RelationName,
    pub bindings: BTreeMap<WrittenName, RelationName>,
    /// The view with whose owner's rights it reads, if not with those of the query's role.
    pub through: Option<RelationName>,
    /// For policies, the rows that they judge.
    pub judged: Option<Arc<dyn TableProvider>>,
}

impl OpenView {
    /// One of the system's own, which names no relation of a user.
    fn unbound(name: RelationName) -> Self {
        Self { name, bindings: BTreeMap::new(), through: None, judged: None }
    }
}

/// A materialized view that is being planned. Its owner invokes the views under it, as a refresh does in PostgreSQL.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct OpenMaterialized {
    name: RelationName,
    /// Whether a view in between belongs to a role that lacks that owner's rights, and could get them by redefining its view.
    is_under_strangers_view: bool,
}

impl OpenMaterialized {
    /// The view that lends its owner's rights to a `security_invoker` view.
    fn into_lender(self, invoked: &RelationName) -> Result<RelationName> {
        if self.is_under_strangers_view {
            let message =
                format!("a materialized view cannot read \"{invoked}\" as its invoker through another role's view");
            return Err(Error::unsupported(message).with_hint("Let it read the tables, or give the views one owner."));
        }
        Ok(self.name)
    }
}

/// A table or view. A view may read other rows under a materialized view, so that is a part of its key.
type RelationKey = (RelationName, Option<OpenMaterialized>);
/// The same for a read of a table, whose policies may read such views.
type ReadKey = (RelationRead, Option<OpenMaterialized>);

/// One of PostgreSQL's catalogs, whether it has the column `tableoid`, and whether a user's view reads it.
type CatalogKey = (RelationName, bool, bool);

/// Where the planner finds the things that names refer to. This is all that it knows of the node.
#[derive(Clone)]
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
    pub(super) sources: Sources<'a>,
    pub(super) state: &'a SessionState,
    pub(crate) settings: &'a Arc<QuerySettings>,
    /// It is absent if the query names no relation, since such a query takes no snapshot.
    scope: Option<&'a QueryScope>,
    pub(super) statement: Arc<StatementValues>,
    pub(super) session: SessionInputs,
    found: RefCell<HashMap<RelationKey, Arc<dyn TableProvider>>>,
    catalogs: RefCell<HashMap<CatalogKey, Arc<dyn TableProvider>>>,
    /// The views that could not be planned. Several passes look each name up, so trying again would double the work at each level.
    failed: RefCell<HashMap<RelationKey, Error>>,
    /// The views that are being planned, outermost first.
    pub(super) open_views: RefCell<Vec<OpenView>>,
    /// The materialized view under which a query of the past has met the policies of today that are being planned.
    pub(super) materialized_above: Option<OpenMaterialized>,
    pub(super) named: RefCell<Named>,
    /// It is false for a query that is only described. Policies change no column.
    pub(super) applies_policies: bool,
    /// The tables that have been put under their policies.
    pub(super) permitted: RefCell<BTreeMap<ReadKey, Arc<dyn TableProvider>>>,
    /// Only while a generic plan is made.
    pub(super) session_values: RefCell<Option<SessionValues>>,
    /// Whether the text that is being planned names the column `tableoid`, which the catalogs have only then.
    names_table_oid: Cell<bool>,
    /// Whether a `ROW` is written out. Otherwise any row is a table's, whose type a driver would not know, and so is sent as text.
    pub(super) makes_records: Cell<bool>,
    /// How many names and marks have been given to `WITH` queries.
    pub(super) numbers: Cell<usize>,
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
        let newest = scope.map(|scope| Arc::clone(scope.present.as_ref().unwrap_or(&scope.catalog)));
        let shown = settings.with_roles_in(&newest.unwrap_or_else(|| sources.system.log().latest().catalog).access);
        Self {
            sources,
            state,
            settings,
            scope,
            session: SessionInputs::new(shown, Arc::clone(&statement)),
            statement,
            found: RefCell::default(),
            catalogs: RefCell::default(),
            failed: RefCell::default(),
            open_views: RefCell::default(),
            materialized_above: None,
            named: RefCell::default(),
            applies_policies: true,
            permitted: RefCell::default(),
            session_values: RefCell::default(),
            names_table_oid: Cell::new(false),
            makes_records: Cell::new(false),
            numbers: Cell::new(0),
            instants: RefCell::default(),
        }
    }

    /// For a query that will never be run.
    pub(crate) fn only_describing(self) -> Self {
        Self { applies_policies: false, ..self }
    }

    pub(crate) fn named(&self) -> Named {
        self.named.borrow().clone()
    }

    /// Counts a relation among those that were named, though no plan reads it.
    pub(crate) fn note_named(&self, name: &ast::ObjectName) {
        drop(object_name_to_table_reference(name.clone(), true).and_then(|name| self.get_table_source(name)));
    }

    /// Whether the query is one of those that a write statement runs.
    pub(crate) fn is_in_write(&self) -> bool {
        self.settings.statement.strong_count() > 0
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

    pub(crate) fn catalog(&self) -> Option<&'a Catalog> {
        self.scope.map(|scope| &*scope.catalog)
    }

    /// An internal function that reads this query's catalog.
    pub(super) fn catalog_function(&self, name: &str) -> Arc<ScalarUDF> {
        self.get_function_meta(name).expect("it is listed")
    }

    /// DataFusion's first plan of a query or a view.
    pub(super) fn plan(&self, query: Box<ast::Query>) -> Result<LogicalPlan> {
        self.plan_as_shown(query).map_err(|error| {
            let named = self.named.borrow();
            let mut tables = named.all.iter().filter_map(|name| self.catalog()?.table_named(name));
            tables.find_map(|table| table.explain_missing_column(&error)).unwrap_or(error)
        })
    }

    fn plan_as_shown(&self, mut query: Box<ast::Query>) -> Result<LogicalPlan> {
        let declared = with_names::make_unique(&mut query, &self.numbers)?;
        allow::check_size(&query)?;
        let schema_of = |written: &WrittenName| Some(self.user_name(written, self.scope?).ok()??.schema().to_owned());
        let is_view = !self.open_views.borrow().is_empty();
        // A write is checked as a whole, before it becomes queries.
        if !is_view && !self.is_in_write() {
            qualifiers::check_qualifiers(&query, &|written| self.user_name(written, self.scope?).ok()?)?;
        }
        namesakes::tell_apart(&mut query, &schema_of)?;
        listed::check_names(&query, is_view)?;
        self.names_table_oid.update(|earlier| earlier || names_table_oid(&query));
        self.makes_records.update(|earlier| earlier || writes_a_row(&query));
        // A stored view keeps the meaning and the names that it had.
        if !is_view {
            width::check(&query, self)?;
            narrow_aggregated(&mut query);
            wildcards::name_subqueries(&mut query, self);
            ambiguous_names::refuse(&query, self)?;
        }
        catalog_calls::spell_out(&mut query)?;
        named_windows::keep_aggregation(&mut query, self);
        frames::with_plain_offsets(&mut query, |query| spellings::respell(query, &self.session))?;
        ignored::check(&query, is_view, self)?;
        lookalike_calls::tell_apart(&mut query, self);
        wildcards::spell_out(&mut query, is_view, self);
        short_aliases::complete(&mut query, is_view, self);
        let written_names = if is_view { None } else { VisibleColumns::new(self).of_query(&query).ok() };
        result_names::resolve(&mut query, is_view, self)?;
        let may_merge = using::may_merge(&mut query);
        let finish = |mut query: Box<ast::Query>, merged_type, right_kept: &[[ast::Expr; 2]]| {
            using::spell_out(&mut query, merged_type, self)?;
            merged_strings::keep_right_sides(&mut query, right_kept);
            if may_merge {
                // The merged columns have become aliases, which may hide the columns that they were made of.
                result_names::resolve(&mut query, is_view, self)?;
            }
            whole_rows::spell_out(&mut query, self)?;
            outer_names::qualify(&mut query, self, &schema_of)?;
            grouping::spell_out(&mut query, is_view)?;
            key_groups::spell_out(&mut query, self);
            rows::spell_out(&mut query)?;
            let is_alias = |name: &str| self.get_function_meta(name).is_some_and(|function| function.name() != name);
            growth::check_aliases(&query, is_alias).map_err(from_datafusion)?;
            growth::check_named_items(&query).map_err(from_datafusion)?;
            let plan =
                SqlToRel::new(self).sql_statement_to_plan(ast::Statement::Query(query)).map_err(from_datafusion)?;
            // The copies of nested `WITH` queries can make a huge plan of a short text, and what follows walks them all.
            if !declared.is_empty() {
                allow::check(&plan)?;
            }
            Ok::<_, Error>(plan)
        };
        let copy = may_merge.then(|| query.clone());
        let mut plan = finish(query, MergedType::OfOneSide, &[]);
        let is_misspelled = |error: &Error| error.sql_state().0.starts_with(b"42");
        let types_of = |rows: &LogicalPlan| {
            let resolved = text_types::resolve(rows.clone(), &|name| self.catalog_function(name));
            resolved.into_iter().flat_map(|(_, types)| types).collect()
        };
        if let Some(mut query) = copy {
            let strings =
                plan.as_ref().map_or_else(|_| Vec::new(), |plan| merged_strings::joined_strings(plan, types_of));
            merged_strings::refuse_unsure_sides(&strings, using::merged_names(&mut query))?;
            let right_kept = merged_strings::with_right_side_kept(&strings);
            let strings = merged_strings::types_in_right_joins(&strings);
            let has_chars = strings.iter().any(|pair| !pair.iter().map(|&ty| ty == Some(StringType::Char)).all_equal());
            let first_allowed = |ways: &[MergedType]| {
                ways.iter()
                    .map(|&way| finish(query.clone(), way, &right_kept))
                    .find(|plan| !plan.as_ref().is_err_and(is_misspelled))
            };
            let ways_to_retype = using::ways_to_retype(&strings);
            if let Some(retyped) = first_allowed(&ways_to_retype).filter(|it| has_chars || it.is_ok()) {
                plan = retyped;
            // A stored view may keep the name of another type, but not other values.
            } else if has_chars || (!ways_to_retype.is_empty() && !is_view) {
                let message = "this GROUP BY must have the column that the right join merges, or ON in place of USING";
                return Err(Error::unsupported(message));
            // The first is PostgreSQL's way. A stored view may group by a column that only the second allows.
            } else if (!right_kept.is_empty()
                || plan.as_ref().map_or_else(is_misspelled, using::joins_unlike_namesakes))
                && let Some(widened) = first_allowed(&[MergedType::OfWiderSide, MergedType::Common])
            {
                plan = widened;
            } else if !right_kept.is_empty() {
                return Err(Error::unsupported(
                    "this GROUP BY must have the column that USING merges, and not that of a side",
                ));
            }
        }
        let plan = repeated_names::restore(plan?, &written_names.unwrap_or_default())?;
        // The plan includes those of its views.
        if !is_view {
            set_returning::refuse_sets_of_rows(&plan)?;
        }
        let is_shared = !is_view && self.statement.keeps_common_tables();
        let plan = common_tables::mark(plan, &declared, is_shared, &self.numbers).map_err(from_datafusion)?;
        if let Some(query) = self.settings.rerun_as.filter(|_| !is_view) {
            return common_tables::mark_subqueries(plan, query).map(|marked| marked.data).map_err(from_datafusion);
        }
        if self.settings.chooses_rows
            && !is_view
            && common_tables::mark_subqueries(plan.clone(), "").map_err(from_datafusion)?.transformed
        {
            self.statement.note_unkept_subquery();
        }
        Ok(plan)
    }

    /// Returns what a name means. If that is a table or view of the catalog, its full name is returned too.
    fn find(&self, written: &WrittenName) -> Result<(Arc<dyn TableProvider>, Option<RelationName>)> {
        let scope = self.scope.ok_or_else(|| no_such_relation(written))?;
        if let Some(judged) = self.open_views.borrow().last().and_then(|open| open.judged.as_ref())
            && (&written.schema, &*written.name) == (&None, POLICY_ROW)
        {
            return Ok((Arc::clone(judged), None));
        }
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
            let relation = self.permitted_rows(relation, &self.read_of(name.clone()), scope)?;
            return Ok((relation, scope.catalog.names.contains_key(&name).then_some(name)));
        }
        let is_searched = |schema: &&str| written.schema.is_none() && (is_in_view || path.lists(schema));
        let relation = SYSTEM_SCHEMAS.into_iter().filter(is_searched).find_map(system);
        Ok((relation.unwrap_or_else(|| self.sequence(written, scope))?, None))
    }

    /// A read of this relation by the text that is being planned.
    fn read_of(&self, name: RelationName) -> RelationRead {
        let open_views = self.open_views.borrow();
        let through = open_views.last().and_then(|view| view.through.clone());
        RelationRead { name, through, is_named: open_views.is_empty() }
    }

    /// A sequence can be read like a table of one row, though not by a view.
    fn sequence(&self, written: &WrittenName, scope: &QueryScope) -> Result<Arc<dyn TableProvider>> {
        if let Some(present) = &scope.present {
            system::sequence_query(written, present, self.settings)?;
        }
        let sql = system::sequence_query(written, &scope.catalog, self.settings)?;
        let sql = sql.filter(|_| self.open_views.borrow().is_empty()).ok_or_else(|| no_such_relation(written))?;
        self.view(OpenView::unbound(written.name.as_str().into()), &sql).map(view_of)
    }

    fn system_relation(&self, schema: &str, name: &str, scope: &QueryScope) -> Option<Result<Arc<dyn TableProvider>>> {
        let declared = system::catalog(schema, name)?;
        self.session.was_asked.set(true);
        let stored = RelationName::new(schema, name);
        Some(match schema {
            _ if stored.is_query_history() && scope.catalog.names.contains_key(&stored) => self
                .user_relation(&stored, scope)
                .and_then(|rows| super::own_statements::only(rows, self.settings.role, scope).map_err(from_datafusion)),
            "silt" => {
                let present = scope.present.as_ref().filter(|_| self.is_in_users_view());
                present
                    .map_or(Ok(()), |now| system::check_rights_shown(name, &scope.catalog, now, self.settings))
                    .map(|()| system::table(declared, &self.sources.system, scope, &self.session.settings))
            }
            _ => self.catalog_view(declared),
        })
    }

    fn is_in_users_view(&self) -> bool {
        let open_views = self.open_views.borrow();
        let is_view = |name| self.catalog().is_some_and(|catalog| catalog.view_named(name).is_some());
        open_views.iter().any(|open| open.judged.is_some() || is_view(&open.name))
    }

    fn catalog_view(&self, declared: &SystemRelation) -> Result<Arc<dyn TableProvider>> {
        let (name, has_table_oid) = (RelationName::new(declared.schema, declared.name), self.names_table_oid.get());
        let key = (name.clone(), has_table_oid, self.is_in_users_view());
        if let Some(relation) = self.catalogs.borrow().get(&key) {
            return Ok(Arc::clone(relation));
        }
        let rows = declared.query().map(|sql| self.view(OpenView::unbound(name), sql));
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
            None if let Some(past) = &scope.past => past.find(&self.settings.search_path, written),
            None => self.settings.search_path.find(&scope.catalog, self.settings.role, written),
        }
    }

    fn user_relation(&self, name: &RelationName, scope: &QueryScope) -> Result<Arc<dyn TableProvider>> {
        let substitute = scope.substitutes.iter().find(|(substituted, _)| substituted == name);
        let key = (name.clone(), scope.catalog.view_named(name).and_then(|_| self.open_materialized_view()));
        let known = substitute.map(|(_, table)| Arc::clone(table)).or_else(|| self.found.borrow().get(&key).cloned());
        let relation = match (known, scope.catalog.names.get(name)) {
            (Some(relation), _) => relation,
            (None, Some(Relation::Table(id))) => SiltTable::provider(self.sources.reader, &scope.snapshot, *id)?,
            (None, Some(Relation::View(view))) => {
                let refusal = scope.past.as_ref().and_then(|past| past.refusals.get(name));
                if let Some(error) = refusal.or(self.failed.borrow().get(&key)) {
                    return Err(error.clone());
                }
                let through = match view.is_invoker {
                    true => self.materialized_within(name, key.1.clone()).map(|it| it.into_lender(name)).transpose()?,
                    false => Some(name.clone()),
                };
                let open = OpenView { name: name.clone(), bindings: view.bindings(), through, judged: None };
                let plan = self.with_names_of_its_time(|| self.view(open, &view.query));
                let plan = plan.inspect_err(|error| _ = self.failed.borrow_mut().insert(key.clone(), error.clone()))?;
                view_of(if view.hides_rows() { barriers::around(plan) } else { plan })
            }
            (None, None) => return Err(no_such_relation(name)),
        };
        self.found.borrow_mut().insert(key, Arc::clone(&relation));
        self.named.borrow_mut().all.insert(name.clone());
        Ok(relation)
    }

    /// The innermost materialized view that is being planned.
    pub(super) fn open_materialized_view(&self) -> Option<OpenMaterialized> {
        let open_views = self.open_views.borrow();
        let views = open_views.iter().filter(|open| open.judged.is_none());
        views.fold(self.materialized_above.clone(), |above, open| self.materialized_within(&open.name, above))
    }

    /// The same inside a view, given what it is outside.
    fn materialized_within(&self, name: &RelationName, above: Option<OpenMaterialized>) -> Option<OpenMaterialized> {
        // The catalog of the past has today's views as plain ones.
        let catalog = self.scope.map(|scope| scope.past.as_ref().map_or(&scope.catalog, |past| &past.now))?;
        let Some(view) = catalog.view_named(name) else { return above };
        if view.is_materialized {
            return Some(OpenMaterialized { name: name.clone(), is_under_strangers_view: false });
        }
        let (mut open, access) = (above?, &catalog.access);
        open.is_under_strangers_view |=
            !access.has_rights_of(access.relation(name).owner, access.relation(&open.name).owner);
        Some(open)
    }

    /// Plans a user's view or policy, for which roles have the names that they had in the snapshot.
    pub(super) fn with_names_of_its_time<T>(&self, plan: impl FnOnce() -> T) -> T {
        let both = |scope: &QueryScope| Some([&scope.catalog.access, &scope.present.as_ref()?.access].map(Arc::clone));
        let of_reader = self.session.roles_then_and_now.replace(self.scope.and_then(both));
        let plan = plan();
        self.session.roles_then_and_now.replace(of_reader);
        plan
    }

    fn view(&self, view: OpenView, sql: &str) -> Result<LogicalPlan> {
        let is_in_policy = self.open_views.borrow().iter().any(|open| open.judged.is_some());
        if self.open_views.borrow().iter().any(|open| open.name == view.name) {
            let state = if is_in_policy { SqlState::INVALID_OBJECT_DEFINITION } else { SqlState::TOO_COMPLEX };
            return Err(Error::invalid(state, format!("view \"{}\" is recursive", view.name)));
        }
        #[expect(clippy::disallowed_methods, reason = "a view's text was checked when it was printed")]
        self.stored_query(view, sql, parse_stored(sql).and_then(query_of).map(|(query, _)| query))
    }

    /// `sql` is the text of a view's `query`.
    pub(super) fn stored_query(
        &self,
        view: OpenView,
        sql: &str,
        query: Result<Box<ast::Query>>,
    ) -> Result<LogicalPlan> {
        let (name, kind) = (view.name.clone(), if view.judged.is_some() { "a policy of" } else { "view" });
        if self.open_views.borrow().len() >= MAX_VIEW_DEPTH {
            return Err(Error::invalid(SqlState::TOO_COMPLEX, format!("{kind} \"{name}\" is recursive, or too deep")));
        }
        self.open_views.borrow_mut().push(view);
        // The columns of a view must not depend on who reads it.
        let reader_names_table_oid = self.names_table_oid.replace(false);
        let plan = query.and_then(|mut query| {
            check_stored_dates(&*query, &self.settings.time_zone)?;
            pin_names(&mut query, Naming::Stored);
            self.bind_regclass_names(&mut query)?;
            // The arguments of a table function are computed at once.
            self.checking_instants(sql, || self.plan(query))
        });
        self.open_views.borrow_mut().pop();
        self.names_table_oid.set(reader_names_table_oid);
        let plan = plan.map_err(|error| error.context(format_args!("{kind} \"{name}\"")))?;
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
        for ((name, _), relation) in self.found.borrow().clone() {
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

    /// The argument of a table function, as the literal that it must be.
    fn constant(&self, argument: Expr) -> DataFusionResult<Expr> {
        let context = SimplifyContext::builder().with_config_options(Arc::clone(self.state.config_options())).build();
        growth::check_expression(&argument)?;
        let (simplifier, nothing) = (ExprSimplifier::new(context), DFSchema::empty());
        let argument = argument.transform_up(|expr| listed::resolve(expr, &nothing).map(Transformed::yes))?.data;
        let argument = match argument.get_type(&nothing)? {
            // A parameter also has this type while its statement is being described.
            DataType::Null => lit(ScalarValue::Null),
            ty if ty.is_integer() => cast(argument, DataType::Int64),
            _ => argument,
        };
        let argument = simplifier.coerce(argument, &nothing)?;
        instants::note_in(&argument, &[], &mut self.instants.borrow_mut())?;
        let argument = super::typing::strict::apply_to(argument, &nothing, &self.settings.time_zone)?;
        // DataFusion's table functions know only the null that has no type.
        let argument = simplifier.simplify(argument)?;
        Ok(if argument.as_literal().is_some_and(ScalarValue::is_null) { lit(ScalarValue::Null) } else { argument })
    }
}

pub(super) fn view_of(plan: LogicalPlan) -> Arc<dyn TableProvider> {
    Arc::new(ViewTable::new(plan, None))
}

fn names_table_oid(query: &ast::Query) -> bool {
    let is_it = |word: &ast::Ident| word.value.eq_ignore_ascii_case(system::TABLE_OID_COLUMN);
    let found = walk_expressions(query, |expr| match expr {
        ast::Expr::Identifier(word) if is_it(word) => ControlFlow::Break(()),
        ast::Expr::CompoundIdentifier(words) if words.last().is_some_and(is_it) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn writes_a_row(query: &ast::Query) -> bool {
    let found = walk_expressions(query, |expr| match expr {
        ast::Expr::Tuple(_) => ControlFlow::Break(()),
        ast::Expr::Function(call) if last_name(&call.name) == "row" => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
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

fn written_name(name: &TableReference) -> Result<WrittenName> {
    WrittenName::from_parts(&name.to_vec())
}

impl times::SeriesPlanner for Relations<'_> {
    fn zone(&self) -> &TimeZone {
        &self.settings.time_zone
    }

    fn constant(&self, expr: Expr) -> DataFusionResult<Expr> {
        Relations::constant(self, expr)
    }

    fn integers(&self, start_stop_step: [i64; 3]) -> DataFusionResult<Arc<dyn TableProvider>> {
        let series = datafusion::functions_table::generate_series();
        series.create_table_provider_with_args(TableFunctionArgs::new(&start_stop_step.map(lit), self.state))
    }
}

impl NameLookup for Relations<'_> {
    fn column_names(&self, name: &ast::ObjectName) -> Option<Vec<String>> {
        let (table, _) =
            self.find(&written_name(&object_name_to_table_reference(name.clone(), true).ok()?).ok()?).ok()?;
        Some(table.schema().fields().iter().map(|field| field.name().clone()).collect())
    }

    fn key_names(&self, name: &ast::ObjectName) -> Option<Vec<String>> {
        let reference = object_name_to_table_reference(name.clone(), true).ok()?;
        let (_, name) = self.find(&written_name(&reference).ok()?).ok()?;
        let schema = &self.catalog()?.table_named(&name?)?.schema;
        Some(schema.columns.iter().filter(|column| schema.key.contains(&column.id)).map(|it| it.name.clone()).collect())
    }

    fn is_aggregate(&self, name: &str) -> bool {
        self.get_aggregate_meta(name).is_some()
    }

    fn is_scalar_function(&self, name: &str) -> bool {
        self.get_function_meta(name).is_some()
    }
}

impl ContextProvider for Relations<'_> {
    fn get_table_source(&self, name: TableReference) -> DataFusionResult<Arc<dyn TableSource>> {
        let written = written_name(&name).map_err(to_datafusion)?;
        let (table, full_name) = self.find(&written).map_err(to_datafusion)?;
        // This is the only way for a relation to get into a plan.
        if let Some(name) = full_name {
            let (read, mut named) = (self.read_of(name), self.named.borrow_mut());
            if read.is_named {
                named.directly.insert(written, read.name.clone());
            }
            named.reads.insert(read);
        }
        let redrawn = table.get_logical_plan().map(|view| common_tables::for_another_reading(&view, &self.numbers));
        Ok(provider_as_source(redrawn.transpose()?.flatten().map_or(table, view_of)))
    }

    fn get_table_function_source(&self, name: &str, arguments: Vec<Expr>) -> DataFusionResult<Arc<dyn TableSource>> {
        let name = name.to_lowercase();
        let function = self.sources.functions.table_functions().get(&name).filter(|_| LISTS.function(&name).is_some());
        let function = function.ok_or_else(|| to_datafusion(listed::no_such_function(&name)))?;
        if name == "generate_series"
            && let Some(times) = times::series(&arguments, self)?
        {
            return Ok(provider_as_source(times));
        }
        let arguments =
            arguments.into_iter().map(|argument| self.constant(argument)).collect::<DataFusionResult<Vec<_>>>()?;
        function.create_table_provider_with_args(TableFunctionArgs::new(&arguments, self.state)).map(provider_as_source)
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> DataFusionResult<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    /// DataFusion asks at each operator, whose type it then works out from all that lies below.
    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        silt_host::memory::stop_point();
        self.state.expr_planners()
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        static PLANNERS: LazyLock<[Arc<dyn RelationPlanner>; 3]> =
            LazyLock::new(|| [Arc::new(MarksLateral), Arc::new(NamesSeries), Arc::new(FromItems(settle_item))]);
        &*PLANNERS
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(TypeNames))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        if let Some(operator) = name.strip_prefix(listed::PREFIX_OPERATOR) {
            return LISTS.overloaded(Kind::Operator, operator);
        }
        let Some(name) = LISTS.registered_name(name) else { return LISTS.overloaded(Kind::Function, name) };
        self.sources.functions.scalar_functions().get(name).cloned().or_else(|| {
            let latest = || self.sources.system.log().latest().catalog;
            let catalog = self.scope.map_or_else(latest, |scope| Arc::clone(&scope.catalog));
            // Whoever wrote a view must not change the session of its reader.
            let shown = &self.session.settings;
            let settings = match self.settings.changes {
                Some(_) if !self.open_views.borrow().is_empty() => {
                    &Arc::new(QuerySettings { changes: None, ..QuerySettings::clone(shown) })
                }
                _ => shown,
            };
            let present = self.scope.and_then(|scope| scope.present.clone());
            let is_in_view = self.is_in_users_view();
            let function = system::function(name, catalog, present, is_in_view, settings, super::STORED_PARSER)?;
            self.session.was_asked.set(true);
            Some(function)
        })
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.sources.functions.aggregate_functions().get(LISTS.registered_name(name)?).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.sources.functions.window_functions().get(LISTS.registered_name(name)?).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.state.config_options()
    }

    // DataFusion suggests one of these when a listed function is called in the wrong way, such as `rank()` without `OVER`.
    fn udf_names(&self) -> Vec<String> {
        LISTS.public_names()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udwf_names(&self) -> Vec<String> {
        LISTS.public_names()
    }
}
