//! Text in other encodings than UTF-8, and the byte order mark.

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use crate::malformed;

/// How some files begin that are often given in place of text.
const NOT_TEXT: [(&[u8], &str); 6] = [
    (b"\x1f\x8b", "is compressed with gzip, but its name does not end in .gz"),
    (b"\x28\xb5\x2f\xfd", "is compressed with zstd; only gzip is read"),
    (b"\xfd7zXZ", "is compressed with xz; only gzip is read"),
    (b"PK\x03\x04", "is a zip archive or a spreadsheet; unpack it, or save it as CSV"),
    (b"\xd0\xcf\x11\xe0", "is a spreadsheet; save it as CSV"),
    (b"PAR1\x15", "is Parquet, and not text"),
];
/// The most that one of those, or a mark, takes.
const START_BYTES: usize = 5;

/// The encoding of a file that has no byte order mark.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Charset(&'static Encoding);

impl Charset {
    pub const UTF_8: Self = Self(UTF_8);

    pub fn named(name: &str) -> Option<Self> {
        let name = name.to_ascii_lowercase();
        // PostgreSQL spells windows-1252 as WIN1252.
        let find = |name: &str| Encoding::for_label_no_replacement(name.as_bytes());
        if name == "unicode" { Some(UTF_8) } else { find(&name).or_else(|| find(&name.replace("win", "cp"))) }.map(Self)
    }

    /// Where the text of a file begins, if that text is the file's own bytes.
    pub fn plain_start(self, start: &[u8]) -> Option<usize> {
        let (encoding, mark_bytes) = Encoding::for_bom(start).unwrap_or((self.0, 0));
        (encoding == UTF_8).then_some(mark_bytes)
    }
}

pub struct Transcoder(Transcoding);

enum Transcoding {
    /// Too little has come to show a mark.
    Starting(Charset, Vec<u8>),
    /// UTF-8 is checked value by value, so that an error can name its row.
    Copying,
    Decoding(Decoder),
}

impl Transcoder {
    /// For a file from its start.
    pub fn new(charset: Charset) -> Self {
        Self(Transcoding::Starting(charset, Vec::new()))
    }

    /// For bytes that are to stay as they are.
    pub fn none() -> Self {
        Self(Transcoding::Copying)
    }

    /// Appends the text of some more bytes.
    pub fn push(&mut self, bytes: &[u8], is_last: bool, text: &mut Vec<u8>) -> Result<()> {
        match &mut self.0 {
            Transcoding::Copying => text.extend_from_slice(bytes),
            Transcoding::Starting(charset, start) => {
                start.extend_from_slice(bytes);
                if start.len() < START_BYTES && !is_last {
                    return Ok(());
                } else if let Some((_, what)) = NOT_TEXT.iter().find(|(magic, _)| start.starts_with(magic)) {
                    return Err(malformed(format!("it {what}")));
                }
                let start = std::mem::take(start);
                let plain_start = charset.plain_start(&start);
                self.0 = if plain_start.is_some() {
                    Transcoding::Copying
                } else {
                    Transcoding::Decoding(charset.0.new_decoder())
                };
                return self.push(&start[plain_start.unwrap_or(0)..], is_last, text);
            }
            Transcoding::Decoding(decoder) => {
                let start = text.len();
                let most = decoder.max_utf8_buffer_length_without_replacement(bytes.len());
                text.resize(start + most.expect("the bytes are in memory"), 0);
                let (result, _, written) =
                    decoder.decode_to_utf8_without_replacement(bytes, &mut text[start..], is_last);
                text.truncate(start + written);
                if result != DecoderResult::InputEmpty {
                    let message = format!("it is not valid {}; give its --encoding", decoder.encoding().name());
                    return Err(Error::invalid(SqlState::INVALID_ENCODING, message));
                } else if is_last {
                    self.0 = Transcoding::Copying;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_outranks_the_option_wherever_the_pieces_end() {
        let cases: [(&str, &[u8], Option<&str>); 6] = [
            ("utf8", b"\xef\xbb\xbfa", Some("a")),
            ("WIN1252", b"\xef\xbb\xbf\xc3\xa9", Some("é")),
            ("latin1", b"caf\xe9 \x80", Some("café €")),
            ("utf8", b"\xff\xfea\0\xe9\0", Some("aé")),
            ("utf8", b"\xff\xfea\0\xe9", None),
            ("utf8", b"PK\x03\x04\x14", None),
        ];
        for (name, bytes, expected) in cases {
            let (mut transcoder, mut text) = (Transcoder::new(Charset::named(name).unwrap()), Vec::new());
            let pushed =
                bytes.chunks(1).chain([&[][..]]).try_for_each(|it| transcoder.push(it, it.is_empty(), &mut text));
            assert_eq!(pushed.ok().map(|()| &text[..]), expected.map(str::as_bytes), "{bytes:?}");
        }
    }
}
