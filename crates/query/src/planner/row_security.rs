//! Puts a table's [policies](silt_core::catalog::RowSecurity) between its rows and the query. It is the only place that does.
//!
//! For a bound role, the table's name means a view of it behind a [barrier](barriers). So whatever plans a query gets the policies
//! with it, and all that follows treats their conditions as any others: they prune scans, and choose slices of rollups.
//!
//! ```text
//! SELECT sum(cents) FROM orders           Aggregate
//!                                           Barrier
//!                                             Filter: (permissive OR permissive) AND restrictive
//!                                               orders
//! ```
//!
//! The past has two such layers. The upper one is planned in today's catalog, and its subqueries read today's snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, SetExpr, Value};
use silt_core::access::denied;
use silt_core::catalog::{POLICY_ROW, Policy, PolicyCondition, Table};
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Error, Result};
use silt_syntax::tree::policy_columns::{column_number, for_each_part};
use silt_syntax::tree::syntax::{binary, quoted, select_of, table_named};

use super::STORED_PARSER;
use super::relations::{OpenView, Relations, view_of};
use super::session_values::SessionValues;
use super::workarounds::barriers;
use crate::request::QueryScope;
use crate::rights::{RelationRead, Rights};
use crate::system::condition_with_full_names;

type TableRowSource = Arc<dyn TableProvider>;

