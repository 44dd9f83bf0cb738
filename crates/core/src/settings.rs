//! How settings are declared, and how their values are written.
//!
//! Each crate declares its settings with [`settings!`](crate::settings!), which keeps a setting's name, type, default
//! and description together. The binary gathers them into one tree, from which come `--set`, `silt settings`,
//! `silt.node_settings` and `docs/settings.md`.
//!
//! A duration is a [`Duration`], has no unit in its name, and is written like `500ms`. A size has `bytes` in its name,
//! and is written like `128MiB`. The name of a bound starts with `max_` or `min_`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;

/// Declares a struct of settings and its `Default`. A field may be another such struct, whose name becomes a prefix.
///
/// ```
/// # use std::time::Duration;
/// silt_core::settings! {
///     pub struct PoolSettings {
///         /// How long a connection may be idle. This text is what users read in the reference.
///         pub idle_timeout: Duration = Duration::from_secs(5),
///     }
/// }
/// ```
#[macro_export]
macro_rules! settings {
    (
        $(#[$attribute:meta])*
        pub struct $name:ident {
            $($(#[doc = $line:literal])+ pub $field:ident: $type:ty = $default:expr,)+
        }
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Debug)]
        pub struct $name {
            $($(#[doc = $line])+ pub $field: $type,)+
        }

        impl Default for $name {
            fn default() -> Self {
                Self { $($field: $default,)+ }
            }
        }

        impl $crate::settings::Configurable for $name {
            fn list<'a>(&'a mut self, path: &str, _: &'static str, all: &mut Vec<$crate::settings::Setting<'a>>) {
                $(
                    let name = $crate::settings::join(path, stringify!($field));
                    $crate::settings::Configurable::list(&mut self.$field, &name, concat!($($line),+), all);
                )+
            }
        }
    };
}

/// One value, or a struct of them that [`settings!`](crate::settings!) declared.
pub trait Configurable {
    /// Adds each of its settings to `all`, in the order of their declaration.
    fn list<'a>(&'a mut self, path: &str, description: &'static str, all: &mut Vec<Setting<'a>>);
}

/// The name of `field` in the struct at `path`. The root's path is empty.
pub fn join(path: &str, field: &str) -> String {
    if path.is_empty() { field.to_owned() } else { format!("{path}.{field}") }
}

/// One setting of a tree, through which it can be read and changed as text.
pub struct Setting<'a> {
    pub name: String,
    pub description: &'static str,
    field: Field<'a>,
}

/// A setting as a running node reports it.
#[derive(Serialize, Deserialize)]
pub struct ReportedSetting {
    pub name: String,
    pub value: String,
    pub default: String,
}

