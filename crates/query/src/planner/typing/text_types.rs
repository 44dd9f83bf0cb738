//! Which of `TEXT`, `VARCHAR`, `JSON` and `JSONB` each string in a plan is.
//!
//! To Arrow they are all strings. Yet clients decode them differently, `||` merges two `JSONB` values where it joins
//! two texts, and `upper` of JSON is an error. So this pass works out the type of every column and expression, from the
//! tables upwards. For an array, it is the type of the elements. In the same way it follows the `NUMERIC`s whose digits
//! were declared, by a column or a cast, because a table that is made from the result keeps the digits of only those.
//!
//! The invariant is that JSON never turns into text unnoticed. An expression may take JSON only if there is a rule for
//! it here, or a signature in the lists, that also gives the type of its result. Anything else is refused. In the other
//! direction, a quoted literal that meets JSON is checked and, for `JSONB`, put into normal form. Wherever values of
//! `JSONB` are compared, sorted or grouped, their [keys](super::keys) take their place.
//!
//! The same walk carries the types that only the catalogs have, whose rules are in [`system_types`], and the strings of [`padding`].

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, DataFusionError, Result, ScalarValue, not_impl_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::{MemTable, TableType, source_as_provider};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Subquery, TableScan, cast,
    lit,
};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::sqlparser::ast;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error};

use silt_scan::leaf::SiltTable;
use silt_sql::error::to_datafusion;
use silt_sql::functions::bpchar::UNRANKED;
use silt_sql::functions::casts::{NAMED_CAST, TO_JSON, TO_JSONB};
use silt_sql::functions::json::build::EMBEDDED;
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::functions::overloads::Overloads;
use silt_sql::functions::signature::Type;
use silt_sql::types::declared::column_type;
use silt_sql::types::{TimeZone, convert};

use super::json_sides;
use super::keys::{group_by_nominal_keys, keys_of_rows, sort_by_keys, use_any_key, use_key};
use super::nominal::Nominal;
use super::padding::{self, BPCHAR, RowLayouts};
use super::system_types::{self, OidNames, listed_call};
use crate::planner::tree::syntax::data_type;
use crate::system::SystemType;

/// Rows in memory that have the columns of a table, such as those that a statement has just written.
#[derive(Debug)]
pub struct TypedRows {
    pub rows: MemTable,
    pub types: Vec<ColumnType>,
}

#[async_trait::async_trait]
impl TableProvider for TypedRows {
    fn schema(&self) -> SchemaRef {
        self.rows.schema()
    }

    fn table_type(&self) -> TableType {
        self.rows.table_type()
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        self.rows.scan(session, projection, filters, limit).await
    }
}

/// `None` if the Arrow type says everything.
pub(crate) type TextType = Option<Nominal>;

/// Returns the plan with its JSON operations settled, and the types of its columns.
pub(crate) fn resolve(plan: LogicalPlan, oid_names: OidNames<'_>) -> Result<(LogicalPlan, Vec<TextType>)> {
    let mut resolver = Resolver {
        scopes: Vec::new(),
        work_tables: HashMap::new(),
        row_layouts: RowLayouts::default(),
        pads_all_rows: padding::only_prints_rows(&plan)?,
        asks_catalog: system_types::asks_catalog(&plan)?,
        json_fields: HashSet::new(),
        oid_names,
    };
    let (plan, types) = resolver.plan(plan)?;
    let has_own_text = |ty: &Nominal| {
        matches!(ty, Nominal::RowWithChars { .. }) || ty.system().is_some_and(system_types::has_own_text)
    };
    if !types.iter().flatten().any(has_own_text) {
        return Ok((plan, types));
    }
    let shown = plan.schema().columns().into_iter().zip(&types).map(|(column, &ty)| {
        let value = resolver.row_layouts.padded(column.clone().into(), ty);
        system_types::as_text(value, ty.and_then(Nominal::system), oid_names)
            .alias_qualified(column.relation, column.name)
    });
    let shown = Vec::from_iter(shown);
    Ok((LogicalPlanBuilder::from(plan).project(shown)?.build()?, types))
}

