//! Expressions of a table's rows, as expressions of a rollup's cells.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Decimal128Array, RecordBatch};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Field, Int32Type, Int64Type, Schema, TimestampMicrosecondType,
};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, Result, exec_err};
use datafusion::logical_expr::{Expr, ExprSchemable};
use itertools::{Itertools, izip};
use silt_cells::SliceRequest;
use silt_core::Numeric;
use silt_rollup::{RollupDefinition, SumPlace};
use silt_sql::TimeZone;
use silt_sql::error::to_datafusion;
use silt_sql::plan_walk::Walk;
use silt_sql::types::{DateOrder, convert};

use crate::buckets::{Bucketing, Grid, is_local_bucket, is_zoned};
use crate::subtotals::{Additive, Grouped, every_row, replace_known};

const QUALIFIER: &str = "cells";

/// A column that is made from a slice.
#[derive(Clone, PartialEq)]
enum CellColumn {
    Key(usize),
    /// The start of a key's bucket, as a value of the table's column. It stands for every time in the bucket. If that is to hold
    /// in local time too, the bucket's length is given, and the zone's offset must be a multiple of it.
    Start(usize, Option<i64>),
    Count(usize),
    Sum(SumPlace),
}

/// The columns that have been found to be needed so far, and their types.
#[derive(Clone, Default)]
pub(crate) struct CellColumns(Vec<(CellColumn, DataType)>);

#[derive(Clone)]
pub(crate) struct CellReader<'a> {
    pub definition: &'a RollupDefinition,
    /// The table's columns.
    pub schema: &'a DFSchema,
    pub zone: &'a TimeZone,
    pub columns: CellColumns,
}

impl CellReader<'_> {
    fn column(&mut self, column: CellColumn, ty: DataType) -> Expr {
        let (all, wanted) = (&mut self.columns.0, (column, ty));
        let at = all.iter().position(|known| *known == wanted).unwrap_or(all.len());
        if at == all.len() {
            all.push(wanted);
        }
        Expr::Column(Column::new(Some(QUALIFIER), at.to_string()))
    }

    pub fn means_the_same(&self, expr: &Expr) -> bool {
        means_the_same(expr, self.schema, self.zone)
    }

    fn find(&self, list: &[Expr], expr: &Expr) -> Option<usize> {
        list.iter().position(|known| known == expr).filter(|_| self.means_the_same(expr))
    }

    pub fn key(&self, expr: &Expr) -> Option<usize> {
        self.find(&self.definition.shape().keys, expr)
    }

    /// The keys that are buckets of a column, with their grids in UTC.
    pub fn buckets_of(&self, column: &Column) -> impl Iterator<Item = (usize, Grid)> {
        self.definition.shape().keys.iter().enumerate().filter_map(move |(at, key)| {
            Bucketing::of(key, self.schema).filter(|it| it.is_start && it.column == *column).map(|it| (at, it.grid))
        })
    }

    /// An expression that rounds a time, of a key that rounds it less.
    fn of_finer_bucket(&mut self, expr: &Expr) -> Option<Expr> {
        let wanted = Bucketing::of(expr, self.schema)?;
        let (key, grid) = self.buckets_of(&wanted.column).find(|(_, grid)| grid.divides(wanted.grid))?;
        let is_local = !self.zone.is_utc() && wanted.is_local && is_zoned(&wanted.column_type);
        let length = if is_local { Some(grid.local_stride(self.zone)?) } else { None };
        let start = self.column(CellColumn::Start(key, length), wanted.column_type);
        replace_known(expr, &mut |part| part.try_as_col().map(|_| start.clone()))
    }
}

/// Whether an expression means the same to the reader as to the rollup, which has the default settings.
pub(crate) fn means_the_same(expr: &Expr, schema: &DFSchema, zone: &TimeZone) -> bool {
    let differs = |part: &Expr| -> Result<bool> {
        let ty = part.get_type(schema)?;
        let is_parsed = (ty.is_string() || ty.is_nested()) && part.as_literal().is_none();
        Ok((!zone.is_utc() && (is_zoned(&ty) || ty.is_nested()))
            || (zone.date_order != DateOrder::default() && is_parsed))
    };
    // What goes into a call that names its zone is looked at by itself.
    let has_difference = |root: &Expr| {
        let found = root.apply(|part| {
            Ok(if differs(part)? {
                TreeNodeRecursion::Stop
            } else if names_its_zone(part) {
                TreeNodeRecursion::Jump
            } else {
                TreeNodeRecursion::Continue
            })
        });
        found.map(|found| found == TreeNodeRecursion::Stop)
    };
    let uses_settings = |part: &Expr| match part {
        _ if names_its_zone(part) => Ok(false),
        Expr::BinaryExpr(both) if both.op.supports_propagation() || both.op.is_logic_operator() => Ok(false),
        Expr::BinaryExpr(_) | Expr::ScalarFunction(_) | Expr::Cast(_) | Expr::TryCast(_) => has_difference(part),
        _ => Ok(false),
    };
    (zone.is_utc() && zone.date_order == DateOrder::default()) || matches!(expr.exists(uses_settings), Ok(false))
}

