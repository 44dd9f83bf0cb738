//! Rows like the orders of `silt bench`, and a stream of changes to them.

use std::sync::LazyLock;

use rand::prelude::*;
use rand_distr::{LogNormal, Zipf};
use silt_core::ColumnType::{BigInt, Int, Text, Timestamp};
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{ColumnType, Datum, Schema, SchemaVersion, TableId, key, row};

pub const COLUMNS: [(&str, ColumnType); 19] = [
    ("order_id", BigInt),
    ("source_id", Int),
    ("player_id", BigInt),
    ("game_id", Int),
    ("item_id", Int),
    ("country", Text),
    ("platform", Text),
    ("payment_method", Text),
    ("currency", Text),
    ("status", Text),
    ("quantity", Int),
    ("amount_cents", BigInt),
    ("discount_cents", BigInt),
    ("coupon", Text),
    ("ship_address", Text),
    ("receipt", Text),
    ("created_at", Timestamp),
    ("updated_at", Timestamp),
    ("tag", BigInt),
];
pub const PLAYERS: usize = 1_000_000;
pub const GAMES: usize = 200;
pub const COUNTRIES: usize = 60;
pub const PLATFORMS: [&str; 6] = ["android", "ios", "playstation", "switch", "windows", "xbox"];
pub const STATUSES: [&str; 6] = ["created", "paid", "shipped", "delivered", "closed", "refunded"];
pub const MAX_AMOUNT_CENTS: u32 = 1 << 20;
/// How many changes a source commits together.
pub const TRANSACTION_ROWS: usize = 125;

const PAYMENT_METHODS: [&str; 8] = ["card", "wallet", "paypal", "transfer", "gift_card", "carrier", "cash", "points"];
const FIRST_MICROS: i64 = 1_767_225_600_000_000;
const MICROS_APART: i64 = 14_731;

static CODES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let code = |number: u8| String::from_iter([b'A' + number / 26, b'A' + number % 26].map(char::from));
    (0..COUNTRIES as u8).map(code).collect()
});

pub fn country_code(country: usize) -> &'static str {
    &CODES[country]
}

/// One version of an order. A word is kept as its number.
#[derive(Clone, Copy)]
pub struct Order {
    /// Ids count from zero, so that a floor can index an array by them.
    pub id: u32,
    pub player: u32,
    pub game: u8,
    pub country: u8,
    pub platform: u8,
    pub status: u8,
    pub amount_cents: u32,
    pub discount_cents: u32,
    /// It is new in every version, so its sum exposes any wrong row.
    pub tag: u32,
    item: u16,
    coupon: Option<u16>,
    noise: u64,
    updated_micros: i64,
}

impl Order {
    pub fn key(&self) -> Vec<u8> {
        key_of(self.id)
    }

