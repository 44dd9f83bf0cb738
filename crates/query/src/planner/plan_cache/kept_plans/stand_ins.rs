//! What a generic plan holds in place of tables, and the physical plans that it keeps for each size of their scans.

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use silt_core::TableId;
use silt_scan::leaf::{Parallelism, SiltTable};
use std::sync::Arc;

type PhysicalPlanRef = Arc<dyn ExecutionPlan>;

/// A generic plan's physical plans, oldest first. An entry has no plan if its operators could not be copied, so that
/// this is not tried again.
#[derive(Default)]
pub(crate) struct Layouts(pub Mutex<Vec<(Sizes, Option<PhysicalPlanRef>)>>);

/// Everything that the choice of physical operators depends on, besides the logical plan.
#[derive(PartialEq)]
pub(crate) struct Sizes {
    pub parallelism: Parallelism,
    /// The number of each scan's partitions and, if the plan has a join, the logarithm of its rows.
    pub scans: Vec<(usize, Option<u32>)>,
}

/// Takes the place of a table in a generic plan. It has the table's columns but no snapshot, so it keeps no data alive.
#[derive(Debug)]
pub(crate) struct StandIn {
    pub table: TableId,
    pub schema: SchemaRef,
    /// A real scan of the table, which is present only while physical operators are being chosen.
    pub scan: Option<PhysicalPlanRef>,
}

impl StandIn {
    pub(crate) fn for_table(table: Arc<SiltTable>) -> Arc<dyn TableProvider> {
        Arc::new(Self { table: table.id(), schema: table.schema(), scan: None })
    }
}

impl StandIn {
    fn plan_scan<'a>(
        &'a self,
        _: &'a dyn Session,
        _: Option<&'a Vec<usize>>,
        _: &'a [Expr],
        _: Option<usize>,
    ) -> BoxFuture<'a, Result<PhysicalPlanRef>> {
        Box::pin(async move {
            self.scan.clone().ok_or_else(|| internal_datafusion_err!("a generic plan was given no table"))
        })
    }
}

impl TableProvider for StandIn {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    silt_scan::scan_by!(plan_scan);
}
