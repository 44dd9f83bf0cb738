//! Tells from a record's `source` where its change stands in the database's history.
//!
//! PostgreSQL sends whole transactions in the order of their commits, so a change's own LSN does not order it. Debezium's `sequence`
//! has the end of the commit before, which does:
//!
//! ```text
//! sequence   [300, 390]   [420, 310]   [420, 450]
//!            one transaction, and then another that had begun before it
//! ```
//!
//! MySQL's binary log is already in the order of commits.

use std::cmp::Ordering;
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::Deserialize;
use silt_core::catalog::ChangeVersion;

use super::json::{JsonText, parse};

/// The lowest bits of a log's number say whose it is.
const POSTGRES: u32 = 1;
const MYSQL: u32 = 2;
const GTID_NUMBER_BITS: u32 = 48;
/// A snapshot may see the commits of so long after its own time. MySQL's times are whole seconds.
pub(super) const READING_MICROS: u64 = 1_000_000;
/// The same for a reading that is held up.
pub(super) const SLOW_READING_MICROS: u64 = 600_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum RecordKind {
    Upsert,
    Delete,
    Tombstone,
    Truncate,
    /// It stops the source when its turn comes.
    #[default]
    Unreadable,
}

/// All that decides when a record is taken, and whether.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RecordStamp {
    pub kind: RecordKind,
    /// A hash of its key's values, if it has a key.
    pub key: Option<u64>,
    pub version: ChangeVersion,
    /// In MySQL, a hash of its key, its row and its exact place, which only a repeat from the same server has too.
    pub fingerprint: Option<u64>,
    /// A hash of the name of its table, since several may share a topic.
    pub table: u32,
    /// The same for its connector, and in PostgreSQL for that one's database.
    pub connector: u32,
    /// Its position in PostgreSQL's log, or zero if it is from another database.
    pub lsn: u64,
    /// Debezium knows no commit before its first, so that one's position may be too low.
    pub is_understated: bool,
    /// Whether it is from a snapshot that reads all its rows at one position, as an incremental one does not.
    pub is_of_one_read: bool,
    /// Whether it is its table's last row in such a snapshot.
    pub ends_snapshot: bool,
    /// For a `TRUNCATE`, whether the topic has the name that Debezium gives that of its table alone.
    pub has_own_topic: bool,
}

#[derive(Deserialize)]
struct StampedEnvelope<'a> {
    op: &'a str,
    #[serde(borrow, default)]
    after: SourceField<'a>,
    #[serde(borrow)]
    source: Option<EnvelopeSource<'a>>,
    /// Older versions of Debezium have only the first.
    ts_ms: Option<i64>,
    ts_us: Option<i64>,
}

/// Connectors give the same names different types, so each is read only for a database that is known.
#[derive(Default, Deserialize)]
#[serde(default, bound(deserialize = "'de: 'a"))]
struct EnvelopeSource<'a> {
    name: SourceField<'a>,
    db: SourceField<'a>,
    schema: SourceField<'a>,
    table: SourceField<'a>,
    ts_ms: SourceField<'a>,
    ts_us: SourceField<'a>,
    snapshot: SourceField<'a>,
    sequence: SourceField<'a>,
    lsn: SourceField<'a>,
    #[serde(rename = "txId")]
    transaction: SourceField<'a>,
    file: SourceField<'a>,
    pos: SourceField<'a>,
    row: SourceField<'a>,
    gtid: SourceField<'a>,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct SourceField<'a>(#[serde(borrow)] Option<&'a serde_json::value::RawValue>);

impl<'a> SourceField<'a> {
    fn number<T: std::str::FromStr>(self) -> Option<T> {
        self.0?.get().parse().ok()
    }

    fn text(self) -> &'a str {
        self.0.map_or("", |json| json.get().trim_matches('"'))
    }
}

