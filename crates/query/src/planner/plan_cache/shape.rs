//! A query's tokens, less the literals and parameters that its `WHERE` clauses seem to compare columns with.
//!
//! This only guesses, from the tokens on either side. Whether they are such literals is decided on the plan.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use chrono::NaiveDate;
use datafusion::arrow::array::{ArrayRef, StringArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Whitespace};
use silt_core::{ColumnType, Numeric};
use silt_exec::settings::QuerySettings;
use silt_part::arrow_type;
use silt_sql::types::{Parameter, PgType, TimeZone, convert};
use silt_syntax::tree::parse::{parse_tokens, tokens};

use super::kept_plans::{FixedHasher, Kept};
use super::readers::ReaderClass;
use crate::planner::parameter_places::index_in;
use crate::planner::parameters::is_text;
use crate::planner::{WantedResult, query_of};

const MOST_TEXT_BYTES: usize = 8 << 10;

/// All that the plan of a query with no parameters depends on, but for the catalog.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct QueryText {
    sql: String,
    zone: String,
    search_path: Arc<[String]>,
    reader: ReaderClass,
}

impl QueryText {
    pub fn of(sql: &str, parameters: &[Parameter], settings: &QuerySettings, reader: ReaderClass) -> Option<Self> {
        (sql.len() <= MOST_TEXT_BYTES && parameters.is_empty()).then(|| Self {
            sql: sql.to_owned(),
            zone: settings.time_zone.spelled(),
            search_path: Arc::clone(&settings.search_path.listed),
            reader,
        })
    }
}

impl Kept for QueryText {
    fn held_bytes(&self) -> u64 {
        self.sql.len() as u64
    }
}

pub(crate) struct QueryShape {
    pub(super) key: Arc<ShapeKey>,
    /// The text of `$1`, `$2` and so on.
    literals: Vec<String>,
    /// Each later placeholder of an untyped parameter, after its first.
    repeats: Vec<(usize, usize)>,
}

/// Everything that a generic plan depends on, except the catalog.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct ShapeKey {
    tokens: Arc<HashedTokens>,
    pub(super) spellings: Vec<ValueSpelling>,
    zone: String,
    /// A plan is checked against the present meaning of its names in any case. This only keeps sessions whose names mean
    /// different tables from replacing each other's plans.
    search_path: Arc<[String]>,
    reader: ReaderClass,
}

