//! An optimised plan with placeholders for its values, and stand-ins for its tables.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::{
    Between, BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, TableScan, Volatility, lit,
};
use silt_core::TableId;
use silt_core::catalog::Catalog;
use silt_exec::materialized::Materialized;
use silt_exec::settings::QuerySettings;
use silt_exec::shortcut::constant_row;
use silt_matching::SubtotalsTable;
use silt_scan::leaf::{OneRow, OneRowPlan, SiltTable};
use silt_scan::reader::{ReadSnapshot, TableReader};
use silt_sql::plan_walk::{Walk, WalkPlan};

use super::derived::{DerivedKind, DerivedPlans};
use super::kept_plans::{Kept, Layouts, PlanWeight, StandIn};
use super::resolved::ResolvedNames;
use super::shape::{QueryShape, ValueSpelling, exact_value};
use crate::planner::parameter_places::index_in;
use crate::planner::session_values::{SessionValue, SessionValues};
use crate::planner::{Relations, analyse};
use crate::planner::{optimise, stoppable};
use crate::request::{QueryScope, ResultColumn};
use crate::rights::RelationRead;

pub(crate) struct GenericPlan {
    pub plan: LogicalPlan,
    pub columns: Vec<ResultColumn>,
    /// All roles share the plan, so each query checks its own rights to these.
    pub reads: BTreeSet<RelationRead>,
    /// The type of each placeholder.
    pub(super) types: Vec<DataType>,
    /// What its policies ask of the session. Their placeholders come after the query's own.
    session_values: Vec<SessionValue>,
    /// The plan is valid while these mean the same.
    names: ResolvedNames,
    pub(super) layouts: Layouts,
    pub derived: DerivedPlans<Self>,
    pub(super) weight: PlanWeight,
    needs_snapshot: bool,
    has_taken_shortcut: AtomicBool,
    one_row: Option<Arc<OneRowPlan>>,
}

impl Kept for GenericPlan {
    fn held_bytes(&self) -> u64 {
        self.weight.total_bytes()
    }
}

/// A generic plan, with one query's values and tables.
pub(crate) struct BoundPlan {
    pub generic: Arc<GenericPlan>,
    pub values: Vec<ScalarValue>,
    pub(super) subtotals: Vec<SubtotalsTable>,
    pub plan: LogicalPlan,
}

impl GenericPlan {
    /// Plans and optimises a shape. Returns `None` if the plan would depend on anything besides the shape and the catalog.
    pub fn make(shape: &QueryShape, relations: Relations<'_>) -> Option<Self> {
        let query = shape.query()?;
        let mut spellings = shape.key.spellings.clone();
        relations.session_values.replace(Some(SessionValues { earlier: spellings.len(), taken: Vec::new() }));
        let (plan, columns) = stoppable(|| analyse(relations.plan(query)?, &relations)).ok()?;
        let state = relations.state;
        let session_values = relations.session_values.take()?.taken;
        spellings.extend(session_values.iter().map(|_| ValueSpelling::Quoted));
        let types = types_of_placeholders(&plan, &spellings)?;
        if relations.depends_on_session() || !is_reusable(&plan).ok()? {
            return None;
        }
        let plan = optimise(plan, state).ok()?;
        Some(Self { session_values, ..Self::of_optimised(plan, columns, types, &relations)? })
    }

    /// Optimises the plan of a query that has no placeholders, if that depends on nothing but its text and the catalog.
    /// Returns the optimised plan, and a generic one that is right for any later query with the same text.
    pub fn of_text(
        plan: &LogicalPlan,
        columns: &[ResultColumn],
        relations: &Relations<'_>,
    ) -> Option<(LogicalPlan, Option<Self>)> {
        if relations.depends_on_session() || depends_on_moment(plan).ok()? {
            return None;
        }
        let plan = optimise(plan.clone(), relations.state).ok()?;
        let is_reusable = is_reusable(&plan).ok()? && (relations.catalog().is_some() || is_small_constant(&plan));
        let generic = is_reusable.then(|| Self::of_optimised(plan.clone(), columns.to_vec(), Vec::new(), relations));
        Some((plan, generic.flatten()))
    }

    fn of_optimised(
        plan: LogicalPlan,
        columns: Vec<ResultColumn>,
        types: Vec<DataType>,
        relations: &Relations<'_>,
    ) -> Option<Self> {
        let catalog = relations.catalog();
        let plan = rewrite(plan, |table| SiltTable::from_provider(table).map(StandIn::for_table), |_| None).ok()?;

        let named = relations.named();
        let names = ResolvedNames::of(&named, catalog)?;
        Some(Self {
            weight: PlanWeight::of(&plan, names.bytes_of_views()).ok()?,
            one_row: OneRowPlan::read(&plan, |scan| catalog?.tables.get(&table_of_scan(scan)?).cloned()),
            plan,
            columns,
            reads: named.reads,
            types,
            session_values: Vec::new(),
            names,
            layouts: Layouts::default(),
            needs_snapshot: catalog.is_some(),
            has_taken_shortcut: AtomicBool::new(false),
            derived: DerivedPlans::new(),
        })
    }

