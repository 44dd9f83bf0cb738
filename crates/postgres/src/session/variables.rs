//! What `SET` sets and `SHOW` shows.
//!
//! A set of [`SessionVariables`] never changes, so a transaction can hold on to the ones that it may have to go back to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use silt_core::access::{Login, RoleId, SqlRole};
use silt_core::catalog::{SearchPath, TemporarySchema};
use silt_core::error::SqlState;
use silt_core::names::split_names;
use silt_core::{Error, ForeignKeys, Result};
use silt_query::{POSTGRES_VERSION, QuerySettings};
use silt_scan::fused::Reuse;
use silt_sql::types::{DateOrder, TimeZone};

use crate::wire::ReplyBuffer;

/// The value of `role` until `SET ROLE` chooses one.
pub(super) const NO_ROLE: &str = "none";
pub(super) const AS_OF: &str = "silt.as_of";

/// Names with a dot are the application's own, so there could be any number of them.
const MAX_VARIABLES: usize = 256;
const MAX_BYTES: usize = 4_096;

/// Each with its default.
const KNOWN: &[(&str, &str)] = &[
    ("application_name", ""),
    ("array_nulls", "on"),
    ("backslash_quote", "safe_encoding"),
    ("block_size", "8192"),
    ("bytea_output", "hex"),
    ("check_function_bodies", "on"),
    ("client_encoding", "UTF8"),
    ("client_min_messages", "notice"),
    ("datestyle", "ISO, MDY"),
    ("default_table_access_method", "heap"),
    ("default_tablespace", ""),
    ("default_transaction_isolation", "read committed"),
    // Off, as in PostgreSQL, since it refuses writes. Turn it on to guard a session that should only read. No gain was
    // measured, and no journal entry covers the default.
    ("default_transaction_read_only", "off"),
    ("extra_float_digits", "1"),
    // Off, as in PostgreSQL. It ends a session that sits idle in a transaction, which frees what that holds. Turn it on
    // for clients that may leave one open. The gain was not measured, and no journal entry covers it.
    ("idle_in_transaction_session_timeout", "0"),
    ("in_hot_standby", "off"),
    ("integer_datetimes", "on"),
    ("intervalstyle", "postgres"),
    ("is_superuser", "on"),
    // It is accepted for clients that set it. Turning it on does nothing, so there is no gain to measure, and no
    // journal entry.
    ("jit", "off"),
    ("lc_collate", "C"),
    ("lc_ctype", "C"),
    // As for `jit`: any value is accepted and none has an effect. Use `statement_timeout` to bound a wait.
    ("lock_timeout", "0"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("password_encryption", "scram-sha-256"),
    ("plan_cache_mode", "auto"),
    ("role", NO_ROLE),
    ("row_security", "on"),
    ("search_path", "\"$user\", public"),
    ("server_encoding", "UTF8"),
    ("server_version", POSTGRES_VERSION),
    ("server_version_num", "150000"),
    ("session_authorization", ""),
    (AS_OF, ""),
    ("silt.distribute", "auto"),
    (ForeignKeys::SETTING, ForeignKeys::UNSET),
    ("silt.fuse", "on"),
    ("silt.hedge", "auto"),
    ("silt.join_sides", "best"),
    ("silt.keep_layouts", "on"),
    ("silt.key_filters", "on"),
    ("silt.list_table_options", "on"),
    // Off, since a stale answer is better than none for most dashboards. Turn it on where it is worse. See journal/stale-mirrors.md.
    ("silt.max_source_lag", "0"),
    ("silt.prune_blocks", "on"),
    ("silt.reuse_aggregates", "on"),
    ("silt.rewrites", "on"),
    // Off until a client names its source. With `silt.sequence`, it gains transactions that take effect once however
    // often they are sent. It is off because only the client can number them. Turn it on for a feed that resends after
    // a broken connection (docs/sql.md). No run compares it on and off. journal/sessions.md has the cost of whole
    // transactions that use it: 0.8 of a core at 25,000 statements a second, in one run on a busy machine.
    ("silt.source", ""),
    ("silt.top_groups", "on"),
    ("standard_conforming_strings", "on"),
    // Off, as in PostgreSQL. It gains a bound on the session's statements. Turn it on where an error is better than a
    // long wait. No gain was measured, but in journal/loose-ends.md a limit of 2 s ended a scan of a slow cache disk in
    // 2.0 s.
    ("statement_timeout", "0"),
    ("synchronize_seqscans", "on"),
    ("synchronous_commit", "on"),
    ("timezone", "UTC"),
    ("work_mem", "4MB"),
    ("xmloption", "content"),
];

/// Those that a client is told of whenever they change, spelled as it expects.
const REPORTED: [&str; 13] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "TimeZone",
];

