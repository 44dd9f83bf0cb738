//! Which of `TEXT`, `VARCHAR`, `JSON` and `JSONB` each string in a plan is.
//!
//! To Arrow they are all strings. Yet clients decode them differently, `||` merges two `JSONB` values where it joins
//! two texts, and `upper` of JSON is an error. So this pass works out the type of every column and expression, from the
//! tables upwards. For an array, it is the type of the elements. In the same way it follows the `NUMERIC`s whose digits
//! were declared, by a column or a cast, because a table that is made from the result keeps the digits of only those.
//!
//! The invariant is that JSON never turns into text unnoticed. An expression may take JSON only if there is a rule for
//! it in [`json_rules`](super::json_rules), or a signature in the lists, that also gives the type of its result. Anything else is refused. In the other
//! direction, a quoted literal that meets JSON is checked and, for `JSONB`, put into normal form. Wherever values of
//! `JSONB` are compared, sorted or grouped, their [keys](super::keys) take their place.
//!
//! The same walk carries the types that only the catalogs have, whose rules are in [`system_types`], and the strings of [`padding`].

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, not_impl_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::{MemTable, TableType, source_as_provider};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Subquery, TableScan};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::sqlparser::ast;
use futures::future::BoxFuture;
use silt_core::ColumnType;

use silt_scan::leaf::SiltTable;
use silt_sql::functions::bpchar::UNRANKED;
use silt_sql::functions::casts::{NAMED_CAST, TO_JSON, TO_JSONB};
use silt_sql::functions::overloads::Overloads;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::declared::column_type;
use silt_syntax::tree::syntax::data_type;

use super::json_rules::{by_signature, common_column_type, is_json, over_json, refusal, require, unify};
use super::json_sides;
use super::jsonb_rows::{self, is_row};
use super::keys::{
    group_by_nominal_keys, has_key_in_sets, keys_of_rows, sort_by_keys, use_any_key, use_key, use_key_in_sets,
};
use super::nominal::{Nominal, TextType};
use super::padding::{self, BPCHAR, RowLayouts};
use super::system_types::{self, CatalogFunctions};
use super::trimmed_fields::TrimmedFields;
use crate::system::SystemType;

/// Rows in memory that have the columns of a table, such as those that a statement has just written.
#[derive(Debug)]
pub struct TypedRows {
    pub rows: MemTable,
    pub types: Vec<ColumnType>,
}

impl TypedRows {
    fn plan_scan<'a>(
        &'a self,
        session: &'a dyn Session,
        projection: Option<&'a Vec<usize>>,
        filters: &'a [Expr],
        limit: Option<usize>,
    ) -> BoxFuture<'a, Result<Arc<dyn ExecutionPlan>>> {
        self.rows.scan(session, projection, filters, limit)
    }
}

impl TableProvider for TypedRows {
    fn schema(&self) -> SchemaRef {
        self.rows.schema()
    }

    fn table_type(&self) -> TableType {
        self.rows.table_type()
    }

    silt_scan::scan_by!(plan_scan);
}

/// Returns the plan with its JSON operations settled, and the types of its columns.
pub(crate) fn resolve(
    plan: LogicalPlan,
    catalog_functions: CatalogFunctions<'_>,
) -> Result<(LogicalPlan, Vec<TextType>)> {
    resolve_noting(plan, catalog_functions, &|_, _| {}, false)
}

