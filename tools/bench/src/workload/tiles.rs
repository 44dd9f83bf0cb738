//! What the analysts ask, and when. The SQL itself, and which tiles make a dashboard, are read from `dashboards.sql`.

use std::collections::{BTreeSet, HashMap};
use std::sync::LazyLock;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use super::orders::{COUNTRIES, PLATFORMS, any_game, any_player};
use super::small::FIRST_NUMBERED;
use super::text::{self, table_name, timestamp_literal};
use super::{BusinessTime, DAY, HOUR, Micros, Purpose, SECOND, SplitMix, Workload};

const ANALYSTS: usize = 50;
const BURST_TILES: usize = 50;
const FILTER_KINDS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Totals,
    ByStatus,
    Timeline,
    ByMarket,
    TopGames,
    ByCategory,
    ByTier,
    TopPlayers,
    Buyers,
    Refunds,
    Coupons,
    Stuck,
    Latest,
    OnePlayer,
    OneOrder,
    SmallTable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Window {
    /// One order, or one small table.
    Rows,
    Hour,
    Day,
    Week,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Filter {
    Everything,
    Game(u8),
    Countries([u8; 3]),
    Platform { platform: u8, least_cents: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tile {
    pub kind: Kind,
    pub window: Window,
    pub filter: Filter,
    /// The business time that the window counts back from.
    pub now: BusinessTime,
    /// The player, order or table that it asks about, if its kind asks about one.
    pub subject: u64,
}

/// Tiles that arrive together: a dashboard, or a burst.
#[derive(Clone, Debug, Serialize)]
pub struct Load {
    pub due: Micros,
    pub is_dashboard: bool,
    pub tiles: Vec<Tile>,
}

struct Catalogue {
    dashboards: Vec<Vec<(Kind, Window)>>,
    templates: HashMap<Kind, String>,
}

static CATALOGUE: LazyLock<Catalogue> = LazyLock::new(|| {
    fn named<T: for<'a> Deserialize<'a>>(name: &str) -> T {
        let parsed: Result<T, serde::de::value::Error> = T::deserialize(name.into_deserializer());
        parsed.expect("dashboards.sql names only known tiles and windows")
    }
    let file = include_str!("dashboards.sql");
    let tile =
        |word: &str| word.split_once('/').map_or_else(|| (named(word), Window::Rows), |(k, w)| (named(k), named(w)));
    let lists = file.lines().filter_map(|line| line.strip_prefix("-- dashboard ")?.split_once(':'));
    let templates = file.split("-- tile ").skip(1).filter_map(|section| section.split_once('\n'));
    Catalogue {
        dashboards: lists.map(|(_, list)| list.split_whitespace().map(tile).collect()).collect(),
        templates: templates
            .map(|(name, sql)| (named(name), sql.trim().trim_end_matches(';').replace('\n', " ")))
            .collect(),
    }
});

impl Filter {
    fn draw(random: &mut SplitMix) -> Filter {
        Filter::of_kind(random.below(FILTER_KINDS), random)
    }

    fn of_kind(kind: u64, random: &mut SplitMix) -> Filter {
        match kind {
            0 => Filter::Everything,
            1 => Filter::Game(any_game(random)),
            2 => Filter::Countries(std::array::from_fn(|_| random.zipf(COUNTRIES) as u8)),
            _ => Filter::Platform { platform: random.below(PLATFORMS.into()) as u8, least_cents: random.cents() },
        }
    }

    fn sql(self) -> String {
        match self {
            Filter::Everything => "TRUE".to_owned(),
            Filter::Game(game) => format!("game_id = {game}"),
            Filter::Countries(countries) => format!("country IN ('{}')", countries.map(text::country).join("', '")),
            Filter::Platform { platform, least_cents } => {
                format!("platform = '{}' AND amount_cents >= {least_cents}", text::PLATFORMS[usize::from(platform)])
            }
        }
    }
}

impl Tile {
    /// The earliest `created_at` in the window, if it has a start.
    pub fn since(&self) -> Option<BusinessTime> {
        match self.window {
            Window::Hour => Some(self.now - HOUR),
            Window::Day => Some(self.now - DAY),
            Window::Week => Some(self.now - 7 * DAY),
            Window::Rows | Window::All => None,
        }
    }

    pub fn sql(&self) -> String {
        let window = match self.since() {
            Some(since) => format!("created_at >= {} AND {}", timestamp_literal(since), self.filter.sql()),
            None => self.filter.sql(),
        };
        self.sql_where(&window)
    }

    pub(super) fn sql_where(&self, window: &str) -> String {
        CATALOGUE.templates[&self.kind]
            .replace("{window}", window)
            .replace("{a_day_ago}", &timestamp_literal(self.now - DAY))
            .replace("{any_player}", &self.subject.to_string())
            .replace("{any_order}", &self.subject.to_string())
            .replace("{any_small_table}", &table_name(self.subject as u32))
    }
}

/// The time until the next of some arrivals that come at random.
pub fn poisson_gap(random: &mut SplitMix, per_second: f64) -> Micros {
    (-(1.0 - random.unit()).ln() / per_second * 1e6) as Micros
}

/// The analysts, and the filter that each last used.
pub struct Analysts<'a> {
    workload: &'a Workload,
    random: SplitMix,
    last_filters: [Filter; ANALYSTS],
}

impl<'a> Analysts<'a> {
    /// Each driver has a `group` of its own.
    pub fn new(workload: &Workload, group: u32) -> Analysts<'_> {
        let mut random = workload.random(Purpose::Analysts, group.into(), 0);
        Analysts { workload, last_filters: std::array::from_fn(|_| Filter::draw(&mut random)), random }
    }

    /// Dashboards as a Poisson process, and a burst in the middle of each minute.
    pub fn arrivals(mut self, per_second: f64, bursts: bool) -> impl Iterator<Item = Load> + use<'a> {
        let gap = move |random: &mut SplitMix| (per_second > 0.0).then(|| poisson_gap(random, per_second));
        let (mut dashboard, mut burst) = (gap(&mut self.random), bursts.then_some(30 * SECOND));
        std::iter::from_fn(move || match (dashboard, burst) {
            (Some(due), _) if burst.is_none_or(|burst| due < burst) => {
                dashboard = gap(&mut self.random).map(|gap| due + gap);
                Some(self.dashboard(due))
            }
            _ => burst.replace(burst? + 60 * SECOND).map(|due| self.burst(due)),
        })
    }

    pub fn dashboard(&mut self, due: Micros) -> Load {
        let analyst = self.random.below(ANALYSTS as u64) as usize;
        if self.random.one_in(2) {
            self.last_filters[analyst] = Filter::draw(&mut self.random);
        }
        let filter = self.last_filters[analyst];
        let layout = &CATALOGUE.dashboards[self.random.below(CATALOGUE.dashboards.len() as u64) as usize];
        let tiles = layout.iter().map(|&(kind, window)| self.tile(kind, window, filter, due)).collect();
        Load { due, is_dashboard: true, tiles }
    }

    /// One of a round in which each dashboard comes once under each kind of filter.
    pub fn dashboard_in_turn(&mut self, turn: u64, due: Micros) -> Load {
        let filter = Filter::of_kind(turn % FILTER_KINDS, &mut self.random);
        let layout = &CATALOGUE.dashboards[(turn / FILTER_KINDS) as usize % CATALOGUE.dashboards.len()];
        let tiles = layout.iter().map(|&(kind, window)| self.tile(kind, window, filter, due)).collect();
        Load { due, is_dashboard: true, tiles }
    }

    pub fn turns_in_a_round() -> u64 {
        FILTER_KINDS * CATALOGUE.dashboards.len() as u64
    }

    /// Fifty tiles at once, from any dashboards, each with a filter of its own.
    fn burst(&mut self, due: Micros) -> Load {
        let all = CATALOGUE.dashboards.concat();
        let tile = |_| {
            let ((kind, window), filter) = (self.random.pick(&all), Filter::draw(&mut self.random));
            self.tile(kind, window, filter, due)
        };
        Load { due, is_dashboard: false, tiles: (0..BURST_TILES).map(tile).collect() }
    }

    /// Each tile that any dashboard has, under one filter of each kind.
    pub fn every_tile(&mut self) -> Vec<(Kind, Window, Filter)> {
        let tiles = BTreeSet::from_iter(CATALOGUE.dashboards.concat());
        let filters = (0..FILTER_KINDS).map(|kind| Filter::of_kind(kind, &mut self.random));
        filters.flat_map(|filter| tiles.iter().map(move |&(kind, window)| (kind, window, filter))).collect()
    }

    pub fn tile(&mut self, kind: Kind, window: Window, filter: Filter, due: Micros) -> Tile {
        let subject = match kind {
            Kind::OnePlayer => any_player(&mut self.random, self.workload.shape.players).into(),
            Kind::OneOrder => self.random.below(self.workload.moment(due)),
            Kind::SmallTable => {
                u64::from(FIRST_NUMBERED) + self.random.below((self.workload.shape.tables - FIRST_NUMBERED).into())
            }
            _ => 0,
        };
        Tile { kind, window, filter, now: self.workload.business_time(due), subject }
    }
}
