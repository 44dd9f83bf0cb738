//! Compares the join, in little memory, with DataFusion's in as much as it likes.

use datafusion::arrow::array::{ArrayRef, Int64Array, StringViewArray};
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::NullEquality;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::memory_pool::GreedyMemoryPool;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::{Partitioning, PhysicalExprRef};
use datafusion::physical_plan::collect_partitioned;
use datafusion::physical_plan::joins::HashJoinExecBuilder;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::repartition::RepartitionExec;

use itertools::{Itertools, iproduct};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;
use crate::join_output::JoinOutputExec;

const BATCH_ROWS: usize = 32;
const MEMORY_BYTES: usize = 12 << 10;
const KINDS: [JoinType; 10] = {
    use JoinType::*;
    [Inner, Left, Right, Full, LeftSemi, RightSemi, LeftAnti, RightAnti, LeftMark, RightMark]
};

/// How many rows a side has with scattered keys, with its own common key, with the key 0, and with nulls.
#[derive(Clone, Copy, Debug)]
struct Shape([u64; 4]);

fn column(name: &str, index: usize) -> PhysicalExprRef {
    Arc::new(Column::new(name, index))
}

fn draw(seed: u64, row: u64, below: u64) -> i64 {
    (xxh3_64_with_seed(&row.to_le_bytes(), seed) % below) as i64
}

/// Rows of a key, a number and a text.
fn side(Shape([scattered, common, zeros, nulls]): Shape, seed: u64, partitions: usize) -> JoinPlan {
    let repeated = [(Some(seed as i64), common), (Some(0), zeros), (None, nulls)];
    let keys = (0..scattered).map(|row| Some(draw(seed, row, 3000)));
    let keys = keys.chain(repeated.into_iter().flat_map(|(key, rows)| std::iter::repeat_n(key, rows as usize)));
    let rows = (0..).zip(keys).sorted_by_key(|&(row, _)| draw(!seed, row, 1 << 30)).collect_vec();
    let batch = |rows: &[(u64, Option<i64>)]| {
        let k: ArrayRef = Arc::new(Int64Array::from_iter(rows.iter().map(|row| row.1)));
        let n: ArrayRef = Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| draw(seed + 99, row.0, 300))));
        let texts = StringViewArray::from_iter_values(rows.iter().map(|row| format!("the row number {}", row.0)));
        let columns = [("k", k, true), ("n", n, false), ("text", Arc::new(texts.gc()) as _, false)];
        RecordBatch::try_from_iter_with_nullable(columns).unwrap()
    };
    let batches =
        (0..partitions).map(|first| rows.chunks(BATCH_ROWS).skip(first).step_by(partitions).map(batch).collect());
    MemorySourceConfig::try_new_exec(&batches.collect_vec(), batch(&[]).schema(), None).unwrap()
}

fn equal_numbers() -> JoinFilter {
    let schema = Schema::new(["a", "b"].map(|name| Field::new(name, DataType::Int64, false)).to_vec());
    let condition = Arc::new(BinaryExpr::new(column("a", 0), Operator::Eq, column("b", 1)));
    JoinFilter::new(condition, JoinFilter::build_column_indices(vec![1], vec![1]), Arc::new(schema))
}

fn join([left, right]: [Shape; 2], kind: JoinType, mode: PartitionMode, seed: u64) -> HashJoinExecBuilder {
    let hashed = |rows| Arc::new(RepartitionExec::try_new(rows, Partitioning::Hash(vec![column("k", 0)], 2)).unwrap());
    let [left, right] = match mode {
        PartitionMode::Partitioned => [hashed(side(left, seed + 1, 1)) as JoinPlan, hashed(side(right, seed + 2, 1))],
        _ => [side(left, seed + 1, 1), side(right, seed + 2, 2)],
    };
    HashJoinExecBuilder::new(left, right, vec![(column("k", 0), column("k", 0))], kind).with_partition_mode(mode)
}

/// Limits only the joins, and each partition by itself, so that the exchanges below them do not matter.
async fn rows_of(plan: &JoinPlan, memory_bytes: Option<usize>) -> Vec<Vec<u8>> {
    let pool = Arc::new(JoinsLimited(GreedyMemoryPool::new(usize::MAX), memory_bytes.unwrap_or(usize::MAX)));
    let runtime = RuntimeEnvBuilder::new().with_memory_pool(pool).build_arc().unwrap();
    let config = SessionConfig::new().with_batch_size(BATCH_ROWS);
    let context = Arc::new(TaskContext::default().with_session_config(config).with_runtime(runtime));
    let batches = collect_partitioned(plan.clone(), context).await.unwrap().concat();
    assert!(batches.iter().all(|batch| batch.schema() == plan.schema()));
    let converter =
        RowConverter::new(plan.schema().fields().iter().map(|it| SortField::new(it.data_type().clone())).collect());
    let converter = converter.unwrap();
    let rows = batches.iter().map(|batch| converter.convert_columns(batch.columns()).unwrap());
    rows.flat_map(|rows| rows.iter().map(|row| row.data().to_vec()).collect_vec()).sorted().collect()
}

