//! The rollup that would answer an aggregate whatever its values are, and the ways to make it smaller.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use itertools::Itertools;
use silt_rollup::RollupShape;
use silt_sql::TimeZone;
use silt_sql::functions::bins::{BIN_OF, has_digits};
use silt_sql::functions::bitmaps::{BITMAP_BIT, BITMAP_WORD};
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::functions::overloads::Overloads;
use silt_sql::plan_walk::Walk;

use crate::bins::number_of;
use crate::buckets::{Bucketing, Grid};
use crate::cell_columns::means_the_same;
use crate::conditions::{Comparison, with_values};
use crate::split::{Branch, SplitAggregate};
use crate::thresholds::LoneExtreme;
use crate::view::{may_change, period_of, shape_of};
use crate::windows::Window;

/// The buckets that Silt's own rollups may have, and their microseconds.
pub const BUCKET_UNITS: [(&str, i64); 3] = [("minute", 60_000_000), ("hour", 3_600_000_000), ("day", 86_400_000_000)];
/// The place of the shortest unit that a second time may have.
const SHORTEST_SECOND_UNIT: usize = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WantedRollup {
    conditions: Vec<Expr>,
    /// The keys that are compared for equality. They come first, so that a value is one slice.
    sliced: Vec<Expr>,
    /// The column to put in buckets, and the place of the longest unit that will do.
    pub time: Option<(Column, usize)>,
    /// The columns of the other windows.
    pub(crate) ranged: Vec<Column>,
    others: Vec<Expr>,
    /// The number among those that is there only for its maximum, if this is true, or else its minimum.
    extreme: Option<(Column, bool)>,
    counts: Vec<Expr>,
    sums: Vec<Expr>,
}

/// One of the forms that a wanted rollup may take.
#[derive(Clone, Copy)]
pub struct RollupDesign<'a> {
    /// A place in [`BUCKET_UNITS`].
    pub unit: usize,
    /// The digits that divide each of the [sampled columns](WantedRollup::sampled_columns) into equal shares. Given these, the rollup is
    /// *lean*: it has bins of its ranges, and only the last share of the values for a maximum.
    pub quantiles: Option<&'a BTreeMap<String, Vec<i64>>>,
}

/// What one query pays for one branch of an aggregate, in rows scanned.
pub struct Expense {
    pub wanted: Arc<WantedRollup>,
    /// The rollup that has only the rows which pass its conditions.
    pub for_its_values: Option<WantedRollup>,
    /// The rows in its window.
    pub rows: u64,
    pub paid: u64,
    pub used_rollups: bool,
    /// What its window's edges would cost, with each unit of bucket.
    pub edges: [u64; BUCKET_UNITS.len()],
    /// What the bins that its ranges cut would cost.
    pub cuts: u64,
    /// Where its window begins.
    pub since: Option<i64>,
}

impl WantedRollup {
    /// About what its expressions take, with their literals and aliases.
    pub fn size_bytes(&self) -> usize {
        let mut bytes = size_of::<Self>();
        for root in [&self.conditions, &self.sliced, &self.others, &self.counts, &self.sums].into_iter().flatten() {
            let _ = root.apply(|expr| {
                bytes += size_of::<Expr>()
                    + match expr {
                        Expr::Literal(value, _) => value.size(),
                        Expr::Alias(alias) => alias.name.len(),
                        Expr::Column(column) => column.name.len(),
                        _ => 0,
                    };
                Ok(TreeNodeRecursion::Continue)
            });
        }
        bytes
    }