struct Resolver<'a> {
    oid_names: OidNames<'a>,
    /// The inputs of the node that is being resolved, after those of the nodes whose subquery it is in.
    scopes: Vec<(DFSchemaRef, Vec<TextType>)>,
    /// Of each recursive query, by its name.
    work_tables: HashMap<String, Vec<TextType>>,
    row_layouts: RowLayouts,
    pads_all_rows: bool,
    asks_catalog: bool,
    /// A row value does not say which of its fields are `JSON`. These names, such as `f1`, are so in some row of the query.
    json_fields: HashSet<String>,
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
        let recursive_name =
            if let LogicalPlan::RecursiveQuery(query) = &node { Some(query.name.clone()) } else { None };
        let is_join = matches!(node, LogicalPlan::Join(_));
        let mut node = node.map_children(|input| {
            let (input, types) = self.plan(input)?;
            if let Some(name) = &recursive_name {
                self.work_tables.insert(name.clone(), types.clone());
            }
            // A lateral subquery sees the other side of its join.
            if is_join { &mut self.scopes } else { &mut inputs }.push((Arc::clone(input.schema()), types));
            Ok(Transformed::yes(input))
        })?;
        self.scopes.extend(inputs);
        json_sides::read_literals(&mut node.data, &mut self.scopes[outer_scopes..], |text, ty| {
            require(text, None, ty)
        })?;

        let schema = merge_schema(&node.data.inputs());
        let names = NamePreserver::new(&node.data);
        let mut computed = Vec::new();
        // The expressions of a node are keys to sort or join by, except for those in this range.
        let results = match &node.data {
            LogicalPlan::Sort(_) | LogicalPlan::Join(_) => 0..0,
            LogicalPlan::Distinct(Distinct::On(on)) => on.on_expr.len()..on.on_expr.len() + on.select_expr.len(),
            _ => 0..usize::MAX,
        };
        let has_grouping_sets = matches!(&node.data, LogicalPlan::Aggregate(totals) if matches!(totals.group_expr[..], [Expr::GroupingSet(_)]));
        let mut resolve_root = |root: Expr| {
            let name = names.save(&root);
            let (mut root, mut ty) = self.expr(root, false, &schema)?;
            if has_grouping_sets && ty == Some(BPCHAR) && !matches!(root.clone().unalias(), Expr::AggregateFunction(_))
            {
                use_any_key(&mut root, ty, &schema);
            }
            let mut root = name.restore(root);
            if !results.contains(&computed.len()) && ty.is_some() {
                use_any_key(&mut root, ty.take(), &schema);
            }
            computed.push(ty.map(|ty| (ty, root.qualified_name())));
            Ok(Transformed::yes(root))
        };
        let node = node.data.map_expressions(|root| match root {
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
                    let cells = values.values.iter_mut().map(|row| &mut row[index]);
                    let string = padding::apply_to_cells(cells.zip(types.clone()).collect());
                    let cells = values.values.iter_mut().map(|row| &mut row[index]);
                    let alias =
                        types.clone().flatten().find(|ty| matches!(ty, Nominal::System(SystemType::OidAlias(_))));
                    Ok(unify(cells.zip(types))?.or(alias).or(string))
                };
                (0..width).map(column).collect::<Result<_>>()?
            }
            LogicalPlan::Union(_) => {
                (0..width).map(|index| common_column_type(inputs, index)).collect::<Result<_>>()?
            }
            LogicalPlan::RecursiveQuery(_) => {
                let column = |(index, &first): (usize, &TextType)| match common_column_type(inputs, index)? {
                    _ if padding::is_char(first) => Ok(first),
                    common => Ok(common.filter(|&ty| !padding::is_char(Some(ty)))),
                };
                inputs[0].1.iter().enumerate().map(column).collect::<Result<_>>()?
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

    fn expr(&mut self, expr: Expr, is_printed: bool, schema: &DFSchema) -> Result<(Expr, TextType)> {
        let (expr, mut types) = (system_types::uncut(expr, self.asks_catalog), Vec::new());
        let prints_rows = padding::prints_rows(&expr, is_printed);
        let resolved = expr.map_children(|operand| {
            let (operand, ty) = self.expr(operand, prints_rows, schema)?;
            types.push(ty);
            Ok(Transformed::yes(if prints_rows { self.row_layouts.padded(operand, ty) } else { operand }))
        });
        let mut expr = resolved?.data;
        if let Some(ty) = SystemType::unmark(&mut expr) {
            return Ok((expr, Some(Nominal::System(ty))));
        }
        let system_types = Vec::from_iter(types.iter().map(|ty| ty.and_then(Nominal::system)));
        if let Some(ty) = system_types::apply(&mut expr, &system_types, schema, self.oid_names)? {
            return Ok((expr, Some(Nominal::System(ty))));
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
            Expr::ScalarFunction(call) if Overloads::of(&call.func).is_some() => by_signature(call, &types, schema)?,
            Expr::ScalarFunction(call) if call.name() == "record" => {
                let json_fields = (1..).zip(&types).filter(|(_, ty)| **ty == Some(Nominal::Json));
                self.json_fields.extend(json_fields.map(|(number, _)| format!("f{number}")));
                Nominal::of_row(&types).or_else(|| self.row_layouts.type_of(&types))
            }
            Expr::ScalarFunction(call) if field_name(call).is_some_and(|name| self.json_fields.contains(name)) => {
                return not_impl_err!("a field cannot be read from a row value that may hold JSON: use JSONB");
            }
            Expr::ScalarFunction(call) if call.name() == "get_field" && is_row(types[0]) => {
                types[0].and_then(|row| row.of_field(field_name(call)?))
            }
            _ if types.iter().any(|&ty| is_json(ty)) => over_json(&mut expr, &types, schema)?,
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) if types.iter().any(|&ty| is_row(ty)) => {
                over_json(&mut expr, &types, schema)?
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if op.supports_propagation() && types.iter().all(|&ty| is_row(ty)) =>
            {
                use_keys([&mut **left, &mut **right].into_iter(), &types, schema);
                None
            }
            Expr::InList(within) if types.iter().all(|&ty| is_row(ty)) => {
                use_keys([&mut *within.expr].into_iter().chain(&mut within.list), &types, schema);
                None
            }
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

/// The field that a call reads from a row.
fn field_name(call: &ScalarFunction) -> Option<&str> {
    call.args.get(1).filter(|_| call.name() == "get_field")?.as_literal()?.try_as_str()?
}

/// Whether a `named_cast` only gives its value a number, to tell it from another.
fn is_numbered(arguments: &[Expr]) -> bool {
    arguments.get(1).and_then(Expr::as_literal).is_some_and(|name| name.data_type().is_integer())
}

/// The type that a `named_cast` names, if it is a `VARCHAR`, a `CHAR` or a `NUMERIC(p,s)`.
fn declared_by_cast(arguments: &[Expr]) -> TextType {
    let name = arguments.get(1)?.as_literal()?.try_as_str()??;
    let (ty, is_array) = match data_type(name).ok()? {
        ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => (*item, true),
        ty => (ty, false),
    };
    Nominal::of(column_type(&ty).ok()?).filter(|ty| match ty {
        Nominal::Numeric { .. } => !is_array,
        _ => matches!(ty, Nominal::Varchar { .. } | Nominal::Char { .. }),
    })
}

fn is_json(ty: TextType) -> bool {
    matches!(ty, Some(Nominal::Json | Nominal::Jsonb))
}

fn is_row(ty: TextType) -> bool {
    matches!(ty, Some(Nominal::RowWithJsonb { .. }))
}

fn refusal(what: impl std::fmt::Display) -> DataFusionError {
    let message = format!("{what} does not exist for these types: JSON, JSONB and text need casts between them");
    to_datafusion(Error::invalid(SqlState::UNDEFINED_FUNCTION, message))
}

fn is_untyped(expr: &Expr) -> bool {
    match expr {
        Expr::Literal(value, _) => matches!(value, ScalarValue::Utf8(_) | ScalarValue::Null),
        _ => matches!(expr, Expr::Placeholder(_)),
    }
}

fn is_null(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(ScalarValue::is_null)
}

/// Checks that an expression is of the wanted type, or reads it as that type if it has none yet.
fn require(expr: &mut Expr, ty: TextType, wanted: Nominal) -> Result<()> {
    match expr {
        _ if ty == Some(wanted) => {}
        Expr::Literal(value, _) if value.is_null() => {}
        Expr::Literal(text @ ScalarValue::Utf8(_), _) => {
            let wanted = wanted.shown_as().expect("it is a kind of JSON");
            let json = convert(&text.to_array()?, wanted.into(), &TimeZone::utc()).map_err(to_datafusion)?;
            *text = ScalarValue::try_from_array(&json, 0)?.cast_to(&DataType::Utf8)?;
        }
        Expr::Placeholder(_) => *expr = cast_to_json(std::mem::take(expr), wanted),
        // DataFusion casts the literals of `VALUES` to the type of their column.
        Expr::Cast(implicit) if is_untyped(&implicit.expr) && implicit.field.data_type().is_string() => {
            require(&mut implicit.expr, None, wanted)?;
        }
        _ => return Err(refusal("this function or operator")),
    }
    Ok(())
}

fn cast_to_json(expr: Expr, ty: Nominal) -> Expr {
    if ty == Nominal::Json { &TO_JSON } else { &TO_JSONB }.call(vec![expr])
}

/// The common type of values of which any may be the result.
fn unify<'a>(values: impl Iterator<Item = (&'a mut Expr, TextType)>) -> Result<TextType> {
    let values: Vec<_> = values.collect();
    let Some(json) = values.iter().find_map(|&(_, ty)| ty.filter(|_| is_json(ty))) else { return Ok(None) };
    values.into_iter().try_for_each(|(value, ty)| require(value, ty, json))?;
    Ok(Some(json))
}

/// Prepares values that are compared with each other. The type `JSON` has no comparisons.
fn compare<'a>(values: impl Iterator<Item = (&'a mut Expr, TextType)>) -> Result<TextType> {
    let mut values: Vec<_> = values.collect();
    match unify(values.iter_mut().map(|(value, ty)| (&mut **value, *ty)))? {
        Some(Nominal::Jsonb) => values.into_iter().for_each(|(value, _)| use_key(value)),
        Some(_) => return Err(refusal("this comparison")),
        None => {}
    }
    Ok(None)
}

