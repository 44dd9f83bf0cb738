//! The sixteen tiles, as plain loops: what one shard adds to each, and the rows that the total makes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::replay::{Details, Facets, SmallTables, SourceOrders};
use crate::workload::orders::{COUNTRIES, PLATFORMS, Status};
use crate::workload::small::{GAMES, GAMES_TABLE, ITEMS_TABLE, MOST_PLAYERS, PLAYERS_TABLE};
use crate::workload::text::{self, NULL, Row};
use crate::workload::tiles::{Filter, Kind, Tile};
use crate::workload::{DAY, HOUR, Workload};

const WINTER_CODES: u16 = 100;
const LISTED_ROWS: usize = 50;
/// A tile lists this many rows with their players, and then adds them up by player.
const MOST_PLAYERS_ROWS: usize = if cfg!(test) { 200 } else { 1 << 23 };

/// A tile, with what it needs of the smaller tables at its snapshot.
pub struct Query {
    tile: Tile,
    /// The joined column, by key.
    labels: Vec<u8>,
    /// The whole answer, for a tile that reads no orders.
    ready: Vec<Group>,
}

/// A count, two sums and a maximum: enough for any tile.
#[derive(Clone, Copy, Default)]
struct Group {
    count: i64,
    first: i64,
    second: i64,
    most: u32,
}

impl Group {
    fn add(&mut self, first: impl Into<i64>, second: impl Into<i64>) {
        self.count += 1;
        self.first += first.into();
        self.second += second.into();
    }
}

/// What some sources add to a tile. Each kind of tile uses one of the fields.
#[derive(Default)]
pub struct PartialResult {
    groups: Vec<Group>,
    /// A player and a value for each row, where there are too many groups to give every source its own.
    players: Vec<Vec<(u32, u32)>>,
    /// What the earlier of those came to: each player's cents, or a bit for each of their platforms.
    by_player: Vec<i64>,
    /// The first rows of a listing, each under what it sorts by.
    listed: Vec<((i64, u64), Vec<u8>)>,
}

impl PartialResult {
    fn add_up_players(&mut self, kind: Kind) {
        self.by_player.resize(MOST_PLAYERS as usize, 0);
        for (player, value) in self.players.drain(..).flatten() {
            let total = &mut self.by_player[player as usize];
            *total = if kind == Kind::Buyers { *total | 1 << value } else { *total + i64::from(value) };
        }
    }
}

impl Query {
    pub fn new(tile: Tile, small: &SmallTables) -> Query {
        let mut query = Query { tile, labels: Vec::new(), ready: Vec::new() };
        match tile.kind {
            Kind::TopGames => query.labels = small.labels(GAMES_TABLE).to_vec(),
            Kind::ByCategory => query.labels = small.labels(ITEMS_TABLE).to_vec(),
            Kind::ByTier => query.labels = small.labels(PLAYERS_TABLE).to_vec(),
            Kind::SmallTable => {
                query.ready.resize(256, Group::default());
                for stamp in small.rows[tile.subject as usize].values() {
                    query.ready[usize::from(stamp.label(tile.subject as u32))].add(stamp.value(), stamp.tag);
                }
            }
            _ => {}
        }
        query
    }

    /// About how much memory the tile holds until it is finished.
    pub fn bytes_needed(&self, workload: &Workload) -> u64 {
        let Tile { kind, filter, now, .. } = self.tile;
        let mut listed = 0;
        if matches!(kind, Kind::TopPlayers | Kind::Buyers) {
            let rows = workload.first_id_since(now) - self.tile.since().map_or(0, |at| workload.first_id_since(at));
            listed = if filter == Filter::Everything { rows } else { rows / 4 };
        }
        8 * listed.min(MOST_PLAYERS_ROWS as u64 + u64::from(MOST_PLAYERS)) + self.labels.len() as u64 + 16_384
    }

    pub fn add(&self, total: &mut PartialResult, share: PartialResult) {
        total.groups.resize(total.groups.len().max(share.groups.len()), Group::default());
        for (total, group) in total.groups.iter_mut().zip(share.groups) {
            total.count += group.count;
            total.first += group.first;
            total.second += group.second;
            total.most = total.most.max(group.most);
        }
        total.players.extend(share.players);
        if total.players.iter().map(Vec::len).sum::<usize>() > MOST_PLAYERS_ROWS {
            total.add_up_players(self.tile.kind);
        }
        total.listed.extend(share.listed);
        total.listed.sort_unstable();
        total.listed.truncate(LISTED_ROWS);
    }

