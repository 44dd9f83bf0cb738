//! The types in a signature, and how PostgreSQL chooses among the signatures of one name.
//!
//! The rules are those of the chapter "Type Conversion" of PostgreSQL's manual. Of the signatures to which the
//! arguments convert implicitly, the one with the most exact matches wins, then the one that converts to the most
//! preferred types. A quoted literal has no type yet, and leans towards text. So `round(1)` is `round(float8)`,
//! `gcd(1, '2')` is `gcd(int4, int4)`, and `length('a')` is `length(text)`.
//!
//! There is one addition. Some values are `BIGINT`s in Silt and `INT`s in PostgreSQL, such as those of
//! `generate_series`. So if nothing else fits, a `BIGINT` is taken for an `INT`, and must then be small enough. In the same way a float
//! is taken for a `NUMERIC`, as in `round(x::float8, 2)`.

use std::fmt;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use silt_core::ColumnType;

use crate::types::{BaseType, PgType};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Type {
    Bool,
    // Each number converts implicitly to those after it.
    Int2,
    Int4,
    Int8,
    Numeric,
    Float4,
    Float8,
    Text,
    Bytea,
    Uuid,
    // So does each of these three.
    Date,
    Timestamp,
    TimestampTz,
    Time,
    Interval,
    /// JSON is text to Arrow, so an argument of type text is taken for either of these.
    Json,
    Jsonb,
    /// A row value.
    Record,
    /// Any array. All the `Array`s and `Element`s of one call are cast to a common type of element.
    Array,
    Element,
    /// An array of text, and of nothing else.
    TextArray,
    /// An `INT`, to which any number is rounded.
    Subscript,
    /// Any value, which keeps its type.
    Any,
    /// As the last parameter: any number of further arguments like the one before it.
    More,
    /// A quoted literal, a null, or a parameter that nothing has given a type.
    Unknown,
}

/// Implicit conversions stay within a category.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Category {
    Number,
    Instant,
    Other(Type),
}

impl Type {
    pub const NUMBERS: &[Self] = &[Self::Int2, Self::Int4, Self::Int8, Self::Numeric, Self::Float4, Self::Float8];
    pub(crate) const INSTANTS: &[Self] = &[Self::Date, Self::Timestamp, Self::TimestampTz];

    /// The type of an argument. DataFusion reads `1` as a `BIGINT` and `'a'` as text, so it matters what is a literal.
    pub fn of_argument(ty: &DataType, literal: Option<&ScalarValue>) -> Self {
        match literal {
            Some(ScalarValue::Utf8(_)) => Self::Unknown,
            Some(ScalarValue::Int64(Some(value))) if i32::try_from(*value).is_ok() => Self::Int4,
            _ => Self::of(ty),
        }
    }

    pub fn of(ty: &DataType) -> Self {
        match ty {
            DataType::Null => Self::Unknown,
            DataType::Struct(_) => Self::Record,
            _ if ty.is_nested() => Self::Array,
            _ => match PgType::of(ty).base {
                BaseType::Interval => Self::Interval,
                BaseType::Time => Self::Time,
                BaseType::Oid => Self::Int8,
                BaseType::Char => Self::Text,
                BaseType::Column(column) => Self::of_column(column),
            },
        }
    }

    fn of_column(ty: ColumnType) -> Self {
        match ty {
            ColumnType::Boolean => Self::Bool,
            ColumnType::SmallInt => Self::Int2,
            ColumnType::Int => Self::Int4,
            ColumnType::BigInt => Self::Int8,
            ColumnType::Numeric { .. } | ColumnType::AnyNumeric => Self::Numeric,
            ColumnType::Real => Self::Float4,
            ColumnType::Double => Self::Float8,
            ColumnType::Text | ColumnType::Varchar { .. } | ColumnType::Char { .. } => Self::Text,
            ColumnType::Bytea => Self::Bytea,
            ColumnType::Uuid => Self::Uuid,
            ColumnType::Date => Self::Date,
            ColumnType::Timestamp => Self::Timestamp,
            ColumnType::TimestampTz => Self::TimestampTz,
            ColumnType::Json => Self::Json,
            ColumnType::Jsonb => Self::Jsonb,
            ColumnType::Time | ColumnType::Interval | ColumnType::Array(_) => {
                unreachable!("these have base types of their own")
            }
        }
    }

    /// `None` if it stands for several types. A `Numeric` is the plain one.
    pub fn concrete(self) -> Option<PgType> {
        match self {
            Self::TextArray => Some(PgType { is_array: true, ..PgType::TEXT }),
            Self::Subscript => Self::Int4.concrete(),
            Self::Interval => Some(BaseType::Interval.into()),
            Self::Time => Some(BaseType::Time.into()),
            _ => PgType::bases().find(|ty| ty.as_column().map(Self::of_column) == Some(self)),
        }
    }

    fn category(self) -> Category {
        match self {
            _ if Self::NUMBERS.contains(&self) => Category::Number,
            _ if Self::INSTANTS.contains(&self) => Category::Instant,
            _ => Category::Other(self),
        }
    }

    /// What PostgreSQL may have where Silt has this type.
    fn narrowed(self) -> Self {
        match self {
            Self::Int8 => Self::Int4,
            Self::Float4 | Self::Float8 => Self::Numeric,
            _ => self,
        }
    }

    fn is_preferred(self) -> bool {
        matches!(self, Self::Bool | Self::Float8 | Self::Text | Self::TimestampTz | Self::Interval)
    }

    fn is_exactly(self, other: Self) -> bool {
        self == other || matches!((self, other), (Self::Array, Self::TextArray) | (Self::Int4, Self::Subscript))
    }

