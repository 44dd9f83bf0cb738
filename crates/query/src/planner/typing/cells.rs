//! The types of the columns of `VALUES`, where DataFusion's would lose something.
//!
//! It makes decimals of floats beside decimals, and local times in nanoseconds of any timestamps beside dates. It gives all decimals
//! one scale, and finds no common type for a plain `NUMERIC` and another number. So it is shown such a cell [as a decimal](disguised),
//! and its casts are replaced afterwards.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Values, cast, lit};
use itertools::Itertools;
use silt_sql::functions::casts::TYPED_CASE;
use silt_sql::types::NUMERIC;
use silt_syntax::dialect::quoted_cells;
use silt_syntax::numbers::{innermost, share_a_scale, with_innermost};

/// The cell, with the type of a decimal if it is a plain `NUMERIC`.
pub(super) fn disguised(cell: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(match cell.get_type(schema) {
        Ok(ty) if *innermost(&ty) == NUMERIC => {
            let shown = with_innermost(&ty, DataType::Decimal128(38, 0));
            TYPED_CASE.call(vec![cell, lit(ScalarValue::try_new_null(&shown)?)])
        }
        _ => cell,
    })
}

/// The same `VALUES`, with the wider types of its columns. Returns `None` if there are none.
pub(super) fn widened(values: &Values) -> Result<Option<LogicalPlan>> {
    let (nothing, mut rows) = (DFSchema::empty(), None);
    for (column, field) in values.schema.fields().iter().enumerate() {
        let given = field.data_type();
        let item = innermost(given);
        if !item.is_decimal() && !item.is_floating() && !matches!(item, DataType::Timestamp(TimeUnit::Nanosecond, _)) {
            continue;
        }
        let type_of = |row: &Vec<Expr>| match quoted_cells::hidden_in(&row[column]) {
            Some(_) => Ok(DataType::Utf8),
            None => Ok(innermost(&as_written(&row[column], given).get_type(&nothing)?).clone()),
        };
        let cells = values.values.iter().map(type_of).collect::<Result<Vec<_>>>()?;
        let cells = cells.into_iter().dedup().collect_vec();
        let Some(wider) = wider_type(item, &cells) else { continue };
        for row in rows.get_or_insert_with(|| values.values.clone()) {
            let written = as_written(&row[column], given);
            if wider == NUMERIC && !is_constant(written) && written.get_type(&nothing)?.is_string() {
                return not_impl_err!("a column of VALUES cannot have both texts and numbers");
            }
            // DataFusion has given a bare null the type of its column.
            let written =
                if written.as_literal().is_some_and(ScalarValue::is_null) { &Expr::default() } else { written };
            row[column] = cast(written.clone(), with_innermost(given, wider.clone()));
        }
    }
    rows.map(|rows| LogicalPlanBuilder::values(rows)?.build()).transpose()
}

/// A parameter has a cast to its type.
fn is_constant(cell: &Expr) -> bool {
    if let Expr::Cast(cast) = cell { is_constant(&cast.expr) } else { cell.as_literal().is_some() }
}

/// A cast to a decimal that the query itself wrote is inside a call, so only DataFusion's own is taken off.
fn as_written<'a>(cell: &'a Expr, given: &DataType) -> &'a Expr {
    let cell = match cell {
        Expr::Cast(cast) if cast.field.data_type() == given => &cast.expr,
        other => other,
    };
    let is_plain = |value: &Expr| value.get_type(&DFSchema::empty()).is_ok_and(|ty| *innermost(&ty) == NUMERIC);
    match cell {
        Expr::ScalarFunction(call) if call.func == *TYPED_CASE && is_plain(&call.args[0]) => &call.args[0],
        other => other,
    }
}

/// The type that a column should have, if DataFusion has `given` it a narrower one than that of some of its cells.
fn wider_type(given: &DataType, cells: &[DataType]) -> Option<DataType> {
    let find = |test: fn(&DataType) -> bool| cells.iter().find(|ty| test(ty)).cloned();
    match given {
        DataType::Timestamp(..) => find(|ty| matches!(ty, DataType::Timestamp(_, Some(_))))
            .or_else(|| find(|ty| matches!(ty, DataType::Timestamp(..)))),
        _ if given.is_floating() => cells.contains(&NUMERIC).then(|| given.clone()),
        _ => find(|ty| *ty == DataType::Float64).or_else(|| find(DataType::is_floating)).or_else(|| {
            (cells.iter().any(|ty| *ty == NUMERIC || ty.is_string()) || !share_a_scale(cells)).then_some(NUMERIC)
        }),
    }
}