    pub fn scan(&self, orders: &SourceOrders) -> PartialResult {
        let (tile, workload) = (&self.tile, orders.workload);
        let mut share = PartialResult::default();
        let groups = &mut share.groups;
        let mut make_groups = |count: usize| groups.resize(count, Group::default());
        match tile.kind {
            Kind::Totals => {
                let mut total = Group::default();
                self.each(orders, |order, _| total.add(order.amount_cents, order.tag));
                groups.push(total);
            }
            Kind::ByStatus => {
                make_groups(Status::ALL.len());
                self.each(orders, |order, _| groups[order.status.map_or(0, |s| s as usize)].add(order.amount_cents, 0));
            }
            Kind::Timeline => self.each(orders, |order, details| {
                if order.status != Some(Status::Refunded) {
                    let hour = (workload.created_at(details.id) / HOUR - self.first_hour()) as usize;
                    if hour >= groups.len() {
                        groups.resize(hour + 1, Group::default());
                    }
                    groups[hour].add(order.amount_cents, 0);
                }
            }),
            Kind::ByMarket => {
                make_groups((COUNTRIES * PLATFORMS) as usize);
                self.each(orders, |order, details| {
                    let market = usize::from(order.country) * PLATFORMS as usize + usize::from(order.platform);
                    groups[market].add(order.amount_cents, details.facts.discount_cents);
                });
            }
            Kind::TopGames | Kind::Refunds => {
                make_groups(GAMES as usize);
                self.each(orders, |order, _| {
                    let group = &mut groups[usize::from(order.game)];
                    group.add(order.amount_cents, order.status == Some(Status::Refunded));
                    group.most = group.most.max(order.amount_cents);
                });
            }
            Kind::ByCategory => {
                make_groups(40);
                self.each(orders, |order, Details { facts, .. }| {
                    groups[usize::from(self.labels[usize::from(facts.item)])].add(order.amount_cents, facts.quantity);
                });
            }
            Kind::ByTier => {
                make_groups(text::TIERS.len());
                self.each(orders, |order, Details { facts, .. }| {
                    groups[usize::from(self.labels[facts.player as usize])].add(order.amount_cents, 0);
                });
            }
            Kind::Coupons => {
                make_groups(WINTER_CODES.into());
                self.each(orders, |_, Details { facts, .. }| {
                    if let Some(code) = facts.coupon.filter(|&code| code < WINTER_CODES) {
                        groups[usize::from(code)].add(facts.discount_cents, 0);
                    }
                });
            }
            Kind::Stuck => {
                make_groups(orders.source as usize + 1);
                self.each(orders, |order, details| {
                    let waits = matches!(order.status, Some(Status::Paid | Status::Shipped));
                    groups[orders.source as usize].count += i64::from(waits && details.updated_at < tile.now - DAY);
                });
            }
            Kind::TopPlayers | Kind::Buyers => {
                let mut rows = Vec::new();
                self.each(orders, |order, details| {
                    let value = if tile.kind == Kind::Buyers { order.platform.into() } else { order.amount_cents };
                    rows.push((details.facts.player, value));
                });
                rows.shrink_to_fit();
                share.players.push(rows);
            }
            Kind::Latest | Kind::OnePlayer | Kind::OneOrder => share.listed = self.list(orders),
            Kind::SmallTable => {}
        }
        share
    }

    fn list(&self, orders: &SourceOrders) -> Vec<((i64, u64), Vec<u8>)> {
        let (Tile { kind, subject, .. }, workload) = (self.tile, orders.workload);
        let mut found = Vec::new();
        match kind {
            Kind::Latest => self.each(orders, |order, details| {
                if order.status == Some(Status::Paid) {
                    found.push((-details.updated_at, details.id));
                }
            }),
            Kind::OnePlayer => self.each(orders, |_, details| {
                if u64::from(details.facts.player) == subject {
                    found.push((-(details.id as i64), details.id));
                }
            }),
            _ => found.extend((workload.source_of(subject) == orders.source).then_some((0, subject))),
        }
        found.sort_unstable();
        let render = |(rank, id): (i64, u64)| {
            let index = orders.index_of(id)?;
            let (version, facts) = (orders.version(index)?, &orders.details[index].facts);
            let mut text = Vec::new();
            let row = &mut Row(&mut text);
            match kind {
                Kind::Latest => {
                    row.number(id).number(facts.player).number(version.amount_cents);
                    row.time(version.updated_at).number(version.tag);
                }
                Kind::OnePlayer => {
                    row.number(id).text(version.status.name()).number(version.amount_cents).number(version.tag);
                }
                _ => workload.write_order(row, id, facts, &version),
            }
            row.end();
            Some(((rank, id), text))
        };
        found.into_iter().take(LISTED_ROWS).filter_map(render).collect()
    }

    /// Visits the live orders that are in the window and pass the filter.
    fn each(&self, orders: &SourceOrders, visit: impl FnMut(&Facets, &Details)) {
        let first = self.tile.since().map_or(0, |since| orders.first_since(since));
        let rows = (&orders.facets[first..], &orders.details[first..]);
        match self.tile.filter {
            Filter::Everything => select(rows, |_| true, visit),
            Filter::Game(game) => select(rows, |order| order.game == game, visit),
            Filter::Countries(countries) => {
                let wanted = countries.iter().fold(0u64, |set, country| set | 1 << country);
                select(rows, |order| wanted >> (order.country & 63) & 1 == 1, visit);
            }
            Filter::Platform { platform, least_cents } => {
                select(rows, |order| (order.platform == platform) & (order.amount_cents >= least_cents), visit);
            }
        }
    }

    fn first_hour(&self) -> i64 {
        self.tile.since().unwrap_or(0) / HOUR
    }

