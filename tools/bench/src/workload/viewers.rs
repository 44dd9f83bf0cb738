//! What the viewers ask: each is a studio that watches one dashboard of its own game.

use super::orders::any_game;
use super::text::timestamp;
use super::tiles::{Filter, Kind, Load, Tile, Window, poisson_gap};
use super::{HOUR, Purpose, Workload};

const SECONDS_BETWEEN_LOOKS: f64 = 10.0;
const DASHBOARD: [(Kind, Window); 8] = [
    (Kind::Totals, Window::Day),
    (Kind::Totals, Window::Week),
    (Kind::Totals, Window::All),
    (Kind::Timeline, Window::Day),
    (Kind::Timeline, Window::Week),
    (Kind::ByStatus, Window::Week),
    (Kind::ByMarket, Window::Day),
    (Kind::Coupons, Window::Day),
];

/// The dashboards of so many viewers, as a Poisson process. Each driver has a `group` of its own.
pub fn arrivals(workload: &Workload, group: u32, viewers: f64) -> impl Iterator<Item = Load> {
    let mut random = workload.random(Purpose::Viewers, group.into(), 0);
    let mut due = 0;
    std::iter::repeat_with(move || {
        due += poisson_gap(&mut random, viewers / SECONDS_BETWEEN_LOOKS);
        let filter = Filter::Game(any_game(&mut random));
        let now = workload.business_time(due) / HOUR * HOUR;
        let tiles = DASHBOARD.map(|(kind, window)| Tile { kind, window, filter, now, subject: 0 });
        Load { due, is_dashboard: true, tiles: tiles.into() }
    })
}

/// The role of every viewer under `--policies`.
pub const ROLE: &str = "viewer";

/// What `--policies` declares once that role exists.
pub const POLICY: &str = "GRANT SELECT ON orders, progress TO viewer;
    ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
    DROP POLICY IF EXISTS own_game ON orders;
    CREATE POLICY own_game ON orders FOR SELECT TO viewer USING (game_id = current_setting('app.game')::int)";

fn game_of(tile: &Tile) -> String {
    let Filter::Game(game) = tile.filter else { unreachable!("a viewer has one game") };
    game.to_string()
}

/// The statement that tells the policy whose tile comes next.
pub fn choice_of_game(tile: &Tile) -> String {
    format!("SET app.game = {}", game_of(tile))
}

/// A viewer's tile as a statement to prepare, and the values of its parameters.
pub fn prepared(tile: &Tile, has_policy: bool) -> (String, Vec<String>) {
    let game = game_of(tile);
    match tile.since() {
        Some(since) if has_policy => (tile.sql_where("created_at >= $1"), vec![timestamp(since)]),
        None if has_policy => (tile.sql_where("TRUE"), Vec::new()),
        Some(since) => (tile.sql_where("created_at >= $1 AND game_id = $2"), vec![timestamp(since), game]),
        None => (tile.sql_where("game_id = $1"), vec![game]),
    }
}
