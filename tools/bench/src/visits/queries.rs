//! The analysts' queries, each in SQL and again by hand, over the [model](super::model).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use rayon::prelude::*;
use serde::Serialize;

use super::model::{self, Model, REPORTS, SITES, Visit, or_null};
use crate::workload::random::{Purpose, SplitMix, scatter};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum VisitQueryKind {
    TopUrls,
    Audience,
    Referrers,
    Plans,
    Depth,
    Reported,
    Missing,
    OneVisitor,
}

use VisitQueryKind::*;

const KINDS: [VisitQueryKind; 8] = [TopUrls, Audience, Referrers, Plans, Depth, Reported, Missing, OneVisitor];

#[derive(Clone, Copy, Debug)]
pub struct VisitQuery {
    pub kind: VisitQueryKind,
    site: u32,
    visitor: u32,
    /// The start of its window, in Unix seconds.
    since: u64,
}

/// A count of visits, and the sum of a column that may be null in all of them.
#[derive(Clone, Copy, Default)]
struct CountAndSum(u64, Option<u64>);

impl CountAndSum {
    fn plus(self, Self(count, sum): Self) -> Self {
        Self(self.0 + count, [self.1, sum].into_iter().flatten().reduce(|a, b| a + b))
    }
}

impl VisitQuery {
    /// An analyst's next query, when the stream has reached `batch`. Each analyst asks every kind in turn.
    pub fn draw(model: &Model, analyst: u64, turn: u64, batch: u64) -> Self {
        let mut random = SplitMix::new(model.seed, Purpose::Analysts, analyst, turn);
        Self {
            kind: KINDS[(analyst + turn) as usize % KINDS.len()],
            site: scatter(random.zipf(SITES), SITES),
            visitor: random.below(model.visitors().into()) as u32,
            since: Model::time_of(batch) - random.pick(&[3600, 6 * 3600, 86_400]),
        }
    }

    pub fn sql(&self) -> String {
        let recent = format!("last_seen >= TIMESTAMPTZ '{}'", model::timestamp(self.since));
        let site = model::site_name(self.site);
        match self.kind {
            TopUrls => {
                format!("SELECT url, count(*) FROM visits WHERE {recent} GROUP BY url ORDER BY 2 DESC, 1 LIMIT 10")
            }
            Audience => format!(
                "SELECT count(DISTINCT visitor), count(DISTINCT url), count(*), sum(revenue) FROM visits WHERE site = '{site}'"
            ),
            Referrers => format!(
                "SELECT split_part(referrer, '/', 3), count(*), sum(revenue) FROM visits WHERE {recent} AND NOT is_bot \
                 GROUP BY 1 ORDER BY 1 NULLS FIRST"
            ),
            Plans => format!(
                "SELECT plan, is_bot, count(*), sum(pages) FROM visits JOIN sites USING (site) WHERE {recent} \
                 GROUP BY ROLLUP (plan, is_bot) ORDER BY 1 NULLS FIRST, 2 NULLS FIRST"
            ),
            Depth => {
                let sums = (1..=9).map(|pages| format!("sum(CASE WHEN pages = {pages} THEN revenue END)")).join(", ");
                format!("SELECT {sums} FROM visits WHERE {recent}")
            }
            Reported => "SELECT reason, count(url), sum(revenue) FROM reports LEFT JOIN visits USING (visit_id) \
                         GROUP BY reason ORDER BY reason"
                .to_owned(),
            Missing => "SELECT report_id FROM reports r \
                        WHERE NOT EXISTS (SELECT 1 FROM visits v WHERE v.visit_id = r.visit_id) ORDER BY 1"
                .to_owned(),
            OneVisitor => format!(
                "SELECT {} FROM visits WHERE visitor = '{}' ORDER BY last_seen DESC, visit_id LIMIT 20",
                model::COLUMNS,
                model::visitor_name(self.visitor)
            ),
        }
    }

