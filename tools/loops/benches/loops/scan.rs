//! The scan's kernels: four of a dashboard's tiles, from their SQL, over cached vectors of which a sixth are dead rows.
//!
//! The engine plans them, so the kernels are those that a user's query gets. That puts a query's fixed cost in each figure, and
//! `scan/count`, which reads no column, shows how much it is. A floor is a plain loop over arrays of the narrowest type.

use std::cmp::Reverse;

use anyhow::Result;
use itertools::{Itertools, izip};
use silt_part::widest;

use crate::database::{Database, lines_of};
use crate::orders::{COUNTRIES, MAX_AMOUNT_CENTS, Order, Orders, PLATFORMS, PLAYERS, STATUSES};
use crate::orders::{columns_named, country_code};
use crate::timing::{compare, runtime};

const LOADED_ROWS: usize = 3_200_000;
const CHANGES: usize = 800_000;
/// The amounts of so many rows fit in 32 bits together.
const STRIP_ROWS: usize = (1 << 31) / MAX_AMOUNT_CENTS as usize;
/// A cell of a floor has its count above this bit, and its sum below.
const COUNT_SHIFT: u32 = 40;
const TOP_PLAYERS: usize = 20;

type Floor = fn(&Columns) -> Vec<String>;

const TILES: [(&str, &str, Floor); 5] = [
    ("scan/count", "SELECT count(*) FROM orders", count),
    ("scan/totals", "SELECT count(*), sum(amount_cents), sum(tag) FROM orders", totals),
    ("scan/by_status", "SELECT status, count(*), sum(amount_cents) FROM orders GROUP BY 1 ORDER BY 1", by_status),
    (
        "scan/by_market",
        "SELECT country, platform, count(*), sum(amount_cents - discount_cents) FROM orders GROUP BY 1, 2 ORDER BY 1, 2",
        by_market,
    ),
    (
        "scan/top_players",
        "SELECT player_id, sum(amount_cents) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
        top_players,
    ),
];

pub fn run(seed: u64) -> Result<()> {
    let mut orders = Orders::new(seed, LOADED_ROWS);
    let versions = [orders.live.clone(), orders.changes(CHANGES)].concat();
    let read = ["order_id", "player_id", "country", "platform", "status", "amount_cents", "discount_cents", "tag"];
    let runtime = runtime()?;
    let database = runtime.block_on(Database::start())?;
    runtime.block_on(database.load(&columns_named(&read), &versions))?;
    let columns = Columns::of(&versions, orders.live.len());
    for (name, sql, floor) in TILES {
        compare(
            name,
            versions.len(),
            |watch| lines_of(&watch.time(|| runtime.block_on(database.query(sql)))?),
            |watch| watch.time(|| floor(&columns)).into_iter().sorted().collect(),
        )?;
    }
    Ok(())
}

/// Every version, dead or alive.
struct Columns {
    is_live: Vec<bool>,
    players: Vec<u32>,
    countries: Vec<u8>,
    platforms: Vec<u8>,
    statuses: Vec<u8>,
    amounts: Vec<u32>,
    discounts: Vec<u32>,
    tags: Vec<u32>,
}

impl Columns {
    fn of(versions: &[Order], ids: usize) -> Self {
        let mut latest = vec![0; ids];
        versions.iter().enumerate().for_each(|(row, order)| latest[order.id as usize] = row);
        Self {
            is_live: versions.iter().enumerate().map(|(row, order)| latest[order.id as usize] == row).collect(),
            players: versions.iter().map(|order| order.player).collect(),
            countries: versions.iter().map(|order| order.country).collect(),
            platforms: versions.iter().map(|order| order.platform).collect(),
            statuses: versions.iter().map(|order| order.status).collect(),
            amounts: versions.iter().map(|order| order.amount_cents).collect(),
            discounts: versions.iter().map(|order| order.discount_cents).collect(),
            tags: versions.iter().map(|order| order.tag).collect(),
        }
    }
}

// The floors add by wrapping, since a check for overflow would keep the compiler from using vector instructions.

