//! The JSON of Kafka Connect, read without copying. A number stays text, so it loses no digits.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use silt_core::Result;

use crate::run::cannot_follow;

pub(super) fn parse<'a, T: Deserialize<'a>>(json: &'a str) -> Result<T> {
    serde_json::from_str(json)
        .map_err(|error| cannot_follow(format!("it is not Debezium's JSON ({:.200})", error.to_string())))
}

#[derive(Deserialize)]
pub(super) struct JsonText<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// The members of an object, in their order.
pub(super) struct JsonMembers<'a>(pub Vec<(Cow<'a, str>, &'a str)>);

impl<'de: 'a, 'a> Deserialize<'de> for JsonMembers<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::with_capacity(16)))
    }
}

impl<'de: 'a, 'a> Visitor<'de> for JsonMembers<'a> {
    type Value = Self;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((JsonText(name), value)) = map.next_entry::<_, &RawValue>()? {
            if self.0.len() == MAX_MEMBERS {
                return Err(serde::de::Error::custom("an object has too many fields"));
            }
            self.0.push((name, value.get()));
        }
        Ok(self)
    }
}

/// It is more than any table has columns.
const MAX_MEMBERS: usize = 10_000;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct ConnectSchema {
    #[serde(rename = "type")]
    pub base: String,
    /// That of its logical type.
    pub name: String,
    /// Its name in the struct that has it.
    pub field: String,
    pub fields: Vec<ConnectSchema>,
    pub items: Option<Box<ConnectSchema>>,
    pub parameters: BTreeMap<String, String>,
    pub optional: Option<bool>,
    pub default: Option<Box<RawValue>>,
}

impl ConnectSchema {
    const MAX_BYTES: usize = 1 << 20;

    pub fn read(json: &str) -> Result<Option<Self>> {
        if json.len() > Self::MAX_BYTES { Err(cannot_follow("its schema has over 1 MiB")) } else { parse(json) }
    }

    /// The columns of an envelope's rows.
    pub fn into_columns(self) -> Result<Vec<Self>> {
        let after = self.fields.into_iter().find(|field| field.field == "after" && field.base == "struct");
        let columns = after.ok_or_else(no_envelope)?.fields;
        if columns.len() > MAX_MEMBERS { Err(cannot_follow("its schema has too many columns")) } else { Ok(columns) }
    }
}

pub(super) fn no_envelope() -> silt_core::Error {
    cannot_follow(
        "it is not a change in Debezium's envelope: name only the topics of tables, and do not use ExtractNewRecordState",
    )
}

pub(super) fn text_of(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).ok().filter(|text| !text.starts_with('\0'));
    text.ok_or_else(|| cannot_follow("it is not JSON, and may be Avro: give Kafka Connect the JsonConverter"))
}

/// Divides a key or a value into its schema, which is `null` if it has none, and its payload.
pub(super) fn unwrapped(bytes: &[u8]) -> Result<(&str, &str)> {
    let json = text_of(bytes)?;
    // An envelope begins so, and need not be read twice.
    if !json.starts_with(r#"{"before":"#)
        && let Some(JsonMembers(members)) = parse(json)?
        && let [first, second] = &members[..]
        && let [("schema", schema), ("payload", payload)] | [("payload", payload), ("schema", schema)] =
            [first, second].map(|(name, json)| (&**name, *json))
        && (schema.starts_with('{') || schema == "null")
    {
        return Ok((schema, payload));
    }
    Ok(("null", json))
}
