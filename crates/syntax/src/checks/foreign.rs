//! Follows the parameters of types that Silt lacks, such as `inet`, through a plan.
//!
//! Such a parameter is bound as a quoted literal. Beside a stored column it takes that column's type, but once it has passed
//! through a subquery or a function it is a text, and would be compared and sorted as one. That is refused.
//!
//! A parameter is recognised by its text, and a column by its name, so the check may refuse too much but never changes a plan.

use std::collections::HashSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, Result, not_impl_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, SortExpr};
use silt_sql::plan_walk::{Walk, WalkPlan};

/// The functions that compare their arguments, or the elements of them.
const COMPARING: &str = "min max greatest least nullif array_sort compare_with_any array_position array_positions \
    array_remove array_replace < <= > >= @> <@ &&";

pub const REFUSAL: &str = "a parameter of a type that Silt lacks can be compared only with a column of a table";

/// `texts` are the values of those parameters.
pub fn check(plan: &LogicalPlan, texts: HashSet<String>) -> Result<()> {
    let mut foreign = ForeignValues { texts, columns: HashSet::new() };
    // The columns are noted from the tables upwards. A subquery may come before the outer rows that it reads, so this is repeated.
    let mut nodes = Vec::new();
    plan.apply_throughout(|node| {
        nodes.push(node.clone());
        Ok(TreeNodeRecursion::Continue)
    })?;
    loop {
        let known = foreign.columns.len();
        nodes.iter().rev().try_for_each(|node| foreign.visit(node))?;
        if foreign.columns.len() == known {
            return Ok(());
        }
    }
}

struct ForeignValues {
    texts: HashSet<String>,
    columns: HashSet<Column>,
}

impl ForeignValues {
    fn visit(&mut self, node: &LogicalPlan) -> Result<()> {
        let (schema, columns) = (merge_schema(&node.inputs()), node.schema().columns());
        if let LogicalPlan::Distinct(Distinct::On(on)) = node
            && on.sort_expr.iter().flatten().any(|key| self.is_foreign(&key.expr, &schema).unwrap_or(true))
        {
            return not_impl_err!("{REFUSAL}");
        }
        let mut found = Vec::new();
        node.apply_exprs(|root| {
            let is_foreign = self.is_foreign(root, &schema)?;
            if is_foreign && matches!(node, LogicalPlan::Sort(_)) {
                return not_impl_err!("{REFUSAL}");
            }
            let (table, name) = root.qualified_name();
            found.extend(is_foreign.then(|| Column::new(table, name)));
            Ok(TreeNodeRecursion::Continue)
        })?;
        for (index, column) in columns.into_iter().enumerate() {
            let is_foreign = match node {
                LogicalPlan::Values(values) => values.values.iter().any(|row| match &row[index] {
                    // DataFusion casts each cell to the type of its column.
                    Expr::Cast(cast) => self.is_foreign(&cast.expr, &schema).unwrap_or(true),
                    cell => self.is_foreign(cell, &schema).unwrap_or(true),
                }),
                LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                    node.inputs().iter().any(|input| self.gives(input, index))
                }
                LogicalPlan::Unnest(unnest) => self.gives(&unnest.input, unnest.dependency_indices[index]),
                _ => false,
            };
            found.extend(is_foreign.then_some(column));
        }
        self.columns.extend(found);
        Ok(())
    }

    fn gives(&self, plan: &LogicalPlan, index: usize) -> bool {
        plan.schema().columns().get(index).is_some_and(|column| self.columns.contains(column))
    }

    /// Whether a value is made of such parameters, and of no other strings but literals, or is a row that holds one. It fails if it compares them.
    fn is_foreign(&self, expr: &Expr, schema: &DFSchema) -> Result<bool> {
        let (mut has_foreign, mut has_other) = (false, false);
        expr.apply_children(|operand| {
            let is_foreign = self.is_foreign(operand, schema)?;
            has_foreign |= is_foreign;
            has_other |= !is_foreign && operand.as_literal().is_none() && holds_strings(operand, schema);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let has_only_foreign = has_foreign && !has_other;
        let compares = |name: &str| has_only_foreign && COMPARING.split_whitespace().any(|it| it == name);
        let sorts = |keys: &[SortExpr]| {
            has_foreign && keys.iter().any(|key| self.is_foreign(&key.expr, schema).unwrap_or(true))
        };
        let is_refused = match expr {
            Expr::Literal(value, _) => {
                return Ok(value.try_as_str().flatten().is_some_and(|it| self.texts.contains(it)));
            }
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => return Ok(self.columns.contains(column)),
            Expr::ScalarSubquery(query) => return Ok(self.gives(&query.subquery, 0)),
            Expr::Cast(_) => return Ok(false),
            Expr::InSubquery(within) => has_only_foreign && self.gives(&within.subquery.subquery, 0),
            Expr::SetComparison(set) => has_only_foreign && self.gives(&set.subquery.subquery, 0),
            Expr::BinaryExpr(binary) => has_only_foreign && binary.op.supports_propagation(),
            Expr::Between(_) | Expr::InList(_) => has_only_foreign,
            Expr::ScalarFunction(call) => compares(call.name()),
            Expr::AggregateFunction(call) => compares(call.func.name()) || sorts(&call.params.order_by),
            Expr::WindowFunction(call) => compares(call.fun.name()) || sorts(&call.params.order_by),
            _ => false,
        };
        // A field stays what it is, whatever the other fields of its row are.
        let is_foreign = has_only_foreign || has_foreign && matches!(expr.get_type(schema), Ok(DataType::Struct(_)));
        if is_refused { not_impl_err!("{REFUSAL}") } else { Ok(is_foreign && holds_strings(expr, schema)) }
    }
}

fn holds_strings(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|ty| has_strings(&ty))
}

fn has_strings(ty: &DataType) -> bool {
    match ty {
        DataType::List(item) => has_strings(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_strings(field.data_type())),
        _ => ty.is_string(),
    }
}
