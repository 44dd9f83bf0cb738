//! The options and rules that the planner adds to DataFusion's sessions.

use std::sync::Arc;

use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::planner::ExprPlanner;
use datafusion::prelude::SessionConfig;
use silt_exec::runtime::sessions::PlannerHooks;
use silt_exec::settings::QuerySettings;

use super::first_rows::FirstRowsRule;
use super::rewrites::RewriteOptions;
use super::workarounds::{self, optimiser, physical};
use super::{ListedOperators, Operators};

pub(crate) const HOOKS: PlannerHooks =
    PlannerHooks { builder, aggregates: || vec![Arc::clone(&workarounds::distinct_texts::COUNT_TEXTS)], configure };

/// A session with our options and rules. It has no catalog, file formats, table factories or functions.
fn builder(threads: usize, runtime: Arc<RuntimeEnv>) -> SessionStateBuilder {
    let mut config = SessionConfig::new().with_target_partitions(threads).with_create_default_catalog_and_schema(false);
    let options = config.options_mut();
    workarounds::options::turn_off_faulty_rules(options);
    options.sql_parser.parse_float_as_decimal = true;
    // A column then knows where it was written, which gives an error its position.
    options.sql_parser.collect_spans = true;

    let mut planners: Vec<Arc<dyn ExprPlanner>> = vec![Arc::new(ListedOperators), Arc::new(Operators)];
    planners.extend(SessionStateDefaults::default_expr_planners());
    SessionStateBuilder::new()
        .with_config(config)
        .with_runtime_env(runtime)
        .with_expr_planners(planners)
        .with_optimizer_rules([Arc::new(FirstRowsRule) as _].into_iter().chain(optimiser::rules()).collect())
        .with_physical_optimizer_rules(physical::rules())
}

fn configure(config: &mut SessionConfig, settings: &QuerySettings) {
    if !settings.rewrites {
        config.options_mut().extensions.insert(RewriteOptions { is_off: true });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rows that they lose depend on the plan and on timing, so `traps.slt` alone might miss their return.
    #[test]
    fn every_kind_of_dynamic_filter_is_off() {
        let entries = builder(1, Arc::default()).build().config_options().entries();
        let switches: Vec<_> = entries.iter().filter(|entry| entry.key.ends_with("dynamic_filter_pushdown")).collect();
        assert!(!switches.is_empty());
        switches.iter().for_each(|entry| assert_eq!(entry.value.as_deref(), Some("false"), "{}", entry.key));
    }
}