pub(super) fn hash_of(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Unlike [`hash_of`], it may be stored.
fn digest<const N: usize>(parts: [&[u8]; N]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for part in parts {
        hasher.update(part);
        hasher.update(b"\0");
    }
    hasher.finalize()
}

fn micros(micros: Option<i64>, millis: Option<i64>) -> u64 {
    micros.or(millis.map(|millis| millis.saturating_mul(1000))).unwrap_or(0).max(0) as u64
}

impl RecordStamp {
    /// Returns `None` if the payload is not Debezium's.
    pub fn read(payload: &str, key: Option<u64>, topic: &str, resets_at_micros: &[u64]) -> Option<Self> {
        let Some(StampedEnvelope { op, after, source, ts_ms, ts_us }) = parse(payload).ok()? else {
            return Some(Self { kind: RecordKind::Tombstone, key, ..Self::default() });
        };
        let kind = match op {
            "c" | "r" | "u" => RecordKind::Upsert,
            "d" => RecordKind::Delete,
            "t" => RecordKind::Truncate,
            _ => return None,
        };
        let source = source.unwrap_or_default();
        let mut version = ChangeVersion {
            changed_at_micros: micros(
                source.ts_us.number().or(ts_us.filter(|_| source.ts_ms.0.is_none())),
                source.ts_ms.number().or(ts_ms),
            ),
            sent_at_micros: micros(ts_us, ts_ms),
            is_snapshot: op == "r",
            ..ChangeVersion::default()
        };
        let reset = resets_at_micros.iter().copied().filter(|&at| at <= version.changed_at_micros).max().unwrap_or(0);
        // Connectors that share a topic differ in their names.
        let log = |database: &str, whose: u32| {
            digest([source.name.text().as_bytes(), database.as_bytes(), &reset.to_le_bytes()]) << 2 | whose
        };
        let mut is_understated = false;
        let mut fingerprint = None;
        if let Some((last_commit, lsn)) = source.postgres_sequence() {
            is_understated = last_commit.is_none();
            version.log = log(source.db.text(), POSTGRES);
            version.position =
                if version.is_snapshot { last_commit.max(Some(lsn)) } else { last_commit }.unwrap_or(lsn);
            version.step = lsn;
            version.transaction = source.transaction.number().unwrap_or(0);
        } else if let Some(position) = source.mysql_position() {
            version.log = log("", MYSQL);
            version.position = position;
            version.step = source.row.number().unwrap_or(0);
            version.transaction = source.gtid().unwrap_or(0);
            fingerprint = Some(hash_of((key, after.text(), position, version.step, version.transaction)));
        }
        let table = digest([source.name, source.db, source.schema, source.table].map(|it| it.text().as_bytes()));
        Some(Self {
            kind,
            has_own_topic: kind == RecordKind::Truncate && source.is_named_by(topic),
            key,
            version,
            fingerprint,
            table,
            connector: digest(
                [source.name.text(), if is_postgres(&version) { source.db.text() } else { "" }].map(str::as_bytes),
            ),
            lsn: source.lsn.number().unwrap_or(0),
            is_understated,
            is_of_one_read: ["first", "true", "last"].iter().any(|word| source.snapshot.text().starts_with(word)),
            ends_snapshot: source.snapshot.text().starts_with("last"),
        })
    }
}

impl EnvelopeSource<'_> {
    /// Debezium replaces the characters that Kafka refuses. Records that name no table can only have one sender.
    fn is_named_by(&self, topic: &str) -> bool {
        let schema = if self.schema.0.is_some() { self.schema } else { self.db };
        let name = [self.name, schema, self.table].map(SourceField::text).join(".");
        self.table.0.is_none()
            || name.replace(|it: char| !it.is_ascii_alphanumeric() && !".-".contains(it), "_") == topic
    }

    fn postgres_sequence(&self) -> Option<(Option<u64>, u64)> {
        let JsonText(list) = serde_json::from_str(self.sequence.0?.get()).ok()?;
        let (last_commit, lsn): (Option<&str>, &str) = serde_json::from_str(&list).ok()?;
        Some((last_commit.and_then(|text| text.parse().ok()), lsn.parse().ok()?))
    }

    fn mysql_position(&self) -> Option<u64> {
        let file: u32 = self.file.text().rsplit_once('.')?.1.parse().ok()?;
        let place: u32 = self.pos.number().filter(|&place| place > 0)?;
        Some(u64::from(file) << 32 | u64::from(place))
    }

    /// Its number, under a hash of MySQL's server or MariaDB's domain.
    fn gtid(&self) -> Option<u64> {
        let text = self.gtid.text();
        let (issuer, number) =
            text.rsplit_once(':').or_else(|| Some((text.split_once('-')?.0, text.rsplit_once('-')?.1)))?;
        let number = number.parse::<u64>().ok().filter(|number| number >> GTID_NUMBER_BITS == 0)?;
        Some(u64::from(crc32fast::hash(issuer.as_bytes())) << GTID_NUMBER_BITS | number)
    }
}

