//! `hogs`: queries that saturate the cores must slow only themselves.
//!
//! The measured time has three equal parts. The first is undisturbed. In the second, one connection of the analysts' own role sends
//! large scans and shuffles, one after another. In the third, many connections of another role do. Their answers are not checked.

use std::ops::Range;

use futures::future::try_join_all;

use super::{Script, announce};
use crate::client::Connection;
use crate::drive::DriverState;
use crate::latency::Latency;
use crate::report::{Evidence, Stretch, Verdict};
use crate::workload::Micros;
use crate::workload::tiles::Window;

const ROLE: &str = "bench_hog";
const QUERIES: [&str; 2] = [
    "SELECT max(md5(order_id::text || country)) FROM orders",
    "SELECT count(*) FROM (SELECT FROM orders GROUP BY country, item_id, quantity, platform HAVING count(*) > 1) t",
];
/// What each part is called, how many connections it has, and whether they are of another role.
const PARTS: [(&str, usize, bool); 2] = [("one connection", 1, false), ("a role of 32 connections", 32, true)];

pub async fn perform(run: &DriverState) -> anyhow::Result<Script> {
    if run.fleet.query(&format!("SELECT 1 FROM pg_roles WHERE rolname = '{ROLE}'")).await?.is_empty() {
        run.fleet.query(&format!("CREATE ROLE {ROLE}; GRANT SELECT ON orders TO {ROLE}")).await?;
    }
    let length = run.plan.measured / 3;
    let part = |index: u64| run.plan.warm_up + index * length..run.plan.warm_up + (index + 1) * length;
    let mut stretches = vec![Stretch::new("undisturbed", part(0))];
    let mut answered = Vec::new();
    for (index, (name, connections, is_other_role)) in (1..).zip(PARTS) {
        let period = part(index);
        run.sleep_until(period.start).await;
        announce(run, format!("{name} takes all the cores"));
        let counts = try_join_all((0..connections).map(|turn| hog(run, turn, is_other_role, period.end))).await?;
        answered.push(counts.iter().sum::<usize>());
        stretches.push(Stretch::new(name, period));
    }
    let parts = stretches.clone();
    let judge = move |evidence: &Evidence| {
        let usual = small_tiles(evidence, &parts[0].period);
        let verdict = |(part, answered): (&Stretch, usize)| {
            let beside = small_tiles(evidence, &part.period);
            let passed = beside.count > 0 && beside.p50_ms <= 2.0 * usual.p50_ms && beside.p99_ms <= 2.0 * usual.p99_ms;
            let detail = format!(
                "p50 {:.0} ms after {:.0}, and p99 {:.0} after {:.0}, beside {answered} large answers",
                beside.p50_ms, usual.p50_ms, beside.p99_ms, usual.p99_ms
            );
            Verdict::new(format!("Beside {}, small tiles wait at most twice as long", part.name), passed, detail)
        };
        parts[1..].iter().zip(answered).map(verdict).collect()
    };
    Ok(Script { stretches, ..Script::judged_by(judge) })
}

/// Sends large queries until `end`, and returns how many were answered. One that is refused or runs out of memory does not count.
async fn hog(run: &DriverState, turn: usize, is_other_role: bool, end: Micros) -> anyhow::Result<usize> {
    let mut connection = Connection::open(&run.fleet.pick(turn).address).await?;
    if is_other_role {
        connection.query(&format!("SET ROLE {ROLE}")).await?;
    }
    let mut answered = 0;
    for (attempt, sql) in QUERIES.iter().cycle().skip(turn).enumerate() {
        tokio::select! {
            outcome = connection.query(sql) => match outcome {
                Ok(_) => answered += 1,
                Err(failure) => {
                    run.note_failure("large query", &failure);
                    crate::drive::back_off(attempt).await;
                }
            },
            () = run.sleep_until(end) => break,
        }
    }
    Ok(answered)
}

fn small_tiles(evidence: &Evidence, due: &Range<Micros>) -> Latency {
    let answers = evidence.history.answers.iter().filter(|answer| answer.tile.window <= Window::Hour);
    Latency::of(answers.filter(|answer| due.contains(&answer.due)).map(|answer| answer.received - answer.due))
}
