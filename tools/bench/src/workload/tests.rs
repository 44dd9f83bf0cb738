//! The generator against the numbers in `docs/benchmark.md`, so that the workload cannot drift easier unnoticed.

use std::collections::{HashMap, HashSet};

use super::orders::Status;
use super::tiles::{Analysts, Window};
use super::*;
use crate::plan::Size;

fn stand_in() -> Workload {
    Workload::new(Size::Quick.shape(7))
}

#[track_caller]
fn assert_near(what: &str, actual: f64, expected: f64, tolerance: f64) {
    assert!((actual / expected - 1.0).abs() <= tolerance, "{what} is {actual}, not about {expected}");
}

#[test]
fn two_seconds_of_the_stream_have_the_defined_mix() {
    let workload = stand_in();
    let all: Vec<Transaction> = (0..800)
        .flat_map(|source| (2..10).map(move |n| (source, n)))
        .map(|(s, n)| workload.transaction(s, n))
        .collect();
    let orders: Vec<_> = all.iter().flat_map(|transaction| &transaction.orders).collect();
    let share = |test: &dyn Fn(&OrderChange) -> bool| orders.iter().filter(|change| test(change)).count() as f64 / 2.0;

    assert_near("changes a second", all.iter().map(|t| f64::from(t.changes())).sum::<f64>() / 2.0, 400_000.0, 0.005);
    assert_near("order changes a second", share(&|_| true), 360_000.0, 0.005);
    assert_near("new orders", share(&|c| c.version.is_some_and(|v| v.status == Status::Created)), 72_000.0, 0.02);
    assert_near("deletes", share(&|c| c.version.is_none()), 3600.0, 0.06);
    let hot: HashSet<u64> = workload.sources.iter().flat_map(|source| source.hot_orders.clone()).collect();
    assert_near("hot updates", share(&|c| hot.contains(&c.id)), 2880.0, 0.05);
    let week_ago = workload.first_id_since(workload.business_time(0) - 7 * DAY);
    assert_near("old updates", share(&|c| c.id < week_ago && !hot.contains(&c.id)), 5760.0 * 10.0 / 17.0, 0.06);

    let first_second = all.iter().filter(|transaction| transaction.sequence < 6);
    let touched: HashSet<u32> = first_second.flat_map(|t| t.small.iter().map(|change| change.table)).collect();
    assert_eq!(touched.len(), 2000);

    let mut by_source: Vec<u32> = all.chunks(8).map(|ticks| ticks.iter().map(Transaction::changes).sum()).collect();
    by_source.sort_unstable();
    assert_near("busiest over median", f64::from(by_source[799]) / f64::from(by_source[400]), 10.0, 0.15);
}

#[test]
fn a_key_is_only_ever_changed_by_one_source() {
    let workload = stand_in();
    let mut owners = HashMap::new();
    for (source, sequence) in (0..800).flat_map(|source| (1..5).map(move |sequence| (source, sequence))) {
        let transaction = workload.transaction(source, sequence);
        assert!(transaction.orders.iter().all(|change| workload.source_of(change.id) == source));
        for change in transaction.small {
            assert_eq!(*owners.entry((change.table, change.key)).or_insert(source), source);
        }
    }
}

#[test]
fn the_preload_has_the_defined_size_and_values() {
    let workload = stand_in();
    let ids: Vec<u64> = workload.preloaded_ids().step_by(499).collect();
    let live: Vec<_> = ids.iter().filter_map(|&id| Some((workload.facts(id), workload.preloaded(id)?))).collect();
    let share = |count: usize| count as f64 / live.len() as f64;

    assert_near("live orders", live.len() as f64 * 499.0, 100e6, 0.003);
    assert_near("cheap orders", share(live.iter().filter(|(_, v)| v.amount_cents < 1500).count()), 0.5, 0.02);
    assert_near("coupons", share(live.iter().filter(|(f, _)| f.coupon.is_some()).count()), 0.2, 0.03);
    let first_country = share(live.iter().filter(|(facts, _)| facts.country == 0).count());
    assert_near("the first country", first_country, 1.0 / random::harmonic(60), 0.05);
    assert!(ids.iter().all(|&id| workload.created_at(id) < workload.created_at(id + 1)));

    let (rows, count) = workload.preloaded_orders_text(90_000_000..90_001_000);
    let text = String::from_utf8(rows.text).unwrap();
    assert!((200..260).contains(&(text.len() as u64 / count)));
    let address_bytes: usize = text.lines().map(|line| line.split('\t').nth(14).unwrap().len()).sum();
    assert_near("an address", address_bytes as f64 / count as f64, 60.0, 0.05);
    assert_eq!((0..60).map(text::country).collect::<HashSet<_>>().len(), 60);
}

#[test]
fn the_analysts_ask_the_defined_mix() {
    let workload = stand_in();
    let arrivals = Analysts::new(&workload, 0).arrivals(5.0, true);
    let loads: Vec<_> = arrivals.take_while(|load| load.due < 1800 * SECOND).collect();
    assert_near("dashboards", loads.iter().filter(|load| load.is_dashboard).count() as f64, 9000.0, 0.04);
    assert_eq!(loads.iter().filter(|load| !load.is_dashboard).count(), 30);
    let tiles: Vec<_> = loads.iter().flat_map(|load| &load.tiles).collect();
    let share = |window| tiles.iter().filter(|tile| tile.window == window).count() as f64 / tiles.len() as f64;
    assert_near("hour and row tiles", share(Window::Hour) + share(Window::Rows), 0.30, 0.05);
    assert_near("day tiles", share(Window::Day), 0.45, 0.05);
    assert_near("week tiles", share(Window::Week), 0.20, 0.05);
    assert_near("whole-table tiles", share(Window::All), 0.05, 0.05);
}
