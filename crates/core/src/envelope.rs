//! The wrapper around everything that Silt stores: what it is, in which version, and a checksum.
//!
//! ```text
//! magic (4) | data version (2) | payload | CRC-32 of all that (4)
//! ```
//!
//! Bytes can be unreadable for two reasons, which must never be confused. If they fail their checksum they are
//! *damaged*, and a node may discard them and recover from its peers. If they pass it they are *intact*, even when this
//! build cannot decode them. Then another build can, so they must be left alone and the node must refuse to go on.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::version::{self, DATA_VERSION};
use crate::{Error, Result};

const HEADER_BYTES: usize = 6;

/// One kind of envelope. Declare it as a constant beside the type that it holds, and add it to the crate's `formats`
/// tests, which record its layout and fuzz it.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub name: &'static str,
    pub magic: [u8; 4],
}

/// The contents of an intact envelope, in a version that this build reads.
#[derive(Clone, Copy, Debug)]
pub struct Payload<'a> {
    pub format: Format,
    pub version: u16,
    pub bytes: &'a [u8],
}

impl Format {
    /// Appends an envelope around whatever `write` appends.
    pub fn wrap(&self, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.extend_from_slice(&self.magic);
        out.extend_from_slice(&version::being_written().to_le_bytes());
        write(out);
        let checksum = crc32fast::hash(&out[start..]);
        out.extend_from_slice(&checksum.to_le_bytes());
    }

    pub fn encode<T: Serialize>(&self, value: &T) -> Vec<u8> {
        let mut out = Vec::new();
        self.wrap(&mut out, |out| {
            postcard::to_io(value, out).expect("writing to memory cannot fail");
        });
        out
    }

    /// The payload of exactly one envelope.
    pub fn payload<'a>(&self, envelope: &'a [u8]) -> Result<Payload<'a>> {
        let damaged = || Error::corrupt(format!("{} is cut short or fails its checksum", self.name));
        self.payload_unless_damaged(envelope)?.ok_or_else(damaged)
    }

    pub fn decode<T: DeserializeOwned>(&self, envelope: &[u8]) -> Result<T> {
        self.payload(envelope)?.decode()
    }

    /// For callers that recover from damage by discarding the bytes. `None` means that they are damaged. An error means
    /// that they are intact but were written by another build, and must be kept.
    pub fn decode_unless_damaged<T: DeserializeOwned>(&self, envelope: &[u8]) -> Result<Option<T>> {
        self.payload_unless_damaged(envelope)?.map(Payload::decode).transpose()
    }

    fn payload_unless_damaged<'a>(&self, envelope: &'a [u8]) -> Result<Option<Payload<'a>>> {
        let Some((summed, checksum)) = envelope.split_last_chunk() else { return Ok(None) };
        let Some((header, bytes)) = summed.split_at_checked(HEADER_BYTES) else { return Ok(None) };
        if header[..4] != self.magic || crc32fast::hash(summed) != u32::from_le_bytes(*checksum) {
            return Ok(None);
        }
        let version = u16::from_le_bytes([header[4], header[5]]);
        version::check_readable(self.name, version)?;
        Ok(Some(Payload { format: *self, version, bytes }))
    }
}

impl<'a> Payload<'a> {
    /// Decodes all of the payload. Bytes that are left over show that it has some other layout than we think.
    pub fn decode<T: DeserializeOwned>(self) -> Result<T> {
        match self.take()? {
            (value, []) => Ok(value),
            (_, rest) => Err(self.wrong_layout(format!("{} bytes are left over", rest.len()))),
        }
    }

    /// Decodes a value from the start of the payload, and returns the bytes that follow it.
    pub fn take<T: DeserializeOwned>(self) -> Result<(T, &'a [u8])> {
        let taken = version::reading_as(self.version, || postcard::take_from_bytes(self.bytes));
        taken.map_err(|error| self.wrong_layout(error))
    }

    #[cold]
    fn wrong_layout(self, why: impl std::fmt::Display) -> Error {
        Error::corrupt(format!(
            "{} is intact, but does not have the layout of data version {} ({why}). It was probably written by a \
             development build from before formats had versions. Start the build that wrote it, export each table \
             with COPY TO, and load the rows into a new cluster",
            self.format.name, self.version
        ))
    }
}

/// Decodes bytes that this process has encoded, and that have never left its memory. They need no envelope, but they have the
/// present version even while this thread is reading older data.
pub(crate) fn decode_own<T: DeserializeOwned>(bytes: &[u8]) -> T {
    version::reading_as(DATA_VERSION, || postcard::from_bytes(bytes)).expect("this process encoded them")
}

/// How long a value is when it is stored or sent. Nothing is copied to find that out.
pub fn encoded_bytes<T: Serialize + ?Sized>(value: &T) -> u64 {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("counting cannot fail") as u64
}

/// Reads a persistent map. The map's own decoder would allocate for whatever length damaged bytes claim.
pub fn bounded_map<'de, D, K, V>(from: D) -> Result<imbl::OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Ok(BTreeMap::<K, V>::deserialize(from)?.into_iter().collect())
}

/// A [`bounded_map`] that was added in data version `ADDED`. In older data it is empty.
pub fn bounded_map_since<'de, const ADDED: u16, D, K, V>(from: D) -> Result<imbl::OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Ok(version::since::<ADDED, D, BTreeMap<K, V>>(from)?.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOTE: Format = Format { name: "a note", magic: *b"NOTE" };

    fn note_of_version(version: u16, value: &impl Serialize) -> Vec<u8> {
        let summed = [&NOTE.magic[..], &version.to_le_bytes(), &postcard::to_stdvec(value).unwrap()].concat();
        [&summed[..], &crc32fast::hash(&summed).to_le_bytes()].concat()
    }

    #[test]
    fn any_damage_is_noticed() {
        let good = NOTE.encode(&"hello");
        assert_eq!(NOTE.decode::<String>(&good).unwrap(), "hello");
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped[..], &good[..at]] {
                assert!(NOTE.decode::<String>(damaged).is_err());
                assert_eq!(NOTE.decode_unless_damaged::<String>(damaged), Ok(None));
            }
        }
    }

    #[test]
    fn what_another_build_wrote_is_refused_and_not_taken_for_damage() {
        let refusal = |bytes: Vec<u8>| NOTE.decode_unless_damaged::<(u8, u8)>(&bytes).unwrap_err().message;
        assert!(refusal(note_of_version(DATA_VERSION + 1, &(1_u8, 2_u8))).contains("Upgrade"));
        assert!(refusal(note_of_version(1, &1_u8)).contains("COPY TO"));
        assert!(refusal(note_of_version(1, &(1_u8, 2_u8, 3_u8))).contains("COPY TO"));
    }

    #[test]
    fn a_field_that_was_added_later_gets_its_default_at_any_depth() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Sample {
            id: u8,
            #[serde(deserialize_with = "version::since::<2, _, _>")]
            roles: Vec<u8>,
            balance: u8,
        }
        let old = note_of_version(1, &vec![(1_u8, 10_u8), (2, 20)]);
        let accounts = vec![Sample { id: 1, roles: vec![], balance: 10 }, Sample { id: 2, roles: vec![], balance: 20 }];
        assert_eq!(NOTE.decode(&old), Ok(accounts));
        let new = Sample { id: 3, roles: vec![7], balance: 30 };
        assert_eq!(NOTE.decode(&NOTE.encode(&new)), Ok(new));
    }
}