/// The same, but it shows `note` each expression with the types of its children. If `refuses_lost_padding`, a row fails
/// rather than be [shown without its padding](super::trimmed_fields).
pub(crate) fn resolve_noting(
    plan: LogicalPlan,
    catalog_functions: CatalogFunctions<'_>,
    note: &dyn Fn(&Expr, &[TextType]),
    refuses_lost_padding: bool,
) -> Result<(LogicalPlan, Vec<TextType>)> {
    let makes_rows = padding::makes_rows(&plan)?;
    let mut resolver = Resolver {
        scopes: Vec::new(),
        work_tables: HashMap::new(),
        row_layouts: RowLayouts::default(),
        pads_all_rows: makes_rows && padding::only_prints_rows(&plan)?,
        trimmed: TrimmedFields::default(),
        asks_catalog: system_types::asks_catalog(&plan)?,
        json_fields: HashSet::new(),
        catalog_functions,
        note,
    };
    let copy = (refuses_lost_padding && makes_rows && !resolver.pads_all_rows).then(|| plan.clone());
    let (mut plan, mut types) = resolver.plan(plan)?;
    for (field, &ty) in plan.schema().fields().iter().zip(&types) {
        resolver.note_printed(field.data_type(), ty);
    }
    if let Some(copy) = copy.filter(|_| !resolver.trimmed.shown.is_empty()) {
        resolver.trimmed.start_again();
        resolver.json_fields.clear();
        (plan, types) = resolver.plan(copy)?;
    }
    let has_own_text = |ty: &Nominal| {
        matches!(ty, Nominal::RowWithChars { .. }) || ty.system().is_some_and(system_types::has_own_text)
    };
    if !types.iter().flatten().any(has_own_text) {
        return Ok((plan, types));
    }
    let shown = plan.schema().columns().into_iter().zip(&types).map(|(column, &ty)| {
        let value = resolver.row_layouts.padded(column.clone().into(), ty);
        system_types::as_text(value, ty.and_then(Nominal::system), catalog_functions)
            .alias_qualified(column.relation, column.name)
    });
    let shown = Vec::from_iter(shown);
    Ok((LogicalPlanBuilder::from(plan).project(shown)?.build()?, types))
}

struct Resolver<'a> {
    catalog_functions: CatalogFunctions<'a>,
    note: &'a dyn Fn(&Expr, &[TextType]),
    /// The inputs of the node that is being resolved, after those of the nodes whose subquery it is in.
    scopes: Vec<(DFSchemaRef, Vec<TextType>)>,
    /// Of each recursive query, by its name.
    work_tables: HashMap<String, Vec<TextType>>,
    row_layouts: RowLayouts,
    pads_all_rows: bool,
    trimmed: TrimmedFields,
    asks_catalog: bool,
    /// A row that has passed through a function does not say which of its fields are `JSON`. These names, such as `f1`, are so in some row of the query.
    json_fields: HashSet<String>,
}

/// What is done with the value of an expression.
#[derive(Clone, Copy, PartialEq)]
enum Usage {
    /// If it is a row, it is only printed.
    Printed,
    /// If it is a `CHAR`, its padding has no effect.
    Trimmed,
    Other,
}

