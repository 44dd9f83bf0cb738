//! The wrapper around everything that Silt stores: what it is, in which version, and a checksum.
//!
//! ```text
//! magic (4) | version (2) | payload | CRC-32 of all that (4)
//! ```

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Error, Result};

const HEADER_BYTES: usize = 6;

/// One stored format. Declare it as a constant beside the type that it holds, and raise the version when that changes.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub name: &'static str,
    pub magic: [u8; 4],
    pub version: u16,
}

impl Format {
    /// Appends an envelope around whatever `write` appends.
    pub fn wrap(&self, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.extend_from_slice(&self.magic);
        out.extend_from_slice(&self.version.to_le_bytes());
        write(out);
        let checksum = crc32fast::hash(&out[start..]);
        out.extend_from_slice(&checksum.to_le_bytes());
    }

    /// The payload of exactly one envelope.
    pub fn payload<'a>(&self, envelope: &'a [u8]) -> Result<&'a [u8]> {
        let corrupt = |why: &str| Error::corrupt(format!("{} {why}", self.name));
        let (summed, checksum) = envelope.split_last_chunk().ok_or_else(|| corrupt("is cut short"))?;
        let (header, payload) = summed.split_at_checked(HEADER_BYTES).ok_or_else(|| corrupt("is cut short"))?;
        if header[..4] != self.magic || crc32fast::hash(summed) != u32::from_le_bytes(*checksum) {
            return Err(corrupt("fails its checksum"));
        }
        match u16::from_le_bytes([header[4], header[5]]) {
            version if version == self.version => Ok(payload),
            version => Err(corrupt(&format!("has version {version}, and this build reads {}", self.version))),
        }
    }

    pub fn encode<T: Serialize>(&self, value: &T) -> Vec<u8> {
        let mut out = Vec::new();
        self.wrap(&mut out, |out| {
            postcard::to_io(value, out).expect("writing to memory cannot fail");
        });
        out
    }

    pub fn decode<T: DeserializeOwned>(&self, envelope: &[u8]) -> Result<T> {
        postcard::from_bytes(self.payload(envelope)?).map_err(|error| Error::corrupt(error).context(self.name))
    }
}

/// Reads a persistent map. Left to itself, it would allocate for whatever length the bytes claim.
pub fn bounded_map<'de, D, K, V>(from: D) -> Result<imbl::OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Ok(BTreeMap::<K, V>::deserialize(from)?.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOTE: Format = Format { name: "a note", magic: *b"NOTE", version: 1 };

    #[test]
    fn any_damage_is_noticed() {
        let good = NOTE.encode(&"hello");
        assert_eq!(NOTE.decode::<String>(&good).unwrap(), "hello");
        assert!(Format { version: 2, ..NOTE }.decode::<String>(&good).is_err());
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            assert!(NOTE.decode::<String>(&flipped).is_err());
            assert!(NOTE.decode::<String>(&good[..at]).is_err());
        }
    }
}
