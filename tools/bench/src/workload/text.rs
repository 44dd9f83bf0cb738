//! The workload as SQL and as rows of text.
//!
//! One rendering serves both ways: a row is written exactly as PostgreSQL would print it, fields apart by tabs and
//! null as `\N`. So it is what `COPY` takes, and what a `SELECT *` must give back. No value needs escaping.

use chrono::{Datelike, NaiveDate};
use rand::RngCore;

use super::orders::{Facts, Purge, Version};
use super::small::{FIRST_NUMBERED, GAMES_TABLE, ITEMS_TABLE, PLAYERS_TABLE, Stamp, TableNumber};
use super::{BusinessTime, DAY, Purpose, SplitMix, Transaction, Workload};

const SCHEMA: &str = include_str!("schema.sql");

pub const NULL: &str = "\\N";
const RANDOM_KEY_AND_ORDER_COLUMNS: &str = "order_key, order_id, source_id, player_id, game_id, item_id, country, \
    platform, payment_method, currency, status, quantity, amount_cents, discount_cents, coupon, ship_address, \
    receipt, created_at, updated_at, tag";
pub const ORDER_COLUMNS: &str = RANDOM_KEY_AND_ORDER_COLUMNS.split_at("order_key, ".len()).1;

const COUNTRIES: &str = "USCNJPDEGBKRFRCABRITESAUMXINNLSEPLTRTWIDCHBEATNODKFIIEPTNZSGTHVNPHMYARCLCOPEZAEGNGKEMASAAEILGRCZ\
    ROHUUABGHRSKLTLVEEISUYCR";
const CURRENCIES: &str = "USDCNYJPYEURGBPKRWCHFCADBRLSEKPLNAUDMXNINRNOKDKKTRYTWDIDRSGD";
pub const PLATFORMS: [&str; 6] = ["android", "console", "handheld", "ios", "pc", "web"];
const PAYMENT_METHODS: [&str; 8] = ["card", "wallet", "transfer", "voucher", "carrier", "credit", "invoice", "cash"];
/// Each has a hundred codes, and the first is the one that a tile looks for.
const CAMPAIGNS: [&str; 5] = ["WINTER", "SPRING", "SUMMER", "AUTUMN", "LAUNCH"];
pub const TIERS: [&str; 5] = ["bronze", "diamond", "gold", "platinum", "silver"];
const EDITIONS: [&str; 4] = ["Classic", "Deluxe", "Online", "Reborn"];
const ADJECTIVES: [&str; 16] = [
    "Amber", "Broken", "Crimson", "Distant", "Emerald", "Frozen", "Golden", "Hidden", "Iron", "Jagged", "Kindled",
    "Lonely", "Misty", "Northern", "Painted", "Quiet",
];
const NOUNS: [&str; 12] = [
    "Anchor", "Bridge", "Citadel", "Desert", "Ember", "Forest", "Garden", "Harbour", "Island", "Lantern", "Meadow",
    "Orchard",
];

/// Appends fields to a buffer of rows.
pub struct Row<'a>(pub &'a mut Vec<u8>);