impl Kept for ShapeKey {
    /// Many a token has a string of its own.
    fn held_bytes(&self) -> u64 {
        (self.tokens.tokens.capacity() * (size_of::<Token>() + 16) + MOST_TEXT_BYTES) as u64
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum ValueSpelling {
    Number,
    Quoted,
    /// A quoted string after the name of a type, as in `DATE '2027-01-04'`.
    Typed(ColumnType),
}

/// Tokens that are hashed only once. Two references to the same ones are equal without being compared.
#[derive(PartialEq, Eq)]
struct HashedTokens {
    hash: u64,
    tokens: Vec<Token>,
}

impl Hash for HashedTokens {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.hash.hash(state);
    }
}

/// What a shape takes from the query's text. A prepared statement has the same each time.
pub(super) struct ShapeTemplate {
    tokens: Arc<HashedTokens>,
    operands: Vec<Operand>,
}

/// Where the value of one of a shape's placeholders comes from.
enum Operand {
    Literal(ValueSpelling, String),
    Parameter(usize),
}

impl ShapeTemplate {
    pub fn of(sql: &str) -> Option<Self> {
        let all = tokens(Some(sql).filter(|sql| sql.len() <= MOST_TEXT_BYTES)?).ok()?;
        let (mut tokens, mut operands) = (Vec::with_capacity(all.len()), Vec::new());
        // What the last two tokens other than white space were, the latest first.
        let mut before = [Cue::Other; 2];
        // The index in `tokens` of the latest of them.
        let mut last_place = 0;
        let (mut is_in_where, mut is_in_list) = (false, false);
        for TokenWithSpan { token, .. } in all {
            let cue = match &token {
                // Comments often differ from one query to the next.
                Token::Whitespace(Whitespace::MultiLineComment(_)) => {
                    tokens.push(Token::Whitespace(Whitespace::Space));
                    continue;
                }
                Token::Whitespace(_) => {
                    tokens.push(token);
                    continue;
                }
                Token::Word(word) => match word.keyword {
                    // The values in `FILTER (WHERE …)` are left in place, because they become part of a column's name.
                    Keyword::WHERE => {
                        is_in_where = before[0] != Cue::Open;
                        Cue::Other
                    }
                    Keyword::SELECT | Keyword::GROUP | Keyword::HAVING | Keyword::ORDER | Keyword::JOIN => {
                        is_in_where = false;
                        Cue::Other
                    }
                    Keyword::BETWEEN => Cue::Between,
                    Keyword::AND if before == [Cue::Literal, Cue::Between] => Cue::Comparison,
                    Keyword::IN => Cue::In,
                    Keyword::TIMESTAMP => Cue::Type(ColumnType::Timestamp),
                    Keyword::TIMESTAMPTZ => Cue::Type(ColumnType::TimestampTz),
                    Keyword::DATE => Cue::Type(ColumnType::Date),
                    _ => Cue::Other,
                },
                Token::Eq | Token::Neq | Token::Lt | Token::LtEq | Token::Gt | Token::GtEq => Cue::Comparison,
                Token::LParen if before[0] == Cue::In => Cue::Item,
                Token::LParen => Cue::Open,
                Token::Comma if is_in_list => Cue::Item,
                _ => Cue::Other,
            };
            let leads_to_operand = |cue| is_in_where && matches!(cue, Cue::Comparison | Cue::Between | Cue::Item);
            let (operand, lead) = match (token, before) {
                (Token::Number(text, false), [lead, _]) if leads_to_operand(lead) => {
                    (Operand::Literal(ValueSpelling::Number, text), lead)
                }
                (Token::SingleQuotedString(text), [lead, _]) if leads_to_operand(lead) => {
                    (Operand::Literal(ValueSpelling::Quoted, text), lead)
                }
                (Token::SingleQuotedString(text), [Cue::Type(ty), lead]) if leads_to_operand(lead) => {
                    tokens.truncate(last_place);
                    (Operand::Literal(ValueSpelling::Typed(ty), text), lead)
                }
                (Token::Placeholder(name), [lead, _]) => {
                    (Operand::Parameter(index_in(&name).filter(|_| leads_to_operand(lead))?), lead)
                }
                (token, _) => {
                    before = [cue, before[0]];
                    last_place = tokens.len();
                    is_in_list = false;
                    tokens.push(token);
                    continue;
                }
            };
            before = [Cue::Literal, lead];
            is_in_list = lead == Cue::Item;
            operands.push(operand);
            tokens.push(Token::Placeholder(format!("${}", operands.len())));
        }
        let hash = FixedHasher::new().hash_one(&tokens);
        Some(Self { tokens: Arc::new(HashedTokens { hash, tokens }), operands })
    }

    pub fn with(&self, parameters: &[Parameter], settings: &QuerySettings, reader: ReaderClass) -> Option<QueryShape> {
        let zone = &settings.time_zone;
        let (mut firsts, mut repeats) = (BTreeMap::new(), Vec::new());
        let spell = |(place, operand): (usize, &Operand)| match *operand {
            Operand::Literal(spelling, ref text) => Some((spelling, text.clone())),
            Operand::Parameter(index) => {
                let parameter = parameters.get(index)?;
                let first = if parameter.is_open() { *firsts.entry(index).or_insert(place) } else { place };
                // Each place would read its spaces in its own way, though it must have one type.
                if first != place && parameter.has_open_spaces() {
                    return None;
                }
                repeats.extend((first != place && parameter.is_untyped()).then_some((first, place)));
                if parameter.has_significant_spaces() || parameter.is_regclass {
                    return None;
                }
                let text = parameter.text(zone).ok()??.into_owned();
                Some((ValueSpelling::of_parameter(parameter.ty, &text)?, text))
            }
        };
        let (spellings, literals) = self.operands.iter().enumerate().map(spell).collect::<Option<_>>()?;
        let search_path = Arc::clone(&settings.search_path.listed);
        let key = ShapeKey { tokens: self.tokens.clone(), spellings, zone: zone.spelled(), search_path, reader };
        Some(QueryShape { key: Arc::new(key), literals, repeats })
    }
}

impl QueryShape {
    /// Parses the shape, with its placeholders. Returns `None` unless it is a plain query.
    pub fn query(&self) -> Option<Box<ast::Query>> {
        let statement = parse_tokens(self.key.tokens.tokens.iter().cloned().map(TokenWithSpan::wrap).collect());
        let (query, wanted) = statement.and_then(query_of).ok()?;
        (wanted == WantedResult::Rows).then_some(query)
    }