    /// Given `values`, it is the rollup for those values only, and for any window.
    pub(crate) fn of(
        split: &SplitAggregate,
        windows: &[Window],
        branch: &Branch,
        extreme: Option<LoneExtreme>,
        zone: &TimeZone,
        values: Option<&[ScalarValue]>,
    ) -> Option<Self> {
        let schema = &split.rows.schema;
        let RollupShape { conditions, mut keys, counts, sums, .. } = shape_of(split, branch);
        let mut wanted = Self { counts, sums, ..Self::default() };
        let extreme = extreme.filter(|it| it.argument.get_type(schema).is_ok_and(|ty| has_digits(&ty)));
        wanted.extreme = extreme.and_then(|it| Some((it.argument.try_as_col()?.clone(), it.is_max)));
        // A date has few enough values to be a key as it is.
        let windows = windows.iter().filter(|window| window.ty != DataType::Date32);
        let window = windows.clone().find(|window| window.is_of_times());
        wanted.time = window.map(|window| (window.column.clone(), BUCKET_UNITS.len() - 1));
        for (at, condition) in conditions.into_iter().enumerate() {
            // Windows of time slide, so they are never taken for constants.
            let range =
                windows.clone().find(|it| it.conditions.contains(&at) && (it.is_of_times() || values.is_none()));
            match Comparison::of(&condition, schema) {
                _ if window.is_some_and(|window| window.conditions.contains(&at)) => {}
                _ if let Some(range) = range => wanted.ranged.push(range.column.clone()),
                _ if let Some(values) = values => wanted.conditions.push(with_values(&condition, values)?),
                Some(comparison) if comparison.is_equality() => wanted.sliced.push(comparison.subject),
                Some(comparison) => keys.push(comparison.subject),
                None if with_values(&condition, &[]).is_some() => wanted.conditions.push(condition),
                None => keys.extend(condition.column_refs().into_iter().sorted().cloned().map(Expr::Column)),
            }
        }
        for key in keys {
            match key {
                _ if wanted.take_as_bucket(&key, schema, zone).is_some() => {}
                Expr::ScalarFunction(call) if [&*BITMAP_WORD, &*BITMAP_BIT].contains(&&call.func) => {
                    wanted.others.extend(call.args);
                }
                _ => wanted.others.push(key),
            }
        }
        // A time that is compared with a list could be taken for the bucket.
        let (times, sliced): (Vec<_>, _) =
            wanted.sliced.into_iter().unique().partition(|key| Bucketing::of(key, schema).is_some());
        wanted.sliced = sliced;
        wanted.others.extend(times);
        let ranged = std::mem::take(&mut wanted.ranged).into_iter().unique();
        wanted.ranged = ranged.filter(|column| !wanted.has_exact_key(&column.clone().into())).collect();
        let all = [&wanted.conditions, &wanted.sliced, &wanted.others, &wanted.counts, &wanted.sums];
        let is_portable = all.into_iter().flatten().all(|expr| {
            means_the_same(expr, schema, zone) && matches!(expr.exists(|part| Ok(may_change(part))), Ok(false))
        });
        is_portable.then_some(wanted)
    }

    /// Makes the buckets fine enough for a key that rounds a time.
    fn take_as_bucket(&mut self, key: &Expr, schema: &DFSchema, zone: &TimeZone) -> Option<()> {
        let key = Bucketing::of(key, schema).filter(|key| key.column_type != DataType::Date32)?;
        let will_do = |&(_, stride): &(_, i64)| {
            let grid = Grid::Every { stride, origin: 0 };
            grid.divides(key.grid) && (zone.is_utc() || !key.is_local || grid.local_stride(zone).is_some())
        };
        let unit = BUCKET_UNITS.iter().rposition(will_do)?;
        let (column, longest) = self.time.get_or_insert((key.column.clone(), unit));
        (*column == key.column).then(|| *longest = unit.min(*longest))
    }

    /// The place of its buckets among its keys.
    pub fn time_key(&self) -> Option<usize> {
        self.time.as_ref().map(|_| self.sliced.len())
    }

    /// The columns in its keys, for the log.
    pub fn key_names(&self) -> String {
        let [sliced, others] = [&self.sliced, &self.others].map(|keys| keys.iter().flat_map(Expr::column_refs));
        sliced.chain(self.time.iter().map(|(column, _)| column)).chain(&self.ranged).chain(others).unique().join(",")
    }

    /// How many counts and sums it has.
    pub fn measures(&self) -> usize {
        self.counts.len() + self.sums.len()
    }

    pub fn is_sliced(&self) -> bool {
        !self.sliced.is_empty()
    }