impl Relations<'_> {
    /// Those of a relation's `rows` that its reader may see.
    pub(super) fn permitted_rows(
        &self,
        rows: TableRowSource,
        read: &RelationRead,
        scope: &QueryScope,
    ) -> Result<TableRowSource> {
        let Some(table) = scope.catalog.table_named(&read.name).filter(|_| self.applies_policies) else {
            return Ok(rows);
        };
        let key = (read.clone(), self.open_materialized_view());
        if let Some(known) = self.permitted.borrow().get(&key) {
            return Ok(Arc::clone(known));
        }
        let (then, today) = match &scope.past {
            Some(past) => {
                let policies =
                    past.policies_for(read.reader(self.settings.role, &past.now), table, read.through.is_some());
                policies.then.iter().try_for_each(|then| past.check_relations_under(then, &table.name))?;
                (policies.then, policies.today)
            }
            None => (scope.catalog.policies_for(read.reader(self.settings.role, &scope.catalog), table), Vec::new()),
        };
        self.named.borrow_mut().policies.insert(read.clone(), then.clone());
        let mut permitted = match then {
            Some(policies) => self.filtered(rows, table, &policies, read)?,
            None if today.is_empty() => return Ok(rows),
            None => rows,
        };
        for policies in today {
            permitted = self.filtered_today(permitted, table, &policies, read, scope)?;
        }
        self.named.borrow_mut().hides_rows = true;
        self.permitted.borrow_mut().insert(key, Arc::clone(&permitted));
        Ok(permitted)
    }

    fn filtered_today(
        &self,
        rows: TableRowSource,
        table: &Table,
        policies: &[Arc<Policy>],
        read: &RelationRead,
        past: &QueryScope,
    ) -> Result<TableRowSource> {
        let today = past.today.clone().ok_or_else(|| Error::internal("the past is read without today's snapshot"))?;
        let today = QueryScope::at(today);
        let mut relations = Relations::new(self.sources.clone(), self.state, self.settings, Some(&today));
        relations.materialized_above = self.open_materialized_view();
        relations.numbers.set(self.numbers.get());
        let permitted = relations.filtered(rows, table, policies, read)?;
        self.numbers.set(relations.numbers.get());
        self.session.was_asked.set(true);
        let reads = relations.named().reads;
        let rights = Rights::today(self.settings);
        rights.check(&reads, &today.catalog)?;
        self.named.borrow_mut().hides_details |= !rights.sees_through_views(&reads, &today.catalog);
        self.named.borrow_mut().reads_two_snapshots |= !reads.is_empty();
        Ok(permitted)
    }

    fn filtered(
        &self,
        rows: TableRowSource,
        table: &Table,
        policies: &[Arc<Policy>],
        read: &RelationRead,
    ) -> Result<TableRowSource> {
        let name = &table.name;
        let is_open = |open: &OpenView| open.judged.is_some() && (&open.name, &open.through) == (name, &read.through);
        if self.open_views.borrow().iter().any(is_open) {
            let message = format!("infinite recursion detected in policy for relation \"{name}\"");
            return Err(Error::invalid(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        let is_in_materialized = self.open_materialized_view().is_some();
        let query = {
            let mut values = self.session_values.borrow_mut();
            filter_of(table, &rows, policies, values.as_mut().filter(|_| !is_in_materialized))?
        };
        let used = policies.iter().flat_map(|policy| policy.depends_on());
        let bindings = BTreeMap::from_iter(used.map(|used| (WrittenName::from(used), used.clone())));
        let open = OpenView { name: name.clone(), bindings, through: read.through.clone(), judged: Some(rows) };
        let was_asked = self.session.was_asked.replace(false);
        let plan = self.with_names_of_its_time(|| self.stored_query(open, "", Ok(query)));
        let asks = self.session.was_asked.get();
        self.session.was_asked.set(was_asked || asks);
        if asks && is_in_materialized {
            let message = format!("a materialized view cannot read {name} by a policy that depends on the session");
            return Err(Error::unsupported(message).with_hint("Give the view an owner that the policies do not bind."));
        }
        Ok(view_of(barriers::around(plan?)))
    }
}

/// `SELECT * FROM "policy row" WHERE …`.
fn filter_of(
    table: &Table,
    rows: &TableRowSource,
    policies: &[Arc<Policy>],
    mut values: Option<&mut SessionValues>,
) -> Result<Box<ast::Query>> {
    let (mut permissive, mut restrictive) = (Vec::new(), Vec::new());
    for policy in policies {
        let Some(condition) = &policy.condition else { continue };
        let condition = Expr::Nested(Box::new(spelled_out(condition, table, rows, values.as_deref_mut())?));
        if policy.is_restrictive { &mut restrictive } else { &mut permissive }.push(condition);
    }
    let condition = match joined(permissive, &BinaryOperator::Or) {
        Some(any) => joined([vec![any], restrictive].concat(), &BinaryOperator::And),
        None => Some(Expr::value(Value::Boolean(false))),
    };
    let mut query = select_of(vec![ast::SelectItem::Wildcard(Default::default())])?;
    let SetExpr::Select(select) = &mut *query.body else { unreachable!("it is a SELECT") };
    select.from = vec![table_named(vec![quoted(POLICY_ROW)].into(), None)];
    select.selection = condition;
    Ok(query)
}

/// The tree is balanced, since a role may have very many policies.
fn joined(mut conditions: Vec<Expr>, op: &BinaryOperator) -> Option<Expr> {
    if conditions.len() < 2 {
        return conditions.pop();
    }
    let later = conditions.split_off(conditions.len() / 2);
    Some(Expr::Nested(Box::new(binary(joined(conditions, op)?, op.clone(), joined(later, op)?))))
}

fn spelled_out(
    condition: &PolicyCondition,
    table: &Table,
    rows: &TableRowSource,
    mut values: Option<&mut SessionValues>,
) -> Result<Expr> {
    let column = |expr: &Expr| {
        let name = condition.columns.get(column_number(expr)?)?.as_deref()?;
        table.schema.column_named(name).filter(|_| rows.schema().column_with_name(name).is_some())
    };
    let mut expr = condition_with_full_names(condition, STORED_PARSER)?;
    for_each_part(&mut expr, |part, is_in_subquery| {
        if let Some(values) = values.as_deref_mut().filter(|_| !is_in_subquery) {
            values.take_from(part, &|operand| Some(column(operand)?.ty));
        }
        Ok(())
    })?;
    for_each_part(&mut expr, |part, _| {
        if column_number(part).is_some() {
            let name = &table.name;
            let lost =
                || denied(format!("permission denied for relation {name}: it lacks a column that a policy uses"));
            *part = Expr::CompoundIdentifier(vec![quoted(POLICY_ROW), quoted(&column(part).ok_or_else(lost)?.name)]);
        }
        Ok(())
    })?;
    Ok(expr)
}