impl Resolver<'_> {
    fn plan(&mut self, node: LogicalPlan) -> Result<(LogicalPlan, Vec<TextType>)> {
        // Only a transaction's view of a table has a bare scan for a side: its own rows, after the stored ones. It must give
        // the values as they are stored, and match keys by their bytes, so no rule of a type applies inside it.
        if let LogicalPlan::Union(union) = &node
            && let Some(LogicalPlan::TableScan(own_rows)) = union.inputs.last().map(|side| &**side)
        {
            let types = self.of_table(own_rows);
            return Ok((node, types));
        }
        let (outer_scopes, mut inputs) = (self.scopes.len(), Vec::new());
        let outer_fields = self.trimmed.flowing.len();
        let recursion =
            if let LogicalPlan::RecursiveQuery(it) = &node { Some((it.name.clone(), it.is_distinct)) } else { None };
        let is_join = matches!(node, LogicalPlan::Join(_));
        let mut node = node.map_children(|input| {
            let (input, types) = self.plan(input)?;
            if let Some((name, is_distinct)) = &recursion {
                self.work_tables.insert(name.clone(), padding::of_rounds(input.schema(), &types, *is_distinct));
            }
            // A lateral subquery sees the other side of its join.
            if is_join { &mut self.scopes } else { &mut inputs }.push((Arc::clone(input.schema()), types));
            Ok(Transformed::yes(input))
        })?;
        silt_host::memory::stop_point();
        self.scopes.extend(inputs);
        json_sides::read_literals(&mut node.data, &mut self.scopes[outer_scopes..], |text, ty| {
            require(text, None, ty)
        })?;

        let schema = merge_schema(&node.data.inputs());
        let (names, mut computed) = (NamePreserver::new(&node.data), Vec::new());
        // The expressions of a node are keys to sort or join by, except for those in this range.
        let results = match &node.data {
            LogicalPlan::Sort(_) | LogicalPlan::Join(_) => 0..0,
            LogicalPlan::Distinct(Distinct::On(on)) => on.on_expr.len()..on.on_expr.len() + on.select_expr.len(),
            _ => 0..usize::MAX,
        };
        let has_grouping_sets = matches!(&node.data, LogicalPlan::Aggregate(totals) if matches!(totals.group_expr[..], [Expr::GroupingSet(_)]));
        let mut resolve_root = |root: Expr| {
            let name = names.save(&root);
            let usage = if results.contains(&computed.len()) { Usage::Other } else { Usage::Trimmed };
            let (mut root, mut ty) = self.expr(root, usage, &schema)?;
            if has_grouping_sets && has_key_in_sets(ty) && !matches!(root.clone().unalias(), Expr::AggregateFunction(_))
            {
                use_key_in_sets(&mut root, ty, &schema);
            }
            let mut root = name.restore(root);
            if !results.contains(&computed.len()) && ty.is_some() {
                use_any_key(&mut root, ty.take(), &schema);
            }
            computed.push(ty.map(|ty| (ty, root.qualified_name())));
            Ok(Transformed::yes(root))
        };
        let node = node.data.map_exprs(|root| match root {
            Expr::GroupingSet(_) => root.map_children(&mut resolve_root),
            _ => resolve_root(root),
        })?;
        let mut node = node.data;
        let in_order = |skipped: usize| computed.iter().skip(skipped).map(|it| it.as_ref().map(|(ty, _)| *ty));

        let inputs = &self.scopes[outer_scopes..];
        padding::apply_to_sides(&mut node, inputs)?;
        let width = node.schema().fields().len();
        let types: Vec<_> = match &mut node {
            LogicalPlan::TableScan(scan) => self.of_table(scan),
            LogicalPlan::Projection(_) => in_order(0).collect(),
            LogicalPlan::Distinct(Distinct::On(on)) => in_order(on.on_expr.len()).take(width).collect(),
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => inputs[0].1.clone(),
            LogicalPlan::Unnest(unnest) => unnest.dependency_indices.iter().map(|&index| inputs[0].1[index]).collect(),
            LogicalPlan::Values(values) => {
                let types: Vec<_> = in_order(0).collect();
                let column = |index: usize| {
                    let types = types.iter().copied().skip(index).step_by(width);
                    padding::refuse_name_beside_char(types.clone())?;
                    let cells = values.values.iter_mut().map(|row| &mut row[index]);
                    let string = padding::apply_to_cells(cells.zip(types.clone()).collect());
                    let cells = values.values.iter_mut().map(|row| &mut row[index]);
                    let alias =
                        types.clone().flatten().find(|ty| matches!(ty, Nominal::System(SystemType::OidAlias(_))));
                    Ok(unify(cells.zip(types.clone()))?.or(jsonb_rows::common_type(types)).or(alias).or(string))
                };
                (0..width).map(column).collect::<Result<_>>()?
            }
            LogicalPlan::Union(_) => {
                (0..width).map(|index| common_column_type(inputs, index)).collect::<Result<_>>()?
            }
            LogicalPlan::RecursiveQuery(query) => {
                let column = |(index, &first): (usize, &TextType)| match common_column_type(inputs, index)? {
                    _ if padding::is_char(first) => Ok(first),
                    common => Ok(common.filter(|&ty| !padding::is_char(Some(ty)))),
                };
                let types = inputs[0].1.iter().enumerate().map(column).collect::<Result<Vec<_>>>()?;
                padding::of_rounds(&inputs[0].0, &types, query.is_distinct)
            }
            _ => {
                let of_column = |column: Column| {
                    let is_it = |(table, name): &(_, String)| *table == column.relation && *name == column.name;
                    let own = computed.iter().flatten().find(|(_, name)| is_it(name));
                    own.map(|(ty, _)| *ty).or_else(|| find(inputs, &column))
                };
                node.schema().columns().into_iter().map(of_column).collect()
            }
        };
        self.scopes.truncate(outer_scopes);
        if let LogicalPlan::Unnest(unnest) = &node {
            for &index in &unnest.struct_type_columns {
                self.note_printed(unnest.input.schema().field(index).data_type(), None);
            }
        }
        if !node.schema().fields().iter().any(|field| padding::holds_rows(field.data_type())) {
            self.trimmed.flowing.truncate(outer_fields);
        }
        Ok((group_by_nominal_keys(node, &types)?, types))
    }

    fn of_table(&self, scan: &TableScan) -> Vec<TextType> {
        let name = scan.table_name.table();
        let provider = source_as_provider(&scan.source).ok();
        if let Some(rows) = provider.as_ref().and_then(|provider| provider.downcast_ref::<TypedRows>()) {
            return rows.types.iter().map(|ty| Nominal::of(*ty)).collect();
        }
        if let Some(table) = provider.as_ref().and_then(|provider| provider.downcast_ref::<SiltTable>()) {
            return table.columns().iter().map(|column| Nominal::of(column.ty)).collect();
        }
        if provider.is_some_and(|provider| provider.is::<CteWorkTable>()) {
            return self
                .work_tables
                .get(name)
                .cloned()
                .unwrap_or_else(|| vec![None; scan.projected_schema.fields().len()]);
        }
        vec![None; scan.projected_schema.fields().len()]
    }

    /// Returns the type of its first column.
    fn subquery(&mut self, query: &mut Subquery) -> Result<TextType> {
        let (plan, types) = self.plan(Arc::unwrap_or_clone(std::mem::take(&mut query.subquery)))?;
        query.subquery = Arc::new(plan);
        Ok(types.first().copied().flatten())
    }

    fn note_printed(&mut self, arrow: &DataType, ty: TextType) {
        self.trimmed.note_shown(arrow, &|name| !has_length(self.row_layouts.of_field(ty, name)));
    }

    /// Settles an expression, and follows the [fields that rows have trimmed](super::trimmed_fields) through it.
    fn expr(&mut self, expr: Expr, usage: Usage, schema: &DFSchema) -> Result<(Expr, TextType)> {
        let (outer_fields, is_printed) = (self.trimmed.flowing.len(), usage == Usage::Printed);
        let has_printed_operands = padding::prints_rows(&expr, is_printed);
        let (expr, ty) = self.settle(expr, is_printed, schema)?;
        if self.trimmed.flowing.is_empty() {
            return Ok((expr, ty));
        }
        let Ok(arrow) = expr.get_type(schema) else { return Ok((expr, ty)) };
        if padding::holds_rows(&arrow) {
            if is_printed && !has_printed_operands {
                self.note_printed(&arrow, ty);
            }
            return Ok((expr, ty));
        }
        if let Expr::ScalarFunction(call) = &expr
            && let Some(Ok(rows)) = call.args.first().map(|rows| rows.get_type(schema))
        {
            if call.name() == "array_to_string" {
                self.note_printed(&rows, None);
            } else if let Some(read) = field_name(call).filter(|_| usage != Usage::Trimmed && !has_length(ty)) {
                self.trimmed.note_shown(&rows, &|name| name == read);
            }
        }
        self.trimmed.flowing.truncate(outer_fields);
        Ok((expr, ty))
    }

    fn settle(&mut self, expr: Expr, is_printed: bool, schema: &DFSchema) -> Result<(Expr, TextType)> {
        let expr = if self.asks_catalog { system_types::spare_long_names(expr, self.catalog_functions) } else { expr };
        let mut types = Vec::new();
        let prints_rows = padding::prints_rows(&expr, is_printed);
        let are_trimmed = if self.trimmed.flowing.is_empty() { Vec::new() } else { padding::ignores_padding(&expr) };
        let resolved = expr.map_children(|operand| {
            let usage = match are_trimmed.get(types.len()) {
                // A cast of a row to a text prints it, but one of a `CHAR` trims it.
                Some(true) if !prints_rows || operand.get_type(schema).is_ok_and(|ty| ty.is_string()) => Usage::Trimmed,
                _ if prints_rows => Usage::Printed,
                _ => Usage::Other,
            };
            let (operand, ty) = self.expr(operand, usage, schema)?;
            types.push(ty);
            Ok(Transformed::yes(if prints_rows { self.row_layouts.padded(operand, ty) } else { operand }))
        });
        let mut expr = resolved?.data;
        (self.note)(&expr, &types);
        if padding::is_list(&expr) {
            padding::refuse_name_beside_char(types.iter().copied())?;
        }
        padding::split_mixed_list(&mut expr, &mut types, schema)?;
        if let Some(ty) = SystemType::unmark(&mut expr) {
            return Ok((expr, Some(Nominal::System(ty))));
        }
        let system_types = Vec::from_iter(types.iter().map(|ty| ty.and_then(Nominal::system)));
        if let Some(ty) = system_types::apply(&mut expr, &system_types, schema, self.catalog_functions)? {
            return Ok((expr, Some(Nominal::System(ty))));
        }
        if let Expr::ScalarFunction(call) = &mut expr
            && call.name() == "record"
            && !(is_printed || self.pads_all_rows)
        {
            for index in self.trimmed.note_row(&Vec::from_iter(types.iter().map(|&ty| padding::is_char(ty)))) {
                padding::refuse_padding(&mut call.args[index], types[index], schema);
            }
        }
        let string = padding::apply(&mut expr, &types, is_printed || self.pads_all_rows, schema)?;
        if sort_by_keys(&mut expr, types.first().copied().flatten(), schema) {
            return Ok((expr, types[0]));
        }
        let ty = match &mut expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => find(&self.scopes, column),
            Expr::Alias(_) => types[0],
            Expr::ScalarSubquery(query) => self.subquery(query)?,
            Expr::Exists(exists) => self.subquery(&mut exists.subquery).map(|_| None)?,
            Expr::InSubquery(within) => {
                self.compare_with_rows((&mut within.expr, types[0]), &mut within.subquery, schema)?
            }
            Expr::SetComparison(set) => self.compare_with_rows((&mut set.expr, types[0]), &mut set.subquery, schema)?,
            Expr::ScalarFunction(call) if call.func == *TO_JSON => Some(Nominal::Json),
            Expr::ScalarFunction(call) if call.func == *TO_JSONB => Some(Nominal::Jsonb),
            Expr::ScalarFunction(call) if Overloads::of(&call.func).is_some() => {
                match by_signature(call, &types, schema)? {
                    None if types.iter().any(|&ty| is_row(ty)) => jsonb_rows::apply(&mut expr, &types, schema)?,
                    ty => ty,
                }
            }
            Expr::ScalarFunction(call) if call.name() == "json_of_distinct_rows" => {
                call.args.push(jsonb_rows::as_argument(types[0]));
                Some(Nominal::Json)
            }
            Expr::ScalarFunction(call) if call.name() == "record" => {
                let json_fields = (1..).zip(&types).filter(|(_, ty)| **ty == Some(Nominal::Json));
                self.json_fields.extend(json_fields.map(|(number, _)| format!("f{number}")));
                jsonb_rows::of_fields(&call.args, &types, schema).or_else(|| self.row_layouts.type_of(&types))
            }
            Expr::ScalarFunction(call)
                if let Some(ty) = field_name(call).and_then(|name| self.row_layouts.of_field(types[0], name)) =>
            {
                Some(ty)
            }
            Expr::ScalarFunction(call) if field_name(call).is_some_and(|name| self.json_fields.contains(name)) => {
                return not_impl_err!("a field cannot be read from a row value that may hold JSON: use JSONB");
            }
            Expr::ScalarFunction(call) if let Some(name) = field_name(call).filter(|_| !is_json(types[0])) => {
                jsonb_rows::of_field(&call.args[0], types[0], name, schema)
            }
            _ if types.iter().any(|&ty| is_json(ty)) => over_json(&mut expr, &types, schema)?,
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) if types.iter().any(|&ty| is_row(ty)) => {
                over_json(&mut expr, &types, schema)?
            }
            _ if types.iter().any(|&ty| is_row(ty)) => jsonb_rows::apply(&mut expr, &types, schema)?,
            Expr::ScalarFunction(call) if call.func == *NAMED_CAST && is_numbered(&call.args) => types[0],
            Expr::ScalarFunction(call) if call.func == *NAMED_CAST => declared_by_cast(&call.args),
            _ => None,
        };
        if ty == Some(Nominal::RankedChar) && matches!(expr, Expr::Column(_) | Expr::OuterReferenceColumn(..)) {
            return Ok((UNRANKED.call(vec![expr]), Some(BPCHAR)));
        }
        Ok((expr, ty.or(string)))
    }

    fn compare_with_rows(
        &mut self,
        (value, ty): (&mut Expr, TextType),
        rows: &mut Subquery,
        schema: &DFSchema,
    ) -> Result<TextType> {
        match self.subquery(rows)? {
            Some(Nominal::Jsonb) => {
                require(value, ty, Nominal::Jsonb)?;
                use_key(value);
                rows.subquery = keys_of_rows(Arc::clone(&rows.subquery), |item, _| use_key(item))?;
                Ok(None)
            }
            other if is_row(other) && is_row(ty) => {
                use_any_key(value, ty, schema);
                rows.subquery = keys_of_rows(Arc::clone(&rows.subquery), |item, of| use_any_key(item, other, of))?;
                Ok(None)
            }
            other if is_json(other) || is_json(ty) => Err(refusal("this comparison")),
            other => padding::apply_to_rows((value, ty), (rows, other), schema).map(|()| None),
        }
    }
}