impl Row<'_> {
    pub fn text(&mut self, text: &str) -> &mut Self {
        self.part(text).part("\t")
    }

    pub fn number(&mut self, number: impl itoa::Integer) -> &mut Self {
        self.text(itoa::Buffer::new().format(number))
    }

    pub fn time(&mut self, time: BusinessTime) -> &mut Self {
        const DAYS_FROM_YEAR_ONE_TO_1970: i32 = 719_163;
        let date = NaiveDate::from_num_days_from_ce_opt(time.div_euclid(DAY) as i32 + DAYS_FROM_YEAR_ONE_TO_1970)
            .expect("business time stays within the calendar");
        let micros = time.rem_euclid(DAY) as u64;
        let seconds = (micros / 1_000_000) as u32;
        self.digits::<4>(date.year() as u32).part("-").digits::<2>(date.month()).part("-").digits::<2>(date.day());
        self.part(" ").digits::<2>(seconds / 3600).part(":").digits::<2>(seconds / 60 % 60);
        self.part(":").digits::<2>(seconds % 60).part(".").digits::<6>((micros % 1_000_000) as u32);
        trim_fraction(self.0);
        self.part("\t")
    }

    /// A field as a server printed it. Zeros that pad a timestamp are a matter of style, not a wrong answer.
    pub fn received(&mut self, field: Option<&[u8]>) -> &mut Self {
        let field = field.unwrap_or(NULL.as_bytes());
        self.0.extend_from_slice(field);
        if matches!(field, [_, _, _, _, b'-', _, _, b'-', _, _, b' ', _, _, b':', _, _, b':', _, _, b'.', ..]) {
            trim_fraction(self.0);
        }
        self.part("\t")
    }

    pub fn end(&mut self) {
        self.0.pop();
        self.0.push(b'\n');
    }

    fn part(&mut self, text: &str) -> &mut Self {
        self.0.extend_from_slice(text.as_bytes());
        self
    }

    fn digits<const N: usize>(&mut self, mut number: u32) -> &mut Self {
        let mut digits = [b'0'; N];
        for digit in digits.iter_mut().rev() {
            *digit += (number % 10) as u8;
            number /= 10;
        }
        self.0.extend_from_slice(&digits);
        self
    }

    fn hex(&mut self, bits: u64) -> &mut Self {
        let digits: [u8; 16] = std::array::from_fn(|n| b"0123456789abcdef"[(bits >> (4 * n)) as usize & 15]);
        self.0.extend_from_slice(&digits);
        self
    }

    fn place(&mut self, random: &mut SplitMix) -> &mut Self {
        self.part(random.pick(&ADJECTIVES)).part(" ").part(random.pick(&NOUNS))
    }

    /// The rest of a row that deletes its key.
    fn deleted(&mut self, columns: &str) {
        for _ in columns.matches(',') {
            self.text(NULL);
        }
        self.text("t").end();
    }
}

fn trim_fraction(text: &mut Vec<u8>) {
    while text.pop_if(|last| *last == b'0').is_some() {}
    text.pop_if(|last| *last == b'.');
}

pub fn timestamp_literal(time: BusinessTime) -> String {
    format!("TIMESTAMP '{}'", timestamp(time))
}

pub fn timestamp(time: BusinessTime) -> String {
    let mut field = Vec::new();
    Row(&mut field).time(time);
    String::from_utf8_lossy(&field).trim_end().to_owned()
}

pub fn country(country: u8) -> &'static str {
    &COUNTRIES[2 * usize::from(country)..][..2]
}

pub fn coupon(code: u16) -> String {
    format!("{}-{:03}", CAMPAIGNS[usize::from(code / 100)], code % 100)
}

/// There are fewer names than games, so some games share a title some of the time.
pub fn title(game: u32, edition: u8) -> String {
    let (adjective, noun) = (game as usize % ADJECTIVES.len(), game as usize / ADJECTIVES.len() % NOUNS.len());
    format!("{} {} {}", ADJECTIVES[adjective], NOUNS[noun], EDITIONS[usize::from(edition)])
}

pub fn category(category: u8) -> String {
    format!("{} {}", NOUNS[usize::from(category / 4)], ["Armour", "Maps", "Pets", "Tools"][usize::from(category % 4)])
}

pub fn table_name(table: TableNumber) -> String {
    ["games", "items", "players"].get(table as usize).map_or_else(|| format!("t{table:04}"), |&name| name.to_owned())
}

pub fn small_columns(table: TableNumber) -> &'static str {
    match table {
        GAMES_TABLE => "game_id, title, genre, tag",
        ITEMS_TABLE => "item_id, name, category, price_cents, tag",
        PLAYERS_TABLE => "player_id, handle, tier, last_seen, tag",
        _ => "id, kind, value, note, updated_at, tag",
    }
}

