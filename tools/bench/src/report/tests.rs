use super::*;
use crate::history::Write;
use crate::watch::{DataSample, Tables};
use crate::workload::SECOND;

/// Rule 2 for a `smoke` run in which a transaction due at some time is acknowledged after `wait(source, due)`.
fn is_held(excused: Option<Range<Micros>>, wait: impl Fn(u32, Micros) -> Option<Micros>) -> bool {
    let plan = Plan::new(Size::Smoke, 1);
    let workload = Workload::new(plan.shape.clone());
    let write = |source, sequence| {
        let due = workload.due(source, sequence);
        Write { changes: 10, sent: Some(due), acknowledged: wait(source, due).map(|wait| due + wait) }
    };
    let writes = (0..8).map(|source| (1..=100).map(|sequence| write(source, sequence)).collect()).collect();
    let (history, observations) = (&History { writes, ..History::default() }, &Observations::default());
    let excused = Vec::from_iter(excused);
    rules::stream_is_held(&Evidence { plan: &plan, workload: &workload, history, observations, excused }).passed
}

#[test]
fn the_stream_must_be_held_in_every_ten_measured_seconds() {
    let stall = |from: Micros| move |_, due| Some(if (from..from + SECOND).contains(&due) { 600_000 } else { 1000 });
    assert!(is_held(None, |_, _| Some(499_000)));
    assert!(!is_held(None, stall(16 * SECOND)));
    assert!(is_held(None, stall(2 * SECOND)), "the warm-up is not measured");
    assert!(is_held(Some(16 * SECOND..17 * SECOND), stall(16 * SECOND)));
    assert!(!is_held(None, |source, due| (source != 3 || due < 20 * SECOND).then_some(1000)));
}

#[test]
fn a_failure_is_an_infinite_wait() {
    let waits = |failures: u64| Latency::of((1..=200).map(|n| if n > 200 - failures { NEVER } else { n * 1000 }));
    assert_eq!((waits(2).p50_ms, waits(2).p99_ms, waits(2).worst_ms), (100.0, 198.0, f64::INFINITY));
    assert_eq!(waits(3).p99_ms, f64::INFINITY);
}

#[test]
fn steadiness_needs_every_figure_to_be_read_and_level() {
    let plan = Plan::new(Size::Full, 1);
    let workload = Workload::new(Size::Smoke.shape(1));
    let is_steady = |used_bytes: Option<f64>, last_objects: f64| {
        let sample = |at: Micros, objects: f64| {
            let gauges = used_bytes
                .map(|used| [("silt_delta_used_bytes".into(), used), ("silt_delta_budget_bytes".into(), 10.0)]);
            DataSample {
                at: at * SECOND,
                tables: Some(Tables { live_rows: 1, orders_delta_bytes: 1, ..Tables::default() }),
                store: [("bytes_stored".into(), 1.0), ("objects".into(), objects)].into(),
                metrics: [("delta".into(), gauges.into_iter().flatten().collect())].into(),
            }
        };
        let data = vec![sample(600, 10.0), sample(1800, last_objects)];
        let (history, observations) = (&History::default(), &Observations { machine: Vec::new(), data });
        rules::is_steady(&Evidence { plan: &plan, workload: &workload, history, observations, excused: Vec::new() })
            .passed
    };
    assert!(is_steady(Some(9.0), 12.0));
    assert!(!is_steady(Some(9.0), 13.0));
    assert!(!is_steady(Some(11.0), 10.0));
    assert!(!is_steady(None, 10.0));
}