    /// The rows that the tile must return, given the shares of all the sources.
    pub fn finish(self, mut total: PartialResult) -> String {
        if matches!(self.tile.kind, Kind::TopPlayers | Kind::Buyers) {
            total.add_up_players(self.tile.kind);
        }
        let mut text = Vec::new();
        let row = &mut Row(&mut text);
        let all = if self.tile.kind == Kind::SmallTable { &self.ready } else { &total.groups };
        let groups = all.iter().enumerate().filter(|(_, group)| group.count > 0);
        match self.tile.kind {
            Kind::Totals if all[0].count == 0 => row.number(0).text(NULL).text(NULL).end(),
            Kind::Totals => row.number(all[0].count).number(all[0].first).number(all[0].second).end(),
            Kind::ByStatus => {
                for (status, group) in by_name(groups, |status| Status::ALL[status].name()) {
                    row.text(status).number(group.count).number(group.first).end();
                }
            }
            Kind::Timeline => {
                for (hour, group) in groups {
                    row.time((self.first_hour() + hour as i64) * HOUR).number(group.count).number(group.first).end();
                }
            }
            Kind::ByMarket => {
                let platforms = PLATFORMS as usize;
                let name = |market| (text::country((market / platforms) as u8), text::PLATFORMS[market % platforms]);
                for ((country, platform), group) in by_name(groups, name) {
                    row.text(country).text(platform).number(group.count).number(group.first - group.second).end();
                }
            }
            Kind::TopGames => {
                let mut revenues = BTreeMap::new();
                for (game, group) in groups {
                    *revenues.entry(text::title(game as u32, self.labels[game])).or_default() += group.first;
                }
                top(revenues, 10).for_each(|(title, revenue)| row.text(&title).number(revenue).end());
            }
            Kind::ByCategory => {
                for (category, group) in by_name(groups, |category| text::category(category as u8)) {
                    row.text(&category).number(group.second).number(group.first).end();
                }
            }
            Kind::ByTier => {
                for (tier, group) in by_name(groups, |tier| text::TIERS[tier]) {
                    row.text(tier).number(group.count).number(group.first).end();
                }
            }
            Kind::Refunds => {
                groups.for_each(|(game, g)| row.number(game).number(g.second).number(g.count).number(g.most).end());
            }
            Kind::Coupons => {
                groups.for_each(|(code, g)| row.text(&text::coupon(code as u16)).number(g.count).number(g.first).end());
            }
            Kind::SmallTable => {
                groups.for_each(|(kind, g)| row.number(kind).number(g.count).number(g.first).number(g.second).end());
            }
            Kind::Stuck => {
                let waiting = groups.map(|(source, group)| (source, group.count));
                top(waiting, 20).for_each(|(source, count)| row.number(source).number(count).end());
            }
            Kind::TopPlayers => {
                // No order is free, so those who spent nothing had none.
                let spenders = total.by_player.iter().copied().enumerate().filter(|&(_, cents)| cents > 0);
                top(spenders, 20).for_each(|(player, cents)| row.number(player).number(cents).end());
            }
            Kind::Buyers => {
                for (platform, name) in text::PLATFORMS.into_iter().enumerate() {
                    let buyers = total.by_player.iter().filter(|&&platforms| platforms >> platform & 1 == 1).count();
                    if buyers > 0 {
                        row.text(name).number(buyers).end();
                    }
                }
            }
            Kind::Latest | Kind::OnePlayer | Kind::OneOrder => {
                text = total.listed.into_iter().flat_map(|(_, line)| line).collect();
            }
        }
        String::from_utf8(text).expect("the workload is ASCII")
    }
}

/// Filters a block without branching, then visits what passed: a branch on a random filter is mostly mispredicted.
fn select(rows: (&[Facets], &[Details]), passes: impl Fn(&Facets) -> bool, mut visit: impl FnMut(&Facets, &Details)) {
    const BLOCK: usize = 256;
    let mut chosen = [0u8; BLOCK];
    for (facets, details) in rows.0.chunks(BLOCK).zip(rows.1.chunks(BLOCK)) {
        let mut count = 0;
        for (index, order) in facets.iter().enumerate() {
            chosen[count % BLOCK] = index as u8;
            count += usize::from(order.status.is_some() & passes(order));
        }
        chosen[..count].iter().for_each(|&index| visit(&facets[usize::from(index)], &details[usize::from(index)]));
    }
}

fn by_name<'a, Name: Ord>(
    groups: impl Iterator<Item = (usize, &'a Group)>,
    name: impl Fn(usize) -> Name,
) -> BTreeMap<Name, &'a Group> {
    groups.map(|(index, group)| (name(index), group)).collect()
}

/// `ORDER BY value DESC, key LIMIT limit`.
fn top<Key: Ord>(values: impl IntoIterator<Item = (Key, i64)>, limit: usize) -> impl Iterator<Item = (Key, i64)> {
    let ranked = values.into_iter().map(|(key, value)| (Reverse(value), key));
    itertools::Itertools::k_smallest(ranked, limit).map(|(Reverse(value), key)| (key, value))
}