impl Purge {
    pub fn sql(&self) -> String {
        let verb = match self.deletes {
            true => "DELETE FROM orders",
            false => "UPDATE orders SET amount_cents = amount_cents + 1, tag = (tag + 1) % 2147483648",
        };
        let Purge { source, modulus, remainder, .. } = self;
        let since = timestamp_literal(self.since);
        format!("{verb} WHERE source_id = {source} AND created_at >= {since} AND tag % {modulus} = {remainder}")
    }
}

/// The input of one `COPY`.
pub struct Rows {
    pub table: String,
    pub columns: &'static str,
    /// Whether each row has one more field, for `_deleted`.
    pub with_deletes: bool,
    pub text: Vec<u8>,
}

impl Rows {
    fn new(table: impl Into<String>, columns: &'static str, with_deletes: bool, bytes: usize) -> Rows {
        Rows { table: table.into(), columns, with_deletes, text: Vec::with_capacity(bytes) }
    }

    pub fn copy_statement(&self) -> String {
        let deleted = if self.with_deletes { ", _deleted" } else { "" };
        format!("COPY {} ({}{deleted}) FROM STDIN", self.table, self.columns)
    }
}

/// The statements of one of the workload's own files, none of whose strings has `--` or `;`.
pub fn statements_of(file: &str) -> Vec<String> {
    let bare = Vec::from_iter(file.lines().map(|line| line.split("--").next().unwrap_or(line))).join("\n");
    bare.split(';').map(str::trim).filter(|statement| !statement.is_empty()).map(str::to_owned).collect()
}

impl Workload {
    /// A `CREATE TABLE` for each table.
    pub fn schema(&self) -> Vec<String> {
        let mut statements = Vec::new();
        for statement in statements_of(SCHEMA) {
            if statement.contains("t0003") {
                let numbered = FIRST_NUMBERED..self.shape.tables;
                statements.extend(numbered.map(|table| statement.replace("t0003", &table_name(table))));
            } else {
                statements.push(self.altered(statement));
            }
        }
        statements
    }

    /// A statement of the schema, with the shape's departures for `orders`.
    fn altered(&self, mut statement: String) -> String {
        if self.shape.random_keys {
            let key = "order_key UUID PRIMARY KEY, order_id BIGINT NOT NULL";
            statement = statement.replace("order_id       BIGINT PRIMARY KEY", key);
        }
        if let Some(tablets) = self.shape.tablets {
            statement = statement.replace("WITH (", &format!("WITH (tablets = {tablets}, "));
        }
        statement
    }

    /// Input for a `COPY` of so many changes to `orders`.
    fn order_rows(&self, with_deletes: bool, changes: usize) -> Rows {
        let columns = if self.shape.random_keys { RANDOM_KEY_AND_ORDER_COLUMNS } else { ORDER_COLUMNS };
        Rows::new("orders", columns, with_deletes, changes * 300)
    }

    /// The field that comes before an order's own, if keys are random.
    fn write_random_key(&self, row: &mut Row, id: u64) {
        if self.shape.random_keys {
            let random = &mut self.random(Purpose::Key, id, 0);
            row.hex(random.next_u64()).hex(random.next_u64()).text("");
        }
    }

    pub fn write_order(&self, row: &mut Row, id: u64, facts: &Facts, version: &Version) {
        row.number(id).number(self.source_of(id)).number(facts.player).number(facts.game).number(facts.item);
        row.text(country(facts.country)).text(PLATFORMS[usize::from(facts.platform)]);
        row.text(PAYMENT_METHODS[usize::from(facts.payment_method)]);
        row.text(&CURRENCIES[3 * usize::from(facts.country % 20)..][..3]).text(version.status.name());
        row.number(facts.quantity).number(version.amount_cents).number(facts.discount_cents);
        match facts.coupon {
            Some(code) => row.text(&coupon(code)),
            None => row.text(NULL),
        };
        if self.shape.narrow {
            row.text("").text("");
        } else {
            self.write_address_and_receipt(row, id, facts);
        }
        row.time(self.created_at(id)).time(version.updated_at).number(version.tag);
    }

