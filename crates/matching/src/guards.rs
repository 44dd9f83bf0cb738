//! Whether a query's conditions imply one of a rollup's. That may depend on the values of the query's placeholders.

use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{Expr, Operator};

use crate::bins::OfOneColumn;
use crate::conditions::{Comparison, value_in, with_values, without_values};

/// One way in which a condition of the query may imply one of the rollup.
pub(crate) enum Guard {
    Always,
    /// The two are the same, once the query's has its values.
    Same {
        asked: Expr,
        kept: Expr,
    },
    /// The rollup's holds for each value that the query lists for a column, or for the end of its range.
    Passes {
        values: Vec<Expr>,
        kept: OfOneColumn,
    },
}

impl Guard {
    /// If the two may turn out to be the same.
    pub fn same(asked: &Expr, kept: &Expr) -> Option<Self> {
        match with_values(asked, &[]) {
            _ if asked == kept => Some(Self::Always),
            None if without_values(asked) == without_values(kept) => {
                Some(Self::Same { asked: asked.clone(), kept: kept.clone() })
            }
            _ => None,
        }
    }

    /// If `asked` may turn out to pass only some of the rows that `kept` does.
    pub fn narrower(asked: &Expr, kept: &Expr, schema: &DFSchema, properties: &ExecutionProps) -> Option<Self> {
        let asked = Comparison::of(asked, schema)?;
        if matches!(kept, Expr::IsNotNull(subject) if **subject == asked.subject) {
            return Some(Self::Always);
        }
        let column = asked.subject.try_as_col().filter(|&column| kept.column_refs().into_iter().eq([column]))?;
        let is_lower_bound = |comparison: &Comparison| match comparison.any_of[..] {
            [(op, _)] if op != Operator::Eq && comparison.subject == asked.subject => {
                Some(matches!(op, Operator::Gt | Operator::GtEq))
            }
            _ => None,
        };
        if !asked.is_equality() && is_lower_bound(&asked)? != is_lower_bound(&Comparison::of(kept, schema)?)? {
            return None;
        }
        let kept = OfOneColumn::new(kept, column, schema, properties)?;
        Some(Self::Passes { values: asked.any_of.into_iter().map(|(_, value)| value).collect(), kept })
    }

    pub fn holds(&self, given: &[ScalarValue]) -> bool {
        match self {
            Self::Always => true,
            Self::Same { asked, kept } => with_values(asked, given).is_some_and(|asked| asked == *kept),
            Self::Passes { values, kept } => {
                values.iter().all(|value| value_in(value, given).and_then(|value| kept.at(value)) == Some(true.into()))
            }
        }
    }
}