pub(super) fn is_postgres(version: &ChangeVersion) -> bool {
    version.log & POSTGRES != 0
}

/// The same change, in a log that stands for all those of its connector.
pub(super) fn in_log_of(connector: u32, version: &ChangeVersion) -> ChangeVersion {
    ChangeVersion { log: connector << 2 | version.log & (POSTGRES | MYSQL), ..*version }
}

/// When a snapshot of one reading was made, by the database's clock. MySQL's passes through a time zone, which may be set wrongly.
pub(super) fn read_at_micros(row: &ChangeVersion) -> u64 {
    if is_postgres(row) { row.changed_at_micros } else { row.changed_at_micros.min(row.sent_at_micros) }
}

/// Sorts the changes of one log. Times matter only where positions are equal.
pub(super) fn sort_key(version: &ChangeVersion) -> [u64; 3] {
    match version.log {
        0 => [version.changed_at_micros, version.sent_at_micros, 0],
        _ if is_postgres(version) && !version.is_snapshot => {
            [version.position, version.changed_at_micros, version.step]
        }
        _ => [version.position, 0, version.step],
    }
}

/// The database's own order, if both are of one log. Several changes may be equal, as the rows of a `COPY` are.
pub(super) fn compare(one: &ChangeVersion, other: &ChangeVersion) -> Option<Ordering> {
    let transaction = |it: &ChangeVersion| (it.transaction, it.changed_at_micros);
    let beside_snapshots = |it: &ChangeVersion| (it.position.max(it.step), !it.is_snapshot);
    if one.log != other.log || one.log == 0 {
        None
    } else if one.is_snapshot || other.is_snapshot {
        Some(beside_snapshots(one).cmp(&beside_snapshots(other)))
    } else if !is_postgres(one) {
        // The events of a compressed transaction have one position, and each counts its rows from zero.
        Some(one.position.cmp(&other.position))
    } else if one.transaction != 0 && transaction(one) == transaction(other) {
        Some(one.step.cmp(&other.step))
    } else {
        Some(sort_key(one).cmp(&sort_key(other)))
    }
}

pub(super) fn precedes(one: &ChangeVersion, other: &ChangeVersion) -> bool {
    compare(one, other) == Some(Ordering::Less)
}

/// Falls back on the database's clock, and then on Connect's.
pub(super) fn compare_at_best(one: &ChangeVersion, other: &ChangeVersion) -> Ordering {
    let times = |it: &ChangeVersion| (it.changed_at_micros, it.sent_at_micros);
    compare(one, other).unwrap_or_else(|| times(one).cmp(&times(other)))
}

/// Whether MySQL has gone on from `last`, though `next` has a lower position: on another server, or past 4 GiB in one file.
pub(super) fn goes_on_from(next: &ChangeVersion, last: &ChangeVersion, is_later_in_time: bool) -> bool {
    let has_wrapped = next.position >> 32 == last.position >> 32 && last.position.abs_diff(next.position) > 1 << 31;
    let has_new_gtid = match next.transaction >> GTID_NUMBER_BITS == last.transaction >> GTID_NUMBER_BITS {
        true => next.transaction > last.transaction,
        false => is_later_in_time && next.transaction != 0 && last.transaction != 0,
    };
    // A transaction is in one file of a server.
    let has_moved =
        next.transaction != 0 && next.transaction == last.transaction && next.position >> 32 != last.position >> 32;
    !is_postgres(next) && (has_wrapped || has_new_gtid || has_moved)
}

/// A replica that takes over sends the rest of a transaction at positions of its own, which may be lower.
pub(super) fn may_be_the_rest(change: &ChangeVersion, last: &ChangeVersion) -> bool {
    !is_postgres(change) && change.transaction != 0 && change.transaction == last.transaction && precedes(change, last)
}

/// Whether positions prove that a key which has `last` must not take `change`.
pub(super) fn is_outdated_by(change: &ChangeVersion, last: &ChangeVersion) -> bool {
    precedes(change, last)
        && !may_be_the_rest(change, last)
        && !goes_on_from(change, last, change.changed_at_micros > last.changed_at_micros)
}