#[inline(always)]
fn masked(value: u32, is_wanted: bool) -> u32 {
    value & u32::from(is_wanted).wrapping_neg()
}

fn count(columns: &Columns) -> Vec<String> {
    let rows = widest(|| columns.is_live.iter().fold(0_u32, |rows, &is_live| rows.wrapping_add(is_live.into())));
    vec![rows.to_string()]
}

fn totals(columns: &Columns) -> Vec<String> {
    let (rows, amounts, tags) = widest(|| {
        let (mut rows, mut amounts, mut tags) = (0_u32, 0_u64, 0_u64);
        for (&is_live, &amount, &tag) in izip!(&columns.is_live, &columns.amounts, &columns.tags) {
            rows = rows.wrapping_add(is_live.into());
            amounts = amounts.wrapping_add(masked(amount, is_live).into());
            tags = tags.wrapping_add(masked(tag, is_live).into());
        }
        (rows, amounts, tags)
    });
    vec![format!("{rows} {amounts} {tags}")]
}

/// One masked sum for each status, over a strip that stays in the processor's cache.
fn by_status(columns: &Columns) -> Vec<String> {
    let mut totals = [(0, 0); STATUSES.len()];
    let mut keys = [0; STRIP_ROWS];
    let Columns { is_live, statuses, amounts, .. } = columns;
    for (is_live, statuses, amounts) in
        izip!(is_live.chunks(STRIP_ROWS), statuses.chunks(STRIP_ROWS), amounts.chunks(STRIP_ROWS))
    {
        widest(|| {
            for (key, &is_live, &status) in izip!(&mut keys, is_live, statuses) {
                *key = u32::from(status) | masked(u32::MAX, !is_live);
            }
        });
        for (total, wanted) in totals.iter_mut().zip(0..) {
            let (rows, sum) = widest(|| {
                keys.iter().zip(amounts).fold((0_u32, 0_u32), |(rows, sum), (&key, &amount)| {
                    (rows.wrapping_add((key == wanted).into()), sum.wrapping_add(masked(amount, key == wanted)))
                })
            });
            *total = (total.0 + rows, total.1 + u64::from(sum));
        }
    }
    let found = STATUSES.iter().zip(totals).filter(|(_, (rows, _))| *rows > 0);
    found.map(|(status, (rows, sum))| format!("{status} {rows} {sum}")).collect()
}

fn by_market(columns: &Columns) -> Vec<String> {
    let mut cells = [[0_u64; 8]; 256];
    let Columns { is_live, countries, platforms, amounts, discounts, .. } = columns;
    for (&is_live, &country, &platform, &amount, &discount) in izip!(is_live, countries, platforms, amounts, discounts)
    {
        let cell = &mut cells[usize::from(country)][usize::from(platform % 8)];
        let net = masked(amount.wrapping_sub(discount), is_live);
        *cell = cell.wrapping_add(u64::from(is_live) << COUNT_SHIFT | u64::from(net));
    }
    let line = |(country, platform): (usize, usize)| {
        let (rows, sum) = (cells[country][platform] >> COUNT_SHIFT, cells[country][platform] % (1 << COUNT_SHIFT));
        (rows > 0).then(|| format!("{} {} {rows} {sum}", country_code(country), PLATFORMS[platform]))
    };
    (0..COUNTRIES).cartesian_product(0..PLATFORMS.len()).filter_map(line).collect()
}

fn top_players(columns: &Columns) -> Vec<String> {
    let mut spent = vec![0_u64; PLAYERS];
    for (&is_live, &player, &amount) in izip!(&columns.is_live, &columns.players, &columns.amounts) {
        let sum = &mut spent[player as usize];
        *sum = sum.wrapping_add(masked(amount, is_live).into());
    }
    let top = spent.iter().enumerate().map(|(player, &sum)| (Reverse(sum), player)).k_smallest(TOP_PLAYERS);
    top.map(|(Reverse(sum), player)| format!("{player} {sum}")).collect()
}