    /// Gives the values of these [`COLUMNS`].
    pub fn with_values<T>(&self, columns: &[usize], visit: impl FnOnce(&[Datum<'_>]) -> T) -> T {
        let (player, noise) = (self.player, self.noise);
        let spelled = Vec::from_iter(columns.iter().map(|&column| match COLUMNS[column].0 {
            "currency" => format!("{}D", country_code(usize::from(self.country) % 20)),
            "coupon" => format!("WINTER-{:03}", self.coupon.unwrap_or(0)),
            "ship_address" => {
                format!("{} Lantern Street, Apartment {}, Harbour District {player}", player % 997, player % 89)
            }
            "receipt" => format!("{noise:016x}{:016x}", noise.wrapping_mul(noise | 1)),
            _ => String::new(),
        }));
        let word = |word: &'static str| Datum::Bytes(word.as_bytes());
        let values = columns.iter().zip(&spelled).map(|(&column, spelled)| match COLUMNS[column].0 {
            "order_id" => Datum::Int(self.id.into()),
            "source_id" => Datum::Int((self.id % 800).into()),
            "player_id" => Datum::Int(player.into()),
            "game_id" => Datum::Int(self.game.into()),
            "item_id" => Datum::Int(self.item.into()),
            "country" => word(country_code(self.country.into())),
            "platform" => word(PLATFORMS[usize::from(self.platform)]),
            "payment_method" => word(PAYMENT_METHODS[noise as usize % PAYMENT_METHODS.len()]),
            "status" => word(STATUSES[usize::from(self.status)]),
            "quantity" => Datum::Int(1 + (noise >> 8) as i64 % 10),
            "amount_cents" => Datum::Int(self.amount_cents.into()),
            "discount_cents" => Datum::Int(self.discount_cents.into()),
            "coupon" if self.coupon.is_none() => Datum::Null,
            "created_at" => Datum::Int(FIRST_MICROS + i64::from(self.id) * MICROS_APART),
            "updated_at" => Datum::Int(self.updated_micros),
            "tag" => Datum::Int(self.tag.into()),
            _ => Datum::Bytes(spelled.as_bytes()),
        });
        visit(&Vec::from_iter(values))
    }
}

pub fn key_of(id: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    key::encode([Datum::Int(id.into())].into_iter(), &mut bytes);
    bytes
}

pub fn all_columns() -> Vec<usize> {
    (0..COLUMNS.len()).collect()
}

/// The places of these names in [`COLUMNS`].
pub fn columns_named(names: &[&str]) -> Vec<usize> {
    let place = |name| COLUMNS.iter().position(|(own, _)| own == name).expect("orders have that column");
    names.iter().map(place).collect()
}

/// The first column is the key.
pub fn schema_of(columns: &[usize]) -> Schema {
    let mut schema = Schema::new(&Vec::from_iter(columns.iter().map(|&column| COLUMNS[column])), 1);
    schema.columns.iter_mut().for_each(|column| column.nullable = column.name == "coupon");
    schema
}

pub fn upserts(table: TableId, columns: &[usize], orders: &[Order]) -> Batch {
    let (mut batch, mut row) = (BatchBuilder::default(), Vec::new());
    for order in orders {
        row.clear();
        order.with_values(columns, |values| row::encode(values.iter().copied(), &mut row));
        batch.push(Change { key: &order.key(), version: None, action: Action::Upsert { row: &row } });
    }
    batch.finish(table, SchemaVersion::ZERO)
}

/// A table of orders, which only grows and is updated.
pub struct Orders {
    /// The latest version of each, by its id.
    pub live: Vec<Order>,
    random: SmallRng,
    players: Zipf<f64>,
    games: Zipf<f64>,
    items: Zipf<f64>,
    countries: Zipf<f64>,
    amounts: LogNormal<f64>,
}

impl Orders {
    pub fn new(seed: u64, rows: usize) -> Self {
        let zipf = |values: usize| Zipf::new(values as f64, 1.0).expect("it has values");
        let mut orders = Self {
            live: Vec::with_capacity(rows),
            random: SmallRng::seed_from_u64(seed),
            players: zipf(PLAYERS),
            games: zipf(GAMES),
            items: zipf(20_000),
            countries: zipf(COUNTRIES),
            amounts: LogNormal::new(1500_f64.ln(), 1.0).expect("its spread is positive"),
        };
        (0..rows).for_each(|_| _ = orders.insert());
        orders
    }

    /// Four changes in five are updates. Returns the version that died, if one did, and the one that was born.
    pub fn change(&mut self) -> (Option<Order>, Order) {
        if self.random.random_ratio(1, 5) {
            return (None, self.insert());
        }
        let id = uneven_id(&mut self.random, self.live.len());
        let old = self.live[id];
        self.live[id] = Order {
            status: (old.status + 1) % STATUSES.len() as u8,
            amount_cents: if self.random.random_ratio(1, 10) {
                self.amount(old.discount_cents)
            } else {
                old.amount_cents
            },
            tag: self.random.random_range(0..1 << 31),
            updated_micros: self.now_micros(),
            ..old
        };
        (Some(old), self.live[id])
    }

    /// The versions that this many changes write.
    pub fn changes(&mut self, count: usize) -> Vec<Order> {
        (0..count).map(|_| self.change().1).collect()
    }

    fn insert(&mut self) -> Order {
        let (amount_cents, updated_micros) = (self.amount(0), self.now_micros());
        let random = &mut self.random;
        let coupon = random.random_ratio(1, 5).then(|| random.random_range(0..500));
        let is_regular = random.random();
        let order = Order {
            id: self.live.len() as u32,
            player: if is_regular {
                self.players.sample(random) as u32 - 1
            } else {
                random.random_range(0..PLAYERS as u32)
            },
            game: self.games.sample(random) as u8 - 1,
            country: self.countries.sample(random) as u8 - 1,
            platform: random.random_range(0..PLATFORMS.len() as u8),
            status: random.random_range(0..3),
            amount_cents,
            discount_cents: coupon.map_or(0, |_| amount_cents / 10),
            tag: random.random_range(0..1 << 31),
            item: self.items.sample(random) as u16,
            coupon,
            noise: random.random(),
            updated_micros,
        };
        self.live.push(order);
        order
    }

    fn amount(&mut self, least_cents: u32) -> u32 {
        (self.amounts.sample(&mut self.random) as u32).clamp(least_cents, MAX_AMOUNT_CENTS)
    }

    fn now_micros(&self) -> i64 {
        FIRST_MICROS + self.live.len() as i64 * MICROS_APART
    }
}

/// A number below `count`. Half are uniform, and for the rest each tenfold step back from the newest is as likely as the last.
pub fn uneven_id(random: &mut SmallRng, count: usize) -> usize {
    if random.random() { random.random_range(0..count) } else { count - (count as f64).powf(random.random()) as usize }
}
