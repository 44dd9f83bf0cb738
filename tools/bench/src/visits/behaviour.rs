//! The answers to the queries that follow each visitor of a site through time, or that rank its visits.

use std::cmp::Reverse;

use itertools::Itertools;
use rayon::prelude::*;

use super::model::{self, Visit, or_null};
use super::totals::{CountAndSum, distinct, totals};

/// A longer gap between a visitor's visits begins another session.
pub const SESSION_GAP_MINUTES: u64 = 30;
/// A visit with this many pages is the funnel's second step.
pub const DEEP_PAGES: u8 = 5;

/// The visits that have a visitor, by visitor and then by time.
pub struct Journeys(Vec<Visit>);

impl Journeys {
    pub fn of<'a>(visits: impl ParallelIterator<Item = &'a Visit>) -> Self {
        let mut visits: Vec<_> = visits.filter(|visit| visit.visitor.is_some()).copied().collect();
        visits.par_sort_unstable_by_key(|visit| (visit.visitor, visit.last_seen, Reverse(visit.id)));
        Self(visits)
    }

    fn each(&self) -> impl ParallelIterator<Item = &[Visit]> {
        self.0.par_chunk_by(|a, b| a.visitor == b.visitor)
    }

    pub fn latest(&self) -> Vec<String> {
        let by_pages = totals(self.each().filter_map(<[_]>::last).map(|it| (it.pages, CountAndSum::of_revenue(it))));
        by_pages.into_iter().map(|(pages, total)| format!("{pages}\t{}", total.with_money())).collect()
    }

    pub fn cohorts(&self) -> Vec<String> {
        let cells = totals(self.each().flat_map_iter(|visits| {
            visits.iter().map(Visit::hour).dedup().map(|hour| ([visits[0].hour(), hour], CountAndSum::ONE))
        }));
        let line = |(hours, total): ([u64; 2], CountAndSum)| {
            format!("{}\t{}", hours.map(model::timestamp).join("\t"), total.0)
        };
        cells.into_iter().map(line).collect()
    }

    pub fn funnel(&self) -> Vec<String> {
        const STEPS: [fn(&Visit) -> bool; 3] =
            [|it| it.referrer_host.is_some(), |it| it.pages >= DEEP_PAGES, |it| it.revenue_cents.is_some()];
        let reached = totals(self.each().flat_map_iter(|visits| {
            STEPS.into_iter().enumerate().scan(0, |time, (step, is_step)| {
                *time = visits.iter().find(|visit| visit.last_seen > *time && is_step(visit))?.last_seen;
                Some((step, CountAndSum::ONE))
            })
        }));
        vec![(0..STEPS.len()).map(|step| reached.get(&step).map_or(0, |total| total.0)).join("\t")]
    }

    pub fn sessions(&self) -> Vec<String> {
        let is_near = |a: &Visit, b: &Visit| b.last_seen - a.last_seen <= 60 * SESSION_GAP_MINUTES;
        let by_length = totals(self.each().flat_map_iter(|visits| visits.chunk_by(is_near)).map(|session| {
            (session.len(), CountAndSum(1, Some(session.iter().map(|visit| u64::from(visit.pages)).sum())))
        }));
        by_length.into_iter().map(|(length, total)| format!("{length}\t{}", total.with_number())).collect()
    }
}

pub fn percentiles<'a>(visits: impl ParallelIterator<Item = &'a Visit>) -> Vec<String> {
    let line = |pages: u8, visits: &[Visit]| {
        let durations = visits.iter().map(|visit| visit.duration_ms).sorted_unstable().map(f64::from).collect_vec();
        let between = |fraction: f64| {
            let rank = fraction * (durations.len() - 1) as f64;
            let [below, above] = [rank.floor(), rank.ceil()].map(|rank| durations[rank as usize]);
            below + (above - below) * rank.fract()
        };
        let revenues = visits.iter().filter_map(|visit| visit.revenue_cents).sorted_unstable().collect_vec();
        let median = revenues.get(revenues.len().saturating_sub(1) / 2).map(|&cents| model::money(cents.into()));
        format!("{pages}\t{}\t{}\t{}", between(0.5), between(0.75), or_null(median))
    };
    line_for_each(visits, |visit| visit.pages, line)
}

pub fn reach<'a>(visits: impl ParallelIterator<Item = &'a Visit>) -> Vec<String> {
    line_for_each(visits, Visit::hour, |hour, visits| {
        let visitors = distinct(visits.par_iter().filter_map(|visit| visit.visitor));
        let buyers = distinct(visits.par_iter().filter_map(|visit| visit.revenue_cents.and(visit.visitor)));
        let pages = distinct(visits.par_iter().map(|visit| visit.page));
        format!("{}\t{visitors}\t{buyers}\t{pages}", model::timestamp(hour))
    })
}

/// One line for each group, in the order of their keys.
fn line_for_each<'a, K: Ord>(
    visits: impl ParallelIterator<Item = &'a Visit>,
    key: impl Fn(&Visit) -> K + Sync,
    line: impl Fn(K, &[Visit]) -> String + Sync,
) -> Vec<String> {
    let mut visits: Vec<_> = visits.copied().collect();
    visits.par_sort_unstable_by_key(&key);
    visits.par_chunk_by(|a, b| key(a) == key(b)).map(|group| line(key(&group[0]), group)).collect()
}