    /// A plan that is run in place of this one, with more placeholders for values such as `more`. It is valid while this one is.
    pub fn derive(
        &self,
        kind: DerivedKind,
        more: &[ScalarValue],
        plan: impl FnOnce() -> Option<LogicalPlan>,
    ) -> Option<Arc<Self>> {
        let make = || {
            let plan = plan()?;
            let types = self.types.iter().cloned().chain(more.iter().map(ScalarValue::data_type)).collect();
            let (columns, reads, names, layouts) = Default::default();
            Some(Self {
                weight: self.weight.derive(&plan).ok()?,
                plan,
                columns,
                reads,
                types,
                session_values: Vec::new(),
                names,
                layouts,
                needs_snapshot: true,
                one_row: None,
                has_taken_shortcut: AtomicBool::new(false),
                derived: DerivedPlans::new(),
            })
        };
        self.derived.get_or_make(kind, make, |kept| kept.weight.add_copy())
    }

    /// Notes that a query with this plan has needed no operators, so the next will probably need none either.
    pub fn note_shortcut(&self) {
        self.has_taken_shortcut.store(true, Relaxed);
    }

    pub fn has_taken_shortcut(&self) -> bool {
        self.has_taken_shortcut.load(Relaxed)
    }

    /// The plan as it stands, if it was made without a snapshot, and so is valid under any catalog.
    pub fn without_snapshot(self: &Arc<Self>) -> Option<BoundPlan> {
        (!self.needs_snapshot).then(|| BoundPlan {
            generic: self.clone(),
            values: Vec::new(),
            subtotals: Vec::new(),
            plan: self.plan.clone(),
        })
    }

    /// Whether the plan is still valid for a session with these settings, under this catalog.
    pub fn holds_in(&self, catalog: &Catalog, settings: &QuerySettings) -> bool {
        self.names.hold_in(catalog, settings)
    }

    /// Fills in one query's values, and its snapshot's tables. The plan must be [valid](Self::holds_in) under that snapshot's
    /// catalog. Returns `None` if a value does not fit its column's type.
    pub fn bind(
        self: Arc<Self>,
        shape: &QueryShape,
        settings: &QuerySettings,
        reader: &TableReader,
        scope: &QueryScope,
    ) -> Option<BoundPlan> {
        let values = self.values(shape, settings, scope)?;
        self.bind_values(values, reader, &scope.snapshot)
    }

    fn values(&self, shape: &QueryShape, settings: &QuerySettings, scope: &QueryScope) -> Option<Vec<ScalarValue>> {
        let mut values = shape.values(&self.types, &settings.time_zone)?;
        for value in &self.session_values {
            values.push(exact_value(value.text(settings, scope)?, &self.types[values.len()], &settings.time_zone)?);
        }
        Some(values)
    }

    /// The look-up that [`Self::bind`] would come to, if the plan is for one row by its key. A plan of a text has no shape.
    pub fn one_row(
        &self,
        shape: Option<&QueryShape>,
        settings: &QuerySettings,
        reader: &TableReader,
        scope: &QueryScope,
    ) -> Option<OneRow> {
        let plan = self.one_row.as_ref()?;
        let values = shape.map_or(Some(Vec::new()), |shape| self.values(shape, settings, scope))?;
        plan.bind(|expr| values.get(placeholder(expr)?), reader, &scope.snapshot)
    }

    /// As [`Self::bind`], with a value for each placeholder.
    pub fn bind_values(
        self: Arc<Self>,
        values: Vec<ScalarValue>,
        reader: &TableReader,
        snapshot: &ReadSnapshot,
    ) -> Option<BoundPlan> {
        self.bind_with(values, Vec::new(), reader, snapshot)
    }

    /// The same, for a plan that reads these subtotals.
    pub fn bind_with(
        self: Arc<Self>,
        values: Vec<ScalarValue>,
        subtotals: Vec<SubtotalsTable>,
        reader: &TableReader,
        snapshot: &ReadSnapshot,
    ) -> Option<BoundPlan> {
        let table = |stand_in: Arc<dyn TableProvider>| {
            if let Some(filled) = SubtotalsTable::in_place_of(&*stand_in, &subtotals) {
                return Some(Arc::new(filled.clone()) as _);
            }
            SiltTable::provider(reader, snapshot, (&*stand_in as &dyn Any).downcast_ref::<StandIn>()?.table).ok()
        };
        let plan = rewrite(self.plan.clone(), table, |index| Some(lit(values[index].clone()))).ok()?;
        Some(BoundPlan { generic: self, values, subtotals, plan })
    }
}

/// The stored table that a scan reads, in a plan of either kind.
pub(crate) fn table_of_scan(scan: &TableScan) -> Option<TableId> {
    let table = source_as_provider(&scan.source).ok()?;
    let stand_in = (&*table as &dyn Any).downcast_ref::<StandIn>().map(|it| it.table);
    stand_in.or_else(|| Some(SiltTable::from_provider(table)?.id()))
}

