//! The clauses after a query in parentheses, which belong to that query.
//!
//! `(SELECT … LIMIT 5) ORDER BY k OFFSET 2` means `SELECT … ORDER BY k LIMIT 5 OFFSET 2`. So the key sees the tables of the
//! `SELECT`, and there are five rows. PostgreSQL refuses a clause that is both inside and outside. Here the parentheses then
//! make a subquery.

use datafusion::sql::sqlparser::ast::{LimitClause, Query, SetExpr};

/// Merges the clauses inside and outside. A `LIMIT` that is alone outside means the same either way, and is left there.
pub fn drop_parentheses(query: &mut Query) {
    while let SetExpr::Query(inner) = &*query.body
        && (query.order_by.is_some() || has_offset(query))
        && !repeats_a_clause(query, inner)
    {
        let mut inner = inner.clone();
        query.with = query.with.take().or(inner.with);
        query.order_by = query.order_by.take().or(inner.order_by);
        match (&mut query.limit_clause, inner.limit_clause) {
            (
                Some(LimitClause::LimitOffset { limit, offset, .. }),
                Some(LimitClause::LimitOffset { limit: inner_limit, offset: inner_offset, .. }),
            ) => {
                *limit = limit.take().or(inner_limit);
                *offset = offset.take().or(inner_offset);
            }
            (outer, inner) => *outer = outer.take().or(inner),
        }
        query.fetch = query.fetch.take().or(inner.fetch);
        query.locks.append(&mut inner.locks);
        query.body = inner.body;
    }
}

fn repeats_a_clause(outer: &Query, inner: &Query) -> bool {
    let both = |has: fn(&Query) -> bool| has(outer) && has(inner);
    both(|it| it.with.is_some()) || both(|it| it.order_by.is_some()) || both(has_limit) || both(has_offset)
}

fn has_limit(query: &Query) -> bool {
    query.fetch.is_some() || !matches!(query.limit_clause, None | Some(LimitClause::LimitOffset { limit: None, .. }))
}

fn has_offset(query: &Query) -> bool {
    !matches!(query.limit_clause, None | Some(LimitClause::LimitOffset { offset: None, .. }))
}
