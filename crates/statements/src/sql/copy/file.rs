//! What a statement asks of the files that it loads, whether they are objects or are sent by `silt load`.

use std::sync::Arc;

use silt_core::catalog::Table;
use silt_core::{Column, ColumnType, Result};
use silt_files::{Target, TargetColumn};
use silt_sql::types::{DateOrder, TimeZone};
use silt_txn::TxnSettings;
use silt_txn::values::rows::DELETED;

use super::checks::FieldChecks;
use super::row::CopyRow;
use super::statement::CopyStatement;

/// Files may differ in their columns, so each gets a [`CopyRow`] of its own.
#[derive(Clone)]
pub(super) struct FileLoad {
    pub statement: Arc<CopyStatement>,
    pub target: Arc<Target>,
    pub zone: TimeZone,
    pub settings: Arc<TxnSettings>,
    table: Arc<Table>,
}

impl FileLoad {
    pub fn new(statement: &Arc<CopyStatement>, table: &Arc<Table>, zone: &TimeZone, settings: &TxnSettings) -> Self {
        let (options, schema) = (&statement.options.file, &table.schema);
        let described = |column: &Column| TargetColumn {
            name: column.name.clone(),
            ty: column.ty,
            is_exact: !options.rounds_keys
                && (schema.key.contains(&column.id) || schema.version_column == Some(column.id)),
        };
        let may_delete = options.detects || statement.columns.iter().any(|name| name == DELETED);
        let target = Target {
            table: table.name.to_string(),
            columns: schema.visible_columns().iter().map(described).collect(),
            pseudo_column: may_delete.then(|| TargetColumn {
                name: DELETED.into(),
                ty: ColumnType::Boolean,
                is_exact: false,
            }),
            listed: statement.columns.clone(),
        };
        let mut zone = zone.clone();
        zone.date_order = options.date_order.unwrap_or(zone.date_order);
        let (statement, table) = (statement.clone(), table.clone());
        Self { statement, target: Arc::new(target), zone, settings: Arc::new(settings.clone()), table }
    }

    /// `names` are the fields' columns, or are empty for all the table's.
    pub fn row(&self, names: &[String]) -> Result<CopyRow> {
        let mut row = CopyRow::new(&self.table, names, &self.zone, &self.settings)?;
        let options = &self.statement.options.file;
        // A session that has another order than the default has been given it.
        let doubts_dates =
            options.detects && options.date_order.is_none() && self.zone.date_order == DateOrder::default();
        let checks = |&column: &Option<usize>| {
            FieldChecks::new(&self.table.schema.columns[column?], self.target.columns[column?].is_exact, doubts_dates)
        };
        row.checks = row.columns.iter().map(checks).collect();
        Ok(row)
    }
}