    fn write_address_and_receipt(&self, row: &mut Row, id: u64, facts: &Facts) {
        let home = &mut self.random(Purpose::Address, facts.player.into(), 0);
        row.part("Apartment ").digits::<3>(home.tag()).part(", ").digits::<4>(home.tag()).part(" ").place(home);
        row.part(home.pick(&[" Road, ", " Street, ", " Lane, ", " Avenue, "])).place(home);
        row.part(" ").digits::<6>(home.tag()).text("");
        let receipt = &mut self.random(Purpose::Receipt, id, 0);
        row.hex(receipt.next_u64()).hex(receipt.next_u64()).text("");
    }

    pub fn write_small(&self, row: &mut Row, table: TableNumber, key: u32, stamp: Stamp) {
        let label = stamp.label(table);
        let random = &mut self.random(Purpose::SmallRow, key.into(), stamp.tag.into());
        row.number(key);
        match table {
            GAMES_TABLE => row.text(&title(key, label)).text(random.pick(&["action", "puzzle", "racing", "strategy"])),
            ITEMS_TABLE => row.place(random).part(" ").number(key).text(&category(label)).number(random.cents()),
            PLAYERS_TABLE => row.part(random.pick(&NOUNS)).number(key).text(TIERS[usize::from(label)]).time(stamp.at),
            _ if random.one_in(2) => row.number(label).number(stamp.value()).text(NULL).time(stamp.at),
            _ => row.number(label).number(stamp.value()).place(random).text("").time(stamp.at),
        };
        row.number(stamp.tag);
    }

    /// The preloaded orders among some ids, and how many they are.
    pub fn preloaded_orders_text(&self, ids: impl Iterator<Item = u64>) -> (Rows, u64) {
        let mut rows = self.order_rows(false, ids.size_hint().0);
        let (row, mut count) = (&mut Row(&mut rows.text), 0);
        for (id, version) in ids.filter_map(|id| Some((id, self.preloaded(id)?))) {
            self.write_random_key(row, id);
            self.write_order(row, id, &self.facts(id), &version);
            row.end();
            count += 1;
        }
        (rows, count)
    }

    pub fn preloaded_table_text(&self, table: TableNumber) -> Rows {
        let mut rows = Rows::new(table_name(table), small_columns(table), false, 0);
        let row = &mut Row(&mut rows.text);
        for (key, stamp) in self.preloaded_rows(table) {
            self.write_small(row, table, key, stamp);
            row.end();
        }
        rows
    }

    pub fn preloaded_progress_text(&self) -> Rows {
        progress_text((0..self.shape.sources).map(|source| (source, 0)))
    }

    /// One `COPY` for each table that a transaction changes.
    pub fn transaction_text(&self, transaction: &Transaction) -> Vec<Rows> {
        let mut copies = Vec::new();
        if !transaction.orders.is_empty() {
            let mut rows = self.order_rows(true, transaction.orders.len());
            let row = &mut Row(&mut rows.text);
            for change in &transaction.orders {
                self.write_random_key(row, change.id);
                match &change.version {
                    Some(version) => {
                        self.write_order(row, change.id, &self.facts(change.id), version);
                        row.text("f").end();
                    }
                    None => row.number(change.id).deleted(ORDER_COLUMNS),
                }
            }
            copies.push(rows);
        }
        for changes in transaction.small.chunk_by(|a, b| a.table == b.table) {
            let table = changes[0].table;
            let mut rows = Rows::new(table_name(table), small_columns(table), true, changes.len() * 96);
            let row = &mut Row(&mut rows.text);
            for change in changes {
                match change.stamp {
                    Some(stamp) => {
                        self.write_small(row, table, change.key, stamp);
                        row.text("f").end();
                    }
                    None => row.number(change.key).deleted(small_columns(table)),
                }
            }
            copies.push(rows);
        }
        copies.push(progress_text([(transaction.source, transaction.sequence)]));
        copies
    }
}

fn progress_text(sequences: impl IntoIterator<Item = (u32, u32)>) -> Rows {
    let mut rows = Rows::new("progress", "source_id, seq", false, 16);
    for (source, sequence) in sequences {
        Row(&mut rows.text).number(source).number(sequence).end();
    }
    rows
}