#[derive(Clone)]
pub(super) struct SessionVariables {
    pub query: Arc<QuerySettings>,
    pub statement_timeout: Option<Duration>,
    pub idle_timeout: Option<Duration>,
    pub isolation: Isolation,
    pub read_only: bool,
    /// Whether `silt.as_of` is set.
    pub reads_the_past: bool,
}

impl SessionVariables {
    pub fn new(connection: i32, login: Login, attributes: &SqlRole, temporary: Arc<TemporarySchema>) -> Arc<Self> {
        let defaults = KNOWN.iter().copied().chain([("session_authorization", &*attributes.name)]);
        let variables = Arc::new(defaults.map(|(name, value)| (name.to_owned(), value.to_owned())).collect());
        let search_path = SearchPath { temporary: Some(temporary), ..SearchPath::default() };
        let query = Arc::new(QuerySettings {
            login: Some(login),
            connection,
            variables,
            search_path,
            defaults: KNOWN,
            ..QuerySettings::default()
        });
        let values = Self {
            query,
            statement_timeout: None,
            idle_timeout: None,
            isolation: Isolation::default(),
            read_only: false,
            reads_the_past: false,
        };
        values.with_role(login.role, NO_ROLE, attributes.is_superuser)
    }

    /// The caller must have checked that the session may take this role. `shown` is what `SHOW role` gives.
    pub fn with_role(&self, role: RoleId, shown: &str, is_superuser: bool) -> Arc<Self> {
        let mut values = self.clone();
        let query = Arc::make_mut(&mut values.query);
        query.role = role;
        let shown = [("role", shown), ("is_superuser", if is_superuser { "on" } else { "off" })];
        Arc::make_mut(&mut query.variables).extend(shown.map(|(name, value)| (name.to_owned(), value.to_owned())));
        Arc::new(values)
    }

    pub fn all(&self) -> &BTreeMap<String, String> {
        &self.query.variables
    }

    /// Roughly what one copy takes.
    pub fn size_bytes(&self) -> usize {
        self.all().iter().map(|(name, value)| size_of::<[String; 2]>() + name.len() + value.len()).sum()
    }

    pub fn get(&self, name: &str) -> Result<&str> {
        self.all().get(name).map(String::as_str).ok_or_else(|| unrecognized(name))
    }