fn common_column_type(sides: &[(DFSchemaRef, Vec<TextType>)], index: usize) -> Result<TextType> {
    let typed = sides.iter().filter(|(schema, _)| !schema.field(index).data_type().is_null());
    let types: Vec<_> = typed.map(|(_, types)| types[index]).collect();
    match types[..] {
        [first, ..] if types.iter().all(|&ty| ty == first) => Ok(first),
        _ if types.iter().any(|&ty| is_json(ty)) => Err(refusal("UNION")),
        _ => Ok(padding::of_union(sides, index)),
    }
}

/// For a function or an operator that has PostgreSQL's signatures.
fn by_signature(call: &mut ScalarFunction, types: &[TextType], schema: &DFSchema) -> Result<TextType> {
    let overloads = Overloads::of(&call.func).expect("it was checked");
    if !overloads.mentions_json() && !types.iter().any(|&ty| is_json(ty)) {
        return Ok(None);
    }
    let (parameters, returns) = overloads.signature_for(&call.args, schema)?;
    let as_json =
        |ty: Type| ty.concrete().and_then(|ty| ty.as_column()).and_then(Nominal::of).filter(|&ty| is_json(Some(ty)));
    // These four are listed for JSONB, and do the same for JSON.
    let reads_json = ["->", "->>", "#>", "#>>"].contains(&call.func.name()) && types[0] == Some(Nominal::Json);
    let as_json = |ty: Type| as_json(if reads_json && ty == Type::Jsonb { Type::Json } else { ty });
    let parameters_are_index = parameters.get(1) == Some(&Type::Int4);
    let mut elements = Vec::new();
    for ((argument, &ty), parameter) in call.args.iter_mut().zip(types).zip(parameters) {
        match (parameter, as_json(parameter)) {
            (_, Some(wanted)) => require(argument, ty, wanted)?,
            (Type::Array | Type::Element, _) => elements.push((argument, ty)),
            _ if !is_json(ty) => {}
            (Type::Any, _) if as_json(returns).is_some() => {
                let embedded = match argument.get_type(schema)? {
                    DataType::List(_) => DataType::new_list(EMBEDDED, true),
                    _ => EMBEDDED,
                };
                *argument = cast(std::mem::take(argument), embedded);
            }
            (Type::Any, _) => {}
            _ => return Err(refusal(call.func.name())),
        }
    }
    let element = match call.func.name() {
        "<" | "<=" | ">" | ">=" | "@>" | "<@" | "&&" | "compare_with_any" | "array_position" | "array_positions" => {
            compare(elements.into_iter())?
        }
        // `array_remove(a, NULL)` compares no two values.
        name @ ("array_remove" | "array_replace") if is_json(types[0]) && !is_null(elements[1].0) => {
            return Err(to_datafusion(Error::unsupported(format!("{name} can look only for NULL among JSON values"))));
        }
        _ => unify(elements.into_iter())?,
    };
    // Unlike `JSON`, a scalar of `JSONB` is its own first element.
    if reads_json && parameters_are_index {
        let name = if call.func.name() == "->" { "json_array_element" } else { "json_array_element_text" };
        call.func = LISTS.overloaded(Kind::Function, name).expect("it is listed");
    }
    Ok(match returns {
        Type::Array | Type::Element => element,
        _ => as_json(returns),
    })
}