/// The innermost scope that has the column decides.
fn find(scopes: &[(DFSchemaRef, Vec<TextType>)], column: &Column) -> TextType {
    scopes.iter().rev().find_map(|(schema, types)| Some(types[schema.maybe_index_of_column(column)?]))?
}

fn has_length(ty: TextType) -> bool {
    matches!(ty, Some(Nominal::Char { max_chars: Some(_) }))
}

/// The field that a call reads from a row.
fn field_name(call: &ScalarFunction) -> Option<&str> {
    call.args.get(1).filter(|_| call.name() == "get_field")?.as_literal()?.try_as_str()?
}

/// Whether a `named_cast` only gives its value a number, to tell it from another.
fn is_numbered(arguments: &[Expr]) -> bool {
    arguments.get(1).and_then(Expr::as_literal).is_some_and(|name| name.data_type().is_integer())
}

/// The type that a `named_cast` names, if it is a `name`, a `VARCHAR`, a `CHAR` or a `NUMERIC(p,s)`.
fn declared_by_cast(arguments: &[Expr]) -> TextType {
    let name = arguments.get(1)?.as_literal()?.try_as_str()??;
    if name == "name" {
        return Some(Nominal::System(SystemType::Name));
    }
    let (ty, is_array) = match data_type(name).ok()? {
        ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => (*item, true),
        ty => (ty, false),
    };
    Nominal::of(column_type(&ty).ok()?).filter(|ty| match ty {
        Nominal::Numeric { .. } => !is_array,
        _ => matches!(ty, Nominal::Varchar { .. } | Nominal::Char { .. }),
    })
}
