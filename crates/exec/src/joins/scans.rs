//! What the [transfer](super::transfer) of keys knows of one scan, and how the scan changes as it gains filters.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use itertools::Itertools;
use silt_core::Result;
use silt_scan::leaf::{KeyFilter, ScanSpec, SiltTable};

/// What a table's own filters are taken to pass, until it has been run.
const GUESSED_FRACTION: f64 = 0.25;
/// Joining fewer rows than this costs little more than the queries that could narrow them.
const LARGE_SCAN_ROWS: u64 = 1 << 17;

/// A scan of a table of ours, and what is known of it so far.
pub struct Scan<'a> {
    pub node: &'a TableScan,
    table: Arc<SiltTable>,
    pub spec: Arc<ScanSpec>,
    pub key_filters: Vec<Gained>,
    pub counted: Option<u64>,
}

pub struct Gained {
    pub column: usize,
    pub keys: Arc<KeyFilter>,
    /// Of the scan's rows, that it is expected to pass.
    pub fraction: f64,
}

impl<'a> Scan<'a> {
    pub async fn of(plan: &'a LogicalPlan) -> Result<Option<Self>> {
        let LogicalPlan::TableScan(node) = plan else { return Ok(None) };
        let Some(table) = source_as_provider(&node.source).ok().and_then(SiltTable::from_provider) else {
            return Ok(None);
        };
        let spec = table.prune(&node.filters).await?;
        Ok(Some(Self { node, table, spec, key_filters: Vec::new(), counted: None }))
    }

    fn name_of(&self, column: usize) -> &str {
        self.node.projected_schema.field(column).name()
    }

    pub fn most_values(&self, column: usize) -> u64 {
        self.table.most_values(self.name_of(column), 1).filter(|&values| values > 0).unwrap_or(self.spec.table_rows)
    }

    pub fn is_unique(&self, column: usize) -> bool {
        self.table.is_unique(self.name_of(column))
    }

    pub fn has_integers(&self, column: usize) -> bool {
        self.node.projected_schema.field(column).data_type().is_integer()
    }

    /// Whether it is worth narrowing.
    pub fn is_large(&self) -> bool {
        self.spec.is_of_big_table() || self.spec.rows_visited() >= LARGE_SCAN_ROWS
    }

    /// Makes it a look-up of the rows that equal a row of these arrays, if they give it whole primary keys.
    pub async fn look_up(&mut self, arrays: &[(usize, &ArrayRef)]) -> Option<()> {
        let table = self.table.with_listed_keys(arrays.iter().map(|&(column, keys)| (self.name_of(column), keys)))?;
        self.spec = table.prune(&self.node.filters).await.ok().filter(|spec| spec.is_lookup())?;
        self.table = Arc::new(table);
        self.counted = Some(self.spec.live_rows());
        Some(())
    }

    pub fn is_ordered_by(&self, column: usize) -> bool {
        self.table.is_ordered_by(self.name_of(column))
    }

    /// Whether the rows that pass its own filters are likely to lie together.
    pub fn is_filtered_in_order(&self) -> bool {
        self.node.filters.iter().flat_map(Expr::column_refs).any(|column| self.table.is_ordered_by(&column.name))
    }

    /// Whether the ranges of these integers leave out half of the column's span, or more.
    pub fn is_pruned_by(&self, column: usize, keys: &KeyFilter) -> bool {
        self.table.span_of(self.name_of(column)).is_some_and(|span| keys.covered() <= span / 2)
    }

    pub fn is_filtered(&self) -> bool {
        !self.node.filters.is_empty() || !self.key_filters.is_empty() || self.spec.is_lookup()
    }

    pub fn expected_rows(&self) -> u64 {
        let own_fraction = if self.node.filters.is_empty() { 1.0 } else { GUESSED_FRACTION };
        // Filters on two columns often come from one table, and pass the same rows.
        let fraction = self.key_filters.iter().map(|filter| filter.fraction).fold(1.0, f64::min) * own_fraction;
        self.counted.unwrap_or((self.spec.live_rows() as f64 * fraction) as u64)
    }

    /// Unless it `has_estimate`, the plan's joins choose their sides as if it had no key filters.
    pub fn narrowed(&self, has_estimate: bool) -> LogicalPlan {
        let tightest_first = self.key_filters.iter().sorted_by(|a, b| a.fraction.total_cmp(&b.fraction));
        let filters = tightest_first.map(|it| (self.name_of(it.column).to_owned(), it.keys.clone()));
        let source = provider_as_source(Arc::new(
            self.table.narrowed(filters.collect(), has_estimate.then(|| self.expected_rows())),
        ));
        LogicalPlan::TableScan(TableScan { source, ..self.node.clone() })
    }
}
