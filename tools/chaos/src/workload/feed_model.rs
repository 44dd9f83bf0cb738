//! One source database: the transactions that it sends, and the rows that Silt must then hold.
//!
//! Every change depends on the ones before it (partial updates, predicates, versions), so one that is lost, repeated
//! or reordered shows in the rows.

use std::collections::BTreeMap;
use std::fmt::Write;

use rand::Rng;
use rand::rngs::StdRng;

/// Files of `events` are sorted by a column that changes, so every fold moves its rows about.
pub const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS progress (source INT PRIMARY KEY, sequence BIGINT NOT NULL);
    CREATE TABLE IF NOT EXISTS events (source INT, name TEXT, k BIGINT, a BIGINT, b BIGINT, filler TEXT,
        PRIMARY KEY (source, name)) WITH (order_by = 'a');
    CREATE TABLE IF NOT EXISTS versioned (source INT, k BIGINT, a BIGINT, b BIGINT NOT NULL,
        PRIMARY KEY (source, k)) WITH (version_column = 'b', tablets = 2)";

/// Both tables as one, with the columns `source, k, a, b`. Keys of `versioned` are negative.
pub const ALL_ROWS: &str = "(SELECT source, k, a, b FROM events UNION ALL SELECT source, k, a, b FROM versioned) r";

/// Ties a row's columns together, so that a value in the wrong row changes the sum.
pub const ROW_DIGEST: &str = "((k + 1000) * 7919 + a) * (b + 1) % 1000000007";

fn row_digest(key: i64, &(a, b): &(i64, i64)) -> i64 {
    ((key + 1000) * 7919 + a) * (b + 1) % 1_000_000_007
}

const EVENT_KEYS: i64 = 30_000;
const VERSIONED_KEYS: i64 = 300;
const VALUES: i64 = 1_000_000;

pub enum Statement {
    Copy {
        statement: &'static str,
        rows: String,
    },
    /// With the row count that it must report.
    Plain(String, Option<u64>),
}

pub struct Source {
    pub id: usize,
    /// `(a, b)` by key.
    pub rows: BTreeMap<i64, (i64, i64)>,
    /// The highest version of each key of `versioned`, deleted ones too.
    versions: BTreeMap<i64, i64>,
    /// The row count and the sum of row digests after each sequence number, from 0.
    pub digests: Vec<[i64; 2]>,
}

impl Source {
    pub fn new(id: usize) -> Self {
        Self { id, rows: BTreeMap::new(), versions: BTreeMap::new(), digests: vec![[0, 0]] }
    }

    pub fn sequence(&self) -> i64 {
        self.digests.len() as i64 - 1
    }

    /// Draws the next transaction, and applies it here.
    pub fn next_transaction(&mut self, random: &mut StdRng) -> Vec<Statement> {
        let statements = (0..random.random_range(1..=3)).map(|_| match random.random_range(0..1000) {
            // Too large for one log entry.
            0 => self.copy_events(random, 40_000),
            1..400 => self.copy_events(random, 200),
            400..650 => self.merge_events(random),
            650..900 => self.copy_versioned(random),
            _ => self.rewrite_where(random),
        });
        let mut statements: Vec<_> = statements.collect();
        self.digests.push([self.rows.len() as i64, self.rows.iter().map(|(&key, row)| row_digest(key, row)).sum()]);
        statements
            .push(Statement::Plain(format!("INSERT INTO progress VALUES ({}, {})", self.id, self.sequence()), None));
        statements
    }

    fn copy_events(&mut self, random: &mut StdRng, most_rows: usize) -> Statement {
        let mut rows = String::new();
        for _ in 0..random.random_range(most_rows / 4..=most_rows) {
            let (key, a, b) = (skewed_key(random), random.random_range(0..VALUES), random.random_range(0..VALUES));
            let deleted = random.random_bool(0.15);
            let _ = if deleted { self.rows.remove(&key) } else { self.rows.insert(key, (a, b)) };
            let filler = format!("{:x}", random.random::<u64>()).repeat(12);
            writeln!(rows, "{}\tevent {key}\t{key}\t{a}\t{b}\t{filler}\t{deleted}", self.id).expect("it is a string");
        }
        Statement::Copy { statement: "COPY events (source, name, k, a, b, filler, _deleted) FROM STDIN", rows }
    }

    fn merge_events(&mut self, random: &mut StdRng) -> Statement {
        let changes: BTreeMap<_, _> = (0..20).map(|_| (skewed_key(random), random.random_range(0..VALUES))).collect();
        let values = changes.into_iter().map(|(key, a)| {
            self.rows.entry(key).or_insert((a, 0)).0 = a;
            format!("({}, 'event {key}', {key}, {a}, 0)", self.id)
        });
        let values = values.collect::<Vec<_>>().join(", ");
        let conflict = "ON CONFLICT (source, name) DO UPDATE SET a = EXCLUDED.a";
        Statement::Plain(format!("INSERT INTO events (source, name, k, a, b) VALUES {values} {conflict}"), None)
    }

    /// Versions rise with the sequence, but so raggedly that many changes arrive too late and must be ignored.
    fn copy_versioned(&mut self, random: &mut StdRng) -> Statement {
        let mut rows = String::new();
        for _ in 0..10 {
            let (key, a) = (-random.random_range(1..=VERSIONED_KEYS), random.random_range(0..VALUES));
            let (version, deleted) = (self.sequence() + random.random_range(0..300), random.random_bool(0.3));
            let last = self.versions.entry(key).or_insert(version);
            if version >= *last {
                *last = version;
                let _ = if deleted { self.rows.remove(&key) } else { self.rows.insert(key, (a, version)) };
            }
            writeln!(rows, "{}\t{key}\t{a}\t{version}\t{deleted}", self.id).expect("it is a string");
        }
        Statement::Copy { statement: "COPY versioned (source, k, a, b, _deleted) FROM STDIN", rows }
    }

    fn rewrite_where(&mut self, random: &mut StdRng) -> Statement {
        let remainder = random.random_range(0..97);
        let matching = self.rows.range(0..).filter(|(_, (a, _))| a % 97 == remainder);
        let keys: Vec<_> = matching.map(|(&key, _)| key).collect();
        let verb = if random.random() {
            keys.iter().for_each(|key| _ = self.rows.remove(key));
            "DELETE FROM events"
        } else {
            keys.iter().for_each(|&key| _ = self.rows.entry(key).and_modify(|(_, b)| *b += 1));
            "UPDATE events SET b = b + 1"
        };
        Statement::Plain(format!("{verb} WHERE source = {} AND a % 97 = {remainder}", self.id), Some(keys.len() as u64))
    }
}

fn skewed_key(random: &mut StdRng) -> i64 {
    (random.random::<f64>().powi(3) * EVENT_KEYS as f64) as i64
}