    pub fn with(&self, name: &str, value: &str) -> Result<Arc<Self>> {
        let mut values = self.clone();
        let query = Arc::make_mut(&mut values.query);
        let (lower, on_off) = (value.to_lowercase(), |on| if on { "on" } else { "off" });
        let shown = match name {
            _ if name.len() + value.len() > MAX_BYTES || self.all().len() > MAX_VARIABLES => {
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the session's settings are too large"));
            }
            "timezone" => {
                let (zone, shown) = TimeZone::of_setting(value)?;
                query.time_zone = zone;
                query.time_zone.date_order = self.query.time_zone.date_order;
                shown
            }
            "datestyle" => {
                query.time_zone.date_order = date_order(&lower)?.unwrap_or(query.time_zone.date_order);
                format!("ISO, {}", query.time_zone.date_order.name())
            }
            "search_path" => {
                query.search_path.listed = split_names(value, ',').ok_or_else(|| invalid(name, value))?.into();
                value.to_owned()
            }
            "plan_cache_mode" => {
                query.plan_cache_mode = value.parse()?;
                lower
            }
            AS_OF => {
                values.reads_the_past = !value.is_empty();
                value.to_owned()
            }
            "silt.distribute" => {
                query.distribute = value.parse()?;
                value.to_ascii_lowercase()
            }
            ForeignKeys::SETTING => ForeignKeys::named(value).map(|_| lower)?,
            "row_security" => on_off(boolean(name, value)?).to_owned(),
            "silt.fuse" => {
                query.fuse = boolean(name, value)?;
                on_off(query.fuse).to_owned()
            }
            "silt.hedge" => {
                query.hedge = value.parse()?;
                value.to_ascii_lowercase()
            }
            "silt.keep_layouts" => {
                query.keep_layouts = boolean(name, value)?;
                on_off(query.keep_layouts).to_owned()
            }
            "silt.list_table_options" => {
                query.list_table_options = boolean(name, value)?;
                on_off(query.list_table_options).to_owned()
            }
            "silt.prune_blocks" => {
                query.prune_blocks = boolean(name, value)?;
                on_off(query.prune_blocks).to_owned()
            }
            "silt.top_groups" => {
                query.top_groups = boolean(name, value)?;
                on_off(query.top_groups).to_owned()
            }
            "silt.key_filters" => {
                query.key_filters = boolean(name, value)?;
                on_off(query.key_filters).to_owned()
            }
            "silt.rewrites" => {
                query.rewrites = boolean(name, value)?;
                on_off(query.rewrites).to_owned()
            }
            "silt.join_sides" => {
                query.worst_join_sides = match &*lower {
                    "best" => false,
                    "worst" => true,
                    _ => {
                        return Err(Error::invalid(
                            SqlState::INVALID_PARAMETER,
                            "silt.join_sides must be best or worst",
                        ));
                    }
                };
                lower
            }
            "silt.reuse_aggregates" if lower == "always" => {
                query.reuse_aggregates = Reuse::Always;
                lower
            }
            "silt.reuse_aggregates" => {
                query.reuse_aggregates = if boolean(name, value)? { Reuse::On } else { Reuse::Off };
                on_off(query.reuse_aggregates == Reuse::On).to_owned()
            }
            "silt.max_source_lag" => {
                query.max_source_lag = duration(name, value)?;
                show_duration(query.max_source_lag)
            }
            "statement_timeout" => {
                values.statement_timeout = duration(name, value)?;
                show_duration(values.statement_timeout)
            }
            "idle_in_transaction_session_timeout" => {
                values.idle_timeout = duration(name, value)?;
                show_duration(values.idle_timeout)
            }
            "default_transaction_read_only" => {
                values.read_only = boolean(name, value)?;
                on_off(values.read_only).to_owned()
            }
            "default_transaction_isolation" => {
                values.isolation = isolation(name, value)?;
                values.isolation.name().to_owned()
            }
            // Silt has one way of doing these. Asking for it by another name is fine.
            "client_encoding" if ["utf8", "utf-8", "unicode", "sql_ascii"].contains(&lower.trim_matches('\'')) => {
                "UTF8".into()
            }
            "extra_float_digits" => match value.trim().parse::<i8>() {
                Ok(digits @ 1..=3) => digits.to_string(),
                Ok(-15..=0) => return Err(Error::unsupported("extra_float_digits can only be 1, 2 or 3")),
                _ => return Err(invalid(name, value)),
            },
            // These change no answer here, so any value will do.
            "application_name"
            | "check_function_bodies"
            | "client_min_messages"
            | "jit"
            | "lock_timeout"
            | "silt.source"
            | "synchronize_seqscans"
            | "synchronous_commit"
            | "work_mem" => value.to_owned(),
            _ if name.contains('.') && !name.starts_with("silt.") && !name.starts_with("datafusion.") => {
                value.to_owned()
            }
            _ if self.get(name)?.eq_ignore_ascii_case(value) => self.get(name)?.to_owned(),
            _ => return Err(Error::unsupported(format!("parameter \"{name}\" can only be \"{}\"", self.get(name)?))),
        };
        Arc::make_mut(&mut query.variables).insert(name.to_owned(), shown);
        Ok(Arc::new(values))
    }