    /// Converts the query's literals to the types of their columns. Returns `None` if that would change the value of any.
    pub(super) fn values(&self, types: &[DataType], zone: &TimeZone) -> Option<Vec<ScalarValue>> {
        // A parameter has the type of its first place. A later one may read it by itself only if that gives the same value.
        let is_read_alike = |&(first, later): &(usize, usize)| {
            let (pair, text) = ([&types[first], &types[later]], &self.literals[first]);
            pair[0] == pair[1]
                || pair.iter().all(|ty| ty.is_integer())
                || pair.iter().all(|ty| ty.is_temporal()) && text.parse::<NaiveDate>().is_ok()
        };
        if !self.repeats.iter().all(is_read_alike) {
            return None;
        }
        self.literals.iter().zip(types).map(|(text, ty)| exact_value(text, ty, zone)).collect()
    }
}

/// A literal as a value of its column's type, unless that would change it.
pub(super) fn exact_value(text: &str, ty: &DataType, zone: &TimeZone) -> Option<ScalarValue> {
    match ty {
        DataType::Utf8View => Some(ScalarValue::Utf8View(Some(text.to_owned()))),
        DataType::Decimal128(_, scale)
            if i64::from(Numeric::parse(text.as_bytes()).ok()?.scale()) > i64::from(*scale) =>
        {
            None
        }
        _ if ty.is_integer() && !text.bytes().all(|digit| digit.is_ascii_digit()) => None,
        DataType::Int32 => Some(ScalarValue::Int32(Some(text.parse().ok()?))),
        DataType::Int64 => Some(ScalarValue::Int64(Some(text.parse().ok()?))),
        _ => {
            let text: ArrayRef = Arc::new(StringArray::from_iter_values([text]));
            ScalarValue::try_from_array(&convert::cast(&text, ty, zone).ok()?, 0).ok()
        }
    }
}

/// What a token tells us about the one that follows it, such as that it is the operand of a comparison.
#[derive(Clone, Copy, PartialEq)]
enum Cue {
    Comparison,
    Between,
    In,
    /// An item of a list after `IN` comes next.
    Item,
    Open,
    Type(ColumnType),
    Literal,
    Other,
}

impl ValueSpelling {
    fn of_parameter(ty: Option<PgType>, text: &str) -> Option<Self> {
        let Some(ty) = ty.filter(|&ty| !is_text(ty)) else { return Some(Self::Quoted) };
        match ty.as_column()? {
            ColumnType::SmallInt | ColumnType::Int => text.parse::<i32>().ok().map(|_| Self::Number),
            ColumnType::BigInt => text.parse::<i64>().ok().map(|_| Self::Number),
            ty @ (ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz | ColumnType::Uuid) => {
                Some(Self::Typed(ty))
            }
            _ => None,
        }
    }

    /// Whether comparing a column of this type with such a literal means comparing it with a value of its own type.
    pub(super) fn suits(self, column: &DataType) -> bool {
        use ColumnType::*;
        let is_one_of = |types: &[ColumnType]| types.iter().any(|&ty| arrow_type(ty) == *column);
        match self {
            Self::Number => is_one_of(&[SmallInt, Int, BigInt]) || matches!(column, DataType::Decimal128(..)),
            Self::Quoted => is_one_of(&[SmallInt, Int, BigInt, Text, Uuid, Date, Timestamp, TimestampTz]),
            Self::Typed(ty) => is_one_of(&[ty]),
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn shown(sql: &str) -> String {
        let shape =
            ShapeTemplate::of(sql).unwrap().with(&[], &QuerySettings::default(), ReaderClass::default()).unwrap();
        format!("{} with {}", shape.key.tokens.tokens.iter().join(""), shape.literals.join(" "))
    }

    #[test]
    fn only_the_operands_of_a_where_clause_are_taken_out() {
        assert_eq!(
            shown("SELECT a = 1, sum(b) FILTER (WHERE c = 2) FROM t WHERE d >= DATE '3' AND e IN (4, '5') LIMIT 6"),
            "SELECT a = 1, sum(b) FILTER (WHERE c = 2) FROM t WHERE d >= $1 AND e IN ($2, $3) LIMIT 6 with 3 4 5"
        );
        assert_eq!(
            shown("SELECT /* 1 */ f(2, 3) FROM t WHERE a BETWEEN 4 AND 5 AND 6 < g(b, 7) GROUP BY 1 HAVING c > 8"),
            "SELECT   f(2, 3) FROM t WHERE a BETWEEN $1 AND $2 AND 6 < g(b, 7) GROUP BY 1 HAVING c > 8 with 4 5"
        );
        assert!(
            ShapeTemplate::of("SELECT a FROM t WHERE b = $1")
                .unwrap()
                .with(&[], &QuerySettings::default(), ReaderClass::default())
                .is_none()
        );
    }
}
