//! Compares Silt's shortcuts for windows with DataFusion's operators alone.

use datafusion::arrow::util::pretty::pretty_format_batches;
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryLimit, MemoryPool};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_plan::{collect, displayable};
use datafusion::prelude::{SessionConfig, SessionContext};
use itertools::iproduct;

use super::one_pass::OnePass;
use super::*;

/// Groups of very different sizes, with ties, nulls, and texts that are alike for their first twenty bytes.
const ROWS: &str = "(SELECT value AS id, nullif(300 / (1 + value * 7919 % 300), 2) AS few, value * 31 % 701 AS many,
    nullif(value * 104729 % 53, 7) AS n, arrow_cast('a text of twenty bytes' || (value * 13 % 97)::text, 'Utf8View') AS text
    FROM range(2500)) t";

/// Refuses only the rows that [`LeadersExec`] would hold.
#[derive(Debug)]
struct LeadersLimited(GreedyMemoryPool, usize);

impl fmt::Display for LeadersLimited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl MemoryPool for LeadersLimited {
    fn name(&self) -> &str {
        "leaders limited"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.0.grow(reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.0.shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        if reservation.consumer().name().contains("first rows") && reservation.size() + bytes > self.1 {
            return datafusion::common::resources_err!("out of memory");
        }
        self.0.try_grow(reservation, bytes)
    }

    fn reserved(&self) -> usize {
        self.0.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Infinite
    }
}

async fn run(query: &str, batch_rows: usize, leaders_bytes: usize, change: impl Fn(Plan) -> Plan) -> (Plan, String) {
    let pool = Arc::new(LeadersLimited(GreedyMemoryPool::new(usize::MAX), leaders_bytes));
    let mut config = SessionConfig::new().with_target_partitions(2).with_batch_size(batch_rows);
    config.options_mut().optimizer.enable_round_robin_repartition = false;
    let session = SessionContext::new_with_config_rt(
        config,
        RuntimeEnvBuilder::new().with_memory_pool(pool).build_arc().unwrap(),
    );
    let plan = change(session.sql(query).await.unwrap().create_physical_plan().await.unwrap());
    let rows = pretty_format_batches(&collect(plan.clone(), session.task_ctx()).await.unwrap()).unwrap().to_string();
    (plan, rows.lines().sorted().join("\n"))
}

fn is_in_one_pass(plan: &Plan) -> bool {
    plan.exists(|node| Ok(node.downcast_ref().and_then(OnePass::of).is_some())).unwrap()
}

#[tokio::test]
async fn ranks_and_shifts_in_one_pass_are_those_of_datafusion() {
    let calls = [
        ("rank() OVER w, dense_rank() OVER w", "n DESC"),
        ("row_number() OVER w, lag(text) OVER w, lead(n, 9, -1) OVER w", "n, id"),
        ("lag(n, 200, 5) OVER w, lead(text) OVER w, rank() OVER w", "id"),
    ];
    for ((calls, order), groups, batch_rows) in
        iproduct!(calls, ["", "PARTITION BY few", "PARTITION BY many, few"], [7, 512])
    {
        let query = format!("SELECT id, {calls} FROM {ROWS} WINDOW w AS ({groups} ORDER BY {order})");
        let (plan, rows) = run(&query, batch_rows, 0, |plan| count_memory(plan).unwrap()).await;
        assert!(is_in_one_pass(&plan) && rows == run(&query, 512, 0, |plan| plan).await.1, "{query}");
    }
    let query = format!("SELECT lag(n) IGNORE NULLS OVER (ORDER BY id) FROM {ROWS}");
    assert!(!is_in_one_pass(&run(&query, 512, 0, |plan| plan).await.0));
}

#[tokio::test]
async fn the_leaders_of_each_group_include_all_that_the_filter_passes() {
    let ranks =
        [("row_number", "n DESC, id"), ("row_number", "text, id DESC"), ("rank", "n NULLS FIRST"), ("dense_rank", "n")];
    let groups = ["", "PARTITION BY few", "PARTITION BY many"];
    for ((rank, order), groups, (test, bytes)) in
        iproduct!(ranks, groups, [("= 1", 1 << 30), ("<= 3", 1 << 30), ("< 3", 24 << 10)])
    {
        let query = format!(
            "SELECT * FROM (SELECT *, {rank}() OVER ({groups} ORDER BY {order}) place FROM {ROWS}) WHERE place {test}"
        );
        let (plan, rows) = run(&query, 64, bytes, |plan| keep_leaders(plan).unwrap()).await;
        assert!(rows == run(&query, 64, 0, |plan| plan).await.1, "{query}");

        let mut passed = None;
        plan.exists(|node| {
            passed = node.downcast_ref::<LeadersExec>().and_then(|leaders| leaders.metrics()?.output_rows());
            Ok(passed.is_some())
        })
        .unwrap();
        let passed = passed.unwrap_or_else(|| panic!("{}", displayable(&*plan).indent(false)));
        assert!(passed < 600 || groups.contains("many") || order.contains("text"), "{passed} rows in {query}");
    }
    let query = format!(
        "SELECT * FROM (SELECT rank() OVER w place, lead(id) OVER w FROM {ROWS} WINDOW w AS (ORDER BY id)) WHERE place = 1"
    );
    let (plan, _) = run(&query, 64, 1 << 30, |plan| keep_leaders(plan).unwrap()).await;
    assert!(!plan.exists(|node| Ok(node.is::<LeadersExec>())).unwrap());
}