/// Whether it is `AT TIME ZONE`, or a `date_trunc` that is given a zone. Neither reads the session's.
fn names_its_zone(expr: &Expr) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    call.name().starts_with("timezone(") || (call.name().starts_with("date_trunc(") && call.args.len() == 3)
}

impl Grouped for CellReader<'_> {
    fn kept(&mut self, additive: &Additive, argument: &Expr) -> Option<Expr> {
        let shape = self.definition.shape();
        let (column, ty) = match additive {
            Additive::Count if *argument == every_row() => (CellColumn::Count(0), DataType::Int64),
            Additive::Count => {
                let measure = shape.count_of(argument).filter(|_| self.means_the_same(argument))?;
                (CellColumn::Count(measure), DataType::Int64)
            }
            Additive::Sum(ty) => {
                (CellColumn::Sum(self.definition.sum_places()[self.find(&shape.sums, argument)?]), ty.clone())
            }
        };
        Some(self.column(column, ty))
    }

    fn shared(&mut self, expr: &Expr) -> Option<Expr> {
        replace_known(expr, &mut |part| match self.key(part) {
            Some(key) => Some(self.column(CellColumn::Key(key), part.get_type(self.schema).ok()?)),
            None => self.of_finer_bucket(part),
        })
    }
}

impl CellColumns {
    pub fn schema(&self) -> Result<DFSchema> {
        let fields = self.0.iter().enumerate().map(|(at, (_, ty))| Field::new(at.to_string(), ty.clone(), true));
        DFSchema::try_from_qualified_schema(QUALIFIER, &Schema::new(fields.collect_vec()))
    }

    /// A request for what they are made from, of every cell.
    pub fn request(&self) -> SliceRequest {
        let (mut keys, mut measures) = (Vec::new(), vec![0]);
        for (column, _) in &self.0 {
            match *column {
                CellColumn::Key(key) | CellColumn::Start(key, _) => keys.push(key),
                CellColumn::Count(measure) => measures.push(measure),
                CellColumn::Sum(SumPlace { digits, count, scale }) => {
                    measures.extend([digits, count]);
                    keys.extend(scale);
                }
            }
        }
        let [keys, measures] = [keys, measures].map(|places| places.into_iter().sorted().dedup().collect());
        SliceRequest { conditions: Vec::new(), keys, measures, needs_only_ends: false }
    }

    /// Whether an expression of these columns depends on this key.
    pub fn reads_key(&self, expr: &Expr, key: usize) -> bool {
        let mut places =
            self.0.iter().positions(|it| matches!(it.0, CellColumn::Key(at) | CellColumn::Start(at, _) if at == key));
        places.any(|at| expr.column_refs().contains(&Column::new(Some(QUALIFIER), at.to_string())))
    }

    /// Makes them from a batch of the slice that `request` asked for.
    pub fn read(&self, request: &SliceRequest, slice: &RecordBatch, zone: &TimeZone) -> Result<Vec<ArrayRef>> {
        let place = |list: &[usize], wanted| list.binary_search(&wanted).expect("it was asked for");
        let key = |key| slice.column(place(&request.keys, key));
        let measure = |measure, ty| cast(slice.column(request.keys.len() + place(&request.measures, measure)), ty);
        let read = |(column, ty): &(CellColumn, DataType)| -> Result<ArrayRef> {
            match *column {
                CellColumn::Key(at) => Ok(Arc::clone(key(at))),
                CellColumn::Start(at, length) => {
                    let starts = convert::cast(key(at), ty, &TimeZone::utc()).map_err(to_datafusion)?;
                    let times = || starts.as_primitive::<TimestampMicrosecondType>().iter().flatten();
                    if length.is_some_and(|length| !times().dedup().all(|it| is_local_bucket(it, length, zone))) {
                        return exec_err!("a bucket is not a whole one in the session's time zone");
                    }
                    Ok(starts)
                }
                CellColumn::Count(at) => Ok(measure(at, &DataType::Int64)?),
                CellColumn::Sum(SumPlace { digits, count, scale }) => {
                    let (digits, counts) =
                        (measure(digits, &DataType::Decimal128(38, 0))?, measure(count, &DataType::Int64)?);
                    let digits = digits.as_primitive::<Decimal128Type>().values();
                    let has_values = counts.as_primitive::<Int64Type>().values().iter().map(|&count| count > 0);
                    let Some(scale) = scale else {
                        let sums = Decimal128Array::new(digits.clone(), Some(NullBuffer::from_iter(has_values)));
                        return Ok(Arc::new(sums.with_data_type(ty.clone())));
                    };
                    let sums = izip!(has_values, digits, key(scale).as_primitive::<Int32Type>().values()).map(
                        |(has_values, &digits, &scale)| Ok(has_values.then(|| Numeric::from((digits, scale as u16)))),
                    );
                    Ok(Arc::new(silt_part::numeric::collect(sums).map_err(to_datafusion)?))
                }
            }
        };
        self.0.iter().map(read).collect()
    }
}
