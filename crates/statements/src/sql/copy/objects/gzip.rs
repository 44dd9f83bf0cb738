//! Text objects that are compressed with gzip. A stream can only be read from its start, so each is one section.

use std::io::Write;

use bytes::{Buf, Bytes};
use flate2::write::MultiGzDecoder;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_store::ExternalObject;

/// Gzip expands at most about a thousandfold, so a step of this size makes a few megabytes.
const STEP_BYTES: usize = 4 << 10;
const ENOUGH_BYTES: usize = 1 << 20;

pub(super) fn is_gzip(object: &ExternalObject) -> bool {
    object.key.ends_with(".gz")
}

pub(super) struct Gunzip(MultiGzDecoder<Vec<u8>>);

impl Gunzip {
    pub fn new() -> Self {
        Self(MultiGzDecoder::new(Vec::new()))
    }

    /// Takes bytes from the front of `compressed` until they have made a fair amount of text.
    pub fn take(&mut self, compressed: &mut Bytes) -> Result<Vec<u8>> {
        while !compressed.is_empty() && self.0.get_ref().len() < ENOUGH_BYTES {
            let step = compressed.len().min(STEP_BYTES);
            self.0.write_all(&compressed[..step]).map_err(malformed)?;
            compressed.advance(step);
        }
        Ok(std::mem::take(self.0.get_mut()))
    }

    /// The last of the text. It fails if the stream was cut short, or fails its checksum.
    pub fn finish(self) -> Result<Vec<u8>> {
        self.0.finish().map_err(malformed)
    }
}

fn malformed(error: std::io::Error) -> Error {
    Error::invalid(SqlState::BAD_COPY_FORMAT, format!("cannot read it as gzip: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gunzip(compressed: &[u8]) -> Result<Vec<u8>> {
        let (mut gunzip, mut rest, mut text) = (Gunzip::new(), Bytes::copy_from_slice(compressed), Vec::new());
        while !rest.is_empty() {
            text.extend(gunzip.take(&mut rest)?);
        }
        Ok([text, gunzip.finish()?].concat())
    }

    #[test]
    fn fuzz_loaded_gzip() {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(b"1,a\n").unwrap();
        let member = encoder.finish().unwrap();
        let both = member.repeat(2);
        assert_eq!(gunzip(&both).unwrap(), b"1,a\n1,a\n");
        for len in (1..both.len()).filter(|&len| len != member.len()) {
            assert!(gunzip(&both[..len]).is_err(), "a stream that was cut at {len} was taken for whole");
        }
        silt_fuzz::fuzz(&[both], |input| drop(gunzip(input)));
    }
}