/// For any other expression that has a JSON operand. `types` are those of its children, in order.
fn over_json(expr: &mut Expr, types: &[TextType], schema: &DFSchema) -> Result<TextType> {
    use Operator::*;
    let each = types.iter().copied();
    let by_name = |name: &str| match name {
        "array_agg" | "any_value" | "first_value" | "last_value" | "nth_value" => Ok(types[0]),
        "count" | "grouping" => Ok(None),
        // The JSON is only a key to sort or partition by.
        _ if !is_json(types[0]) => Ok(None),
        _ => Err(refusal(name)),
    };
    match expr {
        Expr::IsNull(_) | Expr::IsNotNull(_) => Ok(None),
        Expr::BinaryExpr(BinaryExpr { left, op: StringConcat, right }) => {
            // Beside text, JSON is joined as text.
            let is_jsonb = |operand: &Expr, ty| ty == Some(Nominal::Jsonb) || is_untyped(operand);
            if !is_jsonb(left, types[0]) || !is_jsonb(right, types[1]) {
                return Ok(None);
            }
            let ty = unify([&mut **left, &mut **right].into_iter().zip(each))?;
            *expr = listed_call("jsonb_concat", vec![std::mem::take(left), std::mem::take(right)]);
            Ok(ty)
        }
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => compare([&mut **left, &mut **right].into_iter().zip(each)),
        Expr::InList(within) => compare([&mut *within.expr].into_iter().chain(&mut within.list).zip(each)),
        Expr::Between(range) => compare([&mut *range.expr, &mut *range.low, &mut *range.high].into_iter().zip(each)),
        Expr::Case(case) => {
            let mut each = each;
            let mut typed = |operand| (operand, each.next().flatten());
            let mut tests: Vec<(&mut Expr, _)> = case.expr.as_deref_mut().map(&mut typed).into_iter().collect();
            let mut results = Vec::new();
            for (when, then) in &mut case.when_then_expr {
                tests.push(typed(when));
                results.push(typed(then));
            }
            results.extend(case.else_expr.as_deref_mut().map(typed));
            compare(tests.into_iter())?;
            unify(results.into_iter())
        }
        Expr::Cast(explicit) => {
            let to = explicit.field.data_type();
            let wanted = match to {
                _ if to.is_string() || to.is_nested() => return Ok(None),
                DataType::Boolean if types[0] == Some(Nominal::Jsonb) => "boolean",
                _ if to.is_numeric() && types[0] == Some(Nominal::Jsonb) => "number",
                _ => return Err(refusal("this cast")),
            };
            let scalar = listed_call("jsonb_of_type", vec![std::mem::take(&mut explicit.expr), lit(wanted)]);
            *explicit.expr = if to.is_integer() { cast(scalar, DataType::Decimal128(38, 0)) } else { scalar };
            Ok(None)
        }
        Expr::ScalarFunction(call) => match call.func.name() {
            "nullif" if types.contains(&Some(Nominal::Jsonb)) => {
                let ty = unify(call.args.iter_mut().zip(each))?;
                *expr = listed_call("jsonb_nullif", std::mem::take(&mut call.args));
                Ok(ty)
            }
            // The only rows with named fields that hold JSON are those of `json_each` and its like.
            "named_struct" => Ok(types[types.len() - 1]),
            "get_field" => Ok(types[0].filter(|_| call.args[1] == lit("value"))),
            "coalesce" | "make_array" => unify(call.args.iter_mut().zip(each)),
            "pg_typeof" => {
                let is_array = call.args[0].get_type(schema)?.is_nested();
                let name = if types[0] == Some(Nominal::Json) { "json" } else { "jsonb" };
                *expr = lit(ScalarValue::Utf8View(Some(format!("{name}{}", if is_array { "[]" } else { "" }))));
                Ok(None)
            }
            "numeric" if types[0] == Some(Nominal::Jsonb) => Ok(None),
            "named_cast" | "typed_case" | "rectangular" | "array_sort" => Ok(types[0]),
            "ordinals" => Ok(None),
            name => Err(refusal(name)),
        },
        Expr::AggregateFunction(call) => {
            let params = &mut call.params;
            let keys = params.order_by.iter_mut().map(|key| &mut key.expr);
            use_keys(keys, &types[params.args.len() + usize::from(params.filter.is_some())..], schema);
            if params.distinct && call.func.name() == "count" {
                use_keys(params.args.iter_mut(), types, schema);
            }
            by_name(call.func.name())
        }
        Expr::WindowFunction(call) => {
            let params = &mut call.params;
            let keys = params.partition_by.iter_mut().chain(params.order_by.iter_mut().map(|key| &mut key.expr));
            use_keys(keys, &types[params.args.len()..], schema);
            match call.fun.name() {
                "lag" | "lead" => unify(params.args.iter_mut().zip(each).step_by(2)),
                _ if params.args.is_empty() => Ok(None),
                name => by_name(name),
            }
        }
        _ => Err(refusal("this operator")),
    }
}

fn use_keys<'a>(values: impl Iterator<Item = &'a mut Expr>, types: &[TextType], schema: &DFSchema) {
    values.zip(types).for_each(|(value, &ty)| use_any_key(value, ty, schema));
}
