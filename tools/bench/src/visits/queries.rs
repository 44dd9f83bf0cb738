//! The analysts' queries, each in SQL and again in Rust, over the [table](super::table).

use std::cmp::Reverse;

use itertools::Itertools;
use rayon::prelude::*;
use serde::Serialize;

use super::behaviour::{self, DEEP_PAGES, Journeys, SESSION_GAP_MINUTES};
use super::model::{self, Model, REPORTS, SITES, SYSTEMS, Visit, or_null};
use super::table::VisitTable;
use super::totals::{CountAndSum, distinct, frequencies, totals};
use crate::workload::random::{Purpose, SplitMix, scatter};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, clap::ValueEnum)]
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
    Percentiles,
    Reach,
    LatestByDistinct,
    LatestByRank,
    Cohorts,
    Funnel,
    Sessions,
    Devices,
}

use VisitQueryKind::*;

#[derive(Clone, Copy, Debug)]
pub struct VisitQuery {
    pub kind: VisitQueryKind,
    site: u32,
    visitor: u32,
    /// The start of its window, in Unix seconds.
    since: u64,
}

impl VisitQuery {
    /// The query of a turn, when the stream should have reached `batch`.
    pub fn draw(model: &Model, kind: VisitQueryKind, turn: u64, batch: u64) -> Self {
        let mut random = SplitMix::new(model.seed, Purpose::Analysts, 1, turn);
        Self {
            kind,
            site: scatter(random.zipf(SITES), SITES),
            visitor: random.below(model.visitors().into()) as u32,
            since: Model::time_of(batch) - random.pick(&[3600, 6 * 3600, 86_400]),
        }
    }