#[derive(Debug)]
struct JoinsLimited(GreedyMemoryPool, usize);

impl std::fmt::Display for JoinsLimited {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl datafusion::execution::memory_pool::MemoryPool for JoinsLimited {
    fn name(&self) -> &str {
        "joins limited"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.0.grow(reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.0.shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        if reservation.consumer().name().starts_with(BUILD_SIDE)
            && reservation.size() > 0
            && reservation.size() + bytes > self.1
        {
            return datafusion::common::resources_err!("out of memory");
        }
        self.0.try_grow(reservation, bytes)
    }

    fn reserved(&self) -> usize {
        self.0.reserved()
    }

    fn memory_limit(&self) -> datafusion::execution::memory_pool::MemoryLimit {
        datafusion::execution::memory_pool::MemoryLimit::Finite(self.1)
    }
}

/// Returns how many rows it spilled.
async fn compare(join: impl Fn() -> HashJoinExecBuilder, memory_bytes: Option<usize>) -> usize {
    let expected = rows_of(&join().build_exec().unwrap(), None).await;
    let bounded = JoinOutputExec::over(join().build_exec().unwrap()).unwrap();
    let rows = rows_of(&bounded, memory_bytes).await;
    assert!(rows == expected, "{} rows for {}: {:?}", rows.len(), expected.len(), join().build().unwrap().join_type());
    bounded.metrics().unwrap().spilled_rows().unwrap_or(0)
}

#[tokio::test]
async fn every_kind_of_join_gives_the_same_rows_when_it_spills() {
    let shapes = [
        [Shape([2500, 0, 0, 20]), Shape([2000, 0, 0, 20])],
        [Shape([300, 900, 0, 600]), Shape([300, 700, 0, 600])],
        [Shape([100, 0, 300, 3]), Shape([100, 0, 250, 3])],
        [Shape([900, 0, 0, 0]), Shape([0, 0, 0, 0])],
    ];
    let modes = [PartitionMode::CollectLeft, PartitionMode::Partitioned];
    for (seed, (shapes, kind, mode)) in (0..).zip(iproduct!(shapes, KINDS, modes)) {
        let is = |what: u64| draw(what, seed, 2) == 0;
        let join = || {
            let nulls = if is(1) && shapes[0].0[3] < 100 {
                NullEquality::NullEqualsNull
            } else {
                NullEquality::NullEqualsNothing
            };
            let join = join(shapes, kind, mode, seed).with_null_equality(nulls).with_filter(is(2).then(equal_numbers));
            let columns = join.build().unwrap();
            columns.builder().with_projection(is(3).then(|| vec![columns.schema().fields().len() - 1, 1]))
        };
        assert!(compare(join, Some(MEMORY_BYTES)).await > 0);
    }
}

#[tokio::test]
async fn a_full_join_on_one_common_key_keeps_the_unmatched_rows_of_both_sides() {
    let shapes = [Shape([0, 0, 400, 0]); 2];
    let join = || join(shapes, JoinType::Full, PartitionMode::CollectLeft, 0).with_filter(Some(equal_numbers()));
    compare(join, Some(MEMORY_BYTES)).await;
}

#[tokio::test]
async fn not_in_sees_a_null_or_a_row_in_any_bucket() {
    for right in [[0, 0, 0, 0], [1, 0, 0, 0], [0, 0, 0, 1], [900, 0, 0, 0], [900, 0, 0, 1]] {
        let shapes = [Shape([900, 300, 0, 50]), Shape(right)];
        let join = || join(shapes, JoinType::LeftAnti, PartitionMode::CollectLeft, 0).with_null_aware(true);
        assert!(compare(join, Some(MEMORY_BYTES)).await > 0);
    }
}

#[tokio::test]
async fn rows_are_written_a_few_times_however_their_keys_are_spread() {
    for shape in [Shape([6000, 0, 0, 0]), Shape([1000, 5000, 0, 0]), Shape([1000, 0, 0, 5000])] {
        let join = || join([shape; 2], JoinType::Full, PartitionMode::CollectLeft, 7);
        assert!(compare(join, Some(MEMORY_BYTES)).await <= 3 * 12_000, "{shape:?}");
    }
}

#[tokio::test]
async fn a_key_that_is_common_on_both_sides_is_tested_for_only_a_few_times() {
    for (kind, memory_bytes) in iproduct!([JoinType::LeftSemi, JoinType::RightSemi], [None, Some(1 << 20)]) {
        // There are ten billion pairs.
        let join = join([Shape([0, 50, 100_000, 0]); 2], kind, PartitionMode::CollectLeft, 0).build_exec().unwrap();
        assert_eq!(rows_of(&JoinOutputExec::over(join).unwrap(), memory_bytes).await.len(), 100_000);
    }
}