    /// The list of implicit casts.
    pub fn converts_to(self, to: Self) -> bool {
        match (self, to) {
            (Self::Unknown, _) | (_, Self::Any | Self::Element) => true,
            (Self::Time, Self::Interval) | (Self::Array, Self::TextArray) | (Self::Text, Self::Json | Self::Jsonb) => {
                true
            }
            (_, Self::Subscript) => self.category() == Category::Number,
            _ => self.category() == to.category() && self <= to,
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Record => "record",
            Self::Array => "anyarray",
            Self::Element => "anyelement",
            Self::TextArray => "text[]",
            Self::Any => "any",
            Self::More => "...",
            _ => self.concrete().map_or("unknown", PgType::name),
        })
    }
}

/// The parameter for each of `count` arguments, if the signature takes so many.
pub(super) fn spread(parameters: &[Type], count: usize) -> Option<Vec<Type>> {
    match parameters {
        [fixed @ .., last, Type::More] if count > fixed.len() => {
            Some(fixed.iter().chain(std::iter::repeat(last)).take(count).copied().collect())
        }
        [.., Type::More] => None,
        _ => (parameters.len() == count).then(|| parameters.to_vec()),
    }
}

/// The places of the signatures that fit best. There is none if nothing fits, and several if the call is ambiguous.
pub(super) fn best<'a>(
    signatures: impl Iterator<Item = &'a [Type]>,
    arguments: &[Type],
    is_operator: bool,
) -> Vec<usize> {
    let all: Vec<CandidateSignature> = signatures
        .enumerate()
        .filter_map(|(place, parameters)| Some((place, spread(parameters, arguments.len())?)))
        .collect();
    let narrowed: Vec<_> = arguments.iter().map(|ty| ty.narrowed()).collect();
    let fits =
        |(_, parameters): &&CandidateSignature| count(arguments, parameters, Type::converts_to) == arguments.len();
    let fits_if_narrowed =
        |(_, parameters): &&CandidateSignature| count(&narrowed, parameters, Type::converts_to) == arguments.len();
    let mut left: Vec<_> = all.iter().filter(fits).collect();
    if left.is_empty() {
        left = all.iter().filter(fits_if_narrowed).collect();
    }

    let mut known = arguments.iter().copied().filter(|&ty| ty != Type::Unknown);
    let only_known = known.next().filter(|&first| known.all(|ty| ty == first));
    if is_operator {
        // An operator's unknown operand is first taken to be like the other.
        keep_greatest(&mut left, |parameters| parameters.iter().all(|&ty| Some(ty) == only_known).into());
    }
    keep_greatest(&mut left, |parameters| count(arguments, parameters, Type::is_exactly));
    keep_greatest(&mut left, |parameters| {
        count(arguments, parameters, |from, to| {
            from.is_exactly(to) || (to.is_preferred() && from.category() == to.category())
        })
    });
    for index in (0..arguments.len()).filter(|&index| arguments[index] == Type::Unknown) {
        keep_greatest(&mut left, |parameters| (parameters[index] == Type::Text).into());
        if left.windows(2).all(|pair| pair[0].1[index].category() == pair[1].1[index].category()) {
            keep_greatest(&mut left, |parameters| parameters[index].is_preferred().into());
        }
    }
    if let Some(known) = only_known {
        keep_greatest(&mut left, |parameters| parameters.iter().all(|&to| known.converts_to(to)).into());
    }
    left.into_iter().map(|(place, _)| *place).collect()
}

/// The place of a signature, and its parameter for each argument.
type CandidateSignature = (usize, Vec<Type>);

fn count(arguments: &[Type], parameters: &[Type], test: impl Fn(Type, Type) -> bool) -> usize {
    arguments.iter().zip(parameters).filter(|&(&from, &to)| test(from, to)).count()
}

fn keep_greatest(candidates: &mut Vec<&CandidateSignature>, score: impl Fn(&[Type]) -> usize) {
    let greatest = candidates.iter().map(|(_, parameters)| score(parameters)).max();
    candidates.retain(|(_, parameters)| Some(score(parameters)) == greatest);
}

#[cfg(test)]
mod tests {
    use super::Type::*;
    use super::*;

    fn chosen(signatures: &[&[Type]], arguments: &[Type]) -> Vec<usize> {
        best(signatures.iter().copied(), arguments, false)
    }

    #[test]
    fn an_exact_match_wins_and_then_the_preferred_type() {
        let round: &[&[Type]] = &[&[Numeric], &[Float8]];
        assert_eq!(chosen(round, &[Numeric]), [0]);
        assert_eq!(chosen(round, &[Int4]), [1]);
        assert_eq!(chosen(round, &[Unknown]), [1]);
        assert!(chosen(round, &[Text]).is_empty());
    }

    #[test]
    fn a_quoted_literal_leans_towards_text_or_its_neighbour() {
        assert_eq!(chosen(&[&[Bytea], &[Text]], &[Unknown]), [1]);
        assert_eq!(chosen(&[&[Int4, Int4], &[Int8, Int8]], &[Int8, Unknown]), [1]);
        assert_eq!(chosen(&[&[Int4], &[Int8]], &[Unknown]), [0, 1]);
    }

    #[test]
    fn a_bigint_is_narrowed_only_if_nothing_else_fits() {
        assert_eq!(chosen(&[&[Text, Int4]], &[Text, Int8]), [0]);
        assert_eq!(chosen(&[&[Int4], &[Numeric]], &[Int8]), [1]);
    }

    #[test]
    fn the_last_parameter_may_repeat() {
        assert_eq!(spread(&[Text, Any, More], 3), Some(vec![Text, Any, Any]));
        assert_eq!(spread(&[Text, Any, More], 1), None);
    }
}