    pub fn sql(&self) -> String {
        let recent = format!("last_seen >= TIMESTAMPTZ '{}'", model::timestamp(self.since));
        let site = model::site_name(self.site);
        let known = format!("site = '{site}' AND visitor IS NOT NULL");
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
            Percentiles => format!(
                "SELECT pages, percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms), \
                 percentile_cont(0.75) WITHIN GROUP (ORDER BY duration_ms), percentile_disc(0.5) WITHIN GROUP (ORDER BY revenue) \
                 FROM visits WHERE site = '{site}' AND {recent} GROUP BY 1 ORDER BY 1"
            ),
            Reach => format!(
                "SELECT date_trunc('hour', last_seen), count(DISTINCT visitor), \
                 count(DISTINCT visitor) FILTER (WHERE revenue IS NOT NULL), count(DISTINCT url) \
                 FROM visits WHERE site = '{site}' AND {recent} GROUP BY 1 ORDER BY 1"
            ),
            LatestByDistinct => format!(
                "SELECT pages, count(*), sum(revenue) FROM (SELECT DISTINCT ON (visitor) pages, revenue \
                 FROM visits WHERE {known} ORDER BY visitor, last_seen DESC, visit_id) latest GROUP BY 1 ORDER BY 1"
            ),
            LatestByRank => format!(
                "SELECT pages, count(*), sum(revenue) FROM (SELECT pages, revenue, \
                 row_number() OVER (PARTITION BY visitor ORDER BY last_seen DESC, visit_id) AS place \
                 FROM visits WHERE {known}) ranked WHERE place = 1 GROUP BY 1 ORDER BY 1"
            ),
            Cohorts => format!(
                "WITH firsts AS (SELECT visitor, date_trunc('hour', min(last_seen)) AS cohort FROM visits WHERE {known} GROUP BY 1) \
                 SELECT cohort, date_trunc('hour', last_seen), count(DISTINCT visitor) \
                 FROM visits JOIN firsts USING (visitor) WHERE site = '{site}' GROUP BY 1, 2 ORDER BY 1, 2"
            ),
            Funnel => {
                let step = |earlier: &str, condition: &str| {
                    format!(
                        "SELECT visitor, min(last_seen) AS reached FROM visits JOIN {earlier} USING (visitor) \
                         WHERE site = '{site}' AND {condition} AND last_seen > {earlier}.reached GROUP BY 1"
                    )
                };
                format!(
                    "WITH referred AS (SELECT visitor, min(last_seen) AS reached FROM visits \
                     WHERE {known} AND referrer IS NOT NULL GROUP BY 1), browsed AS ({}), bought AS ({}) \
                     SELECT count(*), count(browsed.reached), count(bought.reached) \
                     FROM referred LEFT JOIN browsed USING (visitor) LEFT JOIN bought USING (visitor)",
                    step("referred", &format!("pages >= {DEEP_PAGES}")),
                    step("browsed", "revenue IS NOT NULL")
                )
            }
            Sessions => format!(
                "WITH gaps AS (SELECT visitor, last_seen, pages, CASE WHEN last_seen - lag(last_seen) \
                 OVER (PARTITION BY visitor ORDER BY last_seen) <= INTERVAL '{SESSION_GAP_MINUTES} minutes' THEN 0 ELSE 1 END AS begins \
                 FROM visits WHERE {known} AND {recent}), \
                 numbered AS (SELECT visitor, pages, sum(begins) OVER (PARTITION BY visitor ORDER BY last_seen) AS number FROM gaps), \
                 sessions AS (SELECT count(*) AS visits, sum(pages) AS pages FROM numbered GROUP BY visitor, number) \
                 SELECT visits, count(*), sum(pages) FROM sessions GROUP BY 1 ORDER BY 1"
            ),
            Devices => format!(
                "SELECT properties->'device'->>'os', count(*), sum((properties->>'scrolled')::INT) FROM visits \
                 WHERE site = '{site}' AND {recent} AND properties->>'theme' = 'dark' GROUP BY 1 ORDER BY 1"
            ),
        }
    }

    /// The lines that it must return, with tabs between their fields.
    pub fn answer(&self, table: &VisitTable) -> Vec<String> {
        let model = &table.model;
        let is_recent = |visit: &&Visit| visit.last_seen >= self.since;
        let recent = || table.all().filter(is_recent);
        let of_site = || table.of_site(self.site);
        let revenue = CountAndSum::of_revenue;
        match self.kind {
            TopUrls => {
                let pages = frequencies(recent().map(|visit| visit.page));
                let top = pages.k_smallest_by_key(10, |&(count, page)| (Reverse(count), page));
                top.map(|(count, page)| format!("{}\t{count}", model::url(page))).collect()
            }
            Audience => {
                let visitors = distinct(of_site().filter_map(|visit| visit.visitor));
                let pages = distinct(of_site().map(|visit| visit.page));
                let total = of_site().map(revenue).reduce(CountAndSum::default, CountAndSum::plus);
                vec![format!("{visitors}\t{pages}\t{}", total.with_money())]
            }
            Referrers => {
                let hosts = totals(recent().filter(|visit| !visit.is_bot).map(|it| (it.referrer_host, revenue(it))));
                let line = |(host, total): (Option<u8>, CountAndSum)| {
                    format!("{}\t{}", or_null(host.map(model::host_name)), total.with_money())
                };
                hosts.into_iter().map(line).collect()
            }
            Plans => {
                let mut sets = totals(recent().flat_map_iter(|visit| {
                    let plan = Some(model::plan_of(visit.site));
                    let keys = [(None, None), (plan, None), (plan, Some(visit.is_bot))];
                    keys.map(|key| (key, CountAndSum(1, Some(visit.pages.into()))))
                }));
                sets.entry((None, None)).or_default();
                let line = |((plan, is_bot), total): ((Option<&str>, Option<bool>), CountAndSum)| {
                    let [plan, is_bot] = [plan, is_bot.map(model::boolean)].map(|key| or_null(key.map(str::to_owned)));
                    format!("{plan}\t{is_bot}\t{}", total.with_number())
                };
                sets.into_iter().map(line).collect()
            }
            Depth => {
                let by_pages = totals(recent().map(|visit| (visit.pages, revenue(visit))));
                let sum = |pages| or_null(by_pages.get(&pages).and_then(|total| total.1).map(model::money));
                vec![(1..=9).map(sum).join("\t")]
            }
            Reported => {
                let reasons = totals((0..REPORTS).into_par_iter().map(|report| {
                    let (number, reason) = model.report(report);
                    (reason, table.find(number).as_ref().map(revenue).unwrap_or_default())
                }));
                reasons.into_iter().map(|(reason, total)| format!("{reason}\t{}", total.with_money())).collect()
            }
            Missing => {
                let missing = (0..REPORTS).filter(|&report| table.find(model.report(report).0).is_none());
                missing.map(|report| report.to_string()).collect()
            }
            OneVisitor => {
                let visits: Vec<_> = table.all().filter(|visit| visit.visitor == Some(self.visitor)).collect();
                let latest = visits.into_iter().k_smallest_by_key(20, |visit| (Reverse(visit.last_seen), visit.id));
                latest.map(Visit::line).collect()
            }
            Percentiles => behaviour::percentiles(of_site().filter(is_recent)),
            Reach => behaviour::reach(of_site().filter(is_recent)),
            LatestByDistinct | LatestByRank => Journeys::of(of_site()).latest(),
            Cohorts => Journeys::of(of_site()).cohorts(),
            Funnel => Journeys::of(of_site()).funnel(),
            Sessions => Journeys::of(of_site().filter(is_recent)).sessions(),
            Devices => {
                let dark = of_site().filter(is_recent).filter(|visit| visit.is_dark);
                let systems = totals(dark.map(|it| (it.system, CountAndSum(1, Some(it.scrolled_percent.into())))));
                let line = |(system, total): (u8, CountAndSum)| {
                    format!("{}\t{}", SYSTEMS[usize::from(system)], total.with_number())
                };
                systems.into_iter().map(line).collect()
            }
        }
    }
}