pub(crate) fn with_values(plan: LogicalPlan, values: &[ScalarValue]) -> Result<LogicalPlan> {
    rewrite(plan, Some, |index| values.get(index).cloned().map(lit))
}

/// The same plan over other tables, and with other expressions for its placeholders. No column changes its type or name.
pub(super) fn rewrite(
    plan: LogicalPlan,
    mut table: impl FnMut(Arc<dyn TableProvider>) -> Option<Arc<dyn TableProvider>>,
    operand: impl Fn(usize) -> Option<Expr>,
) -> Result<LogicalPlan> {
    let replace = |expr: Expr| {
        Ok(match placeholder(&expr).and_then(&operand) {
            Some(operand) => Transformed::yes(operand),
            None => Transformed::no(expr),
        })
    };
    let rewritten = plan.transform_up(|mut node| {
        if let LogicalPlan::TableScan(scan) = &mut node {
            let other = table(source_as_provider(&scan.source)?);
            scan.source = provider_as_source(other.ok_or_else(|| internal_datafusion_err!("a strange table"))?);
        }
        Ok(Transformed::yes(node.map_exprs(|root| root.transform_up(replace))?.data))
    });
    rewritten.data()
}

fn is_small_constant(plan: &LogicalPlan) -> bool {
    const MAX_BYTES: usize = 64 << 10;
    constant_row(plan).is_some_and(|row| row.get_array_memory_size() <= MAX_BYTES)
}

fn placeholder(expr: &Expr) -> Option<usize> {
    if let Expr::Placeholder(placeholder) = expr { index_in(&placeholder.id) } else { None }
}

/// Finds the type of each placeholder. Returns `None` unless every use of every placeholder is a comparison, in a filter, with
/// a column whose type suits the way in which the value was written.
fn types_of_placeholders(plan: &LogicalPlan, spellings: &[ValueSpelling]) -> Option<Vec<DataType>> {
    use Operator::*;
    let mut types = vec![None; spellings.len()];
    // Each use of a placeholder adds one, and each use that turns out to be such a comparison takes one away.
    let mut unexplained = 0;
    let mut visit = |node: &LogicalPlan, expr: &Expr| {
        unexplained += i32::from(placeholder(expr).is_some());
        let LogicalPlan::Filter(filter) = node else { return None };
        let (subject, operands) = match expr {
            Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
                (left, vec![&**right])
            }
            Expr::Between(Between { expr, low, high, .. }) => (expr, vec![&**low, &**high]),
            Expr::InList(within) => (&within.expr, within.list.iter().collect()),
            _ => return None,
        };
        let schema = filter.input.schema();
        subject.try_as_col()?;
        let ty = subject.get_type(schema).ok()?;
        for (index, operand) in operands.into_iter().filter_map(|operand| Some((placeholder(operand)?, operand))) {
            let is_fit = spellings[index].suits(&ty) && operand.get_type(schema).is_ok_and(|own| own == ty);
            unexplained -= i32::from(is_fit && *types[index].get_or_insert_with(|| ty.clone()) == ty);
        }
        Some(())
    };
    let visited = plan.apply(|node| {
        node.apply_exprs(|root| {
            root.apply(|expr| {
                visit(node, expr);
                Ok(TreeNodeRecursion::Continue)
            })
        })
    });
    types.into_iter().collect::<Option<_>>().filter(|_| visited.is_ok() && unexplained == 0)
}

/// Whether some function, subquery or `WITH` query of the plan is to be replaced by its present value before the plan runs.
fn depends_on_moment(plan: &LogicalPlan) -> Result<bool> {
    let is_evaluated_early = |expr: &Expr| {
        Ok(match expr {
            Expr::ScalarSubquery(query) => query.outer_ref_columns.is_empty(),
            Expr::ScalarFunction(call) => call.func.signature().volatility == Volatility::Stable,
            _ => false,
        })
    };
    let stop_at = |found: bool| if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue };
    let walked = plan.apply_throughout(|node| node.apply_exprs(|root| root.exists(is_evaluated_early).map(stop_at)));
    Ok(walked? == TreeNodeRecursion::Stop || !Materialized::read_by(plan)?.is_empty())
}

/// Whether optimising this plan gives the same result at any time. That is not so if it calls a function such as `now()`, or
/// has a subquery, because subqueries are run or rewritten according to the values that they meet.
fn is_reusable(plan: &LogicalPlan) -> Result<bool> {
    let depends_on_session = |expr: &Expr| {
        Ok(match expr {
            Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) => true,
            Expr::ScalarFunction(call) => call.func.signature().volatility == Volatility::Stable,
            _ => false,
        })
    };
    let found = plan.exists(|node| {
        let is_plain = !matches!(node, LogicalPlan::Subquery(_) | LogicalPlan::RecursiveQuery(_));
        Ok(!is_plain || node.expressions().iter().any(|root| root.exists(depends_on_session).unwrap_or(true)))
    });
    Ok(!found? && Materialized::read_by(plan)?.is_empty())
}
