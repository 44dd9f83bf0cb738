//! What a summary holds, apart from the query that first wanted it.
//!
//! A definition keeps some of the query's filters, groups the rows that pass by its *dimensions*, and has the query's
//! measures. Every other step of the query is put off until the summary is read, so the columns that those steps need
//! become dimensions:
//!
//! ```text
//! SELECT title, sum(cents) FROM orders JOIN games USING (game) WHERE at >= … AND country = 'PT' GROUP BY title
//!
//!            kept               dimensions        put off
//! exact      country = 'PT'     game              the join
//! cube                          game, country     the join, country = 'PT'
//! ```
//!
//! `at >= …` is in neither. It is a [window](super::window). A cube keeps the filters that have had the same values in all its queries.

use std::sync::Arc;

use datafusion::logical_expr::Volatility;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::physical_plan::DefaultPhysicalExtensionCodec;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr;
use itertools::Itertools;
use prost::Message;
use silt_core::ColumnType;
use silt_sql::plan_walk::Walk;
use xxhash_rust::xxh3::xxh3_64;

use super::ReusableAggregate;
use super::measures::{Measures, stored_as};
use crate::fused::Expr;
use crate::fused::chain::{Chain, Clause};
use crate::fused::formula::substitute;

/// What becomes of one step of the chain.
#[derive(Clone, Copy, PartialEq)]
pub enum StepRole {
    Window,
    Kept,
    PutOff,
}

pub struct SummaryDefinition {
    pub roles: Vec<StepRole>,
    /// Expressions of the scan's columns.
    pub dimensions: Vec<(Expr, ColumnType)>,
    pub measures: Arc<Measures>,
    /// Equal only for definitions that make equal summaries of equal rows.
    pub name: Vec<u8>,
}

impl SummaryDefinition {
    pub fn new(query: &ReusableAggregate, roles: Vec<StepRole>) -> Option<Self> {
        let ReusableAggregate { chain, grouping, measures, .. } = query;
        let schema = chain.scan().schema();
        let typed = |expr: &Expr| Some((expr.clone(), stored_as(&expr.data_type(&schema).ok()?)?));
        let mut dimensions = Vec::new();
        let mut needed = Vec::new();
        for key in &grouping.asked.keys {
            match is_of_scan(chain, key).then(|| typed(key)).flatten() {
                Some(dimension) if !key.is::<Column>() => dimensions.push(dimension),
                _ if !key.is::<Column>() && may_tell_zeros_apart(chain, key) => return None,
                _ => needed.extend(columns_of(key)),
            }
        }
        for (clause, _) in chain.clauses().zip(&roles).filter(|(_, role)| **role == StepRole::PutOff) {
            match clause {
                Clause::Filter(conjunct) if may_tell_zeros_apart(chain, conjunct) => return None,
                Clause::Filter(conjunct) => needed.extend(columns_of(conjunct)),
                Clause::Join(key) => needed.push(key.vector),
            }
        }
        let columns = &chain.scan().spec().columns;
        for index in needed.into_iter().filter(|&index| index < columns.len()).sorted().dedup() {
            dimensions.push((Arc::new(Column::new(&columns[index].name, index)), columns[index].ty));
        }
        let mut definition = Self { roles, dimensions, measures: measures.clone(), name: Vec::new() };
        definition.name = definition.spell(query)?;
        Some(definition)
    }

    /// Which dimension is this column of the scan.
    pub fn place_of(&self, column: usize) -> Option<usize> {
        self.dimensions
            .iter()
            .position(|(expr, _)| expr.downcast_ref::<Column>().is_some_and(|it| it.index() == column))
    }

    fn spell(&self, ReusableAggregate { chain, time_zone, .. }: &ReusableAggregate) -> Option<Vec<u8>> {
        let spell = |expr: &Expr| spelled(chain, expr);
        let spell_all = |all: &mut dyn Iterator<Item = &Expr>| all.map(spell).collect::<Option<Vec<_>>>();
        let mut kept = chain.clauses().zip(&self.roles).filter_map(|step| match step {
            (Clause::Filter(conjunct), StepRole::Kept) => Some(conjunct),
            _ => None,
        });
        let measures = self.measures.all.iter().map(|it| {
            Some((it.function.name(), spell_all(&mut it.arguments.iter())?, spell_all(&mut it.filter.iter())?))
        });
        let name = (
            chain.scan().spec().table,
            time_zone,
            spell_all(&mut kept)?,
            spell_all(&mut self.dimensions.iter().map(|(expr, _)| expr))?,
            measures.collect::<Option<Vec<_>>>()?,
        );
        postcard::to_stdvec(&name).ok()
    }
}

/// Whether it does more with a float of the scan than to compare it. A summary has -0 and 0 in one group, which shows only one of them.
fn may_tell_zeros_apart(chain: &Chain, expr: &Expr) -> bool {
    if let Some(column) = expr.downcast_ref::<Column>() {
        let column = chain.scan().spec().columns.get(column.index());
        return column.is_some_and(|it| matches!(it.ty, ColumnType::Real | ColumnType::Double));
    }
    let compares = expr.downcast_ref::<BinaryExpr>().is_some_and(|it| it.op().supports_propagation());
    expr.children().into_iter().any(|part| !(compares && part.is::<Column>()) && may_tell_zeros_apart(chain, part))
}

/// An expression is spelt as it would be sent to a worker, which is known to lose nothing. Columns go by id and
/// type, so no `ALTER` can confuse two definitions, and it does not matter what else the query reads.
fn spelled(chain: &Chain, expr: &Expr) -> Option<Vec<u8>> {
    let columns = &chain.scan().spec().columns;
    let by_id = |column: &Column| Arc::new(Column::new("", columns[column.index()].id.0 as usize)) as Expr;
    let sent = substitute(expr, by_id).filter(is_timeless)?;
    let sent = serialize_physical_expr(&sent, &DefaultPhysicalExtensionCodec {}).ok()?;
    let used = columns_of(expr).sorted().map(|index| (columns[index].ty, &columns[index].backfill));
    postcard::to_stdvec(&(sent.encode_to_vec(), used.collect_vec())).ok()
}

/// For each step of the chain, a hash of it if it is a filter that a definition could keep.
pub fn filter_hashes(ReusableAggregate { chain, .. }: &ReusableAggregate) -> Vec<Option<u64>> {
    let hash = |clause| match clause {
        Clause::Filter(conjunct) if is_of_scan(chain, conjunct) => spelled(chain, conjunct).map(|it| xxh3_64(&it)),
        _ => None,
    };
    chain.clauses().map(hash).collect()
}

/// Whether it needs no joined table.
pub fn is_of_scan(chain: &Chain, expr: &Expr) -> bool {
    columns_of(expr).all(|index| index < chain.scan().spec().columns.len())
}

pub fn columns_of(expr: &Expr) -> impl Iterator<Item = usize> + use<> {
    collect_columns(expr).into_iter().map(|column| column.index())
}

/// Whether it depends only on its row and the time zone.
fn is_timeless(expr: &Expr) -> bool {
    let may_change = |call: &ScalarFunctionExpr| call.fun().signature().volatility != Volatility::Immutable;
    expr.exists(|node| Ok(node.downcast_ref().is_some_and(may_change))).is_ok_and(|found| !found)
}