    /// The lines that it must return after `batch`, with tabs between their fields.
    pub fn answer(&self, model: &Model, batch: u64) -> Vec<String> {
        let recent = || model.table(batch).filter(|visit| visit.last_seen >= self.since);
        let revenue = |visit: &Visit| CountAndSum(1, visit.revenue_cents);
        let with_money = |CountAndSum(count, cents)| format!("{count}\t{}", or_null(cents.map(model::money)));
        match self.kind {
            TopUrls => {
                let pages = totals(recent().map(|visit| (visit.page, CountAndSum(1, None))));
                let top = pages.into_iter().k_smallest_by_key(10, |&(page, total)| (Reverse(total.0), page));
                top.map(|(page, total)| format!("{}\t{}", model::url(page), total.0)).collect()
            }
            Audience => {
                let visits: Vec<_> = model.table(batch).filter(|visit| visit.site == self.site).collect();
                let visitors = visits.iter().filter_map(|visit| visit.visitor).unique().count();
                let pages = visits.iter().map(|visit| visit.page).unique().count();
                let total = visits.iter().map(revenue).fold(CountAndSum::default(), CountAndSum::plus);
                vec![format!("{visitors}\t{pages}\t{}", with_money(total))]
            }
            Referrers => {
                let hosts = totals(recent().filter(|visit| !visit.is_bot).map(|it| (it.referrer_host, revenue(&it))));
                let line = |(host, total): (Option<u32>, _)| {
                    format!("{}\t{}", or_null(host.map(model::host_name)), with_money(total))
                };
                hosts.into_iter().map(line).collect()
            }
            Plans => {
                let mut sets = totals(recent().flat_map_iter(|visit| {
                    let plan = Some(model::plan_of(visit.site));
                    let keys = [(None, None), (plan, None), (plan, Some(visit.is_bot))];
                    keys.map(|key| (key, CountAndSum(1, Some(visit.pages))))
                }));
                sets.entry((None, None)).or_default();
                let line = |((plan, is_bot), CountAndSum(count, pages)): ((Option<&str>, Option<bool>), _)| {
                    let [plan, is_bot] = [plan, is_bot.map(model::boolean)].map(|key| or_null(key.map(str::to_owned)));
                    format!("{plan}\t{is_bot}\t{count}\t{}", or_null(pages.map(|pages| pages.to_string())))
                };
                sets.into_iter().map(line).collect()
            }
            Depth => {
                let by_pages = totals(recent().map(|visit| (visit.pages, revenue(&visit))));
                let sum = |pages| or_null(by_pages.get(&pages).and_then(|total| total.1).map(model::money));
                vec![(1..=9).map(sum).join("\t")]
            }
            Reported => {
                let reasons = totals((0..REPORTS).into_par_iter().map(|report| {
                    let (number, reason) = model.report(report);
                    (reason, model.live(number, batch).as_ref().map(revenue).unwrap_or_default())
                }));
                reasons.into_iter().map(|(reason, total)| format!("{reason}\t{}", with_money(total))).collect()
            }
            Missing => {
                let missing = (0..REPORTS).filter(|&report| model.live(model.report(report).0, batch).is_none());
                missing.map(|report| report.to_string()).collect()
            }
            OneVisitor => {
                let visits: Vec<_> = model.table(batch).filter(|visit| visit.visitor == Some(self.visitor)).collect();
                let latest = visits.iter().k_smallest_by_key(20, |visit| (Reverse(visit.last_seen), visit.id));
                latest.map(Visit::line).collect()
            }
        }
    }
}

fn totals<K: Ord + Send>(rows: impl ParallelIterator<Item = (K, CountAndSum)>) -> BTreeMap<K, CountAndSum> {
    let add = |mut totals: BTreeMap<K, CountAndSum>, (key, more)| {
        let total = totals.entry(key).or_default();
        *total = total.plus(more);
        totals
    };
    rows.fold(BTreeMap::new, add).reduce(BTreeMap::new, |a, b| b.into_iter().fold(a, add))
}