    /// Tells the client what differs from what it was last told.
    pub fn report(&self, told: Option<&Self>, replies: &mut ReplyBuffer) {
        for name in REPORTED {
            let [now, before] = [Some(self), told].map(|values| values?.all().get(&name.to_lowercase()));
            if let Some(value) = now.filter(|_| now != before) {
                replies.setting(name, value);
            }
        }
    }
}

/// The heading under which `SHOW` gives it.
pub(super) fn heading(name: &str) -> &str {
    REPORTED.iter().find(|reported| reported.eq_ignore_ascii_case(name)).unwrap_or(&name)
}

pub(super) fn boolean(name: &str, value: &str) -> Result<bool> {
    match &*value.to_lowercase() {
        "on" | "true" | "yes" | "1" => Ok(true),
        "off" | "false" | "no" | "0" => Ok(false),
        _ => Err(invalid(name, value)),
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl Isolation {
    pub const NAMED: [(&str, Self); 4] = [
        ("read committed", Self::ReadCommitted),
        ("read uncommitted", Self::ReadCommitted),
        ("repeatable read", Self::RepeatableRead),
        ("serializable", Self::Serializable),
    ];

    pub fn name(self) -> &'static str {
        Self::NAMED.iter().find(|(_, level)| *level == self).map_or("", |(name, _)| name)
    }
}

pub(super) fn isolation(name: &str, value: &str) -> Result<Isolation> {
    let level = Isolation::NAMED.iter().find(|(level, _)| level.eq_ignore_ascii_case(value));
    level.map(|&(_, level)| level).ok_or_else(|| invalid(name, value))
}

/// The order that a `DateStyle` in lower case names, if any. Dates are only ever shown in the ISO style.
fn date_order(style: &str) -> Result<Option<DateOrder>> {
    let mut order = None;
    for word in style.split(',').map(|word| word.trim().trim_matches(['"', '\''])) {
        let named = match word {
            "iso" => continue,
            "sql" | "postgres" | "german" => {
                return Err(Error::unsupported("dates can only be shown in the ISO style"));
            }
            "euro" | "european" => Some(DateOrder::DayFirst),
            "us" | "noneuro" | "noneuropean" | "default" => Some(DateOrder::MonthFirst),
            _ => DateOrder::named(word),
        };
        if named.is_none() || (order.is_some() && order != named) {
            return Err(invalid("DateStyle", style));
        }
        order = named;
    }
    Ok(order)
}

const UNITS_MS: [(&str, u32); 5] = [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1_000), ("ms", 1)];

/// Milliseconds, unless it has a unit. Zero means none.
fn duration(name: &str, value: &str) -> Result<Option<Duration>> {
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let unit = UNITS_MS.iter().find(|(known, _)| *known == unit).map(|&(_, ms)| ms).or(unit.is_empty().then_some(1));
    let ms = number.trim().parse::<f64>().ok().zip(unit).map(|(number, unit)| (number * f64::from(unit)).ceil());
    let ms = ms.filter(|ms| (0.0..=f64::from(i32::MAX)).contains(ms)).ok_or_else(|| invalid(name, value))?;
    Ok((ms > 0.0).then(|| Duration::from_millis(ms as u64)))
}

fn show_duration(duration: Option<Duration>) -> String {
    let ms = duration.unwrap_or_default().as_millis() as u32;
    let unit = UNITS_MS.iter().find(|&&(_, unit)| ms > 0 && ms.is_multiple_of(unit));
    unit.map_or("0".to_owned(), |(name, unit)| format!("{}{name}", ms / unit))
}

pub(super) fn invalid(name: &str, value: &str) -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, format!("invalid value for parameter \"{name}\": \"{value}\""))
}

fn unrecognized(name: &str) -> Error {
    Error::invalid(SqlState::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
}
