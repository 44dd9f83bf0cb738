//! Casts to a `NUMERIC` of over 38 digits, such as `numeric(65,30)`.
//!
//! Silt's functions know no such decimal, so the cast is [narrowed](silt_sql::types::declared::limit_precision). If that leaves little
//! room before the point, its `named_cast` also gets the precision that was written, from which it is
//! [computed without bounds](crate::planner::typing::unbounded).

use datafusion::sql::sqlparser::ast::{DataType, ExactNumberInfo};

/// Gives such a cast a type that is not narrowed, until it is [restored](restore).
pub(super) fn spare(ty: &mut DataType) {
    if let DataType::Numeric(digits) | DataType::Decimal(digits) = *ty
        && matches!(digits, ExactNumberInfo::PrecisionAndScale(39..=1000, 17..=38))
    {
        *ty = DataType::BigNumeric(digits);
    }
}

/// Gives a cast that has been spared its own type back, and returns its precision.
pub(super) fn restore(ty: &mut DataType) -> Option<u64> {
    let DataType::BigNumeric(digits @ ExactNumberInfo::PrecisionAndScale(precision, _)) = *ty else { return None };
    *ty = DataType::Numeric(digits);
    Some(precision)
}