    fn has_exact_key(&self, key: &Expr) -> bool {
        self.sliced.contains(key) || self.others.contains(key)
    }

    /// The columns whose [quantiles](RollupDesign::quantiles) would make it lean. Those of times need none.
    pub fn sampled_columns(&self) -> impl Iterator<Item = &Column> {
        self.ranged.iter().chain(self.extreme.iter().map(|(column, _)| column))
    }

    /// Whether it has the rows that the other's queries need, even if it is lean.
    pub fn has_rows_of(&self, other: &Self) -> bool {
        self.extreme.is_none() || self.extreme == other.extreme
    }

    /// Whether it would answer the other's queries too, if it had the other's measures and buckets as fine.
    pub fn has_keys_of(&self, other: &Self) -> bool {
        self.conditions == other.conditions
            && self.sliced.starts_with(&other.sliced)
            && other.others.iter().all(|key| self.has_exact_key(key))
            && other.ranged.iter().all(|it| self.ranged.contains(it) || self.has_exact_key(&it.clone().into()))
            && other.time.as_ref().is_none_or(|(column, _)| self.time.as_ref().is_some_and(|own| own.0 == *column))
    }

    /// Makes it answer the queries of one whose keys it has.
    pub fn absorb(&mut self, other: &Self) {
        for (own, more) in [(&mut self.counts, &other.counts), (&mut self.sums, &other.sums)] {
            *own = own.iter().chain(more).unique().cloned().collect();
        }
        if let (Some((_, longest)), Some((_, unit))) = (&mut self.time, &other.time) {
            *longest = *unit.min(longest);
        }
    }

    /// `schema` has the table's columns.
    pub fn shape(&self, RollupDesign { unit, quantiles }: RollupDesign<'_>, schema: &DFSchema) -> Result<RollupShape> {
        let bucket = |column: &Column, unit: usize| {
            let truncate = LISTS.overloaded(Kind::Function, "date_trunc");
            let truncate = truncate.as_deref().and_then(Overloads::of).expect("it is listed");
            truncate.resolve(vec![lit(ScalarValue::new_utf8view(BUCKET_UNITS[unit].0)), column.clone().into()], schema)
        };
        let cuts_of = |column: &Column| quantiles?.get(&column.name);
        let mut keys = self.sliced.clone();
        keys.extend(self.time.as_ref().map(|(column, _)| bucket(column, unit)).transpose()?);
        for column in &self.ranged {
            let exact = Expr::Column(column.clone());
            keys.push(match cuts_of(column) {
                Some(cuts) => BIN_OF.call([exact].into_iter().chain(cuts.iter().copied().map(lit)).collect()),
                None if quantiles.is_some() => bucket(column, unit.max(SHORTEST_SECOND_UNIT))?,
                None => exact,
            });
        }
        let keys = keys.iter().chain(&self.others).unique().cloned().collect_vec();
        let Self { mut conditions, counts, sums, .. } = self.clone();
        if let Some((column, is_max)) = &self.extreme
            && let Some(&cut) = cuts_of(column).and_then(|cuts| if *is_max { cuts.last() } else { cuts.first() })
        {
            let column = Expr::Column(column.clone());
            let threshold = lit(number_of(cut, &column.get_type(schema)?));
            conditions.push(if *is_max { column.gt_eq(threshold) } else { column.lt_eq(threshold) });
        }
        Ok(RollupShape { period: period_of(&keys, schema), conditions, keys, counts, sums })
    }

    /// A shape without what came from quantiles, which differ from one sample to the next.
    pub fn without_quantiles(&self, mut shape: RollupShape) -> RollupShape {
        for expr in shape.keys.iter_mut().chain(shape.conditions.last_mut()) {
            match expr {
                Expr::ScalarFunction(call) if call.func == *BIN_OF => call.args.truncate(1),
                Expr::BinaryExpr(it)
                    if self.extreme.as_ref().is_some_and(|own| it.left.try_as_col() == Some(&own.0)) =>
                {
                    *it.right = Expr::default();
                }
                _ => {}
            }
        }
        shape
    }
}