enum Field<'a> {
    U32(&'a mut u32),
    U64(&'a mut u64),
    Usize(&'a mut usize),
    Real(&'a mut f64),
    Duration(&'a mut Duration),
}

macro_rules! configurable_values {
    ($($variant:ident($type:ty)),+) => {$(
        impl Configurable for $type {
            fn list<'a>(&'a mut self, path: &str, description: &'static str, all: &mut Vec<Setting<'a>>) {
                all.push(Setting { name: path.to_owned(), description: description.trim(), field: Field::$variant(self) });
            }
        }
    )+};
}

configurable_values!(U32(u32), U64(u64), Usize(usize), Real(f64), Duration(Duration));

impl Setting<'_> {
    /// Its value, in a form that [`Self::set`] reads back.
    pub fn value(&self) -> String {
        let integer = |number: u64| if self.is_size() { format_size(number) } else { number.to_string() };
        match &self.field {
            Field::U32(field) => integer(u64::from(**field)),
            Field::U64(field) => integer(**field),
            Field::Usize(field) => integer(**field as u64),
            Field::Real(field) => field.to_string(),
            Field::Duration(field) => format_duration(**field),
        }
    }

    pub fn set(&mut self, text: &str) -> Result<(), String> {
        let parse_integer = if self.is_size() { parse_size } else { parse_count };
        let too_large = |_| "that is too large".to_owned();
        match &mut self.field {
            Field::U32(field) => **field = parse_integer(text)?.try_into().map_err(too_large)?,
            Field::U64(field) => **field = parse_integer(text)?,
            Field::Usize(field) => **field = parse_integer(text)?.try_into().map_err(too_large)?,
            Field::Real(field) => **field = parse_real(text)?,
            Field::Duration(field) => **field = parse_duration(text)?,
        }
        Ok(())
    }

    fn is_size(&self) -> bool {
        self.name.ends_with("_bytes") || self.name.ends_with("_bytes_per_second")
    }
}

/// Each unit with its number of bytes. The decimal ones come first, so that `3g` means `3GB`.
const SIZE_UNITS: [(&str, u64); 9] = [
    ("B", 1),
    ("kB", 1_000),
    ("MB", 1_000_000),
    ("GB", 1_000_000_000),
    ("TB", 1_000_000_000_000),
    ("KiB", KIB),
    ("MiB", MIB),
    ("GiB", GIB),
    ("TiB", 1 << 40),
];

/// Each unit with its number of milliseconds, spelled as in PostgreSQL's settings.
const DURATION_UNITS: [(&str, u64); 5] =
    [("ms", 1), ("s", 1_000), ("min", 60_000), ("h", 3_600_000), ("d", 86_400_000)];

/// A number of bytes, or a size like `128MB` or `1.5GiB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let is_unit = |name: &str, unit: &str| name.to_ascii_lowercase().starts_with(&unit.to_ascii_lowercase());
    parse_with_unit(text, &SIZE_UNITS, is_unit).ok_or_else(|| "a size is bytes, or like 128MB or 2GiB".into())
}

/// A duration like `500ms` or `1.5h`, to the nearest millisecond. The unit may not be left out.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let millis = parse_with_unit(text, &DURATION_UNITS, |name, unit| name == unit);
    millis.map(Duration::from_millis).ok_or_else(|| "a duration is like 500ms, 30s, 5min, 2h or 7d".into())
}

fn parse_with_unit(text: &str, units: &[(&str, u64)], is_unit: impl Fn(&str, &str) -> bool) -> Option<u64> {
    let text = text.trim();
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let &(_, factor) = units.iter().find(|(name, _)| is_unit(name, unit))?;
    let amount = number.trim().parse::<f64>().ok()? * factor as f64;
    (0.0..1e18).contains(&amount).then(|| amount.round() as u64)
}

fn parse_count(text: &str) -> Result<u64, String> {
    text.trim().parse().map_err(|_| "expected a whole number that is not negative".into())
}

fn parse_real(text: &str) -> Result<f64, String> {
    let number = text.trim().parse().ok().filter(|number: &f64| number.is_finite() && *number >= 0.0);
    number.ok_or_else(|| "expected a number that is not negative".into())
}

fn format_size(bytes: u64) -> String {
    format_with_unit(bytes, &SIZE_UNITS)
}

fn format_duration(duration: Duration) -> String {
    format_with_unit(duration.as_millis() as u64, &DURATION_UNITS)
}

/// Uses the largest unit that loses nothing.
fn format_with_unit(amount: u64, units: &[(&str, u64)]) -> String {
    let exact = units.iter().filter(|&&(_, factor)| amount > 0 && amount.is_multiple_of(factor));
    let (name, factor) = exact.max_by_key(|&&(_, factor)| factor).unwrap_or(&units[0]);
    format!("{}{name}", amount / factor)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_parse() {
        let good = [
            ("0", 0),
            ("4096", 4096),
            ("128MB", 128_000_000),
            ("2GiB", 2 << 30),
            ("1.5 kib", 1536),
            ("3g", 3e9 as u64),
        ];
        for (text, bytes) in good {
            assert_eq!(parse_size(text), Ok(bytes), "{text}");
            assert_eq!(parse_size(&format_size(bytes)), Ok(bytes), "{text}");
        }
        for text in ["", "MB", "-1", "12 parsecs", "nan", "inf", "1e3", "99999999TB"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }

    #[test]
    fn durations_parse_and_need_a_unit() {
        for (text, millis, shown) in [("0s", 0, "0ms"), ("1.5 s", 1500, "1500ms"), ("120000ms", 120_000, "2min")] {
            assert_eq!(parse_duration(text), Ok(Duration::from_millis(millis)), "{text}");
            assert_eq!(format_duration(Duration::from_millis(millis)), shown);
        }
        for text in ["", "500", "5m", "ms", "-1s", "1MiB"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
    }
}
