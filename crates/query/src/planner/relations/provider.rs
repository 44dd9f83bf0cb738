//! Answers what DataFusion's planner and the passes ask about names: of relations, their columns, and functions.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{TableFunctionArgs, TableProvider};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue, TableReference};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, HigherOrderUDF, ScalarUDF, TableSource, WindowUDF, cast, lit,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast::{self};
use silt_core::Result;
use silt_core::names::WrittenName;
use silt_exec::settings::QuerySettings;
use silt_sql::TimeZone;
use silt_sql::error::to_datafusion;
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::plan_walk::Walk;
use silt_syntax::columns::NameLookup;

use super::{Relations, view_of};
use crate::planner::checks::{growth, listed};
use crate::planner::common_tables;
use crate::planner::decorrelation::MarksLateral;
use crate::planner::dialect::{namesakes, times};
use crate::planner::typing::instants;
use crate::planner::typing::operands::TypeNames;
use crate::planner::typing::sides::settle_item;
use crate::planner::workarounds::dependencies::FromItems;
use crate::planner::workarounds::series::NamesSeries;
use crate::rights::RelationRead;
use crate::system;

impl Relations<'_> {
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
        let argument = crate::planner::typing::strict::apply_to(argument, &nothing, &self.settings.time_zone)?;
        // DataFusion's table functions know only the null that has no type.
        let argument = simplifier.simplify(argument)?;
        Ok(if argument.as_literal().is_some_and(ScalarValue::is_null) { lit(ScalarValue::Null) } else { argument })
    }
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
            let through = self.open_views.borrow().last().map(|view| view.name.clone());
            let mut named = self.named.borrow_mut();
            if through.is_none() {
                named.directly.insert(written, name.clone());
            }
            named.reads.insert(RelationRead { name, through });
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
            let settings = match self.settings.changes {
                Some(_) if !self.open_views.borrow().is_empty() => {
                    &Arc::new(QuerySettings { changes: None, ..QuerySettings::clone(self.settings) })
                }
                _ => self.settings,
            };
            let present = self.scope.and_then(|scope| scope.present.clone());
            let function = system::function(name, catalog, present, settings, namesakes::parse_to_show)?;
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
