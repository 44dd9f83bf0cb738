use super::*;
use crate::device::DeviceSample;
use crate::history::{Answer, Wait, Write};
use crate::watch::{DataSample, MachineSample, Tables};
use crate::workload::tiles::Analysts;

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
        let (history, observations) = (&History::default(), &Observations { data, ..Observations::default() });
        rules::is_steady(&Evidence { plan: &plan, workload: &workload, history, observations, excused: Vec::new() })
            .passed
    };
    assert!(is_steady(Some(9.0), 12.0));
    assert!(!is_steady(Some(9.0), 13.0));
    assert!(!is_steady(Some(11.0), 10.0));
    assert!(!is_steady(None, 10.0));
}

#[test]
fn the_streams_share_is_taken_out_of_a_dashboards_cpu() {
    let plan = Plan::new(Size::Smoke, 1);
    let workload = Workload::new(plan.shape.clone());
    // A change takes 10 µs of each role, and a dashboard 50 ms more of the query nodes. The stream doubles when it is alone.
    let write = |second: u64| Write {
        changes: if second < 25 { 1000 } else { 2000 },
        sent: None,
        acknowledged: Some(second * SECOND),
    };
    let tile = Analysts::new(&workload, 0).dashboard(0).tiles[0];
    let (node, rows, claims) = <(String, String, Vec<u32>)>::default();
    let answer =
        Answer { tile, audience: Audience::Analysts, node, due: 0, sent: 0, received: 9 * SECOND, claims, rows };
    let history =
        &History { writes: vec![(0..32).map(write).collect()], answers: vec![answer; 8 * 40], ..History::default() };
    let sample = |second: u64, changes: f64, dashboards: f64| {
        // One compaction takes 2 µs for each measured change, and a larger one falls in the time alone.
        let job_cpu_seconds = [(5, 0.04), (26, 0.5)].iter().filter(|(at, _)| second > *at).map(|(_, cpu)| cpu).sum();
        let cpu = |role: &str| match role {
            "query" => changes * 10e-6 + dashboards * 0.05,
            "delta" => changes * 10e-6 + job_cpu_seconds,
            _ => changes * 10e-6,
        };
        MachineSample {
            at: second * SECOND,
            cpu_seconds: ROLES.map(|role| (role.to_owned(), cpu(role))).into(),
            job_cpu_seconds,
            device: Some(DeviceSample { written_bytes: changes * 400.0, ..DeviceSample::default() }),
            memory_bytes: BTreeMap::new(),
            loopback_bytes: 0,
        }
    };
    let scraped = |second: u64, changes: f64| {
        let written = |kind, each: f64| (format!("silt_fold_bytes_written_total{{kind=\"{kind}\"}}"), changes * each);
        let metrics = [("delta".into(), [written("fold", 40.0), written("compaction", 70.0)].into())].into();
        DataSample { at: second * SECOND, tables: None, store: Counters::new(), metrics }
    };
    let observations = &Observations {
        machine: vec![sample(5, 5000.0, 0.0), sample(25, 25_000.0, 40.0)],
        stream_alone: vec![sample(26, 27_000.0, 40.0), sample(32, 39_000.0, 40.0)],
        data: vec![scraped(5, 5000.0), scraped(25, 25_000.0)],
    };
    let costs = costs::of(&Evidence { plan: &plan, workload: &workload, history, observations, excused: Vec::new() });
    let totals = [costs.cpu_us_a_change, costs.written_bytes_a_change, costs.cpu_ms_a_dashboard];
    assert_eq!(totals.map(|it| it.unwrap().total.round()), [32.0, 110.0, 50.0]);
    assert_eq!(costs.disk_bytes_a_change, Some(400.0));
}

#[test]
fn a_long_run_has_the_waits_of_its_first_and_last_five_minutes() {
    let workload = Workload::new(Size::Smoke.shape(1));
    let wait = |second: u64| Wait { due: second * SECOND, finished: Some(second * SECOND + second * 1000) };
    let history = &History { waits: (0..1900).map(wait).collect(), ..History::default() };
    let worst = |size| {
        let (plan, observations) = (&Plan::new(size, 1), &Observations::default());
        let evidence = Evidence { plan, workload: &workload, history, observations, excused: Vec::new() };
        let report = Report::new(&evidence, Findings::default());
        [report.first_five_minutes, report.last_five_minutes].map(|waits| waits.map(|it| (it.count, it.worst_ms)))
    };
    assert_eq!(worst(Size::Full), [Some((300, 899.0)), Some((300, 1799.0))]);
    assert_eq!(worst(Size::Quick), [None, None]);
}
