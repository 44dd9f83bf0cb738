//! A rollup's expressions, as the catalog has them.

use datafusion::common::{DFSchema, Result as DataFusionResult};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion_proto::bytes::Serializeable;
use itertools::Itertools;
use silt_core::catalog::{AutoRollup, Catalog, RollupLease};
use silt_core::{Error, Result, TableId};
use silt_matching::period_of;
use silt_rollup::{RollupDefinition, RollupShape};
use silt_scan::leaf::arrow_schema_of;
use silt_sql::error::from_datafusion;

pub(crate) fn encoded(
    table: TableId,
    shape: &RollupShape,
    expected_bytes: u64,
    lease: RollupLease,
) -> Result<AutoRollup> {
    let encode = |list: &[Expr]| list.iter().map(Expr::to_bytes).try_collect().map_err(from_datafusion);
    let [conditions, keys, counts, sums] = shape.lists().map(encode);
    Ok(AutoRollup { table, shape: [conditions?, keys?, counts?, sums?], expected_bytes, lease, reach_micros: None })
}

/// `functions` must have them all, and `properties` the default settings.
pub fn definition_of(
    rollup: &AutoRollup,
    catalog: &Catalog,
    functions: &SessionState,
    properties: &ExecutionProps,
) -> Result<RollupDefinition> {
    let table = catalog.tables.get(&rollup.table).ok_or_else(|| Error::retry("its table is gone"))?;
    let context = TaskContext::from(functions);
    let decode = |list: &Vec<_>| list.iter().map(|it| Expr::from_bytes_with_ctx(AsRef::as_ref(it), &context)).collect();
    let [conditions, keys, counts, sums]: [DataFusionResult<Vec<Expr>>; 4] = rollup.shape.each_ref().map(decode);
    let define = || {
        let keys = keys?;
        let period = period_of(&keys, &DFSchema::try_from(arrow_schema_of(table.schema.visible_columns()))?);
        let shape = RollupShape { conditions: conditions?, keys, counts: counts?, sums: sums?, period };
        RollupDefinition::new(table, shape, properties)
    };
    define().map_err(from_datafusion)
}
