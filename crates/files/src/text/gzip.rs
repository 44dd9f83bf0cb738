//! Text that is compressed with gzip. A stream can only be read from its start, so such a file is never divided.

use std::io::Write;

use bytes::{Buf, Bytes};
use flate2::write::MultiGzDecoder;
use silt_core::{Error, Result};

/// Gzip expands at most about a thousandfold, so a step of this size makes a few megabytes.
const STEP_BYTES: usize = 4 << 10;
const ENOUGH_BYTES: usize = 1 << 20;

pub fn is_gzip(name: &str) -> bool {
    name.as_bytes().last_chunk::<3>().is_some_and(|end| end.eq_ignore_ascii_case(b".gz"))
}

/// It passes on the bytes of a file that is not compressed.
pub struct Gunzip(Option<MultiGzDecoder<Vec<u8>>>);

impl Gunzip {
    pub fn for_name(name: &str) -> Self {
        Self(is_gzip(name).then(|| MultiGzDecoder::new(Vec::new())))
    }

    /// Takes bytes from the front of `stored` until they have made a fair amount of text.
    pub fn take(&mut self, stored: &mut Bytes) -> Result<Bytes> {
        let Some(decoder) = &mut self.0 else { return Ok(std::mem::take(stored)) };
        while !stored.is_empty() && decoder.get_ref().len() < ENOUGH_BYTES {
            let step = stored.len().min(STEP_BYTES);
            decoder.write_all(&stored[..step]).map_err(malformed)?;
            stored.advance(step);
        }
        Ok(std::mem::take(decoder.get_mut()).into())
    }

    /// The last of the text. It fails if the stream was cut short, or fails its checksum.
    pub fn finish(self) -> Result<Vec<u8>> {
        self.0.map_or(Ok(Vec::new()), |decoder| decoder.finish().map_err(malformed))
    }
}

fn malformed(error: std::io::Error) -> Error {
    crate::malformed(format!("cannot read it as gzip: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gunzip(compressed: &[u8]) -> Result<Vec<u8>> {
        let (mut gunzip, mut rest, mut text) =
            (Gunzip::for_name("a.gz"), Bytes::copy_from_slice(compressed), Vec::new());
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
